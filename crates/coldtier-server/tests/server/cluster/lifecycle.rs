//! Copies, branches and purges that involve several nodes.

use std::time::Duration;

use bytes::Bytes;
use coldtier_storage::DiskCacheConfig;
use coldtier_storage::keys::get_head_key;
use futures::future::{join, join_all};
use http::{Request, StatusCode};
use serde_json::json;
use twox_hash::XxHash3_128;

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster, format_address};

#[tokio::test(start_paused = true)]
async fn forwarded_copy_outlasts_the_timeouts_of_a_write() {
    let cluster = TestCluster::start(2).await;
    let generate_row = |id: u64| {
        let words =
            (0..200_000).map(|index| XxHash3_128::oneshot(&(id << 32 | index).to_le_bytes()));
        json!({"id": id, "blob": String::from_iter(words.map(|word| format!("{word:032x}")))})
    };
    let rows = Vec::from_iter((0..8).map(generate_row));
    let write = json!({"schema": {"blob": "bytes"}, "upsert_rows": rows});
    cluster.create_client(0, "source").send_write(write).await.unwrap();

    cluster.set_storage_fault(0..2, Some(StorageFault::DelayCopy(Duration::from_secs(32))));
    let copy = cluster.create_client(0, &cluster.find_namespace(1));
    copy.send_write(json!({"copy_from_namespace": "source"})).await.unwrap();
    assert_eq!(copy.list_ids().await, Vec::from_iter(0..8));
}

#[tokio::test(start_paused = true)]
async fn branch_shares_segments_and_has_the_format_version_of_the_cluster() {
    for version in [3, 4] {
        let cluster = TestCluster::start_configured(2, move |config| {
            (config.cluster.format_version_max, config.engine.tail_bytes) = (version, 1);
        })
        .await;
        cluster.create_client(0, "source").write_value(1).await.unwrap();
        let branch = cluster.create_client(1, "fork");
        branch.send_write(json!({"branch_from_namespace": "source"})).await.unwrap();
        assert_eq!(branch.read_value().await, Ok(1));
        let keys = cluster.list_data_keys();
        assert_eq!(keys.iter().filter(|key| key.contains("/fork/")).count(), 1);
        assert_eq!(
            cluster.environment.store.get_object(&get_head_key("fork")).unwrap()[4],
            version
        );
    }
}

#[tokio::test(start_paused = true)]
async fn purge_fails_while_a_member_does_not_answer() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(1, &namespace);
    client.write_value(1).await.unwrap();
    let purge = async || {
        let request = Request::post(format!("/v2/namespaces/{namespace}/purge"));
        client.send_request(request.body(Bytes::new()).unwrap()).await.0
    };
    assert_eq!(purge().await, StatusCode::OK);
    cluster.set_state(2, ProcessState::Paused);
    assert_eq!(purge().await, StatusCode::SERVICE_UNAVAILABLE);
}

#[tokio::test(start_paused = true)]
async fn purge_waits_for_a_draining_member_that_has_closed_its_port() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(1, &namespace);
    client.write_value(1).await.unwrap();
    cluster.get_node(2).drain().await;
    cluster.environment.listeners.lock().remove(&format_address(2));
    let request = Request::post(format!("/v2/namespaces/{namespace}/purge"));
    let leave = async {
        cluster.run_for(Duration::from_secs(1)).await;
        cluster.get_node(2).leave().await;
    };
    let (response, ()) =
        tokio::join!(client.send_request(request.body(Bytes::new()).unwrap()), leave);
    assert_eq!(response.0, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn purge_outlasts_a_long_drain_unless_its_own_node_drains() {
    let cluster = TestCluster::start(4).await;
    let namespace = cluster.find_namespace(0);
    cluster.create_client(0, &namespace).write_value(1).await.unwrap();
    cluster.get_node(2).drain().await;
    cluster.get_node(3).drain().await;
    // The control connections of a node that has closed its port stay open.
    cluster.environment.listeners.lock().entry(format_address(2)).and_modify(|(router, _)| {
        let service = axum::routing::any_service(router.clone());
        *router = axum::Router::new().route(coldtier_cluster::CONTROL_PATH, service);
    });
    let send_purge = async |node_index| {
        let request = Request::post(format!("/v2/namespaces/{namespace}/purge"));
        let client = cluster.create_client(node_index, &namespace);
        client.send_request(request.body(Bytes::new()).unwrap()).await.0
    };
    let leave = async {
        tokio::time::sleep(Duration::from_secs(45)).await;
        cluster.get_node(2).leave().await;
    };
    let statuses = tokio::join!(send_purge(1), send_purge(3), leave);
    assert_eq!(statuses, (StatusCode::OK, StatusCode::SERVICE_UNAVAILABLE, ()));
}

#[tokio::test(start_paused = true)]
async fn long_copy_starts_again_as_soon_as_its_destination_moves() {
    let cluster = TestCluster::start(3).await;
    let rows = Vec::from_iter((0..4).map(|id| json!({"id": id, "blob": "A".repeat(6_000_000)})));
    let write = json!({"schema": {"blob": "bytes"}, "upsert_rows": rows});
    cluster.create_client(0, "source").send_write(write).await.unwrap();

    cluster.set_storage_fault(0..3, Some(StorageFault::DelayCopy(Duration::from_secs(20))));
    let client = cluster.create_client(0, &cluster.find_namespace(1));
    let copy = client.send_write(json!({"copy_from_namespace": "source"}));
    let drain = async {
        cluster.run_for(Duration::from_secs(11)).await;
        cluster.get_node(1).drain().await;
    };
    let (result, ()) = tokio::join!(tokio::time::timeout(Duration::from_secs(38), copy), drain);
    result.unwrap().unwrap();
    assert_eq!(client.list_ids().await, Vec::from_iter(0..4));
}

async fn send_post(
    client: &Client,
    namespace: &str,
    route: &str,
) -> (StatusCode, serde_json::Value) {
    let request = Request::post(format!("/v2/namespaces/{namespace}/{route}"));
    client.send_request(request.body(Bytes::new()).unwrap()).await
}

#[tokio::test(start_paused = true)]
async fn node_erases_the_rows_of_a_purge_that_it_missed_while_paused_or_down() {
    for is_killed in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let mut cluster = TestCluster::start_configured(3, move |config| {
            let directory = path.join(&config.cluster.address);
            config.cache.disk = Some(DiskCacheConfig { directory, capacity: 1 << 20 });
            config.engine.tail_bytes = 1;
        })
        .await;
        let data_path = directory.path().join(format_address(2)).join("blocks.data");
        let has_blocks = || std::fs::read(&data_path).unwrap().iter().any(|&byte| byte != 0);
        let namespace = cluster.find_namespace(2);
        let client = cluster.create_client(0, &namespace);
        client.write_value(1).await.unwrap();
        match is_killed {
            true => cluster.kill_node(2),
            false => cluster.set_state(2, ProcessState::Paused),
        }
        cluster.wait_for_members(vec![0, 1]).await;
        client.delete_namespace().await.unwrap();
        assert_eq!(send_post(&client, &namespace, "purge").await.0, StatusCode::OK);
        assert!(has_blocks());
        match is_killed {
            true => cluster.start_nodes(2..3),
            false => cluster.set_state(2, ProcessState::Running),
        }
        cluster.run_for(Duration::from_secs(2)).await;
        assert!(!has_blocks());
    }
}

#[tokio::test(start_paused = true)]
async fn purge_asks_the_owner_of_a_branch_for_its_pins() {
    for is_pinned in [false, true] {
        let cluster = TestCluster::start_configured(2, |config| {
            (config.engine.tail_bytes, config.engine.restore_point_retention) = (1, Duration::ZERO);
        })
        .await;
        let names = [0, 1].map(|index| cluster.find_namespace(index));
        let [source, branch] = [0, 1].map(|index| cluster.create_client(0, &names[index]));
        source.write_value(1).await.unwrap();
        branch.send_write(json!({"branch_from_namespace": names[0]})).await.unwrap();
        if is_pinned {
            assert_eq!(send_post(&branch, &names[1], "pin_snapshot").await.0, StatusCode::OK);
        }
        branch.write_value(2).await.unwrap();
        source.delete_namespace().await.unwrap();
        let (_, outcome) = send_post(&source, &names[0], "purge").await;
        assert_eq!(outcome["retaining_branches"], json!(names[1..][..usize::from(is_pinned)]));
    }
}

#[tokio::test(start_paused = true)]
async fn branch_of_a_busy_source_needs_no_record_outside_the_heads() {
    let mut cluster = TestCluster::start_configured(2, |config| config.engine.tail_bytes = 1).await;
    let names = [0, 1].map(|index| cluster.find_namespace(index));
    let [source, branch] = [0, 1].map(|index| cluster.create_client(0, &names[index]));
    source.write_value(1).await.unwrap();
    // The source's head changes between each read and swap of the branch's owner.
    cluster.set_storage_fault(1..2, Some(StorageFault::DelayData(Duration::from_millis(300))));
    let write_deadline = tokio::time::Instant::now() + Duration::from_secs(90);
    let send_writes = async |id: u64| {
        while tokio::time::Instant::now() < write_deadline {
            source.send_write(json!({"deletes": [id]})).await.unwrap();
        }
    };
    let creation = branch.send_write(json!({"branch_from_namespace": names[0]}));
    join(join_all((100..103).map(&send_writes)), creation).await.1.unwrap();

    assert!(cluster.list_data_keys().iter().all(|key| !key.contains("branch")));
    source.delete_namespace().await.unwrap();
    assert_eq!(send_post(&source, &names[0], "purge").await.0, StatusCode::OK);
    cluster.restart_all_nodes().await;
    assert_eq!(cluster.create_client(1, &names[1]).read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn branches_on_many_nodes_all_retain_the_segment_of_their_source() {
    let cluster = TestCluster::start_configured(8, |config| config.engine.tail_bytes = 1).await;
    let source = cluster.create_client(0, "source");
    source.write_value(1).await.unwrap();
    let branches = Vec::from_iter(
        (0..200).map(|index| cluster.create_client(index % 8, &format!("fork-{index}"))),
    );
    let creations =
        branches.iter().map(|branch| branch.send_write(json!({"branch_from_namespace": "source"})));
    assert_eq!(join_all(creations).await.into_iter().find_map(Result::err), None);
    source.delete_namespace().await.unwrap();
    let (_, outcome) = send_post(&source, "source", "purge").await;
    assert_eq!(outcome["retaining_branches"].as_array().unwrap().len(), branches.len());
}

#[tokio::test(start_paused = true)]
async fn branch_waits_for_the_failover_of_its_source() {
    for state in [ProcessState::Paused, ProcessState::Killed] {
        let cluster = TestCluster::start_configured(3, |config| config.engine.tail_bytes = 1).await;
        let names = [0, 1].map(|index| cluster.find_namespace(index));
        let [source, branch] = [0, 1].map(|index| cluster.create_client(1, &names[index]));
        source.write_value(1).await.unwrap();
        cluster.set_state(0, state);
        branch.send_write(json!({"branch_from_namespace": names[0]})).await.unwrap();
        source.write_value(2).await.unwrap();
        tokio::time::sleep(Duration::from_secs(200)).await;
        assert!(
            cluster
                .list_data_keys()
                .iter()
                .filter(|key| key.contains(&format!("/{}/", names[0])))
                .count()
                > 2
        );
        assert_eq!(branch.read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn branch_of_an_absent_source_on_another_node_is_refused_at_once() {
    let cluster = TestCluster::start(2).await;
    let names = [0, 1].map(|index| cluster.find_namespace(index));
    let started_at = tokio::time::Instant::now();
    let branch = cluster.create_client(1, &names[1]);
    let result = branch.send_write(json!({"branch_from_namespace": names[0]})).await;
    assert_eq!(result.unwrap_err(), "not_found");
    assert!(started_at.elapsed() < Duration::from_secs(2), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_the_drain_of_its_forwarder() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(2, &namespace);
    client.write_value(1).await.unwrap();
    cluster.get_node(2).drain().await;
    let close_port = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        cluster.environment.listeners.lock().entry(format_address(2)).and_modify(|(router, _)| {
            let service = axum::routing::any_service(router.clone());
            *router = axum::Router::new().route(coldtier_cluster::CONTROL_PATH, service);
        });
    };
    let purge =
        tokio::time::timeout(Duration::from_secs(5), send_post(&client, &namespace, "purge"));
    assert_eq!(tokio::join!(purge, close_port).0.unwrap().0, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn backlog_of_deletions_and_recreations_is_refused_before_its_deadline() {
    let cluster = TestCluster::start(1).await;
    let client = &cluster.create_client(0, "recreated");
    let send_write = async |index: u64| {
        tokio::time::sleep(Duration::from_millis(14 * index)).await;
        match index % 2 {
            0 => client.write_value(index).await,
            _ => client.delete_namespace().await.map(drop),
        }
    };
    let results = join_all((0..400).map(send_write)).await;
    assert!(results[..50].iter().all(Result::is_ok), "{results:?}");
    let mut codes = results.iter().filter_map(|result| result.as_ref().err());
    assert!(codes.all(|code| ["overloaded", "not_found"].contains(&&**code)), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn backlog_of_deletions_and_branches_is_refused_before_its_deadline() {
    let cluster = TestCluster::start(1).await;
    cluster.create_client(0, "source").write_value(1).await.unwrap();
    let client = &cluster.create_client(0, "recreated");
    let send_write = async |index: u64| {
        tokio::time::sleep(Duration::from_millis(14 * index)).await;
        match index % 2 {
            0 => client.send_write(json!({"branch_from_namespace": "source"})).await.map(drop),
            _ => client.delete_namespace().await.map(drop),
        }
    };
    let results = join_all((0..140).map(send_write)).await;
    assert!(results[..10].iter().all(Result::is_ok), "{results:?}");
    let mut codes = results.iter().filter_map(|result| result.as_ref().err());
    assert!(
        !codes.any(|code| ["unavailable", "unknown_outcome"].contains(&&**code)),
        "{results:?}"
    );
}

/// Returns a cluster that copies an object in 6 s and has a grace period of 2 s, and a namespace of each
/// of its two nodes. The first has row 1 with the value 1.
async fn start_cluster_with_slow_copies() -> (TestCluster, [String; 2]) {
    let cluster = TestCluster::start_configured(2, |config| {
        config.engine.tail_bytes = 1;
        config.engine.garbage_grace_period = Duration::from_secs(2);
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await;
    let names = [0, 1].map(|index| cluster.find_namespace(index));
    cluster.create_client(0, &names[0]).write_value(1).await.unwrap();
    cluster.set_storage_fault(0..2, Some(StorageFault::DelayCopy(Duration::from_secs(6))));
    (cluster, names)
}

fn list_segment_keys(cluster: &TestCluster, namespace: &str) -> Vec<String> {
    let mut keys = cluster.list_data_keys();
    keys.retain(|key| key.contains(&format!("/{namespace}/")) && *key != get_head_key(namespace));
    keys
}

#[tokio::test(start_paused = true)]
async fn owner_of_a_rewritten_source_retains_a_segment_until_its_copy_ends() {
    let (cluster, names) = start_cluster_with_slow_copies().await;
    let [source, copy] = [0, 1].map(|index| cluster.create_client(0, &names[index]));
    let [copied_key] = &list_segment_keys(&cluster, &names[0])[..] else { panic!() };
    let rewrite_source = async {
        for value in 2..15 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            source.write_value(value).await.unwrap();
        }
    };
    join(copy.send_write(json!({"copy_from_namespace": names[0]})), rewrite_source)
        .await
        .0
        .unwrap();
    assert_eq!(copy.read_value().await, Ok(1));
    assert!(!cluster.list_data_keys().contains(copied_key));
}

#[tokio::test(start_paused = true)]
async fn purge_deletes_a_segment_that_a_copy_retains() {
    let (cluster, names) = start_cluster_with_slow_copies().await;
    let [source, copy] = [0, 1].map(|index| cluster.create_client(0, &names[index]));
    let [copied_key] = &list_segment_keys(&cluster, &names[0])[..] else { panic!() };
    let purge_source = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        cluster.set_storage_fault(0..2, None);
        source.write_value(2).await.unwrap();
        tokio::time::sleep(Duration::from_millis(3500)).await;
        assert!(cluster.list_data_keys().contains(copied_key));
        assert_eq!(send_post(&source, &names[0], "purge").await.1["retained_object_count"], 0);
        assert!(!cluster.list_data_keys().contains(copied_key));
    };
    join(copy.send_write(json!({"copy_from_namespace": names[0]})), purge_source).await.0.unwrap();
    assert_eq!(copy.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_waits_for_a_queued_copy_and_for_a_slow_branch() {
    for field in ["copy_from_namespace", "branch_from_namespace"] {
        let cluster = TestCluster::start_configured(1, |config| config.engine.tail_bytes = 1).await;
        cluster.create_client(0, "source").write_value(1).await.unwrap();
        let fault = match field {
            "copy_from_namespace" => StorageFault::DelayCopy(Duration::from_millis(800)),
            _ => StorageFault::DelayUploadsUntil(
                tokio::time::Instant::now() + Duration::from_secs(4),
            ),
        };
        let clients = Vec::from_iter(
            (0..100).map(|index| cluster.create_client(0, &format!("clone-{index}"))),
        );
        cluster.set_storage_fault(0..1, Some(fault));
        let clones =
            join_all(clients.iter().map(|client| client.send_write(json!({field: "source"}))));
        let writes = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            if field == "branch_from_namespace" {
                cluster.set_storage_fault(0..1, None);
            }
            join_all(
                clients.iter().map(|client| client.send_write(json!({"upsert_rows": [{"id": 2}]}))),
            )
            .await
        };
        let (clones, writes) = join(clones, writes).await;
        assert_eq!(clones.into_iter().chain(writes).find_map(Result::err), None, "{field}");
    }
}

#[tokio::test(start_paused = true)]
async fn deploy_does_not_fail_a_write_with_a_slow_swap() {
    let cluster = TestCluster::start(2).await;
    let clients =
        Vec::from_iter((0..20).map(|index| cluster.create_client(0, &format!("slow-{index}"))));
    let send_writes = || {
        join_all(clients.iter().zip(0..).map(async |(client, index)| {
            tokio::time::sleep(Duration::from_millis(100 * index)).await;
            client.write_value(1).await
        }))
    };
    for fault in [None, Some(StorageFault::DelayData(Duration::from_millis(2500)))] {
        cluster.set_storage_fault(1..2, fault);
        assert!(send_writes().await.iter().all(Result::is_ok));
    }
    let (results, _) = join(send_writes(), cluster.get_node(1).drain()).await;
    results.into_iter().for_each(|result| result.expect("the deploy failed the write"));
}

#[tokio::test(start_paused = true)]
async fn swap_that_outlasts_its_term_is_acknowledged_once_the_next_owner_has_it() {
    for can_successor_commit in [true, false] {
        let cluster = TestCluster::start(2).await;
        let client = cluster.create_client(0, &cluster.find_namespace(1));
        client.write_value(1).await.unwrap();
        let fault = StorageFault::DelayHeadResponse(Duration::from_millis(2800));
        cluster.set_storage_fault(1..2, Some(fault));
        let drain = async {
            let moved = cluster.get_cluster(0).wait_for_newer_map(cluster.read_map().get_epoch());
            let refuse_writes = async {
                moved.await;
                let fault = (!can_successor_commit).then_some(StorageFault::RefuseWrites);
                cluster.set_storage_fault(0..1, fault);
            };
            join(cluster.get_node(1).drain(), refuse_writes).await
        };
        let (result, _) = join(client.write_value(2), drain).await;
        let expected = if can_successor_commit { Ok(()) } else { Err("unknown_outcome".into()) };
        assert_eq!(result, expected);
        if can_successor_commit {
            assert_eq!(client.read_value_at_level("eventual").await, Ok(2));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deploy_does_not_fail_a_purge_with_a_slow_swap() {
    let cluster = TestCluster::start(2).await;
    let name = cluster.find_namespace(1);
    let client = cluster.create_client(0, &name);
    client.write_value(1).await.unwrap();
    let fault = StorageFault::DelayHeadResponse(Duration::from_millis(2800));
    cluster.set_storage_fault(1..2, Some(fault));
    let request = Request::post(format!("/v2/namespaces/{name}/purge")).body(Bytes::new());
    // The purge reads the head before it swaps.
    let drain = async {
        tokio::time::sleep(Duration::from_millis(2900)).await;
        cluster.get_node(1).drain().await;
    };
    let ((status, body), ()) = join(client.send_request(request.unwrap()), drain).await;
    assert_eq!(status, StatusCode::OK, "{body}");
}
