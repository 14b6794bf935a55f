//! Speculative reads.

use std::ops::Range;

use crate::plan::SegmentReader;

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
