//! A damaged segment in either store does not stop the backup of later writes.

use super::*;

fn damage_object(store: &TestStore, key: &str, is_missing: bool) {
    if is_missing { replace_object(store, key, None) } else { flip_bit(store, key) }
}

#[tokio::test(start_paused = true)]
async fn segment_that_is_damaged_before_its_copy_is_rewritten_from_the_cache() {
    for is_missing in [true, false] {
        let fixture = Fixture::start_with_restore_points().await;
        let node = &fixture.node;
        node.write_rows(create_upsert(0..3000)).await.unwrap();
        node.assert_ids(0..3000).await;
        sleep_seconds(1).await;
        damage_object(&node.store, &list_objects(&node.store)[0], is_missing);
        node.write_rows(create_upsert(3000..3001)).await.unwrap();
        fixture.wait_for_backup().await;
        node.engine.drop_caches().await;
        node.assert_ids(0..3001).await;
        fixture.assert_copy_ids(0..3001).await;
    }
}

#[tokio::test(start_paused = true)]
async fn diverged_copy_takes_a_damaged_segment_from_the_store() {
    for is_missing in [true, false] {
        let fixture = start_after_rollback().await;
        for key in list_objects(&fixture.backup) {
            damage_object(&fixture.backup, &key, is_missing);
        }
        fixture.node.write_rows(create_upsert(7000..7001)).await.unwrap();
        fixture.wait_for_backup().await;
        fixture.assert_copy_ids(0..3000).await;
        fixture.promote_backup().await.assert_ids([0, 7000]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn diverged_copy_keeps_a_segment_that_both_stores_have_damaged() {
    let fixture = start_after_rollback().await;
    let (node, keys) = (&fixture.node, list_objects(&fixture.backup));
    for key in &keys {
        damage_object(&fixture.backup, key, false);
        damage_object(&node.store, key, true);
    }
    node.write_rows(create_upsert(7000..7001)).await.unwrap();
    fixture.wait_for_backup().await;
    sweep_and_collect(&[node]).await;
    // The second flip is an operator's repair.
    keys.iter().for_each(|key| flip_bit(&fixture.backup, key));
    fixture.assert_copy_ids(0..3000).await;
    fixture.promote_backup().await.assert_ids([0, 7000]).await;
}
