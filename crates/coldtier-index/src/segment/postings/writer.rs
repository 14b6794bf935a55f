//! Encodes posting lists.

use super::{BLOCK_LENGTH, Packing, Posting, SkipEntry};
use crate::segment::encoding::write_varint;

/// Appends `postings`, which ascend by ordinal.
pub(crate) fn write_postings(output: &mut Vec<u8>, postings: &[Posting]) {
    let (full_blocks, partial_block) = postings.as_chunks::<BLOCK_LENGTH>();
    let mut packed_blocks = Vec::new();
    let mut previous_ordinal = None;
    for block in full_blocks {
        let gaps = block.map(|Posting { ordinal, .. }| {
            ordinal - previous_ordinal.replace(ordinal).map_or(0, |previous| previous + 1)
        });
        let [gaps, frequencies] = [gaps, block.map(|posting| posting.frequency - 1)]
            .map(|values| Packing::write_values(&mut packed_blocks, &values));
        SkipEntry { last_ordinal: block[BLOCK_LENGTH - 1].ordinal, gaps, frequencies }
            .write(output);
    }
    output.extend_from_slice(&packed_blocks);
    write_varint_postings(output, partial_block, previous_ordinal);
}

/// Appends each ordinal gap, with a flag in its lowest bit for a frequency other than 1.
pub(crate) fn write_varint_postings(
    output: &mut Vec<u8>,
    postings: &[Posting],
    previous_ordinal: Option<u32>,
) {
    let mut base = previous_ordinal.unwrap_or(0);
    for &Posting { ordinal, frequency } in postings {
        let code = u64::from(ordinal - base) << 1 | u64::from(frequency != 1);
        if code < 1 << 14 && frequency < 0x80 {
            // The usual lengths are unpredictable, so they are written without a branch.
            let is_long = u64::from(code >= 0x80);
            let word = code & 0x7f
                | is_long << 7
                | code >> 7 << 8
                | u64::from(frequency) << (8 + 8 * is_long);
            let end = output.len() + (1 + is_long + (code & 1)) as usize;
            output.extend_from_slice(&(word as u32).to_le_bytes());
            output.truncate(end);
        } else {
            write_varint(output, code);
            if frequency != 1 {
                write_varint(output, frequency.into());
            }
        }
        base = ordinal;
    }
}
