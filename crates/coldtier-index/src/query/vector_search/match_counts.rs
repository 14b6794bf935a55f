//! The number of matches in each cluster.

use std::ops::Range;

use super::column::MatchingRows;
use super::mask::BitMask;
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::cluster_model::Lanes;
use crate::vector::ordered_copy::MatchBounds;
use crate::vector::prepared::PreparedQuery;

/// Where the number of matches in a cluster comes from.
#[derive(Clone, Copy)]
pub(super) enum MatchCounts<'a> {
    Exact(&'a MatchingRows<'a>),
    /// The counts in the root, and the live positions if some are known to be deleted.
    Bounded(&'a MatchBounds<'a>, Option<&'a BitMask>),
}

impl MatchCounts<'_> {
    /// Returns the certain matches of each cluster, and the possible ones unless those are exact.
    pub(super) fn count_clusters(
        self,
        query: &PreparedQuery<'_>,
    ) -> (Vec<Lanes>, Option<Vec<Lanes>>) {
        let (directory, count) = (query.get_directory(), query.cluster_scores.len());
        let mut sizes = vec![[0.0; BLOCK_ROW_COUNT]; count.div_ceil(BLOCK_ROW_COUNT)];
        let mut counts = sizes.clone();
        let (mask, bounds) = match self {
            Self::Exact(rows) => (rows.mask.as_ref(), None),
            Self::Bounded(bounds, live) => (live, Some(bounds)),
        };
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                let counts = counts.as_flattened_mut();
                match mask {
                    Some(mask) => mask.count_intervals(directory.iterate_boundaries(), counts),
                    None => directory.count_cluster_rows(counts),
                }
                let Some(bounds) = bounds else { return };
                let sizes = sizes.as_flattened_mut();
                directory.count_cluster_rows(sizes);
                for (index, (live_count, size)) in
                    (0..count as u32).zip(counts.iter_mut().zip(sizes))
                {
                    [*live_count, *size] = bound_live_matches(bounds, index, *size, *live_count);
                }
            },
        );
        (counts, bounds.map(|_| sizes))
    }

    /// Returns the number of certain matches in a cluster, and that of possible ones.
    #[inline(always)]
    pub(super) fn count_cluster(self, cluster_index: u32, positions: Range<u32>) -> [f32; 2] {
        match self {
            Self::Exact(rows) => [rows.count_matches(positions) as f32; 2],
            Self::Bounded(bounds, live) => {
                let row_count = positions.len();
                let live_count = live.map_or(row_count, |mask| mask.count_bits(positions));
                bound_live_matches(bounds, cluster_index, row_count as f32, live_count as f32)
            }
        }
    }
}

/// Returns the certain and the possible matches of a cluster of `row_count` rows.
#[inline(always)]
fn bound_live_matches(
    bounds: &MatchBounds<'_>,
    cluster_index: u32,
    row_count: f32,
    live_count: f32,
) -> [f32; 2] {
    let [certain, possible] = bounds.count_matches(cluster_index);
    let certain = certain - (row_count - live_count);
    [certain.clamp(0.0, live_count), possible.clamp(0.0, live_count)]
}
