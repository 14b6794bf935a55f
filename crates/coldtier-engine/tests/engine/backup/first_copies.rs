//! Losses and deletions that precede a copy, or that a copy has not yet followed.

use super::*;

#[tokio::test(start_paused = true)]
async fn backup_continues_after_the_loss_of_a_segment_that_no_cache_has() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    replace_object(&node.store, &list_objects(&node.store)[0], None);
    node.engine.drop_caches().await;
    fixture.wait_for_backup().await;
}

/// Rolls a namespace back to a tombstone of `tombstone_seconds`, and purges it. The copy has no later
/// deletion than the tombstone.
async fn assert_lost_commits_outlast_purge(version: FormatVersion, tombstone_seconds: u64) {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.clone();
    node.set_write_version(version);
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.delete_namespace().await.unwrap();
    sleep_seconds(tombstone_seconds).await;
    let lost_writes = async {
        sleep_seconds(20).await;
        node.write_rows(create_upsert(0..10)).await.unwrap();
    };
    fixture.roll_back_head(&node, lost_writes).await;
    let node = &fixture.node;
    node.set_write_version(version);
    sleep_seconds(30).await;
    let idempotency = Some(Idempotency::new(b"key", b""));
    drop(node.engine.purge_for_client(&node.name, None, idempotency).await);
    let restored = node.select_namespace("restored");
    fixture.restore_from_backup(node, &restored).await.expect("the lost commits are erased");
    restored.assert_ids(0..10).await;
}

/// The tombstone still has the receipt of its deletion, which the copy has dropped.
#[tokio::test(start_paused = true)]
async fn purge_takes_no_rolled_back_tombstone_of_the_last_deletion_for_a_new_one() {
    assert_lost_commits_outlast_purge(FormatVersion::V5, 0).await;
}

#[tokio::test(start_paused = true)]
async fn purge_takes_no_rolled_back_tombstone_of_the_last_deletion_for_a_new_one_in_format_version_4()
 {
    assert_lost_commits_outlast_purge(FormatVersion::V4, 400).await;
}

#[tokio::test(start_paused = true)]
async fn checkpoint_of_a_deleted_branch_lasts_until_the_backup_has_the_deletion() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        let fixture = Fixture::start().await;
        let (source, branch) = (&fixture.node, fixture.node.select_namespace("branch"));
        source.set_write_version(version);
        source.write_rows(create_upsert(0..3000)).await.unwrap();
        branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
        fixture.wait_for_backup().await;
        let count_copied_checkpoints = || {
            let head = fixture.backup.objects.get_object(&keys::get_head_key("repository"));
            HeadSummary::decode(&source.name, &head.unwrap()).unwrap().inline_checkpoints.len()
        };

        fixture.refuse_head(&branch);
        branch.delete_namespace().await.unwrap();
        source.write_rows(create_upsert(0..3000)).await.unwrap();
        sweep_and_collect(&[source, &branch]).await;
        assert_eq!(count_copied_checkpoints(), 1, "the copy of the branch has no checkpoint");

        fixture.backup.set_handler(|objects, request| objects.apply_request(request));
        fixture.wait_for_backup().await;
        sweep_and_collect(&[source, &branch]).await;
        assert_eq!(count_copied_checkpoints(), 0, "format version {version}");
    }
}
