//! Decides whether a backup belongs to a primary store. See `journal/backup-source.md`.
//!
//! The id of a store does not suffice, since a copy of its buckets has the same one. So the backup
//! also records the location of its source.

use std::fmt;

use coldtier_storage::{RequestContext, Storage, StoreLocation, read_store_id};
use serde::{Deserialize, Serialize};

use super::records::{BackupState, CLOCK_KEY, Phase, SOURCE_KEY, read_intact_record};
use crate::{EngineError, Result};

/// A store's timestamps may be whole seconds.
const TIMESTAMP_RESOLUTION_MS: i64 = 1000;

/// Identifies a primary store.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Source {
    /// The value of [`SOURCE_KEY`], which is in one bucket.
    pub(super) id: u128,
    /// The id that every bucket has.
    store_id: Option<String>,
    buckets: Vec<String>,
    endpoints: Vec<String>,
    /// The time of modification of [`SOURCE_KEY`], which an S3 client cannot give to a copy.
    created_at_ms: Option<i64>,
    /// Repeats the state's field, for the replacement of a damaged state.
    pub(super) version_floor: u64,
}

/// Why a backup does not belong to a primary store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ForeignCause {
    /// It belongs to a store with another id, or is no backup.
    OtherStore,
    /// It belongs to a store with the same id, at this location if that is recorded.
    OtherLocation(Option<String>),
    /// It is no longer a backup.
    Promoted,
}

impl fmt::Display for ForeignCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::OtherStore => formatter.write_str("the backup belongs to another primary store"),
            Self::OtherLocation(location) => write!(
                formatter,
                "the backup belongs to the store at {}, and --store is a copy of that; if it has \
                 replaced that store, run `coldtier backup --adopt`",
                location.as_deref().unwrap_or("another location")
            ),
            Self::Promoted => formatter.write_str("the backup has been promoted"),
        }
    }
}

impl From<ForeignCause> for EngineError {
    fn from(cause: ForeignCause) -> Self {
        Self::InvalidRequest(format!("this cluster only reads the backup: {cause}"))
    }
}

/// Returns the time of modification of `key`, if it exists and the store has a clock.
pub(super) async fn read_modification_time(
    storage: &Storage,
    key: &str,
    context: &RequestContext,
) -> Result<Option<i64>> {
    let entries = storage.list_objects(key, None, 1, context).await?;
    Ok(entries.into_iter().find(|entry| entry.key == key).and_then(|entry| entry.modified_at_ms))
}

impl Source {
    /// Describes the store `primary` at `location`, unless it has no id.
    pub(super) async fn read_store(
        primary: &Storage,
        location: &StoreLocation,
        version_floor: u64,
        context: &RequestContext,
    ) -> Result<Option<Self>> {
        let id = read_intact_record(primary, SOURCE_KEY, context).await?;
        let store_id = read_store_id(primary, context).await?;
        let Some(id) = id.or(store_id.as_ref().map(|_| 0)) else { return Ok(None) };
        let created_at_ms = read_modification_time(primary, SOURCE_KEY, context).await?;
        let StoreLocation { buckets, endpoints } = location.clone();
        Ok(Some(Self { id, store_id, buckets, endpoints, created_at_ms, version_floor }))
    }

    fn has_same_location(&self, other: &Self) -> bool {
        self.buckets == other.buckets && self.endpoints == other.endpoints
    }

    /// Returns `None` if the backup with `state` and the `recorded` source belongs to this store, which
    /// is `primary`. Both were read before this call. The backup's rounds write `activity_key`.
    pub(super) async fn find_foreign_cause(
        &self,
        primary: &Storage,
        state: Option<&BackupState>,
        recorded: Option<&Self>,
        activity_key: Option<&str>,
        context: &RequestContext,
    ) -> Result<Option<ForeignCause>> {
        let source_id = state.map(|state| state.source_id).or(recorded.map(|source| source.id));
        let has_store_id =
            self.store_id.is_some() && recorded.is_some_and(|r| r.store_id == self.store_id);
        if source_id.is_some_and(|id| id != self.id) && !has_store_id {
            return Ok(Some(ForeignCause::OtherStore));
        }
        if state.is_some_and(|state| state.phase != Phase::Active) {
            return Ok(Some(ForeignCause::Promoted));
        }
        let latest_ms = state.and_then(|state| state.progress.watermarks.get_latest_time());
        // Only the cluster of the backup's source writes the clock, so that of a copy falls behind.
        let has_latest_round = async || -> Result<bool> {
            let clock_ms = read_modification_time(primary, CLOCK_KEY, context).await?;
            Ok(clock_ms.is_none_or(|clock_ms| latest_ms <= Some(clock_ms)))
        };
        let has_other_backup = async || -> Result<bool> {
            let entries = primary.list_objects(CLOCK_KEY, None, usize::MAX, context).await?;
            Ok(entries.iter().any(|e| e.key != CLOCK_KEY && Some(e.key.as_str()) != activity_key))
        };
        let is_source = match (recorded, state.zip(self.created_at_ms)) {
            (Some(recorded), _) if recorded.has_same_location(self) => true,
            // Another endpoint may lead to the same buckets, or to others with their names.
            (Some(recorded), _) => {
                recorded.buckets == self.buckets
                    && recorded.created_at_ms == self.created_at_ms
                    && has_latest_round().await?
            }
            // Release 0.4.0 recorded no location. Its source is older than the backup, unless the
            // store has moved since, and its cluster has then continued the backup. The rounds of
            // another backup renew the clock too.
            (None, Some((state, created_at_ms))) => {
                created_at_ms <= state.created_at_ms + TIMESTAMP_RESOLUTION_MS
                    || (Some(created_at_ms) < latest_ms
                        && has_latest_round().await?
                        && !has_other_backup().await?)
            }
            (None, None) => true,
        };
        Ok((!is_source).then(|| ForeignCause::OtherLocation(recorded.map(Self::format_location))))
    }

    fn format_location(&self) -> String {
        let format_url = |(bucket, endpoint): (&String, &String)| match endpoint.is_empty() {
            true => format!("s3://{bucket}"),
            false => format!("s3://{bucket}?endpoint={endpoint}"),
        };
        Vec::from_iter(self.buckets.iter().zip(&self.endpoints).map(format_url)).join(",")
    }
}
