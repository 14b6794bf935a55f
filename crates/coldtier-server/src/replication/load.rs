//! The load of a namespace's reads on this node, from which the need for replicas follows.

use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::{Instant, LoadConfig, MovingRate, Runtime};

use crate::routing::Routing;

/// From this wait for a core on, which is the objective of a warm query, another server is faster.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);

/// Returns the load from which a busy owner moves a namespace's queries to a replica. That must
/// precede the backlog, since a replica takes seconds to load.
pub(super) fn get_hot_load(config: LoadConfig) -> f64 {
    config.target_load / 5.0
}

/// The cores that this process has kept busy in about the last second.
pub(super) struct ProcessLoad {
    cpu_time: Duration,
    measured_at: Instant,
    cpu_seconds: MovingRate<1>,
    /// Below 1 at first, which corrects `cpu_seconds` for the time before the first measurement.
    elapsed_seconds: MovingRate<1>,
}

impl ProcessLoad {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self {
            cpu_time: runtime.get_process_cpu_time(),
            measured_at: runtime.now(),
            cpu_seconds: MovingRate::default(),
            elapsed_seconds: MovingRate::default(),
        }
    }

    pub(super) fn measure_load(&mut self, runtime: &Runtime) -> f64 {
        /// A shorter measurement would be noise.
        const ELAPSED_SECONDS_MIN: f64 = 0.1;
        let (cpu_time, now) = (runtime.get_process_cpu_time(), runtime.now());
        self.cpu_seconds.add_amount(cpu_time.saturating_sub(self.cpu_time).as_secs_f64(), now);
        self.elapsed_seconds.add_amount((now - self.measured_at).as_secs_f64(), now);
        (self.cpu_time, self.measured_at) = (cpu_time, now);
        self.cpu_seconds.get_rate(now) / self.elapsed_seconds.get_rate(now).max(ELAPSED_SECONDS_MIN)
    }
}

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
        self.get_read_load(name) > get_hot_load(self.admission.get_config())
            || self.has_read_backlog(name)
    }
}
