//! Passes pins to the next owner of their namespace. See `journal/pin-transfer.md`.
//!
//! A copy may be late or outdated, so its receiver trusts only the namespace's current head. That records
//! the last purge, which has ended the pins of all earlier heads.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use coldtier_storage::ETag;
use serde::{Deserialize, Serialize};

use super::Retention;
use super::snapshot_pins::{SnapshotPin, push_pin};
use crate::commit::{CommitScope, Mutation};
use crate::error::CommitResult;
use crate::head::delta::{HeadDelta, KnownSegments};
use crate::head::{Divergence, Head, Log, StoredHead};
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result, WriteOutcome};

/// A copy outlives its pin by this much, so that not every use of the pin needs a new one.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);

/// For this long after an activation, a missing pin may still be on its way.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
const TRANSFER_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A namespace and one of its snapshot versions.
pub type PinKey = (NamespaceName, u64);

/// Orders the pins of one key. A merge or a purge gives a version a later head, which outlasts the earlier.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PinState {
    sequence: u64,
    /// When the pin ends, unless it is used.
    pub expires_at: Instant,
}

/// A pin in a message to another node.
#[derive(Serialize, Deserialize)]
pub struct PinCopy {
    name: NamespaceName,
    head: HeadDelta,
    stored_length: u64,
    etag: String,
    /// The time until the pin expires, unless it is used.
    timeout: Duration,
    /// The time until it expires in any case.
    lifetime: Duration,
}

impl fmt::Debug for PinCopy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PinCopy({})", self.name)
    }
}

impl SnapshotPin {
    pub(super) fn get_state(&self) -> PinState {
        PinState { sequence: self.stored.head.log.sequence, expires_at: self.expires_at }
    }

    fn is_transferable(&self, now: Instant) -> bool {
        self.expires_at > now && self.transferable_until > Some(now)
    }

    fn is_purged(&self, current: &Log) -> bool {
        self.stored.head.log.sequence < current.extension_v5.purge_sequence
    }
}

/// Records a purge in the head.
struct PurgeRecord;

#[async_trait]
impl Mutation for PurgeRecord {
    async fn apply(&self, _: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.log.extension_v5.purge_sequence = head.log.sequence + 1;
        Ok(WriteOutcome::default())
    }
}

impl Retention {
    /// Ends the pins of the owned `namespace`, and their copies on all nodes.
    pub(crate) async fn end_pins(&self, namespace: &Arc<Namespace>) -> CommitResult<()> {
        if self.format.get_write_version() >= FormatVersion::V5
            && namespace.get_cached_head().stored.head.contents.is_some()
        {
            self.committer.commit_mutation(namespace, Arc::new(PurgeRecord), None).await?;
        }
        self.snapshot_pins.remove_pins(&namespace.name);
        Ok(())
    }

    /// Implements [`crate::Engine::wait_for_pin_change`].
    pub(crate) async fn wait_for_pin_change(&self) {
        self.snapshot_pins.1.notified().await;
    }

    /// Implements [`crate::Engine::list_transferable_pins`].
    pub(crate) fn list_transferable_pins(&self) -> BTreeMap<PinKey, PinState> {
        let (mut states, now) = (BTreeMap::<_, PinState>::new(), self.runtime.now());
        let mut pins = self.snapshot_pins.0.lock();
        pins.retain(|pin| pin.expires_at > now);
        for pin in pins.iter().filter(|pin| pin.is_transferable(now)) {
            let key = (pin.name.clone(), pin.stored.head.log.snapshot_version);
            let state = states.entry(key).or_default();
            *state = pin.get_state().max(*state);
        }
        states
    }

    /// Implements [`crate::Engine::export_pin`].
    pub(crate) fn export_pin(&self, (name, version): &PinKey) -> Option<(PinCopy, PinState)> {
        let (pins, now) = (self.snapshot_pins.0.lock(), self.runtime.now());
        let candidates =
            pins.iter().filter(|pin| pin.has_snapshot(name, *version) && pin.is_transferable(now));
        let pin = candidates.max_by_key(|pin| pin.get_state())?;
        let expires_at = pin.expires_at + RENEWAL_INTERVAL * u32::from(pin.activated_at.is_some());
        let (stored, lifetime) = (pin.stored.clone(), pin.transferable_until? - now);
        drop(pins);
        let (known, write_version) = (KnownSegments::default(), self.format.get_write_version());
        let copy = PinCopy {
            name: name.clone(),
            head: HeadDelta::new(name, stored.head.clone(), &known, write_version),
            stored_length: stored.encoded_length,
            etag: stored.etag.as_ref()?.to_string(),
            timeout: expires_at - now,
            lifetime,
        };
        Some((copy, PinState { sequence: stored.head.log.sequence, expires_at }))
    }

    /// Implements [`crate::Engine::import_pin`].
    pub(crate) async fn import_pin(&self, copy: PinCopy) -> Option<PinKey> {
        let PinCopy { name, head, stored_length, etag, timeout, lifetime } = copy;
        let received_at = self.runtime.now();
        let head = head.assemble_head(&name, &[], &self.key_ring).await.ok()?;
        let (version, namespace) = (head.log.snapshot_version, self.registry.open_namespace(&name));
        let pin = SnapshotPin {
            name: name.clone(),
            stored: StoredHead::new(head, ETag::new(etag), stored_length),
            activated_at: None,
            expires_at: received_at + timeout.min(lifetime),
            expires_at_max: Some(received_at + lifetime),
            transferable_until: Some(received_at + lifetime),
        };
        let mut pins = self.snapshot_pins.0.lock();
        let is_copy = |other: &SnapshotPin| {
            other.has_snapshot(&name, version) && other.activated_at.is_none()
        };
        // A purge on this node must not keep the objects of a copy that arrives during it.
        if !pin.is_purged(&namespace.get_cached_head().stored.head.log)
            && !pins.iter().any(|other| is_copy(other) && other.get_state() >= pin.get_state())
        {
            pins.retain(|other| !is_copy(other));
            push_pin(&mut pins, pin);
            self.snapshot_pins.1.notify_one();
        }
        Some((name, version))
    }

    /// Like [`Self::renew_pin`], but also adopts a pin of an earlier ownership term, and confirms its key.
    pub(crate) async fn load_pin(
        &self,
        name: &NamespaceName,
        version: u64,
        head: Arc<StoredHead>,
    ) -> Result<Arc<StoredHead>> {
        let pinned = match self.renew_pin(name, version, head) {
            Err(EngineError::SnapshotExpired(_)) => Box::pin(self.adopt_pin(name, version)).await?,
            result => result?,
        };
        // After a rotation, the pinned head has another key than the current one.
        Ok(Box::pin(pinned.unseal(&self.key_ring)).await?)
    }

    async fn adopt_pin(&self, name: &NamespaceName, version: u64) -> Result<Arc<StoredHead>> {
        let is_candidate = |pin: &SnapshotPin| {
            pin.has_snapshot(name, version) && pin.is_transferable(self.runtime.now())
        };
        let activated_at = self.check_pin_ownership(name)?;
        while !self.snapshot_pins.0.lock().iter().any(is_candidate) {
            if self.format.get_write_version() < FormatVersion::V5
                || self.runtime.now() - activated_at >= TRANSFER_TIMEOUT
            {
                return Err(EngineError::SnapshotExpired(version));
            }
            self.runtime.sleep(TRANSFER_CHECK_INTERVAL).await;
        }
        // The head of an eventual query may lack a purge of an earlier ownership term.
        let current = self.head_cache.get_current_head(name).await?;
        let log = &current.head.log;
        for pin in self.snapshot_pins.0.lock().iter_mut().filter(|pin| is_candidate(pin)) {
            // A store that has lost commits gives their versions to other snapshots.
            let is_lost = log.find_divergence(&pin.stored.head.log) == Some(Divergence::Proven);
            if !pin.is_purged(log) && !is_lost {
                (pin.activated_at, pin.expires_at_max) =
                    (Some(activated_at), pin.transferable_until);
            }
        }
        self.renew_pin(name, version, current.clone())
    }
}
