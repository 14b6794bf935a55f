//! What the root of a segment with ordered copies tells about the reads of a filtered search.

use std::ops::Range;

use crate::vector::extents::compute_read_cost;
use crate::vector::index::VectorIndex;
use crate::vector::key_filter::KeyFilter;
use crate::vector::ordered_copy::MatchBounds;

/// A probe of the clusters seldom costs less than this share of all codes, or these bytes.
const CHEAP_COPY_SHARE: f32 = 0.15;
const CHEAP_COPY_COST_MAX: f32 = 2e6;

/// The counts select the clusters if at least this share of the possible matches is certain.
const CERTAIN_SHARE_MIN: f32 = 0.125;

/// Otherwise up to this share of all codes is read from the copy. Requesting all clusters instead
/// reads more bytes, but scans only the near ones.
const UNCOUNTED_COPY_SHARE_MAX: f32 = 0.6;

/// A costlier copy is compared with the clusters of the exact matches, a round later.
const UNCOUNTED_COPY_COST_MAX: f32 = 12e6;

pub(super) struct CopyPlan<'a> {
    pub(super) bounds: MatchBounds<'a>,
    /// The copy blocks that may hold a match.
    pub(super) ranges: Vec<Range<u64>>,
    /// The cost of reading `ranges`, in bytes. It is infinite if no copy has all matches.
    pub(super) cost: f32,
    /// Whether `ranges` are read without a comparison with the clusters.
    pub(super) is_preferred: bool,
    /// Whether the codes are chosen without the filter's bytes, and so read in the same round.
    pub(super) is_sufficient: bool,
}

impl<'a> CopyPlan<'a> {
    pub(super) fn new(
        index: &'a VectorIndex,
        filter: &KeyFilter,
        request_cost: f32,
        are_deletions_known: bool,
    ) -> Option<Self> {
        let layout = index.header.extensions.copy_layout.as_ref()?;
        let bounds = layout.bound_matches(filter);
        let alternatives = layout.locate_matches(&bounds).into_iter().map(|runs| {
            let ranges: Vec<_> = runs.into_iter().map(|run| index.get_copy_range(run)).collect();
            (compute_read_cost(&ranges, request_cost), ranges)
        });
        let (cost, ranges) =
            alternatives.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((f32::INFINITY, Vec::new()));
        let length = index.get_codes_length() as f32;
        let is_counted = bounds.has_counts()
            && are_deletions_known
            && bounds.certain_count as f32 >= CERTAIN_SHARE_MIN * bounds.possible_count as f32;
        let uncounted_cost_max = (UNCOUNTED_COPY_SHARE_MAX * length).min(UNCOUNTED_COPY_COST_MAX);
        // The round for a directory outside the root also reads the filter.
        let saves_round = !is_counted && index.header.is_directory_in_root;
        let is_preferred = cost <= (CHEAP_COPY_SHARE * length).min(CHEAP_COPY_COST_MAX)
            || (saves_round && cost <= uncounted_cost_max);
        Some(Self { bounds, ranges, cost, is_preferred, is_sufficient: is_preferred || is_counted })
    }
}
