//! Patches of more rows than fit the memory or the deadline.

use coldtier_engine::EngineConfig;
use coldtier_runtime::SystemPlatform;

use super::*;

#[tokio::test(start_paused = true)]
async fn partial_patch_makes_progress_if_its_build_is_too_slow() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_large_rows(0..300, 40_000)).await.unwrap();
    let request = WriteRequest { patch_by_filter_allow_partial: true, ..create_tag_patch() };
    let mut patched_count = 0;
    // The filter also matches the rows that earlier requests have patched.
    while patched_count < 300 {
        let mut is_too_large = patched_count < 50;
        fixture.select_slow_functions(move |class| {
            class == BlockingClass::Bulk && std::mem::take(&mut is_too_large)
        });
        let outcome = fixture.write_rows(node, request.clone()).await.unwrap();
        let previous_count = std::mem::replace(&mut patched_count, count_patched_rows(node).await);
        assert!(patched_count > previous_count);
        assert_eq!(outcome.row_counts.has_remaining, patched_count < 300);
    }
}

#[tokio::test(start_paused = true)]
async fn partial_patch_rewrites_no_row_that_already_has_its_values() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_large_rows(0..300, 1000)).await.unwrap();
    let request = WriteRequest { patch_by_filter_allow_partial: true, ..create_tag_patch() };
    node.write_rows(request.clone()).await.unwrap();
    let keys = node.store.list_segment_keys();
    assert_eq!(node.write_rows(request).await.unwrap().row_counts.patched, 300);
    assert_eq!(node.store.list_segment_keys(), keys);
}

#[tokio::test]
async fn large_patch_commits_with_a_working_or_a_failed_scratch_disk() {
    let directory = tempfile::tempdir().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    for path in [directory.path().to_owned(), file.path().join("missing")] {
        let mut node = TestNode::start_owner().await;
        node.runtime = Runtime::new(SystemPlatform::start(CORE_COUNT).unwrap());
        let config = EngineConfig { scratch_directory: Some(path), ..create_config() };
        let node = node.start_peer(config).activate().await;
        for request in [create_large_rows(0..300, 40_000), create_tag_patch()] {
            let mut options = node.create_options();
            options.deadline = options.deadline + Duration::from_secs(300);
            node.engine.write_rows(&node.name, request, options).await.unwrap();
        }
        assert_eq!(count_patched_rows(&node.fail_over().await).await, 300);
    }
}
