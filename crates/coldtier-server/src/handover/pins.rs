//! Keeps each pin on the owner of its namespace, and on the member that would follow that owner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::{NamespaceName, PinCopy, PinKey, PinState};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Semaphore;

use super::Handover;
use crate::rpc::PeerMessage;

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const SEND_CONCURRENCY: usize = 8;

/// The least time between two passes over the pins, since each of their queries renews one.
const PASS_INTERVAL: Duration = Duration::from_millis(50);

/// The delay after a failed copy of one pin. It doubles up to the second while the failures continue.
const RETRY_DELAY_MIN: Duration = Duration::from_millis(250);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);

/// For each pin, another node that has it, and the state of its copy.
pub(crate) type PinHolders = BTreeMap<PinKey, (Incarnation, PinState)>;

impl Handover {
    pub(super) async fn copy_pins(self: Arc<Self>) {
        let send_permits = [(); 2].map(|()| Semaphore::new(SEND_CONCURRENCY));
        let (mut copies, mut pending_keys) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let epoch = self.cluster.get_map().get_epoch();
            let pins = self.engine.list_transferable_pins();
            self.pin_holders.lock().retain(|key, _| pins.contains_key(key));
            // An expired pin is freed by the next pass.
            let last_expiry = pins.values().map(|state| state.expires_at).max();
            for (key, state) in pins {
                if self.find_outdated_receiver(&key, state).is_some()
                    && pending_keys.insert(key.clone())
                {
                    copies.push(self.copy_pin_with_retries(key, state, &send_permits));
                }
            }
            let next_pass_at = self.runtime.now() + PASS_INTERVAL;
            let wait_for_work = async {
                let mut has_finished_copy = false;
                while let Ok(Some(key)) = self.runtime.run_until(next_pass_at, copies.next()).await
                {
                    has_finished_copy |= pending_keys.remove(&key);
                }
                self.runtime.sleep_until(next_pass_at).await;
                let wait_for_change = async {
                    tokio::select! {
                        biased;
                        () = self.engine.wait_for_pin_change() => {}
                        Some(key) = copies.next() => {
                            pending_keys.remove(&key);
                        }
                    }
                };
                match last_expiry {
                    // The pin may have changed during its copy.
                    _ if has_finished_copy => {}
                    Some(time) => _ = self.runtime.run_until(time, wait_for_change).await,
                    None => wait_for_change.await,
                }
            };
            tokio::select! {
                biased;
                () = self.cluster.wait_for_newer_map(epoch), if last_expiry.is_some() => {}
                () = wait_for_work => {}
            }
        }
    }

    /// Returns `key` once no node needs that pin. Retries have permits of their own, so a pin that its
    /// receiver cannot decrypt delays no other.
    async fn copy_pin_with_retries(
        &self,
        key: PinKey,
        state: PinState,
        [first_permits, retry_permits]: &[Semaphore; 2],
    ) -> PinKey {
        let (mut permits, mut retry_delay) = (first_permits, RETRY_DELAY_MIN);
        loop {
            let (permit, epoch) = (permits.acquire().await, self.cluster.get_map().get_epoch());
            if self.copy_pin(key.clone(), state).await {
                return key;
            }
            drop(permit);
            let retry_at = self.runtime.now() + retry_delay;
            let _ = self.runtime.run_until(retry_at, self.cluster.wait_for_newer_map(epoch)).await;
            (permits, retry_delay) = (retry_permits, RETRY_DELAY_MAX.min(retry_delay * 2));
        }
    }

    /// Returns the node that needs the pin `key`, unless it has a copy with `state`.
    fn find_outdated_receiver(&self, key: &PinKey, state: PinState) -> Option<Member> {
        let (receiver, holder) =
            (self.find_pin_receiver(&key.0)?, self.pin_holders.lock().get(key).copied());
        (holder.is_none_or(|(node, copied)| node != receiver.incarnation || copied < state))
            .then_some(receiver)
    }

    /// Returns false if the pin `key` is missing on a node that needs it.
    async fn copy_pin(&self, key: PinKey, state: PinState) -> bool {
        let Some(receiver) = self.find_outdated_receiver(&key, state) else { return true };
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
