//! Chooses, reads and scans the clusters of one segment.

use std::ops::Range;

use bytes::Bytes;

use super::candidates::{Candidate, CandidateCollector};
use super::column::MatchingRows;
use super::extents::{RankedCluster, retain_cheap_clusters};
use crate::model::Result;
use crate::vector::codes::{LookupTables, get_scale, iterate_blocks};
use crate::vector::depth::{ProbeDepths, ProbeProgress};
use crate::vector::directory::{
    Directory, compute_centroid_distance, split_cluster, subtract_centroid,
};
use crate::vector::rotation::rotate_vector;
use crate::vector::simd::{BLOCK_ROW_COUNT, Block, Simd, iterate_set_bits, prefetch_bytes};
use crate::vector::space::add_scaled;

/// The number of blocks by which prefetching precedes the scan. Clusters are scattered and only a
/// few blocks long, so the hardware prefetcher alone leaves the scan waiting for memory.
const PREFETCH_DISTANCE: usize = 6;

/// The lower bound's distance, in standard errors, in a segment of one cluster. Such a segment is
/// in the head or read whole, so further candidates cost no request.
const SINGLE_CLUSTER_ERROR_COUNT: f32 = 3.0;

/// The clusters that a query reads from a segment, nearest first.
pub(super) struct Probe {
    query: Vec<f32>,
    tables: LookupTables,
    positions: Vec<Range<u32>>,
    clusters: Vec<Bytes>,
    /// Whether the filter excludes rows near the query in particular.
    pub(super) is_opposed: bool,
}

/// Reads the clusters that hold the `neighbor_count` matches nearest to the normalized `query`.
/// With `may_drop_clusters`, a large snapshot omits those that are not worth their reads.
pub(super) async fn probe_clusters(
    rows: &MatchingRows<'_>,
    query: &[f32],
    neighbor_count: usize,
    may_drop_clusters: bool,
) -> Result<Probe> {
    let (index, data) = (rows.column.index, rows.column.open_data());
    let directory = index.read_directory(data).await?;
    let bit_count = index.get_bit_count();
    let directory = Directory::new(&directory, index.header.cluster_count as usize, bit_count);

    let mut rotated = vec![0.0; bit_count];
    rotated[..query.len()].copy_from_slice(query);
    add_scaled(&mut rotated, -1.0, &index.header.center);
    rotate_vector(&mut rotated, &mut vec![0.0; bit_count]);
    let tables = LookupTables::new(&rotated);

    let error_factor = index.header.error_sample.compute_error_factor(&rotated);
    let depths = index.header.depths.adjust_to_query(error_factor);
    let Selection { positions, ranges, is_opposed } =
        select_clusters(rows, &directory, &tables, depths, neighbor_count, may_drop_clusters)?;
    let clusters = data.read_preliminary_ranges(&ranges).await?;
    Ok(Probe { query: rotated, tables, positions, clusters, is_opposed })
}

/// The positions and byte ranges of the clusters to probe.
struct Selection {
    positions: Vec<Range<u32>>,
    ranges: Vec<Range<u64>>,
    is_opposed: bool,
}

/// Takes clusters in rank order until their rows reach the calibrated depth. Clusters without a
/// match are neither read nor counted toward the depth.
fn select_clusters(
    rows: &MatchingRows<'_>,
    directory: &Directory<'_>,
    tables: &LookupTables,
    depths: ProbeDepths,
    neighbor_count: usize,
    may_drop_clusters: bool,
) -> Result<Selection> {
    let index = rows.column.index;
    let header = &index.header;
    let total_match_count = rows.count_clustered_matches();
    let selectivity = total_match_count as f32 / header.clustered_count as f32;
    let mut progress = ProbeProgress::new(depths, neighbor_count, selectivity);
    let (mut clusters, mut depth) = (Vec::with_capacity(256), 0u32);
    for cluster_index in directory.rank_clusters(tables) {
        let positions =
            directory.get_positions(cluster_index, header.clustered_count, header.block_count)?;
        let match_count = rows.count_matches(positions.clone());
        progress.add_cluster(positions.len(), match_count);
        depth = depth.saturating_add(positions.len() as u32);
        if match_count > 0 {
            let bytes = directory.get_byte_range(cluster_index, index.data_offset);
            clusters.push(RankedCluster { positions, bytes, match_count, depth });
            if progress.is_deep_enough() {
                break;
            }
        }
    }
    if may_drop_clusters
        && rows.column.is_in_large_snapshot
        && let Some(model) = depths.create_model(header.clustered_count)
    {
        retain_cheap_clusters(&mut clusters, model, neighbor_count, total_match_count);
    }
    let (positions, ranges) = clusters.into_iter().map(|c| (c.positions, c.bytes)).unzip();
    Ok(Selection { positions, ranges, is_opposed: progress.is_opposed() })
}

impl Probe {
    /// Estimates the distance of every matching row, and offers the near ones to `collector`, with
    /// bounds at `error_count` standard errors.
    pub(super) fn scan_clusters(
        &self,
        rows: &MatchingRows<'_>,
        column_index: u32,
        error_count: f32,
        collector: &mut CandidateCollector,
    ) {
        let simd = Simd::detect();
        let is_single_cluster = rows.column.index.header.cluster_count == 1;
        let lower_error_count =
            if is_single_cluster { SINGLE_CLUSTER_ERROR_COUNT } else { error_count };
        let tables = self.tables.get_groups();
        let Some(nearest) = self.clusters.first() else { return };
        let error_sample = &rows.column.index.header.error_sample;
        let error_factor = error_sample
            .compute_error_factor(&subtract_centroid(nearest, &self.query))
            .unwrap_or(1.0);
        let blocks = self.list_matching_blocks(rows);
        let mut upcoming_blocks = blocks.iter().skip(PREFETCH_DISTANCE);
        let mut lower_bounds = [0.0; BLOCK_ROW_COUNT];
        simd.vectorize(
            #[inline(always)]
            || {
                for cluster in blocks.chunk_by(|_, next| next.centroid.is_empty()) {
                    let centroid_distance =
                        compute_centroid_distance(cluster[0].centroid, &self.query);
                    let unit_error = self
                        .tables
                        .compute_unit_error(error_factor * error_factor * centroid_distance);
                    let coefficients = self
                        .tables
                        .get_coefficients(centroid_distance, lower_error_count * unit_error);
                    let unit_width = (lower_error_count + error_count) * unit_error;

                    for current @ &MatchingBlock { block, start, row_bits, .. } in cluster {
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
                            let lower_bound = lower_bounds[row_index as usize];
                            let width = unit_width * get_scale(block, row_index as usize);
                            let position = start + row_index;
                            let candidate = Candidate { lower_bound, column_index, position };
                            collector.add_candidate(candidate, lower_bound + width);
                        }
                    }
                }
            },
        );
    }

    /// Lists the blocks before the scan, so that it prefetches only those that it scores.
    fn list_matching_blocks(&self, rows: &MatchingRows<'_>) -> Vec<MatchingBlock<'_>> {
        let bit_count = self.query.len();
        let block_count =
            self.positions.iter().map(|all| all.len().div_ceil(BLOCK_ROW_COUNT)).sum();
        let mut matching = Vec::with_capacity(block_count);
        for (positions, cluster) in self.positions.iter().zip(&self.clusters) {
            let (mut centroid, blocks) = split_cluster(cluster, bit_count);
            let blocks = iterate_blocks(blocks, bit_count);
            for (block, start) in blocks.zip(positions.clone().step_by(BLOCK_ROW_COUNT)) {
                let padding_count =
                    BLOCK_ROW_COUNT.saturating_sub((positions.end - start) as usize);
                let row_bits = u16::MAX >> padding_count
                    & rows.mask.as_ref().map_or(u16::MAX, |mask| mask.get_block_bits(start));
                if row_bits != 0 {
                    let centroid = std::mem::take(&mut centroid);
                    matching.push(MatchingBlock { block, centroid, start, row_bits });
                }
            }
        }
        matching
    }
}

/// A block of codes that has a matching row.
struct MatchingBlock<'a> {
    block: Block<'a>,
    /// The centroid in the first listed block of a cluster, and otherwise empty.
    centroid: &'a [u8],
    /// The position of the first row.
    start: u32,
    row_bits: u16,
}
