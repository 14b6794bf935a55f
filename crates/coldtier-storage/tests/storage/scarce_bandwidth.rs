//! Queries of cached objects while the link carries less than they need, and afterwards.

use std::time::Duration;

use coldtier_storage::{CachedObject, LoadPolicy, RequestClass, RequestContext};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::{Fixture, MIB};

/// Returns the storage bytes of a query, or `None` if it fails or takes over 2 s.
async fn send_query(
    fixture: &Fixture,
    object: &CachedObject,
    tenant: u64,
    query_index: u64,
) -> Option<u64> {
    let (start, length) = (Instant::now(), fixture.contents.len() as u64);
    let context = fixture.client.create_context(RequestClass::Foreground);
    let context = RequestContext { tenant, ..context };
    object.record_use(&[0..length], LoadPolicy::Speculative);
    let mut ranges = fixture.list_rows(query_index);
    ranges[0].end += 200_000;
    let result = object.fetch_ranges(&ranges, &context).await;
    (result.is_ok() && start.elapsed() <= Duration::from_secs(2))
        .then(|| context.counters.get_storage_bytes())
}

/// Sends `rate` queries a second for `seconds`, to `objects` in turn.
async fn send_queries(
    fixture: &Fixture,
    objects: &[CachedObject],
    rate: u32,
    seconds: u32,
) -> Vec<Option<u64>> {
    let send_later = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / rate).await;
        let tenant = index as usize % objects.len();
        send_query(fixture, &objects[tenant], tenant as u64, index.into()).await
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
