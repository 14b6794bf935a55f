//! Injected clock, randomness and task execution.
//!
//! Node code reaches time, randomness and threads only through a [`Runtime`], so the same code runs
//! in production ([`SystemPlatform`]) and in a deterministic simulation (any other [`Platform`]).

mod admission;
mod connect;
mod connection_budget;
mod instant;
mod moving_rate;
mod panics;
mod system;
mod virtual_time;

use std::future::Future;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, RemoteHandle};
use tokio::sync::oneshot;

pub use admission::{
    Admission, ClientRead, FairQueue, Holder, LoadConfig, Overloaded, Permit, RequestKind, Ticket,
};
pub use connect::hedge_connect;
pub use connection_budget::{ConnectionBudget, ConnectionPermit, get_descriptor_limit};
pub use instant::Instant;
pub use moving_rate::MovingRate;
pub use panics::{Panicked, catch_panic};
pub use system::SystemPlatform;
pub use virtual_time::VirtualPlatform;

/// Selects the executor of an asynchronous task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskClass {
    /// Request handling and maintenance.
    Normal,
    /// Lease renewal and heartbeats, on a thread that request load cannot starve.
    Control,
    /// Large uploads, on threads that yield to queries. Such a task must not start a
    /// [`BlockingClass::Disk`] function, whose new thread would inherit the priority.
    Bulk,
}

/// Selects the thread pool of a blocking function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockingClass {
    /// Computation that a request waits for.
    Foreground,
    /// Long computation that a request waits for, such as a bulk write. It yields to queries.
    Bulk,
    /// The flush of a tail, which file saves soon wait for. It yields to queries, but does not queue
    /// behind bulk writes or merges.
    Flush,
    /// The foreground functions of heavy tenants and the scans of writes, at low priority and on
    /// more threads than there are cores.
    Throttled,
    /// Computation at low operating-system priority, such as compaction.
    Background,
    /// Background computation that takes minutes. A pool cannot preempt a function, so these have
    /// threads of their own.
    LongRunning,
    /// Blocking file I/O.
    Disk,
    /// File I/O and other short steps of bulk writes and compaction. They yield to queries, but do
    /// not queue behind builds.
    BulkDisk,
}

/// The source of every nondeterministic effect except storage and peer transport.
pub trait Platform: Send + Sync + 'static {
    /// Reads a monotonic clock that counts suspension.
    fn now(&self) -> Instant;
    /// Reads the wall clock. No correctness rule may depend on it.
    fn get_unix_time(&self) -> Duration;
    /// Completes after `duration` on the monotonic clock.
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    /// Reads the CPU time of the calling thread. In virtual time, computation takes none.
    fn get_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    /// Reads the CPU time of the process.
    fn get_process_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    /// Completes after the other tasks that are ready have run.
    fn yield_to_ready_tasks(&self) -> BoxFuture<'static, ()> {
        requeue_task().boxed()
    }
    /// Returns uniformly distributed bits.
    fn generate_random(&self) -> u64;
    /// Runs `task` to completion.
    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>);
    /// Runs `function` where it may block.
    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>);
    /// Ends the process after an essential task has panicked. A test's platform panics instead.
    fn exit_after_panic(&self) -> ! {
        panic!("an essential task has panicked")
    }
}

/// Moves the current task to the end of its executor's queue.
async fn requeue_task() {
    let mut is_requeued = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// The error of [`Runtime::run_until`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeadlineExceeded;

/// A shared handle to a [`Platform`].
#[derive(Clone)]
pub struct Runtime(Arc<dyn Platform>);

impl Runtime {
    /// Wraps `platform`.
    pub fn new(platform: impl Platform) -> Self {
        Self(Arc::new(platform))
    }

    /// Reads a monotonic clock that counts suspension.
    pub fn now(&self) -> Instant {
        self.0.now()
    }

    /// Reads the CPU time of the process.
    pub fn get_process_cpu_time(&self) -> Duration {
        self.0.get_process_cpu_time()
    }

    /// Returns the wall-clock time in milliseconds since the Unix epoch.
    pub fn get_unix_time_ms(&self) -> i64 {
        self.0.get_unix_time().as_millis() as i64
    }

    /// Completes after `duration`.
    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    /// Completes at `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep(deadline - self.now())
    }

    /// Completes after the other tasks that are ready have run.
    pub fn yield_to_ready_tasks(&self) -> BoxFuture<'static, ()> {
        self.0.yield_to_ready_tasks()
    }

    /// Runs `future` and drops it at `deadline`. A future that is ready at once starts no timer.
    pub async fn run_until<F: Future>(
        &self,
        deadline: Instant,
        future: F,
    ) -> Result<F::Output, DeadlineExceeded> {
        tokio::select! {
            biased;
            output = future => Ok(output),
            () = async { self.sleep_until(deadline).await } => Err(DeadlineExceeded),
        }
    }

    /// Returns 64 random bits.
    pub fn generate_u64(&self) -> u64 {
        self.0.generate_random()
    }

    /// Returns 128 random bits, for identifiers that must never repeat.
    pub fn generate_u128(&self) -> u128 {
        u128::from(self.generate_u64()) << 64 | u128::from(self.generate_u64())
    }

    /// Returns a uniformly distributed duration between 0.5 and 1.5 times `mean`.
    pub fn add_jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + self.generate_u64() as f64 / u64::MAX as f64)
    }

    /// Runs `task` in the background until it completes.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.spawn(TaskClass::Normal, task.boxed());
    }

    /// Runs `task` in the background until it completes or the returned handle is dropped.
    pub fn spawn_scoped<T: Send + 'static>(
        &self,
        class: TaskClass,
        task: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (task, handle) = task.remote_handle();
        self.0.spawn(class, task.boxed());
        handle
    }

    /// Runs `function` on the pool of `class`. A panic resumes in the caller. Inside
    /// [`Ticket::run_handler`], a foreground or throttled function waits for its tenant's turn.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        class: BlockingClass,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match (Ticket::get_current(), class) {
            (Some(ticket), BlockingClass::Foreground) => ticket.run_function(function).await,
            (Some(ticket), BlockingClass::Throttled) => ticket.run_write_scan(function).await,
            (Some(ticket), BlockingClass::Bulk) => {
                self.run_on_pool(class, move || ticket.measure_function(function)).await
            }
            _ => self.run_on_pool(class, function).await,
        }
    }

    async fn run_on_pool<T: Send + 'static>(
        &self,
        class: BlockingClass,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let run = move || drop(sender.send(catch_unwind(AssertUnwindSafe(function))));
        self.0.spawn_blocking(class, Box::new(run));
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The pool discards functions only while the process shuts down.
            Err(_) => std::future::pending().await,
        }
    }
}
