//! Answers other nodes' requests to retain objects.

use std::collections::BTreeMap;

use crate::{CheckpointReply, CheckpointRequest, Engine, NamespaceName, PinCopy, PinKey, PinState};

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

    /// Returns the state of each pin, or copy of one, that another owner could serve.
    pub fn list_transferable_pins(&self) -> BTreeMap<PinKey, PinState> {
        self.retention.list_transferable_pins()
    }

    /// Completes once a pin has been added or renewed since the previous call.
    pub async fn wait_for_pin_change(&self) {
        self.retention.wait_for_pin_change().await
    }

    /// Returns a copy of the pin `key`, and the state of that copy.
    pub fn export_pin(&self, key: &PinKey) -> Option<(PinCopy, PinState)> {
        self.retention.export_pin(key)
    }

    /// Keeps `copy` in case this node owns its namespace. Returns `None` if it cannot be decrypted.
    pub async fn import_pin(&self, copy: PinCopy) -> Option<PinKey> {
        self.retention.import_pin(copy).await
    }

    /// Restarts, in the background, the grace period of the replaced objects among `keys` in the given
    /// `incarnation` of the owned namespace `name`.
    pub fn retain_copied_objects(&self, name: &NamespaceName, incarnation: u64, keys: Vec<String>) {
        self.retention.retain_copied_objects(name, incarnation, keys)
    }
}
