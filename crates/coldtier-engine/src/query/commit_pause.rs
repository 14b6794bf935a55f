//! Delays the commits of an overlay, so that a query can find a state that it had with its base.
//!
//! If both commit within each round trip between their servers, no exchange of messages shows that two
//! snapshots were current at one time. A pause only makes that possible: the query still verifies it.
//! See `journal/overlay-snapshots.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{ExpiringMap, Instant, Runtime};

use super::QueryService;
use crate::NamespaceName;

/// Covers three round trips with a peer that still answers its probes.
const PAUSE_DURATION_MAX: Duration = Duration::from_millis(1250);

/// A request shares the current pause if this part of its duration remains.
const SHARED_DURATION_RATIO: f64 = 0.8;

const ENTRY_LIFETIME: Duration = Duration::from_secs(60);
const ENTRY_COUNT_MAX: u64 = 4096;

/// The latest pause of each namespace.
pub(super) struct CommitPauses(ExpiringMap<NamespaceName, Arc<tokio::sync::Mutex<Range<Instant>>>>);

impl CommitPauses {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self(ExpiringMap::new(runtime, ENTRY_LIFETIME, ENTRY_COUNT_MAX))
    }
}

impl QueryService {
    /// Implements [`crate::Engine::pause_commits`].
    pub(crate) async fn pause_commits(&self, name: &NamespaceName, duration: Duration) -> u64 {
        let (namespace, duration) =
            (self.registry.open_namespace(name), duration.min(PAUSE_DURATION_MAX));
        let latest = self.commit_pauses.0.visit_or_insert(name, 1, Arc::default, |p| p.clone());
        let mut latest = latest.lock_owned().await;
        if self.runtime.now() + duration.mul_f64(SHARED_DURATION_RATIO) > latest.end {
            // Writes get at least half of the time.
            self.runtime.sleep_until(latest.end + (latest.end - latest.start)).await;
            let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
            let (runtime, namespace) = (self.runtime.clone(), namespace.clone());
            self.runtime.spawn(async move {
                let _commit_guard = namespace.commit_lock.lock().await;
                *latest = runtime.now()..runtime.now() + duration;
                drop((latest, sender));
                runtime.sleep(duration).await;
            });
            let _ = receiver.await;
        }
        namespace.get_cached_head().stored.head.log.snapshot_version
    }
}
