//! A request's access to threads and memory.

use std::any::Any;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::functions::FunctionPermit;
use super::{Admission, RequestKind, TaskGroup, TaskLevel};
use crate::instant::Instant;
use crate::memory::Budget;
use crate::queue::{
    FairQueue, Holder, Permit, QUEUE_TIMEOUT, RequestPhase, STANDING_QUEUE_TIMEOUT,
};
use crate::runtime::CURRENT_SCHEDULER;

/// After a cache loss the demand for memory exceeds it until the busiest namespaces are loaded,
/// which takes up to about this long. Such a queue drains by itself, so nothing is refused.
const CACHE_MISS_BURST_TIMEOUT: Duration = Duration::from_secs(3);

/// During a failover, a longer wait for a core suspends builds. At other times that gained no
/// latency, and seemed to delay the bulk writes of saturated nodes by seconds.
const BACKLOG_DELAY: Duration = Duration::from_millis(20);

/// During a failover, a read that has waited this long for a core passes all newer ones.
const PROMOTION_DELAY: Duration = Duration::from_millis(150);

/// The least reservation of a query that misses the cache: the size of a large head.
const CACHE_MISS_BYTES_MIN: u64 = 1 << 20;

/// A result from this size on waits this long behind results of its tenant that have grown larger,
/// since those hold the share while they are encoded and until the budget of responses has room.
const LARGE_RESULT_BYTES_MIN: u64 = 32 << 20;
const LARGE_RESULT_BURST_TIMEOUT: Duration = Duration::from_secs(9);

/// A write that needs more working memory uses the budget of medium writes, or that of large ones.
const SMALL_WRITE_BYTES_MAX: u64 = 8 << 20;
const MEDIUM_WRITE_BYTES_MAX: u64 = 40 << 20;

/// The longest wait of a write for working memory, unless [`Ticket::extend_memory_wait`] allows more.
/// It leaves part of the shortest deadline for the work itself.
const WRITE_MEMORY_TIMEOUT: Duration = Duration::from_secs(7);

/// The CPU time of a request outside its handler, mostly for HTTP.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(50);

/// The CPU time of forwarding a read and its response.
const FORWARDING_TIME: Duration = Duration::from_micros(100);

/// A request would wait too long for a resource, and is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node is overloaded: the queue for {resource_name} is too long")]
pub struct Overloaded {
    pub(super) resource_name: &'static str,
}

impl Overloaded {
    /// The workers of a scattered query have refused one of its tasks.
    pub const WORKER: Self = Self { resource_name: "a worker of the namespace" };
    /// The node has too many of its clients' reads in flight.
    pub const ROUTING: Self = Self { resource_name: "routing" };
}

/// The deadline and the resources of one request on one node.
pub struct Ticket {
    pub(super) admission: Arc<Admission>,
    /// Orders requests by their arrival.
    pub(super) number: u64,
    holder: Holder,
    /// The client's key. That of `holder` differs if the tenant is slow.
    api_key: u64,
    pub(super) kind: RequestKind,
    /// `None` unless this is a task of a query.
    pub(super) task_group: Option<(Arc<TaskGroup>, TaskLevel)>,
    deadline: Instant,
    pub(super) state: Mutex<TicketState>,
}

#[derive(Default)]
pub(super) struct TicketState {
    cpu_time: Duration,
    queued_time: Duration,
    is_refused: bool,
    /// Whether the request counts toward the limit on clients' reads.
    pub(super) has_passed_limit: bool,
    /// Zero unless the queues are known to drain by themselves.
    pub(super) burst_timeout: Duration,
    /// A write is not refused for lack of working memory before this time.
    memory_deadline: Instant,
    /// The bytes that were requested, and their permit.
    memory: Option<(u64, Permit)>,
    /// While the request has this permit, `memory` is a whole share.
    oversized_query: Option<Permit>,
    /// The permit of the next function on a thread pool.
    pub(super) next_function: Option<FunctionPermit>,
    /// The read must release its thread, and is refused.
    pub(super) preemption: Option<Overloaded>,
}

#[derive(Default)]
struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Ticket {
    pub(super) fn new(
        admission: Arc<Admission>,
        number: u64,
        (holder, api_key): (Holder, u64),
        kind: RequestKind,
        deadline: Instant,
    ) -> Self {
        Self {
            admission,
            number,
            holder,
            api_key,
            kind,
            task_group: None,
            deadline,
            state: Mutex::default(),
        }
    }

    pub(super) fn with_task_group(self, group: Arc<TaskGroup>, level: TaskLevel) -> Self {
        Self { task_group: Some((group, level)), ..self }
    }

    /// Returns the group of the tasks of query `id`, which inherit this request's key and deadline.
    pub fn join_task_group(&self, id: u64) -> Arc<TaskGroup> {
        self.admission.join_task_group(id, self.api_key, self.deadline)
    }

    /// Returns the CPU time of the request's finished polls and functions.
    pub fn get_cpu_time(&self) -> Duration {
        self.state.lock().cpu_time
    }

    /// Returns the ticket inside [`Self::run_handler`]. Background work has none.
    pub fn get_current() -> Option<Arc<Self>> {
        let scheduler: Arc<dyn Any + Send + Sync> = CURRENT_SCHEDULER.try_with(Arc::clone).ok()?;
        scheduler.downcast().ok()
    }

    /// Returns whose shares the request uses.
    pub fn get_holder(&self) -> Holder {
        self.holder
    }

    /// Returns the time at which a read is abandoned.
    pub fn get_deadline(&self) -> Instant {
        self.deadline
    }

    /// Refuses a write that would take the cores from the reads with which its tenant overloads the
    /// node: any bulk write, and small ones beyond their share.
    pub fn admit_write(&self, is_bulk: bool) -> Result<(), Overloaded> {
        let Self { admission, holder: Holder { tenant, .. }, .. } = self;
        if self.kind == RequestKind::Read || !admission.is_overload_source(*tenant) {
            return Ok(());
        }
        if is_bulk || !admission.take_write_share() {
            return Err(Overloaded { resource_name: admission.read_polls.resource_name });
        }
        Ok(())
    }

    /// Lets the request wait for threads as long as a cache miss waits for memory.
    pub fn allow_burst(&self) {
        self.state.lock().burst_timeout = CACHE_MISS_BURST_TIMEOUT;
    }

    /// Lets a write wait for working memory until `deadline`, since a refusal would waste its work.
    pub fn extend_memory_wait(&self, deadline: Instant) {
        self.state.lock().memory_deadline = deadline;
    }

    /// Acquires `amount` from `queue` as a new request.
    pub async fn acquire_permit(
        &self,
        queue: &Arc<FairQueue>,
        amount: u64,
    ) -> Result<Permit, Overloaded> {
        let burst_timeout = self.state.lock().burst_timeout;
        self.acquire_with_burst(queue, self.holder, amount, || burst_timeout).await
    }

    /// Acquires `amount` from `queue` in the order of arrival. The caller bounds the wait.
    pub async fn acquire_in_order(&self, queue: &Arc<FairQueue>, amount: u64) -> Permit {
        let mut permit = self.enqueue_started(queue, amount);
        permit.wait_for_grant().await;
        permit
    }

    /// Returns the time that [`Self::acquire_in_order`] would take, if `queue` has a known rate.
    pub fn predict_wait(&self, queue: &FairQueue) -> Option<Duration> {
        queue.predict_drain_time(self.holder.api_key, self.admission.runtime.now())
    }

    /// Raises the request's memory to `byte_count`, before it reads the disk or the store.
    pub async fn reserve_miss_memory(&self, byte_count: u64) -> Result<(), Overloaded> {
        self.reserve_memory(byte_count.max(CACHE_MISS_BYTES_MIN), || CACHE_MISS_BURST_TIMEOUT).await
    }

    /// Raises the request's memory to `byte_count`, before it builds a large result.
    pub async fn reserve_result_memory(&self, byte_count: u64) -> Result<(), Overloaded> {
        let get_burst_timeout = || {
            let follows_larger_result = byte_count >= LARGE_RESULT_BYTES_MIN
                && self.admission.memory[Budget::Queries]
                    .has_grown_request(self.holder, byte_count);
            if follows_larger_result { LARGE_RESULT_BURST_TIMEOUT } else { Duration::ZERO }
        };
        self.reserve_memory(byte_count, get_burst_timeout).await
    }

    /// Returns the memory that the request has reserved.
    pub fn get_held_bytes(&self) -> u64 {
        self.state.lock().memory.as_ref().map_or(0, |(byte_count, _)| *byte_count)
    }

    /// Releases the request's memory.
    pub fn release_memory(&self) {
        let mut state = self.state.lock();
        (state.memory, state.oversized_query) = (None, None);
    }

    /// Releases the request's memory beyond `byte_count`.
    pub fn shrink_memory(&self, byte_count: u64) {
        let mut state = self.state.lock();
        if byte_count <= self.admission.oversized_query_bytes {
            state.oversized_query = None;
        }
        if let Some((requested_count, permit)) = &mut state.memory {
            *requested_count = byte_count.min(*requested_count);
            permit.shrink_to(byte_count);
        }
    }

    /// Reports whether a query waits for memory.
    pub fn is_query_memory_contended(&self) -> bool {
        self.admission.memory[Budget::Queries].has_waiters()
            || self.admission.oversized_queries.has_waiters()
    }

    /// Acquires `byte_count` bytes for the heads that a commit loads and encodes. The caller holds
    /// no working memory. With a `bucket_index`, that bucket's share applies instead of the tenant's.
    pub async fn acquire_head_memory(
        &self,
        byte_count: u64,
        bucket_index: Option<usize>,
    ) -> Result<Permit, Overloaded> {
        let queue = &self.admission.memory[Budget::Commits];
        let tenant = bucket_index.map_or(self.holder.tenant, |index| index as u64);
        let holder = Holder { tenant, ..self.holder };
        self.acquire_with_burst(queue, holder, byte_count, || CACHE_MISS_BURST_TIMEOUT).await
    }

    /// Waits for a read's turn to be forwarded. As in [`Self::run_handler`], that keeps the backlog
    /// out of the executor, where each read would also hold a connection to its peer.
    pub async fn wait_for_forwarding_turn(&self) -> Result<(), Overloaded> {
        let Admission { runtime, read_forwards, loads, .. } = &*self.admission;
        let _permit = self.acquire_permit(read_forwards, 1).await?;
        loads.lock().light_read_load.add_amount(FORWARDING_TIME.as_secs_f64(), runtime.now());
        if self.admission.is_light_load_high() {
            runtime.yield_to_ready_tasks().await;
        }
        Ok(())
    }

    /// Runs `handler` in its tenant's turn, and charges its polls and computations.
    ///
    /// Under load, a poll waits for the ready tasks while it holds its permit. That moves the backlog
    /// from the executor, which is neither fair nor bounded, to the queue.
    pub async fn run_handler<F: Future>(
        self: &Arc<Self>,
        handler: F,
    ) -> Result<F::Output, Overloaded> {
        let Admission { runtime, read_polls, write_functions, .. } = &*self.admission;
        let is_read = self.kind == RequestKind::Read;
        let queue = if is_read { read_polls } else { write_functions };
        let mut permit = Some(self.acquire_permit(queue, 1).await?);
        let mut handler = pin!(CURRENT_SCHEDULER.scope(self.clone(), handler));
        let signal = Arc::<WakeSignal>::default();
        let waker = Waker::from(signal.clone());
        self.admission.charge_time(self.kind, self.holder, REQUEST_OVERHEAD);
        let mut should_yield = is_read && self.admission.should_yield(self.holder);
        if is_read && !should_yield {
            self.admission.loads.lock().record_light_read(runtime.now());
        }
        loop {
            if should_yield {
                self.yield_to_light_reads().await;
            }
            let poll = || handler.as_mut().poll(&mut Context::from_waker(&waker));
            if let Poll::Ready(output) = self.charge_function(poll).0 {
                if is_read && !self.state.lock().is_refused {
                    self.admission.loads.lock().record_answer(self.holder.tenant, runtime.now());
                }
                return Ok(output);
            }
            drop(permit.take());
            self.state.lock().preemption.map_or(Ok(()), Err)?;
            signal.0.notified().await;
            should_yield = is_read && self.is_heavy();
            if should_yield {
                permit = Some(self.acquire_in_order(queue, 1).await);
            }
        }
    }

    /// Several polls hold a permit for each thread. With exclusive turns, a light read waits for one
    /// of them at each hop, instead of for all.
    fn yield_to_light_reads(&self) -> BoxFuture<'static, ()> {
        let Admission { runtime, loads, .. } = &*self.admission;
        match loads.lock().needs_exclusive_turns(runtime.now()) {
            true => runtime.0.wait_for_exclusive_turn(self.number),
            false => runtime.yield_to_ready_tasks(),
        }
    }

    /// Runs `work` on behalf of the request in another task, and charges it like the handler.
    pub async fn run_delegated_work<F: Future>(self: &Arc<Self>, work: F) -> F::Output {
        let mut work = pin!(CURRENT_SCHEDULER.scope(self.clone(), work));
        poll_fn(|context| self.charge_function(|| work.as_mut().poll(context)).0).await
    }

    /// Runs `work` with this ticket, inside a handler that is charged for its polls.
    pub fn scope_work<F: Future>(
        self: &Arc<Self>,
        work: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_SCHEDULER.scope(self.clone(), work)
    }

    async fn reserve_memory(
        &self,
        byte_count: u64,
        get_burst_timeout: impl Fn() -> Duration,
    ) -> Result<(), Overloaded> {
        let (runtime, queue) = (&self.admission.runtime, self.select_memory_queue(byte_count));
        if self.state.lock().oversized_query.is_some() {
            return Ok(());
        }
        let previous = self.state.lock().memory.take();
        let held_bytes = previous.as_ref().map_or(0, |memory| memory.0);
        let memory = match previous {
            Some(memory) if memory.0 >= byte_count => memory,
            memory if self.kind == RequestKind::Write => {
                let mut permit = self.enqueue_started(queue, byte_count);
                drop(memory);
                let deadline =
                    self.state.lock().memory_deadline.max(runtime.now() + WRITE_MEMORY_TIMEOUT);
                let result = runtime.run_until(deadline, permit.wait_for_grant()).await;
                result.map_err(|_| Overloaded { resource_name: queue.resource_name })?;
                (byte_count, permit)
            }
            // Waiting while holding memory could deadlock. The oldest request is granted first, so
            // no newer one takes the released bytes.
            Some(memory) => {
                let mut permit = self.enqueue_started(queue, byte_count);
                drop(memory);
                permit.wait_for_grant().await;
                (byte_count, permit)
            }
            None => (
                byte_count,
                self.acquire_with_burst(queue, self.holder, byte_count, get_burst_timeout).await?,
            ),
        };
        self.state.lock().memory = Some(memory);
        // The holder of this permit waits for no further memory, so it cannot deadlock.
        if self.kind == RequestKind::Read && byte_count > self.admission.oversized_query_bytes {
            let queue = match self.task_group {
                None => &self.admission.oversized_queries,
                Some((_, TaskLevel::Session)) => &self.admission.oversized_sessions,
                Some((_, TaskLevel::Unit)) => &self.admission.oversized_units,
            };
            let permit = self.acquire_in_order(queue, 1).await;
            self.state.lock().oversized_query = Some(permit);
        }
        self.admission.memory.prepare_allocation(byte_count.saturating_sub(held_bytes));
        Ok(())
    }

    pub(super) async fn acquire_with_burst(
        &self,
        queue: &Arc<FairQueue>,
        holder: Holder,
        amount: u64,
        get_burst_timeout: impl Fn() -> Duration,
    ) -> Result<Permit, Overloaded> {
        let Some((group, _)) = &self.task_group else {
            return self.acquire_as_new_request(queue, holder, amount, get_burst_timeout).await;
        };
        let mut permit = tokio::select! {
            biased;
            () = group.wait_for_admission(queue.resource_name) => {
                let phase = RequestPhase::Started { ticket_number: self.number };
                queue.enqueue_request(&self.admission.runtime, holder, amount, phase)
            }
            // Boxing keeps a request small that has no group.
            result = async {
                Box::pin(self.acquire_as_new_request(queue, holder, amount, get_burst_timeout)).await
            } => result.inspect(|_| group.admit_to_resource(queue.resource_name))?,
        };
        permit.wait_for_grant().await;
        Ok(permit)
    }

    async fn acquire_as_new_request(
        &self,
        queue: &Arc<FairQueue>,
        holder: Holder,
        amount: u64,
        get_burst_timeout: impl Fn() -> Duration,
    ) -> Result<Permit, Overloaded> {
        let runtime = &self.admission.runtime;
        let mut permit = queue.enqueue_request(runtime, holder, amount, RequestPhase::New);
        if permit.is_granted() {
            return Ok(permit);
        }
        let TicketState { queued_time, has_passed_limit, .. } = *self.state.lock();
        let (queued_at, is_thread_queue) =
            (runtime.now(), self.admission.is_read_thread_queue(queue));
        let timeout = QUEUE_TIMEOUT.saturating_sub(queued_time).max(STANDING_QUEUE_TIMEOUT);
        let wait = permit.wait_with_timeout(runtime, timeout, &get_burst_timeout, has_passed_limit);
        let is_granted = tokio::select! {
            biased;
            is_granted = wait => is_granted,
            () = self.wait_for_promotion(queue), if is_thread_queue => {
                let phase = RequestPhase::Started { ticket_number: self.number };
                permit = queue.enqueue_request(runtime, holder, amount, phase);
                permit.wait_with_timeout(runtime, timeout, || CACHE_MISS_BURST_TIMEOUT, true).await
            }
        };
        let delay = runtime.now() - queued_at;
        if get_burst_timeout().is_zero() {
            self.state.lock().queued_time += delay;
        }
        if is_thread_queue && delay > BACKLOG_DELAY && self.admission.is_in_failover(runtime.now())
        {
            runtime.0.record_read_backlog();
        }
        self.state.lock().is_refused |= !is_granted;
        is_granted.then_some(permit).ok_or(Overloaded { resource_name: queue.resource_name })
    }

    /// Completes when a waiting read should be served by its age. With turns by tenant, the busiest
    /// one would wait until the end of a failover's backlog, which takes several times as long as
    /// the work in it. Under an overload the turns protect the others.
    async fn wait_for_promotion(&self, queue: &FairQueue) {
        loop {
            self.admission.runtime.sleep(PROMOTION_DELAY).await;
            let now = self.admission.runtime.now();
            if self.admission.is_in_failover(now) && !queue.is_refusing(now) {
                return;
            }
        }
    }

    /// Like [`Self::acquire_in_order`], but returns at once. Later requests wait behind the permit.
    pub fn enqueue_started(&self, queue: &Arc<FairQueue>, amount: u64) -> Permit {
        let phase = RequestPhase::Started { ticket_number: self.number };
        queue.enqueue_request(&self.admission.runtime, self.holder, amount, phase)
    }

    fn select_memory_queue(&self, byte_count: u64) -> &Arc<FairQueue> {
        &self.admission.memory[match (self.kind, byte_count) {
            (RequestKind::Read, _) => match self.task_group {
                None => Budget::Queries,
                Some((_, TaskLevel::Session)) => Budget::Sessions,
                Some((_, TaskLevel::Unit)) => Budget::Units,
            },
            (RequestKind::Write, ..=SMALL_WRITE_BYTES_MAX) => Budget::SmallWrites,
            (RequestKind::Write, ..=MEDIUM_WRITE_BYTES_MAX) => Budget::MediumWrites,
            (RequestKind::Write, _) => Budget::LargeWrites,
        }]
    }

    pub(super) fn is_heavy(&self) -> bool {
        let now = self.admission.runtime.now();
        self.admission.loads.lock().is_heavy_tenant(self.kind, self.holder.tenant, now)
    }

    /// Returns the output of `function` and its CPU time, which counts toward the load of the tenant.
    pub(super) fn charge_function<T>(&self, function: impl FnOnce() -> T) -> (T, Duration) {
        let platform = &self.admission.runtime.0;
        let start_time = platform.get_thread_cpu_time();
        let output = function();
        let duration = platform.get_thread_cpu_time().saturating_sub(start_time);
        self.admission.charge_time(self.kind, self.holder, duration);
        self.state.lock().cpu_time += duration;
        (output, duration)
    }
}
