use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{
    BackendError, GetOutcome, RequestClass, RequestContext, StorageConfig, StorageError,
    SwapOutcome,
};
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::Instant;

use crate::model_store::{Behavior, LATENCY, ModelStore};
use crate::support::{Client, KEY, TIMEOUT};

fn create_limited_client(store: &Arc<ModelStore>, max_in_flight_requests: u64) -> Client {
    let config = StorageConfig { max_in_flight_requests, ..Default::default() };
    Client::with_config(store.clone(), config)
}

/// Returns the result of a GET and its duration.
async fn time_get(
    client: &Client,
    key: &str,
    class: RequestClass,
    tenant: u64,
) -> (Result<GetOutcome, StorageError>, Duration) {
    let (start, context) =
        (Instant::now(), RequestContext::new(class, tenant, client.runtime.now() + TIMEOUT));
    (client.storage.get_object(key, None, &context).await, start.elapsed())
}

#[tokio::test(start_paused = true)]
async fn hung_store_fails_by_the_deadline() {
    let store = ModelStore::new();
    store.set_script(|_| Behavior::HANG);
    let client = Client::new(store.clone());
    let (result, duration) = time_get(&client, KEY, RequestClass::Foreground, 0).await;
    assert!(matches!(result, Err(StorageError::Unavailable { .. })) && duration <= TIMEOUT);
    store.take_requests();
    let context = client.create_context(RequestClass::Foreground);
    let outcome = client.storage.swap_object(KEY, "head".into(), None, &context).await;
    assert!(matches!(outcome, SwapOutcome::Unknown(_)));
    assert!(
        client.runtime.now() + TIMEOUT / 2 < context.deadline,
        "no time to resolve the outcome"
    );
    assert_eq!(store.take_requests().len(), 1);
    assert_eq!(client.storage.get_metrics().in_flight_request_count, 0);
}

#[tokio::test(start_paused = true)]
async fn swap_is_not_sent_after_its_deadline() {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    let context = client.create_context(RequestClass::Foreground);
    tokio::time::sleep(TIMEOUT).await;
    let outcome = client.storage.swap_object(KEY, "head".into(), None, &context).await;
    assert!(matches!(outcome, SwapOutcome::NotApplied(_)));
    assert!(store.take_requests().is_empty());
}

#[tokio::test(start_paused = true)]
async fn swap_stops_at_the_first_attempt_that_could_apply() {
    let store = ModelStore::new();
    let definite_errors =
        [BackendError::Throttled, BackendError::Conflict, BackendError::NotSent("".into())];
    let mut behaviors = Vec::from(definite_errors.map(Behavior::Fail));
    behaviors.push(Behavior::LoseResponse);
    store.set_behaviors(behaviors);
    let client = Client::new(store.clone());
    let outcome = client
        .storage
        .swap_object(KEY, "head".into(), None, &client.create_context(RequestClass::Foreground))
        .await;
    assert!(matches!(outcome, SwapOutcome::Unknown(_)));
    let metrics = client.storage.get_metrics();
    assert_eq!(
        (metrics.put.request_count, metrics.put.throttle_count, metrics.count_retries()),
        (4, 1, 3)
    );
}

#[tokio::test(start_paused = true)]
async fn retry_budget_bounds_the_load_on_a_failing_store() {
    let store = ModelStore::new();
    store.set_script(|_| Behavior::Fail(BackendError::Unknown("status 500".into())));
    let client = Client::new(store.clone());
    join_all((0..2000).map(|_| time_get(&client, KEY, RequestClass::Foreground, 0))).await;
    assert!(store.take_requests().len() < 2250);
    store.set_behaviors([]);
    assert_eq!(
        time_get(&client, KEY, RequestClass::Foreground, 0).await,
        (Ok(GetOutcome::NotFound), LATENCY)
    );
}

#[tokio::test(start_paused = true)]
async fn slow_reads_are_hedged_within_a_budget() {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    for class in [RequestClass::Foreground, RequestClass::Lease] {
        store.set_behaviors([Behavior::HANG]);
        let (result, duration) = time_get(&client, KEY, class, 0).await;
        assert!(result.is_ok() && duration < 4 * LATENCY);
    }
    store.set_script(|_| Behavior::Answer(6 * LATENCY));
    join_all((0..200).map(|_| time_get(&client, KEY, RequestClass::Foreground, 0))).await;
    assert!(client.storage.get_metrics().count_hedges() <= 42);
}

#[tokio::test(start_paused = true)]
async fn caller_can_disable_hedging() {
    let store = ModelStore::new();
    store.set_script(|_| Behavior::Answer(6 * LATENCY));
    let client = Client::new(store);
    let mut context = client.create_context(RequestClass::Lease);
    context.is_hedged = false;
    client.storage.get_object(KEY, None, &context).await.unwrap();
    assert_eq!(context.counters.get_request_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn constant_latency_causes_no_hedge() {
    let store = ModelStore::new();
    store.memory.put_object(KEY, "head".into());
    let client = Client::new(store);
    for _ in 0..500 {
        time_get(&client, KEY, RequestClass::Foreground, 0).await.0.unwrap();
    }
    assert_eq!(client.storage.get_metrics().count_hedges(), 0);
}

#[tokio::test(start_paused = true)]
async fn denied_hedge_is_reconsidered_and_each_class_has_its_own_budget() {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    let stalled_count = 41;
    store.set_behaviors(Vec::from_iter((0..=stalled_count).map(|_| Behavior::HANG)));
    let classes =
        [RequestClass::Bulk].repeat(stalled_count).into_iter().chain([RequestClass::Foreground]);
    let results = join_all(classes.map(|class| time_get(&client, KEY, class, 0))).await;
    assert!(results[stalled_count].1 < 4 * LATENCY);
    store.set_behaviors(Vec::from_iter((0..stalled_count).map(|_| Behavior::HANG)));
    join_all((0..stalled_count).map(|_| time_get(&client, KEY, RequestClass::Foreground, 0))).await;
    let metrics = client.storage.get_metrics();
    assert_eq!((metrics.count_hedges(), metrics.count_retries()), (83, 0));
}

#[tokio::test(start_paused = true)]
async fn throttling_does_not_extend_the_timeout_of_a_swap() {
    let store = ModelStore::new();
    let throttled = [(); 3].map(|()| Behavior::Fail(BackendError::Throttled));
    store.set_behaviors(Vec::from_iter(throttled.into_iter().chain([Behavior::HANG])));
    let client = Client::new(store);
    let context = client.create_context(RequestClass::Foreground);
    let outcome = client.storage.swap_object(KEY, "head".into(), None, &context).await;
    assert!(matches!(outcome, SwapOutcome::Unknown(_)));
    assert!(client.runtime.now() + TIMEOUT / 2 < context.deadline);
}

#[tokio::test(start_paused = true)]
async fn background_backlog_delays_no_query() {
    let client = create_limited_client(&ModelStore::new(), 4);
    let backlog = [RequestClass::Bulk, RequestClass::Bulk].repeat(100);
    let priorities = backlog.into_iter().chain([RequestClass::Foreground; 4]);
    let results = join_all(priorities.map(|class| time_get(&client, KEY, class, 0))).await;
    assert!(results[200..].iter().all(|(_, duration)| *duration == LATENCY));
    assert!(results.iter().all(|(result, _)| result.is_ok()));
}

#[tokio::test(start_paused = true)]
async fn one_tenant_backlog_is_refused_and_does_not_block_others() {
    let client = create_limited_client(&ModelStore::new(), 8);
    let mut backlog =
        Box::pin(join_all((0..200).map(|_| time_get(&client, KEY, RequestClass::Foreground, 1))));
    assert!(backlog.as_mut().now_or_never().is_none());
    let metrics = client.storage.get_metrics();
    assert_eq!((metrics.in_flight_request_count, metrics.queued_request_count), (8, 96));
    let (results, query, commit, lease) = tokio::join!(
        backlog,
        time_get(&client, KEY, RequestClass::Foreground, 2),
        async {
            let (start, context) =
                (Instant::now(), client.create_context(RequestClass::Foreground));
            (
                client
                    .storage
                    .put_object("0000/namespace/head", "head".into(), &context)
                    .await
                    .unwrap(),
                start.elapsed(),
            )
        },
        time_get(&client, KEY, RequestClass::Lease, 1),
    );
    assert_eq!((query.1, commit.1, lease.1), (2 * LATENCY, LATENCY, LATENCY));
    let refusal = (Err(StorageError::Overloaded { key: KEY.into() }), Duration::ZERO);
    assert_eq!(results.iter().filter(|result| **result == refusal).count(), 96);
    assert_eq!(results.iter().filter(|(result, _)| result.is_ok()).count(), 104);
}

#[tokio::test(start_paused = true)]
async fn full_queue_refuses_only_callers_that_have_cost_nothing() {
    let client = create_limited_client(&ModelStore::new(), 2);
    let admitted = client.create_context(RequestClass::Foreground);
    client.storage.get_object(KEY, None, &admitted).await.unwrap();
    let backlog = join_all((0..26).map(|_| time_get(&client, KEY, RequestClass::Foreground, 0)));
    let (_, refused, later_round) = tokio::join!(
        biased;
        backlog,
        time_get(&client, KEY, RequestClass::Foreground, 0),
        join_all((0..8).map(|_| client.storage.get_object(KEY, None, &admitted))),
    );
    assert_eq!(refused, (Err(StorageError::Overloaded { key: KEY.into() }), Duration::ZERO));
    assert!(later_round.iter().all(Result::is_ok));
    assert_eq!(time_get(&client, KEY, RequestClass::Foreground, 0).await.1, LATENCY);
}

#[tokio::test(start_paused = true)]
async fn throttled_partition_is_paced_and_recovers() {
    let store = ModelStore::new();
    let throttling_end = Instant::now() + Duration::from_secs(2);
    store.set_script(move |_| match Instant::now() < throttling_end {
        true => Behavior::Fail(BackendError::Throttled),
        false => Behavior::NORMAL,
    });
    let client = Client::new(store.clone());
    let send_burst =
        || join_all((0..100).map(|_| time_get(&client, KEY, RequestClass::Foreground, 0)));
    assert!(send_burst().await.iter().all(|(result, _)| result.is_ok()));
    assert!(client.storage.get_metrics().get.throttle_count < 200);
    assert!(send_burst().await.iter().all(|(_, duration)| *duration == LATENCY));
}

#[tokio::test(start_paused = true)]
async fn cancellation_releases_permits_and_queue_entries() {
    let client = create_limited_client(&ModelStore::new(), 2);
    let requests = join_all(
        (0..20).map(|tenant| time_get(&client, KEY, RequestClass::Foreground, tenant % 3)),
    );
    assert!(tokio::time::timeout(LATENCY * 3 / 2, requests).await.is_err());
    let metrics = client.storage.get_metrics();
    assert_eq!((metrics.in_flight_request_count, metrics.queued_request_count), (0, 0));
}
