//! A delay that all nodes share is no failure of any. All durations are virtual.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};
use crate::cluster::traffic::Traffic;

const NODE_COUNT: usize = 12;
const SECOND: Duration = Duration::from_secs(1);

fn delay_all_links(cluster: &TestCluster, delay: Duration) {
    let addresses = || (0..NODE_COUNT).map(format_address);
    let links = addresses().flat_map(|source| addresses().map(move |to| (source.clone(), to)));
    cluster.environment.link_delays.lock().extend(links.map(|link| (link, delay)));
}

/// Runs `future` while the processes of `indexes` take turns, in rounds of `round_duration`.
async fn run_on_shared_core<T>(
    cluster: &TestCluster,
    indexes: std::ops::Range<usize>,
    round_duration: Duration,
    future: impl Future<Output = T>,
) -> T {
    let take_turns = async {
        indexes.clone().for_each(|index| cluster.set_state(index, ProcessState::Paused));
        loop {
            for index in indexes.clone() {
                cluster.set_state(index, ProcessState::Running);
                sleep(round_duration / indexes.len() as u32).await;
                cluster.set_state(index, ProcessState::Paused);
            }
        }
    };
    let output = tokio::select! {
        biased;
        output = future => output,
        never = take_turns => never,
    };
    indexes.for_each(|index| cluster.set_state(index, ProcessState::Running));
    output
}

/// Returns the membership messages of 10 s, which follow 3 s of adaptation.
async fn count_control_messages(cluster: &TestCluster) -> u64 {
    sleep(3 * SECOND).await;
    cluster.environment.control_traffic.lock().message_counts.clear();
    sleep(10 * SECOND).await;
    let traffic = cluster.environment.control_traffic.lock();
    traffic.message_counts.values().flat_map(|counts| counts.values()).sum()
}

#[tokio::test(start_paused = true)]
async fn nodes_that_lack_cpu_time_send_fewer_membership_messages() {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let (normal_count, epoch) =
        (count_control_messages(&cluster).await, cluster.read_map().get_epoch());
    let count = count_control_messages(&cluster);
    let count = run_on_shared_core(&cluster, 0..NODE_COUNT, SECOND * 2 / 5, count).await;
    assert!(count < normal_count * 2 / 3, "{count} messages, and normally {normal_count}");
    cluster.run_for(5 * SECOND).await;
    assert_eq!(cluster.read_map().get_epoch(), epoch);
}

#[tokio::test(start_paused = true)]
async fn queue_on_all_links_adds_no_membership_message_and_moves_no_query() {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let traffic = Traffic::start(&cluster, 24, 0.0).await;
    let normal_count = count_control_messages(&cluster).await;
    delay_all_links(&cluster, Duration::from_millis(300));
    sleep(15 * SECOND).await;
    let count = count_control_messages(&cluster).await;
    assert!(count <= normal_count * 21 / 20, "{count} messages, and normally {normal_count}");
    let samples = traffic.run(&cluster, 5 * SECOND, false).await;
    assert!(samples.iter().all(|sample| sample.result.is_ok()));
    let counts = (0..NODE_COUNT).map(|index| cluster.get_counter(index, "read_fallbacks"));
    assert_eq!(join_all(counts).await, [0; NODE_COUNT]);
}

#[tokio::test(start_paused = true)]
async fn killed_node_is_evicted_during_a_shared_delay() {
    for lacks_cpu_time in [false, true] {
        let mut cluster = TestCluster::start(NODE_COUNT).await;
        delay_all_links(&cluster, Duration::from_millis(300));
        sleep(3 * SECOND).await;
        cluster.kill_node(NODE_COUNT - 1);
        let wait = sleep(15 * SECOND);
        match lacks_cpu_time {
            true => run_on_shared_core(&cluster, 0..NODE_COUNT - 1, SECOND / 4, wait).await,
            false => wait.await,
        }
        assert_eq!(cluster.list_members(), Vec::from_iter(0..NODE_COUNT - 1));
    }
}

#[tokio::test(start_paused = true)]
async fn slow_nodes_give_up_their_slots_one_after_another() {
    let cluster = TestCluster::start(NODE_COUNT).await;
    cluster.set_storage_fault(3..6, Some(StorageFault::Delay(Duration::from_millis(700))));
    for expected_count in 1..=3 {
        sleep(25 * SECOND).await;
        let map = cluster.read_map();
        assert_eq!(
            map.get_members().iter().filter(|member| member.is_slow).count(),
            expected_count
        );
        sleep(5 * SECOND).await;
    }
}
