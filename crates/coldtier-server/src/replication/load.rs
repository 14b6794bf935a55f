//! The load of a namespace's reads on this node, from which the need for replicas follows.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::{Admission, LoadConfig};

use super::Replicator;

/// From this wait for a core on, which is the objective of a warm query, another server is faster.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);

const PROCESS_LOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the load from which a namespace has a replica. That must precede a backlog or the owner's
/// failure: a replica takes seconds to load, and cold queries cost several times as much.
pub(super) fn get_hot_load(config: LoadConfig) -> f64 {
    config.target_load / 5.0
}

impl Replicator {
    /// Keeps the result of [`Self::get_process_load`] current.
    pub(crate) async fn measure_process_load(self: Arc<Self>) {
        loop {
            let (cpu_time, started_at) = (self.runtime.get_process_cpu_time(), self.runtime.now());
            self.runtime.sleep(PROCESS_LOAD_INTERVAL).await;
            let used_time = self.runtime.get_process_cpu_time().saturating_sub(cpu_time);
            *self.replicas.process_load.lock() =
                used_time.div_duration_f64(self.runtime.now() - started_at);
        }
    }

    /// Returns the cores that this process keeps busy.
    pub(super) fn get_process_load(&self) -> f64 {
        self.admission.sum_read_loads().max(self.replicas.get_process_load())
    }

    /// Returns whether this node refuses reads although it uses few of its cores, as when it is slow
    /// or has just resumed. In virtual time it uses none.
    pub(crate) fn is_starved(&self) -> bool {
        self.admission.is_refusing_reads()
            && !self.runtime.get_process_cpu_time().is_zero()
            && self.get_process_load() < self.admission.get_config().target_load
    }

    /// Returns the cores that the reads of namespace `name` keep busy.
    pub(crate) fn get_read_load(&self, name: &NamespaceName) -> f64 {
        self.admission.get_read_load(name.compute_tenant())
    }

    /// Returns whether a new read of namespace `name` would wait long for a core, or be refused.
    pub(crate) fn has_read_backlog(&self, name: &NamespaceName) -> bool {
        has_backlog(&self.admission, name.compute_tenant())
    }

    /// Returns whether the reads of namespace `name` use many cores, or would if they got them.
    pub(crate) fn is_namespace_hot(&self, name: &NamespaceName) -> bool {
        self.get_read_load(name) > get_hot_load(self.admission.get_config())
            || self.has_read_backlog(name)
    }
}

/// A standing queue is kept short, so its delay does not show the backlog.
fn has_backlog(admission: &Admission, tenant: u64) -> bool {
    admission.get_read_delay(tenant) > BACKLOG_DELAY
        || admission.is_refusing_reads()
            && admission.get_read_load(tenant) > admission.get_config().get_heavy_load() / 2.0
}

#[cfg(test)]
mod tests {
    use coldtier_runtime::{MemoryBudgets, RequestKind, Runtime, VirtualPlatform};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn refusal_is_a_backlog_of_the_busy_tenant_although_no_read_waits() {
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let admission = Admission::new(runtime, LoadConfig::new(1), MemoryBudgets::new(0));
        let issue_ticket = || admission.issue_ticket(0, RequestKind::Read, Duration::from_secs(60));
        for _ in 0..10_000 {
            issue_ticket().run_handler(async {}).await.unwrap();
        }
        let holder = issue_ticket();
        holder.reserve_thread().await.unwrap();
        assert!(!has_backlog(&admission, 0));
        issue_ticket().reserve_thread().await.unwrap_err();
        assert_eq!(admission.get_read_delay(0), Duration::ZERO);
        assert_eq!([0, 1].map(|tenant| has_backlog(&admission, tenant)), [true, false]);
    }
}
