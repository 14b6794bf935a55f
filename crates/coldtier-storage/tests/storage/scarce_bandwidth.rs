//! Queries of cached objects while the link carries less than they need, and afterwards.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{
    Backend, BlockCache, BucketRouter, CachedObject, LoadPolicy, RequestClass, RequestContext,
    StorageError,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY, ModelStore};
use crate::support::{Client, Fixture, KEY, MIB};

/// Returns the storage bytes of a query.
async fn run_query(
    fixture: &Fixture,
    object: &CachedObject,
    tenant: u64,
    query_index: u64,
) -> Result<u64, StorageError> {
    let length = fixture.contents.len() as u64;
    let context = fixture.client.create_context(RequestClass::Foreground);
    let context = RequestContext { tenant, ..context };
    object.record_use(&[0..length], LoadPolicy::Speculative);
    let mut ranges = fixture.list_rows(query_index);
    ranges[query_index as usize % 7].end += 200_000;
    object.fetch_ranges(&ranges, &context).await?;
    Ok(context.counters.get_storage_bytes())
}

/// Sends `rate` queries a second for `seconds`, to `objects` in turn. Returns the storage bytes of
/// each, or `None` if it fails or takes over 2 s.
async fn send_queries(
    fixture: &Fixture,
    objects: &[CachedObject],
    rate: u32,
    seconds: u32,
) -> Vec<Option<u64>> {
    let send_later = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / rate).await;
        let (tenant, start) = (index as usize % objects.len(), Instant::now());
        let result = run_query(fixture, &objects[tenant], tenant as u64, index.into()).await;
        result.ok().filter(|_| start.elapsed() <= Duration::from_secs(2))
    };
    join_all((0..rate * seconds).map(send_later)).await
}

#[tokio::test(start_paused = true)]
async fn short_slowdown_raises_the_bytes_of_no_query() {
    let fixture = Fixture::new(24 * MIB).await;
    fixture.store.limit_bandwidth(100);
    let cache = fixture.client.create_cache(64 * MIB, None);
    let objects = Vec::from_iter((0..20).map(|index| fixture.open_copy(&cache, index)));
    let slow_down = async {
        sleep(Duration::from_secs(10)).await;
        fixture.store.limit_bandwidth(3);
        sleep(Duration::from_secs(5)).await;
        fixture.store.limit_bandwidth(100);
    };
    let (results, ()) = tokio::join!(send_queries(&fixture, &objects, 60, 25), slow_down);
    let late_count = results[17 * 60..].iter().filter(|result| result.is_none()).count();
    assert_eq!(late_count, 0, "queries were late or refused from 2 s after the slowdown");
    let byte_count_max = results.iter().flatten().max().unwrap();
    assert!(*byte_count_max < 300_000, "a query read {byte_count_max} bytes");
}

#[tokio::test(start_paused = true)]
async fn backlog_of_an_object_that_exceeds_its_share_of_the_cache_ends() {
    let fixture = Fixture::new(96 * MIB).await;
    fixture.store.limit_bandwidth(100);
    let object = fixture.open_object(&fixture.client.create_cache(8 * MIB, None));
    let slow_down = async {
        sleep(Duration::from_secs(2)).await;
        fixture.store.limit_bandwidth(3);
        sleep(Duration::from_secs(3)).await;
        fixture.store.limit_bandwidth(100);
    };
    let objects = [object];
    let (results, ()) = tokio::join!(send_queries(&fixture, &objects, 100, 15), slow_down);
    let is_cheap = |result: &Option<u64>| result.is_some_and(|byte_count| byte_count < 300_000);
    let expensive_count = results[1000..].iter().filter(|result| !is_cheap(result)).count();
    assert_eq!(expensive_count, 0, "queries were late or read units from 5 s after the slowdown");
}

/// Returns a fixture whose client sees `bucket_count` buckets behind one link.
async fn create_fixture(length: u64, bucket_count: usize) -> Fixture {
    let fixture = Fixture::new(length).await;
    let buckets = vec![fixture.store.clone() as Arc<dyn Backend>; bucket_count];
    Fixture { client: Client::new(Arc::new(BucketRouter::new(buckets))), ..fixture }
}

/// Opens `count` copies of the object, in slots of their own.
fn open_copies(fixture: &Fixture, cache: &BlockCache, count: u64) -> Vec<CachedObject> {
    let open_copy = |index: u64| {
        let key = format!("{:04x}/copy/object", index * 977 % 0x4000);
        fixture.store.memory.put_object(&key, fixture.store.memory.get_object(KEY).unwrap());
        cache.open_object(&key, fixture.contents.len() as u64)
    };
    (0..count).map(open_copy).collect()
}

#[tokio::test(start_paused = true)]
async fn overloaded_link_answers_or_refuses_each_query_in_time_and_leaves_a_share_to_loads() {
    const RATE: u32 = 120;
    for (bucket_count, link_rate) in [(40, 5), (40, 20), (8, 10), (1, 5), (1, 20)] {
        let fixture = create_fixture(16 * MIB, bucket_count).await;
        fixture.store.limit_bandwidth(link_rate);
        let cache = fixture.client.create_cache(2048 * MIB, None);
        let objects = open_copies(&fixture, &cache, 80);
        let case = format!("{bucket_count} buckets at {link_rate} MB/s");
        // The queries need 30 MB/s. The first 10 s let the backlog of the onset end.
        let send_later = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / RATE).await;
            let (tenant, start) = (index as usize % objects.len(), Instant::now());
            let result = run_query(&fixture, &objects[tenant], tenant as u64, index.into()).await;
            (result, start.elapsed())
        };
        let count_loaded_bytes = async {
            sleep(Duration::from_secs(10)).await;
            let earlier_bytes = cache.get_metrics().prefetch_bytes;
            sleep(Duration::from_secs(10)).await;
            cache.get_metrics().prefetch_bytes - earlier_bytes
        };
        let (results, loaded_bytes) =
            tokio::join!(join_all((0..20 * RATE).map(send_later)), count_loaded_bytes);
        let mut useful_bytes = loaded_bytes;
        for (result, duration) in &results[10 * RATE as usize..] {
            let is_timely = match result {
                Ok(_) => *duration <= Duration::from_secs(2),
                Err(error) => {
                    matches!(error, StorageError::Overloaded { .. }) && duration.is_zero()
                }
            };
            assert!(is_timely, "{case}: a query got {result:?} after {duration:?}");
            useful_bytes += result.clone().unwrap_or(0);
        }
        let [load_share, useful_share] =
            [loaded_bytes, useful_bytes].map(|bytes| bytes as f64 / f64::from(link_rate) / 10e6);
        assert!((0.25..0.5).contains(&load_share), "{case}: loads got {load_share} of the link");
        assert!(useful_share >= 0.85, "{case}: {useful_share} of the link was useful");
    }
}

#[tokio::test(start_paused = true)]
async fn congested_or_hanging_bucket_delays_no_read_of_another() {
    let (fixture, slow_store) = (Fixture::new(MIB).await, ModelStore::new());
    let router = Arc::new(BucketRouter::new(vec![fixture.store.clone(), slow_store.clone()]));
    let [key, slow_key] = [(0, &fixture.store), (1, &slow_store)].map(|(bucket_index, store)| {
        let mut keys = (0..).map(|slot| format!("{slot:04x}/namespace/object"));
        let key = keys.find(|key| router.select_bucket(key) == bucket_index).unwrap();
        store.memory.put_object(&key, fixture.store.memory.get_object(KEY).unwrap());
        key
    });
    let client = Client::new(router);
    let send_reads = async |key: &str, rate: u32| {
        let send_read = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / rate).await;
            let context = client.create_context(RequestClass::Foreground);
            let (context, start) =
                (RequestContext { tenant: index.into(), ..context }, Instant::now());
            let result =
                client.storage.get_object_part(key, Some(0..300_000), None, &context).await;
            (result.is_ok(), start.elapsed())
        };
        join_all((0..10 * rate).map(send_read)).await
    };
    slow_store.limit_bandwidth(4);
    let hang_later = async {
        sleep(Duration::from_secs(6)).await;
        slow_store.set_script(|_| Behavior::HANG);
    };
    let (results, slow_results, ()) =
        tokio::join!(send_reads(&key, 20), send_reads(&slow_key, 60), hang_later);
    assert!(results.iter().all(|&(is_ok, duration)| is_ok && duration < LATENCY * 5 / 4));
    assert!(slow_results[200..300].contains(&(false, Duration::ZERO)));
    assert!(slow_results[400..].iter().all(|&(_, duration)| duration < Duration::from_secs(2)));
}

#[tokio::test(start_paused = true)]
async fn scan_that_precedes_the_limit_blocks_no_read_of_another_tenant() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_bandwidth(15);
    let read_ranges = async |tenant: u64, count: usize, length: u64| {
        let context = fixture.client.create_context(RequestClass::Foreground);
        let (context, start) = (RequestContext { tenant, ..context }, Instant::now());
        let storage = &fixture.client.storage;
        let reads =
            (0..count).map(|_| storage.get_object_part(KEY, Some(0..length), None, &context));
        assert!(join_all(reads).await.iter().all(Result::is_ok));
        start.elapsed()
    };
    let read_later = async {
        sleep(Duration::from_millis(1500)).await;
        read_ranges(2, 1, 50_000).await
    };
    let (scan_duration, duration) = tokio::join!(read_ranges(1, 20, 4 * MIB), read_later);
    assert!(scan_duration > Duration::from_secs(5), "the scan took {scan_duration:?}");
    assert!(duration < Duration::from_millis(500), "the read took {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn loads_end_although_the_objects_exceed_the_memory() {
    let fixture = Fixture::new(24 * MIB).await;
    let cache = fixture.client.create_cache(128 * MIB, None);
    let objects = open_copies(&fixture, &cache, 20);
    let send_query = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / 60).await;
        let tenant = index as usize % objects.len();
        // Like its indexes, a third of each object is read often. That promotes it in memory.
        let start = u64::from(index) * 611_953 % (7 * MIB);
        let ranges = [start..start + MIB];
        fixture.check_fetch(&objects[tenant], &ranges).await;
        objects[tenant].get_range(ranges[0].clone());
        run_query(&fixture, &objects[tenant], tenant as u64, index.into()).await.unwrap()
    };
    let query_bytes: u64 = join_all((0..60 * 20).map(send_query)).await.into_iter().sum();
    let loaded_bytes = cache.get_metrics().prefetch_bytes;
    assert!(loaded_bytes < 128 * MIB + query_bytes, "{loaded_bytes} and {query_bytes} bytes");
}
