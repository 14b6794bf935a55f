//! Limits the whole scans of hard queries to half of a worker's cores. See `journal/ten-million-rows.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_runtime::{FairQueue, Holder, Overloaded, Permit, Runtime, TaskGroup};
use parking_lot::Mutex;

const RESOURCE_NAME: &str = "a long task";

/// Beyond this many tasks of a tenant for each core, its new queries are refused.
const TASKS_PER_CORE_MAX: usize = 8;

pub(super) struct LongTasks {
    runtime: Runtime,
    queue: Arc<FairQueue>,
    /// The waiting and running tasks of each tenant that has any.
    task_counts: Mutex<BTreeMap<u64, usize>>,
    task_count_max: usize,
}

impl LongTasks {
    pub(super) fn new(runtime: &Runtime, core_count: usize) -> Self {
        let permit_count = core_count.div_ceil(2) as u64;
        Self {
            runtime: runtime.clone(),
            queue: FairQueue::new(RESOURCE_NAME, permit_count, permit_count),
            task_counts: Mutex::default(),
            task_count_max: TASKS_PER_CORE_MAX * core_count.max(4),
        }
    }

    /// Returns the guard with which a task of `group` may run. Tenants take turns.
    pub(super) async fn wait_for_turn(
        &self,
        group: &TaskGroup,
        holder: Holder,
    ) -> Result<(Permit, impl Send + use<'_>), Overloaded> {
        let is_admitted = group.has_admission(RESOURCE_NAME);
        let task_count =
            *self.task_counts.lock().entry(holder.tenant).and_modify(|n| *n += 1).or_insert(1);
        let registration = scopeguard::guard(holder.tenant, |tenant| {
            let mut task_counts = self.task_counts.lock();
            if let Some(count @ 2..) = task_counts.remove(&tenant) {
                task_counts.insert(tenant, count - 1);
            }
        });
        if task_count > self.task_count_max && !is_admitted {
            return Err(Overloaded::WORKER);
        }
        group.admit_to_resource(RESOURCE_NAME);
        Ok((self.queue.acquire_permit(&self.runtime, holder, 1).await, registration))
    }
}

#[cfg(test)]
mod tests {
    use coldtier_runtime::{Admission, LoadConfig, MemoryBudgets, VirtualPlatform};
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn half_of_the_cores_run_and_a_full_backlog_refuses_only_its_tenant() {
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let admission = Admission::new(runtime.clone(), LoadConfig::new(4), MemoryBudgets::new(0));
        let (tasks, now) = (&LongTasks::new(&runtime, 4), runtime.now());
        let start_in_group = |group: Arc<TaskGroup>, tenant: u64| {
            Box::pin(async move { tasks.wait_for_turn(&group, tenant.into()).await })
        };
        let create_group = || admission.join_task_group(runtime.generate_u64(), 0, now);
        let start_task = |tenant| start_in_group(create_group(), tenant);
        let mut running = Vec::from_iter((0..2).map(|_| start_task(1).now_or_never().unwrap()));
        let mut waiting = Vec::from_iter((2..32).map(|_| start_task(1)));
        assert!(waiting.iter_mut().all(|task| task.now_or_never().is_none()));
        assert!(start_task(1).now_or_never().unwrap().is_err());

        let mut other = start_task(2);
        assert!((&mut other).now_or_never().is_none());
        running.pop();
        assert!(other.now_or_never().unwrap().is_ok());
        let group = create_group();
        let mut siblings = Vec::from_iter((0..64).map(|_| start_in_group(group.clone(), 3)));
        assert!(siblings.iter_mut().all(|task| task.now_or_never().is_none()));
        drop((running, waiting, siblings));
        assert!(tasks.task_counts.lock().is_empty());
    }
}
