//! Expected failures for the section on recovery in `docs/known-issues.md`.

use futures::stream::{self, StreamExt};

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup is behind")]
async fn backup_continues_after_lost_commits_in_format_version_4() {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.clone();
    node.set_write_version(FormatVersion::V4);
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.roll_back_head(&node, node.write_rows(create_upsert(1..2))).await;
    fixture.node.set_write_version(FormatVersion::V4);
    fixture.node.write_rows(create_upsert(2..3)).await.unwrap();
    fixture.wait_for_backup().await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy writes the backup")]
async fn disk_level_copy_at_the_location_of_its_store_only_reads_the_backup() {
    let original = Fixture::start().await;
    let copy = original.start_on_copy(original.config.store_location.clone(), true).await;
    assert!(copy.get_status().error.is_some(), "the copy writes the backup");
}

/// Release 0.4.0 has no audit, so it needs the checkpoint.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the source lacks the checkpoint")]
async fn promotion_in_format_version_4_converts_more_than_1000_links() {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    source.set_write_version(FormatVersion::V4);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.refuse_head(source);
    let create_branch = async |index| {
        let branch = source.select_namespace(&format!("branch-{index}"));
        branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
    };
    stream::iter(0..1100).for_each_concurrent(50, create_branch).await;
    sleep_seconds(100).await;
    *source.store.is_unreachable.lock() = true;
    sleep_seconds(20).await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    promote_backup(fixture.get_buckets(), false, &source.runtime).await.unwrap();
    let head = fixture.backup.objects.get_object(&keys::get_head_key("repository")).unwrap();
    let checkpoints = HeadSummary::decode(&source.name, &head).unwrap().inline_checkpoints;
    assert!(checkpoints.len() >= 1000);
    assert_eq!(checkpoints.len(), 1100, "the source lacks the checkpoint of a branch");
}
