//! Predicts the next write: the end of a bulk load starts its idle compaction early, and the pauses of
//! an editing session start none. See `journal/cheap-saves.md`.

use std::collections::VecDeque;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

/// A client that has sent this many writes without a pause is unlikely to pause before its last.
const CONTINUOUS_WRITE_COUNT_MIN: u64 = 8;

/// A pause is a time without writes in flight, of at least the idle compaction delay divided by this.
const PAUSE_DIVISOR: u32 = 10;

/// A premature merge holds up the rest of a load. The delay is at least a tenth of its duration.
const MERGED_BYTES_PER_SECOND_OF_DELAY: f64 = 2e9;

/// The latest pauses between edits that predict the next one.
const PAUSE_COUNT: usize = 8;

/// The next edit is expected within a multiple of the longest pause, apart from this many.
const OUTLIER_COUNT: usize = 2;
const PAUSE_FACTOR: u32 = 4;

/// Covers the variation of a client that sends its next edit at once.
const EDIT_DELAY_MIN: Duration = Duration::from_millis(20);

/// A pause above this multiple of the idle compaction delay ends an editing session.
const SESSION_PAUSE_FACTOR: u32 = 24;

/// The kind of a write. That of a namespace's latest write selects its merge policy.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum WriteKind {
    /// It fits the tail. Eager merges keep the objects few, for queries.
    #[default]
    Edit,
    /// It adds an object. Merges wait for more inputs, which saves rewrites.
    Bulk,
    /// It has `disable_backpressure`.
    Unthrottled,
}

/// What the merge policy knows about the writes of a namespace.
#[derive(Clone, Copy)]
pub(crate) struct WriteLoad {
    /// That of the latest write.
    pub(crate) kind: WriteKind,
    /// The most writes that were in flight at once.
    pub(crate) concurrency: u64,
    /// Whether the next save of an editing session is expected.
    pub(crate) is_session: bool,
    /// See [`WriteActivity::merge_bytes_max`].
    pub(crate) merge_bytes_max: Option<u64>,
}

/// The writes to a namespace since it was last idle for the idle compaction delay.
#[derive(Default)]
pub(crate) struct WriteActivity {
    pub(crate) latest_kind: WriteKind,
    write_count: u64,
    pub(crate) in_flight_count: u64,
    /// No write is delegated before this time.
    pub(crate) delegation_paused_until: Instant,
    /// The largest merge that fits in memory, while the latest one that needed the scratch disk has failed.
    pub(crate) merge_bytes_max: Option<u64>,
    in_flight_count_max: u64,
    has_paused: bool,
    last_ended_at: Option<Instant>,
    /// The times without a write in flight that preceded the latest writes of the session.
    pauses: VecDeque<Duration>,
    /// The pause that ends the session.
    session_pause_max: Duration,
}

/// Counts a write as in flight until it is dropped.
pub(crate) struct ActiveWrite<'a> {
    activity: &'a Mutex<WriteActivity>,
    runtime: &'a Runtime,
}

impl WriteActivity {
    pub(crate) fn is_idle(&self) -> bool {
        self.in_flight_count == 0
    }

    pub(crate) fn describe_load(&self, now: Instant) -> WriteLoad {
        let is_session = !self.predict_edit_delay(now).is_zero();
        WriteLoad {
            kind: self.latest_kind,
            concurrency: self.in_flight_count_max,
            is_session,
            merge_bytes_max: self.merge_bytes_max,
        }
    }

    /// Returns the time for which the next write of an editing session is still expected. It is zero
    /// outside a session.
    pub(crate) fn predict_edit_delay(&self, now: Instant) -> Duration {
        if self.latest_kind != WriteKind::Edit || self.pauses.len() < PAUSE_COUNT {
            return Duration::ZERO;
        }
        let mut pauses = Vec::from_iter(self.pauses.iter().copied());
        pauses.sort();
        let delay = (PAUSE_FACTOR * pauses[PAUSE_COUNT - 1 - OUTLIER_COUNT])
            .min(self.session_pause_max)
            .max(EDIT_DELAY_MIN);
        delay.saturating_sub(self.get_idle_time(now))
    }

    fn get_idle_time(&self, now: Instant) -> Duration {
        self.last_ended_at.filter(|_| self.is_idle()).map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns a shorter `idle_compaction_delay` if the writes are a bulk load without pauses.
    pub(crate) fn shorten_delay(
        &self,
        idle_compaction_delay: Duration,
        merged_bytes: u64,
    ) -> Option<Duration> {
        let is_continuous = self.latest_kind != WriteKind::Edit
            && self.write_count >= CONTINUOUS_WRITE_COUNT_MIN
            && !self.has_paused;
        let delay = Duration::from_secs_f64(merged_bytes as f64 / MERGED_BYTES_PER_SECOND_OF_DELAY);
        is_continuous.then(|| {
            delay.clamp(2 * (idle_compaction_delay / PAUSE_DIVISOR), idle_compaction_delay)
        })
    }
}

impl<'a> ActiveWrite<'a> {
    pub(crate) fn start(
        activity: &'a Mutex<WriteActivity>,
        runtime: &'a Runtime,
        idle_compaction_delay: Duration,
    ) -> Self {
        let mut state = activity.lock();
        let idle_time = state.get_idle_time(runtime.now());
        state.session_pause_max = idle_compaction_delay * SESSION_PAUSE_FACTOR;
        if idle_time > state.session_pause_max {
            state.pauses.clear();
        } else if state.last_ended_at.is_some() {
            if state.pauses.len() == PAUSE_COUNT {
                state.pauses.pop_front();
            }
            state.pauses.push_back(idle_time);
        }
        state.has_paused |= idle_time >= idle_compaction_delay / PAUSE_DIVISOR;
        if idle_time >= idle_compaction_delay {
            (state.write_count, state.in_flight_count_max, state.has_paused) = (0, 0, false);
        }
        state.write_count += 1;
        state.in_flight_count += 1;
        state.in_flight_count_max = state.in_flight_count_max.max(state.in_flight_count);
        Self { activity, runtime }
    }
}

impl Drop for ActiveWrite<'_> {
    fn drop(&mut self) {
        let mut state = self.activity.lock();
        state.in_flight_count -= 1;
        state.last_ended_at = Some(self.runtime.now());
    }
}
