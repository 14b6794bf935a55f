use std::time::Duration;

use coldtier_storage::{BackendError, BlockCache, CachedObject, LoadPolicy};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Fixture, MIB, wait_for_prefetch};

#[tokio::test(start_paused = true)]
async fn loads_100_mb_in_one_round_trip_and_only_once() {
    let length = 100_000_000;
    let fixture = Fixture::new(length).await;
    let (object, start) = (fixture.open_uncached(), Instant::now());
    let ranges = [90_000_000..length, 0..90_000_000];
    object.prefetch(&ranges);
    object.prefetch(&ranges);
    wait_for_prefetch(&object).await;
    assert!(start.elapsed() < Duration::from_millis(200));
    assert_eq!(fixture.store.take_requests().len(), 13);
    assert_eq!(fixture.count_requests(&object, &ranges).await, 0);
    object.prefetch(&ranges);
    assert!(!object.is_prefetching());
}

#[tokio::test(start_paused = true)]
async fn loads_at_most_three_quarters_of_the_memory() {
    let fixture = Fixture::new(16 * MIB).await;
    let cache = fixture.client.create_cache(8 * MIB, None);
    let object = fixture.open_object(&cache);
    object.prefetch(&[14 * MIB..16 * MIB, 0..14 * MIB]);
    wait_for_prefetch(&object).await;
    assert_eq!(cache.get_metrics().prefetch_bytes, 6 * MIB);
    assert_eq!(fixture.count_requests(&object, &[0..4 * MIB, 14 * MIB..16 * MIB]).await, 0);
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
        cache.evict_all_objects().await;
    });
    sleep(10 * LATENCY).await;
    assert_eq!(cache.get_metrics(), Default::default());
    object.prefetch(&[0..8 * MIB]);
    wait_for_prefetch(&object).await;
    assert_eq!(fixture.count_requests(&object, &[0..8 * MIB]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn idle_owner_loads_an_object_after_the_last_round_of_its_first_use() {
    let fixture = Fixture::new(100 * MIB).await;
    for (policy, is_loaded) in [(LoadPolicy::OnReuse, false), (LoadPolicy::Speculative, true)] {
        let object = fixture.open_uncached();
        object.record_use(&[0..100 * MIB], policy);
        for query_index in 0..2 {
            fixture.check_fetch(&object, &fixture.list_rows(query_index)).await;
        }
        assert_eq!(fixture.store.take_requests().len(), 16);
        sleep(Duration::from_millis(200)).await;
        assert_eq!(object.get_range(0..100 * MIB).is_some(), is_loaded);
    }
}

/// Records `use_count` uses of all of `object`, and returns the bytes that they caused to be loaded.
async fn record_uses(cache: &BlockCache, object: &CachedObject, use_count: usize) -> u64 {
    let earlier_bytes = cache.get_metrics().prefetch_bytes;
    for _ in 0..use_count {
        sleep(2 * LATENCY).await;
        object.record_use(&[0..1024 * MIB], LoadPolicy::Speculative);
    }
    wait_for_prefetch(object).await;
    cache.get_metrics().prefetch_bytes - earlier_bytes
}

#[tokio::test(start_paused = true)]
async fn busy_node_loads_after_sustained_use_but_not_for_a_write_and_a_burst() {
    let fixture = Fixture::new(100 * MIB).await;
    fixture.client.start_foreground_traffic().await;
    let cache = fixture.client.create_cache(1024 * MIB, None);
    let object = fixture.open_object(&cache);
    fixture.time_query(&object, 0).await;
    sleep(LATENCY).await;
    join_all((1..=6).map(|query_index| fixture.time_query(&object, query_index))).await;
    assert_eq!(record_uses(&cache, &object, 0).await, 0);
    assert!(cache.get_metrics().memory_bytes < MIB);
    assert!(record_uses(&cache, &object, 4).await > 99 * MIB);
}

#[tokio::test(start_paused = true)]
async fn busiest_object_is_loaded_first_and_its_ranges_in_order() {
    let fixture = Fixture::new(32 * MIB).await;
    fixture.client.start_foreground_traffic().await;
    let cache = fixture.client.create_cache(1024 * MIB, None);
    let objects = [0, 1, 2].map(|index| fixture.open_copy(&cache, index));
    record_uses(&cache, &objects[1], 2).await;
    objects.iter().for_each(|object| object.prefetch(&[24 * MIB..32 * MIB, 0..24 * MIB]));
    sleep(Duration::from_millis(180)).await;
    let has_byte =
        |offset| objects.each_ref().map(|object| object.get_range(offset..offset + 1).is_some());
    assert_eq!([25 * MIB, 23 * MIB].map(has_byte), [[false, true, false], [false; 3]]);
}

#[tokio::test(start_paused = true)]
async fn only_a_busier_object_displaces_a_resident() {
    let (fixture, directory) = (Fixture::new(16 * MIB).await, tempfile::tempdir().unwrap());
    let cache = fixture.client.create_cache(0, Some((directory.path(), 40 * MIB)));
    let objects = [0, 1, 2].map(|index| fixture.open_copy(&cache, index));
    assert_eq!(record_uses(&cache, &objects[0], 8).await, 16 * MIB);
    assert_eq!(record_uses(&cache, &objects[1], 3).await, 16 * MIB);
    for index in 3..20 {
        let object = fixture.open_copy(&cache, index);
        assert_eq!(record_uses(&cache, &object, 1).await, 0);
        fixture.check_fetch(&object, &[0..3 * MIB]).await;
    }
    let is_on_disk = |object: &CachedObject| object.is_on_disk(0..16 * MIB);
    assert_eq!(objects.each_ref().map(is_on_disk), [true, true, false]);
    assert_eq!(record_uses(&cache, &objects[2], 7).await, 16 * MIB);
    assert_eq!(objects.each_ref().map(is_on_disk), [true, false, true]);
    let restarted = fixture.client.create_cache(0, Some((directory.path(), 40 * MIB)));
    let objects = [0, 1, 2].map(|index| fixture.open_copy(&restarted, index));
    for object in [&objects[0], &objects[2]] {
        assert_eq!(fixture.count_requests(object, &[0..16 * MIB]).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_load_resumes_at_the_next_miss() {
    let fixture = Fixture::new(32 * MIB).await;
    let cache = fixture.client.create_cache(1024 * MIB, None);
    let object = fixture.open_object(&cache);
    fixture.store.set_behaviors([Behavior::Fail(BackendError::Refused("status 403".into()))]);
    assert!(record_uses(&cache, &object, 1).await < 25 * MIB);
    fixture.time_query(&object, 1).await;
    wait_for_prefetch(&object).await;
    assert_eq!(cache.get_metrics().prefetch_bytes, 32 * MIB);
    assert_eq!(fixture.count_requests(&object, &[0..32 * MIB]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn prefetch_reloads_an_object_that_was_evicted_without_a_miss() {
    let fixture = Fixture::new(8 * MIB).await;
    let cache = fixture.client.create_cache(64 * MIB, None);
    let object = fixture.open_object(&cache);
    for _ in 0..2 {
        object.prefetch(&[0..8 * MIB]);
        sleep(Duration::from_secs(10)).await;
        assert!(object.get_range(0..8 * MIB).is_some());
        [0, 64 * MIB].into_iter().for_each(|limit| cache.set_memory_limit(limit));
    }
}

#[tokio::test(start_paused = true)]
async fn object_in_use_survives_passes_of_the_ring() {
    let (fixture, directory) = (Fixture::new(MIB).await, tempfile::tempdir().unwrap());
    let cache = fixture.client.create_cache(0, Some((directory.path(), 12 * MIB)));
    let count_requests = async |index| {
        sleep(2 * LATENCY).await;
        let object = fixture.open_copy(&cache, index);
        object.record_use(&[0..MIB], LoadPolicy::OnReuse);
        fixture.count_requests(&object, &[0..MIB]).await
    };
    for index in 1..40 {
        assert_eq!(count_requests(0).await, u64::from(index == 1), "index {index}");
        count_requests(index).await;
    }
    assert_eq!(count_requests(1).await, 1);
}

#[tokio::test(start_paused = true)]
async fn object_above_half_of_the_cache_is_loaded_whole() {
    let (fixture, directory) = (Fixture::new(16 * MIB).await, tempfile::tempdir().unwrap());
    for (memory_capacity, disk) in [(24 * MIB, None), (0, Some((directory.path(), 20 * MIB)))] {
        let cache = fixture.client.create_cache(memory_capacity, disk);
        // Ranges that were used repeatedly, but are no longer, must not evict the load.
        let earlier = fixture.open_copy(&cache, 1);
        for _ in 0..2 {
            fixture.check_fetch(&earlier, &[0..12 * MIB]).await;
        }
        let object = fixture.open_object(&cache);
        record_uses(&cache, &object, 1).await;
        assert_eq!(object.count_missing_bytes(&[0..16 * MIB]), 0, "memory of {memory_capacity}");
    }
}

#[tokio::test(start_paused = true)]
async fn new_object_is_cached_before_its_commit_if_its_predecessor_is() {
    let (fixture, directory) = (Fixture::new(16 * MIB).await, tempfile::tempdir().unwrap());
    fixture.client.start_foreground_traffic().await;
    let cache = fixture.client.create_cache(0, Some((directory.path(), 60 * MIB)));
    let [neighbor, mut current] = [0, 1].map(|index| fixture.open_copy(&cache, index));
    record_uses(&cache, &neighbor, 4).await;
    record_uses(&cache, &current, 20).await;
    for index in 2..8 {
        let successor = fixture.open_copy(&cache, index);
        successor.inherit_demand(&[0..16 * MIB], &[current]).await;
        assert_eq!(successor.count_missing_bytes(&[0..16 * MIB]), 0, "successor {index}");
        cache.release_object(&format!("{0:x}000/copy-{0}/object", index - 1));
        current = successor;
    }
    assert!(neighbor.is_on_disk(0..16 * MIB), "replaced objects have displaced one in use");

    let [cold, successor] = [8, 9].map(|index| fixture.open_copy(&cache, index));
    record_uses(&cache, &cold, 1).await;
    successor.inherit_demand(&[0..16 * MIB], &[cold]).await;
    assert_eq!(successor.count_missing_bytes(&[0..16 * MIB]), 16 * MIB);
}

#[tokio::test(start_paused = true)]
async fn object_whose_part_is_resident_is_loaded_whole_after_a_use_of_all_of_it() {
    let fixture = Fixture::new(8 * MIB).await;
    let object = fixture.open_uncached();
    object.record_partial_use(&[0..MIB], LoadPolicy::Speculative);
    sleep(10 * LATENCY).await;
    assert_eq!(object.count_missing_bytes(&[0..8 * MIB]), 7 * MIB);
    object.record_use(&[0..8 * MIB], LoadPolicy::Speculative);
    sleep(10 * LATENCY).await;
    assert_eq!(object.count_missing_bytes(&[0..8 * MIB]), 0);
}
