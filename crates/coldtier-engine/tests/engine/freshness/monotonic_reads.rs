//! A write that one strong query has shown is in every later one, acknowledged or not.

use std::time::Duration;

use coldtier_engine::{CloneMode, Consistency, EngineError, HeadVersion};
use coldtier_index::format::FormatVersion;
use coldtier_storage::keys::get_head_key;
use futures::future::join;
use tokio::time::sleep;

use crate::harness::*;

/// Makes `owner` send a swap with row 1 that applies after 900 ms, and returns its successor.
async fn fail_over_with_late_swap(owner: &TestNode) -> TestNode {
    owner.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_millis(900)));
    let writer = owner.clone();
    tokio::spawn(async move { writer.write_rows(create_upsert(1..2)).await });
    while !owner.store.swap_faults.lock().is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    owner.fail_over().await
}

/// Queries a node that reads storage, and then `owner`.
async fn assert_monotonic_reads(owner: &TestNode) {
    let earlier_ids = owner.start_peer(create_config()).query_ids(Consistency::default()).await;
    let later_ids = owner.query_ids(Consistency::default()).await;
    let (earlier_ids, later_ids) = (earlier_ids.unwrap(), later_ids.unwrap());
    assert!(later_ids.starts_with(&earlier_ids), "{later_ids:?} followed {earlier_ids:?}");
}

#[tokio::test(start_paused = true)]
async fn new_owner_sees_or_fences_the_late_swap_of_its_predecessor() {
    for query_count in 1..4 {
        let first = TestNode::start_owner().await;
        first.write_rows(create_upsert(0..1)).await.unwrap();
        let second = fail_over_with_late_swap(&first).await;
        for _ in 0..query_count {
            second.assert_ids(0..1).await;
        }
        sleep_seconds(10).await;
        let confirmed_sequence = second.engine.confirm_leased_head(&second.name);
        assert_monotonic_reads(&second).await;
        assert_eq!(confirmed_sequence.is_some(), query_count > 1);
    }
}

#[tokio::test(start_paused = true)]
async fn new_owner_sees_the_late_creation_of_a_namespace() {
    let second = fail_over_with_late_swap(&TestNode::start_owner().await).await;
    for _ in 0..3 {
        let result = second.query_ids(Consistency::default()).await;
        assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    }
    sleep_seconds(10).await;
    assert_monotonic_reads(&second).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_reused_namespace_is_fenced_and_only_once_in_a_term() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.fail_over().await;
    second.store.take_requests();
    for expected_put_count in [0, 1] {
        second.assert_ids(0..1).await;
        sleep_seconds(1).await;
        assert_eq!(second.store.take_put_count(), expected_put_count);
    }
    sleep_seconds(10).await;
    second.engine.drop_caches().await;
    for expected_request_count in [1, 0] {
        second.assert_ids(0..1).await;
        sleep_seconds(1).await;
        assert_eq!(second.store.take_requests().len(), expected_request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn swap_with_a_delayed_response_stays_visible() {
    for delay_ms in [150, 400, 2000] {
        let owner = TestNode::start_owner().await;
        owner.write_rows(create_upsert(0..1)).await.unwrap();
        let fault = SwapFault::DroppedResponse(Duration::from_millis(delay_ms));
        owner.store.swap_faults.lock().push_back(fault);
        let query_during_swap = async {
            sleep(Duration::from_millis(10)).await;
            assert_monotonic_reads(&owner).await;
        };
        join(owner.write_rows(create_upsert(1..2)), query_during_swap).await.0.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn owner_confirms_no_head_that_a_replica_has_read_ahead_of_it() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    let replica = owner.start_peer(create_config());
    owner.store.swap_faults.lock().push_back(SwapFault::DroppedResponse(Duration::from_secs(2)));
    let query_during_swap = async {
        sleep(Duration::from_millis(10)).await;
        assert_eq!(replica.query_ids(EVENTUAL).await.unwrap(), [0, 1]);
        let request = replica.engine.create_head_request(&replica.name);
        let update =
            owner.engine.export_current_head(&owner.name, &request.get_known_version()).await;
        let confirmed_sequence = Some(request.apply_update(update.unwrap()).await.unwrap());
        let consistency = Consistency { confirmed_sequence, ..Consistency::default() };
        owner.assert_ids(replica.query_ids(consistency).await.unwrap()).await;
    };
    join(owner.write_rows(create_upsert(1..2)), query_during_swap).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn cold_rounds_overlap_the_wait_of_a_node_without_the_lease() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..300)).await.unwrap();
    // The second delay stands for two more rounds of 80 ms.
    for (delay_ms, duration_ms_max) in [(0, 305), (160, 325)] {
        let (peer, started_at) = (owner.start_peer(create_config()), owner.runtime.now());
        let delay_second_round = async {
            sleep(Duration::from_millis(50)).await;
            *owner.store.next_response_delay.lock() = Duration::from_millis(delay_ms);
        };
        join(peer.assert_ids(0..300), delay_second_round).await;
        let duration = owner.runtime.now() - started_at;
        assert!(duration <= Duration::from_millis(duration_ms_max), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_reads_do_not_end_the_doubt_after_an_unknown_outcome() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    owner.store.swap_faults.lock().push_back(SwapFault::DroppedResponse(Duration::ZERO));
    let key = get_head_key(owner.name.as_str());
    owner.store.set_handler(move |_, request| {
        let corrupt_store = coldtier_storage::MemoryBackend::default();
        corrupt_store.put_object(&key, vec![0; 100].into());
        corrupt_store.apply_request(request)
    });
    let result = owner.write_rows(create_upsert(1..2)).await;
    assert!(matches!(result, Err(EngineError::UnknownOutcome(_))), "{result:?}");
    sleep_seconds(3).await;
    owner.store.set_handler(|objects, request| objects.apply_request(request));
    owner.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn previous_owner_exports_no_head_that_a_late_swap_may_replace() {
    let first = TestNode::start_owner().await;
    let can_export = |node: &TestNode, activated_at| {
        node.engine.export_term_head(&node.name, &HeadVersion::default(), activated_at).is_some()
    };
    let activated_at = first.get_activation_time();
    first.write_rows(create_upsert(0..1)).await.unwrap();
    assert!(can_export(&first, activated_at));
    first.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(60)); 200]);
    first.write_rows(create_upsert(1..2)).await.unwrap_err();
    let second = first.fail_over().await;
    sleep_seconds(40).await;
    assert!(!can_export(&first, activated_at));
    second.assert_ids(0..1).await;
    assert!(!can_export(&second, second.get_activation_time()));
}

#[tokio::test(start_paused = true)]
async fn failed_fence_is_not_resent_and_may_apply_late() {
    let first = TestNode::start_owner().await;
    first.write_rows(create_upsert(0..1)).await.unwrap();
    let second = first.fail_over().await;
    second.store.take_requests();
    second.store.swap_faults.lock().extend([SwapFault::LateArrival(Duration::from_secs(5)); 100]);
    for _ in 0..2 {
        second.assert_ids(0..1).await;
    }
    sleep_seconds(10).await;
    assert_eq!(second.store.take_put_count(), 1);

    second.store.swap_faults.lock().clear();
    second.write_rows(create_upsert(1..2)).await.unwrap();
    second.assert_ids(0..2).await;
    assert_monotonic_reads(&second).await;
}

/// In format version 3, a branch reads the source's head like a copy, instead of asking its owner.
#[tokio::test(start_paused = true)]
async fn copy_or_branch_on_another_node_shows_no_write_before_its_source() {
    use FormatVersion::{V3, V4};
    for (mode, version) in [(CloneMode::Copy, V4), (CloneMode::Branch, V3), (CloneMode::Branch, V4)]
    {
        let mut shown_write_count = 0;
        for offset_ms in (0..400).step_by(20) {
            let source = TestNode::start_owner().await;
            let clone =
                source.start_peer(create_config()).select_namespace("clone").activate().await;
            clone.route_to_owner(&source);
            [&source, &clone].iter().for_each(|node| node.set_write_version(version));
            source.write_rows(create_upsert(0..1)).await.unwrap();
            // A destination that exists needs no marker, so the operation is as short as it can be.
            clone.write_rows(create_upsert(0..1)).await.unwrap();
            clone.write_rows(create_delete(0..1)).await.unwrap();
            let write_source = async {
                sleep(Duration::from_millis(offset_ms)).await;
                let fault = SwapFault::DroppedResponse(Duration::from_secs(2));
                source.store.swap_faults.lock().push_back(fault);
                source.write_rows(create_upsert(1..2)).await.unwrap();
            };
            let compare_rows = async {
                sleep(Duration::from_millis(30)).await;
                clone.clone_namespace(&source, mode).await.unwrap();
                let cloned_ids = clone.query_ids(Consistency::default()).await.unwrap();
                let source_ids = source.query_ids(Consistency::default()).await.unwrap();
                assert!(
                    source_ids.starts_with(&cloned_ids),
                    "{source_ids:?} followed {cloned_ids:?}"
                );
                shown_write_count += usize::from(cloned_ids == [0, 1]);
            };
            join(write_source, compare_rows).await;
        }
        assert!(shown_write_count > 0, "no {mode:?} has included the write");
    }
}
