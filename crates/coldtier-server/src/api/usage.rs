//! Usage by API key and by namespace, and the rate limit of each key.
//!
//! Only the node that a client calls counts a request. See `journal/usage-accounting.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use http::StatusCode;
use parking_lot::Mutex;
use serde::Serialize;

use super::auth::Grant;
use super::error::{ApiError, ErrorKind, Result};

const REPORTED_KEY_COUNT: usize = 100;
const REPORTED_NAMESPACE_COUNT: usize = 10;
/// A window that reaches this many namespaces keeps the busier half.
const TRACKED_NAMESPACE_COUNT_MAX: usize = 512;
const WINDOW_DURATION: Duration = Duration::from_secs(30);
/// A key may send its requests of this period at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// The totals of one key name since the node started.
#[derive(Clone, Default, Serialize)]
pub(super) struct KeyUsage {
    pub(super) name: String,
    pub(super) read_count: u64,
    pub(super) write_count: u64,
    /// The requests that got a 429.
    pub(super) refused_count: u64,
    pub(super) request_bytes: u64,
    pub(super) duration_microseconds: u64,
    /// When the admitted requests would end, if they were spaced evenly at the rate limit.
    #[serde(skip)]
    schedule_end: Instant,
}

#[derive(Serialize)]
pub(super) struct NamespaceUsage {
    pub(super) name: NamespaceName,
    pub(super) requests_per_second: f64,
}

/// A finished request of a client.
pub(super) struct RequestSample {
    pub(super) is_read: bool,
    pub(super) status: StatusCode,
    pub(super) body_bytes: usize,
    pub(super) duration: Duration,
}

#[derive(Clone)]
struct Window {
    started_at: Instant,
    request_counts: BTreeMap<NamespaceName, u64>,
}

pub(super) struct UsageTracker {
    keys: Mutex<BTreeMap<String, KeyUsage>>,
    /// The previous window and the current one.
    windows: Mutex<[Window; 2]>,
}

impl UsageTracker {
    pub(super) fn new(now: Instant) -> Self {
        let window = Window { started_at: now, request_counts: BTreeMap::new() };
        Self { keys: Mutex::default(), windows: Mutex::new([window.clone(), window]) }
    }

    /// Admits one request of `grant`, by the generic cell rate algorithm.
    pub(super) fn check_rate_limit(&self, grant: &Grant, now: Instant) -> Result<()> {
        let Some(rate) = grant.requests_per_second_per_node else { return Ok(()) };
        self.update_key(grant, |usage| {
            let schedule_end = usage.schedule_end.max(now) + Duration::from_secs(1) / rate.get();
            if schedule_end > now + BURST_DURATION {
                let message = format!(
                    "the API key exceeds its limit of {rate} requests per second on one node"
                );
                return Err(ApiError::new(ErrorKind::RateLimited, message));
            }
            usage.schedule_end = schedule_end;
            Ok(())
        })
    }

    pub(super) fn record_key_request(&self, grant: &Grant, sample: &RequestSample) {
        self.update_key(grant, |usage| {
            usage.read_count += u64::from(sample.is_read);
            usage.write_count += u64::from(!sample.is_read);
            usage.refused_count += u64::from(sample.status == StatusCode::TOO_MANY_REQUESTS);
            usage.request_bytes += sample.body_bytes as u64;
            usage.duration_microseconds += sample.duration.as_micros() as u64;
        });
    }

    pub(super) fn record_namespace_request(&self, name: &NamespaceName, now: Instant) {
        let mut windows = self.windows.lock();
        advance_windows(&mut windows, now);
        let counts = &mut windows[1].request_counts;
        if let Some(count) = counts.get_mut(name) {
            *count += 1;
            return;
        }
        if counts.len() == TRACKED_NAMESPACE_COUNT_MAX {
            let mut values = Vec::from_iter(counts.values().copied());
            let median = *values.select_nth_unstable(counts.len() / 2).1;
            counts.retain(|_, count| *count > median);
        }
        counts.insert(name.clone(), 1);
    }

    /// Returns the keys with the most requests, in descending order.
    pub(super) fn list_busiest_keys(&self) -> Vec<KeyUsage> {
        let keys = self.keys.lock();
        let mut usages = Vec::from_iter(keys.values());
        usages.sort_by_key(|usage| Reverse(usage.read_count + usage.write_count));
        usages.into_iter().take(REPORTED_KEY_COUNT).cloned().collect()
    }

    /// Returns the namespaces with the most requests in the last two windows, in descending order.
    pub(super) fn list_busiest_namespaces(&self, now: Instant) -> Vec<NamespaceUsage> {
        let mut windows = self.windows.lock().clone();
        advance_windows(&mut windows, now);
        let [Window { started_at, mut request_counts }, current] = windows;
        for (name, count) in current.request_counts {
            *request_counts.entry(name).or_default() += count;
        }
        let mut counts = Vec::from_iter(request_counts);
        counts.sort_by_key(|&(_, count)| Reverse(count));
        let seconds = (now - started_at).as_secs_f64().max(1.0);
        let create_usage = |(name, count)| NamespaceUsage {
            name,
            requests_per_second: (count as f64 / seconds * 100.0).round() / 100.0,
        };
        counts.into_iter().take(REPORTED_NAMESPACE_COUNT).map(create_usage).collect()
    }

    fn update_key<T>(&self, grant: &Grant, update: impl FnOnce(&mut KeyUsage) -> T) -> T {
        let (mut keys, name) = (self.keys.lock(), &grant.key_name);
        match keys.get_mut(name) {
            Some(usage) => update(usage),
            None => update(
                keys.entry(name.clone())
                    .or_insert(KeyUsage { name: name.clone(), ..KeyUsage::default() }),
            ),
        }
    }
}

fn advance_windows([previous, current]: &mut [Window; 2], now: Instant) {
    while current.started_at + WINDOW_DURATION <= now {
        let next = Window {
            started_at: current.started_at + WINDOW_DURATION,
            request_counts: BTreeMap::new(),
        };
        *previous = std::mem::replace(current, next);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_busy_namespace_among_many_and_expires_it() {
        let (start, tracker) = (Instant::default(), UsageTracker::new(Instant::default()));
        for index in 0..50_000 {
            let name = if index % 100 == 0 { "busy".to_owned() } else { format!("idle-{index}") };
            tracker.record_namespace_request(&name.try_into().unwrap(), start);
        }
        assert!(tracker.windows.lock()[1].request_counts.len() <= TRACKED_NAMESPACE_COUNT_MAX);
        let busiest = tracker.list_busiest_namespaces(start + Duration::from_secs(50));
        assert_eq!(busiest.len(), REPORTED_NAMESPACE_COUNT);
        assert_eq!((busiest[0].name.as_str(), busiest[0].requests_per_second), ("busy", 10.0));
        assert!(tracker.list_busiest_namespaces(start + 2 * WINDOW_DURATION).is_empty());
    }
}
