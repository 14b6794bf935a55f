//! The encrypted part of a head: the schema, the roots and the tail. See `journal/encryption.md`.
//!
//! A stored head is *sealed*: it has an empty schema, placeholders of its segments, and the ciphertext
//! of the real ones. Deletion, collection and backups work on that form, so they need no key. Anything
//! else passes [`Head::check_key`] first.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use coldtier_crypto::{DataKey, KeyError};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{InferenceState, Schema};
use coldtier_index::plan::DataLocation;
use coldtier_index::segment::{LiveSegment, Segment};
use serde::{Deserialize, Serialize};

use super::descriptor::DecodeResult;
use super::{Contents, Head, HeadSegment, StoredHead};
use crate::key_ring::{KeyEntry, KeyRing, NamespaceKey, WrappedKey};
use crate::{EngineError, Result};

/// Distinguishes a head's ciphertext from any other use of its key.
const ASSOCIATED_DATA: &[u8] = b"head";

/// The state of an encrypted namespace's contents.
#[derive(Clone)]
pub(crate) enum Encryption {
    Sealed(Arc<SealedRecord>),
    Open(NamespaceKey),
}

/// Ends the stored head of an encrypted namespace.
#[derive(Serialize, Deserialize)]
pub(crate) struct SealedRecord {
    key: WrappedKey,
    /// Of a [`SecretRecord`].
    ciphertext: Bytes,
    /// Tells why the last attempt to open the record has failed.
    #[serde(skip)]
    entry: OnceLock<Arc<KeyEntry>>,
}

#[derive(Serialize, Deserialize)]
struct SecretRecord {
    schema: Arc<Schema>,
    inference: InferenceState,
    segments: Vec<(u128, Bytes, DataLocation)>,
}

impl Contents {
    pub(crate) fn is_sealed(&self) -> bool {
        self.get_sealed_record().is_some()
    }

    pub(super) fn get_sealed_record(&self) -> Option<&SealedRecord> {
        match &self.encryption {
            Some(Encryption::Sealed(record)) => Some(record),
            _ => None,
        }
    }

    /// Reports whether no segment of these open contents awaits a rewrite that its placeholder hides.
    pub(crate) fn has_final_segments(&self) -> bool {
        let is_deferred = self.is_unchanged_branch();
        self.segments.iter().all(|HeadSegment { live: LiveSegment { segment, .. }, .. }| {
            segment.is_built_for(&self.schema)
                && !segment.gains_routing(FormatVersion::LATEST)
                && (is_deferred || !segment.is_provisional())
        })
    }

    /// Makes `key` encrypt these open contents from their next swap on.
    pub(crate) fn set_key(&mut self, key: NamespaceKey) {
        Arc::make_mut(&mut self.schema).encryption = Some(key.entry.wrapped.tenant_key.clone());
        self.encryption = Some(Encryption::Open(key));
    }

    /// Prepares these contents to replace `current`, whose key they then keep.
    pub(crate) fn inherit_key(&mut self, current: &Self) -> Result<()> {
        current.check_key()?;
        let Some(Encryption::Open(key)) = &current.encryption else { return Ok(()) };
        if self.encryption.is_none() {
            return Err(EngineError::InvalidRequest(
                "a snapshot without encryption cannot replace an encrypted namespace; delete that first".into(),
            ));
        }
        self.set_key(key.clone());
        Ok(())
    }

    /// Fails if replacing the rows of `current` by these of another namespace would encrypt it, which
    /// no restore could undo.
    pub(crate) fn check_added_encryption(&self, current: &Self) -> Result<()> {
        if self.encryption.is_some() && current.encryption.is_none() && current.count_rows() > 0 {
            return Err(EngineError::InvalidRequest(
                "an encrypted snapshot cannot replace a namespace without encryption; delete that first".into(),
            ));
        }
        Ok(())
    }

    fn check_key(&self) -> Result<(), KeyError> {
        match &self.encryption {
            None => Ok(()),
            Some(Encryption::Open(NamespaceKey { entry, .. })) => entry.get_data_key().map(drop),
            Some(Encryption::Sealed(record)) => {
                record.entry.get().map(|entry| entry.get_data_key()).transpose()?;
                Err(KeyError::Unavailable("the head has not been decrypted".into()))
            }
        }
    }

    /// Returns the form in which these contents are stored, unless they have it.
    ///
    /// # Panics
    /// If storing them would reveal a key or lose a segment.
    pub(super) fn seal(&self) -> Option<Self> {
        let (is_sealed, is_encrypted) = (self.is_sealed(), self.encryption.is_some());
        assert_eq!(self.schema.encryption.is_some(), is_encrypted, "the schema names the key");
        for segment in &self.segments {
            assert_eq!(segment.is_placeholder(), is_sealed, "only a sealed head has placeholders");
            let is_consistent =
                segment.get_name().is_none_or(|name| name.is_encrypted() == is_encrypted);
            assert!(is_consistent, "the objects are encrypted like their head");
        }
        let Some(Encryption::Open(NamespaceKey { entry, data_key })) = &self.encryption else {
            return None;
        };
        let describe_segment = |HeadSegment { id, live, .. }: &HeadSegment| {
            (*id, live.segment.encode_root(), live.segment.get_location().clone())
        };
        let secret = SecretRecord {
            schema: self.schema.clone(),
            inference: self.schema.inference.clone(),
            segments: self.segments.iter().map(describe_segment).collect(),
        };
        let plaintext = postcard::to_stdvec(&secret).expect("a Vec accepts any record");
        let ciphertext = data_key.seal_message(plaintext, ASSOCIATED_DATA).into();
        let mut sealed = Self { schema: Arc::default(), ..self.clone() };
        for HeadSegment { live, .. } in &mut sealed.segments {
            *live = LiveSegment::new(
                live.id,
                Arc::new(live.segment.create_placeholder()),
                live.deleted.clone(),
            );
        }
        let record =
            SealedRecord { key: entry.wrapped.clone(), ciphertext, entry: OnceLock::new() };
        sealed.set_sealed_record(record);
        Some(sealed)
    }

    pub(super) fn set_sealed_record(&mut self, record: SealedRecord) {
        Arc::make_mut(&mut self.schema).encryption = Some(record.key.tenant_key.clone());
        self.encryption = Some(Encryption::Sealed(Arc::new(record)));
    }

    /// Returns the schema and the segments of `record`, sharing the opened segments among `known`.
    fn open_record(
        &self,
        record: &SealedRecord,
        data_key: DataKey,
        known: &[HeadSegment],
    ) -> DecodeResult<(Arc<Schema>, Vec<HeadSegment>)> {
        let plaintext = data_key.open_message(&record.ciphertext, ASSOCIATED_DATA);
        let SecretRecord { mut schema, inference, segments } =
            postcard::from_bytes(&plaintext.ok_or("its authentication has failed")?)?;
        Arc::make_mut(&mut schema).inference = inference;
        let open_segment = |placeholder: &HeadSegment| {
            let HeadSegment { id, live: LiveSegment { id: live_id, deleted, .. }, .. } =
                placeholder;
            let create_live = |segment| LiveSegment::new(*live_id, segment, deleted.clone());
            let live = match known.iter().find(|known| known.id == *id && !known.is_placeholder()) {
                Some(known) if known.live.deleted == *deleted => known.live.clone(),
                Some(known) => create_live(known.live.segment.clone()),
                None => {
                    let secret = segments.iter().find(|(other_id, ..)| other_id == id);
                    let (_, root, location) = secret.cloned().ok_or("it lacks a segment")?;
                    create_live(Arc::new(Segment::open(root, location)?))
                }
            };
            Ok(HeadSegment { live, ..placeholder.clone() })
        };
        Ok((schema, self.segments.iter().map(open_segment).collect::<DecodeResult<_>>()?))
    }
}

impl Head {
    pub(crate) fn is_sealed(&self) -> bool {
        self.contents.as_ref().is_some_and(Contents::is_sealed)
    }

    /// Reports whether only a decryption of the stored head tells if a segment awaits a rewrite.
    pub(crate) fn may_hide_rewrite(&self) -> bool {
        self.is_encrypted()
            && !(self.log.format_version >= FormatVersion::V5
                && self.log.extension_v5.has_final_segments)
    }

    /// Returns the key of a decrypted head.
    pub(crate) fn get_key(&self) -> Option<NamespaceKey> {
        match self.contents.as_ref()?.encryption.as_ref()? {
            Encryption::Open(key) => Some(key.clone()),
            Encryption::Sealed(_) => None,
        }
    }

    pub(crate) fn is_encrypted(&self) -> bool {
        self.contents.as_ref().is_some_and(|contents| contents.encryption.is_some())
    }

    /// Fails if the head is sealed, or its key has been revoked.
    pub(crate) fn check_key(&self) -> Result<(), KeyError> {
        self.contents.as_ref().map_or(Ok(()), Contents::check_key)
    }

    /// Reports whether [`Self::unseal`] has nothing to do.
    pub(crate) fn has_confirmed_key(&self, key_ring: &Arc<KeyRing>) -> bool {
        match self.contents.as_ref().and_then(|contents| contents.encryption.as_ref()) {
            None => true,
            Some(Encryption::Open(NamespaceKey { entry, .. })) => key_ring.is_confirmed(entry),
            Some(Encryption::Sealed(_)) => false,
        }
    }

    /// Confirms the key of an encrypted head, and decrypts a sealed one. A failure changes nothing.
    pub(crate) async fn unseal(
        &mut self,
        key_ring: &Arc<KeyRing>,
        known: &[HeadSegment],
    ) -> Result<(), KeyError> {
        let Some(contents) = &mut self.contents else { return Ok(()) };
        let record = match contents.encryption.clone() {
            None => return Ok(()),
            Some(Encryption::Open(NamespaceKey { entry, .. })) => {
                return Box::pin(key_ring.confirm_key(&entry)).await.map(drop);
            }
            Some(Encryption::Sealed(record)) => record,
        };
        let entry = record.entry.get_or_init(|| key_ring.open_entry(&record.key));
        let data_key = Box::pin(key_ring.confirm_key(entry)).await?;
        (contents.schema, contents.segments) =
            contents.open_record(&record, data_key, known).map_err(|error| {
                tracing::error!(key_name = record.key.tenant_key.name, %error, "cannot decrypt a head");
                KeyError::Unavailable(format!("the head cannot be decrypted: {error}"))
            })?;
        contents.set_key(NamespaceKey { entry: entry.clone(), data_key });
        Ok(())
    }
}

impl StoredHead {
    /// Like [`Head::unseal`], for a shared head.
    pub(crate) async fn unseal(
        self: Arc<Self>,
        key_ring: &Arc<KeyRing>,
    ) -> Result<Arc<Self>, KeyError> {
        if self.head.has_confirmed_key(key_ring) {
            return Ok(self);
        }
        let mut head = Box::new(self.head.clone());
        head.unseal(key_ring, &[]).await?;
        if !self.head.is_sealed() {
            return Ok(self);
        }
        let (etag, objects) = (self.etag.clone(), OnceLock::new());
        Ok(Arc::new(Self { head: *head, etag, objects, ..*self }))
    }
}
