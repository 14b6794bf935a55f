//! The number of matches in each cluster.

use std::ops::Range;

use super::column::{Column, MatchingRows};
use super::mask::BitMask;
use crate::simd::Simd;
use crate::vector::ordered_copy::MatchBounds;

/// Where the number of matches in a cluster comes from.
#[derive(Clone, Copy)]
pub(super) enum MatchCounts<'a> {
    Exact(&'a MatchingRows<'a>),
    /// The counts in the root, and the live positions if some are known to be deleted.
    Bounded(&'a MatchBounds<'a>, Option<&'a BitMask>),
}

impl MatchCounts<'_> {
    /// Returns the number of certain matches in the segment.
    pub(super) fn count_all(self, column: &Column<'_>) -> f32 {
        match self {
            Self::Exact(rows) => rows.count_clustered_matches() as f32,
            Self::Bounded(bounds, _) => bounds.certain_count as f32 * column.get_live_share(),
        }
    }

    /// Returns the number of certain matches in a cluster, and that of possible ones.
    #[inline(always)]
    pub(super) fn count_cluster(self, cluster_index: u32, positions: Range<u32>) -> [f32; 2] {
        match self {
            Self::Exact(rows) => [rows.count_matches(positions) as f32; 2],
            Self::Bounded(bounds, live) => {
                let [certain, possible] = Simd::detect().vectorize(
                    #[inline(always)]
                    || bounds.count_matches(cluster_index),
                );
                let row_count = positions.len();
                let live_count = live.map_or(row_count, |mask| mask.count_bits(positions));
                let certain = certain - (row_count - live_count) as f32;
                [certain, possible].map(|count| count.clamp(0.0, live_count as f32))
            }
        }
    }
}
