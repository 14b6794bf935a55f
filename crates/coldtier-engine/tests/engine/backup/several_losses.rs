//! A restore or an overwrite decides one loss at most. `loss_sequences` has the generated cases.

use super::*;

/// Returns a fixture with the rows 0 and 7,000, whose lost commits with 3,000 rows are imported.
async fn start_with_imported_loss() -> Fixture {
    let mut fixture = Fixture::start_with_restore_points().await;
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.roll_back_head(&node, node.write_rows(create_upsert(1..3000))).await;
    fixture.node.write_rows(create_upsert(7000..7001)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture
}

/// Returns the version and the row count of each restore point that a purge keeps.
async fn purge_namespace(node: &TestNode) -> Vec<(u64, u64)> {
    node.engine.purge_namespace(&node.name).await.unwrap();
    let points = node.engine.list_restore_points(&node.name).await.unwrap().restore_points;
    points.iter().map(|point| (point.snapshot_version, point.row_count)).collect()
}

async fn restore_version(node: &TestNode, version: u64) {
    let selector = Some(SnapshotSelector::Version(version));
    let request = BackupRestoreRequest { selector, ..create_restore_request(node) };
    node.engine.restore_from_backup(&request, &node.name, node.create_options()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restore_of_a_version_decides_only_the_loss_with_that_version() {
    for is_imported in [true, false] {
        let mut fixture = start_with_imported_loss().await;
        let node = fixture.node.clone();
        let [(first_version, 3000)] = purge_namespace(&node).await[..] else { panic!() };
        fixture.roll_back_head(&node, node.write_rows(create_upsert(7001..7002))).await;
        let node = &fixture.node;
        if is_imported {
            node.write_rows(create_upsert(7002..7004)).await.unwrap();
            fixture.wait_for_backup().await;
        }
        restore_version(node, first_version).await;
        node.assert_ids(0..3000).await;
        assert!(matches!(purge_namespace(node).await[..], [(_, 3)]), "{is_imported}");
        assert_eq!(fixture.verify_store(false, false).await, []);
        fixture.restore_from_backup(node, node).await.unwrap();
        node.assert_ids([0, 7000, 7001]).await;
        assert_eq!(purge_namespace(node).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn decision_on_a_rollback_that_the_owner_has_noticed_keeps_the_earlier_loss() {
    for is_restored in [true, false] {
        let fixture = start_with_imported_loss().await;
        let (node, key) = (&fixture.node, keys::get_head_key("repository"));
        let earlier_head = node.store.objects.get_object(&key);
        node.write_rows(create_upsert(7001..7002)).await.unwrap();
        fixture.wait_for_backup().await;
        replace_object(&node.store, &key, earlier_head);
        match is_restored {
            true => fixture.restore_from_backup(node, node).await.unwrap(),
            false => node.engine.overwrite_backup(&node.name, node.create_options()).await.unwrap(),
        };
        node.assert_ids([0, 7000].into_iter().chain(is_restored.then_some(7001))).await;
        assert!(matches!(purge_namespace(node).await[..], [(_, 3000)]), "{is_restored}");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_gives_the_latest_loss_before_the_backup_has_its_import() {
    let mut fixture = start_with_imported_loss().await;
    let node = fixture.node.clone();
    fixture.roll_back_head(&node, node.write_rows(create_upsert(7001..7002))).await;
    let node = &fixture.node;
    fixture.refuse_head(node);
    node.write_rows(create_upsert(7002..7003)).await.unwrap();
    sleep_seconds(30).await;
    fixture.restore_from_backup(node, node).await.unwrap();
    node.assert_ids([0, 7000, 7001]).await;
    fixture.restore_from_backup(node, node).await.unwrap();
    node.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_segment_gives_the_latest_rows_beside_an_undecided_loss() {
    let mut fixture = start_with_imported_loss().await;
    let earlier_keys = list_objects(&fixture.node.store);
    fixture.node.write_rows(create_upsert(7001..9000)).await.unwrap();
    fixture.wait_for_backup().await;
    let mut keys = list_objects(&fixture.node.store);
    keys.retain(|key| !earlier_keys.contains(key) && !key.contains("checkpoints-"));
    keys.iter().for_each(|key| flip_bit(&fixture.node.store, key));
    fixture.fail_over().await;
    let damages = fixture.verify_store(false, false).await;
    assert!(damages.iter().any(|(_, kind, _)| *kind == DamageKind::Corrupt), "{damages:?}");

    let (node, condition) = (&fixture.node, RestoreCondition::Damaged(keys));
    let request = BackupRestoreRequest { condition, ..create_restore_request(node) };
    node.engine.restore_from_backup(&request, &node.name, node.create_options()).await.unwrap();
    node.assert_ids([0].into_iter().chain(7000..9000)).await;
    assert!(matches!(purge_namespace(node).await[..], [(_, 3000)]));
}

#[tokio::test(start_paused = true)]
async fn another_cluster_restores_the_latest_rows_beside_an_undecided_loss() {
    let mut fixture = start_with_imported_loss().await;
    for key in fixture.node.store.objects.list_keys() {
        replace_object(&fixture.node.store, &key, None);
    }
    fixture.fail_over().await;
    sleep_seconds(30).await;
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.assert_ids([0, 7000]).await;
}

#[tokio::test(start_paused = true)]
async fn repair_does_not_repeat_a_lost_deletion_after_a_later_one() {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.roll_back_head(&node, node.delete_namespace()).await;
    fixture.node.write_rows(create_upsert(1..2)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.node.delete_namespace().await.unwrap();
    fixture.node.write_rows(create_upsert(2..3)).await.unwrap();
    fixture.wait_for_backup().await;
    assert_eq!(fixture.verify_store(false, false).await, []);
}

#[tokio::test(start_paused = true)]
async fn overwrite_of_a_tombstone_keeps_the_earlier_loss_that_only_the_copy_has() {
    let (mut fixture, key) = (Fixture::start().await, keys::get_head_key("repository"));
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.delete_namespace().await.unwrap();
    let tombstone = node.store.objects.get_object(&key);
    fixture.roll_back_head(&node, node.write_rows(create_upsert(0..3000))).await;
    assert!(matches!(purge_namespace(&fixture.node).await[..], [(_, 3000)]));
    fixture.wait_for_backup().await;
    replace_object(&node.store, &key, tombstone);
    fixture.fail_over().await;
    let node = &fixture.node;
    node.engine.overwrite_backup(&node.name, node.create_options()).await.unwrap();
    assert!(matches!(purge_namespace(node).await[..], [(_, 3000)]));
}

#[tokio::test(start_paused = true)]
async fn repair_does_not_replace_a_namespace_that_was_recreated_after_a_loss() {
    for is_corrupt in [false, true] {
        let mut fixture = start_with_imported_loss().await;
        if is_corrupt {
            flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
            fixture.fail_over().await;
        }
        let node = &fixture.node;
        node.delete_namespace().await.unwrap();
        node.write_rows(create_upsert(9000..9001)).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(fixture.verify_store(false, false).await, []);
        let condition = RestoreCondition::Damaged(Vec::new());
        let request = BackupRestoreRequest { condition, ..create_restore_request(node) };
        let result =
            node.engine.restore_from_backup(&request, &node.name, node.create_options()).await;
        assert!(matches!(result, Err(EngineError::NotDamaged(_))), "{result:?}");
    }
}
