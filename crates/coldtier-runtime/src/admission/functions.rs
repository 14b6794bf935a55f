//! Runs the blocking functions of a request on the thread pools. See `journal/slow-tenants.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use super::loads::SLOW_FUNCTION_TIME_MIN;
use super::{Admission, Overloaded, RequestKind, SLOW_TENANT_KEY_MASK, Ticket};
use crate::platform::{BlockingClass, CpuClock};
use crate::queue::{FairQueue, Holder, Permit, RequestPhase};
use crate::runtime::{BoxedFunction, BoxedOutput, FunctionScheduler};

/// The interval at which the CPU time of a read's function is measured.
const MEASUREMENT_INTERVAL: Duration = Duration::from_millis(50);

/// Any number of tenants without a recent answer may turn out to be slow. So they count as a separate
/// API key, which the key's other tenants pass.
const UNMEASURED_TENANT_KEY_MASK: u64 = 1 << 62;

/// The permit of a function, and its part of the window of its [`TaskGroup`](super::TaskGroup).
pub(super) struct FunctionPermit {
    permit: Permit,
    window_permit: Option<OwnedSemaphorePermit>,
}

/// What a function holds until it returns, even if its request ends meanwhile.
struct RunningFunction {
    permit: Permit,
    _window_permit: Option<OwnedSemaphorePermit>,
    cpu_clock: Option<CpuClock>,
}

type SharedFunction = Arc<Mutex<Option<RunningFunction>>>;

impl Ticket {
    /// Reserves a thread for the foreground function that follows at once. Without this call, a
    /// function is part of started work, which is never refused. So is each function of a write,
    /// which [`Self::run_handler`] has admitted to the same queue.
    pub async fn reserve_thread(&self) -> Result<(), Overloaded> {
        if self.kind == RequestKind::Write {
            return Ok(());
        }
        let burst_timeout = self.state.lock().burst_timeout;
        let window_permit = self.enter_function_window().await;
        loop {
            let (queue, holder) = self.select_function_queue();
            let permit = self.acquire_with_burst(queue, holder, 1, || burst_timeout).await?;
            if self.is_valid_permit(&permit) {
                self.state.lock().next_function = Some(FunctionPermit { permit, window_permit });
                return Ok(());
            }
        }
    }

    /// Runs a foreground `function`. A pool cannot preempt it, so it gets a thread of low priority if
    /// its tenant is heavy or slow, or if its kind has half of the foreground threads.
    async fn run_function(self: Arc<Self>, function: BoxedFunction) -> BoxedOutput {
        let reserved = self.state.lock().next_function.take();
        let (mut reserved, window_permit) = match reserved {
            Some(FunctionPermit { permit, window_permit }) => (Some(permit), window_permit),
            None => (None, self.enter_function_window().await),
        };
        let permit = loop {
            let mut permit =
                reserved.take().unwrap_or_else(|| self.enqueue_in(self.select_function_queue()));
            permit.wait_for_grant().await;
            if self.is_valid_permit(&permit) {
                break permit;
            }
        };
        let Admission { read_functions, foreground_read_threads, config, .. } = &*self.admission;
        let queue = permit.get_queue();
        let (class, function): (_, BoxedFunction) = match (self.kind, self.is_heavy()) {
            (RequestKind::Write, false)
                if queue.get_held_amount() <= config.core_count.div_ceil(2) as u64 =>
            {
                (BlockingClass::Foreground, function)
            }
            (RequestKind::Write, _) => (BlockingClass::ThrottledWrite, function),
            (RequestKind::Read, false)
                if Arc::ptr_eq(queue, read_functions)
                    && let Ok(thread) = foreground_read_threads.clone().try_acquire_owned() =>
            {
                let hold_thread = move || {
                    let _thread = thread;
                    function()
                };
                (BlockingClass::Foreground, Box::new(hold_thread))
            }
            (RequestKind::Read, _) => (BlockingClass::ThrottledRead, function),
        };
        self.run_with_permit(class, FunctionPermit { permit, window_permit }, function).await
    }

    async fn enter_function_window(&self) -> Option<OwnedSemaphorePermit> {
        Some(self.task_group.as_ref()?.0.enter_function_window().await)
    }

    /// Runs a `function` of a write whose time grows with the stored rows. It takes no thread that
    /// other writes need.
    async fn run_write_scan(self: Arc<Self>, function: BoxedFunction) -> BoxedOutput {
        let permit = self.acquire_in_order(&self.admission.write_scans, 1).await;
        let permit = FunctionPermit { permit, window_permit: None };
        self.run_with_permit(BlockingClass::WriteScan, permit, function).await
    }

    async fn run_with_permit(
        self: Arc<Self>,
        class: BlockingClass,
        FunctionPermit { permit, window_permit }: FunctionPermit,
        function: BoxedFunction,
    ) -> BoxedOutput {
        let Admission { runtime, read_functions, .. } = &*self.admission;
        let mut is_measured = Arc::ptr_eq(permit.get_queue(), read_functions);
        let running = RunningFunction { permit, _window_permit: window_permit, cpu_clock: None };
        let running = Arc::new(Mutex::new(Some(running)));
        let (ticket, shared) = (self.clone(), running.clone());
        let charge_function = move || {
            let admission = &ticket.admission;
            if let Some(running) = shared.lock().as_mut().filter(|_| is_measured) {
                running.cpu_clock = admission.runtime.0.start_thread_cpu_clock();
            }
            let (output, cpu_time) = ticket.charge_function(function);
            admission.record_function(ticket.kind, ticket.get_holder().tenant, cpu_time);
            shared.lock().take();
            output
        };
        let mut output = pin!(runtime.run_on_pool(class, charge_function));
        while is_measured {
            match runtime.run_until(runtime.now() + MEASUREMENT_INTERVAL, &mut output).await {
                Ok(output) => return output,
                Err(_) => is_measured = !self.demote_slow_function(&running),
            }
        }
        output.await
    }

    /// Returns whether `running` has become slow, and has exchanged its permit for one of the slow
    /// tenants. If it gets none, it makes [`Self::run_handler`] fail as soon as another tenant waits.
    fn demote_slow_function(&self, running: &SharedFunction) -> bool {
        let (tenant, mut running) = (self.get_holder().tenant, running.lock());
        let Some(RunningFunction { permit, cpu_clock: Some(read_clock), .. }) = &mut *running
        else {
            return false;
        };
        let cpu_time = read_clock();
        if cpu_time < SLOW_FUNCTION_TIME_MIN {
            return false;
        }
        self.admission.record_function(self.kind, tenant, cpu_time);
        let mut slow_permit = self.enqueue_in(self.select_function_queue());
        if slow_permit.wait_for_grant().now_or_never().is_some() {
            *permit = slow_permit;
            return true;
        }
        let queue = permit.get_queue();
        if queue.has_other_waiters(tenant) {
            self.state.lock().preemption = Some(Overloaded { resource_name: queue.resource_name });
        }
        false
    }

    fn select_function_queue(&self) -> (&Arc<FairQueue>, Holder) {
        let (admission, holder) = (&self.admission, self.get_holder());
        match self.kind {
            RequestKind::Write => (&admission.write_functions, holder),
            RequestKind::Read if admission.is_slow_tenant(self.kind, holder.tenant) => {
                // The tickets from before the tenant became slow must not count as another key's.
                let api_key = holder.api_key | SLOW_TENANT_KEY_MASK;
                (&admission.slow_read_functions, Holder { api_key, ..holder })
            }
            RequestKind::Read if admission.has_recent_answer(holder.tenant) => {
                (&admission.read_functions, holder)
            }
            RequestKind::Read => {
                let api_key = holder.api_key ^ UNMEASURED_TENANT_KEY_MASK;
                (&admission.read_functions, Holder { api_key, ..holder })
            }
        }
    }

    /// The tenant may have become slow while the request waited for `permit`.
    fn is_valid_permit(&self, permit: &Permit) -> bool {
        !Arc::ptr_eq(permit.get_queue(), &self.admission.read_functions)
            || !self.admission.is_slow_tenant(self.kind, self.get_holder().tenant)
    }

    fn enqueue_in(&self, (queue, holder): (&Arc<FairQueue>, Holder)) -> Permit {
        let phase = RequestPhase::Started { ticket_number: self.number };
        queue.enqueue_request(&self.admission.runtime, holder, 1, phase)
    }
}

/// A foreground function or a scan waits for its tenant's turn, and a bulk function is charged.
impl FunctionScheduler for Ticket {
    fn schedule_function(
        self: Arc<Self>,
        class: BlockingClass,
        function: BoxedFunction,
    ) -> BoxFuture<'static, BoxedOutput> {
        Box::pin(async move {
            let runtime = self.admission.runtime.clone();
            match class {
                BlockingClass::Foreground => self.run_function(function).await,
                BlockingClass::WriteScan => self.run_write_scan(function).await,
                BlockingClass::Bulk => {
                    runtime.run_on_pool(class, move || self.charge_function(function).0).await
                }
                _ => runtime.run_on_pool(class, function).await,
            }
        })
    }
}
