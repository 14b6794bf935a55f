//! A store that slows down under load without answering 503.

use std::ops::Range;
use std::time::Duration;

use coldtier_storage::{CachedObject, Priority};
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Client, Fixture, KEY, MIB, wait_for_prefetch};

/// Starts a prefetch of the whole object on a new node.
fn start_prefetch(fixture: &Fixture) -> CachedObject {
    let cache = Client::new(fixture.store.clone()).create_cache(1024 * MIB, None);
    let object = fixture.open_object(&cache);
    object.prefetch(&[0..fixture.contents.len() as u64]);
    object
}

async fn time_first_query(fixture: &Fixture, ranges: &[Range<u64>]) -> Duration {
    let start = Instant::now();
    fixture.check_fetch(&fixture.open_uncached(), ranges).await;
    start.elapsed()
}

async fn is_splitting_reads(fixture: &Fixture) -> bool {
    fixture.count_requests(&fixture.open_uncached(), &[0..100, MIB / 2..MIB / 2 + 100]).await > 1
}

#[tokio::test(start_paused = true)]
async fn prefetch_of_other_nodes_uses_a_bucket_without_delaying_a_query() {
    let fixture = Fixture::new(128 * MIB).await;
    fixture.store.limit_bandwidth(100);
    let (objects, start) = ([(); 4].map(|()| start_prefetch(&fixture)), Instant::now());
    sleep(Duration::from_secs(3)).await;
    for _ in 0..10 {
        let duration = time_first_query(&fixture, &[0..MIB]).await;
        assert!(duration < 2 * LATENCY, "{duration:?}");
    }
    for object in &objects {
        wait_for_prefetch(object).await;
    }
    // The bytes alone take 5.5 s.
    assert!(start.elapsed() < Duration::from_secs(8), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn queries_skip_unneeded_bytes_only_during_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    let count_requests = async || {
        let ranges = [0..100, MIB / 2..MIB / 2 + 100];
        fixture.count_requests(&fixture.open_uncached(), &ranges).await
    };
    fixture.store.limit_bandwidth(60);
    assert_eq!(count_requests().await, 1);
    time_first_query(&fixture, &[0..5 * MIB]).await;
    assert_eq!(count_requests().await, 2);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(count_requests().await, 1);
}

#[tokio::test(start_paused = true)]
async fn slow_transfer_is_neither_hedged_nor_restarted_nor_an_outage() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_bandwidth(1);
    fixture.store.set_script(|request| match request.key == KEY {
        true => Behavior::NORMAL,
        false => Behavior::HANG,
    });
    let context = fixture.client.create_context(Priority::Query);
    let storage = &fixture.client.storage;
    let read_later = async {
        sleep(Duration::from_secs(1)).await;
        let request_count = storage.get_metrics().get.request_count;
        assert!(time_first_query(&fixture, &[0..MIB]).await > Duration::from_secs(2));
        assert_eq!(storage.get_metrics().get.request_count, request_count + 1);
    };
    let object = fixture.open_uncached();
    tokio::join!(object.fetch_ranges(&[0..2 * MIB], &context), read_later).0.unwrap();
    assert_eq!(storage.get_metrics().retry_count, 0);
}

#[tokio::test(start_paused = true)]
async fn saturated_link_is_remembered_until_it_carries_more() {
    let fixture = Fixture::new(128 * MIB).await;
    for (megabytes_per_second, expected_count) in [(60, 2), (2000, 1)] {
        fixture.store.limit_bandwidth(megabytes_per_second);
        for object in [(); 2].map(|()| fixture.open_uncached()) {
            object.prefetch(&[0..128 * MIB]);
            wait_for_prefetch(&object).await;
        }
        sleep(Duration::from_secs(3600)).await;
        let ranges = [0..100, MIB / 2..MIB / 2 + 100];
        assert_eq!(fixture.count_requests(&fixture.open_uncached(), &ranges).await, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_read_is_hedged_during_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    fixture.store.limit_bandwidth(60);
    time_first_query(&fixture, &[0..5 * MIB]).await;
    fixture.store.set_behaviors([Behavior::HANG]);
    assert!(time_first_query(&fixture, &[0..100]).await < 4 * LATENCY);
}

#[tokio::test(start_paused = true)]
async fn one_slow_read_is_not_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    fixture.store.limit_bandwidth(20);
    time_first_query(&fixture, &[0..MIB]).await;
    assert!(!is_splitting_reads(&fixture).await);
}

#[tokio::test(start_paused = true)]
async fn slow_transfers_are_congestion_only_if_the_node_runs_on_time() {
    for is_node_delayed in [false, true] {
        let fixture = Fixture::new(16 * MIB).await;
        fixture.store.limit_bandwidth(200);
        // Advancing the clock in steps makes every task late, as a shortage of CPU does.
        let delay_tasks = async {
            loop {
                tokio::time::advance(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            _ = time_first_query(&fixture, &[0..16 * MIB]) => {}
            () = delay_tasks, if is_node_delayed => {}
        }
        assert_eq!(is_splitting_reads(&fixture).await, !is_node_delayed);
    }
}

#[tokio::test(start_paused = true)]
async fn first_query_takes_more_connections_during_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    fixture.store.limit_bandwidth(60);
    time_first_query(&fixture, &[0..5 * MIB]).await;
    assert_eq!(fixture.count_requests(&fixture.open_uncached(), &[0..MIB]).await, 3);
}
