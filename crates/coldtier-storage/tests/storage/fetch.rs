use std::time::Duration;

use coldtier_storage::{RequestClass, RequestContext, StorageError};
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

use crate::model_store::{Behavior, LATENCY};
use crate::support::{Fixture, KEY, MIB};

#[tokio::test(start_paused = true)]
async fn random_concurrent_operations_return_the_uploaded_bytes() {
    for seed in 0..12 {
        let mut random = SmallRng::seed_from_u64(seed);
        let length = random.random_range(1..12 * MIB);
        let fixture = Fixture::new(length).await;
        let directory = tempfile::tempdir().unwrap();
        let (memory_capacity, disk_capacity) =
            (random.random_range(0..16 * MIB), random.random_range(0..16 * MIB));
        let disk = (seed % 3 > 0).then_some((directory.path(), disk_capacity));
        let cache = fixture.client.create_cache(memory_capacity, disk);
        let object = fixture.open_object(&cache);
        let operations = (0..100).map(|_| {
            let (delay, action) = (random.random_range(0..3000), random.random_range(0..30));
            let mut generate_range = |_| {
                let start = random.random_range(0..=length);
                let max_length = 1 << random.random_range(0..21);
                start..length.min(start + random.random_range(0..max_length))
            };
            (Duration::from_millis(delay), action, [(); 4].map(&mut generate_range))
        });
        join_all(operations.map(async |(delay, action, ranges)| {
            sleep(delay).await;
            match action {
                0 => cache.evict_all_objects().await,
                1 => cache.evict_object(KEY),
                2 | 3 => object.prefetch(&ranges),
                4..8 => drop(timeout(LATENCY / 2, fixture.check_fetch(&object, &ranges)).await),
                _ => drop(fixture.check_fetch(&object, &ranges).await),
            }
            for (range, bytes) in ranges.iter().zip(object.get_ranges(&ranges)) {
                assert!(
                    bytes.is_none_or(|bytes| bytes == fixture.slice_contents(range)),
                    "seed {seed}"
                );
            }
            let metrics = cache.get_metrics();
            assert!(metrics.memory_bytes <= memory_capacity && metrics.disk_bytes <= disk_capacity);
        }))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn round_merges_near_ranges_and_splits_long_ones() {
    let fixture = Fixture::new(40 * MIB).await;
    let rows = (0..30).map(|index| index % 6 * 5 * MIB + index / 6 * 100_000);
    let mut ranges: Vec<_> = rows.map(|start| start..start + 2000).collect();
    ranges.push(32 * MIB..37 * MIB);
    let (object, start) = (fixture.open_uncached(), Instant::now());
    assert_eq!(fixture.count_requests(&object, &ranges).await, 6 + 4);
    assert!(start.elapsed() <= LATENCY + Duration::from_millis(20));
    assert_eq!(fixture.count_requests(&object, &ranges).await, 0);
}

#[tokio::test(start_paused = true)]
async fn results_of_a_scattered_round_do_not_hold_its_gaps() {
    let fixture = Fixture::new(20 * MIB).await;
    let context = fixture.client.create_context(RequestClass::Foreground);
    for (count, length, is_copied) in [(200, 8000, true), (100, 8000, false), (200, 70_000, false)]
    {
        let ranges =
            Vec::from_iter((0..count).map(|index| index * 90_000..index * 90_000 + length));
        let object = fixture.open_uncached();
        let results = object.fetch_ranges(&ranges, &context).await.unwrap();
        assert!(results.iter().cloned().eq(ranges.iter().map(|r| fixture.slice_contents(r))));
        // A slice of a cached block holds that block after its eviction.
        let cached = object.get_ranges(&ranges).into_iter().flatten();
        let slices = results.iter().zip(cached).filter(|(a, b)| a.as_ptr() == b.as_ptr());
        assert_eq!(
            2 * slices.count() < ranges.len(),
            is_copied,
            "{count} ranges of {length} bytes"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_saturated_partition_gets_fewer_requests() {
    let fixture = Fixture::new(16 * MIB).await;
    let ranges: Vec<_> = (0..16).map(|index| index * MIB..index * MIB + 100).collect();
    assert_eq!(fixture.count_requests(&fixture.open_uncached(), &ranges).await, 16);
    fixture.store.set_behaviors([Behavior::Fail(coldtier_storage::BackendError::Throttled)]);
    fixture.check_fetch(&fixture.open_uncached(), &[0..1]).await;
    assert_eq!(fixture.count_requests(&fixture.open_uncached(), &ranges).await, 16);
    fixture.client.saturate_partition(&fixture.store, KEY).await;
    assert_eq!(fixture.count_requests(&fixture.open_uncached(), &ranges).await, 2);
}

#[tokio::test(start_paused = true)]
async fn busy_node_reads_longer_gaps_only_in_a_short_round() {
    let fixture = Fixture::new(16 * MIB).await;
    let count_requests = async |range_count: u64| {
        let starts = (0..range_count).map(|index| index * 160_000);
        let ranges = Vec::from_iter(starts.map(|start| start..start + 100));
        fixture.count_requests(&fixture.open_uncached(), &ranges).await
    };
    assert_eq!(count_requests(8).await, 8);
    fixture.client.start_foreground_traffic().await;
    assert_eq!([count_requests(8).await, count_requests(40).await], [1, 40]);
}

#[tokio::test(start_paused = true)]
async fn small_object_is_read_whole() {
    let fixture = Fixture::new(900_000).await;
    let object = fixture.open_uncached();
    assert_eq!(fixture.count_requests(&object, &[10..20]).await, 1);
    assert!(object.get_range(0..900_000).unwrap() == fixture.contents);
}

#[tokio::test(start_paused = true)]
async fn repeated_hit_across_blocks_does_not_copy() {
    let fixture = Fixture::new(MIB).await;
    let cache = fixture.client.create_cache(16 * MIB, None);
    let object = fixture.open_object(&cache);
    fixture.check_fetch(&object, &[0..1]).await;
    let [first, second] = [(); 2].map(|()| object.get_range(1000..900_000).unwrap());
    assert_eq!(first.as_ptr(), second.as_ptr());
    assert!(cache.get_metrics().memory_bytes < MIB + 10_000);
}

#[tokio::test(start_paused = true)]
async fn shared_read_survives_cancellation_of_its_initiator() {
    let fixture = Fixture::new(8 * MIB).await;
    let object = fixture.open_uncached();
    let initiator = timeout(LATENCY / 2, fixture.check_fetch(&object, &[0..50_000]));
    let waiters = join_all((0..10).map(|_| fixture.check_fetch(&object, &[10_000..20_000])));
    let (initiator, waiters) = tokio::join!(biased; initiator, waiters);
    assert!(initiator.is_err());
    assert!(waiters.iter().all(|context| context.counters.get_shared_read_count() == 1));
    assert_eq!(fixture.store.take_requests().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn waiter_outlives_the_deadline_of_the_initiator() {
    let fixture = Fixture::new(8 * MIB).await;
    let object = fixture.open_uncached();
    let context = RequestContext::new(
        RequestClass::Foreground,
        0,
        fixture.client.runtime.now() + LATENCY / 2,
    );
    let (initiator, _) = tokio::join!(biased; object.fetch_ranges(&[0..10], &context), fixture.check_fetch(&object, &[0..10]));
    assert!(matches!(initiator, Err(StorageError::Unavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn corruption_is_retried_and_then_names_the_key() {
    let fixture = Fixture::new(20_000).await;
    fixture.store.set_behaviors([Behavior::CorruptBody]);
    assert_eq!(fixture.count_requests(&fixture.open_uncached(), &[0..10]).await, 2);
    let stored = fixture.store.memory.get_object(KEY).unwrap();
    let mut changed = stored.to_vec();
    changed[9000] ^= 1;
    let context = fixture.client.create_context(RequestClass::Foreground);
    for corrupt in [changed.into(), stored.slice(..9000)] {
        fixture.store.memory.put_object(KEY, corrupt);
        let result = fixture.open_uncached().fetch_ranges(&[0..10], &context).await;
        assert_eq!(result, Err(StorageError::Corrupt { key: KEY.into(), offset: 8192 }));
    }
    let result = fixture.open_uncached().fetch_ranges(&[0..20_001], &context).await;
    assert!(matches!(result, Err(StorageError::InvalidRange { .. })));
}

#[tokio::test(start_paused = true)]
async fn scans_do_not_evict_the_working_set() {
    let fixture = Fixture::new(32 * MIB).await;
    let cache = fixture.client.create_cache(4 * MIB, None);
    let object = fixture.open_object(&cache);
    let context = fixture.client.create_context(RequestClass::Bulk);
    object.fetch_ranges(&[0..MIB], &context).await.unwrap();
    assert_eq!(cache.get_metrics().memory_bytes, 0);
    fixture.check_fetch(&object, &[0..100]).await;
    assert!(object.get_range(0..100).is_some());
    for index in 1..32 {
        fixture.check_fetch(&object, &[index * MIB..(index + 1) * MIB]).await;
    }
    assert!(object.get_range(0..100).is_some() && object.get_range(MIB..MIB + 1).is_none());
}
