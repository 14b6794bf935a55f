//! Keeps a snapshot readable across requests, while later writes and compactions replace it.
//!
//! A pin is a head in the owner's memory, whose objects the owner does not collect. Losing it fails
//! the next query and never changes an answer. See `journal/export.md`. It is valid in one ownership term,
//! and [`super::pin_copies`] passes it to the next.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::Retention;
use crate::context::compute_remaining_time;
use crate::head::{Head, ObjectName, StoredHead};
use crate::{EngineError, NamespaceName, OwnershipError, Result};

/// A pin expires this long after its last use.
const PIN_TIMEOUT: Duration = Duration::from_secs(600);

/// Above this size of all pinned heads, the least recently used ones are evicted. Likewise for copies.
const PINNED_BYTES_MAX: u64 = 32 << 20;

/// The least size that a pin is charged, which limits the list to 1,024 entries.
const PIN_BYTES_MIN: u64 = 32 << 10;

/// The pinned heads of a node, the most recently used last.
#[derive(Default)]
pub(crate) struct SnapshotPins(pub(super) Mutex<VecDeque<SnapshotPin>>, pub(super) Notify);

pub(super) struct SnapshotPin {
    pub(super) name: NamespaceName,
    pub(super) stored: Arc<StoredHead>,
    /// The activation of the pin's ownership term, or `None` in a copy from another node.
    pub(super) activated_at: Option<Instant>,
    pub(super) expires_at: Instant,
    /// The latest expiry that the erasure deadline allows, once a newer head has replaced `stored`.
    pub(super) expires_at_max: Option<Instant>,
    /// The same for another ownership term, which does not know when that happened. `None` while heads do
    /// not record purges.
    pub(super) transferable_until: Option<Instant>,
}

/// Appends `pin`, after evicting the least recently used ones of its kind.
pub(super) fn push_pin(pins: &mut VecDeque<SnapshotPin>, pin: SnapshotPin) {
    let is_same_kind =
        |other: &SnapshotPin| other.activated_at.is_some() == pin.activated_at.is_some();
    let mut byte_count: u64 =
        pins.iter().filter(|other| is_same_kind(other)).map(SnapshotPin::count_bytes).sum();
    pins.retain(|other| {
        let is_evicted = byte_count >= PINNED_BYTES_MAX && is_same_kind(other);
        byte_count -= if is_evicted { other.count_bytes() } else { 0 };
        !is_evicted
    });
    pins.push_back(pin);
}

impl SnapshotPins {
    pub(crate) fn remove_pin(&self, name: &NamespaceName, version: u64) {
        self.0.lock().retain(|pin| !pin.has_snapshot(name, version));
    }

    pub(crate) fn remove_pins(&self, name: &NamespaceName) {
        self.0.lock().retain(|pin| pin.name != *name);
    }

    /// Pins `current` if it has `version`, and otherwise renews the pin of that version from the ownership term
    /// with `activated_at`. Returns the pinned head.
    fn insert_pin(
        &self,
        name: &NamespaceName,
        version: u64,
        current: Arc<StoredHead>,
        activated_at: Instant,
        find_transfer_limit: impl FnOnce(&Head, Option<Instant>) -> Option<Instant>,
        now: Instant,
    ) -> Option<Arc<StoredHead>> {
        let mut pins = self.0.lock();
        let is_valid = |pin: &&SnapshotPin| {
            pin.has_snapshot(name, version)
                && pin.expires_at > now
                && pin.stored.head.log.incarnation == current.head.log.incarnation
                // A release by the previous owner makes an activation earlier.
                && pin.activated_at >= Some(activated_at)
        };
        // The heads of one version give the same answers, and the current one retains no garbage.
        let stored = match current.head.log.snapshot_version == version {
            true => current,
            false => pins.iter().filter(is_valid).max_by_key(|pin| pin.get_state())?.stored.clone(),
        };
        let is_same_head = |pin: &&SnapshotPin| {
            pin.name == *name && pin.stored.head.log.sequence == stored.head.log.sequence
        };
        let expires_at_max = pins.iter().find(is_same_head).and_then(|pin| pin.expires_at_max);
        let expires_at = expires_at_max.unwrap_or(now + PIN_TIMEOUT).min(now + PIN_TIMEOUT);
        pins.retain(|pin| !pin.has_snapshot(name, version) && pin.expires_at > now);
        let pin = SnapshotPin {
            name: name.clone(),
            stored: stored.clone(),
            activated_at: Some(activated_at),
            expires_at,
            expires_at_max,
            transferable_until: find_transfer_limit(&stored.head, expires_at_max),
        };
        push_pin(&mut pins, pin);
        self.1.notify_one();
        Some(stored)
    }

    /// Returns the objects that pins on the given `incarnation` of namespace `name` protect.
    pub(crate) fn list_objects(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        now: Instant,
    ) -> Vec<ObjectName> {
        let mut pins = self.0.lock();
        pins.retain(|pin| pin.expires_at > now);
        (pins.iter())
            .filter(|pin| pin.name == *name && pin.stored.head.log.incarnation == incarnation)
            .flat_map(|pin| pin.stored.head.list_live_objects())
            .collect()
    }
}

impl SnapshotPin {
    pub(super) fn has_snapshot(&self, name: &NamespaceName, version: u64) -> bool {
        self.stored.head.log.snapshot_version == version && self.name == *name
    }

    fn count_bytes(&self) -> u64 {
        self.stored.encoded_length.max(PIN_BYTES_MIN)
    }
}

impl Retention {
    /// Makes each pin of a head before `current` end before its rows can become overdue for erasure.
    /// Those were deleted in that head, or have been since it was replaced.
    pub(crate) fn limit_outdated_pins(&self, name: &NamespaceName, current: &Head) {
        for pin in self.snapshot_pins.0.lock().iter_mut() {
            let head = &pin.stored.head;
            if pin.expires_at_max.is_none()
                && pin.name == *name
                && head.log.sequence < current.log.sequence
            {
                let expires_at = self.compute_pin_limit(head);
                pin.expires_at_max = Some(expires_at);
                pin.expires_at = pin.expires_at.min(expires_at);
            }
        }
    }

    /// Returns when a pin of `head` must end if a newer head replaces that now.
    fn compute_pin_limit(&self, head: &Head) -> Instant {
        let age_max = self.config.get_pin_age_max();
        let times_ms = head.contents.iter().flat_map(|c| c.deletion_times_ms.values());
        let lifetime = times_ms.map(|&ms| compute_remaining_time(&self.runtime, ms, age_max)).min();
        // Rows that are overdue already would otherwise fail every export until their sweep.
        let lifetime_min = (age_max - self.config.get_rewrite_delay()) / 2;
        self.runtime.now() + lifetime.unwrap_or(age_max).max(lifetime_min)
    }

    /// Implements [`crate::Engine::list_pinned_keys`].
    pub(crate) fn list_pinned_keys(
        &self,
        name: &NamespaceName,
        incarnation: u64,
    ) -> Option<Vec<String>> {
        self.ownership.get_activation_time(name.compute_slot())?;
        let objects = self.snapshot_pins.list_objects(name, incarnation, self.runtime.now());
        Some(objects.iter().map(|object| object.get_key(name)).collect())
    }

    /// Fails unless this node is the one that holds the pins of namespace `name`. Returns the
    /// activation of its ownership term.
    pub(crate) fn check_pin_ownership(&self, name: &NamespaceName) -> Result<Instant> {
        let period = self.ownership.get_confirmed_period(name.compute_slot());
        period.map(|period| period.start).ok_or_else(create_absent_owner_error)
    }

    /// Returns a head of snapshot `version`, and renews its pin. While the `current` head has that
    /// version, no earlier pin is needed, so an idle namespace is unaffected by a failover.
    pub(crate) fn renew_pin(
        &self,
        name: &NamespaceName,
        version: u64,
        current: Arc<StoredHead>,
    ) -> Result<Arc<StoredHead>> {
        current.head.get_contents(name)?;
        let activated_at = match self.check_pin_ownership(name) {
            Err(_) if current.head.log.snapshot_version == version => return Ok(current),
            result => result?,
        };
        let records_purges = self.format.get_write_version() >= FormatVersion::V5;
        let find_limit = |head: &Head, limit: Option<Instant>| {
            records_purges.then(|| limit.unwrap_or_else(|| self.compute_pin_limit(head)))
        };
        let now = self.runtime.now();
        (self.snapshot_pins.insert_pin(name, version, current, activated_at, find_limit, now))
            // Without a lease, a later owner may have the pin.
            .ok_or_else(|| match self.ownership.get_activation_time(name.compute_slot()) {
                Some(_) => EngineError::SnapshotExpired(version),
                None => create_absent_owner_error(),
            })
    }
}

fn create_absent_owner_error() -> EngineError {
    let message = "the namespace's owner, which holds its pinned snapshots, does not answer";
    OwnershipError::Unavailable(message.into()).into()
}
