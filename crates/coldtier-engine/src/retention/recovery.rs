//! Replaces the checkpoints that the store has lost, by a scan of every head.
//!
//! While a table has a [`Recovery`], collection retains every segment that can have passed through
//! its namespace. The scan gives a checkpoint to each namespace that may hold such a segment, which
//! includes one whose head is damaged. So no other namespace can keep the scan from completing.
//!
//! The scan reads a head, and then follows its checkpoints. So if a namespace has released a segment
//! before its turn, the scan finds every branch that has received it from there. Each step commits
//! its checkpoints with its position, and the next owner continues there. The recoveries of one
//! node share their steps once they have reached the same position.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::plan::SegmentName;
use coldtier_runtime::Instant;
use coldtier_storage::keys;
use futures::future::{join_all, ready};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::Retention;
use super::graph::BranchState;
use super::references::parse_references;
use super::shared_segments::CollectionLimits;
use super::traversal::{UnreadBranches, add_holder};
use crate::catalog::objects::{LIST_PAGE_SIZE, parse_namespace_name};
use crate::context::create_sweep_context;
use crate::error::{CommitError, CommitResult, is_damaged_head};
use crate::head::{Checkpoint, Holder, Log, Recovery, ScanPosition};
use crate::{NamespaceName, Result};

/// Equals a node's limit of bulk requests.
const SCAN_CONCURRENCY: usize = 32;
/// A step starts no further slot or page of markers after this time.
const STEP_DURATION: Duration = Duration::from_secs(10);
const READ_ATTEMPTS_MAX: u32 = 8;
/// Doubles with each attempt, so that a step keeps its progress through minutes of throttling.
const READ_RETRY_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The recoveries that this node runs.
#[derive(Default)]
pub(super) struct RecoveryQueue {
    names: Mutex<BTreeSet<NamespaceName>>,
    /// Held during a step.
    step_lock: tokio::sync::Mutex<UnaffectedOrigins>,
}

/// The origins whose checkpoints lead to none of some recoveries. That lasts, since no checkpoint that
/// leads to a recovery is removed, and a later one is not lost.
#[derive(Default)]
struct UnaffectedOrigins {
    recovery_ids: BTreeSet<u128>,
    names: BTreeSet<NamespaceName>,
}

/// What one step has found.
#[derive(Default)]
pub(super) struct Findings {
    /// The checkpoints that it has followed.
    visited: BTreeSet<Checkpoint>,
    /// The namespaces that may use any segment.
    unknown_holders: BTreeSet<NamespaceName>,
    /// By origin, the namespaces that use its segments, and those segments.
    pub(super) users: BTreeMap<NamespaceName, BTreeMap<NamespaceName, BTreeSet<SegmentName>>>,
    /// The origins whose segments can have passed through a lost checkpoint.
    affected_origins: BTreeSet<NamespaceName>,
}

impl Findings {
    /// Records the `state` of namespace `name`, and adds its unvisited branches to `unread`.
    fn add_state(
        &mut self,
        name: &NamespaceName,
        state: &BranchState,
        unread: &mut UnreadBranches,
    ) {
        if state.is_unknown() {
            self.unknown_holders.insert(name.clone());
        }
        for segment in state.iter_segments() {
            let users = self.users.entry(segment.origin.clone()).or_default();
            users.entry(name.clone()).or_default().insert(segment.name);
        }
        self.add_checkpoints(&state.table.checkpoints, unread);
    }

    fn add_checkpoints(&mut self, checkpoints: &BTreeSet<Checkpoint>, unread: &mut UnreadBranches) {
        for checkpoint in checkpoints {
            if self.visited.insert(checkpoint.clone()) {
                add_holder(unread, checkpoint);
            }
        }
    }
}

impl Retention {
    /// Runs the recovery in the `log` of the owned namespace `name` in the background, if there is one.
    /// After a failure, the next commit, sweep or purge resumes it.
    pub(crate) fn start_recovery(self: &Arc<Self>, name: &NamespaceName, log: &Log) {
        if log.extension.checkpoints.recovery.is_none()
            || !self.recoveries.names.lock().insert(name.clone())
        {
            return;
        }
        tracing::warn!(namespace = %name, "checkpoints are lost, so collection waits for a scan of all heads");
        let (weak_retention, name) = (Arc::downgrade(self), name.clone());
        self.runtime.spawn(async move {
            while let Some(retention) = weak_retention.upgrade() {
                let mut unaffected = retention.recoveries.step_lock.lock().await;
                if !retention.is_recovering(&name) {
                    return;
                }
                retention.run_recovery_step(&mut unaffected).await;
            }
        });
    }

    fn is_recovering(&self, name: &NamespaceName) -> bool {
        self.recoveries.names.lock().contains(name)
    }

    /// Waits until `deadline` for the end of this node's recovery of namespace `name`.
    pub(crate) async fn wait_for_recovery(&self, name: &NamespaceName, deadline: Instant) {
        while self.is_recovering(name) && self.runtime.now() < deadline {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }

    fn stop_recovery(&self, name: &NamespaceName, result: CommitResult<()>) {
        if let Err(error) = result {
            tracing::warn!(namespace = %name, %error, "the scan for lost checkpoints is interrupted");
        }
        self.recoveries.names.lock().remove(name);
    }

    /// Advances the recoveries with the lowest position, at most to that of the next ones.
    async fn run_recovery_step(self: &Arc<Self>, unaffected: &mut UnaffectedOrigins) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let names = self.recoveries.names.lock().clone();
        for name in names {
            match self.load_recovery(&name).await {
                Ok(Some(recovery)) => {
                    groups.entry(recovery.position.clone()).or_default().push((name, recovery))
                }
                result => self.stop_recovery(&name, result.map(drop)),
            }
        }
        let Some((start, group)) = groups.pop_first() else { return };
        let recovery_ids = BTreeSet::from_iter(group.iter().map(|(_, recovery)| recovery.id));
        if !recovery_ids.is_subset(&unaffected.recovery_ids) {
            *unaffected = UnaffectedOrigins { recovery_ids, names: BTreeSet::new() };
        }
        let step = &self.scan_store(start, groups.into_keys().next(), &mut unaffected.names).await;
        let commit_step = |(name, recovery): (NamespaceName, Recovery)| async move {
            match self.commit_recovery_step(&name, recovery, step).await {
                Ok(()) | Err(CommitError::Stale) => {}
                result => self.stop_recovery(&name, result),
            }
        };
        join_all(group.into_iter().map(commit_step)).await;
    }

    async fn load_recovery(&self, name: &NamespaceName) -> CommitResult<Option<Recovery>> {
        if !self.is_owner(name) {
            return Ok(None);
        }
        let (namespace, context) =
            (self.registry.open_namespace(name), create_sweep_context(&self.runtime));
        let stored = self.head_cache.load_current_head(&namespace, &context).await?;
        Ok(stored.head.log.extension.checkpoints.recovery.clone())
    }

    async fn commit_recovery_step(
        self: &Arc<Self>,
        name: &NamespaceName,
        recovery: Recovery,
        step: &Result<(Findings, Option<ScanPosition>)>,
    ) -> CommitResult<()> {
        let (findings, position) = step.as_ref().map_err(Clone::clone)?;
        let origins = findings.affected_origins.iter().chain([name]);
        let holders =
            origins.flat_map(|origin| findings.users.get(origin)).flat_map(BTreeMap::keys);
        let holders = holders.chain(&findings.unknown_holders);
        let id = recovery.id;
        let checkpoints = Vec::from_iter(holders.filter(|holder| *holder != name).map(|holder| {
            Checkpoint { id, holder: Holder::RecoveredBranch(holder.clone()), segments: None }
        }));
        let successor = position.clone().map(|position| Recovery { id, position });
        let advance = move |log: &mut Log, _| {
            let table = &mut log.extension.checkpoints;
            if table.recovery.as_ref() != Some(&recovery) {
                return Err(CommitError::Stale);
            }
            table.inline.extend(checkpoints.iter().cloned());
            table.recovery = successor.clone();
            Ok(())
        };
        let head = self.commit_table_change(name, advance).await?;
        self.start_spill(&self.registry.open_namespace(name), &head.log);
        Ok(())
    }

    /// Scans from `start` for one step, and at most to `end`. Returns the next position, if any.
    async fn scan_store(
        &self,
        start: ScanPosition,
        end: Option<ScanPosition>,
        unaffected_origins: &mut BTreeSet<NamespaceName>,
    ) -> Result<(Findings, Option<ScanPosition>)> {
        let (findings, ends_at) = (Mutex::default(), self.runtime.now() + STEP_DURATION);
        let position = match start {
            ScanPosition::Slot(first_slot) => {
                let end_slot = match end {
                    Some(ScanPosition::Slot(slot)) => slot,
                    _ => keys::SLOT_COUNT as u16,
                };
                let slots = stream::iter(first_slot..end_slot)
                    .take_while(|_| ready(self.runtime.now() < ends_at));
                let scans = slots
                    .map(|slot| self.scan_slot(slot, &findings))
                    .buffer_unordered(SCAN_CONCURRENCY);
                let slot = scans.try_fold(first_slot, |slot, ()| ready(Ok(slot + 1))).await?;
                Some(if usize::from(slot) < keys::SLOT_COUNT {
                    ScanPosition::Slot(slot)
                } else {
                    ScanPosition::Markers(None)
                })
            }
            ScanPosition::Markers(mut cursor) => loop {
                cursor = self.scan_marker_page(cursor.as_deref(), &findings).await?;
                let position = cursor.clone().map(|name| ScanPosition::Markers(Some(name)));
                if position.is_none()
                    || self.runtime.now() >= ends_at
                    || (end.is_some() && position >= end)
                {
                    break position;
                }
            },
        };
        let mut findings: Findings = findings.into_inner();
        let origins = findings.users.keys().filter(|origin| !unaffected_origins.contains(origin));
        let origins = stream::iter(Vec::from_iter(origins.cloned()));
        let check_origin = |origin: NamespaceName| async move {
            self.retry_read(|| self.reaches_unknown_branch(&origin))
                .await
                .map(|result| (origin.clone(), result))
        };
        let results: BTreeMap<_, _> =
            origins.map(check_origin).buffered(SCAN_CONCURRENCY).try_collect().await?;
        for (origin, is_affected) in results {
            match is_affected {
                true => findings.affected_origins.insert(origin),
                false => unaffected_origins.insert(origin),
            };
        }
        Ok((findings, position))
    }

    /// Reports whether a segment of `origin` can have passed through a lost checkpoint.
    async fn reaches_unknown_branch(&self, origin: &NamespaceName) -> Result<bool> {
        let limits = CollectionLimits::create_unbounded(self.config.garbage_grace_period);
        let Some(state) = self.read_branch_state(origin, &[], limits).await? else {
            return Ok(true);
        };
        if state.is_unknown() {
            return Ok(true);
        }
        let graph = self.read_branch_graph(&state.table.checkpoints, limits).await?;
        Ok(graph.is_none_or(|graph| graph.states.values().any(BranchState::is_unknown)))
    }

    async fn retry_read<T, F: Future<Output = Result<T>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        for retry_count in 0..READ_ATTEMPTS_MAX - 1 {
            match read().await {
                Err(error) if error.is_transient() => {}
                result => return result,
            }
            self.runtime
                .sleep(self.runtime.add_jitter(READ_RETRY_DELAY * (1 << retry_count)))
                .await;
        }
        read().await
    }

    async fn scan_slot(&self, slot: u16, findings: &Mutex<Findings>) -> Result<()> {
        let list_keys = || self.retry_read(move || self.list_slot_keys(slot));
        let parse_head_key = |key: &String| {
            parse_namespace_name(key).filter(|name| *key == keys::get_head_key(name.as_str()))
        };
        let names = Vec::from_iter(list_keys().await?.iter().filter_map(parse_head_key));
        if names.is_empty() {
            return Ok(());
        }
        for name in names {
            self.scan_namespace(name, findings).await?;
        }
        // Only a listing that follows the heads has the references of all earlier branch operations.
        let (references, mut unread) =
            (parse_references(&list_keys().await?), UnreadBranches::new());
        findings.lock().add_checkpoints(&references, &mut unread);
        self.scan_branches(unread, findings).await
    }

    async fn list_slot_keys(&self, slot: u16) -> Result<Vec<String>> {
        let (prefix, context) = (keys::get_slot_prefix(slot), create_sweep_context(&self.runtime));
        let entries = self.storage.list_objects(&prefix, None, usize::MAX, &context).await?;
        Ok(entries.into_iter().map(|entry| entry.key).collect())
    }

    /// The markers also name a head that the store has lost, or omitted from the listing of its slot.
    /// Returns the cursor of the next page.
    async fn scan_marker_page(
        &self,
        cursor: Option<&str>,
        findings: &Mutex<Findings>,
    ) -> Result<Option<String>> {
        let page =
            self.retry_read(|| self.catalog.list_namespaces("", cursor, LIST_PAGE_SIZE)).await?;
        let names = Vec::from_iter(page.names.iter().flat_map(|name| NamespaceName::parse(name)));
        let scan_namespace = |name| self.scan_namespace(name, findings);
        stream::iter(names)
            .map(Ok)
            .try_for_each_concurrent(SCAN_CONCURRENCY, scan_namespace)
            .await?;
        Ok(page.next_cursor)
    }

    /// Reads a head and its branches, but no references: that would take three more requests.
    pub(super) async fn scan_namespace(
        &self,
        name: NamespaceName,
        findings: &Mutex<Findings>,
    ) -> Result<()> {
        let (name, limits) =
            (&name, CollectionLimits::create_unbounded(self.config.garbage_grace_period));
        let read_state = || async move {
            let stored =
                self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await?;
            let segments = Ok(self.list_shared_segments(name, &stored.head, limits).await);
            let table = self.read_table(name, &stored.head.log).await?;
            Ok(BranchState { segments, table, needs_every_checkpoint: false })
        };
        let state = match self.retry_read(read_state).await {
            Err(error) if is_damaged_head(&error) => BranchState::create_damaged(error),
            result => result?,
        };
        let mut unread = UnreadBranches::new();
        findings.lock().add_state(name, &state, &mut unread);
        self.scan_branches(unread, findings).await
    }

    async fn scan_branches(
        &self,
        mut unread: UnreadBranches,
        findings: &Mutex<Findings>,
    ) -> Result<()> {
        let limits = CollectionLimits::create_unbounded(self.config.garbage_grace_period);
        while !unread.is_empty() {
            let read_state = |(name, attempts): (NamespaceName, Vec<_>)| async move {
                let state =
                    self.retry_read(|| self.read_branch_state(&name, &attempts, limits)).await?;
                Ok::<_, crate::EngineError>(state.map(|state| (name, state)))
            };
            let level = stream::iter(std::mem::take(&mut unread));
            let mut reads = level.map(read_state).buffered(SCAN_CONCURRENCY);
            while let Some(result) = reads.try_next().await? {
                result.inspect(|(name, state)| findings.lock().add_state(name, state, &mut unread));
            }
        }
        Ok(())
    }
}
