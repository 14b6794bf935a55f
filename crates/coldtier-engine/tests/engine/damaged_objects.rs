//! Heads and segments that another tool or a faulty store has changed or deleted.

use bytes::Bytes;
use coldtier_engine::{CloneMode, Consistency, EngineError, Idempotency, WriteOptions};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{RequestClass, StorageError, keys};
use futures::future::join;
use twox_hash::XxHash3_64;

use crate::harness::*;

const DAY_SECONDS: u64 = 24 * 60 * 60;

async fn start_with_segment() -> TestNode {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node
}

fn get_head_key(node: &TestNode) -> String {
    keys::get_head_key(node.name.as_str())
}

fn invert_middle_bit(bytes: &[u8]) -> Bytes {
    let mut damaged = bytes.to_vec();
    damaged[bytes.len() / 2] ^= 1;
    damaged.into()
}

/// Returns the intact head.
fn damage_head(node: &TestNode) -> Bytes {
    let bytes = node.store.objects.get_object(&get_head_key(node)).unwrap();
    node.store.objects.put_object(&get_head_key(node), invert_middle_bit(&bytes));
    bytes
}

/// Returns the deleted head.
fn delete_head(node: &TestNode) -> Bytes {
    let (key, class) = (get_head_key(node), RequestClass::Foreground);
    let bytes = node.store.objects.get_object(&key).unwrap();
    let request = Request { key, operation: Operation::Delete, class, sink: None };
    node.store.objects.apply_request(request).unwrap();
    bytes
}

/// Damages the next `read_count` responses that contain a part of the head.
fn damage_head_reads(node: &TestNode, mut read_count: usize) {
    let key = get_head_key(node);
    node.store.set_handler(move |objects, request| {
        let is_damaged = request.key == key && read_count > 0;
        let mut response = objects.apply_request(request)?;
        if is_damaged && let Response::Object { bytes, .. } = &mut response {
            (*bytes, read_count) = (invert_middle_bit(bytes), read_count - 1);
        }
        Ok(response)
    });
}

async fn restart_node(node: &TestNode) -> TestNode {
    node.fail_over().await.select_namespace(node.name.as_str())
}

async fn assert_errors_name_head(node: &TestNode) {
    let query_error = node.query_ids(Consistency::default()).await.unwrap_err();
    for error in [query_error, node.write_rows(create_upsert(0..1)).await.unwrap_err()] {
        assert!(error.to_string().contains(&get_head_key(node)), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn missing_head_is_an_error_and_its_segments_outlast_the_sweep() {
    for mode in [None, Some(CloneMode::Copy), Some(CloneMode::Branch)] {
        let source = start_with_segment().await;
        let mut node = source.clone();
        if let Some(mode) = mode {
            node = source.select_namespace("clone");
            node.clone_namespace(&source, mode).await.unwrap();
        }
        let head = delete_head(&node);
        let node = restart_node(&node).await;
        if mode.is_some() {
            node.select_namespace(source.name.as_str()).delete_namespace().await.unwrap();
        }
        assert_errors_name_head(&node).await;
        sleep_seconds(DAY_SECONDS).await;
        assert_errors_name_head(&node).await;
        node.store.objects.put_object(&get_head_key(&node), head);
        node.assert_ids(0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn missing_head_of_an_earlier_release_is_detected_after_a_write_or_a_sweep() {
    for has_write in [true, false] {
        let node = restart_node(&start_with_segment().await).await;
        node.store.objects.put_object(&keys::get_marker_key(node.name.as_str(), "0"), Bytes::new());
        if has_write {
            node.write_rows(create_upsert(0..1)).await.unwrap();
        }
        sleep_seconds(if has_write { 1 } else { DAY_SECONDS }).await;
        delete_head(&node);
        assert_errors_name_head(&restart_node(&node).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn late_request_of_a_first_write_does_not_hide_a_missing_head() {
    let node = start_with_segment().await;
    let is_marker_put =
        |r: &Request| r.key.starts_with('x') && matches!(r.operation, Operation::Put { .. });
    let request = node.store.take_requests().into_iter().find(is_marker_put).unwrap();
    let _ = node.store.objects.apply_request(request);
    delete_head(&node);
    assert_errors_name_head(&restart_node(&node).await).await;
}

#[tokio::test(start_paused = true)]
async fn head_that_is_created_during_a_query_is_not_missing() {
    let node = TestNode::start_owner().await;
    let reader = node.start_peer(create_config());
    *node.store.next_response_delay.lock() = std::time::Duration::from_millis(900);
    let (ids, outcome) =
        join(reader.query_ids(Consistency::default()), node.write_rows(create_upsert(0..1))).await;
    outcome.unwrap();
    assert!(matches!(ids, Ok(_) | Err(EngineError::NamespaceNotFound(_))), "{ids:?}");
}

#[tokio::test(start_paused = true)]
async fn namespace_with_a_damaged_or_missing_head_is_deleted_and_restored() {
    for (break_head, is_cached) in
        [damage_head, delete_head].map(|f| [(f, false), (f, true)]).concat()
    {
        let mut node = start_with_segment().await;
        node.select_namespace("backup").clone_namespace(&node, CloneMode::Branch).await.unwrap();
        let shared_key = node.store.list_segment_keys().remove(0);
        for _ in 0..2 {
            let version = node.write_rows(create_upsert(300..600)).await.unwrap().snapshot_version;
            break_head(&node);
            if !is_cached {
                node = restart_node(&node).await;
            }
            let new_version = node.delete_namespace().await.unwrap().snapshot_version;
            assert!((version + 1..1 << 53).contains(&new_version), "{new_version}");
            assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, ["backup"]);
            sleep_seconds(200).await;
            let mut segment_keys = node.store.list_segment_keys();
            segment_keys.retain(|key| !key.contains("/branch"));
            assert_eq!(segment_keys, [shared_key.as_str()]);
            node.clone_namespace(&node.select_namespace("backup"), CloneMode::Branch)
                .await
                .unwrap();
            node.start_peer(create_config()).assert_ids(0..300).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn keyed_deletion_of_a_damaged_head_survives_an_unknown_outcome() {
    let delay = std::time::Duration::from_secs(1);
    for fault in [SwapFault::DroppedResponse(delay), SwapFault::LateArrival(delay)] {
        let node = start_with_segment().await;
        damage_head(&node);
        let node = restart_node(&node).await;
        node.store.swap_faults.lock().push_back(fault);
        let idempotency = Some(Idempotency::new(b"deletion", b""));
        let delete = || {
            let options = WriteOptions { idempotency, ..node.create_options() };
            node.engine.delete_namespace(&node.name, options)
        };
        let version = delete().await.unwrap().snapshot_version;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(delete().await.unwrap().snapshot_version, version);
        node.assert_ids(0..1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_replacement_of_a_head_has_higher_counters() {
    let mut node = start_with_segment().await;
    let mut last_version = 0;
    // A replaced tombstone has no marker, and its counters are ahead of the clock.
    for has_rows in [true, true, false, false, true] {
        if has_rows {
            node.write_rows(create_upsert(0..1)).await.unwrap();
        }
        damage_head(&node);
        node = restart_node(&node).await;
        let version = node.delete_namespace().await.unwrap().snapshot_version;
        assert!(version > last_version, "{version} follows {last_version}");
        last_version = version;
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_replaces_a_head_that_precedes_the_cached_one() {
    let node = start_with_segment().await;
    let old_head = node.store.objects.get_object(&get_head_key(&node)).unwrap();
    let version = node.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version;
    node.store.objects.put_object(&get_head_key(&node), old_head);
    assert!(node.delete_namespace().await.unwrap().snapshot_version > version);
}

#[tokio::test(start_paused = true)]
async fn head_of_another_namespace_is_an_error_until_a_deletion() {
    let node = start_with_segment().await;
    node.select_namespace("other").write_rows(create_upsert(0..1)).await.unwrap();
    let other_head = node.store.objects.get_object(&keys::get_head_key("other")).unwrap();
    node.store.objects.put_object(&get_head_key(&node), other_head);
    let node = restart_node(&node).await;
    assert_errors_name_head(&node).await;
    node.delete_namespace().await.unwrap();
    node.write_rows(create_upsert(1..2)).await.unwrap();
    node.assert_ids(1..2).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_keeps_a_head_that_is_damaged_in_transit_or_has_a_newer_format() {
    for is_newer in [false, true] {
        let node = restart_node(&start_with_segment().await).await;
        let mut head = node.store.objects.get_object(&get_head_key(&node)).unwrap().to_vec();
        if is_newer {
            head[4] = 200;
            head.truncate(head.len() - 8);
            head.extend(XxHash3_64::oneshot(&head).to_le_bytes());
            node.store.objects.put_object(&get_head_key(&node), head.clone().into());
        } else {
            damage_head_reads(&node, usize::MAX);
        }
        let result = node.delete_namespace().await;
        assert!(matches!(result, Err(EngineError::CorruptHead { .. })), "{result:?}");
        assert_eq!(node.store.objects.get_object(&get_head_key(&node)).unwrap(), head);
    }
}

#[tokio::test(start_paused = true)]
async fn collection_resumes_after_damaged_reads_of_a_branch_head() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let branch = source.select_namespace("fork");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    source.write_rows(create_upsert(0..300)).await.unwrap();
    damage_head_reads(&branch, 5);
    source.delete_namespace().await.unwrap();
    sleep_seconds(300).await;
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn source_of_a_branch_with_a_damaged_head_settles_and_is_purged() {
    let source = start_with_segment().await;
    let branch = source.select_namespace("fork");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    let head = damage_head(&branch);
    source.write_rows(create_upsert(0..300)).await.unwrap();
    sleep_seconds(200).await;
    source.write_rows(create_delete(0..60)).await.unwrap();
    source.store.take_requests();
    sleep_seconds(60).await;
    assert_eq!(source.get_metadata().await.unsettled_row_count, 0);
    assert!(source.store.take_requests().len() < 50);
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert!(outcome.retaining_branches.contains(&branch.name));
    branch.store.objects.put_object(&get_head_key(&branch), head);
    restart_node(&branch).await.assert_ids(0..300).await;
}

/// The two segments have the same data, so only their checksums can tell the pages apart.
#[tokio::test(start_paused = true)]
async fn page_of_another_segment_is_an_error() {
    let node = TestNode::start_owner().await;
    for name in ["a", "b"] {
        node.select_namespace(name).write_rows(create_upsert(0..300)).await.unwrap();
    }
    let (keys, objects) = (node.store.list_segment_keys(), &node.store.objects);
    let [own, other] = [0, 1].map(|index| objects.get_object(&keys[index]).unwrap());
    objects.put_object(&keys[0], [&other[..4104], &own[4104..]].concat().into());
    let node = node.fail_over().await.select_namespace(keys::parse_object_key(&keys[0]).unwrap().0);
    let error = node.query_ids(Consistency::default()).await.expect_err("the page was accepted");
    assert!(matches!(error, EngineError::Storage(StorageError::Corrupt { .. })), "{error}");
}

/// The pages of format versions 1 and 2 have no seed. `upgrade` checks the same page after the sweep.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the page was accepted")]
async fn page_of_another_segment_is_an_error_before_the_upgrade_of_the_store() {
    let node = TestNode::start_on_earlier_store(2).await;
    let (segment_keys, objects) = (node.store.list_segment_keys(), &node.store.objects);
    let find_key = |part: &str| {
        segment_keys.iter().find(|key| key.contains(part) && !key.contains('!')).unwrap()
    };
    let segment_keys = ["/repository/", "/twin/"].map(find_key);
    let [own, other] = segment_keys.map(|key| objects.get_object(key).unwrap());
    objects.put_object(segment_keys[0], [&other[..4104], &own[4104..]].concat().into());
    node.query_ids(Consistency::default()).await.expect_err("the page was accepted");
}
