//! The lifecycle of striped segments.

use coldtier_engine::{CloneMode, EngineConfig};
use coldtier_index::plan::SegmentName;
use coldtier_index::segment::FormatVersion;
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
async fn only_large_segments_of_version_2_are_striped() {
    for (version, bytes_min, member_count) in [
        (FormatVersion::V1, 0, 0),
        (FormatVersion::V2, 1 << 20, 0),
        (FormatVersion::V2, 0, MEMBER_COUNT),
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
