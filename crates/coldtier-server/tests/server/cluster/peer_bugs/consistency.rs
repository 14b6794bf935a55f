//! Reports of stale reads, lost deletes and lost writes.

use std::time::Duration;

use coldtier_storage::DiskCacheConfig;
use serde_json::json;
use tokio::time::sleep;

use super::{Layout, NODE_COUNT, SETTLE_DURATION, build_upsert};
use crate::cluster::environment::ProcessState;
use crate::cluster::harness::TestCluster;

/// <https://github.com/lancedb/lancedb/issues/3626>
#[tokio::test(start_paused = true)]
async fn recreated_namespace_shares_nothing_with_the_caches_of_the_old_one() {
    for layout in Layout::ALL {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let mut cluster = TestCluster::start_configured(NODE_COUNT, move |config| {
            layout.configure_node(config);
            let directory = path.join(&config.cluster.name);
            config.cache.disk = Some(DiskCacheConfig { directory, capacity: 4 << 20 });
        })
        .await;
        let namespace = cluster.find_namespace(0);
        let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
        clients[0].send_write(build_upsert(1..=3)).await.unwrap();
        assert_eq!(clients[0].list_ids().await, [1, 2, 3]);

        cluster.kill_node(0);
        clients[1].delete_namespace().await.unwrap();
        clients[2].send_write(build_upsert(7..=8)).await.unwrap();
        cluster.start_nodes(0..1);
        assert_eq!(clients[0].list_ids().await, [7, 8]);
        cluster.wait_until_converged().await;
        layout.prepare_queries(&mut cluster).await;
        for client in &clients {
            assert_eq!(client.list_ids().await, [7, 8], "{layout:?}");
        }
    }
}

/// <https://github.com/lancedb/lancedb/pull/2281>
#[tokio::test(start_paused = true)]
async fn isolated_node_sees_the_write_of_another_process() {
    for layout in Layout::ALL {
        let (mut cluster, _) = layout.start_cluster().await;
        let namespace = cluster.find_namespace(0);
        let [isolated, other] = [0, 1].map(|index| cluster.create_client(index, &namespace));
        isolated.send_write(build_upsert([1])).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        assert_eq!(isolated.list_ids().await, [1]);
        cluster.partition_nodes(0..1, 1..NODE_COUNT);
        other.send_write(build_upsert([2])).await.unwrap();
        assert_eq!(isolated.list_ids().await, [1, 2]);
    }
}

/// <https://github.com/milvus-io/milvus/issues/17625>
#[tokio::test(start_paused = true)]
async fn deleted_rows_stay_deleted_after_compaction() {
    // The compaction starts 5 s after the last write and takes about 160 ms.
    let delays_ms = [0].into_iter().chain((4800..5200).step_by(40));
    for layout in Layout::ALL {
        let (mut cluster, _) = layout.start_cluster().await;
        let clients: Vec<_> = (delays_ms.clone())
            .map(|delay_ms| (delay_ms, cluster.create_client(0, &format!("after-{delay_ms}"))))
            .collect();
        for (delay_ms, client) in &clients {
            client.send_write(build_upsert(0..20)).await.unwrap();
            client.send_write(build_upsert(20..40)).await.unwrap();
            sleep(Duration::from_millis(*delay_ms)).await;
            client.send_write(json!({"deletes": [3, 23]})).await.unwrap();
            client.send_write(build_upsert([40])).await.unwrap();
        }
        layout.prepare_queries(&mut cluster).await;
        let expected_ids = Vec::from_iter((0..=40).filter(|id| ![3, 23].contains(id)));
        for (delay_ms, client) in &clients {
            assert_eq!(client.list_ids().await, expected_ids, "deleted after {delay_ms} ms");
        }
    }
}

/// <https://github.com/milvus-io/milvus/issues/52047>
#[tokio::test(start_paused = true)]
async fn batch_with_a_repeated_id_is_refused() {
    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.write_value(1).await.unwrap();
        let batch = json!({"upsert_rows": [{"id": 1, "value": 2}, {"id": 1, "value": 3}]});
        assert_eq!(client.send_write(batch).await, Err("invalid_request".into()));
        layout.prepare_queries(&mut cluster).await;
        assert_eq!(client.read_value().await, Ok(1));
    }
}

/// <https://github.com/slatedb/slatedb/issues/352>
#[tokio::test(start_paused = true)]
async fn stalled_writer_acknowledges_nothing_into_collected_objects() {
    // The pause falls before, during or after the upload and the swap.
    for (layout, delay_ms) in
        Layout::ALL.into_iter().flat_map(|l| [2, 60, 110, 150].map(|d| (l, d)))
    {
        let (mut cluster, _) = layout.start_cluster().await;
        let namespace = cluster.find_namespace(0);
        let [stalled, other] = [0, 1].map(|index| cluster.create_client(index, &namespace));
        stalled.send_write(build_upsert([1])).await.unwrap();
        let pending = tokio::spawn(async move { stalled.send_write(build_upsert([100])).await });
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.set_state(0, ProcessState::Paused);
        for id in 2..=4 {
            other.send_write(build_upsert([id])).await.unwrap();
        }
        // Longer than the grace period of replaced segments.
        sleep(SETTLE_DURATION + Duration::from_secs(160)).await;

        cluster.set_state(0, ProcessState::Running);
        let result = pending.await.unwrap();
        cluster.wait_until_converged().await;
        layout.prepare_queries(&mut cluster).await;
        for index in 0..NODE_COUNT {
            let ids = cluster.create_client(index, &namespace).list_ids().await;
            let is_expected = match result.as_ref().map_err(String::as_str) {
                Ok(_) => ids == [1, 2, 3, 4, 100],
                Err("unknown_outcome") => ids.starts_with(&[1, 2, 3, 4]),
                Err(_) => ids == [1, 2, 3, 4],
            };
            assert!(is_expected, "paused after {delay_ms} ms: {result:?}, {ids:?}");
        }
    }
}
