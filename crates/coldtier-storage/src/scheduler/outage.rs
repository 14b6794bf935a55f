//! Tells a bucket that has stopped responding from a request that is merely slow.
//!
//! A slow read may wait until its deadline, as long as its bucket answers other requests. Any
//! answer counts, including throttling and a part of a body. See `journal/storage-outage.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;

use super::policy;
use crate::backend::{Operation, Request};
use crate::{Backend, BackendError, RequestClass};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A read fails at this many consecutive checks that find no answer for `OUTAGE_THRESHOLD`: 1.4 s
/// into an outage. The checks give each read 300 ms of its own, so a read succeeds as soon as the
/// store is back, and after a pause of this process.
const CHECK_COUNT: u32 = 3;
const OUTAGE_THRESHOLD: Duration = Duration::from_millis(1150);
/// A bucket that has not answered for this long is probed, and again at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// No object has this name, so a probe is answered by a 404 without a body.
const PROBE_OBJECT_NAME: &str = "probe";

/// A period in which requests to the bucket were waiting and none was answered.
struct UnansweredPeriod {
    started_at: Instant,
    observed_at: Instant,
    probe_due_at: Instant,
    has_probe: bool,
}

pub(super) struct OutageDetector {
    backend: Arc<dyn Backend>,
    runtime: Runtime,
    period: Mutex<Option<UnansweredPeriod>>,
    responded_at: Mutex<Instant>,
    probed_at: Mutex<Instant>,
    /// Whether the latest answer to a probe took over [`PROBE_INTERVAL`].
    is_slow: AtomicBool,
}

impl OutageDetector {
    pub(super) fn new(backend: Arc<dyn Backend>, runtime: Runtime) -> Arc<Self> {
        let responded_at = Mutex::new(runtime.now());
        Arc::new(Self {
            backend,
            runtime,
            period: Mutex::default(),
            responded_at,
            probed_at: Mutex::default(),
            is_slow: AtomicBool::new(false),
        })
    }

    pub(super) fn record_request(&self) {
        self.extend_period(|_, _| ());
    }

    pub(super) fn record_response(&self) {
        *self.period.lock() = None;
        *self.responded_at.lock() = self.runtime.now();
    }

    /// Completes when the bucket, which holds `key`, is unresponsive.
    pub(super) async fn wait_for_outage(self: &Arc<Self>, key: &str) -> BackendError {
        let mut failed_check_count = 0;
        loop {
            // A slow bucket would answer the probes of a period after its last check.
            if self.is_slow.load(Ordering::Relaxed)
                && self.runtime.now() - *self.probed_at.lock() >= PROBE_INTERVAL
            {
                self.start_probe(key);
            }
            self.runtime.sleep(CHECK_INTERVAL).await;
            let duration = self.check_period(key, false);
            failed_check_count =
                if duration >= OUTAGE_THRESHOLD { failed_check_count + 1 } else { 0 };
            if failed_check_count == CHECK_COUNT {
                let cause = format!("the store has answered no request for {duration:.1?}");
                return BackendError::Unknown(cause);
            }
        }
    }

    /// Completes when the bucket, which holds `key`, has answered no probe for `OUTAGE_THRESHOLD`.
    /// It needs no waiting request. The period continues from one call to the next.
    pub(super) async fn probe_until_outage(self: &Arc<Self>, key: &str) {
        loop {
            let is_idle = self.runtime.now() - *self.responded_at.lock() >= PROBE_INTERVAL;
            if is_idle && self.check_period(key, true) >= OUTAGE_THRESHOLD {
                return;
            }
            self.runtime.sleep(CHECK_INTERVAL).await;
        }
    }

    /// Extends the period, starts a probe if one is due, and returns the period's duration. If
    /// `is_idle`, the period may have no request, so its first probe is due at once.
    fn check_period(self: &Arc<Self>, key: &str, is_idle: bool) -> Duration {
        let (duration, is_probe_due) = self.extend_period(|period, now| {
            let is_probe_due = now >= period.probe_due_at || is_idle && !period.has_probe;
            if is_probe_due {
                period.probe_due_at = now + PROBE_INTERVAL;
                period.has_probe = true;
            }
            (now - period.started_at, is_probe_due)
        });
        if is_probe_due && (is_idle || !self.is_slow.load(Ordering::Relaxed)) {
            self.start_probe(key);
        }
        duration
    }

    /// Records that a request is waiting, and passes the period and the time to `inspect`.
    fn extend_period<T>(&self, inspect: impl FnOnce(&mut UnansweredPeriod, Instant) -> T) -> T {
        let (mut period, now) = (self.period.lock(), self.runtime.now());
        // The bucket was idle or this process was paused, so nothing is known about the gap.
        period.take_if(|period| now - period.observed_at >= OUTAGE_THRESHOLD);
        let (started_at, observed_at, probe_due_at) = (now, now, now + PROBE_INTERVAL);
        let period = period.get_or_insert(UnansweredPeriod {
            started_at,
            observed_at,
            probe_due_at,
            has_probe: false,
        });
        period.observed_at = now;
        inspect(period, now)
    }

    /// Sends a minimal read to the bucket of `key`. It bypasses the queues, which may be stalled.
    fn start_probe(self: &Arc<Self>, key: &str) {
        let prefix = key.split_once('/').map_or(key, |(prefix, _)| prefix);
        // The first component of a member's key does not select the member's bucket.
        let (detector, bucket_index) = (self.clone(), self.backend.select_bucket(key));
        let key = std::iter::once(prefix.to_owned())
            .chain((0..).map(|number: u32| format!("probe-{number}")))
            .map(|prefix| format!("{prefix}/{PROBE_OBJECT_NAME}"))
            .find(|key| self.backend.select_bucket(key) == bucket_index)
            .expect("the range is endless");
        let operation = Operation::Get { range: None, if_none_match: None };
        let request = Request { key, operation, class: RequestClass::Foreground, sink: None };
        let sent_at = self.runtime.now();
        *self.probed_at.lock() = sent_at;
        self.runtime.spawn(async move {
            let Self { backend, runtime, .. } = &*detector;
            let deadline = runtime.now() + PROBE_TIMEOUT;
            if let Ok(outcome) = runtime.run_until(deadline, backend.execute(request)).await
                && outcome.err().is_none_or(|error| policy::is_response(&error))
            {
                detector.record_response();
                detector.is_slow.store(runtime.now() - sent_at > PROBE_INTERVAL, Ordering::Relaxed);
            }
        });
    }
}
