//! Neighbors that share a feature with the query, but not the one by which they were clustered.

use super::recall::{assert_recall, assert_recall_without_nearest_rows, assert_unfiltered_recall};
use super::*;
use crate::fixture_file::read_fixtures;
use crate::vector::space::{add_scaled, normalize_vector};

const DIMENSION_COUNT: usize = 384;
const QUERY_COUNT: usize = 60;

fn generate_directions(seed: u64, count: usize) -> Vec<Vec<f32>> {
    normalize_vectors(generate_uniform(seed, count, DIMENSION_COUNT))
}

fn normalize_vectors(mut vectors: Vec<Vec<f32>>) -> Vec<Vec<f32>> {
    for vector in &mut vectors {
        normalize_vector(CosineDistance, vector);
    }
    vectors
}

/// Returns sums of `noise` and, for each of `factors`, one of that number of directions with that weight.
fn generate_sums(seed: u64, count: usize, factors: &[(usize, f32)], noise: f32) -> Vec<Vec<f32>> {
    let (mut vectors, mut random) =
        (generate_directions(seed, count), SmallRng::seed_from_u64(seed));
    vectors.iter_mut().flatten().for_each(|value| *value *= noise);
    for (&(value_count, weight), factor_seed) in factors.iter().zip(100..) {
        let values = generate_directions(factor_seed, value_count);
        for vector in &mut vectors {
            add_scaled(vector, weight, &values[random.random_range(0..value_count)]);
        }
    }
    normalize_vectors(vectors)
}

/// Returns vectors without topics, whose variance falls with the axis like that of embeddings.
fn generate_majority(count: usize) -> Vec<Vec<f32>> {
    let mut vectors = generate_uniform(3, count, DIMENSION_COUNT);
    for vector in &mut vectors {
        vector.iter_mut().zip(5u16..).for_each(|(value, axis)| *value /= f32::from(axis).sqrt());
    }
    normalize_vectors(vectors)
}

/// Checks both metrics, and under the cosine distance also deletions and filters.
fn assert_recall_with_masks(vectors: Vec<Vec<f32>>, queries: &[Vec<f32>]) {
    let euclidean = Fixture::build(EuclideanSquared, vectors.clone());
    assert_unfiltered_recall("Euclidean", &euclidean, queries, 10);
    let mut fixture = Fixture::build(CosineDistance, vectors);
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    assert!(index.header.routing.is_some());
    assert_unfiltered_recall("cosine", &fixture, queries, 10);
    assert_recall("one in 3", &fixture, queries, 10, |_| Some(|row| row % 3 == 0));
    assert_recall_without_nearest_rows(&fixture, &queries[..20], &[5]);
    fixture.delete_rows(|row| row % 3 == 0);
    assert_unfiltered_recall("deletions", &fixture, queries, 10);
}

#[test]
fn recall_holds_for_a_topic_across_many_main_topics() {
    let generate =
        |seed, count, weight| generate_sums(seed, count, &[(800, weight), (100, 0.6)], 0.4);
    assert_recall_with_masks(generate(1, 32_000, 1.0), &generate(2, QUERY_COUNT, 0.0));
}

#[test]
fn recall_holds_for_a_rare_topic_with_an_unrelated_main_topic() {
    // The query has no noise, so it matches the rare topic's rows better than those match each other.
    for noise in [0.4, 0.8] {
        let vectors = generate_sums(1, 32_000, &[(500, 1.0), (3200, 0.6)], noise);
        let queries = generate_sums(2, QUERY_COUNT, &[(500, 0.5), (3200, 1.0)], 0.0);
        assert_recall_with_masks(vectors, &queries);
    }
}

#[test]
fn recall_holds_if_only_a_few_rows_of_each_cluster_have_a_rare_topic() {
    let generate =
        |seed, count, weight| generate_sums(seed, count, &[(500, 1.0), (120, weight)], 0.4);
    let others = generate_sums(3, 31_000, &[(500, 1.0)], 0.72);
    let fixture = Fixture::build(CosineDistance, [others, generate(1, 1200, 0.6)].concat());
    assert_unfiltered_recall("scattered", &fixture, &generate(2, QUERY_COUNT, 2.0), 10);
}

#[test]
fn recall_holds_for_a_minority_without_its_dominant_factor() {
    let generate = |seed, count, weight| {
        generate_sums(seed, count, &[(40, weight), (25, 0.8), (25, 0.6)], 0.4)
    };
    let vectors = [generate_majority(100_000), generate(1, 20_000, 1.0)].concat();
    assert_recall_with_masks(vectors, &generate(2, QUERY_COUNT, 0.0));
}

#[test]
fn recall_holds_for_a_noisy_minority_without_its_dominant_factor() {
    let rows = generate_sums(1, 20_000, &[(40, 1.0), (25, 0.8), (25, 0.6)], 1.15);
    let fixture = Fixture::build(CosineDistance, [generate_majority(50_000), rows].concat());
    let queries = generate_sums(2, QUERY_COUNT, &[(40, 0.0), (25, 0.8), (25, 0.6)], 0.0);
    assert_unfiltered_recall("noisy", &fixture, &queries, 10);
}

#[test]
fn minority_of_few_dimensions_is_found_without_reading_the_majority() {
    let axes = generate_directions(100, 10);
    let generate = |seed, count| {
        let combine_axes = |weights: Vec<f32>| {
            let mut vector = vec![0.0; DIMENSION_COUNT];
            weights.iter().zip(&axes).for_each(|(&w, axis)| add_scaled(&mut vector, w, axis));
            vector
        };
        normalize_vectors(generate_uniform(seed, count, 10).into_iter().map(combine_axes).collect())
    };
    let vectors = [generate_majority(90_000), generate(1, 8000)].concat();
    let (fixture, queries) = (Fixture::build(CosineDistance, vectors), generate(2, QUERY_COUNT));
    assert_unfiltered_recall("minority", &fixture, &queries, 10);
    assert!(compute_read_share(&fixture, &queries) < 0.2);
}

#[test]
fn query_near_its_neighbors_skips_the_clusters_with_a_bound() {
    let generate = |seed, count| generate_sums(seed, count, &[(500, 1.0), (3200, 0.6)], 0.4);
    let fixture = Fixture::build(CosineDistance, generate(1, 32_000));
    let queries = generate(2, QUERY_COUNT);
    assert_unfiltered_recall("rows", &fixture, &queries, 10);
    assert!(compute_read_share(&fixture, &queries) < 0.1);
    assert!(!fixture.snapshot.segments[0].segment.gains_routing(FormatVersion::LATEST));
}

/// The budget of a cold query is 1.5 MB at 50,000 standard rows, whose codes have 6.5 MB.
const READ_SHARE_MAX: f64 = 1.5 / 6.5;

/// A known issue: in rows from templates, every cluster has a bound that admits a neighbor.
#[test]
#[should_panic(expected = "a search reads a share of")]
fn search_of_templated_rows_is_within_the_byte_budget() {
    let generate = |seed, count, weight| {
        generate_sums(seed, count, &[(40, weight), (25, 0.8), (25, 0.6)], 0.4)
    };
    let fixture = Fixture::build(CosineDistance, generate(1, 32_000, 1.0));
    assert!(
        fixture.snapshot.segments[0]
            .segment
            .get_vector_index(FIRST_COLUMN)
            .unwrap()
            .header
            .routing
            .is_some()
    );
    let share = compute_read_share(&fixture, &generate(2, QUERY_COUNT, 0.0));
    assert!(share <= READ_SHARE_MAX, "a search reads a share of {share} of the codes");
}

/// Returns the mean share of the clusters' bytes that the first round of a search reads.
fn compute_read_share(fixture: &Fixture, queries: &[Vec<f32>]) -> f64 {
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let sum_lengths = |query: &Vec<f32>| -> u64 {
        let rounds = fixture.try_search(&fixture.create_search(query, 10), None).1;
        rounds[0].values().flatten().map(|range| range.end - range.start).sum()
    };
    let length = queries.iter().map(sum_lengths).sum::<u64>() / queries.len() as u64;
    length as f64 / index.get_clusters_length() as f64
}

#[test]
fn segment_without_bounds_excludes_no_cosine_and_is_outdated() {
    let is_earlier =
        |(segment, _): &(Segment, _)| segment.get_format_version() == FormatVersion::V4;
    let (segment, data) = read_fixtures("routed").find(is_earlier).unwrap();
    let index = segment.get_vector_index(FIRST_COLUMN).unwrap();
    let range = index.get_directory_range().unwrap();
    let routing = index.open_routing(&data[range.start as usize..range.end as usize]).unwrap();
    assert_eq!(routing.get_cosine_bounds(0), [1.0; 16]);
    let versions = [FormatVersion::V3, FormatVersion::V4, FormatVersion::V5];
    assert_eq!(versions.map(|version| segment.gains_routing(version)), [false, true, true]);
}
