//! Lets an owner ask a forwarder whether the client of a write still waits for it.
//!
//! The forwarder also closes its connection when the client leaves, but a partition or packet loss
//! can deliver that notice long after the request. See `journal/promise-check.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_runtime::TaskClass;
use parking_lot::Mutex;

use crate::Cluster;
use crate::context::Context;
use crate::map::Incarnation;
use crate::peer::Message;
use crate::timing::PROBE_TIMEOUT;

type IsAwaited = Arc<dyn Fn() -> bool + Send + Sync>;

/// The writes that this node has forwarded and that have no response yet, by commit id.
#[derive(Default)]
pub(crate) struct ForwardedWrites(Mutex<BTreeMap<u128, IsAwaited>>);

impl ForwardedWrites {
    pub(crate) fn is_awaited(&self, commit_id: u128) -> bool {
        let is_awaited = self.0.lock().get(&commit_id).cloned();
        is_awaited.is_some_and(|is_awaited| is_awaited())
    }
}

/// Makes this node confirm one forwarded write, until it is dropped.
pub struct WriteRegistration {
    context: Arc<Context>,
    commit_id: u128,
}

impl Drop for WriteRegistration {
    fn drop(&mut self) {
        self.context.forwarded_writes.0.lock().remove(&self.commit_id);
    }
}

impl Cluster {
    /// Answers [`Self::confirm_write`] for `commit_id` with the result of `is_awaited`.
    pub fn register_write(
        &self,
        commit_id: u128,
        is_awaited: impl Fn() -> bool + Send + Sync + 'static,
    ) -> WriteRegistration {
        self.context.forwarded_writes.0.lock().insert(commit_id, Arc::new(is_awaited));
        WriteRegistration { context: self.context.clone(), commit_id }
    }

    /// Returns whether `forwarder` states within half a second that the write is still awaited.
    /// A draining forwarder is not asked, because it closes its port before its last responses.
    pub async fn confirm_write(&self, forwarder: Incarnation, commit_id: u128) -> bool {
        let (context, map) = (&self.context, self.get_map());
        let Some(member) = map.find_member(forwarder) else { return false };
        member.is_draining || {
            let message = Message::ConfirmWrite { commit_id };
            let request = context.peers.send(&map, member, &message, PROBE_TIMEOUT);
            context.runtime.spawn_scoped(TaskClass::Control, request).await.is_some()
        }
    }
}
