//! The audit of live vector queries, and the search depth that it commits.

use coldtier_engine::{CloneMode, Consistency, EngineConfig, SnapshotSelector};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Filter, Query, QueryRequest, Ranking, VectorQuery};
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

/// Returns a request with one vector subquery for each of `filters`.
fn create_request(filters: &[Option<Filter>]) -> QueryRequest {
    let target = VectorQuery::new("vector".into(), generate_vector(&mut StdRng::seed_from_u64(0)));
    let create_subquery = |filter: &Option<Filter>| {
        let mut query =
            create_query(Ranking::ApproximateNearest(target.clone()), filter.clone(), &[]);
        query.limit = 10;
        Query::Rows(query)
    };
    QueryRequest { queries: filters.iter().map(create_subquery).collect(), fusion: None }
}

/// Returns the audits that `send_query` causes if it is called each second, ten times.
async fn count_audits(node: &TestNode, send_query: impl AsyncFn()) -> u64 {
    let get_count = || node.engine.get_metrics().audited_recalls.counts.iter().sum::<u64>();
    let initial_count = get_count();
    for _ in 0..10 {
        send_query().await;
        sleep_seconds(1).await;
    }
    get_count() - initial_count
}

#[tokio::test(start_paused = true)]
async fn audit_deepens_each_namespace_of_a_query_of_several() {
    let first = start_settled_node(2.0).await;
    let [second, third] = ["second", "third"].map(|name| first.select_namespace(name));
    for node in [&second, &third] {
        node.write_rows(create_upsert(0..2000)).await.unwrap();
    }
    sleep_seconds(200).await;
    let (nodes, mut versions) = ([&first, &second, &third], Vec::new());
    for node in nodes {
        versions.push(node.get_metadata().await.snapshot_version);
    }
    let send_query = async || {
        for TestNode { engine, name, .. } in nodes {
            let held = engine.hold_snapshot(name, Consistency::default(), true).await.unwrap().0;
            engine.bind_held_query(&held, create_request(&[None])).await.unwrap();
        }
    };
    assert!(count_audits(&first, send_query).await >= 6);
    for (node, version) in nodes.into_iter().zip(versions) {
        assert!(node.get_metadata().await.snapshot_version > version, "{}", node.name);
    }
}

#[tokio::test(start_paused = true)]
async fn audit_samples_queries_of_a_restore_point() {
    let node = start_settled_node(0.93).await;
    let selector = SnapshotSelector::Version(node.get_metadata().await.snapshot_version);
    let send_query = async || {
        node.engine
            .query_restore_point(&node.name, create_request(&[None]), selector)
            .await
            .unwrap();
    };
    assert_eq!(count_audits(&node, send_query).await, 9);
}

#[tokio::test(start_paused = true)]
async fn audit_samples_each_subquery_on_the_visible_rows() {
    let node = start_settled_node(0.93).await;
    // A search without a match yields no sample.
    let no_rows = Filter::Not(Box::new(create_all_rows_filter()));
    let send_query = async |filters: &[Option<Filter>], visible_rows: Option<&Filter>| {
        let (request, consistency) = (create_request(filters), Consistency::default());
        node.engine
            .query_visible_rows(&node.name, request, visible_rows, consistency)
            .await
            .unwrap();
    };
    let filters = [Some(no_rows.clone()), None];
    assert_eq!(count_audits(&node, async || send_query(&filters, None).await).await, 4);
    assert_eq!(count_audits(&node, async || send_query(&[None], Some(&no_rows)).await).await, 0);
}

#[tokio::test(start_paused = true)]
async fn branch_and_copy_keep_the_depth() {
    let source = start_settled_node(2.0).await;
    send_queries(&source, 3).await;
    let source = source.fail_over().await;
    for (name, mode) in [("branch", CloneMode::Branch), ("copy", CloneMode::Copy)] {
        let node = source.select_namespace(name);
        let version = node.clone_namespace(&source, mode).await.unwrap().snapshot_version;
        // Only a depth above the default can fall.
        send_queries(&node, 1000).await;
        assert_eq!(node.get_metadata().await.snapshot_version, version + 1, "{name}");
    }
}
