//! Bounds the memory of the responses that clients have not read yet.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::response::Response;
use bytes::{Buf, Bytes};
use coldtier_cluster::TransportError;
use coldtier_runtime::{Budget, FairQueue, MemoryBudgets, Permit, RequestKind, Runtime, Ticket};
use futures::FutureExt;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;

use super::budgets::BUDGET_TIMEOUT;
use crate::api::error::{ApiError, ErrorKind, Result};

/// Responses up to this size have a budget of their own, so that they never wait for a download.
const SMALL_RESPONSE_BYTES: u64 = 4 << 20;

/// The query memory that all responses may keep, which is at most half of it, and the wait for that.
const BORROWED_BYTES_MAX: u64 = 128 << 20;
const BORROW_TIMEOUT: Duration = Duration::from_millis(500);

/// A connection buffers this much anyway.
const FRAME_BYTES: usize = 64 << 10;
const UNRESERVED_BYTES_MAX: u64 = 2 * FRAME_BYTES as u64;

/// While others wait for its memory, a response is aborted after this many checks without progress,
/// or in all. Checks are counted instead of time, so that a pause of this process is no stall.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const STALLED_CHECK_COUNT_MAX: u32 = 10;
const CHECK_COUNT_MAX: u32 = 120;

tokio::task_local! {
    /// The read that is being routed.
    static CURRENT_READ: (Arc<PendingResponses>, Arc<Ticket>);
}

/// The extension of a peer's response that has its share of a budget already.
#[derive(Clone)]
struct ReceivedPermit(Arc<Permit>);

pub(in crate::api) struct PendingResponses {
    runtime: Runtime,
    /// The rest of a response beyond its share is query memory.
    budget: Arc<FairQueue>,
    small_budget: Arc<FairQueue>,
    borrowed_budget: Arc<FairQueue>,
}

/// The part of a response that its connection has not taken.
struct UnsentBytes {
    bytes: Bytes,
    _permit: Arc<Permit>,
    /// The memory beyond the share of a namespace.
    borrowed: Option<BorrowedMemory>,
}

/// Query memory that a response keeps.
struct BorrowedMemory {
    ticket: Arc<Ticket>,
    _permit: Permit,
}

/// `None` after an abort.
type SharedBytes = Mutex<Option<UnsentBytes>>;

impl PendingResponses {
    pub(super) fn new(runtime: Runtime, memory: &MemoryBudgets) -> Self {
        Self {
            runtime,
            budget: memory[Budget::LargeResponses].clone(),
            small_budget: memory[Budget::SmallResponses].clone(),
            borrowed_budget: FairQueue::new(
                "response memory",
                BORROWED_BYTES_MAX,
                BORROWED_BYTES_MAX,
            ),
        }
    }

    /// Runs `route_read`, within which [`reserve_peer_response`] charges `ticket`.
    pub(in crate::api) fn scope_read<F: Future>(
        self: &Arc<Self>,
        ticket: Arc<Ticket>,
        route_read: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        CURRENT_READ.scope((self.clone(), ticket), route_read)
    }

    /// Makes the `response` to a client's read count against the budget until it is sent.
    pub(in crate::api) async fn reserve_response(
        &self,
        mut response: Response,
        ticket: Arc<Ticket>,
    ) -> Result<Response> {
        let size = response.body().size_hint().lower();
        if size <= UNRESERVED_BYTES_MAX {
            return Ok(response);
        }
        let budget = self.select_budget(size);
        let (permit, borrowed) = match response.extensions_mut().remove() {
            Some(ReceivedPermit(permit)) => (permit, None),
            None => self.acquire_permit(size, ticket).await.ok_or_else(|| {
                ApiError::new(
                    ErrorKind::Overloaded,
                    TransportError::ResponseMemory(size).to_string(),
                )
            })?,
        };
        let (parts, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.expect("a response is in memory");
        let borrowed_budget = borrowed.as_ref().map(|_| &self.borrowed_budget);
        let budgets = [budget].into_iter().chain(borrowed_budget).cloned().collect();
        let unsent = Arc::new(Mutex::new(Some(UnsentBytes { bytes, _permit: permit, borrowed })));
        self.runtime.spawn(abort_stalled_response(
            self.runtime.clone(),
            budgets,
            Arc::downgrade(&unsent),
        ));
        Ok(Response::from_parts(parts, Body::new(ReservedBody { unsent, unsent_size: size })))
    }

    fn select_budget(&self, size: u64) -> &Arc<FairQueue> {
        if size <= SMALL_RESPONSE_BYTES { &self.small_budget } else { &self.budget }
    }

    /// Returns a permit of the budget, or else `Some(None)` if `ticket` has got query memory.
    fn reserve_at_once(&self, size: u64, ticket: &Ticket) -> Option<Option<Arc<Permit>>> {
        if size <= self.budget.get_share()
            && let Some(permit) =
                ticket.acquire_in_order(self.select_budget(size), size).now_or_never()
        {
            return Some(Some(permit.into()));
        }
        ticket.reserve_result_memory(size).now_or_never()?.ok().map(|()| None)
    }

    async fn acquire_permit(
        &self,
        size: u64,
        ticket: Arc<Ticket>,
    ) -> Option<(Arc<Permit>, Option<BorrowedMemory>)> {
        // The response exists already, so it may wait only as part of the memory of queries.
        if let Some(permit) = self.reserve_at_once(size, &ticket)? {
            return Some((permit, None));
        }
        ticket.shrink_memory(size);
        let acquire = |budget, timeout| {
            self.runtime
                .run_until(self.runtime.now() + timeout, ticket.acquire_in_order(budget, size))
        };
        let mut borrowed_permit = acquire(&self.borrowed_budget, BORROW_TIMEOUT).await.ok()?;
        let permit = acquire(self.select_budget(size), BUDGET_TIMEOUT).await.ok()?;
        let excess_size = size.saturating_sub(self.budget.get_share());
        ticket.shrink_memory(excess_size);
        borrowed_permit.shrink_to(excess_size);
        Some((
            permit.into(),
            (excess_size > 0).then_some(BorrowedMemory { ticket, _permit: borrowed_permit }),
        ))
    }
}

/// Returns the kind of the request that is being routed. Other work counts as a write.
pub(crate) fn get_current_request_kind() -> RequestKind {
    CURRENT_READ.try_with(|_| RequestKind::Read).unwrap_or(RequestKind::Write)
}

/// Reserves the memory of a peer's `response` to the current read, before its body is received. It
/// does not wait, since the peer has no budget for an unread response.
pub(crate) fn reserve_peer_response(
    response: &mut http::Response<impl HttpBody>,
) -> Result<(), TransportError> {
    let size = response.body().size_hint().lower();
    if size > UNRESERVED_BYTES_MAX
        && let Ok(reservation) =
            CURRENT_READ.try_with(|(responses, ticket)| responses.reserve_at_once(size, ticket))
        && let Some(permit) = reservation.ok_or(TransportError::ResponseMemory(size))?
    {
        response.extensions_mut().insert(ReceivedPermit(permit));
    }
    Ok(())
}

async fn abort_stalled_response(
    runtime: Runtime,
    budgets: Vec<Arc<FairQueue>>,
    unsent: Weak<SharedBytes>,
) {
    let (mut previous_size, mut stalled_check_count) = (0, 0);
    for check_count in 1.. {
        runtime.sleep(CHECK_INTERVAL).await;
        let Some(unsent) = unsent.upgrade() else { return };
        let mut unsent = unsent.lock();
        let Some(UnsentBytes { bytes, borrowed, .. }) = &*unsent else { return };
        stalled_check_count =
            if bytes.len() == previous_size { stalled_check_count + 1 } else { 0 };
        previous_size = bytes.len();
        if (stalled_check_count >= STALLED_CHECK_COUNT_MAX || check_count >= CHECK_COUNT_MAX)
            && (budgets.iter().any(|budget| budget.has_waiters())
                || borrowed.as_ref().is_some_and(|b| b.ticket.is_query_memory_contended()))
        {
            *unsent = None;
        }
    }
}

/// Copies each frame, since a slice in the connection's buffer would keep all bytes allocated.
struct ReservedBody {
    unsent: Arc<SharedBytes>,
    unsent_size: u64,
}

impl HttpBody for ReservedBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.is_end_stream() {
            return Poll::Ready(None);
        }
        let frame = self.unsent.lock().as_mut().map(|UnsentBytes { bytes, .. }| {
            let frame = Bytes::copy_from_slice(&bytes[..bytes.len().min(FRAME_BYTES)]);
            bytes.advance(frame.len());
            frame
        });
        self.unsent_size -= frame.as_ref().map_or(0, Bytes::len) as u64;
        let create_error = || io::Error::other("the client has not read the response in time");
        Poll::Ready(Some(frame.map(Frame::data).ok_or_else(create_error)))
    }

    fn is_end_stream(&self) -> bool {
        self.unsent_size == 0
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.unsent_size)
    }
}

#[cfg(test)]
mod tests {
    use coldtier_runtime::{Admission, LoadConfig, VirtualPlatform};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn responses_of_peers_are_reserved_once_and_before_their_bodies() {
        const RESPONSE_BYTES: u64 = 16 << 20;
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let admission =
            Admission::new(runtime.clone(), LoadConfig::new(1), MemoryBudgets::new(512 << 20));
        let responses = Arc::new(PendingResponses::new(runtime, admission.get_memory_budgets()));
        let body = Bytes::from(vec![0; RESPONSE_BYTES as usize]);
        let mut received = Vec::new();
        let error = loop {
            assert!(received.len() as u64 * RESPONSE_BYTES <= 256 << 20);
            let ticket = admission.issue_ticket(0, RequestKind::Read, Duration::from_secs(60));
            let mut response = Response::new(Body::from(body.clone()));
            let reserve = async { reserve_peer_response(&mut response) };
            match responses.scope_read(ticket.clone(), reserve).await {
                Ok(()) => received.push((response, ticket)),
                Err(error) => break error,
            }
        };
        assert_eq!(error, TransportError::ResponseMemory(RESPONSE_BYTES));
        assert!(received.len() as u64 * RESPONSE_BYTES > responses.budget.get_share());
        // Each of the later ones gets the memory of one that was sent.
        for (response, ticket) in received {
            let result = responses.reserve_response(response, ticket).now_or_never();
            assert!(result.is_some_and(|result| result.is_ok()));
        }
    }
}
