//! Limits the copies that share this node's bandwidth, so that each meets its deadline.

use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::namespace::Namespace;
use crate::{Engine, OwnershipError, Result, WriteOptions};

/// The largest source and the running copies of each size class. Each has its own queue, so that no
/// copy waits for a much longer one.
const SIZE_CLASSES: [(u64, usize); 3] = [(16 << 20, 32), (1 << 30, 8), (u64::MAX, 4)];

const GUARD_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The permits of a node's copies, by size class.
pub(crate) struct CopyQueue([Semaphore; SIZE_CLASSES.len()]);

impl Default for CopyQueue {
    fn default() -> Self {
        Self(SIZE_CLASSES.map(|(_, copy_count)| Semaphore::new(copy_count)))
    }
}

impl Engine {
    /// Waits until a copy of `byte_count` bytes may start, and adds that time to its deadline.
    pub(super) async fn admit_copy(
        &self,
        byte_count: u64,
        destination: &Namespace,
        options: &mut WriteOptions,
    ) -> Result<SemaphorePermit<'_>> {
        let class_index = SIZE_CLASSES.partition_point(|&(bytes_max, _)| bytes_max < byte_count);
        let queued_at = self.runtime.now();
        let wait_until_refused = async {
            loop {
                self.runtime.sleep(GUARD_CHECK_INTERVAL).await;
                if let Err(error) = options.guard.check_write() {
                    return error;
                }
            }
        };
        let permit = tokio::select! {
            biased;
            permit = self.copy_queue.0[class_index].acquire() => permit,
            error = wait_until_refused => return Err(error.into()),
            () = self.wait_until_moved(destination) => return Err(OwnershipError::NotOwner.into()),
        };
        options.deadline = options.deadline + (self.runtime.now() - queued_at);
        Ok(permit.expect("the semaphore is never closed"))
    }
}
