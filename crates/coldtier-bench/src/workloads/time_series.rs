//! Latency and storage requests for each second of a run.

use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use super::Run;
use crate::history::{QueryRecord, WriteRecord};
use crate::stores::StoreUsage;
use crate::summary::{Latency, summarize_seconds};

const SECOND: Duration = Duration::from_secs(1);

/// One second of a time series.
#[derive(Serialize)]
pub(super) struct Interval {
    /// The start, in seconds after the origin.
    second: f64,
    queries: Latency,
    first_queries: Latency,
    writes: Latency,
    store_usage: Option<StoreUsage>,
}

/// The store's usage in each whole second of a window.
pub(super) struct UsageSeries {
    pub window: Range<Duration>,
    /// Absent for a second at whose end a shard did not answer; the next reading includes it.
    usages: Vec<Option<StoreUsage>>,
}

impl UsageSeries {
    /// Returns a series without readings, for a run in which the store itself fails.
    pub(super) fn create_empty(window: Range<Duration>) -> Self {
        Self { usages: vec![None; (window.end - window.start).as_secs() as usize], window }
    }

    /// Reads the store's counters every second until the end of `window`.
    pub(super) async fn record_usage(run: &Run, window: Range<Duration>) -> Self {
        let read_usage = async || {
            let reading = tokio::time::timeout(SECOND, run.target.stores.get_usage()).await;
            reading.ok()?.ok()?
        };
        let (mut usages, mut previous) = (Vec::new(), read_usage().await);
        for second in 1..=(window.end - window.start).as_secs() {
            run.driver.sleep_until(window.start + Duration::from_secs(second)).await;
            let current = read_usage().await;
            usages.push(current.zip(previous).map(|(now, earlier)| now.subtract_usage(earlier)));
            previous = current.or(previous);
        }
        Self { window, usages }
    }

    /// Returns the sum of one counter over the window.
    pub(super) fn sum_counter<T: std::iter::Sum>(&self, get_counter: fn(&StoreUsage) -> T) -> T {
        self.usages.iter().flatten().map(get_counter).sum()
    }

    /// Returns the window's intervals, with times relative to `origin`.
    pub(super) fn build_intervals(
        &self,
        run: &Run,
        first_queries: &[&QueryRecord],
        origin: Duration,
    ) -> Vec<Interval> {
        let time_query = |query: &QueryRecord| (query.timing.scheduled, query.get_latency_ms());
        let time_write = |write: &WriteRecord| (write.timing.scheduled, write.get_latency_ms());
        let queries = summarize_seconds(run.history.queries.iter().map(time_query), &self.window);
        let writes = summarize_seconds(run.history.writes.iter().map(time_write), &self.window);
        let first = summarize_seconds(first_queries.iter().copied().map(time_query), &self.window);
        let offset = (self.window.start.as_millis() as f64 - origin.as_millis() as f64) / 1e3;
        let build_interval = |(index, &store_usage): (usize, _)| Interval {
            second: offset + index as f64,
            queries: queries[index].clone(),
            first_queries: first[index].clone(),
            writes: writes[index].clone(),
            store_usage,
        };
        self.usages.iter().enumerate().map(build_interval).collect()
    }
}
