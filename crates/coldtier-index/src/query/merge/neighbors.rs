//! Runs an approximate search in several units, which [share their bounds](crate::query::vector_search).
//!
//! A unit then returns only its part of the neighbors, so the stages of the pages are global. The rows
//! of finished units are cut at the end of the stage as they arrive. The reports of a step are needed
//! together, so large searches take turns.

use std::sync::atomic::Ordering;

use super::rankings::convert_to_order;
use super::resources::HELD_BYTES_MAX;
use super::{Coordinator, PendingOutputs, UnitRow, reject_output};
use crate::model::{Result, RowQuery, VectorQuery};
use crate::plan::try_join_all;
use crate::query::rank::{RankedRow, join_stages, list_stage_ends};
use crate::query::task::{Task, TaskOutput};
use crate::query::vector_search::{Reduction, SearchBounds, UnitProgress};

/// The assumed memory of a unit's report and bounds, for each neighbor of the search.
const STEP_BYTES_PER_NEIGHBOR: usize = 64;

impl Coordinator<'_> {
    /// Returns the first `offset + limit` rows of the sequence that all pages of `query` share.
    pub(super) async fn search_neighbors(
        &self,
        query_index: usize,
        query: &RowQuery,
        vector: &VectorQuery,
    ) -> Result<Vec<UnitRow>> {
        let stage_ends = list_stage_ends(query.limit, query.offset + query.limit);
        let search_stage = async |(stage_index, &top_k): (usize, &usize)| {
            let search_count = self.request.queries.len() * stage_ends.len();
            let byte_count = search_count * self.units.len() * top_k * STEP_BYTES_PER_NEIGHBOR;
            let turn = match self.resources.host {
                Some(host) if byte_count > host.get_merge_bytes() => {
                    Some(self.large_search_turn.lock().await)
                }
                _ => None,
            };
            let rows = self.search_stage(query_index, stage_index, top_k, vector).await?;
            drop(turn);
            let page = if query.offset == 0 { 0..top_k } else { 0..0 };
            self.merge_rankings(query_index, query, (rows, false), top_k, page).await
        };
        let stages = try_join_all(Vec::from_iter(stage_ends.iter().enumerate().map(&search_stage)));
        Ok(join_stages(stages.await?, &stage_ends, |row| (row.unit_index, row.row.address)))
    }

    /// Returns the rows of one unit after another, among which are the `top_k` nearest.
    async fn search_stage(
        &self,
        query_index: usize,
        stage_index: usize,
        top_k: usize,
        vector: &VectorQuery,
    ) -> Result<Vec<UnitRow>> {
        let mut reduction = Reduction::new(top_k, vector.depth);
        let mut units =
            Vec::from_iter(self.units.iter().map(|_| UnitProgress::Finished(Vec::new())));
        let mut answers = Vec::from_iter((0..units.len()).map(|i| (i, SearchBounds::default())));
        let (mut rows, mut memory) = (Vec::new(), self.resources.hold_memory());
        while !answers.is_empty() {
            let bound_bytes: usize = answers.iter().map(|(_, b)| b.estimate_memory()).sum();
            let mut report_bytes: usize = units.iter().map(UnitProgress::estimate_memory).sum();
            let start_task = |(unit_index, bounds): (usize, _)| {
                let task = Task::Search { query_index, stage_index, bounds: Box::new(bounds) };
                (unit_index, self.units[unit_index].run_task(task))
            };
            let mut outputs = PendingOutputs::new(answers.into_iter().map(start_task).collect());
            while let Some((unit_index, output)) = outputs.receive_output().await? {
                let (code_count, progress) = match output {
                    TaskOutput::Search(r) => (r.scanned_code_count, UnitProgress::Reported(r)),
                    TaskOutput::Ranking(ranking) => {
                        self.add_nearest_rows(&mut rows, unit_index, ranking.rows, top_k);
                        (ranking.scanned_code_count, UnitProgress::Finished(Vec::new()))
                    }
                    _ => return reject_output(),
                };
                self.scanned_code_count.fetch_add(code_count, Ordering::Relaxed);
                report_bytes += progress.estimate_memory();
                report_bytes -=
                    std::mem::replace(&mut units[unit_index], progress).estimate_memory();
                // The estimate must not decide whether a query is valid.
                let byte_count = bound_bytes + report_bytes + size_of_val(rows.as_slice());
                memory.set_size(byte_count.min(HELD_BYTES_MAX)).await?;
            }
            answers = reduction.answer_step(&units);
        }
        for (unit_index, unit) in units.into_iter().enumerate() {
            self.add_nearest_rows(&mut rows, unit_index, unit.into_rows(), top_k);
        }
        rows.sort_by_key(|row| row.unit_index);
        Ok(rows)
    }

    /// Adds the `ranking` of one unit to `rows`, and removes those that `top_k` others precede.
    fn add_nearest_rows(
        &self,
        rows: &mut Vec<UnitRow>,
        unit_index: usize,
        ranking: Vec<RankedRow>,
        top_k: usize,
    ) {
        rows.extend(ranking.into_iter().map(|row| UnitRow { unit_index, row }));
        if top_k == 0 || rows.len() <= 2 * top_k {
            return;
        }
        let get_key = |row: &UnitRow| {
            (convert_to_order(row.row.score), self.units[row.unit_index].get_namespace_index())
        };
        let last_key = *Vec::from_iter(rows.iter().map(get_key)).select_nth_unstable(top_k - 1).1;
        rows.retain(|row| get_key(row) <= last_key);
    }
}
