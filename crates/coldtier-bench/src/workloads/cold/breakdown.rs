//! Divides the latency of a cold query among the store, the node and the client.

use std::fmt;
use std::time::Duration;

use coldtier_simstore::{LogEntry, Profile};
use serde::Serialize;

use crate::statistics::compute_mean;

/// The parts of a latency, along the chain of reads that ends with the query's last one.
#[derive(Clone, Copy, Default, Serialize)]
pub(in crate::workloads) struct Breakdown {
    pub total_ms: f64,
    /// The store's time apart from the transfer: the profile's latency, and its own delays.
    first_byte_ms: f64,
    /// The bytes of the chain at the bandwidth of one connection.
    transfer_ms: f64,
    /// From the end of a read to the start of the next: verifying, computing and sending requests.
    between_rounds_ms: f64,
    /// Before the first read and after the last: HTTP, forwarding and the last computation.
    outside_rounds_ms: f64,
}

impl Breakdown {
    pub(in crate::workloads) fn new(reads: &[&LogEntry], latency: Duration) -> Self {
        let convert = |micros: u64| micros as f64 / 1e3;
        let find_last = |end_micros_max| {
            let ended = reads.iter().filter(|read| read.end_micros < end_micros_max);
            ended.max_by_key(|read| read.end_micros)
        };
        let chain: Vec<_> =
            std::iter::successors(find_last(u64::MAX), |read| find_last(read.start_micros))
                .collect();
        let ends = chain.first().zip(chain.last());
        let span_ms = convert(ends.map_or(0, |(last, first)| last.end_micros - first.start_micros));
        let store_ms = convert(chain.iter().map(|read| read.end_micros - read.start_micros).sum());
        let byte_count = chain.iter().map(|read| read.response_bytes).sum();
        let transfer_ms = Profile::Brief.get_transfer_time(byte_count).as_secs_f64() * 1e3;
        let total_ms = latency.as_secs_f64() * 1e3;
        Self {
            total_ms,
            first_byte_ms: store_ms - transfer_ms,
            transfer_ms,
            between_rounds_ms: span_ms - store_ms,
            outside_rounds_ms: total_ms - span_ms,
        }
    }

    pub(in crate::workloads) fn compute_mean(breakdowns: &[Self]) -> Self {
        let average = |get_part: fn(&Self) -> f64| compute_mean(breakdowns.iter().map(get_part));
        Self {
            total_ms: average(|parts| parts.total_ms),
            first_byte_ms: average(|parts| parts.first_byte_ms),
            transfer_ms: average(|parts| parts.transfer_ms),
            between_rounds_ms: average(|parts| parts.between_rounds_ms),
            outside_rounds_ms: average(|parts| parts.outside_rounds_ms),
        }
    }
}

impl fmt::Display for Breakdown {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { total_ms, first_byte_ms, transfer_ms, between_rounds_ms, outside_rounds_ms } =
            self;
        write!(
            formatter,
            "{total_ms:.1} ms = {first_byte_ms:.1} to first bytes + {transfer_ms:.1} transfer + \
             {between_rounds_ms:.1} between rounds + {outside_rounds_ms:.1} outside rounds"
        )
    }
}
