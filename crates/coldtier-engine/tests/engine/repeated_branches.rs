//! Namespaces that receive one segment several times: by resets, restores and cycles.

use std::ops::Range;

use coldtier_engine::{CloneMode, EngineConfig, SnapshotSelector};
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::keys;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::branches::*;
use crate::harness::*;
use crate::restore_points::create_retaining_config;

async fn start_retaining_source(config: EngineConfig) -> TestNode {
    let runtime = Runtime::new(VirtualPlatform::new(0));
    let source = TestNode::start(Default::default(), runtime, config, None).activate().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source
}

pub(crate) async fn reset_branch(branch: &TestNode, source: &TestNode, mode: CloneMode) -> u64 {
    let options = branch.create_options();
    let outcome = branch.engine.replace_namespace(&source.name, &branch.name, mode, options);
    outcome.await.unwrap().snapshot_version
}

async fn purge_namespace(node: &TestNode) {
    node.engine.purge_namespace(&node.name).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn branch_keeps_its_rows_after_the_undo_of_its_reset() {
    for (is_recreated, is_restored_as_branch) in [(false, false), (true, false), (false, true)] {
        let source = start_retaining_source(create_retaining_config()).await;
        let mut branch = source.select_namespace("work");
        let version = reset_branch(&branch, &source, CloneMode::Branch).await;
        if is_recreated {
            branch.delete_namespace().await.unwrap();
        }
        reset_branch(&branch, &source, CloneMode::Branch).await;
        sweep_namespaces(&[&source]).await;
        if is_restored_as_branch {
            let restored = source.select_namespace("restored");
            let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
            reset_branch(&restored, &branch, mode).await;
            branch.delete_namespace().await.unwrap();
            purge_namespace(&std::mem::replace(&mut branch, restored)).await;
        } else {
            branch.restore_version(version).await.unwrap();
        }
        sweep_namespaces(&[&source]).await;
        source.write_rows(create_upsert(0..300)).await.unwrap();
        purge_namespace(&source).await;
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn namespace_that_is_recovered_from_its_branch_keeps_its_own_segment() {
    for has_other_branch in [false, true] {
        let source = start_with_source().await;
        let saved = create_branch(&source, "saved").await;
        source.store.objects.put_object(&keys::get_head_key("repository"), "corrupt".into());
        source.engine.drop_caches().await;
        source.delete_namespace().await.unwrap();
        create_branch(&saved, source.name.as_str()).await;
        saved.delete_namespace().await.unwrap();
        purge_namespace(&saved).await;
        if has_other_branch {
            // Its collection decides about the segment a second time.
            sleep_seconds(60).await;
            create_branch(&source, "other").await.delete_namespace().await.unwrap();
        }
        sweep_namespaces(&[&source; 2]).await;
        assert_stored_ids(&source, 0..300).await;
        source.delete_namespace().await.unwrap();
        sleep_seconds(200).await;
        assert_eq!(count_segments(&source), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn resets_of_a_branch_with_restore_points_keep_one_checkpoint() {
    let source = start_retaining_source(create_retaining_config()).await;
    let branch = source.select_namespace("work");
    for _ in 0..40 {
        reset_branch(&branch, &source, CloneMode::Branch).await;
    }
    sweep_namespaces(&[&source]).await;
    assert_eq!(count_checkpoints(&source), 1);
}

/// The segment returns to its origin and leaves it again, while a collector awaits the head of `saved`.
#[tokio::test(start_paused = true)]
async fn paused_collector_keeps_a_segment_that_has_passed_through_its_origin_again() {
    let collector = start_with_source().await;
    let saved = create_branch(&collector, "saved").await;
    collector.delete_namespace().await.unwrap();
    let (store, runtime) = (collector.store.share_objects(), collector.runtime.clone());
    let source = TestNode::start(store, runtime, create_config(), None).activate().await;
    let [saved, later] = [saved.name.as_str(), "later"].map(|name| source.select_namespace(name));
    *collector.store.paused_key.lock() = Some(keys::get_head_key("saved"));
    let move_segment = async {
        sleep_seconds(1).await;
        reset_branch(&source, &saved, CloneMode::Branch).await;
        reset_branch(&later, &source, CloneMode::Branch).await;
        for node in [&source, &saved] {
            node.delete_namespace().await.unwrap();
        }
        for node in [&source, &saved, &saved] {
            purge_namespace(node).await;
        }
        assert!(read_head_summary(&saved).inline_checkpoints.is_empty());
        *collector.store.paused_key.lock() = None;
    };
    let _ = tokio::join!(collector.engine.purge_namespace(&collector.name), move_segment);
    assert_stored_ids(&later, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn random_resets_restores_and_purges_lose_no_row_and_leave_no_garbage() {
    for seed in 0..40 {
        let random = &mut StdRng::seed_from_u64(seed);
        let inline_checkpoint_count_max = [0, 32][seed as usize % 2];
        let config = EngineConfig { inline_checkpoint_count_max, ..create_retaining_config() };
        let source = start_retaining_source(config).await;
        let nodes = ["repository", "a", "b", "c"].map(|name| source.select_namespace(name));
        // For each namespace, its ids after each write. The last ones are current.
        let mut histories: [Vec<(u64, Option<Range<u64>>)>; 4] = Default::default();
        histories[0].push((1, Some(0..300)));
        for step in 1..60 {
            let [index, other] = [(); 2].map(|()| random.random_range(0..nodes.len()));
            let get_ids = |index: usize| histories[index].last().and_then(|(_, ids)| ids.clone());
            let (node, ids) = (&nodes[index], get_ids(index));
            let points = nodes[other].engine.list_restore_points(&nodes[other].name).await;
            let points = points.map(|list| list.restore_points).unwrap_or_default();
            let write = match random.random_range(0..12) {
                0..4 if index != other && get_ids(other).is_some() => {
                    (reset_branch(node, &nodes[other], CloneMode::Branch).await, get_ids(other))
                }
                4..7 if !points.is_empty() => {
                    let version = points[random.random_range(0..points.len())].snapshot_version;
                    let restored = histories[other].iter().rfind(|(other, _)| *other <= version);
                    let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
                    let new_version = match index == other {
                        true => node.restore_version(version).await.unwrap().snapshot_version,
                        false => reset_branch(node, &nodes[other], mode).await,
                    };
                    (new_version, restored.unwrap().1.clone())
                }
                7 => {
                    let ids = 0..300 + step;
                    let outcome = node.write_rows(create_upsert(ids.clone())).await.unwrap();
                    (outcome.snapshot_version, Some(ids))
                }
                8 if ids.is_some() => {
                    (node.delete_namespace().await.unwrap().snapshot_version, None)
                }
                9 if !histories[index].is_empty() => {
                    purge_namespace(node).await;
                    continue;
                }
                _ => {
                    sweep_namespaces(&[node]).await;
                    continue;
                }
            };
            histories[index].push(write);
        }
        for (node, history) in nodes.iter().zip(&histories) {
            let Some((_, ids)) = history.last() else { continue };
            if let Some(ids) = ids {
                assert_stored_ids(node, ids.clone()).await;
                node.delete_namespace().await.unwrap();
            }
            purge_namespace(node).await;
        }
        sweep_namespaces(&nodes.each_ref()).await;
        assert_eq!((count_segments(&source), count_checkpoints(&source)), (0, 0), "seed {seed}");
    }
}

/// A promoted backup may have the branch's head from after its reset, and the source's from before.
#[tokio::test(start_paused = true)]
async fn earlier_checkpoint_protects_a_branch_that_was_reset() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    let key = keys::get_head_key("repository");
    let earlier_head = source.store.objects.get_object(&key).unwrap();
    reset_branch(&branch, &source, CloneMode::Branch).await;
    let store = TestStore::default();
    for key in source.store.objects.list_keys().iter().filter(|key| !keys::is_permanent_key(key)) {
        store.objects.put_object(key, source.store.objects.get_object(key).unwrap());
    }
    store.objects.put_object(&key, earlier_head);
    let source = TestNode::start(store.into(), source.runtime, create_config(), None);
    let source = source.activate().await;
    sweep_namespaces(&[&source]).await;
    source.delete_namespace().await.unwrap();
    purge_namespace(&source).await;
    assert_stored_ids(&source.select_namespace("fork"), 0..300).await;
}
