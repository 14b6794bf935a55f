//! BM25 weights from the statistics of the live rows of all units.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;

use super::inputs::count_matches;
use super::max_score::SegmentSearch;
use super::missed_words::{Frequencies, MissedWords};
use super::score_bounds::ScoreUnit;
use super::weighted_sum::{Clause, LengthNorms, Source, WeightedSum};
use crate::model::{FullTextOptions, Result, TextQuery};
use crate::query::context::{AttributeRef, Context};
use crate::query::filter::read_prefix_rows;
use crate::query::hits::request_id_ranks_up_to;
use crate::query::query_tokens::{QueryTokens, find_prefix};
use crate::query::row_set::RowSet;
use crate::query::statistics::{OperandStatistics, RowSamples};
use crate::segment::{ColumnValues, FieldTotals, LiveSegment, Postings, SuspendedCursor, Term};
use crate::text::{Revision, Tokenizer};

/// A query of one token reads id columns up to this size, in case that many rows tie. The limit
/// falls with the square of the token count, since only near-duplicates tie on many tokens.
const ID_COLUMN_SIZE_MAX: u64 = 4 << 20;

/// A row is expected to have at most one query token among this many of its own.
const TOKENS_PER_MATCH: u64 = 4;

/// A unit sends no samples if the result's rows times the tokens exceed this.
const SAMPLED_VALUE_COUNT_MAX: usize = 8192;

/// What a BM25 query reads from one segment.
struct SegmentTerms {
    terms: Vec<Option<Term>>,
    /// The result of [`MissedWords::read_frequencies`].
    missed: BTreeMap<usize, Frequencies>,
    lengths: ColumnValues,
    live_totals: FieldTotals,
}

/// The postings of a BM25 operand in a unit.
pub(super) struct TermInputs<'a> {
    name: &'a str,
    options: &'a FullTextOptions,
    /// For each distinct token, its count in the query.
    query_frequencies: Vec<u32>,
    /// For each segment, the postings of each distinct token.
    postings: Vec<Vec<Option<Postings>>>,
    lengths: Arc<[ColumnValues]>,
    prefix_rows: Option<Vec<RowSet>>,
}

impl<'a> TermInputs<'a> {
    /// Takes one round. Only a stemmed prefix and [`MissedWords`] may take further ones.
    pub(super) async fn read(
        context: Context<'_>,
        attribute: AttributeRef<'a>,
        query: &TextQuery,
    ) -> Result<(Self, OperandStatistics)> {
        let options = attribute.get_text_options()?;
        let QueryTokens { mut exact, prefix } = QueryTokens::new(&Tokenizer::new(options), query);
        exact.sort_unstable();
        let (tokens, query_frequencies): (Vec<_>, Vec<_>) =
            exact.chunk_by(|a, b| a == b).map(|run| (run[0].as_str(), run.len() as u32)).unzip();
        request_id_ranks(context, attribute, tokens.len())?;
        let clause_size =
            size_of::<Clause>() + context.snapshot.segments.len() * size_of::<Source>();
        let prefix_size = if prefix.is_some() { context.count_stored_rows() / 8 } else { 0 };
        context.reserve_layout_memory(tokens.len() * clause_size + prefix_size).await?;
        let missed = Revision::find(options).and_then(|r| MissedWords::find(r, query, &tokens));
        let segments = context
            .join_segments(|live| read_segment(context, live, attribute, &tokens, missed.as_ref()));
        let prefix_rows = async {
            let Some((prefix, _)) = find_prefix(&Tokenizer::new(options), query) else {
                return Ok(None);
            };
            read_prefix_rows(context, attribute, prefix).boxed().await.map(Some)
        };
        let (segments, prefix_rows) = futures::try_join!(segments, prefix_rows)?;

        let mut statistics =
            OperandStatistics { match_counts: vec![0; tokens.len()], ..Default::default() };
        let lengths = segments.iter().map(|segment| segment.lengths.clone()).collect();
        let lengths = context.memory.columns.lengths.get_or_insert(attribute.name, lengths);
        let mut postings = Vec::with_capacity(segments.len());
        for (segment, live) in segments.into_iter().zip(&context.snapshot.segments) {
            postings.push(segment.count_postings(live, attribute, &mut statistics)?);
        }
        statistics.match_counts.extend(prefix_rows.as_deref().map(count_matches));
        let name = attribute.name;
        Ok((Self { name, options, query_frequencies, postings, lengths, prefix_rows }, statistics))
    }

    /// Returns a clause for each distinct token, weighted by the `statistics` of all units.
    pub(super) fn create_sum(
        mut self,
        context: Context<'_>,
        statistics: &OperandStatistics,
    ) -> WeightedSum {
        let parameters = Parameters::new(self.get_parameters(), statistics);
        let norms =
            context.memory.columns.norms.get_or_insert(self.name, self.create_norms(&parameters));
        let postings = std::mem::take(&mut self.postings);
        let mut clauses = self.create_clauses(postings, &norms, &parameters, statistics);
        let prefix = self.prefix_rows.zip(statistics.match_counts.last());
        clauses.extend(prefix.map(|(rows, &row_count)| Clause::from_matches(rows, row_count)));
        WeightedSum { min_score: statistics.min_score, ..WeightedSum::new(clauses) }
    }

    /// Returns the seeds of a search for `count` rows with the `statistics` of this unit alone.
    pub(super) fn sample_rows(
        &self,
        context: Context<'_>,
        statistics: &OperandStatistics,
        count: usize,
    ) -> Result<Option<RowSamples>> {
        let row_length = 1 + self.query_frequencies.len();
        if count.saturating_mul(row_length) > SAMPLED_VALUE_COUNT_MAX {
            return Ok(None);
        }
        let parameters = Parameters::new(self.get_parameters(), statistics);
        let norms = self.create_norms(&parameters).into();
        let sum = WeightedSum::new(self.create_clauses(
            self.postings.clone(),
            &norms,
            &parameters,
            statistics,
        ));
        let segments = context.snapshot.segments.iter().enumerate();
        let largest = segments.max_by_key(|(_, live)| live.segment.get_row_count());
        let (Some(unit), Some((segment_index, live))) = (ScoreUnit::find(&sum), largest) else {
            return Ok(None);
        };
        let matches = &RowSet::from_live_rows(live);
        let search =
            SegmentSearch { sum: &sum, unit, reader: context.reader, segment_index, matches };
        let seeds = search.find_seeds(count)?;
        let mut rows = vec![0; seeds.len() * row_length];
        for (row, &ordinal) in rows.chunks_mut(row_length).zip(&seeds) {
            row[0] = self.lengths[segment_index].get(ordinal).unwrap_or(0);
        }
        for (postings, index) in self.postings[segment_index].iter().zip(1..) {
            let (Some(postings), Some(&first)) = (postings, seeds.first()) else { continue };
            SuspendedCursor::default().resume_at(postings, first, |cursor| {
                for (row, &ordinal) in rows.chunks_mut(row_length).zip(&seeds) {
                    if cursor.seek_ordinal(ordinal)? == ordinal {
                        row[index] = cursor.get_frequency();
                    }
                }
                Ok(())
            })?;
        }
        let query_frequencies = self.query_frequencies.clone();
        Ok(Some(RowSamples { parameters: self.get_parameters(), query_frequencies, rows }))
    }

    fn get_parameters(&self) -> [f64; 3] {
        [self.options.k1, self.options.b, self.options.k3]
    }

    fn create_norms(&self, parameters: &Parameters) -> Vec<LengthNorms> {
        let Parameters { intercept, slope, k1, .. } = *parameters;
        let create_norms = |lengths| LengthNorms { lengths, intercept, slope, mean_norm: k1 };
        self.lengths.iter().cloned().map(create_norms).collect()
    }

    fn create_clauses(
        &self,
        postings: Vec<Vec<Option<Postings>>>,
        norms: &Arc<[LengthNorms]>,
        parameters: &Parameters,
        statistics: &OperandStatistics,
    ) -> Vec<Clause> {
        let create_clause = |(&qf, &row_count): (&u32, &u64)| {
            let weight = parameters.compute_weight(qf.into(), row_count);
            let (sources, norms) = (Vec::with_capacity(norms.len()), Some(norms.clone()));
            Clause { weight, row_count, sources, norms }
        };
        let counts = self.query_frequencies.iter().zip(&statistics.match_counts);
        let mut clauses = Vec::from_iter(counts.map(create_clause));
        for postings in postings {
            for (clause, postings) in clauses.iter_mut().zip(postings) {
                clause.sources.push(postings.map(Source::Term));
            }
        }
        clauses
    }
}

/// The constants of BM25 for some statistics.
#[derive(Clone, Copy)]
pub(super) struct Parameters {
    k1: f64,
    k3: f64,
    document_count: f64,
    /// A row's norm is `intercept + slope * length`.
    pub(super) intercept: f64,
    pub(super) slope: f64,
}

impl Parameters {
    pub(super) fn new([k1, b, k3]: [f64; 3], statistics: &OperandStatistics) -> Self {
        let document_count = statistics.document_count as f64;
        // An index without tokens can still have missed words.
        let mean_length = statistics.token_count.max(1) as f64 / document_count;
        Self { k1, k3, document_count, intercept: k1 * (1.0 - b), slope: k1 * b / mean_length }
    }

    /// Returns the weight of a token that is `qf` times in the query, and in `row_count` rows.
    pub(super) fn compute_weight(&self, qf: f64, row_count: u64) -> f64 {
        let (Self { k1, k3, document_count, .. }, df) = (*self, row_count as f64);
        let idf = ((document_count - df + 0.5) / (df + 0.5)).ln_1p();
        idf * (k1 + 1.0) * (qf * (k3 + 1.0) / (qf + k3))
    }
}

impl SegmentTerms {
    /// Adds the segment's live rows to `statistics`, and returns the postings of each token.
    fn count_postings(
        mut self,
        live: &LiveSegment,
        attribute: AttributeRef<'_>,
        statistics: &mut OperandStatistics,
    ) -> Result<Vec<Option<Postings>>> {
        statistics.document_count += u64::from(self.live_totals.document_count);
        statistics.token_count += self.live_totals.token_count;
        self.terms.iter().flatten().for_each(|term| term.postings.prefetch_start());
        let mut live_counts =
            live.count_live_postings(attribute.get_definition()?.id, &self.terms)?;
        let mut postings = Vec::from_iter(self.terms.into_iter().map(|term| Some(term?.postings)));
        while let Some((index, frequencies)) = self.missed.pop_first() {
            let stored = postings[index].take();
            let stored_count = stored.as_ref().map_or(0, Postings::get_document_count);
            let merged =
                Postings::merge_frequencies(stored, frequencies, live.segment.get_row_count())?;
            live_counts[index] += merged.get_document_count() - stored_count;
            postings[index] = Some(merged);
        }
        statistics
            .match_counts
            .iter_mut()
            .zip(live_counts)
            .for_each(|(sum, n)| *sum += u64::from(n));
        Ok(postings)
    }
}

fn request_id_ranks(
    context: Context<'_>,
    attribute: AttributeRef<'_>,
    token_count: usize,
) -> Result<()> {
    let Some(largest) = context.iter_segments().max_by_key(|segment| segment.get_row_count())
    else {
        return Ok(());
    };
    let totals = attribute.open_text_field(largest, context.reader)?.get_totals();
    let mean_length = totals.token_count / u64::from(totals.document_count.max(1));
    let match_count = (mean_length / TOKENS_PER_MATCH).min(token_count as u64).max(1);
    request_id_ranks_up_to(context, ID_COLUMN_SIZE_MAX / match_count.pow(2));
    Ok(())
}

async fn read_segment(
    context: Context<'_>,
    live: &LiveSegment,
    attribute: AttributeRef<'_>,
    tokens: &[&str],
    missed_words: Option<&MissedWords>,
) -> Result<SegmentTerms> {
    let field = attribute.open_text_field(&live.segment, context.reader)?;
    let column = field.get_column();
    let read_missed = async {
        let Some(words) = missed_words else { return Ok(BTreeMap::new()) };
        words.read_frequencies(context, live, attribute).boxed().await
    };
    let (missed, terms, lengths, live_totals) = futures::try_join!(
        read_missed,
        live.segment.find_scored_terms(field, tokens),
        column.read_all(),
        live.read_text_totals(context.reader, attribute.name, attribute.get_definition()?),
    )?;
    Ok(SegmentTerms { terms, missed, lengths, live_totals })
}
