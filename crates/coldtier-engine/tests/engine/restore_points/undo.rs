//! Each wrong write has a restore point, and a time selects a snapshot that existed.

use futures::future::join3;

use super::*;

async fn assert_last_write_is_undone(node: &TestNode, expected: impl IntoIterator<Item = u64>) {
    node.restore_version(node.list_points().await[0].snapshot_version).await.unwrap();
    node.assert_ids(expected).await;
}

async fn read_time(node: &TestNode) -> SnapshotSelector {
    sleep_seconds(1).await;
    let time_ms = node.runtime.get_unix_time_ms();
    sleep_seconds(1).await;
    SnapshotSelector::Time(time_ms)
}

#[tokio::test(start_paused = true)]
async fn restore_point_has_the_writes_that_were_queued_before_a_destructive_one() {
    for request in [None, Some(create_delete(0..3000)), Some(create_column_deletion("path"))] {
        let node = start_with_rows().await;
        let delay = |ms| sleep(Duration::from_millis(ms));
        let second = async {
            delay(10).await;
            node.write_rows(create_upsert(3011..3012)).await
        };
        let destruction = async {
            delay(20).await;
            match request {
                Some(request) => node.write_rows(request).await,
                None => node.delete_namespace().await,
            }
        };
        let (first, second, last) =
            join3(node.write_rows(create_upsert(3010..3011)), second, destruction).await;
        first.unwrap();
        assert!(second.unwrap().snapshot_version < last.unwrap().snapshot_version);
        assert_last_write_is_undone(&node, 0..3012).await;
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_replaces_most_rows_is_destructive() {
    let deletion =
        WriteRequest { deletes: create_delete(0..90).deletes, ..create_upsert(1000..1046) };
    for request in [create_upsert(0..60), create_upsert(40..5000), deletion] {
        let node = start_node(create_retaining_config()).await;
        node.write_rows(create_upsert(0..90)).await.unwrap();
        assert_eq!(node.write_rows(create_upsert(0..1)).await.unwrap().destruction, None);
        let outcome = node.write_rows(request).await.unwrap();
        assert!(outcome.destruction.is_some());
        node.restore_version(outcome.snapshot_version - 1).await.unwrap();
        node.assert_ids(0..90).await;
    }
}

#[tokio::test(start_paused = true)]
async fn first_change_of_a_row_in_each_incarnation_has_a_restore_point() {
    let node = start_node(create_retaining_config()).await;
    for incarnation in 0..2 {
        node.write_rows(create_upsert(0..3000)).await.unwrap();
        node.write_rows(create_upsert(3000..3010)).await.unwrap();
        assert_eq!(node.list_points().await.len(), 2 * incarnation, "loading costs none");
        let selector = read_time(&node).await;
        for id in 0..3 {
            node.write_rows(create_delete(id..id + 1)).await.unwrap();
        }
        assert_eq!(node.list_points().await.len(), 2 * incarnation + 1);
        assert_eq!(node.query_earlier_ids(selector).await.unwrap(), Vec::from_iter(0..3010));
        node.delete_namespace().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn latest_deletion_is_undone_after_any_number_of_others() {
    assert_deletions_are_undone(FormatVersion::V4, 257).await;
    assert_deletions_are_undone(FormatVersion::V5, 301).await;
}

async fn assert_deletions_are_undone(format_version: FormatVersion, point_count: usize) {
    let node = start_node(create_retaining_config()).await;
    node.set_write_version(format_version);
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.write_rows(create_upsert(3000..3010)).await.unwrap();
    let version = node.delete_namespace().await.unwrap().snapshot_version - 1;
    for id in 0..300 {
        node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        node.delete_namespace().await.unwrap();
    }
    assert_eq!(node.list_points().await.len(), point_count);
    assert_last_write_is_undone(&node, 299..300).await;
    let head_bytes = node.get_metadata().await.head_bytes;
    assert!(head_bytes < 48 << 10, "{head_bytes}");
    node.restore_version(version).await.unwrap();
    node.assert_ids(0..3010).await;
}

#[tokio::test(start_paused = true)]
async fn each_of_more_than_256_deletions_of_one_day_is_undone() {
    let node = start_node(create_retaining_config()).await;
    let mut versions = Vec::new();
    for id in 0..300 {
        versions.push(node.write_rows(create_upsert(id..id + 1)).await.unwrap().snapshot_version);
        node.delete_namespace().await.unwrap();
    }
    node.restore_version(versions[150]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deletion_after_a_long_shutdown_is_undone_for_a_day() {
    let erasure_deadline = EngineConfig::default().erasure_deadline;
    let node = start_node(EngineConfig { erasure_deadline, ..create_retaining_config() }).await;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.write_rows(create_delete(0..1)).await.unwrap();
    node.revoke_lease();
    sleep(HOUR * 24 * 19).await;
    let node = node.activate().await;
    node.delete_namespace().await.unwrap();
    sleep(HOUR * 23).await;
    assert_last_write_is_undone(&node, 1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn restore_point_retains_no_object_that_only_the_points_around_it_use() {
    let node =
        start_node(EngineConfig { erasure_deadline: HOUR * 48, ..create_retaining_config() }).await;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    let key = node.store.list_segment_keys().remove(0);
    let version = node.write_rows(create_delete(0..1)).await.unwrap().snapshot_version;
    node.write_rows(create_delete(0..3000)).await.unwrap();
    sleep(HOUR * 23).await;
    node.restore_version(version).await.unwrap();
    node.write_rows(create_delete(1..400)).await.unwrap();
    sleep(HOUR * 8).await;
    node.collect_all_garbage().await;
    assert!(!node.store.list_segment_keys().contains(&key));
    node.assert_ids(400..3000).await;
}

#[tokio::test(start_paused = true)]
async fn time_after_a_deletion_selects_no_earlier_snapshot() {
    let node = start_with_rows().await;
    let before = read_time(&node).await;
    node.delete_namespace().await.unwrap();
    let after = read_time(&node).await;
    for _ in 0..2 {
        assert_eq!(node.query_earlier_ids(before).await.unwrap().len(), 3010);
        let result = node.engine.restore_namespace(&node.name, after, node.create_options()).await;
        assert!(matches!(result, Err(EngineError::NoRestorePoint(_))), "{result:?}");
        node.write_rows(create_upsert(0..1)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn time_passes_over_a_periodic_point_without_its_record_and_reports_any_other() {
    let node = start_with_rows().await;
    sleep(HOUR * 2).await;
    node.write_rows(create_upsert(3010..3011)).await.unwrap();
    sleep(HOUR * 2).await;
    let selector = read_time(&node).await;
    node.store.set_handler(|objects, request| match request.key.contains("/checkpoints-") {
        true => Err(BackendError::Refused("status 403".into())),
        false => objects.apply_request(request),
    });
    node.write_rows(create_upsert(3011..3012)).await.unwrap();
    sleep_seconds(100).await;
    node.store.set_handler(|objects, request| objects.apply_request(request));
    node.write_rows(create_delete(0..3012)).await.unwrap();
    assert_eq!(node.query_earlier_ids(selector).await.unwrap().len(), 3010);
    node.engine.restore_namespace(&node.name, selector, node.create_options()).await.unwrap();
    node.assert_ids(0..3010).await;

    let version = node.list_points().await[0].snapshot_version;
    for key in
        node.store.list_segment_keys().into_iter().filter(|key| key.contains("/checkpoints-"))
    {
        let (operation, class) = (Operation::Delete, coldtier_storage::RequestClass::Bulk);
        let request = coldtier_storage::backend::Request { key, operation, class, sink: None };
        node.store.objects.apply_request(request).unwrap();
    }
    let error = node.restore_version(version).await.unwrap_err();
    assert!(error.to_string().contains("/checkpoints-"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn overwrites_do_not_displace_the_restore_point_of_a_patch() {
    let node = start_node(create_retaining_config()).await;
    node.write_rows(create_upsert(0..40)).await.unwrap();
    let mut version = 0;
    for index in 0..300 {
        if index == 150 {
            let patches = (0..40).map(|id| create_row(id, "text", Value::String("patched".into())));
            let request = WriteRequest { patches: patches.collect(), ..Default::default() };
            version = node.write_rows(request).await.unwrap().snapshot_version - 1;
        }
        node.write_rows(create_upsert(0..20)).await.unwrap();
    }
    assert_eq!(node.list_points().await.len(), 301);
    node.restore_version(version).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn burst_of_overwrites_shares_its_swaps() {
    let node = &start_node(create_retaining_config()).await;
    node.write_rows(create_upsert(0..40)).await.unwrap();
    let send_write = async |index: u64| {
        sleep(Duration::from_millis(25 * index)).await;
        node.write_rows(create_upsert(index % 2 * 20..index % 2 * 20 + 20))
            .await
            .unwrap()
            .snapshot_version
    };
    let versions = futures::future::join_all((0..100).map(send_write)).await;
    assert!(versions[99] - versions[0] < 50, "{versions:?}");
}

#[tokio::test(start_paused = true)]
async fn write_between_two_queued_deletions_is_in_a_restore_point() {
    let node = &start_with_rows().await;
    let requests = [
        create_upsert(3010..3011),
        create_delete(0..1000),
        create_upsert(3011..3012),
        create_delete(1000..3012),
    ];
    let send_write = async |(index, request): (u64, WriteRequest)| {
        sleep(Duration::from_millis(10 * index)).await;
        node.write_rows(request).await.unwrap();
    };
    futures::future::join_all((0..).zip(requests).map(send_write)).await;
    assert_last_write_is_undone(node, 1000..3012).await;
}

#[tokio::test(start_paused = true)]
async fn overwrites_that_alternate_with_small_writes_keep_up_with_20_writes_a_second() {
    let node = &start_node(create_retaining_config()).await;
    node.write_rows(create_upsert(0..40)).await.unwrap();
    let send_write = async |index: u64| {
        sleep(Duration::from_millis(50 * index)).await;
        let started_at = Instant::now();
        node.write_rows(create_upsert(0..1 + index % 2 * 19)).await.unwrap();
        started_at.elapsed()
    };
    let latencies = futures::future::join_all((0..600).map(send_write)).await;
    let latency_max = latencies.into_iter().max().unwrap();
    assert!(latency_max < Duration::from_millis(500), "{latency_max:?}");
}

/// A known issue: a head of format version 4 has no pages.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "NoRestorePoint")]
async fn each_of_more_than_256_deletions_is_undone_in_format_version_4() {
    let node = start_node(create_retaining_config()).await;
    node.set_write_version(FormatVersion::V4);
    for id in 0..300 {
        node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        node.delete_namespace().await.unwrap();
    }
    node.restore_version(301).await.unwrap();
}
