//! A snapshot whose segment data is in memory.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, Plan, Round, SegmentCache, SegmentName};
use coldtier_index::segment::{FormatVersion, LiveSegment, Segment, SegmentBuilder, Snapshot};
use coldtier_index::vector::{Neighbor, VectorSearch, search_vectors};
use fixedbitset::FixedBitSet;
use half::f16;

use crate::corpus::Corpus;

/// Segment data, by the nonce of the segment's name.
pub(crate) struct SegmentData(Vec<Bytes>);

impl SegmentData {
    fn read_range(&self, name: SegmentName, range: Range<u64>) -> Bytes {
        self.0[name.nonce as usize].slice(range.start as usize..range.end as usize)
    }
}

impl SegmentCache for SegmentData {
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        ranges.iter().map(|range| Some(self.read_range(name, range.clone()))).collect()
    }
}

pub(crate) struct Namespace {
    pub(crate) snapshot: Snapshot,
    pub(crate) data: Arc<SegmentData>,
    /// The corpus row of each segment and ordinal.
    pub(crate) rows: Vec<Vec<usize>>,
}

impl Namespace {
    /// Builds one segment for each range of corpus rows.
    pub(crate) fn build(corpus: &Corpus, ranges: &[Range<usize>]) -> Result<Self> {
        let schema = Arc::new(create_schema(corpus.vectors[0].len() as u32));
        let (mut segments, mut all_data, mut all_rows) = (Vec::new(), Vec::new(), Vec::new());
        for (range, nonce) in ranges.iter().zip(0..) {
            let mut builder = SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, None);
            for row in range.clone() {
                let vector = corpus.vectors[row].iter().copied().map(f16::from_f32).collect();
                let attributes = vec![
                    (AttributeId(0), Value::Vector(Vector::F16(vector))),
                    (AttributeId(1), Value::String(corpus.texts[row].clone())),
                ];
                builder.add(&Document { id: Id::Uint(row as u64), attributes })?;
            }
            let mut data = Vec::new();
            let built = builder.finish(&mut data)?;
            let location = DataLocation::Object(SegmentName { generation: 0, nonce });
            let segment = Arc::new(Segment::open(built.root, location)?);
            segments.push(LiveSegment::new(segment, Arc::default()));
            all_data.push(data.into());
            let mut rows: Vec<usize> = range.clone().collect();
            rows.sort_by_key(|row| built.ordinals[row - range.start]);
            all_rows.push(rows);
        }
        let snapshot = Snapshot { schema, segments };
        Ok(Self { snapshot, data: Arc::new(SegmentData(all_data)), rows: all_rows })
    }

    /// Returns, for each segment, the ordinals of the corpus rows for which `is_match` is true.
    pub(crate) fn select_rows(&self, is_match: &[bool]) -> Vec<FixedBitSet> {
        let select_ordinals = |rows: &Vec<usize>| {
            (0..).zip(rows).filter(|(_, row)| is_match[**row]).map(|(ordinal, _)| ordinal).collect()
        };
        self.rows.iter().map(select_ordinals).collect()
    }

    /// Searches with the bytes of `cache`, and returns the rounds that fetched the others.
    pub(crate) fn search(
        &self,
        cache: Arc<dyn SegmentCache>,
        vector: &[f32],
        top_k: usize,
        matches: Option<Vec<FixedBitSet>>,
    ) -> Result<(Vec<Neighbor>, Vec<Round>)> {
        let metric = DistanceMetric::CosineDistance;
        let search =
            VectorSearch { attribute_id: AttributeId(0), vector, metric, top_k, is_exact: false };
        let plan = Plan::new(cache, |reader| async move {
            self.snapshot.segments.iter().for_each(|live| live.segment.request_row_index(&reader));
            search_vectors(&self.snapshot, &reader, &search, async { Ok(matches) }).await
        });
        let (neighbors, rounds) = plan.run(|name, range| self.data.read_range(name, range));
        Ok((neighbors?, rounds))
    }
}

fn create_schema(dimension_count: u32) -> Schema {
    let metric = DistanceMetric::CosineDistance;
    let vector_type = VectorType { dimension_count, element_type: ElementType::F16, metric };
    let types = [
        ("vector", ValueType::Vector(vector_type)),
        ("text", ValueType::Scalar(ScalarType::String)),
    ];
    let create_attribute = |((name, value_type), id): ((&str, ValueType), u32)| {
        let id = AttributeId(id);
        let (filterable, glob, regex) = (false, false, false);
        (name.to_owned(), Attribute { id, value_type, filterable, full_text: None, glob, regex })
    };
    let attributes = types.into_iter().zip(0..).map(create_attribute).collect();
    Schema { id_type: None, attributes, next_attribute_id: 2 }
}
