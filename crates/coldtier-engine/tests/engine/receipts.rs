//! The window in which an `Idempotency-Key` or a request hash identifies a write.

use std::time::Duration;

use coldtier_engine::{
    EngineConfig, HeadSummary, Idempotency, RequestAttempt, WriteArrival, WriteOptions,
};
use coldtier_index::model::{Value, WriteRequest};
use coldtier_index::segment::FormatVersion;
use coldtier_runtime::{BlockingClass, Instant, Platform, Runtime, TaskClass, VirtualPlatform};
use coldtier_storage::backend::Response;
use coldtier_storage::keys;
use futures::future::{BoxFuture, join_all};

use crate::harness::*;

const RECEIPT_COUNT_MAX: usize = 4;

/// Adds an offset to the wall clock.
struct OffsetPlatform(VirtualPlatform, Duration);

impl Platform for OffsetPlatform {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.0.get_unix_time() + self.1
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    fn generate_random(&self) -> u64 {
        self.0.generate_random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.0.spawn(class, task);
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        self.0.spawn_blocking(class, function);
    }
}

/// Moves every slot to a node with a short receipt log, whose wall clock is `offset_seconds` ahead.
async fn replace_owner(mut node: TestNode, offset_seconds: u64) -> TestNode {
    node.revoke_lease();
    let platform = VirtualPlatform::new(node.runtime.generate_u64());
    node.runtime = Runtime::new(OffsetPlatform(platform, Duration::from_secs(offset_seconds)));
    let config = EngineConfig { receipt_count_max: RECEIPT_COUNT_MAX, ..create_config() };
    node.start_peer(config).activate().await
}

fn create_keyed_options(node: &TestNode, key: &str, body: &[u8]) -> WriteOptions {
    let idempotency = Some(Idempotency::new(key.as_bytes(), body));
    WriteOptions { idempotency, ..node.create_options() }
}

/// Upserts `id`, and returns the acknowledged version.
async fn upsert_with_key(node: &TestNode, key: &str, id: u64) -> u64 {
    let options = create_keyed_options(node, key, &id.to_le_bytes());
    let write = node.engine.write_rows(&node.name, create_upsert(id..id + 1), options);
    write.await.unwrap().snapshot_version
}

#[tokio::test(start_paused = true)]
async fn key_expires_on_an_idle_namespace() {
    // The key returns with the same body, and with another one.
    for id in [1, 2] {
        let node = TestNode::start_owner().await;
        upsert_with_key(&node, "key", 1).await;
        node.write_rows(create_delete(1..2)).await.unwrap();
        sleep_seconds(601).await;
        assert_eq!(upsert_with_key(&node, "key", id).await, 3);
        node.assert_ids([id]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_with_an_expired_key_deletes_the_namespace() {
    let node = TestNode::start_owner().await;
    for _ in 0..2 {
        node.write_rows(create_upsert(0..1)).await.unwrap();
        sleep_seconds(601).await;
        let options = create_keyed_options(&node, "key", b"");
        node.engine.delete_namespace(&node.name, options).await.unwrap();
        assert!(node.engine.get_metadata(&node.name).await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn clock_offset_does_not_evict_a_newer_receipt() {
    let node = replace_owner(TestNode::start_owner().await, 3600).await;
    for index in 0..RECEIPT_COUNT_MAX {
        upsert_with_key(&node, &format!("older-{index}"), 0).await;
    }
    let node = replace_owner(node, 0).await;
    let version = upsert_with_key(&node, "key", 1).await;
    for index in 1..RECEIPT_COUNT_MAX {
        upsert_with_key(&node, &format!("newer-{index}"), 0).await;
    }
    assert_eq!(upsert_with_key(&node, "key", 1).await, version);
}

async fn upsert_without_key(node: &TestNode, id: u64, retry_count: u32) -> bool {
    let attempt = Some(RequestAttempt::new(&id.to_le_bytes(), retry_count));
    let options = WriteOptions { attempt, ..node.create_options() };
    node.engine.write_rows(&node.name, create_upsert(id..id + 1), options).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn receipt_without_a_request_hash_makes_a_retry_ambiguous() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(1..2)).await.unwrap();
    node.write_rows(create_delete(1..2)).await.unwrap();
    assert!(!upsert_without_key(&node, 1, 1).await);
    node.assert_ids([]).await;
}

/// A write without `attempt` leaves a receipt without a request hash, as release 0.2.0 does.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the retry of an unapplied write was refused")]
async fn unapplied_retry_commits_after_a_receipt_without_a_request_hash() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(1..2)).await.unwrap();
    assert!(upsert_without_key(&node, 2, 0).await);
    sleep_seconds(12).await;
    assert!(upsert_without_key(&node, 3, 1).await, "the retry of an unapplied write was refused");
}

#[tokio::test(start_paused = true)]
async fn large_request_history_leaves_an_idle_head() {
    let node = TestNode::start_owner().await;
    for _ in 0..20 {
        assert!(
            !join_all((0..100).map(|_| upsert_without_key(&node, 1, 0))).await.contains(&false)
        );
    }
    sleep_seconds(500).await;
    let head_bytes = node.get_metadata().await.head_bytes;
    sleep_seconds(120).await;
    assert!(node.get_metadata().await.head_bytes < head_bytes - 7000);
}

#[tokio::test(start_paused = true)]
async fn delayed_repeat_whose_receipt_expires_does_not_follow_a_newer_write() {
    let node = TestNode::start_owner().await;
    let register_write = |age| {
        let time = node.runtime.now() - Duration::from_secs(age);
        node.engine.register_write(&node.name, WriteArrival { arrived_at: time, routed_at: time })
    };
    upsert_with_key(&node, "key", 1).await;
    sleep_seconds(598).await;
    let newer = register_write(0);
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(2)));
    let options = WriteOptions { position: Some(newer.get_position()), ..node.create_options() };
    let delete = node.engine.write_rows(&node.name, create_delete(1..2), options);
    let repeat = async {
        sleep_seconds(1).await;
        let older = register_write(2);
        let options = create_keyed_options(&node, "key", &1u64.to_le_bytes());
        let options = WriteOptions { position: Some(older.get_position()), ..options };
        node.engine.write_rows(&node.name, create_upsert(1..2), options).await
    };
    tokio::join!(delete, repeat).0.unwrap();
    node.assert_ids([]).await;
}

#[tokio::test(start_paused = true)]
async fn receipts_of_a_group_keep_their_order_when_the_format_version_rises() {
    for delay_ms in (0..1000).step_by(40) {
        let node = TestNode::start_owner().await;
        node.set_write_version(FormatVersion::V2);
        node.write_rows(create_upsert(0..1000)).await.unwrap();
        let node = node.fail_over().await;
        node.set_write_version(FormatVersion::V2);
        let patches = vec![create_row(0, "path", Value::Null)];
        let patch = WriteRequest { patches, ..Default::default() };
        // Only the patch reads the segment, and so delays the second receipt of its group.
        let requests = [WriteRequest::default(), patch];
        let writes = (1..).zip(requests).map(async |(commit_id, request)| {
            let attempt = Some(RequestAttempt::new(&[commit_id as u8], 0));
            let options = WriteOptions { commit_id, attempt, ..node.create_options() };
            node.engine.write_rows(&node.name, request, options).await.unwrap();
        });
        let raise_version = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            node.set_write_version(FormatVersion::V3);
        };
        tokio::join!(join_all(writes), raise_version);
        let bytes = node.store.objects.get_object(&keys::get_head_key(node.name.as_str()));
        let head = HeadSummary::decode(&node.name, &bytes.unwrap()).unwrap();
        let commit_ids = Vec::from_iter(head.latest_writes.iter().map(|(key, _)| *key));
        assert!(commit_ids.is_sorted(), "{delay_ms} ms: {commit_ids:?}");
    }
}

async fn fail_over_in_version_2(node: TestNode) -> TestNode {
    let node = node.fail_over().await;
    node.set_write_version(FormatVersion::V2);
    node
}

/// Upserts and deletes row 1 with the receipts of release 0.2.0, which expire.
async fn start_with_untracked_writes() -> TestNode {
    let node = fail_over_in_version_2(TestNode::start_owner().await).await;
    node.write_rows(create_upsert(1..2)).await.unwrap();
    node.write_rows(create_delete(1..2)).await.unwrap();
    sleep_seconds(15).await;
    node
}

#[tokio::test(start_paused = true)]
async fn retry_of_an_untracked_write_stays_ambiguous_across_moves() {
    for (has_keyed_write, move_count) in [(false, 0), (true, 0), (false, 2)] {
        let mut node = start_with_untracked_writes().await;
        if has_keyed_write {
            upsert_with_key(&node, "key", 2).await;
        }
        for _ in 0..move_count {
            node = fail_over_in_version_2(node).await;
            assert!(upsert_without_key(&node, 2, 0).await);
        }
        let node = node.fail_over().await;
        assert!(!upsert_without_key(&node, 1, 1).await, "{has_keyed_write} {move_count}");
        sleep_seconds(122).await;
        assert!(upsert_without_key(&node, 3, 1).await, "{has_keyed_write} {move_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn unapplied_retry_commits_after_a_failover_in_version_2() {
    let node = fail_over_in_version_2(TestNode::start_owner().await).await;
    assert!(upsert_without_key(&node, 1, 0).await);
    assert!(upsert_without_key(&node, 2, 0).await);
    sleep_seconds(15).await;
    assert!(upsert_without_key(&fail_over_in_version_2(node).await, 3, 1).await);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the call applied twice")]
async fn retry_with_an_unstated_timeout_does_not_repeat_an_untracked_write() {
    let node = start_with_untracked_writes().await;
    sleep_seconds(180).await;
    assert!(!upsert_without_key(&node.fail_over().await, 1, 1).await, "the call applied twice");
}

async fn check_retry_after_an_untracked_deletion(delay_seconds: u64) {
    let node = start_with_untracked_writes().await;
    node.delete_namespace().await.unwrap();
    sleep_seconds(delay_seconds).await;
    assert!(!upsert_without_key(&node.fail_over().await, 1, 1).await, "the call applied twice");
}

#[tokio::test(start_paused = true)]
async fn retry_does_not_undo_an_untracked_deletion() {
    check_retry_after_an_untracked_deletion(60).await;
}

#[tokio::test(start_paused = true)]
async fn retry_after_three_minutes_does_not_undo_an_untracked_deletion() {
    check_retry_after_an_untracked_deletion(180).await;
}

#[tokio::test(start_paused = true)]
async fn listed_time_of_a_tombstone_decides_whether_a_retry_is_ambiguous() {
    for (age_seconds, has_newer_write, expected) in
        [(30, false, false), (30, true, false), (130, false, true), (130, true, true)]
    {
        let node = start_with_untracked_writes().await;
        node.delete_namespace().await.unwrap();
        sleep_seconds(150 + age_seconds).await;
        let modified_at_ms = Some(node.runtime.get_unix_time_ms() - age_seconds as i64 * 1000);
        node.store.set_handler(move |objects, request| {
            let mut response = objects.apply_request(request)?;
            if let Response::Listing { entries, .. } = &mut response {
                entries.iter_mut().for_each(|entry| entry.modified_at_ms = modified_at_ms);
            }
            Ok(response)
        });
        let node = node.fail_over().await;
        assert!(!has_newer_write || upsert_without_key(&node, 2, 0).await);
        assert_eq!(upsert_without_key(&node, 1, 1).await, expected, "{age_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the call applied twice")]
async fn retry_is_recognized_after_a_clock_step_of_the_only_node() {
    let node = TestNode::start_owner().await;
    assert!(upsert_without_key(&node, 1, 0).await);
    node.write_rows(create_delete(1..2)).await.unwrap();
    let node = replace_owner(node, 660).await;
    assert!(!upsert_without_key(&node, 1, 1).await, "the call applied twice");
}
