use std::time::Duration;

use coldtier_storage::RequestClass;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Fixture, MIB, wait_for_prefetch};

#[tokio::test(start_paused = true)]
async fn loads_100_mb_within_a_second_and_only_once() {
    let length = 100_000_000;
    let fixture = Fixture::new(length).await;
    let (object, start) = (fixture.open_uncached(), Instant::now());
    let ranges = [90_000_000..length, 0..90_000_000];
    object.prefetch(&ranges);
    object.prefetch(&ranges);
    wait_for_prefetch(&object).await;
    assert!(start.elapsed() < Duration::from_millis(500));
    assert_eq!(fixture.store.take_requests().len(), 7);
    assert_eq!(fixture.count_requests(&object, &ranges).await, 0);
    object.prefetch(&ranges);
    assert!(!object.is_prefetching());
}

#[tokio::test(start_paused = true)]
async fn query_does_not_wait_for_a_prefetch_of_the_same_range() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.set_script(|request| match request.class {
        RequestClass::Bulk => Behavior::HANG,
        _ => Behavior::NORMAL,
    });
    let object = fixture.open_uncached();
    object.prefetch(&[0..8 * MIB]);
    sleep(LATENCY).await;
    let start = Instant::now();
    fixture.check_fetch(&object, &[0..100]).await;
    assert!(start.elapsed() < LATENCY * 11 / 10);
}

#[tokio::test(start_paused = true)]
async fn loads_at_most_half_of_the_cache() {
    let fixture = Fixture::new(16 * MIB).await;
    let cache = fixture.client.create_cache(8 * MIB, None);
    let object = fixture.open_object(&cache);
    object.prefetch(&[14 * MIB..16 * MIB, 0..14 * MIB]);
    wait_for_prefetch(&object).await;
    assert_eq!(cache.get_metrics().prefetch_bytes, 4 * MIB);
    assert_eq!(fixture.count_requests(&object, &[0..2 * MIB, 14 * MIB..16 * MIB]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn clear_cancels_prefetch_and_discards_reads_in_flight() {
    let fixture = Fixture::new(8 * MIB).await;
    let directory = tempfile::tempdir().unwrap();
    let cache = fixture.client.create_cache(64 * MIB, Some((directory.path(), 64 * MIB)));
    let object = fixture.open_object(&cache);
    object.prefetch(&[0..8 * MIB]);
    tokio::join!(fixture.check_fetch(&object, &[0..100]), async {
        sleep(LATENCY / 2).await;
        cache.clear().await;
    });
    sleep(10 * LATENCY).await;
    assert_eq!(cache.get_metrics(), Default::default());
    object.prefetch(&[0..8 * MIB]);
    wait_for_prefetch(&object).await;
    assert_eq!(fixture.count_requests(&object, &[0..8 * MIB]).await, 0);
}
