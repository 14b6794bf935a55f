//! A schema, in-memory namespaces and constructors of queries.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, EmptyCache, Plan, Reader, Round, SegmentName};
use coldtier_index::query::{QueryResult, ResultRow, execute_query};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};

pub(super) const DIMENSION_COUNT: usize = 32;

pub(super) fn create_schema(id_type: ScalarType) -> Schema {
    use ValueType::{Array, Scalar};
    let vector_type = VectorType {
        dimension_count: DIMENSION_COUNT as u32,
        element_type: ElementType::F32,
        metric: DistanceMetric::EuclideanSquared,
    };
    let title_options =
        FullTextOptions { k1: 0.9, b: 0.4, ..FullTextOptions::new(TokenizerKind::WordV4) };
    let definitions = [
        ("path", Scalar(ScalarType::String), None),
        ("size", Scalar(ScalarType::Int), None),
        ("weight", Scalar(ScalarType::Float), None),
        ("public", Scalar(ScalarType::Bool), None),
        ("modified", Scalar(ScalarType::Datetime), None),
        ("tags", Array(ScalarType::String), None),
        ("text", Scalar(ScalarType::String), Some(FullTextOptions::new(TokenizerKind::Code))),
        ("titles", Array(ScalarType::String), Some(title_options)),
        ("vector", ValueType::Vector(vector_type), None),
    ];
    let attributes: BTreeMap<_, _> = (definitions.into_iter().zip(0..))
        .map(|((name, value_type, full_text), id)| {
            let filterable = full_text.is_none() && name != "vector";
            let (id, regex) = (AttributeId(id), name == "path");
            (
                name.into(),
                Attribute {
                    id,
                    value_type,
                    filterable,
                    full_text,
                    glob: false,
                    regex,
                    fuzzy: false,
                },
            )
        })
        .collect();
    Schema {
        id_type: Some(id_type),
        next_attribute_id: attributes.len() as u32,
        attributes,
        ..Schema::default()
    }
}

/// Returns a document whose vector is zero unless `values` has one.
pub(super) fn create_document(schema: &Schema, id: Id, values: Vec<(&str, Value)>) -> Document {
    let mut document = Document { id, attributes: Vec::new() };
    let zero_vector = ("vector", Value::Vector(Vector::F32(vec![0.0; DIMENSION_COUNT])));
    for (name, value) in [zero_vector].into_iter().chain(values) {
        document.set_value(schema.attributes[name].id, value);
    }
    document
}

/// A snapshot whose segments are in memory, and its live documents.
pub(super) struct Namespace {
    pub(super) snapshot: Snapshot,
    pub(super) documents: Vec<Document>,
    pub(super) objects: BTreeMap<SegmentName, Bytes>,
}

impl Namespace {
    pub(super) fn new(schema: Schema) -> Self {
        let snapshot = Snapshot { schema: Arc::new(schema), segments: Vec::new() };
        Self { snapshot, documents: Vec::new(), objects: BTreeMap::new() }
    }

    pub(super) fn add_segment(&mut self, live: &[Document], deleted: &[Document], is_inline: bool) {
        let mut builder =
            SegmentBuilder::new(self.snapshot.schema.clone(), FormatVersion::LATEST, None);
        deleted.iter().chain(live).for_each(|document| builder.add_document(document).unwrap());
        let mut data = Vec::new();
        let built = builder.write_segment(&mut data).unwrap();
        let location = if is_inline {
            DataLocation::Inline(data.into())
        } else {
            let name = SegmentName { generation: 0, nonce: self.objects.len() as u128 };
            self.objects.insert(name, data.into());
            DataLocation::Object(name)
        };
        let segment = Arc::new(Segment::open(built.root, location).unwrap());
        let deleted = Arc::new(built.ordinals[..deleted.len()].iter().collect());
        self.snapshot.segments.push(LiveSegment::new(
            SegmentId(self.snapshot.segments.len() as u128),
            segment,
            deleted,
        ));
        self.documents.extend_from_slice(live);
    }

    /// Runs a plan with an empty cache, and returns its output and its storage rounds.
    pub(super) fn run_plan<T, F: Future<Output = T> + Send>(
        &self,
        create_future: impl FnOnce(Reader) -> F,
    ) -> (T, Vec<Round>) {
        Plan::new(Arc::new(EmptyCache), create_future).run_synchronously(|name, range| {
            self.objects[&name].slice(range.start as usize..range.end as usize)
        })
    }

    pub(super) fn run_request(
        &self,
        request: &QueryRequest,
    ) -> (Result<Vec<QueryResult>>, Vec<Round>) {
        self.run_plan(|reader| async move {
            Ok(execute_query(&self.snapshot, &reader, request).await?.results)
        })
    }

    /// Returns the share of the first segment, which must be the only object, that `rounds` read.
    pub(super) fn compute_read_share(&self, rounds: &[Round]) -> f64 {
        let mut ranges = Vec::from_iter(rounds.iter().flat_map(Round::values).flatten());
        ranges.sort_by_key(|range| range.start);
        let (mut byte_count, mut end) = (0, 0);
        for range in ranges {
            byte_count += range.end.saturating_sub(range.start.max(end));
            end = end.max(range.end);
        }
        byte_count as f64 / self.snapshot.segments[0].segment.get_data_length() as f64
    }

    pub(super) fn query_rows(&self, query: RowQuery) -> Result<Vec<ResultRow>> {
        match self.run_request(&create_request(vec![query])).0?.remove(0) {
            QueryResult::Rows(rows) => Ok(rows),
            other => panic!("expected rows, got {other:?}"),
        }
    }
}

/// Returns a reader for computations that read nothing.
pub(super) fn create_reader() -> Reader {
    Namespace::new(Schema::default()).run_plan(std::future::ready).0
}

pub(super) fn create_request(queries: Vec<RowQuery>) -> QueryRequest {
    QueryRequest { queries: queries.into_iter().map(Query::Rows).collect(), fusion: None }
}

/// Returns a query for the ids of the first 10 rows.
pub(super) fn create_query(ranking: Ranking, filter: Option<Filter>) -> RowQuery {
    RowQuery {
        ranking,
        filter,
        limit: 10,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(Vec::new()),
        computed_attributes: Vec::new(),
    }
}

pub(super) fn create_ordering(attribute: &str) -> Ranking {
    Ranking::Attributes(vec![SortKey { attribute: attribute.into(), descending: false }])
}

pub(super) fn create_text_query(text: &str) -> TextQuery {
    TextQuery { input: TextInput::Text(text.into()), last_as_prefix: false }
}

pub(super) fn create_bm25(text: &str) -> Score {
    Score::Bm25("text".into(), create_text_query(text))
}

pub(super) fn create_filter(attribute: &str, predicate: Predicate) -> Filter {
    Filter::Attribute(attribute.into(), predicate)
}

pub(super) fn create_glob(pattern: &str) -> Filter {
    create_filter("path", Predicate::Glob { pattern: pattern.into(), case_insensitive: false })
}
