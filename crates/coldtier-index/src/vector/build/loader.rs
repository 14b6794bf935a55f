//! Reads vectors from a source into the space of the index.

use rayon::prelude::*;

use super::VectorSource;
use super::points::Points;
use crate::model::{Result, VectorType};
use crate::vector::distance::decode_elements;
use crate::vector::rotation::{hash_integer, rotate_vector};
use crate::vector::space::{add_scaled, get_padded_dimension_count, normalize_vector};

/// A smaller column is built on the calling thread, in under 20 ms.
const PARALLEL_VECTOR_COUNT_MIN: usize = 2048;

/// The number of vectors of one parallel task.
pub(super) const TASK_VECTOR_COUNT: usize = 256;

const CENTER_SAMPLE_COUNT_MAX: usize = 255;

/// Whether a build uses the rayon thread pool. Results do not depend on it.
#[derive(Clone, Copy)]
pub(super) struct Parallelism(bool);

impl Parallelism {
    /// Applies `function` to each item, and returns the results in order.
    pub(super) fn map_items<T: Sync, U: Send>(
        self,
        items: &[T],
        function: impl Fn(&T) -> U + Sync + Send,
    ) -> Vec<U> {
        if self.0 && items.len() > 1 {
            // By default a thread takes long runs of items, and the last run delays the rest.
            items.par_iter().with_max_len(1).map(function).collect()
        } else {
            items.iter().map(function).collect()
        }
    }

    /// Applies `function` to consecutive chunks of `indexes`, and returns the results in order.
    pub(super) fn map_chunks<U: Send>(
        self,
        indexes: &[u32],
        function: impl Fn(&[u32]) -> U + Sync + Send,
    ) -> Vec<U> {
        let chunks: Vec<&[u32]> = indexes.chunks(TASK_VECTOR_COUNT).collect();
        self.map_items(&chunks, |chunk| function(chunk))
    }
}

/// Selects at most `count` distinct items: a pseudorandom one from each of `count` equal strata.
pub(super) fn select_sample(items: &[u32], count: usize) -> Vec<u32> {
    let count = count.min(items.len());
    let select_item = |index: usize| {
        let stratum = &items[index * items.len() / count..(index + 1) * items.len() / count];
        let hash = hash_integer((items.len() + index) as u64);
        stratum[(hash % stratum.len() as u64) as usize]
    };
    (0..count).map(select_item).collect()
}

pub(super) struct VectorLoader<'a> {
    vector_type: VectorType,
    source: &'a dyn VectorSource,
    /// The length of a loaded vector, padding included.
    pub(super) bit_count: usize,
    pub(super) parallelism: Parallelism,
}

impl<'a> VectorLoader<'a> {
    pub(super) fn new(vector_type: VectorType, source: &'a dyn VectorSource) -> Self {
        let bit_count = get_padded_dimension_count(vector_type.dimension_count as usize);
        let parallelism = Parallelism(source.get_classes().len() >= PARALLEL_VECTOR_COUNT_MIN);
        Self { vector_type, source, bit_count, parallelism }
    }

    /// Calls `visit` with each vector of `indexes`, normalized, minus `center`, and padded.
    pub(super) fn visit_vectors(
        &self,
        indexes: &[u32],
        center: &[f32],
        mut visit: impl FnMut(&[f32]),
    ) -> Result<()> {
        let mut padded = vec![0.0; self.bit_count];
        self.source.visit_vectors(indexes, &mut |stored| {
            let vector = &mut padded[..self.vector_type.dimension_count as usize];
            decode_elements(self.vector_type.element_type, stored, vector);
            normalize_vector(self.vector_type.metric, vector);
            add_scaled(vector, -1.0, center);
            visit(&padded);
        })
    }

    /// Returns the median of each coordinate in a sample, which outliers cannot move as they move
    /// the mean. It is empty if `indexes` is.
    pub(super) fn compute_center(&self, indexes: &[u32]) -> Result<Vec<f32>> {
        let sample = select_sample(indexes, (indexes.len() / 32).clamp(3, CENTER_SAMPLE_COUNT_MAX));
        if sample.is_empty() {
            return Ok(Vec::new());
        }
        let mut vectors = Vec::with_capacity(sample.len() * self.bit_count);
        self.visit_vectors(&sample, &[], |vector| vectors.extend_from_slice(vector))?;
        let mut column: Vec<f32> = Vec::with_capacity(sample.len());
        let compute_median = |dimension| {
            column.clear();
            column.extend(vectors[dimension..].iter().step_by(self.bit_count));
            *column.select_nth_unstable_by(sample.len() / 2, f32::total_cmp).1
        };
        Ok((0..self.vector_type.dimension_count as usize).map(compute_median).collect())
    }

    /// Reports whether over three quarters of the elements of a sample of `indexes` are zero.
    pub(super) fn is_sparse(&self, indexes: &[u32]) -> Result<bool> {
        let (sample, mut nonzero_count) = (select_sample(indexes, CENTER_SAMPLE_COUNT_MAX), 0);
        self.visit_vectors(&sample, &[], |vector| {
            nonzero_count += vector.iter().filter(|&&element| element != 0.0).count();
        })?;
        Ok(4 * nonzero_count < sample.len() * self.vector_type.dimension_count as usize)
    }

    /// Loads the vectors of `indexes`, relative to `center`, at one byte per element.
    pub(super) fn load_points(&self, indexes: &[u32], center: &[f32]) -> Result<Points> {
        let load_chunk = |chunk: &[u32]| {
            let mut points = Points::with_capacity(self.bit_count, chunk.len());
            self.visit_vectors(chunk, center, |vector| points.add_vector(vector)).map(|()| points)
        };
        if indexes.len() <= TASK_VECTOR_COUNT {
            return load_chunk(indexes);
        }
        let mut points = Points::with_capacity(self.bit_count, indexes.len());
        // Batches bound the memory that is held twice.
        for batch in indexes.chunks(32 * TASK_VECTOR_COUNT) {
            for chunk in self.parallelism.map_chunks(batch, load_chunk) {
                points.append_points(&chunk?);
            }
        }
        Ok(points)
    }

    /// Loads the vectors of `indexes`, relative to `center` and rotated, one after another.
    pub(super) fn load_rotated(&self, indexes: &[u32], center: &[f32]) -> Result<Vec<f32>> {
        let mut vectors = Vec::with_capacity(indexes.len() * self.bit_count);
        let mut scratch = vec![0.0; self.bit_count];
        self.visit_vectors(indexes, center, |vector| {
            let start = vectors.len();
            vectors.extend_from_slice(vector);
            rotate_vector(&mut vectors[start..], &mut scratch);
        })?;
        Ok(vectors)
    }
}
