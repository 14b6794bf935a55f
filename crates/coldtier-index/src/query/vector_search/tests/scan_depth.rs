//! Neighbors in unrelated clusters of a segment whose codes exceed the scanned length.

use std::collections::BTreeSet;
use std::ops::Range;

use super::*;
use crate::query::vector_search::probe::get_batch_length_max;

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
    let divisor = length_ratio * get_batch_length_max() as f64 / index.get_clusters_length() as f64;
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

fn create_whole_scan<'a>(fixture: &Fixture, query: &'a [f32]) -> VectorSearch<'a> {
    VectorSearch { depth: SearchDepth::WHOLE_SCAN, ..fixture.create_search(query, 10) }
}

fn count_code_bytes(round: &Round, codes: &Range<u64>) -> u64 {
    let ranges = round.values().flatten().filter(|range| codes.contains(&range.start));
    ranges.map(|range| range.end - range.start).sum()
}

/// Returns the bytes of codes in each round of a search that reads all of them, and those of one batch.
fn measure_code_rounds() -> (Vec<u64>, u64) {
    let (vectors, queries) = generate_mixed_topics();
    let fixture = Fixture::build(CosineDistance, widen_vectors(&vectors));
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let (codes, batch_length) = (index.get_clusters_range(), index.get_clusters_length() / 4);
    run_with_divided_thresholds(get_batch_length_max().div_ceil(batch_length) as usize, || {
        let query = &widen_vectors(&queries)[0];
        let (_, rounds) = fixture.try_search(&create_whole_scan(&fixture, query), None);
        let lengths = Vec::from_iter(rounds.iter().map(|round| count_code_bytes(round, &codes)));
        assert_eq!(lengths.iter().sum::<u64>(), index.get_clusters_length(), "{lengths:?}");
        (lengths, batch_length)
    })
}

#[test]
fn no_round_reads_more_than_one_batch_of_codes() {
    let (lengths, batch_length) = measure_code_rounds();
    assert!(lengths.iter().all(|&length| length <= batch_length), "{lengths:?}");
}

/// A known issue: a namespace's share of the query memory is about one batch. Its uncached searches
/// therefore run in turn, each for a round per batch, and those that wait too long get a 429.
#[test]
#[should_panic(expected = "two searches exceed one batch")]
fn two_uncached_searches_fit_in_the_memory_of_one_batch() {
    let (lengths, batch_length) = measure_code_rounds();
    let length_max = lengths.iter().max().unwrap();
    assert!(2 * length_max <= batch_length, "two searches exceed one batch: {lengths:?}");
}

#[test]
fn joined_searches_hold_at_most_one_batch_of_codes() {
    let (vectors, queries) = generate_mixed_topics();
    let fixture = &Fixture::build(CosineDistance, widen_vectors(&vectors));
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    let (codes, batch_length) = (index.get_clusters_range(), index.get_clusters_length() / 4);
    for query_count in [1, 16] {
        let queries = &widen_vectors(&queries[..query_count]);
        let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
            let searches = Vec::from_iter(queries.iter().map(|q| create_whole_scan(fixture, q)));
            let run_search =
                |search| search_filtered_vectors(&fixture.snapshot, &reader, search, None, None);
            futures::future::try_join_all(Vec::from_iter(searches.iter().map(run_search)))
                .await
                .unwrap()
        });
        let divisor = get_batch_length_max().div_ceil(batch_length) as usize;
        let (_, rounds) = run_with_divided_thresholds(divisor, || {
            plan.run_synchronously(|_, range| {
                fixture.data[0].slice(range.start as usize..range.end as usize)
            })
        });
        let length = rounds.iter().map(|round| count_code_bytes(round, &codes)).max().unwrap();
        assert!(length <= batch_length, "{query_count} joined searches exceed one batch: {length}");
    }
}

/// A known issue: the distances differ by less than the error of a code, so the search scores almost every row.
#[test]
#[should_panic(expected = "the search reads most vectors")]
fn query_that_is_nearly_orthogonal_to_all_rows_reads_few_vectors() {
    let mut vectors = generate_anisotropic(1, ROW_COUNT);
    vectors.iter_mut().for_each(|vector| vector[0] /= 1000.0);
    let fixture = Fixture::build(CosineDistance, vectors);
    let reads_few_vectors = |query: &[f32]| {
        let (_, rounds) = fixture.try_search(&fixture.create_search(query, 10), None);
        let ranges = rounds.iter().flat_map(|round| round.values().flatten());
        let byte_count: u64 = ranges.map(|range| range.end - range.start).sum();
        byte_count < (ROW_COUNT * DIMENSION_COUNT * size_of::<f32>() / 2) as u64
    };
    assert!(reads_few_vectors(&fixture.vectors[0]));
    let query = Vec::from_iter((0..DIMENSION_COUNT).map(|index| f32::from(index == 0)));
    assert!(reads_few_vectors(&query), "the search reads most vectors");
}

/// The candidates of each pass are scattered over all pages of the rows.
#[test]
fn query_that_is_nearly_orthogonal_to_all_rows_takes_few_passes() {
    const PAGE_SIZE: u64 = 16 << 10;
    let mut random = SmallRng::seed_from_u64(0);
    let mut generate_element =
        |index| random.random_range(-1.0..1.0) * if index == 0 { 1e-7 } else { 1.0 };
    let vectors =
        Vec::from_iter((0..800_000).map(|_| Vec::from_iter((0..32).map(&mut generate_element))));
    let mut fixture = Fixture::build(CosineDistance, vectors);
    fixture.delete_rows(|row| row % 10 == 0);
    let query = Vec::from_iter((0..32).map(|index| f32::from(index == 0)));
    let [(expected, scan_count), (actual, page_count)] = [true, false].map(|is_exact| {
        let search = VectorSearch { is_exact, ..fixture.create_search(&query, 10) };
        let (neighbors, rounds) = fixture.try_search(&search, None);
        let count_pages = |round: &Round| {
            let pages = round
                .values()
                .flatten()
                .flat_map(|range| range.start / PAGE_SIZE..range.end.div_ceil(PAGE_SIZE));
            BTreeSet::from_iter(pages).len()
        };
        let ordinals = Vec::from_iter(neighbors.unwrap().iter().map(|neighbor| neighbor.ordinal));
        (ordinals, rounds.iter().map(count_pages).sum::<usize>())
    });
    assert!(
        page_count < 3 * scan_count,
        "the search reads {page_count} pages, a scan {scan_count}"
    );
    assert_eq!(actual, expected);
}

/// Asserts that no result has a copy of a rare row without that row. The copies follow `original_count` rows.
pub(super) fn assert_copies_are_ordered(
    fixture: &Fixture,
    original_count: usize,
    queries: &[Vec<f32>],
    length_ratio: f64,
) {
    let results = search_queries(fixture, queries, length_ratio);
    assert!(results.iter().flatten().any(|&row| row >= original_count));
    for rows in results {
        let mut originals = rows.iter().filter_map(|row| row.checked_sub(original_count));
        assert!(originals.all(|row| rows.contains(&row)), "a lower id is missing in {rows:?}");
    }
}

#[test]
fn copies_are_found_by_their_digests() {
    let (mut vectors, queries) = generate_mixed_topics();
    vectors.extend_from_within(..10 * QUERY_COUNT);
    let sizes = [ROW_COUNT, 10 * QUERY_COUNT];
    let fixture =
        Fixture::build_with(CosineDistance, ElementType::F32, FIRST_COLUMN, vectors, &sizes);
    assert_copies_are_ordered(&fixture, ROW_COUNT, &queries, 8.0);
}

/// The codes of uniform rows leave thousands of candidates, whose bounds a search narrows.
#[test]
fn excessive_candidates_keep_the_recall() {
    let fixture = Fixture::build(CosineDistance, generate_uniform(1, 200_000, 128));
    let queries = generate_uniform(2, 40, 128);
    let rank_rows =
        |query: &Vec<f32>| fixture.rank_rows(&fixture.create_search(query, 10), |_| true);
    let rankings = Vec::from_iter(queries.iter().map(|query| rank_rows(query)[..10].to_vec()));
    for length_ratio in [0.5, 8.0] {
        let results = rankings.iter().zip(search_queries(&fixture, &queries, length_ratio));
        let found_count: usize = results
            .map(|(expected, rows)| expected.iter().filter(|row| rows.contains(row)).count())
            .sum();
        assert!(
            found_count >= 380,
            "{found_count} of 400 neighbors at length ratio {length_ratio}"
        );
    }
}
