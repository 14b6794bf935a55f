//! Latency, storage requests and node resources for each second of a run.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;

use super::Run;
use crate::client::ProcessUsage;
use crate::history::{History, QueryRecord, WriteRecord};
use crate::stores::StoreUsage;
use crate::summary::{Latency, summarize_seconds};

const SECOND: Duration = Duration::from_secs(1);
/// Only this many load generators poll the cluster, so that a run survives the loss of one.
const POLLING_SHARD_COUNT: usize = 2;

/// One second of a time series.
#[derive(Serialize)]
pub(super) struct Interval {
    /// The start, in seconds after the origin.
    second: f64,
    queries: Latency,
    first_queries: Latency,
    writes: Latency,
    store_usage: Option<StoreUsage>,
    node_usage: Option<NodeUsage>,
}

/// The resources that the nodes used in an interval.
#[derive(Clone, Copy, Serialize)]
pub(super) struct NodeUsage {
    /// The sum over the nodes.
    pub cpu_seconds: f64,
    /// The largest reading of any node.
    pub resident_bytes_max: f64,
}

impl NodeUsage {
    fn add_usage(self, other: Self) -> Self {
        Self {
            cpu_seconds: self.cpu_seconds + other.cpu_seconds,
            resident_bytes_max: self.resident_bytes_max.max(other.resident_bytes_max),
        }
    }
}

/// The readings of a set of processes, reduced to one value for each second.
#[derive(Clone)]
pub(super) struct Readings<T> {
    /// If a process did not answer, its next reading includes that second.
    seconds: Vec<Option<T>>,
    /// The processes that missed a reading.
    pub unresponsive_indexes: BTreeSet<usize>,
}

impl<T> Default for Readings<T> {
    fn default() -> Self {
        Self { seconds: Vec::new(), unresponsive_indexes: BTreeSet::new() }
    }
}

/// The usage of the store and of the nodes in each whole second of a window.
#[derive(Clone, Default)]
pub(super) struct UsageSeries {
    pub window: Range<Duration>,
    pub stores: Readings<StoreUsage>,
    pub nodes: Readings<NodeUsage>,
}

impl UsageSeries {
    /// Returns a series without readings, for a run in which the store itself fails.
    pub(super) fn create_empty(window: Range<Duration>) -> Self {
        Self { window, ..Self::default() }
    }

    /// Reads the counters of the store and of the nodes every second of `window`.
    pub(super) async fn record_usage(run: &Run, window: Range<Duration>) -> Self {
        if run.corpus.get_arguments().shard.index >= POLLING_SHARD_COUNT {
            run.driver.sleep_until(window.end).await;
            return Self::create_empty(window);
        }
        let (client, shards) = (&run.target.client, &run.target.stores.shards);
        let read_store = async |index: usize| Some(shards[index].get_counters().await.ok()?.into());
        let read_node = async |index| client.get_process_usage(index).await.ok();
        let subtract_reading = |current: ProcessUsage, earlier: ProcessUsage| NodeUsage {
            cpu_seconds: (current.cpu_seconds - earlier.cpu_seconds).max(0.0),
            resident_bytes_max: current.resident_bytes,
        };
        let stores = poll_processes(
            run,
            &window,
            shards.len(),
            read_store,
            StoreUsage::subtract_usage,
            StoreUsage::add_usage,
        );
        let nodes = poll_processes(
            run,
            &window,
            client.get_node_count(),
            read_node,
            subtract_reading,
            NodeUsage::add_usage,
        );
        let (stores, nodes) = tokio::join!(stores, nodes);
        Self { window, stores, nodes }
    }

    /// Returns the store's usage over the window.
    pub(super) fn sum_store_usage(&self) -> Option<StoreUsage> {
        let seconds = self.stores.seconds.iter().flatten().copied();
        seconds.reduce(|sum, next| StoreUsage { stored_bytes: 0, ..sum }.add_usage(next))
    }

    /// Returns the nodes' usage over the window.
    pub(super) fn sum_node_usage(&self) -> Option<NodeUsage> {
        self.nodes.seconds.iter().flatten().copied().reduce(NodeUsage::add_usage)
    }

    /// Returns the window's intervals, with times relative to `origin`.
    pub(super) fn build_intervals(
        &self,
        history: &History,
        first_queries: &[&QueryRecord],
        origin: Duration,
    ) -> Vec<Interval> {
        let time_query = |query: &QueryRecord| (query.timing.scheduled, query.get_latency_ms());
        let time_write = |write: &WriteRecord| (write.timing.scheduled, write.get_latency_ms());
        let queries = summarize_seconds(history.queries.iter().map(time_query), &self.window);
        let writes = summarize_seconds(history.writes.iter().map(time_write), &self.window);
        let first = summarize_seconds(first_queries.iter().copied().map(time_query), &self.window);
        let offset = (self.window.start.as_millis() as f64 - origin.as_millis() as f64) / 1e3;
        let build_interval = |(index, queries): (usize, _)| Interval {
            second: offset + index as f64,
            queries,
            first_queries: first[index].clone(),
            writes: writes[index].clone(),
            store_usage: self.stores.seconds.get(index).copied().flatten(),
            node_usage: self.nodes.seconds.get(index).copied().flatten(),
        };
        queries.into_iter().enumerate().map(build_interval).collect()
    }
}

/// Reads each of `process_count` processes every second, and adds the differences to their previous
/// readings.
async fn poll_processes<R: Copy, T>(
    run: &Run,
    window: &Range<Duration>,
    process_count: usize,
    read_process: impl AsyncFn(usize) -> Option<R>,
    subtract_reading: impl Fn(R, R) -> T,
    add_usage: impl Fn(T, T) -> T,
) -> Readings<T> {
    let read = async |index| tokio::time::timeout(SECOND, read_process(index)).await.ok()?;
    let (mut readings, mut previous) = (Readings::default(), vec![None; process_count]);
    for second in 0..=(window.end - window.start).as_secs() {
        run.driver.sleep_until(window.start + Duration::from_secs(second)).await;
        let mut differences = Vec::new();
        for (index, current) in
            join_all((0..process_count).map(&read)).await.into_iter().enumerate()
        {
            let Some(current) = current else {
                readings.unresponsive_indexes.insert(index);
                continue;
            };
            let earlier = previous[index].replace(current);
            differences.extend(earlier.map(|earlier| subtract_reading(current, earlier)));
        }
        if second > 0 {
            readings.seconds.push(differences.into_iter().reduce(&add_usage));
        }
    }
    readings
}
