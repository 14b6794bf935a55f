//! Dense sets of ordinals. Scoring tests membership once per posting, which takes one load here
//! and a binary search in a compressed bitmap.

use fixedbitset::FixedBitSet;
use roaring::RoaringBitmap;

use crate::model::Result;
use crate::segment::{LiveSegment, Postings};

/// A set of rows of one segment.
#[derive(Clone)]
pub(super) struct RowSet(FixedBitSet);

impl RowSet {
    pub(super) fn create_empty(row_count: u32) -> Self {
        Self(FixedBitSet::with_capacity(row_count as usize))
    }

    pub(super) fn create_full(row_count: u32) -> Self {
        Self::create_empty(row_count).into_complement()
    }

    pub(super) fn from_predicate(row_count: u32, is_member: impl Fn(u32) -> bool) -> Self {
        let words = (0..row_count).step_by(usize::BITS as usize).map(|start| {
            let ordinals = start..row_count.min(start.saturating_add(usize::BITS));
            ordinals.rev().fold(0, |word, ordinal| word << 1 | usize::from(is_member(ordinal)))
        });
        Self(FixedBitSet::with_capacity_and_blocks(row_count as usize, words))
    }

    pub(super) fn from_live_rows(live: &LiveSegment) -> Self {
        Self::create_full(live.segment.row_count()).without_deleted_rows(live)
    }

    pub(super) fn without_deleted_rows(mut self, live: &LiveSegment) -> Self {
        live.deleted.range(..live.segment.row_count()).for_each(|ordinal| self.remove(ordinal));
        self
    }

    pub(super) fn into_complement(mut self) -> Self {
        self.0.toggle_range(..);
        self
    }

    pub(super) fn into_union(mut self, other: &Self) -> Self {
        self.0.union_with(&other.0);
        self
    }

    pub(super) fn into_intersection(mut self, other: &Self) -> Self {
        self.0.intersect_with(&other.0);
        self
    }

    pub(super) fn insert_postings(&mut self, postings: &Postings) -> Result<()> {
        postings.for_each_block(|ordinals| self.0.extend(ordinals.iter().map(|&o| o as usize)))
    }

    pub(super) fn remove(&mut self, ordinal: u32) {
        self.0.remove(ordinal as usize);
    }

    #[inline]
    pub(super) fn contains(&self, ordinal: u32) -> bool {
        self.0.contains(ordinal as usize)
    }

    /// Returns the row count of the segment.
    pub(super) fn get_capacity(&self) -> u32 {
        self.0.len() as u32
    }

    pub(super) fn count_rows(&self) -> usize {
        self.0.count_ones(..)
    }

    /// Returns the ordinals in ascending order.
    pub(super) fn iter(&self) -> impl Iterator<Item = u32> {
        self.0.ones().map(|ordinal| ordinal as u32)
    }

    pub(super) fn to_bitmap(&self) -> RoaringBitmap {
        let bytes: Vec<_> = self.0.as_slice().iter().flat_map(|word| word.to_le_bytes()).collect();
        RoaringBitmap::from_lsb0_bytes(0, &bytes)
    }
}
