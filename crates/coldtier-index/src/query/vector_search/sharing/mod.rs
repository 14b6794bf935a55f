//! Lets the units of an approximate search read together what one search of all their segments would.
//!
//! Each unit runs the whole [search](super::approximate), and stops at each step that needs a sum over all
//! segments. It reports its part, and the coordinator [answers](reduction) with bounds for all units.
//!
//! | Step | A unit reports | The coordinator answers |
//! |---|---|---|
//! | Estimates, before the rows | its candidates | which of them are worth their rows |
//! | Distances | its scored rows, and up to which distance it has no others | usually nothing: the search has ended |
//!
//! No step adds a storage round, since a unit reports before each read. A task has all earlier answers,
//! so a node that has lost the search repeats it from the start. See `journal/shared-bounds.md`.

mod reduction;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(in crate::query) use self::reduction::{Reduction, UnitProgress};
use super::candidates::Candidate;
use super::row_selection::RowPrice;
use crate::query::task::RowAddress;
use crate::segment::{SegmentId, Snapshot};

/// The steps of a search, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SearchStep {
    /// The candidates.
    Estimates,
    /// The scored rows.
    Distances,
}

/// What a unit has found by one step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SearchReport {
    step: SearchStep,
    contents: ReportContents,
    /// The codes that the unit has scored since its previous report.
    pub(in crate::query) scanned_code_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum ReportContents {
    Estimates(UnitEstimates),
    Distances(UnitDistances),
}

impl SearchReport {
    /// Reports whether the unit probably gets a further task of this search.
    pub fn expects_successor(&self) -> bool {
        !matches!(self.contents, ReportContents::Distances(UnitDistances { is_settled: true, .. }))
    }
}

/// An estimated squared distance, and its standard error.
pub(super) type Estimate = [f32; 2];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UnitEstimates {
    pub(super) estimates: Vec<Estimate>,
    pub(super) match_count: u64,
    pub(super) is_filtered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct UnitDistances {
    /// The neighbors and the next scored rows, ascending. The neighbors within `verified_distance` have no ties.
    pub(super) rows: Vec<ScoredRow>,
    /// If the last neighbor of all units is within this squared distance, the unit needs no further step,
    /// unless the `unscored` candidates of all units are too many.
    pub(super) verified_distance: f32,
    pub(super) unscored: Vec<Estimate>,
    pub(super) trusts_estimates: bool,
    /// Whether `verified_distance` is the greatest that the estimates of all units make probable.
    pub(super) is_settled: bool,
    /// Whether a further step would scan all the codes that the unit has not read.
    pub(super) has_remaining_clusters: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ScoredRow {
    pub(super) address: RowAddress,
    pub(super) distance: f64,
    pub(super) squared_distance: f32,
    pub(super) digest: Option<u32>,
    /// The square of its estimate's error, in standard errors.
    pub(super) squared_error: f32,
}

/// The coordinator's answers to the steps so far.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SearchBounds {
    step: Option<SearchStep>,
    thresholds: Thresholds,
    /// A coordinator copies a task several times.
    foreign_rows: Arc<ForeignRows>,
    /// See [`Task::is_long`](crate::query::Task::is_long).
    pub(in crate::query) starts_whole_scan: bool,
}

impl SearchBounds {
    /// Returns the latest step that is answered.
    pub fn get_step(&self) -> Option<SearchStep> {
        self.step
    }

    pub(in crate::query) fn estimate_memory(&self) -> usize {
        let ForeignRows { neighbors, unscored, .. } = &*self.foreign_rows;
        size_of_val(neighbors.as_slice()) + size_of_val(unscored.as_slice())
    }
}

/// What the estimates of all units predict.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Thresholds {
    /// The greatest lower bound of a candidate.
    pub(super) candidate_distance: f32,
    /// The squared distance of the last neighbor is very probably less.
    pub(super) distance_max: f32,
    pub(super) row_price: Option<RowPrice>,
    pub(super) are_estimates_uninformative: bool,
}

/// What the other units have found, for a unit that must continue.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct ForeignRows {
    /// The distances of their neighbors and next scored rows, and the digests of the neighbors that have a copy.
    pub(super) neighbors: Vec<(f64, Option<u32>)>,
    pub(super) unscored: Vec<Estimate>,
    /// The true error of an estimate, relative to its standard error.
    pub(super) error_factor: f32,
}

/// Connects one search to those of the other units.
pub(in crate::query) struct Peers {
    segment_ids: Vec<SegmentId>,
    state: Mutex<PeerState>,
}

#[derive(Default)]
struct PeerState {
    bounds: SearchBounds,
    report: Option<SearchReport>,
    waker: Option<Waker>,
}

impl Peers {
    pub(in crate::query) fn new(unit: &Snapshot) -> Self {
        let segment_ids = unit.segments.iter().map(|live| live.id).collect();
        Self { segment_ids, state: Mutex::default() }
    }

    /// Lets the search pass the steps that `bounds` answer.
    pub(in crate::query) fn supply_bounds(&self, bounds: SearchBounds) {
        let waker = {
            let mut state = self.state.lock();
            // A late attempt at an earlier task may follow a later one.
            if bounds.step > state.bounds.step {
                state.bounds = bounds;
            }
            state.waker.take()
        };
        waker.into_iter().for_each(Waker::wake);
    }

    /// Returns the report at which the search has stopped. A repeated task gets it again.
    pub(in crate::query) fn get_report(&self) -> Option<SearchReport> {
        let state = self.state.lock();
        state.report.as_ref().filter(|report| Some(report.step) > state.bounds.step).cloned()
    }

    pub(super) fn locate_row(&self, segment_index: usize, ordinal: u32) -> RowAddress {
        RowAddress { segment_id: self.segment_ids[segment_index], ordinal }
    }

    pub(super) async fn exchange_estimates(
        &self,
        create_report: impl FnOnce() -> UnitEstimates,
    ) -> Thresholds {
        let create_contents = || ReportContents::Estimates(create_report());
        self.wait_for_answer(SearchStep::Estimates, create_contents).await;
        self.state.lock().bounds.thresholds
    }

    /// Completes only if the unit must continue.
    pub(super) async fn exchange_distances(&self, report: UnitDistances) -> ForeignRows {
        self.wait_for_answer(SearchStep::Distances, || ReportContents::Distances(report)).await;
        ForeignRows::clone(&self.state.lock().bounds.foreign_rows)
    }

    async fn wait_for_answer(&self, step: SearchStep, create: impl FnOnce() -> ReportContents) {
        if self.state.lock().bounds.step < Some(step) {
            let report = SearchReport { step, contents: create(), scanned_code_count: 0 };
            self.state.lock().report = Some(report);
        }
        poll_fn(|context| {
            let mut state = self.state.lock();
            if state.bounds.step >= Some(step) {
                return Poll::Ready(());
            }
            state.waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }
}

pub(super) fn list_estimates(candidates: &[Candidate]) -> Vec<Estimate> {
    candidates.iter().map(|candidate| [candidate.estimate, candidate.error]).collect()
}

/// Returns candidates that stand for the `estimates` of other units. They have no row.
pub(super) fn create_foreign_candidates(estimates: &[Estimate]) -> Vec<Candidate> {
    let create_candidate = |&[estimate, error]: &Estimate| Candidate {
        lower_bound: estimate,
        estimate,
        error,
        scale: 0.0,
        column_index: 0,
        position: 0,
    };
    estimates.iter().map(create_candidate).collect()
}
