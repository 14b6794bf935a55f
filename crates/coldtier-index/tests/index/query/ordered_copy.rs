//! Filtered vector searches whose codes are chosen from the root.

use std::sync::Arc;

use coldtier_index::model::*;
use coldtier_index::query::{VectorSearch, search_vectors};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::fixture::*;

const ROW_COUNT: u64 = 30_000;
const VECTOR_LENGTH: usize = 768;
const TOPIC_COUNT: u64 = 100;
const QUERY_COUNT: u64 = 20;

/// Returns a vector near `topic`. Repeating its elements lengthens only its code.
fn generate_vector(topic: u64, seed: u64) -> Vec<f32> {
    let [mut center, mut noise] = [topic, TOPIC_COUNT + seed].map(SmallRng::seed_from_u64);
    let generate_element = |_| 1.5 * center.random::<f32>() + noise.random::<f32>();
    Vec::from_iter((0..24).map(generate_element)).repeat(VECTOR_LENGTH / 24)
}

/// Each directory has one topic, so that most filters oppose most queries.
fn generate_document(schema: &Schema, id: u64, size_max: u64) -> Document {
    let (file, topic) = (id / 10, id / 10 % TOPIC_COUNT);
    let path = Value::String(format!("{}/{}/{file}.rs", topic / 10, topic % 10));
    let values = vec![
        ("vector", Value::Vector(Vector::F32(generate_vector(topic, id)))),
        ("path", if file % 101 == 0 { Value::Null } else { path }),
        ("size", Value::Int((file % 13).saturating_sub(9).min(size_max) as i64)),
        ("weight", Value::Float((id * 7919 % ROW_COUNT) as f64)),
    ];
    create_document(schema, Id::Uint(id), values)
}

/// Returns a large segment in which a tenth of the directories are deleted, and a small one.
fn create_namespace(size_max: u64) -> Namespace {
    let mut namespace = Namespace::new(create_schema(ScalarType::Uint));
    let schema = Arc::make_mut(&mut namespace.snapshot.schema);
    if let ValueType::Vector(vector_type) =
        &mut schema.attributes.get_mut("vector").unwrap().value_type
    {
        vector_type.dimension_count = VECTOR_LENGTH as u32;
    }
    let (deleted, live): (Vec<_>, Vec<_>) = (0..ROW_COUNT).partition(|id| id / 10 % 10 == 5);
    let [deleted, live] = [deleted, live].map(|ids| {
        Vec::from_iter(ids.into_iter().map(|id| generate_document(schema, id, size_max)))
    });
    namespace.add_segment(&live[200..], &deleted, false);
    namespace.add_segment(&live[..200], &[], false);
    namespace
}

/// Asserts the recall and the rounds behind `filter`, and the share of all codes that it reads.
/// Returns that share.
fn assert_filtered_reads(namespace: &Namespace, filter: &Filter, share_max: f64) -> f64 {
    let (mut found_count, mut byte_count) = (0, 0);
    for seed in 0..QUERY_COUNT {
        let vector = generate_vector(seed * 7 % TOPIC_COUNT, ROW_COUNT + seed);
        let vector = VectorQuery::new("vector".into(), vector);
        let exact = create_query(Ranking::ExactNearest(vector.clone()), Some(filter.clone()));
        let query = RowQuery { ranking: Ranking::ApproximateNearest(vector), ..exact.clone() };
        let expected = namespace.query_rows(exact).unwrap();
        let rows = namespace.query_rows(query.clone()).unwrap();
        assert!(rows.is_sorted_by(|a, b| a.score < b.score), "{filter:?}");
        found_count += expected.iter().filter(|row| rows.contains(row)).count();
        let rounds = namespace.run_request(&create_request(vec![query])).1;
        assert_eq!(rounds.len(), 2, "{filter:?}");
        byte_count +=
            rounds[0].values().flatten().map(|range| range.end - range.start).sum::<u64>();
    }
    let recall = found_count as f64 / (10 * QUERY_COUNT) as f64;
    let share = byte_count as f64 / (QUERY_COUNT * ROW_COUNT * 120) as f64;
    assert!(recall >= 0.95 && share <= share_max, "{filter:?}: recall {recall}, share {share}");
    share
}

#[test]
fn filter_on_an_attribute_with_one_value_reads_each_code_once_in_two_rounds() {
    let filter = create_filter("size", Predicate::Compare(Comparison::Eq, Value::Int(0)));
    assert_filtered_reads(&create_namespace(0), &filter, 0.95);
}

#[test]
fn filters_with_many_matches_read_few_codes() {
    let [one_size, several_sizes] = [0, 3].map(create_namespace);
    let size_filter = create_filter("size", Predicate::Compare(Comparison::Eq, Value::Int(0)));
    let path_range = Predicate::Compare(Comparison::Lt, Value::String("5".into()));
    let cases = [
        (&one_size, size_filter.clone()),
        (&several_sizes, create_filter("path", path_range)),
        (&several_sizes, Filter::Not(create_glob("0/**").into())),
        (&several_sizes, size_filter),
    ];
    let shares = cases.map(|(namespace, filter)| assert_filtered_reads(namespace, &filter, 1.0));
    let failure_count = shares.iter().filter(|&&share| share > 0.4).count();
    assert_eq!(failure_count, 0, "{failure_count} filters read over 0.4 of the codes: {shares:?}");
}

/// A known issue: only the attributes of an ordered copy have counts in the root.
#[test]
#[should_panic(expected = "the filter reads a share of")]
fn filter_on_an_attribute_without_a_copy_reads_few_codes() {
    let filter = create_filter("weight", Predicate::Compare(Comparison::Lt, Value::Float(15e3)));
    let share = assert_filtered_reads(&create_namespace(3), &filter, f64::INFINITY);
    assert!(share <= 0.4, "the filter reads a share of {share} of the codes");
}

#[test]
fn filters_on_ordering_attributes_read_few_codes_in_one_round() {
    use Comparison::*;
    let namespace = create_namespace(3);
    let compare =
        |name, comparison, value| create_filter(name, Predicate::Compare(comparison, value));
    let negate = |filter| Filter::Not(Box::new(filter));
    let files = (0..3).map(|index| Value::String(format!("{index}/3/1{index}3.rs"))).collect();
    // Each filter has the greatest share of all codes that it may read, which include those of all matches.
    let cases = [
        (create_glob("3/4/**"), 0.06),
        (create_glob("3/**"), 0.15),
        (create_glob("3/**/*7.rs"), 0.15),
        (create_filter("path", Predicate::In(files)), 0.06),
        (compare("path", Eq, Value::Null), 0.06),
        (compare("path", Lt, Value::String("5".into())), 0.5),
        (negate(create_glob("0/**")), 0.9),
        (compare("size", Eq, Value::Int(2)), 0.1),
        (compare("size", Eq, Value::Int(0)), 0.8),
        (Filter::Or(vec![create_glob("1/**"), compare("size", Gt, Value::Int(2))]), 0.5),
        (Filter::And(vec![create_glob("1/**"), compare("weight", Lt, Value::Float(3e3))]), 0.2),
        (
            create_filter(
                "id",
                Predicate::In((0..30).map(|index| Value::Uint(index * 997)).collect()),
            ),
            0.06,
        ),
        // No copy serves this filter, so it reads all clusters.
        (compare("weight", Lt, Value::Float(3e3)), 1.2),
    ];
    for (filter, share_max) in cases {
        assert_filtered_reads(&namespace, &filter, share_max);
    }
}

#[test]
fn recall_holds_after_the_nearest_rows_are_deleted() {
    let mut namespace = create_namespace(3);
    let original = namespace.snapshot.clone();
    let filters = [None, Some(create_glob("3/**")), Some(Filter::Not(create_glob("0/**").into()))];
    let mut found_counts = [0; 3];
    for seed in 0..QUERY_COUNT {
        let vector = generate_vector(seed * 7 % TOPIC_COUNT, ROW_COUNT + seed);
        let search = VectorSearch {
            depth: SearchDepth::DEFAULT,
            attribute_id: original.schema.attributes["vector"].id,
            vector: &vector,
            metric: DistanceMetric::EuclideanSquared,
            top_k: ROW_COUNT as usize / 14,
            is_exact: true,
        };
        let snapshot = &original;
        let (nearest, _) = namespace
            .run_plan(|reader| async move { search_vectors(snapshot, &reader, &search).await });
        let ordinals = nearest.unwrap().iter().map(|neighbor| neighbor.ordinal).collect();
        namespace.snapshot.segments[0] = original.segments[0].without_rows(&ordinals);

        let vector = VectorQuery::new("vector".into(), vector);
        for (filter, found_count) in filters.iter().zip(&mut found_counts) {
            let [expected, rows] =
                [Ranking::ExactNearest, Ranking::ApproximateNearest].map(|rank| {
                    namespace
                        .query_rows(create_query(rank(vector.clone()), filter.clone()))
                        .unwrap()
                });
            *found_count += expected.iter().filter(|row| rows.contains(row)).count();
        }
    }
    let recalls = found_counts.map(|count| count as f64 / (10 * QUERY_COUNT) as f64);
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}");
}
