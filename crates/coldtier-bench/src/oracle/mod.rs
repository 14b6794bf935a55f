//! A brute-force model of one namespace. It shares no code with the index.
//!
//! Apply the acknowledged writes in `snapshot_version` order, and call [`Oracle::verify_response`]
//! for each response when the oracle is at that response's version.

mod scoring;
mod streaming;
mod tokenizer;
mod verify;

use std::collections::BTreeMap;

use rayon::prelude::*;

pub use self::scoring::compute_cosine_distance;
use self::scoring::{Bm25, ScoredRow, TextStatistics, fuse_rankings, hash_tokens, select_top_rows};
pub use self::tokenizer::tokenize_code;
pub use self::verify::Mismatch;
use crate::model::{Document, Query, Ranking, ResultRow, Write};

/// The live documents of a namespace. A row of 768 dimensions takes about 3 KB.
#[derive(Clone, Debug, Default)]
pub struct Oracle {
    rows: BTreeMap<u64, Row>,
    /// Covers the live rows that [`Self::from_stream`] has not retained.
    omitted_statistics: TextStatistics,
}

#[derive(Clone, Debug)]
struct Row {
    document: Document,
    token_hashes: Vec<u64>,
}

impl Oracle {
    /// Creates a namespace that holds `documents`.
    pub fn new(documents: Vec<Document>) -> Self {
        let mut oracle = Self::default();
        oracle.apply_write(Write { upserts: documents, ..Write::default() });
        oracle
    }

    /// Applies one write.
    pub fn apply_write(&mut self, write: Write) {
        if let Some(filter) = &write.delete_filter {
            self.rows.retain(|_, row| !filter.matches_document(&row.document));
        }
        for id in &write.deleted_ids {
            self.rows.remove(id);
        }
        self.rows.par_extend(write.upserts.into_par_iter().map(|document| {
            (document.id, Row { token_hashes: hash_tokens(&document.text), document })
        }));
    }

    /// Returns the live documents in ascending id order.
    pub fn get_documents(&self) -> impl ExactSizeIterator<Item = &Document> {
        self.rows.values().map(|row| &row.document)
    }

    /// Returns the live document with `id`.
    pub fn get_document(&self, id: u64) -> Option<&Document> {
        self.rows.get(&id).map(|row| &row.document)
    }

    /// Returns the exact answer to `query`.
    pub fn execute_query(&self, query: &Query) -> Vec<ResultRow> {
        let top_rows = select_top_rows(&self.score_rows(query), query.top_k);
        let build_row = |row: &ScoredRow| {
            let attributes = (!query.ids_only).then(|| &self.rows[&row.id].document);
            ResultRow {
                id: row.id,
                score: row.cost.abs(),
                path: attributes.map(|document| document.path.clone()),
                text: attributes.map(|document| document.text.clone()),
            }
        };
        top_rows.iter().map(build_row).collect()
    }

    /// Returns every row that the query may return, in ascending id order.
    fn score_rows(&self, query: &Query) -> Vec<ScoredRow> {
        match &query.ranking {
            Ranking::Id => self.score_matches(query, |_| 0.0),
            Ranking::Vector(vector) => self.score_vector(query, vector),
            Ranking::Keyword(text) => self.score_keyword(query, text),
            Ranking::Hybrid { vector, text } => fuse_rankings(
                &[self.score_vector(query, vector), self.score_keyword(query, text)],
                query.top_k,
            ),
        }
    }

    fn score_vector(&self, query: &Query, vector: &[f32]) -> Vec<ScoredRow> {
        self.score_matches(query, |row| compute_cosine_distance(vector, &row.document.vector))
    }

    fn score_matches(
        &self,
        query: &Query,
        compute_cost: impl Fn(&Row) -> f64 + Sync,
    ) -> Vec<ScoredRow> {
        let matches: Vec<_> =
            self.rows.values().filter(|row| is_match(query, &row.document)).collect();
        let score_row = |row: &Row| ScoredRow { id: row.document.id, cost: compute_cost(row) };
        matches.into_par_iter().with_min_len(PARALLEL_ROWS_MIN).map(score_row).collect()
    }

    fn score_keyword(&self, query: &Query, text: &str) -> Vec<ScoredRow> {
        let scorer =
            Bm25::new(text, &self.count_terms(text).add_scaled(1.0, &self.omitted_statistics));
        let mut rows = self.score_matches(query, |row| -scorer.score_row(&row.token_hashes));
        rows.retain(|row| row.cost < 0.0);
        rows
    }

    fn count_terms(&self, text: &str) -> TextStatistics {
        let token_lists: Vec<_> = self.rows.values().map(|row| &row.token_hashes).collect();
        TextStatistics::count_rows(text, token_lists.into_par_iter())
    }
}

/// The minimum row count of a parallel task.
const PARALLEL_ROWS_MIN: usize = 4096;

fn is_match(query: &Query, document: &Document) -> bool {
    query.filter.as_ref().is_none_or(|filter| filter.matches_document(document))
}
