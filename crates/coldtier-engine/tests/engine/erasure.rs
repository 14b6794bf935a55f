//! Deleted data leaves the store by its deadline, or at a purge.

use std::time::Duration;

use coldtier_engine::{CloneMode, EngineConfig, EngineError, PurgeOutcome};
use coldtier_index::model::{AttributeChange, Value, WriteRequest};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::harness::*;

/// Random bytes, which no compression changes.
fn create_secret() -> Vec<u8> {
    StdRng::seed_from_u64(1).random_iter().take(200_000).collect()
}

/// Returns a namespace of 3,000 rows in one object, whose row 0 has the secret.
async fn start_with_secret() -> TestNode {
    let (node, mut request) = (TestNode::start_owner().await, create_upsert(0..3000));
    request.upserts[0].attributes.push(("secret".into(), Value::Bytes(create_secret())));
    node.write_rows(request).await.unwrap();
    assert!(is_secret_stored(&node));
    node
}

fn is_secret_stored(node: &TestNode) -> bool {
    let (store, secret) = (&node.store.objects, create_secret());
    let mut objects = store.list_keys().into_iter().filter_map(|key| store.get_object(&key));
    objects.any(|bytes| bytes.windows(16).any(|window| *window == secret[100_000..][..16]))
}

async fn purge_namespace(node: &TestNode) -> Result<PurgeOutcome, EngineError> {
    node.engine.purge_namespace(&node.name).await
}

#[tokio::test(start_paused = true)]
async fn purge_erases_deleted_rows_replaced_rows_and_dropped_attributes() {
    let change = AttributeChange { drop: true, ..AttributeChange::default() };
    let schema_change =
        WriteRequest { schema: [("secret".into(), change)].into(), ..Default::default() };
    for (request, first_id) in
        [(create_delete(0..1), 1), (create_upsert(0..1), 0), (schema_change, 0)]
    {
        let node = start_with_secret().await;
        node.engine.pin_snapshot(&node.name).await.unwrap();
        node.write_rows(request).await.unwrap();
        assert_eq!(purge_namespace(&node).await.unwrap(), PurgeOutcome::default());
        assert!(!is_secret_stored(&node));
        node.fail_over().await.assert_ids(first_id..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_erases_a_row_that_a_running_merge_has_read() {
    let node = start_with_secret().await;
    node.write_rows(create_delete(1000..3000)).await.unwrap();
    // This delays the upload of the merge that the deletions have started.
    *node.store.next_response_delay.lock() = Duration::from_secs(1);
    sleep(Duration::from_millis(10)).await;
    node.write_rows(create_delete(0..1)).await.unwrap();
    assert_eq!(node.engine.get_metrics().compaction_backlog, 1);
    purge_namespace(&node).await.unwrap();
    assert!(!is_secret_stored(&node));
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_deleted_namespace_names_the_branches_that_retain_its_objects() {
    let source = start_with_secret().await;
    let branch = source.select_namespace("fork");
    assert!(matches!(purge_namespace(&branch).await, Err(EngineError::NamespaceNotFound(_))));
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    source.delete_namespace().await.unwrap();
    let expected =
        PurgeOutcome { retained_object_count: 1, retaining_branches: [branch.name.clone()].into() };
    assert_eq!(purge_namespace(&source).await.unwrap(), expected);

    branch.write_rows(create_delete(0..1)).await.unwrap();
    purge_namespace(&branch).await.unwrap();
    assert!(!is_secret_stored(&source));
    assert_eq!(purge_namespace(&source).await.unwrap(), PurgeOutcome::default());
    source.fail_over().await.select_namespace("fork").assert_ids(1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn deleted_row_leaves_copies_and_branches_by_its_deadline_despite_restarts() {
    // A step of the sweep takes 225 s, which is longer than any process runs.
    let config = EngineConfig { erasure_deadline: Duration::from_hours(64), ..create_config() };
    let mut node = start_with_secret().await;
    node.write_rows(create_delete(0..1)).await.unwrap();
    node.revoke_lease();
    sleep(Duration::from_hours(31)).await;
    node = node.start_peer(config.clone()).activate().await;
    for (name, mode) in [("copy", CloneMode::Copy), ("fork", CloneMode::Branch)] {
        node.select_namespace(name).clone_namespace(&node, mode).await.unwrap();
    }
    node.write_rows(create_delete(1..2)).await.unwrap();
    node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
    assert_eq!(node.get_metadata().await.segments[0].deleted_row_count, 2);

    for _ in 0..6 * 20 {
        sleep_seconds(180).await;
        node.revoke_lease();
        node = node.start_peer(config.clone()).activate().await;
    }
    // The last sweeps have replaced objects, whose collection the restarts have interrupted.
    sleep(Duration::from_hours(4)).await;
    assert!(!is_secret_stored(&node));
    for name in ["copy", "fork"] {
        node.select_namespace(name).assert_ids(1..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn head_update_keeps_the_deadline_of_a_segment_that_its_receiver_knows() {
    let owner = start_with_secret().await;
    let replica = owner.start_peer(create_config());
    replica.get_metadata().await;
    owner.write_rows(create_delete(0..1)).await.unwrap();
    let request = replica.engine.create_head_request(&owner.name);
    let update = owner.engine.export_current_head(&owner.name, &request.get_known_version()).await;
    request.apply_update(update.unwrap()).unwrap();
    owner.revoke_lease();
    sleep(Duration::from_hours(16 * 24)).await;

    let owner = replica.activate().await;
    owner.write_rows(create_delete(1..2)).await.unwrap();
    owner.engine.sweep_slot(owner.name.compute_slot()).await.unwrap();
    sleep_seconds(200).await;
    assert!(!is_secret_stored(&owner));
}
