//! When a cached head may answer a query.

mod monotonic_reads;

use std::time::Duration;

use coldtier_engine::{Consistency, EngineConfig, EngineError};
use coldtier_storage::backend::Operation;
use futures::future::{join, join_all};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn owner_answers_and_idles_without_storage_requests() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..500)).await.unwrap();
    node.store.take_requests();
    for _ in 0..100 {
        node.assert_ids(0..500).await;
    }
    sleep_seconds(300).await;
    assert_eq!(node.store.take_requests().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn burst_of_cold_queries_shares_head_reads() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    let node = node.fail_over().await;
    node.store.take_requests();
    join_all((0..20).map(|_| node.assert_ids(0..10))).await;
    // The first read precedes the other queries, and a late swap could follow it.
    let requests = node.store.take_requests();
    assert_eq!(requests.len(), 2);
    assert!(requests.iter().all(|request| matches!(request.operation, Operation::Get { .. })));
}

#[tokio::test(start_paused = true)]
async fn burst_of_cold_eventual_queries_shares_one_head_read() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    let node = node.fail_over().await;
    node.store.take_requests();
    for ids in join_all((0..20).map(|_| node.query_ids(EVENTUAL))).await {
        assert_eq!(ids.unwrap(), Vec::from_iter(0..10));
    }
    assert_eq!(node.store.take_requests().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn head_of_an_earlier_term_is_not_trusted() {
    let first = TestNode::start_owner().await;
    let absent = first.query_ids(Consistency::default()).await;
    assert!(matches!(absent, Err(EngineError::NamespaceNotFound(_))));
    for row_count in 1..3 {
        let second = first.fail_over().await;
        second.write_rows(create_upsert(0..row_count)).await.unwrap();
        second.revoke_lease();
        first.clone().activate().await.assert_ids(0..row_count).await;
    }
}

#[tokio::test(start_paused = true)]
async fn peer_does_not_share_a_read_that_preceded_the_query() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    let peer = owner.start_peer(create_config());
    // The early read is evaluated before the write, and answered after its acknowledgement.
    *peer.store.next_response_delay.lock() = Duration::from_millis(200);
    let write_then_query = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        owner.write_rows(create_upsert(1..2)).await.unwrap();
        peer.assert_ids(0..2).await;
    };
    join(peer.query_ids(Consistency::default()), write_then_query).await.0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn validated_reads_ignore_the_lease() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    let node =
        owner.start_peer(EngineConfig { validate_reads: true, ..create_config() }).activate().await;
    node.assert_ids(0..1).await;
    owner.write_rows(create_upsert(1..2)).await.unwrap();
    node.assert_ids(0..2).await;
}

#[tokio::test(start_paused = true)]
async fn only_eventual_queries_outlast_an_outage() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    sleep_seconds(600).await;
    node.assert_ids(0..1).await;
    *node.store.is_unreachable.lock() = true;
    node.revoke_lease();

    let (strong, ()) = join(node.query_ids(Consistency::default()), async {
        sleep_seconds(50).await;
        assert_eq!(node.query_ids(EVENTUAL).await.unwrap(), [0]);
    })
    .await;
    assert!(matches!(strong, Err(EngineError::Storage(_))));
    sleep_seconds(10).await;
    assert!(matches!(node.query_ids(EVENTUAL).await, Err(EngineError::Storage(_))));
}

#[tokio::test(start_paused = true)]
async fn min_snapshot_version_refreshes_an_eventual_query() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    let peer = owner.start_peer(create_config());
    peer.assert_ids(0..1).await;
    let version = owner.write_rows(create_upsert(1..2)).await.unwrap().snapshot_version;

    assert_eq!(peer.query_ids(EVENTUAL).await.unwrap(), [0]);
    let current = Consistency { min_snapshot_version: version, ..EVENTUAL };
    assert_eq!(peer.query_ids(current).await.unwrap(), [0, 1]);
    let future = Consistency { min_snapshot_version: version + 1, ..EVENTUAL };
    assert!(matches!(peer.query_ids(future).await, Err(EngineError::VersionNotReached { .. })));
}

#[tokio::test(start_paused = true)]
async fn head_cache_is_bounded() {
    let config = EngineConfig { head_cache_bytes: 100_000, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    for index in 0..500 {
        node.select_namespace(&format!("n{index}")).write_rows(create_upsert(0..1)).await.unwrap();
    }
    assert!(node.engine.get_metrics().cached_head_bytes < 110_000);
    node.engine.resize_caches(40_000);
    assert!(node.engine.get_cached_bytes() <= 40_000);
    node.select_namespace("n0").assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn corrupt_head_is_an_error_that_names_it() {
    let node = TestNode::start_owner().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let key = coldtier_storage::keys::get_head_key(node.name.as_str());
    let mut bytes = node.store.objects.get_object(&key).unwrap().to_vec();
    bytes[20] ^= 1;
    node.store.objects.put_object(&key, bytes.into());
    let error = node.fail_over().await.query_ids(Consistency::default()).await.unwrap_err();
    assert!(error.to_string().contains(&key), "{error}");
}

#[tokio::test(start_paused = true)]
async fn query_does_not_inherit_the_deadline_of_a_joined_read() {
    let owner = TestNode::start_owner().await;
    owner.write_rows(create_upsert(0..1)).await.unwrap();
    let config = EngineConfig { query_timeout: Duration::from_millis(150), ..create_config() };
    let peer = owner.start_peer(config);
    *peer.store.next_response_delay.lock() = Duration::from_secs(10);
    let late_query = async {
        tokio::time::sleep(Duration::from_millis(140)).await;
        peer.query_ids(EVENTUAL).await
    };
    let (first_result, late_result) = join(peer.query_ids(EVENTUAL), late_query).await;
    assert!(first_result.is_err());
    assert_eq!(late_result.unwrap(), [0]);
}

#[tokio::test(start_paused = true)]
async fn eventual_queries_outlast_an_outage_with_validated_reads() {
    let config = EngineConfig { validate_reads: true, ..create_config() };
    let node = TestNode::start_owner().await.start_peer(config).activate().await;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    for second in 0..100 {
        *node.store.is_unreachable.lock() = second >= 50;
        assert_eq!(node.query_ids(EVENTUAL).await.unwrap(), [0]);
        sleep_seconds(1).await;
    }
}
