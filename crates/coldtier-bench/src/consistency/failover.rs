//! Measures what the loss of one node costs the clients of the other nodes.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::record::{Entry, FaultEntry, FaultKind, Micros, SECOND};
use crate::history::QueryRecord;
use crate::summary::Latency;

/// Queries count for this long after the node has returned, while its backlog drains and its
/// namespaces move back.
const RETURN_WINDOW: Micros = 9 * SECOND;

/// A namespace shows when writes resume if it gets a write this soon after the fault.
const WRITE_PROBE_WINDOW: Micros = 2 * SECOND;

/// The limits of `docs/guarantees.md`, which hold from `NODE_COUNT_MIN` nodes on.
const QUERY_MS_MAX: f64 = 750.0;
const WRITE_RESUME_SECONDS_MAX: f64 = 5.0;
const NODE_COUNT_MIN: usize = 3;

/// The effect of one kill or pause on requests through the live nodes.
#[derive(Clone, Debug, Serialize)]
pub struct Failover {
    /// The fault.
    pub kind: FaultKind,
    /// The queries that were in flight during the fault or the node's return.
    pub queries: Latency,
    /// The time from the fault until the slowest namespace acknowledged a new write.
    pub write_resume_seconds: f64,
}

impl Failover {
    /// Reports whether a query failed or a time exceeded its limit.
    pub fn exceeds_limits(&self, node_count: usize) -> bool {
        node_count >= NODE_COUNT_MIN
            && (self.queries.failure_count > 0
                || self.queries.max_ms > QUERY_MS_MAX
                || self.write_resume_seconds > WRITE_RESUME_SECONDS_MAX)
    }
}

impl fmt::Display for Failover {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, queries, write_resume_seconds } = self;
        write!(
            formatter,
            "{kind:?}: {} of {} queries failed, slowest {:.0} ms, writes resumed after \
             {write_resume_seconds:.2} s",
            queries.failure_count, queries.count, queries.max_ms
        )
    }
}

/// Measures the first kill and the first pause, on the record and on the corpus's queries.
pub fn measure_failovers(entries: &[Entry], corpus_queries: &[QueryRecord]) -> Vec<Failover> {
    let (mut kills, mut pauses) = (Vec::new(), Vec::new());
    for entry in entries {
        let Entry::Fault(fault) = entry else { continue };
        match fault.kind {
            FaultKind::Kill(node_index) => kills.push((fault, node_index)),
            FaultKind::Pause(node_index) => pauses.push((fault, node_index)),
            _ => {}
        }
    }
    let measure_first = |faults: Vec<(&FaultEntry, usize)>| {
        let (fault, node_index) = faults.into_iter().min_by_key(|item| item.0.interval.start)?;
        Some(Failover {
            kind: fault.kind,
            queries: measure_queries(entries, corpus_queries, fault, node_index),
            write_resume_seconds: measure_write_resume(entries, fault.interval.start, node_index),
        })
    };
    [kills, pauses].into_iter().filter_map(measure_first).collect()
}

fn measure_queries(
    entries: &[Entry],
    corpus_queries: &[QueryRecord],
    fault: &FaultEntry,
    failed_node: usize,
) -> Latency {
    let recorded = entries.iter().filter_map(|entry| {
        let Entry::Query(query) = entry else { return None };
        let exchange = &query.exchange;
        Some((exchange.node_index, exchange.sent, exchange.finished, exchange.result.is_ok()))
    });
    let corpus =
        corpus_queries.iter().map(|QueryRecord { node_index, timing, outcome, .. }| {
            let [start, end] = [timing.scheduled, timing.finished].map(|t| t.as_micros() as Micros);
            (*node_index, start, end, outcome.is_ok())
        });
    let queries = recorded.chain(corpus).filter(|&(node_index, start, end, _)| {
        node_index != failed_node
            && end >= fault.interval.start
            && start < fault.interval.end + RETURN_WINDOW
    });
    Latency::new(queries.map(|(_, start, end, is_success)| {
        if is_success { end.saturating_sub(start) as f64 / 1e3 } else { f64::INFINITY }
    }))
}

fn measure_write_resume(entries: &[Entry], fault_start: Micros, failed_node: usize) -> f64 {
    // The first send time and the first acknowledgement of each namespace, in seconds.
    let mut namespaces = BTreeMap::<usize, (Micros, f64)>::new();
    for entry in entries {
        let Entry::Write(write) = entry else { continue };
        for attempt in &write.attempts {
            if attempt.node_index == failed_node || attempt.sent < fault_start {
                continue;
            }
            let (first_sent, resume_seconds) =
                namespaces.entry(write.namespace_index).or_insert((Micros::MAX, f64::INFINITY));
            *first_sent = attempt.sent.min(*first_sent);
            if attempt.result.is_ok() {
                let seconds = (attempt.finished - fault_start) as f64 / SECOND as f64;
                *resume_seconds = resume_seconds.min(seconds);
            }
        }
    }
    let probed = namespaces.values().filter(|(sent, _)| *sent < fault_start + WRITE_PROBE_WINDOW);
    probed.map(|&(_, resume_seconds)| resume_seconds).fold(f64::NAN, f64::max)
}
