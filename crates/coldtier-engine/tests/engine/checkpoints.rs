//! The checkpoints that protect branches: their cost, their pages and their release.

use std::time::Duration;

use coldtier_engine::{CloneMode, EngineConfig};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{BackendError, keys};
use futures::future::{join, join_all};
use futures::stream::{self, StreamExt};
use tokio::time::{Instant, sleep};

use crate::branches::*;
use crate::harness::*;

fn is_put(request: &Request, key_part: &str) -> bool {
    matches!(request.operation, Operation::Put { .. }) && request.key.contains(key_part)
}

#[tokio::test(start_paused = true)]
async fn branch_of_an_uncached_source_takes_three_round_trips_and_stores_only_heads() {
    let source = start_with_source().await.fail_over().await;
    let (expected_keys, started_at) = (source.store.list_segment_keys(), Instant::now());
    create_branch(&source, "fork").await;
    assert!(started_at.elapsed() < Duration::from_millis(250), "{:?}", started_at.elapsed());
    assert_eq!(source.store.list_segment_keys(), expected_keys);
    assert!(source.store.objects.list_keys().iter().all(|key| !key.contains("/!branches-")));
}

#[tokio::test(start_paused = true)]
async fn owner_of_the_source_sends_only_what_the_branch_operation_has_not_read() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source.write_rows(create_upsert(300..360)).await.unwrap();
    let node = source.start_peer(create_config()).activate().await;
    let reply_lengths = node.route_to_owner(&source);
    let delete_row = async {
        // The deletion commits between the read of the source and its checkpoint.
        sleep(Duration::from_millis(10)).await;
        source.write_rows(create_delete(0..1)).await.unwrap();
    };
    let started_at = Instant::now();
    let (branch, ()) = join(create_branch(&node, "fork"), delete_row).await;
    assert!(started_at.elapsed() < Duration::from_millis(260), "{:?}", started_at.elapsed());
    let head = source.store.objects.get_object(&keys::get_head_key("fork")).unwrap();
    let reply_bytes: usize = reply_lengths.lock().iter().sum();
    assert!((1..head.len() / 8).contains(&reply_bytes), "{reply_bytes} of {} bytes", head.len());
    assert_stored_ids(&branch, 1..360).await;
}

#[tokio::test(start_paused = true)]
async fn branch_of_a_source_without_objects_has_no_checkpoint() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..10)).await.unwrap();
    assert_stored_ids(&create_branch(&source, "fork").await, 0..10).await;
    assert_eq!(count_checkpoints(&source), 0);
}

#[tokio::test(start_paused = true)]
async fn branches_keep_their_rows_if_listings_show_only_their_source() {
    let source = start_with_source().await;
    let parent = create_branch(&source, "parent").await;
    let branch = create_branch(&parent, "fork").await;
    source.store.set_handler(|objects, request| {
        let mut response = objects.apply_request(request)?;
        if let Response::Listing { entries, .. } = &mut response {
            entries.retain(|entry| !entry.key.contains("fork") && !entry.key.contains("parent"));
        }
        Ok(response)
    });
    parent.delete_namespace().await.unwrap();
    source.delete_namespace().await.unwrap();
    sweep_namespaces(&[&source]).await;
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn later_collections_list_nothing() {
    let source = start_with_source().await;
    let branch = create_branch(&source, "fork").await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    sleep_seconds(200).await;
    *source.store.are_listings_hanging.lock() = true;
    for node in [&source, &branch] {
        node.write_rows(create_upsert(0..300)).await.unwrap();
    }
    sleep_seconds(200).await;
    assert_eq!(count_segments(&source), 2);
}

#[tokio::test(start_paused = true)]
async fn concurrent_branches_share_swaps_of_their_source() {
    let source = start_with_source().await;
    source.store.take_requests();
    create_branches(&source, 100).await;
    let requests = source.store.take_requests();
    let swap_count = requests.iter().filter(|request| is_put(request, "/repository/head")).count();
    assert!(swap_count <= 3, "{swap_count} swaps");
}

#[tokio::test(start_paused = true)]
async fn source_of_10000_branches_has_a_small_head_and_few_pages() {
    let source = start_with_source().await;
    let head_key = keys::get_head_key(source.name.as_str());
    let get_head_length = || source.store.objects.get_object(&head_key).unwrap().len();
    let (initial_length, started_at) = (get_head_length(), Instant::now());
    source.store.take_requests();
    let names = Vec::from_iter((0..10_000).map(|index| format!("fork-{index}")));
    let creations = stream::iter(&names).map(|name| create_branch(&source, name));
    let branches: Vec<_> = creations.buffered(100).collect().await;
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_secs(40), "{duration:?}");
    sleep_seconds(1).await;
    let (mut page_bytes, mut head_length_max) = (0, 0);
    for request in source.store.take_requests() {
        match request.operation {
            Operation::Put { body, .. } if *request.key == *head_key => {
                head_length_max = head_length_max.max(body.len())
            }
            Operation::Put { body, .. } if request.key.contains("/checkpoints-") => {
                page_bytes += body.len()
            }
            _ => {}
        }
    }
    assert!(head_length_max < initial_length + (32 << 10), "{head_length_max} bytes");
    assert!(page_bytes < 8 << 20, "{page_bytes} bytes");
    assert!(read_head_summary(&source).checkpoint_page_keys.len() <= 8);
    assert_eq!(count_checkpoints(&source), names.len());
    sleep_seconds(200).await;
    assert!(get_head_length() < initial_length + (4 << 10), "{} bytes", get_head_length());

    source.delete_namespace().await.unwrap();
    let started_at = Instant::now();
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(55), "{:?}", started_at.elapsed());
    assert_eq!(outcome.retaining_branches.len(), names.len());
    assert_stored_ids(&branches[0], 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn segment_that_no_checkpoint_names_is_collected_without_reading_a_branch() {
    let source = start_with_source().await;
    let branches = create_branches(&source, 100).await;
    source
        .store
        .objects
        .put_object(&keys::get_head_key(branches[0].name.as_str()), "corrupt".into());
    for _ in 0..3 {
        source.write_rows(create_upsert(0..300)).await.unwrap();
    }
    source.store.take_requests();
    sleep_seconds(200).await;
    assert!(
        source.store.take_requests().iter().all(|request| !request.key.contains("/repository-"))
    );
    assert_eq!(count_segments(&source), 2);
    assert_stored_ids(&branches[1], 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn collection_of_one_of_many_branches_reads_only_the_head_of_its_source() {
    let source = start_with_source().await;
    let branches = create_branches(&source, 300).await;
    let mut requests = record_collection_requests(&source, &branches[0]).await;
    // The sweep reads some of the other branches meanwhile.
    requests.retain(|request| !request.key.contains("/repository-"));
    let read_keys = Vec::from_iter(requests.iter().map(|request| &*request.key));
    assert_eq!(read_keys, [keys::get_head_key(source.name.as_str())]);
    assert_stored_ids(&branches[1], 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn branch_waits_for_the_owner_of_its_source_until_its_deadline() {
    for (outage_seconds, is_created) in [(5, true), (15, false)] {
        let source = start_with_source().await;
        let recovers_at = Instant::now() + Duration::from_secs(outage_seconds);
        source.store.set_handler(move |objects, request| {
            if is_put(&request, "/repository/head") && Instant::now() < recovers_at {
                return Err(BackendError::Unknown("connection reset".into()));
            }
            objects.apply_request(request)
        });
        let branch = source.select_namespace("fork");
        match branch.clone_namespace(&source, CloneMode::Branch).await {
            Ok(_) => assert!(is_created),
            Err(error) => {
                assert!(!is_created && error.to_string().contains("'repository'"), "{error}")
            }
        }
        sweep_namespaces(&[&source]).await;
        assert_eq!(count_checkpoints(&source), usize::from(is_created));
    }
}

#[tokio::test(start_paused = true)]
async fn busy_destination_of_a_failed_branch_operation_does_not_fail_a_purge() {
    let source = start_with_source().await;
    let branch = source.select_namespace("fork");
    source.store.set_handler(|objects, request| match request.key.starts_with('x') {
        true if is_put(&request, "/fork!") => Err(BackendError::Refused("status 403".into())),
        _ => objects.apply_request(request),
    });
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap_err();
    source.store.set_handler(|objects, request| objects.apply_request(request));
    assert_eq!(count_checkpoints(&source), 1);
    source.delete_namespace().await.unwrap();
    let writes = join_all((0..1000).map(async |id| {
        sleep(Duration::from_millis(20 * id)).await;
        branch.write_rows(create_upsert(id..id + 1)).await.unwrap();
    }));
    let purge = async {
        sleep_seconds(5).await;
        let started_at = Instant::now();
        source.engine.purge_namespace(&source.name).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
    };
    join(writes, purge).await;
    assert_eq!(count_checkpoints(&source), 0);
}

#[tokio::test(start_paused = true)]
async fn sweep_deletes_the_page_of_a_paused_spill_only_after_fencing_it() {
    let sweeper = start_with_source().await;
    let config = EngineConfig { inline_checkpoint_count_max: 0, ..create_config() };
    let source = sweeper.start_peer(config).activate().await;
    let sweep_during_spill = async {
        // The branch's swap is in flight, so the fault delays that of the spill.
        sleep(Duration::from_millis(200)).await;
        source.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(2)));
        sleep(Duration::from_millis(200)).await;
        let page_key = source.store.list_segment_keys().pop().unwrap();
        sweeper.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
        assert!(
            page_key.contains("/checkpoints-")
                && source.store.objects.get_object(&page_key).is_none()
        );
    };
    let (branch, ()) = join(create_branch(&source, "fork"), sweep_during_spill).await;
    sleep_seconds(5).await;
    assert_eq!(count_checkpoints(&source), 1);
    assert_stored_ids(&branch, 0..300).await;
}

/// The segment is uploaded before the sweep's listing, and committed, shared and replaced after its
/// read of the head.
#[tokio::test(start_paused = true)]
async fn sweep_uses_the_checkpoints_of_the_head_that_has_fenced_an_orphan() {
    let sweeper = start_with_source().await;
    // The import of references, which reads a newer head, is done in this purge.
    sweeper.delete_namespace().await.unwrap();
    sweeper.engine.purge_namespace(&sweeper.name).await.unwrap();
    sweeper.write_rows(create_upsert(0..1)).await.unwrap();
    sleep_seconds(1).await;
    let config = EngineConfig { garbage_grace_period: Duration::ZERO, ..create_config() };
    let source = sweeper.start_peer(config).activate().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let faults = [2, 8].map(|seconds| SwapFault::Delay(Duration::from_secs(seconds)));
    source.store.swap_faults.lock().extend(faults);
    let sweep = async {
        sleep_seconds(1).await;
        sweeper.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
    };
    let share_and_replace = async {
        source.write_rows(create_upsert(0..300)).await.unwrap();
        let branch = create_branch(&source, "fork").await;
        source.write_rows(create_upsert(0..300)).await.unwrap();
        branch
    };
    let ((), branch) = join(sweep, share_and_replace).await;
    assert_stored_ids(&branch, 0..300).await;
}
