//! A popular object at the moment of a cache loss.

use std::time::Duration;

use coldtier_storage::{CachedObject, RequestClass, StorageError};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Fixture, KEY, MIB};

const LENGTH: u64 = 96 * MIB;

/// Sends `query_count` queries within a second, and returns the longest duration.
async fn send_queries(fixture: &Fixture, object: &CachedObject, query_count: u32) -> Duration {
    let send_query = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / query_count).await;
        fixture.time_query(object, index.into()).await
    };
    join_all((0..query_count).map(send_query)).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_popular_object_share_their_requests() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.client.start_foreground_traffic().await;
    // Unshared, each query takes eight GETs.
    for (query_count, max_request_count) in [(1400, 400), (5600, 550)] {
        let max_duration = send_queries(&fixture, &fixture.open_uncached(), query_count).await;
        let requests = fixture.store.take_requests();
        let request_count = requests.iter().filter(|read| read.key.ends_with("object")).count();
        assert!(
            request_count <= max_request_count,
            "{request_count} GETs for {query_count} queries"
        );
        // A round may wait for one chunk of the load.
        assert!(max_duration < Duration::from_millis(180), "{max_duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn frequent_queries_of_a_loading_object_share_their_requests_at_once() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.client.start_foreground_traffic().await;
    let object = fixture.open_uncached();
    object.prefetch(&[0..LENGTH]);
    send_queries(&fixture, &object, 300).await;
    let requests = fixture.store.take_requests();
    let request_count = requests.iter().filter(|read| read.key.ends_with("object")).count();
    // The object has 75 units. Ranges until the load's end would take 1,500 GETs.
    assert!(request_count <= 300, "{request_count} GETs");
}

#[tokio::test(start_paused = true)]
async fn queries_read_their_own_ranges_while_a_load_is_stalled() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.store.set_script(|request| match request.class {
        RequestClass::Bulk => Behavior::HANG,
        _ => Behavior::NORMAL,
    });
    let object = fixture.open_uncached();
    object.prefetch(&[0..LENGTH]);
    sleep(LATENCY).await;
    assert!(send_queries(&fixture, &object, 50).await < LATENCY * 11 / 10);
}

/// Returns an object whose load is in flight under throttling, with `behaviors` for its requests.
async fn start_throttled_load(fixture: &Fixture, behaviors: Vec<Behavior>) -> CachedObject {
    fixture.client.saturate_partition(&fixture.store, KEY).await;
    fixture.store.set_behaviors(behaviors);
    let object = fixture.open_uncached();
    object.prefetch(&[0..LENGTH]);
    sleep(LATENCY / 8).await;
    object
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_throttled_partition_share_the_load() {
    let fixture = Fixture::new(LENGTH).await;
    let object = start_throttled_load(&fixture, Vec::new()).await;
    assert!(send_queries(&fixture, &object, 100).await < 4 * LATENCY);
    assert!(fixture.store.take_requests().iter().all(|read| read.class == RequestClass::Bulk));
}

#[tokio::test(start_paused = true)]
async fn query_that_shares_a_load_fails_early_in_an_outage() {
    let fixture = Fixture::new(LENGTH).await;
    let object = start_throttled_load(&fixture, (0..100).map(|_| Behavior::HANG).collect()).await;
    let (start, context) =
        (Instant::now(), fixture.client.create_context(RequestClass::Foreground));
    let result = object.fetch_ranges(&fixture.list_rows(0), &context).await;
    assert!(matches!(result, Err(StorageError::Unavailable { .. })));
    assert_eq!(context.counters.get_request_count(), 0);
    assert!(start.elapsed() < Duration::from_millis(1500));
}

#[tokio::test(start_paused = true)]
async fn busy_node_loads_a_large_object_while_its_queries_take_one_round_trip() {
    let fixture = Fixture::new(400 * MIB).await;
    fixture.store.limit_bandwidth(480);
    fixture.client.start_foreground_traffic().await;
    let object = fixture.open_uncached();
    for _ in 0..5 {
        assert!(send_queries(&fixture, &object, 100).await < LATENCY * 5 / 4);
    }
    assert!(!object.is_prefetching());
    assert_eq!(fixture.count_requests(&object, &fixture.list_rows(1000)).await, 0);
}
