//! Group commit and the three outcomes of a swap.

use std::time::Duration;

use coldtier_engine::{EngineError, Idempotency, WriteOptions};
use coldtier_index::model::{Value, WriteRequest};
use coldtier_storage::backend::{Operation, Request, Response};
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};

use crate::harness::*;

async fn start_with_one_row() -> TestNode {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.store.take_requests();
    node
}

#[tokio::test(start_paused = true)]
async fn warm_write_is_one_request() {
    let node = start_with_one_row().await;
    assert_eq!(node.write_rows(create_upsert(0..10)).await.unwrap().snapshot_version, 2);
    assert_eq!(node.store.take_requests().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn write_without_effect_still_swaps() {
    let node = start_with_one_row().await;
    assert_eq!(node.write_rows(create_delete(7..8)).await.unwrap().row_counts.deleted, 0);
    assert_eq!(node.store.take_put_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_a_swap_and_fail_alone() {
    let node = start_with_one_row().await;
    let mut requests: Vec<_> = (1..21).map(|id| create_upsert(id..id + 1)).collect();
    // Each is valid alone, but they infer different types.
    requests[18].upserts[0].attributes.push(("size".into(), Value::Int(1)));
    requests[19].upserts[0].attributes.push(("size".into(), Value::String("large".into())));
    let results = join_all(requests.into_iter().map(|request| node.write_rows(request))).await;

    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 19);
    assert!(results[19].as_ref().unwrap_err().to_string().contains("size"));
    assert!(node.store.take_put_count() <= 2);
    node.assert_ids(0..20).await;
}

#[tokio::test(start_paused = true)]
async fn rejected_swap_resolves_ids_again() {
    let first = start_with_one_row().await;
    let second = first.start_peer(create_config()).activate().await;
    second.write_rows(create_upsert(1..3)).await.unwrap();
    // The first node still believes in its lease, and its cached head lacks id 2.
    assert_eq!(first.write_rows(create_delete(2..3)).await.unwrap().row_counts.deleted, 1);
    second.fail_over().await.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn write_succeeds_after_the_unchanged_head_gets_a_new_etag() {
    let node = start_with_one_row().await;
    node.write_rows(create_upsert(1..2)).await.unwrap();
    let swap = node.store.take_requests().pop().unwrap();
    let send = |operation| node.store.objects.apply_request(Request { operation, ..swap.clone() });
    let Ok(Response::UploadCreated(upload_id)) = send(Operation::CreateUpload) else { panic!() };
    let body = node.store.objects.get_object(&swap.key).unwrap();
    let part = Operation::UploadPart { upload_id: upload_id.clone(), part_index: 0, body };
    let Ok(Response::Stored(etag)) = send(part) else { panic!() };
    send(Operation::CompleteUpload { upload_id, parts: vec![etag] }).unwrap();

    node.write_rows(create_upsert(2..3)).await.unwrap();
    node.fail_over().await.assert_ids(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn ambiguous_swap_commits_exactly_once() {
    let faults = [
        SwapFault::DroppedResponse(Duration::ZERO),
        SwapFault::LateArrival(Duration::from_millis(90)),
        SwapFault::LateArrival(Duration::from_secs(5)),
    ];
    for fault in faults {
        let node = start_with_one_row().await;
        node.store.swap_faults.lock().push_back(fault);
        assert_eq!(node.write_rows(create_upsert(1..2)).await.unwrap().snapshot_version, 2);
        node.write_rows(create_delete(1..2)).await.unwrap();
        sleep_seconds(10).await;
        let node = node.fail_over().await;
        assert_eq!(node.get_metadata().await.snapshot_version, 3);
        node.assert_ids(0..1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn swap_is_recognized_below_a_later_one() {
    let first = start_with_one_row().await;
    let second = first.start_peer(create_config()).activate().await;
    first.store.swap_faults.lock().push_back(SwapFault::DroppedResponse(Duration::from_secs(1)));
    let delete_later = async {
        sleep(Duration::from_millis(200)).await;
        second.write_rows(create_delete(1..2)).await.unwrap()
    };
    let (upsert, delete) = join(first.write_rows(create_upsert(1..2)), delete_later).await;
    assert_eq!((upsert.unwrap().snapshot_version, delete.snapshot_version), (2, 3));
    first.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_swap_has_an_unknown_outcome_and_keeps_its_segment() {
    let node = start_with_one_row().await;
    node.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(20)); 200]);
    let error = node.write_rows(create_upsert(1..500)).await.unwrap_err();
    assert!(matches!(error, EngineError::UnknownOutcome(_)), "{error}");
    sleep_seconds(30).await;
    node.fail_over().await.assert_ids(0..500).await;
}

#[tokio::test(start_paused = true)]
async fn write_is_not_acknowledged_without_the_lease() {
    let node = start_with_one_row().await;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let revoke_later = async {
        sleep(Duration::from_millis(500)).await;
        node.revoke_lease();
    };
    let (result, ()) = join(node.write_rows(create_upsert(1..2)), revoke_later).await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))));
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_is_withdrawn() {
    let node = start_with_one_row().await;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let abandon_write = async {
        sleep(Duration::from_millis(100)).await;
        timeout(Duration::from_millis(100), node.write_rows(create_upsert(2..3))).await
    };
    let (first, second) = join(node.write_rows(create_upsert(1..2)), abandon_write).await;
    assert!(first.is_ok() && second.is_err());
    sleep_seconds(1).await;
    node.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn idempotency_key_survives_a_failover() {
    let write_with_key = async |node: &TestNode, body: &[u8], request: WriteRequest| {
        let idempotency = Some(Idempotency::new(b"key", body));
        let options = WriteOptions { idempotency, ..node.create_options() };
        node.engine.write_rows(&node.name, request, options).await
    };
    let node = start_with_one_row().await;
    let original = write_with_key(&node, b"upsert", create_upsert(1..3)).await.unwrap();
    node.write_rows(create_delete(1..2)).await.unwrap();

    let node = node.fail_over().await;
    assert_eq!(write_with_key(&node, b"upsert", create_upsert(1..3)).await.unwrap(), original);
    let error = write_with_key(&node, b"other", create_upsert(5..6)).await.unwrap_err();
    assert!(error.to_string().contains("Idempotency-Key"), "{error}");
    node.assert_ids([0, 2]).await;
}
