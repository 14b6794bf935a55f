//! The lifecycle of striped segments.

use coldtier_engine::{CloneMode, EngineConfig};
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_storage::BackendError;
use coldtier_storage::backend::Operation;
use coldtier_storage::keys::{self, MEMBER_COUNT};

use crate::harness::*;

async fn start_striping_owner(striped_segment_bytes_min: u64) -> TestNode {
    let config =
        EngineConfig { stripe_bytes: Some(4096), striped_segment_bytes_min, ..create_config() };
    let node = TestNode::start_owner().await;
    node.revoke_lease();
    node.start_peer(config).activate().await
}

fn count_members(node: &TestNode) -> usize {
    node.store.objects.list_keys().iter().filter_map(|key| keys::parse_member_key(key)).count()
}

#[tokio::test(start_paused = true)]
async fn only_large_segments_are_striped() {
    for (version, bytes_min, member_count) in [
        (FormatVersion::V3, 1 << 20, 0),
        (FormatVersion::V3, 0, MEMBER_COUNT),
        (FormatVersion::LATEST, 1 << 20, 0),
        (FormatVersion::LATEST, 0, MEMBER_COUNT),
    ] {
        let node = start_striping_owner(bytes_min).await;
        node.set_write_version(version);
        node.write_rows(create_upsert(0..600)).await.unwrap();
        assert_eq!(count_members(&node), member_count);
        node.fail_over().await.assert_ids(0..600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn clone_of_a_striped_segment_outlives_its_source_and_is_collected() {
    for mode in [CloneMode::Copy, CloneMode::Branch] {
        let source = start_striping_owner(0).await;
        source.write_rows(create_upsert(0..600)).await.unwrap();
        let clone = source.select_namespace("clone");
        clone.clone_namespace(&source, mode).await.unwrap();
        source.delete_namespace().await.unwrap();
        sleep_seconds(200).await;
        source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
        assert_eq!(count_members(&source), MEMBER_COUNT);
        source.start_peer(create_config()).select_namespace("clone").assert_ids(0..600).await;

        clone.delete_namespace().await.unwrap();
        sleep_seconds(200).await;
        assert_eq!(count_members(&source), 0);
    }
}

/// Starts an owner with striped segments of descending size, whose copies pass through it.
async fn start_owner_without_store_copies() -> TestNode {
    let node = start_striping_owner(0).await;
    for ids in [0..900, 900..1500, 1500..1800] {
        node.write_rows(create_upsert(ids)).await.unwrap();
    }
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Copy { .. } => Err(BackendError::Refused("another bucket".into())),
        _ => objects.apply_request(request),
    });
    node
}

#[tokio::test(start_paused = true)]
async fn wait_for_other_striped_copies_does_not_count_toward_the_deadline() {
    let source = start_owner_without_store_copies().await;
    let copy_source = async |index| {
        let copy = source.select_namespace(&format!("copy-{index}"));
        copy.clone_namespace(&source, CloneMode::Copy).await.unwrap();
    };
    futures::future::join_all((0..32).map(copy_source)).await;
    source.select_namespace("copy-31").assert_ids(0..1800).await;
}

/// A small segment that waited for a large one would be collected meanwhile, and restart the copy.
#[tokio::test(start_paused = true)]
async fn copy_reads_the_smallest_striped_segment_first() {
    let source = start_owner_without_store_copies().await;
    let segments = source.get_metadata().await.segments;
    source.engine.drop_caches().await;
    source.store.take_requests();
    source.select_namespace("copy").clone_namespace(&source, CloneMode::Copy).await.unwrap();
    let mut indexes = Vec::from_iter(source.store.take_requests().iter().filter_map(|request| {
        segments.iter().position(|segment| request.key.contains(segment.name.as_ref().unwrap()))
    }));
    indexes.dedup();
    assert_eq!(indexes, [2, 1, 0]);
}

/// A node can fail after it has completed, or deleted, any subset of the members.
#[tokio::test(start_paused = true)]
async fn sweep_and_purge_delete_any_single_orphaned_member() {
    let writer = start_striping_owner(0).await;
    writer.write_rows(create_upsert(0..600)).await.unwrap();
    let node = writer.fail_over().await;
    let name = SegmentName { generation: 0, nonce: 1 }.with_stripe_length(Some(4096));
    let key = keys::get_object_key(node.name.as_str(), &name.to_string());
    for index in 0..2 * MEMBER_COUNT {
        node.store.objects.put_object(&keys::get_member_key(&key, index / 2), "orphan".into());
        match index % 2 {
            0 => node.engine.sweep_slot(node.name.compute_slot()).await.unwrap(),
            _ => drop(node.engine.purge_namespace(&node.name).await.unwrap()),
        }
        assert_eq!(count_members(&node), MEMBER_COUNT);
    }
    node.assert_ids(0..600).await;
}
