//! Writes the pattern indexes, in a pass of their own over the rows.

use std::borrow::Borrow;

use rustc_hash::FxHashSet;
use twox_hash::XxHash3_64;

use super::SegmentBuilder;
use super::fields::write_field;
use super::invert::FieldSource;
use super::output::DataWriter;
use super::rows::RowWriter;
use super::spill::SpillBuffer;
use crate::model::{Attribute, AttributeId, Result, Value};
use crate::segment::patterns::PatternLayout;

/// Short or repeated strings, such as paths, are matched in their dictionary, which is exact.
const DISTINCT_BYTES_PER_ROW_MIN: u64 = 128;

/// `Fuzzy` has no prefix that would restrict a dictionary scan, so distinct symbols get trigrams too.
const FUZZY_BYTES_PER_ROW_MIN: u64 = 8;

/// A dictionary of fewer bytes is cheaper to read than the trigrams of a literal.
const TOTAL_SIZE_MIN: u64 = 256 << 10;

/// One in this many distinct values is sampled.
const SAMPLING_INTERVAL: u64 = 16;

/// Estimates the number of distinct strings, or arrays of strings.
#[derive(Default)]
pub(super) struct DistinctValues {
    pub(super) sampled_hashes: FxHashSet<u64>,
}

impl DistinctValues {
    pub(super) fn add_value(&mut self, elements: impl Iterator<Item: Borrow<Value>>) {
        let hash = elements.fold(0, |hash, element| match element.borrow() {
            Value::String(text) => XxHash3_64::oneshot_with_seed(hash, text.as_bytes()),
            _ => hash,
        });
        self.sampled_hashes.extend(hash.is_multiple_of(SAMPLING_INTERVAL).then_some(hash));
    }

    fn estimate_count(&self) -> u64 {
        (self.sampled_hashes.len() as u64 + 1) * SAMPLING_INTERVAL
    }
}

impl SegmentBuilder {
    pub(super) fn needs_pattern_index(&self, attribute: &Attribute) -> bool {
        let Some(distinct) = self.distinct_values.get(&attribute.id) else { return false };
        let totals = self.value_totals[&attribute.id];
        let mean_size = totals.byte_count / totals.row_count.max(1);
        let distinct_size = mean_size * distinct.estimate_count().min(totals.row_count);
        let row_bytes_min =
            if attribute.fuzzy { FUZZY_BYTES_PER_ROW_MIN } else { DISTINCT_BYTES_PER_ROW_MIN };
        distinct_size >= TOTAL_SIZE_MIN.max(totals.row_count * row_bytes_min)
    }

    pub(super) fn write_pattern_index(
        &self,
        output: &mut DataWriter,
        attribute_id: AttributeId,
        order: &[u32],
    ) -> Result<PatternLayout> {
        let (rows_start, row_count) = (output.get_offset(), self.rows.get_row_count());
        let mut spill = SpillBuffer::new(self.scratch_directory.clone());
        let source = FieldSource::Trigrams(attribute_id);
        let (rows, runs) = RowWriter::new(&self.rows, order, &[source])?
            .select_attribute(attribute_id, self.value_totals[&attribute_id].byte_count)?
            .write(&mut DataWriter::new(output), &mut spill)?;
        let trigrams = write_field(output, source, &spill, &runs[0], row_count)?;
        Ok(PatternLayout { rows_start, rows, trigrams })
    }
}
