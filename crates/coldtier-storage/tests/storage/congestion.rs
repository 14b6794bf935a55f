//! A store that slows down under load without answering 503.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::backend::Operation;
use coldtier_storage::{
    Backend, BucketRouter, CachedObject, LoadPolicy, RequestClass, RequestContext, StorageError,
};
use futures::future::{join_all, try_join_all};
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

/// The count and the length of the GETs in each round of a cold query.
pub(crate) const QUERY_ROUNDS: [(u64, u64); 3] = [(1, 300_000), (4, 150_000), (10, 10_000)];
const QUERY_BYTES: f64 = 1e6;

/// Returns the result and the duration of `rounds` for `tenant`.
pub(crate) async fn time_rounds(
    client: &Client,
    tenant: u64,
    rounds: &[(u64, u64)],
) -> (Result<(), StorageError>, Duration) {
    let context = RequestContext { tenant, ..client.create_context(RequestClass::Foreground) };
    let start = Instant::now();
    for &(request_count, length) in rounds {
        let read = |_| client.storage.get_object_part(KEY, Some(0..length), None, &context);
        if let Err(error) = try_join_all((0..request_count).map(read)).await {
            return (Err(error), start.elapsed());
        }
    }
    (Ok(()), start.elapsed())
}

/// Sends `rate` cold queries a second for `seconds`, to `clients` in turn.
pub(crate) async fn send_cold_queries(
    clients: &[Client],
    rate: u32,
    seconds: u32,
) -> Vec<(Result<(), StorageError>, Duration)> {
    let send_query = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / rate).await;
        time_rounds(&clients[index as usize % clients.len()], index.into(), &QUERY_ROUNDS).await
    };
    join_all((0..rate * seconds).map(send_query)).await
}

#[tokio::test(start_paused = true)]
async fn congested_bucket_refuses_the_excess_at_once_and_recovers() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.limit_bandwidth(40);
    for (node_count, rate) in [(3, 80), (6, 160)] {
        let clients = Vec::from_iter((0..node_count).map(|_| Client::new(fixture.store.clone())));
        let send_later = async {
            sleep(Duration::from_secs(35)).await;
            send_cold_queries(&clients[..1], 20, 2).await
        };
        let (results, later_results) =
            tokio::join!(send_cold_queries(&clients, rate, 30), send_later);
        let answered_count = results.iter().filter(|(result, _)| result.is_ok()).count();
        let share = answered_count as f64 * QUERY_BYTES / 40e6 / 30.0;
        assert!(share >= 0.8, "answered queries used {share} of the bandwidth");
        for (result, duration) in results.iter().filter(|(result, _)| result.is_err()) {
            assert!(matches!(result, Err(StorageError::Overloaded { .. })), "{result:?}");
            assert_eq!(*duration, Duration::ZERO);
        }
        for (result, duration) in later_results {
            assert!(result.is_ok() && duration < 4 * LATENCY, "{result:?} after {duration:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn short_reads_are_admitted_soon_after_a_congestion() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.limit_bandwidth(6);
    let results = send_cold_queries(std::slice::from_ref(&fixture.client), 20, 3).await;
    assert!(
        results.iter().any(|(result, _)| matches!(result, Err(StorageError::Overloaded { .. })))
    );
    fixture.store.limit_bandwidth(1000);
    sleep(Duration::from_secs(2) + LATENCY).await;
    let send_query = async |index: u32| {
        sleep(LATENCY / 4 * index).await;
        time_rounds(&fixture.client, index.into(), &[(1, 10_000)]).await.0
    };
    try_join_all((0..100).map(send_query)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn hot_object_becomes_cached_in_a_congested_bucket() {
    let fixture = Fixture::new(24 * MIB).await;
    fixture.store.limit_bandwidth(20);
    let clients = [(); 6].map(|()| Client::new(fixture.store.clone()));
    let object = fixture.open_object(&clients[0].create_cache(1024 * MIB, None));
    let send_query = async |index: u32| {
        sleep(Duration::from_secs(2) + Duration::from_secs(index.into()) / 10).await;
        object.record_use(&[0..24 * MIB], LoadPolicy::Speculative);
        let context = clients[0].create_context(RequestClass::Foreground);
        object.fetch_ranges(&fixture.list_rows(index.into()), &context).await.is_ok()
    };
    let (_, results) =
        tokio::join!(send_cold_queries(&clients, 90, 20), join_all((0..150).map(send_query)));
    assert!(results[..10].contains(&false), "the bucket is not congested");
    assert!(results[30..].iter().all(|&is_answered| is_answered), "{results:?}");
    assert_eq!(object.count_missing_bytes(&[0..24 * MIB]), 0);
}

#[tokio::test(start_paused = true)]
async fn slow_first_bytes_refuse_no_query() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.set_script(|_| Behavior::Answer(Duration::from_millis(900)));
    let results = send_cold_queries(std::slice::from_ref(&fixture.client), 20, 5).await;
    assert!(results.iter().all(|(result, _)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn contended_bucket_pauses_a_load_at_the_bytes_of_its_queries() {
    let fixture = Fixture::new(64 * MIB).await;
    fixture.store.limit_bandwidth(10);
    let cache = fixture.client.create_cache(1024 * MIB, None);
    let object = fixture.open_object(&cache);
    let use_object = async {
        sleep(Duration::from_secs(1)).await;
        for _ in 0..5 {
            object.record_use(&[0..64 * MIB], LoadPolicy::Speculative);
            sleep(2 * LATENCY).await;
        }
    };
    let send_query = async |index: u32| {
        sleep(LATENCY * 3 / 4 * index).await;
        time_rounds(&fixture.client, index.into(), &[(1, 400_000)]).await.0.unwrap();
    };
    tokio::join!(use_object, join_all((0..170).map(send_query)));
    // Five queries cost 7.5 MB, and the last chunk may exceed that.
    let loaded_bytes = cache.get_metrics().prefetch_bytes;
    assert!((7 * MIB..=16 * MIB).contains(&loaded_bytes), "{loaded_bytes}");
    wait_for_prefetch(&object).await;
    assert!(cache.get_metrics().prefetch_bytes >= 64 * MIB);
}

#[tokio::test(start_paused = true)]
async fn burst_on_a_full_link_does_not_delay_an_older_query() {
    assert_burst_and_older_query_finish(345).await;
}

/// A known issue: pacing leaves a tenth of the link idle.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the burst took")]
async fn burst_on_a_full_link_takes_under_330_ms() {
    assert_burst_and_older_query_finish(330).await;
}

async fn assert_burst_and_older_query_finish(burst_ms_max: u128) {
    let fixture = Fixture::new(MIB).await;
    let client = &fixture.client;
    fixture.store.limit_bandwidth(200);
    client.start_foreground_traffic().await;
    let time_query_and_burst = async || {
        let send_burst = async {
            sleep(LATENCY - Duration::from_millis(5)).await;
            time_rounds(client, 11, &[(40, MIB)]).await.1
        };
        let query = time_rounds(client, 10, &[(1, 300_000), (4, MIB), (10, 10_000)]);
        let ((_, query_duration), burst_duration) = tokio::join!(query, send_burst);
        (query_duration.as_millis(), burst_duration.as_millis())
    };
    // The node measures its link during the first bursts.
    assert!(time_query_and_burst().await.0 > 450);
    for _ in 0..4 {
        time_query_and_burst().await;
    }
    // Alone, the query takes 265 ms. The link needs 231 ms for both after the first byte.
    let (query_ms, burst_ms) = time_query_and_burst().await;
    assert!(query_ms < 300, "the query took {query_ms} ms");
    assert!(burst_ms < burst_ms_max, "the burst took {burst_ms} ms");

    // A rate that has become too low is forgotten.
    fixture.store.limit_bandwidth(100_000);
    sleep(Duration::from_secs(10)).await;
    assert!(time_query_and_burst().await.1 < 95);
}
