//! Bounds the requests that wait for their client while no budget counts their buffers.

use std::collections::BTreeMap;

use coldtier_runtime::MemoryLimits;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::api::error::{ApiError, ErrorKind, Result};

/// The memory of such a request, with its connection and the unreserved start of its body.
const UPLOAD_BYTES: u64 = 48 << 10;

/// They may have the reservable memory divided by this.
const MEMORY_DIVISOR: u64 = 8;

pub(super) struct WaitingUploads {
    count_max: usize,
    state: Mutex<WaitState>,
}

#[derive(Default)]
struct WaitState {
    /// Dropping one ends its wait. They are in the order of their latest progress.
    waiters: BTreeMap<u64, oneshot::Sender<()>>,
    next_id: u64,
}

impl WaitingUploads {
    pub(super) fn new(limits: MemoryLimits) -> Self {
        let count_max = (limits.get_reservable_bytes() / MEMORY_DIVISOR / UPLOAD_BYTES) as usize;
        Self { count_max, state: Mutex::default() }
    }

    /// Waits for the next `frame` of a body. Fails if too many others wait, and none for longer.
    pub(super) async fn wait_for_frame<F: Future>(&self, frame: F) -> Result<F::Output> {
        let displacement = async {
            let (sender, receiver) = oneshot::channel();
            let id = self.add_waiter(sender);
            scopeguard::defer!(drop(self.state.lock().waiters.remove(&id)));
            receiver.await.ok();
        };
        tokio::select! {
            biased;
            frame = frame => Ok(frame),
            () = displacement => {
                let message = format!(
                    "the request body has stalled for longer than {} other unfinished ones",
                    self.count_max
                );
                Err(ApiError::new(ErrorKind::BodyTimeout, message))
            }
        }
    }

    fn add_waiter(&self, sender: oneshot::Sender<()>) -> u64 {
        let WaitState { waiters, next_id } = &mut *self.state.lock();
        *next_id += 1;
        waiters.insert(*next_id, sender);
        if waiters.len() > self.count_max {
            waiters.pop_first();
        }
        *next_id
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn only_the_longest_wait_beyond_the_limit_fails() {
        let uploads = WaitingUploads { count_max: 2, state: Mutex::default() };
        let start_wait = || {
            let mut wait = Box::pin(uploads.wait_for_frame(pending::<()>()));
            assert!(wait.as_mut().now_or_never().is_none());
            wait
        };
        let mut first = start_wait();
        drop(start_wait());
        let mut second = start_wait();
        assert!(uploads.wait_for_frame(ready(())).now_or_never().unwrap().is_ok());
        assert!(first.as_mut().now_or_never().is_none());
        let _third = start_wait();
        let error = first.now_or_never().unwrap().unwrap_err();
        assert_eq!(error.get_kind(), ErrorKind::BodyTimeout);
        assert!(second.as_mut().now_or_never().is_none());
    }
}
