//! Structures that speed up the BM25 queries of a busy segment: a [hash table](super::term_hash) of a
//! small dictionary, and the [dense form](DensePostings) of frequent terms.
//!
//! They are never stored, and change no result. The memory cache counts and evicts those of an object.
//! Each is built once the queries without it have cost more than building it. See `journal/query-cpu.md`.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::postings::DensePostings;
use super::term_hash::TermHash;
use super::{Field, Segment, Term};
use crate::model::Result;
use crate::plan::DataLocation;

/// A segment derives nothing during its first queries, which may be its only ones.
const INITIAL_QUERY_COUNT: u64 = 4;

/// A search of the term blocks costs as much as adding this many terms to a hash table.
const LOOKUP_COST: u64 = 8;

/// The table needs the term blocks in one range, of at most this many bytes.
const HASHED_BLOCKS_LENGTH_MAX: u64 = 1 << 20;

/// The table of an inline segment is at most its data divided by this. Its head counts that memory.
pub const INLINE_DERIVED_DIVISOR: u64 = 4;

/// Queries use this many postings without their dense form for each one that they convert.
const CONVERSION_INTERVAL: u64 = 12;

/// The work that the queries of one segment have done without derived structures.
#[derive(Default)]
pub(super) struct DerivedState {
    query_count: AtomicU64,
    lookup_count: AtomicU64,
    posting_count: AtomicU64,
    /// The key and the bytes of the table of one field.
    inline_table: OnceLock<(u64, Bytes)>,
}

impl Segment {
    /// Like [`Field::find_terms`], for a text `field` of this segment whose terms are then scored.
    pub(crate) async fn find_scored_terms(
        &self,
        field: Field<'_>,
        tokens: &[&str],
    ) -> Result<Vec<Option<Term>>> {
        if self.derived.query_count.load(Relaxed) < INITIAL_QUERY_COUNT {
            self.derived.query_count.fetch_add(1, Relaxed);
            return field.find_terms(tokens).await;
        }
        let mut terms = match self.open_term_hash(field, tokens.len())? {
            Some(table) => table.find_terms(tokens)?,
            None => field.find_terms(tokens).await?,
        };
        if let DataLocation::Object(_) = self.get_location() {
            self.attach_dense_postings(field, &mut terms)?;
        }
        Ok(terms)
    }

    fn open_term_hash(&self, field: Field<'_>, token_count: usize) -> Result<Option<TermHash>> {
        let (index, term_count) = (&field.layout.blocks, field.get_term_count());
        let (range, key) =
            (index.get_byte_range(0..index.block_count), derive_key(field, term_count));
        let Some(table_length) = TermHash::compute_length(term_count)
            .filter(|_| range.end - range.start <= HASHED_BLOCKS_LENGTH_MAX)
        else {
            return Ok(None);
        };
        let is_inline = matches!(self.get_location(), DataLocation::Inline(_));
        let table = match self.derived.inline_table.get() {
            Some((table_key, table)) if *table_key == key => Some(table.clone()),
            Some(_) => return Ok(None),
            None if !is_inline => field.data.get_derived_blocks(&[key]).pop().flatten(),
            None if table_length as u64 * INLINE_DERIVED_DIVISOR <= self.get_data_length() => None,
            None => return Ok(None),
        };
        let cost = u64::from(term_count) / LOOKUP_COST;
        if table.is_none() && !spend_count(&self.derived.lookup_count, token_count as u64, cost) {
            return Ok(None);
        }
        let Some(blocks) = field.data.get_cached_ranges(&[range]).pop().flatten() else {
            return Ok(None);
        };
        if let Some(table) = table {
            return Ok(Some(TermHash { table, blocks, row_count: field.row_count }));
        }
        let Some(hash) = TermHash::build(index, blocks, field.row_count)? else { return Ok(None) };
        if is_inline {
            self.derived.inline_table.get_or_init(|| (key, hash.table.clone()));
        } else {
            field.data.insert_derived_block(key, hash.table.clone());
        }
        Ok(Some(hash))
    }

    /// Gives the frequent ones of `terms` their cached dense form, and converts at most one other.
    fn attach_dense_postings(&self, field: Field<'_>, terms: &mut [Option<Term>]) -> Result<()> {
        let frequent = terms.iter_mut().flatten().filter(|term| term.postings.is_frequent());
        let frequent = Vec::from_iter(frequent);
        if frequent.is_empty() {
            return Ok(());
        }
        let keys = Vec::from_iter(frequent.iter().map(|term| derive_key(field, term.rank)));
        let mut unconverted = Vec::new();
        for (term, bytes) in frequent.into_iter().zip(field.data.get_derived_blocks(&keys)) {
            match bytes {
                Some(bytes) => term.postings.set_dense(DensePostings(bytes)),
                None => unconverted.push(term),
            }
        }
        let count_postings = |term: &&mut Term| u64::from(term.postings.get_document_count());
        let used_count = unconverted.iter().map(count_postings).sum();
        // The most frequent term is the likeliest to recur.
        let Some(term) = unconverted.into_iter().max_by_key(count_postings) else { return Ok(()) };
        let cost = CONVERSION_INTERVAL * count_postings(&term);
        if spend_count(&self.derived.posting_count, used_count, cost) {
            let dense = DensePostings::convert(&term.postings)?;
            field.data.insert_derived_block(derive_key(field, term.rank), dense.0.clone());
            term.postings.set_dense(dense);
        }
        Ok(())
    }
}

/// Returns an offset inside the term blocks of `field`, whose terms have several bytes each. The term
/// count stands for the whole dictionary.
fn derive_key(field: Field<'_>, rank: u32) -> u64 {
    field.layout.blocks.start + u64::from(rank)
}

/// Adds `amount` to `counter`. If that reaches `cost`, it resets the counter and returns true.
fn spend_count(counter: &AtomicU64, amount: u64, cost: u64) -> bool {
    counter.fetch_add(amount, Relaxed) + amount >= cost && counter.swap(0, Relaxed) >= cost
}
