//! Divides the store's log of one namespace between a cold query and the prefetch that follows.

use std::time::Duration;

use coldtier_simstore::{LogEntry, count_round_trips};

use super::breakdown::Breakdown;
use crate::client::Performance;

/// The reads of one namespace after its cache was dropped.
pub(super) struct Attribution {
    pub query: Performance,
    pub breakdown: Breakdown,
    pub prefetch: Performance,
    /// From the start of the first read to the end of the last.
    pub time_to_warm: Duration,
}

/// A read belongs to the query unless its logged priority says otherwise. A read without one
/// belongs to it if it ended within `latency` of the start of the first read. That rule uses only
/// the store's clock, and charges to the query any prefetch that finishes before the response.
pub(super) fn attribute_reads(entries: &[LogEntry], latency: Duration) -> Attribution {
    let reads = entries.iter().filter(|entry| entry.operation.is_read());
    let start_micros = reads.clone().map(|read| read.start_micros).min().unwrap_or(0);
    let get_end = |read: &LogEntry| Duration::from_micros(read.end_micros - start_micros);
    let is_query_read = |read: &&LogEntry| match &read.priority {
        Some(priority) => priority == "query",
        None => get_end(read) <= latency,
    };
    let (query_reads, prefetch_reads): (Vec<_>, Vec<_>) = reads.clone().partition(is_query_read);
    Attribution {
        query: count_reads(&query_reads),
        breakdown: Breakdown::new(&query_reads, latency),
        prefetch: count_reads(&prefetch_reads),
        time_to_warm: reads.map(get_end).max().unwrap_or_default(),
    }
}

fn count_reads(reads: &[&LogEntry]) -> Performance {
    Performance {
        storage_round_trips: count_round_trips(reads.iter().copied()) as u64,
        storage_requests: reads.len() as u64,
        storage_bytes: reads.iter().map(|read| read.response_bytes).sum(),
        ..Performance::default()
    }
}
