//! Tells a lost head from one that never existed, by the listing markers and the head record.
//!
//! The *head record* says that a name has had a head. It is stored where no first marker in the
//! head's bucket says so: for a name that was deleted. Release 0.3 also stored it for a foreign marker.

use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_storage::{GetOutcome, RequestClass, RequestContext, StorageError, keys};
use futures::future::{FutureExt, pending, try_join};

use super::Catalog;
use super::markers::{Marker, MarkerState};
use crate::head::{ADOPTION_STEP, Head, ObjectName};
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result};

/// Exceeds the swaps between two replacements of a head, so counters rise even if the clock is behind.
const COUNTER_STEP_MIN: u64 = 1 << 36;

/// The time after which a client's request tries to do without the listing of its markers.
const MARKER_LISTING_TIMEOUT: Duration = Duration::from_millis(1500);

/// What the markers of a name say about its absent head.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HeadEvidence {
    /// The namespace is absent. Only the head record tells whether the store has lost a tombstone.
    Absent,
    /// The store has lost the head.
    Lost,
}

impl Catalog {
    /// A store that fails only listings does not keep a client from using a new name.
    pub(crate) async fn read_head_evidence(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<HeadEvidence> {
        let listing = self.list_head_evidence(name, context).boxed().shared();
        let timeout_at = self.runtime.now() + MARKER_LISTING_TIMEOUT;
        let result = self.runtime.run_until(timeout_at, listing.clone()).await;
        let has_failed = matches!(
            result,
            Err(_) | Ok(Err(EngineError::Storage(StorageError::Unavailable { .. })))
        );
        if has_failed && context.class == RequestClass::Foreground {
            // An unpolled listing would keep the request permits that these reads wait for.
            let is_unconfirmed = tokio::select! {
                biased;
                result = Box::pin(self.is_name_unconfirmed(name, context)) => result?,
                never = listing.clone().then(|_| pending()) => never,
            };
            if is_unconfirmed {
                return Ok(HeadEvidence::Absent);
            }
        }
        listing.await
    }

    /// Reports whether `name` has no head record, and its first marker is absent or pending.
    async fn is_name_unconfirmed(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<bool> {
        let key = self.get_marker_prefixes(name).home + "0";
        let read_marker = async { Ok(self.storage.get_object(&key, None, context).await?) };
        Ok(match try_join(read_marker, self.read_head_record(name, context)).await? {
            (GetOutcome::Found { bytes, .. }, None) => {
                MarkerState::from_length(bytes.len() as u64) == MarkerState::Pending
            }
            (_, record) => record.is_none(),
        })
    }

    async fn list_head_evidence(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<HeadEvidence> {
        let (mut markers, unlisted_prefix) = self.find_markers(name, context).await?;
        if let Some(prefix) = unlisted_prefix
            && self.read_head_record(name, context).await?.is_some()
        {
            markers.extend(self.list_marker_prefix(&prefix, context).await?);
        }
        let implies_head =
            |marker: &Marker| marker.state != MarkerState::Pending || marker.incarnation > 0;
        Ok(if markers.iter().any(implies_head) { HeadEvidence::Lost } else { HeadEvidence::Absent })
    }

    /// Reports whether `namespace` may have had a head, provided that it has none.
    pub(crate) async fn is_name_used(
        &self,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> Result<bool> {
        if namespace.is_name_used.lock().is_none() {
            let has_record = self.read_head_record(&namespace.name, context).await?.is_some();
            *namespace.is_name_used.lock().get_or_insert_default() |= has_record;
        }
        Ok(*namespace.is_name_used.lock() == Some(true))
    }

    /// Returns the sequence in the head record of `name`, if there is one.
    pub(crate) async fn read_head_record(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Option<u64>> {
        let key = keys::get_head_record_key(name.as_str());
        let GetOutcome::Found { bytes, .. } = self.storage.get_object(&key, None, context).await?
        else {
            return Ok(None);
        };
        // A damaged record still proves a head, but must not set the counters.
        let halves = bytes.split_first_chunk().filter(|(first, second)| first == second);
        Ok(Some(halves.map_or(0, |(first, _)| u64::from_le_bytes(*first))))
    }

    /// Records that `name` has had a head with `sequence`.
    pub(crate) async fn store_head_record(
        &self,
        name: &NamespaceName,
        sequence: u64,
        context: &RequestContext,
    ) -> Result<()> {
        let body = Bytes::from(sequence.to_le_bytes().repeat(2));
        Ok(self
            .storage
            .put_object(&keys::get_head_record_key(name.as_str()), body, context)
            .await?)
    }

    /// Like [`Self::store_head_record`], unless there is a record.
    pub(crate) async fn ensure_head_record(
        &self,
        name: &NamespaceName,
        sequence: u64,
        context: &RequestContext,
    ) -> Result<()> {
        match self.read_head_record(name, context).await? {
            Some(_) => Ok(()),
            None => self.store_head_record(name, sequence, context).await,
        }
    }

    /// Stores a tombstone for `name`, which may have had a head, unless it has one. No query
    /// can tell the difference.
    pub(crate) async fn replace_absent_head(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<()> {
        let mut head = self.create_replacement_head(name, 0, context).await?;
        head.log.record_swap(self.runtime.generate_u64(), self.config.swap_id_count_max);
        let (key, body) =
            (keys::get_head_key(name.as_str()), head.encode(name, self.format.get_write_version()));
        self.storage.put_if_absent(&key, || body.clone(), context).await?;
        Ok(())
    }

    /// Returns a tombstone whose counters exceed those of every earlier head of `name`, one of which
    /// had `known_sequence`. Its garbage is the markers, and its checkpoints await a recovery.
    pub(crate) async fn create_replacement_head(
        &self,
        name: &NamespaceName,
        known_sequence: u64,
        context: &RequestContext,
    ) -> Result<Head> {
        let (incarnations, record) =
            try_join(self.list_markers(name, context), self.read_head_record(name, context))
                .await?;
        let known = incarnations.last().copied().max(record).unwrap_or(0).max(known_sequence);
        let floor = self.config.version_floor;
        let known = known.max(if floor > 0 { floor + 2 * ADOPTION_STEP } else { 0 });
        let (mut head, now_ms) = (Head::default(), self.runtime.get_unix_time_ms());
        // Microseconds stay below 2^53, the limit of exact integers in JSON, until the year 2255.
        let counter = (now_ms.max(0) as u64 * 1000).max(known.saturating_add(COUNTER_STEP_MIN));
        let log = &mut head.log;
        [log.sequence, log.snapshot_version, log.upload_generation, log.incarnation] = [counter; 4];
        if self.format.get_write_version() >= FormatVersion::V4 {
            log.extension.checkpoints.record_loss(self.runtime.generate_u128());
        }
        for incarnation in incarnations {
            log.add_garbage(ObjectName::Marker(incarnation), now_ms);
        }
        Ok(head)
    }
}
