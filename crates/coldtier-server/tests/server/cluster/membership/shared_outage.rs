//! The leases of nodes that lose the store together expire up to one poll apart.

use std::time::Duration;

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::TestCluster;

#[tokio::test(start_paused = true)]
async fn earlier_suspect_is_not_evicted_when_most_nodes_lose_the_store() {
    let mut evicting_seeds = Vec::new();
    for seed in 0..24 {
        let mut cluster = TestCluster::new(seed);
        cluster.start_nodes(0..5);
        cluster.wait_until_converged().await;
        // The first two of the map coordinate, and keep the store.
        let mut indexes = Vec::from_iter(0..5);
        indexes.sort_by_key(|&index| cluster.get_cluster(index).get_incarnation());
        let set_fault = |index, fault| cluster.set_storage_fault(index..index + 1, Some(fault));
        let client = cluster.create_client(indexes[2], &cluster.find_namespace(indexes[2]));
        set_fault(indexes[2], StorageFault::RefuseWrites);
        client.write_value(1).await.unwrap_err();
        cluster.run_for(Duration::from_millis(1000 + 20 * seed)).await;
        indexes[2..].iter().for_each(|&index| set_fault(index, StorageFault::Refuse));
        cluster.run_for(Duration::from_secs(6)).await;
        evicting_seeds.extend((cluster.list_members().len() < 5).then_some(seed));
    }
    assert_eq!(evicting_seeds, [0; 0]);
}
