//! Recall in columns whose directory is outside the root, and whose variance is concentrated in few axes.

use super::*;
use crate::vector::VectorIndex;
use crate::vector::space::{add_scaled, normalize_vector};

const DIMENSION_COUNT: usize = 512;
const ROW_COUNT: usize = 80_000;
const QUERY_COUNT: usize = 40;

/// With this divisor of the thresholds, the directory of 20,000 rows is outside the root, and all codes
/// fit one batch.
const DIVISOR: usize = 16;

/// Returns unit vectors whose variance is concentrated like that of embeddings.
fn generate_concentrated(seed: u64, count: usize) -> Vec<Vec<f32>> {
    let mut vectors = generate_uniform(seed, count, DIMENSION_COUNT);
    for vector in &mut vectors {
        vector.iter_mut().zip(12u16..).for_each(|(value, axis)| *value /= f32::from(axis));
        normalize_vector(CosineDistance, vector);
    }
    vectors
}

fn generate_isotropic(seed: u64, count: usize) -> Vec<Vec<f32>> {
    let mut vectors = generate_uniform(seed, count, DIMENSION_COUNT);
    vectors.iter_mut().for_each(|vector| _ = normalize_vector(CosineDistance, vector));
    vectors
}

/// Returns sums of noise and of a subject, which about ten rows share.
fn generate_embeddings(seed: u64, count: usize) -> Vec<Vec<f32>> {
    let subjects = generate_concentrated(0, ROW_COUNT / 10);
    let mut vectors = generate_concentrated(seed, count);
    for (vector, subject) in vectors.iter_mut().zip(subjects.iter().cycle()) {
        add_scaled(vector, 1.0, subject);
        normalize_vector(CosineDistance, vector);
    }
    vectors
}

/// Returns unit vectors in the first sixth of the dimensions if `is_inner`, and otherwise in the rest.
fn generate_parts(seed: u64, count: usize, is_inner: bool) -> Vec<Vec<f32>> {
    let mut vectors = generate_uniform(seed, count, DIMENSION_COUNT);
    for vector in &mut vectors {
        let (inner, outer) = vector.split_at_mut(DIMENSION_COUNT / 6);
        inner.iter_mut().zip(5u16..).for_each(|(x, axis)| *x *= f32::from(axis).powf(-0.25));
        if is_inner { outer } else { inner }.fill(0.0);
        normalize_vector(CosineDistance, vector);
    }
    vectors
}

fn build_large(metric: DistanceMetric, vectors: Vec<Vec<f32>>, sizes: &[usize]) -> Fixture {
    let build = || Fixture::build_with(metric, ElementType::F32, FIRST_COLUMN, vectors, sizes);
    let fixture = run_with_divided_thresholds(DIVISOR, build);
    assert!(!get_index(&fixture).header.is_directory_in_root);
    fixture
}

fn get_index(fixture: &Fixture) -> &VectorIndex {
    fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap()
}

/// Asserts the recall among the rows for which `is_match` is true, with a filter unless that is all rows.
fn assert_recall(
    label: &str,
    fixture: &Fixture,
    (queries, top_k): (&[Vec<f32>], usize),
    is_match: impl Fn(usize) -> bool + Sync,
) {
    let matches = (!(0..ROW_COUNT).all(&is_match)).then(|| fixture.select_rows(&is_match));
    let count_found = |query: &Vec<f32>| {
        let search = fixture.create_search(query, top_k);
        let rows = fixture.search_rows(&search, matches.clone());
        assert!(rows.iter().all(|&row| is_match(row)), "{label}");
        fixture.rank_rows(&search, &is_match)[..top_k].iter().filter(|r| rows.contains(r)).count()
    };
    let count: usize =
        run_with_divided_thresholds(DIVISOR, || queries.iter().map(count_found).sum());
    let recall = count as f64 / (queries.len() * top_k) as f64;
    assert!(recall >= 0.95, "{label}, top_k {top_k}: {recall}");
}

/// The means of searches in one segment.
#[derive(Debug, Default)]
struct Reads {
    row_blocks: f64,
    rounds: f64,
}

fn measure_reads(fixture: &Fixture, queries: &[Vec<f32>]) -> Reads {
    let (index, share) = (get_index(fixture), (queries.len() as f64).recip());
    let mut reads = Reads::default();
    for query in queries {
        let search = || fixture.try_search(&fixture.create_search(query, 10), None).1;
        let rounds = run_with_divided_thresholds(DIVISOR, search);
        reads.rounds += share * rounds.len() as f64;
        let ranges = rounds.iter().flat_map(Round::values).flatten();
        reads.row_blocks += share * ranges.filter(|r| r.start < index.data_offset).count() as f64;
    }
    reads
}

#[test]
fn ordinary_query_takes_three_rounds_and_isotropic_one_has_recall() {
    let fixture = build_large(CosineDistance, generate_embeddings(1, ROW_COUNT), &[ROW_COUNT]);
    let reads = measure_reads(&fixture, &generate_embeddings(2, QUERY_COUNT));
    assert!(reads.rounds < 3.05, "{reads:?}");
    assert_recall("isotropic", &fixture, (&generate_isotropic(2, QUERY_COUNT), 10), |_| true);
}

#[test]
fn recall_holds_for_each_metric_and_filter() {
    let queries = generate_embeddings(2, QUERY_COUNT);
    for metric in [CosineDistance, EuclideanSquared] {
        let mut vectors = generate_embeddings(1, ROW_COUNT);
        for (vector, index) in vectors.iter_mut().zip((0..7u8).cycle()) {
            vector.iter_mut().for_each(|value| *value *= 0.85 + 0.05 * f32::from(index));
        }
        let fixture = build_large(metric, vectors, &[ROW_COUNT]);
        for top_k in [10, 100] {
            assert_recall("subjects", &fixture, (&queries, top_k), |_| true);
        }
        assert_recall("noise", &fixture, (&generate_concentrated(3, QUERY_COUNT), 10), |_| true);
        assert_recall("filter", &fixture, (&queries, 10), |row| row % 3 == 0);
        let other_subjects = |row| row % (ROW_COUNT / 10) >= QUERY_COUNT;
        assert_recall("other subjects", &fixture, (&queries, 10), other_subjects);
    }
}

#[test]
fn recall_holds_for_two_units() {
    let fixture =
        build_large(CosineDistance, generate_embeddings(1, 2 * ROW_COUNT), &[ROW_COUNT; 2]);
    for queries in [generate_embeddings(2, QUERY_COUNT), generate_isotropic(2, QUERY_COUNT)] {
        let assert_recall = || fixture.assert_shared_recall("units", (&queries, 10), None);
        run_with_divided_thresholds(DIVISOR, assert_recall);
    }
}

/// The topics are isotropic, so the axes omit most of them. At the least weight, their rows are about as near
/// as the nearest others. The last topic has thousands of rows within the error of a code.
#[test]
fn recall_holds_for_topics_outside_the_axes() {
    let (mut vectors, topics) = (generate_embeddings(1, ROW_COUNT), generate_isotropic(4, 161));
    let weights = [0.14, 0.18, 0.25, 0.5];
    for (index, vector) in vectors.iter_mut().step_by(37).take(160 * 12).enumerate() {
        add_scaled(vector, weights[index % 160 / 40], &topics[index % 160]);
    }
    vectors[1..].iter_mut().step_by(37).for_each(|vector| add_scaled(vector, 0.12, &topics[160]));
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT]);
    for (topics, weight) in topics.chunks(40).zip(weights) {
        assert_recall(&format!("weight {weight}"), &fixture, (topics, 10), |_| true);
    }
    let mut queries = generate_isotropic(5, 40);
    queries.iter_mut().for_each(|query| add_scaled(query, 2.0, &topics[160]));
    assert_recall("frequent topic", &fixture, (&queries, 10), |_| true);
    for weight in [0.3, 0.5, 1.0] {
        let mut queries = generate_embeddings(2, 40);
        queries.iter_mut().zip(&topics[120..]).for_each(|(q, topic)| add_scaled(q, weight, topic));
        assert_recall(&format!("with a subject, {weight}"), &fixture, (&queries, 10), |_| true);
    }
}

/// The group fills many clusters, and no code orders its rows.
#[test]
fn large_group_of_similar_rows_adds_few_candidates() {
    let mut vectors = generate_embeddings(1, ROW_COUNT);
    let group = &generate_concentrated(6, 1)[0];
    vectors.iter_mut().step_by(8).for_each(|vector| add_scaled(vector, 8.0, group));
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT]);
    let mut queries = generate_concentrated(7, 20);
    queries.iter_mut().for_each(|query| add_scaled(query, 0.6, group));
    let reads = measure_reads(&fixture, &queries);
    assert!(reads.row_blocks < 200.0, "{reads:?}");
    assert_recall("group", &fixture, (&queries, 10), |_| true);
}

/// Most of a row is in a sixth of the dimensions. Its topic is isotropic, so the axes omit about as much of a
/// query as of a row, and what they omit decides its neighbors.
#[test]
fn recall_holds_if_every_row_has_a_rare_topic_outside_the_axes() {
    let topics = generate_isotropic(4, ROW_COUNT / 10);
    let generate_rows = |seed, count, get_weight: &dyn Fn(usize) -> f32| {
        let mut vectors = generate_uniform(seed, count, DIMENSION_COUNT);
        for (vector, index) in vectors.iter_mut().zip((0..topics.len()).cycle()) {
            vector[DIMENSION_COUNT / 6..].fill(0.0);
            vector.iter_mut().zip(5u16..).for_each(|(x, axis)| *x *= f32::from(axis).powf(-0.25));
            normalize_vector(CosineDistance, vector);
            add_scaled(vector, get_weight(index), &topics[index]);
        }
        vectors
    };
    let vectors = generate_rows(1, ROW_COUNT, &|index| [0.62, 0.31, 0.41, 0.52, 0.78][index % 5]);
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT]);
    for weight in [0.62, 0.8] {
        let queries = generate_rows(2, 5 * QUERY_COUNT, &|_| weight).into_iter().step_by(5);
        let queries = Vec::from_iter(queries);
        assert_recall(&format!("weight {weight}"), &fixture, (&queries, 10), |_| true);
    }
}

/// Rows lie in a sixth of the dimensions, and have noise in the others, where a twentieth have more. A query is a
/// topic in those, which 60 rows have about as strongly as the noisiest rows do by chance.
#[test]
fn recall_holds_for_weak_topics_beside_noisy_rows() {
    let (weights, topics) = ([0.07, 0.08, 0.09], generate_parts(3, 3 * QUERY_COUNT, false));
    let (mut vectors, noise) =
        (generate_parts(1, ROW_COUNT, true), generate_parts(2, ROW_COUNT, false));
    for (index, (vector, noise)) in vectors.iter_mut().zip(&noise).enumerate() {
        let noise_weight =
            if index % 20 == 0 { 0.25 + (index % 920) as f32 / 2000.0 } else { 0.15 };
        add_scaled(vector, noise_weight, noise);
    }
    for (index, vector) in vectors[1..].iter_mut().step_by(10).take(60 * topics.len()).enumerate() {
        let topic_index = index % topics.len();
        add_scaled(vector, weights[topic_index / QUERY_COUNT], &topics[topic_index]);
    }
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT]);
    for (queries, weight) in topics.chunks(QUERY_COUNT).zip(weights) {
        assert_recall(&format!("weight {weight}"), &fixture, (queries, 10), |_| true);
    }
}

/// The rows of a topic differ in their distances by a fraction of a code's error, and all others are far.
#[test]
fn recall_holds_for_a_group_that_no_estimate_orders() {
    let (sizes, topics) = ([20, 30, 60, 120], generate_parts(3, 4 * QUERY_COUNT, false));
    let mut vectors = generate_parts(1, ROW_COUNT, true);
    for (vector, noise) in vectors.iter_mut().zip(generate_parts(2, ROW_COUNT, false)) {
        add_scaled(vector, 0.15, &noise);
    }
    let members = topics.iter().zip(0..).flat_map(|(t, i)| vec![t; sizes[i / QUERY_COUNT]]);
    vectors.iter_mut().step_by(7).zip(members).for_each(|(row, t)| add_scaled(row, 0.35, t));
    let fixture = build_large(CosineDistance, vectors.clone(), &[ROW_COUNT]);
    for (queries, size) in topics.chunks(QUERY_COUNT).zip(sizes) {
        assert_recall(&format!("{size} rows"), &fixture, (queries, 10), |_| true);
    }
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT / 2; 2]);
    let assert_recall = || fixture.assert_shared_recall("units", (&topics, 10), None);
    run_with_divided_thresholds(DIVISOR, assert_recall);
}

/// Each topic has one of `sizes` rows, of which `nearer_count` are nearer than the others.
#[derive(Clone, Copy, Debug)]
struct GroupLayout {
    seed: u64,
    sizes: [usize; 3],
    nearer_count: usize,
    /// Whether the rows of a topic are in all parts of the column, instead of one.
    is_spread: bool,
}

impl GroupLayout {
    const DEFAULT: Self = Self { seed: 0, sizes: [24, 34, 64], nearer_count: 4, is_spread: false };

    fn generate_rows_and_topics(self) -> [Vec<Vec<f32>>; 2] {
        let Self { seed, sizes, nearer_count, is_spread } = self;
        let topics = generate_parts(seed + 3, 3 * QUERY_COUNT, false);
        let mut vectors = generate_parts(seed + 1, ROW_COUNT, true);
        for (vector, noise) in vectors.iter_mut().zip(generate_parts(seed + 2, ROW_COUNT, false)) {
            add_scaled(vector, 0.15, &noise);
        }
        let members = topics.iter().zip(0..).flat_map(|(topic, index)| {
            let get_weight = move |rank| if rank < nearer_count { 0.6 } else { 0.35 };
            (0..sizes[index / QUERY_COUNT]).map(move |rank| (topic, get_weight(rank)))
        });
        let stride = if is_spread { 30_557 } else { 7 };
        for (index, (topic, weight)) in members.enumerate() {
            add_scaled(&mut vectors[index * stride % ROW_COUNT], weight, topic);
        }
        [vectors, topics]
    }
}

#[test]
fn recall_of_units_holds_for_a_group_behind_nearer_rows() {
    let [vectors, topics] = GroupLayout::DEFAULT.generate_rows_and_topics();
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT / 2; 2]);
    let assert_recall = || fixture.assert_shared_recall("units", (&topics, 10), None);
    run_with_divided_thresholds(DIVISOR, assert_recall);
}

#[test]
fn recall_holds_for_a_group_behind_nearer_rows() {
    let [vectors, topics] = GroupLayout::DEFAULT.generate_rows_and_topics();
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT]);
    for (queries, size) in topics.chunks(QUERY_COUNT).zip(GroupLayout::DEFAULT.sizes) {
        assert_recall(&format!("{size} rows"), &fixture, (queries, 10), |_| true);
    }
}

/// No unit has as many rows of a group as there are neighbors.
#[test]
fn recall_holds_for_a_group_that_is_spread_over_many_units() {
    let layout = GroupLayout { seed: 30, sizes: [18, 60, 150], nearer_count: 7, is_spread: true };
    let [vectors, topics] = layout.generate_rows_and_topics();
    let sizes = [&[24_000][..], &[7000; 8]].concat();
    run_with_divided_thresholds(DIVISOR, || {
        let fixture =
            Fixture::build_with(EuclideanSquared, ElementType::F32, FIRST_COLUMN, vectors, &sizes);
        let queries = (&topics[QUERY_COUNT..2 * QUERY_COUNT], 10);
        fixture.assert_shared_recall("all rows", queries, None);
        fixture.assert_shared_recall("filter", queries, Some(&|row| row % 11 != 0));
    });
}

/// All rows of the small segments are scored, and they outnumber the group.
#[test]
fn recall_holds_for_a_group_beside_small_segments() {
    let layout = GroupLayout { seed: 40, sizes: [16, 30, 300], nearer_count: 4, is_spread: true };
    let [vectors, topics] = layout.generate_rows_and_topics();
    let fixture = build_large(CosineDistance, vectors, &[ROW_COUNT - 100, 25, 25, 25, 25]);
    let queries = (&topics[QUERY_COUNT..2 * QUERY_COUNT], 10);
    assert_recall("one search", &fixture, queries, |_| true);
    run_with_divided_thresholds(DIVISOR, || fixture.assert_shared_recall("units", queries, None));
}
