//! A snapshot whose segment data is in memory.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, Plan, Reader, Round, SegmentCache, SegmentName};
use coldtier_index::query::{
    QueryResult, ResultRow, VectorSearch, execute_query, find_matches, search_vectors,
};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use half::f16;

use crate::corpus::{Corpus, get_language, get_random_value};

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
                    (AttributeId(2), Value::String(corpus.paths[row].clone())),
                    (AttributeId(3), Value::String(get_language(&corpus.paths[row]).into())),
                    (AttributeId(4), Value::Float(get_random_value(row))),
                ];
                builder.add_document(&Document { id: Id::Uint(row as u64), attributes })?;
            }
            let mut data = Vec::new();
            let built = builder.write_segment(&mut data)?;
            let location = DataLocation::Object(SegmentName { generation: 0, nonce });
            let segment = Arc::new(Segment::open(built.root, location)?);
            segments.push(LiveSegment::new(SegmentId(nonce), segment, Arc::default()));
            all_data.push(data.into());
            let mut rows: Vec<usize> = range.clone().collect();
            rows.sort_by_key(|row| built.ordinals[row - range.start]);
            all_rows.push(rows);
        }
        let snapshot = Snapshot { schema, segments };
        Ok(Self { snapshot, data: Arc::new(SegmentData(all_data)), rows: all_rows })
    }

    /// Deletes the corpus rows for which `is_deleted` is true.
    pub(crate) fn delete_rows(&mut self, is_deleted: impl Fn(usize) -> bool) {
        for (live, rows) in self.snapshot.segments.iter_mut().zip(&self.rows) {
            let ordinals = (0..).zip(rows).filter(|(_, row)| is_deleted(**row));
            *live = live.without_rows(&ordinals.map(|(ordinal, _)| ordinal).collect());
        }
    }

    fn run_plan<T, F: Future<Output = Result<T, IndexError>> + Send>(
        &self,
        cache: Arc<dyn SegmentCache>,
        create_future: impl FnOnce(Reader) -> F,
    ) -> Result<(T, Vec<Round>)> {
        let plan = Plan::new(cache, create_future);
        let (result, rounds) =
            plan.run_synchronously(|name, range| self.data.read_range(name, range));
        Ok((result?, rounds))
    }

    /// Returns the live corpus rows that match `filter`.
    pub(crate) fn list_matches(&self, filter: &Filter) -> Result<Vec<usize>> {
        let find = |reader| async move { find_matches(&self.snapshot, &reader, filter).await };
        let matches = self.run_plan(self.data.clone(), find)?.0;
        let segments = matches.iter().zip(&self.rows);
        Ok(segments
            .flat_map(|(ordinals, rows)| ordinals.iter().map(|o| rows[o as usize]))
            .collect())
    }

    /// Returns the corpus rows of a result, its scanned codes, and the rounds that fetched what `cache` lacks.
    pub(crate) fn run_request(
        &self,
        cache: Arc<dyn SegmentCache>,
        request: &QueryRequest,
    ) -> Result<(Vec<usize>, u64, Vec<Round>)> {
        let execute = |reader| async move { execute_query(&self.snapshot, &reader, request).await };
        let (response, rounds) = self.run_plan(cache, execute)?;
        let [QueryResult::Rows(rows)] = &response.results[..] else { bail!("expected rows") };
        let get_row = |row: &ResultRow| match row.id {
            Id::Uint(id) => Ok(id as usize),
            _ => bail!("id {} is not a uint", row.id),
        };
        Ok((rows.iter().map(get_row).collect::<Result<_>>()?, response.scanned_code_count, rounds))
    }

    /// Runs only the vector search, with a full cache and no filter.
    pub(crate) fn run_search(&self, vector: &[f32], top_k: usize) -> Result<()> {
        let metric = DistanceMetric::CosineDistance;
        let search = VectorSearch {
            attribute_id: AttributeId(0),
            vector,
            metric,
            top_k,
            is_exact: false,
            depth: SearchDepth::DEFAULT,
        };
        let find = |reader| async move { search_vectors(&self.snapshot, &reader, &search).await };
        self.run_plan(self.data.clone(), find).map(drop)
    }
}

fn create_schema(dimension_count: u32) -> Schema {
    let metric = DistanceMetric::CosineDistance;
    let vector_type = VectorType { dimension_count, element_type: ElementType::F16, metric };
    let types = [
        ("vector", ValueType::Vector(vector_type)),
        ("text", ValueType::Scalar(ScalarType::String)),
        ("path", ValueType::Scalar(ScalarType::String)),
        ("language", ValueType::Scalar(ScalarType::String)),
        ("random", ValueType::Scalar(ScalarType::Float)),
    ];
    let create_attribute = |((name, value_type), id): ((&str, ValueType), u32)| {
        let id = AttributeId(id);
        let (filterable, glob, regex) = (id.0 >= 2, false, false);
        (
            name.to_owned(),
            Attribute { id, value_type, filterable, full_text: None, glob, regex, fuzzy: false },
        )
    };
    let attributes = types.into_iter().zip(0..).map(create_attribute).collect();
    Schema { id_type: None, attributes, next_attribute_id: 2, ..Schema::default() }
}
