//! Cold-query latency under slow and throttled stores, in virtual time.

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/storage/model_store.rs"]
mod model_store;

use std::f64::consts::TAU;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::Request;
use coldtier_storage::{BackendError, RequestClass, RequestContext, Storage, StorageConfig};
use futures::future::try_join_all;
use model_store::{Behavior, LATENCY, ModelStore};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

const QUERY_COUNT: u32 = 5000;
/// The GETs of each round of a cold query on 50,000 rows.
const ROUNDS: [usize; 3] = [1, 4, 8];
const PREFETCH_REQUEST_COUNT: usize = 13;
/// The block cache's bound on concurrent prefetch reads.
const PREFETCH_CONCURRENCY: usize = 8;
const KEY: &str = "0000/namespace/object";

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    run_scenario("constant latency", 67, |_| Behavior::NORMAL).await;
    run_scenario("log-normal latency, p99 200 ms", 67, create_tail_script()).await;
    run_scenario("950 reads/s allowed, 871 needed", 67, create_throttle_script(950.0)).await;
    run_scenario("twice the request limit", 1000, |_| Behavior::NORMAL).await;
}

fn create_tail_script() -> impl FnMut(&mut Request) -> Behavior {
    let mut random = SmallRng::seed_from_u64(1);
    move |_| {
        let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
        let normal = radius * (TAU * random.random::<f64>()).cos();
        Behavior::Answer(LATENCY.mul_f64(2.5f64.powf(normal / 2.326)))
    }
}

/// A token bucket that holds a tenth of a second of requests.
fn create_throttle_script(rate: f64) -> impl FnMut(&mut Request) -> Behavior {
    let (mut tokens, mut last_refill) = (0.0, Instant::now());
    move |_| {
        tokens = (rate / 10.0).min(tokens + last_refill.elapsed().as_secs_f64() * rate);
        last_refill = Instant::now();
        if tokens < 1.0 {
            return Behavior::Fail(BackendError::Throttled);
        }
        tokens -= 1.0;
        Behavior::NORMAL
    }
}

async fn run_scenario(
    name: &str,
    queries_per_second: u32,
    script: impl FnMut(&mut Request) -> Behavior + Send + 'static,
) {
    let store = ModelStore::new();
    store.memory.put_object(KEY, "contents".into());
    store.set_script(script);
    let runtime = Runtime::new(VirtualPlatform::new(1));
    let storage = Storage::new(store, runtime.clone(), StorageConfig::default());
    let prefetch_permits = Arc::new(Semaphore::new(PREFETCH_CONCURRENCY));
    let queries = (0..QUERY_COUNT).map(|index| {
        let (storage, runtime) = (storage.clone(), runtime.clone());
        let prefetch_permits = prefetch_permits.clone();
        tokio::spawn(async move {
            sleep(Duration::from_secs(index.into()) / queries_per_second).await;
            let latency = run_query(&storage, &runtime, index.into()).await?;
            if let Ok(_permit) = prefetch_permits.try_acquire() {
                run_prefetch(&storage, &runtime).await;
            }
            Some(latency)
        })
    });
    let mut latencies: Vec<_> =
        try_join_all(queries).await.unwrap().into_iter().flatten().collect();
    latencies.sort();
    let metrics = storage.get_metrics();
    println!(
        "{name}: {} of {QUERY_COUNT} succeeded, p50 {:?}, p99 {:?}; {} GETs, {} hedges, {} throttled",
        latencies.len(),
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        metrics.get.request_count,
        metrics.count_hedges(),
        metrics.get.throttle_count,
    );
}

/// Returns the query's latency if it succeeded.
async fn run_query(storage: &Storage, runtime: &Runtime, tenant: u64) -> Option<Duration> {
    let start = runtime.now();
    let context =
        RequestContext::new(RequestClass::Foreground, tenant, start + Duration::from_secs(10));
    for request_count in ROUNDS {
        try_join_all((0..request_count).map(|_| storage.get_object(KEY, None, &context)))
            .await
            .ok()?;
    }
    Some(runtime.now() - start)
}

async fn run_prefetch(storage: &Storage, runtime: &Runtime) {
    for _ in 0..PREFETCH_REQUEST_COUNT {
        let context =
            RequestContext::new(RequestClass::Bulk, 0, runtime.now() + Duration::from_secs(30));
        if storage.get_object(KEY, None, &context).await.is_err() {
            return;
        }
    }
}
