//! A lease on every slot that a test grants and revokes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use coldtier_engine::{
    CheckpointReply, CheckpointRequest, CommitPermit, Engine, NamespaceName, Ownership,
    OwnershipError, WriteGuard,
};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(crate) struct TestOwnership {
    pub(crate) activated_at: Arc<Mutex<Option<Instant>>>,
    /// `None` is the latest.
    pub(crate) write_version: Arc<Mutex<Option<FormatVersion>>>,
    pub(crate) foreign_slot: Arc<OnceLock<ForeignSlot>>,
}

/// A slot whose checkpoints another engine commits.
pub(crate) struct ForeignSlot {
    pub(crate) slot: u16,
    pub(crate) owner: Arc<Engine>,
    pub(crate) reply_lengths: Arc<Mutex<Vec<usize>>>,
}

impl WriteGuard for TestOwnership {
    fn check_write(&self) -> Result<(), OwnershipError> {
        Ok(())
    }
}

#[async_trait]
impl CommitPermit for TestOwnership {
    async fn wait_for_lease(&self, _: Instant) -> Result<(), OwnershipError> {
        self.activated_at.lock().map(drop).ok_or(OwnershipError::NotOwner)
    }
}

#[async_trait]
impl Ownership for TestOwnership {
    fn get_activation_time(&self, slot: u16) -> Option<Instant> {
        let is_foreign = self.foreign_slot.get().is_some_and(|foreign| foreign.slot == slot);
        self.activated_at.lock().filter(|_| !is_foreign)
    }

    fn get_confirmed_period(&self, slot: u16) -> Option<Range<Instant>> {
        self.get_activation_time(slot).map(|time| time..time)
    }

    fn get_write_version(&self) -> FormatVersion {
        self.write_version.lock().unwrap_or(FormatVersion::LATEST)
    }

    async fn request_checkpoint(
        &self,
        name: &NamespaceName,
        request: CheckpointRequest,
        _: Instant,
    ) -> CheckpointReply {
        let foreign = self.foreign_slot.get().ok_or("the test has no peer")?;
        let reply = foreign.owner.answer_checkpoint_request(name, request).await?;
        foreign.reply_lengths.lock().push(reply.len());
        Ok(reply)
    }

    async fn acquire_commit_permit(
        &self,
        _: u16,
        deadline: Instant,
    ) -> Result<Box<dyn CommitPermit>, OwnershipError> {
        self.wait_for_lease(deadline).await?;
        Ok(Box::new(self.clone()))
    }
}
