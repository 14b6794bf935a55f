//! A restore from the backup destroys no snapshot, and acts only on the state that it was meant for.

use super::*;

async fn restore_namespace(
    node: &TestNode,
    selector: Option<SnapshotSelector>,
    condition: RestoreCondition,
) -> Result<WriteOutcome> {
    let request = BackupRestoreRequest { source: node.name.clone(), selector, condition };
    node.engine.restore_from_backup(&request, &node.name, node.create_options()).await
}

async fn repair_namespace(node: &TestNode, keys: &[String]) -> Result<WriteOutcome> {
    restore_namespace(node, None, RestoreCondition::Damaged(keys.into())).await
}

async fn write_version(node: &TestNode, request: coldtier_index::model::WriteRequest) -> u64 {
    node.write_rows(request).await.unwrap().snapshot_version
}

/// Returns the ids in each restore point of `node`, by its version.
async fn read_restore_points(node: &TestNode) -> BTreeMap<u64, Vec<u64>> {
    let mut ids = BTreeMap::new();
    for point in node.engine.list_restore_points(&node.name).await.unwrap().restore_points {
        let version = point.snapshot_version;
        let branch = node.select_namespace(&format!("branch-{version}"));
        let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
        branch.clone_namespace(node, mode).await.unwrap();
        ids.insert(version, branch.query_ids(Consistency::default()).await.unwrap());
    }
    ids
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_every_snapshot_of_the_copy() {
    for (is_corrupt, later_write_count) in [(true, 0), (false, 0), (false, 1), (false, 2)] {
        let mut fixture = Fixture::start_with_restore_points().await;
        let (node, key) = (fixture.node.clone(), keys::get_head_key("repository"));
        node.write_rows(create_upsert(0..1000)).await.unwrap();
        let earlier_head = node.store.objects.get_object(&key);
        let first_version = write_version(&node, create_upsert(1000..2000)).await;
        node.write_rows(create_delete(0..1500)).await.unwrap();
        node.write_rows(create_upsert(2000..3000)).await.unwrap();
        fixture.wait_for_backup().await;
        let last_version = node.get_metadata().await.snapshot_version;
        replace_object(&node.store, &key, earlier_head);
        if is_corrupt {
            flip_bit(&node.store, &key);
        }
        fixture.fail_over().await;
        let node = &fixture.node;
        for id in 0..later_write_count {
            node.write_rows(create_delete(id..id + 1)).await.unwrap();
        }
        let selector = Some(SnapshotSelector::Version(first_version));
        restore_namespace(node, selector, RestoreCondition::Always).await.unwrap();
        fixture.wait_for_backup().await;
        sweep_and_collect(&[node]).await;
        node.assert_ids(0..2000).await;
        fixture.wait_for_backup().await;
        assert_eq!(fixture.verify_store(true, false).await, []);
        let points = read_restore_points(node).await;
        assert!(points[&last_version].iter().copied().eq(1500..3000));
        let own_ids = (!is_corrupt).then_some(later_write_count..1000);
        for ids in own_ids.into_iter().chain(std::iter::once(0..2000)) {
            assert!(points.values().any(|point| point.iter().copied().eq(ids.clone())), "{ids:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restore_recognizes_the_repeat_of_a_write_that_only_the_copy_had() {
    let mut fixture = Fixture::start().await;
    let write_once = async |node: &TestNode| {
        let idempotency = Some(Idempotency::new(b"key", b"body"));
        let options = WriteOptions { idempotency, ..node.create_options() };
        node.engine.write_rows(&node.name, create_upsert(1..2), options).await.unwrap()
    };
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.roll_back_head(&node, write_once(&node)).await;
    let node = &fixture.node;
    restore_namespace(node, None, RestoreCondition::Always).await.unwrap();
    node.write_rows(create_delete(1..2)).await.unwrap();
    write_once(node).await;
    node.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn repair_replaces_only_a_namespace_that_is_still_damaged() {
    for is_head in [true, false] {
        let mut fixture = Fixture::start().await;
        fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
        fixture.wait_for_backup().await;
        let store = fixture.node.store.clone();
        let key =
            if is_head { keys::get_head_key("repository") } else { list_objects(&store).remove(0) };
        let keys = [key];
        let result = repair_namespace(&fixture.node, &keys).await;
        assert!(matches!(result, Err(EngineError::NotDamaged(_))), "{result:?}");

        flip_bit(&store, &keys[0]);
        fixture.fail_over().await;
        let node = &fixture.node;
        repair_namespace(node, &keys).await.unwrap();
        node.write_rows(create_upsert(3000..3001)).await.unwrap();
        let result = repair_namespace(node, &keys).await;
        assert!(matches!(result, Err(EngineError::NotDamaged(_))), "{result:?}");
        node.assert_ids(0..3001).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repair_restores_a_deletion() {
    for is_corrupt in [false, true] {
        let mut fixture = Fixture::start_with_restore_points().await;
        let node = fixture.node.clone();
        node.write_rows(create_upsert(0..1000)).await.unwrap();
        let lost_writes = async {
            node.write_rows(create_upsert(1000..2000)).await.unwrap();
            node.delete_namespace().await.unwrap();
        };
        fixture.roll_back_head(&node, lost_writes).await;
        if is_corrupt {
            flip_bit(&node.store, &keys::get_head_key("repository"));
            fixture.fail_over().await;
        }
        let node = &fixture.node;
        repair_namespace(node, &[]).await.unwrap();
        let result = node.query_ids(Consistency::default()).await;
        assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
        assert_eq!(node.engine.list_namespaces("", None, 9).await.unwrap().names.len(), 0);
        fixture.wait_for_backup().await;
        assert!(read_restore_points(node).await.values().any(|ids| ids.len() == 2000));
    }
}

#[tokio::test(start_paused = true)]
async fn restore_into_a_namespace_with_rows_is_refused() {
    let fixture = Fixture::start().await;
    let (source, destination) = (&fixture.node, fixture.node.select_namespace("destination"));
    source.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    let request = BackupRestoreRequest {
        condition: RestoreCondition::Empty,
        ..create_restore_request(source)
    };
    let restore =
        || source.engine.restore_from_backup(&request, &destination.name, source.create_options());
    restore().await.unwrap();
    destination.write_rows(create_upsert(10..11)).await.unwrap();
    assert!(restore().await.unwrap_err().to_string().contains("already exists with 11 rows"));
    destination.assert_ids(0..11).await;
}

#[tokio::test(start_paused = true)]
async fn restore_stores_no_segment_above_the_write_version() {
    let fixture = Fixture::start().await;
    let (source, destination) = (&fixture.node, fixture.node.select_namespace("destination"));
    source.write_rows(create_upsert(0..1000)).await.unwrap();
    fixture.wait_for_backup().await;
    source.set_write_version(FormatVersion::V4);
    let error = fixture.restore_from_backup(source, &destination).await.unwrap_err();
    assert!(error.to_string().contains("requires format version 5"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn overwrite_accepts_a_rollback_that_the_owner_has_noticed() {
    let fixture = Fixture::start().await;
    let (node, key) = (&fixture.node, keys::get_head_key("repository"));
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let earlier_head = node.store.objects.get_object(&key);
    let lost_version = write_version(node, create_upsert(1..2)).await;
    fixture.wait_for_backup().await;
    replace_object(&node.store, &key, earlier_head);
    let outcome = node.engine.overwrite_backup(&node.name, node.create_options()).await.unwrap();
    assert!(outcome.snapshot_version > lost_version);
    node.assert_ids(0..1).await;
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn restore_on_a_node_with_the_lost_head_keeps_the_later_writes() {
    let fixture = Fixture::start_with_restore_points().await;
    let (node, key) = (&fixture.node, keys::get_head_key("repository"));
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let earlier_head = node.store.objects.get_object(&key);
    for id in 1..10 {
        node.write_rows(create_upsert(id..id + 1)).await.unwrap();
    }
    fixture.wait_for_backup().await;
    replace_object(&node.store, &key, earlier_head);
    node.fail_over().await.write_rows(create_upsert(100..101)).await.unwrap();
    let node = node.clone().activate().await;
    restore_namespace(&node, None, RestoreCondition::Always).await.unwrap();
    node.assert_ids(0..10).await;
    assert!(read_restore_points(&node).await.values().any(|ids| ids == &[0, 100]));
}

#[tokio::test(start_paused = true)]
async fn time_selects_its_snapshot_after_a_restore_over_a_corrupt_head() {
    let mut fixture = Fixture::start_with_restore_points().await;
    let version = write_version(&fixture.node, create_upsert(0..200)).await;
    fixture.node.write_rows(create_delete(0..150)).await.unwrap();
    let time = SnapshotSelector::Time(fixture.node.runtime.get_unix_time_ms());
    fixture.wait_for_backup().await;
    flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
    fixture.fail_over().await;
    let (node, selector) = (&fixture.node, Some(SnapshotSelector::Version(version)));
    restore_namespace(node, selector, RestoreCondition::Always).await.unwrap();
    node.engine.restore_namespace(&node.name, time, node.create_options()).await.unwrap();
    node.assert_ids(150..200).await;
}

#[tokio::test(start_paused = true)]
async fn time_after_a_repaired_deletion_selects_no_snapshot() {
    let mut fixture = Fixture::start_with_restore_points().await;
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..200)).await.unwrap();
    fixture.roll_back_head(&node, node.delete_namespace()).await;
    let time = SnapshotSelector::Time(node.runtime.get_unix_time_ms() - 1);
    let node = &fixture.node;
    repair_namespace(node, &[]).await.unwrap();
    let result = node.engine.restore_namespace(&node.name, time, node.create_options()).await;
    assert!(matches!(result, Err(EngineError::NoRestorePoint(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn repair_has_the_write_that_the_owner_copies_meanwhile() {
    let fixture = Fixture::start_with_restore_points().await;
    let node = &fixture.node;
    // The import of their restore points outlasts the backup's interval.
    for _ in 0..60 {
        node.write_rows(create_upsert(0..2)).await.unwrap();
        node.write_rows(create_delete(1..2)).await.unwrap();
    }
    fixture.wait_for_backup().await;
    node.write_rows(create_upsert(1..3)).await.unwrap();
    flip_bit(&node.store, &keys::get_head_key("repository"));
    repair_namespace(node, &[]).await.unwrap();
    node.assert_ids(0..3).await;
}
