//! Reads and swaps the stored map. See `journal/thousand-nodes.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{ETag, GetOutcome, RequestClass, RequestContext, StorageError, SwapOutcome};

use crate::context::Context;
use crate::map::{Change, Incarnation, InsufficientPrefix, MapDecodeError, POLL_BYTES, RoutingMap};
use crate::peer::{Message, ProcessStart};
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
    #[error(transparent)]
    Prefix(#[from] InsufficientPrefix),
    #[error("object {MAP_KEY} was deleted or replaced by another cluster's; restart this node")]
    Replaced,
}

impl Context {
    /// Reads the map unless a download is in flight. Success renews the lease.
    pub(crate) async fn poll_map(&self) {
        if self.download_lock.try_lock().is_ok() {
            self.record_read_error(self.try_read_map(false).await);
        }
    }

    /// Reads the map, which is known to have changed. Success renews the lease.
    pub(crate) async fn read_map(&self) {
        self.record_read_error(self.try_read_map(true).await);
    }

    fn record_read_error(&self, result: Result<(), ReadError>) {
        if let Err(error) = result {
            tracing::warn!(%error, "cannot read the routing map");
            self.state.write().read_error = Some(error.to_string());
        }
    }

    /// Reads a short prefix, and downloads more if that does not suffice. All nodes then do so at
    /// once, so each has one download in flight and lets it finish.
    async fn try_read_map(&self, has_changed: bool) -> Result<(), ReadError> {
        let (map, is_member, has_lease) = {
            let state = self.state.read();
            (state.map.clone(), state.is_member(), state.leases.is_valid(self.runtime.now()))
        };
        // An expired lease may be due to congestion, so a read then starts short and is not hedged.
        let may_skip_prefix = has_lease && !map.is_prefix_sufficient();
        if is_member && may_skip_prefix {
            return self.read_prefix(None, LEASE_DURATION, true).await;
        }
        let mut byte_count = Some(POLL_BYTES);
        // A read that has waited for the lock starts with the prefix. Otherwise two waiters would pass
        // the lock to each other forever.
        let mut skips_prefix = has_changed && may_skip_prefix;
        let (mut result, _guard) = loop {
            let result = match std::mem::take(&mut skips_prefix) {
                true => Err(InsufficientPrefix::default().into()),
                false => self.read_prefix(byte_count, LEASE_DURATION, has_lease).await,
            };
            if !matches!(result, Err(ReadError::Prefix(_))) {
                return result;
            }
            match self.download_lock.try_lock() {
                Ok(guard) => break (result, guard),
                Err(_) => drop(self.download_lock.lock().await),
            }
        };
        // The number of readers outside the map is unknown.
        let is_hedged = is_member
            && has_lease
            && map.estimate_download_duration() < HEDGED_DOWNLOAD_DURATION_MAX;
        while let Err(ReadError::Prefix(InsufficientPrefix { required_bytes })) = result {
            // A truncated object would otherwise be read forever.
            byte_count = required_bytes.filter(|_| required_bytes > byte_count);
            result = self.read_prefix(byte_count, DOWNLOAD_TIMEOUT, is_hedged).await;
        }
        result
    }

    /// Reads the first `byte_count` bytes of the map, or else all.
    async fn read_prefix(
        &self,
        byte_count: Option<usize>,
        timeout: Duration,
        is_hedged: bool,
    ) -> Result<(), ReadError> {
        let (known_map, etag) = self.get_map_version();
        let (sent_at, range) = (self.runtime.now(), byte_count.map(|count| 0..count as u64));
        let request_context =
            RequestContext { is_hedged, ..create_request_context(sent_at + timeout) };
        let read = self.storage.get_object_part(MAP_KEY, range, etag.as_ref(), &request_context);
        let (bytes, etag) = match read.await? {
            GetOutcome::Found { bytes, etag } => (bytes, etag),
            GetOutcome::NotFound if known_map.epoch > 0 => return Err(ReadError::Replaced),
            GetOutcome::NotFound | GetOutcome::NotModified => {
                self.update_state(|state, _| {
                    if state.map.epoch == known_map.epoch {
                        state.confirm_map(sent_at);
                    }
                });
                return Ok(());
            }
        };
        let map = match byte_count {
            Some(_) => known_map.apply_prefix(&bytes)?,
            None => RoutingMap::decode(&bytes)?,
        };
        if known_map.epoch > 0 && map.secret != known_map.secret {
            return Err(ReadError::Replaced);
        }
        if map.format_version > self.format_version_max {
            return Err(MapDecodeError::Version(map.format_version).into());
        }
        self.wait_for_successors(&map).await;
        self.accept_map(map, etag, sent_at);
        Ok(())
    }

    /// Swaps in the result of `edit`, which runs again on the newer map after a lost race. Returns
    /// `false` if `edit` declined or no swap is known to have committed.
    pub(crate) async fn edit_map(&self, edit: impl Fn(&RoutingMap) -> Option<RoutingMap>) -> bool {
        for _ in 0..EDIT_ATTEMPT_COUNT {
            let (map, etag) = self.get_map_version();
            let Some(next) = edit(&map) else { return false };
            let sent_at = self.runtime.now();
            let request_context = create_request_context(sent_at + LEASE_DURATION);
            match self
                .storage
                .swap_object(MAP_KEY, next.encode(), etag.as_ref(), &request_context)
                .await
            {
                SwapOutcome::Committed(etag) => {
                    self.publish_map(&map, &Arc::new(next), etag, sent_at).await;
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

    /// Applies `change` without rebalancing, unless another version has replaced `map`.
    pub(crate) async fn edit_unchanged_map(
        &self,
        map: &RoutingMap,
        editor: Incarnation,
        change: Change,
    ) {
        let changes = [change];
        let edit = |current: &RoutingMap| {
            let is_unchanged = current.epoch == map.epoch;
            is_unchanged.then(|| current.apply_changes(editor, &changes, |_, _| false)).flatten()
        };
        self.edit_map(edit).await;
    }

    /// Adopts `map`, which has replaced `old_map`, and saves the members whose slots or membership
    /// have changed the wait for a poll.
    async fn publish_map(
        &self,
        old_map: &RoutingMap,
        map: &Arc<RoutingMap>,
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
            self.wait_for_successors(map).await;
            self.accept_map(RoutingMap::clone(map), etag, sent_at);
        };
        tracing::debug!(
            epoch = map.epoch,
            moved_count = old_map.list_changed_slots(map).count(),
            "edited the routing map"
        );
        let message = Message::Refresh { epoch: map.epoch };
        futures::join!(adopt_map, self.peers.send_to_all(map, members, &message, VETO_TIMEOUT));
    }

    /// Precedes the adoption of `map`. Reads of a slot wait from when its owner sees the map until the
    /// next owner does, so an editor that gives up slots lets their next owners go first.
    async fn wait_for_successors(&self, map: &RoutingMap) {
        let (old_map, incarnation) = (self.get_map(), self.get_incarnation());
        if map.editor != Some(incarnation) || map.epoch != old_map.epoch + 1 {
            return;
        }
        let transfers = old_map.list_lost_slots(incarnation, map);
        let successors = transfers.iter().map(|transfer| &transfer.peer).collect();
        // Unlike that of a refresh, the reply to a release waits for the map.
        let message = Message::Release { epoch: map.epoch, tenures: Vec::new() };
        let replies = self.peers.send_to_all(&old_map, successors, &message, ADOPTION_DELAY_MAX);
        let _ = self.runtime.run_until(self.runtime.now() + ADOPTION_DELAY_MAX, replies).await;
    }

    fn get_map_version(&self) -> (Arc<RoutingMap>, Option<ETag>) {
        let state = self.state.read();
        (state.map.clone(), state.etag.clone())
    }

    /// Handles `map`, which was current at some time after `sent_at`. Replies can be reordered.
    fn accept_map(&self, map: RoutingMap, etag: ETag, sent_at: Instant) {
        self.update_state(|state, now| {
            let epoch = map.epoch;
            let unix_time_ms = self.runtime.get_unix_time_ms();
            state.process_start.get_or_insert(ProcessStart { epoch, unix_time_ms });
            if epoch > state.map.epoch {
                tracing::debug!(epoch, member_count = map.members.len(), "new routing map");
                let spare_incarnation = Incarnation::from_bits(self.runtime.generate_u64());
                let was_member = state.is_member();
                state.install_map(map, spare_incarnation, now);
                if was_member && !state.is_member() {
                    self.peers.links.close_remaining_connections(&state.map);
                }
                if state.is_member() {
                    *self.peers.client.proven_incarnation.write() =
                        Some(state.identity.incarnation);
                }
            }
            if epoch == state.map.epoch {
                // The store may change the ETag of an unchanged object, as by re-encrypting it.
                state.etag = Some(etag);
                state.confirm_map(sent_at);
            }
        });
    }
}

pub(crate) fn create_request_context(deadline: Instant) -> RequestContext {
    RequestContext::new(RequestClass::Lease, 0, deadline)
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use bytes::Bytes;
    use coldtier_runtime::{Runtime, VirtualPlatform};
    use coldtier_storage::{MemoryBackend, Storage};
    use http::{Request, Response};

    use super::*;
    use crate::{Cluster, ClusterConfig, PeerTransport, TransportError};

    struct DisconnectedTransport;

    #[async_trait::async_trait]
    impl PeerTransport for DisconnectedTransport {
        async fn send(
            &self,
            _: &str,
            _: Request<Bytes>,
        ) -> Result<Response<Bytes>, TransportError> {
            std::future::pending().await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_reads_complete_after_waiting_for_one_download() {
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let storage =
            Storage::new(Arc::new(MemoryBackend::default()), runtime.clone(), Default::default());
        let config = ClusterConfig {
            name: "node".into(),
            address: "node:1".into(),
            slot_count: NonZeroU16::MAX,
            format_version_max: 3,
        };
        let cluster = Cluster::start(config, runtime, storage, Arc::new(DisconnectedTransport));
        let context = &cluster.context;
        context.wait_until(|state, now| state.leases.is_valid(now)).await;
        let download = context.download_lock.lock().await;
        let mut reads =
            std::pin::pin!(futures::future::join(context.read_map(), context.read_map()));
        assert!(futures::poll!(&mut reads).is_pending());
        drop(download);
        for _ in 0..100 {
            if futures::poll!(&mut reads).is_ready() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        panic!("the reads only pass the lock to each other");
    }
}
