//! The structures of large segments stay readable. A `segment` fixture has projected codes, which
//! no current code writes, and a `routed` one has the routing of version 4.

use twox_hash::XxHash3_64;

use super::*;
use crate::fixture_file::{read_fixtures, store_fixture};

/// Enough for a neighbor model, and a multiple of 64, as the sample of a projection must be.
const ROW_COUNT: usize = 3072;
const DISTINCT_ELEMENT_COUNT: usize = 24;
const VECTOR_TYPE: VectorType =
    VectorType { dimension_count: 144, element_type: ElementType::I8, metric: CosineDistance };

/// Uses a hash because `rand` may change its output. The repeated elements compress well.
fn generate_vector(row: usize) -> Vec<f32> {
    let hash_key = |key: String| (XxHash3_64::oneshot(key.as_bytes()) % 63) as f32 - 31.0;
    let generate_element = |axis| {
        2.0 * hash_key(format!("topic {} {axis}", row % TOPIC_COUNT))
            + hash_key(format!("row {row} {axis}"))
    };
    let elements = (0..DISTINCT_ELEMENT_COUNT).map(generate_element);
    elements.cycle().take(VECTOR_TYPE.dimension_count as usize).collect()
}

/// Checks every row of a fixture through its row index.
fn load_fixture((segment, data): (Segment, Bytes)) -> Fixture {
    let segment = &Arc::new(segment);
    let schema = &Arc::new(create_schema(VECTOR_TYPE, 1));
    assert_eq!(segment.get_row_count() as usize, ROW_COUNT);

    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        segment.read_documents(&reader, schema, &Vec::from_iter(0..ROW_COUNT as u32)).await
    });
    let (documents, rounds) =
        plan.run_synchronously(|_, range| data.slice(range.start as usize..range.end as usize));
    assert_eq!(rounds.len(), 2, "the row index is in the data");
    let vectors = Vec::from_iter((0..ROW_COUNT).map(generate_vector));
    let check_document = |document: Document| {
        let Id::Uint(id) = document.id else { panic!("id {} is not a uint", document.id) };
        let expected = convert_vector(VECTOR_TYPE.element_type, &vectors[id as usize]);
        assert_eq!(document.attributes, [(FIRST_COLUMN, Value::Vector(expected))]);
        id as usize
    };
    let segments = vec![LiveSegment::new(SegmentId(0), segment.clone(), Arc::default())];
    Fixture {
        snapshot: Snapshot { schema: schema.clone(), segments },
        rows: vec![documents.unwrap().into_iter().map(check_document).collect()],
        data: vec![data],
        attribute_id: FIRST_COLUMN,
        metric: VECTOR_TYPE.metric,
        vectors,
    }
}

fn check_header(segment: &Segment) {
    let header = &segment.get_vector_index(FIRST_COLUMN).unwrap().header;
    assert!(!header.is_directory_in_root);
    assert_eq!(header.bit_count, 128, "the codes are projected from 192 dimensions");
}

fn assert_recall(fixture: &Fixture) {
    let (query_count, top_k, mut found_count) = (100, 10, 0);
    for query in (ROW_COUNT..).take(query_count).map(generate_vector) {
        let search = fixture.create_search(&query, top_k);
        let expected = &fixture.rank_rows(&search, |_| true)[..top_k];
        let rows = fixture.search_rows(&search, None);
        found_count += expected.iter().filter(|row| rows.contains(row)).count();
    }
    let recall = found_count as f64 / (query_count * top_k) as f64;
    assert!(recall >= 0.95, "recall {recall}");
}

#[test]
fn every_fixture_can_be_read_and_searched() {
    for fixture in read_fixtures("segment").map(load_fixture) {
        check_header(&fixture.snapshot.segments[0].segment);
        assert_recall(&fixture);
    }
}

#[test]
fn every_routed_fixture_can_be_read_and_searched() {
    for fixture in read_fixtures("routed").map(load_fixture) {
        let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
        assert!(index.header.routing.is_some());
        assert_recall(&fixture);
    }
}

#[test]
#[ignore = "replaces the fixture of the current version"]
fn write_fixture() {
    let VectorType { metric, element_type, .. } = VECTOR_TYPE;
    let vectors = (0..ROW_COUNT).map(generate_vector).collect();
    let fixture = run_with_divided_thresholds(usize::MAX, || {
        Fixture::build_with(metric, element_type, FIRST_COLUMN, vectors, &[ROW_COUNT])
    });
    store_fixture("routed", &fixture.snapshot.segments[0].segment, &fixture.data[0]);
}
