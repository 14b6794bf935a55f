//! Branches whose reference and index entry are both lost or hidden.

use coldtier_engine::Consistency;
use coldtier_index::segment::FormatVersion;
use coldtier_storage::keys;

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
#[should_panic(expected = "the branch has lost its segment")]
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
