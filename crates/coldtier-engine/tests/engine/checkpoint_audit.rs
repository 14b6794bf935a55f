//! Stores that lack checkpoints without any sign of it, after release 0.4.0 or a promotion.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{EngineConfig, skip_audit_of_new_store};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, keys};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use tokio::time::Instant;

use crate::branches::*;
use crate::harness::*;

fn create_auditing_config() -> EngineConfig {
    EngineConfig { audits_checkpoints: true, ..create_config() }
}

fn count_data_objects(node: &TestNode) -> usize {
    node.store.list_segment_keys().iter().filter(|key| !key.starts_with("store/")).count()
}

/// Creates a branch of which no record remains.
async fn create_unrecorded_branch(source: &TestNode, name: &str) {
    let key = keys::get_head_key(source.name.as_str());
    let head = source.store.objects.get_object(&key).unwrap();
    create_branch(source, name).await;
    sleep_seconds(1).await;
    source.store.objects.put_object(&key, head);
    lose_objects(source, |key| key == keys::get_holder_list_key(source.name.as_str()));
}

async fn upgrade_node(node: &TestNode, config: EngineConfig) -> TestNode {
    node.revoke_lease();
    node.start_peer(config).activate().await
}

async fn create_small_namespaces(node: &TestNode, count: usize) {
    let create = async |index| {
        let namespace = node.select_namespace(&format!("small-{index}"));
        namespace.write_rows(create_upsert(0..1)).await.unwrap();
    };
    stream::iter(0..count).for_each_concurrent(100, create).await;
}

#[tokio::test(start_paused = true)]
async fn purge_right_after_an_upgrade_or_a_promotion_keeps_the_segments_of_unrecorded_branches() {
    for config in [create_auditing_config(), EngineConfig { version_floor: 1, ..create_config() }] {
        for is_indirect in [false, true] {
            let source = start_with_source().await;
            let mut parent = source.clone();
            if is_indirect {
                parent = create_branch(&source, "parent").await;
            }
            create_unrecorded_branch(&parent, "fork").await;
            let source = upgrade_node(&source, config.clone()).await;
            if is_indirect {
                source.select_namespace("parent").delete_namespace().await.unwrap();
            }
            source.delete_namespace().await.unwrap();
            let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
            let branch = source.select_namespace("fork");
            assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
            sweep_namespaces(&[&source; 2]).await;
            assert_stored_ids(&branch, 0..300).await;
            branch.delete_namespace().await.unwrap();
            sweep_namespaces(&[&source]).await;
            assert_eq!((count_data_objects(&source), count_checkpoints(&source)), (0, 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_collection_sweep_or_purge_deletes_a_segment_before_the_audit_has_read_every_head() {
    let source = start_with_source().await;
    let sibling = create_branch(&source, "sibling").await;
    sleep_seconds(1).await;
    create_unrecorded_branch(&source, "fork").await;
    source.store.set_handler(|objects, request| match request.key.ends_with("/fork/head") {
        true => Err(BackendError::Unknown("status 500".into())),
        false => objects.apply_request(request),
    });
    let source = upgrade_node(&source, create_auditing_config()).await;
    let (sibling, unshared) =
        (source.select_namespace(sibling.name.as_str()), source.select_namespace("unshared"));
    unshared.write_rows(create_upsert(0..300)).await.unwrap();
    for node in [&source, &sibling, &unshared] {
        node.delete_namespace().await.unwrap();
    }
    for node in [&sibling, &source] {
        let error = node.engine.purge_namespace(&node.name).await.unwrap_err();
        assert!(error.to_string().contains("read every head"), "{error}");
    }
    sweep_namespaces(&[&source, &sibling, &unshared]).await;
    assert_eq!(count_data_objects(&source), 2);

    source.store.set_handler(|objects, request| objects.apply_request(request));
    sleep_seconds(2 * 24 * 3600).await;
    assert_eq!(count_data_objects(&source), 1);
    assert_stored_ids(&source.select_namespace("fork"), 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn audit_is_repeated_once_no_node_of_format_version_4_can_join() {
    let source = start_with_version(FormatVersion::V4).await;
    source.revoke_lease();
    let source = source.start_peer(create_auditing_config());
    source.set_write_version(FormatVersion::V4);
    let source = source.activate().await;
    sleep_seconds(60).await;
    create_unrecorded_branch(&source, "fork").await;
    let source = upgrade_node(&source, create_auditing_config()).await;
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_stored_ids(&source.select_namespace("fork"), 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_share_the_audit_and_a_later_one_reads_only_its_record() {
    const NAMESPACE_COUNT: usize = 20_000;
    let source = start_with_source().await;
    create_small_namespaces(&source, NAMESPACE_COUNT).await;
    source.delete_namespace().await.unwrap();
    source.revoke_lease();
    let started_at = Instant::now();
    // One node reads 200 heads a second.
    let nodes =
        join_all((0..8).map(|_| source.start_peer(create_auditing_config()).activate())).await;
    nodes[0].engine.purge_namespace(&source.name).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(50), "{:?}", started_at.elapsed());
    assert_eq!(count_data_objects(&source), 0);

    sleep_seconds(30).await;
    nodes.iter().for_each(TestNode::revoke_lease);
    source.store.take_requests();
    let _node = upgrade_node(&source, create_auditing_config()).await;
    sleep_seconds(10).await;
    let keys = Vec::from_iter(source.store.take_requests().into_iter().map(|request| request.key));
    assert_eq!(keys, ["store/checkpoint-audit"]);
}

#[tokio::test(start_paused = true)]
async fn audit_completes_although_each_node_runs_for_a_part_of_it() {
    let mut source = start_with_source().await;
    create_small_namespaces(&source, 6000).await;
    create_unrecorded_branch(&source, "fork").await;
    for _ in 0..4 {
        let (store, runtime) = (source.store.share_objects(), source.runtime.clone());
        *source.store.is_unreachable.lock() = true;
        source = TestNode::start(store, runtime, create_auditing_config(), None).activate().await;
        sleep_seconds(15).await;
    }
    source.delete_namespace().await.unwrap();
    let started_at = Instant::now();
    assert_eq!(source.engine.purge_namespace(&source.name).await.unwrap().retained_object_count, 1);
    assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_a_store_without_namespaces_skips_its_audit() {
    for is_new in [false, true] {
        let (store, runtime) = (Arc::<TestStore>::default(), Runtime::new(VirtualPlatform::new(0)));
        let node = TestNode::start(store.clone(), runtime, create_config(), None).activate().await;
        create_small_namespaces(&node, usize::from(!is_new)).await;
        let version = FormatVersion::LATEST.get_number();
        skip_audit_of_new_store(store.clone(), version, &node.runtime).await.unwrap();
        store.take_requests();
        let _node = upgrade_node(&node, create_auditing_config()).await;
        sleep_seconds(10).await;
        let requests = store.take_requests();
        assert_eq!(requests.iter().any(|r| matches!(r.operation, Operation::List { .. })), !is_new);
    }
}

/// A known issue: one node audits 200 heads a second.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "read every head")]
async fn purge_succeeds_right_after_the_upgrade_of_a_large_store() {
    let source = start_with_source().await;
    create_small_namespaces(&source, 15_000).await;
    source.delete_namespace().await.unwrap();
    let source = upgrade_node(&source, create_auditing_config()).await;
    source.engine.purge_namespace(&source.name).await.unwrap();
}
