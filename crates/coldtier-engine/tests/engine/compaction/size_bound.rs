//! Segments stay within their size bound, and work on one does not touch the others.

use std::collections::BTreeSet;

use coldtier_engine::{EngineConfig, NamespaceMetadata};

use crate::harness::*;

const SEGMENT_ROW_COUNT_MAX: u64 = 1000;
const OBJECT_COUNT_MAX: usize = 4;

async fn start_bounded_node() -> TestNode {
    let config = EngineConfig {
        segment_row_count_max: SEGMENT_ROW_COUNT_MAX,
        segment_count_max: OBJECT_COUNT_MAX,
        ..create_config()
    };
    TestNode::start_owner().await.start_peer(config).activate().await
}

fn list_full_objects(metadata: &NamespaceMetadata) -> BTreeSet<String> {
    let segments = metadata.segments.iter().filter(|s| s.row_count >= SEGMENT_ROW_COUNT_MAX / 2);
    segments.filter_map(|segment| segment.name.clone()).collect()
}

fn assert_bounded(metadata: &NamespaceMetadata) {
    assert!(metadata.segments.iter().all(|s| s.row_count <= SEGMENT_ROW_COUNT_MAX), "{metadata:?}");
}

#[tokio::test(start_paused = true)]
async fn load_continues_beyond_the_object_limit_and_never_rewrites_a_full_segment() {
    let node = start_bounded_node().await;
    let mut full_objects = BTreeSet::new();
    for start in (0..9000).step_by(60) {
        node.write_rows(create_upsert(start..start + 60)).await.unwrap();
        let metadata = node.get_metadata().await;
        assert_bounded(&metadata);
        assert!(list_full_objects(&metadata).is_superset(&full_objects));
        full_objects = list_full_objects(&metadata);
    }
    sleep_seconds(200).await;
    let metadata = node.get_metadata().await;
    assert!(list_full_objects(&metadata).is_superset(&full_objects));
    assert!(full_objects.len() >= 2 * OBJECT_COUNT_MAX);
    assert!(metadata.segments.len() <= list_full_objects(&metadata).len() + 2, "{metadata:?}");
    assert_eq!(metadata.unsettled_row_count, 0);
    node.assert_ids(0..9000).await;
}

#[tokio::test(start_paused = true)]
async fn oversized_segment_is_split_and_keeps_concurrent_deletions() {
    let node = start_bounded_node().await;
    node.write_rows(create_upsert(0..4500)).await.unwrap();
    assert_eq!(node.engine.get_metrics().compaction_backlog, 1);
    node.write_rows(create_delete(880..920)).await.unwrap();
    sleep_seconds(20).await;
    let metadata = node.get_metadata().await;
    assert_bounded(&metadata);
    assert_eq!((list_full_objects(&metadata).len(), metadata.unsettled_row_count), (5, 0));
    node.assert_ids((0..880).chain(920..4500)).await;
}

#[tokio::test(start_paused = true)]
async fn purge_and_deletions_rewrite_only_the_affected_segments() {
    let node = start_bounded_node().await;
    for start in (0..6000).step_by(1000) {
        node.write_rows(create_upsert(start..start + 1000)).await.unwrap();
    }
    let before = list_full_objects(&node.get_metadata().await);
    node.write_rows(create_delete(999..1001)).await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
    let after_purge = list_full_objects(&node.get_metadata().await);
    assert_eq!((after_purge.len(), before.intersection(&after_purge).count()), (6, 4));

    node.write_rows(create_delete(3000..3200)).await.unwrap();
    sleep_seconds(20).await;
    let after_deletion = list_full_objects(&node.get_metadata().await);
    assert_eq!((after_deletion.len(), after_purge.intersection(&after_deletion).count()), (6, 5));
    node.assert_ids((0..999).chain(1001..3000).chain(3200..6000)).await;
}
