//! A hot namespace is served by several nodes, exactly. All durations are virtual.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::ProcessState;
use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 4;

/// Returns a cluster whose node 0 owns a namespace, and a client of it for each node.
async fn start_cluster() -> (TestCluster, Vec<Client>) {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let namespace = cluster.find_namespace(0);
    let clients: Vec<_> =
        (0..NODE_COUNT).map(|index| cluster.create_client(index, &namespace)).collect();
    clients[0].write_value(0).await.unwrap();
    (cluster, clients)
}

/// In virtual time a read costs 50 us, so this keeps about 1.1 cores busy.
async fn make_hot(clients: &[Client]) {
    for _ in 0..40 {
        let reads = clients.iter().cycle().take(1600).map(Client::read_value);
        assert!(join_all(reads).await.iter().all(Result::is_ok));
        sleep(Duration::from_millis(70)).await;
    }
}

/// Returns how many nodes other than the owner answer a read without forwarding it.
async fn count_replicas(cluster: &TestCluster, clients: &[Client]) -> usize {
    let mut count = 0;
    for (index, client) in clients.iter().enumerate().skip(1) {
        let earlier_count = cluster.get_counter(index, "forwarded_requests").await;
        client.read_value().await.unwrap();
        count +=
            usize::from(cluster.get_counter(index, "forwarded_requests").await == earlier_count);
    }
    count
}

#[tokio::test(start_paused = true)]
async fn replicas_appear_under_load_and_disappear_after_it() {
    let (cluster, clients) = start_cluster().await;
    assert_eq!(count_replicas(&cluster, &clients).await, 0);
    make_hot(&clients).await;
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
    cluster.run_for(Duration::from_secs(20)).await;
    cluster.run_for(Duration::from_secs(20)).await;
    assert_eq!(count_replicas(&cluster, &clients).await, 0);
}

#[tokio::test(start_paused = true)]
async fn replicas_see_every_acknowledged_write_without_storage() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    for value in 1..10 {
        clients[0].write_value(value).await.unwrap();
        cluster.take_requested_keys();
        for client in &clients {
            assert_eq!(client.read_value().await, Ok(value));
        }
        assert_eq!(cluster.take_requested_keys(), [""; 0]);
    }
    assert!(cluster.get_counter(1, "replica_reads").await > 9);
}

#[tokio::test(start_paused = true)]
async fn replica_that_loses_its_owner_reads_storage() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    cluster.partition_nodes(0..1, 1..2);
    clients[2].write_value(1).await.unwrap();
    assert_eq!(clients[1].read_value().await, Ok(1));

    cluster.set_state(0, ProcessState::Paused);
    let started_at = Instant::now();
    assert_eq!(clients[2].read_value().await, Ok(1));
    assert!(started_at.elapsed() < Duration::from_secs(1), "{:?}", started_at.elapsed());
}
