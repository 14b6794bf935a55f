//! A node that misses a version of the map inherits no head across the term that it has not seen.

use std::time::Duration;

use tokio::time::sleep;

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::TestCluster;

/// Drains two nodes in turn while the third cannot read the map. Returns the number of slots that it has
/// got after a term of which it has read no map.
async fn drain_two_nodes(observer_index: usize, fault_duration: Duration) -> usize {
    let cluster = TestCluster::start(3).await;
    let observer = cluster.get_cluster(observer_index);
    let drain_node = async |offset: usize, delay| {
        sleep(delay).await;
        cluster.get_node((observer_index + offset) % 3).drain().await;
    };
    let observe = async {
        let (mut old_map, mut skipped_count) = (observer.get_map(), 0);
        cluster.set_storage_fault(observer_index..observer_index + 1, Some(StorageFault::Refuse));
        for elapsed_ms in 0..5000 {
            if Duration::from_millis(elapsed_ms) == fault_duration {
                cluster.set_storage_fault(0..3, None);
            }
            sleep(Duration::from_millis(1)).await;
            let map = observer.get_map();
            for slot in (0..cluster.slot_count).filter(|_| map.get_epoch() > old_map.get_epoch()) {
                let (old_epoch, state) = (old_map.get_slot(slot).epoch, map.get_slot(slot));
                let is_owned = state.owner == Some(observer.get_incarnation());
                skipped_count += usize::from(is_owned && state.previous_epoch > old_epoch);
                if let Some(predecessor) = observer.find_predecessor(slot) {
                    assert_eq!(predecessor.epoch, state.previous_epoch, "slot {slot}");
                }
            }
            old_map = map;
        }
        skipped_count
    };
    tokio::join!(observe, drain_node(1, Duration::ZERO), drain_node(2, fault_duration / 3)).0
}

#[tokio::test(start_paused = true)]
async fn successor_inherits_only_from_the_term_that_directly_precedes_its_own() {
    let mut skipped_count = 0;
    for observer_index in 0..3 {
        for fault_ms in [900, 1500] {
            skipped_count += drain_two_nodes(observer_index, Duration::from_millis(fault_ms)).await;
        }
    }
    assert!(skipped_count > 0, "no node has missed a term");
}
