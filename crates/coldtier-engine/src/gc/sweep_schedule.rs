//! Sweeps every slot once per `sweep_interval`.
//!
//! The wall clock divides a pass into steps and selects the slots of each. So all nodes agree on
//! the schedule. A slot may have had no owner at its turn, so a process also makes up for the last
//! turn of each slot that it owns and has not swept then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::catch_panic;
use coldtier_storage::keys;
use futures::stream::{self, StreamExt};
use twox_hash::XxHash3_64;

use super::Collector;

const STEPS_PER_PASS: i64 = 64;

/// A node looks this often in each step for slots that it has received.
const CHECKS_PER_STEP: u32 = 4;

/// The least time between two checks of all earlier turns.
const CATCH_UP_INTERVAL_MIN: Duration = Duration::from_millis(250);

/// The slot whose sweep includes the records of purges.
const PURGE_RECORD_SLOT: u16 = keys::MARKER_SHARD_COUNT;

/// Twice the time in which a single node lists the slots of a step in sequence. A shorter step
/// sweeps several slots at once.
const SEQUENTIAL_STEP_DURATION: Duration = Duration::from_secs(45);
const CONCURRENCY_MAX: usize = 64;

/// Starts the tasks that sweep the owned slots: one for each bucket, so that an outage of one delays
/// no other. They end after `collector` is dropped.
pub(crate) fn start_sweep(collector: &Arc<Collector>) {
    (0..collector.storage.count_buckets()).for_each(|index| start_bucket_sweep(collector, index));
}

fn start_bucket_sweep(collector: &Arc<Collector>, bucket_index: usize) {
    let step_duration = collector.config.sweep_interval / STEPS_PER_PASS as u32;
    let concurrency = SEQUENTIAL_STEP_DURATION.div_duration_f64(step_duration).ceil() as usize;
    let (runtime, weak_collector) = (collector.runtime.clone(), Arc::downgrade(collector));
    collector.runtime.spawn(collector.runtime.exit_on_panic(async move {
        let (mut last_step, mut swept_steps) = (i64::MAX, BTreeMap::new());
        // It doubles with each check, so the most recently missed turns come first.
        let (mut catch_up_step_count, mut catch_up_at) = (1, runtime.now());
        loop {
            runtime.sleep(step_duration / CHECKS_PER_STEP).await;
            let Some(collector) = weak_collector.upgrade() else { return };
            let now_ms = runtime.get_unix_time_ms();
            let current = now_ms / step_duration.as_millis().max(1) as i64;
            let mut first = last_step.clamp(current + 1 - STEPS_PER_PASS, current - 1);
            catch_up_step_count = STEPS_PER_PASS.min(2 * catch_up_step_count);
            if runtime.now() >= catch_up_at {
                first = first.min(current + 1 - catch_up_step_count);
                catch_up_at = runtime.now() + CATCH_UP_INTERVAL_MIN;
            }
            let turns = (first..=current).flat_map(|step| list_slots(step).map(move |s| (step, s)));
            let mut due = Vec::from_iter(turns.filter(|&(step, slot)| {
                swept_steps.get(&slot) != Some(&step)
                    && collector.ownership.get_activation_time(slot).is_some()
                    && collector.storage.select_bucket(&keys::get_slot_prefix(slot)) == bucket_index
            }));
            // In a fixed order, periodic restarts would always cut off the same late turns.
            due.sort_by_cached_key(|&(step, slot)| {
                (step < current - 1)
                    .then(|| XxHash3_64::oneshot_with_seed(now_ms as u64, &slot.to_le_bytes()))
            });
            let collector = &collector;
            let sweep = |(step, slot)| async move {
                let is_done = catch_panic(collector.sweep_owned_slot(slot)).await.unwrap_or(true);
                is_done.then_some((slot, step))
            };
            let sweeps = stream::iter(due).map(sweep);
            let results = sweeps.buffer_unordered(concurrency.clamp(1, CONCURRENCY_MAX));
            swept_steps.extend(results.collect::<Vec<_>>().await.into_iter().flatten());
            last_step = current;
        }
    }));
}

fn list_slots(step: i64) -> impl Iterator<Item = u16> {
    let first_slot = step.rem_euclid(STEPS_PER_PASS) as u16;
    (first_slot..keys::SLOT_COUNT as u16).step_by(STEPS_PER_PASS as usize)
}

impl Collector {
    /// Sweeps `slot` and the marker shard with its number. Returns false if that is still due.
    async fn sweep_owned_slot(self: &Arc<Self>, slot: u16) -> bool {
        if self.ownership.get_activation_time(slot).is_none() {
            return false;
        }
        let mut is_complete = match self.sweep_slot(slot).await {
            Ok(is_complete) => is_complete,
            Err(error) => {
                tracing::warn!(slot, %error, "cannot list the slot for the sweep");
                return false;
            }
        };
        if slot < keys::MARKER_SHARD_COUNT {
            is_complete &= self.sweep_marker_shard(slot).await.unwrap_or_else(|error| {
                tracing::warn!(shard = slot, %error, "cannot sweep the listing markers");
                false
            });
        }
        self.compactor.record_sweep(slot, is_complete);
        if slot == PURGE_RECORD_SLOT
            && let Err(error) = self.delete_expired_purge_records().await
        {
            tracing::warn!(%error, "cannot sweep the records of purges");
        }
        true
    }
}
