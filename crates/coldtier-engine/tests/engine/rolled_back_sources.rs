//! Branches whose source the store rolls back, which no head shows.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_engine::CloneMode;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::Operation;
use coldtier_storage::{Backend, BackendError, BucketRouter, keys};

use crate::branches::*;
use crate::harness::*;

fn read_head(node: &TestNode) -> Bytes {
    node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).unwrap()
}

/// Stores `head` for `node`, and returns the same namespace on a node without caches.
async fn roll_back_head(node: &TestNode, head: Bytes) -> TestNode {
    node.store.objects.put_object(&keys::get_head_key(node.name.as_str()), head);
    node.fail_over().await.select_namespace(node.name.as_str())
}

fn is_holder_list(key: &str) -> bool {
    key.contains("/!holders-")
}

/// Asserts that `branch` outlasts its `sources`, and that nothing outlasts it.
async fn assert_branch_outlasts_sources(sources: &[&TestNode], branch_name: &str) {
    let branch = sources[0].select_namespace(branch_name);
    for source in sources {
        source.delete_namespace().await.unwrap();
    }
    sleep_seconds(200).await;
    assert_stored_ids(&branch, 0..300).await;
    for source in sources {
        source.engine.purge_namespace(&source.name).await.unwrap();
    }
    sweep_namespaces(sources).await;
    assert_stored_ids(&branch, 0..300).await;
    branch.delete_namespace().await.unwrap();
    sweep_namespaces(sources).await;
    assert_eq!((count_segments(&branch), count_checkpoints(&branch)), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_rollback_of_its_source() {
    for (has_earlier_branch, has_later_branch) in [(false, false), (true, false), (false, true)] {
        let source = start_with_source().await;
        if has_earlier_branch {
            create_branch(&source, "earlier").await.delete_namespace().await.unwrap();
            sleep_seconds(1).await;
        }
        let head = read_head(&source);
        create_branch(&source, "fork").await;
        // Its second record is stored when the branch is acknowledged.
        *source.store.is_unreachable.lock() = true;
        let (store, runtime) = (source.store.share_objects(), source.runtime.clone());
        let source = TestNode::start(store, runtime, create_config(), None);
        let source = roll_back_head(&source, head).await;
        if has_later_branch {
            create_branch(&source, "later").await.delete_namespace().await.unwrap();
        }
        assert_branch_outlasts_sources(&[&source], "fork").await;
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_keeps_the_shared_segment_of_a_source_that_is_rolled_back_to_before_it() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let head = read_head(&source);
    source.write_rows(create_upsert(0..300)).await.unwrap();
    create_branch(&source, "fork").await;
    let source = roll_back_head(&source, head).await;
    sweep_namespaces(&[&source]).await;
    assert_branch_outlasts_sources(&[&source], "fork").await;
}

#[tokio::test(start_paused = true)]
async fn indirect_branch_keeps_its_rows_after_the_rollback_of_its_parent() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let head = read_head(&parent);
    create_branch(&parent, "fork").await;
    let parent = roll_back_head(&parent, head).await;
    assert_branch_outlasts_sources(&[&parent, &parent.select_namespace("repository")], "fork")
        .await;
}

#[tokio::test(start_paused = true)]
async fn sweep_restores_either_record_of_a_branch_from_the_other() {
    for is_corrupt in [false, true] {
        let source = start_with_source().await;
        let head = read_head(&source);
        create_branch(&source, "fork").await;
        let damage_list = |source: &TestNode| match is_corrupt {
            false => lose_objects(source, is_holder_list),
            true => {
                let key = source.store.objects.list_keys().into_iter().find(|k| is_holder_list(k));
                source.store.objects.put_object(&key.unwrap(), "corrupt content".into());
            }
        };
        damage_list(&source);
        sweep_namespaces(&[&source]).await;
        let source = roll_back_head(&source, head).await;
        sweep_namespaces(&[&source]).await;
        damage_list(&source);
        assert_branch_outlasts_sources(&[&source], "fork").await;
    }
}

/// Returns `repository` with 300 rows, in a store of `bucket_count` buckets.
async fn start_with_buckets(bucket_count: usize) -> TestNode {
    let mut store = TestStore::default();
    store.router = Some(BucketRouter::new(vec![store.objects.clone(); bucket_count]));
    let runtime = Runtime::new(VirtualPlatform::new(0));
    let source = TestNode::start(Arc::new(store), runtime, create_config(), None).activate().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source
}

fn get_bucket_index(node: &TestNode, name: &str) -> usize {
    node.store.select_bucket(&keys::get_head_key(name))
}

fn find_name(node: &TestNode, prefix: &str, bucket_index: usize) -> String {
    let mut names = (0..).map(|index| format!("{prefix}{index}"));
    names.find(|name| get_bucket_index(node, name) == bucket_index).unwrap()
}

/// Runs `writes`, rolls the bucket at `bucket_index` back to before them, and fails `node` over.
async fn roll_back_bucket(node: &TestNode, bucket_index: usize, writes: impl Future) -> TestNode {
    let is_in_bucket = |key: &str| node.store.select_bucket(key) == bucket_index;
    let objects = &node.store.objects;
    let keys = objects.list_keys().into_iter().filter(|key| is_in_bucket(key));
    let earlier = BTreeMap::from_iter(keys.map(|key| (key.clone(), objects.get_object(&key))));
    writes.await;
    sleep_seconds(1).await;
    lose_objects(node, is_in_bucket);
    earlier.into_iter().for_each(|(key, bytes)| objects.put_object(&key, bytes.unwrap()));
    node.fail_over().await.select_namespace(node.name.as_str())
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_rollback_of_any_other_bucket() {
    for (bucket_count, lost_offset, branch_offset) in [(2, 0, 1), (3, 0, 1), (3, 0, 2), (3, 1, 2)] {
        let source = start_with_buckets(bucket_count).await;
        let get_index = |offset| (get_bucket_index(&source, "repository") + offset) % bucket_count;
        let name = find_name(&source, "fork", get_index(branch_offset));
        let branch = create_branch(&source, &name);
        let source = roll_back_bucket(&source, get_index(lost_offset), branch).await;
        assert_branch_outlasts_sources(&[&source], &name).await;
    }
}

#[tokio::test(start_paused = true)]
async fn indirect_branch_keeps_its_rows_after_the_rollback_of_the_bucket_of_its_parent() {
    for parent_offset in [0, 1] {
        let source = start_with_buckets(2).await;
        let lost_index = (get_bucket_index(&source, "repository") + parent_offset) % 2;
        let parent = create_branch(&source, &find_name(&source, "parent", lost_index)).await;
        let name = find_name(&source, "fork", 1 - lost_index);
        let parent = roll_back_bucket(&parent, lost_index, create_branch(&parent, &name)).await;
        assert_branch_outlasts_sources(&[&parent, &parent.select_namespace("repository")], &name)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_restores_the_checkpoint_of_a_branch_from_another_bucket() {
    let source = start_with_buckets(2).await;
    let lost_index = get_bucket_index(&source, "repository");
    let name = find_name(&source, "fork", 1 - lost_index);
    let source = roll_back_bucket(&source, lost_index, create_branch(&source, &name)).await;
    sweep_namespaces(&[&source]).await;
    lose_objects(&source, is_holder_list);
    assert_branch_outlasts_sources(&[&source], &name).await;
}

/// A known issue: the sweep takes an outdated entry of the holder list for a lost checkpoint.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a surplus checkpoint remains")]
async fn failed_update_of_the_holder_list_leaves_no_surplus_checkpoint() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    let options = branch.create_options();
    let reset =
        branch.engine.replace_namespace(&source.name, &branch.name, CloneMode::Branch, options);
    reset.await.unwrap();
    sleep_seconds(1).await;
    source.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if is_holder_list(&request.key) => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    sweep_namespaces(&[&source]).await;
    assert_eq!(count_checkpoints(&source), 1);
    source.store.set_handler(|objects, request| objects.apply_request(request));
    sweep_namespaces(&[&source; 3]).await;
    assert_eq!(count_checkpoints(&source), 1, "a surplus checkpoint remains");
}

/// A known issue: the store rolls back the source's head and also loses its holder list.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the shared segment is deleted")]
async fn branch_keeps_its_segment_after_the_loss_of_both_its_records() {
    let source = start_with_source().await;
    let head = read_head(&source);
    create_branch(&source, "fork").await;
    lose_objects(&source, is_holder_list);
    let source = roll_back_head(&source, head).await;
    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    assert!(count_segments(&source) > 0, "the shared segment is deleted");
}
