//! The roots of a large namespace are in its segments, so its head stays small.

use coldtier_engine::{CloneMode, Consistency, EngineConfig};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Query, QueryRequest, Ranking, VectorQuery};
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::harness::*;

async fn load_namespace(inline_root_bytes_max: u64, version: FormatVersion) -> TestNode {
    let config =
        EngineConfig { inline_root_bytes_max, scattered_row_count_min: 1000, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.set_write_version(version);
    for start in (0..9000).step_by(3000) {
        node.write_rows(create_upsert(start..start + 3000)).await.unwrap();
    }
    sleep_seconds(20).await;
    node
}

#[tokio::test(start_paused = true)]
async fn stub_replaces_the_root_and_costs_a_cold_query_at_most_one_round() {
    let vector = generate_vector(&mut StdRng::seed_from_u64(0));
    let ranking = Ranking::ApproximateNearest(VectorQuery::new("vector".into(), vector));
    let mut query = create_query(ranking, None, &["text"]);
    query.limit = 10;
    let mut outcomes = Vec::new();
    for inline_root_bytes_max in [u64::MAX, 0] {
        let node = load_namespace(inline_root_bytes_max, FormatVersion::V4).await.fail_over().await;
        let (rows, statistics) =
            node.query_rows(query.clone(), Consistency::default()).await.unwrap();
        let root_bytes = node.get_metadata().await.segments[0].root_bytes;
        outcomes.push((
            Vec::from_iter(rows.into_iter().map(convert_row)),
            statistics.storage_round_trips,
            root_bytes,
        ));
    }
    let [(inline_rows, inline_rounds, root_bytes), (rows, round_count, stub_bytes)] = &outcomes[..]
    else {
        unreachable!("there are two runs")
    };
    assert_eq!(rows, inline_rows);
    assert!(*round_count <= inline_rounds + 1, "{round_count} and {inline_rounds} rounds");
    assert!(*stub_bytes < 400 && *root_bytes > 2000, "{stub_bytes} and {root_bytes}");
}

#[tokio::test(start_paused = true)]
async fn explained_query_has_the_round_of_the_roots() {
    let query = create_query(create_id_ranking(), None, &["text"]);
    let request = QueryRequest { queries: vec![Query::Rows(query)], fusion: None };
    let mut plans = Vec::new();
    for inline_root_bytes_max in [u64::MAX, 0] {
        let node = load_namespace(inline_root_bytes_max, FormatVersion::V4).await;
        plans.push(node.engine.explain_query(&node.name, request.clone()).await.unwrap().0);
    }
    let count_rounds = |plan: &str| -> u32 {
        let (round, _) = plan.lines().last().unwrap().split_once(':').unwrap();
        round.strip_prefix("round ").unwrap().parse().unwrap()
    };
    assert_eq!(count_rounds(&plans[1]), count_rounds(&plans[0]) + 1, "{plans:?}");
}

#[tokio::test(start_paused = true)]
async fn writes_merges_and_copies_load_the_root_on_a_cold_node() {
    let node = load_namespace(0, FormatVersion::V4).await.fail_over().await;
    let copy = node.select_namespace("copy");
    copy.clone_namespace(&node, CloneMode::Copy).await.unwrap();
    node.write_rows(create_delete(0..1000)).await.unwrap();
    let node = node.fail_over().await;
    node.engine.purge_namespace(&node.name).await.unwrap();
    node.assert_ids(1000..9000).await;
    node.select_namespace("copy").assert_ids(0..9000).await;
}

#[tokio::test(start_paused = true)]
async fn version_3_has_no_stubs() {
    let metadata = load_namespace(0, FormatVersion::V3).await.get_metadata().await;
    assert!(metadata.segments[0].root_bytes > 2000, "{metadata:?}");
}
