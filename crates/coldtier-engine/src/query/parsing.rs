//! Chooses the thread that binds a query or a filter outside a plan.

use std::sync::Arc;

use coldtier_index::model::{IndexError, PatternPermit};
use coldtier_runtime::{BlockingClass, Runtime};

/// Returns a guard, and a check for a function on the pool that fails once the guard is dropped.
pub(crate) fn create_cancellation_check() -> (Arc<()>, impl Fn() -> Result<(), IndexError>) {
    let guard = Arc::new(());
    let weak_guard = Arc::downgrade(&guard);
    (guard, move || weak_guard.upgrade().map(drop).ok_or(IndexError::Cancelled))
}

/// Runs `parse` on the pool if it `is_expensive`, or if one of its patterns needs that.
pub(crate) async fn run_parser<T: Send + 'static>(
    runtime: &Runtime,
    is_expensive: bool,
    parse: impl Fn(&PatternPermit) -> T + Send + 'static,
) -> T {
    if !is_expensive && let Some(output) = PatternPermit::try_inline(&parse) {
        return output;
    }
    let parse = move || parse(&PatternPermit::assume_pool_thread());
    runtime.run_blocking(BlockingClass::Foreground, parse).await
}
