//! Inverts a batch of rows into one sorted run per field, and reads runs back.
//!
//! A run is a sequence of entries, each a `u32` size, a key and varint postings. The first entry
//! lists the rows that have the attribute, with their token counts in place of frequencies.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::spill::{RecordReader, SpillBuffer};
use crate::model::{AttributeId, Document, FullTextOptions, Result, Value};
use crate::segment::encoding::{Decoder, write_offset, write_slice};
use crate::segment::key::{encode_id_key, encode_key};
use crate::segment::postings::{Posting, read_varint_posting, write_varint_postings};
use crate::text::Tokenizer;

/// A merge holds one buffer per run: about 40 MB for ten million rows.
const RUN_BUFFER_SIZE: u64 = 16 << 10;

/// The origin of a field's terms.
#[derive(Clone, Copy)]
pub(super) enum FieldSource<'a> {
    Id,
    Scalar(AttributeId),
    Array(AttributeId),
    Text(AttributeId, &'a FullTextOptions),
}

/// Accumulates the postings of one field.
pub(super) struct Inverter<'a> {
    source: FieldSource<'a>,
    lengths: Vec<Posting>,
    terms: FxHashMap<Vec<u8>, Vec<Posting>>,
}

impl<'a> Inverter<'a> {
    pub(super) fn new(source: FieldSource<'a>) -> Self {
        Self { source, lengths: Vec::new(), terms: FxHashMap::default() }
    }

    /// Adds a row. Ordinals must ascend.
    pub(super) fn add(&mut self, ordinal: u32, document: &Document) {
        let mut token_count = 0;
        match self.source {
            FieldSource::Id => self.add_key(ordinal, &encode_id_key(&document.id)),
            FieldSource::Scalar(attribute_id) | FieldSource::Array(attribute_id) => {
                let elements = match document.get_value(attribute_id) {
                    None => return,
                    Some(Value::Array(elements)) => elements,
                    Some(scalar) => std::slice::from_ref(scalar),
                };
                elements.iter().filter_map(encode_key).for_each(|key| self.add_key(ordinal, &key));
            }
            FieldSource::Text(attribute_id, options) => {
                let Some(value) = document.get_value(attribute_id) else { return };
                Tokenizer::new(options).for_each_value_token(value, |token| {
                    token_count += 1;
                    self.add_key(ordinal, token.as_bytes());
                });
            }
        }
        self.lengths.push(Posting { ordinal, frequency: token_count });
    }

    fn add_key(&mut self, ordinal: u32, key: &[u8]) {
        let posting = Posting { ordinal, frequency: 1 };
        let Some(postings) = self.terms.get_mut(key) else {
            self.terms.insert(key.to_vec(), vec![posting]);
            return;
        };
        match postings.last_mut() {
            Some(last) if last.ordinal == ordinal => last.frequency += 1,
            _ => postings.push(posting),
        }
    }

    pub(super) fn encode_run(self) -> Result<Vec<u8>> {
        let mut terms: Vec<_> = self.terms.into_iter().collect();
        terms.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        let (mut run, mut entry) = (Vec::new(), Vec::new());
        for (key, postings) in [(Vec::new(), self.lengths)].into_iter().chain(terms) {
            entry.clear();
            write_slice(&mut entry, &key);
            write_varint_postings(&mut entry, &postings, None);
            write_offset(&mut run, entry.len())?;
            run.extend_from_slice(&entry);
        }
        Ok(run)
    }
}

/// A cursor over the entries of a run.
pub(super) struct RunReader<'a> {
    input: BufReader<RecordReader<'a>>,
    entry: Vec<u8>,
}

impl<'a> RunReader<'a> {
    /// Returns a cursor at the first entry of the run at `range`.
    pub(super) fn open(spill: &'a SpillBuffer, range: Range<u64>) -> Result<Self> {
        let capacity = RUN_BUFFER_SIZE.min(range.end - range.start) as usize;
        let input = BufReader::with_capacity(capacity, RecordReader { spill, remaining: range });
        let mut reader = Self { input, entry: Vec::new() };
        reader.advance(&mut Vec::new())?;
        Ok(reader)
    }

    /// Moves to the next entry and stores its key in `key`. Returns false after the last entry.
    pub(super) fn advance(&mut self, key: &mut Vec<u8>) -> Result<bool> {
        if self.input.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut size = [0; size_of::<u32>()];
        self.input.read_exact(&mut size)?;
        self.entry.resize(u32::from_le_bytes(size) as usize, 0);
        self.input.read_exact(&mut self.entry)?;
        Decoder::new(&self.entry).read_slice()?.clone_into(key);
        Ok(true)
    }

    /// Calls `visit` with each posting of the current entry.
    pub(super) fn for_each_posting(&self, mut visit: impl FnMut(Posting)) -> Result<()> {
        let mut decoder = Decoder::new(&self.entry);
        let _key = decoder.read_slice()?;
        let mut ordinal = 0;
        while !decoder.remaining.is_empty() {
            let posting = read_varint_posting(&mut decoder, ordinal)?;
            ordinal = posting.ordinal;
            visit(posting);
        }
        Ok(())
    }
}
