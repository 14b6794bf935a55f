//! Keeps each pin on the owner of its namespace, and on the member that would follow that owner.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::{NamespaceName, PinCopy, PinKey, PinState};
use futures::{StreamExt, stream};

use super::Handover;
use crate::rpc::PeerMessage;

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const SEND_CONCURRENCY: usize = 8;

/// The least time between two passes over the pins, since each of their queries renews one.
const PASS_INTERVAL: Duration = Duration::from_millis(50);

/// The delay after a failed message. It doubles up to the second while the failures continue.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);

/// For each pin, another node that has it, and the state of its copy.
pub(crate) type PinHolders = BTreeMap<PinKey, (Incarnation, PinState)>;

impl Handover {
    pub(super) async fn copy_pins(self: Arc<Self>) {
        let mut retry_delay = Duration::ZERO;
        loop {
            let epoch = self.cluster.get_map().get_epoch();
            let pins = self.engine.list_transferable_pins();
            self.pin_holders.lock().retain(|key, _| pins.contains_key(key));
            // An expired pin is freed by the next pass.
            let last_expiry = pins.values().map(|state| state.expires_at).max();
            let copies = stream::iter(pins).map(|(key, state)| self.copy_pin(key, state));
            let results: Vec<_> = copies.buffer_unordered(SEND_CONCURRENCY).collect().await;
            retry_delay = match results.contains(&false) {
                true => (retry_delay * 2).clamp(RETRY_DELAY_MIN, RETRY_DELAY_MAX),
                false => Duration::ZERO,
            };
            let next_pass_at = self.runtime.now() + retry_delay.max(PASS_INTERVAL);
            let wait_for_work = async {
                self.runtime.sleep_until(next_pass_at).await;
                match last_expiry {
                    _ if !retry_delay.is_zero() => {}
                    Some(time) => {
                        let _ =
                            self.runtime.run_until(time, self.engine.wait_for_pin_change()).await;
                    }
                    None => self.engine.wait_for_pin_change().await,
                }
            };
            tokio::select! {
                biased;
                () = self.cluster.wait_for_newer_map(epoch), if last_expiry.is_some() => {}
                () = wait_for_work => {}
            }
        }
    }

    /// Returns false if the pin `key` is missing on a node that needs it.
    async fn copy_pin(&self, key: PinKey, state: PinState) -> bool {
        let Some(receiver) = self.find_pin_receiver(&key.0) else { return true };
        let holder = self.pin_holders.lock().get(&key).copied();
        if holder.is_some_and(|(node, copied)| node == receiver.incarnation && copied >= state) {
            return true;
        }
        let Some((copy, copied)) = self.engine.export_pin(&key) else { return true };
        let (message, deadline) =
            (PeerMessage::KeepPin(copy.into()), self.runtime.now() + SEND_TIMEOUT);
        let is_kept = self.peers.send_message(&receiver, &message, deadline).await == Some(true);
        self.pin_holders.lock().extend(is_kept.then_some((key, (receiver.incarnation, copied))));
        is_kept
    }

    /// Returns the owner of namespace `name`, or its successor if that is this node.
    fn find_pin_receiver(&self, name: &NamespaceName) -> Option<Member> {
        let (map, key_slot) = (self.cluster.get_map(), name.compute_slot());
        match map.get_slot(key_slot).owner? {
            owner if owner == self.cluster.get_incarnation() => {
                self.cluster.predict_successor(key_slot)
            }
            owner => map.find_member(owner).cloned(),
        }
    }

    /// Handles [`PeerMessage::KeepPin`].
    pub(crate) async fn keep_pin(&self, copy: PinCopy) -> bool {
        let Some(key) = self.engine.import_pin(copy).await else { return false };
        // A successor does not send the pin back.
        let owner = self.cluster.get_map().get_slot(key.0.compute_slot()).owner;
        let owner = owner.filter(|&owner| owner != self.cluster.get_incarnation());
        let state = self.engine.list_transferable_pins().remove(&key);
        self.pin_holders.lock().extend(owner.zip(state).map(|holder| (key, holder)));
        true
    }
}
