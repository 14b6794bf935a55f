//! Exact distances, BM25 scores and reciprocal rank fusion.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use half::f16;
use half::slice::HalfFloatSliceExt;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use super::PARALLEL_ROWS_MIN;
use super::tokenizer::visit_tokens;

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

impl ScoredRow {
    /// Orders by ascending cost and then id.
    pub(super) fn compare_rank(&self, other: &Self) -> Ordering {
        self.cost.total_cmp(&other.cost).then(self.id.cmp(&other.id))
    }
}

/// Returns the best `top_k` rows, in order.
pub(super) fn select_top_rows(rows: &[ScoredRow], top_k: usize) -> Vec<ScoredRow> {
    let mut rows = rows.to_vec();
    if top_k < rows.len() {
        rows.select_nth_unstable_by(top_k, ScoredRow::compare_rank);
        rows.truncate(top_k);
    }
    rows.sort_unstable_by(ScoredRow::compare_rank);
    rows
}

/// Returns `1 - cos(query, stored)`, or 1 if either vector is zero.
pub fn compute_cosine_distance(query: &[f32], stored: &[f16]) -> f64 {
    Embedding::new(query.to_vec()).compute_distance(&Embedding::new(stored.to_f32_vec()))
}

/// A vector and its squared norm.
pub(super) struct Embedding {
    elements: Vec<f32>,
    squared_norm: f64,
}

impl Embedding {
    pub(super) fn new(elements: Vec<f32>) -> Self {
        Self { squared_norm: compute_dot_product(&elements, &elements), elements }
    }

    /// See [`compute_cosine_distance`].
    pub(super) fn compute_distance(&self, other: &Self) -> f64 {
        let norm = (self.squared_norm * other.squared_norm).sqrt();
        let product = compute_dot_product(&self.elements, &other.elements);
        if norm == 0.0 { 1.0 } else { (1.0 - product / norm).max(0.0) }
    }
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
    let mut hashes = Vec::with_capacity(text.len() / 4);
    visit_tokens(text, |token| hashes.push(XxHash3_64::oneshot(token.as_bytes())));
    hashes.sort_unstable();
    hashes
}

fn count_terms(sorted_hashes: &[u64]) -> impl Iterator<Item = (u64, f64)> {
    sorted_hashes.chunk_by(u64::eq).map(|repeats| (repeats[0], repeats.len() as f64))
}

/// What BM25 needs to know about a set of rows, for the terms of some queries.
#[derive(Clone, Debug, Default)]
pub(super) struct TextStatistics {
    row_count: f64,
    token_count: f64,
    document_frequencies: FxHashMap<u64, f64>,
}

impl TextStatistics {
    /// Counts the terms of `query_text` in `rows`, which are results of [`hash_tokens`].
    pub(super) fn count_rows(
        query_text: &str,
        rows: impl IndexedParallelIterator<Item = impl AsRef<[u64]>>,
    ) -> Self {
        let query_terms = FxHashSet::from_iter(hash_tokens(query_text));
        let parts = rows.with_min_len(PARALLEL_ROWS_MIN).fold(Self::default, |mut part, row| {
            part.row_count += 1.0;
            part.token_count += row.as_ref().len() as f64;
            for (term, _) in count_terms(row.as_ref()).filter(|term| query_terms.contains(&term.0))
            {
                *part.document_frequencies.entry(term).or_default() += 1.0;
            }
            part
        });
        parts.reduce(Self::default, |left, right| left.add_scaled(1.0, &right))
    }

    /// Adds the counts of `other`, multiplied by `factor`.
    pub(super) fn add_scaled(mut self, factor: f64, other: &Self) -> Self {
        self.row_count += factor * other.row_count;
        self.token_count += factor * other.token_count;
        for (&term, frequency) in &other.document_frequencies {
            *self.document_frequencies.entry(term).or_default() += factor * frequency;
        }
        self
    }
}

/// The BM25 function of one query.
pub(super) struct Bm25 {
    term_weights: FxHashMap<u64, f64>,
    mean_length: f64,
}

impl Bm25 {
    /// `statistics` covers all live rows and the terms of `query_text`.
    pub(super) fn new(query_text: &str, statistics: &TextStatistics) -> Self {
        let TextStatistics { row_count, token_count, document_frequencies } = statistics;
        let compute_weight = |(term, repeat_count): (u64, f64)| {
            let df = document_frequencies.get(&term).unwrap_or(&0.0);
            let idf = ((row_count - df + 0.5) / (df + 0.5)).ln_1p();
            (term, idf * repeat_count * (K3 + 1.0) / (repeat_count + K3))
        };
        let term_weights = count_terms(&hash_tokens(query_text)).map(compute_weight).collect();
        Self { term_weights, mean_length: token_count / row_count }
    }

    /// Returns the score of the row whose [`hash_tokens`] are `row`.
    pub(super) fn score_row(&self, row: &[u64]) -> f64 {
        let score_term = |(term, tf): (u64, f64)| {
            Some(self.score_term(*self.term_weights.get(&term)?, tf, row.len()))
        };
        count_terms(row).filter_map(score_term).sum()
    }

    fn score_term(&self, weight: f64, tf: f64, row_length: usize) -> f64 {
        let saturation = K1 * (1.0 - B + B * row_length as f64 / self.mean_length);
        weight * tf * (K1 + 1.0) / (tf + saturation)
    }
}

/// The BM25 functions of many queries, which share one lookup of each term.
#[derive(Default)]
pub(super) struct Bm25Batch {
    functions: Vec<Bm25>,
    /// The index of each function that has a term, and the term's weight in it.
    term_weights: FxHashMap<u64, Vec<(usize, f64)>>,
}

impl Bm25Batch {
    /// Returns the index of `function` in the result of [`Self::score_row`].
    pub(super) fn add_function(&mut self, function: Bm25) -> usize {
        let index = self.functions.len();
        for (&term, &weight) in &function.term_weights {
            self.term_weights.entry(term).or_default().push((index, weight));
        }
        self.functions.push(function);
        index
    }

    /// Returns [`Bm25::score_row`] of each function.
    pub(super) fn score_row(&self, row: &[u64]) -> Vec<f64> {
        let mut scores = vec![0.0; self.functions.len()];
        for (term, tf) in count_terms(row) {
            for &(index, weight) in self.term_weights.get(&term).into_iter().flatten() {
                scores[index] += self.functions[index].score_term(weight, tf, row.len());
            }
        }
        scores
    }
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
