//! Exact distances, BM25 scores and reciprocal rank fusion.

use std::collections::BTreeMap;

use half::f16;
use half::slice::HalfFloatSliceExt;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::PARALLEL_ROWS_MIN;
use super::tokenizer::tokenize_code;

const K1: f64 = 1.2;
const B: f64 = 0.75;
const K3: f64 = 8.0;
const RANK_CONSTANT: f64 = 60.0;

/// A row and its sort key: a distance, or a negated score. Lower is better.
#[derive(Clone, Copy, Debug)]
pub(super) struct ScoredRow {
    pub id: u64,
    pub cost: f64,
}

/// Returns the best `top_k` rows, by ascending cost and then id.
pub(super) fn select_top_rows(rows: &[ScoredRow], top_k: usize) -> Vec<ScoredRow> {
    let compare = |a: &ScoredRow, b: &ScoredRow| a.cost.total_cmp(&b.cost).then(a.id.cmp(&b.id));
    let mut rows = rows.to_vec();
    if top_k < rows.len() {
        rows.select_nth_unstable_by(top_k, compare);
        rows.truncate(top_k);
    }
    rows.sort_unstable_by(compare);
    rows
}

/// Returns `1 - cos(query, stored)`, or 1 if either vector is zero.
pub fn compute_cosine_distance(query: &[f32], stored: &[f16]) -> f64 {
    let stored = stored.to_f32_vec();
    let norm = (compute_dot_product(query, query) * compute_dot_product(&stored, &stored)).sqrt();
    if norm == 0.0 { 1.0 } else { (1.0 - compute_dot_product(query, &stored) / norm).max(0.0) }
}

/// Independent partial sums let the compiler vectorize the loop, and bound the rounding error.
fn compute_dot_product(left: &[f32], right: &[f32]) -> f64 {
    const LANE_COUNT: usize = 16;
    let (left_chunks, left_rest) = left.as_chunks::<LANE_COUNT>();
    let (right_chunks, right_rest) = right.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..LANE_COUNT {
            sums[lane] += left[lane] * right[lane];
        }
    }
    let rest = left_rest.iter().zip(right_rest).map(|(left, right)| left * right);
    sums.into_iter().chain(rest).map(f64::from).sum()
}

/// Returns the sorted 64-bit hashes of the tokens of `text`, with repeats.
pub(super) fn hash_tokens(text: &str) -> Vec<u64> {
    let mut hashes: Vec<_> =
        tokenize_code(text).iter().map(|token| xxh3_64(token.as_bytes())).collect();
    hashes.sort_unstable();
    hashes
}

fn count_terms(sorted_hashes: &[u64]) -> impl Iterator<Item = (u64, f64)> {
    sorted_hashes.chunk_by(u64::eq).map(|repeats| (repeats[0], repeats.len() as f64))
}

/// Returns the BM25 score of each row, given the [`hash_tokens`] of all live rows.
pub(super) fn score_bm25(rows: &[&[u64]], query_text: &str) -> Vec<f64> {
    let query_hashes = hash_tokens(query_text);
    let query_terms: Vec<_> = count_terms(&query_hashes).collect();
    let term_indexes: FxHashMap<u64, usize> =
        query_terms.iter().enumerate().map(|(index, term)| (term.0, index)).collect();
    let find_terms = |row: &&[u64]| -> Vec<(usize, f64)> {
        count_terms(row).filter_map(|(hash, tf)| Some((*term_indexes.get(&hash)?, tf))).collect()
    };
    let matches: Vec<_> = rows.par_iter().with_min_len(PARALLEL_ROWS_MIN).map(find_terms).collect();

    let mut document_frequencies = vec![0.0; query_terms.len()];
    for (term_index, _) in matches.iter().flatten() {
        document_frequencies[*term_index] += 1.0;
    }
    let row_count = rows.len() as f64;
    let compute_weight = |(&(_, repeat_count), df): (&(u64, f64), f64)| {
        let idf = ((row_count - df + 0.5) / (df + 0.5)).ln_1p();
        idf * repeat_count * (K3 + 1.0) / (repeat_count + K3)
    };
    let weights: Vec<_> =
        query_terms.iter().zip(document_frequencies).map(compute_weight).collect();

    let mean_length = rows.iter().map(|row| row.len() as f64).sum::<f64>() / row_count;
    let score_row = |(row, terms): (&&[u64], &Vec<(usize, f64)>)| {
        let saturation = K1 * (1.0 - B + B * row.len() as f64 / mean_length);
        terms.iter().map(|&(term, tf)| weights[term] * tf * (K1 + 1.0) / (tf + saturation)).sum()
    };
    rows.iter().zip(&matches).map(score_row).collect()
}

/// Returns the fusion score of the row at zero-based `position` of a ranking.
pub(super) fn compute_reciprocal_rank(position: usize) -> f64 {
    1.0 / (RANK_CONSTANT + position as f64 + 1.0)
}

/// Fuses the best `depth` rows of each ranking; the result is in ascending id order.
pub(super) fn fuse_rankings(rankings: &[Vec<ScoredRow>], depth: usize) -> Vec<ScoredRow> {
    let mut costs = BTreeMap::<u64, f64>::new();
    for ranking in rankings {
        for (position, row) in select_top_rows(ranking, depth).iter().enumerate() {
            *costs.entry(row.id).or_default() -= compute_reciprocal_rank(position);
        }
    }
    costs.into_iter().map(|(id, cost)| ScoredRow { id, cost }).collect()
}
