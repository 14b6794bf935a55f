//! A promotion takes 20 s, whatever the backup has.

use super::*;

#[tokio::test(start_paused = true)]
async fn promotion_is_resumable_and_reads_no_record_of_a_million_branches() {
    let fixture = Fixture::start().await;
    let (source, runtime) = (&fixture.node, &fixture.node.runtime);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    source.select_namespace("branch").clone_namespace(source, CloneMode::Branch).await.unwrap();
    fixture.wait_for_backup().await;
    *source.store.is_unreachable.lock() = true;
    // Release 0.4.0 has left these records of its branches.
    for index in 0..1_000_000 {
        fixture.backup.objects.put_object(&format!("store/backup-links/{index:016}-0"), "x".into());
    }
    let start_promotion = || promote_backup(fixture.get_buckets(), false, runtime);
    tokio::time::timeout(Duration::from_secs(10), start_promotion()).await.unwrap_err();
    tokio::time::timeout(Duration::from_secs(21), start_promotion()).await.unwrap().unwrap();
    let promoted = fixture.promote_backup().await;
    promoted.delete_namespace().await.unwrap();
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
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
