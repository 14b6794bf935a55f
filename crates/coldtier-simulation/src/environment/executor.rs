//! Runs the tasks of all processes on one thread, in virtual time and in a seeded random order.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use coldtier_runtime::TaskClass;
use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use rustc_hash::FxHasher;
use tokio::sync::oneshot;

use crate::random::Random;

/// The virtual time that one poll takes.
const POLL_DURATION: Duration = Duration::from_micros(1);

/// The virtual time since the start of a run. No node can read it.
pub(crate) type Time = Duration;

/// The scheduler and the global clock. Clones share all state.
#[derive(Clone)]
pub(crate) struct Executor(Arc<Scheduler>);

struct Scheduler {
    random: Random,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    now: Time,
    ready_tasks: Vec<Arc<Task>>,
    timers: BTreeMap<(Time, u64), Waker>,
    last_id: u64,
    poll_count: u64,
    digest: FxHasher,
}

struct Task {
    id: u64,
    class: TaskClass,
    process: Arc<Process>,
    scheduler: Weak<Scheduler>,
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    is_queued: AtomicBool,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::Relaxed)
            && let Some(scheduler) = self.scheduler.upgrade()
        {
            scheduler.queues.lock().ready_tasks.push(self);
        }
    }
}

/// The tasks that stop when a process is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PauseScope {
    AllTasks,
    /// The control thread goes on, as when the other threads are starved.
    NormalTasks,
}

/// A set of tasks that pause and die together.
pub(crate) struct Process {
    name: String,
    state: Mutex<ProcessState>,
}

#[derive(Default)]
struct ProcessState {
    tasks: BTreeMap<u64, Arc<Task>>,
    /// The pause's scope, and the number of polls before it begins.
    pause: Option<(PauseScope, u32)>,
    parked_tasks: Vec<Arc<Task>>,
    is_killed: bool,
}

impl Process {
    pub(crate) fn new(name: String) -> Arc<Self> {
        Arc::new(Self { name, state: Mutex::default() })
    }

    /// Pauses after `poll_count` more polls, and so at an arbitrary await point.
    pub(crate) fn pause_tasks(&self, scope: PauseScope, poll_count: u32) {
        self.state.lock().pause = Some((scope, poll_count));
    }

    pub(crate) fn resume_tasks(&self) {
        let mut state = self.state.lock();
        state.pause = None;
        for task in state.parked_tasks.drain(..) {
            task.is_queued.store(false, Ordering::Relaxed);
            task.wake();
        }
    }

    /// Drops every task. The caller must not be one of them.
    pub(crate) fn kill_tasks(&self) {
        let killed = ProcessState { is_killed: true, ..ProcessState::default() };
        let state = std::mem::replace(&mut *self.state.lock(), killed);
        state.tasks.into_values().for_each(|task| drop(task.future.lock().take()));
    }

    /// Returns whether `task` is held back until the process resumes.
    fn park_if_paused(&self, task: &Arc<Task>) -> bool {
        let mut state = self.state.lock();
        match &mut state.pause {
            Some((PauseScope::NormalTasks, _)) if task.class == TaskClass::Control => false,
            Some((_, 0)) => {
                state.parked_tasks.push(task.clone());
                true
            }
            Some((_, poll_count)) => {
                *poll_count -= 1;
                false
            }
            None => false,
        }
    }
}

impl Executor {
    pub(crate) fn new(random: Random) -> Self {
        Self(Arc::new(Scheduler { random, queues: Mutex::default() }))
    }

    pub(crate) fn get_time(&self) -> Time {
        self.0.queues.lock().now
    }

    /// Returns the number of polls, and a hash of their order and times.
    pub(crate) fn get_progress(&self) -> (u64, u64) {
        let queues = self.0.queues.lock();
        (queues.poll_count, queues.digest.finish())
    }

    /// Completes after `duration`, and never in its first poll unless that much time has passed.
    pub(crate) fn sleep_for(&self, duration: Duration) -> Sleep {
        let mut queues = self.0.queues.lock();
        queues.last_id += 1;
        Sleep { executor: self.clone(), key: (queues.now.saturating_add(duration), queues.last_id) }
    }

    /// Returns `None` if `future` takes longer than `timeout`.
    pub(crate) async fn run_with_timeout<F: Future>(
        &self,
        timeout: Duration,
        future: F,
    ) -> Option<F::Output> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = self.sleep_for(timeout) => None,
        }
    }

    /// Adds a task to `process`. A killed process drops it.
    pub(crate) fn spawn_task(
        &self,
        process: &Arc<Process>,
        class: TaskClass,
        future: BoxFuture<'static, ()>,
    ) {
        if process.state.lock().is_killed {
            return;
        }
        let mut queues = self.0.queues.lock();
        queues.last_id += 1;
        let task = Arc::new(Task {
            id: queues.last_id,
            class,
            process: process.clone(),
            scheduler: Arc::downgrade(&self.0),
            future: Mutex::new(Some(future)),
            is_queued: AtomicBool::new(true),
        });
        queues.ready_tasks.push(task.clone());
        drop(queues);
        process.state.lock().tasks.insert(task.id, task);
    }

    /// Runs all tasks until `future`, a new task of `process`, completes. Returns `None` if
    /// `should_stop` holds first, or if no task can run.
    pub(crate) fn run_to_completion<T: Send + 'static>(
        &self,
        process: &Arc<Process>,
        future: impl Future<Output = T> + Send + 'static,
        should_stop: impl Fn() -> bool,
    ) -> Option<T> {
        let (sender, mut receiver) = oneshot::channel();
        let task = async move { drop(sender.send(pin!(future).await)) };
        self.spawn_task(process, TaskClass::Normal, task.boxed());
        while !should_stop() {
            self.poll_task(self.take_ready_task()?);
            if let Ok(output) = receiver.try_recv() {
                return Some(output);
            }
        }
        None
    }

    /// Fires the timers that are due, and advances the clock while no task is ready.
    fn take_ready_task(&self) -> Option<Arc<Task>> {
        loop {
            let mut queues = self.0.queues.lock();
            let due_at = queues.timers.first_key_value().map(|(&(due_at, _), _)| due_at);
            if !queues.ready_tasks.is_empty() && due_at.is_none_or(|due_at| due_at > queues.now) {
                let index = self.0.random.sample_range(0..queues.ready_tasks.len());
                return Some(queues.ready_tasks.swap_remove(index));
            }
            let ((due_at, _), waker) = queues.timers.pop_first()?;
            queues.now = queues.now.max(due_at);
            drop(queues);
            waker.wake();
        }
    }

    fn poll_task(&self, task: Arc<Task>) {
        if task.process.park_if_paused(&task) {
            return;
        }
        task.is_queued.store(false, Ordering::Relaxed);
        let Some(mut future) = task.future.lock().take() else { return };
        let now = {
            let mut queues = self.0.queues.lock();
            queues.now += POLL_DURATION;
            queues.poll_count += 1;
            let fingerprint = queues.now.as_nanos() as u64 ^ task.id.rotate_right(24);
            queues.digest.write_u64(fingerprint);
            queues.now
        };
        let process = &task.process.name;
        let _span =
            tracing::error_span!("poll", at = format_args!("{now:.6?} {process}")).entered();
        match future.poll_unpin(&mut Context::from_waker(&Waker::from(task.clone()))) {
            Poll::Pending => *task.future.lock() = Some(future),
            Poll::Ready(()) => drop(task.process.state.lock().tasks.remove(&task.id)),
        }
    }
}

/// The future of [`Executor::sleep_for`].
pub(crate) struct Sleep {
    executor: Executor,
    key: (Time, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut queues = self.executor.0.queues.lock();
        if queues.now >= self.key.0 {
            return Poll::Ready(());
        }
        let replaced_waker = queues.timers.insert(self.key, context.waker().clone());
        // Dropping a waker can drop a future that has a timer of its own.
        drop((queues, replaced_waker));
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        let waker = self.executor.0.queues.lock().timers.remove(&self.key);
        drop(waker);
    }
}
