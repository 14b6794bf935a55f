//! Recall@10 against brute force, over seeded distributions that break the assumptions of the index.

use coldtier_index::model::DistanceMetric::{CosineDistance, EuclideanSquared};
use coldtier_index::model::*;
use coldtier_index::query::find_matches;
use rayon::prelude::*;

use super::fixture::*;
use super::vector_distributions::*;

const QUERY_COUNT: usize = 40;
const RECALL_MIN: f64 = 0.95;

/// The size and the format of a namespace.
#[derive(Clone, Copy, Debug)]
struct Layout {
    /// Each segment has a range of ids.
    segment_sizes: &'static [usize],
    dimension_count: usize,
}

/// A label, a filter, and the same condition on an id.
type FilterCase = (&'static str, Option<Filter>, Box<dyn Fn(usize) -> bool + Sync>);

fn list_filter_cases(row_count: usize) -> Vec<FilterCase> {
    let select_category = |label, category: usize| -> FilterCase {
        let predicate = Predicate::Compare(Comparison::Eq, Value::Int(category as i64));
        (label, Some(create_filter("size", predicate)), Box::new(move |id| id % 10 == category))
    };
    let select_scattered = |label, count: usize| -> FilterCase {
        let predicate = Predicate::Compare(Comparison::Lt, Value::Float(count as f64));
        let is_match = move |id| shuffle_id(id, row_count) < count;
        (label, Some(create_filter("weight", predicate)), Box::new(is_match))
    };
    let list_ids = |label, period: usize| -> FilterCase {
        let ids = (0..row_count as u64).step_by(period).map(Value::Uint).collect();
        (label, Some(create_filter("id", Predicate::In(ids))), Box::new(move |id| id % period == 0))
    };
    let other_categories = select_category("", 0).1.map(|filter| Filter::Not(filter.into()));
    vec![
        ("no filter", None, Box::new(|_| true)),
        select_category("category 0", 0),
        select_category("category 1", 1),
        ("all but category 0", other_categories, Box::new(|id| id % 10 != 0)),
        select_scattered("a third of the rows", row_count / 3),
        select_scattered("250 rows", 250),
        list_ids("about 70 ids", (row_count / 70) | 1),
    ]
}

fn shuffle_id(id: usize, row_count: usize) -> usize {
    id * 7919 % row_count
}

fn create_namespace(layout: Layout, metric: DistanceMetric, vectors: &[Vec<f32>]) -> Namespace {
    let mut namespace = Namespace::new(create_vector_schema(layout.dimension_count, metric));
    let mut rows = vectors.iter().enumerate();
    for &size in layout.segment_sizes {
        let documents = Vec::from_iter(rows.by_ref().take(size).map(|(id, vector)| {
            let values = vec![
                ("vector", Value::Vector(Vector::F32(vector.clone()))),
                ("size", Value::Int(id as i64 % 10)),
                ("weight", Value::Float(shuffle_id(id, vectors.len()) as f64)),
            ];
            create_document(&namespace.snapshot.schema, Id::Uint(id as u64), values)
        }));
        namespace.add_segment(&documents, &[], false);
    }
    namespace.documents = Vec::new();
    namespace
}

fn delete_ids(namespace: &mut Namespace, ids: impl Iterator<Item = usize>) {
    let ids = ids.map(|id| Value::Uint(id as u64)).collect();
    let (snapshot, filter) = (&namespace.snapshot, &create_filter("id", Predicate::In(ids)));
    let find = |reader| async move { find_matches(snapshot, &reader, filter).await };
    let matches = namespace.run_plan(find).0.unwrap();
    for (live, ordinals) in namespace.snapshot.segments.iter_mut().zip(&matches) {
        *live = live.without_rows(ordinals);
    }
}

/// A query, and the distance and id of every row, nearest first.
type RankedQuery = (Vec<f32>, Vec<(f64, usize)>);

fn rank_vectors(metric: DistanceMetric, vectors: &[Vec<f32>], query: Vec<f32>) -> RankedQuery {
    let query_norm = sum_terms(&query, &query, |x, y| x * y).sqrt();
    let compute_distance = |vector: &Vec<f32>| match metric {
        EuclideanSquared => sum_terms(&query, vector, |x, y| (x - y) * (x - y)),
        CosineDistance => {
            let norm = sum_terms(vector, vector, |x, y| x * y).sqrt();
            1.0 - sum_terms(&query, vector, |x, y| x * y) / (query_norm * norm)
        }
    };
    let mut ranking = Vec::from_iter(vectors.iter().map(compute_distance).zip(0..));
    ranking.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    (query, ranking)
}

/// Returns the share of the results that are as near as the tenth match, within `f32` rounding.
fn measure_recall(
    namespace: &Namespace,
    metric: DistanceMetric,
    queries: &[RankedQuery],
    filter: &Option<Filter>,
    is_match: impl Fn(usize) -> bool + Sync,
) -> f64 {
    let count_found = |(vector, ranking): &RankedQuery| {
        let query = VectorQuery::new("vector".into(), vector.clone());
        let query = create_query(Ranking::ApproximateNearest(query), filter.clone());
        let rows = namespace.query_rows(query).unwrap();
        assert_eq!(rows.len(), 10);
        let matches = ranking.iter().filter(|(_, id)| is_match(*id));
        let last_distance = matches.clone().nth(9).unwrap().0;
        let tolerance = 3e-7 * if metric == CosineDistance { 1.0 } else { last_distance };
        let nearest = matches.take_while(|(distance, _)| *distance <= last_distance + tolerance);
        nearest.filter(|(_, id)| rows.iter().any(|row| row.id == Id::Uint(*id as u64))).count()
    };
    queries.par_iter().map(count_found).sum::<usize>() as f64 / (10 * queries.len()) as f64
}

/// A label and its queries.
type QueryClass = (String, Vec<Vec<f32>>);

/// Returns the rows and the queries of a test.
type DataGenerator = fn(&VectorGenerator, usize) -> (Vec<Vec<f32>>, Vec<QueryClass>);

fn generate_independent_data(
    generator: &VectorGenerator,
    row_count: usize,
) -> (Vec<Vec<f32>>, Vec<QueryClass>) {
    let create_class = |kind| {
        let queries = (0..QUERY_COUNT).map(|index| generator.generate_query(kind, index));
        (format!("{kind:?}"), queries.collect())
    };
    let vectors = (0..row_count).into_par_iter().map(|id| generator.generate_row(id)).collect();
    (vectors, QUERY_KINDS.map(create_class).into())
}

/// Adds each of some rare topics to 3 to 12 unrelated rows. Each query mixes one with a further row.
fn generate_mixed_data(
    generator: &VectorGenerator,
    row_count: usize,
) -> (Vec<Vec<f32>>, Vec<QueryClass>) {
    let add_topic = |vector: &[f32], weight: f32, topic: &[f32]| {
        let [vector_norm, topic_norm] = [vector, topic].map(|v| sum_terms(v, v, |x, y| x * y));
        add_vectors(vector, weight * (vector_norm / topic_norm).sqrt() as f32, topic)
    };
    let mut vectors: Vec<_> =
        (0..row_count).into_par_iter().map(|id| generator.generate_row(id)).collect();
    let (mut ids, mut classes) = ((0..).map(|index| shuffle_id(7 * index, row_count)), Vec::new());
    for kind in [QueryKind::Unrelated, QueryKind::Isotropic, QueryKind::MinorDirections] {
        let topics = (0..QUERY_COUNT).map(|index| generator.generate_query(kind, index));
        let topics = Vec::from_iter(topics);
        for (index, topic) in topics.iter().enumerate() {
            for id in ids.by_ref().take([10, 3, 12, 6][index % 4]) {
                vectors[id] = add_topic(&vectors[id], [1.0, 0.6, 0.8][index % 3], topic);
            }
        }
        for weight in [1.0, 1.6, 4.0] {
            let mix_topics = |(index, topic): (usize, &Vec<f32>)| {
                add_topic(&generator.generate_query(QueryKind::Typical, index), weight, topic)
            };
            let queries = topics.iter().enumerate().map(mix_topics).collect();
            classes.push((format!("Typical + {weight} {kind:?}"), queries));
        }
    }
    (vectors, classes)
}

/// Returns the classes of queries and filters whose recall is below [`RECALL_MIN`].
fn list_failures(
    layout: Layout,
    distribution: Distribution,
    metric: DistanceMetric,
    generate_data: DataGenerator,
) -> Vec<String> {
    let row_count = layout.segment_sizes.iter().sum();
    let generator = VectorGenerator::new(distribution, row_count, layout.dimension_count);
    let (vectors, classes) = generate_data(&generator, row_count);
    let mut namespace = create_namespace(layout, metric, &vectors);
    let (original, mut failures) = (namespace.snapshot.clone(), Vec::new());
    for (kind, queries) in classes {
        let rank = |query| rank_vectors(metric, &vectors, query);
        let queries: Vec<_> = queries.into_par_iter().map(rank).collect();
        namespace.snapshot = original.clone();
        for deleted_count in [0, row_count / QUERY_COUNT / 4] {
            let mut is_live = vec![true; row_count];
            let nearest = queries.iter().flat_map(|(_, ranking)| &ranking[..deleted_count]);
            delete_ids(&mut namespace, nearest.map(|row| row.1).inspect(|&id| is_live[id] = false));
            let case_count = if deleted_count == 0 { usize::MAX } else { 1 };
            for (label, filter, is_match) in list_filter_cases(row_count).iter().take(case_count) {
                let is_live_match = |id: usize| is_live[id] && is_match(id);
                let recall = measure_recall(&namespace, metric, &queries, filter, is_live_match);
                if recall < RECALL_MIN {
                    failures.push(format!(
                        "{distribution:?}, {metric:?}, {kind} queries, {label}, \
                         {deleted_count} nearest rows deleted: recall {recall}"
                    ));
                }
            }
        }
    }
    failures
}

fn assert_recall(layout: Layout, distributions: &[Distribution]) {
    assert_recall_of_data(layout, distributions, generate_independent_data);
}

fn assert_recall_of_data(
    layout: Layout,
    distributions: &[Distribution],
    generate_data: DataGenerator,
) {
    let cases = distributions.par_iter().flat_map(|&distribution| {
        distribution.list_metrics().par_iter().map(move |&metric| (distribution, metric))
    });
    let failures: Vec<_> = cases
        .flat_map(|(distribution, metric)| {
            list_failures(layout, distribution, metric, generate_data)
        })
        .collect();
    assert!(failures.is_empty(), "{layout:?}:\n{}", failures.join("\n"));
}

fn create_layout(segment_sizes: &'static [usize], dimension_count: usize) -> Layout {
    Layout { segment_sizes, dimension_count }
}

#[test]
fn recall_holds_in_a_namespace_that_is_read_whole() {
    assert_recall(create_layout(&[2500, 400], 128), &DISTRIBUTIONS);
}

#[test]
fn recall_holds_in_a_segment_without_calibration() {
    assert_recall(create_layout(&[2000], 768), &DISTRIBUTIONS);
}

#[test]
fn recall_holds_with_wide_unshaped_codes() {
    assert_recall(create_layout(&[5500], 1600), &DISTRIBUTIONS);
}

#[test]
fn recall_holds_with_shaped_codes() {
    assert_recall(create_layout(&[24_000], 384), &DISTRIBUTIONS);
}

/// These codes exceed the length from which a search probes only a part of them.
#[test]
fn recall_holds_with_routing() {
    let distributions = [&DISTRIBUTIONS[..], &RESCALED_DISTRIBUTIONS].concat();
    assert_recall(create_layout(&[30_000], 384), &distributions);
}

#[test]
fn recall_holds_at_production_size() {
    assert_recall(create_layout(&[125_000], 768), &[Distribution::Drift]);
}

#[test]
fn recall_holds_in_three_dimensions() {
    assert_recall(create_layout(&[50_000], 3), &DISTRIBUTIONS);
}

#[test]
fn recall_holds_in_several_segments() {
    let layout = create_layout(&[12_000, 6000, 1900, 100], 64);
    assert_recall(layout, &DISTRIBUTIONS);
}

#[test]
fn recall_holds_for_the_second_subject_of_scattered_rows() {
    for segment_sizes in [&[50_000][..], &[25_000, 25_000], &[150_000]] {
        let (layout, row_count) = (create_layout(segment_sizes, 384), segment_sizes.iter().sum());
        let generator = VectorGenerator::new(Distribution::EqualTopics, row_count, 384);
        let queries = (0..QUERY_COUNT).map(|i| generator.generate_query(QueryKind::Unrelated, i));
        let queries = Vec::from_iter(queries);
        // Twelve rows mention the subject of each query.
        let period = row_count / (12 * QUERY_COUNT);
        let generate_row = |id: usize| {
            let weight = if id.is_multiple_of(period) { 0.6 } else { 0.0 };
            add_vectors(&generator.generate_row(id), weight, &queries[id / period % QUERY_COUNT])
        };
        let vectors: Vec<_> = (0..row_count).into_par_iter().map(generate_row).collect();
        let namespace = create_namespace(layout, CosineDistance, &vectors);
        let rank = |query| rank_vectors(CosineDistance, &vectors, query);
        let queries: Vec<_> = queries.into_par_iter().map(rank).collect();
        let recall = measure_recall(&namespace, CosineDistance, &queries, &None, |_| true);
        assert!(recall >= RECALL_MIN, "{layout:?}: recall {recall}");
    }
}

#[test]
fn recall_holds_for_nearly_equal_outliers() {
    assert_recall(create_layout(&[12_000], 128), &RESCALED_DISTRIBUTIONS);
    assert_recall(create_layout(&[20_000, 3000], 32), &RESCALED_DISTRIBUTIONS);
}

#[test]
fn recall_holds_for_a_rare_and_a_common_topic() {
    let distributions = [Distribution::EqualTopics, Distribution::Topics];
    assert_recall_of_data(create_layout(&[30_000], 384), &distributions, generate_mixed_data);
}

#[test]
fn recall_holds_for_a_rare_and_a_common_topic_in_several_segments() {
    use Distribution::*;
    let layout = create_layout(&[20_000, 6000, 100], 128);
    let distributions = [EqualTopics, LogNormalNorms, NearDuplicates];
    assert_recall_of_data(layout, &distributions, generate_mixed_data);
}
