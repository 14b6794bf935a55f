use std::sync::Arc;

use coldtier_runtime::Instant;

use crate::{Idempotency, RequestAttempt, WriteGuard, WritePosition};

/// The conditions under which a write may commit. Dropping the write's future withdraws it, unless
/// its group is being applied.
#[derive(Clone)]
pub struct WriteOptions {
    /// Random bits that identify this attempt on every node.
    pub commit_id: u128,
    /// The client's `Idempotency-Key`.
    pub idempotency: Option<Idempotency>,
    /// Identifies the attempts of a call that has no key.
    pub attempt: Option<RequestAttempt>,
    /// Orders the write among overlapping ones. See [`crate::Engine::register_write`].
    pub position: Option<WritePosition>,
    /// No group starts to apply the write after this instant.
    pub deadline: Instant,
    /// Checked before each swap.
    pub guard: Arc<dyn WriteGuard>,
}

/// Admits every swap.
struct NoGuard;

impl WriteGuard for NoGuard {
    fn check_write(&self) -> Result<(), crate::OwnershipError> {
        Ok(())
    }
}

impl WriteOptions {
    /// Creates the options of a write that this node makes by itself, and that has no position.
    pub fn without_client(commit_id: u128, deadline: Instant) -> Self {
        let guard = Arc::new(NoGuard);
        Self { commit_id, idempotency: None, attempt: None, position: None, deadline, guard }
    }

    /// Adopts the deadline to which [`crate::Engine::attempt_write`] has extended this write.
    pub fn refresh_deadline(&mut self) {
        let position = self.position.as_ref();
        let extended = position.and_then(|p| p.access_context(|context| context.extended_deadline));
        self.deadline = self.deadline.max(extended.unwrap_or_default());
    }
}
