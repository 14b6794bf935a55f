//! The optional indexes and encodings of version 2 stay readable. A fixture must give the results
//! of the same documents in small segments, which have none of them.

use std::ops::Range;

use twox_hash::XxHash3_64;

use super::*;
use crate::fixture_file::{read_fixtures, store_fixture};
use crate::format::size_threshold::run_with_divided_thresholds;
use crate::query::{QueryResult, ResultRow, execute_query};
use crate::segment::row_block::BlockOffsets;
use crate::segment::{LiveSegment, SegmentId, Snapshot};

const ROW_COUNT: u64 = 2200;
const VECTOR_TYPE: VectorType = VectorType {
    dimension_count: 64,
    element_type: ElementType::I8,
    metric: DistanceMetric::CosineDistance,
};

fn create_indexed_schema() -> Schema {
    let string_type = ValueType::Scalar(ScalarType::String);
    let mut schema = create_schema_with(&[
        ("text", string_type),
        ("path", string_type),
        ("language", string_type),
        ("line", ValueType::Scalar(ScalarType::Uint)),
        ("vector", ValueType::Vector(VECTOR_TYPE)),
    ]);
    schema.attributes.get_mut("text").unwrap().regex = true;
    schema.attributes.get_mut("line").unwrap().filterable = false;
    Schema { id_type: Some(ScalarType::Uint), ..schema }
}

/// Uses a hash because `rand` may change its output.
fn hash_pair(first: u64, second: u64) -> u64 {
    XxHash3_64::oneshot(format!("{first} {second}").as_bytes())
}

fn generate_vector(id: u64) -> impl Iterator<Item = i8> {
    let generate_element = |seed, axis: u64| (hash_pair(seed, axis % 16) % 63) as i8 - 31;
    (0..VECTOR_TYPE.dimension_count.into())
        .map(move |axis| 2 * generate_element(id % 20, axis) + generate_element(id, axis))
}

fn create_document(id: u64) -> Document {
    let create_word = |index| match hash_pair(id, index) % 64 {
        0..8 => format!("topic{}", id % 20 / 2),
        number => format!("identifier{}", number * number / 200),
    };
    let values = [
        Value::String(Vec::from_iter((0..13).map(create_word)).join(" ")),
        Value::String(format!("directory{}/file{}", id / 200, id / 10)),
        Value::String(format!("language{}", id / 10 % 6)),
        Value::Uint(id / 1000),
        Value::Vector(Vector::I8(generate_vector(id).collect())),
    ];
    Document { id: Id::Uint(id), attributes: (0..).map(AttributeId).zip(values).collect() }
}

fn build_fixture(ids: Range<u64>) -> Fixture {
    Fixture::build(create_indexed_schema(), ids.map(create_document).collect())
}

/// Returns the same documents in two segments that are too small for an optional index.
fn build_reference() -> Snapshot {
    let build_segment = |ids: std::ops::Range<_>| {
        let id = SegmentId(ids.start as u128);
        let Fixture { segment, data, .. } = build_fixture(ids);
        let extensions = &segment.root.attributes[&AttributeId(0)].extensions;
        assert!(extensions.patterns.is_none() && extensions.common_tokens.0.is_empty());
        let segment = Segment::open(segment.encode_root(), DataLocation::Inline(data)).unwrap();
        LiveSegment::new(id, Arc::new(segment), Arc::default())
    };
    let segments = [0..ROW_COUNT / 2, ROW_COUNT / 2..ROW_COUNT].map(build_segment).into();
    Snapshot { schema: Arc::new(create_indexed_schema()), segments }
}

/// Adds a deleted row of 4 MiB, since a query reads a smaller snapshot whole instead of selecting.
fn create_snapshot(fixture: &Fixture) -> Snapshot {
    let attributes = vec![(AttributeId(9), Value::Bytes(vec![0; 4 << 20]))];
    let mut schema = create_schema_with(&[("bytes", ValueType::Bytes)]);
    schema.attributes.get_mut("bytes").unwrap().id = attributes[0].0;
    let Fixture { segment, data, .. } =
        Fixture::build(schema, vec![Document { id: Id::Uint(0), attributes }]);
    let padding = Segment::open(segment.encode_root(), DataLocation::Inline(data)).unwrap();
    let segments = vec![
        LiveSegment::new(SegmentId(0), fixture.segment.clone(), Arc::default()),
        LiveSegment::new(SegmentId(1), Arc::new(padding), Arc::new([0].into())),
    ];
    Snapshot { schema: fixture.schema.clone(), segments }
}

fn create_query(ranking: Ranking, filter: Option<Filter>, limit: usize, attribute: &str) -> Query {
    Query::Rows(RowQuery {
        ranking,
        filter,
        limit,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(vec![attribute.into()]),
        computed_attributes: Vec::new(),
    })
}

/// `fixture` has the data of the only segment of `snapshot` that may not be inline.
fn run_queries(fixture: &Fixture, snapshot: &Snapshot, queries: Vec<Query>) -> Vec<Vec<ResultRow>> {
    let request = &QueryRequest { queries, fusion: None };
    let (response, _) =
        fixture.run_plan(|reader| async move { execute_query(snapshot, &reader, request).await });
    let get_rows = |result| match result {
        QueryResult::Rows(rows) if !rows.is_empty() => rows,
        other => panic!("expected rows, got {other:?}"),
    };
    response.results.into_iter().map(get_rows).collect()
}

fn list_exact_queries() -> Vec<Query> {
    let create_text =
        |text: &str| TextQuery { input: TextInput::Text(text.into()), last_as_prefix: false };
    let score = Score::Bm25("text".into(), create_text("topic3 topic7 identifier0 identifier19"));
    let predicates = [
        Predicate::ContainsTokenSequence(create_text("identifier1 identifier2")),
        Predicate::Regex("topic[34] .*fier18".into()),
    ];
    let filters = predicates.map(|predicate| Some(Filter::Attribute("text".into(), predicate)));
    let create_queries = |filter: Option<Filter>| {
        [(10, "text"), (2000, "line")].map(|(limit, attribute)| {
            create_query(Ranking::Score(score.clone()), filter.clone(), limit, attribute)
        })
    };
    filters.into_iter().chain([None]).flat_map(create_queries).collect()
}

fn assert_recall(fixture: &Fixture, reference: &Snapshot, filter: Option<Filter>) {
    let search = |snapshot, create_ranking: fn(VectorQuery) -> Ranking| {
        let create = |id| {
            let vector = generate_vector(id).map(f32::from).collect();
            let ranking = create_ranking(VectorQuery::new("vector".into(), vector));
            create_query(ranking, filter.clone(), 10, "path")
        };
        run_queries(fixture, snapshot, (ROW_COUNT..).take(16).map(create).collect())
    };
    let snapshot = create_snapshot(fixture);
    let actual = search(&snapshot, Ranking::ApproximateNearest).concat();
    let expected = search(reference, Ranking::ExactNearest).concat();
    let found_count = expected.iter().filter(|row| actual.contains(row)).count();
    assert!(found_count * 100 >= expected.len() * 95, "{found_count} rows with {filter:?}");
}

#[test]
fn every_fixture_gives_the_results_of_segments_without_optional_indexes() {
    let reference = build_reference();
    for (segment, data) in read_fixtures("indexes") {
        let get_layout =
            |name: &str| &segment.root.attributes[&reference.schema.attributes[name].id];
        let extensions = &get_layout("text").extensions;
        assert!(extensions.patterns.is_some() && !extensions.common_tokens.0.is_empty());
        assert!(get_layout("line").values.is_some());
        assert!(matches!(segment.root.rows.offsets, BlockOffsets::Interpolated(_)));
        let index = segment.get_vector_index(reference.schema.attributes["vector"].id).unwrap();
        assert_eq!(index.iterate_ordered_attributes().count(), 2);

        let (schema, segment) = (reference.schema.clone(), Arc::new(segment));
        let fixture = Fixture { schema, segment, data, documents: Vec::new() };
        let [actual, expected] = [&create_snapshot(&fixture), &reference]
            .map(|snapshot| run_queries(&fixture, snapshot, list_exact_queries()));
        assert!(actual == expected);
        let directory =
            Predicate::Glob { pattern: "directory3/**".into(), case_insensitive: false };
        let directory = Filter::Attribute("path".into(), directory);
        let language = Predicate::Compare(Comparison::Eq, Value::String("language2".into()));
        let language = Filter::Attribute("language".into(), language);
        for filter in [Filter::Not(directory.clone().into()), directory, language] {
            assert_recall(&fixture, &reference, Some(filter));
        }
        assert_recall(&fixture, &reference, None);
    }
}

#[test]
#[ignore = "replaces the fixture of the current version"]
fn write_fixture() {
    // This divisor gives ordered copies, and leaves the directories in the root.
    let fixture = run_with_divided_thresholds(64, || build_fixture(0..ROW_COUNT));
    store_fixture("indexes", &fixture.segment, &fixture.data);
}
