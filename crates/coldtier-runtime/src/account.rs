//! Measures the computation of one tenant, and makes a heavy tenant yield to all others.
//!
//! A heavy account has at most one runnable poll for each core, and each of them runs after the
//! tasks that are ready. Its long functions run on the [`BlockingClass::Throttled`] pool, where the
//! operating system preempts them. See `journal/fairness.md`.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::{BlockingClass, Instant, MovingRate, Runtime, TaskClass};

tokio::task_local! {
    /// The account of the future that is being polled.
    static CURRENT_ACCOUNT: Arc<CpuAccount>;
}

/// The recent computation of one tenant.
pub struct CpuAccount {
    core_count: usize,
    heavy_load: f64,
    usage: Mutex<Usage>,
    /// One for each core.
    poll_permits: Semaphore,
    /// One for each core, held while a function is queued or running on a pool.
    function_permits: Arc<Semaphore>,
    /// Admits one new future at a time to the queues for permits, so that started ones finish first.
    admission: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Usage {
    load: MovingRate<1>,
    /// The futures that wait for admission: since when, and a unique number.
    waiters: BTreeSet<(Instant, u64)>,
    waiter_count: u64,
    /// When `waiters` was last empty.
    queue_started_at: Instant,
}

impl CpuAccount {
    /// Creates an account that may occupy `core_count` threads at once, and yields to others while
    /// it keeps more than `heavy_load` cores busy.
    pub fn new(core_count: usize, heavy_load: f64) -> Self {
        Self {
            core_count,
            heavy_load,
            usage: Mutex::default(),
            poll_permits: Semaphore::new(core_count),
            function_permits: Arc::new(Semaphore::new(core_count)),
            admission: tokio::sync::Mutex::default(),
        }
    }

    pub(crate) fn get_current() -> Option<Arc<Self>> {
        CURRENT_ACCOUNT.try_with(Arc::clone).ok()
    }

    /// Returns the number of cores that the account has kept busy in about the last second.
    pub fn get_load(&self, now: Instant) -> f64 {
        self.lock_usage().load.get_rate(now)
    }

    /// Returns for how long the oldest future has been waiting for admission.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        self.lock_usage().waiters.first().map_or(Duration::ZERO, |&(since, _)| now - since)
    }

    /// Returns for how long some future has been waiting without interruption.
    pub fn get_queue_age(&self, now: Instant) -> Duration {
        let usage = self.lock_usage();
        usage.waiters.first().map_or(Duration::ZERO, |_| now - usage.queue_started_at)
    }

    /// Records a computation of `duration` that ended at `now`.
    pub fn charge_time(&self, duration: Duration, now: Instant) {
        self.lock_usage().load.add_amount(duration.as_secs_f64(), now);
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock panics")
    }

    /// A function is charged only when it ends, so functions on half of the cores count as heavy.
    fn is_heavy(&self, now: Instant) -> bool {
        let usage = self.lock_usage();
        self.function_permits.available_permits() <= self.core_count / 2
            || !usage.waiters.is_empty()
            || usage.load.get_rate(now) > self.heavy_load
    }

    /// Waits until the started futures leave a core free, and returns the permit of a first poll.
    async fn admit_future(&self, now: Instant) -> Option<SemaphorePermit<'_>> {
        let _waiter = Waiter::new(self, now);
        let _guard = self.admission.lock().await;
        drop(self.function_permits.acquire().await);
        self.poll_permits.acquire().await.ok()
    }
}

/// An entry of [`Usage::waiters`].
struct Waiter<'a>(&'a CpuAccount, (Instant, u64));

impl<'a> Waiter<'a> {
    fn new(account: &'a CpuAccount, now: Instant) -> Self {
        let mut usage = account.lock_usage();
        if usage.waiters.is_empty() {
            usage.queue_started_at = now;
        }
        usage.waiter_count += 1;
        let key = (now, usage.waiter_count);
        usage.waiters.insert(key);
        Self(account, key)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.0.lock_usage().waiters.remove(&self.1);
    }
}

#[derive(Default)]
struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Runtime {
    /// Runs `future`, and charges its polls and its foreground functions to `account`.
    pub async fn run_accounted<F: Future>(
        &self,
        account: &Arc<CpuAccount>,
        future: F,
    ) -> F::Output {
        let mut future = pin!(CURRENT_ACCOUNT.scope(account.clone(), future));
        let signal = Arc::<WakeSignal>::default();
        let (waker, mut is_started) = (Waker::from(signal.clone()), false);
        loop {
            let turn =
                account.is_heavy(self.now()).then(|| self.wait_for_turn(account, is_started));
            let permit = OptionFuture::from(turn).await;
            let poll = || future.as_mut().poll(&mut Context::from_waker(&waker));
            if let Poll::Ready(output) = self.measure_function(account, poll) {
                return output;
            }
            is_started = true;
            drop(permit);
            signal.0.notified().await;
        }
    }

    fn measure_function<T>(&self, account: &CpuAccount, function: impl FnOnce() -> T) -> T {
        let start_time = self.0.get_thread_cpu_time();
        let output = function();
        account.charge_time(self.0.get_thread_cpu_time().saturating_sub(start_time), self.now());
        output
    }

    async fn wait_for_turn<'a>(
        &self,
        account: &'a CpuAccount,
        is_started: bool,
    ) -> Option<SemaphorePermit<'a>> {
        let permit = match is_started {
            true => account.poll_permits.acquire().await.ok(),
            false => account.admit_future(self.now()).await,
        };
        self.0.yield_to_ready_tasks().await;
        permit
    }

    /// Runs a foreground `function` of `account` when one of its permits is free.
    pub(crate) async fn run_accounted_function<T: Send + 'static>(
        &self,
        account: Arc<CpuAccount>,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let is_heavy = account.is_heavy(self.now());
        let class = if is_heavy { BlockingClass::Throttled } else { BlockingClass::Foreground };
        let (runtime, permits) = (self.clone(), account.function_permits.clone());
        let free_permit = permits.clone().try_acquire_owned().ok();
        let run = async move |permit| {
            let pool_runtime = runtime.clone();
            // The permit lasts as long as the function, even if this future is dropped meanwhile.
            let measure = move || {
                let _permit = permit;
                pool_runtime.measure_function(&account, function)
            };
            runtime.run_on_pool(class, measure).await
        };
        if free_permit.is_some() {
            return run(free_permit).await;
        }
        // A task of its own, since a caller that stops polling this future would retain the permit.
        let wait_and_run = async move { run(permits.acquire_owned().await.ok()).await };
        self.spawn_scoped(TaskClass::Normal, wait_and_run).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::mpsc;

    use futures::future::join_all;

    use super::*;
    use crate::SystemPlatform;

    fn create_heavy_account(runtime: &Runtime, core_count: usize) -> Arc<CpuAccount> {
        let account = Arc::new(CpuAccount::new(core_count, 100.0));
        account.charge_time(Duration::from_secs(1 << 60), runtime.now());
        account
    }

    /// Returns the name of the thread that runs a foreground function of `account`.
    async fn find_thread(runtime: &Runtime, account: &Arc<CpuAccount>) -> String {
        let get_name = || std::thread::current().name().unwrap_or_default().to_owned();
        let future = runtime.run_blocking(BlockingClass::Foreground, get_name);
        runtime.run_accounted(account, future).await
    }

    #[tokio::test]
    async fn only_functions_of_a_heavy_account_are_throttled() {
        let runtime = Runtime::new(SystemPlatform::start(4).unwrap());
        assert_eq!(find_thread(&runtime, &Arc::new(CpuAccount::new(4, 100.0))).await, "foreground");
        assert_eq!(find_thread(&runtime, &create_heavy_account(&runtime, 4)).await, "throttled");
    }

    #[tokio::test]
    async fn light_future_precedes_the_backlog_of_a_heavy_account() {
        let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
        let completed_count = Arc::new(AtomicUsize::new(0));
        let spawn_future = |account: Arc<CpuAccount>| {
            let (runtime, completed_count) = (runtime.clone(), completed_count.clone());
            let future = async move { completed_count.fetch_add(1, Ordering::Relaxed) };
            tokio::spawn(async move { runtime.run_accounted(&account, future).await })
        };
        let heavy = create_heavy_account(&runtime, 1);
        let backlog: Vec<_> = (0..20).map(|_| spawn_future(heavy.clone())).collect();
        let light_rank = spawn_future(Arc::new(CpuAccount::new(1, 100.0))).await.unwrap();
        assert!(light_rank <= 1, "{light_rank} heavy futures completed first");
        assert!(join_all(backlog).await.into_iter().map(Result::unwrap).is_sorted());
    }

    #[test]
    fn queue_age_restarts_only_when_the_queue_empties() {
        let account = CpuAccount::new(1, 1.0);
        let get_time = |seconds| Instant::from_origin(Duration::from_secs(seconds));
        let (first, second) =
            (Waiter::new(&account, get_time(1)), Waiter::new(&account, get_time(3)));
        drop(first);
        assert_eq!(account.get_queue_delay(get_time(4)).as_secs(), 1);
        assert_eq!(account.get_queue_age(get_time(4)).as_secs(), 3);
        drop(second);
        let _third = Waiter::new(&account, get_time(5));
        assert_eq!(account.get_queue_age(get_time(6)).as_secs(), 1);
    }

    #[tokio::test]
    async fn account_that_occupies_its_cores_delays_only_itself() {
        let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
        let [blocked, other] = [(); 2].map(|()| create_heavy_account(&runtime, 1));
        let (sender, receiver) = mpsc::channel();
        let function = runtime.run_blocking(BlockingClass::Foreground, move || receiver.recv());
        let blocking = runtime.run_accounted(&blocked, function);
        let queued = async {
            while blocked.function_permits.available_permits() > 0 {
                tokio::task::yield_now().await;
            }
            runtime.run_accounted(&blocked, async {}).await;
        };
        let unblock = async {
            while blocked.get_queue_delay(runtime.now()).is_zero() {
                tokio::task::yield_now().await;
            }
            find_thread(&runtime, &other).await;
            sender.send(()).unwrap();
        };
        futures::join!(blocking, queued, unblock).0.unwrap();
        assert_eq!(blocked.get_queue_delay(runtime.now()), Duration::ZERO);
    }
}
