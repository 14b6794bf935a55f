//! Listing markers under late requests, an outage of their bucket, and lost heads.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_engine::{CloneMode, Consistency, EngineError};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{Backend, BackendError, BucketRouter, RequestClass, keys};

use crate::harness::*;

const DAY_SECONDS: u64 = 24 * 60 * 60;

async fn list_names(node: &TestNode) -> Vec<String> {
    node.engine.list_namespaces("", None, 100).await.unwrap().names
}

fn delete_object(node: &TestNode, key: String) {
    let request =
        Request { key, operation: Operation::Delete, class: RequestClass::Bulk, sink: None };
    node.store.objects.apply_request(request).unwrap();
}

fn list_marker_keys(node: &TestNode) -> Vec<String> {
    node.store.objects.list_keys().into_iter().filter(|key| key.starts_with('x')).collect()
}

async fn restart_node(node: &TestNode) -> TestNode {
    node.fail_over().await.select_namespace(node.name.as_str())
}

async fn assert_not_found(node: &TestNode) {
    let result = node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
}

/// Returns a node on two buckets, and a namespace in the first whose marker shard is in the second.
async fn start_with_foreign_shard() -> TestNode {
    let mut store = TestStore::default();
    store.router = Some(BucketRouter::new(vec![store.objects.clone(), store.objects.clone()]));
    let is_foreign = |name: &String| {
        [keys::get_head_key(name), keys::get_marker_key(name, "")].map(|k| store.select_bucket(&k))
            == [0, 1]
    };
    let name = (0..).map(|index| format!("a{index}")).find(is_foreign).unwrap();
    let runtime = Runtime::new(VirtualPlatform::new(0));
    let node = TestNode::start(Arc::new(store), runtime, create_config(), None);
    node.activate().await.select_namespace(&name)
}

#[tokio::test(start_paused = true)]
async fn late_marker_requests_do_not_list_a_deleted_namespace() {
    let node = TestNode::start_owner().await;
    // The first attempt of each of the two PUTs of a marker is delayed.
    let late_requests = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let (requests, mut put_count) = (late_requests.clone(), 0);
    node.store.set_handler(move |objects, request| {
        if request.key.starts_with('x') && matches!(request.operation, Operation::Put { .. }) {
            put_count += 1;
            if put_count % 2 == 1 {
                requests.lock().push(request);
                return Err(BackendError::Unknown("connection reset".into()));
            }
        }
        objects.apply_request(request)
    });
    for _ in 0..2 {
        node.write_rows(create_upsert(0..1)).await.unwrap();
        assert_eq!(list_names(&node).await, ["repository"]);
        sleep_seconds(5).await;
        node.delete_namespace().await.unwrap();
        let requests = std::mem::take(&mut *late_requests.lock());
        for request in requests {
            let _ = node.store.objects.apply_request(request);
            assert_eq!(list_names(&node).await, [""; 0]);
        }
    }
    sleep_seconds(DAY_SECONDS).await;
    assert_eq!(list_marker_keys(&node), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn listing_skips_failed_first_writes_and_reads_no_other_head() {
    let node = TestNode::start_owner().await;
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Put { .. } if request.key.ends_with("-failed/head") => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    let mut expected = Vec::new();
    for index in 100..200 {
        let failed = node.select_namespace(&format!("{index}-failed"));
        failed.write_rows(create_upsert(0..1)).await.unwrap_err();
        if index % 40 == 0 {
            expected.push(index.to_string());
            let live = node.select_namespace(&index.to_string());
            live.write_rows(create_upsert(0..1)).await.unwrap();
            live.delete_namespace().await.unwrap();
            live.write_rows(create_upsert(0..1)).await.unwrap();
        }
    }
    node.store.take_requests();
    let page = node.engine.list_namespaces("", None, 1).await.unwrap();
    assert_eq!((&page.names[..], page.next_cursor.as_ref()), (&expected[..1], expected.first()));
    let page = node.engine.list_namespaces("", Some(&expected[0]), 1).await.unwrap();
    assert_eq!((&page.names[..], page.next_cursor), (&expected[1..], None));
    let is_live_head = |request: &Request| request.key.ends_with("0/head");
    assert!(!node.store.take_requests().iter().any(is_live_head));
}

#[tokio::test(start_paused = true)]
async fn outage_of_another_bucket_blocks_no_creation_deletion_or_query() {
    let node = start_with_foreign_shard().await;
    *node.store.is_second_bucket_hanging.lock() = true;
    assert_not_found(&node).await;
    assert_eq!(node.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version, 1);
    node.delete_namespace().await.unwrap();
    node.write_rows(create_upsert(1..2)).await.unwrap();
    *node.store.is_second_bucket_hanging.lock() = false;
    sleep_seconds(DAY_SECONDS).await;
    assert_eq!(list_names(&node).await, [node.name.as_str()]);
    assert_eq!(list_marker_keys(&node).len(), 1);
    node.delete_namespace().await.unwrap();
    assert_eq!(list_marker_keys(&node), [""; 0]);
}

/// Replaces the only marker by one with `body` in the bucket of its shard, as in format version 2.
fn store_foreign_marker(node: &TestNode, body: &'static str) {
    let [key] = list_marker_keys(node).try_into().unwrap();
    delete_object(node, key);
    node.store.objects.put_object(&keys::get_marker_key(node.name.as_str(), "0"), body.into());
}

#[tokio::test(start_paused = true)]
async fn sweep_moves_a_foreign_marker_and_every_listing_shows_its_name() {
    for body in ["", "1", "12345678"] {
        let node = start_with_foreign_shard().await;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        let home_keys = list_marker_keys(&node);
        store_foreign_marker(&node, body);
        let shard = node.name.compute_slot() % keys::MARKER_SHARD_COUNT;
        let list_repeatedly = async {
            while list_marker_keys(&node) != home_keys {
                assert_eq!(list_names(&node).await, [node.name.as_str()]);
            }
        };
        let started_at = tokio::time::Instant::now();
        let sweep = async {
            node.engine.sweep_marker_shard(shard).await.unwrap();
            assert!(started_at.elapsed().as_secs() < 2, "the deletion delays the sweep");
        };
        tokio::join!(sweep, list_repeatedly);
        // No listing that has missed the new marker outlasts the foreign one.
        assert!(started_at.elapsed() > create_config().query_timeout);
        assert_eq!(node.store.objects.get_object(&home_keys[0]).unwrap(), "1");
    }
}

#[tokio::test(start_paused = true)]
async fn namespace_with_a_marker_in_a_failing_bucket_is_deleted_and_unlisted() {
    let node = start_with_foreign_shard().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    store_foreign_marker(&node, "1");
    node.store.set_handler(|objects, request| match request.operation {
        Operation::Delete if keys::parse_marker_bucket(&request.key).is_none() => {
            Err(BackendError::NotSent("connection refused".into()))
        }
        _ => objects.apply_request(request),
    });
    node.delete_namespace().await.unwrap();
    assert_eq!(list_names(&node).await, [""; 0]);
    sleep_seconds(1000).await;
    assert_eq!(list_names(&node).await, [""; 0]);
    node.store.set_handler(|objects, request| objects.apply_request(request));
    sleep_seconds(DAY_SECONDS).await;
    assert_eq!(list_marker_keys(&node), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn missing_head_is_detected_while_another_bucket_is_down() {
    for has_earlier_marker in [true, false] {
        let node = start_with_foreign_shard().await;
        node.write_rows(create_upsert(0..1)).await.unwrap();
        if has_earlier_marker {
            store_foreign_marker(&node, "");
            sleep_seconds(DAY_SECONDS).await;
        }
        delete_object(&node, keys::get_head_key(node.name.as_str()));
        let node = restart_node(&node).await;
        for is_hanging in [true, false] {
            *node.store.is_second_bucket_hanging.lock() = is_hanging;
            let result = node.query_ids(Consistency::default()).await;
            assert!(matches!(result, Err(EngineError::Storage(_))), "{result:?}");
            node.write_rows(create_upsert(0..1)).await.unwrap_err();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn versions_rise_after_the_loss_of_a_tombstone() {
    for (mode, is_from_earlier_release) in [(None, false), (Some(CloneMode::Branch), true)] {
        let source = TestNode::start_owner().await;
        source.write_rows(create_upsert(0..1)).await.unwrap();
        let (mut node, mut last_version) = (source.select_namespace("deleted"), 0);
        for _ in 0..4 {
            assert_not_found(&node).await;
            let outcome = match mode {
                Some(mode) => node.clone_namespace(&source, mode).await,
                None => node.write_rows(create_upsert(0..1)).await,
            };
            assert!((last_version + 1..1 << 53).contains(&outcome.unwrap().snapshot_version));
            assert_eq!(list_names(&node).await, ["deleted", "repository"]);
            last_version = node.delete_namespace().await.unwrap().snapshot_version;
            if is_from_earlier_release {
                node.store.objects.list_keys().into_iter().for_each(|key| {
                    if key.contains("/!head-") {
                        delete_object(&node, key);
                    }
                });
                sleep_seconds(DAY_SECONDS).await;
            }
            delete_object(&node, keys::get_head_key("deleted"));
            node = restart_node(&node).await;
        }
    }
}

/// Returns a node whose store has lost a head, and the version of that head. The marker has `body`.
async fn lose_head_of_earlier_release(body: &'static str) -> (TestNode, u64) {
    let node = TestNode::start_owner().await;
    let version = node.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version;
    node.store.objects.put_object(&keys::get_marker_key(node.name.as_str(), "0"), body.into());
    delete_object(&node, keys::get_head_key(node.name.as_str()));
    (restart_node(&node).await, version)
}

#[tokio::test(start_paused = true)]
async fn loss_of_a_head_of_an_earlier_release_is_an_error_until_a_deletion() {
    for (body, idle_seconds) in [("", 0), ("", DAY_SECONDS), ("00", 0), ("00", DAY_SECONDS)] {
        let (node, version) = lose_head_of_earlier_release(body).await;
        sleep_seconds(idle_seconds).await;
        assert_head_is_lost(&node).await;
        assert_eq!(list_names(&node).await, ["repository"]);
        assert!(node.delete_namespace().await.unwrap().snapshot_version > version);
        assert_eq!(list_names(&node).await, [""; 0]);
        node.write_rows(create_upsert(1..2)).await.unwrap();
        sleep_seconds(200).await;
        assert_eq!(list_names(&node).await, ["repository"]);
    }
}

#[tokio::test(start_paused = true)]
async fn marker_of_an_earlier_release_does_not_list_a_deleted_namespace() {
    let node = TestNode::start_on_earlier_store(2).await;
    node.store.objects.put_object(&keys::get_marker_key("deleted", "1"), Bytes::new());
    let names = list_names(&node).await;
    assert!(names.len() == 8 && !names.contains(&"deleted".into()), "{names:?}");
}

async fn assert_head_is_lost(node: &TestNode) {
    let result = node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::Storage(_))), "{result:?}");
    node.write_rows(create_upsert(0..1)).await.unwrap_err();
}

/// Writes a segment, and deletes the head and its confirmation. Returns a new node and that head.
async fn lose_unconfirmed_head_with_segment(node: TestNode) -> (TestNode, Bytes) {
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let (objects, key) = (&node.store.objects, keys::get_head_key(node.name.as_str()));
    objects.put_object(&keys::get_marker_key(node.name.as_str(), "0"), Bytes::new());
    let head = objects.get_object(&key).unwrap();
    delete_object(&node, key);
    (restart_node(&node).await, head)
}

#[tokio::test(start_paused = true)]
async fn segment_of_a_later_generation_shows_a_lost_head() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let branch = source.select_namespace("fork");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    assert_head_is_lost(&lose_unconfirmed_head_with_segment(branch).await.0).await;
}

#[tokio::test(start_paused = true)]
async fn segments_of_an_unconfirmed_head_stay_until_it_is_restored_or_deleted() {
    for is_restored in [true, false] {
        let (node, head) = lose_unconfirmed_head_with_segment(TestNode::start_owner().await).await;
        node.query_ids(Consistency::default()).await.unwrap_err();
        sleep_seconds(DAY_SECONDS).await;
        assert_eq!(node.store.list_segment_keys().len(), 1);
        if is_restored {
            node.store.objects.put_object(&keys::get_head_key(node.name.as_str()), head);
            restart_node(&node).await.assert_ids(0..300).await;
        } else {
            node.delete_namespace().await.unwrap();
            sleep_seconds(DAY_SECONDS).await;
            assert_eq!(node.store.list_segment_keys(), [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn outage_of_listings_blocks_no_new_name_and_hides_no_lost_head() {
    for is_hanging in [true, false] {
        let node = TestNode::start_owner().await;
        let recreated = node.select_namespace("recreated");
        recreated.write_rows(create_upsert(0..1)).await.unwrap();
        recreated.delete_namespace().await.unwrap();
        for lost in [&node, &recreated] {
            lost.write_rows(create_upsert(0..1)).await.unwrap();
            delete_object(lost, keys::get_head_key(lost.name.as_str()));
        }
        let node = node.fail_over().await.select_namespace("new");
        *node.store.are_listings_hanging.lock() = is_hanging;
        node.store.set_handler(|objects, request| match request.operation {
            Operation::List { .. } => Err(BackendError::Unknown("status 500".into())),
            _ => objects.apply_request(request),
        });
        let started_at = tokio::time::Instant::now();
        assert_not_found(&node).await;
        assert!(started_at.elapsed().as_secs() < 2, "{:?}", started_at.elapsed());
        assert_eq!(node.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version, 1);
        for name in ["repository", "recreated"] {
            assert_head_is_lost(&node.select_namespace(name)).await;
        }
    }
}

/// The listings take all 512 request permits.
#[tokio::test(start_paused = true)]
async fn overdue_listings_of_new_names_release_their_request_permits() {
    let node = TestNode::start_owner().await;
    *node.store.are_listings_hanging.lock() = true;
    let names = Vec::from_iter((0..520).map(|i| node.select_namespace(&format!("new-{i}"))));
    let started_at = tokio::time::Instant::now();
    let repair_listings = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        *node.store.are_listings_hanging.lock() = false;
    };
    tokio::join!(futures::future::join_all(names.iter().map(assert_not_found)), repair_listings);
    assert!(started_at.elapsed().as_secs() < 5, "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn purge_fails_if_its_listing_omits_the_head() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.store.set_handler(|objects, request| match request.operation {
        Operation::List { .. } => Ok(Response::Listing { entries: vec![], next_page_token: None }),
        _ => objects.apply_request(request),
    });
    let error = node.engine.purge_namespace(&node.name).await.unwrap_err();
    assert!(error.to_string().contains("omits the head"), "{error}");
}

/// Returns a branch after `prepare`, and a purge of its source under listings without references.
async fn purge_source_of_unlisted_branch(prepare: impl AsyncFn(&TestNode, &TestNode)) -> TestNode {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..300)).await.unwrap();
    let branch = source.select_namespace("fork");
    prepare(&source, &branch).await;
    source.store.set_handler(|objects, request| {
        let mut response = objects.apply_request(request)?;
        if let Response::Listing { entries, .. } = &mut response {
            entries.retain(|entry| !entry.key.contains("/branch!"));
        }
        Ok(response)
    });
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    restart_node(&branch).await
}

#[tokio::test(start_paused = true)]
async fn late_deletions_do_not_hide_a_later_branch() {
    let branch = purge_source_of_unlisted_branch(async |source, branch| {
        let earlier = source.select_namespace("earlier");
        earlier.clone_namespace(source, CloneMode::Branch).await.unwrap();
        earlier.delete_namespace().await.unwrap();
        sleep_seconds(DAY_SECONDS).await;
        let mut requests = source.store.take_requests();
        requests.retain(|request| matches!(request.operation, Operation::Delete));
        branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
        requests.into_iter().for_each(|request| drop(source.store.objects.apply_request(request)));
    });
    branch.await.assert_ids(0..300).await;
}

#[tokio::test(start_paused = true)]
async fn failed_creation_on_a_tombstone_is_not_listed() {
    let node = TestNode::start_owner().await;
    for _ in 0..2 {
        node.store.set_handler(|objects, request| match request.operation {
            Operation::Put { .. } if request.key.ends_with("/head") => {
                Err(BackendError::Refused("status 403".into()))
            }
            _ => objects.apply_request(request),
        });
        node.write_rows(create_upsert(0..1)).await.unwrap_err();
        assert_eq!(list_names(&node).await, [""; 0]);
        // The sweep gives the name a tombstone.
        node.store.set_handler(|objects, request| objects.apply_request(request));
        sleep_seconds(2 * DAY_SECONDS).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failed_branch_is_not_listed() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let branch = source.select_namespace("branch");
    // The fence of the first attempt stores a tombstone, which the second one tries to replace.
    for _ in 0..2 {
        source.store.set_handler(|objects, request| match request.operation {
            Operation::Put { .. } if request.key.ends_with("/branch/head") => {
                Err(BackendError::Unknown("connection reset".into()))
            }
            _ => objects.apply_request(request),
        });
        let options = branch.create_options();
        let clone =
            source.engine.clone_namespace(&source.name, &branch.name, CloneMode::Branch, options);
        clone.await.unwrap_err();
        source.store.set_handler(|objects, request| objects.apply_request(request));
        sleep_seconds(60).await;
        assert_not_found(&branch).await;
        assert_eq!(list_names(&source).await, ["repository"]);
    }
}

/// The stored objects are those of an old namespace that has lost its head.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the name is unusable")]
async fn failed_first_write_of_an_earlier_release_can_be_repeated() {
    let (node, _) = lose_head_of_earlier_release("").await;
    node.write_rows(create_upsert(0..1)).await.expect("the name is unusable");
}

#[tokio::test(start_paused = true)]
async fn sweep_restores_the_lost_marker_of_a_live_namespace() {
    for version in [FormatVersion::V3, FormatVersion::V4] {
        let node = start_with_foreign_shard().await;
        node.set_write_version(version);
        for _ in 0..2 {
            node.write_rows(create_upsert(0..1)).await.unwrap();
            sleep_seconds(DAY_SECONDS).await;
            let [key] = list_marker_keys(&node).try_into().unwrap();
            delete_object(&node, key.clone());
            sleep_seconds(DAY_SECONDS).await;
            assert_eq!(list_names(&node).await, [node.name.as_str()]);
            assert_eq!(node.store.objects.get_object(&key).unwrap(), "1");
            node.delete_namespace().await.unwrap();
            sleep_seconds(DAY_SECONDS).await;
            assert_eq!(list_marker_keys(&node), [""; 0]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_confirmed_marker_does_not_become_provisional() {
    let source = TestNode::start_owner().await;
    source.write_rows(create_upsert(0..1)).await.unwrap();
    let branch = source.select_namespace("branch");
    let key = coldtier_storage::keys::get_marker_key("branch", "0");
    // The marker is confirmed once the tombstone exists, and a bit of it flips.
    let marker_key = key.clone();
    let mut head_put_count = 0;
    source.store.set_handler(move |objects, request| {
        if matches!(request.operation, Operation::Put { .. })
            && request.key.ends_with("/branch/head")
        {
            head_put_count += 1;
            if head_put_count > 1 {
                return Err(BackendError::Refused("status 403".into()));
            }
            objects.put_object(&marker_key, "3".into());
        }
        objects.apply_request(request)
    });
    let options = branch.create_options();
    let clone =
        source.engine.clone_namespace(&source.name, &branch.name, CloneMode::Branch, options);
    clone.await.unwrap_err();
    assert_eq!(source.store.objects.get_object(&key).unwrap(), "3");
}
