//! Bounds the number and the lifetime of the connections that have sent no authenticated request.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The signal that closes each connection, in the order of acceptance.
type CloseSignals = Arc<Mutex<BTreeMap<u64, Arc<Notify>>>>;

#[derive(Default)]
pub(super) struct UnauthenticatedConnections {
    close_signals: CloseSignals,
    next_id: u64,
}

impl UnauthenticatedConnections {
    pub(super) fn add_connection(&mut self) -> Arc<Authentication> {
        let (id, close_signal) = (self.next_id, Arc::<Notify>::default());
        self.next_id += 1;
        self.close_signals.lock().insert(id, close_signal.clone());
        let close_signals = self.close_signals.clone();
        Arc::new(Authentication { id, close_signal, close_signals, is_complete: false.into() })
    }

    /// Closes the oldest connection, if there are more than `retained_count`.
    pub(super) fn close_oldest_connection(&self, retained_count: usize) {
        let mut close_signals = self.close_signals.lock();
        if close_signals.len() > retained_count
            && let Some((_, close_signal)) = close_signals.pop_first()
        {
            close_signal.notify_one();
        }
    }
}

/// The state of one connection's authentication.
pub(super) struct Authentication {
    id: u64,
    close_signal: Arc<Notify>,
    close_signals: CloseSignals,
    is_complete: AtomicBool,
}

impl Authentication {
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete.load(Ordering::Relaxed)
    }

    pub(super) fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Relaxed);
        self.close_signals.lock().remove(&self.id);
    }

    /// Runs `task`. Fails if the connection is unauthenticated after `timeout`, or when it is closed
    /// in favor of a newer one.
    pub(super) async fn run_task<T>(
        &self,
        timeout: Duration,
        task: impl Future<Output = std::io::Result<T>>,
    ) -> std::io::Result<T> {
        let is_expired = async {
            let _ = tokio::time::timeout(timeout, self.close_signal.notified()).await;
            !self.is_complete()
        };
        tokio::select! {
            biased;
            result = task => result,
            true = is_expired => Err(std::io::ErrorKind::TimedOut.into()),
        }
    }
}

impl Drop for Authentication {
    fn drop(&mut self) {
        self.close_signals.lock().remove(&self.id);
    }
}
