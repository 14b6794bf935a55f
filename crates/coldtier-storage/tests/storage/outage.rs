//! A bucket that stops responding, beside one that does not.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{Backend, BucketRouter, GetOutcome, RequestClass, StorageError};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::model_store::{Behavior, ModelStore};
use crate::support::Client;

/// Returns a client of two buckets, the second bucket, and a key in each bucket.
fn create_buckets() -> (Client, Arc<ModelStore>, [String; 2]) {
    let second = ModelStore::new();
    let router = BucketRouter::new(vec![ModelStore::new(), second.clone()]);
    let keys = [0, 1].map(|bucket_index| {
        let mut keys = (0..).map(|slot| format!("{slot:04x}/namespace/head"));
        keys.find(|key| router.select_bucket(key) == bucket_index).unwrap()
    });
    (Client::new(Arc::new(router)), second, keys)
}

async fn read_object(client: &Client, key: &str) -> Result<GetOutcome, StorageError> {
    client.storage.get_object(key, None, &client.create_context(RequestClass::Foreground)).await
}

#[tokio::test(start_paused = true)]
async fn hung_bucket_fails_only_its_own_reads_and_recovers_at_once() {
    let (client, bucket, [healthy_key, hung_key]) = create_buckets();
    bucket.set_script(|_| Behavior::HANG);
    let read_both = async |index: u32| {
        sleep(index * Duration::from_millis(10)).await;
        let start = Instant::now();
        let result = read_object(&client, &hung_key).await;
        assert!(matches!(result, Err(StorageError::Unavailable { .. })), "{result:?}");
        assert!(start.elapsed() < Duration::from_millis(1500), "{:?}", start.elapsed());
        assert_eq!(read_object(&client, &healthy_key).await, Ok(GetOutcome::NotFound));
    };
    join_all((0..400).map(read_both)).await;
    let probe_count =
        bucket.take_requests().iter().filter(|request| request.key != hung_key).count();
    assert!(probe_count <= 9, "{probe_count} probes in 4.3 s");

    bucket.set_script(|_| Behavior::NORMAL);
    assert_eq!(read_object(&client, &hung_key).await, Ok(GetOutcome::NotFound));
}

#[tokio::test(start_paused = true)]
async fn slow_object_in_an_otherwise_idle_bucket_is_read() {
    let (client, bucket, [_, key]) = create_buckets();
    let slow_key = key.clone();
    bucket.set_script(move |request| match request.key == slow_key {
        true => Behavior::Answer(Duration::from_secs(3)),
        false => Behavior::NORMAL,
    });
    assert_eq!(read_object(&client, &key).await, Ok(GetOutcome::NotFound));
}
