//! Lets the backup drop what collection has found unused, once no copy of a branch needs it.
//!
//! A release waits only for the branches that collection has read.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::stream::{self, StreamExt};

use super::Backup;
use crate::backup_queue::{DeferredRelease, Release};
use crate::head::{Head, ObjectName};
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
        deferred.retaining_branches.clear();
        while let Some((verdict, name)) = verdicts.next().await {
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

    /// `version` is the one that the branch `name` had in an earlier check of the release. Only a write
    /// adds a shared object, so no copy that is in flight can add one to a copy of that version.
    async fn check_branch(&self, name: &NamespaceName, version: Option<u64>) -> Result<Verdict> {
        let [copy, stored] = self.read_both_heads(name).await?;
        let (copy, head) = (&copy.head, &stored.head);
        if head.log.find_divergence(&copy.log).is_some() {
            let objects = copy.list_required_objects().into_keys();
            let keys = objects.map(|object| object.get_key(name)).collect();
            return Ok(Verdict::Diverged { keys, may_have_branches: copy.log.may_have_branches() });
        }
        let version = version.unwrap_or(head.log.snapshot_version);
        let is_current = copy.log.snapshot_version >= version
            && list_shared_objects(copy).is_subset(&list_shared_objects(head));
        Ok(if is_current { Verdict::Current } else { Verdict::Behind(version) })
    }
}
