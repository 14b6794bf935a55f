//! No answer depends on a head that a swap with an unknown outcome may have replaced.

use std::time::Duration;

use coldtier_engine::{
    CloneMode, Consistency, EngineError, Idempotency, Result, WriteOptions, WriteOutcome,
};
use coldtier_storage::keys;
use futures::future::join;

use crate::harness::*;

/// Runs `write` while the store applies its swap and then fails until its deadline.
async fn lose_response(node: &TestNode, write: impl Future<Output = Result<WriteOutcome>>) {
    node.store.swap_faults.lock().push_back(SwapFault::DroppedResponse(Duration::from_secs(2)));
    let start_outage = async {
        sleep_seconds(1).await;
        *node.store.is_unreachable.lock() = true;
    };
    let (result, ()) = join(write, start_outage).await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
    sleep_seconds(2).await;
    *node.store.is_unreachable.lock() = false;
}

async fn assert_not_found(node: &TestNode) {
    let result = node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn query_after_an_unknown_outcome_reads_the_stored_head() {
    let node = TestNode::start_owner().await;
    lose_response(&node, node.write_rows(create_upsert(0..1))).await;
    node.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_after_an_unknown_outcome_deletes_the_namespace() {
    let node = TestNode::start_owner().await;
    lose_response(&node, node.write_rows(create_upsert(0..1))).await;
    node.delete_namespace().await.unwrap();
    assert_not_found(&node.fail_over().await).await;
}

#[tokio::test(start_paused = true)]
async fn swap_with_an_unknown_outcome_is_fenced() {
    let node = TestNode::start_owner().await;
    node.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(20)); 200]);
    let result = node.write_rows(create_upsert(0..1)).await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
    node.store.swap_faults.lock().clear();
    sleep_seconds(30).await;
    node.store.take_requests();
    assert_not_found(&node).await;
    assert_eq!(node.store.take_requests().len(), 0);
    assert_not_found(&node.fail_over().await).await;
}

#[tokio::test(start_paused = true)]
async fn repeat_of_an_applied_copy_succeeds_without_its_source() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..3)).await.unwrap();
    let copy = source.select_namespace("copy");
    let run_copy = || {
        let idempotency = Some(Idempotency::new(b"key", b"body"));
        let options = WriteOptions { idempotency, ..copy.create_options() };
        copy.engine.clone_namespace(&source.name, &copy.name, CloneMode::Copy, options)
    };
    lose_response(&copy, run_copy()).await;
    source.delete_namespace().await.unwrap();
    assert_eq!(run_copy().await.unwrap().row_counts.upserted, 3);
}

#[tokio::test(start_paused = true)]
async fn refusal_sees_the_late_swap_of_an_earlier_owner() {
    let node = TestNode::start_owner().await;
    let earlier_owner = node.start_peer(create_config()).activate().await;
    assert_not_found(&node).await;
    earlier_owner.write_rows(create_upsert(0..2)).await.unwrap();
    assert_eq!(node.write_rows(create_delete(0..1)).await.unwrap().row_counts.deleted, 1);

    node.delete_namespace().await.unwrap();
    earlier_owner.write_rows(create_upsert(0..2)).await.unwrap();
    node.delete_namespace().await.unwrap();
    assert_not_found(&node.fail_over().await).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_removes_the_markers_of_every_incarnation() {
    let node = TestNode::start_owner().await;
    let restore_marker = |incarnation| {
        let key = keys::get_marker_key(node.name.as_str(), incarnation);
        node.store.objects.put_object(&key, Default::default());
    };
    for (incarnation, exists) in [("0", true), ("0", false), ("1", false), ("0", true)] {
        if exists {
            node.write_rows(create_upsert(0..1)).await.unwrap();
        }
        restore_marker(incarnation);
        assert_eq!(node.delete_namespace().await.is_ok(), exists);
        assert!(node.engine.list_namespaces("", None, 10).await.unwrap().names.is_empty());
    }
}
