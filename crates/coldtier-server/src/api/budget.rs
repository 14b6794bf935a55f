//! Memory for request bodies, of which one namespace may hold only a share.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use coldtier_engine::NamespaceName;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The memory for one kind of body at one stage. A permit is one byte.
///
/// A request waits for its namespace's share first, so a namespace with a backlog or a stalled
/// upload neither exhausts the node's memory nor fills the queue for it.
pub(super) struct Budget {
    node: Arc<Semaphore>,
    share_bytes: usize,
    /// The shares in use. Requests without a namespace have one in common.
    shares: Mutex<HashMap<Option<NamespaceName>, Weak<Semaphore>>>,
}

/// Bytes of a [`Budget`], until it is dropped.
pub(super) struct Reservation([OwnedSemaphorePermit; 2]);

impl Budget {
    pub(super) fn new(share_bytes: usize, capacity_bytes: usize) -> Self {
        Self {
            node: Arc::new(Semaphore::new(capacity_bytes)),
            share_bytes,
            shares: Mutex::default(),
        }
    }

    /// Waits for `size` bytes, or for the whole share if that is less.
    pub(super) async fn reserve_bytes(
        &self,
        name: Option<&NamespaceName>,
        size: usize,
    ) -> Reservation {
        let acquire = async |semaphore: Arc<Semaphore>| {
            let permit = semaphore.acquire_many_owned(size.min(self.share_bytes) as u32).await;
            permit.expect("no semaphore of a budget is closed")
        };
        Reservation([acquire(self.open_share(name)).await, acquire(self.node.clone()).await])
    }

    fn open_share(&self, name: Option<&NamespaceName>) -> Arc<Semaphore> {
        let (key, mut shares) = (name.cloned(), self.shares.lock());
        if let Some(share) = shares.get(&key).and_then(Weak::upgrade) {
            return share;
        }
        // Pruning a full table and doubling the remainder takes amortized constant time.
        if shares.len() == shares.capacity() {
            shares.retain(|_, share| share.strong_count() > 0);
            let used_count = shares.len();
            shares.reserve(used_count);
        }
        let share = Arc::new(Semaphore::new(self.share_bytes));
        shares.insert(key, Arc::downgrade(&share));
        share
    }
}

impl Reservation {
    /// Returns the bytes beyond `size` to the budget.
    pub(super) fn shrink_to(&mut self, size: usize) {
        for permit in &mut self.0 {
            drop(permit.split(permit.num_permits().saturating_sub(size)));
        }
    }
}
