//! Deleting, copying and listing namespaces.

use std::time::Duration;

use coldtier_engine::{Consistency, EngineConfig, EngineError};
use coldtier_storage::keys;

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
    let run_copy = || copy.engine.copy_namespace(&source.name, &copy.name, copy.create_options());
    assert_eq!(run_copy().await.unwrap().row_counts.upserted, 305);
    assert!(matches!(run_copy().await, Err(EngineError::InvalidRequest(_))));

    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    copy.fail_over().await.select_namespace("copy").assert_ids(0..305).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_an_oversized_segment_is_refused_before_it_stores_an_object() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source.revoke_lease();
    let config = EngineConfig { copied_segment_bytes_max: 1000, ..create_config() };
    let copy = source.start_peer(config).activate().await.select_namespace("copy");
    let expected_keys = copy.store.objects.list_keys();

    let result = copy.engine.copy_namespace(&source.name, &copy.name, copy.create_options()).await;
    let Err(EngineError::InvalidRequest(message)) = result else { panic!("{result:?}") };
    assert!(message.contains("a copy allows at most 1000;"), "{message}");
    assert_eq!(copy.store.objects.list_keys(), expected_keys);
}

#[tokio::test(start_paused = true)]
async fn copy_that_misses_its_deadline_is_not_applied() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let copy = source.select_namespace("copy");
    let run_copy = || copy.engine.copy_namespace(&source.name, &copy.name, copy.create_options());
    *copy.store.copy_duration.lock() = Duration::from_secs(11);
    let result = run_copy().await;
    assert!(matches!(result, Err(EngineError::CopyTimeout { byte_count: 1.., .. })), "{result:?}");
    let result = copy.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");

    *copy.store.copy_duration.lock() = Duration::from_secs(8);
    run_copy().await.unwrap();
    copy.assert_ids(0..300).await;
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
