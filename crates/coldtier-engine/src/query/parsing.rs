//! Chooses the thread that binds a query or a filter outside a plan.

use coldtier_index::model::PatternPermit;
use coldtier_runtime::{BlockingClass, Runtime};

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
