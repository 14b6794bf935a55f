//! What the window of a link must not delay: slow connections, and the reads beside scans.

use std::slice;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{
    Backend, BackendError, BucketRouter, RequestClass, RequestContext, StorageError,
};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::congestion::{QUERY_ROUNDS, send_cold_queries, time_rounds};
use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, Fixture, KEY, MIB};

type QueryResult = (Result<(), StorageError>, Duration);

/// Returns the share of `results` that succeeded within `duration_max`.
fn compute_timely_share(results: &[QueryResult], duration_max: Duration) -> f64 {
    let is_timely = |(result, duration): &&QueryResult| result.is_ok() && *duration <= duration_max;
    results.iter().filter(is_timely).count() as f64 / results.len() as f64
}

fn find_slowest_answer(results: &[QueryResult]) -> Duration {
    results.iter().filter(|(result, _)| result.is_ok()).map(|result| result.1).max().unwrap()
}

#[tokio::test(start_paused = true)]
async fn slow_connections_on_an_idle_link_are_not_limited() {
    for (connection_rate, rate, bucket_count) in
        [(1.0, 60, 1), (0.3, 3, 1), (0.3, 20, 1), (0.5, 20, 8), (0.8, 150, 1)]
    {
        let fixture = Fixture::new(MIB).await;
        let buckets = vec![fixture.store.clone() as Arc<dyn Backend>; bucket_count];
        let client = Client::new(Arc::new(BucketRouter::new(buckets)));
        let slow_down = async {
            sleep(Duration::from_secs(2)).await;
            fixture.store.limit_connections(connection_rate);
        };
        let (results, ()) =
            tokio::join!(send_cold_queries(slice::from_ref(&client), rate, 20), slow_down);
        let idle_duration =
            time_rounds(&Client::new(fixture.store.clone()), 0, &QUERY_ROUNDS).await.1;
        let [total_share, later_share] = [(0, 3.0), (7 * rate, 1.1)].map(|(start, factor)| {
            compute_timely_share(&results[start as usize..], idle_duration.mul_f64(factor))
        });
        let case = format!("{rate} queries a second at {connection_rate} MB/s");
        assert!(
            total_share >= 0.9 && later_share == 1.0,
            "{case}: {total_share} and {later_share}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn queue_of_a_full_link_does_not_become_the_baseline() {
    // With 30 nodes, the window of one hardly changes the rate of its bodies.
    for (connection_rate, link_rate, node_count) in [(1.0, 30, 1), (90.0, 150, 30), (90.0, 5, 1)] {
        let fixture = Fixture::new(MIB).await;
        fixture.store.limit_connections(connection_rate);
        fixture.store.limit_bandwidth(link_rate);
        let clients = Vec::from_iter((0..node_count).map(|_| Client::new(fixture.store.clone())));
        let rate = (3 * link_rate).max(20 * node_count);
        let results = &send_cold_queries(&clients, rate, 60).await[20 * rate as usize..];
        let answered_count = results.iter().filter(|(result, _)| result.is_ok()).count();
        let (share, duration) =
            (answered_count as f64 / 40.0 / f64::from(link_rate), find_slowest_answer(results));
        let case = format!("{node_count} nodes, {connection_rate} of {link_rate} MB/s");
        let share_min = if connection_rate < 2.5 { 0.7 } else { 0.95 };
        assert!(share >= share_min && duration.as_secs() < 3, "{case}: {share} in {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn scans_block_no_query_or_write_of_another_tenant() {
    for (scan_count, link_rate, rate) in [(2, 40, 2), (2, 40, 12), (5, 60, 20)] {
        let fixture = Fixture::new(8 * MIB).await;
        fixture.store.limit_bandwidth(link_rate);
        let run_scan = async |index: u64| {
            sleep(Duration::from_millis(150 * index)).await;
            let rounds = [(1, 300_000), (10, 4 * MIB), (8, 4 * MIB)];
            time_rounds(&fixture.client, u64::MAX - index, &rounds).await
        };
        let (scans, results) = tokio::join!(
            join_all((0..scan_count).map(run_scan)),
            send_cold_queries(slice::from_ref(&fixture.client), rate, 6)
        );
        let case = format!("{scan_count} scans at {link_rate} MB/s");
        assert!(scans.iter().all(|(result, _)| result.is_ok()), "{case}: {scans:?}");
        let share = compute_timely_share(&results, Duration::from_millis(1500));
        assert_eq!(share, 1.0, "{case}: {results:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn overload_of_large_queries_is_refused_and_fills_the_link() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.limit_bandwidth(60);
    let send_query = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / 15).await;
        time_rounds(&fixture.client, index.into(), &[(1, 300_000), (12, 1_000_000), (10, 10_000)])
            .await
    };
    let results = &join_all((0..30 * 15).map(send_query)).await[10 * 15..];
    let share = compute_timely_share(results, Duration::from_secs(2)) * 15.0 * 12.4 / 60.0;
    assert!(share >= 0.7, "timely queries used {share} of the link");
}

#[tokio::test(start_paused = true)]
async fn write_does_not_wait_for_the_queries_that_precede_the_limit() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.limit_bandwidth(5);
    let read_head = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / 3).await;
        let context = fixture.client.create_context(RequestClass::Foreground);
        let context = RequestContext { tenant: u64::MAX, is_sheddable: false, ..context };
        let (storage, start) = (&fixture.client.storage, Instant::now());
        let result = storage.get_object_part(KEY, Some(0..200_000), None, &context).await;
        (result.map(drop), start.elapsed())
    };
    let (results, _) = tokio::join!(
        join_all((0..30).map(read_head)),
        send_cold_queries(slice::from_ref(&fixture.client), 67, 10)
    );
    assert_eq!(compute_timely_share(&results, Duration::from_secs(2)), 1.0, "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn queue_that_delays_only_first_bytes_keeps_the_limit() {
    for link_rate in [5, 20] {
        let fixture = Fixture::new(MIB).await;
        fixture.store.limit_bandwidth(link_rate);
        let deepen_queue = async {
            sleep(Duration::from_secs(3)).await;
            fixture.store.set_deep_queue(true);
        };
        let (clients, rate) = (slice::from_ref(&fixture.client), 3 * link_rate);
        let (results, ()) = tokio::join!(send_cold_queries(clients, rate, 30), deepen_queue);
        let share =
            3.0 * compute_timely_share(&results[10 * rate as usize..], Duration::from_secs(2));
        assert!(share >= 0.85, "timely queries used {share} of {link_rate} MB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_becomes_slow_during_a_congestion_is_not_limited_afterwards() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.limit_bandwidth(10);
    let slow_down = async {
        sleep(Duration::from_secs(3)).await;
        fixture.store.limit_bandwidth(1000);
        fixture.store.set_script(|_| Behavior::Answer(Duration::from_millis(500)));
    };
    let clients = slice::from_ref(&fixture.client);
    let (results, ()) = tokio::join!(send_cold_queries(clients, 30, 20), slow_down);
    assert_eq!(compute_timely_share(&results[10 * 30..], Duration::from_secs(2)), 1.0);
}

#[tokio::test(start_paused = true)]
async fn hedges_and_retries_of_all_buckets_end_without_successes() {
    let fixture = Fixture::new(MIB).await;
    let buckets = vec![fixture.store.clone() as Arc<dyn Backend>; 40];
    let client = Client::new(Arc::new(BucketRouter::new(buckets)));
    let send_read = async |index: u32| {
        sleep(Duration::from_millis(10) * index).await;
        let key = format!("{:04x}/namespace/object", index * 977 % 0x4000);
        let context = client.create_context(RequestClass::Foreground);
        client.storage.get_object(&key, None, &context).await.unwrap_err();
    };
    fixture.store.set_script(|_| Behavior::HANG);
    join_all((0..2000).map(send_read)).await;
    fixture.store.set_script(|_| Behavior::Fail(BackendError::Unknown("status 500".into())));
    join_all((0..2000).map(send_read)).await;
    let metrics = client.storage.get_metrics();
    assert_eq!((metrics.count_hedges(), metrics.count_retries()), (80, 400));
}

#[tokio::test(start_paused = true)]
async fn stalled_read_beside_a_scan_is_hedged() {
    let fixture = Fixture::new(8 * MIB).await;
    fixture.store.limit_bandwidth(15);
    let read_later = async {
        sleep(Duration::from_millis(1500)).await;
        fixture.store.set_behaviors([Behavior::HANG]);
        time_rounds(&fixture.client, 2, &[(1, 10_000)]).await
    };
    let (_, (result, duration)) =
        tokio::join!(time_rounds(&fixture.client, 1, &[(20, 4 * MIB)]), read_later);
    assert!(result.is_ok() && duration < Duration::from_millis(900), "{result:?} in {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn read_of_a_member_fails_early_in_an_outage_of_its_bucket() {
    for failed_index in 0..2 {
        let stores = [ModelStore::new(), ModelStore::new()];
        stores[failed_index].set_script(|_| Behavior::HANG);
        let router = BucketRouter::new(stores.map(|store| store as Arc<dyn Backend>).into());
        let mut keys = (0..).map(|slot| format!("06m1/{slot:04x}/namespace/object"));
        let key = keys.find(|key| router.select_bucket(key) == failed_index).unwrap();
        let client = Client::new(Arc::new(router));
        let (context, start) = (client.create_context(RequestClass::Foreground), Instant::now());
        client.storage.get_object(&key, None, &context).await.unwrap_err();
        assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn late_executor_sends_no_hedge() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.set_script(|_| Behavior::Answer(Duration::from_millis(600)));
    let delay_executor = async {
        for _ in 0..4 {
            tokio::time::advance(Duration::from_millis(200)).await;
        }
    };
    tokio::join!(time_rounds(&fixture.client, 0, &[(10, 10_000)]), delay_executor).0.0.unwrap();
    assert_eq!(fixture.client.storage.get_metrics().count_hedges(), 0);
}

#[tokio::test(start_paused = true)]
async fn loads_keep_a_share_while_foreground_reads_are_late_without_them() {
    let fixture = Fixture::new(128 * MIB).await;
    let cache = fixture.client.create_cache(2048 * MIB, None);
    send_cold_queries(slice::from_ref(&fixture.client), 80, 1).await;
    // As on a busy executor, every third read waits for its first byte.
    let mut latencies = [80, 80, 400].map(Duration::from_millis).into_iter().cycle();
    fixture.store.set_script(move |_| Behavior::Answer(latencies.next().unwrap()));
    (0..8).for_each(|index| fixture.open_copy(&cache, index).prefetch(&[0..128 * MIB]));
    send_cold_queries(slice::from_ref(&fixture.client), 80, 10).await;
    let loaded_bytes = cache.get_metrics().prefetch_bytes;
    assert!(
        loaded_bytes > 330_000_000,
        "{loaded_bytes} bytes were loaded beside 800 MB of queries"
    );
}

#[tokio::test(start_paused = true)]
async fn slow_connections_are_not_limited_despite_long_reads_and_stalls() {
    for stall_period_ms in [100_000, 2900] {
        let fixture = Fixture::new(2 * MIB).await;
        let client = &fixture.client;
        fixture.store.set_script(|_| Behavior::Answer(Duration::from_millis(2)));
        time_rounds(client, 0, &[(1, 1000); 200]).await.0.unwrap();
        fixture.store.set_behaviors([]);
        let stall_connections = async {
            loop {
                fixture.store.limit_connections(1.0);
                sleep(Duration::from_millis(stall_period_ms - 200)).await;
                fixture.store.limit_connections(0.5);
                sleep(Duration::from_millis(200)).await;
            }
        };
        let send_query = async |index: u32| {
            sleep(Duration::from_secs(index.into()) / 3).await;
            let length = if index.is_multiple_of(3) { 1_300_000 } else { 400_000 };
            time_rounds(client, index.into(), &[(1, 300_000), (1, length), (10, 10_000)]).await
        };
        let results = tokio::select! {
            biased;
            never = stall_connections => never,
            results = join_all((0..60).map(send_query)) => results,
        };
        let share = compute_timely_share(&results, Duration::from_secs(3));
        assert!(share >= 0.95, "{share} with stalls every {stall_period_ms} ms: {results:?}");
    }
}
