//! The memory and the threads of a coordinator's merges.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use futures::channel::oneshot;

use crate::model::limits::{RESULT_BYTES_MAX, RESULT_OVERHEAD_BYTES_MAX};
use crate::model::{IndexError, Result};
use crate::query::memory::check_working_size;
use crate::query::task::MergeHost;

/// The merges of a query hold this much without a reservation.
const UNRESERVED_BYTES_MAX: usize = 8 << 20;

/// One merge may hold as much as the largest result.
pub(super) const HELD_BYTES_MAX: usize = RESULT_BYTES_MAX + RESULT_OVERHEAD_BYTES_MAX;

/// Without a host, the plan that runs the only unit also accounts for its merge.
pub(super) struct MergeResources<'a> {
    pub(super) host: Option<&'a dyn MergeHost>,
    held_bytes: AtomicUsize,
}

/// The decoded size of what one merge holds, until it is dropped.
pub(super) struct HeldMemory<'a> {
    resources: &'a MergeResources<'a>,
    byte_count: usize,
}

/// Tells a function on the pool whether its query has ended. `None` outside the pool.
pub(super) struct Cancellation(Option<Weak<()>>);

impl<'a> MergeResources<'a> {
    pub(super) fn new(host: Option<&'a dyn MergeHost>) -> Self {
        Self { host, held_bytes: AtomicUsize::new(0) }
    }

    pub(super) fn hold_memory(&self) -> HeldMemory<'_> {
        HeldMemory { resources: self, byte_count: 0 }
    }

    /// Adds `byte_count` until the query ends.
    pub(super) async fn add_memory(&self, byte_count: usize) -> Result<()> {
        let total_bytes = self.held_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        match self.host {
            Some(host) if total_bytes > UNRESERVED_BYTES_MAX => {
                host.reserve_memory(total_bytes).await
            }
            _ => Ok(()),
        }
    }

    /// Runs `function`, on the pool if it `is_expensive`.
    pub(super) async fn run_function<T: Send + 'static>(
        &self,
        is_expensive: bool,
        function: impl FnOnce(&Cancellation) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let Some(host) = self.host.filter(|_| is_expensive) else {
            return function(&Cancellation(None));
        };
        let (caller, (sender, receiver)) = (Arc::new(()), oneshot::channel());
        let cancellation = Cancellation(Some(Arc::downgrade(&caller)));
        host.run_function(Box::new(move || drop(sender.send(function(&cancellation))))).await;
        receiver.await.unwrap_or(Err(IndexError::Cancelled))
    }
}

impl HeldMemory<'_> {
    pub(super) async fn set_size(&mut self, byte_count: usize) -> Result<()> {
        if self.resources.host.is_none() {
            return Ok(());
        }
        check_working_size(byte_count, HELD_BYTES_MAX)?;
        let previous_bytes = std::mem::replace(&mut self.byte_count, byte_count);
        self.resources.held_bytes.fetch_sub(previous_bytes, Ordering::Relaxed);
        self.resources.add_memory(byte_count).await
    }

    pub(super) async fn add_bytes(&mut self, byte_count: usize) -> Result<()> {
        self.set_size(self.byte_count + byte_count).await
    }
}

impl Drop for HeldMemory<'_> {
    fn drop(&mut self) {
        self.resources.held_bytes.fetch_sub(self.byte_count, Ordering::Relaxed);
    }
}

impl Cancellation {
    pub(super) fn check_query(&self) -> Result<()> {
        match &self.0 {
            Some(caller) if caller.strong_count() == 0 => Err(IndexError::Cancelled),
            _ => Ok(()),
        }
    }
}
