//! Reads and swaps heads in storage, without the head cache.

use std::sync::Arc;

use coldtier_storage::{ETag, GetOutcome, RequestContext, StorageError, SwapOutcome, keys};

use super::Catalog;
use super::lost_head::HeadEvidence;
use crate::head::{Head, LOST_DELETIONS_REASON, StoredHead, is_stored_corrupt};
use crate::namespace::CachedHead;
use crate::{EngineError, NamespaceName, Result};

impl Catalog {
    /// Reads the head without the registry, so that idle namespaces do not evict active ones. The
    /// result serves as the base of a swap. It is sealed, so that they cost no call of the key service.
    pub(crate) async fn read_uncached_head(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        loop {
            let evidence = Box::pin(self.read_head_evidence(name, context));
            let stored =
                self.fetch_sealed_head(name, &CachedHead::default(), evidence, context).await?;
            if stored.etag.is_some() || self.read_head_record(name, context).await?.is_none() {
                return Ok(stored);
            }
            Box::pin(self.replace_absent_head(name, context)).await?;
        }
    }

    /// Like [`Self::fetch_sealed_head`], and decrypts a new head.
    pub(crate) async fn fetch_verified_head(
        &self,
        name: &NamespaceName,
        known: &CachedHead,
        evidence: impl Future<Output = Result<HeadEvidence>>,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let mut stored = self.fetch_sealed_head(name, known, evidence, context).await?;
        // Only the known head is shared.
        if let Some(StoredHead { head, .. }) = Arc::get_mut(&mut stored) {
            // Without its key the head stays sealed, and `Head::check_key` has the error.
            head.unseal(&self.key_ring, known.stored.head.get_segments()).await.ok();
        }
        Ok(stored)
    }

    /// Reads the head again if it may have been damaged in transit, or created after the first read.
    /// An absent head is an error if `evidence` says that it is lost.
    async fn fetch_sealed_head(
        &self,
        name: &NamespaceName,
        known: &CachedHead,
        evidence: impl Future<Output = Result<HeadEvidence>>,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        match self.fetch_head(name, known, context).await {
            Ok(stored) => {
                if stored.etag.is_some() || evidence.await? != HeadEvidence::Lost {
                    return Ok(stored);
                }
            }
            Err(EngineError::CorruptHead { .. }) => {}
            Err(error) => return Err(error),
        }
        let stored = self.fetch_head(name, known, context).await?;
        let key = keys::get_head_key(name.as_str());
        if stored.etag.is_some() { Ok(stored) } else { Err(StorageError::NotFound { key }.into()) }
    }

    /// Reads the head and its deletion object, without changing the cache.
    async fn fetch_head(
        &self,
        name: &NamespaceName,
        known: &CachedHead,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let mut incomplete_etag = None;
        loop {
            let mut stored = self.fetch_head_object(name, known, context).await?;
            // Only the known head is shared, and it is complete.
            let Some(StoredHead { head, etag, .. }) = Arc::get_mut(&mut stored) else {
                return Ok(stored);
            };
            if head.load_deletions(&self.storage, name, &known.stored.head, context).await? {
                return Ok(stored);
            }
            // Unless the head is still the same, a later swap has replaced the object.
            if std::mem::replace(&mut incomplete_etag, etag.clone()) == *etag {
                let reason = LOST_DELETIONS_REASON.into();
                return Err(EngineError::CorruptHead {
                    key: keys::get_head_key(name.as_str()),
                    reason,
                });
            }
        }
    }

    /// Sends one GET of the head.
    async fn fetch_head_object(
        &self,
        name: &NamespaceName,
        known: &CachedHead,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let key = &keys::get_head_key(name.as_str());
        let known_etag = known.confirmed_at.and(known.stored.etag.as_ref());
        let known_head = &known.stored.head;
        let (bytes, etag) = match self.storage.get_object(key, known_etag, context).await? {
            GetOutcome::Found { bytes, etag } => (bytes, etag),
            GetOutcome::NotModified => return Ok(known.stored.clone()),
            GetOutcome::NotFound if known.stored.etag.is_none() => return Ok(Arc::default()),
            GetOutcome::NotFound => return Err(StorageError::NotFound { key: key.into() }.into()),
        };
        let create_error = |reason| EngineError::CorruptHead { key: key.into(), reason };
        let mut head = Head::decode(name, &bytes, known_head.get_segments())
            .map_err(|error| create_error(error.to_string()))?;
        head.log.adopt_backup_copy(self.config.version_floor);
        let (sequence, known_sequence) = (head.log.sequence, known_head.log.sequence);
        if sequence < known_sequence {
            return Err(create_error(format!("sequence fell from {known_sequence} to {sequence}")));
        }
        Ok(Arc::new(StoredHead {
            head,
            etag: Some(etag),
            encoded_length: bytes.len() as u64,
            fetched_at: Some(self.runtime.now()),
            ..StoredHead::default()
        }))
    }

    /// Calls [`is_stored_corrupt`] on this store.
    pub(crate) async fn is_stored_corrupt(
        &self,
        key: &str,
        bytes: &[u8],
        etag: &ETag,
        context: &RequestContext,
    ) -> Result<bool> {
        Ok(is_stored_corrupt(&self.storage, key, bytes, etag, context).await?)
    }

    /// Makes one attempt to swap the head of a namespace that this node need not own, and reports
    /// whether it is known to have applied. `fence` must change nothing that a query can see.
    pub(crate) async fn swap_foreign_head(
        &self,
        name: &NamespaceName,
        base: &StoredHead,
        fence: impl FnOnce(&mut Head),
        context: &RequestContext,
    ) -> bool {
        let (key, mut head) = (keys::get_head_key(name.as_str()), base.head.clone());
        fence(&mut head);
        head.log.record_swap(self.runtime.generate_u64(), self.config.swap_id_count_max);
        let body = head.encode(name, self.format.get_write_version());
        let outcome = self.storage.swap_object(&key, body, base.etag.as_ref(), context).await;
        matches!(outcome, SwapOutcome::Committed(_))
    }
}
