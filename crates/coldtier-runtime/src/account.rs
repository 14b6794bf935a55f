//! Measures the computation of one tenant, and keeps a heavy tenant off the shared threads.
//!
//! A future runs on its caller's thread while its account is light. Otherwise each poll runs on the
//! [`BlockingClass::Throttled`] pool, where the operating system preempts it. See
//! `journal/fairness.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use tokio::sync::{Notify, Semaphore};

use crate::{BlockingClass, Instant, Runtime};

/// The time constant of the moving average of the load.
const AVERAGING_SECONDS: f64 = 1.0;

thread_local! {
    static CURRENT_SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

/// What the current thread is computing for.
#[derive(Clone)]
pub(crate) enum Scope {
    /// A light account, on a shared thread.
    Shared(Arc<CpuAccount>),
    /// An account that holds one of its permits, on the throttled pool.
    Throttled,
}

impl Scope {
    pub(crate) fn get_current() -> Option<Self> {
        CURRENT_SCOPE.with_borrow(Clone::clone)
    }

    fn run_inside<T>(self, function: impl FnOnce() -> T) -> T {
        struct Restore(Option<Scope>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT_SCOPE.set(self.0.take());
            }
        }
        let _restore = Restore(CURRENT_SCOPE.replace(Some(self)));
        function()
    }
}

/// The recent computation of one tenant.
pub struct CpuAccount {
    usage: Mutex<Usage>,
    /// One for each core.
    permits: Arc<Semaphore>,
    /// Admits one new future at a time to the queue for `permits`, so that started ones finish first.
    admission: tokio::sync::Mutex<()>,
    foreground_count_max: usize,
}

#[derive(Default)]
struct Usage {
    load: f64,
    updated_at: Instant,
    /// The functions that are queued or running on the foreground pool.
    foreground_count: usize,
    /// The polls that wait for a permit: since when, and a unique number.
    waiters: BTreeSet<(Instant, u64)>,
    waiter_count: u64,
    /// When `waiters` was last empty.
    queue_started_at: Instant,
}

impl Usage {
    fn compute_load(&self, now: Instant) -> f64 {
        self.load * (-(now - self.updated_at).as_secs_f64() / AVERAGING_SECONDS).exp()
    }
}

impl CpuAccount {
    /// Creates an account that may occupy `core_count` throttled threads at once.
    pub fn new(core_count: usize) -> Self {
        let permits = Arc::new(Semaphore::new(core_count));
        Self {
            usage: Mutex::default(),
            permits,
            admission: tokio::sync::Mutex::default(),
            foreground_count_max: core_count.div_ceil(2),
        }
    }

    /// Returns the number of cores that the account has kept busy in about the last second.
    pub fn get_load(&self, now: Instant) -> f64 {
        self.lock_usage().compute_load(now)
    }

    /// Returns for how long the oldest poll has been waiting for a throttled thread.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        self.lock_usage().waiters.first().map_or(Duration::ZERO, |&(since, _)| now - since)
    }

    /// Returns for how long some poll has been waiting without interruption.
    pub fn get_queue_age(&self, now: Instant) -> Duration {
        let usage = self.lock_usage();
        usage.waiters.first().map_or(Duration::ZERO, |_| now - usage.queue_started_at)
    }

    /// Records a computation of `duration` that ended at `now`.
    pub fn charge_time(&self, duration: Duration, now: Instant) {
        let mut usage = self.lock_usage();
        usage.load = usage.compute_load(now) + duration.as_secs_f64() / AVERAGING_SECONDS;
        usage.updated_at = usage.updated_at.max(now);
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.usage.lock().expect("no holder of the lock panics")
    }

    fn is_heavy(&self, load_max: f64, now: Instant) -> bool {
        let usage = self.lock_usage();
        usage.foreground_count >= self.foreground_count_max
            || !usage.waiters.is_empty()
            || usage.compute_load(now) > load_max
    }

    fn measure_function<T>(&self, runtime: &Runtime, function: impl FnOnce() -> T) -> T {
        let started_at = runtime.now();
        let output = function();
        let now = runtime.now();
        self.charge_time(now - started_at, now);
        output
    }
}

/// Counts a function of an account from its submission to the foreground pool until its end.
pub(crate) struct ForegroundJob(Arc<CpuAccount>, Runtime);

impl ForegroundJob {
    pub(crate) fn new(account: Arc<CpuAccount>, runtime: Runtime) -> Self {
        account.lock_usage().foreground_count += 1;
        Self(account, runtime)
    }

    pub(crate) fn run_function<T>(self, function: impl FnOnce() -> T) -> T {
        self.0.measure_function(&self.1, function)
    }
}

impl Drop for ForegroundJob {
    fn drop(&mut self) {
        self.0.lock_usage().foreground_count -= 1;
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
    /// Runs `future` and charges its polls and its foreground functions to `account`. The future
    /// moves to the throttled pool when the account's load exceeds `load_max`, or when the account
    /// occupies half of the foreground pool.
    pub async fn run_accounted<T: Send + 'static>(
        &self,
        account: &Arc<CpuAccount>,
        load_max: f64,
        mut future: BoxFuture<'static, T>,
    ) -> T {
        let run_while_light = poll_fn(|context| {
            if account.is_heavy(load_max, self.now()) {
                return Poll::Ready(None);
            }
            let poll = || account.measure_function(self, || future.as_mut().poll(context));
            Scope::Shared(account.clone()).run_inside(poll).map(Some)
        });
        match run_while_light.await {
            Some(output) => output,
            None => self.run_throttled(account, future).await,
        }
    }

    async fn run_throttled<T: Send + 'static>(
        &self,
        account: &Arc<CpuAccount>,
        mut future: BoxFuture<'static, T>,
    ) -> T {
        let signal = Arc::<WakeSignal>::default();
        let mut admission = Some(&account.admission);
        loop {
            let waiter = Waiter::new(account, self.now());
            let guard = OptionFuture::from(admission.take().map(|mutex| mutex.lock())).await;
            let permit = account.permits.clone().acquire_owned().await;
            drop((guard, waiter));
            let (runtime, account, waker) =
                (self.clone(), account.clone(), Waker::from(signal.clone()));
            // The permit lasts as long as the poll, even if this future is dropped meanwhile.
            let poll_once = move || {
                let _permit = permit;
                let poll = || future.as_mut().poll(&mut Context::from_waker(&waker));
                (Scope::Throttled.run_inside(|| account.measure_function(&runtime, poll)), future)
            };
            match self.run_on_pool(BlockingClass::Throttled, poll_once).await {
                (Poll::Ready(output), _) => return output,
                (Poll::Pending, pending_future) => future = pending_future,
            }
            signal.0.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::FutureExt;

    use super::*;
    use crate::SystemPlatform;

    /// Returns the threads that run an accounted future and its foreground function.
    async fn find_threads(runtime: &Runtime, account: &Arc<CpuAccount>) -> [String; 2] {
        let get_name = || std::thread::current().name().unwrap_or_default().to_owned();
        let inner_runtime = runtime.clone();
        let future = async move {
            inner_runtime.sleep(Duration::from_millis(1)).await;
            [get_name(), inner_runtime.run_blocking(BlockingClass::Foreground, get_name).await]
        };
        runtime.run_accounted(account, 100.0, future.boxed()).await
    }

    #[tokio::test]
    async fn only_a_heavy_account_leaves_the_shared_threads() {
        let runtime = Runtime::new(SystemPlatform::start(4).unwrap());
        let account = Arc::new(CpuAccount::new(4));
        let [polling_thread, function_thread] = find_threads(&runtime, &account).await;
        assert_eq!(Some(&*polling_thread), std::thread::current().name());
        assert_eq!(function_thread, "foreground");
        account.charge_time(Duration::from_secs(1 << 40), runtime.now());
        assert_eq!(find_threads(&runtime, &account).await, ["throttled"; 2]);
    }

    #[test]
    fn queue_age_restarts_only_when_the_queue_empties() {
        let account = CpuAccount::new(1);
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
        let [blocked, other] = [(); 2].map(|()| Arc::new(CpuAccount::new(1)));
        blocked.charge_time(Duration::from_secs(1 << 40), runtime.now());
        other.charge_time(Duration::from_secs(1 << 40), runtime.now());
        let (sender, receiver) = mpsc::channel();
        let blocking = runtime.run_accounted(&blocked, 0.0, async move { receiver.recv() }.boxed());
        let queued = runtime.run_accounted(&blocked, 0.0, async {}.boxed());
        let unblock = async {
            find_threads(&runtime, &other).await;
            assert!(blocked.get_queue_delay(runtime.now()) > Duration::ZERO);
            sender.send(()).unwrap();
        };
        futures::join!(blocking, queued, unblock).0.unwrap();
        assert_eq!(blocked.get_queue_delay(runtime.now()), Duration::ZERO);
    }
}
