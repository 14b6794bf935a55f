//! Speculative reads.

use std::ops::Range;

use futures::FutureExt;

use super::Segment;
use crate::plan::{Reader, SegmentReader};

/// Reports whether both ends of `range` are cached. Testing the whole range would make the cache
/// assemble it, which costs a warm query a copy; a wrong guess costs at most one round.
pub(crate) fn is_probably_cached(data: SegmentReader, range: &Range<u64>) -> bool {
    range.is_empty() || {
        let ends = [range.start..range.start + 1, range.end - 1..range.end];
        data.get_cached_ranges(&ends).iter().all(Option::is_some)
    }
}

/// Adds `range` to the next round, unless it is probably cached.
pub(crate) fn request_uncached_range(data: SegmentReader, range: Range<u64>) {
    if !is_probably_cached(data, &range) {
        data.request_range(range);
    }
}

impl Segment {
    /// Returns the mean number of stored bytes of a row.
    pub(crate) fn get_mean_row_length(&self) -> u64 {
        self.root.rows.size / u64::from(self.get_row_count().max(1))
    }

    /// Reports whether the next round reads some row.
    pub(crate) fn has_pending_rows(&self, reader: &Reader) -> bool {
        let starts = self.open_data(reader).list_pending_starts();
        starts.first().is_some_and(|&start| start < self.root.rows.size)
    }

    /// Returns for each ordinal the range that holds its row, unless that is cached, is in the next
    /// round, or cannot be located without a round.
    pub(crate) fn locate_unread_rows(
        &self,
        reader: &Reader,
        ordinals: &[u32],
    ) -> Vec<Option<Range<u64>>> {
        let (data, rows) = (self.open_data(reader), &self.root.rows);
        let blocks = Vec::from_iter(ordinals.iter().map(|ordinal| ordinal / rows.rows_per_block));
        let Some(Ok(ranges)) = rows.locate_blocks(data, 0, &blocks).now_or_never() else {
            return vec![None; ordinals.len()];
        };
        let (cached, pending_starts) =
            (data.get_cached_ranges(&ranges), data.list_pending_starts());
        let select_unread = |(range, bytes): (Range<u64>, Option<_>)| {
            (bytes.is_none() && !pending_starts.contains(&range.start)).then_some(range)
        };
        ranges.into_iter().zip(cached).map(select_unread).collect()
    }
}
