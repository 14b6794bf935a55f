//! The backup has the restore points that a head keeps in pages.

use std::collections::BTreeSet;

use super::*;

#[tokio::test(start_paused = true)]
async fn backup_has_the_restore_points_that_moved_to_pages_during_its_outage() {
    let fixture = Fixture::start_with_restore_points().await;
    *fixture.backup.is_unreachable.lock() = true;
    let snapshots = fixture.node.replace_rows(0..300).await;
    *fixture.backup.is_unreachable.lock() = false;
    fixture.wait_for_backup().await;
    assert_eq!(list_objects(&fixture.backup), list_objects(&fixture.node.store));
    sweep_and_collect(&[&fixture.node]).await;
    let mut keys = list_objects(&fixture.node.store);
    keys.retain(|key| !key.contains("checkpoints-"));
    keys.iter().for_each(|key| flip_bit(&fixture.node.store, key));
    assert_eq!(fixture.verify_store(false, true).await.len(), 300);
    fixture.node.assert_snapshots(&snapshots, 7).await;
    let reader = TestNode::start(fixture.backup, fixture.node.runtime, create_config(), None);
    reader.assert_snapshots(&snapshots, 7).await;
}

#[tokio::test(start_paused = true)]
async fn purge_erases_the_objects_of_pages_from_the_backup() {
    let fixture = Fixture::start_with_restore_points().await;
    fixture.node.replace_rows(0..150).await;
    fixture.wait_for_backup().await;
    fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    assert_eq!(list_objects(&fixture.backup).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn import_of_lost_commits_has_the_restore_points_of_their_pages() {
    let mut fixture = Fixture::start_with_restore_points().await;
    let node = fixture.node.clone();
    node.replace_rows(0..1).await;
    fixture.roll_back_head(&node, node.replace_rows(1..200)).await;
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    sweep_and_collect(&[&fixture.node]).await;
    fixture.node.restore_version(50).await.unwrap();
    fixture.node.assert_ids(9800..10_000).await;
}

#[tokio::test(start_paused = true)]
async fn point_that_moves_to_a_page_during_an_import_does_not_shadow_the_lost_commits() {
    let mut fixture = Fixture::start_with_restore_points().await;
    let node = fixture.node.clone();
    node.replace_rows(0..1).await;
    // Each of the copy's restore points extends the deadline of the import.
    let lost_writes = async {
        node.replace_rows(1..60).await;
        node.write_rows(create_upsert(50_000..50_001)).await.unwrap();
    };
    fixture.roll_back_head(&node, lost_writes).await;
    let reader =
        TestNode::start(fixture.backup.clone(), node.runtime.clone(), create_config(), None);
    let expected_ids = reader.query_ids(Consistency::default()).await.unwrap();
    let (node, restored) = (&fixture.node, fixture.node.select_namespace("restored"));
    let delay_import = async {
        loop {
            *fixture.backup.next_response_delay.lock() = Duration::from_millis(700);
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = node.replace_rows(100..290) => {}
        () = delay_import => {}
    }
    fixture.wait_for_backup().await;
    fixture.restore_from_backup(node, &restored).await.unwrap();
    restored.assert_ids(expected_ids).await;
    let points = node.engine.list_restore_points(&node.name).await.unwrap().restore_points;
    let versions = BTreeSet::from_iter(points.iter().map(|point| point.snapshot_version));
    assert_eq!(versions.len(), points.len());
}

#[tokio::test(start_paused = true)]
async fn pin_keeps_the_segment_of_an_expired_page() {
    for has_branch in [false, true] {
        let mut fixture = Fixture::start().await;
        fixture.config.restore_point_retention = Duration::from_secs(800);
        fixture.config.restore_point_interval = Some(Duration::from_hours(1));
        fixture.fail_over().await;
        let (node, branch) = (&fixture.node, fixture.node.select_namespace("branch"));
        node.replace_rows(0..1).await;
        let version = node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version;
        let pinned = Consistency { pinned_version: Some(version), ..Consistency::default() };
        if has_branch {
            branch.clone_namespace(node, CloneMode::Branch).await.unwrap();
        }
        node.replace_rows(1..200).await;
        for round in 0..7 {
            sweep_and_collect(&[node]).await;
            assert_eq!(node.query_ids(pinned).await.unwrap(), Vec::from_iter(0..200));
            if has_branch && round == 2 {
                branch.delete_namespace().await.unwrap();
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn time_selects_each_lost_snapshot_after_a_repair() {
    for (last_index, is_imported_first) in [(200, false), (8, true)] {
        let mut fixture = Fixture::start_with_restore_points().await;
        let node = fixture.node.clone();
        // Every selection by time reads the page with this deletion.
        node.write_rows(create_upsert(0..1)).await.unwrap();
        node.delete_namespace().await.unwrap();
        node.replace_rows(0..1).await;
        let mut snapshots = Default::default();
        let lost_writes = async { snapshots = node.replace_rows(1..last_index).await };
        fixture.roll_back_head(&node, lost_writes).await;
        let node = &fixture.node;
        let assert_selections = async || {
            for (ids, time) in snapshots.values().step_by(5) {
                let actual = node.query_earlier_ids(*time).await.unwrap();
                assert_eq!(actual, Vec::from_iter(ids.clone()), "{time:?}");
            }
        };
        if is_imported_first {
            sweep_and_collect(&[node]).await;
            assert_selections().await;
        }
        fixture.restore_from_backup(node, node).await.unwrap();
        assert_selections().await;
    }
}

#[tokio::test(start_paused = true)]
async fn overwrites_do_not_restart_an_import_of_lost_commits() {
    let mut fixture = Fixture::start_with_restore_points().await;
    let node = fixture.node.clone();
    node.replace_rows(0..1).await;
    fixture.roll_back_head(&node, node.replace_rows(1..120)).await;
    let node = &fixture.node;
    for index in 200..225 {
        node.replace_rows(index..index + 1).await;
        sleep_seconds(5).await;
    }
    assert!(fixture.get_status().lag < Duration::from_secs(20), "{:?}", fixture.get_status());
    fixture.assert_copy_ids(23_800..24_000).await;
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_lost_page_also_repairs_the_objects_of_its_points() {
    let fixture = Fixture::start_with_restore_points().await;
    let (node, snapshots) = (&fixture.node, fixture.node.replace_rows(0..150).await);
    fixture.wait_for_backup().await;
    list_objects(&node.store).iter().for_each(|key| replace_object(&node.store, key, None));
    fixture.verify_store(false, true).await;
    assert_eq!(fixture.verify_store(false, false).await, []);
    node.engine.drop_caches().await;
    node.assert_snapshots(&snapshots, 29).await;
}

#[tokio::test(start_paused = true)]
async fn restore_drops_no_page_or_record_whose_responses_are_damaged() {
    for magic in [b"CTRP", b"CTHD"] {
        let mut fixture = Fixture::start_with_restore_points().await;
        let snapshots = fixture.node.replace_rows(0..150).await;
        fixture.wait_for_backup().await;
        flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
        fixture.fail_over().await;
        let mut damage_count = 0;
        fixture.backup.set_handler(move |objects, request| {
            let is_record = request.key.contains("/checkpoints-");
            let mut response = objects.apply_request(request)?;
            if let Response::Object { bytes, .. } = &mut response
                && is_record
                && bytes.starts_with(magic)
                && damage_count < 2
            {
                damage_count += 1;
                *bytes = [&bytes[..4], &[!bytes[4]], &bytes[5..]].concat().into();
            }
            Ok(response)
        });
        let node = &fixture.node;
        if fixture.restore_from_backup(node, node).await.is_err() {
            fixture.restore_from_backup(node, node).await.unwrap();
        }
        node.assert_snapshots(&snapshots, 29).await;
    }
}

#[tokio::test(start_paused = true)]
async fn lost_page_stops_neither_the_backup_nor_the_purge_of_a_branch() {
    let fixture = Fixture::start_with_restore_points().await;
    let (node, branch) = (&fixture.node, fixture.node.select_namespace("branch"));
    node.replace_rows(0..1).await;
    branch.clone_namespace(node, CloneMode::Branch).await.unwrap();
    let snapshots = node.replace_rows(1..150).await;
    fixture.wait_for_backup().await;
    let is_page = |key: &String| node.store.objects.get_object(key).unwrap().starts_with(b"CTRP");
    replace_object(
        &node.store,
        &list_objects(&node.store).into_iter().find(is_page).unwrap(),
        None,
    );
    branch.delete_namespace().await.unwrap();
    node.engine.purge_namespace(&branch.name).await.unwrap();
    sweep_and_collect(&[node]).await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.verify_store(false, true).await;
    node.assert_snapshots(&snapshots, 29).await;
}

#[tokio::test(start_paused = true)]
async fn long_interval_does_not_let_a_page_extend_the_retention_of_its_points() {
    let mut fixture = Fixture::start().await;
    fixture.config.erasure_deadline = Duration::from_secs(16_000);
    fixture.config.restore_point_retention = Duration::from_secs(8000);
    fixture.config.restore_point_interval = Some(Duration::from_hours(24));
    fixture.fail_over().await;
    let node = &fixture.node;
    let snapshots = node.replace_rows(0..2).await;
    sleep_seconds(7500).await;
    node.replace_rows(2..150).await;
    sleep_seconds(2000).await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let selector = SnapshotSelector::Version(*snapshots.keys().next().unwrap());
    let result = node.query_earlier_ids(selector).await.map(|ids| ids.len());
    assert!(matches!(result, Err(EngineError::NoRestorePoint(_))), "{result:?}");
}
