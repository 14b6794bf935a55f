//! The link and the cores that the processes of one machine share.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use coldtier_runtime::TaskClass;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

/// Connections take turns on a link in parts of this length.
pub(crate) const PART_BYTES: usize = 32 << 10;
/// A part that would wait longer is lost.
const QUEUE_DURATION_MAX: Duration = Duration::from_millis(300);
/// It doubles with each loss of the same part.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The resolution of Tokio's timers.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// The CPU time of one poll of a task, of sending a request, and of a client's answered request.
const POLL_DURATION: Duration = Duration::from_micros(30);
pub(crate) const SEND_DURATION: Duration = Duration::from_micros(150);
pub(crate) const ANSWER_DURATION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Machine {
    /// The rate of the inbound link, if it is limited.
    pub(crate) bytes_per_second: Mutex<Option<f64>>,
    link_idle_at: Mutex<Option<Instant>>,
    /// The cores, if they are limited.
    pub(crate) core_count: Mutex<Option<f64>>,
    /// When each thread has finished the work that it has accepted.
    thread_idle_times: Mutex<Vec<Instant>>,
}

impl Machine {
    /// Completes when `byte_count` bytes have arrived. If it is canceled, its part stays in the queue.
    pub(crate) async fn receive_bytes(&self, byte_count: usize) {
        for offset in (0..byte_count).step_by(PART_BYTES) {
            let mut timeout = RETRANSMISSION_TIMEOUT;
            while !self.try_receive_part(PART_BYTES.min(byte_count - offset)).await {
                sleep(timeout).await;
                timeout *= 2;
            }
        }
    }

    async fn try_receive_part(&self, byte_count: usize) -> bool {
        let Some(bytes_per_second) = *self.bytes_per_second.lock() else { return true };
        let now = Instant::now();
        let starts_at = self.link_idle_at.lock().unwrap_or(now).max(now);
        if starts_at - now > QUEUE_DURATION_MAX {
            return false;
        }
        let ends_at = starts_at + Duration::from_secs_f64(byte_count as f64 / bytes_per_second);
        *self.link_idle_at.lock() = Some(ends_at);
        if ends_at - now >= TIMER_RESOLUTION {
            sleep_until(ends_at).await;
        }
        true
    }
}

/// The control thread and the request thread of one process. Busy threads share the cores equally.
pub(crate) struct Threads {
    pub(crate) machine: Arc<Machine>,
    /// The index of the control thread on its machine. The request thread follows it.
    control_index: usize,
    pub(crate) cpu_time: Mutex<Duration>,
}

impl Threads {
    pub(crate) fn new(machine: Arc<Machine>) -> Self {
        let control_index = machine.thread_idle_times.lock().len();
        machine.thread_idle_times.lock().extend([Instant::now(); 2]);
        Self { machine, control_index, cpu_time: Mutex::default() }
    }

    /// Queues work of `cpu_time` on the thread of `class`, and returns when it ends.
    pub(crate) fn add_work(&self, class: TaskClass, cpu_time: Duration) -> Instant {
        let now = Instant::now();
        let Some(core_count) = *self.machine.core_count.lock() else { return now };
        *self.cpu_time.lock() += cpu_time;
        let mut idle_times = self.machine.thread_idle_times.lock();
        let index = self.control_index + usize::from(class != TaskClass::Control);
        let is_busy = |&(other, &idle_at): &(usize, &Instant)| other == index || idle_at > now;
        let busy_count = idle_times.iter().enumerate().filter(is_busy).count();
        let duration = cpu_time.mul_f64((busy_count as f64 / core_count).max(1.0));
        idle_times[index] = idle_times[index].max(now) + duration;
        idle_times[index]
    }
}

/// Runs `task`, each of whose polls first waits for its thread, once `get_threads` returns any.
pub(crate) async fn run_on_thread<'a, T>(
    get_threads: impl Fn() -> Option<&'a Threads>,
    class: TaskClass,
    task: impl Future<Output = T>,
) -> T {
    let (mut task, mut turn) = (pin!(task), None);
    std::future::poll_fn(|context| -> Poll<T> {
        if let Some(threads) = get_threads().filter(|_| turn.is_none()) {
            let ends_at = threads.add_work(class, POLL_DURATION);
            turn = (ends_at - Instant::now() >= TIMER_RESOLUTION)
                .then(|| Box::pin(sleep_until(ends_at)));
        }
        if let Some(turn) = &mut turn {
            ready!(turn.poll_unpin(context));
        }
        turn = None;
        task.as_mut().poll(context)
    })
    .await
}
