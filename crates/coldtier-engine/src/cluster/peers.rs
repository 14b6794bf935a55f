//! The requests that the engine sends to other nodes.

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::head::delta::KnownSegments;
use crate::head::{BranchAttempt, ObjectName};
use crate::{NamespaceName, Result, SegmentObject};

/// What a branch operation asks of the owner of its source.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckpointRequest(pub(crate) RequestKind);

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RequestKind {
    /// Caches the head. The reply is empty.
    Prefetch,
    /// Commits the checkpoint `id`. The reply is a `HeadDelta` from `known` to its snapshot.
    Create { id: u128, attempt: BranchAttempt, known: KnownSegments },
    /// Commits the checkpoint `id` of `objects`, if each is live or in a restore point. The reply is empty.
    Share { id: u128, attempt: BranchAttempt, objects: Vec<ObjectName> },
}

/// The reply to a [`CheckpointRequest`], or the cause of its failure.
pub type CheckpointReply = Result<Bytes, String>;

/// Asks the owners of other namespaces about the objects that they retain.
#[async_trait]
pub trait RetentionClient: Send + Sync {
    /// Returns the result of [`crate::Engine::list_pinned_keys`] on the owner, if that answers.
    async fn request_pinned_keys(
        &self,
        name: &NamespaceName,
        incarnation: u64,
    ) -> Option<Vec<String>>;

    /// Returns the result of [`crate::Engine::answer_checkpoint_request`] on the owner, or why that has
    /// not answered by `deadline`.
    async fn request_checkpoint(
        &self,
        name: &NamespaceName,
        request: CheckpointRequest,
        deadline: Instant,
    ) -> CheckpointReply;

    /// Tries to run [`crate::Engine::retain_copied_objects`] on the owner.
    async fn request_object_retention(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        keys: &[String],
    );
}

/// Reaches the read replicas of this node's namespaces.
#[async_trait]
pub trait ReplicaClient: Send + Sync {
    /// Gives the replicas of namespace `name` a bounded time to load `object` before its commit.
    async fn stage_object(&self, name: &NamespaceName, object: SegmentObject);
}
