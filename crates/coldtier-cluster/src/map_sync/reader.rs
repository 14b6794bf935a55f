//! Reads the stored map.

use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{GetOutcome, RequestContext, StorageError};

use super::MapSync;
use crate::map::{InsufficientPrefix, MapDecodeError, POLL_BYTES, RoutingMap};
use crate::peer::create_request_context;
use crate::periodic::run_periodically;
use crate::slowness::SlowResource;
use crate::timing::{
    DOWNLOAD_TIMEOUT, HEDGED_DOWNLOAD_DURATION_MAX, LEASE_DURATION, POLL_INTERVAL,
};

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

impl MapSync {
    pub(crate) async fn poll_map_periodically(self: Arc<Self>) {
        run_periodically(&self.runtime, POLL_INTERVAL, || self.poll_map()).await;
    }

    /// Reads the map ahead of the next poll when a peer has reported a newer epoch. Reports that
    /// arrive during a read share the next one.
    pub(crate) async fn read_requested_epochs(self: Arc<Self>) {
        loop {
            self.view.wait_until(|state, _| state.requested_epoch > state.map.epoch).await;
            self.view.write_state().requested_epoch = 0;
            self.read_map().await;
        }
    }

    /// Reads the map unless a download is in flight. Success renews the lease.
    async fn poll_map(&self) {
        if self.download_lock.try_lock().is_ok() {
            let sent_at = self.runtime.now();
            let (result, now) = (self.try_read_map(false).await, self.runtime.now());
            if result.is_ok() {
                self.runtime.get_attempt_budget().record_success();
                self.peers.peer_table.record_poll(now - sent_at, now);
                let seconds = (now - sent_at).as_secs_f32();
                self.view.write_state().delays.add_sample(SlowResource::StoreLink, seconds, now);
            }
            self.record_read_error(result);
        }
    }

    /// Reads the map, which is known to have changed. Success renews the lease.
    pub(crate) async fn read_map(&self) {
        self.record_read_error(self.try_read_map(true).await);
    }

    fn record_read_error(&self, result: Result<(), ReadError>) {
        if let Err(error) = result {
            tracing::warn!(%error, "cannot read the routing map");
            let mut state = self.view.write_state();
            state.read_error = Some(error.to_string());
            state.is_map_replaced |= matches!(error, ReadError::Replaced);
        }
    }

    /// Reads a short prefix, and downloads more if that does not suffice. All nodes then do so at
    /// once, so each has one download in flight and lets it finish.
    async fn try_read_map(&self, has_changed: bool) -> Result<(), ReadError> {
        let (map, is_member, has_lease) = {
            let state = self.view.read_state();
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
                self.view.update_state(|state, _| {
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
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use bytes::Bytes;
    use coldtier_runtime::{Runtime, VirtualPlatform};
    use coldtier_storage::{MemoryBackend, Storage};
    use http::{Request, Response};

    use super::*;
    use crate::health::{Links, PeerClient, PeerTable};
    use crate::map::tests::create_member;
    use crate::peer::{PeerTransport, SigningClient, TransportError};
    use crate::view::View;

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
        let map = RoutingMap::new(NonZeroU16::MAX, 0);
        let view = Arc::new(View::new(runtime.clone(), create_member(0, 0), map));
        let client = Arc::new(SigningClient::new(runtime.clone(), Arc::new(DisconnectedTransport)));
        let peer_table = Arc::new(PeerTable::default());
        let links = Arc::new(Links::new(runtime.clone(), client.clone(), peer_table.clone()));
        let peers = Arc::new(PeerClient::new(runtime.clone(), peer_table, links.clone()));
        let map_sync = MapSync {
            runtime,
            storage,
            view,
            client,
            links,
            peers,
            format_version_max: 3,
            download_lock: Default::default(),
        };
        map_sync.poll_map().await;
        assert!(map_sync.view.read_state().leases.is_valid(map_sync.runtime.now()));
        let download = map_sync.download_lock.lock().await;
        let mut reads =
            std::pin::pin!(futures::future::join(map_sync.read_map(), map_sync.read_map()));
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
