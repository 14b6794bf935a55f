//! A purge erases lost commits only if a client has deleted their namespace after the loss.

use super::*;

const VERSIONS: [FormatVersion; 2] = [FormatVersion::V4, FormatVersion::V5];

/// Returns a fixture whose backup has the rows 0 to 2,999, and whose store an earlier tombstone of
/// `tombstone_seconds`.
async fn start_after_rollback_to_deletion(
    version: FormatVersion,
    tombstone_seconds: u64,
) -> Fixture {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.clone();
    node.set_write_version(version);
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.delete_namespace().await.unwrap();
    sleep_seconds(tombstone_seconds).await;
    let lost_writes = async {
        sleep_seconds(20).await;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        // The copy has a later deletion than the tombstone.
        node.delete_namespace().await.unwrap();
        node.write_rows(create_upsert(0..3000)).await.unwrap();
    };
    fixture.roll_back_head(&node, lost_writes).await;
    fixture.node.set_write_version(version);
    fixture
}

/// A tombstone of 0 s still has the receipt of its deletion, which a new owner keeps for 10 s.
async fn assert_lost_commits_outlast_purge(version: FormatVersion, delay_seconds: u64) {
    for tombstone_seconds in [0, 400] {
        let fixture = start_after_rollback_to_deletion(version, tombstone_seconds).await;
        let node = &fixture.node;
        sleep_seconds(delay_seconds).await;
        let idempotency = Some(Idempotency::new(b"key", b""));
        drop(node.engine.purge_for_client(&node.name, None, idempotency).await);
        sweep_and_collect(&[node]).await;
        fixture.assert_copy_ids(0..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_takes_no_rolled_back_tombstone_for_a_new_deletion() {
    assert_lost_commits_outlast_purge(FormatVersion::V5, 30).await;
}

#[tokio::test(start_paused = true)]
async fn purge_takes_no_rolled_back_tombstone_for_a_new_deletion_right_after_a_failover() {
    assert_lost_commits_outlast_purge(FormatVersion::V5, 0).await;
}

#[tokio::test(start_paused = true)]
async fn purge_takes_no_rolled_back_tombstone_for_a_new_deletion_in_format_version_4() {
    for delay_seconds in [0, 30] {
        assert_lost_commits_outlast_purge(FormatVersion::V4, delay_seconds).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_deletion_lets_a_purge_erase_lost_commits_after_any_delay() {
    for (version, delay_seconds) in VERSIONS.into_iter().flat_map(|v| [(v, 0), (v, 1000)]) {
        let mut fixture = start_after_rollback_to_deletion(version, 0).await;
        sleep_seconds(30).await;
        fixture.node.delete_namespace().await.unwrap();
        sleep_seconds(delay_seconds).await;
        fixture.fail_over().await;
        let node = &fixture.node;
        node.set_write_version(version);
        assert_eq!(node.engine.purge_namespace(&node.name).await.unwrap().retained_object_count, 0);
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new(), "version {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_of_a_corrupt_head_lets_a_purge_erase_its_copy() {
    for version in VERSIONS {
        let mut fixture = Fixture::start().await;
        fixture.node.set_write_version(version);
        fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
        fixture.wait_for_backup().await;
        flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
        fixture.fail_over().await;
        let node = &fixture.node;
        node.set_write_version(version);
        node.delete_namespace().await.unwrap();
        sleep_seconds(1000).await;
        assert_eq!(node.engine.purge_namespace(&node.name).await.unwrap().retained_object_count, 0);
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new(), "version {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_copy_into_a_rolled_back_tombstone_is_no_deletion() {
    let fixture = start_after_rollback_to_deletion(FormatVersion::V5, 0).await;
    let (node, source) = (&fixture.node, fixture.node.select_namespace("source"));
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
    *node.store.copy_duration.lock() = Duration::from_hours(1);
    let options = node.create_options();
    node.engine.start_copy(source.name.clone(), &node.name, None, options).await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
    fixture.assert_copy_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn tombstone_from_before_the_repair_of_a_corrupt_head_is_no_new_deletion() {
    let (mut fixture, key) = (Fixture::start().await, keys::get_head_key("repository"));
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.node.delete_namespace().await.unwrap();
    let tombstone = fixture.node.store.objects.get_object(&key);
    fixture.fail_over().await;
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    flip_bit(&fixture.node.store, &key);
    fixture.fail_over().await;
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    replace_object(&fixture.node.store, &key, tombstone);
    fixture.fail_over().await;
    drop(fixture.node.engine.purge_namespace(&fixture.node.name).await);
    fixture.assert_copy_ids(0..3000).await;
}
