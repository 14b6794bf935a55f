//! Recall against the naive reference.

use super::*;

const QUERY_COUNT: usize = 50;

/// Asserts the mean recall of `queries`, with the default and with small batches. `create_filter` returns the matching rows of a query.
pub(super) fn assert_recall<F: Fn(usize) -> bool>(
    label: &str,
    fixture: &Fixture,
    queries: &[Vec<f32>],
    top_k: usize,
    create_filter: impl Fn(&VectorSearch<'_>) -> Option<F>,
) {
    let (mut found_counts, mut expected_count) = ([0; 2], 0);
    let mut is_live = vec![true; fixture.vectors.len()];
    for (live, rows) in fixture.snapshot.segments.iter().zip(&fixture.rows) {
        live.deleted.iter().for_each(|ordinal| is_live[rows[ordinal as usize]] = false);
    }
    for query in queries {
        let search = fixture.create_search(query, top_k);
        let filter = create_filter(&search);
        let is_match = |row: usize| is_live[row] && filter.as_ref().is_none_or(|test| test(row));
        let matches = filter.as_ref().map(|_| fixture.select_rows(is_match));
        let mut expected = fixture.rank_rows(&search, is_match);
        expected.truncate(top_k);
        for (found_count, divisor) in found_counts.iter_mut().zip([1, BATCHED_DIVISOR]) {
            let search_rows = || fixture.search_rows(&search, matches.clone());
            let rows = run_with_divided_thresholds(divisor, search_rows);
            let is_valid = rows.len() >= expected.len() && rows.iter().all(|&row| is_match(row));
            assert!(is_valid, "{label}");
            *found_count += expected.iter().filter(|row| rows.contains(row)).count();
        }
        expected_count += expected.len();
    }
    let recalls = found_counts.map(|count| count as f64 / expected_count as f64);
    assert!(recalls.iter().all(|&recall| recall >= 0.95), "{label}, top_k {top_k}: {recalls:?}");
}

pub(super) fn assert_unfiltered_recall(
    label: &str,
    fixture: &Fixture,
    queries: &[Vec<f32>],
    top_k: usize,
) {
    assert_recall(label, fixture, queries, top_k, |_| None::<fn(usize) -> bool>);
}

pub(super) fn assert_recall_without_nearest_rows(
    fixture: &Fixture,
    queries: &[Vec<f32>],
    excluded_counts: &[usize],
) {
    for &excluded_count in excluded_counts {
        assert_recall(&format!("{excluded_count} excluded"), fixture, queries, 10, |search| {
            let ranked = fixture.rank_rows(search, |_| true);
            let farthest: RoaringBitmap =
                ranked[excluded_count..].iter().map(|&r| r as u32).collect();
            Some(move |row| farthest.contains(row as u32))
        });
    }
}

#[test]
fn recall_holds_for_any_distribution_and_top_k() {
    type Generator = fn(u64, usize) -> Vec<Vec<f32>>;
    let generators: [(&str, Generator); 5] = [
        ("overlapping topics", |seed, count| generate_topical(seed, count, 1.0)),
        ("separated topics", |seed, count| generate_topical(seed, count, 30.0)),
        ("no structure", |seed, count| generate_uniform(seed, count, 200)),
        ("three dimensions", |seed, count| generate_uniform(seed, count, 3)),
        ("far from the origin", |seed, count| {
            let mut vectors = generate_uniform(seed, count, 20);
            vectors.iter_mut().flatten().for_each(|value| *value += 10.0);
            vectors
        }),
    ];
    for (label, generate_vectors) in generators {
        for metric in [CosineDistance, EuclideanSquared] {
            let fixture = Fixture::build(metric, generate_vectors(1, 10_000));
            let queries = generate_vectors(2, QUERY_COUNT);
            for top_k in [1, 10, 1000] {
                assert_unfiltered_recall(
                    &format!("{label}, {metric:?}"),
                    &fixture,
                    &queries,
                    top_k,
                );
            }
        }
    }
}

#[test]
fn recall_holds_under_filters_and_deletions_in_any_column() {
    let queries = generate_topical(2, QUERY_COUNT, 1.0);
    for column in [FIRST_COLUMN, SECOND_COLUMN] {
        let vectors = generate_topical(1, 20_000, 1.0);
        let sizes = [16_000, 3600, 390, 10];
        let mut fixture =
            Fixture::build_with(CosineDistance, ElementType::F32, column, vectors, &sizes);
        assert_unfiltered_recall("unfiltered", &fixture, &queries, 10);
        for period in [9973, 997, 101, 11, 3] {
            let filter = |row| row % period == 0;
            assert_recall(&format!("one in {period}"), &fixture, &queries, 10, |_| Some(filter));
        }
        assert_recall("without the query's topic", &fixture, &queries, 10, |search| {
            let topic = fixture.rank_rows(search, |_| true)[0] % TOPIC_COUNT;
            Some(move |row| row % TOPIC_COUNT != topic)
        });
        fixture.delete_rows(|row| row % 7 != 0);
        assert_unfiltered_recall("mostly deleted", &fixture, &queries, 10);
    }
}

#[test]
fn recall_holds_when_the_filter_excludes_all_nearer_rows() {
    let fixture = Fixture::build(CosineDistance, generate_topical(1, 10_000, 1.0));
    let queries = generate_topical(2, QUERY_COUNT, 1.0);
    assert_recall_without_nearest_rows(&fixture, &queries, &[100, 5000, 9700]);
}

#[test]
fn outliers_do_not_lower_the_recall_of_other_rows() {
    let mut vectors = generate_topical(1, 10_000, 1.0);
    for (row, scale) in (0..10_000).step_by(250).zip([1e3, 1e8, 1e14, 1e38].iter().cycle()) {
        vectors[row].iter_mut().for_each(|value| *value *= scale);
    }
    let fixture = Fixture::build(EuclideanSquared, vectors);
    assert_unfiltered_recall("outliers", &fixture, &generate_topical(2, QUERY_COUNT, 1.0), 10);
    for row in [0, 250, 500, 750] {
        let search = fixture.create_search(&fixture.vectors[row], 1);
        assert_eq!(fixture.search_rows(&search, None), [row]);
    }
}

#[test]
fn recall_holds_in_a_column_of_several_partitions() {
    let fixture = Fixture::build(EuclideanSquared, generate_uniform(1, 140_000, 4));
    assert_unfiltered_recall("partitions", &fixture, &generate_uniform(2, 20, 4), 10);
}

#[test]
fn recall_holds_for_queries_outside_the_main_directions_of_the_rows() {
    let fixture = Fixture::build(CosineDistance, generate_anisotropic(1, 10_000));
    assert_unfiltered_recall("similar", &fixture, &generate_anisotropic(2, QUERY_COUNT), 10);
    assert_unfiltered_recall("isotropic", &fixture, &generate_uniform(2, QUERY_COUNT, 256), 10);
}

#[test]
fn recall_holds_when_isolated_clusters_are_dropped() {
    // Repeating the elements keeps the distances, and makes the codes exceed 12 MiB.
    let widen = |vectors: Vec<Vec<f32>>| vectors.iter().map(|vector| vector.repeat(384)).collect();
    let fixture = Fixture::build(EuclideanSquared, widen(generate_uniform(1, 20_000, 12)));
    let queries: Vec<_> = widen(generate_uniform(2, 20, 12));
    assert_unfiltered_recall("unfiltered", &fixture, &queries, 10);
    assert_recall("one in 5", &fixture, &queries, 10, |_| Some(|row| row % 5 == 0));
    for period in [60, 100, 400] {
        let filter = |row| row % period == 0;
        assert_recall(&format!("one in {period}"), &fixture, &queries, 10, |_| Some(filter));
    }
    assert_recall("few near matches and many far ones", &fixture, &queries, 10, |search| {
        let is_opposite = |&row: &usize| {
            let vector = &fixture.vectors[row];
            (0..4).all(|axis| vector[axis] * search.vector[axis] < 0.0)
        };
        let nearest = fixture.rank_rows(search, |_| true).into_iter().take(3);
        let matches = nearest.chain((0..20_000).filter(is_opposite));
        let matches: RoaringBitmap = matches.map(|row| row as u32).collect();
        Some(move |row| matches.contains(row as u32))
    });
}

#[test]
fn recall_holds_in_and_outside_the_main_directions() {
    // The last rows lie outside the main directions.
    let mut vectors = generate_anisotropic(1, 20_000);
    vectors.extend(generate_uniform(3, 20, 256));
    assert_recall_with_outliers(&Fixture::build(CosineDistance, vectors), 256);
}

/// The last 20 rows of `fixture` lie outside the directions of [`generate_anisotropic`].
pub(super) fn assert_recall_with_outliers(fixture: &Fixture, expected_bit_count: u32) {
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    assert_eq!(index.header.bit_count, expected_bit_count);
    let queries = generate_anisotropic(2, QUERY_COUNT);
    assert_unfiltered_recall("similar", fixture, &queries, 10);
    assert_recall("one in 50", fixture, &queries, 10, |_| Some(|row| row % 50 == 0));
    for row in fixture.vectors.len() - 20..fixture.vectors.len() {
        let search = fixture.create_search(&fixture.vectors[row], 1);
        assert_eq!(fixture.search_rows(&search, None), [row]);
    }
}

#[test]
fn recall_holds_in_a_large_segment_when_the_filter_excludes_all_nearer_rows() {
    let widen = |vectors: Vec<Vec<f32>>| vectors.iter().map(|vector| vector.repeat(384)).collect();
    let fixture = Fixture::build(EuclideanSquared, widen(generate_uniform(1, 20_000, 12)));
    let queries: Vec<_> = widen(generate_uniform(2, 20, 12));
    assert_recall_without_nearest_rows(&fixture, &queries, &[200, 1000]);
}

#[test]
fn few_near_matches_do_not_displace_the_far_ones() {
    let widen = |vectors: Vec<Vec<f32>>| vectors.iter().map(|vector| vector.repeat(384)).collect();
    let (vectors, queries) = (generate_uniform(1, 20_000, 12), generate_uniform(2, 20, 12));
    // The original vectors have the same ranking, which takes less time to compute.
    let reference = Fixture::build(EuclideanSquared, vectors.clone());
    let fixture = Fixture::build(EuclideanSquared, widen(vectors));
    let queries: Vec<_> = widen(queries);
    // One in `period` of the rows from `cutoff_rank` on matches.
    let cutoffs =
        [(200, 1), (1000, 1), (19_800, 1), (400, 10), (700, 10), (10_000, 10), (10_000, 100)];
    for (cutoff_rank, period) in cutoffs {
        let near_cases = [
            (10, 0, 1),
            (10, 1, 1),
            (10, 3, 1),
            (10, 3, cutoff_rank / 3),
            (10, 7, cutoff_rank / 7),
            (100, 30, 1),
        ];
        for (top_k, near_count, near_period) in near_cases {
            let label = format!("{near_count} near, one in {period} from rank {cutoff_rank}");
            assert_recall(&label, &fixture, &queries, top_k, |search| {
                let search = VectorSearch { vector: &search.vector[..12], ..*search };
                let ranked = reference.rank_rows(&search, |_| true);
                let near = ranked.iter().step_by(near_period).take(near_count);
                let matches = near.chain(ranked[cutoff_rank..].iter().step_by(period));
                let matches: RoaringBitmap = matches.map(|&row| row as u32).collect();
                Some(move |row| matches.contains(row as u32))
            });
        }
    }
}

#[test]
fn recall_holds_without_cluster_structure_at_production_size() {
    let fixture = Fixture::build(CosineDistance, generate_uniform(1, 50_000, 768));
    assert_unfiltered_recall("no structure", &fixture, &generate_uniform(2, 30, 768), 10);
}

#[test]
fn recall_holds_in_a_large_segment_without_cluster_structure() {
    let widen = |vectors: Vec<Vec<f32>>| vectors.iter().map(|vector| vector.repeat(12)).collect();
    let fixture = Fixture::build(CosineDistance, widen(generate_uniform(1, 20_000, 384)));
    let queries: Vec<_> = widen(generate_uniform(2, 20, 384));
    assert_unfiltered_recall("no structure", &fixture, &queries, 10);
}

/// Returns overlapping topics with enough dimensions and rows for routing.
pub(super) fn generate_routed_topics(seed: u64, count: usize) -> Vec<Vec<f32>> {
    let (topics, mut vectors) = (generate_uniform(0, 400, 512), generate_uniform(seed, count, 512));
    for (row, vector) in vectors.iter_mut().enumerate() {
        for (axis, value) in vector.iter_mut().enumerate() {
            *value = (*value + topics[row % 400][axis] + topics[row % 23][axis])
                / (axis as f32 + 16.0).sqrt();
        }
    }
    vectors
}

#[test]
fn recall_holds_for_short_queries_among_rows_of_unequal_norms() {
    let (mut vectors, mut random) = (generate_routed_topics(1, 24_000), SmallRng::seed_from_u64(0));
    for vector in &mut vectors {
        let factor = (0..4).map(|_| random.random_range(-0.3..0.3f32)).sum::<f32>().exp();
        vector.iter_mut().for_each(|value| *value *= factor);
    }
    let mut queries = generate_routed_topics(2, 20);
    queries.iter_mut().flatten().for_each(|value| *value *= 0.1);
    assert_recall_before_and_after_deletions(Fixture::build(EuclideanSquared, vectors), &queries);
}

#[test]
fn recall_holds_in_a_routed_segment_after_the_nearest_rows_are_deleted() {
    let fixture = Fixture::build(CosineDistance, generate_routed_topics(1, 24_000));
    assert_recall_before_and_after_deletions(fixture, &generate_routed_topics(2, 20));
}

#[test]
fn recall_holds_in_a_further_routed_column_for_any_top_k() {
    let (vectors, queries) = (generate_routed_topics(1, 24_000), generate_routed_topics(2, 20));
    let mut fixture = Fixture::build_with(
        CosineDistance,
        ElementType::F32,
        SECOND_COLUMN,
        vectors,
        &[23_000, 1000],
    );
    for top_k in [1, 10, 1000] {
        assert_unfiltered_recall("all rows", &fixture, &queries, top_k);
    }
    fixture.delete_rows(|row| row % 3 == 0);
    assert_unfiltered_recall("deletions", &fixture, &queries, 10);
}

fn assert_recall_before_and_after_deletions(mut fixture: Fixture, queries: &[Vec<f32>]) {
    let index = fixture.snapshot.segments[0].segment.get_vector_index(FIRST_COLUMN).unwrap();
    assert!(index.header.routing.is_some());
    assert_unfiltered_recall("all rows", &fixture, queries, 10);
    let mut deleted = RoaringBitmap::new();
    for query in queries {
        let ranked = fixture.rank_rows(&fixture.create_search(query, 10), |_| true);
        deleted.extend(ranked[..100].iter().map(|&row| row as u32));
    }
    fixture.delete_rows(|row| deleted.contains(row as u32));
    assert_unfiltered_recall("nearest rows deleted", &fixture, queries, 10);
}

#[test]
fn recall_holds_for_sparse_vectors() {
    let mut random = SmallRng::seed_from_u64(0);
    for noise in [0.0, 0.002] {
        let mut generate_vector = |_| {
            let mut vector = Vec::from_iter((0..512).map(|_| noise * random.random::<f32>()));
            for _ in 0..8 {
                let rank = random.random_range(1e-3..1.0f64).powi(-5) as usize;
                vector[rank % 512] = random.random_range(0.1..1.0);
            }
            vector
        };
        let [vectors, queries] =
            [24_000, 30].map(|count| Vec::from_iter((0..count).map(&mut generate_vector)));
        assert_unfiltered_recall("sparse", &Fixture::build(CosineDistance, vectors), &queries, 10);
    }
}
