//! Three nodes whose demand exceeds the request limit of a bucket that is a single partition.

use std::time::Duration;

use coldtier_storage::backend::{Operation, Request};
use coldtier_storage::keys::{MAP_KEY, list_stored_keys};
use coldtier_storage::{
    BackendError, CachedObject, LoadPolicy, RequestClass, RequestContext, Storage, StorageConfig,
    StorageError, UploadSource,
};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, LATENCY, ModelStore};
use crate::support::{Client, Fixture, KEY, MIB, wait_for_prefetch};

const OVERLOAD_SECONDS: u32 = 60;
const ROUND_REQUEST_COUNTS: [usize; 3] = [1, 3, 6];

/// Returns the result and the duration of a query on a namespace of its own.
async fn time_query(
    client: &Client,
    tenant: u64,
    prefix_count: u64,
) -> (Result<(), StorageError>, Duration) {
    let (start, key) = (Instant::now(), format!("{:x}/{tenant}/object", tenant % prefix_count));
    let deadline = client.runtime.now() + Duration::from_secs(30);
    let context = RequestContext::new(RequestClass::Foreground, tenant.reverse_bits(), deadline);
    for request_count in ROUND_REQUEST_COUNTS {
        let reads = (0..request_count).map(|_| client.storage.get_object(&key, None, &context));
        if let Err(error) = try_join_all(reads).await {
            return (Err(error), start.elapsed());
        }
    }
    (Ok(()), start.elapsed())
}

/// Reads the map twice a second, and returns the greatest age that the lease reached.
async fn renew_lease(client: &Client) -> Duration {
    let (start, mut renewed_at, mut max_age) = (Instant::now(), Instant::now(), Duration::ZERO);
    while start.elapsed().as_secs() < OVERLOAD_SECONDS.into() {
        let (sent_at, context) = (Instant::now(), client.create_context(RequestClass::Lease));
        client.storage.get_object(MAP_KEY, None, &context).await.unwrap();
        max_age = max_age.max(std::mem::replace(&mut renewed_at, sent_at).elapsed());
        tokio::time::sleep_until(sent_at + Duration::from_millis(500)).await;
    }
    max_age
}

#[tokio::test(start_paused = true)]
async fn limit_serves_answered_queries_and_every_lease() {
    for (requests_per_second, prefix_count) in [(55, 16), (55, 4), (880, 16)] {
        let store = ModelStore::new();
        store.limit_request_rate(requests_per_second);
        let clients = [(); 3].map(|()| Client::new(store.clone()));
        let send_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / 200).await;
            time_query(&clients[index as usize % 3], index.into(), prefix_count).await
        };
        let queries = join_all((0..200 * OVERLOAD_SECONDS).map(send_query));
        let query_after_overload = async {
            sleep(Duration::from_secs((OVERLOAD_SECONDS + 5).into())).await;
            time_query(&clients[0], 0, prefix_count).await
        };
        let (results, lease_ages, last_result) =
            tokio::join!(queries, join_all(clients.iter().map(renew_lease)), query_after_overload);

        let (answered, refused): (Vec<_>, Vec<_>) =
            results.into_iter().partition(|(result, _)| result.is_ok());
        let useful_count = answered.len() * ROUND_REQUEST_COUNTS.iter().sum::<usize>();
        let share = useful_count as f64 / f64::from(OVERLOAD_SECONDS) / requests_per_second as f64;
        assert!(share >= 0.8, "answered queries used {share} of {requests_per_second} requests/s");
        for (result, duration) in refused {
            assert!(duration.as_secs() < 1, "refused after {duration:?}");
            assert!(matches!(result, Err(StorageError::Overloaded { .. })), "{result:?}");
        }
        assert!(lease_ages.iter().all(|age| age.as_secs() < 2), "{lease_ages:?}");
        assert_eq!(last_result, (Ok(()), 3 * LATENCY));
    }
}

/// Stores and opens `copy_count` striped copies of the fixture's object, in a cache that fits all.
async fn open_striped_copies(fixture: &Fixture, copy_count: u64) -> Vec<CachedObject> {
    let cache = fixture.client.create_cache(16_384 * MIB, None);
    let (source_key, length) = (format!("{KEY}.s{MIB}"), fixture.contents.len() as u64);
    let context = fixture.client.create_context(RequestClass::Foreground);
    let source = UploadSource::Bytes(fixture.contents.clone());
    cache.upload_object(&source_key, source, &context).await.unwrap();
    let open_copy = |index| {
        let copy_key = format!("{index:02x}00/copy/object.s{MIB}");
        let [source_keys, keys] = [&source_key, &copy_key].map(|key| list_stored_keys(key, length));
        for (source_key, key) in source_keys.into_iter().zip(keys) {
            let operation = Operation::Copy { source_key };
            let request = Request { key, operation, class: RequestClass::Bulk, sink: None };
            fixture.store.memory.apply_request(request).unwrap();
        }
        cache.open_object(&copy_key, length)
    };
    (0..copy_count).map(open_copy).collect()
}

/// Each of 120 objects has three queries during 6 s of throttling. Reading all of them whole would
/// occupy the link for 27 s.
#[tokio::test(start_paused = true)]
async fn reused_objects_leave_no_backlog_of_bytes_after_throttling() {
    let fixture = Fixture::new(64 * MIB).await;
    let objects = open_striped_copies(&fixture, 120).await;
    fixture.store.limit_bandwidth(300);
    let (start, mut request_count) = (Instant::now(), 0);
    fixture.store.set_script(move |_| {
        request_count += 1;
        match start.elapsed().as_secs() < 6 && request_count % 5 == 0 {
            true => Behavior::Fail(BackendError::Throttled),
            false => Behavior::NORMAL,
        }
    });
    let send_query = async |index: u64| {
        sleep(Duration::from_millis(index / 3 * 50 + index % 3 * 200)).await;
        let object = &objects[index as usize / 3];
        object.record_use(&[0..64 * MIB], LoadPolicy::Speculative);
        let context = RequestContext {
            tenant: index / 3,
            ..fixture.client.create_context(RequestClass::Foreground)
        };
        let starts = (0..7).map(|member_index| member_index * 9 * MIB + index % 3 * 100_000);
        let rows = Vec::from_iter(starts.map(|start| start..start + 2000));
        object.fetch_ranges(&rows, &context).await
    };
    try_join_all((0..360).map(send_query)).await.unwrap();
    assert!(start.elapsed().as_secs() < 8, "the last query ended at {:?}", start.elapsed());
}

/// Reading the three objects whole would occupy the link for 2 s.
#[tokio::test(start_paused = true)]
async fn node_with_a_slow_link_reads_only_ranges_of_a_saturated_partition() {
    let fixture = Fixture::new(64 * MIB).await;
    fixture.store.limit_bandwidth(100);
    fixture.client.saturate_partition(&fixture.store, KEY).await;
    fixture.check_fetch(&fixture.open_uncached(), &[0..64 * MIB]).await;
    let objects = [(); 3].map(|()| fixture.open_uncached());
    let send_query = async |index: u64| {
        sleep(Duration::from_millis(index * 25)).await;
        fixture.time_query(&objects[index as usize % 3], index).await
    };
    let max_duration = join_all((0..30).map(send_query)).await.into_iter().max().unwrap();
    assert!(max_duration < 2 * LATENCY, "{max_duration:?}");
}

#[tokio::test(start_paused = true)]
async fn a_query_is_not_refused_for_its_own_backlog() {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    let context = client.create_context(RequestClass::Foreground);
    let reads = (0..7000).map(|_| client.storage.contains_object(KEY, &context));
    let later_query = async {
        sleep(LATENCY / 2).await;
        client.storage.contains_object(KEY, &client.create_context(RequestClass::Foreground)).await
    };
    let (first_result, later_result) = tokio::join!(try_join_all(reads), later_query);
    first_result.unwrap();
    assert!(matches!(later_result, Err(StorageError::Overloaded { .. })), "{later_result:?}");
}

#[tokio::test(start_paused = true)]
async fn short_queue_refuses_queries_only_while_the_store_throttles() {
    for (quiet_ms, expects_refusal) in [(0, true), (1500, false)] {
        let store = ModelStore::new();
        let client = Client::new(store.clone());
        let send_read = async |tenant| {
            let context = client.create_context(RequestClass::Foreground);
            client.storage.contains_object(KEY, &RequestContext { tenant, ..context }).await
        };
        // The throttling outlasts the period in which a longer queue absorbs a burst.
        for _ in 0..7 {
            sleep(Duration::from_secs(1)).await;
            store.set_behaviors([Behavior::Fail(BackendError::Throttled)]);
            send_read(0).await.unwrap();
        }
        sleep(Duration::from_millis(quiet_ms)).await;
        let results = join_all((0..56).map(send_read)).await;
        assert_eq!(results.iter().any(Result::is_err), expects_refusal, "after {quiet_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_refuses_no_read_of_a_resident_object() {
    let fixture = Fixture::new(64 * MIB).await;
    let [resident, other] = [(); 2].map(|()| fixture.open_uncached());
    resident.prefetch(&[0..4096]);
    wait_for_prefetch(&resident).await;
    fixture.client.saturate_partition(&fixture.store, KEY).await;

    let create_context = || fixture.client.create_context(RequestClass::Foreground);
    let context = create_context();
    let backlog = (0..400).map(|_| fixture.client.storage.contains_object(KEY, &context));
    let fetch_rows = async |object: &CachedObject| {
        sleep(LATENCY / 2).await;
        object.fetch_ranges(&fixture.list_rows(1), &create_context()).await.map(drop)
    };
    let (_, resident_result, other_result) =
        tokio::join!(join_all(backlog), fetch_rows(&resident), fetch_rows(&other));
    assert!(matches!(other_result, Err(StorageError::Overloaded { .. })), "{other_result:?}");
    assert_eq!(resident_result, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn query_is_not_refused_one_second_after_throttling() {
    assert_admission_after_throttling(1000).await;
}

#[tokio::test(start_paused = true)]
async fn short_backlog_refuses_no_query_one_second_after_throttling() {
    assert_admission_after_throttling(160).await;
}

async fn assert_admission_after_throttling(request_count: usize) {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    let context = client.create_context(RequestClass::Foreground);
    client.storage.get_object(KEY, None, &context).await.unwrap();
    let start = Instant::now();
    store.set_script(move |_| match start.elapsed().as_secs() < 6 {
        true => Behavior::Fail(BackendError::Throttled),
        false => Behavior::NORMAL,
    });
    let keys = Vec::from_iter((0..request_count).map(|index| format!("{:x}/object", index % 16)));
    let backlog = join_all(keys.iter().map(|key| client.storage.get_object(key, None, &context)));
    let lease_context = client.create_context(RequestClass::Lease);
    let later_query = async {
        sleep(Duration::from_secs(7)).await;
        time_query(&client, context.tenant.reverse_bits(), 16).await.0
    };
    let (_, _, result) = tokio::join!(
        backlog,
        client.storage.get_object(MAP_KEY, None, &lease_context),
        later_query
    );
    let is_refused = matches!(result, Err(StorageError::Overloaded { .. }));
    assert!(!is_refused, "a query was refused after the throttling of {request_count} requests");
}

/// Sends 60 queries in a second to a cache that has nothing, and returns their longest duration.
async fn time_cache_loss(fixture: &Fixture) -> Duration {
    let cache = fixture.client.create_cache(1024 * MIB, None);
    let send_query = async |index: u64| {
        sleep(Duration::from_secs(index) / 60).await;
        let (object, start) = (fixture.open_copy(&cache, index), Instant::now());
        let context = fixture.client.create_context(RequestClass::Foreground);
        let context = RequestContext { tenant: index, ..context };
        object.fetch_ranges(&fixture.list_rows(index), &context).await.unwrap();
        start.elapsed()
    };
    join_all((0..60).map(send_query)).await.into_iter().max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn node_stays_below_a_limit_that_it_has_met_until_the_store_raises_it() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_request_rate(300);
    assert!(time_cache_loss(&fixture).await > 4 * LATENCY);
    sleep(Duration::from_secs(3600)).await;
    let count_throttled = || fixture.client.storage.get_metrics().get.throttle_count;
    let throttled_count = count_throttled();
    assert!(time_cache_loss(&fixture).await < 3 * LATENCY);
    assert_eq!(count_throttled(), throttled_count);

    fixture.store.set_behaviors([]);
    for _ in 0..4 {
        time_cache_loss(&fixture).await;
    }
    assert!(time_cache_loss(&fixture).await < LATENCY * 11 / 10);
}

#[tokio::test(start_paused = true)]
async fn long_burst_below_a_limit_does_not_erase_it() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_request_rate(300);
    assert!(time_cache_loss(&fixture).await > 4 * LATENCY);
    sleep(Duration::from_secs(60)).await;
    let context = fixture.client.create_context(RequestClass::Foreground);
    let send_read = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / 280).await;
        fixture.client.storage.contains_object(KEY, &context).await.unwrap()
    };
    join_all((0..8 * 280).map(send_read)).await;
    sleep(Duration::from_secs(60)).await;
    let duration = time_cache_loss(&fixture).await;
    assert!(duration < 3 * LATENCY, "the slowest query took {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn restarted_node_stays_below_a_stored_limit_for_a_day() {
    let mut fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_request_rate(300);
    for (downtime_seconds, is_throttled) in [(0, true), (3600, false), (90_000, true)] {
        sleep(Duration::from_secs(downtime_seconds)).await;
        let runtime = fixture.client.runtime.clone();
        let storage = Storage::new(fixture.store.clone(), runtime, StorageConfig::default());
        let task = tokio::spawn(storage.clone().share_request_limits());
        fixture.client.storage = storage;
        sleep(Duration::from_secs(1)).await;
        time_cache_loss(&fixture).await;
        let throttle_count = fixture.client.storage.get_metrics().get.throttle_count;
        assert_eq!(throttle_count > 0, is_throttled, "after {downtime_seconds} s");
        sleep(Duration::from_secs(70)).await;
        task.abort();
    }
}
