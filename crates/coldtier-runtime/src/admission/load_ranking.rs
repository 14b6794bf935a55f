//! Separates the light users of a saturated node from the rest. See `journal/slow-tenants.md`.
//!
//! A fixed threshold for each namespace misses a tenant that spreads its load over many. So the light
//! ones are those with the lowest loads, as far as they fit a budget together.

/// Returns the load below which one of `loads` is light, or `None` if all of them fit `budget`.
///
/// It is half of the first load beyond the budget, so that similar loads get the same class.
pub(super) fn find_light_load_max(loads: impl Iterator<Item = f64>, budget: f64) -> Option<f64> {
    let mut loads = Vec::from_iter(loads);
    loads.sort_by(f64::total_cmp);
    let mut sum = 0.0;
    let first_excess_load = loads.into_iter().find(|load| {
        sum += load;
        sum > budget
    });
    first_excess_load.map(|load| load / 2.0)
}
