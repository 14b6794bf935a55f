//! The cost of each tier for a 100 MB object, on the simulated store over real sockets.
#![allow(clippy::single_range_in_vec_init, reason = "the cache takes slices of ranges")]

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/storage/model_store.rs"]
mod model_store;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/storage/support.rs"]
mod support;

use std::hint::black_box;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use coldtier_runtime::{Runtime, SystemPlatform};
use coldtier_simstore::{Profile, SimulatedStore};
use coldtier_storage::{CachedObject, RequestClass, Storage, StorageConfig, UploadSource};
use support::{Client, KEY, MIB, create_s3_backend, generate_bytes, wait_for_prefetch};
use tokio::runtime::Builder;

const LENGTH: u64 = 100_000_000;
const ROW_LENGTH: u64 = 2000;

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let build_executor =
        || Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap();
    let (store_executor, store_directory) = (build_executor(), directory.path().join("store"));
    let store = store_executor
        .block_on(SimulatedStore::start_local(&store_directory, Profile::Brief))
        .unwrap();
    build_executor().block_on(measure_tiers(&store, directory.path()));
}

async fn measure_tiers(store: &SimulatedStore, directory: &Path) {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let backend = create_s3_backend(&store.get_endpoint(), "bucket", "secret");
    let client = Client {
        storage: Storage::new(backend, runtime.clone(), StorageConfig::default()),
        runtime,
    };
    let open_object = |memory_capacity, name| {
        let path = directory.join(name);
        client.create_cache(memory_capacity, Some((&path, 1024 * MIB))).open_object(KEY, LENGTH)
    };

    let (source, start) = (UploadSource::Bytes(generate_bytes(0, LENGTH)), Instant::now());
    let context = client.create_context(RequestClass::Foreground);
    client.create_cache(0, None).upload_object(KEY, source, &context).await.unwrap();
    println!("upload: {:.0?}", start.elapsed());

    let uncached = client.create_cache(0, None).open_object(KEY, LENGTH);
    let codes = [0..5 * MIB];
    println!(
        "5 MiB from the store: {:.1?}",
        time_fetches(&client, &uncached, 9, || codes.to_vec()).await
    );

    let (object, start) = (open_object(512 * MIB, "cache"), Instant::now());
    object.prefetch(&[0..LENGTH]);
    let (prefetch_duration, fetch_duration) = tokio::join!(
        async {
            wait_for_prefetch(&object).await;
            start.elapsed()
        },
        time_fetches(&client, &uncached, 3, || codes.to_vec()),
    );
    println!(
        "prefetch: {prefetch_duration:.0?}; 5 MiB from the store meanwhile: {fetch_duration:.1?}"
    );

    let on_disk = open_object(0, "cache");
    println!(
        "30 rows from disk: {:.0?}",
        time_fetches(&client, &on_disk, 999, generate_rows).await
    );
    println!(
        "5 MiB from disk: {:.1?}",
        time_fetches(&client, &on_disk, 99, || codes.to_vec()).await
    );
    let start = Instant::now();
    (0..1000).for_each(|_| drop(black_box(object.get_ranges(&codes))));
    println!("memory hit of 5 MiB, mean of 1,000: {:?}", start.elapsed() / 1000);
    for thread_count in [1, 4] {
        let durations = std::thread::scope(|scope| {
            let threads: Vec<_> =
                (0..thread_count).map(|_| scope.spawn(|| time_hits(&object))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect::<Vec<_>>()
        });
        println!("memory hit of one row, by thread: {durations:?}");
    }
}

fn generate_rows() -> Vec<Range<u64>> {
    let starts = (0..30).map(|_| rand::random_range(0..LENGTH - ROW_LENGTH));
    starts.map(|start| start..start + ROW_LENGTH).collect()
}

/// Returns the median duration of `fetch_count` fetches.
async fn time_fetches(
    client: &Client,
    object: &CachedObject,
    fetch_count: usize,
    generate_ranges: impl Fn() -> Vec<Range<u64>>,
) -> Duration {
    let mut durations = Vec::new();
    for _ in 0..fetch_count {
        let (ranges, start) = (generate_ranges(), Instant::now());
        object
            .fetch_ranges(&ranges, &client.create_context(RequestClass::Foreground))
            .await
            .unwrap();
        durations.push(start.elapsed());
    }
    durations.sort();
    durations[fetch_count / 2]
}

fn time_hits(object: &CachedObject) -> Duration {
    let batches: Vec<_> = (0..50_000).map(|_| generate_rows()).collect();
    let start = Instant::now();
    for batch in &batches {
        assert!(black_box(object.get_ranges(batch)).iter().all(Option::is_some));
    }
    start.elapsed() / batches.iter().map(|batch| batch.len() as u32).sum()
}
