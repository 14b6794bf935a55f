//! The handle through which node code uses its [`Platform`].

use std::any::Any;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, RemoteHandle, TryFutureExt};
use pin_project_lite::pin_project;
use tokio::sync::oneshot;

use crate::attempt_budget::AttemptBudget;
use crate::instant::Instant;
use crate::panics::{Panicked, catch_panic};
use crate::platform::{BlockingClass, Platform, TaskClass};

/// The node's speculative attempts: a burst of this many, and then a tenth of its successes.
const BURST_ATTEMPT_COUNT: f64 = 256.0;
const ATTEMPTS_PER_SUCCESS: f64 = 0.1;

pub(crate) type BoxedOutput = Box<dyn Any + Send>;
pub(crate) type BoxedFunction = Box<dyn FnOnce() -> BoxedOutput + Send>;

/// Decides when and on which pool the blocking functions of a request run.
pub(crate) trait FunctionScheduler: Any + Send + Sync {
    fn schedule_function(
        self: Arc<Self>,
        class: BlockingClass,
        function: BoxedFunction,
    ) -> BoxFuture<'static, BoxedOutput>;
}

tokio::task_local! {
    /// The scheduler of the request that is being polled.
    pub(crate) static CURRENT_SCHEDULER: Arc<dyn FunctionScheduler>;
}

/// The error of [`Runtime::run_until`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeadlineExceeded;

pin_project! {
    struct RunUntil<'a, F> {
        runtime: &'a Runtime,
        deadline: Instant,
        #[pin]
        future: Option<F>,
        timer: Option<BoxFuture<'static, ()>>,
    }
}

impl<F: Future> Future for RunUntil<'_, F> {
    type Output = Result<F::Output, DeadlineExceeded>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        let future = this.future.as_mut().as_pin_mut().expect("no poll follows the result");
        let result = match future.poll(context) {
            Poll::Ready(output) => Ok(output),
            Poll::Pending => {
                let start_timer = || this.runtime.sleep_until(*this.deadline);
                ready!(this.timer.get_or_insert_with(start_timer).poll_unpin(context));
                Err(DeadlineExceeded)
            }
        };
        this.future.set(None);
        *this.timer = None;
        Poll::Ready(result)
    }
}

/// A shared handle to a [`Platform`].
#[derive(Clone)]
pub struct Runtime(pub(crate) Arc<SharedState<dyn Platform>>);

pub(crate) struct SharedState<P: ?Sized> {
    attempt_budget: AttemptBudget,
    platform: P,
}

impl Deref for SharedState<dyn Platform> {
    type Target = dyn Platform;

    fn deref(&self) -> &dyn Platform {
        &self.platform
    }
}

impl Runtime {
    /// Wraps `platform`.
    pub fn new(platform: impl Platform) -> Self {
        let attempt_budget = AttemptBudget::new(BURST_ATTEMPT_COUNT, ATTEMPTS_PER_SUCCESS);
        Self(Arc::new(SharedState { attempt_budget, platform }))
    }

    /// Returns the node's budget for repeated connects, fallbacks and checks of peers and buckets.
    pub fn get_attempt_budget(&self) -> &AttemptBudget {
        &self.0.attempt_budget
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
    ///
    /// An `async fn` would have room for `future` twice, as its argument and as its awaitee, so each
    /// nested timeout would double the memory that a request copies.
    pub fn run_until<F: Future>(
        &self,
        deadline: Instant,
        future: F,
    ) -> impl Future<Output = Result<F::Output, DeadlineExceeded>> {
        RunUntil { runtime: self, deadline, future: Some(future), timer: None }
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

    /// Wraps a `task` without which the node cannot work, so that its panic ends the process. Such
    /// a task reads a namespace only inside [`catch_panic`], or stored data could end every restart.
    pub fn exit_on_panic<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let platform = self.0.clone();
        catch_panic(task).unwrap_or_else(move |Panicked| platform.exit_after_panic()).boxed()
    }

    /// Runs `function` on the pool of `class`. A panic resumes in the caller. Inside the handler of
    /// a request, a foreground function or a scan waits for its tenant's turn.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        class: BlockingClass,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Ok(scheduler) = CURRENT_SCHEDULER.try_with(Arc::clone) else {
            return self.run_on_pool(class, function).await;
        };
        let output = scheduler.schedule_function(class, Box::new(|| Box::new(function()))).await;
        *output.downcast().expect("the scheduler returns the output of the function")
    }

    /// Blocks a function of `class` while it must yield its core to a backlog of reads. Each function
    /// starts with this call, and a long one should repeat it.
    pub fn yield_to_read_backlog(&self, class: BlockingClass) {
        if class.is_suspendable() {
            self.0.wait_for_read_backlog();
        }
    }

    pub(crate) async fn run_on_pool<T: Send + 'static>(
        &self,
        class: BlockingClass,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let ((sender, receiver), runtime) = (oneshot::channel(), self.clone());
        let run = move || {
            runtime.yield_to_read_backlog(class);
            drop(runtime);
            drop(sender.send(catch_unwind(AssertUnwindSafe(function))));
        };
        self.0.spawn_blocking(class, Box::new(run));
        match receiver.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The pool discards functions only while the process shuts down.
            Err(_) => std::future::pending().await,
        }
    }
}
