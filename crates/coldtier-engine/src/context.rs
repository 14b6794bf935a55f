//! The deadlines and classes of storage requests.

use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{RequestClass, RequestContext};

use crate::NamespaceName;

const SWEEP_REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// The time in which a step of maintenance, or a mutation without a client, must complete.
pub(crate) const MAINTENANCE_TIMEOUT: Duration = Duration::from_secs(30);

/// Creates the context of storage requests on behalf of namespace `name`.
pub(crate) fn create_context(
    name: &NamespaceName,
    class: RequestClass,
    deadline: Instant,
) -> RequestContext {
    let context = RequestContext::new(class, name.compute_tenant(), deadline);
    // Queries cause the congestion of a link, so only they are refused for it.
    RequestContext { is_sheddable: false, ..context }
}

/// Creates the context of storage requests that no client waits for.
pub(crate) fn create_sweep_context(runtime: &Runtime) -> RequestContext {
    RequestContext::new(RequestClass::Bulk, 0, runtime.now() + SWEEP_REQUEST_TIMEOUT)
}

/// Returns the time until `period` has passed since the wall-clock time `since_ms`.
pub(crate) fn compute_remaining_time(
    runtime: &Runtime,
    since_ms: i64,
    period: Duration,
) -> Duration {
    let elapsed_ms = runtime.get_unix_time_ms().saturating_sub(since_ms).max(0);
    period.saturating_sub(Duration::from_millis(elapsed_ms as u64))
}
