//! The state and the dependencies that a node's tasks share, and their access to the stored map.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{
    ETag, GetOutcome, RequestClass, RequestContext, Storage, StorageError, SwapOutcome,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::forwarded_writes::ForwardedWrites;
use crate::map::{Incarnation, MapDecodeError, PREFIX_BYTES, RoutingMap};
use crate::peer::{Message, Peers};
use crate::state::State;
use crate::successor::SuccessorCache;
use crate::tasks::coordinator::Inbox;
use crate::timing::{
    ADOPTION_DELAY_MAX, DOWNLOAD_TIMEOUT, HEDGED_DOWNLOAD_DURATION_MAX, LEASE_DURATION,
    VETO_TIMEOUT,
};

/// An edit that loses this many races is abandoned. Its requesters submit it again.
const EDIT_ATTEMPT_COUNT: usize = 3;

#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Decode(#[from] MapDecodeError),
    #[error("object {MAP_KEY} was deleted or replaced by another cluster's; restart this node")]
    Replaced,
}

pub(crate) struct Context {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) format_version_max: u8,
    pub(crate) peers: Peers,
    pub(crate) forwarded_writes: ForwardedWrites,
    pub(crate) state: RwLock<State>,
    /// Signaled after each change of `state`, which includes each lease renewal.
    pub(crate) state_changed: Notify,
    /// Held while the whole map is read after its prefix.
    pub(crate) download_lock: tokio::sync::Mutex<()>,
    pub(crate) successors: Mutex<SuccessorCache>,
    pub(crate) inbox: Mutex<Inbox>,
    pub(crate) inbox_changed: Notify,
}

impl Context {
    pub(crate) fn get_map(&self) -> Arc<RoutingMap> {
        self.state.read().map.clone()
    }

    pub(crate) fn get_incarnation(&self) -> Incarnation {
        self.state.read().identity.incarnation
    }

    pub(crate) fn update_state(&self, update: impl FnOnce(&mut State, Instant)) {
        update(&mut self.state.write(), self.runtime.now());
        self.state_changed.notify_waiters();
    }

    /// Evaluates `select` now and after each state change until it returns a value.
    pub(crate) async fn wait_for<T>(&self, select: impl Fn(&State, Instant) -> Option<T>) -> T {
        loop {
            let changed = self.state_changed.notified();
            if let Some(value) = select(&self.state.read(), self.runtime.now()) {
                return value;
            }
            changed.await;
        }
    }

    pub(crate) async fn wait_until(&self, condition: impl Fn(&State, Instant) -> bool) {
        self.wait_for(|state, now| condition(state, now).then_some(())).await;
    }

    /// Starts a map read if this node has not seen `epoch`.
    pub(crate) fn request_epoch(&self, epoch: u64) {
        if self.state.read().map.epoch < epoch {
            self.update_state(|state, _| state.requested_epoch = state.requested_epoch.max(epoch));
        }
    }

    /// Returns whether this node has seen `epoch` by `deadline`.
    pub(crate) async fn refresh_map(&self, epoch: u64, deadline: Instant) -> bool {
        self.request_epoch(epoch);
        let refreshed = self.wait_until(|state, _| state.map.epoch >= epoch);
        self.runtime.run_until(deadline, refreshed).await.is_ok()
    }

    /// Reads the map once. Success renews the lease.
    pub(crate) async fn read_map(&self) {
        if let Err(error) = self.try_read_map().await {
            tracing::warn!(%error, "cannot read the routing map");
            self.state.write().read_error = Some(error.to_string());
        }
    }

    /// Reads the prefix, and the whole map if that does not suffice. All nodes then download it at
    /// once, so each has one download in flight and lets it finish. See `journal/thousand-nodes.md`.
    async fn try_read_map(&self) -> Result<(), ReadError> {
        let (map, is_member, has_lease) = {
            let state = self.state.read();
            (state.map.clone(), state.is_member(), state.leases.is_valid(self.runtime.now()))
        };
        if is_member && !map.is_prefix_sufficient() {
            return self.read_range(None, LEASE_DURATION, true).await.map(drop);
        }
        while !self.read_range(Some(0..PREFIX_BYTES as u64), LEASE_DURATION, has_lease).await? {
            if let Ok(_guard) = self.download_lock.try_lock() {
                // The number of nodes outside the map is unknown.
                let is_hedged =
                    is_member && map.estimate_download_duration() < HEDGED_DOWNLOAD_DURATION_MAX;
                return self.read_range(None, DOWNLOAD_TIMEOUT, is_hedged).await.map(drop);
            }
            drop(self.download_lock.lock().await);
        }
        Ok(())
    }

    /// Returns false if the map has changed by more than `range` shows.
    async fn read_range(
        &self,
        range: Option<Range<u64>>,
        timeout: Duration,
        is_hedged: bool,
    ) -> Result<bool, ReadError> {
        let (known_map, etag) = self.get_map_version();
        let (sent_at, is_prefix) = (self.runtime.now(), range.is_some());
        let request_context =
            RequestContext { is_hedged, ..create_request_context(sent_at + timeout) };
        let read = self.storage.get_part(MAP_KEY, range, etag.as_ref(), &request_context);
        let (bytes, etag) = match read.await? {
            GetOutcome::Found { bytes, etag } => (bytes, etag),
            GetOutcome::NotFound if known_map.epoch > 0 => return Err(ReadError::Replaced),
            GetOutcome::NotFound | GetOutcome::NotModified => {
                self.update_state(|state, _| {
                    if state.map.epoch == known_map.epoch {
                        state.confirm_map(sent_at);
                    }
                });
                return Ok(true);
            }
        };
        let map = match is_prefix {
            true => known_map.apply_prefix(&bytes),
            false => Some(RoutingMap::decode(&bytes)?),
        };
        let Some(map) = map else { return Ok(false) };
        if known_map.epoch > 0 && map.secret != known_map.secret {
            return Err(ReadError::Replaced);
        }
        if map.format_version > self.format_version_max {
            return Err(MapDecodeError::Version(map.format_version).into());
        }
        self.accept_map(map, etag, sent_at);
        Ok(true)
    }

    /// Swaps in the result of `edit`, which runs again on the newer map after a lost race. Returns
    /// `false` if `edit` declined or no swap is known to have committed.
    pub(crate) async fn edit_map(&self, edit: impl Fn(&RoutingMap) -> Option<RoutingMap>) -> bool {
        for _ in 0..EDIT_ATTEMPT_COUNT {
            let (map, etag) = self.get_map_version();
            let Some(next) = edit(&map) else { return false };
            let sent_at = self.runtime.now();
            let request_context = create_request_context(sent_at + LEASE_DURATION);
            match self.storage.swap(MAP_KEY, next.encode(), etag.as_ref(), &request_context).await {
                SwapOutcome::Committed(etag) => {
                    self.publish_map(&map, &next, etag, sent_at).await;
                    return true;
                }
                SwapOutcome::Rejected => self.read_map().await,
                // Edits are idempotent and conditional, so an unknown outcome needs no resolution.
                SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                    tracing::warn!(%error, "cannot swap the routing map");
                    self.read_map().await;
                }
            }
        }
        false
    }

    /// Adopts `map`, which has replaced `old_map`, and saves the members whose slots or membership
    /// have changed the wait for a poll.
    async fn publish_map(
        &self,
        old_map: &RoutingMap,
        map: &RoutingMap,
        etag: ETag,
        sent_at: Instant,
    ) {
        let incarnation = self.get_incarnation();
        let mut affected: BTreeSet<_> = (old_map.list_changed_slots(map))
            .flat_map(|(old_slot, slot)| [old_slot.owner, slot.owner])
            .flatten()
            .collect();
        let joined = map.members.iter().map(|member| member.incarnation);
        affected.extend(joined.filter(|&member| !old_map.has_member(member)));
        affected.remove(&incarnation);
        let members = affected.into_iter().filter_map(|member| map.find_member(member)).collect();
        let adopt_map = async {
            // Reads of a slot wait from when its owner sees the map until the next owner does. So
            // this node stays the owner for as long as a read of the map takes.
            if !old_map.list_lost_slots(incarnation, map).is_empty() {
                let deadline = self.runtime.now() + ADOPTION_DELAY_MAX;
                let _ = self.runtime.run_until(deadline, self.read_map()).await;
            }
            self.accept_map(map.clone(), etag, sent_at);
        };
        tracing::debug!(
            epoch = map.epoch,
            moved_count = old_map.list_changed_slots(map).count(),
            "edited the routing map"
        );
        let message = Message::Refresh { epoch: map.epoch };
        futures::join!(adopt_map, self.peers.send_to_all(map, members, &message, VETO_TIMEOUT));
    }

    fn get_map_version(&self) -> (Arc<RoutingMap>, Option<ETag>) {
        let state = self.state.read();
        (state.map.clone(), state.etag.clone())
    }

    /// Handles `map`, which was current at some time after `sent_at`. Replies can be reordered.
    fn accept_map(&self, map: RoutingMap, etag: ETag, sent_at: Instant) {
        self.update_state(|state, now| {
            let epoch = map.epoch;
            if epoch > state.map.epoch {
                tracing::debug!(epoch, member_count = map.members.len(), "new routing map");
                let spare_incarnation = Incarnation::from_bits(self.runtime.generate_u64());
                state.install_map(map, spare_incarnation, now);
            }
            if epoch == state.map.epoch {
                // The store may change the ETag of an unchanged object, as by re-encrypting it.
                state.etag = Some(etag);
                state.confirm_map(sent_at);
            }
        });
    }
}

fn create_request_context(deadline: Instant) -> RequestContext {
    RequestContext::new(RequestClass::Lease, 0, deadline)
}
