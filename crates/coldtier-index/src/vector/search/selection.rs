//! Chooses the clusters of one segment that a query needs.
//!
//! The choice does not depend on the cache: a query has the same result cold and warm.

use std::ops::Range;

use super::column::MatchingRows;
use super::extents::retain_cheap_clusters;
use crate::model::Result;
use crate::vector::depth::{ProbeDepths, ProbeProgress};
use crate::vector::directory::{ClusterRanking, Directory};
use crate::vector::neighbor_model::{NeighborModel, compute_decay};

/// All neighbors together are worth reading this many times the bytes of the segment's codes.
/// Beyond about 1M rows, their worth grows only with the square root of those.
const NEIGHBORS_WORTH_RATIO: f32 = 6.0;
const PROPORTIONAL_CODES_LENGTH_MAX: f32 = 100e6;

/// Whatever they cost, the dropped clusters hold at most this expected share of the neighbors.
const MISSED_SHARE_MAX: f32 = 0.04;

/// The same share for matches that are scored without their codes, which is always reached.
const DIRECT_MISSED_SHARE: f32 = 0.02;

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
const REQUIRED_MATCHES_PER_NEIGHBOR: usize = 10;

/// This many more are kept for each match that the leading clusters lack. They cover a cutoff on the
/// distance that removes too few matches for [`truncation`](super::truncation) to detect it.
const EXTRA_MATCHES_PER_MISSING_MATCH: usize = 20;

/// The requests that the codes of a few scattered matches take, with their surplus candidates and
/// a few for the round that they add.
const SPARSE_CODES_REQUEST_COUNT: usize = 40;

/// The selected clusters, nearest first, and what is read of them.
pub(super) enum Selection {
    Codes(Vec<RankedCluster>),
    /// All matching rows, which saves a round.
    Rows(Vec<RankedCluster>),
}

/// A cluster that has a match.
pub(super) struct RankedCluster {
    pub(super) positions: Range<u32>,
    pub(super) bytes: Range<u64>,
    /// Proportional to its expected neighbors, or infinite if it may not be dropped.
    pub(super) weight: f32,
}

/// A walk over the clusters in rank order.
pub(super) struct ClusterSelector<'a> {
    rows: &'a MatchingRows<'a>,
    directory: &'a Directory<'a>,
    ranking: ClusterRanking,
    neighbor_count: usize,
    match_count: usize,
    progress: ProbeProgress,
}

impl<'a> ClusterSelector<'a> {
    pub(super) fn new(
        rows: &'a MatchingRows<'a>,
        directory: &'a Directory<'a>,
        ranking: ClusterRanking,
        depths: ProbeDepths,
        neighbor_count: usize,
    ) -> Self {
        let match_count = rows.count_clustered_matches();
        let selectivity = match_count as f32 / rows.column.index.header.clustered_count as f32;
        let progress = ProbeProgress::new(depths, neighbor_count, selectivity);
        Self { rows, directory, ranking, neighbor_count, match_count, progress }
    }

    /// Reports whether the filter excludes rows near the query in particular.
    pub(super) fn is_opposed(&self) -> bool {
        self.progress.is_opposed()
    }

    /// Returns the number of matches that the leading clusters lack beyond chance.
    pub(super) fn count_missing_matches(&self) -> usize {
        let row_count = self.rows.column.index.header.clustered_count;
        (self.progress.get_excluded_count() / row_count as f32 * self.match_count as f32) as usize
    }

    /// Returns the temperature of `model` for a query at `query_norm` from the center.
    pub(super) fn compute_temperature(&self, model: NeighborModel, query_norm: f32) -> f32 {
        let row_count = self.rows.column.index.header.clustered_count;
        let matches_per_neighbor = self.match_count as f32 / self.neighbor_count as f32;
        model.compute_temperature(query_norm, matches_per_neighbor, row_count)
    }

    /// Returns the next cluster that has a match, with its score and its number of matches.
    #[inline(always)]
    fn take_cluster(&mut self) -> Result<Option<(RankedCluster, f32, usize)>> {
        let (index, directory) = (self.rows.column.index, self.directory);
        let header = &index.header;
        for (cluster_index, score) in &mut self.ranking {
            let positions = directory.get_positions(
                cluster_index,
                header.clustered_count,
                header.block_count,
            )?;
            let match_count = self.rows.count_matches(positions.clone());
            self.progress.add_cluster(positions.len(), match_count);
            if match_count > 0 {
                let bytes = directory.get_byte_range(cluster_index, index.data_offset);
                let cluster = RankedCluster { positions, bytes, weight: f32::INFINITY };
                return Ok(Some((cluster, score, match_count)));
            }
        }
        Ok(None)
    }

    /// Takes clusters until their rows reach the calibrated depth.
    pub(super) fn select_by_depth(&mut self) -> Result<Selection> {
        let mut clusters = Vec::with_capacity(256);
        while let Some((cluster, ..)) = self.take_cluster()? {
            clusters.push(cluster);
            if self.progress.is_deep_enough() {
                break;
            }
        }
        Ok(if self.rows.may_score_directly() {
            Selection::Rows(clusters)
        } else {
            Selection::Codes(clusters)
        })
    }

    /// Takes the clusters that are cheapest to read among those that hold nearly all of the neighbors
    /// that the neighbor model predicts at `temperature`.
    pub(super) fn select_by_model(&mut self, temperature: f32) -> Result<Selection> {
        let Self { neighbor_count, match_count: total_count, .. } = *self;
        let row_count = self.rows.column.index.header.clustered_count;
        let required_count = (total_count / 3)
            .min(neighbor_count.saturating_mul(REQUIRED_MATCHES_PER_NEIGHBOR))
            .max(neighbor_count);

        let mut clusters = Vec::with_capacity(2048);
        let (mut found_count, mut extra_count, mut total_weight) = (0, 0, 0.0);
        // A row at the score of the k-th match is a neighbor with a probability of at most a half.
        let (mut pivot_score, mut share_factor) = (0.0, 1.0);
        while let Some((mut cluster, score, match_count)) = self.take_cluster()? {
            if found_count < neighbor_count {
                pivot_score = score;
            }
            let odds = compute_decay((score - pivot_score) / (temperature * (2.0 - share_factor)));
            let weight = match_count as f32 * odds / (1.0 + odds);
            if found_count < required_count {
                // Half of the mean density is within the variation of a directory.
                let density = self.progress.compute_relative_density();
                let excluded_share = self.progress.get_excluded_count() / row_count as f32;
                share_factor = (2.0 * density)
                    .min(1.0 - excluded_share / OPPOSED_EXCLUDED_SHARE)
                    .clamp(OPPOSED_SHARE_FACTOR_MIN, 1.0);
                let missing_count = self.count_missing_matches();
                extra_count =
                    EXTRA_MATCHES_PER_MISSING_MATCH * missing_count.min(2 * neighbor_count);
            } else if found_count >= required_count + extra_count {
                let unranked_weight = (total_count - found_count) as f32 * odds;
                if unranked_weight <= UNRANKED_SHARE_MAX * share_factor * total_weight {
                    break;
                }
                cluster.weight = weight;
            }
            // The clusters of a corrupt directory may overlap.
            found_count = total_count.min(found_count + match_count);
            total_weight += weight;
            clusters.push(cluster);
        }

        if self.rows.may_score_directly() {
            let mut spare_weight = DIRECT_MISSED_SHARE * share_factor * total_weight;
            let last_rank = clusters.iter().rposition(|cluster| {
                spare_weight -= cluster.weight;
                spare_weight < 0.0
            });
            let kept_count = last_rank.map_or(0, |rank| rank + 1);
            if kept_count.saturating_sub(neighbor_count) <= SPARSE_CODES_REQUEST_COUNT {
                clusters.truncate(kept_count);
                return Ok(Selection::Rows(clusters));
            }
        }
        let dropped_weight_max = MISSED_SHARE_MAX * share_factor * total_weight;
        let codes = self.rows.column.index.get_clusters_range();
        let length = (codes.end - codes.start) as f32;
        let worth =
            NEIGHBORS_WORTH_RATIO * (length * length.min(PROPORTIONAL_CODES_LENGTH_MAX)).sqrt();
        retain_cheap_clusters(&mut clusters, (worth / total_weight).into(), dropped_weight_max);
        Ok(Selection::Codes(clusters))
    }
}
