//! Writes and reads the mirrors of the map. `lease::mirrors` has their rules.
//!
//! An editor copies its version to every mirror, and a new owner waits for that, or else does it. No
//! node reads a mirror periodically unless its reads of the map are overdue.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_storage::keys::{MAP_KEY, SLOT_COUNT, get_slot_prefix};
use coldtier_storage::{ETag, GetOutcome, Storage, SwapOutcome};
use futures::future::{join, join_all};
use twox_hash::XxHash3_64;

use super::MapSync;
use crate::lease::MirrorTable;
use crate::map::RoutingMap;
use crate::peer::create_record_context;
use crate::periodic::run_periodically;
use crate::timing::{MIRROR_COPY_DELAY, MIRROR_POLL_DELAY, MIRROR_RETRY_DELAY, POLL_INTERVAL};

/// A mirror starts with its epoch and a checksum of that, seeded by the cluster's secret. The stored
/// form of the map follows.
const HEADER_BYTES: usize = 16;

/// Returns the key of the mirror in a bucket. A key's first component selects its bucket.
pub fn find_mirror_key(select_bucket: impl Fn(&str) -> usize, bucket_index: usize) -> String {
    let mut keys = (0..).map(|number: u32| format!("map-mirror-{number}/current"));
    keys.find(|key| select_bucket(key) == bucket_index).expect("the range is endless")
}

pub(crate) fn create_mirror_table(storage: &Storage) -> MirrorTable {
    if storage.count_buckets() == 1 {
        return MirrorTable::default();
    }
    let map_bucket_index = storage.select_bucket(MAP_KEY);
    let find_bucket = |slot| {
        let bucket_index = storage.select_bucket(&get_slot_prefix(slot));
        (bucket_index != map_bucket_index).then_some(bucket_index as u16)
    };
    MirrorTable::new((0..SLOT_COUNT as u16).map(find_bucket).collect(), storage.count_buckets())
}

fn encode_header(map: &RoutingMap, epoch: u64) -> Vec<u8> {
    let checksum = XxHash3_64::oneshot_with_seed(epoch, &map.secret.to_le_bytes());
    [epoch.to_le_bytes(), checksum.to_le_bytes()].concat()
}

/// The result of reading the header of a mirror.
struct MirrorState {
    /// `None` if the object is absent, damaged or another cluster's.
    epoch: Option<u64>,
    etag: Option<ETag>,
}

/// The mirror in one bucket.
struct Mirror<'a> {
    sync: &'a MapSync,
    bucket_index: usize,
    key: String,
    /// Held while this node downloads any mirror.
    download_lock: &'a tokio::sync::Mutex<()>,
}

impl MapSync {
    pub(crate) async fn maintain_mirrors(self: Arc<Self>) {
        let (storage, download_lock) = (&self.storage, &tokio::sync::Mutex::default());
        let maintain_mirror = async |bucket_index| {
            let key = find_mirror_key(|key| storage.select_bucket(key), bucket_index);
            let mirror = Mirror { sync: &self, bucket_index, key, download_lock };
            let mut turns = (0..storage.count_buckets()).cycle();
            let start_poll = || mirror.poll_mirror(turns.next() == Some(bucket_index));
            let poll = run_periodically(&self.runtime, POLL_INTERVAL, start_poll);
            join(poll, mirror.copy_versions()).await;
        };
        let buckets = (0..storage.count_buckets()).filter(|&b| b != storage.select_bucket(MAP_KEY));
        join_all(buckets.map(maintain_mirror)).await;
    }
}

impl Mirror<'_> {
    /// Renews the lease on the bucket's slots while reads of the map are overdue. A congested node has
    /// only the poll of the mirror that `has_turn` for free.
    async fn poll_mirror(&self, has_turn: bool) {
        let MapSync { runtime, view, links, .. } = self.sync;
        let is_due = {
            let state = view.read_state();
            state.map.has_profiles()
                && !state.is_map_replaced
                && runtime.now() - state.confirmed_at >= MIRROR_POLL_DELAY
        };
        if is_due
            && (has_turn || links.admit_attempts(1))
            && let Some(MirrorState { epoch: Some(epoch), .. }) = self.read_header().await
            && epoch > view.get_map().epoch
            && self.download_map().await.is_some()
        {
            self.read_header().await;
        }
    }

    /// Adopts the version in the mirror, which this node has missed in the map's bucket.
    async fn download_map(&self) -> Option<()> {
        let MapSync { runtime, storage, view, format_version_max, .. } = self.sync;
        let _guard = self.download_lock.try_lock().ok()?;
        let outcome = storage.get_object(&self.key, None, &create_record_context(runtime)).await;
        let GetOutcome::Found { bytes, .. } = outcome.ok()? else { return None };
        let map = RoutingMap::decode(bytes.get(HEADER_BYTES..)?).ok()?;
        (map.secret == view.get_map().secret && map.format_version <= *format_version_max)
            .then(|| view.update_state(|state, now| self.sync.adopt_map(state, map, now)))
    }

    /// Reads the mirror's epoch, and records it if this node knows that version.
    async fn read_header(&self) -> Option<MirrorState> {
        let MapSync { runtime, storage, view, .. } = self.sync;
        let (sent_at, context) = (runtime.now(), create_record_context(runtime));
        let read = storage.get_object_part(&self.key, Some(0..HEADER_BYTES as u64), None, &context);
        let GetOutcome::Found { bytes, etag } = read.await.ok()? else {
            return Some(MirrorState { epoch: None, etag: None });
        };
        let epoch = (bytes.first_chunk().copied().map(u64::from_le_bytes))
            .filter(|&epoch| bytes == encode_header(&view.get_map(), epoch));
        if let Some(epoch) = epoch {
            view.update_state(|state, now| {
                state.confirm_mirror(self.bucket_index, epoch, sent_at, now);
            });
        }
        Some(MirrorState { epoch, etag: Some(etag) })
    }

    /// Brings the mirror to this node's version if that is its own edit, or gives it a term here.
    async fn copy_versions(&self) {
        let MapSync { runtime, view, .. } = self.sync;
        let mut copy_due_at = None;
        loop {
            let is_editor = view.wait_for(|state, _| {
                let is_editor = state.map.editor == Some(state.identity.incarnation);
                let is_behind = state.leases.mirrors.get_epoch(self.bucket_index) < state.map.epoch;
                (state.map.has_profiles() && is_editor && is_behind
                    || state.leases.awaits_mirror(self.bucket_index))
                .then_some(is_editor)
            });
            let (is_editor, started_at) = (is_editor.await, runtime.now());
            let due_at =
                *copy_due_at.get_or_insert(started_at + runtime.add_jitter(MIRROR_COPY_DELAY));
            let may_copy = is_editor || started_at >= due_at;
            if let Some(state) = self.read_header().await
                && may_copy
            {
                self.copy_map(state).await;
            }
            let is_current = {
                let state = view.read_state();
                let epoch = state.leases.mirrors.get_epoch(self.bucket_index);
                !state.leases.awaits_mirror(self.bucket_index)
                    && (!is_editor || epoch >= state.map.epoch)
            };
            if is_current {
                copy_due_at = None;
            } else {
                let delay = if started_at >= due_at { POLL_INTERVAL } else { MIRROR_RETRY_DELAY };
                runtime.sleep_until(started_at + delay).await;
            }
        }
    }

    /// Replaces the mirror in `state`, unless that would lower its epoch.
    async fn copy_map(&self, state: MirrorState) {
        let MapSync { runtime, storage, view, .. } = self.sync;
        // The map's bucket has a version before any mirror. So after a read of the map, a mirror that
        // is still ahead is left from another history of the store.
        if state.etag.is_some() && state.epoch.is_none_or(|epoch| epoch > view.get_map().epoch) {
            let received_at = runtime.now();
            self.sync.read_map().await;
            if view.read_state().confirmed_at < received_at {
                return;
            }
        }
        let (map, sent_at) = (view.get_map(), runtime.now());
        if state.epoch == Some(map.epoch) {
            return;
        }
        let body = Bytes::from([&encode_header(&map, map.epoch), &map.encode()[..]].concat());
        let context = create_record_context(runtime);
        match storage.swap_object(&self.key, body, state.etag.as_ref(), &context).await {
            SwapOutcome::Committed(_) => view.update_state(|state, now| {
                state.confirm_mirror(self.bucket_index, map.epoch, sent_at, now);
            }),
            SwapOutcome::Rejected => {}
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                tracing::debug!(%error, key = self.key, "cannot swap a mirror of the routing map");
            }
        }
    }
}
