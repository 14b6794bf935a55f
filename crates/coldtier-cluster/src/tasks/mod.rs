//! The background tasks of a node. All but the stall detector run on the control thread.

pub(crate) mod bucket_check;
pub(crate) mod coordinator;
mod detector;
mod eviction;
mod membership;
mod messages;
mod renewal;
pub(crate) mod takeover;
pub(crate) mod write_check;

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Runtime, TaskClass};
use futures::StreamExt;
use futures::future::{FutureExt, RemoteHandle};
use futures::stream::FuturesUnordered;

use crate::connection_check::check_connections;
use crate::context::Context;
use crate::readiness::log_unreadiness;
use crate::store_proof::{maintain_proof, sweep_proofs_periodically};
use crate::timing::STALL_TICK_INTERVAL;

/// Starts the tasks. They run until their handles are dropped.
pub(crate) fn spawn_tasks(context: &Arc<Context>) -> Vec<RemoteHandle<()>> {
    [
        renewal::poll_map(context.clone()).boxed(),
        renewal::refresh_map(context.clone()).boxed(),
        renewal::release_tenures(context.clone()).boxed(),
        detector::detect_failures(context.clone()).boxed(),
        membership::maintain_membership(context.clone()).boxed(),
        coordinator::coordinate(context.clone()).boxed(),
        write_check::check_writes(context.clone()).boxed(),
        check_connections(context.clone()).boxed(),
        bucket_check::check_buckets(context.clone()).boxed(),
        maintain_proof(context.clone()).boxed(),
        sweep_proofs_periodically(context.clone()).boxed(),
        log_unreadiness(context.clone()).boxed(),
    ]
    .into_iter()
    .map(|task| (TaskClass::Control, task))
    .chain([(TaskClass::Normal, detect_stalls(context.clone()).boxed())])
    .map(|(class, task)| context.runtime.spawn_scoped(class, context.runtime.exit_on_panic(task)))
    .collect()
}

/// Runs on the request threads, and so is held up whenever they are.
async fn detect_stalls(context: Arc<Context>) {
    loop {
        context.state.write().record_request_tick(context.runtime.now());
        context.runtime.sleep(STALL_TICK_INTERVAL).await;
    }
}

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
