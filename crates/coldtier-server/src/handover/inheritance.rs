//! Answers strong reads without storage while a slot changes its owner. See `journal/handover.md`.
//!
//! The previous owner's head includes every write of its own ownership term and of earlier ones, and the
//! new owner knows its own writes. While the new owner holds a lease, there are no others.

use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::Predecessor;
use coldtier_engine::{HeadUpdate, HeadVersion, NamespaceName};

use super::Handover;
use crate::rpc::PeerMessage;

/// After this long without a reply, storage is the faster source.
const INHERIT_TIMEOUT: Duration = Duration::from_millis(100);

impl Handover {
    /// During a handover to this node, returns the sequence of a cached head that includes every
    /// write acknowledged before this call.
    pub(crate) async fn inherit_head(&self, name: &NamespaceName, key_slot: u16) -> Option<u64> {
        // Outside a handover, this is the only cost.
        self.cluster.find_predecessor(key_slot)?;
        // The lease must hold after the instant that the request confirms.
        let request = self.engine.create_head_request(name);
        let Predecessor { member, epoch, succeeded_at } =
            self.cluster.find_predecessor(key_slot)?;
        if !request.can_inherit(succeeded_at) {
            return None;
        }
        let known = request.get_known_version();
        let message = PeerMessage::InheritHead { name: name.clone(), known, epoch };
        let deadline = self.runtime.now() + INHERIT_TIMEOUT;
        let update: Option<HeadUpdate> =
            self.peers.send_message(&member, &message, deadline).await?;
        let sequence = request.apply_update(update?).await.ok()?;
        self.engine.create_working_set(name).load_head_objects(&[]);
        self.inherited_read_count.fetch_add(1, Ordering::Relaxed);
        Some(sequence)
    }

    pub(crate) fn export_term_head(
        &self,
        name: &NamespaceName,
        known: &HeadVersion,
        epoch: u64,
    ) -> Option<HeadUpdate> {
        let activated_at = self.cluster.get_past_activation(name.compute_slot(), epoch)?;
        self.engine.export_term_head(name, known, activated_at)
    }
}
