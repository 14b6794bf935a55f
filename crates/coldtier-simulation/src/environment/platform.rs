//! The clock, randomness and threads of one simulated process.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Instant, Platform, TaskClass};
use futures::future::{BoxFuture, FutureExt, poll_fn};
use parking_lot::Mutex;

use super::executor::{Executor, Process};
use crate::random::Random;

/// The wall-clock time at the start of a run, before skew.
const UNIX_TIME_ORIGIN: Duration = Duration::from_secs(1_800_000_000);

/// How one process perceives time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    /// The speed of the monotonic clock relative to global time.
    pub(crate) clock_rate: f64,
    pub(crate) wall_clock_skew: Duration,
    /// The longest time that a blocking function takes.
    pub(crate) blocking_ms_max: f64,
}

#[derive(Clone)]
pub(crate) struct SimulatedPlatform {
    executor: Executor,
    pub(crate) process: Arc<Process>,
    random: Random,
    timing: Timing,
    /// Starts as [`Timing::wall_clock_skew`].
    wall_clock_skew: Arc<Mutex<Duration>>,
    /// While `Some`, collects the results of [`Platform::generate_random`].
    random_log: Arc<Mutex<Option<Vec<u64>>>>,
}

impl SimulatedPlatform {
    pub(crate) fn new(name: String, executor: Executor, random: Random, timing: Timing) -> Self {
        let wall_clock_skew = Arc::new(Mutex::new(timing.wall_clock_skew));
        let (process, random_log) = (Process::new(name), Arc::default());
        Self { executor, process, random, timing, wall_clock_skew, random_log }
    }

    /// Steps the wall clock forward or backward, so that it leads global time by `skew`.
    pub(crate) fn step_wall_clock(&self, skew: Duration) {
        *self.wall_clock_skew.lock() = skew;
    }

    /// Runs `future` and passes each random number that it generates to `record`. This identifies
    /// the request that a commit id belongs to.
    pub(crate) async fn trace_random_numbers<F: Future>(
        &self,
        future: F,
        mut record: impl FnMut(u64),
    ) -> F::Output {
        let mut future = std::pin::pin!(future);
        poll_fn(|context| {
            *self.random_log.lock() = Some(Vec::new());
            let output = future.as_mut().poll(context);
            self.random_log.lock().take().into_iter().flatten().for_each(&mut record);
            output
        })
        .await
    }
}

impl Platform for SimulatedPlatform {
    fn now(&self) -> Instant {
        Instant::from_origin(self.executor.get_time().mul_f64(self.timing.clock_rate))
    }

    fn get_unix_time(&self) -> Duration {
        UNIX_TIME_ORIGIN + *self.wall_clock_skew.lock() + self.executor.get_time()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        // Rounding must never end a sleep before its deadline on the process's clock.
        let rounding_margin = Duration::from_nanos(10);
        self.executor.sleep_for(duration.div_f64(self.timing.clock_rate) + rounding_margin).boxed()
    }

    fn generate_random(&self) -> u64 {
        let number = self.random.generate_u64();
        self.random_log.lock().iter_mut().for_each(|log| log.push(number));
        number
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.executor.spawn_task(&self.process, class, task);
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        let is_background = matches!(class, BlockingClass::Background | BlockingClass::LongRunning);
        let factor = if is_background { 20.0 } else { 1.0 };
        let duration = self.random.sample_duration(0.01..=factor * self.timing.blocking_ms_max);
        self.spawn(
            TaskClass::Normal,
            self.executor.sleep_for(duration).map(|()| function()).boxed(),
        );
    }
}
