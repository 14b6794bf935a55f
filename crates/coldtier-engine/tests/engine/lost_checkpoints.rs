//! Branches whose checkpoint the store has lost, with its page or with its source's head.

use coldtier_engine::{EngineConfig, EngineError};
use coldtier_storage::backend::Operation;
use coldtier_storage::{BackendError, keys};
use futures::future::join_all;

use crate::branches::*;
use crate::harness::*;

const DAY_SECONDS: u64 = 24 * 3600;

/// Starts an owner that moves every checkpoint to a page.
async fn start_paged_owner() -> TestNode {
    let node = TestNode::start_owner().await;
    node.revoke_lease();
    node.start_peer(EngineConfig { inline_checkpoint_count_max: 0, ..create_config() })
        .activate()
        .await
}

async fn start_with_paged_source() -> TestNode {
    let source = start_paged_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source
}

async fn lose_pages(source: &TestNode) {
    sleep_seconds(1).await;
    let prefix = keys::get_object_key(source.name.as_str(), "checkpoints-");
    lose_objects(source, |key| key.starts_with(&prefix));
}

fn damage_head(node: &TestNode) {
    node.store
        .objects
        .put_object(&keys::get_head_key(node.name.as_str()), "corrupt content".into());
}

/// Returns a deleted source whose page is lost, and whose only branch is deleted.
async fn lose_page_of_unshared_source() -> TestNode {
    let source = start_with_paged_source().await;
    let branch = create_branch(&source, "fork").await;
    purge_source(&branch).await;
    lose_pages(&source).await;
    source.delete_namespace().await.unwrap();
    source
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_loss_or_damage_of_its_checkpoint() {
    for key_part in ["/repository/checkpoints-", "/repository/head"] {
        for is_lost in [false, true] {
            let source = start_with_paged_source().await;
            let branch = create_branch(&source, "fork").await;
            sleep_seconds(1).await;
            let key = source
                .store
                .objects
                .list_keys()
                .into_iter()
                .find(|key| key.contains(key_part))
                .unwrap();
            source.store.objects.put_object(&key, "corrupt content".into());
            if is_lost {
                lose_objects(&source, |other| other == key);
            }
            source.delete_namespace().await.unwrap();
            sweep_namespaces(&[&source; 5]).await;
            assert_recovery(&source, &branch).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn earlier_page_in_the_place_of_a_later_one_is_a_loss() {
    let source = start_with_paged_source().await;
    purge_source(&create_branch(&source, "earlier").await).await;
    let get_page_key = || read_head_summary(&source).checkpoint_page_keys.pop().unwrap();
    let earlier_page = source.store.objects.get_object(&get_page_key()).unwrap();
    let branch = create_branch(&source, "fork").await;
    sleep_seconds(1).await;
    source.store.objects.put_object(&get_page_key(), earlier_page);
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_loss_of_the_tombstone_of_its_source_or_parent() {
    for lost_name in ["repository", "parent"] {
        let source = start_with_source().await;
        let parent = create_branch(&source, "parent").await;
        let branch = create_branch(&parent, "fork").await;
        for node in [&parent, &source] {
            purge_source(node).await;
        }
        lose_objects(&source, |key| key == keys::get_head_key(lost_name));
        let source = source.fail_over().await;
        sweep_namespaces(&[&source; 2]).await;
        assert_recovery(&source, &source.select_namespace(branch.name.as_str())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoint_is_stored_if_the_node_fails_right_after_the_branch_operation() {
    // With 32 earlier branches, the checkpoint starts a spill.
    for earlier_count in [0, 32, 300] {
        let source = start_with_source().await;
        let earlier_branches = create_branches(&source, earlier_count).await;
        for result in join_all(earlier_branches.iter().map(TestNode::delete_namespace)).await {
            result.unwrap();
        }
        sleep_seconds(200).await;
        create_branch(&source, "fork").await;
        let store = TestStore::default();
        for key in source.store.objects.list_keys() {
            store.objects.put_object(&key, source.store.objects.get_object(&key).unwrap());
        }
        // No request of the failed node reaches this store.
        let source =
            TestNode::start(store.into(), source.runtime, create_config(), None).activate().await;
        assert_eq!(purge_source(&source).await, 1);
        assert_stored_ids(&source.select_namespace("fork"), 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn purge_names_a_damaged_head_that_may_be_an_unknown_branch() {
    for is_lost in [false, true] {
        let source = start_with_paged_source().await;
        let branch = create_branch(&source, "fork").await;
        lose_pages(&source).await;
        let (objects, key) = (&source.store.objects, keys::get_head_key("fork"));
        let head = objects.get_object(&key).unwrap();
        damage_head(&branch);
        if is_lost {
            lose_objects(&source, |other| other == key);
        }
        source.delete_namespace().await.unwrap();
        for _ in 0..2 {
            let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
            assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
            objects.put_object(&key, head.clone());
        }
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unrelated_damaged_head_retains_segments_only_until_its_deletion() {
    let source = lose_page_of_unshared_source().await;
    let unrelated = source.select_namespace("unrelated");
    damage_head(&unrelated);
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&unrelated.name]);
    unrelated.delete_namespace().await.unwrap();
    sleep_seconds(60).await;
    assert_purge_deletes_all_segments(&source).await;
}

#[tokio::test(start_paused = true)]
async fn scan_completes_although_each_owner_runs_for_a_part_of_it() {
    let mut source = start_with_source().await;
    create_branch(&source, "fork").await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    damage_head(&source);
    source.delete_namespace().await.unwrap();
    for _ in 0..6 {
        source = source.fail_over().await;
        source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
        sleep_seconds(15).await;
    }
    source.store.take_requests();
    assert_eq!(source.engine.purge_namespace(&source.name).await.unwrap().retained_object_count, 1);
    assert!(source.store.take_requests().len() < 100, "the scan was repeated");
    assert_stored_ids(&source.select_namespace("fork"), 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn recovery_adds_no_checkpoint_for_the_intact_branches_of_another_source() {
    let source = lose_page_of_unshared_source().await;
    let unrelated = source.select_namespace("unrelated");
    unrelated.write_rows(create_upsert(0..300)).await.unwrap();
    create_branch(&create_branch(&unrelated, "child").await, "grandchild").await;
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(count_checkpoints(&source), 2);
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
    assert_eq!(count_segments(source), 0);
}

#[tokio::test(start_paused = true)]
async fn indirect_branch_keeps_its_rows_after_the_loss_of_the_checkpoints_of_its_parent() {
    let source = start_with_paged_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    lose_pages(&parent).await;
    purge_source(&parent).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_recovery(&source, &branch).await;
}

#[tokio::test(start_paused = true)]
async fn branch_with_unrecovered_checkpoints_retains_the_segments_of_its_source() {
    let source = start_with_paged_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    purge_source(&parent).await;
    lose_pages(&parent).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

/// Loses the checkpoints of `source`, deletes it, and replaces `branch` by its own branch for five days.
async fn rotate_branches_after_loss(source: &TestNode, mut branch: TestNode) -> TestNode {
    // A new node first sweeps all slots out of turn.
    sleep_seconds(DAY_SECONDS / 8).await;
    lose_pages(source).await;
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
async fn chain_of_short_lived_branches_keeps_its_rows_after_the_loss_of_the_first_checkpoint() {
    let source = start_with_paged_source().await;
    let branch = rotate_branches_after_loss(&source, create_branch(&source, "fork").await).await;
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_stored_ids(&branch, 0..300).await;
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
}

/// A head of format version 2 has no branch paths.
#[tokio::test(start_paused = true)]
async fn chain_of_short_lived_branches_from_format_version_2_keeps_its_rows() {
    let earlier_node = TestNode::start_on_earlier_store(2).await;
    earlier_node.revoke_lease();
    let config = EngineConfig { inline_checkpoint_count_max: 0, ..create_config() };
    let source = earlier_node.start_peer(config).activate().await;
    let branch = create_branch(&source.select_namespace("fork"), "successor").await;
    source.select_namespace("fork").delete_namespace().await.unwrap();
    source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
    lose_objects(&source, |key| key.contains("/branch!"));
    lose_pages(&source).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

/// A head stores no branch path above 256 entries.
#[tokio::test(start_paused = true)]
async fn chain_of_over_256_short_lived_branches_keeps_its_rows() {
    let source = start_with_paged_source().await;
    let mut branch = create_branch(&source, "fork").await;
    for index in 0..257 {
        let successor = create_branch(&branch, &format!("link-{index}")).await;
        std::mem::replace(&mut branch, successor).delete_namespace().await.unwrap();
    }
    lose_pages(&source).await;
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
    let source = start_with_paged_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_pages(&source).await;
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

async fn assert_purge_is_unavailable(source: &TestNode) {
    let error = source.engine.purge_namespace(&source.name).await.unwrap_err();
    assert!(matches!(error, EngineError::Ownership(_)), "{error}");
    assert!(error.to_string().contains("record of its branches"), "{error}");
}

async fn assert_purge_deletes_all_segments(source: &TestNode) {
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retained_object_count, 0);
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_unshared_segments_after_the_loss_of_a_page() {
    assert_purge_deletes_all_segments(&lose_page_of_unshared_source().await).await;
}

#[tokio::test(start_paused = true)]
async fn purge_fails_until_a_slow_scan_has_ended() {
    let source = lose_page_of_unshared_source().await;
    let repair_listings = async {
        // The purge has listed its own namespace by then.
        sleep_seconds(2).await;
        *source.store.are_listings_hanging.lock() = true;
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
async fn scan_follows_a_segment_into_a_slot_that_it_has_passed() {
    let source = start_with_paged_source().await;
    let mut names = Vec::from_iter((0..100).map(|index| format!("fork-{index}")));
    names.sort_by_key(|name| keys::compute_slot(name));
    let parent = create_branch(&source, &names[99]).await;
    lose_pages(&source).await;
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
    let source = start_with_paged_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_pages(&source).await;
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
async fn branch_that_every_listing_omits_keeps_its_segment() {
    let source = start_with_paged_source().await;
    create_branch(&source, "fork").await;
    lose_pages(&source).await;
    source.store.set_handler(|objects, mut request| {
        let is_marker_prefix = request.key.starts_with('x') && request.key.ends_with('/');
        if is_marker_prefix || request.key == keys::get_slot_prefix(keys::compute_slot("fork")) {
            request.key += "absent";
        }
        objects.apply_request(request)
    });
    purge_source(&source).await;
    assert!(count_segments(&source) > 0, "the shared segment is deleted");
}

#[tokio::test(start_paused = true)]
async fn concurrent_recoveries_share_their_scans() {
    let node = start_paged_owner().await;
    let sources = Vec::from_iter((0..10).map(|i| node.select_namespace(&format!("source-{i}"))));
    for source in &sources {
        source.write_rows(create_upsert(0..300)).await.unwrap();
        create_branches(source, 1).await;
        lose_pages(source).await;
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
async fn new_page_does_not_hide_the_loss_of_an_earlier_one() {
    let source = start_with_paged_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_pages(&source).await;
    purge_source(&create_branch(&source, "later").await).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_does_not_rewrite_the_head_of_a_source_without_new_branches() {
    let source = start_with_paged_source().await;
    create_branch(&source, "fork").await;
    let get_head = || source.store.objects.get_object(&keys::get_head_key(source.name.as_str()));
    sweep_namespaces(&[&source; 2]).await;
    let swept_head = get_head();
    sweep_namespaces(&[&source]).await;
    assert!(get_head() == swept_head, "the sweep has rewritten the head");
}

#[tokio::test(start_paused = true)]
async fn purge_reports_a_branch_while_a_copy_renews_the_shared_segment() {
    let source = start_with_paged_source().await;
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
async fn branches_after_the_recovery_of_many_checkpoints_start_no_scan() {
    let source = start_with_paged_source().await;
    create_branches(&source, 300).await;
    for name in ["first", "second"] {
        create_branch(&source, name).await;
    }
    sleep_seconds(60).await;
    lose_pages(&source).await;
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
    let source = lose_page_of_unshared_source().await;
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
    let source = lose_page_of_unshared_source().await;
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
    let source = start_with_paged_source().await;
    let mut branch = create_branch(&source, "fork").await;
    for index in 0..257 {
        let successor = create_branch(&branch, &format!("link-{}", index % 2)).await;
        std::mem::replace(&mut branch, successor).delete_namespace().await.unwrap();
    }
    let branch = rotate_branches_after_loss(&source, branch).await;
    assert_stored_ids(&branch, 0..300).await;
}
