//! Merges and index rebuilds end, whatever interrupts or delays them.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{Consistency, EngineConfig, HeadVersion, Preparation};
use coldtier_index::model::*;
use coldtier_runtime::{BlockingClass, Instant, Platform, Runtime, TaskClass, VirtualPlatform};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::harness::*;

/// Delays each computation of a small background merge.
struct SlowPlatform {
    platform: VirtualPlatform,
    delay_seconds: Arc<Mutex<u64>>,
}

impl Platform for SlowPlatform {
    fn now(&self) -> Instant {
        self.platform.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.platform.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.platform.sleep(duration)
    }

    fn generate_random(&self) -> u64 {
        self.platform.generate_random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.platform.spawn(class, task);
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        let delay_seconds = *self.delay_seconds.lock();
        if class != BlockingClass::Flush {
            return function();
        }
        tokio::spawn(async move {
            sleep_seconds(delay_seconds).await;
            function();
        });
    }
}

/// Returns an owner, and the adjustable `delay_seconds` of its merges' computations.
async fn start_slow_owner(delay_seconds: u64) -> (TestNode, Arc<Mutex<u64>>) {
    let delay_seconds = Arc::new(Mutex::new(delay_seconds));
    let platform =
        SlowPlatform { platform: VirtualPlatform::new(0), delay_seconds: delay_seconds.clone() };
    let node = TestNode::start(Arc::default(), Runtime::new(platform), create_config(), None);
    (node.activate().await, delay_seconds)
}

async fn set_full_text(node: &TestNode, attribute: &str, is_enabled: bool) {
    let full_text = Some(is_enabled.then(FullTextChange::default));
    let schema = [(attribute.into(), AttributeChange { full_text, ..Default::default() })].into();
    node.write_rows(WriteRequest { schema, ..Default::default() }).await.unwrap();
}

async fn is_index_ready(node: &TestNode, attribute: &str) -> bool {
    let text = TextQuery { input: TextInput::Text("src".into()), last_as_prefix: false };
    let query = create_query(Ranking::Score(Score::Bm25(attribute.into(), text)), None, &[]);
    node.query_rows(query, Consistency::default()).await.is_ok()
}

/// Starts twice as many rebuilds as `node` runs at once.
async fn start_rebuilds(node: &TestNode) {
    for index in 0..8 {
        let other = node.select_namespace(&format!("other-{index}"));
        other.write_rows(create_upsert(0..300)).await.unwrap();
        set_full_text(&other, "path", true).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebuild_that_computes_for_long_commits() {
    let (node, _) = start_slow_owner(200).await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    set_full_text(&node, "path", true).await;
    sleep_seconds(2000).await;
    assert!(is_index_ready(&node, "path").await);
}

#[tokio::test(start_paused = true)]
async fn merge_commits_although_each_sweep_finds_an_orphan() {
    let (node, _) = start_slow_owner(200).await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    set_full_text(&node, "path", true).await;
    for generation in 0..20 {
        let orphan = format!("{generation}-{:032x}", 1);
        let key = coldtier_storage::keys::get_object_key(node.name.as_str(), &orphan);
        node.store.objects.put_object(&key, "orphan".into());
        node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
        sleep_seconds(100).await;
    }
    assert!(is_index_ready(&node, "path").await, "no merge has committed");
    let has_orphan = |key: &String| key.ends_with(&format!("-{:032x}", 1));
    assert!(!node.store.objects.list_keys().iter().any(has_orphan));
}

#[tokio::test(start_paused = true)]
async fn serial_write_releases_its_reservation_while_it_waits_for_a_merge() {
    let (node, _) = start_slow_owner(200).await;
    let mut start = 0;
    while node.write_rows(create_upsert(start..start + 300)).await.is_ok() {
        start += 300;
    }
    let (reservation, options) = (Arc::new(()), node.create_options());
    let (request, preparation) = (create_upsert(start..start + 300), Preparation::Serial);
    let write =
        node.engine.attempt_write(&node.name, request, &options, preparation, reservation.clone());
    let mut write = pin!(write);
    tokio::time::timeout(Duration::from_secs(2), &mut write).await.unwrap_err();
    assert_eq!(Arc::strong_count(&reservation), 1);
}

#[tokio::test(start_paused = true)]
async fn tail_is_rebuilt_after_an_interrupted_merge() {
    for deleted_count in [1, 10] {
        let (first, delay_seconds) = start_slow_owner(1000).await;
        first.write_rows(create_upsert(0..30)).await.unwrap();
        first.write_rows(create_delete(0..1)).await.unwrap();
        let purger = first.clone();
        tokio::spawn(async move { purger.engine.purge_namespace(&purger.name).await });
        sleep_seconds(1).await;
        first.write_rows(create_delete(0..3 * deleted_count)).await.unwrap();
        set_full_text(&first, "path", true).await;
        *delay_seconds.lock() = 0;
        let second = first.fail_over().await;
        assert!(!is_index_ready(&second, "path").await || deleted_count == 10);
        sleep_seconds(10).await;
        assert!(is_index_ready(&first, "path").await);
    }
}

#[tokio::test(start_paused = true)]
async fn any_read_resumes_the_maintenance_of_an_earlier_owner() {
    for is_head_check in [false, true] {
        let first = TestNode::start_owner().await;
        for start in [0, 300, 600] {
            first.write_rows(create_upsert(start..start + 300)).await.unwrap();
        }
        let second = first.fail_over().await;
        if is_head_check {
            second.engine.export_current_head(&second.name, &HeadVersion::default()).await.unwrap();
        } else {
            second.assert_ids(0..900).await;
        }
        sleep_seconds(10).await;
        assert_eq!(second.get_metadata().await.segments.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn merge_of_a_reverted_schema_removes_no_ready_index() {
    let (node, _) = start_slow_owner(2).await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    set_full_text(&node, "path", true).await;
    sleep_seconds(30).await;
    set_full_text(&node, "path", false).await;
    set_full_text(&node, "language", true).await;
    set_full_text(&node, "path", true).await;
    for _ in 0..30 {
        assert!(is_index_ready(&node, "path").await);
        sleep_seconds(1).await;
    }
    assert!(is_index_ready(&node, "language").await);
}

#[tokio::test(start_paused = true)]
async fn merges_of_other_namespaces_do_not_block_a_writer() {
    let (node, delay_seconds) = start_slow_owner(50).await;
    start_rebuilds(&node).await;
    *delay_seconds.lock() = 0;
    for start in (0..6000).step_by(300) {
        node.write_rows(create_upsert(start..start + 300)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn merges_without_storage_release_their_permits() {
    let (node, delay_seconds) = start_slow_owner(50).await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    start_rebuilds(&node).await;
    node.store.set_handler(|objects, request| match request.key.contains("other-") {
        true => Err(coldtier_storage::BackendError::Unknown("no response".into())),
        false => objects.apply_request(request),
    });
    *delay_seconds.lock() = 0;
    set_full_text(&node, "path", true).await;
    sleep_seconds(20).await;
    assert!(is_index_ready(&node, "path").await);
}

/// Returns a node that cannot create scratch files, because their directory is `file`.
async fn start_without_scratch_files(file: &tempfile::NamedTempFile) -> TestNode {
    start_with_merge_limit(file, 12 << 20, create_config()).await
}

async fn start_with_merge_limit(
    file: &tempfile::NamedTempFile,
    bytes_max: u64,
    config: EngineConfig,
) -> TestNode {
    let config = EngineConfig {
        scratch_directory: Some(file.path().into()),
        memory_merge_bytes_max: bytes_max,
        ..config
    };
    TestNode::start_owner().await.start_peer(config).activate().await
}

async fn write_large_rows(node: &TestNode, ids: std::ops::Range<u64>) {
    let mut write = create_upsert(ids);
    let payload = Value::String("A".repeat(120_000));
    write
        .upserts
        .iter_mut()
        .for_each(|row| row.attributes.push(("payload".into(), payload.clone())));
    let declared_type = Some(DeclaredType::Bytes);
    write.schema.insert("payload".into(), AttributeChange { declared_type, ..Default::default() });
    node.write_rows(write).await.unwrap();
}

/// Returns the segment count at which `write_count` writes of 1.8 MB settle.
async fn settle_without_scratch_files(write_count: u64) -> usize {
    let file = tempfile::NamedTempFile::new().unwrap();
    let node = start_without_scratch_files(&file).await;
    for index in 0..write_count {
        write_large_rows(&node, index * 20..index * 20 + 20).await;
    }
    sleep_seconds(60).await;
    node.assert_ids(0..write_count * 20).await;
    node.get_metadata().await.segments.len()
}

#[tokio::test(start_paused = true)]
async fn namespace_above_the_memory_limit_settles_without_scratch_files() {
    assert_eq!(settle_without_scratch_files(8).await, 2);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a settled namespace has at most two segments")]
async fn namespace_above_twice_the_memory_limit_settles_without_scratch_files() {
    let segment_count = settle_without_scratch_files(16).await;
    assert!(segment_count <= 2, "a settled namespace has at most two segments");
}

#[tokio::test(start_paused = true)]
async fn large_rebuild_without_scratch_files_writes_several_segments() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let node = start_without_scratch_files(&file).await;
    write_large_rows(&node, 0..200).await;
    set_full_text(&node, "path", true).await;
    node.write_rows(create_delete(0..2)).await.unwrap();
    node.write_rows(create_delete(198..200)).await.unwrap();
    sleep_seconds(30).await;
    assert!(is_index_ready(&node, "path").await);
    assert_eq!(node.get_metadata().await.segments.len(), 2);
    node.assert_ids(2..198).await;
}

/// Purges 45 MB, which is 18 times the memory limit, after `write_count` writes of equal size.
async fn purge_without_scratch_files(write_count: u64) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = EngineConfig { segment_count_max: 30, ..create_config() };
    let node = start_with_merge_limit(&file, 2_500_000, config).await;
    let row_count = 500 / write_count;
    for start in (0..500).step_by(row_count as usize) {
        write_large_rows(&node, start..start + row_count).await;
    }
    let deletes = (0..500).step_by(25).flat_map(|id| create_delete(id..id + 1).deletes).collect();
    node.write_rows(WriteRequest { deletes, ..Default::default() }).await.unwrap();
    node.engine.purge_namespace(&node.name).await.expect("the purge needs a scratch disk");
    node.assert_ids((0..500).filter(|id| id % 25 != 0)).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_many_segments_succeeds_without_scratch_files() {
    purge_without_scratch_files(20).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_segment_above_eight_times_the_memory_limit_succeeds_without_scratch_files() {
    purge_without_scratch_files(1).await;
}

#[tokio::test(start_paused = true)]
async fn writes_continue_beyond_the_object_limit_without_scratch_files() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let config = EngineConfig { segment_count_max: 4, ..create_config() };
    let node = start_with_merge_limit(&file, 12 << 20, config).await;
    for index in 0..40 {
        write_large_rows(&node, index * 20..index * 20 + 20).await;
    }
    node.assert_ids(0..800).await;
}

#[tokio::test(start_paused = true)]
async fn rebuild_without_scratch_files_limits_its_decompressed_rows() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let node = start_with_merge_limit(&file, 40 << 20, create_config()).await;
    // These 120 MB are stored in 15 MB.
    let text = Value::String("abcdefgh".repeat(15_000));
    let mut write = create_upsert(0..1000);
    write.upserts.iter_mut().for_each(|row| row.attributes.push(("log".into(), text.clone())));
    let change = AttributeChange { filterable: Some(false), ..Default::default() };
    write.schema.insert("log".into(), change);
    node.write_rows(write).await.unwrap();
    set_full_text(&node, "path", true).await;
    sleep_seconds(60).await;
    assert!(is_index_ready(&node, "path").await);
    assert_eq!(node.get_metadata().await.segments.len(), 2);
    node.assert_ids(0..1000).await;
}

#[tokio::test(start_paused = true)]
async fn purge_succeeds_if_the_live_rows_are_far_larger_than_the_mean() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let node = start_with_merge_limit(&file, 40 << 20, create_config()).await;
    let mut write = create_upsert(0..8000);
    let payload = Value::Bytes(vec![7; 1 << 20]);
    for row in &mut write.upserts[..100] {
        row.attributes.push(("payload".into(), payload.clone()));
    }
    node.write_rows(write).await.unwrap();
    node.write_rows(create_delete(100..8000)).await.unwrap();
    node.engine.purge_namespace(&node.name).await.unwrap();
    node.assert_ids(0..100).await;
}
