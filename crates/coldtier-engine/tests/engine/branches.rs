//! Branches, and the collection of the segments that they share.

use std::ops::Range;
use std::time::Duration;

use coldtier_engine::{CloneMode, Consistency, EngineConfig, EngineError};
use coldtier_index::segment::FormatVersion;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{BackendError, RequestClass, keys};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::harness::*;

pub(crate) async fn start_with_source() -> TestNode {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source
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
    let source = start_with_source().await;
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

#[tokio::test(start_paused = true)]
async fn indirect_branch_outlives_its_ancestors() {
    let source = start_with_source().await;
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

#[tokio::test(start_paused = true)]
async fn namespace_is_restored_from_its_own_branch() {
    let source = start_with_source().await;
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

#[tokio::test(start_paused = true)]
async fn paused_branch_operation_cannot_publish_a_collected_segment() {
    let source = start_with_source().await;
    let collector = start_collector(&source).await;
    let original_key = source.store.list_segment_keys().remove(0);
    source.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(2)));
    let collect_during_swap = async {
        sleep(Duration::from_millis(300)).await;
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
    assert_eq!(source.store.list_segment_keys().len(), 40 + 2, "references and segments");
    assert_stored_ids(&source.select_namespace("fork-39"), 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn refused_branch_leaves_no_reference_or_listed_name() {
    let source = start_with_source().await;
    let (absent, branch) = (source.select_namespace("absent"), source.select_namespace("fork"));
    let result = branch.clone_namespace(&absent, CloneMode::Branch).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    let result = source.clone_namespace(&source, CloneMode::Branch).await;
    assert!(matches!(result, Err(EngineError::InvalidRequest(_))), "{result:?}");
    assert_eq!(source.store.list_segment_keys().len(), 1);
    assert_eq!(source.engine.list_namespaces("", None, 10).await.unwrap().names, ["repository"]);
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
async fn damaged_key_in_a_listing_of_references_deletes_no_shared_segment() {
    for (original, damaged) in [("-", ","), ("fork", "fork2"), ("branch!", "branch ")] {
        let source = start_with_source().await;
        let branch = create_branch(&source, "fork").await;
        source.store.set_handler(move |objects, request| {
            let mut response = objects.apply_request(request)?;
            if let Response::Listing { entries, .. } = &mut response {
                for entry in entries.iter_mut().filter(|entry| entry.key.contains("branch!")) {
                    entry.key = entry.key.replace(original, damaged);
                }
            }
            Ok(response)
        });
        source.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source]).await;
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_swap_with_unreadable_head_keeps_its_segment_and_its_reference() {
    let source = TestNode::start_owner().await;
    let fail_next_swap = || {
        let mut is_swapped = false;
        source.store.set_handler(move |objects, request| match request.operation {
            _ if !request.key.ends_with("/head") => objects.apply_request(request),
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
    fail_next_swap();
    source.write_rows(create_upsert(0..300)).await.unwrap_err();
    repair_store().await;
    assert_stored_ids(&source, 0..300).await;

    let branch = source.select_namespace("fork");
    fail_next_swap();
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap_err();
    repair_store().await;
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    assert_stored_ids(&branch, 0..300).await;
}

/// A 412 follows an applied swap if a proxy has sent it twice.
#[tokio::test(start_paused = true)]
async fn applied_swap_with_an_error_response_keeps_its_segment_and_its_reference() {
    use BackendError::{Conflict, PreconditionFailed, Refused, Throttled, Unknown};
    let errors =
        [Throttled, Conflict, PreconditionFailed].map(|e| (e, Unknown("status 500".into())));
    let denied_read = (PreconditionFailed, Refused("status 403".into()));
    for (error, read_error) in errors.into_iter().chain([denied_read]) {
        let source = TestNode::start_owner().await;
        let fail_next_swap = || {
            let (error, mut swapped_at) = (error.clone(), None::<Instant>);
            let read_error = read_error.clone();
            source.store.set_handler(move |objects, request| match request.operation {
                _ if !request.key.ends_with("/head") => objects.apply_request(request),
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
        fail_next_swap();
        source.write_rows(create_upsert(0..300)).await.unwrap();
        fail_next_swap();
        let branch = create_branch(&source, "fork").await;
        source.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source]).await;
        assert_stored_ids(&branch, 0..300).await;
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
    for pattern in ["", "branch!"] {
        let source = start_with_source().await;
        let branch = create_branch(&source, "fork").await;
        source.delete_namespace().await.unwrap();
        omit_listed_keys(&source, pattern);
        sleep_seconds(200).await;
        assert_eq!(source.engine.purge_namespace(&source.name).await.is_err(), pattern.is_empty());
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_branches_are_all_found_without_a_listing() {
    let source = start_with_source().await;
    let names = Vec::from_iter((0..200).map(|index| format!("fork-{index}")));
    join_all(names.iter().map(|name| create_branch(&source, name))).await;
    source.delete_namespace().await.unwrap();
    omit_listed_keys(&source, "branch!");
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), names.len());
}

#[tokio::test(start_paused = true)]
async fn concurrent_branches_on_one_node_share_swaps_of_the_index() {
    let source = start_with_source().await;
    let names = Vec::from_iter((0..100).map(|index| format!("fork-{index}")));
    join_all(names.iter().map(|name| create_branch(&source, name))).await;
    let mut requests = source.store.take_requests();
    requests
        .retain(|r| r.key.contains("/!branches-") && matches!(r.operation, Operation::Put { .. }));
    assert!(requests.len() <= 3, "{} swaps", requests.len());
}

#[tokio::test(start_paused = true)]
async fn concurrent_branches_on_many_nodes_are_all_found_without_a_listing() {
    let source = start_with_source().await;
    let nodes = join_all((0..100).map(|_| source.start_peer(create_config()).activate())).await;
    let names = Vec::from_iter((0..nodes.len()).map(|index| format!("fork-{index}")));
    join_all(nodes.iter().zip(&names).map(|(node, name)| create_branch(node, name))).await;
    source.delete_namespace().await.unwrap();
    omit_listed_keys(&source, "branch!");
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), names.len());
}

#[tokio::test(start_paused = true)]
async fn branch_operations_neither_list_nor_store_all_references_of_their_source() {
    let source = start_with_source().await;
    let nodes = join_all((0..20).map(|_| source.start_peer(create_config()).activate())).await;
    let names = Vec::from_iter((0..1000).map(|index| format!("fork-{index}")));
    for names in names.chunks(100) {
        let pairs = nodes.iter().cycle().zip(names);
        join_all(pairs.map(|(node, name)| create_branch(node, name))).await;
    }
    for request in source.store.take_requests() {
        assert!(!request.key.ends_with("/branch!"), "the references were listed");
        if let (Operation::Put { body, .. }, true) =
            (request.operation, request.key.contains("/!branches-"))
        {
            assert!(body.len() < 32 << 10, "a swap of {} bytes", body.len());
        }
    }
    source.delete_namespace().await.unwrap();
    omit_listed_keys(&source, "branch!");
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), names.len());
}

#[tokio::test(start_paused = true)]
async fn index_with_many_deleted_references_is_collected() {
    let source = start_with_source().await;
    let names = Vec::from_iter((0..900).map(|index| format!("fork-{index}")));
    for names in names.chunks(100) {
        let branches = join_all(names.iter().map(|name| create_branch(&source, name))).await;
        for result in join_all(branches.iter().map(TestNode::delete_namespace)).await {
            result.unwrap();
        }
    }
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(source.store.list_segment_keys().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn branch_of_an_earlier_release_is_found_without_a_listing_after_a_sweep() {
    let source = start_with_source().await;
    source.store.set_handler(|objects, mut request| {
        request.key = request.key.replace("/!branches-", "/!absent-");
        objects.apply_request(request)
    });
    let branch = create_branch(&source, "fork").await;
    source.store.set_handler(|objects, request| objects.apply_request(request));
    sweep_namespaces(&[&source]).await;
    omit_listed_keys(&source, "branch!");
    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    assert_stored_ids(&branch, 0..300).await;
}

fn count_references(node: &TestNode) -> usize {
    node.store.objects.list_keys().iter().filter(|key| key.contains("/branch!")).count()
}

#[tokio::test(start_paused = true)]
async fn restore_keeps_its_references_only_while_a_segment_has_passed_through_them() {
    let source = start_with_source().await;
    let retained = create_branch(&source, "retained").await;
    for index in 0..3 {
        let backup = create_branch(&source, &format!("backup-{index}")).await;
        source.delete_namespace().await.unwrap();
        create_branch(&backup, source.name.as_str()).await;
        backup.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source, &backup]).await;
        assert_eq!(count_references(&source), 3);
        assert_stored_ids(&source, 0..300).await;
        source.write_rows(create_upsert(0..300)).await.unwrap();
        sweep_namespaces(&[&source, &backup]).await;
        assert_eq!(count_references(&source), 1);
    }
    assert_stored_ids(&retained, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn branch_that_is_created_again_keeps_one_reference() {
    let source = start_with_source().await;
    for _ in 0..3 {
        create_branch(&source, "fork").await.delete_namespace().await.unwrap();
    }
    let branch = create_branch(&source, "fork").await;
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    assert_eq!(count_references(&source), 1);
    assert_stored_ids(&branch, 0..300).await;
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
async fn lost_references_delete_no_shared_segment() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    lose_objects(&source, |key| key.contains("/branch!"));
    for node in [&source, &parent] {
        node.delete_namespace().await.unwrap();
        sweep_namespaces(&[&source, &parent]).await;
        node.engine.purge_namespace(&node.name).await.unwrap();
    }
    assert_stored_ids(&branch, 0..300).await;
    branch.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source, &parent]).await;
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
    let index = source.store.objects.get_object(&keys::get_branch_index_key(source.name.as_str()));
    assert_eq!(index.unwrap().len(), 20 + 8, "the index has more than its id and checksum");
}

#[tokio::test(start_paused = true)]
async fn lost_root_of_the_branch_index_hides_no_shard() {
    let source = start_with_source().await;
    let names = Vec::from_iter((0..300).map(|index| format!("fork-{index}")));
    let earlier_branches = join_all(names.iter().map(|name| create_branch(&source, name))).await;
    create_branch(&source, "before").await;
    lose_objects(&source, |key| key == keys::get_branch_index_key(source.name.as_str()));
    // The sweep stores a new root, and the node still adds its entries to shards.
    sweep_namespaces(&[&source]).await;
    let branch = create_branch(&source, "after").await;
    for result in join_all(earlier_branches.iter().map(TestNode::delete_namespace)).await {
        result.unwrap();
    }
    omit_listed_keys(&source, "branch!");
    source.delete_namespace().await.unwrap();
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    let names = Vec::from_iter(outcome.retaining_branches.iter().map(|name| name.as_str()));
    assert!(names.contains(&"before") && names.contains(&"after"), "{names:?}");
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn refused_branch_operations_do_not_fail_a_purge_of_their_source() {
    let source = start_with_source().await;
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

#[tokio::test(start_paused = true)]
async fn damaged_key_of_an_unindexed_reference_deletes_no_shared_segment() {
    for mut damaged_listing_count in [1, u32::MAX] {
        let source = start_with_source().await;
        let branch = create_branch(&source, "fork").await;
        source.delete_namespace().await.unwrap();
        lose_objects(&source, |key| key.contains("/!branches-"));
        source.store.set_handler(move |objects, request| {
            let mut response = objects.apply_request(request)?;
            if let Response::Listing { entries, .. } = &mut response
                && let Some(entry) = entries.iter_mut().find(|entry| entry.key.contains("branch!"))
                && damaged_listing_count > 0
            {
                damaged_listing_count -= 1;
                entry.key = entry.key.replace("fork", "fork2");
            }
            Ok(response)
        });
        let result = source.engine.purge_namespace(&source.name).await;
        assert_eq!(result.is_ok(), damaged_listing_count == 1, "{result:?}");
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_responses_neither_shard_nor_empty_the_branch_index() {
    let source = start_with_source().await;
    create_branch(&source, "earlier").await;
    let mut damaged_count = 0;
    source.store.set_handler(move |objects, request| {
        let is_index = request.key.contains("/!branches-");
        let mut response = objects.apply_request(request)?;
        if let Response::Object { bytes, .. } = &mut response
            && is_index
            && damaged_count < 2
        {
            damaged_count += 1;
            *bytes = bytes.iter().map(|byte| byte ^ 1).collect();
        }
        Ok(response)
    });
    create_branch(&source, "later").await;
    let stored_keys = source.store.objects.list_keys();
    assert_eq!(stored_keys.iter().filter(|key| key.contains("/!branches-")).count(), 1);
    omit_listed_keys(&source, "branch!");
    source.delete_namespace().await.unwrap();
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn sweep_rebuilds_a_corrupt_branch_index() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    let key = keys::get_branch_index_key(source.name.as_str());
    source.store.objects.put_object(&key, "corrupt content".into());
    sweep_namespaces(&[&source]).await;
    omit_listed_keys(&source, "branch!");
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_more_references_than_fit_in_one_request_timeout() {
    let source = start_with_source().await;
    for index in 0..640 {
        create_branch(&source, &format!("fork-{index}")).await.delete_namespace().await.unwrap();
    }
    source.delete_namespace().await.unwrap();
    *source.store.deletion_delay.lock() = Duration::from_secs(2);
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

pub(crate) async fn create_branches(source: &TestNode, branch_count: usize) -> Vec<TestNode> {
    let names = Vec::from_iter((0..branch_count).map(|index| format!("{}-{index}", source.name)));
    join_all(names.iter().map(|name| create_branch(source, name))).await
}

/// Deletes `source` and then `branch`, and returns the requests of the collection of `branch`.
async fn record_collection_requests(source: &TestNode, branch: &TestNode) -> Vec<Request> {
    source.delete_namespace().await.unwrap();
    sleep_seconds(200).await;
    branch.delete_namespace().await.unwrap();
    source.store.take_requests();
    sleep_seconds(200).await;
    // The sweep lists other slots meanwhile, and the references of their branches by a prefix that
    // no collection lists.
    let mut requests = source.store.take_requests();
    requests
        .retain(|r| !(matches!(r.operation, Operation::List { .. }) && r.key.contains("/branch!")));
    requests.retain(|Request { key, .. }| {
        key.contains(source.name.as_str()) || key.contains("/!branches-")
    });
    requests
}

#[tokio::test(start_paused = true)]
async fn collection_of_one_of_many_branches_reads_few_references() {
    let source = start_with_source().await;
    let branches = create_branches(&source, 300).await;
    let requests = record_collection_requests(&source, &branches[0]).await;
    let list_limits =
        Vec::from_iter(requests.iter().filter_map(|request| match request.operation {
            Operation::List { limit, .. } => Some(limit),
            _ => None,
        }));
    assert!(matches!(list_limits[..], [..40]), "{list_limits:?}");
    assert!(requests.iter().all(|request| !request.key.contains("/!branches-")));
    assert_stored_ids(&branches[1], 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn collection_stops_reading_branches_once_it_has_found_too_many() {
    let source = start_with_source().await;
    let (branches, mut leaves) = (create_branches(&source, 30).await, Vec::new());
    for branch in &branches {
        leaves.extend(create_branches(branch, 3).await);
    }
    let requests = record_collection_requests(&source, &leaves[0]).await;
    let is_listing = |request: &&Request| matches!(request.operation, Operation::List { .. });
    let listing_count = requests.iter().filter(is_listing).count();
    assert!(listing_count < 15, "{listing_count} listings");
    assert_stored_ids(&leaves[1], 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_reads_each_branch_once_if_the_references_exceed_a_page() {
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
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn collection_is_prompt_with_up_to_32_branches() {
    for branch_count in 31..=35 {
        let source = start_with_source().await;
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

#[tokio::test(start_paused = true)]
async fn sweep_restores_a_lost_reference() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    lose_objects(&source, |key| key.contains("/branch!"));
    sweep_namespaces(&[&source]).await;
    lose_objects(&source, |key| key.contains("/!branches-"));
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_restores_lost_references_after_the_loss_of_the_index_root() {
    let source = start_with_source().await;
    let earlier_branches = create_branches(&source, 300).await;
    let branch = create_branch(&source, "fork").await;
    for result in join_all(earlier_branches.iter().map(TestNode::delete_namespace)).await {
        result.unwrap();
    }
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    lose_objects(&source, |key| key == keys::get_branch_index_key(source.name.as_str()));
    for lost_key_part in ["/branch!", "/!branches-"] {
        sweep_namespaces(&[&source]).await;
        lose_objects(&source, |key| key.contains(lost_key_part));
    }
    sweep_namespaces(&[&source]).await;
    assert_stored_ids(&branch, 0..300).await;
}

/// Release 0.2, and a collection that is interrupted, delete a reference but not its index entry.
#[tokio::test(start_paused = true)]
async fn sweep_restores_no_unused_reference() {
    let source = start_with_source().await;
    create_branch(&source, "live").await;
    create_branch(&source, "deleted").await.delete_namespace().await.unwrap();
    lose_objects(&source, |key| key.contains("/branch!"));
    sweep_namespaces(&[&source]).await;
    let mut stored_keys = source.store.objects.list_keys();
    stored_keys.retain(|key| key.contains("/branch!"));
    assert!(matches!(&stored_keys[..], [key] if key.contains("!live!")), "{stored_keys:?}");
}
