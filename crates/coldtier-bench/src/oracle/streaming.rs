//! An oracle for a namespace that exceeds memory, which retains only the rows that given queries need.

use half::slice::HalfFloatSliceExt;
use rayon::prelude::*;

use super::scoring::{Bm25, Bm25Batch, Embedding, ScoredRow, TextStatistics, hash_tokens};
use super::{Oracle, PARALLEL_ROWS_MIN, is_match};
use crate::corpus::Source;
use crate::model::{Document, Query, Ranking};
use crate::progress::create_progress_bar;

/// The rows that a ranking retains beyond `top_k`. Writes change the BM25 statistics, which reorders
/// rows with similar scores. If this is too few, a missing row can go undetected.
const SPARE_ROW_COUNT: usize = 100;

/// One ranking of a query. A hybrid query has two.
enum Scorer {
    Id,
    Vector(Embedding),
    /// An index into the [`Bm25Batch`].
    Keyword(usize),
}

/// The row indexes that a part of the source contributes.
struct Selection {
    required: Vec<usize>,
    /// For each ranking, its best other rows, in order.
    best: Vec<Vec<(ScoredRow, usize)>>,
}

impl Oracle {
    /// Creates an oracle that is valid only for `queries`, in two passes over `source`.
    ///
    /// `is_required` gets a row's index and document. It must accept every row that a write
    /// changes or that a response contains.
    pub fn from_stream(
        source: &dyn Source,
        queries: &[&Query],
        is_required: impl Fn(usize, &Document) -> bool + Sync,
    ) -> Self {
        let texts: Vec<_> = queries.iter().filter_map(|query| get_text(query)).collect();
        let (has_text, all_text) = (!texts.is_empty(), texts.join(" "));
        let counted_rows = 0..if has_text { source.get_row_count() } else { 0 };
        let step_count = (counted_rows.len() + source.get_row_count()) as u64;
        let progress = create_progress_bar("rows of the oracle", step_count);
        let count_row = |row_index: usize| {
            if row_index.is_multiple_of(PARALLEL_ROWS_MIN) {
                progress.inc(PARALLEL_ROWS_MIN as u64);
            }
        };
        let hash_row = |row_index| {
            count_row(row_index);
            hash_tokens(&source.generate_document(row_index, 0).text)
        };
        let statistics =
            TextStatistics::count_rows(&all_text, counted_rows.into_par_iter().map(hash_row));

        let (rankings, keyword_functions) = list_rankings(queries, &statistics);
        let create_selection =
            || Selection { required: Vec::new(), best: vec![Vec::new(); rankings.len()] };
        let add_row = |mut selection: Selection, row_index| {
            count_row(row_index);
            let document = source.generate_document(row_index, 0);
            if is_required(row_index, &document) {
                selection.required.push(row_index);
            } else {
                let tokens = if has_text { hash_tokens(&document.text) } else { Vec::new() };
                let keyword_scores = keyword_functions.score_row(&tokens);
                selection.rank_row(&rankings, row_index, &document, &keyword_scores);
            }
            selection
        };
        let rows = (0..source.get_row_count()).into_par_iter().with_min_len(PARALLEL_ROWS_MIN);
        let Selection { required: mut row_indexes, best } = rows
            .fold(create_selection, add_row)
            .reduce(create_selection, |left, right| left.merge_selection(right, &rankings));

        row_indexes.extend(best.iter().flatten().map(|(_, row_index)| row_index));
        let documents = row_indexes.par_iter().map(|&index| source.generate_document(index, 0));
        let mut oracle = Self::new(documents.collect());
        oracle.omitted_statistics = statistics.add_scaled(-1.0, &oracle.count_terms(&all_text));
        oracle
    }
}

impl Selection {
    fn rank_row(
        &mut self,
        rankings: &[(&Query, Scorer)],
        row_index: usize,
        document: &Document,
        keyword_scores: &[f64],
    ) {
        let embedding = Embedding::new(document.vector.to_f32_vec());
        for ((query, scorer), best) in rankings.iter().zip(&mut self.best) {
            if is_match(query, document) {
                let cost = match scorer {
                    Scorer::Id => 0.0,
                    Scorer::Vector(vector) => vector.compute_distance(&embedding),
                    Scorer::Keyword(index) => -keyword_scores[*index],
                };
                insert_ranked(best, query, (ScoredRow { id: document.id, cost }, row_index));
            }
        }
    }

    fn merge_selection(mut self, other: Self, rankings: &[(&Query, Scorer)]) -> Self {
        self.required.extend(other.required);
        for ((best, entries), (query, _)) in self.best.iter_mut().zip(other.best).zip(rankings) {
            entries.into_iter().for_each(|entry| insert_ranked(best, query, entry));
        }
        self
    }
}

fn insert_ranked(best: &mut Vec<(ScoredRow, usize)>, query: &Query, entry: (ScoredRow, usize)) {
    let count_max = query.top_k + SPARE_ROW_COUNT;
    let is_better = |other: &(ScoredRow, usize)| other.0.compare_rank(&entry.0).is_lt();
    if !best.get(count_max - 1).is_some_and(is_better) {
        best.insert(best.partition_point(is_better), entry);
        best.truncate(count_max);
    }
}

fn list_rankings<'a>(
    queries: &[&'a Query],
    statistics: &TextStatistics,
) -> (Vec<(&'a Query, Scorer)>, Bm25Batch) {
    let (mut rankings, mut keyword_functions) = (Vec::new(), Bm25Batch::default());
    for &query in queries {
        match &query.ranking {
            Ranking::Id => rankings.push((query, Scorer::Id)),
            Ranking::Vector(vector) | Ranking::Hybrid { vector, .. } => {
                rankings.push((query, Scorer::Vector(Embedding::new(vector.clone()))));
            }
            Ranking::Keyword(_) => {}
        }
        if let Some(text) = get_text(query) {
            let index = keyword_functions.add_function(Bm25::new(text, statistics));
            rankings.push((query, Scorer::Keyword(index)));
        }
    }
    (rankings, keyword_functions)
}

fn get_text(query: &Query) -> Option<&str> {
    match &query.ranking {
        Ranking::Keyword(text) | Ranking::Hybrid { text, .. } => Some(text),
        Ranking::Id | Ranking::Vector(_) => None,
    }
}
