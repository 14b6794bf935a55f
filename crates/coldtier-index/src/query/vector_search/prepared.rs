//! A query in the space of one segment's codes.

use bytes::Bytes;

use super::column::Column;
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::codes::LookupTables;
use crate::vector::directory::Directory;
use crate::vector::index::VectorIndex;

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
        let directory = self.get_directory();
        let offsets = directory.iterate_centroid_factors().flat_map(|[offsets, _]| offsets);
        let extend = |[min, max]: [f32; 2], offset| [min.min(offset), max.max(offset)];
        offsets.take(self.cluster_scores.len()).fold([f32::INFINITY, 0.0], extend)
    }

    /// Returns about the squared distance from its centroid of a row whose code has `scale`.
    pub(super) fn estimate_squared_residual(&self, scale: f32) -> f32 {
        scale * scale * self.rotated.len() as f32 / std::f32::consts::TAU
    }

    pub(super) fn get_directory(&self) -> Directory<'_> {
        self.index.open_directory(&self.directory)
    }
}
