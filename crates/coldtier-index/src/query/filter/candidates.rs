//! The rows that may match a filter, and the verification of those that the indexes cannot decide.
//!
//! A ranking verifies its first candidates only. See `journal/pattern-search.md`.

use std::ops::Range;

use super::CompiledFilter;
use super::bounds::{Bounds, Check, IndexResult, RowBatch};
use crate::model::{Filter, Result};
use crate::plan::{Reader, try_join_all};
use crate::query::context::Context;
use crate::query::hits::Hit;
use crate::query::row_set::RowSet;
use crate::segment::{LiveSegment, Row, RowSection, SCAN_BATCH_SIZE, Segment};

/// The cost of reading one row by itself, in bytes of a scan.
const ROW_READ_COST: u64 = 100_000;

/// The nanoseconds to decompress and search one stored byte.
const VERIFIED_BYTE_COST: usize = 8;

/// Candidates that take up to this many requests are always read whole.
const WHOLE_ROW_REQUEST_COUNT_MIN: u64 = 48;

/// This many consecutive rows share a request. Similar texts are in one cluster, so they are close.
const ROWS_PER_REQUEST: u32 = 16;

/// A scan of more bytes takes so many rounds that one more attempt to avoid it is cheap.
const LONG_SCAN_SIZE: u64 = 128 << 20;

/// The range of the factor by which an attempt ranks more candidates than the previous one.
const DEPTH_GROWTH_MIN: usize = 3;
const DEPTH_GROWTH_MAX: usize = 16;

/// The live rows of each segment that a filter's indexes do not exclude.
pub(in crate::query) struct Candidates<'a> {
    reader: &'a Reader,
    rows: Vec<RowSet>,
    /// For each segment, unless its indexes are exact for the filter.
    undecided: Vec<Option<UndecidedRows<'a>>>,
}

/// The candidates of a segment that `check` may still reject.
struct UndecidedRows<'a> {
    segment: &'a Segment,
    rows: RowSet,
    /// A scan reads these rows, from the first to the last that was undecided.
    span: Range<u32>,
    check: Check,
    /// A few candidates may be read whole, which saves the results a round of their own.
    allows_whole_rows: bool,
}

impl<'a> Candidates<'a> {
    /// Evaluates `filter` on the indexes, in at most one round.
    pub(in crate::query) async fn read(
        context: Context<'a>,
        filter: Option<&Filter>,
    ) -> Result<Self> {
        let reader = context.reader;
        let Some(filter) = filter else {
            let rows = context.snapshot.segments.iter().map(RowSet::from_live_rows).collect();
            return Ok(Self { reader, rows, undecided: Vec::new() });
        };
        Self::read_compiled(context, CompiledFilter::compile_reserved(context, filter).await?).await
    }

    pub(in crate::query) async fn read_compiled(
        context: Context<'a>,
        filter: CompiledFilter<'_>,
    ) -> Result<Self> {
        let reader = context.reader;
        let segments = context.join_segments(|live| read_segment(&filter, context, live));
        let (rows, undecided) = segments.await?.into_iter().unzip();
        Ok(Self { reader, rows, undecided })
    }

    /// Removes the rows that `allowed_rows` lacks for their segment.
    pub(in crate::query) fn restrict_rows(mut self, allowed_rows: Option<&[RowSet]>) -> Self {
        for (index, allowed) in allowed_rows.into_iter().flatten().enumerate() {
            let undecided = self.undecided.get_mut(index).and_then(Option::as_mut);
            for rows in [&mut self.rows[index]].into_iter().chain(undecided.map(|u| &mut u.rows)) {
                *rows = rows.clone().into_intersection(allowed);
            }
        }
        self
    }

    /// Declares that the caller will not read the rows of the matches.
    pub(super) fn without_whole_rows(mut self) -> Self {
        self.undecided.iter_mut().flatten().for_each(|rows| rows.allows_whole_rows = false);
        self
    }

    /// Returns the matching rows of each segment.
    pub(in crate::query) async fn into_matches(mut self) -> Result<Vec<RowSet>> {
        self.verify_rows(|_, undecided| undecided.list_rows()).await?;
        Ok(self.rows)
    }

    /// Returns the result of `rank_rows` for the matching rows and `count`. That function returns
    /// at least the first `count` of the given rows, in an order that does not depend on the others.
    pub(in crate::query) async fn find_first_hits(
        mut self,
        count: usize,
        rank_rows: impl Fn(&[RowSet], usize) -> Result<Vec<Hit>>,
    ) -> Result<Vec<Hit>> {
        let is_precise = self.iter_undecided().all(|rows| rows.check.is_likely_to_pass());
        let mut depth = if is_precise { count + count / 2 + 2 } else { 4 * count + 8 };
        let mut is_first = true;
        while self.count_undecided_rows() > 2 * depth && (is_first || self.prepare_attempt(depth)) {
            let mut hits = rank_rows(&self.rows, depth)?;
            hits.retain(|hit| self.is_undecided(hit));
            self.verify_rows(|segment_index, _| {
                let own_hits = hits.iter().filter(|hit| hit.segment_index == segment_index);
                own_hits.map(|hit| hit.ordinal).collect()
            })
            .await?;
            let first_hits = rank_rows(&self.rows, count)?;
            if !first_hits.iter().any(|hit| self.is_undecided(hit)) {
                return Ok(first_hits);
            }
            hits.retain(|hit| self.rows[hit.segment_index].contains(hit.ordinal));
            let growth = (DEPTH_GROWTH_MIN * count).checked_div(hits.len()).unwrap_or(usize::MAX);
            depth *= growth.clamp(DEPTH_GROWTH_MIN, DEPTH_GROWTH_MAX);
            is_first = false;
        }
        let reader = self.reader;
        let matches = self.into_matches().await?;
        reader.defer_computation().await;
        rank_rows(&matches, count)
    }

    /// Reports whether a further attempt on `depth` rows is better than verifying all of them. If a
    /// scan reads about as much and takes one round, it requests that, and attempts only save CPU time.
    fn prepare_attempt(&mut self, depth: usize) -> bool {
        let scan_size: u64 = self.iter_undecided().map(UndecidedRows::get_scan_size).sum();
        if scan_size > LONG_SCAN_SIZE.min(2 * depth as u64 * ROW_READ_COST) {
            return self.count_undecided_rows() > 4 * depth;
        }
        if self.iter_undecided().any(|rows| rows.get_scan_size() > SCAN_BATCH_SIZE)
            || self.iter_undecided().all(|rows| rows.prefers_whole_rows(&rows.rows.list_rows()))
        {
            return false;
        }
        self.undecided.iter_mut().flatten().for_each(|rows| rows.request_scan(self.reader));
        true
    }

    fn count_undecided_rows(&self) -> usize {
        self.iter_undecided().map(|undecided| undecided.rows.count_rows()).sum()
    }

    fn iter_undecided(&self) -> impl Iterator<Item = &UndecidedRows<'a>> {
        self.undecided.iter().flatten()
    }

    fn is_undecided(&self, hit: &Hit) -> bool {
        self.undecided[hit.segment_index].as_ref().is_some_and(|u| u.rows.contains(hit.ordinal))
    }

    /// Decides the rows that `select_rows` returns for a segment's index and undecided rows.
    async fn verify_rows(
        &mut self,
        select_rows: impl Fn(usize, &RowSet) -> Vec<u32>,
    ) -> Result<()> {
        let segments = self.rows.iter_mut().zip(&mut self.undecided).enumerate();
        let scans = segments.filter_map(|(index, (candidates, undecided))| {
            let undecided = undecided.as_mut()?;
            let ordinals = select_rows(index, &undecided.rows);
            Some(undecided.remove_mismatches(self.reader, ordinals, candidates))
        });
        try_join_all(Vec::from_iter(scans)).await.map(drop)
    }
}

async fn read_segment<'a>(
    filter: &CompiledFilter<'_>,
    context: Context<'_>,
    live: &'a LiveSegment,
) -> Result<(RowSet, Option<UndecidedRows<'a>>)> {
    let (segment, reader) = (&*live.segment, context.reader);
    Ok(match filter.read_index(context, segment).await? {
        IndexResult::Exact(rows) => (rows.without_deleted_rows(live), None),
        IndexResult::Bounded(Bounds { subset, superset, check }) => {
            let candidates = superset.without_deleted_rows(live);
            let rows = candidates.clone().into_difference(&subset);
            // A first attempt on such rows usually fails, and would delay the scan by a round or two.
            let live_count = u64::from(rows.get_capacity()).saturating_sub(live.deleted.len());
            let needs_scan =
                !check.is_likely_to_pass() && 2 * rows.count_rows() as u64 > live_count;
            let span = rows.get_span();
            let mut undecided =
                UndecidedRows { segment, rows, span, check, allows_whole_rows: true };
            if needs_scan
                && undecided.open_copy().is_some()
                && undecided.get_scan_size() <= SCAN_BATCH_SIZE
            {
                undecided.request_scan(reader);
            }
            (candidates, Some(undecided))
        }
    })
}

impl<'a> UndecidedRows<'a> {
    fn open_copy(&self) -> Option<RowSection<'a>> {
        self.segment.open_strings(self.check.get_only_attribute()?)
    }

    /// Returns the smallest section that has the attributes of the check.
    fn open_scan(&self) -> RowSection<'a> {
        self.open_copy().unwrap_or(self.segment.open_rows())
    }

    fn get_scan_size(&self) -> u64 {
        let range = self.open_scan().locate_span(self.span.clone());
        range.end - range.start
    }

    /// Adds the span of [`Self::open_scan`] to the next round, after which no verification needs one.
    fn request_scan(&mut self, reader: &Reader) {
        self.open_scan().request_span(reader, self.span.clone());
        self.allows_whole_rows = false;
    }

    /// Reports whether the whole rows of the ascending `ordinals` cost much less than a scan.
    fn prefers_whole_rows(&self, ordinals: &[u32]) -> bool {
        let requests = ordinals.chunk_by(|a, b| a / ROWS_PER_REQUEST == b / ROWS_PER_REQUEST);
        let request_count_max = self.get_scan_size() / ROW_READ_COST / 2;
        self.allows_whole_rows
            && requests.count() as u64 <= request_count_max.max(WHOLE_ROW_REQUEST_COUNT_MIN)
    }

    /// Decides `ordinals`, and removes from `candidates` those that fail the check.
    async fn remove_mismatches(
        &mut self,
        reader: &Reader,
        mut ordinals: Vec<u32>,
        candidates: &mut RowSet,
    ) -> Result<()> {
        ordinals.sort_unstable();
        let section = if self.prefers_whole_rows(&ordinals) {
            self.segment.open_rows()
        } else {
            self.open_scan()
        };
        for ordinals in section.split_scan(&ordinals) {
            let rows = &section.read_rows(reader, ordinals).await?;
            let byte_count: usize = rows.iter().map(Row::get_stored_size).sum();
            reader.charge_work(byte_count * self.check.count_passes() * VERIFIED_BYTE_COST).await;
            let mut batch_rows = RowSet::create_empty(candidates.get_capacity());
            batch_rows.insert_rows(ordinals);
            let matches =
                self.check.find_matches(RowBatch { reader, ordinals, rows }, batch_rows)?;
            for &ordinal in ordinals {
                self.rows.remove(ordinal);
                if !matches.contains(ordinal) {
                    candidates.remove(ordinal);
                }
            }
        }
        Ok(())
    }
}
