//! Reads and scans the clusters of one segment.

use std::ops::Range;

use bytes::Bytes;

use super::candidates::{Candidate, CandidateCollector};
use super::column::MatchingRows;
use super::selection::{ClusterSelector, Selection};
use crate::model::Result;
use crate::vector::codes::{LookupTables, get_scale, iterate_blocks};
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
    /// The matches that are scored exactly without a look at their codes.
    pub(super) direct_positions: Vec<u32>,
    /// Whether the filter excludes rows near the query in particular.
    pub(super) is_opposed: bool,
    /// The temperature of the neighbor model, if that selected the clusters, and if they lack
    /// enough matches for a cutoff on the distance to matter.
    pub(super) temperature: Option<f32>,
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
    let size = index.get_code_size();
    let directory = Directory::new(&directory, index.header.cluster_count as usize, size);

    let mut rotated = vec![0.0; size.dimension_count];
    rotated[..query.len()].copy_from_slice(query);
    add_scaled(&mut rotated, -1.0, &index.header.center);
    rotate_vector(&mut rotated, &mut vec![0.0; size.dimension_count]);
    let tables = directory.create_tables(&rotated);

    let error_factor = index.header.error_sample.compute_error_factor(&rotated);
    let depths = index.header.depths.adjust_to_query(error_factor);
    let ranking = directory.rank_clusters(&tables);
    let mut selector = ClusterSelector::new(rows, &directory, ranking, depths, neighbor_count);
    let is_modeled = may_drop_clusters && rows.column.is_in_large_snapshot;
    let temperature = index.header.neighbor_model.filter(|_| is_modeled).map(|model| {
        let query_norm = Simd::detect().compute_dot_product(&rotated, &rotated).sqrt();
        selector.compute_temperature(model, query_norm)
    });
    let selection = match temperature {
        Some(temperature) => selector.select_by_model(temperature)?,
        None => selector.select_by_depth()?,
    };
    let is_opposed = selector.is_opposed();
    let temperature =
        temperature.filter(|_| selector.count_missing_matches() >= neighbor_count / 2);
    let (selected, direct) = match selection {
        Selection::Codes(clusters) => (clusters, Vec::new()),
        Selection::Rows(clusters) => (Vec::new(), clusters),
    };
    let direct_positions =
        direct.into_iter().flat_map(|c| rows.list_positions(c.positions)).collect();
    let (positions, ranges): (_, Vec<_>) =
        selected.into_iter().map(|cluster| (cluster.positions, cluster.bytes)).unzip();
    let clusters = data.read_preliminary_ranges(&ranges).await?;
    Ok(Probe {
        query: rotated,
        tables,
        positions,
        clusters,
        direct_positions,
        is_opposed,
        temperature,
    })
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
        let bit_count = rows.column.index.header.bit_count as usize;
        let block_count =
            self.positions.iter().map(|all| all.len().div_ceil(BLOCK_ROW_COUNT)).sum();
        let mut matching = Vec::with_capacity(block_count);
        for (positions, cluster) in self.positions.iter().zip(&self.clusters) {
            let (mut centroid, blocks) = split_cluster(cluster, self.query.len());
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
