//! Maps the bytes of a striped object to its members: stripe `i` is in member `i % MEMBER_COUNT`,
//! after that member's earlier stripes. See `journal/striping.md`.
//!
//! A segment without a seed is striped if the high 64 of the 128 bits in its name are a power of
//! two from 4,096 to 2^30, which is its stripe length. A striped segment's data is cut into stripes
//! of that many logical bytes. A member without a stripe does not exist, and nothing is stored
//! under the segment's own key. A page's hash has the same seed as without stripes.
//!
//! `<partition>` is the slot's low byte plus 31 times the member's `<index>`, modulo 256, in two
//! hex digits. The member's bucket is that of the segment's key plus `<index>`, modulo the bucket
//! count.

use std::ops::Range;

use bytes::Bytes;

use super::pages::compute_encoded_length;
use super::ranges::{get_length, split_at_multiples};
use crate::keys::{self, MEMBER_COUNT};

/// S3's minimum for each part of a multipart upload but the last.
const MEMBER_PART_LENGTH_MIN: usize = 5 << 20;

/// A range of an object that one GET can read.
pub(crate) struct Extent {
    /// The range in the whole object.
    pub(crate) range: Range<u64>,
    pub(crate) stored_key: String,
    /// The logical offset of `range.start` under `stored_key`.
    pub(crate) stored_offset: u64,
    /// The logical length of everything under `stored_key`.
    pub(crate) stored_length: u64,
}

impl Extent {
    /// Reports whether `next` is stored directly after this extent.
    pub(crate) fn is_followed_by(&self, next: &Self) -> bool {
        self.stored_key == next.stored_key
            && self.stored_offset + get_length(&self.range) == next.stored_offset
    }
}

/// Splits the non-empty `range` of the object `key` of `object_length` bytes at its stripes.
pub(crate) fn locate_range(key: &str, object_length: u64, range: Range<u64>) -> Vec<Extent> {
    let Some(stripe_length) = keys::parse_stripe_length(key) else {
        let (stored_key, stored_offset) = (key.to_owned(), range.start);
        return vec![Extent { range, stored_key, stored_offset, stored_length: object_length }];
    };
    let cycle_length = stripe_length * MEMBER_COUNT as u64;
    let locate_stripe = |range: Range<u64>| {
        let member_index = range.start % cycle_length / stripe_length;
        let count_member_bytes = |end: u64| {
            let last_length = (end % cycle_length).saturating_sub(member_index * stripe_length);
            end / cycle_length * stripe_length + last_length.min(stripe_length)
        };
        Extent {
            stored_key: keys::get_member_key(key, member_index as usize),
            stored_offset: count_member_bytes(range.start),
            stored_length: count_member_bytes(object_length),
            range,
        }
    };
    split_at_multiples(range, stripe_length).map(locate_stripe).collect()
}

/// Returns the ranges of the whole object `key` that its member `member_index` has in
/// `stored_range`. An object without stripes is its only member.
pub(super) fn list_object_ranges(
    key: &str,
    member_index: usize,
    stored_range: Range<u64>,
) -> Vec<Range<u64>> {
    let Some(stripe_length) = keys::parse_stripe_length(key) else { return vec![stored_range] };
    let locate_stripe = |range: Range<u64>| {
        let stripe_index = range.start / stripe_length * MEMBER_COUNT as u64 + member_index as u64;
        let start = stripe_index * stripe_length + range.start % stripe_length;
        start..start + get_length(&range)
    };
    split_at_multiples(stored_range, stripe_length).map(locate_stripe).collect()
}

/// One part of the multipart upload of a member.
pub(super) struct MemberPart {
    pub(super) member_index: usize,
    pub(super) part_index: usize,
    pub(super) body: Bytes,
}

/// Distributes the encoded pages of an object, in order, to the parts of its members.
pub(super) struct StripeSplitter {
    encoded_stripe_length: usize,
    encoded_offset: usize,
    buffers: [Vec<u8>; MEMBER_COUNT],
    part_counts: [usize; MEMBER_COUNT],
}

impl StripeSplitter {
    pub(super) fn new(stripe_length: u64) -> Self {
        let encoded_stripe_length = compute_encoded_length(stripe_length) as usize;
        let (buffers, part_counts) = Default::default();
        Self { encoded_stripe_length, encoded_offset: 0, buffers, part_counts }
    }

    /// Returns the parts that `pages` completes.
    pub(super) fn add_pages(&mut self, mut pages: &[u8]) -> Vec<MemberPart> {
        let stripe_length = self.encoded_stripe_length;
        let mut parts = Vec::new();
        while !pages.is_empty() {
            let member_index = self.encoded_offset / stripe_length % MEMBER_COUNT;
            let buffer = &mut self.buffers[member_index];
            let length = (stripe_length - self.encoded_offset % stripe_length)
                .min(MEMBER_PART_LENGTH_MIN - buffer.len())
                .min(pages.len());
            buffer.reserve_exact(length);
            buffer.extend_from_slice(&pages[..length]);
            (pages, self.encoded_offset) = (&pages[length..], self.encoded_offset + length);
            if buffer.len() == MEMBER_PART_LENGTH_MIN {
                parts.extend(self.take_part(member_index));
            }
        }
        parts
    }

    /// Returns the last part of each member that has bytes left.
    pub(super) fn take_last_parts(&mut self) -> Vec<MemberPart> {
        (0..MEMBER_COUNT).filter_map(|member_index| self.take_part(member_index)).collect()
    }

    fn take_part(&mut self, member_index: usize) -> Option<MemberPart> {
        let body = Bytes::from(std::mem::take(&mut self.buffers[member_index]));
        let part_index = self.part_counts[member_index];
        self.part_counts[member_index] += 1;
        (!body.is_empty()).then_some(MemberPart { member_index, part_index, body })
    }
}
