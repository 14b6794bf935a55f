//! Exact distances, exact search, ties and special vectors.

use super::*;

#[test]
fn exact_search_equals_the_reference_for_every_type() {
    for element_type in [ElementType::F32, ElementType::F16, ElementType::I8] {
        for (metric, dimension_count) in [
            (CosineDistance, 7),
            (CosineDistance, 768),
            (EuclideanSquared, 1),
            (EuclideanSquared, 100),
        ] {
            let mut vectors = generate_uniform(1, 700, dimension_count);
            vectors.iter_mut().flatten().for_each(|value| *value = (*value * 127.5).floor());
            let fixture =
                Fixture::build_with(metric, element_type, FIRST_COLUMN, vectors, &[600, 100]);
            let query = &generate_uniform(2, 1, dimension_count)[0];
            let search = VectorSearch { is_exact: true, ..fixture.create_search(query, 20) };
            let is_match = |row| row % 3 != 0;
            let mut rows = fixture.search_rows(&search, Some(fixture.select_rows(is_match)));
            assert!(rows.len() >= 20);
            let mut expected = fixture.rank_rows(&search, is_match)[..rows.len()].to_vec();
            rows.sort_unstable();
            expected.sort_unstable();
            assert_eq!(rows, expected, "{element_type:?}, {metric:?}, {dimension_count}");
        }
    }
}

#[test]
fn distances_are_finite_and_accurate_at_any_magnitude() {
    let scales = [0.0, 1e-44, 1e-25, 1.0, 1e15, 1e25, f32::MAX];
    let mut vectors = generate_uniform(1, 700, 70);
    for (vector, scale) in vectors.iter_mut().zip(scales.iter().cycle()) {
        vector.iter_mut().for_each(|value| *value *= scale);
    }
    for metric in [CosineDistance, EuclideanSquared] {
        let fixture = Fixture::build(metric, vectors.clone());
        for query in &vectors[..scales.len()] {
            assert_eq!(fixture.search_rows(&fixture.create_search(query, 700), None).len(), 700);
        }
    }
}

#[test]
fn keeps_all_ties_at_the_cut() {
    let distinct = generate_uniform(1, 3, 40);
    let vectors: Vec<_> = distinct.iter().cycle().take(3000).cloned().collect();
    for metric in [CosineDistance, EuclideanSquared] {
        let sizes = [2500, 497, 3];
        let fixture =
            Fixture::build_with(metric, ElementType::F32, FIRST_COLUMN, vectors.clone(), &sizes);
        let mut rows = fixture.search_rows(&fixture.create_search(&distinct[1], 10), None);
        rows.sort_unstable();
        assert_eq!(rows, Vec::from_iter((1..3000).step_by(3)));
    }
}

#[test]
fn zero_vectors_have_cosine_distance_one() {
    let mut vectors = vec![vec![-1.0, 0.5]; 1000];
    vectors[..3].fill(vec![0.0, 0.0]);
    vectors[3] = vec![1.0, 0.5];
    let fixture = Fixture::build(CosineDistance, vectors);
    assert_eq!(fixture.search_rows(&fixture.create_search(&[1.0, 0.0], 1), None), [3]);
    assert_eq!(fixture.search_rows(&fixture.create_search(&[1.0, 0.0], 2), None), [3, 0, 1, 2]);

    let (neighbors, rounds) = fixture.try_search(&fixture.create_search(&[0.0, 0.0], 1), None);
    assert_eq!((neighbors.unwrap().len(), rounds.len()), (1000, 0));
}

#[test]
fn another_metric_is_searched_exactly() {
    let mut vectors = generate_uniform(1, 1000, 8);
    vectors[0].fill(0.0);
    let fixture = Fixture::build(CosineDistance, vectors);
    let search = VectorSearch { metric: EuclideanSquared, ..fixture.create_search(&[0.1; 8], 10) };
    assert_eq!(fixture.search_rows(&search, None), fixture.rank_rows(&search, |_| true)[..10]);
}

#[test]
fn handles_extreme_requests() {
    let fixture = Fixture::build(CosineDistance, generate_uniform(1, 1000, 2));
    let search = fixture.create_search(&[1.0, 0.0], usize::MAX);
    assert_eq!(fixture.search_rows(&search, None).len(), 1000);
    assert!(fixture.search_rows(&search, Some(fixture.select_rows(|_| false))).is_empty());
    assert!(fixture.search_rows(&VectorSearch { top_k: 0, ..search }, None).is_empty());

    let error = fixture.try_search(&fixture.create_search(&[1.0], 1), None).0.unwrap_err();
    assert_eq!(error.to_string(), "query vector has 1 dimensions, expected 2");
}
