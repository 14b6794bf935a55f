//! What an overloaded node refuses on arrival: excess reads, their tenants' writes, and retries. See
//! `journal/load-shedding.md`.
//!
//! A node that refuses queries for lack of CPU time also sheds load where it arrives:
//!
//! - It limits its clients' queries in flight, fairly between namespaces, and refuses the excess
//!   before routing. The limit adapts, and ends 250 ms after the last refusal.
//! - Namespaces whose queries are refused get no bulk writes, and together up to 40 small writes a
//!   second for each core.
//!
//! Beyond the [budget](super::retry_budget) of its API key, a 429 has `x-should-retry: false`, which the SDKs
//! obey. Bulk writes are exempt, unless their namespace causes the overload. Any node that gets a
//! 429 from a namespace's server refuses that namespace's excess itself, instead of forwarding it.

use std::ops::Range;
use std::time::Duration;

use super::read_limit::{ReadLimit, ReadOutcome};
use super::{Admission, Overloaded, Ticket};
use crate::instant::Instant;
use crate::moving_rate::MovingRate;
use crate::queue::Holder;

/// The sources of an overload get this many small writes for each CPU second of reads. With its
/// commit and its merges, a write takes about 5 ms.
const WRITES_PER_READ_SECOND: f64 = 40.0;

/// Refused tenants are recorded by their hash. Collisions are common only if thousands are refused,
/// and then any tenant is likely to be.
const REFUSAL_BUCKET_COUNT: usize = 4096;
/// It spans the time in which a queue tries the long timeout again.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);

/// Covers the writes that have waited for a failover, their merges, and the first exchange of slots
/// that evens out the load of the survivors.
const FAILOVER_DURATION: Duration = Duration::from_secs(15);

/// Fallbacks that continue for longer are an overload, in which longer queues only delay the refusals.
const FAILOVER_DURATION_MAX: Duration = Duration::from_secs(30);

pub(super) struct SheddingState {
    read_limit: ReadLimit,
    refused_until: Vec<Instant>,
    write_rate: MovingRate<1>,
    /// From the first of the consecutive fallbacks until [`FAILOVER_DURATION`] after the latest.
    fallback_period: Range<Instant>,
}

/// A client's read in flight, until it is dropped.
pub struct ClientRead<'a> {
    admission: &'a Admission,
    holder: Holder,
    is_counted: bool,
    is_refused: bool,
}

impl SheddingState {
    pub(super) fn new(core_count: usize) -> Self {
        Self {
            read_limit: ReadLimit::new(core_count),
            refused_until: vec![Instant::default(); REFUSAL_BUCKET_COUNT],
            write_rate: MovingRate::default(),
            fallback_period: Range::default(),
        }
    }
}

impl Admission {
    /// Admits a client's read before it is routed.
    pub fn admit_client_read(
        &self,
        holder: impl Into<Holder>,
    ) -> Result<ClientRead<'_>, Overloaded> {
        let holder = holder.into();
        let (mut state, now) = (self.shedding.lock(), self.runtime.now());
        let is_counted = state.read_limit.is_active(now);
        state.read_limit.check_read(holder, now)?;
        if is_counted {
            state.read_limit.add_read(holder);
        }
        Ok(ClientRead { admission: self, holder, is_counted, is_refused: false })
    }

    /// Fails as [`Self::admit_client_read`] would, but admits nothing.
    pub fn check_client_read(&self, holder: Holder) -> Result<(), Overloaded> {
        self.shedding.lock().read_limit.check_read(holder, self.runtime.now())
    }

    /// Returns whether [`Self::admit_client_read`] may fail.
    pub fn is_limiting_client_reads(&self) -> bool {
        self.shedding.lock().read_limit.is_active(self.runtime.now())
    }

    /// Records that a read has left its failed owner. The backlog of a failover drains by itself, so
    /// meanwhile reads may wait as after a cache loss.
    pub fn record_failover(&self) {
        let (period, now) = (&mut self.shedding.lock().fallback_period, self.runtime.now());
        *period = if now < period.end { period.start } else { now }..now + FAILOVER_DURATION;
    }

    pub(super) fn is_in_failover(&self, now: Instant) -> bool {
        let Range { start, end } = self.shedding.lock().fallback_period;
        now < end.min(start + FAILOVER_DURATION_MAX)
    }

    /// Records that a read of `tenant` got a 429, from this node or from a peer.
    pub fn record_refused_read(&self, tenant: u64) {
        self.shedding.lock().refused_until[tenant as usize % REFUSAL_BUCKET_COUNT] =
            self.runtime.now() + REFUSAL_LIFETIME;
    }

    /// Returns whether the client of a refused request of `api_key` should retry it.
    pub fn allow_retry(&self, api_key: u64) -> bool {
        self.retry_budgets.take_retry(api_key, self.runtime.now())
    }

    /// Records that a request of `api_key` has succeeded, which refills the budget of its retries.
    pub fn record_answer(&self, api_key: u64) {
        self.retry_budgets.record_answer(api_key);
    }

    /// Returns whether reads are being refused for lack of CPU time.
    pub fn is_refusing_reads(&self) -> bool {
        let now = self.runtime.now();
        self.is_executor_overloaded(now)
            || self.read_functions.is_refusing(now)
            || self.slow_read_functions.is_refusing(now)
            || self.is_limiting_client_reads()
    }

    /// Returns whether the node is overloaded, and `tenant` sends more than its share of the reads.
    pub fn is_overload_source(&self, tenant: u64) -> bool {
        let until = self.shedding.lock().refused_until[tenant as usize % REFUSAL_BUCKET_COUNT];
        self.runtime.now() < until && self.is_refusing_reads()
    }

    /// Counts a small write of a source of the overload, unless it exceeds their share.
    pub(super) fn take_write_share(&self) -> bool {
        let (table, now) = (self.loads.lock(), self.runtime.now());
        let read_load = table.light_read_load.get_rate(now) + table.heavy_read_load.get_rate(now);
        self.shedding.lock().write_rate.try_increment(WRITES_PER_READ_SECOND * read_load, now)
    }

    fn is_executor_overloaded(&self, now: Instant) -> bool {
        self.read_polls.is_refusing(now) || self.read_forwards.is_refusing(now)
    }
}

impl ClientRead<'_> {
    /// Tells the queues of the read's `ticket` whether the limit has admitted it.
    pub fn attach_ticket(&self, ticket: &Ticket) {
        ticket.state.lock().has_passed_limit = self.is_counted;
    }

    /// Records that this node or a peer has refused the read.
    pub fn record_refusal(mut self) {
        let now = self.admission.runtime.now();
        if self.admission.is_executor_overloaded(now) {
            self.admission.shedding.lock().read_limit.activate_limit(now);
        }
        self.is_refused = true;
    }
}

impl Drop for ClientRead<'_> {
    fn drop(&mut self) {
        let Self { admission, holder, is_counted: true, is_refused } = *self else { return };
        let outcome = if is_refused {
            ReadOutcome::Refused
        } else if admission.is_executor_overloaded(admission.runtime.now()) {
            ReadOutcome::AnsweredUnderOverload
        } else {
            ReadOutcome::Answered
        };
        admission.shedding.lock().read_limit.remove_read(holder, outcome);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::{LoadConfig, MemoryBudgets, Runtime, VirtualPlatform};

    #[tokio::test(start_paused = true)]
    async fn continuous_fallbacks_end_the_failover_mode_until_they_pause() {
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let admission = Admission::new(runtime.clone(), LoadConfig::new(1), MemoryBudgets::new(0));
        for _ in 0..2 {
            for second in 0..60 {
                admission.record_failover();
                assert_eq!(admission.is_in_failover(runtime.now()), second < 30, "second {second}");
                sleep(Duration::from_secs(1)).await;
            }
            sleep(FAILOVER_DURATION).await;
        }
    }
}
