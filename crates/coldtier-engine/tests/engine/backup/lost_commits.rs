//! The backup of a namespace continues after the store has lost commits, and keeps those.

use super::*;

async fn find_lost_version(node: &TestNode) -> Option<u64> {
    let points = node.engine.list_restore_points(&node.name).await.ok()?.restore_points;
    let point = points.iter().find(|point| point.reason.get_label() == "lost_commits");
    point.map(|point| point.snapshot_version)
}

#[tokio::test(start_paused = true)]
async fn backup_has_the_later_writes_and_the_lost_commits_after_a_rollback() {
    let mut fixture = start_after_rollback().await;
    // The versions of the two histories collide.
    for id in 7000..7006 {
        fixture.node.write_rows(create_upsert(id..id + 1)).await.unwrap();
    }
    fixture.wait_for_backup().await;
    sleep_seconds(100).await;
    fixture.fail_over().await;
    fixture.node.write_rows(create_delete(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    assert!(fixture.get_status().failures[0].1.contains("has lost commits"));
    let expected = [("repository".into(), DamageKind::Outdated, false)];
    assert_eq!(fixture.verify_store(false, false).await, expected);
    fixture.assert_copy_ids(0..3000).await;

    let promoted = fixture.promote_backup().await;
    promoted.assert_ids(7000..7006).await;
    let selector = SnapshotSelector::Version(find_lost_version(&promoted).await.unwrap());
    let options = promoted.create_options();
    promoted.engine.restore_namespace(&promoted.name, selector, options).await.unwrap();
    promoted.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn restore_and_overwrite_end_the_report_of_imported_commits() {
    for is_restored in [true, false] {
        let fixture = start_after_rollback().await;
        let node = &fixture.node;
        node.write_rows(create_upsert(1..2)).await.unwrap();
        fixture.wait_for_backup().await;
        match is_restored {
            true => fixture.restore_from_backup(node, node).await.unwrap(),
            false => node.engine.overwrite_backup(&node.name, node.create_options()).await.unwrap(),
        };
        sleep_seconds(30).await;
        assert_eq!((fixture.get_status().failures, find_lost_version(node).await), (vec![], None));
        assert_eq!(fixture.verify_store(false, false).await, []);
        let row_count = if is_restored { 3000 } else { 2 };
        node.assert_ids(0..row_count).await;
        fixture.assert_copy_ids(0..row_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_continues_after_more_reloads_than_a_head_records() {
    for (has_backup, reload_count) in [(true, 1100), (false, 20)] {
        let mut fixture = Fixture::start().await;
        fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
        fixture.wait_for_backup().await;
        *fixture.backup.is_unreachable.lock() = true;
        let mut config = fixture.config.clone();
        config.backup_store.take_if(|_| !has_backup);
        for id in 1..reload_count {
            fixture.node.revoke_lease();
            fixture.node = fixture.node.start_peer(config.clone()).activate().await;
            fixture.node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        }
        *fixture.backup.is_unreachable.lock() = false;
        fixture.fail_over().await;
        fixture.wait_for_backup().await;
        assert_eq!(fixture.get_status().failures, []);
        fixture.assert_copy_ids(0..reload_count).await;
        assert!(find_lost_version(&fixture.node).await.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn lost_commits_outlast_other_restore_points_but_not_the_erasure_deadline() {
    let mut fixture = start_after_rollback().await;
    fixture.config.erasure_deadline = Duration::from_secs(4000);
    fixture.fail_over().await;
    let node = &fixture.node;
    node.write_rows(create_delete(0..1)).await.unwrap();
    sleep_seconds(2000).await;
    assert!(find_lost_version(node).await.is_some());
    for _ in 0..4 {
        sweep_and_collect(&[node]).await;
    }
    for store in [&node.store, &fixture.backup] {
        assert_eq!(list_objects(store), Vec::<String>::new());
    }
    assert_eq!(fixture.get_status().failures, []);
}

#[tokio::test(start_paused = true)]
async fn purge_reports_lost_commits_as_retained_until_their_namespace_is_deleted() {
    for earlier_state in ["live", "deleted", "absent"] {
        let mut fixture = Fixture::start().await;
        let node = fixture.node.clone();
        if earlier_state != "absent" {
            node.write_rows(create_upsert(0..1)).await.unwrap();
        }
        if earlier_state == "deleted" {
            node.delete_namespace().await.unwrap();
        }
        fixture.roll_back_head(&node, node.write_rows(create_upsert(0..3000))).await;
        if earlier_state == "absent" {
            list_own_keys(&node.store)
                .iter()
                .for_each(|key| replace_object(&node.store, key, None));
        }
        drop(node);
        let node = &fixture.node;
        let outcome = node.engine.purge_namespace(&node.name).await.unwrap();
        assert!(outcome.retained_object_count > 0, "{earlier_state}");
        assert_eq!(outcome.retaining_branches, [node.name.clone()].into());
        fixture.assert_copy_ids(0..3000).await;
        let restored = node.select_namespace("restored");
        restored.delete_namespace().await.unwrap();
        node.engine.purge_namespace(&restored.name).await.unwrap();

        node.delete_namespace().await.unwrap();
        assert_eq!(node.engine.purge_namespace(&node.name).await.unwrap().retained_object_count, 0);
        for store in [&node.store, &fixture.backup] {
            assert_eq!(list_objects(store), Vec::<String>::new(), "{earlier_state}");
        }
        assert!(matches!(node.delete_namespace().await, Err(EngineError::NamespaceNotFound(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_and_purge_erase_the_copy_of_a_namespace_that_the_store_has_lost() {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    let store = fixture.node.store.clone();
    list_own_keys(&store).iter().for_each(|key| replace_object(&store, key, None));
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    fixture.node.delete_namespace().await.unwrap();
    fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    assert_eq!(list_objects(&fixture.backup), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn restore_repeats_a_lost_deletion_after_later_writes() {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.clone();
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.roll_back_head(&node, node.delete_namespace()).await;
    let node = &fixture.node;
    node.write_rows(create_upsert(10..11)).await.unwrap();
    fixture.wait_for_backup().await;
    assert!(fixture.get_status().failures[0].1.contains("keeps its deletion"));
    fixture.restore_from_backup(node, node).await.unwrap();
    let result = node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn purge_keeps_the_commits_of_both_of_two_losses() {
    let mut fixture = start_after_rollback().await;
    let node = fixture.node.clone();
    node.write_rows(create_upsert(7000..7001)).await.unwrap();
    fixture.wait_for_backup().await;
    let first_version = find_lost_version(&node).await.unwrap();
    fixture.roll_back_head(&node, node.write_rows(create_upsert(7001..7002))).await;
    let node = &fixture.node;
    node.engine.purge_namespace(&node.name).await.unwrap();
    let ids = node.query_earlier_ids(SnapshotSelector::Version(first_version)).await;
    assert_eq!(ids.expect("the first loss is erased"), Vec::from_iter(0..3000));
}

#[tokio::test(start_paused = true)]
async fn purge_keeps_the_first_of_two_losses_until_it_has_its_own_decision() {
    for second_loss in ["deletion", "restored", "overwritten"] {
        let mut fixture = start_after_rollback().await;
        let node = fixture.node.clone();
        node.write_rows(create_upsert(7000..7001)).await.unwrap();
        fixture.wait_for_backup().await;
        let first_version = find_lost_version(&node).await.unwrap();
        let lost_writes = async {
            node.write_rows(create_upsert(7001..7002)).await.unwrap();
            if second_loss == "deletion" {
                node.delete_namespace().await.unwrap();
            }
        };
        fixture.roll_back_head(&node, lost_writes).await;
        let node = &fixture.node;
        node.write_rows(create_upsert(7002..7003)).await.unwrap();
        fixture.wait_for_backup().await;
        if second_loss == "restored" {
            fixture.restore_from_backup(node, node).await.unwrap();
        } else if second_loss == "overwritten" {
            node.engine.overwrite_backup(&node.name, node.create_options()).await.unwrap();
        }
        let outcome = node.engine.purge_namespace(&node.name).await.unwrap();
        assert!(outcome.retained_object_count > 0, "{second_loss}");
        let ids = node.query_earlier_ids(SnapshotSelector::Version(first_version)).await;
        assert_eq!(ids.expect(second_loss), Vec::from_iter(0..3000));

        node.delete_namespace().await.unwrap();
        assert_eq!(node.engine.purge_namespace(&node.name).await.unwrap().retained_object_count, 0);
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new(), "{second_loss}");
    }
}
