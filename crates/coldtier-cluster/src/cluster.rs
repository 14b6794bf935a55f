//! The public handle of a node's cluster membership and leases.

use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::Storage;
use futures::future::RemoteHandle;
use http::Request;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::context::Context;
use crate::forwarded_writes::ForwardedWrites;
use crate::lease::Tenure;
use crate::map::{Incarnation, Member, RoutingMap, Slot, SlotTransfer};
use crate::peer::{Message, Peers};
use crate::state::{Phase, State, WriteRefusal};
use crate::tasks::spawn_tasks;
use crate::timing::{DRAIN_TIMEOUT, POLL_INTERVAL, SUCCESSION_DURATION};
use crate::transport::PeerTransport;
use crate::wire::{PADDED_BYTES, UnknownMessage, decode_message, encode_message, pad_message};

/// The identity of a node.
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The stable name, unique in the cluster. Placement follows it across restarts.
    pub name: String,
    /// The `host:port` at which peers reach this node.
    pub address: String,
    /// The number of slots if this node creates the map. An existing map keeps its own.
    pub slot_count: NonZeroU16,
    /// The newest format version that the cluster may write while this node is a member.
    pub format_version_max: u8,
}

/// The failure of [`Cluster::acquire_permit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PermitError {
    /// The map assigns the slot to another node.
    #[error("this node does not own the slot")]
    NotOwner,
    /// The tenure was not active and leased at any time before the deadline.
    #[error("the lease on the slot was not acquired before the deadline")]
    DeadlineExceeded,
}

/// The tenure that directly precedes one of this node's.
#[derive(Clone, Debug)]
pub struct Predecessor {
    /// Its owner.
    pub member: Member,
    /// Its epoch.
    pub epoch: u64,
    /// When this node's tenure activates, or did.
    pub succeeded_at: Instant,
}

/// One node's membership and leases. Dropping the last clone stops its tasks, as a crash would.
///
/// A `key_slot` parameter is the result of [`compute_slot`](coldtier_storage::keys::compute_slot).
#[derive(Clone)]
pub struct Cluster {
    pub(crate) context: Arc<Context>,
    _tasks: Arc<Vec<RemoteHandle<()>>>,
}

impl Cluster {
    /// Starts to read the map of `storage`. The node is no member until [`Self::join`].
    pub fn start(
        config: ClusterConfig,
        runtime: Runtime,
        storage: Storage,
        transport: Arc<dyn PeerTransport>,
    ) -> Self {
        let ClusterConfig { name, address, slot_count, format_version_max } = config;
        let incarnation = Incarnation::from_bits(runtime.generate_u64());
        let identity = Member {
            name,
            address,
            incarnation,
            created_epoch: 0,
            is_draining: false,
            format_version: Some(format_version_max),
        };
        let map = RoutingMap::new(slot_count, runtime.generate_u128());
        let context = Arc::new(Context {
            storage,
            format_version_max,
            peers: Peers::new(runtime.clone(), transport),
            state: RwLock::new(State::new(identity, map, runtime.now())),
            state_changed: Notify::new(),
            forwarded_writes: ForwardedWrites::default(),
            download_lock: Default::default(),
            successors: Mutex::default(),
            inbox: Mutex::default(),
            inbox_changed: Notify::new(),
            runtime,
        });
        Self { _tasks: Arc::new(spawn_tasks(&context)), context }
    }

    /// Waits until this node awaits [`Self::join`], knows the map and has stored the proof that its
    /// peers require, at its start or after an eviction. Returns the slots that joining would bring.
    pub async fn predict_join(&self) -> Vec<SlotTransfer> {
        let read_map = self.context.wait_for(|state, now| {
            let has_map = state.phase == Phase::Starting && state.leases.is_valid(now);
            (has_map && !self.context.is_proof_missing(state))
                .then(|| (state.map.clone(), state.identity.clone()))
        });
        let (map, identity) = read_map.await;
        map.predict_join(&identity)
    }

    /// Returns how long the latest write of this node's proof took. A member needs about as long to
    /// read it, before it answers this node for the first time.
    pub fn get_proof_latency(&self) -> Duration {
        self.context.state.read().proof_latency
    }

    /// Starts to join, or create, the cluster, unless the node is shutting down. Joining completes
    /// only once [`CONTROL_PATH`](crate::CONTROL_PATH) is served at the configured address.
    pub fn join(&self) {
        self.context.update_state(|state, _| {
            if state.phase == Phase::Starting {
                state.phase = Phase::Serving;
            }
        });
    }

    /// Returns the slots that [`Self::drain`] would move.
    pub fn predict_drain(&self) -> Vec<SlotTransfer> {
        self.get_map().predict_drain(self.get_incarnation())
    }

    /// Returns the newest map that this node has seen.
    pub fn get_map(&self) -> Arc<RoutingMap> {
        self.context.get_map()
    }

    /// Returns [`ClusterConfig::format_version_max`].
    pub fn get_format_version_max(&self) -> u8 {
        self.context.format_version_max
    }

    /// Returns this node's incarnation, which changes when the node is evicted.
    pub fn get_incarnation(&self) -> Incarnation {
        self.context.get_incarnation()
    }

    /// Returns the time since the last successful read of the map was sent.
    pub fn get_lease_age(&self) -> Duration {
        self.context.get_status().lease_age
    }

    /// Completes when this node has seen a map newer than `epoch`.
    pub async fn wait_for_newer_map(&self, epoch: u64) {
        self.context.wait_until(|state, _| state.map.epoch > epoch).await;
    }

    /// Just after a pause or the start, waits briefly for a read of the map, since the known version
    /// may name any owner, and for the proof without which peers reject this node's requests.
    pub async fn wait_for_map_after_pause(&self) {
        let is_starting = self.get_lease_age() < POLL_INTERVAL;
        if is_starting || self.admit_write() == Err(WriteRefusal::RecentlyPaused) {
            let Context { runtime, .. } = &*self.context;
            let confirmed = self.context.wait_until(|state, now| {
                state.leases.is_valid(now) && !self.context.is_proof_missing(state)
            });
            let _ = runtime.run_until(runtime.now() + POLL_INTERVAL, confirmed).await;
        }
    }

    /// Reads the map if this node has not seen `epoch`. Returns whether it has by `deadline`.
    pub async fn refresh_map(&self, epoch: u64, deadline: Instant) -> bool {
        self.context.refresh_map(epoch, deadline).await
    }

    /// Returns when the slot's tenure was activated, if this node holds its lease now. No other
    /// node has acknowledged a write to the slot since then.
    pub fn get_activation_time(&self, key_slot: u16) -> Option<Instant> {
        let state = self.context.state.read();
        let tenure = state.get_tenure(key_slot);
        let is_leased = state.leases.is_leased(tenure, self.context.runtime.now());
        state.leases.get_activation(tenure).filter(|_| is_leased)
    }

    /// Returns the period from the activation of this node's tenure on the slot to its last
    /// confirmation. No other node acknowledged a write to the slot in it, even if the lease has
    /// expired since.
    pub fn get_confirmed_period(&self, key_slot: u16) -> Option<Range<Instant>> {
        let state = self.context.state.read();
        Some(state.leases.get_activation(state.get_tenure(key_slot))?..state.confirmed_at)
    }

    /// Returns the slot's previous tenure if it is being handed to this node, or just has been.
    /// Then every write to the slot so far was acknowledged by this node, or under that tenure or an
    /// earlier one.
    pub fn find_predecessor(&self, key_slot: u16) -> Option<Predecessor> {
        let (state, now) = (self.context.state.read(), self.context.runtime.now());
        let succeeded_at = state.leases.get_activation(state.get_tenure(key_slot))?;
        // The lease proves that no later tenure is active.
        if now - succeeded_at >= SUCCESSION_DURATION || !state.leases.is_valid(now) {
            return None;
        }
        let Slot { owner, epoch, .. } = state.previous_map.as_ref()?.get_slot(key_slot);
        if epoch != state.map.get_slot(key_slot).previous_epoch {
            return None;
        }
        Some(Predecessor { member: state.map.find_member(owner?)?.clone(), epoch, succeeded_at })
    }

    /// Returns when this node activated the slot's tenure `epoch`, even if that has ended.
    pub fn get_past_activation(&self, key_slot: u16, epoch: u64) -> Option<Instant> {
        let state = self.context.state.read();
        let tenure = Tenure { epoch, ..state.get_tenure(key_slot) };
        state.leases.get_past_activation(tenure, self.context.runtime.now())
    }

    /// Starts a read of the map if this node has not seen `epoch`.
    pub fn request_epoch(&self, epoch: u64) {
        self.context.request_epoch(epoch);
    }

    /// Completes when this node holds the lease of one of `key_slots`. It notices an activation
    /// that follows a release at once, and any other at the next read of the map.
    pub async fn wait_for_any_lease(&self, key_slots: &[u16]) {
        let is_any_leased = |state: &State, now| {
            key_slots.iter().any(|&slot| state.leases.is_leased(state.get_tenure(slot), now))
        };
        self.context.wait_until(is_any_leased).await;
    }

    /// Waits for the activation and the lease of this node's tenure on the slot.
    pub async fn acquire_permit(
        &self,
        key_slot: u16,
        deadline: Instant,
    ) -> Result<CommitPermit, PermitError> {
        let Context { runtime, state, state_changed, .. } = &*self.context;
        loop {
            let changed = state_changed.notified();
            let wake_at = {
                let mut state = state.write();
                let (tenure, now) = (state.get_tenure(key_slot), runtime.now());
                if state.leases.acquire_permit(tenure, now) {
                    return Ok(CommitPermit { context: self.context.clone(), tenure });
                }
                let activates_at =
                    state.leases.get_activation(tenure).ok_or(PermitError::NotOwner)?;
                if now >= deadline {
                    return Err(PermitError::DeadlineExceeded);
                }
                if now < activates_at { activates_at.min(deadline) } else { deadline }
            };
            let _ = runtime.run_until(wake_at, changed).await;
        }
    }

    /// Decides whether this node accepts a write that arrives now. The write must be refused later
    /// if the node's incarnation is no longer the returned one.
    pub fn admit_write(&self) -> Result<Incarnation, WriteRefusal> {
        self.context.state.read().admit_write(self.context.runtime.now())
    }

    /// Returns whether `member` answers one of three probes within 250 ms, and reaches storage if this
    /// node does. Concurrent callers share a probe, and its result is reused for 100 ms.
    pub async fn is_available(&self, member: &Member) -> bool {
        let status = self.context.peers.probe_briefly(&self.get_map(), member).await;
        status.is_some_and(|status| status.is_healthy() || !self.context.get_status().is_healthy())
    }

    /// Processes a `request` for [`CONTROL_PATH`](crate::CONTROL_PATH) that passed
    /// [`Self::verify_sender`]. Returns the response's body, or `None` if it asks for the
    /// confirmation of an abandoned write, or of a bucket that this node cannot write to.
    pub async fn handle_message(
        &self,
        request: Request<Bytes>,
    ) -> Result<Option<Bytes>, UnknownMessage> {
        match decode_message(&request)? {
            Message::ConfirmWrite { commit_id }
                if !self.context.forwarded_writes.is_awaited(commit_id) =>
            {
                return Ok(None);
            }
            Message::TestBucket { bucket_index }
                if !self.context.confirm_bucket(bucket_index).await =>
            {
                return Ok(None);
            }
            message => self.context.process_message(message).await,
        }
        let reply = encode_message(&self.context.get_status());
        Ok(Some(if request.body().len() == PADDED_BYTES { pad_message(&reply) } else { reply }))
    }

    /// Hands this node's slots to the other members, and waits until those no longer forward to it.
    /// The node stays a member, so it can still forward its clients' requests.
    pub async fn drain(&self) {
        let context = &self.context;
        context.update_state(|state, _| state.phase = Phase::Draining);
        let released = context.wait_until(|state, _| {
            let has_successor = state.map.members.iter().any(|member| !member.is_draining);
            state.get_required_change().is_none() && (state.leases.is_empty() || !has_successor)
        });
        let deadline = context.runtime.now() + DRAIN_TIMEOUT;
        if context.runtime.run_until(deadline, released).await.is_err() {
            tracing::warn!("the slots were not handed over within {DRAIN_TIMEOUT:?}");
        }
        if self.get_map().members.iter().any(|member| !member.is_draining) {
            context.runtime.sleep(POLL_INTERVAL * 2).await;
        }
    }

    /// Removes this node from the map. Call it after the last request has been answered.
    pub async fn leave(&self) {
        let context = &self.context;
        context.update_state(|state, _| state.phase = Phase::Leaving);
        let removed =
            context.wait_until(|state, now| !state.is_member() || !state.leases.is_valid(now));
        let _ = context.runtime.run_until(context.runtime.now() + DRAIN_TIMEOUT, removed).await;
    }
}

/// The right to commit under one active tenure. The tenure is not released while a permit exists,
/// so hold it until the commit has been acknowledged or has failed.
pub struct CommitPermit {
    context: Arc<Context>,
    tenure: Tenure,
}

impl CommitPermit {
    /// Returns whether the lease on the permit's tenure is held at some time between now and
    /// `deadline`. Only then may a commit whose swap has returned be acknowledged.
    pub async fn confirm_lease(&self, deadline: Instant) -> bool {
        let decision =
            self.context.wait_for(|state, now| state.leases.may_acknowledge(self.tenure, now));
        self.context.runtime.run_until(deadline, decision).await == Ok(true)
    }
}

impl Drop for CommitPermit {
    fn drop(&mut self) {
        if self.context.state.write().leases.return_permit(self.tenure) {
            self.context.state_changed.notify_waiters();
        }
    }
}
