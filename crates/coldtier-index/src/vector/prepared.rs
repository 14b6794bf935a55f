//! A query in the space of one segment's codes.

use bytes::Bytes;

use super::codes::LookupTables;
use super::directory::Directory;
use super::index::VectorIndex;
use super::routing::Routing;
use crate::simd::{BLOCK_ROW_COUNT, Simd};

pub(crate) struct PreparedQuery<'a> {
    pub(super) index: &'a VectorIndex,
    directory: Bytes,
    /// The query minus the center, rotated.
    pub(crate) rotated: Vec<f32>,
    pub(crate) squared_norm: f32,
    pub(crate) tables: LookupTables,
    /// The error of a centroid's code for this query, if the codes are noise-shaped.
    pub(crate) error_factor: Option<f32>,
    /// The result of [`Directory::score_clusters`].
    pub(crate) cluster_scores: Vec<f32>,
}

impl<'a> PreparedQuery<'a> {
    /// Prepares the normalized `query`. `directory` is the result of [`VectorIndex::read_directory`].
    pub(crate) fn new(index: &'a VectorIndex, directory: Bytes, query: &[f32]) -> Self {
        let rotated = index.rotate_vector(query);
        let view = index.open_directory(&directory);
        let tables = view.create_tables(&rotated);
        Self {
            index,
            squared_norm: Simd::detect().compute_dot_product(&rotated, &rotated),
            error_factor: index.header.error_sample.compute_error_factor(&rotated),
            cluster_scores: view.score_clusters(&tables),
            directory,
            rotated,
            tables,
        }
    }

    /// Returns the standard error of a cluster's score, divided by the scale of its centroid's code.
    pub(crate) fn compute_unit_score_error(&self) -> f32 {
        self.tables.compute_unit_error(self.error_factor.unwrap_or(1.0).powi(2) * self.squared_norm)
    }

    /// Returns the least and the greatest squared norm plus penalty of a centroid.
    pub(crate) fn find_offset_range(&self) -> [f32; 2] {
        *self.index.offset_range.get_or_init(|| self.compute_offset_range())
    }

    fn compute_offset_range(&self) -> [f32; 2] {
        let (directory, count) = (self.get_directory(), self.cluster_scores.len());
        let (mut least, mut greatest) = ([f32::INFINITY; BLOCK_ROW_COUNT], [0.0; BLOCK_ROW_COUNT]);
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (index, [mut offsets, _]) in directory.iterate_centroid_factors().enumerate() {
                    let row_count = count.saturating_sub(index * BLOCK_ROW_COUNT);
                    if row_count < BLOCK_ROW_COUNT {
                        offsets[row_count..].fill(f32::NAN);
                    }
                    for (lane, offset) in offsets.into_iter().enumerate() {
                        least[lane] = if offset < least[lane] { offset } else { least[lane] };
                        greatest[lane] =
                            if offset > greatest[lane] { offset } else { greatest[lane] };
                    }
                }
            },
        );
        [least.into_iter().fold(f32::INFINITY, f32::min), greatest.into_iter().fold(0.0, f32::max)]
    }

    /// Returns about the squared distance from its centroid of a row whose code has `scale`.
    pub(crate) fn estimate_squared_residual(&self, scale: f32) -> f32 {
        scale * scale * self.rotated.len() as f32 / std::f32::consts::TAU
    }

    pub(crate) fn get_routing(&self) -> Option<Routing<'_>> {
        self.index.open_routing(&self.directory)
    }

    pub(crate) fn get_directory(&self) -> Directory<'_> {
        self.index.open_directory(&self.directory)
    }
}
