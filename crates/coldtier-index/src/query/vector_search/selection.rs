//! Chooses the clusters and residual lists of routed columns. See `journal/vector-routing.md`.
//!
//! All columns share one squared distance and one price, so a column reads in proportion to its share
//! of the [mass](crate::vector::cluster_model). Its [calibration](crate::vector::calibration) gives the
//! value of that mass, and the neighbors that are missed without it. The first probe predicts the distance
//! from the total mass. A second one follows if too many misses are expected at the found distance.
//! Each also reads the clusters that are reachable at its distance, for which the mass is no evidence.
//! No choice depends on the cache: a query has the same result cold and warm.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::column::Column;
use crate::model::SearchDepth;
use crate::simd::Simd;
use crate::vector::calibration::{
    CALIBRATED_NEIGHBOR_COUNT, MISSED_SHARE_MAX, MassFactors, compute_typical_value,
};
use crate::vector::chance::find_distance;
use crate::vector::cluster_model::{ClusterModel, Lanes, MASS_PER_NEIGHBOR};
use crate::vector::cluster_selection::{Selection, select_at_price};
use crate::vector::extents::{Prices, WeightedRange, select_ranges};
use crate::vector::prepared::PreparedQuery;
use crate::vector::routing::Routing;

/// A second probe follows if the expected misses at the found distance exceed their bound by the first
/// factor, or by the second if that distance has the predicted mass.
const TOLERANCES: [f32; 2] = [2.0, 40.0];

/// The same where misses do not average out over queries: for a result of many copies, and for an outlier.
const STRICT_TOLERANCES: [f32; 2] = [1.25, 6.0];

/// The same where the nearest rows are removed. The read clusters then hold less than their mass.
const REMOVAL_TOLERANCES: [f32; 2] = [0.15, 3.0];

/// A calibration is for masks that are independent of the query. Where near rows match less often than
/// others, the expected misses rise by that ratio, up to this.
const OPPOSITION_MAX: f32 = 3.0;

/// A wider model, that of few effective dimensions, hides such a mask. Behind any mask, the expected misses
/// rise with the cube of the temperature's ratio to this.
const EMBEDDING_TEMPERATURE_MAX: f32 = 0.07;

/// Only its bound on the misses sets the depth of an isotropic query. The samples of that class are random,
/// and miss far less than one for a rare topic or among near copies. So the expected misses rise by up to a
/// margin between these error factors, which are known within 13%.
const ISOTROPIC_ERROR_FACTORS: [f32; 2] = [0.75, 0.95];
const ISOTROPIC_MARGIN: f32 = 16.0;

/// The nearest rows are removed if the counts of their clusters predict this many times the matches that
/// they have, plus a number that allows for chance.
const REMOVAL_RATIO_MIN: f32 = 2.0;
const CHANCE_MATCH_COUNT: f32 = 2.0;

/// A second probe also follows for an unread cluster that is reachable at this share of the found distance.
const REACHABLE_DISTANCE_SHARE: f32 = 0.95;

/// The goal of a search.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    pub(super) neighbor_count: usize,
    pub(super) depth: SearchDepth,
}

/// A routed column, as the choice of its clusters sees it.
pub(super) struct ModeledColumn<'a> {
    pub(super) column: &'a Column<'a>,
    pub(super) query: &'a PreparedQuery<'a>,
    pub(super) model: &'a ClusterModel,
    /// The clusters that have been read.
    pub(super) probed: &'a FixedBitSet,
    /// The certain and the possible matches of each cluster.
    pub(super) certain_counts: &'a [Lanes],
    pub(super) possible_counts: &'a [Lanes],
}

/// What all columns of a search share in a probe.
#[derive(Clone, Copy)]
pub(super) struct ProbePlan {
    /// The squared distance of the last neighbor.
    pub(super) distance: f32,
    /// The bytes that a unit of mass is typically worth.
    pub(super) price: f32,
}

/// Plans a first probe of clusters whose total length is `clusters_length`. `sum_masses` returns the mass of
/// their matches at a squared distance, and `bounds` are as in [`ClusterModel::bound_distances`].
pub(super) fn plan_first_probe(
    clusters_length: u64,
    goal: Goal,
    [low, first, high]: [f32; 3],
    sum_masses: impl Fn(f32) -> [f32; 2],
) -> ProbePlan {
    let mass = MASS_PER_NEIGHBOR * goal.neighbor_count as f32;
    let distance = find_distance(mass, [low, high], first, sum_masses);
    ProbePlan { distance, price: compute_value(clusters_length, goal) / mass }
}

/// Returns the selection of each of `columns` for a first probe.
pub(super) fn select_first_clusters(columns: &[ModeledColumn<'_>], goal: Goal) -> Vec<Selection> {
    let (mut low, mut first, mut high) = (f32::MAX, f32::MAX, f32::MIN);
    for column in columns {
        let bounds = column.model.bound_distances(column.certain_counts);
        (low, first, high) = (low.min(bounds[0]), first.min(bounds[1]), high.max(bounds[2]));
    }
    let sum_masses = |distance| {
        let sums = columns.iter().map(|c| c.model.sum_masses(c.certain_counts, distance));
        sums.fold([0.0; 2], |total, sum| [total[0] + sum[0], total[1] + sum[1]])
    };
    if low > high {
        return columns.iter().map(|_| Selection::All).collect();
    }
    let plan = plan_first_probe(sum_lengths(columns), goal, [low, first, high], sum_masses);
    select_planned_clusters(columns, goal, plan, 1.0)
}

/// Returns the selection of each of `columns` for `plan`. They may miss `miss_share` of what the search may.
pub(super) fn select_planned_clusters(
    columns: &[ModeledColumn<'_>],
    goal: Goal,
    plan: ProbePlan,
    miss_share: f32,
) -> Vec<Selection> {
    let compute_masses = |column| ColumnMasses::compute(column, plan.distance, 1.0);
    let masses = Vec::from_iter(columns.iter().map(compute_masses));
    let factors = (columns.iter().zip(&masses))
        .map(|(c, masses)| masses.compute_factors(c, masses.all_rows / MASS_PER_NEIGHBOR));
    let mass = miss_share * MASS_PER_NEIGHBOR * goal.neighbor_count as f32;
    let missed_mass_max = MISSED_SHARE_MAX * mass / goal.depth.0;
    select_by_mass(columns, &masses, &Vec::from_iter(factors), plan.price, missed_mass_max)
}

/// The rows of the nearest clusters that are estimated within the distance of the last neighbor.
#[derive(Clone, Copy, Default)]
pub(super) struct NearCounts {
    pub(super) rows: f32,
    pub(super) matches: f32,
    /// The matches if the mask of each cluster were independent of the distances.
    pub(super) predicted_matches: f32,
}

/// What the scan of a first probe has found.
#[derive(Clone, Copy)]
pub(super) struct ScanOutcome {
    /// The squared distance of the last neighbor.
    pub(super) distance: f32,
    pub(super) near_counts: NearCounts,
    /// Whether the search must exclude almost any miss.
    pub(super) is_strict: bool,
}

/// Returns the selection of each of `columns` that verifies `outcome`, unless the unread clusters are
/// unlikely to have a nearer row.
pub(super) fn select_further_clusters(
    columns: &[ModeledColumn<'_>],
    goal: Goal,
    outcome: ScanOutcome,
) -> Option<Vec<Selection>> {
    let compute_masses =
        |column| ColumnMasses::compute(column, outcome.distance, REACHABLE_DISTANCE_SHARE);
    let mut masses = Vec::from_iter(columns.iter().map(compute_masses));
    let match_mass: f32 = masses.iter().map(|masses| masses.matches).sum();
    // A count does not show that a filter or a deletion has removed just the nearest rows of its cluster.
    let row_mass: f32 = masses.iter().map(|masses| masses.all_rows).sum();
    let NearCounts { rows, matches, predicted_matches } = outcome.near_counts;
    let removal_ratio =
        predicted_matches.max(rows * match_mass / row_mass) / (matches + CHANCE_MATCH_COUNT);
    let are_nearest_removed = removal_ratio > REMOVAL_RATIO_MIN;
    // The neighbors of other columns or of the residual lists have no mass.
    let predicted_mass = MASS_PER_NEIGHBOR * goal.neighbor_count as f32;
    let total_mass = match_mass.max(predicted_mass);
    // The neighbors are then the last of the near rows, like the mean of twice as many.
    let rank_factor = if are_nearest_removed { 2.0 * removal_ratio } else { 1.0 };
    let (mut missed_mass, mut factors) = (0.0, Vec::new());
    for (masses, column) in masses.iter_mut().zip(columns) {
        column.probed.ones().for_each(|cluster_index| masses.clusters[cluster_index] = 0.0);
        let rank = goal.neighbor_count as f32 * masses.all_rows / total_mass;
        let column_factors = masses.compute_factors(column, rank_factor * rank);
        missed_mass += column_factors.miss_ratio * sum_values(&masses.clusters);
        factors.push(column_factors);
    }
    let [share_tolerance, mass_tolerance] = match (are_nearest_removed, outcome.is_strict) {
        (true, _) => REMOVAL_TOLERANCES,
        (_, true) => STRICT_TOLERANCES,
        _ => TOLERANCES,
    };
    let mass_max = MISSED_SHARE_MAX / goal.depth.0
        * (share_tolerance * total_mass).min(mass_tolerance * predicted_mass);
    if missed_mass <= mass_max {
        return None;
    }
    // The round is spent, so it reads enough to need no other.
    let price = compute_value(sum_lengths(columns), goal) / total_mass;
    Some(select_by_mass(columns, &masses, &factors, price, 0.3 * mass_max))
}

fn sum_values(values: &[f32]) -> f32 {
    Simd::detect().sum_terms(values, values, |x, _| x)
}

/// The masses of a column at one distance.
struct ColumnMasses {
    /// Those of each cluster's possible matches, or infinity if it is reachable, and their finite sum.
    clusters: Vec<f32>,
    matches: f32,
    /// That of the matches and the other rows.
    all_rows: f32,
    /// The share of the rows that may match, at any distance.
    match_share: f32,
}

impl ColumnMasses {
    /// The clusters that are reachable at `reachable_share` of `distance` must be read.
    fn compute(modeled: &ModeledColumn<'_>, distance: f32, reachable_share: f32) -> Self {
        let ModeledColumn { column, query, model, possible_counts, .. } = modeled;
        let mut clusters = model.compute_masses(possible_counts, distance);
        let matches = sum_values(&clusters);
        model.require_reachable(possible_counts, reachable_share * distance, &mut clusters);
        let mut all_rows = matches;
        let match_share =
            sum_values(possible_counts.as_flattened()) / column.index.header.clustered_count as f32;
        if match_share < 1.0 {
            let mut sizes = possible_counts.to_vec();
            query.get_directory().count_cluster_rows(sizes.as_flattened_mut());
            all_rows = model.sum_masses(&sizes, distance)[0];
        }
        Self { clusters, matches, all_rows, match_share }
    }

    /// `rank` is that of the last neighbor among all rows of the column.
    fn compute_factors(&self, modeled: &ModeledColumn<'_>, rank: f32) -> MassFactors {
        let calibration = modeled.column.index.header.routing.map(|routing| routing.calibration);
        let calibration = calibration.unwrap_or_default();
        let mut factors =
            calibration.interpolate_factors(rank).adapt_to_query(modeled.query.error_factor);
        if self.match_share < 1.0 {
            let ratio = (calibration.temperature / EMBEDDING_TEMPERATURE_MAX).max(1.0);
            factors.miss_ratio *= ratio * ratio * ratio;
        }
        if let Some(error_factor) = modeled.query.error_factor {
            let [low, high] = ISOTROPIC_ERROR_FACTORS;
            let isotropy = ((error_factor - low) / (high - low)).clamp(0.0, 1.0);
            factors.miss_ratio *= 1.0 + (ISOTROPIC_MARGIN - 1.0) * isotropy * isotropy;
        }
        let opposition = self.match_share * self.all_rows / self.matches.max(f32::MIN_POSITIVE);
        factors.miss_ratio *= opposition.clamp(1.0, OPPOSITION_MAX);
        factors
    }
}

fn sum_lengths(columns: &[ModeledColumn<'_>]) -> u64 {
    columns.iter().map(|c| c.column.index.get_clusters_length()).sum()
}

/// Returns the bytes that the neighbors are worth, among clusters whose total length is `clusters_length`.
fn compute_value(clusters_length: u64, goal: Goal) -> f32 {
    let count_factor = (goal.neighbor_count as f32 / CALIBRATED_NEIGHBOR_COUNT as f32).sqrt();
    compute_typical_value(clusters_length) * count_factor * goal.depth.0
}

/// Selects the clusters whose `masses` are worth their cost at `price`, or more to miss at most
/// `missed_mass_max`.
fn select_by_mass(
    columns: &[ModeledColumn<'_>],
    masses: &[ColumnMasses],
    factors: &[MassFactors],
    mut price: f32,
    missed_mass_max: f32,
) -> Vec<Selection> {
    const ATTEMPT_COUNT_MAX: usize = 23;
    // The last step reads more than the bound needs, and these are the longest probes.
    const PRICE_GROWTH_FACTOR: f32 = 1.26;
    for _ in 0..ATTEMPT_COUNT_MAX {
        let choices = columns.iter().zip(masses).zip(factors).map(|((column, masses), factors)| {
            let (selection, unread_mass) =
                select_at_price(column.query, &masses.clusters, factors.value * price);
            (selection, factors.miss_ratio * unread_mass)
        });
        let (selections, missed_masses): (Vec<_>, Vec<f32>) = choices.unzip();
        if missed_masses.iter().sum::<f32>() <= missed_mass_max {
            return selections;
        }
        price *= PRICE_GROWTH_FACTOR;
    }
    columns.iter().map(|_| Selection::All).collect()
}

/// Returns the ascending rows of the residual lists whose direction is the query's beyond chance.
pub(super) fn select_residual_rows(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    routing: &Routing<'_>,
    depth: SearchDepth,
) -> Vec<Range<u32>> {
    let lists = routing.list_promising_lists(&query.tables);
    let create_range = |&(list_index, weight): &(usize, f32)| {
        let rows = routing.get_residual_rows(list_index);
        WeightedRange { bytes: column.index.get_residual_range(routing.header, rows), weight }
    };
    let request_cost = column.get_request_cost();
    let prices = Prices { request_cost, bytes_per_weight: request_cost * depth.0 };
    let selection = select_ranges(&Vec::from_iter(lists.iter().map(create_range)), prices);
    let selected = lists.iter().zip(selection).filter(|(_, is_read)| *is_read);
    selected.map(|(list, _)| routing.get_residual_rows(list.0)).collect()
}
