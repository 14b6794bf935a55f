//! A lease on every slot that a test grants and revokes.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use coldtier_engine::{
    CheckpointReply, CheckpointRequest, ClusterFormat, ClusterServices, CommitPermit, Engine,
    NamespaceName, Ownership, OwnershipError, ReadMode, ReadStatistics, ReplicaClient,
    RetentionClient, ScatteredHead, SegmentObject, UnitClient, UnitObject, WriteGuard,
};
use coldtier_index::format::FormatVersion;
use coldtier_index::query::{BoundRequest, QueryResponse};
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

    async fn acquire_commit_permit(
        &self,
        _: u16,
        deadline: Instant,
    ) -> Result<Box<dyn CommitPermit>, OwnershipError> {
        self.wait_for_lease(deadline).await?;
        Ok(Box::new(self.clone()))
    }
}

impl ClusterFormat for TestOwnership {
    fn get_write_version(&self) -> FormatVersion {
        self.write_version.lock().unwrap_or(FormatVersion::LATEST)
    }
}

/// No other node answers.
#[async_trait]
impl RetentionClient for TestOwnership {
    async fn request_pinned_keys(&self, _: &NamespaceName, _: u64) -> Option<Vec<String>> {
        None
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

    async fn request_object_retention(&self, _: &NamespaceName, _: u64, _: &[String]) {}
}

#[async_trait]
impl ReplicaClient for TestOwnership {
    async fn stage_object(&self, _: &NamespaceName, _: SegmentObject) {}
}

/// No worker answers, so only writes reach a scattered namespace.
#[async_trait]
impl UnitClient for TestOwnership {
    async fn scatter_query(
        &self,
        _: ScatteredHead,
        _: Arc<BoundRequest>,
        _: ReadMode,
        _: Instant,
        _: &mut ReadStatistics,
    ) -> coldtier_engine::Result<QueryResponse> {
        Err(OwnershipError::Unavailable("the test has no worker".into()).into())
    }

    async fn delegate_query(
        &self,
        _: ScatteredHead,
        _: BoundRequest,
        _: coldtier_engine::ColdSearch,
        _: Instant,
        _: &mut ReadStatistics,
    ) -> coldtier_engine::Delegation {
        coldtier_engine::Delegation::Local(Box::new(()))
    }

    async fn prefetch_units(&self, _: ScatteredHead) {}

    async fn stage_units(&self, _: ScatteredHead, _: Vec<UnitObject>) {}
}

impl TestOwnership {
    pub(crate) fn create_services(&self) -> ClusterServices {
        let adapter = Arc::new(self.clone());
        ClusterServices {
            ownership: adapter.clone(),
            format: adapter.clone(),
            retention_client: adapter.clone(),
            replica_client: adapter,
            unit_client: None,
            build_client: None,
        }
    }
}
