//! Queries, and their expected results by linear scan.

use std::time::Duration;

use bytes::Bytes;
use coldtier_engine::NamespaceName;
use http::Request;
use serde_json::json;

use super::{GROUP_COUNT, IdentifiedRow, Row, Rows, WORDS, generate_vector};
use crate::random::Random;

/// More than any namespace has rows.
const SCAN_LIMIT: usize = 100;
const NEIGHBOR_COUNT: usize = 10;
const SCORE_TOLERANCE: f64 = 1e-4;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Query {
    Scan,
    Filter { group: u64 },
    Keyword { word: &'static str },
    Nearest { vector: [f32; 4] },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Read {
    pub(crate) query: Query,
    /// `None` for a strong read.
    pub(crate) max_staleness: Option<Duration>,
    pub(crate) min_snapshot_version: u64,
}

impl Read {
    /// Returns a strong read.
    pub(crate) fn new(query: Query) -> Self {
        Self { query, max_staleness: None, min_snapshot_version: 0 }
    }

    /// Returns a strong scan of namespace `name`, or of its restore point with `version`.
    pub(crate) fn encode_scan(name: &NamespaceName, version: Option<u64>) -> Request<Bytes> {
        let mut request = Self::new(Query::Scan).encode(name);
        if let Some(version) = version {
            let uri = format!("{}?as_of={version}", request.uri());
            *request.uri_mut() = uri.parse().expect("a version is a valid parameter");
        }
        request
    }

    pub(crate) fn encode(&self, name: &NamespaceName) -> Request<Bytes> {
        let mut body = match self.query {
            Query::Scan => json!({"rank_by": ["id", "asc"]}),
            Query::Filter { group } => {
                json!({"rank_by": ["id", "asc"], "filters": ["group", "Eq", group]})
            }
            Query::Keyword { word } => json!({"rank_by": ["text", "BM25", word]}),
            Query::Nearest { vector } => json!({"rank_by": ["vector", "ANN", vector]}),
        };
        body["top_k"] = self.query.get_limit().into();
        body["include_attributes"] = true.into();
        body["consistency"] = match self.max_staleness {
            Some(time) => json!({"level": "eventual", "max_staleness_seconds": time.as_secs()}),
            None => json!({"level": "strong"}),
        };
        if self.min_snapshot_version > 0 {
            body["consistency"]["min_snapshot_version"] = self.min_snapshot_version.into();
        }
        let request = Request::post(format!("/v2/namespaces/{name}/query"));
        request.body(body.to_string().into()).expect("a namespace name is a valid path segment")
    }
}

impl Query {
    pub(crate) fn generate(random: &Random) -> Self {
        match random.sample_range(0..4) {
            0 => Self::Scan,
            1 => Self::Filter { group: random.sample_range(0..GROUP_COUNT) },
            2 => Self::Keyword { word: random.choose_item(&WORDS) },
            _ => Self::Nearest { vector: generate_vector(random) },
        }
    }

    fn get_limit(&self) -> usize {
        if matches!(self, Self::Nearest { .. }) { NEIGHBOR_COUNT } else { SCAN_LIMIT }
    }

    /// Returns whether `result` is the exact answer on `rows`. Rows of equal score may be in any
    /// order. Namespaces are so small that a vector search has no reason to miss a neighbor.
    pub(crate) fn is_answered_by(&self, rows: &Rows, result: &[IdentifiedRow]) -> bool {
        let mut expected: Vec<(u64, f64)> = (rows.iter())
            .filter_map(|(&id, row)| Some((id, self.compute_score(rows, row)?)))
            .collect();
        let sign = if matches!(self, Self::Keyword { .. }) { -1.0 } else { 1.0 };
        expected.sort_by(|left, right| (sign * left.1).total_cmp(&(sign * right.1)));
        expected.truncate(self.get_limit());

        let is_close = |left: f64, right: f64| (left - right).abs() <= SCORE_TOLERANCE;
        let is_expected = |(index, (actual, &(id, score))): (usize, (&IdentifiedRow, _))| {
            let own_score = self.compute_score(rows, &actual.row);
            rows.get(&actual.id) == Some(&actual.row)
                && is_close(actual.score, score)
                && own_score.is_some_and(|own_score| is_close(own_score, score))
                && result[..index].iter().all(|earlier| earlier.id != actual.id)
                && (actual.id == id || matches!(self, Self::Keyword { .. }))
        };
        result.len() == expected.len() && result.iter().zip(&expected).enumerate().all(is_expected)
    }

    /// Returns `None` if `row` does not match.
    fn compute_score(&self, rows: &Rows, row: &Row) -> Option<f64> {
        match *self {
            Self::Scan => Some(0.0),
            Self::Filter { group } => (row.group == group).then_some(0.0),
            Self::Keyword { word } => compute_bm25(rows, row, word),
            Self::Nearest { vector } => {
                Some(vector.iter().zip(row.vector).map(|(a, b)| f64::from(a - b).powi(2)).sum())
            }
        }
    }
}

fn compute_bm25(rows: &Rows, row: &Row, word: &str) -> Option<f64> {
    const K1: f64 = 1.2;
    const B: f64 = 0.75;
    let count_matches = |row: &Row| row.text.split(' ').filter(|token| *token == word).count();
    let count_tokens = |row: &Row| row.text.split(' ').count() as f64;
    let frequency = Some(count_matches(row)).filter(|&count| count > 0)? as f64;
    let row_count = rows.len() as f64;
    let document_frequency = rows.values().filter(|row| count_matches(row) > 0).count() as f64;
    let mean_length = rows.values().map(count_tokens).sum::<f64>() / row_count;
    let idf = (1.0 + (row_count - document_frequency + 0.5) / (document_frequency + 0.5)).ln();
    let normalization = K1 * (1.0 - B + B * count_tokens(row) / mean_length);
    Some(idf * frequency * (K1 + 1.0) / (frequency + normalization))
}
