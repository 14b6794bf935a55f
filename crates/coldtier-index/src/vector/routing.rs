//! What lets a search of a version 4 segment skip clusters: the radii of each cluster, and a second
//! partition of the rows. See `journal/vector-routing.md`.
//!
//! A row whose second subject is rare lies in the cluster of its first one, where no centroid reveals
//! it. The *residual lists* group the rows by the direction of their residual instead, after a
//! whitening that makes the usual directions count little. Each holds copies of the codes of the rows
//! with the longest projections on its centroid.
//!
//! ```text
//! routing        = profile * ceil(clusters / 16), first row u32 * (residual lists + 1),
//!                  blocks of the codes of their centroids
//! profile        = (penalty, radius * 4), each as bfloat16 * 16 clusters
//! residual lists = copy blocks, which span lists
//! ```
//!
//! The radii are the quantiles 0, 1/3, 2/3 and 1 of the rows' distances from their centroid. A penalty
//! is negated if a vector of its cluster is also in another one. A residual centroid is stored as its
//! product with the inverse covariance, so that a query needs no matrix.
//!
//! The lists cannot hold every such subject. A cluster's *cosine bound* is the greatest cosine between a
//! query and its residuals that the [model](super::cluster_model) would not predict. The sign bits of its
//! radii, least first, are `15 * (1 - bound)`. Release 0.4 ignores them, and wrote 0: no cosine is excluded.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::calibration::Calibration;
use super::chance::compute_exponential;
use super::codes::{LookupTables, get_block_length, score_blocks};
use crate::simd::{BLOCK_ROW_COUNT, Simd};

pub(crate) const RADIUS_COUNT: usize = 4;

/// One value of each of [`BLOCK_ROW_COUNT`] clusters.
type ProfileRow = [[u8; 2]; BLOCK_ROW_COUNT];
type ProfileBlock = [ProfileRow; 1 + RADIUS_COUNT];

/// The stored form of a cosine bound of 0.
const BOUND_LEVEL_MAX: f32 = ((1 << RADIUS_COUNT) - 1) as f32;

/// A residual list is worth one request where its score is this many standard deviations, relative to
/// the expected greatest of random scores. Its value doubles with each such step.
const RESIDUAL_SCORE_OFFSET: f32 = 0.7;
const RESIDUAL_SCORE_STEP: f32 = 0.2;
const RESIDUAL_LIST_COUNT_MAX: usize = 32;

/// What version 4 adds to the header of a large column.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RoutingHeader {
    pub(crate) calibration: Calibration,
    pub(crate) residual_list_count: u32,
    /// The rows of all residual lists.
    pub(crate) residual_row_count: u32,
    /// The offset of the residual lists in the data of the index.
    pub(crate) residual_start: u64,
}

impl RoutingHeader {
    /// Returns the number of bytes that follow the directory of `cluster_count` clusters.
    pub(crate) fn get_length(self, cluster_count: usize, bit_count: usize) -> usize {
        let list_count = self.residual_list_count as usize;
        cluster_count.div_ceil(BLOCK_ROW_COUNT) * size_of::<ProfileBlock>()
            + 4 * (list_count + 1)
            + list_count.div_ceil(BLOCK_ROW_COUNT) * get_block_length(bit_count)
    }
}

/// Rounds a finite `value` to the precision of a profile.
pub(crate) fn round_to_bfloat(value: f32) -> f32 {
    f32::from_bits((value.to_bits() + 0x8000) & 0xffff_0000)
}

/// What the directory stores about a cluster besides its centroid.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClusterProfile {
    /// A result of [`round_to_bfloat`], which the cluster's score includes.
    pub(crate) penalty: f32,
    pub(crate) radii: [f32; RADIUS_COUNT],
    /// Whether one of its vectors is also in another cluster.
    pub(crate) has_external_copy: bool,
}

pub(crate) fn encode_profiles(profiles: &[ClusterProfile]) -> Vec<u8> {
    let encode_block = |profiles: &[ClusterProfile]| {
        let mut block = ProfileBlock::default();
        for (lane, &ClusterProfile { penalty, radii, has_external_copy }) in
            profiles.iter().enumerate()
        {
            let penalty = penalty.copysign(if has_external_copy { -1.0 } else { 1.0 });
            for (row, value) in block.iter_mut().zip([penalty].into_iter().chain(radii)) {
                row[lane] = ((round_to_bfloat(value).to_bits() >> 16) as u16).to_le_bytes();
            }
        }
        block
    };
    profiles.chunks(BLOCK_ROW_COUNT).flat_map(encode_block).flatten().flatten().collect()
}

/// Adds the cosine bound of each cluster to the result of [`encode_profiles`] at the start of `routing`.
pub(crate) fn store_cosine_bounds(routing: &mut [u8], bounds: &[f32]) {
    let blocks: &mut [ProfileBlock] = routing.as_chunks_mut().0.as_chunks_mut().0.as_chunks_mut().0;
    for (block, bounds) in blocks.iter_mut().zip(bounds.chunks(BLOCK_ROW_COUNT)) {
        for (lane, bound) in bounds.iter().enumerate() {
            let level = (BOUND_LEVEL_MAX * (1.0 - bound)) as u8;
            for (bit, radii) in block[1..].iter_mut().enumerate() {
                radii[lane][1] |= level >> bit << 7;
            }
        }
    }
}

#[inline(always)]
fn decode_row(row: &ProfileRow) -> [f32; BLOCK_ROW_COUNT] {
    let mut values = [0.0; BLOCK_ROW_COUNT];
    for lane in 0..BLOCK_ROW_COUNT {
        values[lane] = f32::from_bits(u32::from(u16::from_le_bytes(row[lane]) & 0x7fff) << 16);
    }
    values
}

/// A view of the stored routing.
pub(crate) struct Routing<'a> {
    pub(crate) header: RoutingHeader,
    profiles: &'a [ProfileBlock],
    residual_boundaries: &'a [[u8; 4]],
    residual_centroid_blocks: &'a [u8],
    bit_count: usize,
}

impl<'a> Routing<'a> {
    /// Wraps `bytes`, whose length is [`RoutingHeader::get_length`].
    pub(crate) fn new(
        header: RoutingHeader,
        bytes: &'a [u8],
        cluster_count: usize,
        bit_count: usize,
    ) -> Self {
        let (profiles, bytes) =
            bytes.split_at(cluster_count.div_ceil(BLOCK_ROW_COUNT) * size_of::<ProfileBlock>());
        let (boundaries, residual_centroid_blocks) =
            bytes.split_at(4 * (header.residual_list_count as usize + 1));
        Self {
            header,
            profiles: profiles.as_chunks().0.as_chunks().0.as_chunks().0,
            residual_boundaries: boundaries.as_chunks().0,
            residual_centroid_blocks,
            bit_count,
        }
    }

    #[inline(always)]
    pub(crate) fn get_penalties(&self, block_index: usize) -> [f32; BLOCK_ROW_COUNT] {
        decode_row(&self.profiles[block_index][0])
    }

    #[inline(always)]
    pub(crate) fn get_radii(&self, block_index: usize, quantile: usize) -> [f32; BLOCK_ROW_COUNT] {
        decode_row(&self.profiles[block_index][1 + quantile])
    }

    #[inline(always)]
    pub(crate) fn get_cosine_bounds(&self, block_index: usize) -> [f32; BLOCK_ROW_COUNT] {
        let mut levels = [0; BLOCK_ROW_COUNT];
        for (bit, radii) in self.profiles[block_index][1..].iter().enumerate() {
            for lane in 0..BLOCK_ROW_COUNT {
                levels[lane] |= u16::from_le_bytes(radii[lane]) >> 15 << bit;
            }
        }
        let mut bounds = [0.0; BLOCK_ROW_COUNT];
        for lane in 0..BLOCK_ROW_COUNT {
            bounds[lane] = 1.0 - f32::from(levels[lane]) / BOUND_LEVEL_MAX;
        }
        bounds
    }

    /// See [`ClusterProfile::has_external_copy`].
    pub(crate) fn has_external_copy(&self, cluster_index: usize) -> bool {
        self.profiles[cluster_index / BLOCK_ROW_COUNT][0][cluster_index % BLOCK_ROW_COUNT][1] >= 128
    }

    /// Returns the ascending residual lists whose direction is that of the query of `tables` beyond chance,
    /// and the requests that each is worth.
    pub(crate) fn list_promising_lists(&self, tables: &LookupTables) -> Vec<(usize, f32)> {
        // Each is -2 times the product of the query and a centroid.
        let mut scores = score_blocks(self.residual_centroid_blocks, self.bit_count, tables);
        scores.truncate(self.header.residual_list_count as usize);
        let count = scores.len() as f32;
        let deviation = (Simd::detect().compute_dot_product(&scores, &scores) / count).sqrt();
        // The greatest of `count` normal variables is about this.
        let chance_max = 1.0 + 0.22 * (scores.len().max(1).ilog2() as f32);
        let (origin, step) = (chance_max + RESIDUAL_SCORE_OFFSET, RESIDUAL_SCORE_STEP);
        let score_max = -deviation * (origin - 5.0 * step);
        let mut lists =
            Vec::from_iter(scores.into_iter().enumerate().filter(|list| list.1 < score_max));
        lists.sort_unstable_by(|a, b| a.1.total_cmp(&b.1));
        lists.truncate(RESIDUAL_LIST_COUNT_MAX);
        lists.sort_unstable_by_key(|list| list.0);
        for (_, score) in &mut lists {
            *score =
                compute_exponential((-*score / deviation - origin) / step * std::f32::consts::LN_2);
        }
        lists
    }

    /// Returns the rows of a residual list among those of all lists.
    pub(crate) fn get_residual_rows(&self, list_index: usize) -> Range<u32> {
        let [start, end] = [0, 1].map(|offset| {
            let row = u32::from_le_bytes(self.residual_boundaries[list_index + offset]);
            row.min(self.header.residual_row_count)
        });
        start..end.max(start)
    }
}
