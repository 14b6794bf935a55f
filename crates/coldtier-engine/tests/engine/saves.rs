//! The cost of a save: a delete by path with a few upserts. All durations are virtual.

use std::ops::Range;
use std::time::Duration;

use coldtier_engine::{EngineConfig, RowCounts};
use coldtier_index::model::*;
use coldtier_storage::backend::{Operation, Request};
use futures::future::join_all;
use rand::prelude::*;
use tokio::time::Instant;

use crate::harness::*;

const FILE_ROW_COUNT: u64 = 10;

/// Each revision of a file has new ids, which are unordered like hashes.
fn create_rows(files: Range<u64>, revision: u64, payload_bytes: usize) -> Vec<UntypedRow> {
    let create_row = |index: u64| {
        let random = &mut StdRng::seed_from_u64(revision << 32 | index);
        let (id, mut payload) = (random.random(), vec![0; payload_bytes]);
        random.fill_bytes(&mut payload);
        let path = Value::String(format!("src/{}.rs", index / FILE_ROW_COUNT));
        let attributes = vec![
            ("path".into(), path),
            ("language".into(), Value::String("rs".into())),
            ("payload".into(), Value::Bytes(payload)),
        ];
        UntypedRow { id: Value::Uint(id), attributes }
    };
    (files.start * FILE_ROW_COUNT..files.end * FILE_ROW_COUNT).map(create_row).collect()
}

fn create_save(file: u64, revision: u64, payload_bytes: usize) -> WriteRequest {
    let predicate = Predicate::In(vec![Value::String(format!("src/{file}.rs"))]);
    WriteRequest {
        delete_by_filter: Some(Filter::Attribute("path".into(), predicate)),
        upserts: create_rows(file..file + 1, revision, payload_bytes),
        ..Default::default()
    }
}

async fn load_files(node: &TestNode, files: Range<u64>, payload_bytes: usize) {
    let upserts = create_rows(files, 0, payload_bytes);
    node.write_rows(WriteRequest { upserts, ..Default::default() }).await.unwrap();
}

async fn save_file(node: &TestNode, file: u64, revision: u64, payload_bytes: usize) {
    let outcome = node.write_rows(create_save(file, revision, payload_bytes)).await.unwrap();
    let RowCounts { deleted, upserted, .. } = outcome.row_counts;
    assert_eq!((deleted, upserted), (FILE_ROW_COUNT, FILE_ROW_COUNT));
}

/// Returns a cold owner of a scattered namespace with 6,000 files in three full segments.
async fn start_scattered_owner() -> TestNode {
    let config = EngineConfig {
        segment_row_count_max: 30_000,
        scattered_row_count_min: 30_000,
        ..EngineConfig::default()
    };
    let loader = TestNode::start_owner().await.start_peer(config.clone()).activate().await;
    for first_file in [0, 2000, 4000] {
        load_files(&loader, first_file..first_file + 2000, 400).await;
    }
    loader.revoke_lease();
    loader.start_coordinator(config).activate().await
}

#[tokio::test(start_paused = true)]
async fn concurrent_cold_saves_share_their_storage_rounds() {
    let (node, start) = (start_scattered_owner().await, Instant::now());
    // Both saves of a file find its first revision before their commits. Only one deletes that.
    join_all((0..20).map(|index| save_file(&node, index / 2 * 599, index + 1, 400))).await;
    assert!(start.elapsed() < Duration::from_millis(560), "{:?}", start.elapsed());
    assert_eq!(node.get_metadata().await.row_count, 60_000);
}

#[tokio::test(start_paused = true)]
async fn owner_of_a_scattered_namespace_loads_only_the_indexes_of_its_saves() {
    let node = start_scattered_owner().await;
    node.store.take_requests();
    save_file(&node, 0, 1, 400).await;
    sleep_seconds(2).await;
    let read_bytes =
        node.store.take_requests().into_iter().map(|request| match request.operation {
            Operation::Get { range: Some(range), .. } => range.end - range.start,
            _ => 0,
        });
    let read_bytes: u64 = read_bytes.sum();
    assert!(read_bytes < 60_000 * 400 / 10, "{read_bytes}");
    for file in (1..6000).step_by(300) {
        save_file(&node, file, 1, 400).await;
        assert_eq!(node.store.take_requests().len(), 1);
    }
}

/// Saves one of `file_count` files of a namespace of 20,000 rows of 2 KB, after each of 600 pauses.
/// Returns the PUTs for each save, and the bytes PUT for each saved byte.
async fn measure_session(node: &TestNode, file_count: u64, pause_ms: Range<u64>) -> (f64, f64) {
    const SAVE_COUNT: u64 = 600;
    load_files(node, 0..2000, 2100).await;
    sleep_seconds(300).await;
    node.store.take_requests();
    let random = &mut StdRng::seed_from_u64(0);
    for revision in 1..=SAVE_COUNT {
        save_file(node, random.random_range(0..file_count), revision, 2100).await;
        tokio::time::sleep(Duration::from_millis(random.random_range(pause_ms.clone()))).await;
    }
    let get_length = |request: Request| match request.operation {
        Operation::Put { body, .. } | Operation::UploadPart { body, .. } => Some(body.len() as u64),
        _ => None,
    };
    let lengths = Vec::from_iter(node.store.take_requests().into_iter().filter_map(get_length));
    let saved_bytes = SAVE_COUNT * FILE_ROW_COUNT * 2100;
    let amplification = lengths.iter().sum::<u64>() as f64 / saved_bytes as f64;
    (lengths.len() as f64 / SAVE_COUNT as f64, amplification)
}

#[tokio::test(start_paused = true)]
async fn editing_session_needs_few_puts_and_settles_afterwards() {
    for (file_count, pause_ms) in [(2000, 1..2), (2000, 5000..60_000), (30, 5000..60_000)] {
        let node = TestNode::start_owner().await.start_peer(Default::default()).activate().await;
        let (put_count, amplification) = measure_session(&node, file_count, pause_ms).await;
        println!("{file_count} files: {put_count:.3} PUTs, {amplification:.1} times the bytes");
        assert!(put_count <= 1.1 && amplification <= 13.0, "{put_count}, {amplification}");
        sleep_seconds(130).await;
        let metadata = node.get_metadata().await;
        assert_eq!((metadata.row_count, metadata.unsettled_row_count), (20_000, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn scans_of_one_namespace_stay_serial() {
    let node = start_scattered_owner().await;
    let create_scan = |file: u64| {
        let mut request = create_save(file, 1, 400);
        let predicate = Predicate::Glob { pattern: "P?".into(), case_insensitive: true };
        let scan = Filter::Attribute("language".into(), predicate);
        request.delete_by_filter =
            request.delete_by_filter.map(|path| Filter::Or(vec![path, scan]));
        request
    };
    let start = Instant::now();
    let outcomes = join_all((0..10).map(|index| node.write_rows(create_scan(index * 599)))).await;
    assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().row_counts.deleted == 10));
    // Each write waits for the storage round of its path in turn.
    assert!(start.elapsed() > Duration::from_millis(560), "{:?}", start.elapsed());
}

/// Returns an owner whose flush has ended, and waits for the next save.
async fn start_postponed_flush(config: EngineConfig) -> TestNode {
    let config = EngineConfig { tail_bytes: 64 << 10, ..config };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    load_files(&node, 0..200, 400).await;
    for revision in 1..100 {
        sleep_seconds(30).await;
        save_file(&node, revision, revision, 400).await;
        sleep_seconds(1).await;
        if node.engine.get_metrics().compaction_backlog > 0 {
            return node;
        }
    }
    panic!("no flush was postponed");
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_the_next_save() {
    let node = start_postponed_flush(EngineConfig::default()).await;
    let start = Instant::now();
    node.engine.purge_namespace(&node.name).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(10), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn short_erasure_deadline_bounds_the_wait_for_a_save() {
    let erasure_deadline = Duration::from_secs(640);
    let node = start_postponed_flush(EngineConfig { erasure_deadline, ..Default::default() }).await;
    let sequence = node.get_metadata().await.head_sequence;
    sleep_seconds(11).await;
    assert_eq!(node.engine.get_metrics().compaction_backlog, 0);
    assert!(node.get_metadata().await.head_sequence > sequence);
}
