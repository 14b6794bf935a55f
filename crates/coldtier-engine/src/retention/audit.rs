//! Adds the checkpoints that a store lacks without any sign of it. See `journal/checkpoint-audit.md`.
//!
//! Release 0.4.0 removed checkpoints that a branch still needed, and a promoted backup has each head
//! from another time. So collection deletes no segment until the *audit* has read every head, and has
//! put each user of a shared segment on the [list](super::holder_list) of that segment's origin.
//!
//! The nodes share the work through one record of the remaining slots. Each reads its own slots first.
//! An audit under format version 4 is repeated under version 5, which excludes nodes of 0.4.0.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{Backend, ETag, Storage, SwapOutcome, keys};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use twox_hash::XxHash3_64;

use super::Retention;
use super::holder_list::{HolderList, read_checked_object};
use super::recovery::Findings;
use super::shared_segments::CollectionLimits;
use crate::catalog::slot_lister::{SLOT_GROUP_COUNT, SlotLister, list_group_slots};
use crate::context::create_sweep_context;
use crate::head::{Checkpoint, Holder, has_valid_checksum};
use crate::{NamespaceName, OwnershipError, Result};

const RECORD_KEY: &str = "store/checkpoint-audit";

/// Leaves half of a node's bulk requests to merges and cache loads.
const READ_CONCURRENCY: usize = 16;
/// A step starts no further slot after this time.
const STEP_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The stored progress. Its XXH3-64 follows it.
#[derive(Serialize, Deserialize)]
struct AuditRecord {
    /// The format version that the cluster wrote at the start of the audit.
    version: u8,
    remaining_slots: BTreeSet<u16>,
}

impl AuditRecord {
    fn encode(&self) -> bytes::Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("a Vec accepts any record");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.into()
    }
}

/// Records that a new `store` needs no audit, unless nodes of a format version below 5 may join its
/// first node, which permits `version_max`.
pub async fn skip_audit_of_new_store(
    store: Arc<dyn Backend>,
    version_max: u8,
    runtime: &Runtime,
) -> Result<()> {
    let storage = &Storage::new(store, runtime.clone(), Default::default());
    let context = &create_sweep_context(runtime);
    if storage.contains_object(keys::MAP_KEY, context).await? {
        return Ok(());
    }
    let prefixes = keys::get_marker_prefixes(storage.count_buckets());
    let listings = prefixes.iter().map(|prefix| storage.list_objects(prefix, None, 1, context));
    if try_join_all(listings).await?.iter().all(Vec::is_empty) {
        let body = AuditRecord { version: version_max, remaining_slots: BTreeSet::new() }.encode();
        storage.put_if_absent(RECORD_KEY, || body.clone(), context).await?;
    }
    Ok(())
}

impl Retention {
    /// Returns the format version under which the store still needs an audit, if it does.
    fn get_pending_audit(&self) -> Option<u8> {
        let version = self.format.get_write_version().min(FormatVersion::V5);
        let is_pending = version >= FormatVersion::V4
            && self.is_audit_enabled()
            && *self.audited_version.lock() < version.get_number();
        is_pending.then_some(version.get_number())
    }

    fn is_audit_enabled(&self) -> bool {
        self.config.audits_checkpoints || self.config.version_floor > 0
    }

    /// Fails if the audit has not ended by `deadline`.
    pub(crate) async fn wait_for_audit(&self, deadline: Instant) -> Result<()> {
        while self.get_pending_audit().is_some() {
            if self.runtime.now() >= deadline {
                let message = "after an upgrade or a promotion, no segment is deleted until the \
                    nodes have read every head for its branches; repeat the purge";
                return Err(OwnershipError::Unavailable(message.into()).into());
            }
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Takes part in each audit that the store needs, in the background.
    pub(super) fn start_audits(self: &Arc<Self>) {
        if !self.is_audit_enabled() {
            return;
        }
        let (weak_retention, runtime) = (Arc::downgrade(self), self.runtime.clone());
        self.runtime.spawn(self.runtime.exit_on_panic(async move {
            let mut audited_slots = BTreeMap::<_, BTreeSet<_>>::new();
            while let Some(retention) = weak_retention.upgrade() {
                if *retention.audited_version.lock() >= FormatVersion::V5.get_number() {
                    return;
                }
                let mut delay = POLL_INTERVAL;
                if let Some(version) = retention.get_pending_audit() {
                    let audited_slots = audited_slots.entry(version).or_default();
                    if let Err(error) = retention.run_audit_step(version, audited_slots).await {
                        tracing::warn!(%error, "the audit of the checkpoints is interrupted");
                        delay = RETRY_DELAY;
                    }
                }
                drop(retention);
                runtime.sleep(runtime.add_jitter(delay)).await;
            }
        }));
    }

    /// Audits further slots, adds them to `audited_slots`, and makes one attempt to record all of those.
    async fn run_audit_step(&self, version: u8, audited_slots: &mut BTreeSet<u16>) -> Result<()> {
        let (mut record, mut etag) = self.read_audit_record(version).await?;
        let (mut result, slots) = (Ok(()), &record.remaining_slots - audited_slots);
        if !slots.is_empty() {
            result = self.audit_slots(slots, audited_slots).await;
            (record, etag) = self.read_audit_record(version).await?;
        }
        if record.version == version && !record.remaining_slots.is_disjoint(audited_slots) {
            record.remaining_slots = &record.remaining_slots - audited_slots;
            let context = create_sweep_context(&self.runtime);
            match self
                .storage
                .swap_object(RECORD_KEY, record.encode(), etag.as_ref(), &context)
                .await
            {
                SwapOutcome::Committed(_) => {
                    let slot_count = record.remaining_slots.len();
                    tracing::info!(slot_count, "slots await the audit of their checkpoints");
                }
                SwapOutcome::Rejected => return result,
                SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                    return Err(error.into());
                }
            }
        }
        if record.remaining_slots.is_empty() {
            *self.audited_version.lock() = record.version;
        }
        result
    }

    /// Returns the progress under `version` or a later one. A damaged record starts the audit again.
    async fn read_audit_record(&self, version: u8) -> Result<(AuditRecord, Option<ETag>)> {
        let context = &create_sweep_context(&self.runtime);
        let (bytes, etag) = read_checked_object(&self.storage, RECORD_KEY, context).await?.unzip();
        let bytes = bytes.filter(|bytes| has_valid_checksum(bytes));
        let record = bytes.and_then(|bytes| postcard::from_bytes::<AuditRecord>(&bytes).ok());
        let create_record =
            || AuditRecord { version, remaining_slots: (0..keys::SLOT_COUNT as u16).collect() };
        let record = record.filter(|record| record.version >= version);
        Ok((record.unwrap_or_else(create_record), etag))
    }

    /// Audits some of `slots`, and adds them to `audited_slots`. A slot that fails delays no other.
    async fn audit_slots(
        &self,
        mut slots: BTreeSet<u16>,
        audited_slots: &mut BTreeSet<u16>,
    ) -> Result<()> {
        let is_owned = |slot: &u16| self.ownership.get_activation_time(*slot).is_some();
        if slots.iter().any(is_owned) {
            slots.retain(is_owned);
        } else if !(0..keys::SLOT_COUNT as u16).any(|slot| is_owned(&slot)) {
            return Ok(());
        }
        let (findings, finished) = (&Mutex::default(), &Mutex::new(Vec::new()));
        let (slots, permits) = (&slots, &Semaphore::new(READ_CONCURRENCY));
        let ends_at = self.runtime.now() + STEP_DURATION;
        let scan_group = |group| async move {
            let mut lister = SlotLister::new(&self.storage);
            for slot in list_group_slots(group).filter(|slot| slots.contains(slot)) {
                if self.runtime.now() >= ends_at {
                    break;
                }
                let listing =
                    lister.list_slot(slot, || create_sweep_context(&self.runtime)).await?;
                let names = listing.namespaces.into_iter().filter(|(_, keys)| keys.head.is_some());
                let scan_namespace = |(name, _)| async move {
                    let _permit = permits.acquire().await;
                    self.scan_namespace(name, findings).await
                };
                let names = stream::iter(names).map(Ok);
                names.try_for_each_concurrent(READ_CONCURRENCY, scan_namespace).await?;
                finished.lock().push(slot);
            }
            Ok(())
        };
        // Nodes that help with the slots of others start at different groups.
        let first_group = self.runtime.generate_u64() as u16 % SLOT_GROUP_COUNT;
        let groups = stream::iter((first_group..SLOT_GROUP_COUNT).chain(0..first_group));
        let results: Vec<Result<()>> =
            groups.map(scan_group).buffer_unordered(READ_CONCURRENCY).collect().await;
        let Findings { users, .. } = std::mem::take(&mut *findings.lock());
        let add_users = |(origin, users)| self.add_unrecorded_users(origin, users);
        stream::iter(users).map(Ok).try_for_each_concurrent(READ_CONCURRENCY, add_users).await?;
        audited_slots.extend(finished.lock().iter());
        results.into_iter().collect()
    }

    /// Lists those `users` for one of whose segments `origin` has no checkpoint. That includes indirect
    /// branches, which saves a search.
    async fn add_unrecorded_users(
        &self,
        origin: NamespaceName,
        mut users: BTreeMap<NamespaceName, BTreeSet<SegmentName>>,
    ) -> Result<()> {
        let limits = CollectionLimits::create_unbounded(self.config.garbage_grace_period);
        let state = self.read_branch_state(&origin, &[], limits.include_holder_lists()).await?;
        for checkpoint in state.iter().flat_map(|state| &state.table.checkpoints) {
            if let Some(segments) = users.get_mut(checkpoint.get_branch_name()) {
                segments.retain(|&segment| !checkpoint.contains_segment(segment));
            }
        }
        users.retain(|user, segments| *user != origin && !segments.is_empty());
        if users.is_empty() {
            return Ok(());
        }
        let id = self.runtime.generate_u128();
        let create_entry = |(user, segments)| Checkpoint {
            id,
            holder: Holder::RecoveredBranch(user),
            segments: Some(Vec::from_iter(segments)),
        };
        let (entries, context) =
            (users.into_iter().map(create_entry).collect(), &create_sweep_context(&self.runtime));
        HolderList::read(&self.storage, &origin, context)
            .await?
            .add_entries(&entries, context)
            .await
            .map(drop)
    }
}
