//! Deleting, copying and listing namespaces.

use std::time::Duration;

use coldtier_engine::{CloneMode, Consistency, EngineConfig, EngineError};
use coldtier_storage::backend::{Operation, Request};
use coldtier_storage::{BackendError, keys};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn recreated_namespace_has_only_new_rows_and_higher_versions() {
    let node = TestNode::start_owner().await;
    let peer = node.start_peer(create_config());
    node.write_rows(create_upsert(0..300)).await.unwrap();
    peer.assert_ids(0..300).await;
    assert_eq!(node.delete_namespace().await.unwrap().snapshot_version, 2);
    assert!(matches!(node.delete_namespace().await, Err(EngineError::NamespaceNotFound(_))));
    assert!(matches!(
        peer.query_ids(Consistency::default()).await,
        Err(EngineError::NamespaceNotFound(_))
    ));

    assert_eq!(node.write_rows(create_upsert(7..9)).await.unwrap().snapshot_version, 3);
    sleep_seconds(200).await;
    peer.assert_ids(7..9).await;
    assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, ["repository"]);
}

#[tokio::test(start_paused = true)]
async fn copy_outlives_its_source() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source.write_rows(create_upsert(295..305)).await.unwrap();
    let copy = source.select_namespace("copy");
    let run_copy = || copy.clone_namespace(&source, CloneMode::Copy);
    assert_eq!(run_copy().await.unwrap().row_counts.upserted, 305);
    assert!(matches!(run_copy().await, Err(EngineError::InvalidRequest(_))));

    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    copy.fail_over().await.select_namespace("copy").assert_ids(0..305).await;
}

#[tokio::test(start_paused = true)]
async fn deadline_of_a_copy_grows_with_its_source() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..10_000)).await.unwrap();
    assert!(source.get_metadata().await.live_bytes > 500_000);
    let copy = source.select_namespace("copy");
    *copy.store.copy_duration.lock() = Duration::from_millis(10_200);
    copy.clone_namespace(&source, CloneMode::Copy).await.unwrap();
    copy.assert_ids(0..10_000).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_copies_beyond_the_bandwidth_wait_and_succeed() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    *source.store.copy_duration.lock() = Duration::from_millis(200);
    let copy_source = async |index| {
        let copy = source.select_namespace(&format!("copy-{index}"));
        let run_copy = copy.clone_namespace(&source, CloneMode::Copy);
        // Every fourth client leaves while its copy waits.
        let is_abandoned = index >= 100 && index % 4 == 0;
        let timeout = Duration::from_secs(if is_abandoned { 1 } else { 600 });
        let result = tokio::time::timeout(timeout, run_copy).await;
        assert_eq!(result.map(Result::unwrap).is_err(), is_abandoned);
    };
    futures::future::join_all((0..200).map(copy_source)).await;
    let is_copy = |request: &&Request| matches!(request.operation, Operation::Copy { .. });
    assert_eq!(source.store.take_requests().iter().filter(is_copy).count(), 175);
    source.select_namespace("copy-199").assert_ids(0..300).await;
}

/// The queue is longer than the clients' timeout, and each client repeats its copy like an SDK.
#[tokio::test(start_paused = true)]
async fn repeated_copy_keeps_its_position_in_the_queue() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    *source.store.copy_duration.lock() = Duration::from_millis(100);
    let run_client = async |client_index| {
        for copy_index in 0..3 {
            let copy = source.select_namespace(&format!("copy-{client_index}-{copy_index}"));
            for attempt_count in 1.. {
                assert!(attempt_count <= 5, "a copy starves");
                let run_copy = copy.clone_namespace(&source, CloneMode::Copy);
                // An abandoned attempt may have committed.
                if let Ok(Ok(_) | Err(EngineError::InvalidRequest(_))) =
                    tokio::time::timeout(Duration::from_secs(20), run_copy).await
                {
                    break;
                }
            }
        }
    };
    futures::future::join_all((0..400).map(run_client)).await;
    source.select_namespace("copy-399-2").assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_one_source_read_its_pages_once() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source.store.take_requests();
    let copies = Vec::from_iter((0..100).map(|i| source.select_namespace(&format!("copy-{i}"))));
    let run_copies = copies.iter().map(|copy| copy.clone_namespace(&source, CloneMode::Copy));
    futures::future::try_join_all(run_copies).await.unwrap();
    let reads_pages = |request: &&Request| matches!(&request.operation, Operation::Get { range: Some(range), .. } if range.end > 4096);
    assert_eq!(source.store.take_requests().iter().filter(reads_pages).count(), 1);
    copies[99].assert_ids(0..300).await;
}

/// A known issue: the wait for a turn does not count toward the deadline.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a copy outlasted its deadline")]
async fn copy_behind_many_others_is_answered_by_its_deadline() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    *source.store.copy_duration.lock() = Duration::from_millis(200);
    let copy_source = async |index| {
        let copy = source.select_namespace(&format!("copy-{index}"));
        // The source has under 1 MB.
        let run_copy = copy.clone_namespace(&source, CloneMode::Copy);
        tokio::time::timeout(Duration::from_secs(11), run_copy).await.is_ok()
    };
    let is_answered = futures::future::join_all((0..200).map(copy_source)).await;
    assert!(!is_answered.contains(&false), "a copy outlasted its deadline");
}

#[tokio::test(start_paused = true)]
async fn failed_or_abandoned_copy_leaves_only_a_tombstone() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let copy = source.select_namespace("copy");
    let mut expected_keys = copy.store.objects.list_keys();
    expected_keys.push(keys::get_head_key("copy"));
    expected_keys.sort();
    for (copy_seconds, timeout_seconds) in [(11, 60), (2, 1)] {
        *copy.store.copy_duration.lock() = Duration::from_secs(copy_seconds);
        let run_copy = copy.clone_namespace(&source, CloneMode::Copy);
        let result = tokio::time::timeout(Duration::from_secs(timeout_seconds), run_copy).await;
        assert!(matches!(result, Ok(Err(EngineError::Storage(_))) | Err(_)), "{result:?}");
        sleep_seconds(5).await;
        assert_eq!(copy.store.objects.list_keys(), expected_keys);
        let result = copy.query_ids(Consistency::default()).await;
        assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    }
    copy.clone_namespace(&source, CloneMode::Copy).await.unwrap();
    copy.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn abandoned_copy_stops_and_deletes_what_the_store_completes_later() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let copy = source.select_namespace("copy");
    let run_copy = || {
        tokio::time::timeout(Duration::from_secs(3), copy.clone_namespace(&source, CloneMode::Copy))
    };
    *copy.store.copy_duration.lock() = Duration::from_secs(9);
    run_copy().await.unwrap_err();
    let is_copy = |request: &Request| matches!(request.operation, Operation::Copy { .. });
    let cancelled = copy.store.take_requests().into_iter().find(is_copy).unwrap();
    *copy.store.copy_duration.lock() = Duration::ZERO;
    run_copy().await.expect("the abandoned copy delays the next one").unwrap();

    copy.store.objects.apply_request(cancelled.clone()).unwrap();
    sleep_seconds(130).await;
    assert!(!copy.store.objects.list_keys().contains(&cancelled.key));
    copy.fail_over().await.select_namespace("copy").assert_ids(0..300).await;
}

/// Copies a segment in 6 s with a grace period of 1 s, while its rows are replaced once a second.
async fn copy_source_during_rewrites(rewrite_count: usize) {
    let config = EngineConfig { garbage_grace_period: Duration::from_secs(1), ..create_config() };
    let first = TestNode::start_owner().await;
    first.revoke_lease();
    let source = first.start_peer(config).activate().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    *source.store.copy_duration.lock() = Duration::from_secs(6);
    let rewrite_source = async {
        for _ in 0..rewrite_count {
            sleep_seconds(1).await;
            source.write_rows(create_upsert(0..300)).await.unwrap();
        }
    };
    let copy = source.select_namespace("copy");
    let (result, ()) = tokio::join!(copy.clone_namespace(&source, CloneMode::Copy), rewrite_source);
    result.expect("the copy missed its deadline");
    copy.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_an_idle_source_outlasts_the_grace_period() {
    copy_source_during_rewrites(0).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_rewritten_source_outlasts_the_grace_period() {
    copy_source_during_rewrites(20).await;
}

#[tokio::test(start_paused = true)]
async fn read_only_namespace_refuses_writes() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.engine.set_read_only(&node.name, true, node.create_options()).await.unwrap();
    assert!(matches!(node.write_rows(create_upsert(1..2)).await, Err(EngineError::ReadOnly(_))));
    assert!(matches!(node.delete_namespace().await, Err(EngineError::ReadOnly(_))));
    node.engine.set_read_only(&node.name, false, node.create_options()).await.unwrap();
    node.write_rows(create_upsert(1..2)).await.unwrap();
    node.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn listing_pages_through_a_prefix_in_order() {
    let node = TestNode::start_owner().await;
    let mut expected: Vec<_> = (0..50).map(|index| format!("team-{index}")).collect();
    for name in expected.iter().map(String::as_str).chain(["..", "team-deleted", "zebra"]) {
        node.select_namespace(name).write_rows(create_upsert(0..1)).await.unwrap();
    }
    node.select_namespace("team-deleted").delete_namespace().await.unwrap();

    let (mut names, mut cursor) = (Vec::new(), None);
    for _ in 0..10 {
        let page = node.engine.list_namespaces("team-", cursor.as_deref(), 5).await.unwrap();
        names.extend(page.names);
        cursor = page.next_cursor;
    }
    expected.sort();
    assert_eq!((names, cursor), (expected, None));
}

#[tokio::test(start_paused = true)]
async fn listing_is_complete_when_a_page_is_in_one_shard() {
    let node = TestNode::start_owner().await;
    let names = (0..).map(|number| format!("a-{number:05}"));
    let first_shard = keys::get_marker_prefix(0);
    let names = names.filter(|name| keys::get_marker_key(name, "").starts_with(&first_shard));
    let names =
        Vec::from_iter(names.take(120).chain((100..220).map(|number| format!("b-{number}"))));
    for name in &names {
        node.select_namespace(name).write_rows(create_upsert(0..1)).await.unwrap();
    }
    for page_size in [1, 100, 239, 240] {
        let page = node.engine.list_namespaces("", None, page_size).await.unwrap();
        assert_eq!(page.names, names[..page_size]);
        assert_eq!(page.next_cursor.is_some(), page_size < names.len());
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_is_acknowledged_only_when_the_name_is_unlisted() {
    for outage_seconds in [3, 30] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        let started_at = tokio::time::Instant::now();
        node.store.set_handler(move |objects, request| match request.operation {
            Operation::Delete if started_at.elapsed().as_secs() < outage_seconds => {
                Err(BackendError::NotSent("connection refused".into()))
            }
            _ => objects.apply_request(request),
        });
        let result = node.delete_namespace().await;
        if outage_seconds == 3 {
            result.unwrap();
        } else {
            assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
            sleep_seconds(25).await;
        }
        assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn attempts_to_store_a_marker_have_a_backoff() {
    let node = TestNode::start_owner().await;
    // Without a backoff, the last attempt arrives 400 ms after the first.
    let (fault_duration, mut first_put_at) = (Duration::from_millis(450), None);
    node.store.set_handler(move |objects, request| {
        if matches!(request.operation, Operation::Put { .. })
            && first_put_at.get_or_insert_with(tokio::time::Instant::now).elapsed() < fault_duration
        {
            return Err(BackendError::Unknown("status 500".into()));
        }
        objects.apply_request(request)
    });
    node.write_rows(create_upsert(0..1)).await.unwrap();
}
