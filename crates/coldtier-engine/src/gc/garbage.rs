//! Deletes objects that a committed head has replaced, or that no head can ever reference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;

use super::Collector;
use crate::backup_queue::format_origins_prefix;
use crate::commit::{CommitScope, Mutation};
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::error::{CommitResult, is_damaged_head};
use crate::head::{Garbage, Head, Log, ObjectName};
use crate::namespace::Namespace;
use crate::retention::shared_segments::CollectionLimits;
use crate::{NamespaceName, Result, WriteOutcome};

/// A restore point that expires later is left to the next commit or the sweep, so that an idle
/// namespace has no timer.
const EXPIRY_TIMER_DELAY_MAX: Duration = Duration::from_secs(600);

impl Collector {
    /// Returns the time until the next collection, if there is garbage. It waits a quarter longer
    /// than the grace period, so that a busy namespace collects in batches.
    /// A pinned object is renewed within its grace period, which other namespaces' collections honor.
    pub(crate) fn get_collection_delay(&self, name: &NamespaceName, log: &Log) -> Option<Duration> {
        let pinned =
            self.retention.snapshot_pins.list_objects(name, log.incarnation, self.runtime.now());
        let get_delay = |garbage: &Garbage| {
            let factor = if pinned.contains(&garbage.object) { 0.5 } else { 1.25 };
            let period = self.config.garbage_grace_period.mul_f64(factor);
            compute_remaining_time(&self.runtime, garbage.replaced_at_ms, period)
        };
        let expiry_delay = self.committer.get_restore_point_expiry_delay(name, log);
        let expiry_delay = expiry_delay.filter(|&delay| delay <= EXPIRY_TIMER_DELAY_MAX);
        log.garbage.iter().map(get_delay).chain(expiry_delay).min()
    }

    /// Collects the garbage of `head`, if that is due.
    pub(crate) async fn collect_due_garbage(
        &self,
        namespace: &Arc<Namespace>,
        head: &Head,
    ) -> CommitResult<()> {
        if self.get_collection_delay(&namespace.name, &head.log) != Some(Duration::ZERO) {
            return Ok(());
        }
        let limits = CollectionLimits::create_prompt(self.config.garbage_grace_period);
        self.collect_garbage(namespace, head, limits).await
    }

    /// Deletes the garbage that has outlived its grace period, and then removes it from the head.
    /// An object of a pinned snapshot starts another grace period. A segment that a branch uses
    /// becomes an orphan. Garbage that cannot be collected stays in the head and delays no other.
    pub(crate) async fn collect_garbage(
        &self,
        namespace: &Arc<Namespace>,
        head: &Head,
        limits: CollectionLimits,
    ) -> CommitResult<()> {
        let (name, context) = (&namespace.name, create_sweep_context(&self.runtime));
        let log = &head.log;
        let pinned =
            self.retention.snapshot_pins.list_objects(name, log.incarnation, self.runtime.now());
        let mut collected = log.garbage.clone();
        collected.retain(|g| {
            self.retention.is_expired(g, limits.grace_period) && !pinned.contains(&g.object)
        });
        let (mut incarnations, mut own_segments, mut page_keys) =
            (Vec::new(), Vec::new(), Vec::new());
        let mut shared_segments = BTreeMap::<_, Vec<_>>::new();
        for Garbage { object, .. } in &collected {
            match object {
                ObjectName::Marker(incarnation) => incarnations.push(*incarnation),
                ObjectName::Segment(segment) => own_segments.push(*segment),
                ObjectName::CheckpointPage(_) => page_keys.push(object.get_key(name)),
                ObjectName::Shared(origin, segment) => {
                    shared_segments.entry(origin.clone()).or_default().push(*segment);
                }
            }
        }
        let mut errors = Vec::new();
        if let Err(error) = self.catalog.delete_markers(name, &incarnations, &context).await {
            collected.retain(|garbage| !matches!(garbage.object, ObjectName::Marker(_)));
            errors.push(error.into());
        }
        self.backup_queue.release_keys(name, log, &page_keys, None);
        if let Err(error) = self.catalog.delete_objects(page_keys, || context.clone()).await {
            collected.retain(|garbage| !matches!(garbage.object, ObjectName::CheckpointPage(_)));
            errors.push(error.into());
        }
        if !own_segments.is_empty()
            && let Err(error) = self
                .retention
                .delete_own_segments(name, head, own_segments, BTreeSet::new(), limits)
                .await
        {
            collected.retain(|garbage| !matches!(garbage.object, ObjectName::Segment(_)));
            errors.push(error);
        }
        for (origin, segments) in shared_segments {
            let deletion = async {
                self.record_uncopied_origin(namespace, &origin).await?;
                self.retention.delete_shared_segments(&origin, segments, limits).await
            };
            if let Err(error) = deletion.await
                && !(limits.is_unbounded() && is_damaged_head(&error))
            {
                collected
                    .retain(|g| !matches!(&g.object, ObjectName::Shared(o, _) if *o == origin));
                errors.push(error.into());
            }
        }
        if errors.is_empty() || !collected.is_empty() || !pinned.is_empty() {
            let ignores_renewals = limits.grace_period.is_zero();
            // A renewal has a deadline, and a client waits for a purge.
            let is_urgent = ignores_renewals || !pinned.is_empty();
            let removal = Arc::new(GarbageRemoval { collected, pinned, ignores_renewals });
            match is_urgent {
                true => self.committer.commit_mutation(namespace, removal, None).await?,
                false => self.committer.commit_with_next_write(namespace, removal).await?,
            };
        }
        errors.pop().map_or(Ok(()), Err)
    }

    /// Records `origin` for a purge of `namespace`, unless its copy in the backup names that origin.
    async fn record_uncopied_origin(
        &self,
        namespace: &Namespace,
        origin: &NamespaceName,
    ) -> Result<()> {
        let activated_at = self.ownership.get_activation_time(namespace.slot);
        if self.backup_queue.is_copied(&namespace.name, activated_at) {
            return Ok(());
        }
        let key = format!("{}{origin}", format_origins_prefix(&namespace.name));
        Ok(self
            .storage
            .put_object(&key, Bytes::new(), &create_sweep_context(&self.runtime))
            .await?)
    }
}

/// Removes deleted objects from the head's garbage, and restarts the grace period of pinned ones.
struct GarbageRemoval {
    collected: Vec<Garbage>,
    pinned: Vec<ObjectName>,
    /// Also removes a collected segment that was renewed meanwhile. A purge reports only orphans.
    ignores_renewals: bool,
}

#[async_trait]
impl Mutation for GarbageRemoval {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.log.garbage.retain(|garbage| match garbage.object {
            ObjectName::Segment(_) if self.ignores_renewals => {
                self.collected.iter().all(|collected| collected.object != garbage.object)
            }
            _ => !self.collected.contains(garbage),
        });
        for garbage in head.log.garbage.iter_mut().filter(|g| self.pinned.contains(&g.object)) {
            garbage.replaced_at_ms = scope.now_ms;
        }
        Ok(WriteOutcome::default())
    }
}
