//! A store that slows down under load without answering 503.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::backend::Operation;
use coldtier_storage::{Backend, BucketRouter, CachedObject, RequestClass};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY, ModelStore};
use crate::support::{Client, Fixture, KEY, MIB, wait_for_prefetch};

/// Starts a prefetch of the whole object on a new node.
fn start_prefetch(fixture: &Fixture) -> CachedObject {
    let cache = Client::new(fixture.store.clone()).create_cache(1024 * MIB, None);
    let object = fixture.open_object(&cache);
    object.prefetch(&[0..fixture.contents.len() as u64]);
    object
}

async fn time_cold_read(fixture: &Fixture, ranges: &[Range<u64>]) -> Duration {
    let start = Instant::now();
    fixture.check_fetch(&fixture.open_uncached(), ranges).await;
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn prefetch_of_other_nodes_uses_a_bucket_without_delaying_a_query() {
    let fixture = Fixture::new(128 * MIB).await;
    fixture.store.limit_bandwidth(100);
    let (objects, start) = ([(); 4].map(|()| start_prefetch(&fixture)), Instant::now());
    sleep(Duration::from_secs(3)).await;
    for _ in 0..10 {
        let duration = time_cold_read(&fixture, &[0..MIB]).await;
        assert!(duration < 2 * LATENCY, "{duration:?}");
    }
    for object in &objects {
        wait_for_prefetch(object).await;
    }
    // The bytes alone take 5.5 s.
    assert!(start.elapsed() < Duration::from_secs(8), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn slow_transfer_is_neither_hedged_nor_restarted_nor_an_outage() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_bandwidth(1);
    fixture.store.set_script(|request| match request.key == KEY {
        true => Behavior::NORMAL,
        false => Behavior::HANG,
    });
    let context = fixture.client.create_context(RequestClass::Foreground);
    let storage = &fixture.client.storage;
    let read_later = async {
        sleep(Duration::from_secs(1)).await;
        let request_count = storage.get_metrics().get.request_count;
        assert!(time_cold_read(&fixture, &[0..MIB]).await > Duration::from_secs(2));
        assert_eq!(storage.get_metrics().get.request_count, request_count + 1);
    };
    let object = fixture.open_uncached();
    tokio::join!(object.fetch_ranges(&[0..2 * MIB], &context), read_later).0.unwrap();
    assert_eq!(storage.get_metrics().count_retries(), 0);
}

#[tokio::test(start_paused = true)]
async fn stalled_read_is_hedged_during_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    fixture.store.limit_bandwidth(60);
    time_cold_read(&fixture, &[0..5 * MIB]).await;
    fixture.store.set_behaviors([Behavior::HANG]);
    assert!(time_cold_read(&fixture, &[0..100]).await < 4 * LATENCY);
}

#[tokio::test(start_paused = true)]
async fn hedge_resumes_a_stalled_body() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.set_behaviors([Behavior::StallBody(300_001), Behavior::StallBody(5)]);
    assert!(time_cold_read(&fixture, &[0..MIB]).await < 10 * LATENCY);
    let starts = fixture.store.take_requests().into_iter().map(|request| match request.operation {
        Operation::Get { range, .. } => range.unwrap().start,
        operation => panic!("expected a GET, got {operation:?}"),
    });
    assert_eq!(Vec::from_iter(starts), [0, 300_001, 300_006]);
}

#[tokio::test(start_paused = true)]
async fn busy_node_starts_a_load_slowly_and_backs_off_when_reads_are_late() {
    let fixture = Fixture::new(128 * MIB).await;
    fixture.client.start_foreground_traffic().await;
    sleep(20 * LATENCY).await;
    fixture.open_uncached().prefetch(&[0..128 * MIB]);
    sleep(LATENCY).await;
    let requests = fixture.store.take_requests();
    assert!(requests.iter().filter(|request| request.class == RequestClass::Bulk).count() <= 3);
    let get_window_bytes = || fixture.client.storage.get_metrics().bulk_window_bytes;
    fixture.store.set_script(|_| Behavior::Answer(LATENCY * 3 / 2));
    sleep(10 * LATENCY).await;
    assert!(get_window_bytes() < 8 * MIB);
    fixture.store.set_behaviors([]);
    sleep(15 * LATENCY).await;
    assert!(get_window_bytes() > 16 * MIB);
}

#[tokio::test(start_paused = true)]
async fn slow_bucket_takes_no_requests_hedges_or_bulk_window_from_another() {
    let (fixture, slow_bucket) = (Fixture::new(64 * MIB).await, ModelStore::new());
    let router = BucketRouter::new(vec![fixture.store.clone(), slow_bucket.clone()]);
    let [key, slow_key] = [(0, &fixture.store), (1, &slow_bucket)].map(|(bucket_index, bucket)| {
        let mut keys = (0..).map(|slot| format!("{slot:04x}/namespace/object"));
        let key = keys.find(|key| router.select_bucket(key) == bucket_index).unwrap();
        bucket.memory.put_object(&key, fixture.store.memory.get_object(KEY).unwrap());
        key
    });
    let client = Client::new(Arc::new(router));
    let (cache, context) =
        (client.create_cache(1024 * MIB, None), client.create_context(RequestClass::Foreground));
    let contains_object = |key| client.storage.contains_object(key, &context);
    join_all([&slow_key; 200].map(|key| contains_object(key))).await;
    slow_bucket.set_script(|_| Behavior::Answer(Duration::from_millis(900)));
    cache.open_object(&slow_key, 64 * MIB).prefetch(&[0..64 * MIB]);
    let use_healthy_bucket = async {
        sleep(Duration::from_millis(1500)).await;
        let (start, object) = (Instant::now(), cache.open_object(&key, 64 * MIB));
        object.prefetch(&[0..64 * MIB]);
        wait_for_prefetch(&object).await;
        fixture.store.set_behaviors([Behavior::HANG]);
        assert_eq!(contains_object(&key).await, Ok(true));
        assert!(start.elapsed() < 5 * LATENCY);
    };
    tokio::join!(join_all((0..3000).map(|_| contains_object(&slow_key))), use_healthy_bucket);
}

#[tokio::test(start_paused = true)]
async fn loads_of_a_busy_node_leave_half_of_a_limited_link_to_queries() {
    let fixture = Fixture::new(128 * MIB).await;
    fixture.store.limit_bandwidth(200);
    fixture.client.start_foreground_traffic().await;
    let cache = fixture.client.create_cache(2048 * MIB, None);
    (0..12).for_each(|index| fixture.open_copy(&cache, index).prefetch(&[0..128 * MIB]));
    for _ in 0..30 {
        time_cold_read(&fixture, &[0..4 * MIB]).await;
    }
    let (earlier_bytes, start) = (cache.get_metrics().prefetch_bytes, Instant::now());
    for _ in 0..30 {
        // Alone, the read takes 102 ms.
        let duration = time_cold_read(&fixture, &[0..4 * MIB]).await;
        assert!(duration < Duration::from_millis(115), "{duration:?}");
    }
    let loaded_bytes = cache.get_metrics().prefetch_bytes - earlier_bytes;
    assert!(loaded_bytes as f64 > 75e6 * start.elapsed().as_secs_f64(), "{loaded_bytes}");
}
