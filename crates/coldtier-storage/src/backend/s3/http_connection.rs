//! An HTTP/1 connection that is driven by the task of its current request.
//!
//! A task for each connection would cost two thread wake-ups for each request, and two polls for
//! each buffer of its body. See `journal/cold-read-cpu.md`.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::FutureExt;
use futures::task::AtomicWaker;
use hyper::client::conn::http1;
use tokio::time::Instant;

use super::connector::Connection;
use super::request_body::ProgressBody;

/// An idle connection keeps its read buffer, which the library would let grow to 408 KiB.
const BUFFER_LENGTH: usize = 64 << 10;
/// After this many polls that woke themselves, the task yields.
const POLL_COUNT_MAX: usize = 8;

const WAITING: u8 = 0;
const POLLING: u8 = 1;
const WOKEN: u8 = 2;

pub(super) struct HttpConnection {
    pub(super) sender: http1::SendRequest<ProgressBody>,
    pub(super) opened_at: Instant,
    /// Reads and writes the socket, until the connection ends.
    driver: Option<Pin<Box<http1::Connection<Connection, ProgressBody>>>>,
    filter: Arc<WakeFilter>,
}

/// Absorbs the wake-ups that the driver and its channels send each other within one poll.
#[derive(Default)]
struct WakeFilter {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for WakeFilter {
    fn wake(self: Arc<Self>) {
        if self.state.compare_exchange(POLLING, WOKEN, Ordering::SeqCst, Ordering::SeqCst)
            == Err(WAITING)
        {
            self.task.wake();
        }
    }
}

impl HttpConnection {
    pub(super) async fn open(stream: Connection) -> hyper::Result<Self> {
        let (sender, driver) =
            http1::Builder::new().max_buf_size(BUFFER_LENGTH).handshake(stream).await?;
        let (driver, opened_at) = (Some(Box::pin(driver)), Instant::now());
        Ok(Self { sender, opened_at, driver, filter: Arc::default() })
    }

    /// Polls a response or its body, and does the I/O for it. Errors arrive through `poll_result`.
    pub(super) fn drive_poll<T>(
        &mut self,
        context: &mut Context<'_>,
        mut poll_result: impl FnMut(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.filter.task.register(context.waker());
        let waker = Waker::from(self.filter.clone());
        let inner_context = &mut Context::from_waker(&waker);
        for _ in 0..POLL_COUNT_MAX {
            self.filter.state.store(POLLING, Ordering::SeqCst);
            self.driver.take_if(|driver| driver.as_mut().poll(inner_context).is_ready());
            let result = poll_result(inner_context);
            if self.filter.state.swap(WAITING, Ordering::SeqCst) == POLLING || result.is_ready() {
                return result;
            }
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    /// Returns whether the connection is open and can take a request. It then wakes no task.
    pub(super) fn check_idle(&mut self) -> bool {
        self.filter.task.take();
        // The end of the stream must be noticed even if the task has used up its budget.
        self.driver.take_if(|driver| tokio::task::unconstrained(driver).now_or_never().is_some());
        self.driver.is_some() && self.sender.is_ready()
    }
}
