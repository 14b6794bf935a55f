//! Branches, and the collection of the segments that they share.

use std::ops::Range;
use std::time::Duration;

use coldtier_engine::{
    CheckpointSummary, CloneMode, Consistency, EngineConfig, EngineError, HeadSummary,
};
use coldtier_index::format::FormatVersion;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{BackendError, RequestClass, keys};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// A branch has a reference under the first, and a checkpoint under the second.
const VERSIONS: [FormatVersion; 2] = [FormatVersion::V3, FormatVersion::V4];

pub(crate) async fn start_with_version(version: FormatVersion) -> TestNode {
    let source = TestNode::start_owner().await;
    source.set_write_version(version);
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source
}

pub(crate) fn read_head_summary(node: &TestNode) -> HeadSummary {
    let bytes = node.store.objects.get_object(&keys::get_head_key(node.name.as_str())).unwrap();
    HeadSummary::decode(&node.name, &bytes).unwrap()
}

/// Returns the number of checkpoints and references in the store.
pub(crate) fn count_checkpoints(node: &TestNode) -> usize {
    let objects = &node.store.objects;
    let count_page = |key: &String| {
        CheckpointSummary::decode_page(&objects.get_object(key).unwrap()).unwrap().len()
    };
    let count_object = |key: &String| match keys::parse_object_key(key) {
        Some((name, keys::HEAD_NAME)) => {
            let head = read_head_summary(&node.select_namespace(name));
            head.inline_checkpoints.len()
                + head.checkpoint_page_keys.iter().map(count_page).sum::<usize>()
        }
        _ => key.contains("/branch!").into(),
    };
    objects.list_keys().iter().map(count_object).sum()
}

/// Returns the number of segment objects in the store.
pub(crate) fn count_segments(node: &TestNode) -> usize {
    let is_segment = |key: &&String| !key.contains("/branch!") && !key.contains("/checkpoints-");
    node.store.list_segment_keys().iter().filter(is_segment).count()
}

pub(crate) async fn start_with_source() -> TestNode {
    start_with_version(FormatVersion::LATEST).await
}

/// Starts a second owner, which collects garbage at once.
async fn start_collector(node: &TestNode) -> TestNode {
    let config = EngineConfig { garbage_grace_period: Duration::ZERO, ..create_config() };
    node.start_peer(config).activate().await
}

pub(crate) async fn create_branch(source: &TestNode, name: &str) -> TestNode {
    let branch = source.select_namespace(name);
    branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
    branch
}

pub(crate) async fn sweep_namespaces(nodes: &[&TestNode]) {
    sleep_seconds(200).await;
    for node in nodes {
        node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
    }
}

pub(crate) async fn assert_stored_ids(node: &TestNode, expected: Range<u64>) {
    node.start_peer(create_config())
        .select_namespace(node.name.as_str())
        .assert_ids(expected)
        .await;
}

#[tokio::test(start_paused = true)]
async fn branch_takes_three_round_trips_and_shares_objects_and_cached_blocks() {
    let source = start_with_source().await;
    source.write_rows(create_upsert(250..600)).await.unwrap();
    let started_at = Instant::now();
    let branch = create_branch(&source, "fork").await;
    assert!(started_at.elapsed() < Duration::from_millis(250), "{:?}", started_at.elapsed());
    let query = create_query(create_id_ranking(), None, &["text"]);
    let (rows, statistics) = branch.query_rows(query, Consistency::default()).await.unwrap();
    assert_eq!((rows.len(), statistics.storage_requests), (600, 0));

    // The source settles meanwhile, and replaces both objects.
    sweep_namespaces(&[&source, &branch]).await;
    assert!(source.store.list_segment_keys().iter().all(|key| !key.contains("/fork/")));
    assert_eq!(branch.get_metadata().await.unsettled_row_count, 0);
    assert_stored_ids(&branch, 0..600).await;
}

#[tokio::test(start_paused = true)]
async fn shared_segment_is_deleted_once_both_sides_have_replaced_it() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let branch = create_branch(&source, "fork").await;
        source.write_rows(create_delete(0..100)).await.unwrap();
        branch.write_rows(create_delete(299..300)).await.unwrap();
        sleep_seconds(200).await;
        assert_stored_ids(&branch, 0..299).await;
        branch.write_rows(create_delete(200..299)).await.unwrap();
        sleep_seconds(200).await;
        assert_eq!(source.store.list_segment_keys().len(), 2);
        assert_stored_ids(&source, 100..300).await;
        assert_stored_ids(&branch, 0..200).await;
    }
}

#[tokio::test(start_paused = true)]
async fn indirect_branch_outlives_its_ancestors() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let child = create_branch(&source, "child").await;
        let grandchild = create_branch(&child, "grandchild").await;
        source.delete_namespace().await.unwrap();
        child.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source, &child, &source]).await;
        assert_stored_ids(&grandchild, 0..300).await;

        grandchild.delete_namespace().await.unwrap();
        sweep_namespaces(&[&child]).await;
        assert_eq!(source.store.list_segment_keys(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn namespace_is_restored_from_its_own_branch() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let backup = create_branch(&source, "backup").await;
        source.delete_namespace().await.unwrap();
        create_branch(&backup, source.name.as_str()).await;
        backup.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source, &backup, &source]).await;
        assert_stored_ids(&source, 0..300).await;

        source.delete_namespace().await.unwrap();
        sweep_namespaces(&[&backup]).await;
        assert_eq!(source.store.list_segment_keys(), [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn paused_branch_operation_cannot_publish_a_collected_segment() {
    let source = start_with_source().await;
    let collector = start_collector(&source).await;
    let original_key = source.store.list_segment_keys().remove(0);
    let collect_during_swap = async {
        // The checkpoint is in flight, so the fault delays the branch's swap.
        sleep(Duration::from_millis(100)).await;
        source.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(2)));
        sleep(Duration::from_millis(200)).await;
        collector.write_rows(create_upsert(0..400)).await.unwrap();
        sleep_seconds(1).await;
        assert_eq!(source.store.objects.get_object(&original_key), None);
    };
    let (branch, ()) = join(create_branch(&source, "fork"), collect_during_swap).await;
    assert_stored_ids(&branch, 0..400).await;
}

#[tokio::test(start_paused = true)]
async fn source_with_many_branches_is_collected_by_the_sweep() {
    let source = start_with_source().await;
    for index in 0..40 {
        create_branch(&source, &format!("fork-{index}")).await;
    }
    for _ in 0..2 {
        source.write_rows(create_upsert(0..300)).await.unwrap();
    }
    source.store.take_requests();
    sleep_seconds(200).await;
    assert!(source.store.take_requests().iter().all(|request| !request.key.contains("/fork-")));
    sweep_namespaces(&[&source]).await;
    assert_eq!((count_checkpoints(&source), count_segments(&source)), (40, 2));
    assert_stored_ids(&source.select_namespace("fork-39"), 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn refused_branch_leaves_no_checkpoint_or_listed_name() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let (absent, branch) = (source.select_namespace("absent"), source.select_namespace("fork"));
        let result = branch.clone_namespace(&absent, CloneMode::Branch).await;
        assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
        let result = source.clone_namespace(&source, CloneMode::Branch).await;
        assert!(matches!(result, Err(EngineError::InvalidRequest(_))), "{result:?}");
        assert_eq!((source.store.list_segment_keys().len(), count_checkpoints(&source)), (1, 0));
        assert_eq!(
            source.engine.list_namespaces("", None, 10).await.unwrap().names,
            ["repository"]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn branch_does_not_trust_the_cached_head_of_its_source() {
    let source = start_with_source().await;
    start_collector(&source).await.write_rows(create_upsert(0..400)).await.unwrap();
    sleep_seconds(1).await;
    assert_stored_ids(&create_branch(&source, "fork").await, 0..400).await;
}

#[tokio::test(start_paused = true)]
async fn pinned_snapshot_of_a_branch_keeps_its_shared_segment() {
    let source = start_with_source().await;
    let key = source.store.list_segment_keys().remove(0);
    let branch = create_branch(&source, "fork").await;
    branch.engine.pin_snapshot(&branch.name).await.unwrap();
    source.delete_namespace().await.unwrap();
    branch.write_rows(create_upsert(0..300)).await.unwrap();
    for _ in 0..50 {
        sleep_seconds(10).await;
        source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
    }
    assert!(source.store.objects.get_object(&key).is_some());
    sleep_seconds(300).await;
    assert!(source.store.objects.get_object(&key).is_none());
}

#[tokio::test(start_paused = true)]
async fn pin_of_a_branch_keeps_its_shared_segment_while_its_head_cannot_be_swapped() {
    let source = start_with_source().await;
    let key = source.store.list_segment_keys().remove(0);
    let branch = create_branch(&source, "fork").await;
    branch.engine.pin_snapshot(&branch.name).await.unwrap();
    branch.write_rows(create_upsert(0..300)).await.unwrap();
    source.delete_namespace().await.unwrap();
    source.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("/fork/head") => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    sleep_seconds(300).await;
    assert!(source.store.objects.get_object(&key).is_some());
    source.store.set_handler(|objects, request| objects.apply_request(request));
    sleep_seconds(600).await;
    assert!(source.store.objects.get_object(&key).is_none());
}

#[tokio::test(start_paused = true)]
async fn repeated_swap_with_unreadable_head_keeps_its_segment_and_its_checkpoint() {
    let source = TestNode::start_owner().await;
    let fail_next_swap = |name| {
        let (key, mut is_swapped) = (keys::get_head_key(name), false);
        source.store.set_handler(move |objects, request| match request.operation {
            _ if *request.key != *key => objects.apply_request(request),
            Operation::Put { ref body, .. } if !is_swapped && body.len() > 100 => {
                is_swapped = true;
                objects.apply_request(request).and(Err(BackendError::PreconditionFailed))
            }
            Operation::Get { .. } if is_swapped => {
                let corrupt_store = coldtier_storage::MemoryBackend::default();
                corrupt_store.put_object(&request.key, vec![0; 100].into());
                corrupt_store.apply_request(request)
            }
            _ => objects.apply_request(request),
        });
    };
    let repair_store = async || {
        sleep_seconds(1).await;
        source.store.set_handler(|objects, request| objects.apply_request(request));
    };
    source.write_rows(create_upsert(0..1)).await.unwrap();
    create_branch(&source, "first").await;
    sleep_seconds(60).await;
    fail_next_swap("repository");
    source.write_rows(create_upsert(0..300)).await.unwrap_err();
    repair_store().await;
    assert_stored_ids(&source, 0..300).await;

    let branch = source.select_namespace("fork");
    fail_next_swap("fork");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap_err();
    repair_store().await;
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    assert_stored_ids(&branch, 0..300).await;
}

/// A 412 follows an applied swap if a proxy has sent it twice.
#[tokio::test(start_paused = true)]
async fn applied_swap_with_an_error_response_keeps_its_segment_and_its_checkpoint() {
    use BackendError::{Conflict, PreconditionFailed, Refused, Throttled, Unknown};
    let errors =
        [Throttled, Conflict, PreconditionFailed].map(|e| (e, Unknown("status 500".into())));
    let denied_read = (PreconditionFailed, Refused("status 403".into()));
    for (error, read_error) in errors.into_iter().chain([denied_read]) {
        let source = TestNode::start_owner().await;
        let fail_next_swap = |name| {
            let (error, mut swapped_at) = (error.clone(), None::<Instant>);
            let (key, read_error) = (keys::get_head_key(name), read_error.clone());
            source.store.set_handler(move |objects, request| match request.operation {
                _ if *request.key != *key => objects.apply_request(request),
                // A tombstone is shorter.
                Operation::Put { ref body, .. } if swapped_at.is_none() && body.len() > 100 => {
                    swapped_at = Some(Instant::now());
                    objects.apply_request(request).and(Err(error.clone()))
                }
                Operation::Get { .. } if swapped_at.is_some_and(|t| t.elapsed().as_secs() < 3) => {
                    Err(read_error.clone())
                }
                _ => objects.apply_request(request),
            });
        };
        fail_next_swap("repository");
        source.write_rows(create_upsert(0..300)).await.unwrap();
        fail_next_swap("fork");
        let branch = create_branch(&source, "fork").await;
        source.write_rows(create_upsert(0..300)).await.unwrap();
        fail_next_swap("repository");
        let later_branch = create_branch(&source, "later").await;
        source.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source]).await;
        assert_stored_ids(&branch, 0..300).await;
        assert_stored_ids(&later_branch, 0..300).await;
    }
}

/// Makes every listing omit the keys that contain `pattern`, as MinIO does without file descriptors.
pub(crate) fn omit_listed_keys(node: &TestNode, pattern: &'static str) {
    node.store.set_handler(move |objects, request| {
        let mut response = objects.apply_request(request)?;
        if let Response::Listing { entries, .. } = &mut response {
            entries.retain(|entry| !entry.key.contains(pattern));
        }
        Ok(response)
    });
}

#[tokio::test(start_paused = true)]
async fn incomplete_listing_deletes_no_shared_segment() {
    for version in VERSIONS {
        for pattern in ["", "branch!"] {
            let source = start_with_version(version).await;
            let branch = create_branch(&source, "fork").await;
            source.delete_namespace().await.unwrap();
            omit_listed_keys(&source, pattern);
            sleep_seconds(200).await;
            assert_eq!(
                source.engine.purge_namespace(&source.name).await.is_err(),
                pattern.is_empty()
            );
            assert_stored_ids(&branch, 0..300).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_branches_are_all_found_without_a_listing() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let names = Vec::from_iter((0..200).map(|index| format!("fork-{index}")));
        join_all(names.iter().map(|name| create_branch(&source, name))).await;
        source.delete_namespace().await.unwrap();
        omit_listed_keys(&source, "branch!");
        let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
        assert_eq!(outcome.retaining_branches.len(), names.len());
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_references_of_many_nodes_are_all_found_without_a_listing() {
    let source = start_with_version(FormatVersion::V3).await;
    let nodes = join_all((0..100).map(|_| source.start_peer(create_config()).activate())).await;
    nodes.iter().for_each(|node| node.set_write_version(FormatVersion::V3));
    let names = Vec::from_iter((0..nodes.len()).map(|index| format!("fork-{index}")));
    join_all(nodes.iter().zip(&names).map(|(node, name)| create_branch(node, name))).await;
    source.delete_namespace().await.unwrap();
    omit_listed_keys(&source, "branch!");
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), names.len());
}

#[tokio::test(start_paused = true)]
async fn records_of_many_deleted_branches_are_collected() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let names = Vec::from_iter((0..900).map(|index| format!("fork-{index}")));
        for names in names.chunks(100) {
            let branches = join_all(names.iter().map(|name| create_branch(&source, name))).await;
            for result in join_all(branches.iter().map(TestNode::delete_namespace)).await {
                result.unwrap();
            }
        }
        source.engine.purge_namespace(&source.name).await.unwrap();
        assert_eq!((source.store.list_segment_keys().len(), count_checkpoints(&source)), (1, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_its_checkpoints_only_while_a_segment_has_passed_through_them() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let retained = create_branch(&source, "retained").await;
        for index in 0..3 {
            let backup = create_branch(&source, &format!("backup-{index}")).await;
            source.delete_namespace().await.unwrap();
            create_branch(&backup, source.name.as_str()).await;
            backup.delete_namespace().await.unwrap();
            sweep_namespaces(&[&source, &backup]).await;
            assert_eq!(count_checkpoints(&source), 3);
            assert_stored_ids(&source, 0..300).await;
            source.write_rows(create_upsert(0..300)).await.unwrap();
            sweep_namespaces(&[&source, &backup]).await;
            assert_eq!(count_checkpoints(&source), 1);
        }
        assert_stored_ids(&retained, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn branch_that_is_created_again_keeps_one_checkpoint() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        for _ in 0..3 {
            create_branch(&source, "fork").await.delete_namespace().await.unwrap();
        }
        let branch = create_branch(&source, "fork").await;
        source.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source]).await;
        assert_eq!(count_checkpoints(&source), 1);
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn read_only_flag_does_not_end_the_sharing_of_a_branch() {
    for (version, flags) in [
        (FormatVersion::V3, &[true][..]),
        (FormatVersion::V3, &[true, false]),
        (FormatVersion::V4, &[true, false]),
    ] {
        let source = TestNode::start_owner().await;
        source.set_write_version(version);
        for start in [0, 300] {
            source.write_rows(create_upsert(start..start + 300)).await.unwrap();
        }
        let backup = create_branch(&source, "backup").await;
        for &flag in flags {
            let options = backup.create_options();
            backup.engine.set_read_only(&backup.name, flag, options).await.unwrap();
        }
        sleep_seconds(10).await;
        let backup = backup.fail_over().await.select_namespace("backup");
        sweep_namespaces(&[&backup]).await;
        sleep_seconds(1000).await;
        assert!(backup.store.list_segment_keys().iter().all(|key| !key.contains("/backup/")));
        backup.assert_ids(0..600).await;
    }
}

/// Deletes each stored object whose key satisfies `is_lost`, of which there must be one.
pub(crate) fn lose_objects(node: &TestNode, is_lost: impl Fn(&str) -> bool) {
    let objects = &node.store.objects;
    let lost_keys = Vec::from_iter(objects.list_keys().into_iter().filter(|key| is_lost(key)));
    assert!(!lost_keys.is_empty());
    for key in lost_keys {
        let (operation, class) = (Operation::Delete, RequestClass::Bulk);
        objects.apply_request(Request { key, operation, class, sink: None }).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn refused_branch_operations_do_not_fail_a_purge_of_their_source() {
    for version in VERSIONS {
        let source = start_with_version(version).await;
        let branch = create_branch(&source, "fork").await;
        source.write_rows(create_delete(0..1)).await.unwrap();
        let refuse_operations = join_all((0..1000).map(|index| {
            let (source, branch) = (&source, &branch);
            async move {
                sleep(Duration::from_millis(20) * index).await;
                branch.clone_namespace(source, CloneMode::Branch).await.unwrap_err();
            }
        }));
        let repeat_purges = async {
            for _ in 0..5 {
                sleep_seconds(1).await;
                let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
                assert_eq!(outcome.retained_object_count, 1);
            }
        };
        join(refuse_operations, repeat_purges).await;
        assert_stored_ids(&branch, 0..300).await;
    }
}

pub(crate) async fn create_branches(source: &TestNode, branch_count: usize) -> Vec<TestNode> {
    let names = Vec::from_iter((0..branch_count).map(|index| format!("{}-{index}", source.name)));
    join_all(names.iter().map(|name| create_branch(source, name))).await
}

/// Deletes `source` and then `branch`, and returns the requests of the collection of `branch`.
pub(crate) async fn record_collection_requests(
    source: &TestNode,
    branch: &TestNode,
) -> Vec<Request> {
    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    branch.delete_namespace().await.unwrap();
    source.store.take_requests();
    sleep_seconds(200).await;
    let mut requests = source.store.take_requests();
    requests.retain(|Request { key, .. }| {
        key.contains(source.name.as_str()) || key.contains("/!branches-")
    });
    requests
}

#[tokio::test(start_paused = true)]
async fn sweep_reads_each_branch_once_of_over_1000() {
    let source = start_with_source().await;
    let branches = create_branches(&source, 1100).await;
    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    source.store.take_requests();
    source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
    let head_key = keys::get_head_key(branches[0].name.as_str());
    let requests = source.store.take_requests();
    assert_eq!(requests.iter().filter(|request| *request.key == *head_key).count(), 1);
    assert_stored_ids(&branches[0], 0..300).await;

    for branch in &branches {
        branch.delete_namespace().await.unwrap();
    }
    sweep_namespaces(&[&source]).await;
    assert_eq!((count_segments(&source), count_checkpoints(&source)), (0, 0));
    sleep_seconds(200).await;
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn collection_is_prompt_with_up_to_32_branches() {
    for version in VERSIONS {
        for branch_count in 31..=35 {
            let source = start_with_version(version).await;
            let branches = create_branches(&source, branch_count).await;
            for branch in &branches {
                branch.delete_namespace().await.unwrap();
            }
            source.delete_namespace().await.unwrap();
            sleep_seconds(200).await;
            let is_collected = source.store.list_segment_keys().is_empty();
            assert_eq!(is_collected, branch_count <= 32, "{branch_count} branches");
        }
    }
}
