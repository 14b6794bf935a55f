//! The window in which an `Idempotency-Key` or a request hash identifies a write.

use std::time::Duration;

use coldtier_engine::{
    CloneMode, EngineConfig, EngineError, Fingerprints, Idempotency, NamespaceName, RequestAttempt,
    WriteArrival, WriteFraming, WriteOptions,
};
use coldtier_runtime::{BlockingClass, Instant, Platform, Runtime, TaskClass, VirtualPlatform};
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

fn create_attempt(id: u64, retry_count: u32) -> RequestAttempt {
    RequestAttempt::new(&id.to_le_bytes(), Some(retry_count))
}

/// Upserts `id`, and returns false if the attempt is ambiguous.
async fn send_attempt(node: &TestNode, id: u64, attempt: RequestAttempt) -> bool {
    let options = WriteOptions { attempt: Some(attempt), ..node.create_options() };
    match node.engine.write_rows(&node.name, create_upsert(id..id + 1), options).await {
        Err(EngineError::AmbiguousRetry) => false,
        result => result.map(|_| true).unwrap(),
    }
}

async fn upsert_without_key(node: &TestNode, id: u64, retry_count: u32) -> bool {
    send_attempt(node, id, create_attempt(id, retry_count)).await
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
        node.engine.register_write(&node.name, WriteArrival::new(time), WriteFraming::Single)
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
async fn retry_is_recognized_whatever_the_clocks_of_successive_owners() {
    for offsets in [[0, 660, 0], [86_400, 0, 86_400], [0, 86_400, 172_800], [660, 330, 0]] {
        let mut node = replace_owner(TestNode::start_owner().await, offsets[0]).await;
        for (id, offset_seconds) in (1..).zip(&offsets[1..]) {
            assert!(upsert_without_key(&node, id, 0).await);
            node.write_rows(create_delete(id..id + 1)).await.unwrap();
            node = replace_owner(node, *offset_seconds).await;
            sleep_seconds(280).await;
        }
        for id in [1, 2] {
            assert!(!upsert_without_key(&node, id, 1).await, "{offsets:?}");
        }
        node.assert_ids([]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fingerprint_expires_although_no_term_lasts_for_its_window() {
    let mut node = TestNode::start_owner().await;
    assert!(upsert_without_key(&node, 1, 0).await);
    node.write_rows(create_delete(1..2)).await.unwrap();
    for offset_seconds in [86_400, 0, 3600, 0] {
        assert!(!upsert_without_key(&node, 1, 1).await);
        node = replace_owner(node, offset_seconds).await;
        assert!(upsert_without_key(&node, 2, 0).await);
        sleep_seconds(155).await;
        assert!(upsert_without_key(&node, 2, 0).await);
    }
    assert!(upsert_without_key(&node, 1, 1).await);
}

#[tokio::test(start_paused = true)]
async fn repeated_commit_id_is_recognized_by_an_owner_whose_clock_is_ahead() {
    let mut node = TestNode::start_owner().await;
    for _ in 0..2 {
        let options = WriteOptions { commit_id: 7, ..node.create_options() };
        let outcome = node.engine.write_rows(&node.name, create_upsert(0..1), options).await;
        assert_eq!(outcome.unwrap().snapshot_version, 1);
        node = replace_owner(node, 3600).await;
    }
}

#[tokio::test(start_paused = true)]
async fn first_attempt_does_not_apply_after_its_retry() {
    let node = TestNode::start_owner().await;
    assert!(upsert_without_key(&node, 1, 1).await);
    node.write_rows(create_delete(1..2)).await.unwrap();
    let node = replace_owner(node, 3600).await;
    sleep_seconds(500).await;
    assert!(!upsert_without_key(&node, 1, 0).await);
    node.assert_ids([]).await;
    // Neither of these can be a late attempt of that call.
    let confirmed = create_attempt(1, 0).with_confirmation(Some(node.runtime.now()));
    for attempt in [confirmed, RequestAttempt::new(&1u64.to_le_bytes(), None)] {
        assert!(send_attempt(&node, 1, attempt).await);
        node.write_rows(create_delete(1..2)).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn confirmed_first_attempt_does_not_apply_after_a_takeover_of_its_operation() {
    let node = TestNode::start_owner().await;
    let started_at = Some(node.runtime.now());
    let write = async |commit_id, retry_count| {
        let attempt = Some(create_attempt(1, retry_count).with_confirmation(started_at));
        let options = WriteOptions { commit_id, attempt, ..node.create_options() };
        node.engine.write_rows(&node.name, create_upsert(1..2), options).await
    };
    write(7, 1).await.unwrap();
    // The receipt expires.
    sleep_seconds(30).await;
    node.write_rows(create_delete(1..2)).await.unwrap();
    assert!(matches!(write(7, 0).await, Err(EngineError::AmbiguousRetry)));
    node.assert_ids([]).await;
    write(8, 0).await.unwrap();
}

/// Commits `first_attempt`, an upsert of row 1, and deletes that row. The next owner lacks its
/// fingerprint, because more writes follow than a head stores.
async fn truncate_history(first_attempt: RequestAttempt) -> TestNode {
    let node = replace_owner(TestNode::start_owner().await, 0).await;
    assert!(send_attempt(&node, 1, first_attempt).await);
    node.write_rows(create_delete(1..2)).await.unwrap();
    for batch_index in 0..264 {
        let writes = (0..500).map(async |index| {
            let attempt = create_attempt(2 + batch_index * 500 + index, 0);
            let attempt = Some(attempt.with_confirmation(Some(node.runtime.now())));
            let options = WriteOptions { attempt, ..node.create_options() };
            node.engine.write_rows(&node.name, Default::default(), options).await.unwrap();
        });
        join_all(writes).await;
    }
    let node = replace_owner(node, 0).await;
    sleep_seconds(200).await;
    node
}

#[tokio::test(start_paused = true)]
async fn retry_is_ambiguous_while_the_history_is_truncated() {
    let node = truncate_history(create_attempt(1, 0)).await;
    assert!(!upsert_without_key(&node, 1, 1).await);
    // The first attempt needed no confirmation, as before an upgrade.
    let confirmed = create_attempt(1, 1).with_confirmation(Some(node.runtime.now()));
    assert!(!send_attempt(&node, 1, confirmed).await);
    node.assert_ids([]).await;
    sleep_seconds(401).await;
    assert!(upsert_without_key(&node, 0, 1).await);
}

#[tokio::test(start_paused = true)]
async fn confirmed_retry_needs_only_the_history_of_its_operation() {
    let started_at = Instant::default();
    let node = truncate_history(create_attempt(1, 0).with_confirmation(Some(started_at))).await;
    assert!(
        !send_attempt(&node, 1, create_attempt(1, 1).with_confirmation(Some(started_at))).await
    );
    let started_at = node.runtime.now() - Duration::from_secs(100);
    assert!(send_attempt(&node, 0, create_attempt(0, 1).with_confirmation(Some(started_at))).await);
    node.assert_ids([0]).await;
}

/// A write without `attempt` leaves no history, as those before format version 3 did.
#[tokio::test(start_paused = true)]
async fn retry_is_ambiguous_for_ten_minutes_after_a_write_without_a_history() {
    for is_deleted in [false, true] {
        let node = TestNode::start_owner().await;
        node.write_rows(create_upsert(1..2)).await.unwrap();
        match is_deleted {
            true => drop(node.delete_namespace().await.unwrap()),
            false => drop(node.write_rows(create_delete(1..2)).await.unwrap()),
        }
        sleep_seconds(180).await;
        let node = node.fail_over().await.fail_over().await;
        assert!(!upsert_without_key(&node, 1, 1).await);
        assert!(upsert_without_key(&node, 2, 0).await);
        let node = node.fail_over().await;
        assert!(!upsert_without_key(&node, 1, 1).await);
        sleep_seconds(601).await;
        assert!(upsert_without_key(&node, 3, 1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn applied_operation_gets_no_refusal_after_its_receipt() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..3)).await.unwrap();
    let (destination, started_at) =
        (NamespaceName::parse("destination").unwrap(), Some(node.runtime.now()));
    let create_options = |commit_id, retry_count| {
        let attempt = create_attempt(0, retry_count).with_confirmation(started_at);
        let attempt = Some(attempt.with_fingerprints(Fingerprints::CommitIdAndBody));
        WriteOptions { commit_id, attempt, ..node.create_options() }
    };
    let branch =
        |options| node.engine.clone_namespace(&node.name, &destination, CloneMode::Branch, options);
    branch(create_options(7, 0)).await.unwrap();
    sleep_seconds(200).await;
    let repeat = branch(create_options(7, 1)).await;
    assert!(matches!(repeat, Err(EngineError::AmbiguousRetry)), "{repeat:?}");
    // This operation has not applied.
    let other = branch(create_options(8, 1)).await;
    assert!(matches!(other, Err(EngineError::InvalidRequest(_))), "{other:?}");

    node.engine.delete_namespace(&destination, create_options(9, 0)).await.unwrap();
    sleep_seconds(200).await;
    let repeat = node.engine.delete_namespace(&destination, create_options(9, 1)).await;
    assert!(matches!(repeat, Err(EngineError::AmbiguousRetry)), "{repeat:?}");
}
