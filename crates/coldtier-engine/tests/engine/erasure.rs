//! Deleted data leaves the store by its deadline, or at a purge.

use std::fs;
use std::sync::LazyLock;
use std::time::Duration;

use coldtier_engine::{CloneMode, Consistency, EngineConfig, EngineError, PurgeOutcome};
use coldtier_index::model::{AttributeChange, Value, WriteRequest};
use coldtier_index::plan::SegmentName;
use coldtier_storage::BackendError;
use coldtier_storage::backend::Operation;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout};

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

fn contains_secret(bytes: &[u8]) -> bool {
    static SECRET: LazyLock<Vec<u8>> = LazyLock::new(create_secret);
    let expected = &SECRET[100_000..][..16];
    bytes.windows(16).any(|window| window == expected)
}

fn is_secret_stored(node: &TestNode) -> bool {
    let store = &node.store.objects;
    let mut objects = store.list_keys().into_iter().filter_map(|key| store.get_object(&key));
    objects.any(|bytes| contains_secret(&bytes))
}

/// Returns the outcome without its version.
async fn purge_namespace(node: &TestNode) -> Result<PurgeOutcome, EngineError> {
    let outcome = node.engine.purge_namespace(&node.name).await?;
    Ok(PurgeOutcome { snapshot_version: 0, ..outcome })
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
    let expected = PurgeOutcome {
        retained_object_count: 1,
        retaining_branches: [branch.name.clone()].into(),
        snapshot_version: 0,
    };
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
    let config = EngineConfig {
        erasure_deadline: Duration::from_hours(64),
        restore_point_retention: Duration::from_hours(4),
        ..create_config()
    };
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
    request.apply_update(update.unwrap()).await.unwrap();
    owner.revoke_lease();
    sleep(Duration::from_hours(16 * 24)).await;

    let owner = replica.activate().await;
    owner.write_rows(create_delete(1..2)).await.unwrap();
    owner.engine.sweep_slot(owner.name.compute_slot()).await.unwrap();
    sleep_seconds(200).await;
    assert!(!is_secret_stored(&owner));
}

fn refuse_uploads_until(node: &TestNode, recovers_at: Instant) {
    node.store.set_handler(move |objects, request| {
        let is_upload = matches!(request.operation, Operation::Put { .. })
            && SegmentName::parse(request.key.rsplit('/').next().unwrap()).is_some();
        if is_upload && Instant::now() < recovers_at {
            return Err(BackendError::NotSent("connection refused".into()));
        }
        objects.apply_request(request)
    });
}

/// Returns a namespace whose merge has read the secret, and uploads it in 2 s.
async fn start_with_slow_merge() -> TestNode {
    let node = start_with_secret().await;
    node.write_rows(create_delete(1000..3000)).await.unwrap();
    refuse_uploads_until(&node, Instant::now() + Duration::from_secs(2));
    assert_eq!(node.engine.get_metrics().compaction_backlog, 1);
    node
}

#[tokio::test(start_paused = true)]
async fn merge_of_a_deleted_namespace_stores_nothing_after_its_purge() {
    for is_moved in [false, true] {
        let first = start_with_slow_merge().await;
        let owner = if is_moved { first.fail_over().await } else { first.clone() };
        owner.delete_namespace().await.unwrap();
        purge_namespace(&owner).await.unwrap();
        first.engine.erase_cached_objects(&first.name, &[]).await.unwrap();
        assert_eq!(first.engine.get_metrics().compaction_backlog, 0);
        for _ in 0..500 {
            assert!(!is_secret_stored(&owner));
            sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_branch_does_not_receive_the_deleted_rows_of_the_tail() {
    let source = TestNode::start_owner().await;
    let mut request = create_upsert(0..60);
    let secret = Value::Bytes(create_secret()[100_000..][..16].to_vec());
    request.upserts[0].attributes.push(("secret".into(), secret));
    source.write_rows(request).await.unwrap();
    source.write_rows(create_delete(0..1)).await.unwrap();
    assert!(is_secret_stored(&source));
    let branch = source.select_namespace("fork");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    assert_eq!(purge_namespace(&source).await.unwrap().retained_object_count, 0);
    assert!(!is_secret_stored(&source));
    branch.assert_ids(1..60).await;
}

/// Returns an owner of [`start_with_secret`] whose sweep takes an hour.
async fn start_with_deadline_of_16_hours() -> TestNode {
    let config = EngineConfig {
        erasure_deadline: Duration::from_hours(16),
        restore_point_retention: Duration::from_hours(1),
        ..create_config()
    };
    let node = start_with_secret().await;
    node.revoke_lease();
    node.start_peer(config).activate().await
}

#[tokio::test(start_paused = true)]
async fn pin_in_use_ends_in_time_for_the_deadline_of_its_deleted_rows() {
    for pin_delay_hours in [0, 7] {
        let node = start_with_deadline_of_16_hours().await;
        node.write_rows(create_delete(0..1)).await.unwrap();
        sleep(Duration::from_hours(pin_delay_hours)).await;
        let version = node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version;
        let pinned = Consistency { pinned_version: Some(version), ..Consistency::default() };
        node.write_rows(create_upsert(3000..3001)).await.unwrap();
        // The disk cache needs the last quarter of the deadline.
        for minute in (pin_delay_hours * 60..11 * 60).step_by(9) {
            let result = node.query_rows(create_query(create_id_ranking(), None, &[]), pinned);
            assert!(result.await.is_ok() || minute > 9 * 60, "minute {minute}");
            sleep_seconds(9 * 60).await;
        }
        assert!(!is_secret_stored(&node));
    }
}

#[tokio::test(start_paused = true)]
async fn downtime_at_every_turn_of_a_slot_does_not_extend_the_deadline() {
    let config = EngineConfig {
        erasure_deadline: Duration::from_hours(16),
        restore_point_retention: Duration::from_hours(1),
        ..create_config()
    };
    // The cluster runs for a third of every sweep interval.
    for offset_minutes in [0, 20, 40] {
        let mut node = start_with_secret().await;
        node.write_rows(create_delete(0..1)).await.unwrap();
        node.revoke_lease();
        sleep_seconds((8 * 60 + offset_minutes) * 60).await;
        for _ in 0..3 {
            node = node.start_peer(config.clone()).activate().await;
            sleep_seconds(20 * 60).await;
            node.revoke_lease();
            sleep_seconds(40 * 60).await;
        }
        assert!(!is_secret_stored(&node));
    }
}

#[tokio::test(start_paused = true)]
async fn node_erases_only_the_deleted_objects_of_a_purge_that_it_has_missed() {
    let (owner, directory) = (start_with_secret().await, tempfile::tempdir().unwrap());
    let is_secret_cached =
        || contains_secret(&fs::read(directory.path().join("blocks.data")).unwrap());
    let (absent, mut handled_keys) = (owner.start_peer_with_disk(directory.path()), [].into());
    let query = create_query(create_id_ranking(), None, &["secret"]);
    absent.query_rows(query, Consistency::default()).await.unwrap();
    for is_deleted in [false, true] {
        if is_deleted {
            owner.write_rows(create_delete(0..1)).await.unwrap();
        }
        purge_namespace(&owner).await.unwrap();
        owner.engine.record_purge(&owner.name).await.unwrap();
        assert!(is_secret_cached());
        assert!(absent.engine.erase_purged_objects(&mut handled_keys).await.unwrap());
        assert_eq!(is_secret_cached(), !is_deleted);
    }
    sleep(Duration::from_hours(16 * 24 + 1)).await;
    assert!(!owner.store.objects.list_keys().iter().any(|key| key.starts_with("store/")));
}

#[tokio::test(start_paused = true)]
async fn purge_states_the_version_of_its_rewrite() {
    let node = start_with_secret().await;
    let written_version = node.write_rows(create_delete(0..1)).await.unwrap().snapshot_version;
    let version = node.engine.purge_namespace(&node.name).await.unwrap().snapshot_version;
    assert_eq!(version, written_version + 1);
    assert_eq!(node.get_metadata().await.snapshot_version, version);
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_an_object_that_a_related_namespace_has_just_replaced() {
    for is_source_purged in [true, false] {
        let source = start_with_secret().await;
        let branch = source.select_namespace("fork");
        branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
        for node in [&source, &branch] {
            node.write_rows(create_delete(0..3000)).await.unwrap();
        }
        let outcome = purge_namespace(if is_source_purged { &source } else { &branch }).await;
        assert_eq!(outcome.unwrap(), PurgeOutcome::default());
        assert!(!is_secret_stored(&source));
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_segment_fails_a_purge_at_once_with_its_key() {
    let node = start_with_secret().await;
    node.write_rows(create_delete(0..1)).await.unwrap();
    let [key] = node.store.list_segment_keys().try_into().unwrap();
    let length = node.store.objects.get_object(&key).unwrap().len();
    node.store.objects.put_object(&key, vec![0; length].into());
    let node = node.fail_over().await;
    let result = timeout(Duration::from_secs(10), purge_namespace(&node)).await.unwrap();
    assert!(result.unwrap_err().to_string().contains(&key));
}

#[tokio::test(start_paused = true)]
async fn rewrite_that_does_not_end_continues_without_delaying_the_sweep() {
    let node = start_with_deadline_of_16_hours().await;
    node.write_rows(create_delete(0..1)).await.unwrap();
    node.revoke_lease();
    sleep(Duration::from_hours(9)).await;
    let node = node.activate().await;
    let recovers_at = Instant::now() + Duration::from_secs(25);
    refuse_uploads_until(&node, recovers_at);
    node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
    assert!(Instant::now() < recovers_at);
    sleep_seconds(300).await;
    assert!(!is_secret_stored(&node));
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_restored_namespace_reports_only_its_replaced_objects() {
    let source = start_with_secret().await;
    let backup = source.select_namespace("backup");
    backup.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    source.delete_namespace().await.unwrap();
    source.clone_namespace(&backup, CloneMode::Branch).await.unwrap();
    assert_eq!(purge_namespace(&source).await.unwrap(), PurgeOutcome::default());
    let source = source.fail_over().await;
    source.assert_ids(0..3000).await;

    source.write_rows(create_delete(0..1)).await.unwrap();
    let outcome = purge_namespace(&source).await.unwrap();
    assert_eq!(outcome.retained_object_count, 1);
    assert_eq!(Vec::from_iter(outcome.retaining_branches), [backup.name]);
    source.select_namespace("backup").delete_namespace().await.unwrap();
    assert_eq!(purge_namespace(&source).await.unwrap(), PurgeOutcome::default());
    assert!(!is_secret_stored(&source));
    source.fail_over().await.assert_ids(1..3000).await;
}
