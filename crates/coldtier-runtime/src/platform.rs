//! The interface to clocks, randomness and threads.

use std::task::Poll;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};

use crate::instant::Instant;

/// This many heavy tenants can each occupy all cores before one waits for another's threads. Slow
/// tenants have as many threads again.
pub(crate) const READ_FUNCTIONS_PER_CORE: usize = 3;
/// The same for the foreground functions of writes, and for their scans.
pub(crate) const WRITE_FUNCTIONS_PER_CORE: usize = 2;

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
    /// The scans of writes, whose time grows with the stored rows. It yields to queries.
    WriteScan,
    /// The foreground functions of reads whose tenant is heavy, or that exceed their half of the
    /// foreground threads. It yields to the other queries.
    ThrottledRead,
    /// The same for writes. A pool cannot preempt a function, so they share no thread with reads.
    ThrottledWrite,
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

impl BlockingClass {
    /// Returns whether the functions of this class wait while reads have a backlog.
    pub(crate) fn is_suspendable(self) -> bool {
        matches!(self, Self::Bulk | Self::Flush | Self::Background | Self::LongRunning)
    }
}

/// See [`Platform::start_thread_cpu_clock`].
pub type CpuClock = Box<dyn Fn() -> Duration + Send>;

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
    /// Returns a clock with which any thread reads the CPU time that the calling one uses from now on.
    fn start_thread_cpu_clock(&self) -> Option<CpuClock> {
        None
    }
    /// Reads the CPU time of the process.
    fn get_process_cpu_time(&self) -> Duration {
        Duration::ZERO
    }
    /// Completes after the other tasks that are ready have run.
    fn yield_to_ready_tasks(&self) -> BoxFuture<'static, ()> {
        requeue_task().boxed()
    }
    /// Like [`Self::yield_to_ready_tasks`], but a thread polls its sockets again between any two
    /// tasks that resume from this call, which they do by ascending `position`.
    fn wait_for_exclusive_turn(&self, _position: u64) -> BoxFuture<'static, ()> {
        self.yield_to_ready_tasks()
    }
    /// Records that a read has waited long for a core during a failover.
    fn record_read_backlog(&self) {}
    /// Blocks the calling thread during a short backlog of reads.
    fn wait_for_read_backlog(&self) {}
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
pub(crate) async fn requeue_task() {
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
