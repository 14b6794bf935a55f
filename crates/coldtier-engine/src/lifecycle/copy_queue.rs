//! Limits the copies that share this node's bandwidth, so that each meets its deadline.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use super::Lifecycle;
use crate::namespace::Namespace;
use crate::{OwnershipError, Result, WriteGuard, WriteOptions};

/// The largest source and the running copies of each size class. Each has its own queue, so that no
/// copy waits for a much longer one.
const SIZE_CLASSES: [(u64, usize); 3] = [(16 << 20, 32), (1 << 30, 8), (u64::MAX, 4)];

const GUARD_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The permits of a node's copies.
pub(crate) struct CopyQueue {
    size_classes: [Semaphore; SIZE_CLASSES.len()],
    /// The block cache passes one striped object at a time, and fails a waiting one at its deadline.
    striped_copies: Semaphore,
}

impl Default for CopyQueue {
    fn default() -> Self {
        Self {
            size_classes: SIZE_CLASSES.map(|(_, copy_count)| Semaphore::new(copy_count)),
            striped_copies: Semaphore::new(1),
        }
    }
}

impl Lifecycle {
    /// Waits until a copy of `byte_count` bytes may start, and adds that time to its deadline.
    pub(super) async fn admit_copy(
        &self,
        byte_count: u64,
        has_stripes: bool,
        destination: &Namespace,
        options: &mut WriteOptions,
    ) -> Result<Vec<SemaphorePermit<'_>>> {
        let CopyQueue { size_classes, striped_copies } = &self.copy_queue;
        let class_index = SIZE_CLASSES.partition_point(|&(bytes_max, _)| bytes_max < byte_count);
        let semaphores = [has_stripes.then_some(striped_copies), Some(&size_classes[class_index])];
        let (queued_at, mut permits) = (self.runtime.now(), Vec::new());
        for semaphore in semaphores.into_iter().flatten() {
            permits.push(tokio::select! {
                biased;
                permit = semaphore.acquire() => permit.expect("the semaphore is never closed"),
                error = self.wait_for_copy_cancellation(destination, &*options.guard) => {
                    return Err(error.into());
                }
            });
        }
        options.deadline = options.deadline + (self.runtime.now() - queued_at);
        Ok(permits)
    }

    /// Completes when a copy can no longer commit: `guard` refuses it, or `destination` has moved.
    pub(super) async fn wait_for_copy_cancellation(
        &self,
        destination: &Namespace,
        guard: &dyn WriteGuard,
    ) -> OwnershipError {
        let wait_until_refused = async {
            loop {
                self.runtime.sleep(GUARD_CHECK_INTERVAL).await;
                if let Err(error) = guard.check_write() {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            error = wait_until_refused => error,
            () = self.committer.wait_until_moved(destination) => OwnershipError::NotOwner,
        }
    }
}
