//! Vectors at one byte per element: a quarter of the memory, and integer dot products.

use crate::simd::{PRODUCT_ELEMENT_MAX, Simd};
use crate::vector::codes::quantize_to_bytes;
use crate::vector::space::add_scaled_rows;

/// The points that one pass adds to a sum. Their cache misses overlap.
const SUMMED_POINT_COUNT: usize = 16;

/// A vector whose value is `step * elements`.
#[derive(Clone, Copy)]
pub(super) struct Point<'a> {
    pub(super) elements: &'a [[i8; 64]],
    pub(super) step: f32,
    pub(super) squared_norm: f32,
}

impl Point<'_> {
    #[inline]
    pub(super) fn compute_distance(self, other: Self, simd: Simd) -> f32 {
        self.squared_norm + other.squared_norm - 2.0 * self.compute_product(other, simd)
    }

    #[inline]
    pub(super) fn compute_product(self, other: Self, simd: Simd) -> f32 {
        self.step * other.step * simd.compute_byte_dot_product(self.elements, other.elements) as f32
    }
}

/// Returns the sum of `terms`, each a weight and a point of `dimension_count` elements.
pub(super) fn sum_points(terms: &[(f32, Point<'_>)], dimension_count: usize) -> Vec<f32> {
    let addends = Vec::from_iter(
        terms.iter().map(|(weight, point)| (weight * point.step, point.elements.as_flattened())),
    );
    let mut sum = vec![0.0; dimension_count];
    addends.chunks(SUMMED_POINT_COUNT).for_each(|addends| add_scaled_rows(&mut sum, addends));
    sum
}

/// A sequence of points whose length is a multiple of 64. No element exceeds
/// [`PRODUCT_ELEMENT_MAX`].
pub(super) struct Points {
    chunks_per_point: usize,
    elements: Vec<[i8; 64]>,
    steps_and_squared_norms: Vec<(f32, f32)>,
}

impl Points {
    pub(super) fn with_capacity(dimension_count: usize, point_count: usize) -> Self {
        let chunks_per_point = dimension_count / 64;
        Self {
            chunks_per_point,
            elements: Vec::with_capacity(point_count * chunks_per_point),
            steps_and_squared_norms: Vec::with_capacity(point_count),
        }
    }

    /// Quantizes the consecutive vectors in `vectors`.
    pub(super) fn from_vectors(vectors: &[f32], dimension_count: usize) -> Self {
        let mut points = Self::with_capacity(dimension_count, vectors.len() / dimension_count);
        vectors.chunks_exact(dimension_count).for_each(|vector| points.add_vector(vector));
        points
    }

    /// Wraps consecutive quantized vectors that have the same `step`.
    pub(super) fn from_elements(
        elements: Vec<[i8; 64]>,
        step: f32,
        dimension_count: usize,
    ) -> Self {
        let chunks_per_point = dimension_count / 64;
        let measure_point = |point| (step, compute_squared_norm(point, step));
        let steps_and_squared_norms =
            elements.chunks_exact(chunks_per_point).map(measure_point).collect();
        Self { chunks_per_point, elements, steps_and_squared_norms }
    }

    pub(super) fn add_vector(&mut self, vector: &[f32]) {
        let start = self.elements.len();
        self.elements.resize(start + self.chunks_per_point, [0; 64]);
        let elements = &mut self.elements[start..];
        let step = quantize_to_bytes(vector, PRODUCT_ELEMENT_MAX, elements.as_flattened_mut());
        self.steps_and_squared_norms.push((step, compute_squared_norm(elements, step)));
    }

    /// Appends the elements and the step of `point`.
    pub(super) fn add_point(&mut self, Point { elements, step, .. }: Point<'_>) {
        self.elements.extend_from_slice(elements);
        self.steps_and_squared_norms.push((step, compute_squared_norm(elements, step)));
    }

    pub(super) fn append_points(&mut self, other: &Self) {
        self.elements.extend_from_slice(&other.elements);
        self.steps_and_squared_norms.extend_from_slice(&other.steps_and_squared_norms);
    }

    /// Keeps the points whose index `is_retained` accepts, in their order.
    pub(super) fn retain_points(&mut self, is_retained: impl Fn(usize) -> bool) {
        let (length, mut count) = (self.chunks_per_point, 0);
        for index in (0..self.steps_and_squared_norms.len()).filter(|&index| is_retained(index)) {
            self.elements.copy_within(index * length..(index + 1) * length, count * length);
            self.steps_and_squared_norms[count] = self.steps_and_squared_norms[index];
            count += 1;
        }
        self.elements.truncate(count * length);
        self.steps_and_squared_norms.truncate(count);
    }

    pub(super) fn get_dimension_count(&self) -> usize {
        self.chunks_per_point * 64
    }

    pub(super) fn list_indexes(&self) -> Vec<u32> {
        (0..self.steps_and_squared_norms.len() as u32).collect()
    }

    #[inline]
    pub(super) fn get_point(&self, index: u32) -> Point<'_> {
        let (step, squared_norm) = self.steps_and_squared_norms[index as usize];
        let start = index as usize * self.chunks_per_point;
        Point { elements: &self.elements[start..][..self.chunks_per_point], step, squared_norm }
    }

    pub(super) fn iterate_points(&self) -> impl Iterator<Item = Point<'_>> {
        (0..self.steps_and_squared_norms.len() as u32).map(|index| self.get_point(index))
    }
}

fn compute_squared_norm(elements: &[[i8; 64]], step: f32) -> f32 {
    step * step * Simd::detect().compute_byte_dot_product(elements, elements) as f32
}
