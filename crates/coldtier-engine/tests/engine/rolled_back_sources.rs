//! Branches whose source the store rolls back, which no head shows.

use bytes::Bytes;
use coldtier_storage::keys;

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

/// Outside the assumptions: the source's whole bucket is rolled back, and the branch's is not.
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
