//! Pages and ties of approximate vector rankings.

use std::collections::BTreeSet;

use coldtier_index::model::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;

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
    let query = VectorQuery { attribute: "vector".into(), vector };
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
