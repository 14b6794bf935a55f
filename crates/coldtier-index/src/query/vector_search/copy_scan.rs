//! Scans the copy blocks of an ordered copy or of the residual lists.
//!
//! Their codes are those of the clusters, but the stored centroids are not read. The distance to a
//! centroid is instead estimated from its code in the directory, which adds that code's error.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::candidates::{Candidate, CandidateCollector};
use super::cluster_scan::PREFETCH_DISTANCE;
use super::column::MatchingRows;
use crate::simd::{BLOCK_ROW_COUNT, Simd, compute_mask, iterate_set_bits, prefetch_bytes};
use crate::vector::chance::combine_errors;
use crate::vector::codes::{get_scale, open_block};
use crate::vector::ordered_copy::{LOCATIONS_LENGTH, get_copy_block_length};
use crate::vector::prepared::PreparedQuery;

/// Consecutive copy blocks.
pub(super) struct CopyExtent {
    pub(super) bytes: Bytes,
    /// The rows that are scanned, counted from the first block.
    pub(super) rows: Range<usize>,
}

/// Offers the near matches in `extents` to `collector`, except those of the clusters `excluded`.
pub(super) fn scan_copy(
    query: &PreparedQuery<'_>,
    extents: &[CopyExtent],
    excluded: &FixedBitSet,
    rows: &MatchingRows<'_>,
    column_index: u32,
    collector: &mut CandidateCollector<'_>,
) {
    if extents.is_empty() {
        return;
    }
    let (simd, header) = (Simd::detect(), &rows.column.index.header);
    let PreparedQuery { tables, cluster_scores, squared_norm, .. } = query;
    let directory = query.get_directory();
    let variance_factor = query.error_factor.unwrap_or(1.0).powi(2);
    let compute_unit_error = |distance: f32| tables.compute_unit_error(variance_factor * distance);
    let centroid_errors: Vec<_> = directory.list_scales(query.compute_unit_score_error());
    let coefficients = tables.get_coefficients(*squared_norm, 0.0);
    let error_count = collector.get_error_count();
    let last_cluster = cluster_scores.len() - 1;

    let block_length = get_copy_block_length(header.bit_count as usize);
    let blocks = extents.iter().flat_map(|extent| {
        let starts = (0..).step_by(BLOCK_ROW_COUNT);
        extent
            .bytes
            .chunks_exact(block_length)
            .zip(starts)
            .map(|(bytes, start)| (bytes, start, &extent.rows))
    });
    let block_count: usize = extents.iter().map(|extent| extent.bytes.len() / block_length).sum();
    rows.column.reader.record_scanned_codes(block_count * BLOCK_ROW_COUNT);
    let mut upcoming_blocks = blocks.clone().map(|block| block.0).skip(PREFETCH_DISTANCE);
    let [mut estimates, mut errors, mut lower_bounds] = [[0.0; BLOCK_ROW_COUNT]; 3];
    simd.vectorize(
        #[inline(always)]
        || {
            for (bytes, start, scanned_rows) in blocks {
                let (locations, block) = bytes.split_at(LOCATIONS_LENGTH);
                let (positions, clusters) = locations.as_chunks().0.split_at(BLOCK_ROW_COUNT);
                let block = open_block(block);
                let (upcoming_locations, upcoming) =
                    upcoming_blocks.next().unwrap_or(bytes).split_at(LOCATIONS_LENGTH);
                let upcoming = open_block(upcoming);
                [upcoming_locations, upcoming.offsets, upcoming.scales]
                    .into_iter()
                    .for_each(prefetch_bytes);
                simd.score_block(
                    block,
                    upcoming,
                    tables.get_groups(),
                    &coefficients,
                    0.0,
                    &mut estimates,
                );
                let [mut scores, mut score_errors] = [[0.0; BLOCK_ROW_COUNT]; 2];
                for lane in 0..BLOCK_ROW_COUNT {
                    let cluster = (u32::from_le_bytes(clusters[lane]) as usize).min(last_cluster);
                    (scores[lane], score_errors[lane]) =
                        (cluster_scores[cluster], centroid_errors[cluster]);
                }
                for lane in 0..BLOCK_ROW_COUNT {
                    let distance = (squared_norm + scores[lane]).abs();
                    let error = get_scale(block, lane) * compute_unit_error(distance);
                    estimates[lane] += scores[lane];
                    errors[lane] = combine_errors(error, score_errors[lane]);
                    lower_bounds[lane] = estimates[lane] - error_count * errors[lane];
                }
                let threshold = collector.get_threshold();
                for lane in
                    iterate_set_bits(compute_mask(&lower_bounds, |bound| bound <= threshold))
                {
                    let lane = lane as usize;
                    let position = u32::from_le_bytes(positions[lane]);
                    if rows.is_clustered_match(position)
                        && scanned_rows.contains(&(start + lane))
                        && !excluded.contains(u32::from_le_bytes(clusters[lane]) as usize)
                    {
                        let (estimate, error) = (estimates[lane], errors[lane]);
                        let lower_bound = lower_bounds[lane];
                        collector.add_candidate(Candidate {
                            lower_bound,
                            estimate,
                            error,
                            scale: get_scale(block, lane),
                            column_index,
                            position,
                        });
                    }
                }
            }
        },
    );
}
