//! Garbage collection and the orphan sweep.

use std::time::Duration;

use coldtier_engine::{CloneMode, Consistency, EngineConfig};
use coldtier_storage::backend::Operation;
use coldtier_storage::keys;
use futures::future::{join, join_all, join3, try_join_all};

use crate::harness::*;

async fn sweep_namespace(node: &TestNode) {
    node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
}

fn assert_only_tombstone_and_head_record_remain(node: &TestNode) {
    let expected = [keys::get_head_record_key, keys::get_head_key].map(|f| f(node.name.as_str()));
    assert_eq!(node.store.objects.list_keys(), expected);
    assert_eq!(node.store.objects.get_object(&expected[0]).unwrap().len(), 16);
}

#[tokio::test(start_paused = true)]
async fn replaced_segments_are_deleted_after_the_grace_period() {
    let node = TestNode::start_owner().await;
    for _ in 0..3 {
        node.write_rows(create_upsert(0..300)).await.unwrap();
    }
    sleep_seconds(100).await;
    assert_eq!(node.store.list_segment_keys().len(), 3);
    sleep_seconds(100).await;
    assert_eq!(node.store.list_segment_keys().len(), 1);
    assert_eq!(node.get_metadata().await.garbage_count, 0);
}

#[tokio::test(start_paused = true)]
async fn trim_waits_while_many_namespaces_read_storage() {
    for (namespace_count, is_trimmed) in [(1, true), (8, false)] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_upsert(0..3000)).await.unwrap();
        node.write_rows(create_delete(0..200)).await.unwrap();
        let keys = node.store.list_segment_keys();
        for index in 0..1200 {
            let select = |other_index| node.select_namespace(&format!("{index}-{other_index}"));
            let others = Vec::from_iter((0..namespace_count).map(select));
            join_all(others.iter().map(|other| other.query_ids(Consistency::default()))).await;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        assert_eq!(node.store.list_segment_keys() != keys, is_trimmed);
        sleep_seconds(70).await;
        assert_ne!(node.store.list_segment_keys(), keys);
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_finishes_the_deletion_of_a_dead_owner() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node.delete_namespace().await.unwrap();
    let node = node.fail_over().await;
    sleep_seconds(25 * 60 * 60).await;
    assert_only_tombstone_and_head_record_remain(&node);
}

#[tokio::test(start_paused = true)]
async fn sweep_collects_the_garbage_of_a_swap_that_the_owner_has_not_seen() {
    let previous_owner = TestNode::start_owner().await;
    previous_owner.write_rows(create_upsert(0..300)).await.unwrap();
    let owner = previous_owner.start_peer(create_config()).activate().await;
    owner.get_metadata().await;
    previous_owner.write_rows(create_upsert(0..300)).await.unwrap();
    drop(previous_owner);
    sleep_seconds(200).await;
    assert_eq!(owner.store.list_segment_keys().len(), 2);
    sweep_namespace(&owner).await;
    sleep_seconds(5).await;
    assert_eq!(owner.store.list_segment_keys().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn paused_writer_cannot_publish_a_swept_segment() {
    let writer = TestNode::start_owner().await;
    let sweeper = writer.start_peer(create_config()).activate().await;
    writer.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let sweep_during_swap = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        assert_eq!(sweeper.store.list_segment_keys().len(), 1);
        sweep_namespace(&sweeper).await;
        assert_eq!(sweeper.store.list_segment_keys().len(), 0);
    };
    let (result, ()) = join(writer.write_rows(create_upsert(0..300)), sweep_during_swap).await;
    result.unwrap();
    writer.fail_over().await.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_of_a_settled_namespace_writes_nothing() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node.store.take_requests();
    sweep_namespace(&node).await;
    assert_eq!(node.store.take_put_count(), 0);
    node.fail_over().await.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn reader_of_a_collected_segment_reloads_the_head() {
    let config = EngineConfig { garbage_grace_period: Duration::ZERO, ..create_config() };
    let owner = TestNode::start_owner().await.start_peer(config).activate().await;
    owner.write_rows(create_upsert(0..300)).await.unwrap();
    let reader = owner.start_peer(create_config());
    reader.get_metadata().await;
    owner.write_rows(create_upsert(0..400)).await.unwrap();
    sleep_seconds(1).await;
    assert_eq!(reader.query_ids(EVENTUAL).await.unwrap().len(), 400);
}

#[tokio::test(start_paused = true)]
async fn missing_segment_is_an_error_that_names_it() {
    use coldtier_storage::RequestClass;
    use coldtier_storage::backend::{Operation, Request};

    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let key = node.store.list_segment_keys().remove(0);
    let request = Request {
        key: key.clone(),
        operation: Operation::Delete,
        class: RequestClass::Foreground,
        sink: None,
    };
    node.store.objects.apply_request(request).unwrap();
    let error = node.fail_over().await.query_ids(Consistency::default()).await.unwrap_err();
    assert!(error.to_string().contains(&key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn sweep_deletes_the_markers_of_failed_and_delayed_writes() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    for incarnation in ["0", "1"] {
        let key = keys::get_marker_key(node.name.as_str(), incarnation);
        node.store.objects.put_object(&key, Default::default());
    }
    sweep_namespace(&node).await;
    assert_only_tombstone_and_head_record_remain(&node);

    node.write_rows(create_upsert(0..1)).await.unwrap();
    sweep_namespace(&node).await;
    assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, ["repository"]);
}

#[tokio::test(start_paused = true)]
async fn late_deletion_of_a_marker_above_the_head_does_not_unlist_a_later_incarnation() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let key = keys::get_marker_key(node.name.as_str(), "1");
    node.store.objects.put_object(&key, "pending!".into());
    let shard = node.name.compute_slot() % keys::MARKER_SHARD_COUNT;
    node.engine.sweep_marker_shard(shard).await.unwrap();
    assert_eq!(node.store.objects.get_object(&key), None);
    let mut requests = node.store.take_requests();
    requests.retain(|request| matches!(request.operation, Operation::Delete));

    node.delete_namespace().await.unwrap();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.store.objects.apply_request(requests.pop().unwrap()).unwrap();
    assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, ["repository"]);
}

#[tokio::test(start_paused = true)]
async fn sweep_unlists_a_name_whose_only_write_failed() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.store.objects.put_object(&keys::get_marker_key("failed", "0"), "pending!".into());
    sleep_seconds(25 * 60 * 60).await;
    assert_eq!(node.engine.list_namespaces("", None, 10).await.unwrap().names, ["repository"]);
    node.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn first_write_whose_marker_is_swept_lists_its_namespace_again() {
    let writer = TestNode::start_owner().await;
    let sweeper = writer.start_peer(create_config()).activate().await;
    writer.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let list_names = async || writer.engine.list_namespaces("", None, 10).await.unwrap().names;
    let sweep_during_swap = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        let shard = writer.name.compute_slot() % keys::MARKER_SHARD_COUNT;
        sweeper.engine.sweep_marker_shard(shard).await.unwrap();
        assert!(list_names().await.is_empty());
    };
    let (result, ()) = join(writer.write_rows(create_upsert(0..1)), sweep_during_swap).await;
    result.unwrap();
    assert_eq!(list_names().await, ["repository"]);
    writer.fail_over().await.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn sweeps_of_one_slot_do_not_overlap() {
    let node = TestNode::start_owner().await;
    join(sweep_namespace(&node), sweep_namespace(&node)).await;
    assert_eq!(node.store.take_requests().len(), 1);
    sweep_namespace(&node).await;
    assert_eq!(node.store.take_requests().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn sweep_shares_a_swap_with_writes_that_overfill_the_tail() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let orphan_key = keys::get_object_key(node.name.as_str(), &format!("0-{:032x}", 1));
    node.store.objects.put_object(&orphan_key, Default::default());
    // The slow swap makes the sweep and the other writes form one group.
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let later_writes = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        try_join_all((0..20).map(|i| node.write_rows(create_upsert(i * 40..i * 40 + 40)))).await
    };
    let (first_result, later_result, ()) =
        join3(node.write_rows(create_upsert(0..1)), later_writes, sweep_namespace(&node)).await;
    first_result.unwrap();
    later_result.unwrap();
    assert_eq!(node.store.objects.get_object(&orphan_key), None);
    node.fail_over().await.assert_ids(0..800).await;
}

async fn start_with_sweep_interval(sweep_interval: Duration) -> TestNode {
    let config = EngineConfig { sweep_interval, ..create_config() };
    TestNode::start_owner().await.start_peer(config).activate().await
}

#[tokio::test(start_paused = true)]
async fn hanging_bucket_does_not_delay_the_sweep_of_another() {
    let node = start_with_sweep_interval(Duration::from_secs(60)).await;
    *node.store.hanging_partition.lock() = Some('0');
    let orphan_keys =
        (0..40).map(|i| keys::get_object_key(&format!("a{i}"), &format!("0-{i:032x}")));
    for key in orphan_keys.filter(|key| !key.starts_with('0')) {
        node.store.objects.put_object(&key, Default::default());
    }
    // A branch in the hanging bucket may use a segment whose holder list is there.
    let mut retained_keys = node.store.list_segment_keys();
    retained_keys.retain(|key| keys::get_member_key(key, 1).starts_with('0'));
    assert_eq!(retained_keys.len(), 2);
    sleep_seconds(65).await;
    assert_eq!(node.store.list_segment_keys(), retained_keys);
    *node.store.hanging_partition.lock() = None;
    sleep_seconds(65).await;
    assert_eq!(node.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn copy_that_outlasts_several_sweeps_commits() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let copy = source.select_namespace("copy");
    *copy.store.copy_duration.lock() = Duration::from_secs(6);
    let run_sweeps = async {
        for index in 0..5 {
            sleep_seconds(1).await;
            // Stands for a smaller segment, whose copy has ended.
            let key = keys::get_object_key("copy", &format!("0-{index:032x}"));
            copy.store.objects.put_object(&key, Default::default());
            let shard = copy.name.compute_slot() % keys::MARKER_SHARD_COUNT;
            copy.engine.sweep_marker_shard(shard).await.unwrap();
            sweep_namespace(&copy).await;
        }
    };
    join(copy.clone_namespace(&source, CloneMode::Copy), run_sweeps).await.0.unwrap();
    copy.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn replacement_that_outlasts_several_sweeps_commits() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let copy = source.select_namespace("copy");
    copy.write_rows(create_upsert(0..1)).await.unwrap();
    *copy.store.copy_duration.lock() = Duration::from_secs(6);
    let run_sweeps = async {
        for index in 0..5 {
            sleep_seconds(1).await;
            let key = keys::get_object_key("copy", &format!("0-{index:032x}"));
            copy.store.objects.put_object(&key, Default::default());
            sweep_namespace(&copy).await;
        }
    };
    let (engine, options) = (&copy.engine, copy.create_options());
    let replacement = engine.replace_namespace(&source.name, &copy.name, CloneMode::Copy, options);
    join(replacement, run_sweeps).await.0.unwrap();
    copy.assert_ids(0..300).await;
}
