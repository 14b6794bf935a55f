//! The backup store, and the checks of what reaches it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{BackupStatus, HeadSummary};
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::keys::{get_head_key, parse_member_key, parse_object_key};
use coldtier_storage::{BackendError, MemoryBackend};
use parking_lot::Mutex;

use super::World;
use super::store_reader::StoreReader;
use crate::violation::{Check, ViolationKind};

/// The primary store's clock at the start of a run. No node's clock is near it.
const STORE_EPOCH_MS: i64 = 1_000_000;

pub(crate) struct Backup {
    pub(crate) store: Arc<MemoryBackend>,
    /// The copy of each namespace's head.
    pub(crate) heads: Mutex<Vec<HeadSummary>>,
    /// When the primary store last wrote each head and the clock, in whole seconds as on S3.
    write_times_ms: Mutex<BTreeMap<String, i64>>,
    /// The namespaces for whose objects the primary store has returned a corrupt body.
    corrupt_names: Mutex<BTreeSet<String>>,
    reader: StoreReader,
}

/// Returns the keys that a query of `head` or of its restore points, or a collection, reads.
pub(crate) fn list_required_keys(head: &HeadSummary) -> impl Iterator<Item = &String> {
    let keys = [&head.live_keys, &head.restore_point_keys, &head.checkpoint_page_keys];
    // A marker is replaced before its head.
    keys.into_iter().flatten().filter(|key| !key.starts_with('x'))
}

impl Backup {
    pub(super) fn new(namespace_count: usize) -> Self {
        let store = Arc::new(MemoryBackend::new());
        Self {
            reader: StoreReader::start(store.clone()),
            store,
            heads: Mutex::new(vec![HeadSummary::default(); namespace_count]),
            write_times_ms: Mutex::default(),
            corrupt_names: Mutex::default(),
        }
    }

    pub(super) fn record_corrupt_read(&self, key: &str) {
        let object = parse_object_key(parse_member_key(key).map_or(key, |(key, _)| key));
        self.corrupt_names.lock().extend(object.map(|(name, _)| name.to_owned()));
    }

    /// Gives the primary store's `response` for `key` the times of modification that a backup uses.
    pub(super) fn add_write_times(&self, key: &str, response: &mut Response, now: Duration) {
        let mut times_ms = self.write_times_ms.lock();
        match response {
            Response::Stored(_) if key.ends_with("/head") || key == "store/backup-clock" => {
                times_ms.insert(key.into(), STORE_EPOCH_MS + now.as_secs() as i64 * 1000);
            }
            Response::Listing { entries, .. } => {
                entries.iter_mut().for_each(|e| e.modified_at_ms = times_ms.get(&e.key).copied())
            }
            _ => {}
        }
    }
}

impl World {
    /// Executes `request` in the backup, and checks the state that a write leaves.
    pub(crate) fn apply_backup_request(&self, request: Request) -> Result<Response, BackendError> {
        let backup = self.backup.as_ref().expect("only a run with a backup has its client");
        let (key, is_deletion) =
            (request.key.clone(), matches!(request.operation, Operation::Delete));
        let response = backup.store.apply_request(request)?;
        if matches!(response, Response::Stored(_)) {
            self.enforce_check(self.check_encryption(&backup.store, &key));
        }
        let mut namespaces = self.scenario.namespaces.iter();
        if is_deletion && parse_object_key(&key).is_some() {
            self.count_event("backup deletions");
            if backup.heads.lock().iter().flat_map(list_required_keys).any(|other| *other == key) {
                let message = format!("{key} was deleted from the backup while live");
                self.enforce_check(ViolationKind::MissingObject.fail(message));
            }
        } else if matches!(response, Response::Stored(_))
            && let Some(index) = namespaces.position(|name| get_head_key(name.as_str()) == key)
        {
            self.enforce_check(self.check_copied_head(backup, index, &key));
        }
        Ok(response)
    }

    fn check_copied_head(&self, backup: &Backup, namespace_index: usize, key: &str) -> Check {
        let name = &self.scenario.namespaces[namespace_index];
        let head = HeadSummary::decode(name, &backup.store.get_object(key).unwrap_or_default())
            .or_else(|error| ViolationKind::InvalidHead.fail(error.to_string()))?;
        tracing::debug!(%name, ?head, "head copy");
        self.count_event(if head.shares_segments {
            "copied heads of branches"
        } else {
            "copied heads"
        });
        let old_head = std::mem::replace(&mut backup.heads.lock()[namespace_index], head.clone());
        if let Some(key) =
            list_required_keys(&head).find(|key| backup.store.get_object(key).is_none())
        {
            return ViolationKind::MissingObject.fail(format!("a copied head references {key}"));
        }
        let contents = backup.reader.read_contents(name)?;
        let points = head.restore_points.iter();
        let points = points.filter(|(_, key)| backup.store.get_object(key).is_some());
        let current_version = contents.as_ref().map(|_| head.snapshot_version);
        let mut versions =
            Vec::from_iter(points.map(|&(version, _)| version).chain(current_version));
        let mut checker = self.checker.lock();
        if self.scenario.variant.has_pages {
            let paged = checker.list_restore_points(namespace_index).into_iter().filter(
                |(version, key)| {
                    *version < head.snapshot_version && !checker.is_optional_record(key)
                },
            );
            versions.extend(paged.map(|(version, _)| version));
        }
        checker.set_copied_versions(namespace_index, versions);
        drop(checker);
        if head.sequence <= old_head.sequence
            || contents.as_ref()
                != self.checker.lock().get_rows(namespace_index, head.snapshot_version)
        {
            return ViolationKind::InvalidHead
                .fail(format!("the copy {head:?} with {contents:?} replaced {old_head:?}"));
        }
        Ok(())
    }

    /// Checks that the backup has every write from before the time that each node reports. Returns the
    /// latest of those times that excludes no namespace.
    pub(crate) fn check_watermark(&self, backup: &Backup) -> Check<Duration> {
        let nodes = self.hosts.iter().filter_map(|host| host.get_node());
        let mut latest_time = Duration::ZERO;
        for status in nodes.filter_map(|node| node.node.get_engine().get_backup_status()) {
            let Some(time_ms) = status.complete_until_ms else { continue };
            let time = Duration::from_millis((time_ms - STORE_EPOCH_MS).max(0) as u64);
            let mut has_exclusion = false;
            for (index, head) in backup.heads.lock().iter().enumerate() {
                let is_excluded = self.is_excluded_namespace(backup, &status, index);
                has_exclusion |= is_excluded;
                let version = self.checker.lock().get_acknowledged_version(index, time);
                if head.snapshot_version >= version {
                    continue;
                }
                if !is_excluded {
                    return ViolationKind::LostWrite.fail(format!(
                        "the backup is complete until {time:?}, but {head:?} lacks version {version}: {status:?}"
                    ));
                }
                self.count_event("watermarks past a damaged namespace");
            }
            if !has_exclusion {
                latest_time = latest_time.max(time);
            }
        }
        Ok(latest_time)
    }

    /// Reports whether `status` names the namespace as damaged, and corrupt reads of its objects or of
    /// those that it shares explain that.
    fn is_excluded_namespace(&self, backup: &Backup, status: &BackupStatus, index: usize) -> bool {
        let (name, checker) = (&self.scenario.namespaces[index], self.checker.lock());
        let origins = checker.get_head(index).shared_segments.iter().map(|(origin, _)| origin);
        let mut failures = status.failures.iter();
        failures.any(|(other, error)| other == name && error.ends_with(BackupStatus::DAMAGE_SUFFIX))
            && origins.chain([name]).any(|name| backup.corrupt_names.lock().contains(name.as_str()))
    }
}
