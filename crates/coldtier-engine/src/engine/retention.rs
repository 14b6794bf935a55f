//! Answers other nodes' requests to retain objects.

use crate::{CheckpointReply, CheckpointRequest, Engine, NamespaceName};

impl Engine {
    /// Answers the `request` of another node's branch operation about the owned namespace `name`.
    pub async fn answer_checkpoint_request(
        &self,
        name: &NamespaceName,
        request: CheckpointRequest,
    ) -> CheckpointReply {
        self.retention.answer_request(name, request).await
    }

    /// Returns the keys of the objects that pins on the given `incarnation` of namespace `name`
    /// protect, or `None` unless this node holds its pins.
    pub fn list_pinned_keys(&self, name: &NamespaceName, incarnation: u64) -> Option<Vec<String>> {
        self.retention.list_pinned_keys(name, incarnation)
    }

    /// Restarts, in the background, the grace period of the replaced objects among `keys` in the given
    /// `incarnation` of the owned namespace `name`.
    pub fn retain_copied_objects(&self, name: &NamespaceName, incarnation: u64, keys: Vec<String>) {
        self.retention.retain_copied_objects(name, incarnation, keys)
    }
}
