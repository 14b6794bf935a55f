//! Bounds the memory of the responses that clients have not read yet.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::response::Response;
use bytes::{Buf, Bytes};
use coldtier_runtime::{FairQueue, Permit, Runtime, Ticket};
use futures::FutureExt;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;

use super::BUDGET_TIMEOUT;
use crate::api::error::{ApiError, ErrorKind, Result};

/// The budget, and what one namespace may hold of it. The rest of a larger response is query memory.
const BUDGET_BYTES: u64 = 208 << 20;
const SHARE_BYTES: u64 = 96 << 20;

/// Responses up to this size have a budget of their own, so that they never wait for a download.
const SMALL_RESPONSE_BYTES: u64 = 4 << 20;
const SMALL_BUDGET_BYTES: u64 = 48 << 20;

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

pub(in crate::api) struct PendingResponses {
    runtime: Runtime,
    budget: Arc<FairQueue>,
    small_budget: Arc<FairQueue>,
    borrowed_budget: Arc<FairQueue>,
}

/// The part of a response that its connection has not taken.
struct UnsentBytes {
    bytes: Bytes,
    _permit: Permit,
    /// The memory beyond [`SHARE_BYTES`].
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
    pub(super) fn new(runtime: Runtime) -> Self {
        Self {
            runtime,
            budget: FairQueue::new("response memory", SHARE_BYTES, BUDGET_BYTES),
            small_budget: FairQueue::new(
                "response memory",
                SMALL_BUDGET_BYTES / 2,
                SMALL_BUDGET_BYTES,
            ),
            borrowed_budget: FairQueue::new(
                "response memory",
                BORROWED_BYTES_MAX,
                BORROWED_BYTES_MAX,
            ),
        }
    }

    /// Makes the `response` to a client's read count against the budget until it is sent.
    pub(in crate::api) async fn reserve_response(
        &self,
        response: Response,
        ticket: Arc<Ticket>,
    ) -> Result<Response> {
        let size = response.body().size_hint().lower();
        if size <= UNRESERVED_BYTES_MAX {
            return Ok(response);
        }
        let budget = if size <= SMALL_RESPONSE_BYTES { &self.small_budget } else { &self.budget };
        let (permit, borrowed) =
            self.acquire_permit(budget, size, ticket).await.ok_or_else(|| {
                let message = format!("the node has no memory for a response of {size} bytes");
                ApiError::new(ErrorKind::Overloaded, message)
            })?;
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

    async fn acquire_permit(
        &self,
        budget: &Arc<FairQueue>,
        size: u64,
        ticket: Arc<Ticket>,
    ) -> Option<(Permit, Option<BorrowedMemory>)> {
        if size <= SHARE_BYTES
            && let Some(permit) = ticket.acquire_in_order(budget, size).now_or_never()
        {
            return Some((permit, None));
        }
        // The response exists already, so it may wait only as part of the memory of queries.
        ticket.reserve_result_memory(size).now_or_never()?.ok()?;
        ticket.shrink_memory(size);
        let acquire = |budget, timeout| {
            self.runtime
                .run_until(self.runtime.now() + timeout, ticket.acquire_in_order(budget, size))
        };
        let mut borrowed_permit = acquire(&self.borrowed_budget, BORROW_TIMEOUT).await.ok()?;
        let permit = acquire(budget, BUDGET_TIMEOUT).await.ok()?;
        let excess_size = size.saturating_sub(SHARE_BYTES);
        ticket.shrink_memory(excess_size);
        borrowed_permit.shrink_to(excess_size);
        Some((
            permit,
            (excess_size > 0).then_some(BorrowedMemory { ticket, _permit: borrowed_permit }),
        ))
    }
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
