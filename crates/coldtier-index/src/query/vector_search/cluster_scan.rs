//! Scans the probed clusters of one segment.
//!
//! A search may scan the same clusters again with wider bounds. That pass skips the blocks whose rows an
//! earlier one has found to be farther, so it offers the same rows from a fraction of the codes.

use std::ops::Range;

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::candidates::{Candidate, CandidateCollector};
use super::column::MatchingRows;
use crate::simd::{BLOCK_ROW_COUNT, Simd, UpcomingBlocks, iterate_set_bits, prefetch_far_bytes};
use crate::vector::codes::{find_greatest_scale, get_block_length, get_scale, open_block};
use crate::vector::directory::{
    POSITIONS_LENGTH, compute_centroid_distance, split_cluster, subtract_centroid,
};
use crate::vector::prepared::PreparedQuery;

/// The lower bound's least distance, in standard errors, in a segment of one cluster whose rows cost
/// no request.
const SINGLE_CLUSTER_ERROR_COUNT: f32 = 3.0;

/// A pass records the blocks without a lower bound within this many standard errors of its threshold.
const RECORDED_ERROR_COUNT: f32 = 1.5;

/// The rounding of a lower bound is far below this share of those errors, and of the bound.
const ROUNDING_MARGIN: f32 = 1e-4;

/// A further pass compares this many blocks at once with its threshold.
const RESCAN_BATCH_LENGTH: usize = 64;

pub(super) struct ProbedCluster {
    pub(super) cluster_index: u32,
    pub(super) positions: Range<u32>,
    pub(super) bytes: Bytes,
}

/// What the passes over a growing list of clusters have found.
#[derive(Default)]
pub(super) struct ScanHistory {
    error_factor: Option<f32>,
    /// The result of [`compute_centroid_distance`] for each listed cluster, or NaN before its scan.
    centroid_distances: Vec<f32>,
    blocks: Vec<MatchingBlock>,
}

/// A block of codes that may have a matching row.
#[derive(Clone, Copy)]
struct MatchingBlock {
    /// The index in the list of clusters, and the offset in that cluster's bytes.
    list_index: u32,
    offset: u32,
    /// The position of the first row, or [`Self::REPLICA_START`].
    start: u32,
    /// The rows that may match, and all rows without the padding.
    row_bits: u16,
    stored_bits: u16,
    /// Every row's lower bound at `error_count` standard errors exceeds this.
    bound: f32,
    error_count: f32,
}

impl MatchingBlock {
    /// The positions of a replica block precede it.
    const REPLICA_START: u32 = u32::MAX;
}

/// One pass over the clusters of a segment.
struct ClusterScan<'a, 'b> {
    query: &'a PreparedQuery<'a>,
    clusters: &'a [ProbedCluster],
    rows: &'a MatchingRows<'a>,
    column_index: u32,
    collector: &'a mut CandidateCollector<'b>,
    error_count: f32,
    error_factor: f32,
    block_length: usize,
    /// The offered positions, if the segment has replicas.
    offered: Option<FxHashSet<u32>>,
}

/// Estimates the distance of every match in `clusters`, and offers the near ones to `collector`.
/// `history` is that of the same query and rows, and of the leading `clusters`.
pub(super) fn scan_clusters(
    query: &PreparedQuery<'_>,
    clusters: &[ProbedCluster],
    history: &mut ScanHistory,
    rows: &MatchingRows<'_>,
    column_index: u32,
    collector: &mut CandidateCollector<'_>,
) {
    let header = &rows.column.index.header;
    let mut error_count = collector.get_error_count();
    if header.cluster_count == 1 && rows.column.are_rows_free {
        error_count = error_count.max(SINGLE_CLUSTER_ERROR_COUNT);
    }
    let Some(nearest) = clusters.first() else { return };
    let scanned_count = history.blocks.len();
    history.list_matching_blocks(clusters, rows);
    let error_factor = *history.error_factor.get_or_insert_with(|| {
        let sample = Some(&header.error_sample).filter(|sample| !sample.is_empty());
        let offset = || subtract_centroid(&nearest.bytes, &query.rotated);
        sample.and_then(|sample| sample.compute_error_factor(&offset())).unwrap_or(1.0)
    });
    let mut scan = ClusterScan {
        query,
        clusters,
        rows,
        column_index,
        collector,
        error_count,
        error_factor,
        block_length: get_block_length(header.bit_count as usize),
        offered: (header.extensions.replica_block_count > 0).then(FxHashSet::default),
    };
    let ScanHistory { centroid_distances, blocks, .. } = history;
    let (scanned, unscanned) = blocks.split_at_mut(scanned_count);
    let mut selected = Vec::new();
    for batch in scanned.chunks(RESCAN_BATCH_LENGTH) {
        selected.clear();
        selected.extend(batch.iter().filter(|block| !scan.is_far(block, centroid_distances)));
        scan.scan_blocks(&mut selected, centroid_distances);
    }
    scan.scan_blocks(unscanned, centroid_distances);
}

impl<'a> ClusterScan<'a, '_> {
    #[inline(always)]
    fn get_bytes(&self, block: &MatchingBlock) -> &'a [u8] {
        &self.clusters[block.list_index as usize].bytes[block.offset as usize..]
            [..self.block_length]
    }

    #[inline(always)]
    fn compute_unit_error(&self, centroid_distance: f32) -> f32 {
        let variance_factor = self.error_factor * self.error_factor;
        self.query.tables.compute_unit_error(variance_factor * centroid_distance)
    }

    /// Reports whether an earlier pass proves that no row of `block` is within the threshold.
    fn is_far(&self, block: &MatchingBlock, centroid_distances: &[f32]) -> bool {
        let (threshold, mut bound) = (self.collector.get_threshold(), block.bound);
        if bound > threshold && self.error_count > block.error_count {
            let unit_error = self.compute_unit_error(centroid_distances[block.list_index as usize]);
            let error = unit_error * find_greatest_scale(open_block(self.get_bytes(block)));
            bound -= (self.error_count - block.error_count + ROUNDING_MARGIN) * error
                + ROUNDING_MARGIN * bound.abs();
        }
        bound > threshold
    }

    /// Starts loading the centroid of `blocks[index]`, if that is the first block of its cluster.
    #[inline(always)]
    fn prefetch_centroid(&self, blocks: &[MatchingBlock], index: usize) {
        if let Some(&MatchingBlock { list_index, .. }) = blocks.get(index)
            && index.checked_sub(1).is_none_or(|previous| blocks[previous].list_index != list_index)
        {
            let bytes = &self.clusters[list_index as usize].bytes;
            prefetch_far_bytes(split_cluster(bytes, self.query.rotated.len()).0);
        }
    }

    fn scan_blocks(&mut self, blocks: &mut [MatchingBlock], centroid_distances: &mut [f32]) {
        self.rows.column.reader.record_scanned_codes(blocks.len() * BLOCK_ROW_COUNT);
        for (index, block) in blocks.iter().enumerate().take(UpcomingBlocks::FAR_DISTANCE) {
            if centroid_distances[block.list_index as usize].is_nan() {
                self.prefetch_centroid(blocks, index);
                prefetch_far_bytes(self.get_bytes(block));
            }
        }
        let (simd, query, error_count) = (Simd::detect(), self.query, self.error_count);
        simd.vectorize(
            #[inline(always)]
            || {
                let (mut list_index, mut unit_error) = (u32::MAX, 0.0);
                let mut coefficients = query.tables.get_coefficients(0.0, 0.0);
                let mut lower_bounds = [0.0; BLOCK_ROW_COUNT];
                for index in 0..blocks.len() {
                    let current = blocks[index];
                    self.prefetch_centroid(blocks, index + UpcomingBlocks::FAR_DISTANCE);
                    if std::mem::replace(&mut list_index, current.list_index) != list_index {
                        let distance = &mut centroid_distances[list_index as usize];
                        if distance.is_nan() {
                            let bytes = &self.clusters[list_index as usize].bytes;
                            *distance = compute_centroid_distance(bytes, &query.rotated);
                        }
                        unit_error = self.compute_unit_error(*distance);
                        coefficients =
                            query.tables.get_coefficients(*distance, error_count * unit_error);
                    }
                    let block = open_block(self.get_bytes(&current));
                    let margin = RECORDED_ERROR_COUNT * unit_error * get_scale(block, 0);
                    let bound = self.collector.get_threshold() + margin.abs();
                    let near_bits = simd.score_block(
                        block,
                        UpcomingBlocks::find(index, |i| Some(self.get_bytes(blocks.get(i)?))),
                        query.tables.get_groups(),
                        &coefficients,
                        bound,
                        &mut lower_bounds,
                    );
                    blocks[index].error_count = error_count;
                    if near_bits & current.stored_bits == 0 {
                        blocks[index].bound = bound;
                        continue;
                    }
                    let near_bits =
                        simd.compare_lanes(lower_bounds, self.collector.get_threshold());
                    if near_bits & current.stored_bits != 0 {
                        self.offer_rows(&current, near_bits, &lower_bounds, unit_error);
                    }
                }
            },
        );
    }

    #[inline(never)]
    fn offer_rows(
        &mut self,
        current: &MatchingBlock,
        near_bits: u16,
        lower_bounds: &[f32; BLOCK_ROW_COUNT],
        unit_error: f32,
    ) {
        let (block, column_index) = (open_block(self.get_bytes(current)), self.column_index);
        let cluster = &self.clusters[current.list_index as usize].bytes;
        for row_index in iterate_set_bits((current.row_bits & near_bits).into()) {
            let position = match current.start {
                MatchingBlock::REPLICA_START => {
                    let positions = &cluster[current.offset as usize - POSITIONS_LENGTH..];
                    u32::from_le_bytes(positions.as_chunks().0[row_index as usize])
                }
                start => start + row_index,
            };
            if self.offered.is_some() && !self.rows.is_clustered_match(position) {
                continue;
            }
            let lower_bound = lower_bounds[row_index as usize];
            let scale = get_scale(block, row_index as usize);
            let error = unit_error * scale;
            let estimate = lower_bound + self.error_count * error;
            let candidate =
                Candidate { lower_bound, estimate, error, scale, column_index, position };
            if self.offered.as_mut().is_some_and(|offered| !offered.insert(position)) {
                self.collector.add_further_estimate(candidate);
            } else {
                self.collector.add_candidate(candidate);
            }
        }
    }
}

impl ScanHistory {
    /// Lists the blocks of the new `clusters` before the scan, so that it prefetches only those that it scores.
    fn list_matching_blocks(&mut self, clusters: &[ProbedCluster], rows: &MatchingRows<'_>) {
        let size = rows.column.index.get_code_size();
        let (block_length, listed_count) =
            (get_block_length(size.bit_count), self.centroid_distances.len());
        let byte_count: usize = clusters[listed_count..].iter().map(|c| c.bytes.len()).sum();
        self.blocks.reserve(byte_count / block_length);
        self.centroid_distances.resize(clusters.len(), f32::NAN);
        for (ProbedCluster { positions, bytes, .. }, list_index) in
            clusters[listed_count..].iter().zip(listed_count as u32..)
        {
            let create_block = |offset: usize, start, row_bits, stored_bits| MatchingBlock {
                list_index,
                offset: offset as u32,
                start,
                row_bits,
                stored_bits,
                bound: f32::NEG_INFINITY,
                error_count: 0.0,
            };
            let (mut offset, mut start) =
                (split_cluster(bytes, size.dimension_count).0.len(), positions.start);
            while start < positions.end {
                let row_count = (positions.end - start).min(BLOCK_ROW_COUNT as u32);
                let stored_bits = u16::MAX >> (BLOCK_ROW_COUNT as u32 - row_count);
                let row_bits = stored_bits
                    & rows.mask.as_ref().map_or(u16::MAX, |mask| mask.get_block_bits(start));
                if row_bits != 0 {
                    self.blocks.push(create_block(offset, start, row_bits, stored_bits));
                }
                (offset, start) = (offset + block_length, start + row_count);
            }
            while offset + POSITIONS_LENGTH + block_length <= bytes.len() {
                let start = MatchingBlock::REPLICA_START;
                self.blocks.push(create_block(
                    offset + POSITIONS_LENGTH,
                    start,
                    u16::MAX,
                    u16::MAX,
                ));
                offset += POSITIONS_LENGTH + block_length;
            }
        }
    }
}
