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
        let mut certain = vec![[0.0; BLOCK_ROW_COUNT]; count.div_ceil(BLOCK_ROW_COUNT)];
        let mut possible = matches!(self, Self::Bounded(..)).then(|| certain.clone());
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                if matches!(self, Self::Exact(rows) if rows.mask.is_none()) {
                    return directory.count_cluster_rows(certain.as_flattened_mut());
                }
                for index in 0..count {
                    let positions = directory.get_unchecked_positions(index as u32);
                    let counts = self.count_cluster(index as u32, positions);
                    certain.as_flattened_mut()[index] = counts[0];
                    if let Some(possible) = &mut possible {
                        possible.as_flattened_mut()[index] = counts[1];
                    }
                }
            },
        );
        (certain, possible)
    }

    /// Returns the number of certain matches in a cluster, and that of possible ones.
    #[inline(always)]
    pub(super) fn count_cluster(self, cluster_index: u32, positions: Range<u32>) -> [f32; 2] {
        match self {
            Self::Exact(rows) => [rows.count_matches(positions) as f32; 2],
            Self::Bounded(bounds, live) => {
                let [certain, possible] = bounds.count_matches(cluster_index);
                let row_count = positions.len();
                let live_count = live.map_or(row_count, |mask| mask.count_bits(positions));
                let certain = certain - (row_count - live_count) as f32;
                [certain, possible].map(|count| count.clamp(0.0, live_count as f32))
            }
        }
    }
}
