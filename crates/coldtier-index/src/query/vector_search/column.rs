//! The searched column of one segment, and its rows that match.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::copy_plan::CopyPlan;
use super::mask::BitMask;
use super::{Neighbor, VectorSearch};
use crate::format::FormatVersion;
use crate::model::{DistanceMetric, IndexError, Result, VectorType};
use crate::plan::{DataLocation, Reader, Retention, SegmentReader};
use crate::segment::{LiveSegment, Segment, Snapshot, is_probably_cached, request_uncached_range};
use crate::simd::prefetch_far_bytes;
use crate::vector::compute_digest;
use crate::vector::distance::ExactScorer;
use crate::vector::index::VectorIndex;
use crate::vector::key_filter::FilterSummary;

/// Clusters up to this length are requested whole when that saves a round: one connection transfers
/// them in the time of a round.
const SPECULATIVE_CODES_LENGTH_MAX: u64 = 7_000_000;

/// A filter that is expected to have at most this many matches is read before any codes.
const SELECTIVE_MATCH_COUNT_MAX: f32 = 32.0;

/// A copy that costs at most this many requests is read even then, in case the matches are more.
const SELECTIVE_COPY_REQUEST_COUNT_MAX: f32 = 8.0;

/// Behind such a filter, or in a larger segment, up to this many matches are scored without their codes.
const DIRECT_MATCH_COUNT_MAX: usize = 128;

/// The nanoseconds to select and score one row. Its bytes alone understate them for a short vector.
const SCORED_ROW_COST: usize = 2000;

/// The number of rows by which prefetching precedes exact scoring.
const PREFETCHED_VECTOR_COUNT: usize = 3;

/// Up to this many ordinals are read as one range each.
const SINGLE_ORDINAL_COUNT_MAX: usize = 16 << 10;

pub(super) struct Column<'a> {
    pub(super) segment_index: usize,
    pub(super) index: &'a VectorIndex,
    /// The number of final positions whose distance is known to be that of a zero vector.
    zero_count: u32,
    /// Whether all clusters are requested beside the filter. That saves a round only if every
    /// segment then has its codes.
    pub(super) is_speculative: bool,
    pub(super) is_filtered: bool,
    is_selective: bool,
    /// Whether the rows are in the head or read whole.
    pub(super) are_rows_free: bool,
    /// With a filter, in a segment that has an ordered copy.
    pub(super) copy: Option<CopyPlan<'a>>,
    live: &'a LiveSegment,
    pub(super) reader: &'a Reader,
    retention: Option<&'a Retention<'a>>,
}

impl<'a> Column<'a> {
    /// Opens the column in each segment that has it. A search that other units share has no `retention`,
    /// since it has a plan of its own.
    pub(super) fn open_all(
        snapshot: &'a Snapshot,
        reader: &'a Reader,
        search: &VectorSearch<'_>,
        filter: Option<&FilterSummary>,
        retention: Option<&'a Retention<'a>>,
    ) -> Result<Vec<Self>> {
        let is_read_whole = snapshot.is_read_whole();
        let is_selective = filter
            .and_then(|f| f.match_count)
            .is_some_and(|count| count <= SELECTIVE_MATCH_COUNT_MAX);
        let mut columns = Vec::with_capacity(snapshot.segments.len());
        for (segment_index, live) in snapshot.segments.iter().enumerate() {
            let Some(index) = live.segment.get_vector_index(search.attribute_id) else { continue };
            let (length, expected) =
                (search.vector.len(), index.header.vector_type.dimension_count);
            if length != expected as usize {
                return Err(IndexError::InvalidRequest(format!(
                    "query vector has {length} dimensions, expected {expected}"
                )));
            }
            let (vector_count, row_count) =
                (index.get_vector_count(), live.segment.get_row_count());
            if vector_count > row_count {
                return Err(IndexError::Corrupt(format!(
                    "vector index has {vector_count} vectors for {row_count} rows"
                )));
            }
            let is_cosine = search.metric == DistanceMetric::CosineDistance;
            let zero_count = if is_cosine { index.header.zero_count } else { 0 };
            let is_inline = matches!(live.segment.get_location(), DataLocation::Inline(_));
            let mut column = Self {
                segment_index,
                index,
                zero_count,
                is_speculative: false,
                is_filtered: filter.is_some(),
                is_selective,
                are_rows_free: is_read_whole || is_inline,
                copy: None,
                live,
                reader,
                retention,
            };
            let request_cost = column.get_request_cost();
            column.copy = filter
                .and_then(|f| {
                    CopyPlan::new(index, &f.keys, request_cost, !column.awaits_ordinals())
                })
                .filter(|copy| {
                    !is_selective || copy.cost <= SELECTIVE_COPY_REQUEST_COUNT_MAX * request_cost
                });
            columns.push(column);
        }
        if !is_selective
            && columns.iter().all(|column| column.has_few_codes() || column.is_planned_from_root())
        {
            for column in &mut columns {
                column.is_speculative = (filter.is_some() || column.awaits_ordinals())
                    && !column.is_planned_from_root();
            }
        }
        Ok(columns)
    }

    pub(super) fn get_segment(&self) -> &'a Segment {
        &self.live.segment
    }

    pub(super) fn has_digests(&self) -> bool {
        self.live.segment.get_format_version() >= FormatVersion::V3
    }

    pub(super) fn open_data(&self) -> SegmentReader<'a> {
        self.live.segment.open_data(self.reader)
    }

    /// Reads `ranges` of codes, which the search holds while it reads rows.
    pub(super) async fn read_codes(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        self.open_data().read_preliminary_ranges(ranges, self.retention).await
    }

    /// Reports whether the positions of the deleted rows need a read.
    fn awaits_ordinals(&self) -> bool {
        self.index.header.has_ordinals && !self.live.deleted.is_empty()
    }

    /// Reports whether reading any cluster takes no further request.
    pub(super) fn are_clusters_free(&self) -> bool {
        self.are_rows_free || self.is_speculative
    }

    fn has_few_codes(&self) -> bool {
        self.index.get_clusters_length() <= SPECULATIVE_CODES_LENGTH_MAX
    }

    /// Reports whether the codes of a filtered search are chosen without the filter's bytes.
    pub(super) fn is_planned_from_root(&self) -> bool {
        self.copy.as_ref().is_some_and(|copy| copy.is_sufficient)
    }

    /// Returns the unneeded bytes that cost as much as one more request.
    pub(super) fn get_request_cost(&self) -> f32 {
        self.index.get_request_cost()
    }

    /// Returns the live positions of a column that awaits no ordinals, unless that is all of them.
    pub(super) fn get_live_mask(&self) -> Option<BitMask> {
        self.live.get_live_rows().map(BitMask::from_bit_set)
    }

    /// Returns about the bytes of the row at `position`. Those of a further column are all apart.
    pub(super) fn estimate_row_range(&self, position: u32) -> Range<u64> {
        let length = self.get_segment().get_mean_row_length();
        let stride = if self.index.header.has_ordinals { 1 << 30 } else { length };
        u64::from(position) * stride..u64::from(position) * stride + length
    }

    /// Adds to the next round what the search will probably need once its matches are known.
    pub(super) fn request_index(&self, is_approximate: bool) {
        let data = self.open_data();
        request_uncached_range(data, self.index.get_ordinals_range());
        if is_approximate && let Some(range) = self.index.get_directory_range() {
            request_uncached_range(data, range);
        }
        if is_approximate && self.is_speculative {
            request_uncached_range(data, self.index.get_clusters_range());
        }
    }

    /// Selects the positions of `matches`, or of all live rows.
    pub(super) async fn select_rows(
        &'a self,
        matches: Option<&FixedBitSet>,
        is_approximate: bool,
    ) -> Result<MatchingRows<'a>> {
        let mut mask = matches.or_else(|| self.live.get_live_rows()).map(BitMask::from_bit_set);
        let mut ordinals = None;
        if self.index.header.has_ordinals {
            let (data, range) = (self.open_data(), self.index.get_ordinals_range());
            if let Some(mask) = &mut mask {
                if !is_probably_cached(data, &range) {
                    self.request_index(is_approximate);
                }
                let bytes = ordinals.insert(data.read_range(range).await?);
                *mask = mask.gather_bits(bytes.as_chunks().0);
            } else {
                request_uncached_range(data, range);
            }
        }
        Ok(MatchingRows { column: self, mask, ordinals })
    }
}

/// The positions of a column that are live and pass the filter.
pub(super) struct MatchingRows<'a> {
    pub(super) column: &'a Column<'a>,
    /// `None` if every position matches.
    pub(super) mask: Option<BitMask>,
    /// The ordinal of each position, if they differ and were read.
    ordinals: Option<Bytes>,
}

impl MatchingRows<'_> {
    /// Returns all positions of the same column.
    pub(super) fn remove_mask(&self) -> Self {
        Self { column: self.column, mask: None, ordinals: None }
    }

    /// Returns the position of the first zero vector.
    pub(super) fn get_zero_start(&self) -> u32 {
        self.column.index.get_vector_count() - self.column.zero_count
    }

    /// Reports whether `position` matches. That of a block's padding is beyond the clusters.
    pub(super) fn is_clustered_match(&self, position: u32) -> bool {
        position < self.column.index.header.clustered_count
            && self.mask.as_ref().is_none_or(|mask| mask.get_block_bits(position) & 1 == 1)
    }

    #[inline(always)]
    pub(super) fn count_matches(&self, positions: Range<u32>) -> usize {
        let Some(mask) = &self.mask else { return positions.len() };
        mask.count_bits(positions)
    }

    pub(super) fn count_clustered_matches(&self) -> usize {
        self.count_matches(0..self.column.index.header.clustered_count)
    }

    pub(super) fn list_positions(&self, positions: Range<u32>) -> Vec<u32> {
        match &self.mask {
            Some(mask) => mask.list_bits(positions),
            None => positions.collect(),
        }
    }

    /// Lists the matches from `first_position` on whose distance requires their row.
    pub(super) fn list_scored_positions(&self, first_position: u32) -> Vec<u32> {
        self.list_positions(first_position..self.get_zero_start())
    }

    /// Reports whether the matches are so few that their rows may cost less than a round for codes.
    pub(super) fn may_score_directly(&self) -> bool {
        (self.column.is_selective || !self.column.has_few_codes())
            && self.count_clustered_matches() <= DIRECT_MATCH_COUNT_MAX
    }

    /// Converts `positions` to ordinals.
    pub(super) async fn read_ordinals(&self, mut positions: Vec<u32>) -> Result<Vec<u32>> {
        let (index, mut ordinals) = (self.column.index, self.ordinals.clone());
        if ordinals.is_none()
            && index.header.has_ordinals
            && positions.len() > SINGLE_ORDINAL_COUNT_MAX
        {
            ordinals = Some(self.column.open_data().read_range(index.get_ordinals_range()).await?);
        }
        if let Some(ordinals) = ordinals {
            let ordinals = ordinals.as_chunks().0;
            positions.iter_mut().for_each(|p| *p = u32::from_le_bytes(ordinals[*p as usize]));
        } else if self.column.index.header.has_ordinals {
            let start = self.column.index.get_ordinals_range().start;
            let offsets = positions.iter().map(|&position| start + 4 * u64::from(position));
            let ranges: Vec<_> = offsets.map(|offset| offset..offset + 4).collect();
            let entries = self.column.open_data().read_ranges(&ranges).await?;
            positions = entries.iter().map(|e| u32::from_le_bytes(e.as_chunks().0[0])).collect();
        }
        Ok(positions)
    }

    /// Computes the exact distances of `positions`, and returns at least the nearest of them.
    pub(super) async fn score_rows(
        &self,
        positions: Vec<u32>,
        search: &VectorSearch<'_>,
    ) -> Result<Vec<Neighbor>> {
        self.score_ordinals(self.read_ordinals(positions).await?, search).await
    }

    /// Like [`Self::score_rows`], for `ordinals`.
    pub(super) async fn score_ordinals(
        &self,
        ordinals: Vec<u32>,
        search: &VectorSearch<'_>,
    ) -> Result<Vec<Neighbor>> {
        self.visit_scored_ordinals(ordinals, search, |_| ()).await
    }

    /// Like [`Self::score_ordinals`], and passes every row to `visit`.
    pub(super) async fn visit_scored_ordinals(
        &self,
        mut ordinals: Vec<u32>,
        search: &VectorSearch<'_>,
        mut visit: impl FnMut(Neighbor),
    ) -> Result<Vec<Neighbor>> {
        if ordinals.is_empty() {
            return Ok(Vec::new());
        }
        let Column { segment_index, index, live, reader, .. } = *self.column;
        // The driver knows the cost of an exact search beforehand.
        if !search.is_exact {
            reader.charge_work(ordinals.len() * SCORED_ROW_COST).await;
        }
        let vector_type = VectorType { metric: search.metric, ..index.header.vector_type };
        let mut scorer = ExactScorer::new(vector_type, search.vector);
        let mut neighbors = Vec::new();
        ordinals.sort_unstable();
        ordinals.dedup();
        for batch in live.segment.split_scan(&ordinals) {
            self.retain_nearest(&mut neighbors, search.top_k).await?;
            // Many searches of one request may wait for the same round.
            neighbors.shrink_to_fit();
            let rows = live.segment.read_rows(reader, batch).await?;
            neighbors.reserve(batch.len());
            let vectors = rows.iter().map(|row| row.get_vector_bytes(search.attribute_id));
            let vectors = vectors.collect::<Result<Vec<_>>>()?;
            vectors.iter().take(PREFETCHED_VECTOR_COUNT).copied().for_each(prefetch_far_bytes);
            let batch_start = neighbors.len();
            for (row_index, (stored, &ordinal)) in vectors.iter().zip(batch).enumerate() {
                let upcoming = vectors.get(row_index + PREFETCHED_VECTOR_COUNT);
                prefetch_far_bytes(upcoming.copied().unwrap_or_default());
                let distance = scorer.compute_distance(stored)?;
                let neighbor = Neighbor { segment_index, ordinal, distance, digest: None };
                visit(neighbor);
                neighbors.push(neighbor);
            }
            if !search.is_exact {
                add_digests(&mut neighbors[batch_start..], &vectors, search.top_k);
            }
        }
        self.retain_nearest(&mut neighbors, search.top_k).await?;
        neighbors.shrink_to_fit();
        Ok(neighbors)
    }
}

/// Gives the `top_k` nearest of `neighbors`, and their ties, the digests of their stored `vectors`.
fn add_digests(neighbors: &mut [Neighbor], vectors: &[&[u8]], top_k: usize) {
    let mut distance_max = f64::INFINITY;
    if top_k < neighbors.len() {
        let mut distances = Vec::from_iter(neighbors.iter().map(|neighbor| neighbor.distance));
        distance_max = *distances.select_nth_unstable_by(top_k.saturating_sub(1), f64::total_cmp).1;
    }
    for (neighbor, stored) in neighbors.iter_mut().zip(vectors) {
        neighbor.digest = (neighbor.distance <= distance_max).then(|| compute_digest(stored));
    }
}
