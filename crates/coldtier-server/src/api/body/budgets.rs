//! Reserves the memory of request bodies. [`Budget`] has the stages and their sizes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use coldtier_runtime::{
    BodyClass, BodyStage, Budget, FairQueue, MemoryBudgets, Permit, Runtime, Ticket,
};
use futures::FutureExt;

use super::SMALL_BODY_BYTES;
use super::gzip::{GZIP_MAGIC, get_declared_size};
use crate::api::Route;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::wire::DECODED_BYTES_MAX;

/// The longest wait of a large body for memory, after which it gets a 429. This wait paces a bulk
/// load, so it is much longer than that of other requests.
pub(super) const BUDGET_TIMEOUT: Duration = Duration::from_secs(10);
/// The same before it is received from a client. Its write has no deadline yet, and waits in the socket.
const BULK_QUEUE_TIMEOUT: Duration = Duration::from_secs(45);
/// The longest stall of a body that does not fit the budget of stalled ones, while others wait for its memory.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// A parsed write counts as its body, or as its decoded size divided by this if that is more.
const DECODED_SIZE_DIVISOR: usize = 2;

/// The same if its rows stay in its body. It then holds some bytes for each, and the buffers of a
/// build. The limit excludes a second one of that size, but no ordinary bulk write.
const DEFERRED_SIZE_DIVISOR: usize = 8;
const DEFERRED_BYTES_MAX: usize = 32 << 20;

/// The compression ratio that is assumed until a large body has shown one, and the greatest.
const INITIAL_COMPRESSION_RATIO: usize = 4;
const COMPRESSION_RATIO_MAX: usize = 16;

pub(in crate::api) struct BodyBudgets {
    runtime: Runtime,
    memory: MemoryBudgets,
    /// That of the latest large compressed write of a client.
    compression_ratio: AtomicUsize,
}

impl BodyBudgets {
    pub(super) fn new(runtime: Runtime, memory: MemoryBudgets) -> Self {
        Self { runtime, memory, compression_ratio: INITIAL_COMPRESSION_RATIO.into() }
    }

    pub(super) fn select_budget(
        &self,
        stage: BodyStage,
        size: usize,
        route: &Route,
    ) -> &Arc<FairQueue> {
        let class = match (size <= SMALL_BODY_BYTES, route.is_write()) {
            (true, false) => BodyClass::SmallRead,
            (true, true) => BodyClass::SmallWrite,
            (false, false) => BodyClass::LargeRead,
            (false, true) => BodyClass::LargeWrite,
        };
        &self.memory[Budget::Bodies(stage, class)]
    }

    /// Returns the budget of the decompressed form of `body`, if that is compressed.
    pub(in crate::api) fn find_decompressed_budget(
        &self,
        body: &[u8],
        route: &Route,
    ) -> Option<&Arc<FairQueue>> {
        let select = || self.select_budget(BodyStage::Decompressed, get_declared_size(body), route);
        body.starts_with(&GZIP_MAGIC).then(select)
    }

    /// Waits until a write of `size` bytes, whose values take `decoded_size`, may be parsed.
    pub(in crate::api) async fn reserve_parsed_write(
        &self,
        size: usize,
        decoded_size: usize,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<Permit> {
        let amount = match decoded_size {
            ..=DECODED_BYTES_MAX => size.max(decoded_size / DECODED_SIZE_DIVISOR),
            _ => DEFERRED_BYTES_MAX.min(decoded_size / DEFERRED_SIZE_DIVISOR),
        };
        self.reserve_amount(BodyStage::Parsed, size, amount, route, ticket).await
    }

    /// Waits until a body of `size` bytes, which counts as `amount`, fits the budget of `stage`.
    pub(super) async fn reserve_amount(
        &self,
        stage: BodyStage,
        size: usize,
        amount: usize,
        route: &Route,
        ticket: &Ticket,
    ) -> Result<Permit> {
        check_body_size(size, route)?;
        let budget = self.select_budget(stage, size, route);
        if size <= SMALL_BODY_BYTES {
            return Ok(ticket.acquire_permit(budget, amount as u64).await?);
        }
        let is_from_client = matches!(stage, BodyStage::FromClient);
        let timeout = if is_from_client { BULK_QUEUE_TIMEOUT } else { BUDGET_TIMEOUT };
        let now = self.runtime.now();
        // A body that would time out is refused at once, and its client waits instead.
        let would_time_out = is_from_client && ticket.predict_wait(budget) > Some(timeout);
        let deadline = if would_time_out { now } else { now + timeout };
        let acquisition = ticket.acquire_in_order(budget, amount as u64);
        self.runtime.run_until(deadline, acquisition).await.map_err(|_| {
            ApiError::new(
                if would_time_out { ErrorKind::BulkBacklog } else { ErrorKind::Overloaded },
                format!("the node has no memory for a request body of {size} bytes"),
            )
        })
    }

    /// Returns about the decompressed size of a large compressed write of `size` bytes.
    pub(super) fn predict_decompressed_size(&self, size: usize) -> usize {
        size * self.compression_ratio.load(Ordering::Relaxed)
    }

    /// Makes later uploads wait as if the large `body` of a client were not compressed. Otherwise
    /// they would wait for their decompression instead, which counts toward their deadlines.
    pub(in crate::api) fn charge_decompressed_size(
        &self,
        body: &[u8],
        ticket: &Ticket,
    ) -> Option<Permit> {
        if body.len() <= SMALL_BODY_BYTES || !body.starts_with(&GZIP_MAGIC) {
            return None;
        }
        let budget = &self.memory[Budget::Bodies(BodyStage::FromClient, BodyClass::LargeWrite)];
        let ratio = (get_declared_size(body) + body.len() / 2) / body.len();
        self.compression_ratio.store(ratio.clamp(1, COMPRESSION_RATIO_MAX), Ordering::Relaxed);
        let size = (get_declared_size(body) as u64).min(budget.get_share());
        Some(ticket.enqueue_started(budget, size.checked_sub(body.len() as u64)?))
    }

    /// Returns the most bytes that a stalled body may have received to leave the budget of its stage.
    pub(super) fn get_stalled_size_max(&self) -> usize {
        self.memory[Budget::StalledBodies].get_share() as usize
    }

    /// Returns a permit for the `size` bytes of a stalled body, or `None` if it stays in `budget`.
    pub(super) fn admit_stalled_body(
        &self,
        size: usize,
        stall_duration: Duration,
        budget: &FairQueue,
        ticket: &Ticket,
    ) -> Result<Option<Permit>> {
        let acquire = || {
            ticket.acquire_in_order(&self.memory[Budget::StalledBodies], size as u64).now_or_never()
        };
        let permit = (size <= self.get_stalled_size_max()).then(acquire).flatten();
        if permit.is_none() && stall_duration >= STALL_TIMEOUT && budget.has_waiters() {
            let message = format!(
                "the request body has stalled for {stall_duration:?}, and other requests need its memory"
            );
            return Err(ApiError::new(ErrorKind::BodyTimeout, message));
        }
        Ok(permit)
    }
}

pub(super) fn check_body_size(size: usize, route: &Route) -> Result<()> {
    let size_limit = route.get_body_limit();
    if size > size_limit {
        let message = format!("the body has {size} bytes, expected at most {size_limit}");
        return Err(ApiError::new(ErrorKind::BodyTooLarge, message));
    }
    Ok(())
}
