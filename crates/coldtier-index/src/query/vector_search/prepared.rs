//! A query in the space of one segment's codes.

use bytes::Bytes;

use super::column::Column;
use crate::model::Result;
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::codes::LookupTables;
use crate::vector::directory::Directory;
use crate::vector::index::VectorIndex;
use crate::vector::routing::Routing;

pub(super) struct PreparedQuery<'a> {
    index: &'a VectorIndex,
    directory: Bytes,
    /// The query minus the center, rotated.
    pub(super) rotated: Vec<f32>,
    pub(super) squared_norm: f32,
    pub(super) tables: LookupTables,
    /// The error of a centroid's code for this query, if the codes are noise-shaped.
    pub(super) error_factor: Option<f32>,
    /// The result of [`Directory::score_clusters`].
    pub(super) cluster_scores: Vec<f32>,
}

impl<'a> PreparedQuery<'a> {
    /// Prepares the normalized `query`. It takes a round if the directory is not in the root.
    pub(super) async fn read(column: &Column<'a>, query: &[f32]) -> Result<Self> {
        let index = column.index;
        let directory = index.read_directory(column.open_data()).await?;
        let rotated = index.rotate_vector(query);
        let view = index.open_directory(&directory);
        let tables = view.create_tables(&rotated);
        Ok(Self {
            index,
            squared_norm: Simd::detect().compute_dot_product(&rotated, &rotated),
            error_factor: index.header.error_sample.compute_error_factor(&rotated),
            cluster_scores: view.score_clusters(&tables),
            directory,
            rotated,
            tables,
        })
    }

    /// Returns the standard error of a cluster's score, divided by the scale of its centroid's code.
    pub(super) fn compute_unit_score_error(&self) -> f32 {
        self.tables.compute_unit_error(self.error_factor.unwrap_or(1.0).powi(2) * self.squared_norm)
    }

    /// Returns the least and the greatest squared norm plus penalty of a centroid.
    pub(super) fn find_offset_range(&self) -> [f32; 2] {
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
    pub(super) fn estimate_squared_residual(&self, scale: f32) -> f32 {
        scale * scale * self.rotated.len() as f32 / std::f32::consts::TAU
    }

    pub(super) fn get_routing(&self) -> Option<Routing<'_>> {
        self.index.open_routing(&self.directory)
    }

    pub(super) fn get_directory(&self) -> Directory<'_> {
        self.index.open_directory(&self.directory)
    }
}
