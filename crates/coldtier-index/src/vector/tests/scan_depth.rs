//! Neighbors in unrelated clusters of a segment whose codes exceed the scanned length.

use std::ops::Range;

use super::*;
use crate::vector::depth::get_whole_scan_length_max;

const ROW_COUNT: usize = 20_000;
const DIMENSION_COUNT: usize = 256;
const COMMON_TOPIC_COUNT: usize = 101;
const QUERY_COUNT: usize = 100;

fn add_scaled(vector: &[f32], factor: f32, addend: &[f32]) -> Vec<f32> {
    vector.iter().zip(addend).map(|(x, y)| x + factor * y).collect()
}

/// Returns the rows that have the rare topic of a query. Their common topics differ.
fn list_rare_rows(query_index: usize) -> Range<usize> {
    10 * query_index..10 * (query_index + 1)
}

/// Returns rows of a common topic each, and queries that mix a common and a rare topic.
fn generate_mixed_topics() -> (Vec<Vec<f32>>, Vec<Vec<f32>>) {
    let common = generate_uniform(1, COMMON_TOPIC_COUNT, DIMENSION_COUNT);
    let rare = generate_uniform(2, QUERY_COUNT, DIMENSION_COUNT);
    let noise = generate_uniform(3, ROW_COUNT, DIMENSION_COUNT);
    let rows = common.iter().cycle().zip(&noise);
    let mut vectors = Vec::from_iter(rows.map(|(topic, noise)| add_scaled(topic, 0.4, noise)));
    for (query_index, topic) in rare.iter().enumerate() {
        list_rare_rows(query_index)
            .for_each(|row| vectors[row] = add_scaled(&vectors[row], 1.0, topic));
    }
    let queries = common.iter().zip(&rare).map(|(common, rare)| add_scaled(common, 1.6, rare));
    (vectors, queries.collect())
}

/// Keeps the distances, and makes the codes cost more than the requests of a probe.
fn widen_vectors(vectors: &[Vec<f32>]) -> Vec<Vec<f32>> {
    vectors.iter().map(|vector| vector.repeat(12)).collect()
}

/// Returns the rows of each query, when the first segment has `length_ratio` times the length of a whole scan.
fn search_queries(fixture: &Fixture, queries: &[Vec<f32>], length_ratio: f64) -> Vec<Vec<usize>> {
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let divisor =
        length_ratio * get_whole_scan_length_max() as f64 / index.get_clusters_length() as f64;
    let search_query =
        |query: &Vec<f32>| fixture.search_rows(&fixture.create_search(query, 10), None);
    run_with_divided_thresholds(divisor as usize, || queries.iter().map(search_query).collect())
}

fn assert_recall_of_mixed_topics(length_ratios: &[f64]) {
    let (vectors, queries) = generate_mixed_topics();
    let reference =
        Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, &[]);
    let fixture = Fixture::build(CosineDistance, widen_vectors(&reference.vectors));
    let rank_rows =
        |query: &Vec<f32>| reference.rank_rows(&reference.create_search(query, 10), |_| true);
    let rankings = Vec::from_iter(queries.iter().map(rank_rows));
    for &length_ratio in length_ratios {
        let results = search_queries(&fixture, &widen_vectors(&queries), length_ratio);
        let count_found = |(ranking, rows): (&Vec<usize>, Vec<usize>)| {
            ranking[..10].iter().filter(|row| rows.contains(row)).count()
        };
        let found_count: usize = rankings.iter().zip(results).map(count_found).sum();
        let recall = found_count as f64 / (10 * QUERY_COUNT) as f64;
        assert!(recall >= 0.9, "recall is below 0.9: {recall} at length ratio {length_ratio}");
    }
}

#[test]
fn scattered_neighbors_are_found_near_the_length_of_one_batch() {
    assert_recall_of_mixed_topics(&[1.0, 1.1, 1.5]);
}

#[test]
fn scattered_neighbors_are_found_in_a_segment_of_any_size() {
    assert_recall_of_mixed_topics(&[8.0]);
}

#[test]
fn no_round_reads_more_than_one_batch_of_codes() {
    let (vectors, queries) = generate_mixed_topics();
    let fixture = Fixture::build(CosineDistance, widen_vectors(&vectors));
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let (codes, batch_length) = (index.get_clusters_range(), index.get_clusters_length() / 4);
    run_with_divided_thresholds(
        get_whole_scan_length_max().div_ceil(batch_length) as usize,
        || {
            let query = &widen_vectors(&queries)[0];
            let (_, rounds) = fixture.try_search(&fixture.create_search(query, 10), None);
            let count_code_bytes = |round: &Round| -> u64 {
                let ranges = round.values().flatten().filter(|range| codes.contains(&range.start));
                ranges.map(|range| range.end - range.start).sum()
            };
            let lengths = Vec::from_iter(rounds.iter().map(count_code_bytes));
            assert_eq!(lengths.iter().sum::<u64>(), index.get_clusters_length(), "{lengths:?}");
            assert!(lengths.iter().all(|&length| length <= batch_length), "{lengths:?}");
        },
    );
}

/// Asserts that no result has a copy of a rare row, from a second segment, without that row.
fn assert_copies_are_ordered(version: FormatVersion, length_ratio: f64) {
    let (mut vectors, queries) = generate_mixed_topics();
    vectors.extend_from_within(..10 * QUERY_COUNT);
    let mut fixture =
        Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, &[]);
    for size in [ROW_COUNT, 10 * QUERY_COUNT] {
        fixture.add_segment(ElementType::F32, size, version);
    }
    for rows in search_queries(&fixture, &queries, length_ratio) {
        let mut originals = rows.iter().filter_map(|row| row.checked_sub(ROW_COUNT));
        assert!(originals.all(|row| rows.contains(&row)), "a lower id is missing in {rows:?}");
    }
}

#[test]
fn copies_are_found_by_their_digests_or_in_the_scanned_codes() {
    assert_copies_are_ordered(FormatVersion::V3, 8.0);
    assert_copies_are_ordered(FormatVersion::V2, 1.0);
}

#[test]
fn copies_are_found_beyond_the_scanned_codes_in_version_2() {
    assert_copies_are_ordered(FormatVersion::V2, 8.0);
}
