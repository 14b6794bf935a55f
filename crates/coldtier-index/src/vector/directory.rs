//! The cluster directory: where each cluster is, and a one-bit code of its centroid.
//!
//! ```text
//! directory = (first position: u32, first block: u32) * (cluster_count + 1), centroid blocks,
//!             projection, first replica block: u32 * (cluster_count + 1) if there are any
//! cluster   = centroid step: f32, centroid: i8 * dimension_count, row blocks, replica blocks
//! replica block = position: u32 * 16, row block
//! ```
//!
//! The stored centroid is the one from which residuals are taken, so its rounding adds no error.

use std::ops::Range;

use super::codes::{
    BlockWriter, LookupTables, ShapedCode, decode_factors, get_block_length, get_scale,
    iterate_blocks, score_blocks,
};
use crate::compat::projection::{CodeSize, compute_omitted_share, project_vector};
use crate::model::{IndexError, Result};
use crate::simd::{BLOCK_ROW_COUNT, Simd};

const BOUNDARY_LENGTH: usize = 8;

/// With weight 0, clusters rank by their centroid's distance, which favors diffuse ones; with
/// weight 1, by their members' mean distance, which ignores that diffuse ones have nearer members.
pub(crate) const RANKING_VARIANCE_WEIGHT: f32 = 0.5;

/// The length of the positions of a replica block.
pub(crate) const POSITIONS_LENGTH: usize = 4 * BLOCK_ROW_COUNT;

/// Returns the number of bytes of a directory.
pub(crate) fn get_directory_length(
    cluster_count: usize,
    has_replicas: bool,
    size: CodeSize,
) -> usize {
    (cluster_count + 1) * (BOUNDARY_LENGTH + if has_replicas { 4 } else { 0 })
        + cluster_count.div_ceil(BLOCK_ROW_COUNT) * get_block_length(size.bit_count)
        + size.get_projection_length()
}

/// Returns the number of bytes of `cluster_count` clusters with the given numbers of blocks in total.
#[inline(always)]
pub(crate) fn get_clusters_length(
    cluster_count: u32,
    block_count: u32,
    replica_block_count: u32,
    size: CodeSize,
) -> u64 {
    let block_length = get_block_length(size.bit_count);
    u64::from(cluster_count) * (4 + size.dimension_count as u64)
        + u64::from(block_count) * block_length as u64
        + u64::from(replica_block_count) * (POSITIONS_LENGTH + block_length) as u64
}

/// Serializes a cluster.
pub(crate) fn encode_cluster(centroid_step: f32, centroid: &[i8], blocks: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(4 + centroid.len() + blocks.len());
    bytes.extend(centroid_step.to_le_bytes());
    bytes.extend(centroid.iter().map(|element| element.cast_unsigned()));
    bytes.extend(blocks);
    bytes
}

/// Splits `cluster`, the bytes of a range that [`Directory::get_byte_range`] returned, into its
/// centroid and its row blocks.
pub(crate) fn split_cluster(cluster: &[u8], dimension_count: usize) -> (&[u8], &[u8]) {
    cluster.split_at(4 + dimension_count)
}

/// Returns the squared distance from `query` to the centroid of `cluster`.
#[inline(always)]
pub(crate) fn compute_centroid_distance(cluster: &[u8], query: &[f32]) -> f32 {
    let step = f32::from_le_bytes(cluster.as_chunks().0[0]);
    Simd::detect().sum_terms(query, &cluster[4..][..query.len()], move |x, element| {
        let difference = x - step * f32::from(element.cast_signed());
        difference * difference
    })
}

/// Returns `query` minus the centroid of `cluster`.
pub(crate) fn subtract_centroid(cluster: &[u8], query: &[f32]) -> Vec<f32> {
    let step = f32::from_le_bytes(cluster.as_chunks().0[0]);
    let subtract = |(x, element): (&f32, &u8)| x - step * f32::from(element.cast_signed());
    query.iter().zip(&cluster[4..]).map(subtract).collect()
}

/// Builds a directory, one cluster at a time.
#[derive(Default)]
pub(crate) struct DirectoryWriter {
    boundaries: Vec<u8>,
    centroids: BlockWriter,
    position_count: u32,
    block_count: u32,
}

impl DirectoryWriter {
    /// Appends a cluster. Clusters are ranked by the distance to `centroid` plus `penalty`.
    pub(crate) fn add_cluster(
        &mut self,
        row_count: u32,
        centroid: &[f32],
        code: Option<&ShapedCode>,
        penalty: f32,
    ) {
        self.add_boundary();
        self.position_count += row_count;
        self.block_count += row_count.div_ceil(BLOCK_ROW_COUNT as u32);
        self.centroids.add_residual(centroid, code, &vec![0.0; centroid.len()], penalty);
    }

    fn add_boundary(&mut self) {
        self.boundaries.extend(self.position_count.to_le_bytes());
        self.boundaries.extend(self.block_count.to_le_bytes());
    }

    /// Returns the directory and the number of row blocks.
    pub(crate) fn finish_directory(mut self) -> (Vec<u8>, u32) {
        self.add_boundary();
        self.boundaries.extend(self.centroids.into_bytes());
        (self.boundaries, self.block_count)
    }
}

/// A view of a stored directory.
pub(crate) struct Directory<'a> {
    boundaries: &'a [[[u8; 4]; 2]],
    centroid_blocks: &'a [u8],
    projection: &'a [u8],
    replica_boundaries: &'a [[u8; 4]],
    size: CodeSize,
}

impl<'a> Directory<'a> {
    /// Wraps `bytes`, whose length is [`get_directory_length`].
    pub(crate) fn new(bytes: &'a [u8], cluster_count: usize, size: CodeSize) -> Self {
        let (bytes, replicas) = bytes.split_at(get_directory_length(cluster_count, false, size));
        let (bytes, projection) = bytes.split_at(bytes.len() - size.get_projection_length());
        let (boundaries, centroid_blocks) = bytes.split_at((cluster_count + 1) * BOUNDARY_LENGTH);
        let boundaries = boundaries.as_chunks().0.as_chunks().0;
        Self {
            boundaries,
            centroid_blocks,
            projection,
            replica_boundaries: replicas.as_chunks().0,
            size,
        }
    }

    /// Returns the tables with which the codes of centroids and rows are scored for a rotated `query`.
    pub(crate) fn create_tables(&self, query: &[f32]) -> LookupTables {
        LookupTables::new(&project_vector(self.projection, self.size, query))
    }

    /// Returns the rotated `vector` in the space of the codes' signs.
    pub(crate) fn project_vector(&self, vector: &[f32]) -> Vec<f32> {
        project_vector(self.projection, self.size, vector).to_vec()
    }

    /// Like [`compute_omitted_share`], and 0 without a projection.
    pub(crate) fn compute_omitted_share(&self, vector: &[f32], share_min: f32) -> f32 {
        match self.projection.is_empty() {
            true => 0.0,
            false => compute_omitted_share(self.projection, self.size, vector, share_min),
        }
    }

    fn get_boundary(&self, cluster_index: u32) -> [u32; 2] {
        self.boundaries[cluster_index as usize].map(u32::from_le_bytes)
    }

    /// Returns the positions of a cluster, after checking them against its blocks and the totals.
    pub(crate) fn get_positions(
        &self,
        cluster_index: u32,
        position_count: u32,
        block_count: u32,
    ) -> Result<Range<u32>> {
        let [start, first_block] = self.get_boundary(cluster_index);
        let [end, end_block] = self.get_boundary(cluster_index + 1);
        let is_valid = start < end
            && end <= position_count
            && end_block <= block_count
            && [cluster_index, cluster_index + 1, self.boundaries.len() as u32 - 1]
                .map(|index| self.get_first_replica_block(index))
                .is_sorted()
            && end_block.checked_sub(first_block)
                == Some((end - start).div_ceil(BLOCK_ROW_COUNT as u32));
        is_valid.then_some(start..end).ok_or_else(|| {
            IndexError::Corrupt(format!(
                "cluster {cluster_index} has positions {start}..{end} of {position_count} \
                 and blocks {first_block}..{end_block} of {block_count}"
            ))
        })
    }

    /// Returns the cluster of a clustered `position`.
    pub(crate) fn find_cluster(&self, position: u32) -> usize {
        let ends = &self.boundaries[1..self.boundaries.len() - 1];
        ends.partition_point(|[end, _]| u32::from_le_bytes(*end) <= position)
    }

    fn get_first_replica_block(&self, cluster_index: u32) -> u32 {
        self.replica_boundaries.get(cluster_index as usize).map_or(0, |&x| u32::from_le_bytes(x))
    }

    /// Iterates over the first position of each cluster, and the end of the last. It checks nothing.
    #[inline(always)]
    pub(crate) fn iterate_boundaries(&self) -> impl Iterator<Item = u32> {
        self.boundaries.iter().map(|[position, _]| u32::from_le_bytes(*position))
    }

    /// Returns the positions of a cluster. Unlike [`Self::get_positions`], it checks only their order.
    pub(crate) fn get_unchecked_positions(&self, cluster_index: u32) -> Range<u32> {
        let [start, end] = [0, 1].map(|offset| self.get_boundary(cluster_index + offset)[0]);
        start..end.max(start)
    }

    /// Writes the number of rows of each cluster to `counts`.
    #[inline(always)]
    pub(crate) fn count_cluster_rows(&self, counts: &mut [f32]) {
        let ends = &self.boundaries[1..];
        for ((count, [start, _]), [end, _]) in counts.iter_mut().zip(self.boundaries).zip(ends) {
            *count = u32::from_le_bytes(*end).saturating_sub(u32::from_le_bytes(*start)) as f32;
        }
    }

    /// Returns the bytes of a cluster, given the offset of the first cluster.
    #[inline(always)]
    pub(crate) fn get_byte_range(&self, cluster_index: u32, data_offset: u64) -> Range<u64> {
        let get_offset = |index| {
            data_offset
                + get_clusters_length(
                    index,
                    self.get_boundary(index)[1],
                    self.get_first_replica_block(index),
                    self.size,
                )
        };
        get_offset(cluster_index)..get_offset(cluster_index + 1)
    }

    /// Returns the score of each cluster for the query of `tables`: the estimated squared distance
    /// to its centroid, plus its penalty, minus the query's squared norm.
    pub(crate) fn score_clusters(&self, tables: &LookupTables) -> Vec<f32> {
        let mut scores = score_blocks(self.centroid_blocks, self.size.bit_count, tables);
        scores.truncate(self.boundaries.len() - 1);
        scores
    }

    /// Iterates over the offsets and the scales of each block of centroid codes. An offset is the
    /// centroid's squared norm plus its penalty.
    #[inline(always)]
    pub(crate) fn iterate_centroid_factors(
        &self,
    ) -> impl Iterator<Item = [[f32; BLOCK_ROW_COUNT]; 2]> {
        iterate_blocks(self.centroid_blocks, self.size.bit_count).map(decode_factors)
    }

    /// Returns `factor` times the scale of each centroid's code.
    pub(crate) fn list_scales(&self, factor: f32) -> Vec<f32> {
        let get_scales = |block| -> [f32; BLOCK_ROW_COUNT] {
            std::array::from_fn(|row_index| factor * get_scale(block, row_index))
        };
        let blocks = iterate_blocks(self.centroid_blocks, self.size.bit_count);
        blocks.map(get_scales).collect::<Vec<_>>().into_flattened()
    }
}

/// Packs `score` and `index` into an integer that orders by score and then by index.
/// The low 32 bits are `index`.
#[inline(always)]
pub(crate) fn pack_key(score: f32, index: u32) -> u64 {
    let bits = score.to_bits();
    let ordered_bits = if score.is_sign_negative() { !bits } else { bits | 1 << 31 };
    u64::from(ordered_bits) << 32 | u64::from(index)
}

/// Returns the index and the score of a result of [`pack_key`].
#[inline(always)]
pub(crate) fn unpack_key(key: u64) -> (u32, f32) {
    let ordered_bits = (key >> 32) as u32;
    let bits = if ordered_bits >> 31 == 0 { !ordered_bits } else { ordered_bits ^ 1 << 31 };
    (key as u32, f32::from_bits(bits))
}

/// Cluster indexes with their scores, in ascending order, sorted only as far as they are consumed.
pub(crate) struct ClusterRanking {
    keys: Vec<u64>,
    sorted_count: usize,
    next_index: usize,
}

impl ClusterRanking {
    pub(crate) fn new(scores: &[f32]) -> Self {
        let mut keys = vec![0; scores.len()];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (index, (key, &score)) in keys.iter_mut().zip(scores).enumerate() {
                    *key = pack_key(score, index as u32);
                }
            },
        );
        Self { keys, sorted_count: 0, next_index: 0 }
    }
}

impl Iterator for ClusterRanking {
    type Item = (u32, f32);

    fn next(&mut self) -> Option<Self::Item> {
        if self.next_index == self.sorted_count {
            let batch_length = self.sorted_count.max(self.keys.len() / 32).max(128);
            let mut batch = &mut self.keys[self.sorted_count..];
            if batch_length < batch.len() {
                batch = batch.select_nth_unstable(batch_length).0;
            }
            batch.sort_unstable();
            self.sorted_count += batch.len();
        }
        let key = *self.keys.get(self.next_index)?;
        self.next_index += 1;
        Some(unpack_key(key))
    }
}
