//! The outage of one of two buckets fails only its own namespaces.

use std::time::Duration;

use coldtier_cluster::LEASE_DURATION;
use coldtier_storage::keys::compute_slot;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::TestCluster;

const NODE_COUNT: usize = 4;

async fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::new(0);
    *cluster.environment.has_other_bucket.lock() = true;
    cluster.start_nodes(0..NODE_COUNT);
    cluster.wait_until_converged().await;
    cluster
}

/// Returns a namespace of node `index` in the map's bucket, which is 0, or in the other one.
fn find_namespace(cluster: &TestCluster, index: usize, bucket_index: u16) -> String {
    let (map, owner) = (cluster.read_map(), Some(cluster.get_cluster(index).get_incarnation()));
    let mut names = (0..).map(|number| format!("repository-{number}"));
    let is_match = |slot| map.get_slot(slot).owner == owner && slot % 2 == bucket_index;
    names.find(|name| is_match(compute_slot(name))).unwrap()
}

#[tokio::test(start_paused = true)]
async fn outage_of_the_maps_bucket_spares_the_namespaces_of_the_other() {
    for fault in [StorageFault::HangMapBucket, StorageFault::RefuseMapBucket] {
        let cluster = start_cluster().await;
        let [failed, spared] =
            [0, 1].map(|bucket| cluster.create_client(0, &find_namespace(&cluster, 1, bucket)));
        for client in [&failed, &spared] {
            client.write_value(0).await.unwrap();
        }
        let map = cluster.read_map();
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        assert!(failed.write_value(1).await.is_err());
        for value in 1..100 {
            spared.write_value(value).await.unwrap();
            let started_at = Instant::now();
            assert_eq!(spared.read_value().await, Ok(value));
            assert!(started_at.elapsed() < Duration::from_millis(25), "{fault:?}: value {value}");
            assert!((0..NODE_COUNT).all(|index| cluster.get_cluster(index).is_ready()));
            sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(failed.read_value().await.is_ok(), fault == StorageFault::RefuseMapBucket);
        cluster.set_storage_fault(0..NODE_COUNT, None);
        cluster.run_for(5 * LEASE_DURATION).await;
        assert_eq!(cluster.read_map().get_members(), map.get_members());
        failed.write_value(2).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_has_missed_the_last_edit_gets_it_from_the_mirror() {
    let mut cluster = start_cluster().await;
    let client = cluster.create_client(0, &find_namespace(&cluster, 0, 1));
    cluster.set_storage_fault(0..1, Some(StorageFault::HangMapBucket));
    cluster.get_node(3).get_cluster().drain().await;
    cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::HangMapBucket));
    cluster.kill_node(3);
    cluster.run_for(3 * LEASE_DURATION).await;
    assert_eq!(cluster.get_cluster(0).get_map().get_epoch(), cluster.read_map().get_epoch());
    client.write_value(1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn failover_during_the_outage_of_the_other_bucket_activates_only_the_maps() {
    let mut cluster = start_cluster().await;
    let names = [0, 1].map(|bucket| find_namespace(&cluster, 3, bucket));
    let [spared, failed] = names.each_ref().map(|name| cluster.create_client(0, name));
    cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::HangOtherBucket));
    cluster.kill_node(3);
    spared.write_value(1).await.unwrap();
    cluster.start_nodes(3..4);
    cluster.set_storage_fault(3..4, Some(StorageFault::HangOtherBucket));
    cluster.wait_until(|| (0..NODE_COUNT).all(|index| cluster.get_cluster(index).is_ready())).await;
    let get_activation =
        |index| cluster.get_cluster(index).get_activation_time(compute_slot(&names[1]));
    assert!((0..NODE_COUNT).all(|index| get_activation(index).is_none()));
    cluster.set_storage_fault(0..NODE_COUNT, None);
    failed.write_value(1).await.unwrap();
}
