//! The audit of live vector queries, and the search depth that it commits.

use coldtier_engine::{Consistency, EngineConfig};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Ranking, VectorQuery};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::harness::*;

async fn start_settled_node(audited_recall_min: f64) -> TestNode {
    let config = EngineConfig { audited_recall_min, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.write_rows(create_upsert(0..2000)).await.unwrap();
    sleep_seconds(200).await;
    node
}

/// Sends one vector query each second.
async fn send_queries(node: &TestNode, query_count: usize) {
    let mut generator = StdRng::seed_from_u64(0);
    for _ in 0..query_count {
        let target = VectorQuery::new("vector".into(), generate_vector(&mut generator));
        let mut query = create_query(Ranking::ApproximateNearest(target), None, &[]);
        query.limit = 10;
        node.query_rows(query, Consistency::default()).await.unwrap();
        sleep_seconds(1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn audit_measures_recall_without_a_commit() {
    let node = start_settled_node(0.93).await;
    let sequence = node.get_metadata().await.head_sequence;
    send_queries(&node, 21).await;
    let recalls = node.engine.get_metrics().audited_recalls;
    assert_eq!(recalls.counts.iter().sum::<u64>(), 20);
    assert!((19.0..=20.0).contains(&recalls.sum), "{recalls:?}");
    assert_eq!(node.get_metadata().await.head_sequence, sequence);
}

#[tokio::test(start_paused = true)]
async fn low_recall_commits_a_depth_that_a_later_owner_keeps_and_then_lowers() {
    // Each audit falls short by at least 1, so two raise the level.
    let node = start_settled_node(2.0).await;
    let version = node.get_metadata().await.snapshot_version;
    send_queries(&node, 3).await;
    assert_eq!(node.get_metadata().await.snapshot_version, version + 1);

    let node = node.fail_over().await;
    send_queries(&node, 1000).await;
    assert_eq!(node.get_metadata().await.snapshot_version, version + 2);
}

#[tokio::test(start_paused = true)]
async fn depth_is_not_committed_while_the_cluster_writes_version_3() {
    let config = EngineConfig { audited_recall_min: 2.0, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(0..2000)).await.unwrap();
    sleep_seconds(200).await;
    let sequence = node.get_metadata().await.head_sequence;
    send_queries(&node, 10).await;
    assert_eq!(node.engine.get_metrics().audited_recalls.counts.iter().sum::<u64>(), 9);
    assert_eq!(node.get_metadata().await.head_sequence, sequence);
}
