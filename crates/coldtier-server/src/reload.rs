//! Settings from files that an operator may replace while the node runs.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Runtime};
use parking_lot::RwLock;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);

/// Returns the result of `load`, and replaces it periodically until it is dropped. A failed reload
/// leaves the previous value in use. `description` names the value in the log.
pub(crate) fn load_periodically<T, E>(
    runtime: &Runtime,
    description: &'static str,
    load: impl Fn() -> Result<T, E> + Clone + Send + 'static,
) -> Result<Arc<RwLock<T>>, E>
where
    T: PartialEq + Send + Sync + 'static,
    E: Display + Send + 'static,
{
    let value = Arc::new(RwLock::new(load()?));
    let (weak_value, task_runtime) = (Arc::downgrade(&value), runtime.clone());
    runtime.spawn(runtime.exit_on_panic(async move {
        loop {
            task_runtime.sleep(RELOAD_INTERVAL).await;
            let result = task_runtime.run_blocking(BlockingClass::Disk, load.clone()).await;
            let Some(value) = weak_value.upgrade() else { return };
            match result {
                Ok(loaded) if loaded == *value.read() => {}
                Ok(loaded) => {
                    *value.write() = loaded;
                    tracing::info!("reloaded the {description}");
                }
                Err(error) => tracing::warn!(%error, "the previous {description} stay in use"),
            }
        }
    }));
    Ok(value)
}
