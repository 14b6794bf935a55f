//! The upgrade of stored segments to the current format version.

use coldtier_engine::{Consistency, HeadSummary};
use coldtier_index::model::Value;
use coldtier_index::segment::FormatVersion;
use coldtier_storage::keys;

use crate::harness::*;

async fn list_object_versions(node: &TestNode) -> Vec<u8> {
    let segments = node.get_metadata().await.segments.into_iter();
    segments.filter(|segment| segment.name.is_some()).map(|object| object.format_version).collect()
}

/// Returns namespaces of one node that each have 300 rows of about `row_bytes` in version 1.
async fn create_namespaces<const N: usize>(row_bytes: usize) -> [TestNode; N] {
    let owner = TestNode::start_owner().await;
    owner.set_write_version(FormatVersion::V1);
    let nodes = std::array::from_fn(|index| owner.select_namespace(&format!("namespace-{index}")));
    for node in &nodes {
        let mut request = create_upsert(0..300);
        for row in &mut request.upserts {
            row.attributes.push(("payload".into(), Value::Bytes(vec![7; row_bytes])));
        }
        node.write_rows(request).await.unwrap();
        node.assert_ids(0..300).await;
    }
    sleep_seconds(20).await;
    owner.set_write_version(FormatVersion::V2);
    nodes
}

#[tokio::test(start_paused = true)]
async fn only_a_queried_or_written_namespace_is_upgraded() {
    let [queried, written, idle] = create_namespaces(10).await;
    queried.assert_ids(0..300).await;
    sleep_seconds(1).await;
    written.write_rows(create_delete(0..1)).await.unwrap();
    written.write_rows(create_delete(1..2)).await.unwrap();
    sleep_seconds(2 * create_config().sweep_interval.as_secs()).await;
    for (node, expected_version) in [(&queried, 2), (&written, 2), (&idle, 1)] {
        assert_eq!(list_object_versions(node).await, [expected_version], "{}", node.name);
    }
    queried.assert_ids(0..300).await;
    written.assert_ids(2..300).await;
}

#[tokio::test(start_paused = true)]
async fn a_query_upgrades_a_segment_to_each_later_version() {
    let [node] = create_namespaces(10).await;
    for version in [FormatVersion::V2, FormatVersion::V3] {
        node.set_write_version(version);
        node.assert_ids(0..300).await;
        sleep_seconds(2).await;
        assert_eq!(list_object_versions(&node).await, [version.get_number()]);
    }
}

#[tokio::test(start_paused = true)]
async fn upgrades_keep_to_their_byte_rate() {
    // 12 MB use the budget of 3 s.
    let [first, second] = create_namespaces(40_000).await;
    for expected_version in [1, 1, 2] {
        for node in [&first, &second] {
            node.query_ids(Consistency::default()).await.unwrap();
        }
        sleep_seconds(2).await;
        assert_eq!(list_object_versions(&first).await, [2]);
        assert_eq!(list_object_versions(&second).await, [expected_version]);
    }
}

#[tokio::test(start_paused = true)]
async fn version_1_stores_no_row_without_one_of_its_vectors() {
    let node = TestNode::start_owner().await;
    let mut new_column = create_upsert(1..1);
    new_column.schema.insert("embedding".into(), new_column.schema["vector"].clone());
    let mut missing_vector = create_upsert(1..2);
    missing_vector.upserts[0].attributes.retain(|(name, _)| &**name != "vector");
    missing_vector.allow_missing_vectors = true;
    let mut one_of_two_vectors = new_column.clone();
    one_of_two_vectors.upserts = create_upsert(0..1).upserts;
    let other = node.select_namespace("other");
    let writes = [(&node, new_column), (&node, missing_vector), (&other, one_of_two_vectors)];

    node.set_write_version(FormatVersion::V1);
    node.write_rows(create_upsert(0..1)).await.unwrap();
    for (node, request) in writes.clone() {
        let message = node.write_rows(request).await.map(drop).unwrap_err().to_string();
        assert!(message.contains("format version 2"), "{message}");
    }
    node.set_write_version(FormatVersion::V2);
    for (node, request) in writes {
        node.write_rows(request).await.unwrap();
    }
}

fn get_head_version(node: &TestNode) -> u8 {
    let bytes = node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).unwrap();
    HeadSummary::decode(&node.name, &bytes).unwrap().format_version
}

#[tokio::test(start_paused = true)]
async fn switch_to_version_4_rewrites_no_segment() {
    let node = TestNode::start_owner().await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let segment_keys = node.store.list_segment_keys();
    assert_eq!((segment_keys.len(), get_head_version(&node)), (1, 3));

    node.set_write_version(FormatVersion::V4);
    node.write_rows(create_upsert(300..301)).await.unwrap();
    node.assert_ids(0..301).await;
    sleep_seconds(2 * create_config().sweep_interval.as_secs()).await;
    assert_eq!((node.store.list_segment_keys(), get_head_version(&node)), (segment_keys, 4));
}

#[tokio::test(start_paused = true)]
async fn node_with_an_outdated_map_does_not_lower_the_version_of_a_head() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let node = node.fail_over().await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(1..2)).await.unwrap();
    assert_eq!(get_head_version(&node), 4);
}
