//! Request counters and the bounded request log.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Counters, LogEntry, LogPage, LogQuery, Operation, Usage};

/// About 200 MB when full, and half a minute at 30,000 requests a second.
const LOG_LENGTH_MAX: usize = 1 << 20;

pub(crate) struct Accounting {
    start_instant: Instant,
    start_unix_time: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    counters: Counters,
    log: VecDeque<LogEntry>,
    /// The sequence number at the last reset; earlier entries do not count as evicted.
    reset_sequence: u64,
}

impl Accounting {
    pub(crate) fn new() -> Arc<Self> {
        Arc::new(Self {
            start_instant: Instant::now(),
            start_unix_time: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            state: Mutex::default(),
        })
    }

    pub(crate) fn start_request(
        self: &Arc<Self>,
        operation: Operation,
        bucket: String,
        key: String,
    ) -> RequestTrace {
        let entry = LogEntry {
            sequence: 0,
            start_micros: self.get_time_micros(),
            end_micros: 0,
            operation,
            bucket,
            key,
            range: None,
            status: None,
            request_bytes: 0,
            response_bytes: 0,
            priority: None,
            access_key_id: None,
            fault: None,
        };
        let counters = &mut self.state.lock().counters;
        counters.in_flight_count += 1;
        counters.peak_in_flight_count = counters.peak_in_flight_count.max(counters.in_flight_count);
        RequestTrace {
            entry,
            partition: String::new(),
            is_throttled: false,
            accounting: self.clone(),
        }
    }

    pub(crate) fn get_counters(&self) -> Counters {
        self.state.lock().counters.clone()
    }

    /// Zeroes the counters, empties the log and returns the former counters.
    pub(crate) fn reset_counters(&self) -> Counters {
        let mut state = self.state.lock();
        let Counters { in_flight_count, next_log_sequence, .. } = state.counters;
        let counters = Counters {
            in_flight_count,
            peak_in_flight_count: in_flight_count,
            next_log_sequence,
            ..Counters::default()
        };
        let empty = State { counters, log: VecDeque::new(), reset_sequence: next_log_sequence };
        let former = std::mem::replace(&mut *state, empty);
        drop(state);
        former.counters
    }

    pub(crate) fn get_log(&self, query: &LogQuery) -> LogPage {
        let state = self.state.lock();
        let first_sequence = state.counters.next_log_sequence - state.log.len() as u64;
        let start = state.log.partition_point(|entry| entry.sequence < query.from_sequence);
        let substring = query.key_contains.as_deref().unwrap_or_default();
        let mut matches = state.log.range(start..).filter(|entry| entry.key.contains(substring));
        let entries = matches.by_ref().take(query.limit.unwrap_or(usize::MAX)).cloned().collect();
        LogPage {
            entries,
            next_sequence: matches
                .next()
                .map_or(state.counters.next_log_sequence, |next| next.sequence),
            evicted_count: first_sequence
                .saturating_sub(query.from_sequence.max(state.reset_sequence)),
        }
    }

    fn get_time_micros(&self) -> u64 {
        (self.start_unix_time + self.start_instant.elapsed()).as_micros() as u64
    }
}

/// A request in flight. Dropping it counts and logs the request, also when the client disconnects.
pub(crate) struct RequestTrace {
    pub(crate) entry: LogEntry,
    pub(crate) partition: String,
    pub(crate) is_throttled: bool,
    accounting: Arc<Accounting>,
}

impl Drop for RequestTrace {
    fn drop(&mut self) {
        let entry =
            LogEntry { end_micros: self.accounting.get_time_micros(), ..self.entry.clone() };
        let usage = Usage {
            request_count: 1,
            throttled_count: self.is_throttled.into(),
            fault_count: entry.fault.is_some().into(),
            request_bytes: entry.request_bytes,
            response_bytes: entry.response_bytes,
            cost_dollars: entry.operation.get_price(),
        };
        let State { counters, log, .. } = &mut *self.accounting.state.lock();
        let partition = counters.partitions.entry(std::mem::take(&mut self.partition)).or_default();
        *partition.entry(entry.operation).or_default() += usage;
        *counters.operations.entry(entry.operation).or_default() += usage;
        counters.total += usage;
        counters.in_flight_count -= 1;
        if log.len() == LOG_LENGTH_MAX {
            log.pop_front();
        }
        log.push_back(LogEntry { sequence: counters.next_log_sequence, ..entry });
        counters.next_log_sequence += 1;
    }
}
