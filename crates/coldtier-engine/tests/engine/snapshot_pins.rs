//! Queries of a pinned snapshot.

use std::time::Duration;

use coldtier_engine::{Consistency, EngineError};
use coldtier_index::model::*;

use crate::harness::*;

/// Starts an owner with rows 0 to 299 in a segment object, and pins them.
async fn start_with_pin() -> (TestNode, Consistency) {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let version = node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version;
    (node, Consistency { pinned_version: Some(version), ..Consistency::default() })
}

async fn assert_expired(node: &TestNode, pinned: Consistency) {
    let result = node.query_ids(pinned).await;
    assert!(matches!(result, Err(EngineError::SnapshotExpired(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pin_in_use_outlasts_compaction_and_collection() {
    let (node, pinned) = start_with_pin().await;
    for row_count in 301..306 {
        node.write_rows(create_upsert(0..row_count)).await.unwrap();
        sleep_seconds(400).await;
        node.engine.drop_caches().await;
        assert_eq!(node.query_ids(pinned).await.unwrap(), Vec::from_iter(0..300));
        assert_eq!(node.store.list_segment_keys().len(), 2, "the pinned and the current segment");
    }
    sleep_seconds(800).await;
    assert_eq!(node.store.list_segment_keys().len(), 1);
    assert_eq!(node.get_metadata().await.garbage_count, 0);
    assert_expired(&node, pinned).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_owner_serves_a_snapshot_only_if_it_was_current() {
    let (first, pinned) = start_with_pin().await;
    let second = first.fail_over().await;
    assert_eq!(second.query_ids(pinned).await.unwrap().len(), 300);
    second.write_rows(create_upsert(0..400)).await.unwrap();
    assert_eq!(second.query_ids(pinned).await.unwrap().len(), 300);

    let third = second.start_peer(create_config()).activate().await;
    assert_expired(&third, pinned).await;
    // The new owner collects the objects of the pin before the former owner has noticed the move.
    third.write_rows(create_upsert(0..1)).await.unwrap();
    sleep_seconds(200).await;
    second.engine.drop_caches().await;
    assert_expired(&second, pinned).await;
}

#[tokio::test(start_paused = true)]
async fn pin_of_a_former_owner_serves_no_purged_row() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..2)).await.unwrap();
    let version = first.engine.pin_snapshot(&first.name).await.unwrap().snapshot_version;
    let pinned = Consistency { pinned_version: Some(version), ..Consistency::default() };
    let reader = first.start_peer(create_config());
    assert_eq!(reader.query_ids(pinned).await.unwrap(), [0, 1]);
    let second = first.fail_over().await;
    second.write_rows(create_delete(0..1)).await.unwrap();
    second.engine.purge_namespace(&second.name).await.unwrap();
    second.revoke_lease();
    for node in [first, reader] {
        let result = node.query_ids(pinned).await;
        assert!(matches!(result, Err(EngineError::Ownership(_))), "{result:?}");
        assert_expired(&node.activate().await, pinned).await;
    }
}

#[tokio::test(start_paused = true)]
async fn eventual_query_does_not_pin_the_head_of_a_former_term() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..2)).await.unwrap();
    let version = first.engine.pin_snapshot(&first.name).await.unwrap().snapshot_version;
    let pinned = Consistency { pinned_version: Some(version), ..Consistency::default() };
    let second = first.fail_over().await;
    second.write_rows(create_delete(0..1)).await.unwrap();
    second.engine.purge_namespace(&second.name).await.unwrap();
    second.revoke_lease();
    let first = first.activate().await;
    let max_staleness = Some(Duration::from_secs(60));
    assert_expired(&first, Consistency { max_staleness, ..pinned }).await;
    assert_expired(&first, pinned).await;
}

#[tokio::test(start_paused = true)]
async fn deleting_the_namespace_ends_its_pins() {
    let (node, pinned) = start_with_pin().await;
    node.delete_namespace().await.unwrap();
    assert!(matches!(node.query_ids(pinned).await, Err(EngineError::NamespaceNotFound(_))));
    node.write_rows(create_upsert(0..1)).await.unwrap();
    assert_expired(&node, pinned).await;
    sleep_seconds(200).await;
    assert_eq!(node.store.list_segment_keys().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_least_recently_used_pin_is_evicted() {
    let (node, used) = start_with_pin().await;
    let mut versions = Vec::new();
    for index in 0..1100 {
        node.write_rows(create_upsert(0..1)).await.unwrap();
        versions.push(node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version);
        if index % 100 == 99 {
            assert_eq!(node.query_ids(used).await.unwrap().len(), 300);
        }
    }
    assert_expired(&node, Consistency { pinned_version: Some(versions[0]), ..used }).await;
}

/// Starts an owner with three segment objects, which it merges after 5 s.
async fn start_unsettled_owner() -> TestNode {
    let node = TestNode::start_owner().await;
    for start in [0, 300, 600] {
        node.write_rows(create_upsert(start..start + 300)).await.unwrap();
    }
    node
}

#[tokio::test(start_paused = true)]
async fn a_version_has_one_vector_index() {
    let node = start_unsettled_owner().await;
    let before = node.engine.pin_snapshot(&node.name).await.unwrap();
    sleep_seconds(10).await;
    let after = node.engine.pin_snapshot(&node.name).await.unwrap();
    assert_eq!((before.segments.len(), after.segments.len()), (3, 1));

    node.engine.drop_caches().await;
    node.store.take_requests();
    let pinned_version = Some(before.snapshot_version);
    node.query_ids(Consistency { pinned_version, ..Consistency::default() }).await.unwrap();
    let requests = node.store.take_requests();
    for name in before.segments.iter().flat_map(|segment| &segment.name) {
        assert!(requests.iter().any(|request| request.key.ends_with(name)), "{name} was not read");
    }
    assert!(after.snapshot_version > before.snapshot_version);
}

#[tokio::test(start_paused = true)]
async fn a_pin_below_min_snapshot_version_is_refused() {
    let (node, pinned) = start_with_pin().await;
    let version = node.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version;
    node.query_ids(Consistency { min_snapshot_version: version - 1, ..pinned }).await.unwrap();
    let result = node.query_ids(Consistency { min_snapshot_version: version, ..pinned }).await;
    assert!(matches!(result, Err(EngineError::InvalidRequest(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pin_does_not_wait_for_an_index_that_it_will_never_have() {
    let (node, _) = start_with_pin().await;
    let full_text = Some(Some(FullTextChange::default()));
    let schema = [("path".into(), AttributeChange { full_text, ..Default::default() })].into();
    node.write_rows(WriteRequest { schema, ..Default::default() }).await.unwrap();
    let pinned_version = Some(node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version);
    let pinned = Consistency { pinned_version, ..Consistency::default() };
    let text = TextQuery { input: TextInput::Text("src".into()), last_as_prefix: false };
    let query = create_query(Ranking::Score(Score::Bm25("path".into(), text)), None, &[]);
    let result = node.query_rows(query.clone(), pinned).await;
    assert!(matches!(result, Err(EngineError::Index(IndexError::IndexNotReady { .. }))));

    node.write_rows(create_upsert(300..301)).await.unwrap();
    sleep_seconds(10).await;
    let result = node.query_rows(query, pinned).await;
    assert!(matches!(result, Err(EngineError::SnapshotLacksIndex(..))), "{result:?}");
    assert_eq!(node.query_ids(pinned).await.unwrap().len(), 300);
}

#[tokio::test(start_paused = true)]
async fn a_pin_outlasts_the_purge_of_a_namespace_that_shares_its_objects() {
    for is_source_pinned in [true, false] {
        let source = TestNode::start_owner().await;
        source.write_rows(create_upsert(0..300)).await.unwrap();
        let branch = source.select_namespace("branch");
        branch.clone_namespace(&source, coldtier_engine::CloneMode::Branch).await.unwrap();
        let (node, purged) = if is_source_pinned { (source, branch) } else { (branch, source) };
        let version = node.engine.pin_snapshot(&node.name).await.unwrap().snapshot_version;
        node.write_rows(create_upsert(0..301)).await.unwrap();
        purged.delete_namespace().await.unwrap();
        purged.engine.purge_namespace(&purged.name).await.unwrap();
        node.engine.drop_caches().await;
        let pinned = Consistency { pinned_version: Some(version), ..Consistency::default() };
        assert_eq!(node.query_ids(pinned).await.unwrap().len(), 300);
    }
}

#[tokio::test(start_paused = true)]
async fn pins_of_the_current_version_retain_no_replaced_object() {
    let node = TestNode::start_owner().await;
    let create_random_row = |id| create_row(id, "size", Value::Uint(node.runtime.generate_u64()));
    let upserts = (0..5000).map(create_random_row).collect();
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
    let [replaced_key] = node.store.list_segment_keys().try_into().unwrap();
    node.write_rows(create_delete(0..1000)).await.unwrap();
    for _ in 0..5 {
        node.engine.pin_snapshot(&node.name).await.unwrap();
        sleep_seconds(100).await;
    }
    assert!(!node.store.list_segment_keys().contains(&replaced_key));
}
