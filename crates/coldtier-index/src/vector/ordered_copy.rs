//! Copies of the codes in the order of an attribute, so that a filter on it selects its codes from
//! the root alone. See `journal/filtered-vector-search.md`.
//!
//! In version 2, a column with 256 KiB of codes repeats them in the order of up to two filterable
//! scalar attributes, so that a filter on those selects its codes from the root. The builder
//! chooses the attributes from a sample of each segment's values:
//!
//! | Attribute | Candidates | Preferred, in order | Its copy holds |
//! |---|---|---|---|
//! | Category | up to 64 values | several values; strings; evenly spread values | the values with at most 30% of the rows |
//! | Key | more values | no full-text index; `glob`; strings that several rows share; datetimes; long common prefixes | all rows |
//!
//! A *bucket* is a range of one attribute's keys: about 32 for the category, and the square root of
//! the row count, up to 1,024, for the key. Bucket 0 holds missing values, and a frequent value has
//! a bucket of its own. A *cell* is the rows with the same two buckets. Consecutive cells form up
//! to 64 *groups*.
//!
//! ```text
//! copy layout = for each attribute: id, the least key of each bucket from 2 on, the bucket of each cell;
//!               rows of each cell, cells of each copy, cells of each group, counts (all in postcard encoding)
//! counts      = 32 bytes for each cluster: group i in the low half of byte i, and group i + 32 in its high half
//! copy        = copy blocks, with the rows in the order of the copy's cells
//! copy block  = position u32 x 16, cluster u32 x 16, block
//! ```
//!
//! A count `c` stands for `c + floor(c^3 / 32)` units of `ceil(rows / clusters / 160)` rows, and is
//! 0 only for no row. The counts are empty if the directory is not in the root or has over 4,096
//! clusters.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::codes::get_block_length;
use super::key_filter::{Coverage, KeyFilter};
use crate::model::AttributeId;
use crate::simd::BLOCK_ROW_COUNT;

/// The length of the positions and cluster indexes of a copy block.
pub(crate) const LOCATIONS_LENGTH: usize = 8 * BLOCK_ROW_COUNT;

/// The counts of one cluster. Byte `i` has group `i` in its low half, and group `i + COUNTS_LENGTH`
/// in its high half.
pub(crate) const COUNTS_LENGTH: usize = 32;
pub(crate) const GROUP_COUNT: usize = 2 * COUNTS_LENGTH;

/// Counts are in units of one row for each this many rows of a mean cluster.
const CLUSTER_ROWS_PER_COUNT_UNIT: usize = 160;

/// The root's description of the copies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyLayout {
    pub(crate) attributes: Vec<CopyAttribute>,
    /// The number of rows of each cell.
    pub(crate) cell_sizes: Vec<u32>,
    /// The cells of each copy, in stored order. A copy starts at a block, and may omit cells.
    pub(crate) copies: Vec<Vec<u32>>,
    /// The number of cells of each group.
    pub(crate) group_sizes: Vec<u32>,
    /// Empty in a large column, where a broad filter is read before the clusters.
    pub(crate) counts: Bytes,
}

/// An attribute that orders a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyAttribute {
    pub(crate) attribute_id: AttributeId,
    /// See [`find_bucket`](super::key_filter::find_bucket).
    pub(crate) separators: Vec<Vec<u8>>,
    pub(crate) cell_buckets: Vec<u16>,
}

pub(crate) fn get_copy_block_length(bit_count: usize) -> usize {
    LOCATIONS_LENGTH + get_block_length(bit_count)
}

/// Returns the rows in one unit of the counts of `cluster_count` clusters with `row_count` rows.
pub(crate) fn compute_count_unit(row_count: usize, cluster_count: usize) -> usize {
    row_count.div_ceil(CLUSTER_ROWS_PER_COUNT_UNIT * cluster_count.max(1))
}

/// Returns the unit count that a four-bit `code` represents: exactly up to 3, and at most 120.
#[inline(always)]
pub(crate) fn decode_count(code: u8) -> u16 {
    let code = u16::from(code);
    code + code * code * code / 32
}

impl CopyLayout {
    pub(crate) fn validate_layout(&self, row_count: u32, cluster_count: u32) -> Result<(), String> {
        let sum_sizes = |sizes: &[u32]| sizes.iter().map(|&size| size as usize).sum::<usize>();
        let cell_count = self.cell_sizes.len();
        let has_valid_buckets = |CopyAttribute { separators, cell_buckets, .. }: &CopyAttribute| {
            cell_buckets.len() == cell_count
                && cell_buckets.iter().all(|&bucket| usize::from(bucket) < separators.len() + 2)
        };
        let has_distinct_cells = |cells: &Vec<u32>| {
            let mut is_unused = vec![true; cell_count];
            cells.iter().all(|&cell| is_unused.get_mut(cell as usize).is_some_and(std::mem::take))
        };
        let is_valid = sum_sizes(&self.cell_sizes) == row_count as usize
            && sum_sizes(&self.group_sizes) == cell_count
            && self.copies.iter().all(has_distinct_cells)
            && self.group_sizes.len() <= GROUP_COUNT
            && [0, cluster_count as usize * COUNTS_LENGTH].contains(&self.counts.len())
            && self.attributes.iter().all(has_valid_buckets);
        is_valid.then_some(()).ok_or_else(|| {
            format!(
                "{cell_count} cells do not describe {row_count} rows in {cluster_count} clusters"
            )
        })
    }

    /// Iterates over the cells of a copy, with their rows in it.
    pub(crate) fn iterate_cells(&self, copy: &[u32]) -> impl Iterator<Item = (usize, Range<u32>)> {
        copy.iter().map(|&cell| cell as usize).scan(0, |end, cell| {
            Some((cell, std::mem::replace(end, *end + self.cell_sizes[cell])..*end))
        })
    }

    /// Returns, for each copy that has all possible matches, the blocks that hold them.
    pub(crate) fn locate_matches(&self, bounds: &MatchBounds<'_>) -> Vec<Vec<Range<u64>>> {
        let (mut alternatives, mut first_block, size) = (Vec::new(), 0, BLOCK_ROW_COUNT as u64);
        for copy in &self.copies {
            let (mut runs, mut match_count, mut end) = (Vec::<Range<u64>>::new(), 0, first_block);
            for (cell, rows) in self.iterate_cells(copy) {
                end = first_block + u64::from(rows.end).div_ceil(size);
                if bounds.cells[cell] != Coverage::None {
                    let start = first_block + u64::from(rows.start) / size;
                    match runs.last_mut() {
                        Some(run) if start <= run.end => run.end = end,
                        _ => runs.push(start..end),
                    }
                    match_count += rows.len();
                }
            }
            alternatives.extend((match_count == bounds.possible_count).then_some(runs));
            first_block = end;
        }
        alternatives
    }

    /// Returns what the root tells about the matches of `filter`.
    pub(crate) fn bound_matches(&self, filter: &KeyFilter) -> MatchBounds<'_> {
        let counts = self.counts.as_chunks().0;
        let row_count = self.cell_sizes.iter().sum::<u32>() as usize;
        let mut bounds = MatchBounds {
            cells: self.cover_cells(filter),
            possible_count: 0,
            certain_count: 0,
            certain_shares: [0; GROUP_COUNT],
            possible_shares: [0; GROUP_COUNT],
            counts,
            count_unit: compute_count_unit(row_count, counts.len()) as f32,
        };
        let mut cells = bounds.cells.iter().zip(&self.cell_sizes);
        for (group_index, &cell_count) in self.group_sizes.iter().enumerate() {
            let (mut row_count, mut possible_count, mut is_certain) = (0, 0, true);
            for (&coverage, &size) in cells.by_ref().take(cell_count as usize) {
                is_certain &= coverage == Coverage::All;
                possible_count += if coverage == Coverage::None { 0 } else { size as usize };
                row_count += size as usize;
            }
            let share =
                (possible_count * usize::from(FULL_SHARE)).div_ceil(row_count.max(1)) as u16;
            bounds.possible_count += possible_count;
            bounds.possible_shares[group_index] = share;
            if is_certain {
                bounds.certain_count += possible_count;
                bounds.certain_shares[group_index] = share;
            }
        }
        bounds
    }

    fn cover_cells(&self, filter: &KeyFilter) -> Vec<Coverage> {
        let fill_cells = |coverage| vec![coverage; self.cell_sizes.len()];
        match filter {
            KeyFilter::And(filters) | KeyFilter::Or(filters) => {
                let is_and = matches!(filter, KeyFilter::And(_));
                let mut cells = fill_cells(if is_and { Coverage::All } else { Coverage::None });
                for filter in filters {
                    for (cell, other) in cells.iter_mut().zip(self.cover_cells(filter)) {
                        *cell = if is_and { other.min(*cell) } else { other.max(*cell) };
                    }
                }
                cells
            }
            KeyFilter::Not(filter) => {
                self.cover_cells(filter).into_iter().map(Coverage::negate_coverage).collect()
            }
            KeyFilter::Keys(id, condition) => {
                let Some(attribute) = self.attributes.iter().find(|a| a.attribute_id == *id) else {
                    return fill_cells(Coverage::Unknown);
                };
                let buckets = condition.cover_buckets(&attribute.separators);
                attribute.cell_buckets.iter().map(|&bucket| buckets[usize::from(bucket)]).collect()
            }
            KeyFilter::Unknown => fill_cells(Coverage::Unknown),
        }
    }
}

/// The share of a group that represents all of its rows.
const FULL_SHARE: u16 = 64;

/// Bounds on the rows that match a filter, deleted rows included.
pub(crate) struct MatchBounds<'a> {
    cells: Vec<Coverage>,
    /// The number of rows in the cells that may have a match.
    pub(crate) possible_count: usize,
    /// The number of rows in the groups that match entirely.
    pub(crate) certain_count: usize,
    certain_shares: [u16; GROUP_COUNT],
    possible_shares: [u16; GROUP_COUNT],
    counts: &'a [[u8; COUNTS_LENGTH]],
    count_unit: f32,
}

impl MatchBounds<'_> {
    pub(crate) fn has_counts(&self) -> bool {
        !self.counts.is_empty()
    }

    /// Estimates how many rows of a cluster certainly match, and how many may match.
    #[inline(always)]
    pub(crate) fn count_matches(&self, cluster_index: u32) -> [f32; 2] {
        let mut counts = [0; GROUP_COUNT];
        for (index, byte) in self.counts[cluster_index as usize].into_iter().enumerate() {
            counts[index] = decode_count(byte & 15);
            counts[index + COUNTS_LENGTH] = decode_count(byte >> 4);
        }
        [&self.certain_shares, &self.possible_shares].map(|shares| {
            let products =
                counts.iter().zip(shares).map(|(count, &share)| count.wrapping_mul(share));
            self.count_unit * f32::from(products.fold(0, u16::wrapping_add)) / f32::from(FULL_SHARE)
        })
    }
}
