//! Chooses the clusters of one segment that a query needs.
//!
//! The models add clusters only where the codes exceed the [scanned length](crate::vector::depth::compute_scanned_length).
//! The choice does not depend on the cache: a query has the same result cold and warm.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::column::Column;
use super::extents::{Prices, WeightedRange, compute_read_cost, select_ranges};
use super::match_counts::MatchCounts;
use super::prepared::PreparedQuery;
use crate::model::Result;
use crate::vector::depth::ProbeProgress;
use crate::vector::directory::{ClusterRanking, Directory, pack_key};
use crate::vector::index::Header;
use crate::vector::neighbor_model::{FITTED_NEIGHBOR_COUNT, NeighborModel, compute_decay};

/// The total benefit of ten neighbors is this many times the bytes of the segment's codes.
/// Outside about 50,000 to 1M rows, their benefit changes only with the square root of those.
const NEIGHBORS_BENEFIT_RATIO: f32 = 4.0;
const PROPORTIONAL_CODES_LENGTH_MIN: f32 = 6e6;
const PROPORTIONAL_CODES_LENGTH_MAX: f32 = 100e6;

/// Shorter codes are priced at this length a row, since their requests are no cheaper.
const PRICED_ROW_LENGTH_MIN: f32 = 100.0;

/// Whatever they cost, the dropped clusters hold at most this expected share of the neighbors.
const MISSED_SHARE_MAX: f32 = 0.04;

/// Where the neighbors are among this many nearest rows, their benefit alone gives the recall. The
/// largest rounds set the tail of the latency, so a probe that costs more than this share of the codes,
/// more than their calibrated depth and more than this many bytes may instead drop up to this share
/// of its neighbors.
const CAPPED_RANK_MAX: f32 = 40.0;
const CAPPED_COST_SHARE: f32 = 0.27;
const CAPPED_COST_MIN: f32 = 4e6;
const CAPPED_MISSED_SHARE_MAX: f32 = 0.12;

/// Behind a filter that removes most near rows, scores predict the neighbors less well. The missed
/// and unranked shares then fall by up to this factor, and the temperature almost doubles.
const OPPOSED_SHARE_FACTOR_MIN: f32 = 0.15;

/// The factor also reaches its minimum before a filter removes this leading share of the segment's
/// rows. The density misses that if the matches are so few that the required ones span the segment.
const OPPOSED_EXCLUDED_SHARE: f32 = 0.125;

/// The ranking ends when the other matches would have this share of the weight if they all had the
/// current score. Their true share is about a twentieth of that.
const UNRANKED_SHARE_MAX: f32 = 0.1;

/// This many leading matches per neighbor, but at most a third of all, are kept whatever the model
/// predicts. It was fitted without a filter, which on separated topics says little about the others.
const REQUIRED_MATCHES_PER_NEIGHBOR: f32 = 10.0;

/// This many more are kept for each match that the leading clusters lack.
const EXTRA_MATCHES_PER_MISSING_MATCH: f32 = 20.0;

/// The least number of clusters, from which the verification measures their spread.
const CLUSTER_COUNT_MIN: usize = 8;

/// This factor deepens a probe, so that its verification less often adds a round.
const TEMPERATURE_MARGIN: f32 = 1.15;

/// The number of results of [`find_enclosing_clusters`].
const ENCLOSING_CLUSTER_COUNT: usize = 12;

/// A centroid's squared norm seldom exceeds this multiple of what the scale of its code implies.
const CENTROID_NORM_MARGIN: f32 = 1.1;

/// A probe that costs this share of all clusters reads them all. No cluster is then close to the query,
/// so a row of any other may be a neighbor.
const WHOLE_SCAN_COST_SHARE: f32 = 0.5;

/// The selected clusters of a segment.
pub(super) struct Selection {
    /// The nearest is the first.
    pub(super) clusters: Vec<RankedCluster>,
}

impl Selection {
    /// Returns the cost in bytes of reading the clusters.
    pub(super) fn compute_cost(&self, column: &Column<'_>) -> f32 {
        let mut ranges: Vec<_> = self.clusters.iter().map(|cluster| &cluster.range.bytes).collect();
        ranges.sort_unstable_by_key(|range| range.start);
        compute_read_cost(ranges, column.get_request_cost())
    }
}

/// A cluster that may have a match.
pub(super) struct RankedCluster {
    pub(super) cluster_index: u32,
    positions: Range<u32>,
    range: WeightedRange,
}

/// Selects the clusters that hold the `neighbor_count` matches nearest to `query`.
pub(super) fn select_clusters(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    counts: MatchCounts<'_>,
    neighbor_count: usize,
) -> Result<Selection> {
    let header = &column.index.header;
    let (match_count, row_count) = (counts.count_all(column), header.clustered_count);
    let depths = header.depths.adjust_to_query(query.error_factor);
    let mut selector = ClusterSelector {
        column,
        counts,
        directory: query.get_directory(),
        ranking: ClusterRanking::new(&query.cluster_scores),
        neighbor_count: neighbor_count as f32,
        match_count,
        progress: ProbeProgress::new(depths, neighbor_count, match_count / row_count as f32),
    };
    let length = column.index.get_clusters_length();
    if length == column.index.get_scanned_length() {
        return selector.select_by_length();
    }
    let is_modeled = !column.are_clusters_free();
    let model = is_modeled.then(|| select_model(header, query, counts, match_count)).flatten();
    let temperature = model.map(|model| {
        let matches_per_neighbor = match_count / neighbor_count as f32;
        model.compute_temperature(query.squared_norm.sqrt(), matches_per_neighbor, row_count)
    });
    let mut selection = match temperature {
        Some(temperature) => selector.select_by_model(TEMPERATURE_MARGIN * temperature),
        None => selector.select_by_depth(),
    }?;
    selector.add_clusters(&mut selection, find_enclosing_clusters(query))?;
    if selection.compute_cost(column) >= WHOLE_SCAN_COST_SHARE * length as f32 {
        selector.add_clusters(&mut selection, 0..header.cluster_count)?;
    } else {
        selector.ranking = ClusterRanking::new(&query.cluster_scores);
        let nearest = selector.select_by_length()?.clusters;
        selector.add_clusters(&mut selection, nearest.iter().map(|c| c.cluster_index))?;
    }
    Ok(selection)
}

/// Returns the clusters that are nearest to the query in units of their own radius. The few rows of a
/// rare topic share such a diffuse cluster with others, and any number of tight ones may outrank it.
fn find_enclosing_clusters(query: &PreparedQuery<'_>) -> impl Iterator<Item = u32> {
    let norm_ratio = CENTROID_NORM_MARGIN * query.rotated.len() as f32 / std::f32::consts::TAU;
    let (directory, count) = (query.get_directory(), ENCLOSING_CLUSTER_COUNT);
    let factors = directory
        .iterate_centroid_factors()
        .flat_map(|[offsets, scales]| offsets.into_iter().zip(scales));
    let create_key = |((score, (offset, scale)), cluster_index): ((&f32, (f32, f32)), u32)| {
        let penalty = offset - norm_ratio * scale * scale;
        (penalty > 0.0).then(|| pack_key((query.squared_norm + score) / penalty, cluster_index))
    };
    let mut keys =
        Vec::from_iter(query.cluster_scores.iter().zip(factors).zip(0..).filter_map(create_key));
    if keys.len() > count {
        keys.select_nth_unstable(count);
    }
    keys.into_iter().take(count).map(|key| key as u32)
}

/// Returns the neighbor model for `match_count` matches. A cluster is read only for its own matches,
/// so replicas help in proportion to their density, which is higher for a range of keys.
fn select_model(
    header: &Header,
    query: &PreparedQuery<'_>,
    counts: MatchCounts<'_>,
    match_count: f32,
) -> Option<NeighborModel> {
    let (row_count, query_norm) = (header.clustered_count, query.squared_norm.sqrt());
    let derive_model =
        || NeighborModel::derive(header.depths, row_count, &query.cluster_scores, query_norm);
    let mut model = header.neighbor_model.or_else(derive_model)?;
    if let Some(temperature) = header.extensions.replica_temperature {
        let concentration = if matches!(counts, MatchCounts::Bounded(..)) { 2.0 } else { 1.0 };
        let density = (concentration * match_count / row_count as f32).min(1.0);
        model.temperature += density * (temperature - model.temperature);
    }
    Some(model)
}

/// A walk over the clusters in rank order.
struct ClusterSelector<'a> {
    column: &'a Column<'a>,
    counts: MatchCounts<'a>,
    directory: Directory<'a>,
    ranking: ClusterRanking,
    neighbor_count: f32,
    match_count: f32,
    progress: ProbeProgress,
}

impl ClusterSelector<'_> {
    /// Returns the number of matches that the leading clusters lack beyond chance.
    fn count_missing_matches(&self) -> f32 {
        let row_count = self.column.index.header.clustered_count;
        (self.progress.get_excluded_count() / row_count as f32 * self.match_count).floor()
    }

    /// Returns the next cluster that may have a match, with its score and its numbers of certain and
    /// of possible matches.
    #[inline(always)]
    fn take_cluster(&mut self) -> Result<Option<(RankedCluster, f32, [f32; 2])>> {
        let (header, directory) = (&self.column.index.header, &self.directory);
        for (cluster_index, score) in &mut self.ranking {
            let positions = directory.get_positions(
                cluster_index,
                header.clustered_count,
                header.block_count,
            )?;
            let counts @ [certain_count, possible_count] =
                self.counts.count_cluster(cluster_index, positions.clone());
            self.progress.add_cluster(positions.len(), certain_count);
            if possible_count > 0.0 {
                return Ok(Some((self.create_cluster(cluster_index, positions), score, counts)));
            }
        }
        Ok(None)
    }

    /// Returns a cluster that may not be dropped.
    #[inline(always)]
    fn create_cluster(&self, cluster_index: u32, positions: Range<u32>) -> RankedCluster {
        let bytes = self.directory.get_byte_range(cluster_index, self.column.index.data_offset);
        RankedCluster {
            cluster_index,
            positions,
            range: WeightedRange { bytes, weight: f32::INFINITY },
        }
    }

    /// Adds the distinct `cluster_indexes` that `selection` lacks and that may have a match.
    fn add_clusters(
        &self,
        selection: &mut Selection,
        cluster_indexes: impl Iterator<Item = u32>,
    ) -> Result<()> {
        let header = &self.column.index.header;
        let selected = selection.clusters.iter().map(|cluster| cluster.cluster_index as usize);
        let selected = FixedBitSet::from_iter(selected);
        for index in cluster_indexes.filter(|&index| !selected.contains(index as usize)) {
            let positions =
                self.directory.get_positions(index, header.clustered_count, header.block_count)?;
            if self.counts.count_cluster(index, positions.clone())[1] > 0.0 {
                selection.clusters.push(self.create_cluster(index, positions));
            }
        }
        Ok(())
    }

    /// Takes clusters until their bytes reach the scanned length.
    fn select_by_length(&mut self) -> Result<Selection> {
        let (mut clusters, mut length) = (Vec::with_capacity(512), 0);
        while length < self.column.index.get_scanned_length()
            && let Some((cluster, ..)) = self.take_cluster()?
        {
            length += cluster.range.bytes.end - cluster.range.bytes.start;
            clusters.push(cluster);
        }
        Ok(Selection { clusters })
    }

    /// Takes clusters until their rows reach the calibrated depth.
    fn select_by_depth(&mut self) -> Result<Selection> {
        let mut clusters = Vec::with_capacity(256);
        while let Some((cluster, ..)) = self.take_cluster()? {
            clusters.push(cluster);
            if clusters.len() >= CLUSTER_COUNT_MIN && self.progress.is_deep_enough() {
                break;
            }
        }
        Ok(Selection { clusters })
    }

    /// Takes the clusters that are cheapest to read among those that hold nearly all of the neighbors
    /// that the neighbor model predicts at `temperature`.
    fn select_by_model(&mut self, temperature: f32) -> Result<Selection> {
        let Self { neighbor_count, match_count: total_count, .. } = *self;
        let row_count = self.column.index.header.clustered_count;
        let required_count = (total_count / 3.0)
            .min(neighbor_count * REQUIRED_MATCHES_PER_NEIGHBOR)
            .max(neighbor_count);

        let mut clusters = Vec::with_capacity(512);
        let (mut found_count, mut extra_count, mut total_weight) = (0.0, 0.0, 0.0);
        // A row at the score of the k-th match is a neighbor with a probability of at most a half.
        let (mut pivot_score, mut share_factor) = (0.0, 1.0);
        while let Some((mut cluster, score, [certain_count, possible_count])) =
            self.take_cluster()?
        {
            if found_count < neighbor_count {
                pivot_score = score;
            }
            let odds = compute_decay((score - pivot_score) / (temperature * (2.0 - share_factor)));
            let replica_ratio = self.directory.weigh_replicas(cluster.cluster_index)
                / cluster.positions.len() as f32;
            let chance = (1.0 + replica_ratio) * odds / (1.0 + odds);
            if found_count < required_count {
                // Half of the mean density is within the variation of a directory.
                let density = self.progress.compute_relative_density();
                let excluded_share = self.progress.get_excluded_count() / row_count as f32;
                share_factor = (2.0 * density)
                    .min(1.0 - excluded_share / OPPOSED_EXCLUDED_SHARE)
                    .clamp(OPPOSED_SHARE_FACTOR_MIN, 1.0);
                let missing_count = self.count_missing_matches();
                extra_count =
                    EXTRA_MATCHES_PER_MISSING_MATCH * missing_count.min(2.0 * neighbor_count);
            } else if found_count >= required_count + extra_count
                && clusters.len() >= CLUSTER_COUNT_MIN
            {
                let unranked_weight = total_count * odds;
                if unranked_weight <= UNRANKED_SHARE_MAX * share_factor * total_weight {
                    break;
                }
                cluster.range.weight = possible_count * chance;
            }
            found_count += certain_count;
            total_weight += certain_count * chance;
            clusters.push(cluster);
        }

        let length = (self.column.index.get_codes_length() as f32)
            .max(PRICED_ROW_LENGTH_MIN * row_count as f32);
        let benefit = NEIGHBORS_BENEFIT_RATIO
            * (length * length.clamp(PROPORTIONAL_CODES_LENGTH_MIN, PROPORTIONAL_CODES_LENGTH_MAX))
                .sqrt();
        let is_capped = neighbor_count * row_count as f32 <= CAPPED_RANK_MAX * total_count;
        let depth_share = self.column.index.header.depths.0[0] as f32 / row_count as f32;
        let capped_cost = CAPPED_COST_MIN.max(CAPPED_COST_SHARE.max(depth_share) * length);
        let (missed_share_max, cost_max) = match is_capped {
            true => (CAPPED_MISSED_SHARE_MAX, capped_cost),
            false => (MISSED_SHARE_MAX, f32::INFINITY),
        };
        let scale = (neighbor_count / FITTED_NEIGHBOR_COUNT as f32).sqrt();
        let prices = Prices {
            request_cost: self.column.get_request_cost(),
            bytes_per_weight: scale * benefit / total_weight.max(1.0),
            dropped_weight_max: missed_share_max * share_factor * total_weight,
            cost_max: scale * cost_max,
        };
        drop_costly_clusters(&mut clusters, prices);
        Ok(Selection { clusters })
    }
}

/// Removes the `clusters` whose read cost exceeds their benefit.
fn drop_costly_clusters(clusters: &mut Vec<RankedCluster>, prices: Prices) {
    let create_key =
        |(cluster, rank): (&RankedCluster, u64)| u64::from(cluster.positions.start) << 32 | rank;
    let mut keys: Vec<_> = clusters.iter().zip(0..).map(create_key).collect();
    keys.sort_unstable();
    let ranks = keys.iter().map(|&key| key as u32 as usize);
    let ranges: Vec<_> = ranks.clone().map(|rank| clusters[rank].range.clone()).collect();
    for (rank, is_read) in ranks.zip(select_ranges(&ranges, prices)) {
        if !is_read {
            clusters[rank].positions = 0..0;
        }
    }
    clusters.retain(|cluster| !cluster.positions.is_empty());
}
