//! Checks every namespace of a store or of a backup, and copies damaged objects from another store.
//!
//! It needs no node, and is correct while a cluster runs: an object counts as damaged only if the
//! head still references it afterwards. An object is immutable, so its repair loses nothing. A head is
//! replaced only through its owner, by a restore from the backup.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{MemoryBudgets, Runtime};
use coldtier_storage::{
    Backend, GetOutcome, ObjectCopier, RequestClass, RequestContext, Storage, StorageError, keys,
};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use twox_hash::XxHash3_128;

use super::store::{
    SLOT_GROUP_COUNT, SlotLister, create_store_context, list_group_slots, open_storage, read_head,
};
use crate::catalog::markers::MarkerState;
use crate::catalog::objects::LIST_PAGE_SIZE;
use crate::head::{Divergence, Head, ObjectName, has_valid_checksum};
use crate::{Damage, DamageKind, EngineError, NamespaceName, Result, VerifiedNamespace};

const GROUP_CONCURRENCY: usize = 32;
const NAMESPACE_CONCURRENCY: usize = 8;
const OBJECT_CONCURRENCY: usize = 4;
/// Exceeds any read of an object. Each of its requests fails by itself if it makes no progress.
const OBJECT_TIMEOUT: Duration = Duration::from_hours(24);

/// Checks one store.
pub struct Verifier {
    runtime: Runtime,
    storage: Storage,
    /// The store that has other copies of the objects.
    other: Option<Storage>,
    copier: ObjectCopier,
    options: VerificationOptions,
    /// The hashes of the keys of the intact objects that branches share.
    verified_keys: Mutex<BTreeSet<u128>>,
}

/// What a [`Verifier`] does.
#[derive(Clone, Debug, Default)]
pub struct VerificationOptions {
    /// Selects the namespaces.
    pub prefix: String,
    /// Checks only the length of each segment object, instead of every page.
    pub is_quick: bool,
    /// Replaces each damaged object by its copy in the other store.
    pub repairs_objects: bool,
    /// Whether the other store is the backup of this one, so that none of its heads may be newer.
    pub is_other_backup: bool,
}

impl Verifier {
    /// Creates a verifier of the store in `buckets`.
    pub fn new(
        buckets: Vec<Arc<dyn Backend>>,
        other_buckets: Option<Vec<Arc<dyn Backend>>>,
        options: VerificationOptions,
        runtime: Runtime,
    ) -> Self {
        let storage = open_storage(buckets, &runtime);
        Self {
            copier: ObjectCopier::new(storage.clone(), &MemoryBudgets::new(512 << 20)),
            other: other_buckets.map(|buckets| open_storage(buckets, &runtime)),
            verified_keys: Mutex::default(),
            runtime,
            storage,
            options,
        }
    }

    /// Calls `report` for each namespace, including deleted ones, in no particular order.
    pub async fn verify_namespaces(
        &self,
        report: &(dyn Fn(VerifiedNamespace) + Sync),
    ) -> Result<()> {
        let visited = &Mutex::new(BTreeSet::new());
        let verify_names = |names: Vec<NamespaceName>| {
            let is_new = |name: &NamespaceName| {
                name.as_str().starts_with(&self.options.prefix)
                    && visited.lock().insert(XxHash3_128::oneshot(name.as_str().as_bytes()))
            };
            let names = stream::iter(Vec::from_iter(names.into_iter().filter(is_new))).map(Ok);
            names.try_for_each_concurrent(NAMESPACE_CONCURRENCY, move |name| async move {
                self.verify_namespace(name).await.map(report)
            })
        };
        let backup = self.other.iter().filter(|_| self.options.is_other_backup);
        for storage in [&self.storage].into_iter().chain(backup) {
            let verify_group = |group| async move {
                let (mut lister, mut names) = (SlotLister::new(storage), Vec::new());
                for slot in list_group_slots(group) {
                    let listing = lister.list_slot(slot, || create_store_context(&self.runtime));
                    names.extend(listing.await?.namespaces.into_keys());
                    if names.len() >= LIST_PAGE_SIZE {
                        verify_names(std::mem::take(&mut names)).await?;
                    }
                }
                verify_names(names).await
            };
            let groups = stream::iter(0..SLOT_GROUP_COUNT).map(Ok);
            groups.try_for_each_concurrent(GROUP_CONCURRENCY, verify_group).await?;
        }
        // Only its marker names a namespace whose head was its only object.
        let verify_markers = |prefix: String| async move {
            let (prefix, mut last_key) = (prefix + &self.options.prefix, None::<String>);
            loop {
                let (context, start_after) =
                    (create_store_context(&self.runtime), last_key.as_deref());
                let page =
                    self.storage.list_objects(&prefix, start_after, LIST_PAGE_SIZE, &context);
                let mut page = page.await?;
                let markers = page.iter().filter_map(|entry| keys::parse_marker_key(&entry.key));
                verify_names(markers.flat_map(|(name, _)| NamespaceName::parse(name)).collect())
                    .await?;
                if page.len() < LIST_PAGE_SIZE {
                    return Ok(());
                }
                last_key = page.pop().map(|entry| entry.key);
            }
        };
        let prefixes =
            stream::iter(keys::get_marker_prefixes(self.storage.count_buckets())).map(Ok);
        prefixes.try_for_each_concurrent(GROUP_CONCURRENCY, verify_markers).await
    }

    async fn verify_namespace(&self, name: NamespaceName) -> Result<VerifiedNamespace> {
        let mut result = VerifiedNamespace {
            name,
            exists: true,
            object_count: 1,
            byte_count: 0,
            damages: Vec::new(),
        };
        let name = &result.name.clone();
        let head = match self.verify_head(name).await? {
            Ok(head) => head,
            Err(kind) => {
                let key = keys::get_head_key(name.as_str());
                result.damages.push(Damage { key, kind, is_current: true, is_repaired: false });
                return Ok(result);
            }
        };
        let objects = head.list_required_objects();
        result.exists = head.contents.is_some();
        result.object_count += objects.len() as u64;
        result.byte_count = objects.values().flatten().sum();
        let verify_object = |(object, length)| async move {
            let kind = self.verify_object(name, &object, length).await?;
            Ok::<_, EngineError>(kind.map(|kind| (object, length, kind)))
        };
        let checks = stream::iter(objects).map(verify_object).buffered(OBJECT_CONCURRENCY);
        let failures = Vec::from_iter(checks.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if failures.is_empty() {
            return Ok(result);
        }
        let head = self.verify_head(name).await?.unwrap_or(head);
        let (required, live) =
            (head.list_required_objects(), Vec::from_iter(head.list_live_objects()));
        for (object, length, kind) in failures {
            let is_unstored = kind == DamageKind::Missing
                && head.log.get_restore_points().may_lack_record(&object);
            if !required.contains_key(&object) {
                continue;
            }
            let key = object.get_key(name);
            let is_repaired =
                self.options.repairs_objects && self.repair_object(&key, length).await?;
            if is_repaired || !is_unstored {
                result.damages.push(Damage {
                    key,
                    kind,
                    is_current: live.contains(&object),
                    is_repaired,
                });
            }
        }
        Ok(result)
    }

    /// Returns the head of namespace `name`, or what is wrong with it.
    async fn verify_head(&self, name: &NamespaceName) -> Result<Result<Head, DamageKind>> {
        let context = &create_store_context(&self.runtime);
        // What proves a head is read before it.
        let copy = match self.other.as_ref().filter(|_| self.options.is_other_backup) {
            None => Arc::default(),
            Some(backup) => match read_head(backup, name, &[], context).await {
                Err(EngineError::CorruptHead { .. }) => Arc::default(),
                result => result?,
            },
        };
        let mut has_marker = false;
        loop {
            let stored = match read_head(&self.storage, name, &[], context).await {
                Err(EngineError::CorruptHead { .. }) => return Ok(Err(DamageKind::Corrupt)),
                result => result?,
            };
            let is_absent = stored.etag.is_none();
            // A head that a promoted store has not rewritten may be older than that of its former primary.
            let log = &stored.head.log;
            let is_outdated = log.find_divergence(&copy.head.log) == Some(Divergence::Proven)
                && !log.extension.is_backup_copy;
            match is_absent {
                true if has_marker || is_outdated => return Ok(Err(DamageKind::Missing)),
                true if self.has_confirmed_marker(name, context).await? => has_marker = true,
                false if is_outdated => return Ok(Err(DamageKind::Outdated)),
                _ => return Ok(Ok(stored.head.clone())),
            }
        }
    }

    async fn has_confirmed_marker(
        &self,
        name: &NamespaceName,
        context: &RequestContext,
    ) -> Result<bool> {
        let bucket_index = self.storage.select_bucket(&keys::get_head_key(name.as_str()));
        let home_prefix = keys::get_home_marker_key(
            name.as_str(),
            bucket_index,
            self.storage.count_buckets(),
            "",
        );
        for prefix in [keys::get_marker_key(name.as_str(), ""), home_prefix] {
            let entries = self.storage.list_objects(&prefix, None, LIST_PAGE_SIZE, context).await?;
            if entries.iter().any(|e| MarkerState::from_length(e.length) != MarkerState::Pending) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn create_object_context(&self) -> RequestContext {
        RequestContext::new(RequestClass::Bulk, 0, self.runtime.now() + OBJECT_TIMEOUT)
    }

    async fn verify_object(
        &self,
        name: &NamespaceName,
        object: &ObjectName,
        length: Option<u64>,
    ) -> Result<Option<DamageKind>> {
        let key = object.get_key(name);
        let key_hash = XxHash3_128::oneshot(key.as_bytes());
        if self.verified_keys.lock().contains(&key_hash) {
            return Ok(None);
        }
        let result = match length {
            Some(length) if self.options.is_quick => {
                self.copier.verify_length(&key, length, &create_store_context(&self.runtime)).await
            }
            Some(length) => {
                self.copier.verify_object(&key, length, &self.create_object_context()).await
            }
            None => self.read_checked_object(&self.storage, &key).await.map(drop),
        };
        if result.is_ok() && matches!(object, ObjectName::Shared(..)) {
            self.verified_keys.lock().insert(key_hash);
        }
        classify_damage(result)
    }

    /// Reads an object that ends with its checksum.
    async fn read_checked_object(
        &self,
        storage: &Storage,
        key: &str,
    ) -> Result<bytes::Bytes, StorageError> {
        // The first response may have been damaged in transit.
        for _ in 0..2 {
            match storage.get_object(key, None, &create_store_context(&self.runtime)).await? {
                GetOutcome::Found { bytes, .. } if has_valid_checksum(&bytes) => return Ok(bytes),
                GetOutcome::Found { .. } => {}
                _ => return Err(StorageError::NotFound { key: key.into() }),
            }
        }
        Err(StorageError::Corrupt { key: key.into(), offset: 0 })
    }

    /// Returns false if the other store has no intact copy.
    async fn repair_object(&self, key: &str, length: Option<u64>) -> Result<bool> {
        let (Some(other), context) = (&self.other, &self.create_object_context()) else {
            return Ok(false);
        };
        let result = match length {
            Some(length) => self.copier.transfer_object(other, key, key, length, context).await,
            None => match self.read_checked_object(other, key).await {
                Ok(bytes) => self.storage.put_object(key, bytes, context).await,
                Err(error) => Err(error),
            },
        };
        Ok(classify_damage(result)?.is_none())
    }
}

fn classify_damage(result: Result<(), StorageError>) -> Result<Option<DamageKind>> {
    match result {
        Ok(()) => Ok(None),
        Err(StorageError::NotFound { .. }) => Ok(Some(DamageKind::Missing)),
        Err(StorageError::Corrupt { .. }) => Ok(Some(DamageKind::Corrupt)),
        Err(error) => Err(error.into()),
    }
}
