//! Runs overlapping futures at a fixed interval.

use std::time::Duration;

use coldtier_runtime::Runtime;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

/// Calls `start` every `interval`. Its futures overlap, so a slow one never delays the next.
pub(crate) async fn run_periodically<F: Future<Output = ()>>(
    runtime: &Runtime,
    interval: Duration,
    mut start: impl FnMut() -> F,
) {
    let mut running = FuturesUnordered::new();
    loop {
        let next_start = runtime.now() + interval;
        running.push(start());
        let finish_all = async { while running.next().await.is_some() {} };
        if runtime.run_until(next_start, finish_all).await.is_ok() {
            runtime.sleep_until(next_start).await;
        }
    }
}
