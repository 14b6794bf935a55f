//! The bounds that every committed state keeps, and the settled form.

mod external_roots;
mod liveness;
mod size_bound;

use coldtier_engine::{Consistency, EngineConfig, EngineError, NamespaceMetadata};
use coldtier_index::model::*;
use futures::future::join_all;

use crate::harness::*;

fn count_objects(metadata: &NamespaceMetadata) -> usize {
    metadata.segments.iter().filter(|segment| segment.name.is_some()).count()
}

#[tokio::test(start_paused = true)]
async fn cold_rounds_do_not_depend_on_the_write_history() {
    let node = TestNode::start_owner().await;
    for id in 0..500 {
        node.write_rows(create_upsert(id..id + 1)).await.unwrap();
    }
    let query = create_query(create_id_ranking(), None, &["text"]);
    let cold_node = node.fail_over().await;
    let (rows, statistics) = cold_node.query_rows(query, Consistency::default()).await.unwrap();
    assert_eq!((rows.len(), statistics.storage_round_trips), (500, 2));
}

#[tokio::test(start_paused = true)]
async fn concurrent_bulk_writes_keep_the_bounds_and_settle() {
    let (node, config) = (TestNode::start_owner().await, create_config());
    let write_batches = async |writer_index: u64| {
        for start in (writer_index * 300..(writer_index + 1) * 300).step_by(150) {
            // Half the writers send batches that fit the tail.
            let split = if writer_index.is_multiple_of(2) { 75 } else { 149 };
            node.write_rows(create_upsert(start..start + split)).await.unwrap();
            node.write_rows(create_upsert(start + split..start + 150)).await.unwrap();
            let metadata = node.get_metadata().await;
            assert!(count_objects(&metadata) <= config.segment_count_max + 2, "{metadata:?}");
            assert!(metadata.head_bytes < 4 * config.tail_bytes, "{metadata:?}");
        }
    };
    join_all((0..30).map(write_batches)).await;
    sleep_seconds(20).await;
    let metadata = node.get_metadata().await;
    assert!(count_objects(&metadata) <= 2 && metadata.unsettled_row_count == 0, "{metadata:?}");
    node.assert_ids(0..9000).await;
}

#[tokio::test(start_paused = true)]
async fn writer_is_refused_when_compaction_is_behind() {
    let config =
        EngineConfig { compaction_concurrency: 0, segment_count_max: 2, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node.write_rows(create_upsert(300..600)).await.unwrap();
    let result = node.write_rows(create_upsert(600..900)).await;
    assert!(matches!(result, Err(EngineError::CompactionBehind(_))), "{result:?}");
    node.write_rows(create_delete(0..1)).await.unwrap();
    node.assert_ids(1..600).await;
    assert_eq!(node.store.list_segment_keys().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn waiting_write_shares_the_swap_of_the_merge() {
    let config = EngineConfig { segment_count_max: 2, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    let first_sequence = node.get_metadata().await.head_sequence;
    // One write reaches the limit, and the other waits.
    let writes = [300..600, 500..900].map(|ids| node.write_rows(create_upsert(ids)));
    assert!(join_all(writes).await.iter().all(Result::is_ok));
    let metadata = node.get_metadata().await;
    assert_eq!((count_objects(&metadata), metadata.head_sequence), (2, first_sequence + 2));
    node.assert_ids(0..900).await;
}

#[tokio::test(start_paused = true)]
async fn disabled_backpressure_raises_the_object_limit() {
    let config =
        EngineConfig { compaction_concurrency: 0, segment_count_max: 2, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    let write_batch = |start: u64| {
        node.write_rows(WriteRequest {
            disable_backpressure: true,
            ..create_upsert(start..start + 300)
        })
    };
    for start in (0..2400).step_by(300) {
        write_batch(start).await.unwrap();
    }
    let result = write_batch(2400).await;
    assert!(matches!(result, Err(EngineError::CompactionBehind(_))), "{result:?}");
    node.assert_ids(0..2400).await;

    // An ordinary write waits until the count is within the ordinary limit.
    let config = EngineConfig { segment_count_max: 2, ..create_config() };
    let node = node.start_peer(config).activate().await;
    node.write_rows(create_upsert(2400..2700)).await.unwrap();
    assert!(count_objects(&node.get_metadata().await) <= 2);
    node.assert_ids(0..2700).await;
}

#[tokio::test(start_paused = true)]
async fn rows_deleted_during_a_compaction_stay_deleted() {
    // The sixth object then starts a merge.
    let config = EngineConfig { segment_count_max: 7, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.write_rows(create_upsert(0..300)).await.unwrap();
    node.write_rows(create_delete(0..10)).await.unwrap();
    for start in (300..1800).step_by(300) {
        node.write_rows(create_upsert(start..start + 300)).await.unwrap();
    }
    assert_eq!(node.engine.get_metrics().compaction_backlog, 1);
    node.write_rows(create_delete(200..700)).await.unwrap();
    sleep_seconds(20).await;
    assert_eq!(count_objects(&node.get_metadata().await), 1);
    node.fail_over().await.assert_ids((10..200).chain(700..1800)).await;
}

#[tokio::test(start_paused = true)]
async fn schema_change_rebuilds_the_segments() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..500)).await.unwrap();
    let full_text =
        Some(Some(FullTextChange { tokenizer: Some("code".into()), ..Default::default() }));
    let schema = [("path".into(), AttributeChange { full_text, ..Default::default() })].into();
    node.write_rows(WriteRequest { schema, ..Default::default() }).await.unwrap();

    let text = TextQuery { input: TextInput::Text("src".into()), last_as_prefix: false };
    let query = create_query(Ranking::Score(Score::Bm25("path".into(), text)), None, &[]);
    // The owner dies before it can rebuild.
    let node = node.fail_over().await;
    let result = node.query_rows(query.clone(), Consistency::default()).await;
    assert!(
        matches!(result, Err(EngineError::Index(IndexError::IndexNotReady { .. }))),
        "{result:?}"
    );
    sleep_seconds(2).await;
    assert_eq!(node.query_rows(query, Consistency::default()).await.unwrap().0.len(), 500);
}

#[tokio::test(start_paused = true)]
async fn bulk_load_keeps_every_row_when_all_merges_are_long() {
    let config = EngineConfig { tail_bytes: 64, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config.clone()).activate().await;
    for start in (0..6000).step_by(100) {
        node.write_rows(create_upsert(start..start + 100)).await.unwrap();
        assert!(count_objects(&node.get_metadata().await) <= config.segment_count_max);
    }
    sleep_seconds(20).await;
    assert!(count_objects(&node.get_metadata().await) <= 2);
    node.assert_ids(0..6000).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_load_without_pauses_is_merged_before_the_idle_compaction_delay() {
    for pause_seconds in [0, 2] {
        let node = TestNode::start_owner().await;
        for start in (0..2700).step_by(300) {
            sleep_seconds(pause_seconds).await;
            node.write_rows(create_upsert(start..start + 300)).await.unwrap();
        }
        sleep_seconds(3).await;
        assert_eq!(node.get_metadata().await.unsettled_row_count == 0, pause_seconds == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn rows_deleted_during_a_merge_of_many_batches_stay_deleted() {
    let node = TestNode::start_owner().await;
    // 36 MiB give each read task several batches.
    for start in (0..36).step_by(6) {
        let mut request = create_upsert(start..start + 6);
        for row in &mut request.upserts {
            row.attributes.push(("payload".into(), Value::Bytes(vec![7; 1 << 20])));
        }
        node.write_rows(request).await.unwrap();
    }
    node.write_rows(create_delete(4..17)).await.unwrap();
    assert_eq!(count_objects(&node.get_metadata().await), 6, "the merge has ended too early");
    sleep_seconds(20).await;
    assert_eq!(count_objects(&node.get_metadata().await), 1);
    node.fail_over().await.assert_ids((0..4).chain(17..36)).await;
}

#[tokio::test(start_paused = true)]
async fn maintenance_of_uncached_namespaces_does_not_flood_a_failing_store() {
    let owner = TestNode::start_owner().await;
    let nodes = Vec::from_iter((0..200).map(|index| owner.select_namespace(&format!("n{index}"))));
    for request in [create_upsert(0..200), create_delete(0..40)] {
        let writes = nodes.iter().map(|node| node.write_rows(request.clone()));
        futures::future::try_join_all(writes).await.unwrap();
    }
    owner.engine.drop_caches().await;
    *owner.store.is_unreachable.lock() = true;
    sleep_seconds(200).await;
    owner.store.take_requests();
    sleep_seconds(10).await;
    let request_count = owner.store.take_requests().len();
    assert!((1..=400).contains(&request_count), "{request_count} requests in 10 s");

    *owner.store.is_unreachable.lock() = false;
    sleep_seconds(60).await;
    assert!(owner.store.take_put_count() >= nodes.len());
}
