//! Pages and ties of approximate vector rankings.

use std::collections::BTreeSet;
use std::ops::Range;

use coldtier_index::model::*;
use coldtier_index::query::{VectorSearch, search_vectors};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;
use super::vector_distributions::*;

fn generate_vector(seed: u64) -> Vec<f32> {
    let mut random = SmallRng::seed_from_u64(seed);
    (0..DIMENSION_COUNT).map(|_| random.random_range(-1.0..1.0)).collect()
}

/// Returns three segments with ids `0..20_000`, which are not added in ascending order.
fn create_namespace(get_vector: impl Fn(u64) -> Vec<f32>) -> Namespace {
    let schema = create_schema(ScalarType::Uint);
    let create = |id: u64| {
        let vector = Value::Vector(Vector::F32(get_vector(id)));
        let values = vec![("vector", vector), ("size", Value::Int(id as i64 % 60))];
        create_document(&schema, Id::Uint(id), values)
    };
    let documents: Vec<_> = (0..20_000).map(|index| create((index + 1) * 7919 % 20_000)).collect();
    let mut namespace = Namespace::new(schema.clone());
    for range in [0..16_000, 16_000..19_700, 19_700..20_000] {
        namespace.add_segment(&documents[range], &[], false);
    }
    namespace
}

fn create_vector_query(vector: Vec<f32>) -> RowQuery {
    let query = VectorQuery::new("vector".into(), vector);
    create_query(Ranking::ApproximateNearest(query), None)
}

fn list_paged_ids(namespace: &Namespace, query: &RowQuery, page_count: usize) -> Vec<Id> {
    let read_page = |page_index| {
        let offset = query.offset + page_index * query.limit;
        let rows = namespace.query_rows(RowQuery { offset, ..query.clone() }).unwrap();
        assert!(rows.is_sorted_by_key(|row| row.score), "offset {offset}");
        rows.into_iter().map(|row| row.id)
    };
    (0..page_count).flat_map(read_page).collect()
}

#[test]
fn vector_pages_repeat_no_row() {
    let namespace = create_namespace(generate_vector);
    let filter = create_filter("size", Predicate::Compare(Comparison::Eq, Value::Int(59)));
    let limit_per_key = LimitPerKey { attributes: vec!["size".into()], limit: 1 };
    for seed in 20_000..20_020 {
        let query = create_vector_query(generate_vector(seed));
        for (query, page_count, expected_count) in [
            (query.clone(), 5, 50),
            (RowQuery { offset: 3, limit: 7, ..query.clone() }, 5, 35),
            (RowQuery { limit_per_key: Some(limit_per_key.clone()), ..query.clone() }, 5, 50),
            (RowQuery { filter: Some(filter.clone()), limit: 40, ..query.clone() }, 9, 333),
        ] {
            let ids = list_paged_ids(&namespace, &query, page_count);
            assert_eq!(ids.len(), expected_count);
            assert_eq!(BTreeSet::from_iter(ids).len(), expected_count, "{query:?}");
        }
    }
}

#[test]
fn any_number_of_vector_ties_is_ordered_by_id() {
    type Generator = fn(u64) -> Vec<f32>;
    // Every vector of signs has the same distance from a query whose only element is the last.
    let generate_signs: Generator = |id| {
        let mut vector: Vec<_> = generate_vector(id).into_iter().map(f32::signum).collect();
        vector[DIMENSION_COUNT - 1] = 0.0;
        vector
    };
    let mut last_axis = vec![0.0; DIMENSION_COUNT];
    last_axis[DIMENSION_COUNT - 1] = 1.0;
    let near_query: Vec<_> = generate_vector(0).iter().map(|value| value + 0.01).collect();
    let cases: [(Generator, _, u64); 4] = [
        (|_| generate_vector(0), vec![generate_vector(0), generate_vector(1)], 1),
        (|id| generate_vector(id % 2 * id), vec![generate_vector(0), near_query.clone()], 2),
        (|id| generate_vector(id % 100 * id), vec![generate_vector(0), near_query], 100),
        (generate_signs, vec![last_axis], 1),
    ];
    for (get_vector, queries, id_step) in cases {
        let namespace = create_namespace(get_vector);
        let expected: Vec<_> = (0..30).map(|index| Id::Uint(index * id_step)).collect();
        for query in queries {
            assert_eq!(list_paged_ids(&namespace, &create_vector_query(query), 3), expected);
        }
    }
}

/// Returns a segment for each of `id_ranges`, whose rows have the values of `get_values`.
fn create_wide_namespace(
    dimension_count: usize,
    id_ranges: impl IntoIterator<Item = Range<u64>>,
    get_values: impl Fn(u64) -> (Vec<f32>, i64),
) -> Namespace {
    let schema = create_vector_schema(dimension_count, DistanceMetric::CosineDistance);
    let mut namespace = Namespace::new(schema.clone());
    for ids in id_ranges {
        let documents = Vec::from_iter(ids.map(|id| {
            let (vector, size) = get_values(id);
            let values =
                vec![("vector", Value::Vector(Vector::F32(vector))), ("size", Value::Int(size))];
            create_document(&schema, Id::Uint(id), values)
        }));
        namespace.add_segment(&documents, &[], false);
    }
    namespace
}

/// Returns a vector in one of three separate topics.
fn generate_topical_vector(seed: u64, dimension_count: usize) -> Vec<f32> {
    let [mut center, mut noise] = [seed % 3, 3 + seed].map(SmallRng::seed_from_u64);
    (0..dimension_count).map(|_| center.random::<f32>() - noise.random::<f32>()).collect()
}

#[test]
fn vector_page_is_full_while_matches_remain() {
    let get_values =
        |id| (generate_topical_vector(id, 768), if id % 3 == 0 { 0 } else { id as i64 });
    let namespace = create_wide_namespace(768, Some(0..12_000), get_values);
    let mut random = SmallRng::seed_from_u64(0);
    for seed in 12_000..12_060 {
        let ids = BTreeSet::from_iter((0..25).map(|_| random.random_range(0..12_000)));
        let filter =
            create_filter("id", Predicate::In(ids.iter().copied().map(Value::Uint).collect()));
        let query = RowQuery { filter: Some(filter), ..create_vector_query(get_values(seed).0) };
        assert_eq!(list_paged_ids(&namespace, &query, 1).len(), 10);
        let mut paged_ids = list_paged_ids(&namespace, &query, 3);
        paged_ids.sort();
        assert_eq!(paged_ids, Vec::from_iter(ids.into_iter().map(Id::Uint)));
    }
    for limit in [4001, 4500, 5900] {
        let query = RowQuery { limit, ..create_vector_query(get_values(12_000).0) };
        assert_eq!(list_paged_ids(&namespace, &query, 1).len(), limit);
    }
}

#[test]
fn limit_per_key_continues_beyond_the_deepest_search() {
    // The first two topics have one key each, and the third has five.
    let get_key = |id: u64| if id % 3 < 2 { id % 3 } else { 2 + id % 5 };
    let get_values = |id: u64| {
        let mut vector = generate_vector(id);
        vector[..2].copy_from_slice(&[[20.0, 0.0], [0.0, 20.0], [-20.0, 0.0]][id as usize % 3]);
        (vector, get_key(id) as i64)
    };
    let namespace = create_wide_namespace(DIMENSION_COUNT, [0..30_000, 30_000..33_000], get_values);
    let vector = VectorQuery::new("vector".into(), get_values(33_000).0);
    let below_six = create_filter("size", Predicate::Compare(Comparison::Lt, Value::Int(6)));
    for (filter, expected_count) in [(Filter::And(Vec::new()), 14), (below_six, 12)] {
        let limit_per_key = Some(LimitPerKey { attributes: vec!["size".into()], limit: 2 });
        let [expected, ids] = [Ranking::ExactNearest, Ranking::ApproximateNearest].map(|rank| {
            let query = create_query(rank(vector.clone()), Some(filter.clone()));
            let query = RowQuery { limit: 5, limit_per_key: limit_per_key.clone(), ..query };
            list_paged_ids(&namespace, &query, 4)
        });
        assert_eq!((ids.len(), ids), (expected_count, expected));
    }
}

/// Asserts that no result omits a lower id with the vector of one of its rows, among 30,000 rows.
fn assert_equal_vectors_are_ordered(
    (distribution, kind, query_count): (Distribution, QueryKind, usize),
    distinct_count: u64,
    first_segment_size: u64,
) {
    let generator = VectorGenerator::new(distribution, 30_000, 384);
    let get_values = |id| (generator.generate_row((id % distinct_count) as usize), 0);
    let id_ranges = [0..first_segment_size, first_segment_size..30_000];
    let namespace = create_wide_namespace(384, id_ranges, get_values);
    for index in 0..query_count {
        let query = create_vector_query(generator.generate_query(kind, index));
        let ids = list_paged_ids(&namespace, &query, 1);
        let lacks_lower_id = |id: &Id| matches!(*id, Id::Uint(id) if id >= distinct_count && !ids.contains(&Id::Uint(id - distinct_count)));
        assert!(!ids.iter().any(lacks_lower_id), "modulo {distinct_count}: {ids:?}");
    }
}

const UNRELATED_QUERIES: (Distribution, QueryKind, usize) =
    (Distribution::LogNormalNorms, QueryKind::Unrelated, 400);
const TOPICAL_QUERIES: (Distribution, QueryKind, usize) =
    (Distribution::Topics, QueryKind::Typical, 3000);

#[test]
fn equal_vectors_in_any_cluster_or_segment_are_ordered_by_id() {
    assert_equal_vectors_are_ordered(UNRELATED_QUERIES, 300, 29_999);
    assert_equal_vectors_are_ordered(UNRELATED_QUERIES, 10_000, 20_000);
}

#[test]
fn isolated_pairs_of_equal_vectors_are_ordered_by_id() {
    assert_equal_vectors_are_ordered(UNRELATED_QUERIES, 27_000, 27_000);
    // The higher id is in another segment, in the same one, and in one without codes.
    for (distinct_count, size) in [(27_000, 27_000), (24_000, 29_999), (29_960, 29_960)] {
        assert_equal_vectors_are_ordered(TOPICAL_QUERIES, distinct_count, size);
    }
}

#[test]
fn search_among_equal_vectors_reads_few_of_their_rows() {
    let get_values = |id: u64| (generate_vector(u64::from(id < 100) * id), id as i64 % 2);
    let namespace = create_wide_namespace(DIMENSION_COUNT, Some(0..200_000), get_values);
    let query = create_vector_query(generate_vector(0));
    let is_odd = create_filter("size", Predicate::Compare(Comparison::Eq, Value::Int(1)));
    let filtered = RowQuery { filter: Some(is_odd), offset: 2000, ..query.clone() };
    let expected = Vec::from_iter((4101..4121).step_by(2).map(Id::Uint));
    assert_eq!(list_paged_ids(&namespace, &filtered, 1), expected);

    let rows = namespace.snapshot.segments[0].segment.get_prefetch_ranges().remove(1);
    let rounds = namespace.run_request(&create_request(vec![query])).1;
    let ranges = rounds.iter().flat_map(|round| round.values().flatten());
    let byte_count: u64 = ranges.filter(|r| rows.contains(&r.start)).map(|r| r.end - r.start).sum();
    assert!(byte_count < rows.end / 4, "{byte_count} of {} row bytes were read", rows.end);
}

#[test]
fn search_returns_few_of_many_ties() {
    let namespace = create_namespace(|_| generate_vector(0));
    let snapshot = &namespace.snapshot;
    for (vector, is_exact) in [(vec![0.0; DIMENSION_COUNT], false), (generate_vector(1), true)] {
        let (attribute_id, metric) =
            (snapshot.schema.attributes["vector"].id, DistanceMetric::CosineDistance);
        let search = &VectorSearch {
            attribute_id,
            vector: &vector,
            metric,
            top_k: 10,
            is_exact,
            depth: SearchDepth::DEFAULT,
        };
        let find = |reader| async move { search_vectors(snapshot, &reader, search).await };
        let neighbor_count = namespace.run_plan(find).0.unwrap().len();
        assert!(neighbor_count < 2000, "{neighbor_count} neighbors");
    }
}

#[test]
fn limit_per_key_skips_the_rows_of_full_keys() {
    // The last 4,000 rows of the ranking have the keys 3 and 4, and those before them 0 to 2.
    let schema = create_schema(ScalarType::Uint);
    let create_row = |id: u64| {
        let size = if id < 196_000 { id % 3 } else { 3 + id % 2 };
        let values = [("size", Value::Int(size as i64)), ("weight", Value::Float(1e6 - id as f64))];
        let attributes = values.map(|(name, value)| (schema.attributes[name].id, value)).into();
        Document { id: Id::Uint(id), attributes }
    };
    let mut namespace = Namespace::new(schema.clone());
    for ids in [100_000..200_000, 0..100_000] {
        namespace.add_segment(&Vec::from_iter(ids.map(create_row)), &[], false);
    }
    let limit_per_key = Some(LimitPerKey { attributes: vec!["size".into()], limit: 2 });
    let expected = Vec::from_iter((0..6).chain(196_000..196_004).map(Id::Uint));
    for ranking in [create_ordering("id"), Ranking::Score(Score::Attribute("weight".into()))] {
        let query = RowQuery {
            limit: 4,
            limit_per_key: limit_per_key.clone(),
            ..create_query(ranking, None)
        };
        let read_page =
            |offset| namespace.query_rows(RowQuery { offset, ..query.clone() }).unwrap();
        assert_eq!(
            Vec::from_iter([0, 4, 8].into_iter().flat_map(read_page).map(|row| row.id)),
            expected
        );
    }
}
