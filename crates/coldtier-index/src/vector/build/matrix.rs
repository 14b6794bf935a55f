//! Points that are packed for products with many other points.

use super::points::{Point, Points};
use crate::simd::{
    PANEL_WIDTH, PRODUCT_BATCH_LENGTH, PanelGroup, Simd, TILE_BATCH_LENGTH, TileUnit,
};

/// A matrix whose columns are points.
pub(super) struct PointMatrix {
    panels: Vec<PanelGroup>,
    steps: Vec<f32>,
    /// The term of each column's distances that does not depend on the other point.
    offsets: Vec<f32>,
}

impl PointMatrix {
    /// Packs the points at `indexes`.
    pub(super) fn new(points: &Points, indexes: &[u32]) -> Self {
        let group_count = points.get_dimension_count() / 4;
        let mut panels =
            vec![PanelGroup::default(); indexes.len().div_ceil(PANEL_WIDTH) * group_count];
        for (panel, batch) in panels.chunks_exact_mut(group_count).zip(indexes.chunks(PANEL_WIDTH))
        {
            Simd::detect().pack_panel(gather_elements(points, batch), panel);
        }
        let columns = indexes.iter().map(|&index| points.get_point(index));
        let (steps, offsets) = columns.map(|point| (point.step, point.squared_norm)).unzip();
        Self { panels, steps, offsets }
    }

    /// Adds each column's element of `penalties` to its distances.
    pub(super) fn with_penalties(mut self, penalties: impl Iterator<Item = f32>) -> Self {
        self.offsets.iter_mut().zip(penalties).for_each(|(offset, penalty)| *offset += penalty);
        self
    }

    /// Calls `visit` with each point at `indexes` in turn, and the dot products of its elements
    /// with those of the columns.
    #[inline(always)]
    pub(super) fn visit_products(
        &self,
        points: &Points,
        indexes: &[u32],
        mut visit: impl FnMut(Point<'_>, &[i32]),
    ) {
        let (simd, panel_count) = (Simd::detect(), self.steps.len().div_ceil(PANEL_WIDTH));
        let (tile_unit, mut buffer) = (TileUnit::detect(), Vec::new());
        let batch_length = tile_unit.map_or(PRODUCT_BATCH_LENGTH, |_| TILE_BATCH_LENGTH);
        let mut products = vec![[0; PANEL_WIDTH]; batch_length * panel_count];
        for batch in indexes.chunks(batch_length) {
            if let Some(tile_unit) = tile_unit {
                let rows = batch.iter().map(|&index| points.get_point(index).elements);
                tile_unit.multiply_panels(rows, &self.panels, &mut buffer, &mut products);
            } else {
                simd.multiply_panels(gather_elements(points, batch), &self.panels, &mut products);
            }
            for (row_index, &index) in batch.iter().enumerate() {
                let row = &products[row_index * panel_count..].as_flattened()[..self.steps.len()];
                simd.vectorize(
                    #[inline(always)]
                    || visit(points.get_point(index), row),
                );
            }
        }
    }

    /// Returns the value of one unit of each column's elements.
    pub(super) fn get_steps(&self) -> &[f32] {
        &self.steps
    }

    /// Returns, for each point at `indexes`, the column with the greatest product, and that product.
    /// Negative products count as zero, and those within 1% may count as equal.
    pub(super) fn find_greatest_products(
        &self,
        points: &Points,
        indexes: &[u32],
    ) -> Vec<(u32, f32)> {
        self.find_greatest_scaled_products(&self.steps, points, indexes)
    }

    /// Like [`Self::find_greatest_products`], with `steps` instead of those of the columns.
    pub(super) fn find_greatest_scaled_products(
        &self,
        steps: &[f32],
        points: &Points,
        indexes: &[u32],
    ) -> Vec<(u32, f32)> {
        const INDEX_MASK: i32 = 0xffff;
        debug_assert!(self.steps.len() <= INDEX_MASK as usize);
        let mut results = Vec::with_capacity(indexes.len());
        self.visit_products(
            points,
            indexes,
            #[inline(always)]
            |point, products| {
                let (mut key_max, mut index) = (0, 0);
                for (step, &product) in steps.iter().zip(products) {
                    let bits = (step * product as f32).to_bits().cast_signed();
                    key_max = key_max.max(bits & !INDEX_MASK | index);
                    index += 1;
                }
                let product = f32::from_bits((key_max & !INDEX_MASK).cast_unsigned());
                results.push(((key_max & INDEX_MASK).cast_unsigned(), point.step * product));
            },
        );
        results
    }

    /// Calls `visit` with the squared distances from each point at `indexes` in turn to the columns.
    #[inline(always)]
    pub(super) fn visit_distances(
        &self,
        points: &Points,
        indexes: &[u32],
        mut visit: impl FnMut(&[f32]),
    ) {
        let mut distances = vec![0.0; self.steps.len()];
        self.visit_products(
            points,
            indexes,
            #[inline(always)]
            |Point { step, squared_norm, .. }, products| {
                let columns = self.steps.iter().zip(&self.offsets).zip(products);
                for (distance, ((column_step, offset), &product)) in
                    distances.iter_mut().zip(columns)
                {
                    *distance = squared_norm + offset - 2.0 * (step * column_step * product as f32);
                }
                visit(&distances);
            },
        );
    }
}

/// Returns the index of the least of `values`, of which there are 1 to 1,024. Values that differ by
/// under 0.01% may count as equal, and negative ones count as zero.
#[inline(always)]
pub(super) fn find_minimum(values: impl Iterator<Item = f32>) -> usize {
    const INDEX_MASK: i32 = 1023;
    let (mut key_min, mut index) = (i32::MAX, 0);
    for value in values {
        key_min = key_min.min(value.to_bits().cast_signed().max(0) & !INDEX_MASK | index);
        index += 1;
    }
    debug_assert!((1..=INDEX_MASK + 1).contains(&index));
    (key_min & INDEX_MASK) as usize
}

/// Returns the elements of the points at `indexes`. The last point fills the remaining lanes.
fn gather_elements<'a, const N: usize>(points: &'a Points, indexes: &[u32]) -> [&'a [[i8; 64]]; N] {
    std::array::from_fn(|lane| points.get_point(indexes[lane.min(indexes.len() - 1)]).elements)
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn products_of_any_shape_match_the_scalar_reference() {
        let mut random = SmallRng::seed_from_u64(0);
        for (dimension_count, row_count, column_count) in [(64, 1, 1), (768, 33, 47), (192, 81, 64)]
        {
            let [rows, columns] = [row_count, column_count].map(|count| {
                let elements = (0..count * dimension_count).map(|_| random.random_range(-1.0..1.0));
                Points::from_vectors(&Vec::from_iter(elements), dimension_count)
            });
            let multiply = |row: Point<'_>, column: Point<'_>| -> i32 {
                let pairs = row.elements.as_flattened().iter().zip(column.elements.as_flattened());
                pairs.map(|(&x, &y)| i32::from(x) * i32::from(y)).sum()
            };
            let (matrix, mut visit_count) =
                (PointMatrix::new(&columns, &columns.list_indexes()), 0);
            matrix.visit_products(&rows, &rows.list_indexes(), |row, products| {
                assert_eq!(
                    products,
                    Vec::from_iter(columns.iterate_points().map(|c| multiply(row, c)))
                );
                visit_count += 1;
            });
            assert_eq!(visit_count, row_count);
        }
    }
}
