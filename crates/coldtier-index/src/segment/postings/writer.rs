//! Encodes posting lists.

use bitpacking::{BitPacker, BitPacker4x};

use super::{BLOCK_LENGTH, Posting, SkipEntry};
use crate::segment::encoding::write_varint;

/// Appends `postings`, which ascend by ordinal.
pub(in crate::segment) fn write_postings(output: &mut Vec<u8>, postings: &[Posting]) {
    let (full_blocks, partial_block) = postings.as_chunks::<BLOCK_LENGTH>();
    let mut packed_blocks = Vec::new();
    let mut previous_ordinal = None;
    for block in full_blocks {
        let entry = pack_block(&mut packed_blocks, block, previous_ordinal);
        entry.write(output);
        previous_ordinal = Some(entry.last_ordinal);
    }
    output.extend_from_slice(&packed_blocks);
    write_varint_postings(output, partial_block, previous_ordinal);
}

fn pack_block(
    output: &mut Vec<u8>,
    block: &[Posting; BLOCK_LENGTH],
    previous_ordinal: Option<u32>,
) -> SkipEntry {
    let packer = BitPacker4x::new();
    let ordinals = block.map(|posting| posting.ordinal);
    let frequencies = block.map(|posting| posting.frequency - 1);
    let ordinal_bit_width = packer.num_bits_strictly_sorted(previous_ordinal, &ordinals);
    let frequency_bit_width = packer.num_bits(&frequencies);
    let last_ordinal = ordinals[BLOCK_LENGTH - 1];
    let entry = SkipEntry { last_ordinal, ordinal_bit_width, frequency_bit_width };
    let start = output.len();
    output.resize(start + entry.get_block_size(), 0);
    let output = &mut output[start..];
    let size =
        packer.compress_strictly_sorted(previous_ordinal, &ordinals, output, ordinal_bit_width);
    packer.compress(&frequencies, &mut output[size..], frequency_bit_width);
    entry
}

/// Appends each ordinal gap, with a flag in its lowest bit for a frequency other than 1.
pub(in crate::segment) fn write_varint_postings(
    output: &mut Vec<u8>,
    postings: &[Posting],
    previous_ordinal: Option<u32>,
) {
    let mut base = previous_ordinal.unwrap_or(0);
    for &Posting { ordinal, frequency } in postings {
        write_varint(output, u64::from(ordinal - base) << 1 | u64::from(frequency != 1));
        if frequency != 1 {
            write_varint(output, frequency.into());
        }
        base = ordinal;
    }
}
