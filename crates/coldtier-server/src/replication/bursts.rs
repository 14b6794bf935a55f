//! The hot namespaces whose backlog drains by itself, because a server is loading them. Their queries
//! wait longer before they are refused. Callers supply the time.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use parking_lot::Mutex;

/// The time from the end of a load in which the backlog drains.
const DRAIN_DURATION: Duration = Duration::from_secs(3);

/// When the burst of each namespace ends.
#[derive(Default)]
pub(crate) struct Bursts(Mutex<BTreeMap<NamespaceName, Instant>>);

impl Bursts {
    pub(super) fn record_loading(&self, name: &NamespaceName, now: Instant) {
        let mut end_times = self.0.lock();
        if end_times.insert(name.clone(), now + DRAIN_DURATION).is_none() {
            end_times.retain(|_, ends_at| now < *ends_at);
        }
    }

    pub(crate) fn has_burst(&self, name: &NamespaceName, now: Instant) -> bool {
        self.0.lock().get(name).is_some_and(|&ends_at| now < ends_at)
    }
}
