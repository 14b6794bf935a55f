//! Runs an approximate search in several units, which [share their bounds](crate::query::vector_search).
//!
//! A unit then returns only its part of the neighbors, so the stages of the pages are global.

use std::sync::atomic::Ordering;

use super::{Coordinator, UnitRow, join_tasks, reject_output};
use crate::model::{Result, RowQuery, VectorQuery};
use crate::plan::try_join_all;
use crate::query::rank::{join_stages, list_stage_ends};
use crate::query::task::{Task, TaskOutput};
use crate::query::vector_search::{Reduction, SearchBounds, UnitProgress};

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
            let rows = self.search_stage(query_index, stage_index, top_k, vector).await?;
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
        while !answers.is_empty() {
            let start_task = |(unit_index, bounds): (usize, _)| {
                let task = Task::Search { query_index, stage_index, bounds: Box::new(bounds) };
                (unit_index, self.units[unit_index].run_task(task))
            };
            let (unit_indexes, tasks): (Vec<_>, Vec<_>) =
                answers.into_iter().map(start_task).unzip();
            for (unit_index, output) in unit_indexes.into_iter().zip(join_tasks(tasks).await?) {
                let (code_count, progress) = match output {
                    TaskOutput::Search(r) => (r.scanned_code_count, UnitProgress::Reported(r)),
                    TaskOutput::Ranking(r) => {
                        (r.scanned_code_count, UnitProgress::Finished(r.rows))
                    }
                    _ => return reject_output(),
                };
                self.scanned_code_count.fetch_add(code_count, Ordering::Relaxed);
                units[unit_index] = progress;
            }
            answers = reduction.answer_step(&units);
        }
        let list_rows = |(unit_index, unit): (usize, UnitProgress)| {
            unit.into_rows().into_iter().map(move |row| UnitRow { unit_index, row })
        };
        Ok(units.into_iter().enumerate().flat_map(list_rows).collect())
    }
}
