//! Chooses the clusters and residual lists of routed columns. See `journal/vector-routing.md`.
//!
//! All columns share one squared distance and one price, so a column reads in proportion to its share
//! of the [mass](crate::vector::cluster_model). The first probe predicts that distance from the total mass. A
//! second one follows if the unread mass at the found distance shows that the query is diffuse.
//! No choice depends on the cache: a query has the same result cold and warm.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::column::Column;
use super::extents::{Prices, WeightedRange, compute_read_cost, select_ranges};
use crate::model::SearchDepth;
use crate::simd::{Simd, compute_mask, iterate_set_bits};
use crate::vector::chance::{compute_exponential, compute_logarithm, find_distance};
use crate::vector::cluster_model::{ClusterModel, Lanes, TYPICAL_COSINE_DEVIATION};
use crate::vector::prepared::PreparedQuery;
use crate::vector::routing::Routing;

/// The total mass at the distance of the last neighbor, for each neighbor.
const MASS_PER_NEIGHBOR: f32 = 3.0;

/// The bytes that all of that mass is worth, for ten neighbors and this length of all codes. They grow
/// with that length to the power of 5/8.
const NEIGHBORS_VALUE: f32 = 14e6;
const REFERENCE_CODES_LENGTH: f32 = 6e6;

/// Whatever it costs, a first probe leaves at most this share of the mass unread, times the squared
/// binary logarithm of the rows for each row that is as near as a neighbor. The rarer those, the more the
/// model overestimates its tail.
const UNREAD_SHARE_FACTOR: f32 = 0.0018;
const UNREAD_SHARE_MAX: f32 = 0.5;
const RARITY_MIN: f32 = 16.0;

/// A second probe follows if the unread share at the found distance exceeds that bound by this factor,
/// or if the unread mass exceeds that bound of this many times the predicted mass.
const UNREAD_SHARE_TOLERANCE: f32 = 2.0;
const UNREAD_MASS_TOLERANCE: f32 = 40.0;

/// The same for a result of many copies, which are missed together, for an outlier, and after many
/// deletions.
const STRICT_SHARE_TOLERANCE: f32 = 1.25;
const STRICT_MASS_TOLERANCE: f32 = 6.0;

/// Those bounds fall beyond this multiple of the typical deviation of the cosine.
const DEVIATION_TOLERANCE: f32 = 1.2;

/// Where most rows match but fewer near ones do, a filter or a deletion may have removed just the nearest
/// rows of each cluster, which its count does not show. The first probe is then for this many times the
/// neighbors, and deeper by this factor.
const OPPOSED_OVERALL_DENSITY_MIN: f32 = 0.7;
const OPPOSED_DENSITY_RATIO_MAX: f32 = 0.8;
const OPPOSED_RANK_FACTOR: usize = 4;
const OPPOSED_DEPTH_FACTOR: f32 = 1.5;

/// A cluster that is worth less than this share of its bytes is not scanned, even if a request covers it.
const SCANNED_VALUE_RATIO_MIN: f32 = 0.1;

/// A probe that costs this share of all clusters reads them all.
const WHOLE_SCAN_COST_SHARE: f32 = 0.7;

/// A residual list is worth one request where its score is this many standard deviations, relative to
/// the expected greatest of random scores. Its value doubles with each such step.
const RESIDUAL_SCORE_OFFSET: f32 = 0.7;
const RESIDUAL_SCORE_STEP: f32 = 0.2;
const RESIDUAL_LIST_COUNT_MAX: usize = 32;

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

/// The clusters that a column reads next.
pub(super) enum Selection {
    /// Ascending indexes, and their cost in bytes.
    Clusters(Vec<u32>, f32),
    All,
}

/// Returns the selection of each of `columns` for a first probe.
pub(super) fn select_first_clusters(
    columns: &[ModeledColumn<'_>],
    mut goal: Goal,
) -> Vec<Selection> {
    let mut mass = MASS_PER_NEIGHBOR * goal.neighbor_count as f32;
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
    let mut distance = find_distance(mass, [low, high], first, sum_masses);
    let mut density = MatchDensity::measure(columns, distance, mass);
    if density.are_nearest_rows_removed() {
        goal.depth.0 *= OPPOSED_DEPTH_FACTOR;
        goal.neighbor_count *= OPPOSED_RANK_FACTOR;
        mass *= OPPOSED_RANK_FACTOR as f32;
        distance = find_distance(mass, [low, high], distance, sum_masses);
        density = MatchDensity::measure(columns, distance, mass);
    }
    let unread_mass_max = bound_unread_share(columns, goal, density) * mass;
    let masses = compute_masses(columns, distance);
    select_by_mass(columns, masses, compute_value(columns, goal) / mass, unread_mass_max)
}

/// Returns the selection of each of `columns` that verifies the squared `distance` of the last
/// neighbor, unless the unread clusters are unlikely to have a nearer row.
pub(super) fn select_further_clusters(
    columns: &[ModeledColumn<'_>],
    goal: Goal,
    distance: f32,
    is_strict: bool,
) -> Option<Vec<Selection>> {
    let mut masses = compute_masses(columns, distance);
    let total_mass: f32 = masses.iter().map(|masses| sum_values(masses)).sum();
    for (masses, column) in masses.iter_mut().zip(columns) {
        column.probed.ones().for_each(|cluster_index| masses[cluster_index] = 0.0);
    }
    let unread_mass: f32 = masses.iter().map(|masses| sum_values(masses)).sum();
    // The neighbors of other columns or of the residual lists have no mass.
    let predicted_mass = MASS_PER_NEIGHBOR * goal.neighbor_count as f32;
    let total_mass = total_mass.max(predicted_mass);
    let density = MatchDensity::measure(columns, distance, total_mass);
    let share_max = bound_unread_share(columns, goal, density);
    let (share_tolerance, mass_tolerance) =
        match is_strict || columns.iter().any(|c| c.column.has_many_deletions()) {
            true => (STRICT_SHARE_TOLERANCE, STRICT_MASS_TOLERANCE),
            false => (UNREAD_SHARE_TOLERANCE, UNREAD_MASS_TOLERANCE),
        };
    let mass_max = share_max
        * (share_tolerance * total_mass)
            .min(mass_tolerance * compute_tail_factor(columns) * predicted_mass);
    if unread_mass <= mass_max {
        return None;
    }
    // The round is spent, so it reads enough to need no other.
    let price = compute_value(columns, goal) / total_mass;
    Some(select_by_mass(columns, masses, price, 0.3 * mass_max))
}

fn sum_values(values: &[f32]) -> f32 {
    Simd::detect().sum_terms(values, values, |x, _| x)
}

/// The share of the rows that match.
#[derive(Clone, Copy)]
struct MatchDensity {
    row_count: f32,
    overall: f32,
    /// Among the rows that are expected within a distance of the query.
    near: f32,
}

impl MatchDensity {
    /// `mass` is that of the matches at the squared `distance`.
    fn measure(columns: &[ModeledColumn<'_>], distance: f32, mass: f32) -> Self {
        let (mut row_count, mut match_count) = (0.0, 0.0);
        for ModeledColumn { column, certain_counts, .. } in columns {
            row_count += column.index.header.clustered_count as f32;
            match_count += sum_values(certain_counts.as_flattened());
        }
        let sum_all_masses =
            |ModeledColumn { query, model, certain_counts, .. }: &ModeledColumn<'_>| {
                let mut sizes = certain_counts.to_vec();
                query.get_directory().count_cluster_rows(sizes.as_flattened_mut());
                model.sum_masses(&sizes, distance)[0]
            };
        let near = match match_count < row_count {
            true => (mass / columns.iter().map(sum_all_masses).sum::<f32>()).min(1.0),
            false => 1.0,
        };
        Self { row_count, overall: match_count / row_count, near }
    }

    fn are_nearest_rows_removed(self) -> bool {
        self.overall > OPPOSED_OVERALL_DENSITY_MIN
            && self.near < OPPOSED_DENSITY_RATIO_MAX * self.overall
    }
}

/// Returns the share of the mass that a probe may leave unread.
fn bound_unread_share(columns: &[ModeledColumn<'_>], goal: Goal, density: MatchDensity) -> f32 {
    let rarity = density.row_count * density.near / goal.neighbor_count as f32;
    let doubling_count = compute_logarithm(rarity.max(RARITY_MIN)) / std::f32::consts::LN_2;
    (UNREAD_SHARE_FACTOR * doubling_count * doubling_count).min(UNREAD_SHARE_MAX)
        * compute_tail_factor(columns)
        / goal.depth.0
}

/// Returns the factor, at most 1, of the unread mass that rows of few effective dimensions allow. Their
/// cosines vary widely and have no long tail, so more of that mass is real, and reading it costs little.
fn compute_tail_factor(columns: &[ModeledColumn<'_>]) -> f32 {
    let headers = columns.iter().filter_map(|c| c.column.index.header.routing);
    let deviation = headers.map(|header| header.cosine_deviation).fold(0.0, f32::max);
    let ratio = (DEVIATION_TOLERANCE * TYPICAL_COSINE_DEVIATION / deviation).min(1.0);
    ratio * ratio * ratio
}

fn compute_masses(columns: &[ModeledColumn<'_>], distance: f32) -> Vec<Vec<f32>> {
    columns.iter().map(|c| c.model.compute_masses(c.possible_counts, distance)).collect()
}

fn compute_length_ratio(columns: &[ModeledColumn<'_>]) -> f32 {
    let length: u64 = columns.iter().map(|c| c.column.index.get_clusters_length()).sum();
    length as f32 / REFERENCE_CODES_LENGTH
}

/// Returns the bytes that the neighbors are worth.
fn compute_value(columns: &[ModeledColumn<'_>], goal: Goal) -> f32 {
    let ratio = compute_length_ratio(columns).max(1.0);
    let count_factor = (goal.neighbor_count as f32 / 10.0).sqrt();
    NEIGHBORS_VALUE * (ratio * ratio.sqrt().sqrt()).sqrt() * count_factor * goal.depth.0
}

/// Selects the clusters whose `masses` are worth their cost at `price`, or more to leave at most
/// `unread_mass_max`.
fn select_by_mass(
    columns: &[ModeledColumn<'_>],
    masses: Vec<Vec<f32>>,
    mut price: f32,
    unread_mass_max: f32,
) -> Vec<Selection> {
    const ATTEMPT_COUNT_MAX: usize = 12;
    const PRICE_GROWTH_FACTOR: f32 = 1.6;
    for _ in 0..ATTEMPT_COUNT_MAX {
        let choices =
            columns.iter().zip(&masses).map(|(c, masses)| select_at_price(c, masses, price));
        let (selections, unread_masses): (Vec<_>, Vec<f32>) = choices.unzip();
        if unread_masses.iter().sum::<f32>() <= unread_mass_max {
            return selections;
        }
        price *= PRICE_GROWTH_FACTOR;
    }
    columns.iter().map(|_| Selection::All).collect()
}

/// Returns the selection at `price` bytes for each unit of mass, and the mass that it leaves unread.
fn select_at_price(modeled: &ModeledColumn<'_>, masses: &[f32], price: f32) -> (Selection, f32) {
    let ModeledColumn { column, query, .. } = modeled;
    let (index, directory) = (column.index, query.get_directory());
    let length = index.get_clusters_length() as f32;
    let mass_min = SCANNED_VALUE_RATIO_MIN * length / index.header.cluster_count as f32 / price;
    let (simd, masses) = (Simd::detect(), &masses[..index.header.cluster_count as usize]);
    // Whether a cluster is listed or read is unpredictable, so no loop branches on that.
    let mut indexes = Vec::with_capacity(512);
    simd.vectorize(
        #[inline(always)]
        || {
            for (masses, start) in masses.chunks(64).zip((0..).step_by(64)) {
                let mask = compute_mask(masses, |mass| mass > mass_min);
                indexes.extend(iterate_set_bits(mask).map(|bit| start + bit));
            }
        },
    );
    let mut ranges = Vec::from_iter(indexes.iter().map(|&cluster_index| WeightedRange {
        bytes: directory.get_byte_range(cluster_index, 0),
        weight: masses[cluster_index as usize],
    }));
    let request_cost = column.get_request_cost();
    let selection = select_ranges(&ranges, Prices { request_cost, bytes_per_weight: price });
    let mut unread_mass =
        simd.sum_terms(masses, masses, |mass, _| if mass > mass_min { 0.0 } else { mass });
    let mut read_count = 0;
    for (offset, is_read) in selection.into_iter().enumerate() {
        let weight_bits = ranges[offset].weight.to_bits();
        unread_mass += f32::from_bits(weight_bits & u32::from(is_read).wrapping_sub(1));
        (indexes[read_count], ranges[read_count]) = (indexes[offset], ranges[offset].clone());
        read_count += usize::from(is_read);
    }
    indexes.truncate(read_count);
    ranges.truncate(read_count);
    let cost = compute_read_cost(ranges.iter().map(|range| &range.bytes), request_cost);
    match cost < WHOLE_SCAN_COST_SHARE * length {
        true => (Selection::Clusters(indexes, cost), unread_mass),
        false => (Selection::All, 0.0),
    }
}

/// Returns the ascending rows of the residual lists whose direction is the query's beyond chance.
pub(super) fn select_residual_rows(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    routing: &Routing<'_>,
    depth: SearchDepth,
) -> Vec<Range<u32>> {
    let scores = routing.score_residual_lists(&query.tables);
    let count = scores.len() as f32;
    let deviation = (Simd::detect().compute_dot_product(&scores, &scores) / count).sqrt();
    // The greatest of `count` normal variables is about this.
    let chance_max = 1.0 + 0.22 * (scores.len().max(1).ilog2() as f32);
    let step = RESIDUAL_SCORE_STEP;
    let origin = chance_max + RESIDUAL_SCORE_OFFSET;
    let score_max = -deviation * (origin - 5.0 * step);
    let mut lists =
        Vec::from_iter(scores.into_iter().enumerate().filter(|list| list.1 < score_max));
    lists.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
    lists.truncate(RESIDUAL_LIST_COUNT_MAX);
    lists.sort_unstable_by_key(|list| list.0);
    let create_range = |&(list_index, score): &(usize, f32)| {
        let bytes =
            column.index.get_residual_range(routing.header, routing.get_residual_rows(list_index));
        let exponent = (-score / deviation - origin) / step * std::f32::consts::LN_2;
        WeightedRange { bytes, weight: compute_exponential(exponent) }
    };
    let request_cost = column.get_request_cost();
    let prices = Prices { request_cost, bytes_per_weight: request_cost * depth.0 };
    let selection = select_ranges(&Vec::from_iter(lists.iter().map(create_range)), prices);
    let selected = lists.iter().zip(selection).filter(|(_, is_read)| *is_read);
    selected.map(|(list, _)| routing.get_residual_rows(list.0)).collect()
}
