//! Fixtures, and the naive reference that searches are compared with.

mod build;
mod cosine_bounds;
mod earlier_versions;
mod exact;
mod large_columns;
mod reads;
mod recall;
mod scan_depth;
mod sharing;
mod stored_format;

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use half::f16;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;

use super::{Neighbor, VectorSearch, search_filtered_vectors};
use crate::build::SegmentBuilder;
use crate::format::FormatVersion;
use crate::format::size_threshold::run_with_divided_thresholds;
use crate::model::DistanceMetric::{CosineDistance, EuclideanSquared};
use crate::model::*;
use crate::plan::{DataLocation, EmptyCache, Plan, Round, SegmentName};
use crate::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use crate::vector::{FilterSummary, KeyFilter};

/// Holds the vectors, and determines the order of the rows.
const FIRST_COLUMN: AttributeId = AttributeId(0);
/// If present, holds the vectors while [`FIRST_COLUMN`] holds unrelated ones.
const SECOND_COLUMN: AttributeId = AttributeId(1);

/// With this divisor of the thresholds, a search scans its codes in batches of 128 KB.
const BATCHED_DIVISOR: usize = 1000;

/// A snapshot whose data is not cached. A row is identified by its index in `vectors`.
struct Fixture {
    snapshot: Snapshot,
    data: Vec<Bytes>,
    attribute_id: AttributeId,
    metric: DistanceMetric,
    vectors: Vec<Vec<f32>>,
    /// The row of each segment and ordinal.
    rows: Vec<Vec<usize>>,
}

impl Fixture {
    fn build(metric: DistanceMetric, vectors: Vec<Vec<f32>>) -> Self {
        let segment_sizes = [vectors.len()];
        Self::build_with(metric, ElementType::F32, FIRST_COLUMN, vectors, &segment_sizes)
    }

    /// `element_type` must represent `vectors` exactly.
    fn build_with(
        metric: DistanceMetric,
        element_type: ElementType,
        attribute_id: AttributeId,
        vectors: Vec<Vec<f32>>,
        segment_sizes: &[usize],
    ) -> Self {
        let dimension_count = vectors[0].len() as u32;
        let vector_type = VectorType { dimension_count, element_type, metric };
        let schema = Arc::new(create_schema(vector_type, attribute_id.0 + 1));
        let snapshot = Snapshot { schema, segments: Vec::new() };
        let mut fixture =
            Self { snapshot, data: Vec::new(), attribute_id, metric, vectors, rows: Vec::new() };
        for &size in segment_sizes {
            fixture.add_segment(element_type, size);
        }
        fixture
    }

    fn add_segment(&mut self, element_type: ElementType, size: usize) {
        let first_row = self.rows.iter().map(Vec::len).sum();
        let mut rows: Vec<usize> = (first_row..first_row + size).collect();
        let mut builder =
            SegmentBuilder::new(self.snapshot.schema.clone(), FormatVersion::LATEST, None);
        for &row in &rows {
            let create_attribute = |id| {
                let is_searched = id == self.attribute_id.0;
                let row = if is_searched { row } else { row * 7919 % self.vectors.len() };
                (AttributeId(id), Value::Vector(convert_vector(element_type, &self.vectors[row])))
            };
            let attributes = (0..=self.attribute_id.0).map(create_attribute).collect();
            builder.add_document(&Document { id: Id::Uint(row as u64), attributes }).unwrap();
        }
        let mut data = Vec::new();
        let built = builder.write_segment(&mut data).unwrap();
        let name = SegmentName { generation: 0, nonce: self.data.len() as u128 };
        let segment = Segment::open(built.root, DataLocation::Object(name)).unwrap();
        self.snapshot.segments.push(LiveSegment::new(
            SegmentId(self.snapshot.segments.len() as u128),
            Arc::new(segment),
            Arc::default(),
        ));
        self.data.push(data.into());
        rows.sort_by_key(|row| built.ordinals[row - first_row]);
        self.rows.push(rows);
    }

    fn select_rows(&self, is_selected: impl Fn(usize) -> bool) -> Vec<RoaringBitmap> {
        let select_ordinals = |rows: &Vec<usize>| {
            (0..).zip(rows).filter(|(_, row)| is_selected(**row)).map(|pair| pair.0).collect()
        };
        self.rows.iter().map(select_ordinals).collect()
    }

    fn delete_rows(&mut self, is_deleted: impl Fn(usize) -> bool) {
        let bitmaps = self.select_rows(is_deleted);
        for (live, deleted) in self.snapshot.segments.iter_mut().zip(bitmaps) {
            *live = LiveSegment::new(live.id, live.segment.clone(), Arc::new(deleted));
        }
    }

    fn create_search<'a>(&self, vector: &'a [f32], top_k: usize) -> VectorSearch<'a> {
        let Self { attribute_id, metric, .. } = *self;
        VectorSearch {
            attribute_id,
            vector,
            metric,
            top_k,
            is_exact: false,
            depth: SearchDepth::DEFAULT,
        }
    }

    /// Runs `search`. A filter takes one round to produce its `matches`, like a real one.
    fn try_search(
        &self,
        search: &VectorSearch<'_>,
        matches: Option<Vec<RoaringBitmap>>,
    ) -> (Result<Vec<Neighbor>>, Vec<Round>) {
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let read_matches = async |matches: Vec<RoaringBitmap>| {
                self.snapshot.segments[0].segment.open_data(&reader).read_range(0..1).await?;
                let convert = |rows: &RoaringBitmap| rows.iter().map(|row| row as usize).collect();
                Ok(matches.iter().map(convert).collect())
            };
            let summary = FilterSummary { keys: KeyFilter::Unknown, match_count: None };
            let filter = matches.map(|matches| (&summary, read_matches(matches).boxed()));
            search_filtered_vectors(&self.snapshot, &reader, search, filter, None).await
        });
        plan.run_synchronously(|name, range| {
            self.data[name.nonce as usize].slice(range.start as usize..range.end as usize)
        })
    }

    /// Runs `search`, checks the order and the distances of its results, and returns their rows.
    fn search_rows(
        &self,
        search: &VectorSearch<'_>,
        matches: Option<Vec<RoaringBitmap>>,
    ) -> Vec<usize> {
        let neighbors = self.try_search(search, matches).0.unwrap();
        assert!(neighbors.is_sorted_by(|a, b| a.distance <= b.distance));
        let check_neighbor = |neighbor: &Neighbor| {
            let row = self.rows[neighbor.segment_index][neighbor.ordinal as usize];
            let expected = compute_distance(search.metric, search.vector, &self.vectors[row]);
            let scale = if search.metric == CosineDistance { 1.0 } else { expected };
            assert!((neighbor.distance - expected).abs() <= 1e-6 * scale, "{neighbor:?}");
            row
        };
        neighbors.iter().map(check_neighbor).collect()
    }

    /// Returns the rows for which `is_match` is true, nearest first.
    fn rank_rows(&self, search: &VectorSearch<'_>, is_match: impl Fn(usize) -> bool) -> Vec<usize> {
        let measure_row =
            |row: usize| (compute_distance(search.metric, search.vector, &self.vectors[row]), row);
        let mut rows: Vec<_> =
            (0..self.vectors.len()).filter(|&row| is_match(row)).map(measure_row).collect();
        rows.sort_by(|a, b| a.0.total_cmp(&b.0));
        rows.into_iter().map(|(_, row)| row).collect()
    }
}

fn compute_distance(metric: DistanceMetric, left: &[f32], right: &[f32]) -> f64 {
    let sum_terms = |compute_term: fn(f64, f64) -> f64| -> f64 {
        left.iter().zip(right).map(|(&x, &y)| compute_term(x.into(), y.into())).sum()
    };
    match metric {
        EuclideanSquared => sum_terms(|x, y| (x - y) * (x - y)),
        CosineDistance => {
            let norm_product = sum_terms(|x, _| x * x).sqrt() * sum_terms(|_, y| y * y).sqrt();
            if norm_product == 0.0 { 1.0 } else { 1.0 - sum_terms(|x, y| x * y) / norm_product }
        }
    }
}

fn create_schema(vector_type: VectorType, column_count: u32) -> Schema {
    let create_attribute = |id| {
        let attribute = Attribute {
            id: AttributeId(id),
            value_type: ValueType::Vector(vector_type),
            filterable: false,
            full_text: None,
            glob: false,
            regex: false,
            fuzzy: false,
        };
        (format!("vector_{id}"), attribute)
    };
    let attributes = (0..column_count).map(create_attribute).collect();
    Schema { id_type: None, attributes, next_attribute_id: column_count, ..Schema::default() }
}

fn convert_vector(element_type: ElementType, vector: &[f32]) -> Vector {
    match element_type {
        ElementType::F32 => Vector::F32(vector.to_vec()),
        ElementType::F16 => Vector::F16(vector.iter().copied().map(f16::from_f32).collect()),
        ElementType::I8 => Vector::I8(vector.iter().map(|&value| value as i8).collect()),
    }
}

/// Generates vectors that are uniform in `-1..1`, and so have no cluster structure.
fn generate_uniform(seed: u64, count: usize, dimension_count: usize) -> Vec<Vec<f32>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut generate_value = || random.random_range(-1.0..1.0);
    (0..count).map(|_| (0..dimension_count).map(|_| generate_value()).collect()).collect()
}

/// The number of topics of [`generate_topical`]. Vector `i` has topic `i % TOPIC_COUNT`.
const TOPIC_COUNT: usize = 50;

/// Generates vectors around topics. With a `topic_weight` of 1, the topics overlap.
fn generate_topical(seed: u64, count: usize, topic_weight: f32) -> Vec<Vec<f32>> {
    let topics = generate_uniform(0, TOPIC_COUNT, 96);
    let mut vectors = generate_uniform(seed, count, 96);
    for (vector, topic) in vectors.iter_mut().zip(topics.iter().cycle()) {
        for (dimension, (value, topic_value)) in vector.iter_mut().zip(topic).enumerate() {
            // As in embeddings, a few directions hold most of the variance.
            *value = (*value + topic_weight * topic_value) / (dimension as f32 + 4.0).sqrt();
        }
    }
    vectors
}

/// Returns vectors whose deviation falls with the axis, like that of embeddings with their rank.
fn generate_anisotropic(seed: u64, count: usize) -> Vec<Vec<f32>> {
    let mut vectors = generate_uniform(seed, count, 256);
    for vector in &mut vectors {
        vector.iter_mut().zip(8u16..).for_each(|(value, axis)| *value /= f32::from(axis));
    }
    vectors
}
