//! Scans the probed clusters of one segment.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::candidates::{Candidate, CandidateCollector};
use super::column::MatchingRows;
use crate::simd::{BLOCK_ROW_COUNT, Block, Simd, iterate_set_bits, prefetch_bytes};
use crate::vector::codes::{get_block_length, get_scale, iterate_blocks, open_block};
use crate::vector::directory::{
    POSITIONS_LENGTH, compute_centroid_distance, split_cluster, subtract_centroid,
};
use crate::vector::prepared::PreparedQuery;

/// The number of blocks by which prefetching precedes the scan. Clusters are scattered and only a
/// few blocks long, so the hardware prefetcher alone leaves the scan waiting for memory.
pub(super) const PREFETCH_DISTANCE: usize = 6;

/// The lower bound's least distance, in standard errors, in a segment of one cluster whose rows cost
/// no request.
const SINGLE_CLUSTER_ERROR_COUNT: f32 = 3.0;

pub(super) struct ProbedCluster {
    pub(super) cluster_index: u32,
    pub(super) positions: Range<u32>,
    pub(super) bytes: Bytes,
}

/// Estimates the distance of every match in `clusters`, and offers the near ones to `collector`.
pub(super) fn scan_clusters(
    query: &PreparedQuery<'_>,
    clusters: &[ProbedCluster],
    rows: &MatchingRows<'_>,
    column_index: u32,
    collector: &mut CandidateCollector<'_>,
) {
    let simd = Simd::detect();
    let mut error_count = collector.get_error_count();
    if rows.column.index.header.cluster_count == 1 && rows.column.are_rows_free {
        error_count = error_count.max(SINGLE_CLUSTER_ERROR_COUNT);
    }
    let tables = query.tables.get_groups();
    let Some(nearest) = clusters.first() else { return };
    let error_sample = &rows.column.index.header.error_sample;
    let error_factor = error_sample
        .compute_error_factor(&subtract_centroid(&nearest.bytes, &query.rotated))
        .unwrap_or(1.0);
    let blocks = list_matching_blocks(clusters, rows);
    rows.column.reader.record_scanned_codes(blocks.len() * BLOCK_ROW_COUNT);
    let mut upcoming_blocks = blocks.iter().skip(PREFETCH_DISTANCE);
    let has_replicas = rows.column.index.header.extensions.replica_block_count > 0;
    let mut offered = FxHashSet::default();
    offered.reserve(if has_replicas { 256 } else { 0 });
    let mut lower_bounds = [0.0; BLOCK_ROW_COUNT];
    simd.vectorize(
        #[inline(always)]
        || {
            for cluster in blocks.chunk_by(|_, next| next.centroid.is_empty()) {
                let centroid_distance =
                    compute_centroid_distance(cluster[0].centroid, &query.rotated);
                let unit_error = query
                    .tables
                    .compute_unit_error(error_factor * error_factor * centroid_distance);
                let coefficients =
                    query.tables.get_coefficients(centroid_distance, error_count * unit_error);

                for current @ &MatchingBlock { block, positions, row_bits, .. } in cluster {
                    let &MatchingBlock { block: upcoming, centroid, .. } =
                        upcoming_blocks.next().unwrap_or(current);
                    prefetch_bytes(centroid);
                    prefetch_bytes(upcoming.offsets);
                    prefetch_bytes(upcoming.scales);
                    let threshold = collector.get_threshold();
                    let near_bits = simd.score_block(
                        block,
                        upcoming,
                        tables,
                        &coefficients,
                        threshold,
                        &mut lower_bounds,
                    );
                    for row_index in iterate_set_bits((row_bits & near_bits).into()) {
                        let position = match positions {
                            Positions::From(start) => start + row_index,
                            Positions::Listed(all) => {
                                u32::from_le_bytes(all.as_chunks().0[row_index as usize])
                            }
                        };
                        if has_replicas && !rows.is_clustered_match(position) {
                            continue;
                        }
                        let lower_bound = lower_bounds[row_index as usize];
                        let scale = get_scale(block, row_index as usize);
                        let error = unit_error * scale;
                        let estimate = lower_bound + error_count * error;
                        let candidate = Candidate {
                            lower_bound,
                            estimate,
                            error,
                            scale,
                            column_index,
                            position,
                        };
                        if has_replicas && !offered.insert(position) {
                            collector.add_further_estimate(candidate);
                        } else {
                            collector.add_candidate(candidate);
                        }
                    }
                }
            }
        },
    );
}

/// Lists the blocks before the scan, so that it prefetches only those that it scores.
fn list_matching_blocks<'a>(
    clusters: &'a [ProbedCluster],
    rows: &MatchingRows<'_>,
) -> Vec<MatchingBlock<'a>> {
    let size = rows.column.index.get_code_size();
    let block_length = get_block_length(size.bit_count);
    let block_count = clusters.iter().map(|c| c.bytes.len() / block_length).sum();
    let mut matching = Vec::with_capacity(block_count);
    for ProbedCluster { positions, bytes, .. } in clusters {
        let (mut centroid, blocks) = split_cluster(bytes, size.dimension_count);
        let (blocks, replicas) =
            blocks.split_at(positions.len().div_ceil(BLOCK_ROW_COUNT) * block_length);
        let blocks = iterate_blocks(blocks, size.bit_count);
        for (block, start) in blocks.zip(positions.clone().step_by(BLOCK_ROW_COUNT)) {
            let padding_count = BLOCK_ROW_COUNT.saturating_sub((positions.end - start) as usize);
            let row_bits = u16::MAX >> padding_count
                & rows.mask.as_ref().map_or(u16::MAX, |mask| mask.get_block_bits(start));
            if row_bits != 0 {
                let centroid = std::mem::take(&mut centroid);
                matching.push(MatchingBlock {
                    block,
                    centroid,
                    positions: Positions::From(start),
                    row_bits,
                });
            }
        }
        let replicas = replicas.chunks_exact(POSITIONS_LENGTH + block_length);
        for (positions, block) in replicas.filter_map(<[u8]>::split_first_chunk) {
            let (block, centroid) = (open_block(block), std::mem::take(&mut centroid));
            matching.push(MatchingBlock {
                block,
                centroid,
                positions: Positions::Listed(positions),
                row_bits: u16::MAX,
            });
        }
    }
    matching
}

/// A block of codes that may have a matching row.
struct MatchingBlock<'a> {
    block: Block<'a>,
    /// The centroid in the first listed block of a cluster, and otherwise empty.
    centroid: &'a [u8],
    positions: Positions<'a>,
    /// The rows that may match.
    row_bits: u16,
}

/// The positions of the rows of a block.
#[derive(Clone, Copy)]
enum Positions<'a> {
    From(u32),
    Listed(&'a [u8; POSITIONS_LENGTH]),
}
