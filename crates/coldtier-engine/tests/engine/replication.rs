//! Heads that pass between nodes.

use coldtier_engine::{Consistency, HeadVersion};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn replica_gets_heads_and_flushed_segments_without_storage() {
    let owner = TestNode::start_owner().await;
    let replica = owner.start_peer(create_config());
    for end in [10, 500, 510] {
        owner.write_rows(create_upsert(0..end)).await.unwrap();
        sleep_seconds(10).await;
        let request = replica.engine.create_head_request(&replica.name);
        let known = request.get_known_version();
        let update = owner.engine.export_current_head(&owner.name, &known).await.unwrap();
        owner.store.take_requests();
        let confirmed_sequence = Some(request.apply_update(update).unwrap());
        let ids = replica.query_ids(Consistency { confirmed_sequence, ..Default::default() }).await;
        assert_eq!(ids.unwrap(), Vec::from_iter(0..end));
        assert_eq!(owner.store.take_requests().len(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_update_does_not_replace_a_newer_head() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.fail_over().await;
    let request = second.engine.create_head_request(&second.name);
    let known = request.get_known_version();
    let update = first.engine.export_current_head(&first.name, &known).await.unwrap();
    second.write_rows(create_upsert(0..2)).await.unwrap();
    second.engine.drop_caches().await;
    request.apply_update(update).unwrap();
    second.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn previous_owner_exports_only_a_head_of_its_tenure() {
    let node = TestNode::start_owner().await;
    let activated_at = node.get_activation_time();
    sleep_seconds(1).await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let known = HeadVersion::default();
    assert!(node.engine.export_tenure_head(&node.name, &known, activated_at).is_some());
    assert!(node.engine.export_tenure_head(&node.name, &known, node.runtime.now()).is_none());
}

#[tokio::test(start_paused = true)]
async fn new_owner_inherits_only_until_its_first_commit() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.start_peer(create_config());
    second.engine.preload_namespace(&second.name).await.unwrap();
    sleep_seconds(1).await;
    first.revoke_lease();
    let second = second.activate().await;
    let activates_at = second.get_activation_time();
    let can_inherit = || second.engine.create_head_request(&second.name).can_inherit(activates_at);
    assert!(can_inherit());
    second.write_rows(create_upsert(0..2)).await.unwrap();
    assert!(!can_inherit());
    second.engine.drop_caches().await;
    assert!(!can_inherit());
}

#[tokio::test(start_paused = true)]
async fn replaced_object_leaves_the_memory_of_a_replica_after_one_second() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..2000)).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let replica = owner.start_peer_with_disk(directory.path());
    replica.engine.preload_namespace(&replica.name).await.unwrap();
    let mut working_set = replica.engine.create_working_set(&replica.name);
    assert_eq!(working_set.load_head_objects(&[]), 0);
    let loaded_bytes = replica.engine.get_cached_bytes();

    owner.write_rows(create_delete(0..2000)).await.unwrap();
    replica.assert_ids([]).await;
    for (delay_seconds, is_cached) in [(0, true), (2, false)] {
        sleep_seconds(delay_seconds).await;
        working_set.load_head_objects(&[]);
        assert_eq!(replica.engine.get_cached_bytes() > loaded_bytes / 2, is_cached);
    }
}

#[tokio::test(start_paused = true)]
async fn first_head_counts_as_loaded_while_newer_objects_are_missing() {
    let owner = TestNode::start_owner().await;
    let replica = owner.start_peer(create_config());
    let mut working_set = replica.engine.create_working_set(&replica.name);
    for (ids, is_loaded) in [(0..2000, false), (2000..4000, true)] {
        owner.write_rows(create_upsert(ids)).await.unwrap();
        replica.engine.confirm_head(&replica.name).await.unwrap();
        assert!(working_set.load_head_objects(&[]) > 0);
        assert_eq!(working_set.has_loaded_first_head(), is_loaded);
        sleep_seconds(1).await;
    }
}
