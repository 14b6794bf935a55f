//! A store that slows down under load without answering 503.

use std::ops::Range;
use std::time::Duration;

use coldtier_storage::{CachedObject, RequestClass};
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
        assert!(time_first_query(&fixture, &[0..MIB]).await > Duration::from_secs(2));
        assert_eq!(storage.get_metrics().get.request_count, request_count + 1);
    };
    let object = fixture.open_uncached();
    tokio::join!(object.fetch_ranges(&[0..2 * MIB], &context), read_later).0.unwrap();
    assert_eq!(storage.get_metrics().retry_count, 0);
}

#[tokio::test(start_paused = true)]
async fn stalled_read_is_hedged_during_congestion() {
    let fixture = Fixture::new(16 * MIB).await;
    fixture.store.limit_bandwidth(60);
    time_first_query(&fixture, &[0..5 * MIB]).await;
    fixture.store.set_behaviors([Behavior::HANG]);
    assert!(time_first_query(&fixture, &[0..100]).await < 4 * LATENCY);
}
