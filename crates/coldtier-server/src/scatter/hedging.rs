//! Decides when a task is late. Tasks take from microseconds to seconds, so each is compared with the
//! same task in the other units of its query. No history is needed, and a slow query is never doubled.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use coldtier_index::query::{SearchStep, Task};
use parking_lot::Mutex;

/// A task is late after this long, plus twice the time of the slowest comparable one.
pub(super) const HEDGE_DELAY_MIN: Duration = Duration::from_millis(2);

/// A worker that has answered other tasks since a late one began is hedged after this long without a reply.
pub(super) const SILENCE_DURATION_MAX: Duration = Duration::from_millis(30);

/// The share of tasks that may be hedged, and the hedges that may be saved up.
const HEDGES_PER_TASK: f64 = 0.05;
const SAVED_HEDGE_COUNT_MAX: f64 = 64.0;

/// Limits the hedges of a node. It holds the number that is spent.
#[derive(Default)]
pub(super) struct HedgeBudget(Mutex<f64>);

impl HedgeBudget {
    pub(super) fn record_task(&self) {
        let mut spent_count = self.0.lock();
        *spent_count = (*spent_count - HEDGES_PER_TASK).max(0.0);
    }

    pub(super) fn take_hedge(&self) -> bool {
        let mut spent_count = self.0.lock();
        let is_available = *spent_count + 1.0 <= SAVED_HEDGE_COUNT_MAX;
        *spent_count += f64::from(u8::from(is_available));
        is_available
    }
}

/// Identifies the tasks of one query that do the same in different units.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Phase {
    kind: Discriminant<Task>,
    session_index: Option<usize>,
    answered_step: Option<SearchStep>,
    /// Its few tasks read single rows, which takes no longer than finding them did.
    reads_rows: bool,
}

impl Phase {
    pub(super) fn new(task: &Task) -> Self {
        let reads_rows =
            matches!(task, Task::ReadIds { .. } | Task::ReadKeys { .. } | Task::Fetch { .. });
        let answered_step = match task {
            Task::Search { bounds, .. } => bounds.get_step(),
            _ => None,
        };
        Self {
            kind: discriminant(task),
            session_index: task.get_session_index(),
            answered_step,
            reads_rows,
        }
    }
}

#[derive(Default)]
struct Progress {
    started_count: usize,
    finished_count: usize,
    longest_duration: Duration,
}

/// The progress of each phase of one query.
#[derive(Default)]
pub(super) struct PhaseTimes(Vec<(Phase, Progress)>);

impl PhaseTimes {
    fn get_progress(&mut self, phase: Phase) -> &mut Progress {
        let index = self.0.iter().position(|entry| entry.0 == phase).unwrap_or_else(|| {
            self.0.push((phase, Progress::default()));
            self.0.len() - 1
        });
        &mut self.0[index].1
    }

    pub(super) fn record_start(&mut self, phase: Phase) {
        self.get_progress(phase).started_count += 1;
    }

    pub(super) fn record_end(&mut self, phase: Phase, duration: Duration) {
        let progress = self.get_progress(phase);
        progress.finished_count += 1;
        progress.longest_duration = progress.longest_duration.max(duration);
    }

    /// Returns the duration after which a task of `phase` is late, once enough others have ended.
    pub(super) fn get_hedge_delay(&mut self, phase: Phase) -> Option<Duration> {
        let longest_duration = if phase.reads_rows {
            self.0.iter().map(|(_, progress)| progress.longest_duration).max()?
        } else {
            let progress = self.get_progress(phase);
            (2 * progress.finished_count >= progress.started_count)
                .then_some(progress.longest_duration)?
        };
        Some(HEDGE_DELAY_MIN + 2 * longest_duration)
    }
}
