//! A store rolls a head back, its next owner commits other swaps, and a node still has the lost head.

use coldtier_engine::{CloneMode, Consistency};
use coldtier_storage::backend::{Operation, PutCondition, Request};
use coldtier_storage::{RequestClass, keys};

use crate::harness::*;

/// Returns the new owner, whose head has the rows 0 to 1,999, and a node whose head also has
/// `lost_write_count` deletions from row 0 on.
async fn start_after_rollback(lost_write_count: u64) -> (TestNode, TestNode) {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..2000)).await.unwrap();
    let key = keys::get_head_key(owner.name.as_str());
    let body = owner.store.objects.get_object(&key).unwrap();
    for id in 0..lost_write_count {
        owner.write_rows(create_delete(id..id + 1)).await.unwrap();
    }
    let replica = owner.start_peer(create_config());
    replica.assert_ids(lost_write_count..2000).await;
    let operation = Operation::Put { body, condition: PutCondition::Always };
    let request = Request { key, operation, class: RequestClass::Bulk, sink: None };
    owner.store.objects.apply_request(request).unwrap();
    (owner.fail_over().await, replica)
}

#[tokio::test(start_paused = true)]
async fn replica_follows_the_owner_at_a_lower_equal_or_higher_sequence() {
    for (lost_write_count, write_count) in [(5, 1), (5, 5), (5, 8), (140, 1)] {
        for is_invalidated in [false, true] {
            let (owner, replica) = start_after_rollback(lost_write_count).await;
            for id in (2000 - write_count..2000).rev() {
                owner.write_rows(create_delete(id..id + 1)).await.unwrap();
            }
            if is_invalidated {
                replica.engine.drop_caches().await;
            }
            let request = replica.engine.create_head_request(&replica.name);
            let known = request.get_known_version();
            let update = owner.engine.export_current_head(&owner.name, &known).await.unwrap();
            let confirmed_sequence = Some(request.apply_update(update).await.unwrap());
            let consistency = Consistency { confirmed_sequence, ..Default::default() };
            let ids = replica.query_ids(consistency).await.unwrap();
            assert!(ids.into_iter().eq(0..2000 - write_count), "{lost_write_count} {write_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lost_head_does_not_answer_a_read_that_the_owner_has_confirmed() {
    let (owner, replica) = start_after_rollback(5).await;
    owner.write_rows(create_delete(1999..2000)).await.unwrap();
    let confirmed = owner.engine.confirm_leased_head(&owner.name).unwrap();
    assert!(!replica.engine.has_cached_head(&replica.name, confirmed));
    assert!(owner.engine.has_cached_head(&owner.name, confirmed));
}

#[tokio::test(start_paused = true)]
async fn branch_has_the_deletions_of_its_source() {
    for deleted_count in [0, 3, 5] {
        let (owner, other) = start_after_rollback(5).await;
        owner.write_rows(create_delete(2000 - deleted_count..2001)).await.unwrap();
        other.route_to_owner(&owner);
        let branch = other.activate().await.select_namespace("branch");
        branch.clone_namespace(&owner, CloneMode::Branch).await.unwrap();
        branch.assert_ids(0..2000 - deleted_count).await;
    }
}
