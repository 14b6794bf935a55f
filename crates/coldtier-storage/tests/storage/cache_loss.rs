use std::ops::Range;
use std::time::Duration;

use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, CachedObject, RequestClass};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Fixture, KEY, MIB, wait_for_prefetch};

const LENGTH: u64 = 64 * MIB;

/// Returns eight rows that are too far apart to share a GET, and that depend on `query_index`.
fn list_rows(query_index: u64) -> Vec<Range<u64>> {
    let starts = (0..8).map(|index| index * 8 * MIB + query_index * 50_000);
    starts.map(|start| start..start + 2000).collect()
}

/// Sends `query_count` queries, 1 ms apart, and returns their durations.
async fn send_queries(fixture: &Fixture, object: &CachedObject, query_count: u64) -> Vec<Duration> {
    let send_query = async |index| {
        sleep(Duration::from_millis(index)).await;
        let start = Instant::now();
        fixture.check_fetch(object, &list_rows(index)).await;
        start.elapsed()
    };
    join_all((0..query_count).map(send_query)).await
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_hot_object_share_large_reads() {
    let fixture = Fixture::new(LENGTH).await;
    let durations = send_queries(&fixture, &fixture.open_uncached(), 100).await;
    assert_eq!(fixture.store.take_requests().len(), 8 + 4);
    assert!(durations[0] < LATENCY * 11 / 10);
    assert!(durations.iter().all(|duration| *duration < 4 * LATENCY));
}

#[tokio::test(start_paused = true)]
async fn first_query_never_waits_for_a_large_read() {
    let fixture = Fixture::new(LENGTH).await;
    let (object, first) =
        (fixture.open_uncached(), fixture.client.create_context(RequestClass::Foreground));
    object.fetch_ranges(&[7 * MIB..7 * MIB + 1], &first).await.unwrap();
    let second_round = async {
        sleep(LATENCY / 4).await;
        let start = Instant::now();
        object.fetch_ranges(&list_rows(120), &first).await.unwrap();
        start.elapsed()
    };
    let (duration, _) = tokio::join!(second_round, send_queries(&fixture, &object, 10));
    assert!(duration < LATENCY * 11 / 10);
}

#[tokio::test(start_paused = true)]
async fn queries_of_a_hot_object_promote_its_prefetch() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.store.set_behaviors([Behavior::Fail(BackendError::Throttled)]);
    fixture
        .client
        .storage
        .get(KEY, None, &fixture.client.create_context(RequestClass::Foreground))
        .await
        .unwrap();
    fixture.store.take_requests();
    let object = fixture.open_uncached();
    object.prefetch(&[0..LENGTH]);
    let durations = send_queries(&fixture, &object, 100).await;
    assert!(durations.iter().all(|duration| *duration < 6 * LATENCY), "{durations:?}");
    assert_eq!(fixture.store.take_requests().len(), 8 + 4);
}

#[tokio::test(start_paused = true)]
async fn hung_prefetch_is_hedged_once_a_query_waits_for_it() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.store.set_behaviors([Behavior::HANG]);
    let object = fixture.open_uncached();
    object.prefetch(&[0..LENGTH]);
    sleep(LATENCY / 8).await;
    let durations = send_queries(&fixture, &object, 10).await;
    assert!(durations.iter().all(|duration| *duration < Duration::from_secs(1)));
    assert_eq!(fixture.client.storage.get_metrics().hedge_count, 1);
}

#[tokio::test(start_paused = true)]
async fn queries_read_their_own_ranges_when_chunks_are_late() {
    let fixture = Fixture::new(LENGTH).await;
    fixture.store.set_script(|request| match &request.operation {
        Operation::Get { range: Some(range), .. } if range.end - range.start > MIB => {
            Behavior::HANG
        }
        _ => Behavior::NORMAL,
    });
    let durations = send_queries(&fixture, &fixture.open_uncached(), 10).await;
    assert!(durations.iter().all(|duration| *duration < 5 * LATENCY), "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn misses_stop_prefetching_when_the_cache_has_turned_over() {
    let fixture = Fixture::new(16 * MIB).await;
    let cache = fixture.client.create_cache(40 * MIB, None);
    let load_uncached = async |prefetch: fn(&CachedObject, &[Range<u64>])| {
        cache.remove(KEY);
        let object = fixture.open_object(&cache);
        prefetch(&object, &[0..16 * MIB]);
        wait_for_prefetch(&object).await;
        object.get_range(0..1).is_some()
    };
    for expected in [true, true, false] {
        assert_eq!(load_uncached(CachedObject::prefetch_after_miss).await, expected);
    }
    assert!(load_uncached(CachedObject::prefetch).await);
    sleep(Duration::from_secs(150)).await;
    assert!(load_uncached(CachedObject::prefetch_after_miss).await);
}
