//! The platform of a real node.

use std::cell::RefCell;
use std::io;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::build_gate::BuildGate;
use crate::function_pool::FunctionPool;
use crate::instant::Instant;
use crate::platform::{
    BlockingClass, CpuClock, Platform, READ_FUNCTIONS_PER_CORE, TaskClass,
    WRITE_FUNCTIONS_PER_CORE, requeue_task,
};
use crate::queue::RESERVE_DIVISOR;
use crate::thread_priority::lower_thread_priority;

/// `CLOCK_MONOTONIC` stops during suspension on Linux, which would extend a lease.
#[cfg(target_os = "linux")]
const LEASE_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const LEASE_CLOCK: ClockId = ClockId::Monotonic;

/// With these nice values, a thread gets a third and a tenth of a core that queries saturate. Bulk
/// writes missed their deadlines at the second one.
const BULK_NICE_VALUE: i32 = 3;
const BACKGROUND_NICE_VALUE: i32 = 10;

/// Each thread of a build holds a few MiB of working memory.
const BUILD_THREAD_COUNT_MAX: usize = 12;

/// A flush has too few rows for more threads, and few run at once.
const FLUSH_THREAD_COUNT_MAX: usize = 4;

/// One thread sends about 1 GB a second.
const UPLOAD_THREAD_COUNT_MAX: usize = 2;

/// Queries of a heavy tenant yield to those of the others, but not to compaction.
const THROTTLED_NICE_VALUE: i32 = 5;

/// The time that the log gets to write the cause of an exit.
const EXIT_DELAY: Duration = Duration::from_millis(200);

/// The operating system's clocks and threads.
pub struct SystemPlatform {
    normal_executor: Handle,
    control_executor: OwnedExecutor,
    bulk_executor: OwnedExecutor,
    foreground_pool: FunctionPool,
    bulk_pool: ThreadPool,
    flush_pool: ThreadPool,
    throttled_read_pool: FunctionPool,
    throttled_write_pool: FunctionPool,
    scan_pool: ThreadPool,
    background_pool: ThreadPool,
    long_running_pool: ThreadPool,
    build_gate: Mutex<BuildGate>,
}

/// A Tokio runtime that may be dropped inside another one.
struct OwnedExecutor {
    handle: Handle,
    /// Dropping the sender stops the runtime.
    _shutdown: oneshot::Sender<()>,
}

impl OwnedExecutor {
    fn start(thread_name: &str, builder: &mut Builder) -> io::Result<Self> {
        let runtime = builder.thread_name(thread_name).enable_all().build()?;
        let (handle, (shutdown, shutdown_signal)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::Builder::new().name(thread_name.into());
        thread.spawn(move || runtime.block_on(shutdown_signal))?;
        Ok(Self { handle, _shutdown: shutdown })
    }
}

impl SystemPlatform {
    /// Starts the control thread and pools of up to `thread_count` threads. Normal tasks run on the
    /// current Tokio runtime.
    pub fn start(thread_count: usize) -> io::Result<Self> {
        Self::start_with_build_threads(thread_count, thread_count)
    }

    /// Like [`Self::start`], with at most `build_thread_count` threads in each pool of low priority
    /// that builds segments.
    pub fn start_with_build_threads(
        thread_count: usize,
        build_thread_count: usize,
    ) -> io::Result<Self> {
        let mut bulk_builder = Builder::new_multi_thread();
        bulk_builder
            .worker_threads(thread_count.min(UPLOAD_THREAD_COUNT_MAX))
            .max_blocking_threads(BUILD_THREAD_COUNT_MAX)
            .on_thread_start(|| lower_thread_priority(BULK_NICE_VALUE));
        let configure_pool = |name: &'static str| {
            ThreadPoolBuilder::new().num_threads(thread_count).thread_name(move |_| name.into())
        };
        let create_low_priority_pool = |name, nice_value| {
            let pool =
                configure_pool(name).num_threads(build_thread_count.min(BUILD_THREAD_COUNT_MAX));
            let pool = pool.start_handler(move |_| lower_thread_priority(nice_value));
            pool.build().map_err(io::Error::other)
        };
        // Each function that its queue admits, from the capacity or the reserve, gets a thread at once.
        let count_permits = |functions_per_core: usize| {
            let capacity = thread_count * functions_per_core;
            capacity + capacity.div_ceil(RESERVE_DIVISOR as usize)
        };
        let (read_count, write_count) =
            (count_permits(READ_FUNCTIONS_PER_CORE), count_permits(WRITE_FUNCTIONS_PER_CORE));
        let throttle_thread = || lower_thread_priority(THROTTLED_NICE_VALUE);
        Ok(Self {
            normal_executor: Handle::current(),
            build_gate: Mutex::default(),
            control_executor: OwnedExecutor::start("control", &mut Builder::new_current_thread())?,
            bulk_executor: OwnedExecutor::start("bulk-io", &mut bulk_builder)?,
            // Reads and writes may each take half of `thread_count`, rounded up.
            foreground_pool: FunctionPool::start(
                "foreground",
                thread_count.next_multiple_of(2),
                || {},
            )?,
            background_pool: create_low_priority_pool("background", BACKGROUND_NICE_VALUE)?,
            bulk_pool: create_low_priority_pool("bulk", BULK_NICE_VALUE)?,
            flush_pool: configure_pool("flush")
                .num_threads(thread_count.min(FLUSH_THREAD_COUNT_MAX))
                .start_handler(|_| lower_thread_priority(BULK_NICE_VALUE))
                .build()
                .map_err(io::Error::other)?,
            long_running_pool: create_low_priority_pool("long-running", BACKGROUND_NICE_VALUE)?,
            // It serves the queues of ordinary and of slow tenants.
            throttled_read_pool: FunctionPool::start("throttled", 2 * read_count, throttle_thread)?,
            throttled_write_pool: FunctionPool::start(
                "throttled-write",
                write_count,
                throttle_thread,
            )?,
            scan_pool: configure_pool("scan")
                .num_threads(write_count)
                .start_handler(move |_| throttle_thread())
                .build()
                .map_err(io::Error::other)?,
        })
    }
}

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Platform for SystemPlatform {
    fn now(&self) -> Instant {
        Instant::from_origin(read_clock(LEASE_CLOCK))
    }

    fn get_unix_time(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        tokio::time::sleep(duration).boxed()
    }

    fn get_thread_cpu_time(&self) -> Duration {
        read_clock(ClockId::ThreadCPUTime)
    }

    #[cfg(target_os = "linux")]
    fn start_thread_cpu_clock(&self) -> Option<CpuClock> {
        let mut clock_id = 0;
        // SAFETY: the calling thread is alive, and `clock_id` outlives the call.
        if unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock_id) } != 0 {
            return None;
        }
        let start_time = self.get_thread_cpu_time();
        Some(Box::new(move || {
            let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
            // SAFETY: `time` outlives the call, which leaves it unchanged if the thread has ended.
            unsafe { libc::clock_gettime(clock_id, &raw mut time) };
            Duration::new(time.tv_sec as u64, time.tv_nsec as u32).saturating_sub(start_time)
        }))
    }

    fn get_process_cpu_time(&self) -> Duration {
        read_clock(ClockId::ProcessCPUTime)
    }

    /// Tokio polls the sockets before it resumes a task that has yielded, but resumes it before the
    /// tasks of those sockets.
    fn yield_to_ready_tasks(&self) -> BoxFuture<'static, ()> {
        tokio::task::yield_now().then(|()| requeue_task()).boxed()
    }

    /// The tasks that have yielded on a thread resume together. The lowest position then proceeds.
    fn wait_for_exclusive_turn(&self, position: u64) -> BoxFuture<'static, ()> {
        thread_local! {
            /// The lowest position of this round. Its task holds the other reference meanwhile.
            static FIRST_TASK: RefCell<(u64, Weak<()>)> = const { RefCell::new((0, Weak::new())) };
        }
        Box::pin(async move {
            loop {
                tokio::task::yield_now().await;
                let (thread_id, round) = (std::thread::current().id(), Arc::new(()));
                FIRST_TASK.with_borrow_mut(|first| {
                    if first.1.strong_count() == 0 || position < first.0 {
                        *first = (position, Arc::downgrade(&round));
                    }
                });
                requeue_task().await;
                // Only an idle thread steals a task.
                if std::thread::current().id() != thread_id
                    || FIRST_TASK.with_borrow(|first| first.0 == position)
                {
                    return;
                }
            }
        })
    }

    fn record_read_backlog(&self) {
        self.build_gate.lock().record_backlog(self.now());
    }

    fn wait_for_read_backlog(&self) {
        loop {
            let remaining_time = self.build_gate.lock().get_remaining_time(self.now());
            if remaining_time.is_zero() {
                return;
            }
            std::thread::sleep(remaining_time);
        }
    }

    fn generate_random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        match class {
            TaskClass::Normal => self.normal_executor.spawn(task),
            TaskClass::Control => self.control_executor.handle.spawn(task),
            TaskClass::Bulk => self.bulk_executor.handle.spawn(task),
        };
    }

    fn exit_after_panic(&self) -> ! {
        tracing::error!("exiting, because an essential task has panicked");
        std::thread::sleep(EXIT_DELAY);
        std::process::exit(1)
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        match class {
            BlockingClass::Foreground => self.foreground_pool.spawn(function),
            BlockingClass::Bulk => self.bulk_pool.spawn_fifo(function),
            BlockingClass::Flush => self.flush_pool.spawn_fifo(function),
            BlockingClass::LongRunning => self.long_running_pool.spawn_fifo(function),
            BlockingClass::WriteScan => self.scan_pool.spawn_fifo(function),
            BlockingClass::ThrottledRead => self.throttled_read_pool.spawn(function),
            BlockingClass::ThrottledWrite => self.throttled_write_pool.spawn(function),
            BlockingClass::Background => self.background_pool.spawn_fifo(function),
            BlockingClass::Disk => drop(self.normal_executor.spawn_blocking(function)),
            BlockingClass::BulkDisk => drop(self.bulk_executor.handle.spawn_blocking(function)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use crate::{Runtime, SystemPlatform, TaskClass};

    const CHILD_VARIABLE: &str = "COLDTIER_TEST_PANICKING_CHILD";

    /// Runs itself as a child process. Without the exit, that fails with the status 101.
    #[tokio::test]
    async fn panic_of_an_essential_task_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
            let task = runtime.exit_on_panic(async { panic!("injected panic") });
            return runtime.spawn_scoped(TaskClass::Control, task).await;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("panic_of_an_essential_task_ends_the_process").env(CHILD_VARIABLE, "1");
        assert_eq!(child.output().unwrap().status.code(), Some(1));
    }
}
