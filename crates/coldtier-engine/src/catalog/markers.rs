//! Stores, confirms and deletes the listing markers of a name.
//!
//! A marker is stored *pending* before the swap that creates its incarnation, which may never
//! happen, and is *confirmed* afterwards. The confirmation is a swap of the marker, so a request
//! that the store applies after a deletion can restore only a pending one. A creation that replaces
//! a tombstone makes its marker *provisional* during its swap, which saves a round trip.
//!
//! Before format version 3, a marker is in the bucket of its shard, which may be *foreign* to its
//! head. Since then it is in the head's bucket, no request depends on a foreign one for long, and the
//! sweep moves it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_storage::{ETag, GetOutcome, RequestContext, SwapOutcome, keys};
use futures::future::{OptionFuture, join};

use super::Catalog;
use super::objects::LIST_PAGE_SIZE;
use crate::context::create_sweep_context;
use crate::head::Head;
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result};

pub(crate) const CONFIRMED_BODY: Bytes = Bytes::from_static(b"1");
const CONFIRMATION_INITIAL_BACKOFF: Duration = Duration::from_millis(10);

/// The time after which a request continues without an answer from a foreign bucket.
const FOREIGN_BUCKET_TIMEOUT: Duration = Duration::from_secs(1);

/// What the length of a marker says about its incarnation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MarkerState {
    Confirmed,
    Pending,
    /// A head exists, but the incarnation may not be committed.
    Provisional,
}

impl MarkerState {
    pub(crate) fn from_length(length: u64) -> Self {
        match length {
            1 => Self::Confirmed,
            // Releases 0.1 and 0.2 leave the marker empty, and 0.3 gives it two bytes if it has no head.
            // A failed first write then looks like a lost head, which must not pass for an absent one.
            0 | 2 | 16 => Self::Provisional,
            _ => Self::Pending,
        }
    }
}

/// A listed marker.
#[derive(Clone, Copy)]
pub(crate) struct Marker {
    pub(crate) incarnation: u64,
    pub(crate) state: MarkerState,
}

/// The prefixes of the markers of one name.
pub(crate) struct MarkerPrefixes {
    /// In the bucket of the head.
    pub(crate) home: String,
    /// That of format versions 1 and 2, if it is in another bucket.
    pub(crate) foreign: Option<String>,
}

impl Catalog {
    pub(crate) fn get_marker_prefixes(&self, name: &NamespaceName) -> MarkerPrefixes {
        let shard_prefix = keys::get_marker_key(name.as_str(), "");
        let bucket_index = self.storage.select_bucket(&keys::get_head_key(name.as_str()));
        if self.storage.select_bucket(&shard_prefix) == bucket_index {
            return MarkerPrefixes { home: shard_prefix, foreign: None };
        }
        let bucket_count = self.storage.count_buckets();
        let home = keys::get_home_marker_key(name.as_str(), bucket_index, bucket_count, "");
        MarkerPrefixes { home, foreign: Some(shard_prefix) }
    }

    /// Returns `context` with the deadline of an optional request to a foreign bucket.
    pub(crate) fn limit_foreign_wait(&self, context: &RequestContext) -> RequestContext {
        let deadline = context.deadline.min(self.runtime.now() + FOREIGN_BUCKET_TIMEOUT);
        RequestContext { deadline, ..context.clone() }
    }

    /// Stores the listing marker that a mutation needs before it may create the namespace.
    pub(crate) async fn store_marker(
        &self,
        name: &NamespaceName,
        head: &Head,
        context: &RequestContext,
    ) -> Result<()> {
        if head.contents.is_some() {
            return Ok(());
        }
        let key = self.get_marker_key(name, head.log.incarnation);
        // A concurrent first write may have confirmed the marker.
        let put = self.storage.put_if_absent(&key, || self.create_pending_body(), context);
        if let Some(etag) = put.await? {
            self.registry.open_namespace(name).marker_progress.lock().pending = Some((key, etag));
        }
        Ok(())
    }

    /// Returns the key of a marker in the bucket of its head.
    pub(crate) fn get_marker_key(&self, name: &NamespaceName, incarnation: u64) -> String {
        format!("{}{incarnation}", self.get_marker_prefixes(name).home)
    }

    /// Stores the marker of `incarnation` again, if that is live and the store has lost it.
    pub(crate) async fn restore_marker(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        context: &RequestContext,
    ) -> Result<()> {
        let MarkerPrefixes { home, foreign } = self.get_marker_prefixes(name);
        let contains_marker = |prefix: String, context: RequestContext| async move {
            let outcome =
                self.storage.get_object(&format!("{prefix}{incarnation}"), None, &context).await;
            outcome.map(|outcome| outcome != GetOutcome::NotFound)
        };
        if contains_marker(home, context.clone()).await? {
            return Ok(());
        }
        if let Some(prefix) = foreign
            && contains_marker(prefix, self.limit_foreign_wait(context)).await?
        {
            return Ok(());
        }
        if !self.read_uncached_head(name, context).await?.head.is_live(incarnation) {
            return Ok(());
        }
        tracing::warn!(namespace = %name, "the store has lost a listing marker, which is stored again");
        self.store_live_marker(name, incarnation, context).await
    }

    /// Stores and confirms the marker of `incarnation`, which has been live, in the bucket of its head.
    pub(crate) async fn store_live_marker(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        context: &RequestContext,
    ) -> Result<()> {
        let key = self.get_marker_key(name, incarnation);
        self.storage.put_if_absent(&key, || self.create_pending_body(), context).await?;
        self.confirm_live_marker(name, incarnation, context).await
    }

    /// Confirms the marker of `incarnation`, if it exists and the stored head has that incarnation.
    pub(crate) async fn confirm_live_marker(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        context: &RequestContext,
    ) -> Result<()> {
        let is_live = || async move {
            Ok(self.read_uncached_head(name, context).await?.head.is_live(incarnation))
        };
        self.confirm_marker(name, incarnation, None, is_live, context).await
    }

    /// Returns random bytes, so that no two pending markers have the same ETag.
    pub(crate) fn create_pending_body(&self) -> Bytes {
        Bytes::copy_from_slice(&self.runtime.generate_u64().to_le_bytes())
    }

    /// Records in the first marker that the head of `namespace` exists. It may be a tombstone.
    /// Returns false if that marker is not the one that this node has stored, since a damaged read
    /// could hide its confirmation.
    pub(crate) async fn store_provisional_marker(
        &self,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> Result<bool> {
        let pending = namespace.marker_progress.lock().pending.take();
        let body = Bytes::copy_from_slice(&self.runtime.generate_u128().to_le_bytes());
        let swap = self.swap_marker(&namespace.name, 0, pending, body, async || Ok(false), context);
        let stored = swap.await.map_err(|error| EngineError::UnknownOutcome(error.to_string()))?;
        let is_stored = stored.is_some();
        namespace.marker_progress.lock().pending = stored;
        Ok(is_stored)
    }

    /// Confirms the first marker after the commit that has created `namespace`.
    pub(crate) async fn confirm_new_marker(
        &self,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> Result<()> {
        let etag = namespace.marker_progress.lock().pending.take();
        let result =
            self.confirm_marker(&namespace.name, 0, etag, async || Ok(true), context).await;
        result.map_err(|error| EngineError::UnknownOutcome(error.to_string()))?;
        namespace.marker_progress.lock().checked_incarnation = Some(0);
        Ok(())
    }

    /// Confirms the marker of the live `incarnation`, once and in the background.
    pub(crate) fn start_marker_check(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        incarnation: u64,
    ) {
        let mut progress = namespace.marker_progress.lock();
        if progress.checked_incarnation.replace(incarnation) == Some(incarnation) {
            return;
        }
        let (catalog, namespace, etag) = (self.clone(), namespace.clone(), progress.pending.take());
        self.runtime.spawn(async move {
            let is_live = || {
                std::future::ready(Ok(namespace.get_cached_head().stored.head.is_live(incarnation)))
            };
            let (name, context) = (&namespace.name, create_sweep_context(&catalog.runtime));
            if let Err(error) =
                catalog.confirm_marker(name, incarnation, etag, is_live, &context).await
            {
                tracing::debug!(namespace = %name, %error, "cannot confirm the marker");
                namespace.marker_progress.lock().checked_incarnation = None;
            }
        });
    }

    /// Confirms the marker of `incarnation`, if it exists and `is_live` yields true after it was
    /// read. `pending` is the key and ETag of a marker that was stored before the commit.
    pub(crate) async fn confirm_marker<F: Future<Output = Result<bool>>>(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        pending: Option<(String, ETag)>,
        is_live: impl Fn() -> F,
        context: &RequestContext,
    ) -> Result<()> {
        self.swap_marker(name, incarnation, pending, CONFIRMED_BODY, is_live, context).await?;
        Ok(())
    }

    /// Like [`Self::confirm_marker`], but stores `body`. Returns the key and ETag if it has done so.
    async fn swap_marker<F: Future<Output = Result<bool>>>(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        mut pending: Option<(String, ETag)>,
        body: Bytes,
        is_live: impl Fn() -> F,
        context: &RequestContext,
    ) -> Result<Option<(String, ETag)>> {
        let marker_key = self.get_marker_key(name, incarnation);
        pending.take_if(|(key, _)| *key != marker_key);
        let mut backoff = CONFIRMATION_INITIAL_BACKOFF;
        loop {
            if pending.is_none() {
                pending = self.find_unconfirmed_marker(&marker_key, context).await?;
                if pending.is_none() || !is_live().await? {
                    return Ok(None);
                }
            }
            let (key, etag) = pending.take().expect("a marker was found");
            match self.storage.swap_object(&key, body.clone(), Some(&etag), context).await {
                SwapOutcome::Committed(etag) => return Ok(Some((key, etag))),
                SwapOutcome::Unknown(error) if error.is_refusal() => return Err(error.into()),
                SwapOutcome::Rejected | SwapOutcome::Unknown(_) => {}
                SwapOutcome::NotApplied(error) => return Err(error.into()),
            }
            let retry_at = self.runtime.now() + self.runtime.add_jitter(backoff);
            self.runtime.sleep_until(retry_at.min(context.deadline)).await;
            backoff *= 2;
        }
    }

    /// Returns the key and ETag of the marker at `key`, unless it is absent or confirmed.
    async fn find_unconfirmed_marker(
        &self,
        key: &str,
        context: &RequestContext,
    ) -> Result<Option<(String, ETag)>> {
        Ok(match self.storage.get_object(key, None, context).await? {
            GetOutcome::Found { bytes, etag } if bytes != CONFIRMED_BODY => {
                Some((key.into(), etag))
            }
            _ => None,
        })
    }

    /// Returns the incarnation of each marker that [`Self::find_markers`] finds. A failed write
    /// leaves its marker behind, and a delayed PUT can restore a collected one.
    pub(crate) async fn list_markers(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<BTreeSet<u64>> {
        let (markers, _) = self.find_markers(name, context).await?;
        Ok(markers.iter().map(|marker| marker.incarnation).collect())
    }

    /// Returns the markers of `name`, and the prefix in a foreign bucket that has not answered.
    pub(crate) async fn find_markers(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<(Vec<Marker>, Option<String>)> {
        let MarkerPrefixes { home, foreign } = self.get_marker_prefixes(name);
        let foreign_context = self.limit_foreign_wait(context);
        let list_foreign = foreign.as_ref().map(|p| self.list_marker_prefix(p, &foreign_context));
        match join(self.list_marker_prefix(&home, context), OptionFuture::from(list_foreign)).await
        {
            (markers, Some(Ok(foreign_markers))) => {
                Ok(([markers?, foreign_markers].concat(), None))
            }
            (markers, _) => Ok((markers?, foreign)),
        }
    }

    pub(crate) async fn list_marker_prefix(
        &self,
        prefix: &str,
        context: &RequestContext,
    ) -> Result<Vec<Marker>> {
        let entries = self.storage.list_objects(prefix, None, LIST_PAGE_SIZE, context).await?;
        Ok(Vec::from_iter(entries.iter().filter_map(|entry| {
            let incarnation = keys::parse_marker_key(&entry.key)?.1.parse().ok()?;
            let state = MarkerState::from_length(entry.length);
            Some(Marker { incarnation, state })
        })))
    }

    /// Deletes the markers of past `incarnations`. Those in the head's bucket are last, since a
    /// pending one there keeps the name unlisted.
    pub(crate) async fn delete_markers(
        &self,
        name: &NamespaceName,
        incarnations: &[u64],
        context: &RequestContext,
    ) -> Result<()> {
        let MarkerPrefixes { home, foreign } = self.get_marker_prefixes(name);
        for prefix in foreign.into_iter().chain([home]) {
            let keys = incarnations.iter().map(|incarnation| format!("{prefix}{incarnation}"));
            self.delete_objects(keys.collect(), || context.clone()).await?;
        }
        Ok(())
    }
}
