//! The progress of writes under overload, expiry and schema changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_engine::{
    EngineError, OwnershipError, Result, WriteArrival, WriteFraming, WriteGuard, WriteOptions,
};
use coldtier_index::model::{Value, WriteRequest};
use futures::future::{join, join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::*;

/// Returns a write whose application uploads a segment, and so takes a storage round trip.
fn create_slow_patch() -> WriteRequest {
    let patches = (0..200).map(|id| create_row(id, "start_line", Value::Int(1))).collect();
    WriteRequest { patches, ..WriteRequest::default() }
}

async fn start_with_rows() -> TestNode {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..200)).await.unwrap();
    node.store.take_requests();
    node
}

#[tokio::test(start_paused = true)]
async fn members_that_leave_during_the_application_do_not_delay_the_others() {
    let node = start_with_rows().await;
    let abandon_write = async |index: u64| {
        let (request, delay) = (create_upsert(index..index + 1), Duration::from_millis(index * 20));
        if index.is_multiple_of(2) {
            return drop(timeout(delay, node.write_rows(request)).await);
        }
        let options =
            WriteOptions { deadline: node.runtime.now() + delay, ..node.create_options() };
        drop(node.engine.write_rows(&node.name, request, options).await);
    };
    let write = timeout(Duration::from_millis(300), node.write_rows(create_slow_patch()));
    let (result, _) = join(write, join_all((1..100).map(abandon_write))).await;
    assert_eq!(result.unwrap().unwrap().row_counts.patched, 200);
}

#[tokio::test(start_paused = true)]
async fn slow_writes_of_few_clients_commit_in_bounded_groups() {
    let (node, started_at) = (start_with_rows().await, Instant::now());
    let write = async |_| node.write_rows(create_slow_patch()).await.map(|_| started_at.elapsed());
    let latencies = try_join_all((0..24).map(write)).await.unwrap();
    assert!(latencies[0] < Duration::from_millis(500), "{latencies:?}");
    assert!(latencies[23] > Duration::from_secs(2), "{latencies:?}");
}

#[tokio::test(start_paused = true)]
async fn overload_is_refused_by_queue_delay_and_ends_with_the_load() {
    let node = start_with_rows().await;
    // A group of four patches takes 400 ms, so this is 10 times the capacity for 10 s.
    let write = async |index: u64| -> (Result<_>, Duration) {
        sleep(Duration::from_millis(index * 10)).await;
        let started_at = Instant::now();
        (node.write_rows(create_slow_patch()).await, started_at.elapsed())
    };
    let results = join_all((0..1000).map(write)).await;
    for (result, latency) in &results[..900] {
        assert!(matches!(result, Ok(_) | Err(EngineError::CommitQueueFull(_))), "{result:?}");
        assert!(*latency < Duration::from_millis(1500), "{latency:?}");
    }
    assert!(results.iter().filter(|(result, _)| result.is_ok()).count() >= 100);
    let write = node.write_rows(create_upsert(0..1));
    timeout(Duration::from_millis(200), write).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn writes_behind_one_slow_swap_are_not_refused() {
    let node = start_with_rows().await;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_millis(1900)));
    let write = async |id: u64| {
        sleep(Duration::from_millis(id)).await;
        node.write_rows(create_upsert(id..id + 1)).await
    };
    try_join_all((200..400).map(write)).await.unwrap();
    node.assert_ids(0..400).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_schema_changes_commit_in_few_swaps() {
    let node = start_with_rows().await;
    let attribute_count = node.get_metadata().await.schema.attributes.len();
    let write = |id: u64| {
        let mut request = create_upsert(id..id + 1);
        request.upserts[0].attributes.push((format!("attribute{id}").into(), Value::Int(1)));
        node.write_rows(request)
    };
    try_join_all((200..400).map(write)).await.unwrap();
    assert!(node.get_metadata().await.snapshot_version <= 4);
    assert_eq!(node.get_metadata().await.schema.attributes.len(), attribute_count + 200);
    node.fail_over().await.assert_ids(0..400).await;
}

#[tokio::test(start_paused = true)]
async fn bulk_write_commits_during_continuous_schema_changes() {
    let node = start_with_rows().await;
    let change_schema = async {
        for index in 0..30 {
            let patches = vec![create_row(0, &format!("attribute{index}"), Value::Int(1))];
            node.write_rows(WriteRequest { patches, ..WriteRequest::default() }).await.unwrap();
        }
    };
    let write = timeout(Duration::from_secs(1), node.write_rows(create_upsert(200..500)));
    join(write, change_schema).await.0.unwrap().unwrap();
    node.fail_over().await.assert_ids(0..500).await;
}

/// Learns that the client has left only when the commit refreshes it.
#[derive(Default)]
struct AbandonedGuard(AtomicBool);

#[async_trait]
impl WriteGuard for AbandonedGuard {
    async fn refresh_state(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn check_write(&self) -> Result<(), OwnershipError> {
        if self.0.load(Ordering::Relaxed) { Err(OwnershipError::NotOwner) } else { Ok(()) }
    }
}

#[tokio::test(start_paused = true)]
async fn abandoned_write_does_not_follow_a_newer_one_of_its_group() {
    let node = start_with_rows().await;
    node.store.swap_faults.lock().push_back(SwapFault::Delay(Duration::from_secs(1)));
    let write = async |delay_ms, request, options| {
        sleep(Duration::from_millis(delay_ms)).await;
        node.engine.write_rows(&node.name, request, options).await.is_ok()
    };
    let guard = Arc::new(AbandonedGuard::default());
    let writes = [
        write(0, create_delete(0..1), node.create_options()),
        write(100, create_delete(1..2), node.create_options()),
        write(200, create_upsert(1..2), WriteOptions { guard, ..node.create_options() }),
    ];
    assert_eq!(join_all(writes).await, [true, true, false]);
    node.assert_ids(2..200).await;
}

/// A known issue: the owner cannot order a write that a busy entry node has not forwarded yet.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "WriteSuperseded")]
async fn write_that_waited_in_its_entry_node_follows_an_overlapping_one() {
    let node = start_with_rows().await;
    let write = async |arrived_at| {
        let arrival = WriteArrival::new(arrived_at);
        let registration = node.engine.register_write(&node.name, arrival, WriteFraming::Single);
        let position = Some(registration.get_position());
        let options = WriteOptions { position, ..node.create_options() };
        node.engine.write_rows(&node.name, create_upsert(0..1), options).await
    };
    let delayed_arrival = node.runtime.now();
    sleep_seconds(1).await;
    assert!(write(node.runtime.now()).await.is_ok());
    write(delayed_arrival).await.unwrap();
}
