//! Writes reserve memory before they load heads and rows.

use std::sync::atomic::{AtomicUsize, Ordering};

use coldtier_engine::{CloneMode, EngineError};
use coldtier_storage::keys;
use futures::future::{join, join_all, try_join_all};

use super::*;

/// Runs ten slow patches and a small one, and returns how many of them got a 429.
async fn count_refused_patches() -> usize {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    source.write_rows(create_large_rows(0..200, 80_000)).await.unwrap();
    let nodes = Vec::from_iter((0..10).map(|i| source.select_namespace(&format!("branch-{i}"))));
    for node in &nodes {
        node.clone_namespace(source, CloneMode::Branch).await.unwrap();
    }
    let build_count = Arc::new(AtomicUsize::new(0));
    let counter = build_count.clone();
    fixture.select_slow_functions(move |class| {
        let is_build = class == BlockingClass::Bulk;
        counter.fetch_add(is_build.into(), Ordering::Relaxed);
        is_build
    });
    let write_small_patch = async {
        sleep_seconds(2).await;
        let patches = vec![create_row(0, "tag", Value::Int(1))];
        let write = fixture.write_rows(source, WriteRequest { patches, ..Default::default() });
        tokio::time::timeout(Duration::from_secs(1), write).await.unwrap().unwrap();
    };
    let patches = join_all(nodes.iter().map(|node| fixture.write_rows(node, create_tag_patch())));
    let results = join(patches, write_small_patch).await.0;
    // Each build needs 60 MB of 256 MiB.
    assert_eq!(build_count.load(Ordering::Relaxed), 4);
    results.iter().filter(|result| matches!(result, Err(EngineError::Overloaded(_)))).count()
}

#[tokio::test(start_paused = true)]
async fn concurrent_patches_wait_for_memory_and_leave_room_for_small_ones() {
    assert_eq!(count_refused_patches().await, 6);
}

/// A known issue: a write learns how much memory it needs only after it has started.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a started write was refused")]
async fn started_patch_is_never_refused() {
    assert_eq!(count_refused_patches().await, 0, "a started write was refused");
}

#[tokio::test(start_paused = true)]
async fn small_writes_to_many_namespaces_load_few_heads_at_once() {
    let fixture = Fixture::start().await;
    let select_nodes = |node: &TestNode| {
        Vec::from_iter((0..400).map(|index| node.select_namespace(&format!("small-{index}"))))
    };
    for node in select_nodes(&fixture.node) {
        node.write_rows(create_upsert(0..2)).await.unwrap();
    }
    fixture.node.revoke_lease();
    let nodes = select_nodes(&fixture.node.start_peer(Default::default()).activate().await);
    fixture.node.store.take_requests();
    let writes = nodes.iter().map(|node| fixture.write_rows(node, create_delete(0..1)));
    let count_requests = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        fixture.node.store.take_requests().len()
    };
    let (result, request_count) = join(try_join_all(writes), count_requests).await;
    result.unwrap();
    assert!(request_count <= 128, "{request_count} heads were read at once");
}

#[tokio::test(start_paused = true)]
async fn write_whose_columns_exceed_the_memory_is_refused_before_its_build() {
    let node = TestNode::start_owner().await;
    let create_sparse_row = |id| {
        let attribute_count = if id < 255 { 1024 } else { 0 };
        let attributes =
            (0..attribute_count).map(|index| (format!("a{index}").into(), Value::Uint(id)));
        UntypedRow { id: Value::Uint(id), attributes: attributes.collect() }
    };
    let upserts = (0..600_000).map(create_sparse_row).collect();
    let result = node.write_rows(WriteRequest { upserts, ..Default::default() }).await;
    let message = result.map(drop).unwrap_err().to_string();
    assert!(message.contains("fewer rows"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn medium_patch_does_not_wait_for_the_memory_of_large_ones() {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    source.write_rows(create_large_rows(0..250, 80_000)).await.unwrap();
    let nodes = Vec::from_iter((0..10).map(|i| source.select_namespace(&format!("branch-{i}"))));
    for node in &nodes {
        node.clone_namespace(source, CloneMode::Branch).await.unwrap();
    }
    fixture.select_slow_functions(|class| class == BlockingClass::Bulk);
    let write = async {
        sleep_seconds(2).await;
        fixture.select_slow_functions(|_| false);
        let patches = (0..50).map(|id| create_row(id, "tag", Value::Int(1))).collect();
        let request = WriteRequest { patches, ..Default::default() };
        tokio::time::timeout(Duration::from_secs(2), fixture.write_rows(source, request)).await
    };
    let patches = join_all(nodes.iter().map(|node| fixture.write_rows(node, create_tag_patch())));
    join(patches, write).await.1.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn commits_of_a_hanging_bucket_leave_head_memory_for_another() {
    let mut fixture = Fixture::start().await;
    fixture.node.revoke_lease();
    fixture.node = fixture.node.start_peer(Default::default()).activate().await;
    *fixture.node.store.hanging_partition.lock() = Some('0');
    let select_nodes = |is_hanging: bool, count| {
        let names = (0..).map(|index| format!("small-{index}"));
        let names =
            names.filter(|name| keys::get_object_key(name, "").starts_with('0') == is_hanging);
        Vec::from_iter(names.take(count).map(|name| fixture.node.select_namespace(&name)))
    };
    let (hanging_nodes, other_nodes) = (select_nodes(true, 200), select_nodes(false, 1));
    let write_row = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let write = fixture.write_rows(&other_nodes[0], create_upsert(0..1));
        let take_requests = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            fixture.node.store.take_requests()
        };
        let (result, requests) = join(write, take_requests).await;
        let prefix = keys::get_object_key(other_nodes[0].name.as_str(), "");
        assert!(requests.iter().any(|request| request.key.starts_with(&prefix)), "no head read");
        result.unwrap();
    };
    let writes = hanging_nodes.iter().map(|node| fixture.write_rows(node, create_upsert(0..1)));
    join(join_all(writes), write_row).await;
}
