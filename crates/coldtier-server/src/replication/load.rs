//! The load of a namespace's reads on this node, from which the need for replicas follows.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::LoadConfig;

use crate::routing::Routing;

/// From this wait for a core on, which is the objective of a warm query, another server is faster.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);

const PROCESS_LOAD_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the load from which a namespace has a replica. That must precede a backlog or the owner's
/// failure: a replica takes seconds to load, and cold queries cost several times as much.
pub(super) fn get_hot_load(config: LoadConfig) -> f64 {
    config.target_load / 5.0
}

impl Routing {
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
        self.admission.sum_read_loads().max(*self.replicas.process_load.lock())
    }

    /// Returns the cores that the reads of namespace `name` keep busy.
    pub(crate) fn get_read_load(&self, name: &NamespaceName) -> f64 {
        self.admission.get_read_load(name.compute_tenant())
    }

    /// Returns whether a new read of namespace `name` would wait long for a core, or be refused.
    /// A standing queue is kept short, so its delay does not show the backlog.
    pub(crate) fn has_read_backlog(&self, name: &NamespaceName) -> bool {
        let tenant = name.compute_tenant();
        self.admission.get_read_delay(tenant) > BACKLOG_DELAY
            || self.admission.is_refusing_reads()
                && self.get_read_load(name) > self.admission.get_config().get_heavy_load() / 2.0
    }

    /// Returns whether the reads of namespace `name` use many cores, or would if they got them.
    pub(crate) fn is_namespace_hot(&self, name: &NamespaceName) -> bool {
        self.get_read_load(name) > get_hot_load(self.admission.get_config())
            || self.has_read_backlog(name)
    }
}
