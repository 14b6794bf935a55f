//! Tells a bucket that has stopped responding from a request that is merely slow.
//!
//! A slow read may wait until its deadline, as long as its bucket answers other requests. Any
//! answer counts, including throttling and a part of a body. See `journal/storage-outage.md`.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Outcome;
use crate::backend::{Operation, Request};
use crate::{Backend, BackendError, RequestClass};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A read fails at this many consecutive checks that find a silence of `OUTAGE_THRESHOLD`: 1.4 s
/// into an outage. The checks give each read 300 ms of its own, so a read succeeds as soon as the
/// store is back, and after a pause of this process.
const CHECK_COUNT: u32 = 3;
const OUTAGE_THRESHOLD: Duration = Duration::from_millis(1150);
/// A bucket that is silent for this long is probed, and again at this interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// No object has this name, so a probe is answered by a 404 without a body.
const PROBE_OBJECT_NAME: &str = "probe";

/// A period in which requests to a bucket were waiting and none was answered.
struct Silence {
    started_at: Instant,
    observed_at: Instant,
    probe_due_at: Instant,
}

pub(super) struct OutageDetector {
    backend: Arc<dyn Backend>,
    runtime: Runtime,
    /// By bucket index.
    silences: Mutex<FxHashMap<usize, Silence>>,
}

impl OutageDetector {
    pub(super) fn new(backend: Arc<dyn Backend>, runtime: Runtime) -> Arc<Self> {
        Arc::new(Self { backend, runtime, silences: Mutex::default() })
    }

    pub(super) fn record_request(&self, key: &str) {
        self.observe_silence(key, |_, _| ());
    }

    pub(super) fn record_outcome(&self, key: &str, outcome: &Outcome) {
        if !matches!(outcome, Err(BackendError::NotSent(_) | BackendError::Unknown(_))) {
            self.record_answer(self.backend.select_bucket(key));
        }
    }

    pub(super) fn record_answer(&self, bucket_index: usize) {
        self.silences.lock().remove(&bucket_index);
    }

    /// Completes when the bucket of `key` is unresponsive.
    pub(super) async fn wait_for_outage(self: &Arc<Self>, key: &str) -> BackendError {
        let mut failed_check_count = 0;
        loop {
            self.runtime.sleep(CHECK_INTERVAL).await;
            let (duration, is_probe_due) = self.observe_silence(key, |silence, now| {
                let is_probe_due = now >= silence.probe_due_at;
                if is_probe_due {
                    silence.probe_due_at = now + PROBE_INTERVAL;
                }
                (now - silence.started_at, is_probe_due)
            });
            if is_probe_due {
                self.start_probe(key);
            }
            failed_check_count =
                if duration >= OUTAGE_THRESHOLD { failed_check_count + 1 } else { 0 };
            if failed_check_count == CHECK_COUNT {
                let cause = format!("the store has answered no request for {duration:.1?}");
                return BackendError::Unknown(cause);
            }
        }
    }

    /// Records that a request for `key` is waiting, and passes its bucket's silence to `inspect`.
    fn observe_silence<T>(&self, key: &str, inspect: impl FnOnce(&mut Silence, Instant) -> T) -> T {
        let now = self.runtime.now();
        let start_silence =
            || Silence { started_at: now, observed_at: now, probe_due_at: now + PROBE_INTERVAL };
        let mut silences = self.silences.lock();
        let silence = silences.entry(self.backend.select_bucket(key)).or_insert_with(start_silence);
        // The bucket was idle or this process was paused, so nothing is known about the gap.
        if now - silence.observed_at >= OUTAGE_THRESHOLD {
            *silence = start_silence();
        }
        silence.observed_at = now;
        inspect(silence, now)
    }

    /// Sends a minimal read to the bucket of `key`. It bypasses the queues, which may be stalled.
    fn start_probe(self: &Arc<Self>, key: &str) {
        let prefix = key.split_once('/').map_or(key, |(prefix, _)| prefix);
        let (detector, key) = (self.clone(), format!("{prefix}/{PROBE_OBJECT_NAME}"));
        let operation = Operation::Get { range: None, if_none_match: None };
        let request = Request {
            key: key.clone(),
            operation,
            class: RequestClass::Foreground,
            observer: None,
        };
        self.runtime.spawn(async move {
            let Self { backend, runtime, .. } = &*detector;
            let deadline = runtime.now() + PROBE_TIMEOUT;
            if let Ok(outcome) = runtime.run_until(deadline, backend.execute(request)).await {
                detector.record_outcome(&key, &outcome);
            }
        });
    }
}
