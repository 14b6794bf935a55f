//! Checks every namespace of a store or of a backup, and copies damaged objects from another store.
//!
//! It needs no node, and is correct while a cluster runs: an object counts as damaged only if the
//! head still references it afterwards. An object is immutable, so its repair loses nothing. A head is
//! replaced only through its owner, by a restore from the backup.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{MemoryBudgets, Runtime};
use coldtier_storage::{
    Backend, GetOutcome, ObjectCopier, RequestClass, RequestContext, Storage, StorageError,
    StoreLocation, keys,
};
use futures::future::try_join3;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use twox_hash::XxHash3_128;

use super::records::{BackupState, LOCATION_KEY, STATE_KEY, Watermarks, read_intact_record};
use super::source::{ForeignCause, Source, read_modification_time};
use super::store::{
    SLOT_GROUP_COUNT, SlotLister, create_store_context, list_group_slots, open_storage, read_head,
};
use crate::catalog::markers::MarkerState;
use crate::catalog::objects::LIST_PAGE_SIZE;
use crate::head::{Divergence, Head, LostPageRule, ObjectName};
use crate::retention::holder_list::{HolderList, create_entry};
use crate::{Damage, DamageKind, EngineError, NamespaceName, Result, VerifiedNamespace};

const GROUP_CONCURRENCY: usize = 32;
const NAMESPACE_CONCURRENCY: usize = 8;
const OBJECT_CONCURRENCY: usize = 4;
/// Exceeds any read of an object. Each of its requests fails by itself if it makes no progress.
const OBJECT_TIMEOUT: Duration = Duration::from_hours(24);

/// Exceeds the usual time from a write to its copy.
const COPY_DELAY: Duration = Duration::from_secs(15);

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
    /// By origin, the branches that its holder list has had.
    listed_holders: Mutex<BTreeMap<NamespaceName, BTreeSet<NamespaceName>>>,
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
    /// The location of the store that is not the backup.
    pub store_location: StoreLocation,
}

/// The backup of the two stores, which belongs to the other one.
struct OwnBackup {
    id: Option<u64>,
    watermarks: Watermarks,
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
            listed_holders: Mutex::default(),
            runtime,
            storage,
            options,
        }
    }

    /// Returns why the heads of the two stores cannot be compared, if they cannot.
    async fn identify_backup(&self) -> Result<Result<OwnBackup, ForeignCause>> {
        let (primary, backup) = match &self.other {
            Some(other) if self.options.is_other_backup => (&self.storage, other),
            Some(other) => (other, &self.storage),
            None => return Ok(Err(ForeignCause::OtherStore)),
        };
        let context = &create_store_context(&self.runtime);
        let (source, state, recorded) = try_join3(
            Source::read_store(primary, &self.options.store_location, 0, context),
            read_intact_record::<BackupState>(backup, STATE_KEY, context),
            read_intact_record::<Source>(backup, LOCATION_KEY, context),
        )
        .await?;
        let Some(source) = source.filter(|_| state.is_some() || recorded.is_some()) else {
            return Ok(Err(ForeignCause::OtherStore));
        };
        let cause =
            source.find_foreign_cause(primary, state.as_ref(), recorded.as_ref(), None, context);
        Ok(match cause.await? {
            Some(cause) => Err(cause),
            None => Ok(OwnBackup {
                id: state.as_ref().map(BackupState::get_backup_id),
                watermarks: state.map(|state| state.progress.watermarks).unwrap_or_default(),
            }),
        })
    }

    /// Calls `report` for each namespace, including deleted ones, in no particular order. It compares
    /// heads only if the backup belongs to the other store, and then returns its
    /// [`crate::BackupStatus::backup_id`], unless its state is damaged.
    pub async fn verify_namespaces(
        &self,
        report: &(dyn Fn(VerifiedNamespace) + Sync),
    ) -> Result<Result<Option<u64>, ForeignCause>> {
        let backup = self.identify_backup().await?;
        self.verify_stores(backup.as_ref().ok(), report).await?;
        Ok(backup.map(|backup| backup.id))
    }

    async fn verify_stores(
        &self,
        backup: Option<&OwnBackup>,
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
                self.verify_namespace(name, backup).await.map(report)
            })
        };
        for storage in [&self.storage].into_iter().chain(backup.and(self.other.as_ref())) {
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

    async fn verify_namespace(
        &self,
        name: NamespaceName,
        backup: Option<&OwnBackup>,
    ) -> Result<VerifiedNamespace> {
        let (mut first, has_repaired_page) = self.verify_objects(name.clone(), backup).await?;
        if !has_repaired_page {
            return Ok(first);
        }
        // Only a page of restore points names their objects.
        let (mut second, _) = self.verify_objects(name, backup).await?;
        second.damages.extend(first.damages.extract_if(.., |damage| damage.is_repaired));
        Ok(second)
    }

    /// Also returns whether it has repaired a page of restore points.
    async fn verify_objects(
        &self,
        name: NamespaceName,
        backup: Option<&OwnBackup>,
    ) -> Result<(VerifiedNamespace, bool)> {
        let mut result = VerifiedNamespace {
            name,
            exists: true,
            object_count: 1,
            byte_count: 0,
            damages: Vec::new(),
        };
        let name = &result.name.clone();
        let head = match self.verify_head(name, backup).await? {
            Ok(head) => head,
            Err(kind) => {
                let key = keys::get_head_key(name.as_str());
                result.damages.push(Damage { key, kind, is_current: true, is_repaired: false });
                return Ok((result, false));
            }
        };
        let is_outdated = self.options.is_other_backup
            && self.other.is_some()
            && backup.is_some()
            && head.get_lost_copy().is_some_and(|lost| !lost.is_superseded);
        let kind = self.check_completeness(name, &head, backup).await?;
        if let Some(kind) = kind.or(is_outdated.then_some(DamageKind::Outdated)) {
            let key = keys::get_head_key(name.as_str());
            result.damages.push(Damage { key, kind, is_current: true, is_repaired: false });
        }
        let (head, objects) = (&head, head.list_required_objects());
        if self.options.repairs_objects && self.options.is_other_backup {
            self.list_branch(name, objects.keys()).await?;
        }
        result.exists = head.contents.is_some();
        result.object_count += objects.len() as u64;
        result.byte_count = objects.values().flatten().sum();
        let verify_object = |(object, length)| async move {
            let kind = self.verify_object(name, head, &object, length).await?;
            Ok::<_, EngineError>(kind.map(|kind| (object, length, kind)))
        };
        let checks = stream::iter(objects).map(verify_object).buffered(OBJECT_CONCURRENCY);
        let failures = Vec::from_iter(checks.try_collect::<Vec<_>>().await?.into_iter().flatten());
        if failures.is_empty() {
            return Ok((result, false));
        }
        let head = self.verify_head(name, backup).await?.unwrap_or_else(|_| head.clone());
        let (required, live) =
            (head.list_required_objects(), Vec::from_iter(head.list_live_objects()));
        let mut has_repaired_page = false;
        for (object, length, kind) in failures {
            let is_unstored = kind == DamageKind::Missing
                && head.log.get_restore_points().may_lack_record(&object);
            if !required.contains_key(&object) {
                continue;
            }
            let key = object.get_key(name);
            let is_repaired = self.options.repairs_objects
                && self.repair_object(name, &head, &object, length).await?;
            let mut pages = head.log.get_restore_points().get_pages().iter();
            has_repaired_page |= is_repaired && pages.any(|p| p.summary.get_record() == object);
            if is_repaired || !is_unstored {
                result.damages.push(Damage {
                    key,
                    kind,
                    is_current: live.contains(&object),
                    is_repaired,
                });
            }
        }
        Ok((result, has_repaired_page))
    }

    /// Puts namespace `name` on the holder list of each origin of its `objects`. One that has lost its
    /// bucket has no other record of it, and would collect the repaired objects.
    async fn list_branch(
        &self,
        name: &NamespaceName,
        objects: impl Iterator<Item = &ObjectName>,
    ) -> Result<()> {
        for object in objects {
            let ObjectName::Shared(origin, _) = object else { continue };
            let is_listed =
                || self.listed_holders.lock().get(origin).is_some_and(|n| n.contains(name));
            if origin == name || is_listed() {
                continue;
            }
            let context = &create_store_context(&self.runtime);
            let list = HolderList::read(&self.storage, origin, context).await?;
            let mut names =
                BTreeSet::from_iter(list.entries.iter().map(|e| e.get_branch_name().clone()));
            if names.insert(name.clone()) {
                list.add_entries(&[create_entry(0, name)].into(), context).await?;
            }
            self.listed_holders.lock().entry(origin.clone()).or_default().extend(names);
        }
        Ok(())
    }

    /// If the checked store is the `backup`, returns what is wrong with its `copy` of namespace `name`
    /// according to the primary store.
    async fn check_completeness(
        &self,
        name: &NamespaceName,
        copy: &Head,
        backup: Option<&OwnBackup>,
    ) -> Result<Option<DamageKind>> {
        let primary = self.other.as_ref().filter(|_| !self.options.is_other_backup);
        let Some((primary, backup)) = primary.zip(backup) else { return Ok(None) };
        let context = &create_store_context(&self.runtime);
        let stored = match read_head(primary, name, &[], context).await {
            Err(EngineError::CorruptHead { .. }) => return Ok(None),
            result => result?,
        };
        let lacks_write = |copy: &Head| {
            copy.log.snapshot_version < stored.head.log.snapshot_version
                && copy.log.find_divergence(&stored.head.log).is_some()
        };
        if !lacks_write(copy) {
            return Ok(None);
        }
        let watermark_ms = backup.watermarks.get_slot_time(name.compute_slot());
        let modified_at_ms =
            read_modification_time(primary, &keys::get_head_key(name.as_str()), context).await?;
        let written_at_ms = stored.head.contents.as_ref().map(|contents| contents.updated_at_ms);
        let is_old = |time_ms: Option<i64>| time_ms.is_some_and(|ms| ms < watermark_ms);
        match (is_old(modified_at_ms), is_old(written_at_ms)) {
            (false, false) => return Ok(None),
            (true, true) => {}
            // One clock may be behind, and a recent write then awaits its copy.
            _ => self.runtime.sleep(COPY_DELAY).await,
        }
        let context = &create_store_context(&self.runtime);
        Ok(match read_head(&self.storage, name, &[], context).await {
            Ok(copy) if !lacks_write(&copy.head) => None,
            Ok(copy) if copy.etag.is_none() => Some(DamageKind::Missing),
            Ok(_) => Some(DamageKind::Incomplete),
            Err(EngineError::CorruptHead { .. }) => Some(DamageKind::Corrupt),
            Err(error) => return Err(error),
        })
    }

    /// Returns the head of namespace `name`, or what is wrong with it.
    async fn verify_head(
        &self,
        name: &NamespaceName,
        backup: Option<&OwnBackup>,
    ) -> Result<Result<Head, DamageKind>> {
        let context = &create_store_context(&self.runtime);
        // What proves a head is read before it.
        let copy = match backup.and(self.other.as_ref()).filter(|_| self.options.is_other_backup) {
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
            let divergence = stored.head.log.find_divergence(&copy.head.log);
            // No repair restores the commits that a client's deletion has followed.
            let is_outdated = divergence == Some(Divergence::Proven)
                && !stored.head.is_deleted_after(&copy.head.log);
            match is_absent {
                true if has_marker || is_outdated => return Ok(Err(DamageKind::Missing)),
                true if self.has_confirmed_marker(name, context).await? => has_marker = true,
                false if is_outdated => return Ok(Err(DamageKind::Outdated)),
                _ => {
                    let (location, rule) = ((&self.storage, name), LostPageRule::Skip);
                    let head = stored.head.read_all_restore_points(location, rule, context).await?;
                    return Ok(Ok(head.into_owned()));
                }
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
        head: &Head,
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
            None => self.read_checked_object(&self.storage, name, head, object).await.map(drop),
        };
        if result.is_ok() && matches!(object, ObjectName::Shared(..)) {
            self.verified_keys.lock().insert(key_hash);
        }
        classify_damage(result)
    }

    /// Reads an `object` of `head` that is not in the page format.
    async fn read_checked_object(
        &self,
        storage: &Storage,
        name: &NamespaceName,
        head: &Head,
        object: &ObjectName,
    ) -> Result<bytes::Bytes, StorageError> {
        let key = &object.get_key(name);
        // The first response may have been damaged in transit.
        for _ in 0..2 {
            match storage.get_object(key, None, &create_store_context(&self.runtime)).await? {
                GetOutcome::Found { bytes, .. } if head.is_intact_object(name, object, &bytes) => {
                    return Ok(bytes);
                }
                GetOutcome::Found { .. } => {}
                _ => return Err(StorageError::NotFound { key: key.into() }),
            }
        }
        Err(StorageError::Corrupt { key: key.into(), offset: 0 })
    }

    /// Returns false if the other store has no intact copy.
    async fn repair_object(
        &self,
        name: &NamespaceName,
        head: &Head,
        object: &ObjectName,
        length: Option<u64>,
    ) -> Result<bool> {
        let key = &object.get_key(name);
        let (Some(other), context) = (&self.other, &self.create_object_context()) else {
            return Ok(false);
        };
        let result = match length {
            Some(length) => self.copier.transfer_object(other, key, key, length, context).await,
            None => match self.read_checked_object(other, name, head, object).await {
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
