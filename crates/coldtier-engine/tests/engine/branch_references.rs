//! The branch references of format version 3, and their import.

use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::keys;
use futures::future::{join, join_all};
use tokio::time::sleep;
use twox_hash::XxHash3_64;

use crate::branches::*;
use crate::harness::*;

fn is_branch_record(key: &str) -> bool {
    key.contains("/branch!") || key.contains("/!branches-")
}

/// Deletes and purges `source`, and returns the number of branches that retain its objects.
async fn purge_source(source: &TestNode) -> usize {
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap().retaining_branches.len()
}

/// Adds the root of the index to the head of `source`, as release 0.3.0 does.
fn record_index(source: &TestNode) {
    let (objects, name) = (&source.store.objects, source.name.as_str());
    let index = objects.get_object(&keys::get_branch_index_key(name)).unwrap();
    let id =
        u64::from_str_radix(str::from_utf8(&index[index.len() - 25..][..16]).unwrap(), 16).unwrap();
    let mut head = objects.get_object(&keys::get_head_key(name)).unwrap().to_vec();
    head.truncate(head.len() - 8);
    head = postcard::to_extend(&(vec![id], 0u8, 0i64), head).unwrap();
    head.extend(XxHash3_64::oneshot(&head).to_le_bytes());
    objects.put_object(&keys::get_head_key(name), head.into());
}

#[tokio::test(start_paused = true)]
async fn either_record_of_a_reference_protects_its_branch_before_and_after_the_upgrade() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        for lost_key_part in ["/branch!", "/!branches-"] {
            let source = start_with_version(FormatVersion::V3).await;
            let parent = create_branch(&source, "parent").await;
            let branch = create_branch(&parent, "fork").await;
            lose_objects(&source, |key| key.contains(lost_key_part));
            source.set_write_version(version);
            purge_source(&parent).await;
            assert_eq!(purge_source(&source).await, 1);
            assert_stored_ids(&branch, 0..300).await;
            branch.delete_namespace().await.unwrap();
            sweep_namespaces(&[&source, &parent]).await;
            assert_eq!((count_segments(&source), count_checkpoints(&source)), (0, 0));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn branch_needs_neither_record_after_a_sweep_under_version_4() {
    for lost_key_part in [None, Some("/branch!"), Some("/!branches-")] {
        let source = start_with_version(FormatVersion::V3).await;
        let branch = create_branch(&source, "fork").await;
        lost_key_part.inspect(|part| lose_objects(&source, |key| key.contains(part)));
        source.set_write_version(FormatVersion::V4);
        sweep_namespaces(&[&source]).await;
        lose_objects(&source, is_branch_record);
        assert_eq!(purge_source(&source).await, 1);
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn branches_of_format_version_2_are_imported_by_a_sweep_or_by_the_first_collection() {
    for is_swept in [false, true] {
        let source = TestNode::start_on_earlier_store(2).await;
        if is_swept {
            source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
            lose_objects(&source, is_branch_record);
        }
        assert_eq!(purge_source(&source).await, 2);
        for name in ["fork", "backup"] {
            assert_stored_ids(&source.select_namespace(name), 0..300).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn later_sweep_imports_a_reference_that_the_first_listing_has_omitted() {
    let source = start_with_version(FormatVersion::V3).await;
    let branch = create_branch(&source, "fork").await;
    lose_objects(&source, |key| key.contains("/!branches-"));
    source.set_write_version(FormatVersion::V4);
    create_branch(&source, "later").await.delete_namespace().await.unwrap();
    omit_listed_keys(&source, "branch!");
    sweep_namespaces(&[&source]).await;
    source.store.set_handler(|objects, request| objects.apply_request(request));
    sweep_namespaces(&[&source]).await;
    assert_eq!(purge_source(&source).await, 1);
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn import_recovers_the_branches_of_a_recorded_index_that_is_lost_or_corrupt() {
    for is_corrupt in [false, true] {
        let source = start_with_version(FormatVersion::V3).await;
        let branch = create_branch(&source, "fork").await;
        record_index(&source);
        lose_objects(&source, is_branch_record);
        if is_corrupt {
            source.store.objects.put_object(
                &keys::get_branch_index_key(source.name.as_str()),
                "corrupt content".into(),
            );
        }
        let source = source.fail_over().await;
        source.set_write_version(FormatVersion::V3);
        source.delete_namespace().await.unwrap();
        let error = source.engine.purge_namespace(&source.name).await.unwrap_err();
        assert!(error.to_string().contains("format version 4"), "{error}");
        source.set_write_version(FormatVersion::V4);
        let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
        assert_eq!(Vec::from_iter(&outcome.retaining_branches), [&branch.name]);
        assert_stored_ids(&branch, 0..300).await;
    }
}

#[tokio::test(start_paused = true)]
async fn import_of_an_intact_recorded_index_starts_no_scan() {
    let source = start_with_version(FormatVersion::V3).await;
    create_branch(&source, "fork").await;
    record_index(&source);
    let source = source.fail_over().await;
    source.store.take_requests();
    assert_eq!(purge_source(&source).await, 1);
    assert!(source.store.take_requests().len() < 100);
}

#[tokio::test(start_paused = true)]
async fn branch_reads_its_source_after_its_reference_is_stored() {
    let source = start_with_version(FormatVersion::V3).await;
    let (objects, head_key) = (&source.store.objects, keys::get_head_key(source.name.as_str()));
    let earlier_head = objects.get_object(&head_key).unwrap();
    source.write_rows(create_upsert(0..400)).await.unwrap();
    sleep_seconds(200).await;
    let mut later_head = objects.get_object(&head_key);
    objects.put_object(&head_key, earlier_head);
    // The first segment is replaced and collected just before the first record of the branch.
    source.store.set_handler(move |objects, request| {
        let is_put = matches!(request.operation, Operation::Put { .. });
        if let Some(head) = later_head.take_if(|_| is_put && is_branch_record(&request.key)) {
            objects.put_object(&head_key, head);
        }
        objects.apply_request(request)
    });
    let source = source.fail_over().await;
    source.set_write_version(FormatVersion::V3);
    assert_stored_ids(&create_branch(&source, "fork").await, 0..400).await;
}

/// The node has not seen the upgrade, and stores its reference after the import.
#[tokio::test(start_paused = true)]
async fn reference_that_the_import_has_missed_creates_no_branch() {
    let outdated = start_with_version(FormatVersion::V3).await;
    let source = outdated.start_peer(create_config()).activate().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    let finish_upgrade = async {
        sleep(Duration::from_secs(2)).await;
        outdated.set_write_version(FormatVersion::V4);
    };
    let (branch, ()) = join(create_branch(&outdated, "fork"), finish_upgrade).await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    sleep_seconds(200).await;
    assert_stored_ids(&branch, 0..300).await;
}

#[tokio::test(start_paused = true)]
async fn references_of_many_nodes_are_all_found_without_a_listing_or_the_root_of_the_index() {
    let source = start_with_version(FormatVersion::V3).await;
    let nodes = join_all((0..20).map(|_| source.start_peer(create_config()).activate())).await;
    nodes.iter().for_each(|node| node.set_write_version(FormatVersion::V3));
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
    omit_listed_keys(&source, "branch!");
    assert_eq!(purge_source(&source).await, names.len());
    let root_key = keys::get_branch_index_key(source.name.as_str());
    let root = source.store.objects.get_object(&root_key).unwrap();
    let root_count = String::from_utf8_lossy(&root).matches("/branch!").count();
    lose_objects(&source, |key| key == root_key);
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(outcome.retaining_branches.len(), names.len() - root_count);
}

#[tokio::test(start_paused = true)]
async fn sweep_reads_the_index_of_a_branch_once_for_all_its_references() {
    let source = start_with_version(FormatVersion::V3).await;
    for _ in 0..20 {
        create_branch(&source, "fork").await.delete_namespace().await.unwrap();
    }
    sleep_seconds(200).await;
    source.store.take_requests();
    source.engine.sweep_slot(source.name.compute_slot()).await.unwrap();
    let (requests, key) = (source.store.take_requests(), keys::get_branch_index_key("fork"));
    assert_eq!(requests.iter().filter(|request| *request.key == *key).count(), 1);
    assert_eq!(count_checkpoints(&source), 0);
}

#[tokio::test(start_paused = true)]
async fn damaged_key_in_a_listing_of_references_deletes_no_shared_segment() {
    for (original, damaged) in [("-", ","), ("fork", "fork2"), ("branch!", "branch ")] {
        let source = start_with_version(FormatVersion::V3).await;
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
async fn damaged_key_of_an_unindexed_reference_deletes_no_shared_segment() {
    for mut damaged_listing_count in [1, u32::MAX] {
        let source = start_with_version(FormatVersion::V3).await;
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
    let source = start_with_version(FormatVersion::V3).await;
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
async fn purge_deletes_more_references_than_fit_in_one_request_timeout() {
    let source = start_with_version(FormatVersion::V3).await;
    for index in 0..640 {
        create_branch(&source, &format!("fork-{index}")).await.delete_namespace().await.unwrap();
    }
    source.delete_namespace().await.unwrap();
    *source.store.deletion_delay.lock() = Duration::from_secs(2);
    source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(source.store.list_segment_keys(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn collection_of_one_of_many_branches_reads_few_references() {
    let source = start_with_version(FormatVersion::V3).await;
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
    let source = start_with_version(FormatVersion::V3).await;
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

/// A known issue: a listing is the only way to find a reference of format version 2.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the branches are not found")]
async fn branch_of_format_version_2_that_listings_omit_keeps_its_segment() {
    let source = TestNode::start_on_earlier_store(2).await;
    source.store.set_handler(|objects, request| {
        let mut response = objects.apply_request(request)?;
        if let Response::Listing { entries, .. } = &mut response {
            entries.retain(|entry| !entry.key.contains("/branch!"));
        }
        Ok(response)
    });
    assert_eq!(purge_source(&source).await, 2, "the branches are not found");
}
