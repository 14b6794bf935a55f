//! The backup has the restore points that a head keeps in pages.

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
