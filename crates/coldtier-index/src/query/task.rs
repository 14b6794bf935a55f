//! The messages between the coordinator of a query and its units. They are serializable, and name a
//! row by its segment's id, so they mean the same on every node.

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use super::fetch::FetchedRows;
use super::rank::{PartialGroups, PartialRanking};
use super::response::QueryResponse;
use super::statistics::Statistics;
use super::values::{KeyTuple, LongKeyForm};
use super::vector_search::{SearchBounds, SearchReport, SearchStep};
use crate::model::limits::SUBQUERY_COUNT_MAX;
use crate::model::{Id, IndexError, Result};
use crate::segment::SegmentId;

/// Some segments of one snapshot, on any node, with the request that they answer.
pub trait QueryUnit: Sync {
    /// Returns the result of [`execute_task`](super::execute_task) for the unit's segments.
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput>>;

    /// In a query of several namespaces, this index orders tied rows before their ids do.
    fn get_namespace_index(&self) -> usize {
        0
    }

    /// Reports whether the unit has so few rows that it gains nothing from the bounds of others, nor
    /// they from its own. That must follow from the request and the snapshots.
    fn is_small(&self) -> bool {
        false
    }

    /// Reports whether a task of this query has waited for object storage in this unit, and its
    /// rounds are separate from those of the other units.
    fn has_missed_cache(&self) -> bool {
        false
    }

    /// Returns the host of the query's merges, which is the same for all of its units.
    fn get_host(&self) -> Option<&dyn MergeHost> {
        None
    }
}

/// The node that coordinates a query outside a plan.
pub trait MergeHost: Sync {
    /// Waits until the node has granted the `byte_count` that all merges of the query now hold.
    fn reserve_memory(&self, byte_count: usize) -> BoxFuture<'_, Result<()>>;

    /// Runs `function` on a thread pool.
    fn run_function(&self, function: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()>;

    /// Returns the memory in which the rankings of all subqueries are merged.
    fn get_merge_bytes(&self) -> usize {
        96 << 20
    }
}

/// The location of a row in a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RowAddress {
    /// The segment.
    pub segment_id: SegmentId,
    /// The row's position in the segment.
    pub ordinal: u32,
}

/// The scores of a subquery that [`Statistics`] describe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScoreScope {
    /// The score of `rank_by`.
    Ranking,
    /// Those of `compute_attributes`.
    ComputedAttributes,
}

/// One step of a query in one unit. Its output depends only on the task, the request and the unit's
/// segments, so any node can run it or repeat it. `query_index` selects a subquery of the request.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Task {
    /// Counts what the weights of scores depend on. A round for the counts also reads the other
    /// inputs of the ranking.
    ReadStatistics { query_index: usize, scope: ScoreScope },
    /// Finds the unit's first `offset + limit` rows, with the `statistics` of all units.
    Rank { query_index: usize, statistics: Statistics },
    /// Continues the approximate search of one stage of pages, past the steps that `bounds` answer. Its
    /// output is the report of the next step, or else a ranking.
    Search { query_index: usize, stage_index: usize, bounds: Box<SearchBounds> },
    /// Finds the unit's first `limit` groups.
    Aggregate { query_index: usize },
    /// Reads the ids that order tied `rows`. A round for them also reads `prefetched_rows`.
    ReadIds { query_index: usize, rows: Vec<RowAddress>, prefetched_rows: Vec<RowAddress> },
    /// Reads the keys that order or group `rows`.
    ReadKeys { attributes: Vec<String>, form: LongKeyForm, rows: Vec<RowAddress> },
    /// Reads `rows` with the attributes of some subqueries. Each has its index, and the statistics of
    /// all units for its computed attributes.
    Fetch { subqueries: Vec<(usize, Statistics)>, rows: Vec<RowAddress> },
    /// Answers the whole request from a unit that has all segments. Since format version 5.
    Query,
}

impl Task {
    /// Returns the [`UnitSession`](super::UnitSession) that this task starts or continues: the index of
    /// the subquery, except in a further stage. The tasks of one session never overlap.
    pub fn get_session_index(&self) -> Option<usize> {
        match *self {
            Self::ReadStatistics { query_index, scope: ScoreScope::Ranking }
            | Self::Rank { query_index, .. } => Some(query_index),
            Self::Search { query_index, stage_index, .. } => {
                Some(query_index + stage_index * SUBQUERY_COUNT_MAX)
            }
            _ => None,
        }
    }

    /// Reports whether the time of this task grows with the unit's rows.
    pub fn visits_rows(&self, has_session: bool) -> bool {
        match self {
            Self::Search { bounds, .. } => {
                !has_session || bounds.get_step() != Some(SearchStep::Estimates)
            }
            Self::ReadStatistics { .. } => true,
            _ => self.starts_search(),
        }
    }

    /// Reports whether this task scans all codes of a large segment, which takes about fifty times as
    /// long as a probe.
    pub fn is_long(&self) -> bool {
        matches!(self, Self::Search { bounds, .. } if bounds.starts_whole_scan)
    }

    /// Reports whether this is the first task of its subquery that visits the unit's rows.
    pub fn starts_search(&self) -> bool {
        match self {
            Self::Search { bounds, .. } => bounds.get_step().is_none(),
            _ => matches!(self, Self::Rank { .. } | Self::Aggregate { .. } | Self::Query),
        }
    }
}

/// The result of the [`Task`] at the same position. A list has an element for each of its `rows`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are those of `Task`")]
pub enum TaskOutput {
    Statistics(Statistics),
    Ranking(PartialRanking),
    Search(SearchReport),
    Groups(PartialGroups),
    Ids(Vec<Id>),
    Keys(Vec<KeyTuple>),
    Rows(FetchedRows),
    Response(QueryResponse),
}

impl TaskOutput {
    /// Reports whether a further task of the session probably follows, and uses the inputs of this one.
    pub fn expects_successor(&self) -> bool {
        match self {
            Self::Search(report) => report.expects_successor(),
            _ => matches!(self, Self::Statistics(_)),
        }
    }
}

/// Returns the error for units or messages that disagree about `subject`.
pub(super) fn create_mismatch_error(subject: &str) -> IndexError {
    IndexError::InvalidRequest(format!("the units of the query disagree about {subject}"))
}
