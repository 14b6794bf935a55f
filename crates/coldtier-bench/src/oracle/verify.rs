//! Compares a response with the exact answer.
//!
//! The server computes in `f32`, so rows whose exact scores differ by less than the tolerance
//! may appear in either order.

use rustc_hash::FxHashSet;

use super::scoring::{ScoredRow, compute_reciprocal_rank, fuse_rankings, select_top_rows};
use super::{Oracle, is_match};
use crate::model::{Query, Ranking, ResultRow};

/// Absolute for values below 1, such as distances, and relative above.
const SCORE_TOLERANCE: f64 = 2e-5;
/// Fusion scores of adjacent ranks differ by over 1e-6 up to rank 900.
const FUSION_TOLERANCE: f64 = 1e-7;

/// A way in which a response contradicts its snapshot.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and fields")]
pub enum Mismatch {
    #[error("response has {actual} rows, expected {expected}")]
    RowCount { actual: usize, expected: usize },
    #[error("row id={id} appears twice")]
    DuplicateRow { id: u64 },
    #[error("row id={id} is not live or does not match the query")]
    UnexpectedRow { id: u64 },
    #[error("row id={id} belongs in the top rows but is missing")]
    MissingRow { id: u64 },
    #[error("row id={id} has a path or text that differs from the stored one")]
    Attributes { id: u64 },
    #[error("row id={id} has $dist={actual}, expected {expected}")]
    Score { id: u64, actual: f64, expected: f64 },
    #[error("row id={id} has $dist={actual}, which no vector rank and its keyword rank add up to")]
    FusionScore { id: u64, actual: f64 },
    #[error("row id={id} is out of order")]
    Order { id: u64 },
}

impl Oracle {
    /// Checks `rows` as the response to `query` and returns its recall, from 0 to 1.
    ///
    /// Only the choice of nearest neighbors may be approximate. Keyword rankings, filters,
    /// distances, attributes and the row count must be exact.
    pub fn verify_response(&self, query: &Query, rows: &[ResultRow]) -> Result<f64, Mismatch> {
        self.verify_documents(query, rows)?;
        verify_order(query, rows)?;
        if let Ranking::Hybrid { vector, text } = &query.ranking {
            let rankings = [self.score_vector(query, vector), self.score_keyword(query, text)];
            return verify_fusion(&rankings, query.top_k, rows);
        }
        let candidates = self.score_rows(query);
        let expected = select_top_rows(&candidates, query.top_k);
        verify_row_count(rows, &expected)?;
        let costs = verify_scores(&candidates, rows)?;
        if !matches!(query.ranking, Ranking::Vector(_)) {
            self.verify_exact_rows(query, &expected, rows, &costs)?;
        }
        Ok(compute_recall(&expected, costs, SCORE_TOLERANCE))
    }

    fn verify_documents(&self, query: &Query, rows: &[ResultRow]) -> Result<(), Mismatch> {
        let mut seen_ids = FxHashSet::default();
        for ResultRow { id, path, text, .. } in rows {
            let id = *id;
            if !seen_ids.insert(id) {
                return Err(Mismatch::DuplicateRow { id });
            }
            let document = self.rows.get(&id).map(|row| &row.document);
            let document = document.filter(|document| is_match(query, document));
            let document = document.ok_or(Mismatch::UnexpectedRow { id })?;
            let expected = (!query.ids_only).then_some((&document.path, &document.text));
            if (path.as_ref(), text.as_ref()) != expected.unzip() {
                return Err(Mismatch::Attributes { id });
            }
        }
        Ok(())
    }

    /// An expected row may be absent only if rounding could rank every returned row before it.
    fn verify_exact_rows(
        &self,
        query: &Query,
        expected: &[ScoredRow],
        rows: &[ResultRow],
        costs: &[f64],
    ) -> Result<(), Mismatch> {
        let returned_ids: FxHashSet<_> = rows.iter().map(|row| row.id).collect();
        for missing in expected.iter().filter(|row| !returned_ids.contains(&row.id)) {
            let is_ranked_after = |(row, &cost): (&ResultRow, &f64)| {
                let is_exact_tie = query.ranking == Ranking::Id
                    || self.rows[&row.id].token_hashes == self.rows[&missing.id].token_hashes;
                (is_exact_tie && row.id > missing.id)
                    || (cost > missing.cost && !is_close(cost, missing.cost))
            };
            if rows.iter().zip(costs).any(is_ranked_after) {
                return Err(Mismatch::MissingRow { id: missing.id });
            }
        }
        Ok(())
    }
}

fn is_close(left: f64, right: f64) -> bool {
    (left - right).abs() <= SCORE_TOLERANCE * right.abs().max(1.0)
}

fn find_cost(candidates: &[ScoredRow], id: u64) -> Option<f64> {
    candidates.binary_search_by_key(&id, |row| row.id).ok().map(|index| candidates[index].cost)
}

fn verify_row_count(rows: &[ResultRow], expected: &[ScoredRow]) -> Result<(), Mismatch> {
    if rows.len() == expected.len() {
        return Ok(());
    }
    Err(Mismatch::RowCount { actual: rows.len(), expected: expected.len() })
}

fn verify_order(query: &Query, rows: &[ResultRow]) -> Result<(), Mismatch> {
    let sign = if matches!(query.ranking, Ranking::Vector(_)) { 1.0 } else { -1.0 };
    let get_key = |row: &ResultRow| (sign * row.score, row.id);
    match rows.windows(2).find(|pair| get_key(&pair[0]) > get_key(&pair[1])) {
        Some(pair) => Err(Mismatch::Order { id: pair[1].id }),
        None => Ok(()),
    }
}

/// Returns the exact cost of each row.
fn verify_scores(candidates: &[ScoredRow], rows: &[ResultRow]) -> Result<Vec<f64>, Mismatch> {
    let verify_row = |&ResultRow { id, score, .. }: &ResultRow| {
        let cost = find_cost(candidates, id).ok_or(Mismatch::UnexpectedRow { id })?;
        if !is_close(score, cost.abs()) {
            return Err(Mismatch::Score { id, actual: score, expected: cost.abs() });
        }
        Ok(cost)
    };
    rows.iter().map(verify_row).collect()
}

/// Each score must be the sum of the term for the row's exact keyword rank and of the term for
/// any vector rank, or none.
fn verify_fusion(
    rankings: &[Vec<ScoredRow>; 2],
    top_k: usize,
    rows: &[ResultRow],
) -> Result<f64, Mismatch> {
    let fused = fuse_rankings(rankings, top_k);
    let expected = select_top_rows(&fused, top_k);
    verify_row_count(rows, &expected)?;
    let keyword_rows = select_top_rows(&rankings[1], top_k + 1);
    for &ResultRow { id, score, .. } in rows {
        let keyword_terms = get_fusion_terms(&keyword_rows, top_k, find_cost(&rankings[1], id));
        let mut vector_terms = (0..top_k).map(compute_reciprocal_rank).chain([0.0]);
        let is_sum = |vector_term: f64| {
            keyword_terms.iter().any(|term| (score - vector_term - term).abs() < FUSION_TOLERANCE)
        };
        if !vector_terms.any(is_sum) {
            return Err(Mismatch::FusionScore { id, actual: score });
        }
    }
    let costs = rows.iter().filter_map(|row| find_cost(&fused, row.id));
    Ok(compute_recall(&expected, costs, 0.0))
}

/// Returns the fusion terms that a row of the given cost may have: several if it is tied.
fn get_fusion_terms(top_rows: &[ScoredRow], top_k: usize, cost: Option<f64>) -> Vec<f64> {
    let is_tied = |row: &ScoredRow| cost.is_some_and(|cost| is_close(cost, row.cost));
    let positions = top_rows.iter().enumerate().filter(|(_, row)| is_tied(row));
    let get_term = |(index, _)| if index < top_k { compute_reciprocal_rank(index) } else { 0.0 };
    let terms: Vec<_> = positions.map(get_term).collect();
    if terms.is_empty() { vec![0.0] } else { terms }
}

/// A returned row counts if it is as good as the last expected row.
fn compute_recall(
    expected: &[ScoredRow],
    costs: impl IntoIterator<Item = f64>,
    tolerance: f64,
) -> f64 {
    let Some(last) = expected.last() else { return 1.0 };
    let cost_limit = last.cost + tolerance * last.cost.abs().max(1.0);
    costs.into_iter().filter(|&cost| cost <= cost_limit).count() as f64 / expected.len() as f64
}
