//! Lets the backup drop what collection has found unused, once no copy of a branch needs it.
//!
//! A release waits only for the branches that collection has read. It cannot have read those that only
//! the lost commits of a branch name. The recovery of that branch lists them, and the release adds them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::{self, StreamExt};

use super::Backup;
use crate::backup_queue::{DeferredRelease, Release};
use crate::context::create_sweep_context;
use crate::head::{Head, ObjectName, SUPERSESSION_STEP};
use crate::retention::holder_list::HolderList;
use crate::{NamespaceName, Result};

const RELEASE_CONCURRENCY: usize = 64;
const HEAD_CONCURRENCY: usize = 32;

/// What the copy of a branch means for a release.
enum Verdict {
    /// Neither it nor a later one uses what the primary store's head has dropped.
    Current,
    /// It must reach this snapshot version.
    Behind(u64),
    /// It has commits that the primary store has lost.
    Diverged { keys: BTreeSet<String>, may_have_branches: bool },
}

pub(super) fn list_shared_objects(head: &Head) -> BTreeSet<ObjectName> {
    let objects = head.list_required_objects().into_keys();
    objects.filter(|object| matches!(object, ObjectName::Shared(..))).collect()
}

impl Backup {
    pub(super) async fn run_releases(self: Arc<Self>) {
        loop {
            self.wait_for_state().await;
            for (id, mut deferred) in self.queue.start_releases(RELEASE_CONCURRENCY * 16) {
                let (backup, permits) = (self.clone(), self.release_permits.clone());
                self.runtime.spawn(async move {
                    let _permit = permits.acquire_owned().await;
                    let released = backup.check_release(&mut deferred).await;
                    let name = deferred.name.clone();
                    let Some(unused) = backup.queue.finish_release(id, deferred, released) else {
                        return;
                    };
                    if let Err(error) =
                        backup.retention.remove_unused_checkpoints(&name, unused).await
                    {
                        tracing::debug!(namespace = %name, %error, "cannot remove unused checkpoints");
                    }
                });
            }
        }
    }

    pub(super) fn create_release_permits() -> Arc<tokio::sync::Semaphore> {
        Arc::new(tokio::sync::Semaphore::new(RELEASE_CONCURRENCY))
    }

    /// Removes from `deferred` the branches that it no longer awaits, and returns the part that is due.
    async fn check_release(&self, deferred: &mut DeferredRelease) -> Option<Release> {
        let check_branch = |(name, version): (NamespaceName, Option<u64>)| async move {
            (self.check_branch(&name, version).await, name)
        };
        let mut verdicts =
            stream::iter(deferred.branches.clone()).map(check_branch).buffered(HEAD_CONCURRENCY);
        let (mut retained_keys, mut retains_all) = (BTreeSet::new(), false);
        let mut holders = BTreeSet::new();
        deferred.retaining_branches.clear();
        while let Some((verdict, name)) = verdicts.next().await {
            let verdict = verdict.map(|(verdict, names)| {
                holders.extend(names);
                verdict
            });
            match verdict {
                Ok(Verdict::Behind(version)) => drop(deferred.branches.insert(name, Some(version))),
                Ok(Verdict::Diverged { keys, may_have_branches })
                    if may_have_branches || deferred.release.may_affect_keys(&keys) =>
                {
                    retained_keys.extend(keys);
                    retains_all |= may_have_branches;
                    deferred.retaining_branches.insert(name);
                }
                Ok(_) => drop(deferred.branches.remove(&name)),
                Err(error) => tracing::debug!(namespace = %name, %error, "cannot read the copy"),
            }
        }
        for holder in holders {
            if deferred.added_branches.insert(holder.clone()) {
                deferred.branches.entry(holder).or_default();
            }
        }
        if deferred.is_pending() || retains_all {
            return None;
        }
        Some(match &mut deferred.release {
            Release::Deletions(deletions) => Release::Deletions(
                deletions.extract_if(.., |(_, key)| !retained_keys.contains(key)).collect(),
            ),
            Release::Checkpoints(_) if !deferred.branches.is_empty() => return None,
            Release::Checkpoints(unused) => Release::Checkpoints(std::mem::take(unused)),
        })
    }

    /// Also returns the holders of the branch `name`, if it has ever superseded a copy.
    async fn check_branch(
        &self,
        name: &NamespaceName,
        version: Option<u64>,
    ) -> Result<(Verdict, Vec<NamespaceName>)> {
        let [copy, stored] = self.read_both_heads(name).await?;
        let mut holders = Vec::new();
        if [&copy, &stored].iter().any(|s| s.head.log.upload_generation >= SUPERSESSION_STEP) {
            let list =
                HolderList::read(&self.primary, name, &create_sweep_context(&self.runtime)).await?;
            holders.extend(list.entries.iter().map(|entry| entry.get_branch_name().clone()));
        }
        Ok((compare_heads(name, &copy.head, &stored.head, version), holders))
    }
}

/// `version` is the one that the branch `name` had in an earlier check of the release. Only a write
/// adds a shared object, so no copy that is in flight can add one to a copy of that version.
fn compare_heads(name: &NamespaceName, copy: &Head, head: &Head, version: Option<u64>) -> Verdict {
    if head.log.find_divergence(&copy.log).is_some() {
        let objects = copy.list_required_objects().into_keys();
        let keys = objects.map(|object| object.get_key(name)).collect();
        return Verdict::Diverged { keys, may_have_branches: copy.log.may_have_branches() };
    }
    let version = version.unwrap_or(head.log.snapshot_version);
    let is_current = copy.log.snapshot_version >= version
        && list_shared_objects(copy).is_subset(&list_shared_objects(head));
    if is_current { Verdict::Current } else { Verdict::Behind(version) }
}
