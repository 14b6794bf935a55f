//! Writes the pattern indexes, in a pass of their own over the rows.

use super::SegmentBuilder;
use super::fields::write_field;
use super::invert::FieldSource;
use super::output::DataWriter;
use super::rows::RowWriter;
use super::spill::SpillBuffer;
use crate::model::{Attribute, AttributeId, Result};
use crate::segment::FormatVersion;
use crate::segment::patterns::PatternLayout;

/// Shorter strings, such as paths, are matched in their dictionary, which needs no verification.
const MEAN_VALUE_SIZE_MIN: u64 = 128;

/// A dictionary of fewer bytes is cheaper to read than the trigrams of a literal.
const TOTAL_SIZE_MIN: u64 = 256 << 10;

impl SegmentBuilder {
    pub(super) fn needs_pattern_index(&self, attribute: &Attribute) -> bool {
        let totals = self.value_totals[&attribute.id];
        self.version >= FormatVersion::V2
            && (attribute.glob || attribute.regex)
            && totals.byte_count >= TOTAL_SIZE_MIN.max(totals.row_count * MEAN_VALUE_SIZE_MIN)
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
        let (rows, runs) = RowWriter::new(self.version, &self.rows, order, &[source])?
            .select_attribute(attribute_id, self.value_totals[&attribute_id].byte_count)?
            .write(&mut DataWriter::new(output), &mut spill)?;
        let trigrams = write_field(output, self.version, source, &spill, &runs[0], row_count)?;
        spill.verify_checksum()?;
        Ok(PatternLayout { rows_start, rows, trigrams })
    }
}
