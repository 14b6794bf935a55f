//! Posting cursors against a sorted list.

use proptest::collection::vec;
use proptest::prelude::*;

use crate::segment::postings::END_ORDINAL;
use crate::segment::postings::{Posting, write_postings};
use crate::segment::{BLOCK_LENGTH, Postings};

/// Generates values of up to `bit_count` bits, and a few larger ones that need patches.
fn generate_value(bit_count: u32) -> impl Strategy<Value = u32> {
    prop_oneof![12 => 1..=1u32 << bit_count, 1 => 1..=1u32 << (bit_count + bit_count % 10).min(20)]
}

fn generate_postings() -> impl Strategy<Value = Vec<Posting>> {
    let length = prop_oneof![1..600usize, (1..4usize).prop_map(|count| count * BLOCK_LENGTH)];
    (length, 0..20u32, 0..20u32)
        .prop_flat_map(|(length, gap_bits, frequency_bits)| {
            vec((generate_value(gap_bits), generate_value(frequency_bits)), length)
        })
        .prop_map(|pairs| {
            let mut end = 0;
            let create_posting = |(gap, frequency)| {
                end += gap;
                Posting { ordinal: end - 1, frequency }
            };
            pairs.into_iter().map(create_posting).collect()
        })
}

fn encode_postings(expected: &[Posting], extra_row_count: u32) -> Postings {
    let mut bytes = Vec::new();
    write_postings(&mut bytes, expected);
    let row_count = expected.last().unwrap().ordinal + 1 + extra_row_count;
    Postings::new(bytes.into(), expected.len() as u32, row_count).unwrap()
}

proptest! {
    #[test]
    fn blocks_hold_every_posting(
        expected in generate_postings(),
    ) {
        let postings = encode_postings(&expected, 0);
        let mut ordinals = Vec::new();
        postings.for_each_block(|block| ordinals.extend_from_slice(block)).unwrap();
        prop_assert!(ordinals.into_iter().eq(expected.iter().map(|posting| posting.ordinal)));
    }

    #[test]
    fn cursor_follows_the_list(
        expected in generate_postings(),
        extra_row_count in 0..5u32,
        operations in vec((0..3, -20..200isize, 0..3u32), 1..40),
    ) {
        let postings = encode_postings(&expected, extra_row_count);
        let mut cursor = postings.open_cursor().unwrap();
        let mut position = 0usize;
        for (operation, distance, offset) in operations {
            let index = position.saturating_add_signed(distance).min(expected.len() - 1);
            let target = expected[index].ordinal + offset;
            let target_position = expected.partition_point(|p| p.ordinal < target).max(position);
            match operation {
                0 => (position, _) = (position + 1, cursor.advance_by(1).unwrap()),
                1 => (position, _) = (target_position, cursor.seek_ordinal(target).unwrap()),
                _ => {
                    position = (position + 1).next_multiple_of(BLOCK_LENGTH);
                    cursor.advance_block().unwrap();
                }
            }
            let exhausted = Posting { ordinal: END_ORDINAL, frequency: 0 };
            let actual = Posting { ordinal: cursor.get_ordinal(), frequency: cursor.get_frequency() };
            prop_assert_eq!(&actual, expected.get(position).unwrap_or(&exhausted));
        }
    }
}

#[test]
fn gaps_of_every_varint_length_are_decoded() {
    let create_posting = |bit: u32| Posting { ordinal: (1 << bit) + bit, frequency: 1 + bit % 2 };
    let expected: Vec<_> = (0..32).map(create_posting).collect();
    let postings = encode_postings(&expected, 0);
    let mut cursor = postings.open_cursor().unwrap();
    let (ordinals, frequencies): (Vec<_>, Vec<_>) =
        expected.iter().map(|posting| (posting.ordinal, posting.frequency)).unzip();
    assert_eq!(cursor.get_block(), (&ordinals[..], &frequencies[..]));
}
