//! One suite for every backend.
//!
//! To include an external server, set `COLDTIER_TEST_S3_ENDPOINT` to its URL. It needs the bucket
//! `coldtier-test` and the access key `coldtier` with the secret `coldtier-secret`.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_simstore::{Profile, SimulatedStore};
use coldtier_storage::{
    Backend, BucketRouter, ETag, GetOutcome, MemoryBackend, RequestClass, S3Backend, StorageError,
    SwapOutcome, UploadSource, keys, verify_store,
};
use futures::future::join_all;

use crate::support::{Client, MIB, create_s3_config, generate_bytes};

/// Returns a client of the store under test that has no open connection.
type Connect<'a> = &'a dyn Fn() -> Arc<dyn Backend>;

#[tokio::test]
async fn memory_backend_conforms() {
    let backend = Arc::new(MemoryBackend::new());
    run_suite(&|| backend.clone()).await;
}

#[tokio::test]
async fn bucket_router_conforms() {
    let buckets = (0..5).map(|_| Arc::new(MemoryBackend::new()) as Arc<dyn Backend>).collect();
    let backend = Arc::new(BucketRouter::new(buckets));
    run_suite(&|| backend.clone()).await;
}

#[tokio::test]
async fn simulated_store_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let store = SimulatedStore::start_local(directory.path(), Profile::Instant).await.unwrap();
    run_s3_suite(&store.get_endpoint(), "secret").await;
}

#[tokio::test]
async fn external_server_conforms() {
    if let Ok(endpoint) = std::env::var("COLDTIER_TEST_S3_ENDPOINT") {
        run_s3_suite(&endpoint, "coldtier-secret").await;
    }
}

async fn run_s3_suite(endpoint: &str, secret: &str) {
    let config = create_s3_config(endpoint, "coldtier-test", secret);
    run_suite(&|| Arc::new(S3Backend::new(&config).unwrap())).await;
}

async fn run_suite(connect: Connect<'_>) {
    let backend = connect();
    let client = Client::new(backend.clone());
    verify_store(&[backend], &client.runtime).await.unwrap();
    check_conditional_requests(&client, connect).await;
    check_racing_swaps(&client, connect).await;
    check_listing(&client).await;
    for (length, suffix) in
        [(0, ""), (10_000, ""), (17 * MIB + 5, ""), (10_000, ".s4096"), (41 * MIB, ".s1048576")]
    {
        check_immutable_object(&client, length, &format!("{length}{suffix}")).await;
    }
}

async fn check_conditional_requests(client: &Client, connect: Connect<'_>) {
    let (storage, context) = (&client.storage, &client.create_context(RequestClass::Lease));
    for key in &[".", "..", "a.b-c_D"].map(keys::get_head_key) {
        assert_eq!(storage.get_object(key, None, context).await, Ok(GetOutcome::NotFound));
        let SwapOutcome::Committed(first) = swap_once(connect, key, "1".into(), None).await else {
            panic!("creating {key} did not commit");
        };
        assert_eq!(swap_once(connect, key, "x".into(), None).await, SwapOutcome::Rejected);
        assert_eq!(
            storage.get_object(key, Some(&first), context).await,
            Ok(GetOutcome::NotModified)
        );
        let SwapOutcome::Committed(etag) = swap_once(connect, key, "2".into(), Some(&first)).await
        else {
            panic!("swapping {key} did not commit");
        };
        assert_eq!(swap_once(connect, key, "x".into(), Some(&first)).await, SwapOutcome::Rejected);
        let expected = GetOutcome::Found { bytes: "2".into(), etag };
        assert_eq!(storage.get_object(key, Some(&first), context).await, Ok(expected));
        for _ in 0..2 {
            storage.delete_object(key, context).await.unwrap();
            assert_eq!(storage.get_object(key, None, context).await, Ok(GetOutcome::NotFound));
        }
    }
}

/// MinIO closes a connection after a 412 without notice, so each swap opens its own. Resending after
/// an unknown outcome instead would hide a second winner whose response was lost.
async fn swap_once(
    connect: Connect<'_>,
    key: &str,
    body: Bytes,
    expected: Option<&ETag>,
) -> SwapOutcome {
    let client = Client::new(connect());
    client
        .storage
        .swap_object(key, body, expected, &client.create_context(RequestClass::Foreground))
        .await
}

async fn check_racing_swaps(client: &Client, connect: Connect<'_>) {
    let key = &keys::get_head_key("race");
    let mut expected = None;
    for round in 0..5u8 {
        let swap = |index| swap_once(connect, key, vec![round, index].into(), expected.as_ref());
        let mut outcomes = join_all((0..8).map(swap)).await;
        let winner =
            outcomes.iter().take_while(|&outcome| *outcome == SwapOutcome::Rejected).count();
        outcomes.retain(|outcome| *outcome != SwapOutcome::Rejected);
        let [SwapOutcome::Committed(etag)] = &outcomes[..] else { panic!("winners: {outcomes:?}") };
        let stored =
            client.storage.get_object(key, None, &client.create_context(RequestClass::Lease)).await;
        let bytes = vec![round, winner as u8].into();
        assert_eq!(stored, Ok(GetOutcome::Found { bytes, etag: etag.clone() }));
        expected = Some(etag.clone());
    }
}

async fn check_listing(client: &Client) {
    let (storage, context) = (&client.storage, &client.create_context(RequestClass::Foreground));
    let all_keys = ["x0/..!1", "x0/a!1", "x0/a!2", "x0/a-b!1", "x0/b/c", "x1/a!1"];
    for key in all_keys {
        storage.put_object(key, Bytes::new(), context).await.unwrap();
    }
    let list = async |prefix, start_after, limit| {
        let entries = storage.list_objects(prefix, start_after, limit, context).await.unwrap();
        entries.into_iter().map(|entry| entry.key).collect::<Vec<_>>()
    };
    assert_eq!(list("x0/", None, 5000).await, all_keys[..5]);
    assert_eq!(list("x0/", None, 2).await, all_keys[..2]);
    assert_eq!(list("x0/", Some("x0/a!1"), 2).await, all_keys[2..4]);
    assert_eq!(list("x0/", Some("x0/a\""), 9).await, all_keys[3..5]);
    assert_eq!(list("x0/a!", None, 9).await, all_keys[1..3]);
    assert!(list("x2/", None, 9).await.is_empty());
}

async fn check_immutable_object(client: &Client, length: u64, object_name: &str) {
    let (cache, context) =
        (client.create_cache(0, None), &client.create_context(RequestClass::Foreground));
    let contents = generate_bytes(length, length);
    let [source, copy, absent] =
        ["a", "b", "c"].map(|name| keys::get_object_key(name, object_name));
    cache.upload_object(&source, UploadSource::Bytes(contents.clone()), context).await.unwrap();
    client.create_copier().copy_object(&source, &copy, length, context).await.unwrap();
    for key in [&source, &copy] {
        let halves = [0..length / 2, length / 2..length];
        let results = cache.open_object(key, length).fetch_ranges(&halves, context).await.unwrap();
        assert!(results.concat() == contents);
    }
    let expected = StorageError::NotFound { key: keys::list_stored_keys(&absent, 10).remove(0) };
    assert_eq!(
        cache.open_object(&absent, 10).fetch_ranges(&[0..1], context).await,
        Err(expected.clone())
    );
    assert_eq!(
        client.create_copier().copy_object(&absent, &copy, 10, context).await,
        Err(expected)
    );
}
