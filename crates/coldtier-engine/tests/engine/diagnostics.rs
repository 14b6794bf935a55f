//! Explained queries and recall measurements.

use std::time::Duration;

use coldtier_engine::{EngineConfig, RecallRequest};
use coldtier_index::model::*;

use crate::harness::*;

fn create_recall_request(filter: Option<Filter>) -> RecallRequest {
    RecallRequest { sample_count: 20, query: None, top_k: 5, filter, operand_bytes: 0 }
}

#[tokio::test(start_paused = true)]
async fn recall_samples_only_rows_that_have_a_vector() {
    let node = TestNode::start_owner().await;
    let assert_exact_counts = async |expected_count: usize| {
        let (samples, _) =
            node.engine.measure_recall(&node.name, create_recall_request(None)).await.unwrap();
        let counts = Vec::from_iter(samples.iter().map(|sample| sample.exact_rows.len()));
        assert_eq!(counts, [expected_count; 20]);
    };
    let mut write = create_upsert(0..100);
    let column = write.schema["vector"].clone();
    write.schema.insert("embedding".into(), column);
    let row = &mut write.upserts[7];
    let vector = row.attributes.iter().find(|(name, _)| &**name == "vector").unwrap().1.clone();
    row.attributes.push(("embedding".into(), vector));
    node.write_rows(write).await.unwrap();
    assert_exact_counts(1).await;
    node.write_rows(create_delete(7..8)).await.unwrap();
    assert_exact_counts(5).await;

    let request = create_recall_request(Some(Filter::Or(Vec::new())));
    let error = node.engine.measure_recall(&node.name, request).await.unwrap_err().to_string();
    assert!(error.contains("no row that matches the filters has a vector"), "{error}");
}

/// Runs `read` on a node whose segment is replaced and collected after it has read the head.
async fn read_during_collection<T>(read: impl AsyncFnOnce(&TestNode) -> T) -> T {
    let config = EngineConfig { garbage_grace_period: Duration::ZERO, ..create_config() };
    let owner = TestNode::start_owner().await.start_peer(config).activate().await;
    owner.write_rows(create_upsert(0..300)).await.unwrap();
    owner.start_peer(create_config()).get_metadata().await;
    let head_read = owner.store.take_requests().pop().unwrap();
    let head_key = head_read.key.clone();
    let mut delayed_response = Some(owner.store.objects.apply_request(head_read));
    owner.write_rows(create_upsert(0..400)).await.unwrap();
    sleep_seconds(1).await;
    owner.store.set_handler(move |objects, request| {
        let response = delayed_response.take_if(|_| request.key == head_key);
        response.unwrap_or_else(|| objects.apply_request(request))
    });
    read(&owner.start_peer(create_config())).await
}

#[tokio::test(start_paused = true)]
async fn recall_measurement_restarts_after_a_collected_segment() {
    let request = RecallRequest { top_k: 1000, ..create_recall_request(None) };
    let measure = async |node: &TestNode| node.engine.measure_recall(&node.name, request).await;
    assert_eq!(read_during_collection(measure).await.unwrap().0[0].exact_rows.len(), 400);
}

#[tokio::test(start_paused = true)]
async fn explained_query_restarts_after_a_collected_segment() {
    let query = create_query(create_id_ranking(), None, &["text"]);
    let request = QueryRequest { queries: vec![Query::Rows(query)], fusion: None };
    let explain = async |node: &TestNode| node.engine.explain_query(&node.name, request).await;
    let (plan, _) = read_during_collection(explain).await.unwrap();
    assert!(plan.contains(": 400 rows"), "{plan}");
}
