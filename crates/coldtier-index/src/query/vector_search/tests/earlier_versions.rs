//! Searches in the frozen segments of format versions 1 and 2.

use super::reads::assert_two_rounds;
use super::recall::*;
use super::scan_depth::assert_copies_are_ordered;
use super::*;
use crate::fixture_file::read_earlier_segments;

/// The rows of a `topics` fixture that precede the copies of its first 1,000 rows.
const ORIGINAL_COUNT: usize = 8000;

/// The ids of the rows are consecutive, and ascend with the segments.
fn load_fixture(name: &str) -> Fixture {
    let segments = read_earlier_segments(name);
    let snapshot = Snapshot { schema: Arc::new(segments[0].0.clone()), segments: Vec::new() };
    let (data, vectors, rows) = Default::default();
    let mut fixture = Fixture {
        snapshot,
        data,
        attribute_id: FIRST_COLUMN,
        metric: CosineDistance,
        vectors,
        rows,
    };
    for (nonce, (schema, root, data)) in (0..).zip(&segments) {
        let location = DataLocation::Object(SegmentName { generation: 0, nonce });
        let segment = &Arc::new(Segment::open(root.clone(), location).unwrap());
        assert!(segment.get_format_version() < FormatVersion::V3);
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            segment
                .read_documents(&reader, schema, &Vec::from_iter(0..segment.get_row_count()))
                .await
        });
        let documents = plan
            .run_synchronously(|_, range| data.slice(range.start as usize..range.end as usize))
            .0;
        fixture
            .vectors
            .resize(fixture.vectors.len() + segment.get_row_count() as usize, Vec::new());
        let store_vector = |Document { id, mut attributes }| {
            let (Id::Uint(row), Value::Vector(Vector::F32(vector))) = (id, attributes.remove(0).1)
            else {
                panic!("a row has another type");
            };
            fixture.vectors[row as usize] = vector;
            row as usize
        };
        let rows = documents.unwrap().into_iter().map(store_vector).collect();
        fixture.rows.push(rows);
        let id = SegmentId(fixture.data.len() as u128);
        fixture.snapshot.segments.push(LiveSegment::new(id, segment.clone(), Arc::default()));
        fixture.data.push(data.clone());
    }
    fixture
}

/// Returns rows of a common topic each, and the queries of the last segment, which add a rare topic.
/// The copies are in the first segment, in a second one, and in one without codes.
fn load_topics(version: u8) -> (Fixture, Vec<Vec<f32>>) {
    let mut fixture = load_fixture(&format!("topics-{version}"));
    let header =
        &fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap().header;
    assert_eq!(header.extensions.replica_block_count > 0, version == 2);
    fixture.snapshot.segments.pop();
    let query_count = fixture.rows.pop().unwrap().len();
    let queries = fixture.vectors.split_off(fixture.vectors.len() - query_count);
    (fixture, queries)
}

#[test]
fn recall_holds_for_a_rare_and_a_common_topic() {
    for version in [1, 2] {
        let (mut fixture, queries) = load_topics(version);
        assert_unfiltered_recall("mixed", &fixture, &queries, 10);
        assert_recall("one in 50", &fixture, &queries, 10, |_| Some(|row| row % 50 == 0));
        assert_recall_without_nearest_rows(&fixture, &queries[..20], &[200, 1000]);
        fixture.delete_rows(|row| row % 3 == 0);
        assert_unfiltered_recall("deletions", &fixture, &queries, 10);
    }
}

#[test]
fn copies_are_found_in_and_beyond_the_scanned_codes() {
    for version in [1, 2] {
        let (fixture, queries) = load_topics(version);
        for length_ratio in [1.0, 8.0] {
            assert_copies_are_ordered(&fixture, ORIGINAL_COUNT, &queries, length_ratio);
        }
    }
}

#[test]
fn recall_holds_with_projected_codes() {
    assert_recall_with_outliers(&load_fixture("projected-2"), 192);
}

/// A known issue: only the rows show what projected codes omit.
#[test]
#[should_panic(expected = "a search takes a further round")]
fn query_outside_the_directions_of_projected_codes_takes_no_further_round() {
    assert_two_rounds(&load_fixture("projected-2"), &generate_uniform(2, 1, 256));
}
