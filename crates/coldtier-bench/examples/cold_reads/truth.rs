//! The exact distance of each query's last neighbor.

use coldtier_bench::corpus::Source;
use coldtier_bench::model::{Query, Ranking};
use half::slice::HalfFloatSliceExt;
use rayon::prelude::*;

fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    let mut sums = [0.0; 64];
    for (left, right) in left.as_chunks::<64>().0.iter().zip(right.as_chunks::<64>().0) {
        (0..64).for_each(|lane| sums[lane] += left[lane] * right[lane]);
    }
    for width in [32, 16, 8, 4] {
        (0..width).for_each(|lane| sums[lane] += sums[lane + width]);
    }
    sums[..4].iter().sum()
}

/// Returns the sorted distances of the neighbors of each vector query.
pub(crate) fn compute_distances(source: &dyn Source, queries: &[&Query]) -> Vec<Vec<f32>> {
    let create_lists = || vec![Vec::new(); queries.len()];
    let insert = |list: &mut Vec<f32>, distance: f32, count: usize| {
        if list.len() < count || distance < list[count - 1] {
            list.insert(list.partition_point(|&other| other < distance), distance);
            list.truncate(count);
        }
    };
    let compute_norm = |query: &&Query| match &query.ranking {
        Ranking::Vector(vector) => compute_dot_product(vector, vector).sqrt(),
        _ => 1.0,
    };
    let query_norms = Vec::from_iter(queries.iter().map(compute_norm));
    let add_row = |mut lists: Vec<Vec<f32>>, row| {
        let document = source.generate_document(row, 0);
        let stored = document.vector.to_f32_vec();
        let norm = compute_dot_product(&stored, &stored).sqrt();
        for ((query, list), query_norm) in queries.iter().zip(&mut lists).zip(&query_norms) {
            if let Ranking::Vector(vector) = &query.ranking
                && query.filter.as_ref().is_none_or(|filter| filter.matches_document(&document))
            {
                insert(
                    list,
                    1.0 - compute_dot_product(vector, &stored) / norm / query_norm,
                    query.top_k,
                );
            }
        }
        lists
    };
    (0..source.get_row_count())
        .into_par_iter()
        .with_min_len(4096)
        .fold(create_lists, add_row)
        .reduce(create_lists, |mut lists, others| {
            for ((list, other), query) in lists.iter_mut().zip(others).zip(queries) {
                other.into_iter().for_each(|distance| insert(list, distance, query.top_k));
            }
            lists
        })
}
