//! Fills the caches around the demotion and the promotion of a slow node, and gives the cluster the
//! delays that it cannot measure itself. See `journal/slow-nodes.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;

use super::Handover;

/// Before a demotion is certain, each next owner loads only this many namespaces, for this long. It
/// loads the others when the slots have moved.
const EARLY_NAMESPACE_COUNT: usize = 16;
const DEMOTION_PRELOAD_TIMEOUT: Duration = Duration::from_secs(1);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

impl Handover {
    pub(super) async fn follow_demotions(self: Arc<Self>) {
        loop {
            let mut lists = self.group_namespaces(self.cluster.predict_demotion().await);
            lists.iter_mut().for_each(|(_, namespaces)| namespaces.truncate(EARLY_NAMESPACE_COUNT));
            self.send_preloads(lists, DEMOTION_PRELOAD_TIMEOUT.min(self.timeout)).await;
            while let Some(transfers) = self.cluster.predict_promotion().await {
                let namespaces = self.collect_namespaces(transfers).await;
                self.preload_namespaces(namespaces, self.runtime.now() + self.timeout).await;
                self.cluster.promote_node();
            }
        }
    }

    pub(super) async fn measure_disk_reads(self: Arc<Self>) {
        let mut totals = self.block_cache.get_metrics();
        while self.block_cache.has_disk() {
            self.runtime.sleep(SAMPLE_INTERVAL).await;
            let old_totals = std::mem::replace(&mut totals, self.block_cache.get_metrics());
            let micros = totals.disk_read_micros - old_totals.disk_read_micros;
            if let Some(mean) =
                micros.checked_div(totals.disk_read_count - old_totals.disk_read_count)
            {
                self.cluster.record_disk_reads(Duration::from_micros(mean), totals.disk_read_bytes);
            }
        }
    }

    /// Reports for how long the request threads wait for a core. In virtual time they use none, so
    /// the operating system's counters do not apply.
    pub(super) async fn measure_core_wait(self: Arc<Self>) {
        thread_local! {
            /// The task moves between the request threads, each of which has its own counter.
            static LATEST_SAMPLE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
        }
        while !self.runtime.get_process_cpu_time().is_zero()
            && let Some(wait) = read_run_queue_time()
        {
            let now = self.runtime.now();
            if let Some((sampled_at, old_wait)) = LATEST_SAMPLE.replace(Some((now, wait))) {
                let share = wait.saturating_sub(old_wait).div_duration_f32(now - sampled_at);
                self.cluster.record_core_wait(share);
            }
            self.runtime.sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Returns the time for which the calling thread has been runnable without running.
fn read_run_queue_time() -> Option<Duration> {
    let counters = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    Some(Duration::from_nanos(counters.split(' ').nth(1)?.parse().ok()?))
}
