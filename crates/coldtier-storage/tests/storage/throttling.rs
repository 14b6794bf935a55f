//! Three nodes whose demand exceeds the request limit of a bucket that is a single partition.

use std::time::Duration;

use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{RequestClass, RequestContext, StorageError};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

use crate::model_store::{LATENCY, ModelStore};
use crate::support::Client;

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
        let reads = (0..request_count).map(|_| client.storage.get(&key, None, &context));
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
        client.storage.get(MAP_KEY, None, &context).await.unwrap();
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

        // The queries of the first 10 s are queued as a burst, before the overload is known to last.
        let is_prompt = |(result, duration): &(Result<_, _>, Duration)| {
            result.is_ok() || duration.as_secs() < 1
        };
        let slow_count = results[2000..].iter().filter(|result| !is_prompt(result)).count();
        assert!(
            slow_count < 100,
            "{slow_count} of 10,000 queries were refused after over a second"
        );
        let (answered, refused): (Vec<_>, Vec<_>) =
            results.into_iter().partition(|(result, _)| result.is_ok());
        let useful_count = answered.len() * ROUND_REQUEST_COUNTS.iter().sum::<usize>();
        let share = useful_count as f64 / f64::from(OVERLOAD_SECONDS) / requests_per_second as f64;
        assert!(share >= 0.8, "answered queries used {share} of {requests_per_second} requests/s");
        for (result, duration) in refused {
            assert!(duration.as_secs() < 5, "refused after {duration:?}");
            assert!(matches!(result, Err(StorageError::Overloaded { .. })), "{result:?}");
        }
        assert!(lease_ages.iter().all(|age| age.as_secs() < 2), "{lease_ages:?}");
        assert_eq!(last_result, (Ok(()), 3 * LATENCY));
    }
}
