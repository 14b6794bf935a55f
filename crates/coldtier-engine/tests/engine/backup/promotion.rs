//! A promotion takes 20 s, whatever the backup has.

use super::*;

#[tokio::test(start_paused = true)]
async fn promotion_is_resumable_and_reads_few_records_of_a_million_branches() {
    let fixture = Fixture::start().await;
    let (source, runtime) = (&fixture.node, &fixture.node.runtime);
    source.set_write_version(FormatVersion::V4);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    source.select_namespace("branch").clone_namespace(source, CloneMode::Branch).await.unwrap();
    fixture.wait_for_backup().await;
    *source.store.is_unreachable.lock() = true;
    let link_key =
        fixture.backup.objects.list_keys().into_iter().find(|key| key.contains("-links/"));
    let link = fixture.backup.objects.get_object(&link_key.unwrap()).unwrap();
    // A failing namespace has kept these from expiring.
    for index in 0..1_000_000 {
        fixture
            .backup
            .objects
            .put_object(&format!("store/backup-links/{index:016}-0"), link.clone());
    }
    let start_promotion = || promote_backup(fixture.get_buckets(), false, runtime);
    tokio::time::timeout(Duration::from_secs(10), start_promotion()).await.unwrap_err();
    tokio::time::timeout(Duration::from_secs(23), start_promotion()).await.unwrap().unwrap();
    let promoted = fixture.promote_backup().await;
    promoted.delete_namespace().await.unwrap();
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn promotion_in_format_version_4_gives_a_source_the_checkpoint_that_its_copy_lacks() {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    source.set_write_version(FormatVersion::V4);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.refuse_head(source);
    source.select_namespace("branch").clone_namespace(source, CloneMode::Branch).await.unwrap();
    sleep_seconds(100).await;
    *source.store.is_unreachable.lock() = true;
    sleep_seconds(20).await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    promote_backup(fixture.get_buckets(), false, &source.runtime).await.unwrap();
    let head = fixture.backup.objects.get_object(&keys::get_head_key("repository")).unwrap();
    assert_eq!(HeadSummary::decode(&source.name, &head).unwrap().inline_checkpoints.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn damaged_state_prevents_neither_a_promotion_nor_a_start_after_it() {
    let fixture = Fixture::start().await;
    let (node, key) = (&fixture.node, "store/backup-state");
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    *node.store.is_unreachable.lock() = true;
    sleep_seconds(20).await;
    flip_bit(&fixture.backup, key);
    let read_floor = || read_version_floor(fixture.backup.clone(), &node.runtime);
    read_floor().await.unwrap_err();
    fixture.promote_backup().await.assert_ids(0..10).await;
    let version_floor = read_floor().await.unwrap();
    flip_bit(&fixture.backup, key);
    assert_eq!(read_floor().await.unwrap(), version_floor);
}
