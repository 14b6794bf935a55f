//! BM25 weights from the statistics of the live rows of all segments.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;

use super::missed_words::{Frequencies, MissedWords};
use super::weighted_sum::{Clause, LengthNorms, Source, WeightedSum};
use crate::model::{Result, TextQuery};
use crate::query::context::{AttributeRef, Context};
use crate::query::filter::read_prefix_rows;
use crate::query::hits::request_id_ranks_up_to;
use crate::query::query_tokens::{QueryTokens, find_prefix};
use crate::segment::{ColumnValues, FieldTotals, LiveSegment, Postings, Term};
use crate::text::{Revision, Tokenizer};

/// A query of one token reads id columns up to this size, in case that many rows tie. The limit
/// falls with the square of the token count, since only near-duplicates tie on many tokens.
const ID_COLUMN_SIZE_MAX: u64 = 4 << 20;

/// A row is expected to have at most one query token among this many of its own.
const TOKENS_PER_MATCH: u64 = 4;

/// What a BM25 query reads from one segment.
struct SegmentTerms {
    terms: Vec<Option<Term>>,
    /// The result of [`MissedWords::read_frequencies`].
    missed: BTreeMap<usize, Frequencies>,
    lengths: ColumnValues,
    live_totals: FieldTotals,
}

/// Returns a clause for each distinct token of `query`. Only a stemmed prefix and [`MissedWords`] may
/// take further rounds.
pub(super) async fn read_terms(
    context: Context<'_>,
    attribute: AttributeRef<'_>,
    query: &TextQuery,
) -> Result<WeightedSum> {
    let options = attribute.get_text_options()?;
    let QueryTokens { mut exact, prefix } = QueryTokens::new(&Tokenizer::new(options), query);
    exact.sort_unstable();
    let (tokens, query_frequencies): (Vec<_>, Vec<_>) =
        exact.chunk_by(|a, b| a == b).map(|run| (run[0].as_str(), run.len() as f64)).unzip();
    request_id_ranks(context, attribute, tokens.len())?;
    let clause_size = size_of::<Clause>() + context.snapshot.segments.len() * size_of::<Source>();
    let prefix_size = if prefix.is_some() { context.count_stored_rows() / 8 } else { 0 };
    context.reserve_memory(tokens.len() * clause_size + prefix_size).await?;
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

    let totals = segments.iter().map(|segment| segment.live_totals);
    let document_count: f64 = totals.clone().map(|t| f64::from(t.document_count)).sum();
    // An index without tokens can still have missed words.
    let mean_length = totals.map(|t| t.token_count).sum::<u64>().max(1) as f64 / document_count;
    let (k1, b, k3) = (options.k1, options.b, options.k3);

    let create_clause =
        |_| Clause { sources: Vec::with_capacity(segments.len()), ..Clause::default() };
    let mut clauses: Vec<_> = tokens.iter().map(create_clause).collect();
    let (intercept, slope) = (k1 * (1.0 - b), k1 * b / mean_length);
    let norms = segments
        .iter()
        .map(|s| Arc::new(LengthNorms { lengths: s.lengths.clone(), intercept, slope }));
    let norms = context.memory.columns.norms.get_or_insert(attribute.name, norms.collect());
    for ((mut segment, live), norms) in
        segments.into_iter().zip(&context.snapshot.segments).zip(&*norms)
    {
        segment.terms.iter().flatten().for_each(|term| term.postings.prefetch_start());
        let live_counts =
            live.count_live_postings(attribute.get_definition()?.id, &segment.terms)?;
        let terms = segment.terms.into_iter().zip(live_counts).enumerate();
        for (clause, (index, (term, count))) in clauses.iter_mut().zip(terms) {
            let mut postings = term.map(|term| term.postings);
            if let Some(frequencies) = segment.missed.remove(&index) {
                let stored_count = postings.as_ref().map_or(0, Postings::get_document_count);
                let merged = Postings::merge_frequencies(
                    postings,
                    frequencies,
                    live.segment.get_row_count(),
                )?;
                clause.row_count += (merged.get_document_count() - stored_count) as usize;
                postings = Some(merged);
            }
            clause.row_count += count as usize;
            clause.sources.push(postings.map(|postings| Source::Term(postings, norms.clone())));
        }
    }
    for (clause, qf) in clauses.iter_mut().zip(query_frequencies) {
        let df = clause.row_count as f64;
        let idf = ((document_count - df + 0.5) / (df + 0.5)).ln_1p();
        clause.weight = idf * (k1 + 1.0) * (qf * (k3 + 1.0) / (qf + k3));
    }
    clauses.extend(prefix_rows.map(Clause::from_matches));
    Ok(WeightedSum::new(clauses))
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
        field.find_terms(tokens),
        column.read_all(),
        live.read_text_totals(context.reader, attribute.name, attribute.get_definition()?),
    )?;
    Ok(SegmentTerms { terms, missed, lengths, live_totals })
}
