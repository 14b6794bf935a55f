//! Feeds the comparison of this node's delays with those of its peers.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Runtime;
use coldtier_storage::Storage;

use super::peer_table::PeerTable;
use crate::slowness::UsageTotals;
use crate::timing::{HEARTBEAT_INTERVAL, REQUEST_TICK_INTERVAL};
use crate::view::{View, ViewState};

pub(crate) struct DelayMonitor {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) view: Arc<View>,
    pub(crate) peer_table: Arc<PeerTable>,
}

impl DelayMonitor {
    /// Runs on the request threads, and so is late whenever they are. The intervals vary by multiples
    /// of the golden ratio, so that the timer follows no periodic pause.
    pub(crate) async fn run_request_timer(self: Arc<Self>) {
        let mut phase = 0.0_f64;
        loop {
            phase = (phase + std::f64::consts::GOLDEN_RATIO).fract();
            let interval = REQUEST_TICK_INTERVAL.mul_f64(0.5 + phase);
            {
                let (mut state, now) = (self.view.write_state(), self.runtime.now());
                let busy_time = self.get_busy_time(&state);
                state.pauses.record_request_tick(now);
                state.delays.restart_timer(now + interval, busy_time, now);
            }
            let due_at = self.runtime.now() + interval;
            self.runtime.sleep(interval).await;
            let now = self.runtime.now();
            self.peer_table.record_request_delay(now - due_at, now);
        }
    }

    /// Runs on the control thread, so a node whose request threads have stopped demotes itself too.
    pub(crate) async fn compare_delays(self: Arc<Self>) {
        loop {
            self.runtime.sleep(HEARTBEAT_INTERVAL).await;
            let metrics = self.storage.get_metrics();
            let (mut state, now) = (self.view.write_state(), self.runtime.now());
            let totals = UsageTotals {
                busy_time: self.get_busy_time(&state),
                store_bytes: metrics.get.byte_count + metrics.put.byte_count,
                throttle_count: metrics.get.throttle_count,
            };
            let map = state.map.clone();
            let is_comparable = |peer| map.find_member(peer).is_some_and(|member| !member.is_slow);
            let cause = state.delays.find_slow_resource(totals, is_comparable, now);
            if state.demotion.record_comparison(cause, now) {
                state.demote_if_slow(now);
            }
            drop(state);
            if cause.is_some() {
                self.view.notify_change();
            }
        }
    }

    fn get_busy_time(&self, state: &ViewState) -> Duration {
        self.runtime.get_process_cpu_time() * 1000 / state.identity.profile.millicores.max(1)
    }
}
