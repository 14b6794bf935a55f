//! Scans the copy blocks of an ordered copy or of the residual lists.
//!
//! Their codes are those of the clusters, but the stored centroids are not read. The distance to a
//! centroid is instead estimated from its code in the directory, which adds that code's error.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::candidates::{Candidate, CandidateCollector};
use super::column::MatchingRows;
use crate::simd::{BLOCK_ROW_COUNT, Simd, UpcomingBlocks, iterate_set_bits, prefetch_far_bytes};
use crate::vector::chance::combine_errors;
use crate::vector::codes::{compute_unit_error, decode_factors, get_scale, open_block};
use crate::vector::ordered_copy::{LOCATIONS_LENGTH, get_copy_block_length};
use crate::vector::prepared::PreparedQuery;

/// Consecutive copy blocks.
pub(super) struct CopyExtent {
    pub(super) bytes: Bytes,
    /// The rows that are scanned, counted from the first block.
    pub(super) rows: Range<usize>,
}

/// What the errors of a query's estimates depend on.
#[derive(Clone, Copy)]
struct ErrorModel {
    squared_norm: f32,
    variance_factor: f32,
    rounding_variance: f32,
    error_count: f32,
}

impl ErrorModel {
    /// Returns the estimates, standard errors and lower bounds of a block. Inlined into the scan, the
    /// compiler does not vectorize this.
    #[inline(never)]
    fn bound_rows(
        self,
        simd: Simd,
        [terms, scales, scores, score_errors]: [[f32; BLOCK_ROW_COUNT]; 4],
    ) -> [[f32; BLOCK_ROW_COUNT]; 3] {
        simd.vectorize(
            #[inline(always)]
            move || {
                let [mut estimates, mut errors, mut lower_bounds] = [[0.0; BLOCK_ROW_COUNT]; 3];
                for lane in 0..BLOCK_ROW_COUNT {
                    let distance = self.variance_factor * (self.squared_norm + scores[lane]).abs();
                    let error = scales[lane] * compute_unit_error(distance, self.rounding_variance);
                    estimates[lane] = terms[lane] + scores[lane];
                    errors[lane] = combine_errors(error, score_errors[lane]);
                    lower_bounds[lane] = estimates[lane] - self.error_count * errors[lane];
                }
                [estimates, errors, lower_bounds]
            },
        )
    }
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
    let model = ErrorModel {
        squared_norm: *squared_norm,
        variance_factor: query.error_factor.unwrap_or(1.0).powi(2),
        rounding_variance: tables.compute_rounding_variance(),
        error_count: collector.get_error_count(),
    };
    let centroid_errors = directory.list_scales(query.compute_unit_score_error());
    let centroid_errors = &centroid_errors[..cluster_scores.len()];
    let coefficients = tables.get_coefficients(*squared_norm, 0.0);
    let last_cluster = cluster_scores.len() - 1;

    let block_length = get_copy_block_length(header.bit_count as usize);
    let mut blocks = Vec::new();
    for CopyExtent { bytes, rows } in extents {
        let starts = (0..).step_by(BLOCK_ROW_COUNT);
        blocks.extend(bytes.chunks_exact(block_length).zip(starts).map(|(b, s)| (b, s, rows)));
    }
    rows.column.reader.record_scanned_codes(blocks.len() * BLOCK_ROW_COUNT);
    blocks.iter().take(UpcomingBlocks::FAR_DISTANCE).for_each(|block| prefetch_far_bytes(block.0));
    simd.vectorize(
        #[inline(always)]
        || {
            for (index, &(bytes, start, scanned_rows)) in blocks.iter().enumerate() {
                let (locations, block) = bytes.split_at(LOCATIONS_LENGTH);
                let (positions, clusters) = locations.as_chunks().0.split_at(BLOCK_ROW_COUNT);
                let block = open_block(block);
                if let Some((far, ..)) = blocks.get(index + UpcomingBlocks::FAR_DISTANCE) {
                    prefetch_far_bytes(&far[..LOCATIONS_LENGTH]);
                }
                let upcoming =
                    UpcomingBlocks::find(index, |i| blocks.get(i)?.0.get(LOCATIONS_LENGTH..));
                let [mut terms, mut scores, mut score_errors] = [[0.0; BLOCK_ROW_COUNT]; 3];
                for lane in 0..BLOCK_ROW_COUNT {
                    let cluster = (u32::from_le_bytes(clusters[lane]) as usize).min(last_cluster);
                    (scores[lane], score_errors[lane]) =
                        (cluster_scores[cluster], centroid_errors[cluster]);
                }
                simd.score_block(
                    block,
                    upcoming,
                    tables.get_groups(),
                    &coefficients,
                    0.0,
                    &mut terms,
                );
                let [estimates, errors, lower_bounds] =
                    model.bound_rows(simd, [terms, decode_factors(block)[1], scores, score_errors]);
                let threshold = collector.get_threshold();
                for lane in iterate_set_bits(simd.compare_lanes(lower_bounds, threshold).into()) {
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
