//! The older deletions of a large namespace are in an object while it takes writes.

use std::sync::Arc;

use coldtier_engine::*;
use coldtier_index::format::FormatVersion;
use coldtier_storage::backend::{Operation, Request};
use coldtier_storage::{BackendError, RequestClass};

use crate::harness::*;

const ROW_COUNT: u64 = 9000;

/// The bitmap of the ids below this has 1.2 KB, and causes no rewrite.
const DELETED_COUNT: u64 = 600;

fn create_deletion_config() -> EngineConfig {
    EngineConfig { inline_deletion_count_max: 20, ..create_config() }
}

/// Deletes all but the last of the first [`DELETED_COUNT`] rows with one write, and then the last.
async fn load_namespace(node: TestNode) -> TestNode {
    node.write_rows(create_upsert(0..ROW_COUNT)).await.unwrap();
    node.write_rows(create_delete(0..DELETED_COUNT - 1)).await.unwrap();
    node.write_rows(create_delete(DELETED_COUNT - 1..DELETED_COUNT)).await.unwrap();
    node
}

async fn start_owner(config: EngineConfig) -> TestNode {
    TestNode::start_owner().await.start_peer(config).activate().await
}

fn list_deletion_keys(node: &TestNode) -> Vec<String> {
    let is_deletion_object =
        |key: &String| node.store.objects.get_object(key).unwrap().starts_with(b"CTDL");
    node.store.list_segment_keys().into_iter().filter(is_deletion_object).collect()
}

#[tokio::test(start_paused = true)]
async fn swaps_omit_the_older_deletions_until_the_namespace_is_idle() {
    let inline = load_namespace(start_owner(create_config()).await).await;
    let node = load_namespace(start_owner(create_deletion_config()).await).await;
    let saved_bytes = inline.get_metadata().await.head_bytes - node.get_metadata().await.head_bytes;
    assert!(saved_bytes > 1100, "{saved_bytes}");
    assert_eq!(list_deletion_keys(&node).len(), 1);
    node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
    node.start_peer(create_config()).assert_ids(DELETED_COUNT..ROW_COUNT).await;

    node.write_rows(create_delete(DELETED_COUNT..DELETED_COUNT + 30)).await.unwrap();
    assert_eq!(list_deletion_keys(&node).len(), 2);
    node.start_peer(create_config()).assert_ids(DELETED_COUNT + 30..ROW_COUNT).await;
    sleep_seconds(400).await;
    assert_eq!(list_deletion_keys(&node).len(), 0);
    node.fail_over().await.assert_ids(DELETED_COUNT + 30..ROW_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_branches_and_copies_have_all_deletions() {
    let node = load_namespace(start_owner(create_deletion_config()).await).await;
    let replica = node.start_peer(create_deletion_config());
    let request = replica.engine.create_head_request(&replica.name);
    let known = request.get_known_version();
    let update = node.engine.export_current_head(&node.name, &known).await.unwrap();
    request.apply_update(update).await.unwrap();
    replica.assert_ids(DELETED_COUNT..ROW_COUNT).await;

    node.revoke_lease();
    let node = replica.activate().await;
    node.write_rows(create_delete(ROW_COUNT - 1..ROW_COUNT)).await.unwrap();
    for (name, mode) in [("branch", CloneMode::Branch), ("copy", CloneMode::Copy)] {
        node.select_namespace(name).clone_namespace(&node, mode).await.unwrap();
    }
    node.delete_namespace().await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
    assert!(list_deletion_keys(&node).iter().all(|key| !key.contains("/repository/")));
    let node = node.fail_over().await;
    for name in ["branch", "copy"] {
        node.select_namespace(name).assert_ids(DELETED_COUNT..ROW_COUNT - 1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn lost_object_fails_queries_and_the_backup_restores_its_deletions() {
    let backup_store = Some(BackupStore(vec![Arc::<TestStore>::default()]));
    let config = EngineConfig { backup_store, ..create_deletion_config() };
    let node = load_namespace(start_owner(config).await).await;
    sleep_seconds(60).await;
    let [key] = list_deletion_keys(&node).try_into().unwrap();
    let (operation, class) = (Operation::Delete, RequestClass::Bulk);
    node.store.objects.apply_request(Request { key, operation, class, sink: None }).unwrap();
    node.engine.drop_caches().await;
    let result = node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::CorruptHead { .. })), "{:?}", result.map(drop));

    let options = node.create_options();
    let (source, condition) =
        (node.name.clone(), coldtier_engine::RestoreCondition::Damaged(Vec::new()));
    let request = coldtier_engine::BackupRestoreRequest { source, selector: None, condition };
    node.engine.restore_from_backup(&request, &node.name, options).await.unwrap();
    node.fail_over().await.assert_ids(DELETED_COUNT..ROW_COUNT).await;
}

#[tokio::test(start_paused = true)]
async fn deletions_stay_in_the_head_in_version_3_and_if_their_upload_fails() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        let node = start_owner(create_deletion_config()).await;
        node.set_write_version(version);
        node.store.set_handler(move |objects, request| match &request.operation {
            Operation::Put { body, .. } if body.starts_with(b"CTDL") => {
                assert_eq!(version, FormatVersion::V4);
                Err(BackendError::Refused("status 403".into()))
            }
            _ => objects.apply_request(request),
        });
        let node = load_namespace(node).await;
        node.fail_over().await.assert_ids(DELETED_COUNT..ROW_COUNT).await;
    }
}
