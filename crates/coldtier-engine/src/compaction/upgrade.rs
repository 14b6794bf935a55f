//! Rewrites the heads and segments of format versions 1 and 2, which lack the checks that detect a
//! misplaced head or page, and the segments whose vector searches gain from routing or its cosine bounds.
//!
//! The sweep, queries and commits report outdated namespaces. One task upgrades them in turn, those in
//! use first, and no request waits for it. A branch gets its own copy of each outdated segment that
//! it shares. A namespace whose upgrade fails stays in the backlog, and the next sweep queues it again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::catch_panic;

use super::Compactor;
use crate::commit::HeadRewrite;
use crate::context::create_sweep_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName};

/// It takes about a tenth of a core, and covers a node's daily 2,700 namespaces of 100 MB in a day.
const UPGRADED_BYTES_PER_SECOND: f64 = 4e6;

/// Another compaction can hold or replace the inputs of an attempt.
const ATTEMPT_COUNT_MAX: usize = 5;
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum UpgradeState {
    Queued,
    /// Queued ahead of the idle namespaces.
    Prioritized,
    Running,
    Failed,
}

struct Upgrade {
    state: UpgradeState,
    live_bytes: u64,
}

/// The outdated namespaces that this node knows.
#[derive(Default)]
pub(super) struct UpgradeBacklog {
    upgrades: BTreeMap<NamespaceName, Upgrade>,
    idle_queue: VecDeque<NamespaceName>,
    priority_queue: VecDeque<NamespaceName>,
    has_task: bool,
    /// By slot, whether its latest sweep has reached every head and marker.
    checked_slots: BTreeMap<u16, bool>,
}

impl UpgradeBacklog {
    fn add_namespace(&mut self, name: &NamespaceName, live_bytes: u64, is_in_use: bool) {
        use UpgradeState::*;
        let (state, queue) = match (self.upgrades.get(name).map(|upgrade| upgrade.state), is_in_use)
        {
            (None | Some(Queued), true) => (Prioritized, &mut self.priority_queue),
            (None | Some(Failed), false) => (Queued, &mut self.idle_queue),
            _ => return,
        };
        queue.push_back(name.clone());
        self.upgrades.insert(name.clone(), Upgrade { state, live_bytes });
    }

    /// Skips the second queue entry of a prioritized namespace.
    fn start_next_upgrade(&mut self) -> Option<(NamespaceName, u64)> {
        while let Some(name) =
            self.priority_queue.pop_front().or_else(|| self.idle_queue.pop_front())
        {
            if let Some(upgrade) = self.upgrades.get_mut(&name)
                && upgrade.state != UpgradeState::Failed
            {
                upgrade.state = UpgradeState::Running;
                return Some((name, upgrade.live_bytes));
            }
        }
        self.has_task = false;
        None
    }
}

/// What remains to be upgraded in the slots of one node. Nothing does if all fields are 0.
pub(crate) struct UpgradeProgress {
    pub(crate) unchecked_slot_count: u64,
    pub(crate) namespace_count: u64,
    pub(crate) live_bytes: u64,
}

impl Compactor {
    fn select_outdated<'a>(
        &self,
        segments: &'a [HeadSegment],
    ) -> impl Iterator<Item = &'a HeadSegment> + use<'a> {
        let version = self.format.get_write_version();
        segments.iter().filter(move |HeadSegment { live, .. }| {
            live.segment.get_format_version() < FormatVersion::V3
                || live.segment.gains_routing(version)
        })
    }

    fn is_outdated(&self, stored: &StoredHead) -> bool {
        // A swap records that, so that later sweeps need no key.
        let has_final_segments =
            |contents: &Contents| !contents.is_sealed() && contents.has_final_segments();
        stored.etag.is_some() && stored.head.log.format_version < FormatVersion::V3
            || stored.head.may_hide_rewrite()
                && self.format.get_write_version() >= FormatVersion::V5
                && stored.head.contents.as_ref().is_some_and(has_final_segments)
            || self.select_outdated(stored.head.get_segments()).next().is_some()
    }

    /// Queues the upgrade of namespace `name`, if its `stored` head needs one.
    pub(crate) fn upgrade_after_sweep(self: &Arc<Self>, name: &NamespaceName, stored: &StoredHead) {
        if self.is_outdated(stored) {
            self.queue_upgrade(name, stored.head.get_segments(), false);
        }
    }

    /// Queues the upgrade of `namespace` ahead of idle ones, if this node owns it and one of its
    /// `segments` is outdated.
    pub(crate) fn upgrade_after_request(
        self: &Arc<Self>,
        namespace: &Namespace,
        segments: &[HeadSegment],
    ) {
        if self.select_outdated(segments).next().is_some()
            && self.ownership.get_activation_time(namespace.slot).is_some()
        {
            self.queue_upgrade(&namespace.name, segments, true);
        }
    }

    /// Records whether the sweep of `slot` has reached every head and marker.
    pub(crate) fn record_sweep(&self, slot: u16, is_complete: bool) {
        self.upgrade_backlog.lock().checked_slots.insert(slot, is_complete);
    }

    pub(crate) fn get_upgrade_progress(&self) -> UpgradeProgress {
        let owned_slots = self.ownership.list_leased_slots();
        let backlog = self.upgrade_backlog.lock();
        let is_unchecked = |slot: &&u16| backlog.checked_slots.get(slot) != Some(&true);
        let upgrades = (backlog.upgrades.iter())
            .filter(|(name, _)| owned_slots.binary_search(&name.compute_slot()).is_ok());
        UpgradeProgress {
            unchecked_slot_count: owned_slots.iter().filter(is_unchecked).count() as u64,
            namespace_count: upgrades.clone().count() as u64,
            live_bytes: upgrades.map(|(_, upgrade)| upgrade.live_bytes).sum(),
        }
    }

    fn queue_upgrade(
        self: &Arc<Self>,
        name: &NamespaceName,
        segments: &[HeadSegment],
        is_in_use: bool,
    ) {
        let live_bytes = self.select_outdated(segments).map(HeadSegment::estimate_live_bytes).sum();
        let mut backlog = self.upgrade_backlog.lock();
        backlog.add_namespace(name, live_bytes, is_in_use);
        if !std::mem::replace(&mut backlog.has_task, true) {
            self.runtime.spawn(self.clone().run_upgrades());
        }
    }

    async fn run_upgrades(self: Arc<Self>) {
        let start_next_upgrade = || self.upgrade_backlog.lock().start_next_upgrade();
        while let Some((name, live_bytes)) = start_next_upgrade() {
            let started_at = self.runtime.now();
            let result = catch_panic(self.upgrade_namespace(&name)).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(()) => drop(self.upgrade_backlog.lock().upgrades.remove(&name)),
                Err(error) => {
                    let upgrade = Upgrade { state: UpgradeState::Failed, live_bytes };
                    self.upgrade_backlog.lock().upgrades.insert(name.clone(), upgrade);
                    if self.ownership.get_activation_time(name.compute_slot()).is_none() {
                        continue;
                    }
                    tracing::warn!(namespace = %name, %error, "cannot upgrade the stored format");
                }
            }
            let duration = Duration::from_secs_f64(live_bytes as f64 / UPGRADED_BYTES_PER_SECOND);
            self.runtime.sleep_until(started_at + duration).await;
        }
    }

    async fn upgrade_namespace(self: &Arc<Self>, name: &NamespaceName) -> CommitResult<()> {
        let namespace = self.registry.open_namespace(name);
        let mut failure_count = 0;
        while failure_count < ATTEMPT_COUNT_MAX {
            let context = create_sweep_context(&self.runtime);
            self.ownership.acquire_commit_permit(namespace.slot, context.deadline).await?;
            let stored = self.head_cache.read_head(&namespace, &context).await?;
            stored.head.check_key().map_err(EngineError::from)?;
            if !self.is_outdated(&stored) {
                return Ok(());
            }
            let has_outdated_segment =
                self.select_outdated(stored.head.get_segments()).next().is_some();
            match self.rewrite_outdated_data(&namespace).await {
                Ok(()) if !self.is_outdated(&namespace.get_cached_head().stored) => return Ok(()),
                Err(CommitError::Failed(error)) if !error.is_transient() => {
                    return Err(error.into());
                }
                // A large namespace takes one merge for each new segment.
                Ok(()) if has_outdated_segment => {}
                _ => failure_count += 1,
            }
            self.runtime.sleep(RETRY_DELAY).await;
        }
        Err(CommitError::Backpressure)
    }

    /// Merges the outdated segments of the cached head, or else rewrites that head.
    async fn rewrite_outdated_data(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
    ) -> CommitResult<()> {
        let commit_guard = namespace.commit_lock.lock().await;
        let stored = namespace.get_cached_head().stored;
        let inputs = Vec::from_iter(self.select_outdated(stored.head.get_segments()));
        if inputs.iter().any(|input| namespace.compacting_ids.lock().contains(&input.id)) {
            return Err(CommitError::Backpressure);
        }
        let contents = stored.head.contents.as_ref().filter(|_| !inputs.is_empty());
        let merge =
            contents.map(|contents| self.spawn_compaction(namespace, &contents.schema, inputs));
        drop(commit_guard);
        match merge {
            Some(receiver) => receiver.await.unwrap_or(Err(CommitError::Stale)),
            None => self
                .committer
                .commit_mutation(namespace, Arc::new(HeadRewrite), None)
                .await
                .map(drop),
        }
    }
}
