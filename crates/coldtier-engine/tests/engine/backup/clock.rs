//! No copy depends on a clock, and the reported time follows a correction of it.

use super::*;

#[tokio::test(start_paused = true)]
async fn next_owner_copies_a_head_whose_time_of_modification_is_old() {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    sleep_seconds(100).await;
    fixture.clock.lock().head_offset_ms = -60_000;
    fixture.node.write_rows(create_upsert(1..2)).await.unwrap();
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_replaces_a_copy_that_the_backup_has_rolled_back() {
    let fixture = Fixture::start().await;
    StoreClock::install(&fixture.backup, &fixture.node.runtime);
    let key = keys::get_head_key("repository");
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    let earlier_copy = fixture.backup.objects.get_object(&key);
    fixture.node.write_rows(create_upsert(1..2)).await.unwrap();
    sleep_seconds(300).await;
    replace_object(&fixture.backup, &key, earlier_copy);
    sweep_and_collect(&[&fixture.node]).await;
    fixture.assert_copy_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn request_is_complete_only_with_its_writes_after_the_clock_is_set_back() {
    for (step_ms, is_restarted) in [(5000, false), (9000, false), (600_000, false), (600_000, true)]
    {
        let mut fixture = Fixture::start().await;
        fixture.clock.lock().offset_ms = step_ms;
        fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
        sleep_seconds(100).await;
        fixture.clock.lock().offset_ms = 0;
        fixture.refuse_head(&fixture.node);
        let written_at_ms = fixture.node.runtime.get_unix_time_ms();
        fixture.node.write_rows(create_upsert(1..2)).await.unwrap();
        if is_restarted {
            fixture.fail_over().await;
        }
        let requested_ms = fixture.node.engine.request_backup().await.unwrap();
        for _ in 0..700 {
            let complete_ms = fixture.get_status().complete_until_ms.unwrap();
            assert!(complete_ms < requested_ms.min(written_at_ms + 9000), "{step_ms}");
            sleep_seconds(1).await;
        }
        fixture.backup.set_handler(|objects, request| objects.apply_request(request));
        fixture.wait_for_backup().await;
        fixture.assert_copy_ids(0..2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unreachable_backup_reports_no_time_from_before_the_clock_was_set_back() {
    let fixture = Fixture::start().await;
    fixture.clock.lock().offset_ms = 600_000;
    sleep_seconds(30).await;
    *fixture.backup.is_unreachable.lock() = true;
    fixture.clock.lock().offset_ms = 0;
    let failed_at_ms = fixture.node.runtime.get_unix_time_ms();
    sleep_seconds(700).await;
    assert!(fixture.get_status().complete_until_ms < Some(failed_at_ms));
}

#[tokio::test(start_paused = true)]
async fn diagnosis_names_the_slots_whose_owner_lacks_the_backup() {
    let fixture = Fixture::start().await;
    let _owner = fixture.node.fail_over().await;
    sleep_seconds(30).await;
    let error = fixture.node.engine.diagnose_backup().await.unwrap().error.unwrap();
    assert!(error.starts_with("16384 slots have no owner"), "{error}");
}
