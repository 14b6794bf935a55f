//! Measures whether the request threads keep up with their tasks.
//!
//! The CPU time that a process uses does not show that: one that gets less than its declared capacity
//! uses little, however long its backlog is.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::instant::Instant;
use crate::runtime::Runtime;

/// While reads arrive, a timer of this duration runs on the request threads.
const PROBE_DURATION: Duration = Duration::from_millis(20);
/// A timer that is later shows a backlog. This is the objective of a warm query.
const DELAY_MAX: Duration = Duration::from_millis(50);
/// A backlog counts for this long, since the reads that yield move it out of the executor.
const BACKLOG_DURATION: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ExecutorDelay(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// When the running probe is due.
    due_at: Option<Instant>,
    backlog_until: Instant,
}

impl ExecutorDelay {
    /// Returns whether tasks have recently waited long for a request thread, and starts a probe.
    pub(super) fn check_backlog(&self, runtime: &Runtime) -> bool {
        let (mut state, now) = (self.0.lock(), runtime.now());
        let has_backlog = now < state.backlog_until;
        if let Some(due_at) = state.due_at {
            return has_backlog || now - due_at > DELAY_MAX;
        }
        let due_at = *state.due_at.insert(now + PROBE_DURATION);
        drop(state);
        let (state, probe_runtime) = (self.0.clone(), runtime.clone());
        runtime.spawn(async move {
            probe_runtime.sleep_until(due_at).await;
            let (mut state, now) = (state.lock(), probe_runtime.now());
            state.due_at = None;
            if now - due_at > DELAY_MAX {
                state.backlog_until = now + BACKLOG_DURATION;
            }
        });
        has_backlog
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::{BoxFuture, join_all};
    use tokio::time::sleep;

    use super::*;
    use crate::{
        Admission, BlockingClass, LoadConfig, MemoryBudgets, Platform, RequestKind, TaskClass,
        VirtualPlatform,
    };

    /// Its timers and yields wait for the tasks that are queued for the mutex. It counts no CPU time.
    struct StarvedPlatform(VirtualPlatform, Arc<tokio::sync::Mutex<()>>);

    impl Platform for StarvedPlatform {
        fn now(&self) -> Instant {
            self.0.now()
        }

        fn get_unix_time(&self) -> Duration {
            self.0.get_unix_time()
        }

        fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
            let turn = self.yield_to_ready_tasks();
            sleep(duration).then(|()| turn).boxed()
        }

        fn yield_to_ready_tasks(&self) -> BoxFuture<'static, ()> {
            self.1.clone().lock_owned().map(drop).boxed()
        }

        fn generate_random(&self) -> u64 {
            self.0.generate_random()
        }

        fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
            self.0.spawn(class, task);
        }

        fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
            self.0.spawn_blocking(class, function);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn node_that_gets_less_than_its_capacity_refuses_the_excess() {
        let core = Arc::<tokio::sync::Mutex<()>>::default();
        let runtime = Runtime::new(StarvedPlatform(VirtualPlatform::new(0), core.clone()));
        let admission = Admission::new(runtime.clone(), LoadConfig::new(1), MemoryBudgets::new(0));
        // The node can answer 200 of these 400 reads a second.
        let send_read = |index: u32| {
            let (admission, core, runtime) = (admission.clone(), core.clone(), runtime.clone());
            tokio::spawn(async move {
                sleep(Duration::from_micros(2500) * index).await;
                let (tenant, sent_at) = (u64::from(index % 50), runtime.now());
                let ticket = admission.issue_ticket(tenant, RequestKind::Read, Duration::MAX);
                let compute = async {
                    let _turn = core.lock().await;
                    sleep(Duration::from_millis(5)).await;
                };
                (ticket.run_handler(compute).await.is_ok(), runtime.now() - sent_at)
            })
        };
        let results = join_all((0..4000).map(send_read)).await;
        let results = Vec::from_iter(results.into_iter().map(Result::unwrap));
        let duration_max = results.iter().map(|&(_, duration)| duration).max().unwrap();
        assert!(duration_max < Duration::from_secs(1), "{duration_max:?}");
        let answer_count = results.iter().filter(|&&(is_answered, _)| is_answered).count();
        assert!(answer_count >= 1700, "{answer_count} answers");
    }
}
