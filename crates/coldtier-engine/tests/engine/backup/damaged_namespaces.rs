//! A namespace that the store has damaged keeps its last complete copy. The reported time passes it
//! only while the status names it.

use super::*;

fn assert_names_damage(status: &BackupStatus, name: &NamespaceName) {
    let is_named = |(other, error): &(NamespaceName, String)| {
        other == name && error.contains("until it is repaired")
    };
    assert!(status.failures.iter().any(is_named), "{status:?}");
}

#[tokio::test(start_paused = true)]
async fn reported_time_passes_a_corrupt_head_and_its_copy_resumes_once_it_is_put_back() {
    let mut fixture = Fixture::start().await;
    let key = keys::get_head_key("repository");
    fixture.refuse_head(&fixture.node);
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    flip_bit(&fixture.node.store, &key);
    fixture.fail_over().await;
    sleep_seconds(5).await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    fixture.wait_for_backup().await;
    assert_names_damage(&fixture.get_status(), &fixture.node.name);

    flip_bit(&fixture.node.store, &key);
    sleep_seconds(60).await;
    assert_eq!(fixture.get_status().failures, []);
    fixture.assert_copy_ids(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn reported_time_passes_a_head_that_is_lost_before_its_copy() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    replace_object(&node.store, &keys::get_head_key("repository"), None);
    node.engine.drop_caches().await;
    sleep_seconds(60).await;
    fixture.wait_for_backup().await;
}

#[tokio::test(start_paused = true)]
async fn reported_time_passes_a_lost_segment_that_no_cache_has_and_a_promotion_names_it() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    node.write_rows(create_upsert(10..3000)).await.unwrap();
    list_objects(&node.store).iter().for_each(|key| replace_object(&node.store, key, None));
    node.engine.drop_caches().await;
    fixture.wait_for_backup().await;
    assert_names_damage(&fixture.get_status(), &node.name);
    sweep_and_collect(&[node]).await;
    assert!(fixture.get_status().lag < Duration::from_secs(20));

    let status = promote_backup(fixture.get_buckets(), false, &node.runtime).await.unwrap();
    assert_names_damage(&status, &node.name);
    fixture.promote_backup().await.assert_ids(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn reported_time_waits_for_the_damaged_namespaces_that_the_status_cannot_name() {
    let mut fixture = Fixture::start().await;
    let written_at_ms = fixture.node.runtime.get_unix_time_ms();
    *fixture.backup.is_unreachable.lock() = true;
    for name in (0..17).map(|index| format!("damaged-{index}")) {
        fixture.node.select_namespace(&name).write_rows(create_upsert(0..1)).await.unwrap();
        flip_bit(&fixture.node.store, &keys::get_head_key(&name));
    }
    fixture.fail_over().await;
    sleep_seconds(5).await;
    *fixture.backup.is_unreachable.lock() = false;
    sleep_seconds(200).await;
    let status = fixture.get_status();
    assert_eq!((status.failing_namespace_count, status.failures.len()), (17, 16));
    assert!(status.complete_until_ms < Some(written_at_ms + 10_000), "{status:?}");
}

/// Returns a fixture whose reported time has passed an uncopied write to a corrupt head.
async fn start_with_excluded_namespace() -> Fixture {
    let mut fixture = Fixture::start().await;
    fixture.refuse_head(&fixture.node);
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
    fixture.fail_over().await;
    sleep_seconds(5).await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    fixture.wait_for_backup().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn status_names_an_excluded_namespace_while_its_copy_fails_with_another_error() {
    let fixture = start_with_excluded_namespace().await;
    fixture.refuse_head(&fixture.node);
    // The head is intact again, but the backup still lacks its write.
    flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
    for _ in 0..120 {
        sleep_seconds(1).await;
        assert_names_damage(&fixture.get_status(), &fixture.node.name);
    }
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    sleep_seconds(120).await;
    assert_eq!(fixture.get_status().failures, []);
    fixture.assert_copy_ids(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn status_names_an_excluded_namespace_after_the_progress_of_its_owner_has_expired() {
    let mut fixture = start_with_excluded_namespace().await;
    fixture.node.revoke_lease();
    sleep_seconds(35).await;
    fixture.fail_over().await;
    for _ in 0..60 {
        sleep_seconds(1).await;
        let status = fixture.get_status();
        if status.complete_until_ms.is_some() {
            assert_names_damage(&status, &fixture.node.name);
        }
    }
    assert_names_damage(&fixture.get_status(), &fixture.node.name);
}

#[tokio::test(start_paused = true)]
async fn reported_time_waits_for_a_damaged_namespace_in_format_version_4() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.set_write_version(FormatVersion::V4);
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    let written_at_ms = node.runtime.get_unix_time_ms();
    list_objects(&node.store).iter().for_each(|key| replace_object(&node.store, key, None));
    node.engine.drop_caches().await;
    sleep_seconds(120).await;
    let status = fixture.get_status();
    assert!(status.complete_until_ms <= Some(written_at_ms), "{status:?}");
    assert!(!status.failures[0].1.ends_with(BackupStatus::DAMAGE_SUFFIX), "{status:?}");
}
