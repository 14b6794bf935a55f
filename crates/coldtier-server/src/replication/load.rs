//! The load of a namespace's reads on this node, from which the need for replicas follows.

use std::time::Duration;

use coldtier_engine::NamespaceName;

use crate::routing::Routing;

/// From this wait for a core on, which is the objective of a warm query, another server is faster.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);

impl Routing {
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
        self.get_read_load(name) > self.admission.get_config().get_heavy_load()
            || self.has_read_backlog(name)
    }
}
