//! Merges the rankings of all units into one page.
//!
//! The merge repeatedly takes the best of each unit's next row. For exact rankings that is their
//! order. With `limit.per`, an approximate search is ordered only within its stages, but a prefix of the merge depends
//! only on prefixes of the units' sequences, so all pages still share one sequence.
//!
//! Each unit applies `limit.per` to its own rows, and the merge applies it again. No row of the
//! result is lost: under any key, the cap leaves no more rows before it in its unit than in all units.
//!
//! The same holds for any subset of the units. So once the rows that have arrived fill the memory of
//! a merge, they are merged, and only those up to the end of the page are kept.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::ops::Range;
use std::sync::atomic::Ordering;

use futures::lock::MutexGuard;
use rustc_hash::FxHashMap;

use super::resources::HeldMemory;
use super::{Coordinator, UnitRow, reject_output};
use crate::model::{Id, LimitPerKey, Ranking, Result, RowQuery, SortKey};
use crate::query::score::derive_min_score;
use crate::query::task::{ScoreScope, Task, TaskOutput};
use crate::query::values::{KeyTuple, LongKeyForm, find_truncated_ties, sort_by_keys};

/// The memory of a row during a merge, with its id, and the further memory for each of its keys.
const MERGED_ROW_BYTES: usize = 320;
const MERGED_KEY_BYTES: usize = 256;

/// A sort of more keys takes over a millisecond, and runs on the pool.
const INLINE_ROW_COUNT_MAX: usize = 4096;

/// The size of the long keys of many tied rows is estimated from this many.
const SAMPLED_KEY_COUNT: usize = 8;

/// The score and its remainder, as integers that ascend in the order of the ranking, and the index of
/// the namespace.
type OrderKey = [i64; 3];

/// The start of the sort keys of each row, and the indexes of the rows whose order needs the rest.
type TruncatedKeys = (Vec<KeyTuple>, BTreeSet<usize>);

/// Orders tied rows: the index of the namespace, and the id.
type TieKey = (usize, Id);

impl Coordinator<'_> {
    /// Returns the rows from `offset` to `offset + limit`.
    pub(super) async fn rank_page(
        &self,
        query_index: usize,
        query: &RowQuery,
    ) -> Result<Vec<UnitRow>> {
        let shares_bounds = || self.units.iter().filter(|unit| !unit.is_small()).count() > 1;
        let mut rows = match (&query.ranking, &query.limit_per_key) {
            (Ranking::ApproximateNearest(vector), None) if shares_bounds() => {
                Box::pin(self.search_neighbors(query_index, query, vector)).await?
            }
            _ => self.rank_rows(query_index, query).await?,
        };
        rows.truncate(query.offset + query.limit);
        rows.drain(..query.offset.min(rows.len()));
        let may_span_stages = query.offset > 0 || query.limit_per_key.is_some();
        if may_span_stages && matches!(query.ranking, Ranking::ApproximateNearest(_)) {
            rows.sort_by(|a, b| a.row.score.total_cmp(&b.row.score));
            self.order_ties(query_index, &mut rows, 0..0).await?;
        }
        Ok(rows)
    }

    /// Returns at least the first `offset + limit` rows of the units' own rankings.
    async fn rank_rows(&self, query_index: usize, query: &RowQuery) -> Result<Vec<UnitRow>> {
        let page_end = query.offset + query.limit;
        let mut statistics = self.read_statistics(query_index, query, ScoreScope::Ranking).await?;
        derive_min_score(&mut statistics, page_end);
        let mut outputs = self.broadcast_task(Task::Rank { query_index, statistics });
        let (mut rows, mut memory) = (Vec::new(), self.resources.hold_memory());
        let (mut has_unordered_ties, mut is_reduced) = (false, false);
        let row_count_max = self.compute_row_count_max(query);
        while let Some((unit_index, output)) = outputs.receive_output().await? {
            let TaskOutput::Ranking(ranking) = output else { return reject_output() };
            self.scanned_code_count.fetch_add(ranking.scanned_code_count, Ordering::Relaxed);
            if rows.len() > page_end && rows.len() + ranking.rows.len() > row_count_max {
                let reduce = self.reduce_rankings(query_index, query, (rows, has_unordered_ties));
                (rows, is_reduced) = (Box::pin(reduce).await?, true);
            }
            has_unordered_ties |= ranking.has_unordered_ties;
            rows.extend(ranking.rows.into_iter().map(|row| UnitRow { unit_index, row }));
            memory.set_size(rows.len() * size_of::<UnitRow>()).await?;
        }
        if !has_unordered_ties
            && !is_reduced
            && rows.first().map(|row| row.unit_index) == rows.last().map(|row| row.unit_index)
        {
            return Ok(rows);
        }
        rows.sort_by_key(|row| row.unit_index);
        let count = if query.limit_per_key.is_some() { rows.len() } else { page_end };
        Box::pin(self.merge_rankings(
            query_index,
            query,
            (rows, has_unordered_ties),
            count,
            query.offset..page_end,
        ))
        .await
    }

    /// Returns the rows that one merge of `query` may have, and that all subqueries may collect together.
    fn compute_row_count_max(&self, query: &RowQuery) -> usize {
        let row_bytes =
            estimate_row_bytes(query).max(self.request.queries.len() * size_of::<UnitRow>());
        self.resources.host.map_or(usize::MAX, |host| host.get_merge_bytes() / row_bytes)
    }

    /// Reserves the memory of a merge of `row_count` rows. Merges beyond their share take turns.
    async fn start_merge(
        &self,
        query: &RowQuery,
        row_count: usize,
    ) -> Result<(HeldMemory<'_>, Option<MutexGuard<'_, ()>>)> {
        let mut memory = self.resources.hold_memory();
        let Some(host) = self.resources.host else { return Ok((memory, None)) };
        let (byte_count, merge_bytes) =
            (row_count * estimate_row_bytes(query), host.get_merge_bytes());
        let turn = match byte_count * self.request.queries.len() > merge_bytes {
            true => Some(self.large_ranking_turn.lock().await),
            false => None,
        };
        // The estimate must not decide whether a query is valid.
        memory.set_size(byte_count.min(2 * merge_bytes)).await?;
        Ok((memory, turn))
    }

    /// Removes the `rows` that cannot reach the page, whatever the other units have.
    async fn reduce_rankings(
        &self,
        query_index: usize,
        query: &RowQuery,
        (mut rows, has_unordered_ties): (Vec<UnitRow>, bool),
    ) -> Result<Vec<UnitRow>> {
        let (_merge, page_end) =
            (self.start_merge(query, rows.len()).await?, query.offset + query.limit);
        let count = if query.limit_per_key.is_some() { rows.len() } else { page_end };
        rows.sort_by_key(|row| row.unit_index);
        let rows =
            self.order_rows(query_index, query, (rows, has_unordered_ties), count, 0..0).await?;
        self.cut_capped_rows(query, rows).await
    }

    /// With `limit.per`, removes those of the ordered `rows` that cannot reach the page.
    async fn cut_capped_rows(&self, query: &RowQuery, rows: Vec<UnitRow>) -> Result<Vec<UnitRow>> {
        let Some(limit_per_key) = &query.limit_per_key else { return Ok(rows) };
        // In an approximate ranking, a capped row may delay nearer rows of its unit. It then stays.
        let is_approximate = matches!(query.ranking, Ranking::ApproximateNearest(_));
        let mut farthest_rows = FxHashMap::<usize, UnitRow>::default();
        let (mut kept_rows, mut uncapped_count) = (Vec::new(), 0);
        for (row, is_capped) in rows.iter().zip(self.find_capped_rows(limit_per_key, &rows).await?)
        {
            let farthest =
                farthest_rows.remove(&row.unit_index).filter(|f| f.row.score > row.row.score);
            if !is_capped {
                kept_rows.extend(farthest.into_iter().chain([*row]));
                uncapped_count += 1;
            } else if is_approximate {
                farthest_rows.insert(row.unit_index, farthest.unwrap_or(*row));
            }
            if uncapped_count == query.offset + query.limit {
                break;
            }
        }
        Ok(kept_rows)
    }

    /// Merges `count` of `rows`, which has the ranking of one unit after another. A round for the ids of
    /// ties also reads the merged rows in `page`.
    pub(super) async fn merge_rankings(
        &self,
        query_index: usize,
        query: &RowQuery,
        rankings: (Vec<UnitRow>, bool),
        count: usize,
        page: Range<usize>,
    ) -> Result<Vec<UnitRow>> {
        let _merge = self.start_merge(query, rankings.0.len()).await?;
        let mut rows = self.order_rows(query_index, query, rankings, count, page).await?;
        if let Some(limit_per_key) = &query.limit_per_key {
            let mut capped_flags = self.find_capped_rows(limit_per_key, &rows).await?.into_iter();
            rows.retain(|_| capped_flags.next() == Some(false));
        }
        Ok(rows)
    }

    /// Like [`Self::merge_rankings`], without `limit.per`.
    async fn order_rows(
        &self,
        query_index: usize,
        query: &RowQuery,
        (mut rows, has_unordered_ties): (Vec<UnitRow>, bool),
        count: usize,
        page: Range<usize>,
    ) -> Result<Vec<UnitRow>> {
        let Ranking::Attributes(sort_keys) = &query.ranking else {
            let keys = compute_score_keys(&query.ranking, &rows);
            return self
                .order_by_keys(query_index, (rows, has_unordered_ties), keys, count, page)
                .await;
        };
        let mut tuples = self.read_truncated_keys(sort_keys, &rows).await?;
        if let Some(row_count_max) = self.limit_tied_rows(query, sort_keys, &rows, &tuples).await? {
            drop(tuples);
            let rankings = (rows, has_unordered_ties);
            let reduce =
                self.reduce_in_parts(query_index, (query, sort_keys), rankings, row_count_max);
            rows = Box::pin(reduce).await?;
            tuples = self.read_truncated_keys(sort_keys, &rows).await?;
        }
        let keys = self.read_sort_ranks(sort_keys, &rows, tuples).await?;
        self.order_by_keys(query_index, (rows, has_unordered_ties), keys, count, page).await
    }

    /// If the whole keys of the tied `rows` exceed the memory of a merge, returns how many rows fit.
    async fn limit_tied_rows(
        &self,
        query: &RowQuery,
        sort_keys: &[SortKey],
        rows: &[UnitRow],
        (_, tied_indexes): &TruncatedKeys,
    ) -> Result<Option<usize>> {
        // A merge of two units needs as many.
        let has_many_ties = tied_indexes.len() > 2 * (query.offset + query.limit);
        let Some(host) = self.resources.host.filter(|_| has_many_ties) else { return Ok(None) };
        let indexes = tied_indexes.iter().step_by(tied_indexes.len().div_ceil(SAMPLED_KEY_COUNT));
        let samples = Vec::from_iter(indexes.map(|&index| rows[index]));
        let samples =
            self.read_keys(&list_attributes(sort_keys), LongKeyForm::Whole, &samples).await?;
        let sizes = samples.iter().map(|tuple| tuple.iter().flatten().map(|key| key.len()).sum());
        let row_bytes = self.request.queries.len() * sizes.fold(1, usize::max);
        Ok(Some(host.get_merge_bytes() / row_bytes).filter(|&count| count < tied_indexes.len()))
    }

    /// Reduces `rows`, which has the ranking of one unit after another, to about `row_count_max` in the same
    /// form. It needs the keys of only that many at once.
    async fn reduce_in_parts(
        &self,
        query_index: usize,
        (query, sort_keys): (&RowQuery, &[SortKey]),
        (rows, has_unordered_ties): (Vec<UnitRow>, bool),
        row_count_max: usize,
    ) -> Result<Vec<UnitRow>> {
        let (mut kept, page_end) = (Vec::<UnitRow>::new(), query.offset + query.limit);
        for ranking in Vec::from_iter(rows.chunk_by(|a, b| a.unit_index == b.unit_index)) {
            if kept.len() > page_end && kept.len() + ranking.len() > row_count_max {
                let count = if query.limit_per_key.is_some() { kept.len() } else { page_end };
                let tuples = self.read_truncated_keys(sort_keys, &kept).await?;
                let keys = self.read_sort_ranks(sort_keys, &kept, tuples).await?;
                let order =
                    self.order_by_keys(query_index, (kept, has_unordered_ties), keys, count, 0..0);
                kept = self.cut_capped_rows(query, order.await?).await?;
                kept.sort_by_key(|row| row.unit_index);
            }
            kept.extend(ranking);
        }
        Ok(kept)
    }

    /// Like [`Self::order_rows`], with the key of each row.
    async fn order_by_keys(
        &self,
        query_index: usize,
        (mut rows, has_unordered_ties): (Vec<UnitRow>, bool),
        mut keys: Vec<OrderKey>,
        count: usize,
        page: Range<usize>,
    ) -> Result<Vec<UnitRow>> {
        for (key, row) in keys.iter_mut().zip(&rows) {
            key[2] = self.units[row.unit_index].get_namespace_index() as i64;
        }
        let select_rows =
            |rows: &[UnitRow], indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&i| rows[i]));
        let mut order = merge_sequences(&rows, count, |index| keys[index]);

        // Only the unordered ties that reach into the merged rows need ids.
        let mut ties =
            FxHashMap::from_iter(order.iter().map(|&index| (keys[index], (index, false))));
        for (index, key) in keys.iter().enumerate() {
            if let Some((other_index, is_unordered)) = ties.get_mut(key) {
                *is_unordered |= rows[*other_index].unit_index != rows[index].unit_index
                    || has_unordered_ties && *other_index != index;
            }
        }
        let is_tied = |&index: &usize| ties.get(&keys[index]).is_some_and(|tie| tie.1);
        let tied_indexes = Vec::from_iter((0..rows.len()).filter(is_tied));
        if !tied_indexes.is_empty() {
            let page = order.get(page.start..page.end.min(order.len())).unwrap_or_default();
            let (tied_rows, page) = (select_rows(&rows, &tied_indexes), select_rows(&rows, page));
            let tie_keys = self.read_tie_keys(query_index, &tied_rows, &page).await?;
            let mut entries = Vec::from_iter(tie_keys.into_iter().zip(tied_rows));
            let is_run = |a: &(TieKey, UnitRow), b: &(TieKey, UnitRow)| {
                (a.1.unit_index, a.1.row.score) == (b.1.unit_index, b.1.row.score)
                    && a.1.row.score_remainder == b.1.row.score_remainder
            };
            for run in entries.chunk_by_mut(is_run).filter(|_| has_unordered_ties) {
                run.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            }
            let mut tie_keys = FxHashMap::default();
            for (index, (tie_key, row)) in tied_indexes.into_iter().zip(entries) {
                rows[index] = row;
                tie_keys.insert(index, tie_key);
            }
            order = merge_sequences(&rows, count, |index| (keys[index], tie_keys.get(&index)));
        }
        Ok(select_rows(&rows, &order))
    }

    async fn read_truncated_keys(
        &self,
        keys: &[SortKey],
        rows: &[UnitRow],
    ) -> Result<TruncatedKeys> {
        let tuples = self.read_keys(&list_attributes(keys), LongKeyForm::Truncated, rows).await?;
        let tied_indexes = find_truncated_ties(&tuples);
        Ok((tuples, tied_indexes))
    }

    /// Returns the dense rank of each row's attributes.
    async fn read_sort_ranks(
        &self,
        keys: &[SortKey],
        rows: &[UnitRow],
        (mut tuples, tied_indexes): TruncatedKeys,
    ) -> Result<Vec<OrderKey>> {
        let tied_rows = Vec::from_iter(tied_indexes.iter().map(|&index| rows[index]));
        let whole = self.read_keys(&list_attributes(keys), LongKeyForm::Whole, &tied_rows).await?;
        tied_indexes.into_iter().zip(whole).for_each(|(index, tuple)| tuples[index] = tuple);
        let keys = keys.to_vec();
        let compute_ranks = move |_: &_| {
            let mut ranks = vec![OrderKey::default(); tuples.len()];
            sort_by_keys(&tuples, &keys).for_each(|(index, rank)| ranks[index][0] = rank as i64);
            Ok(ranks)
        };
        self.resources.run_function(rows.len() > INLINE_ROW_COUNT_MAX, compute_ranks).await
    }

    /// Returns for each of the merged `rows` whether earlier ones have reached the limit of its key.
    async fn find_capped_rows(
        &self,
        limit_per_key: &LimitPerKey,
        rows: &[UnitRow],
    ) -> Result<Vec<bool>> {
        let keys = self.read_keys(&limit_per_key.attributes, LongKeyForm::Digest, rows).await?;
        let mut counts_by_key = FxHashMap::default();
        let is_capped = |key| {
            let key_count = counts_by_key.entry(key).or_insert(0);
            *key_count += 1;
            *key_count > limit_per_key.limit
        };
        Ok(keys.into_iter().map(is_capped).collect())
    }

    /// Sorts each run of `rows` with equal scores. A round for that also reads `prefetch_range`.
    pub(super) async fn order_ties(
        &self,
        query_index: usize,
        rows: &mut [UnitRow],
        prefetch_range: Range<usize>,
    ) -> Result<()> {
        let is_tied = |a: &UnitRow, b: &UnitRow| a.row.score == b.row.score;
        let tied_rows: Vec<_> =
            rows.chunk_by(is_tied).filter(|run| run.len() > 1).flatten().copied().collect();
        if tied_rows.is_empty() {
            return Ok(());
        }
        let prefetched_rows =
            rows.get(prefetch_range.start..prefetch_range.end.min(rows.len())).unwrap_or_default();
        let tie_keys = self.read_tie_keys(query_index, &tied_rows, prefetched_rows).await?;
        let mut entries = Vec::from_iter(tie_keys.into_iter().zip(tied_rows));
        let mut remaining = &mut entries[..];
        for run in rows.chunk_by_mut(is_tied).filter(|run| run.len() > 1) {
            let run_entries;
            (run_entries, remaining) = remaining.split_at_mut(run.len());
            run_entries.sort_unstable_by(|a, b| a.0.cmp(&b.0));
            run.iter_mut().zip(run_entries).for_each(|(row, entry)| *row = entry.1);
        }
        Ok(())
    }

    pub(super) async fn read_tie_keys(
        &self,
        query_index: usize,
        rows: &[UnitRow],
        prefetched_rows: &[UnitRow],
    ) -> Result<Vec<TieKey>> {
        let prefetched_rows = self.split_by_unit(prefetched_rows);
        let create_task = |unit_index: usize, rows: Vec<_>| {
            let prefetched_rows = prefetched_rows[unit_index].clone();
            let has_rows = !rows.is_empty() || !prefetched_rows.is_empty();
            has_rows.then_some(Task::ReadIds { query_index, rows, prefetched_rows })
        };
        let extract_ids = |output| match output {
            TaskOutput::Ids(ids) => Ok(ids),
            _ => reject_output(),
        };
        let ids = self.gather_by_unit(rows, create_task, extract_ids).await?;
        Ok(rows
            .iter()
            .map(|row| self.units[row.unit_index].get_namespace_index())
            .zip(ids)
            .collect())
    }

    async fn read_keys(
        &self,
        attributes: &[String],
        form: LongKeyForm,
        rows: &[UnitRow],
    ) -> Result<Vec<KeyTuple>> {
        let create_task = |_, rows: Vec<_>| {
            (!rows.is_empty()).then(|| Task::ReadKeys {
                attributes: attributes.to_vec(),
                form,
                rows,
            })
        };
        let extract_keys = |output| match output {
            TaskOutput::Keys(keys) => Ok(keys),
            _ => reject_output(),
        };
        self.gather_by_unit(rows, create_task, extract_keys).await
    }
}

fn list_attributes(keys: &[SortKey]) -> Vec<String> {
    keys.iter().map(|key| key.attribute.clone()).collect()
}

fn compute_score_keys(ranking: &Ranking, rows: &[UnitRow]) -> Vec<OrderKey> {
    let sign = if matches!(ranking, Ranking::Score(_)) { -1.0 } else { 1.0 };
    let convert_number = |number: f64| convert_to_order(sign * number);
    rows.iter().map(|r| [r.row.score, r.row.score_remainder, 0.0].map(convert_number)).collect()
}

/// Returns an integer that orders like `number`.
pub(super) fn convert_to_order(number: f64) -> i64 {
    let magnitude = number.abs().to_bits().cast_signed();
    if number < 0.0 { -magnitude } else { magnitude }
}

fn estimate_row_bytes(query: &RowQuery) -> usize {
    let sort_key_count =
        if let Ranking::Attributes(keys) = &query.ranking { keys.len() } else { 0 };
    let cap_key_count = query.limit_per_key.as_ref().map_or(0, |cap| cap.attributes.len());
    MERGED_ROW_BYTES + MERGED_KEY_BYTES * sort_key_count.max(cap_key_count)
}

/// Returns the indexes of the first `count` of the merged `rows`, in which each unit keeps its order.
fn merge_sequences<K: Ord>(
    rows: &[UnitRow],
    count: usize,
    get_key: impl Fn(usize) -> K,
) -> Vec<usize> {
    let continues_unit =
        |index: usize| index > 0 && rows[index - 1].unit_index == rows[index].unit_index;
    let create_entry = |index| Reverse((get_key(index), index));
    let starts = (0..rows.len()).filter(|&index| !continues_unit(index));
    let (mut next_rows, mut order) = (BinaryHeap::from_iter(starts.map(create_entry)), Vec::new());
    while order.len() < count
        && let Some(Reverse((_, index))) = next_rows.pop()
    {
        order.push(index);
        if index + 1 < rows.len() && continues_unit(index + 1) {
            next_rows.push(create_entry(index + 1));
        }
    }
    order
}
