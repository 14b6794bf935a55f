//! Branches whose reference and index entry are both lost or hidden.

use coldtier_engine::{Consistency, EngineError};
use coldtier_index::segment::FormatVersion;
use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, keys};
use futures::future::join_all;

use crate::branches::*;
use crate::harness::*;

const DAY_SECONDS: u64 = 24 * 3600;

/// Deletes the references of `source`, and its index.
fn lose_branch_records(source: &TestNode) {
    let reference_prefix = keys::get_object_key(source.name.as_str(), "branch!");
    let index_key = keys::get_branch_index_key(source.name.as_str());
    lose_objects(source, |key| key.starts_with(&reference_prefix) || key.starts_with(&index_key));
}

/// Deletes and purges `source`, and returns the number of retained objects.
async fn purge_source(source: &TestNode) -> usize {
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap().retained_object_count
}

/// Asserts that `branch` outlasts the sweeps, and that collection works again after them.
async fn assert_recovery(source: &TestNode, branch: &TestNode) {
    sleep_seconds(5 * DAY_SECONDS).await;
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
    assert_stored_ids(branch, 0..300).await;
    branch.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    let mut stored_keys = source.store.list_segment_keys();
    stored_keys.retain(|key| !key.contains("/branch!"));
    assert_eq!(stored_keys, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_loss_of_its_reference_and_the_index() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_branch_records(&source);
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source; 5]).await;
    assert_recovery(&source, &branch).await;
}

#[tokio::test(start_paused = true)]
async fn indirect_branch_keeps_its_rows_after_the_loss_of_the_records_of_its_parent() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    lose_branch_records(&parent);
    purge_source(&parent).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_recovery(&source, &branch).await;
}

#[tokio::test(start_paused = true)]
async fn branch_with_an_unrecovered_index_retains_the_segments_of_its_source() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    purge_source(&parent).await;
    lose_branch_records(&parent);
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

/// Loses the records of `source`, deletes it, and replaces `branch` by its own branch for five days.
async fn rotate_branches_after_loss(source: &TestNode, mut branch: TestNode) -> TestNode {
    // A new node first sweeps all slots out of turn.
    sleep_seconds(DAY_SECONDS / 8).await;
    lose_branch_records(source);
    source.delete_namespace().await.unwrap();
    // Each branch is deleted before the sweep's step for its slot.
    let step_ms = create_config().sweep_interval.as_millis() as i64 / 64;
    let mut names = (0..100_000).map(|index| format!("fork-{index}"));
    for _ in 0..15 {
        let previous_step = (source.runtime.get_unix_time_ms() / step_ms - 1).rem_euclid(64);
        let get_step = |name: &str| i64::from(keys::compute_slot(name)) % 64;
        let name = names.find(|name| get_step(name) == previous_step).unwrap();
        let successor = create_branch(&branch, &name).await;
        std::mem::replace(&mut branch, successor).delete_namespace().await.unwrap();
        sleep_seconds(DAY_SECONDS / 3).await;
    }
    branch
}

#[tokio::test(start_paused = true)]
async fn chain_of_short_lived_branches_keeps_its_rows_after_the_loss_of_the_first_reference() {
    let source = start_with_source().await;
    let branch = rotate_branches_after_loss(&source, create_branch(&source, "fork").await).await;
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_stored_ids(&branch, 0..300).await;
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
}

/// A head of format version 2 has no branch paths.
#[tokio::test(start_paused = true)]
async fn chain_of_short_lived_branches_from_before_format_version_3_keeps_its_rows() {
    let old_node = TestNode::start_owner().await;
    old_node.set_write_version(FormatVersion::V2);
    old_node.write_rows(create_upsert(0..300)).await.unwrap();
    create_branch(&old_node, "fork").await;
    let source = old_node.start_peer(create_config()).activate().await;
    drop(old_node);
    sweep_namespaces(&[&source]).await;
    let branch = rotate_branches_after_loss(&source, source.select_namespace("fork")).await;
    let branch = source.start_peer(create_config()).select_namespace(branch.name.as_str());
    branch.query_ids(Consistency::default()).await.expect("the branch has lost its segment");
}

/// A head stores no branch path above 256 entries.
#[tokio::test(start_paused = true)]
async fn chain_of_over_256_short_lived_branches_keeps_its_rows() {
    let source = start_with_source().await;
    let mut branch = create_branch(&source, "fork").await;
    for index in 0..257 {
        let successor = create_branch(&branch, &format!("link-{index}")).await;
        std::mem::replace(&mut branch, successor).delete_namespace().await.unwrap();
    }
    lose_branch_records(&source);
    source.delete_namespace().await.unwrap();
    // The scan may outlast the first purge.
    let _ = source.engine.purge_namespace(&source.name).await;
    sleep_seconds(200).await;
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn branch_that_cannot_be_swept_for_days_keeps_its_rows() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_branch_records(&source);
    source.delete_namespace().await.unwrap();
    source.store.set_handler(|objects, request| match request.key.ends_with("/fork/head") {
        true => Err(BackendError::Unknown("status 500".into())),
        false => objects.apply_request(request),
    });
    sleep_seconds(5 * DAY_SECONDS).await;
    source.store.set_handler(|objects, request| objects.apply_request(request));
    assert_stored_ids(&branch, 0..300).await;

    // Collection resumes without a purge.
    branch.delete_namespace().await.unwrap();
    sleep_seconds(2 * DAY_SECONDS).await;
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

/// Returns a deleted source whose index is lost, and whose only branch is deleted.
async fn lose_index_of_unshared_source() -> TestNode {
    let source = start_with_source().await;
    purge_source(&create_branch(&source, "fork").await).await;
    lose_branch_records(&source);
    source.delete_namespace().await.unwrap();
    source
}

async fn assert_purge_is_unavailable(source: &TestNode) {
    let error = source.engine.purge_namespace(&source.name).await.unwrap_err();
    assert!(matches!(error, EngineError::Ownership(_)), "{error}");
    assert!(error.to_string().contains("branch index"), "{error}");
}

async fn assert_purge_deletes_all_segments(source: &TestNode) {
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retained_object_count, 0);
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_unshared_segments_after_the_loss_of_the_index() {
    assert_purge_deletes_all_segments(&lose_index_of_unshared_source().await).await;
}

#[tokio::test(start_paused = true)]
async fn purge_fails_until_a_slow_scan_has_ended() {
    let source = lose_index_of_unshared_source().await;
    *source.store.are_listings_hanging.lock() = true;
    let repair_listings = async {
        sleep_seconds(30).await;
        *source.store.are_listings_hanging.lock() = false;
    };
    tokio::join!(assert_purge_is_unavailable(&source), repair_listings);
    sleep_seconds(150).await;
    source.store.take_requests();
    assert_purge_deletes_all_segments(&source).await;
    let request_count = source.store.take_requests().len();
    assert!(request_count < keys::SLOT_COUNT, "{request_count} requests repeat the scan");
}

#[tokio::test(start_paused = true)]
async fn purge_fails_while_the_head_of_an_unknown_branch_is_damaged() {
    for is_lost in [false, true] {
        let source = start_with_source().await;
        let branch = create_branch(&source, "fork").await;
        sleep_seconds(1).await;
        let (objects, key) = (&source.store.objects, keys::get_head_key("fork"));
        let head = objects.get_object(&key).unwrap();
        objects.put_object(&key, "corrupt content".into());
        if is_lost {
            lose_objects(&source, |other| other == key);
        }
        lose_branch_records(&source);
        source.delete_namespace().await.unwrap();
        assert_purge_is_unavailable(&source).await;
        objects.put_object(&key, head);
        let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
        assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scan_follows_a_segment_into_a_slot_that_it_has_passed() {
    let source = start_with_source().await;
    let mut names = Vec::from_iter((0..100).map(|index| format!("fork-{index}")));
    names.sort_by_key(|name| keys::compute_slot(name));
    let parent = create_branch(&source, &names[99]).await;
    lose_branch_records(&source);
    // The markers would also reveal the new branch, unless it moved on again.
    source.store.set_handler(|objects, mut request| {
        if request.key.starts_with('x') && request.key.ends_with('/') {
            request.key += "absent";
        }
        objects.apply_request(request)
    });
    let replace_parent = async {
        sleep_seconds(5).await;
        let branch = create_branch(&parent, &names[0]).await;
        purge_source(&parent).await;
        branch
    };
    let (retained_count, branch) = tokio::join!(purge_source(&source), replace_parent);
    assert_eq!(retained_count, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn scan_finds_a_branch_that_the_listing_of_its_slot_omits() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_branch_records(&source);
    source.store.set_handler(|objects, mut request| {
        if request.key == keys::get_slot_prefix(keys::compute_slot("fork")) {
            request.key += "absent";
        }
        objects.apply_request(request)
    });
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_recoveries_share_their_scans() {
    let node = TestNode::start_owner().await;
    let sources = Vec::from_iter((0..10).map(|i| node.select_namespace(&format!("source-{i}"))));
    for source in &sources {
        source.write_rows(create_upsert(0..300)).await.unwrap();
        create_branches(source, 1).await;
        lose_branch_records(source);
        source.delete_namespace().await.unwrap();
    }
    let purge_sources = || join_all(sources.iter().map(|s| s.engine.purge_namespace(&s.name)));
    purge_sources().await;
    for result in purge_sources().await {
        assert_eq!(result.unwrap().retaining_branches.len(), 1);
    }
    sleep_seconds(200).await;
    let mut requests = node.store.take_requests();
    requests.retain(|request| matches!(request.operation, Operation::List { .. }));
    assert!(requests.len() < 3 * keys::SLOT_COUNT, "{} listings", requests.len());
}

#[tokio::test(start_paused = true)]
async fn new_index_does_not_hide_the_loss_of_an_earlier_one() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_branch_records(&source);
    purge_source(&create_branch(&source, "later").await).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_index_and_incomplete_listing_delete_no_shared_segment() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    let key = keys::get_branch_index_key(source.name.as_str());
    source.store.objects.put_object(&key, "corrupt content".into());
    omit_listed_keys(&source, "branch!");
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn lost_shard_and_reference_delete_no_shared_segment() {
    let source = start_with_source().await;
    let earlier_branches = create_branches(&source, 300).await;
    let branch = create_branch(&source, "fork").await;
    for earlier in earlier_branches {
        earlier.delete_namespace().await.unwrap();
    }
    sleep_seconds(200).await;
    let shard_prefix = keys::get_branch_index_key(source.name.as_str()) + "-";
    lose_objects(&source, |key| key.contains("/branch!fork") || key.starts_with(&shard_prefix));
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_protects_a_branch_from_before_format_version_3() {
    let source = start_with_source().await;
    source.set_write_version(FormatVersion::V2);
    let branch = create_branch(&source, "fork").await;
    source.set_write_version(FormatVersion::V3);
    sweep_namespaces(&[&source]).await;
    lose_branch_records(&source);
    assert_eq!(purge_source(&source).await, 1);
    assert_recovery(&source, &branch).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_adds_no_reference_to_intact_branches() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    let expected_keys = source.store.list_segment_keys();
    sweep_namespaces(&[&source, &parent, &branch]).await;
    assert_eq!(source.store.list_segment_keys(), expected_keys);
}

#[tokio::test(start_paused = true)]
async fn sweep_rebuilds_the_index_of_a_source_with_a_damaged_head() {
    let source = start_with_source().await;
    create_branch(&source, "fork").await;
    sleep_seconds(1).await;
    let index_key = keys::get_branch_index_key(source.name.as_str());
    lose_objects(&source, |key| key == index_key);
    let head_key = keys::get_head_key(source.name.as_str());
    source.store.objects.put_object(&head_key, "corrupt content".into());
    sweep_namespaces(&[&source]).await;
    let index = source.store.objects.get_object(&index_key).expect("the index is not rebuilt");
    assert!(String::from_utf8_lossy(&index).contains("/branch!fork!"));
}

/// A head of format version 2 cannot record the index.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branch has lost its segment")]
async fn branch_keeps_its_rows_after_the_loss_of_an_unrecorded_index() {
    let source = start_with_source().await;
    source.set_write_version(FormatVersion::V2);
    create_branch(&source, "fork").await;
    lose_branch_records(&source);
    purge_source(&source).await;
    let branch = source.start_peer(create_config()).select_namespace("fork");
    branch.query_ids(Consistency::default()).await.expect("the branch has lost its segment");
}

/// Release 0.2 collects like a current node of format version 2 that finds no index.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branch has lost its segment")]
async fn collector_of_an_earlier_release_keeps_a_branch_whose_reference_is_lost() {
    let source = TestNode::start_owner().await;
    source.set_write_version(FormatVersion::V2);
    source.write_rows(create_upsert(0..300)).await.unwrap();
    create_branch(&source, "fork").await;
    lose_objects(&source, |key| key.contains("/branch!"));
    source.store.set_handler(|objects, mut request| {
        request.key = request.key.replace("/!branches-", "/!absent-");
        objects.apply_request(request)
    });
    purge_source(&source).await;
    let branch = source.start_peer(create_config()).select_namespace("fork");
    branch.query_ids(Consistency::default()).await.expect("the branch has lost its segment");
}

#[tokio::test(start_paused = true)]
async fn index_is_recorded_if_the_node_fails_right_after_the_branch_operation() {
    // With over 256 earlier branches, the entry is in a new shard.
    for earlier_count in [0, 300] {
        let source = start_with_source().await;
        let earlier_branches = create_branches(&source, earlier_count).await;
        for result in join_all(earlier_branches.iter().map(TestNode::delete_namespace)).await {
            result.unwrap();
        }
        sleep_seconds(200).await;
        let earlier_keys = source.store.objects.list_keys();
        let branch = create_branch(&source, "fork").await;
        let store = TestStore::default();
        for key in source.store.objects.list_keys() {
            let is_new_index = key.contains("/!branches-") && !earlier_keys.contains(&key);
            if !is_new_index && !key.contains("/branch!fork") {
                store.objects.put_object(&key, source.store.objects.get_object(&key).unwrap());
            }
        }
        // No request of the failed node reaches this store.
        let source = TestNode::start(store.into(), source.runtime, create_config(), None);
        let source = source.activate().await;
        assert_eq!(purge_source(&source).await, 1);
        assert_stored_ids(&source.select_namespace(branch.name.as_str()), 0..300).await;
    }
}

/// Creates a branch, and runs `before_rollback`. Then it loses the reference, and restores the earlier index.
async fn roll_back_branch_records(source: &TestNode, before_rollback: impl Future) -> TestNode {
    let key = keys::get_branch_index_key(source.name.as_str());
    let earlier_index = source.store.objects.get_object(&key).unwrap();
    let branch = create_branch(source, "fork").await;
    before_rollback.await;
    lose_objects(source, |key| key.contains("/branch!fork"));
    source.store.objects.put_object(&key, earlier_index);
    branch
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_a_rollback_of_the_index_across_a_sweep() {
    for has_later_branch in [false, true] {
        let source = start_with_source().await;
        purge_source(&create_branch(&source, "earlier").await).await;
        let branch = roll_back_branch_records(&source, sweep_namespaces(&[&source])).await;
        if has_later_branch {
            purge_source(&create_branch(&source, "later").await).await;
        }
        assert_eq!(purge_source(&source).await, 1);
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn first_branch_after_a_sweep_keeps_its_rows_after_a_rollback_of_the_index() {
    let source = start_with_source().await;
    purge_source(&create_branch(&source, "earlier").await).await;
    sweep_namespaces(&[&source]).await;
    let branch = roll_back_branch_records(&source, sleep_seconds(1)).await;
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source; 3]).await;
    assert_recovery(&source, &branch).await;
}

/// All versions of an index object between two sweeps have the same id.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branch has lost its segment")]
async fn branch_keeps_its_rows_after_a_rollback_of_the_index_between_two_sweeps() {
    let source = start_with_source().await;
    purge_source(&create_branch(&source, "earlier").await).await;
    roll_back_branch_records(&source, sleep_seconds(60)).await;
    purge_source(&source).await;
    let branch = source.start_peer(create_config()).select_namespace("fork");
    branch.query_ids(Consistency::default()).await.expect("the branch has lost its segment");
}

/// The damaged head may be that of a branch.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the segment is retained")]
async fn source_with_a_lost_index_is_purged_despite_an_unrelated_damaged_head() {
    let source = lose_index_of_unshared_source().await;
    source.store.objects.put_object(&keys::get_head_key("unrelated"), "corrupt content".into());
    source.engine.purge_namespace(&source.name).await.expect("the segment is retained");
}

#[tokio::test(start_paused = true)]
async fn sweep_does_not_rewrite_the_head_of_a_source_without_new_branches() {
    let source = start_with_source().await;
    create_branch(&source, "fork").await;
    let get_head = || source.store.objects.get_object(&keys::get_head_key(source.name.as_str()));
    sweep_namespaces(&[&source; 2]).await;
    let swept_head = get_head();
    sweep_namespaces(&[&source]).await;
    assert!(get_head() == swept_head, "the sweep has rewritten the head");
}

#[tokio::test(start_paused = true)]
async fn purge_reports_a_branch_while_a_copy_renews_the_shared_segment() {
    let source = start_with_source().await;
    let segment_keys = source.store.list_segment_keys();
    let branch = create_branch(&source, "fork").await;
    source.write_rows(create_delete(0..300)).await.unwrap();
    let renew_segment = async {
        for _ in 0..100 {
            source.engine.retain_copied_objects(&source.name, 0, segment_keys.clone());
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let (outcome, ()) = futures::join!(source.engine.purge_namespace(&source.name), renew_segment);
    assert_eq!(Vec::from_iter(outcome.unwrap().retaining_branches), [branch.name]);
}

#[tokio::test(start_paused = true)]
async fn branches_after_the_recovery_of_a_sharded_index_start_no_scan() {
    let source = start_with_source().await;
    create_branches(&source, 300).await;
    for name in ["first", "second"] {
        create_branch(&source, name).await;
    }
    sleep_seconds(60).await;
    lose_objects(&source, |key| key.starts_with(&keys::get_branch_index_key(source.name.as_str())));
    let _ = source.engine.purge_namespace(&source.name).await;
    sleep_seconds(600).await;
    create_branch(&source, "later").await;
    sleep_seconds(60).await;
    source.store.take_requests();
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert!(source.store.take_requests().len() < keys::SLOT_COUNT, "the scan was repeated");
}

#[tokio::test(start_paused = true)]
async fn scan_follows_many_unrelated_branches_within_its_documented_time() {
    let source = lose_index_of_unshared_source().await;
    let unrelated = source.select_namespace("unrelated");
    unrelated.write_rows(create_upsert(0..300)).await.unwrap();
    create_branches(&unrelated, 600).await;
    let started_at = source.runtime.now();
    while let Err(error) = source.engine.purge_namespace(&source.name).await {
        assert!((source.runtime.now() - started_at).as_secs() < 93, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_fails_until_a_throttled_scan_has_ended() {
    let source = lose_index_of_unshared_source().await;
    let repaired_at = source.runtime.now() + std::time::Duration::from_secs(100);
    let (runtime, prefix) = (source.runtime.clone(), keys::get_slot_prefix(0));
    source.store.set_handler(move |objects, request| {
        if request.key == prefix && runtime.now() < repaired_at {
            return Err(BackendError::Throttled);
        }
        objects.apply_request(request)
    });
    assert_purge_is_unavailable(&source).await;
    sleep_seconds(150).await;
    source.store.take_requests();
    assert_purge_deletes_all_segments(&source).await;
    assert!(source.store.take_requests().len() < 100, "the scan was repeated");
}

#[tokio::test(start_paused = true)]
async fn chain_of_over_256_branches_with_reused_names_keeps_its_rows() {
    let source = start_with_source().await;
    let mut branch = create_branch(&source, "fork").await;
    for index in 0..257 {
        let successor = create_branch(&branch, &format!("link-{}", index % 2)).await;
        std::mem::replace(&mut branch, successor).delete_namespace().await.unwrap();
    }
    let branch = rotate_branches_after_loss(&source, branch).await;
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the shared segment is deleted")]
async fn branch_that_every_listing_omits_keeps_its_segment() {
    let source = start_with_source().await;
    create_branch(&source, "fork").await;
    lose_branch_records(&source);
    source.store.set_handler(|objects, mut request| {
        let is_marker_prefix = request.key.starts_with('x') && request.key.ends_with('/');
        if is_marker_prefix || request.key == keys::get_slot_prefix(keys::compute_slot("fork")) {
            request.key += "absent";
        }
        objects.apply_request(request)
    });
    purge_source(&source).await;
    assert!(!source.store.list_segment_keys().is_empty(), "the shared segment is deleted");
}
