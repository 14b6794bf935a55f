//! Finds the copies of neighbors in a segment from before version 3, which has no digests.
//!
//! A code determines the exact distance of its row from its centroid. So a row can be a copy only if
//! its estimate may be that of a neighbor, and a neighbor has that distance from the same centroid.

use fixedbitset::FixedBitSet;
use roaring::RoaringBitmap;

use super::candidates::{CandidateCollector, CollectorLimits};
use super::cluster_scan::{ProbedCluster, ScanHistory, scan_clusters};
use super::column::MatchingRows;
use super::match_counts::MatchCounts;
use super::probe::{compute_leading_length, list_nearest_clusters, read_clusters};
use super::scan_depth::list_cluster_batches;
use super::{Neighbor, VectorSearch};
use crate::model::Result;
use crate::segment::request_uncached_range;
use crate::simd::BLOCK_ROW_COUNT;
use crate::vector::codes::{compute_squared_residual, iterate_blocks};
use crate::vector::directory::{compute_centroid_distance, split_cluster, subtract_centroid};
use crate::vector::distance::decode_elements;
use crate::vector::prepared::PreparedQuery;
use crate::vector::space::normalize_vector;

/// An estimate exceeds its exact distance by this many standard errors with probability 10^-9.
const COPY_ERROR_COUNT: f32 = 6.0;

/// With more distinct neighbors, scoring a candidate costs less than comparing it with each.
const COMPARED_VECTOR_COUNT_MAX: usize = 1024;

/// Returns the distinct normalized vectors of `neighbors`, whose rows were read, unless they are many.
pub(super) async fn read_neighbor_vectors(
    rows: &[MatchingRows<'_>],
    neighbors: &[Neighbor],
    search: &VectorSearch<'_>,
) -> Result<Option<Vec<Vec<f32>>>> {
    let mut distinct = neighbors.to_vec();
    distinct.sort_unstable_by_key(|n| (n.digest, n.distance.to_bits()));
    distinct.dedup_by_key(|n| (n.digest, n.distance));
    if distinct.len() > COMPARED_VECTOR_COUNT_MAX {
        return Ok(None);
    }
    distinct.sort_unstable_by_key(|neighbor| neighbor.ordinal);
    let mut vectors = Vec::new();
    for MatchingRows { column, .. } in rows {
        let own = distinct.iter().filter(|n| n.segment_index == column.segment_index);
        let (segment, ordinals) = (column.get_segment(), Vec::from_iter(own.map(|n| n.ordinal)));
        for batch in segment.split_scan(&ordinals) {
            for row in segment.read_rows(column.open_data().reader, batch).await? {
                let (mut vector, stored) =
                    (vec![0.0; search.vector.len()], row.get_vector_bytes(search.attribute_id)?);
                decode_elements(column.index.header.vector_type.element_type, stored, &mut vector);
                normalize_vector(search.metric, &mut vector);
                vectors.push(vector);
            }
        }
    }
    Ok(Some(vectors))
}

/// The result of a search, whose copies are to be found.
#[derive(Clone, Copy)]
pub(super) struct CopySearch<'a> {
    /// The result of [`read_neighbor_vectors`].
    pub(super) vectors: Option<&'a [Vec<f32>]>,
    /// The squared distance of the last neighbor.
    pub(super) distance_max: f32,
    /// The true error of an estimate, relative to its standard error.
    pub(super) error_factor: f32,
}

impl MatchingRows<'_> {
    /// Adds to the next round the nearest of the codes that [`Self::find_equal_codes`] reads.
    pub(super) fn request_compared_codes(&self, query: &PreparedQuery<'_>) -> Result<()> {
        let (directory, data_offset) = (query.get_directory(), self.column.index.data_offset);
        let (counts, length) = (MatchCounts::Exact(self), compute_leading_length(self.column));
        for cluster_index in list_nearest_clusters(self.column, query, counts, length)? {
            let range = directory.get_byte_range(cluster_index, data_offset);
            request_uncached_range(self.column.open_data(), range);
        }
        Ok(())
    }

    /// Returns at least the matches outside `scored` that have a code and the vector of a neighbor.
    pub(super) async fn find_equal_codes(
        &self,
        query: &PreparedQuery<'_>,
        scored: &RoaringBitmap,
        search: CopySearch<'_>,
    ) -> Result<Vec<u32>> {
        let mut copies = Vec::new();
        for batch in list_cluster_batches(query, self, &FixedBitSet::new())? {
            let clusters = read_clusters(self.column, query, batch).await?;
            copies.extend(self.find_equal_codes_in_batch(query, clusters, scored, search));
        }
        // A row and its replica may be in different batches.
        copies.sort_unstable();
        copies.dedup();
        Ok(copies)
    }

    fn find_equal_codes_in_batch(
        &self,
        query: &PreparedQuery<'_>,
        mut clusters: Vec<ProbedCluster>,
        scored: &RoaringBitmap,
        search: CopySearch<'_>,
    ) -> Vec<u32> {
        let limits = CollectorLimits::create_unlimited(search.error_factor * COPY_ERROR_COUNT);
        let mut collector =
            CandidateCollector::new(0, limits, search.distance_max, std::slice::from_ref(scored));
        scan_clusters(query, &clusters, &mut ScanHistory::default(), self, 0, &mut collector);
        let positions = Vec::from_iter(collector.into_candidates().0.iter().map(|c| c.position));
        let Some(vectors) = search.vectors else { return positions };

        let (index, directory) = (self.column.index, query.get_directory());
        let vectors = Vec::from_iter(vectors.iter().map(|vector| index.rotate_vector(vector)));
        clusters.sort_unstable_by_key(|cluster| cluster.cluster_index);
        let mut copies = Vec::new();
        for members in
            positions.chunk_by(|&a, &b| directory.find_cluster(a) == directory.find_cluster(b))
        {
            let cluster_index = directory.find_cluster(members[0]) as u32;
            if let Ok(found) = clusters.binary_search_by_key(&cluster_index, |c| c.cluster_index) {
                copies.extend(self.select_copies(query, &clusters[found], members, &vectors));
            }
        }
        copies
    }

    /// Returns the `members` of `cluster` that are as far from its centroid as one of the rotated `vectors`.
    fn select_copies(
        &self,
        query: &PreparedQuery<'_>,
        cluster: &ProbedCluster,
        members: &[u32],
        vectors: &[Vec<f32>],
    ) -> Vec<u32> {
        let size = self.column.index.get_code_size();
        let (centroid, blocks) = split_cluster(&cluster.bytes, size.dimension_count);
        let distances =
            Vec::from_iter(vectors.iter().map(|v| compute_centroid_distance(centroid, v)));
        let negated = subtract_centroid(centroid, &vec![0.0; size.dimension_count]);
        let centroid =
            query.get_directory().project_vector(&Vec::from_iter(negated.iter().map(|x| -x)));
        let blocks = Vec::from_iter(iterate_blocks(blocks, size.bit_count));
        let may_be_copy = |position: &u32| {
            let row_index = (position - cluster.positions.start) as usize;
            let block = blocks[row_index / BLOCK_ROW_COUNT];
            let bounds = compute_squared_residual(block, row_index % BLOCK_ROW_COUNT, &centroid);
            distances.iter().any(|distance| bounds.contains(distance))
        };
        members.iter().copied().filter(may_be_copy).collect()
    }
}
