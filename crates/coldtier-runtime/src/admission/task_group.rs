//! The tasks that one query runs on one node. See `journal/task-groups.md`.
//!
//! - A group is admitted to each resource once. After one of its tasks has got a permit, the others
//!   count as started, so a query is never refused behind its own tasks.
//! - Its functions pass through a window of one for each core. The rest wait outside the shared
//!   queue, where they delay no other request.
//! - Each [`TaskLevel`] has its own memory budget, so no task waits for what its caller holds.
//! - A task is spawned through its group, which ties it to its caller.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, oneshot};

use super::{Admission, RequestKind, Ticket};
use crate::instant::Instant;
use crate::platform::TaskClass;
use crate::queue::Holder;

/// The groups of a node, by the id of their query.
pub(super) type TaskGroups = Mutex<BTreeMap<u64, Weak<TaskGroup>>>;

/// The position of a task below the coordinator of its query. A task waits only for lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskLevel {
    /// It acts for one of the query's namespaces.
    Session,
    /// It searches one unit.
    Unit,
}

/// The API key, the deadline and the admission that the tasks of one query share.
pub struct TaskGroup {
    admission: Arc<Admission>,
    id: u64,
    api_key: u64,
    deadline: Instant,
    function_window: Arc<Semaphore>,
    admitted_resources: Mutex<AdmittedResources>,
    admission_signal: Notify,
}

#[derive(Default)]
struct AdmittedResources {
    names: Vec<&'static str>,
    has_all_queues: bool,
}

impl Admission {
    /// Returns the group of the query with `id`. It exists while a caller or a ticket holds it.
    pub fn join_task_group(
        self: &Arc<Self>,
        id: u64,
        api_key: u64,
        deadline: Instant,
    ) -> Arc<TaskGroup> {
        let mut groups = self.task_groups.lock();
        let entry = groups.entry(id).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let group = Arc::new(TaskGroup {
                admission: self.clone(),
                id,
                api_key,
                deadline,
                function_window: Semaphore::new(self.config.core_count).into(),
                admitted_resources: Mutex::default(),
                admission_signal: Notify::new(),
            });
            *entry = Arc::downgrade(&group);
            group
        })
    }
}

impl TaskGroup {
    /// Returns the ticket of one task, which uses the shares of `tenant`.
    pub fn issue_ticket(self: &Arc<Self>, tenant: u64, level: TaskLevel) -> Arc<Ticket> {
        let holder = Holder { tenant, api_key: self.api_key };
        let ticket = self.admission.create_ticket(holder, RequestKind::Read, self.deadline);
        Arc::new(ticket.with_task_group(self.clone(), level))
    }

    /// Runs the result of `create_task` in another task, until the returned handle is dropped.
    pub fn spawn_task<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        create_task: impl FnOnce(Arc<Self>) -> F,
    ) -> RemoteHandle<F::Output> {
        self.admission.runtime.spawn_scoped(TaskClass::Normal, create_task(self.clone()))
    }

    /// Like [`Self::spawn_task`], but the task outlives the returned receiver by `cancellation_delay`.
    pub fn spawn_task_with_delayed_cancellation<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        cancellation_delay: Duration,
        create_task: impl FnOnce(Arc<Self>) -> F,
    ) -> oneshot::Receiver<F::Output> {
        let (task, runtime) = (create_task(self.clone()), self.admission.runtime.clone());
        let (mut sender, receiver) = oneshot::channel();
        self.admission.runtime.spawn(async move {
            let wait_for_cancellation = async {
                sender.closed().await;
                runtime.sleep(cancellation_delay).await;
            };
            let output = tokio::select! {
                biased;
                output = task => output,
                () = wait_for_cancellation => return,
            };
            drop(sender.send(output));
        });
        receiver
    }

    /// Returns the id of the query, which is the same on every node.
    pub fn get_id(&self) -> u64 {
        self.id
    }

    /// Returns the id of the client's API key.
    pub fn get_api_key(&self) -> u64 {
        self.api_key
    }

    /// Returns the deadline of the query.
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Lets no queue refuse a further task, since this node has answered an earlier one of the query.
    pub fn admit_to_all_queues(&self) {
        self.admitted_resources.lock().has_all_queues = true;
        self.admission_signal.notify_waiters();
    }

    /// Records that a task has been admitted to the resource with `resource_name`.
    pub fn admit_to_resource(&self, resource_name: &'static str) {
        let names = &mut self.admitted_resources.lock().names;
        if !names.contains(&resource_name) {
            names.push(resource_name);
            self.admission_signal.notify_waiters();
        }
    }

    /// Returns whether [`Self::admit_to_resource`] was called with `resource_name`.
    pub fn has_admission(&self, resource_name: &str) -> bool {
        self.admitted_resources.lock().names.contains(&resource_name)
    }

    pub(super) async fn wait_for_admission(&self, resource_name: &str) {
        loop {
            let signal = self.admission_signal.notified();
            let has_all_queues = self.admitted_resources.lock().has_all_queues;
            if has_all_queues || self.has_admission(resource_name) {
                return;
            }
            signal.await;
        }
    }

    pub(super) async fn enter_function_window(&self) -> OwnedSemaphorePermit {
        let permit = self.function_window.clone().acquire_owned().await;
        permit.expect("the semaphore is never closed")
    }
}

impl Drop for TaskGroup {
    fn drop(&mut self) {
        let mut groups = self.admission.task_groups.lock();
        // A new group may have replaced this one since its last reference was dropped.
        if groups.get(&self.id).is_some_and(|group| group.strong_count() == 0) {
            groups.remove(&self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::{LoadConfig, MemoryBudgets, Runtime, VirtualPlatform};

    const FUNCTION_TIME: Duration = Duration::from_millis(200);

    fn start_node() -> Arc<Admission> {
        let runtime = Runtime::new(VirtualPlatform::new(0));
        Admission::new(runtime, LoadConfig::new(1), MemoryBudgets::new(0))
    }

    /// Returns whether each of `task_count` tasks of one tenant has held a thread.
    async fn run_query(admission: &Arc<Admission>, id: u64, task_count: usize) -> bool {
        let deadline = admission.runtime.now() + Duration::from_secs(60);
        let group = admission.join_task_group(id, 0, deadline);
        let run_task = async |_| {
            let ticket = group.issue_ticket(0, TaskLevel::Unit);
            ticket.reserve_thread().await?;
            sleep(FUNCTION_TIME).await;
            Ok::<_, crate::Overloaded>(())
        };
        join_all((0..task_count).map(run_task)).await.iter().all(Result::is_ok)
    }

    #[tokio::test(start_paused = true)]
    async fn long_query_completes_and_lets_a_short_one_of_its_tenant_pass() {
        let admission = start_node();
        let run_short_query = async {
            sleep(FUNCTION_TIME * 5 / 2).await;
            let started_at = admission.runtime.now();
            (run_query(&admission, 2, 1).await, admission.runtime.now() - started_at)
        };
        let results = tokio::join!(run_query(&admission, 1, 50), run_short_query);
        assert_eq!(results, (true, (true, FUNCTION_TIME * 3 / 2)));
        assert!(admission.task_groups.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn overload_refuses_whole_queries() {
        let admission = start_node();
        let results = join_all((0..20).map(|id| run_query(&admission, id, 1))).await;
        assert_eq!(results.iter().filter(|&&is_answered| is_answered).count(), 4);
    }
}
