//! Follows checkpoints from head to head.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use futures::future::ready;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Retention;
use super::graph::{BranchGraph, BranchState, SharedSegment};
use super::shared_segments::CollectionLimits;
use crate::context::create_sweep_context;
use crate::error::is_damaged_head;
use crate::head::{BranchAttempt, Checkpoint, Head, Holder, ObjectName, StoredHead};
use crate::{EngineError, NamespaceName, Result};

/// Equals a node's limit of bulk requests.
const HEAD_READ_CONCURRENCY: usize = 32;
/// A prompt collection discards its reads once it has found too many checkpoints.
const PROMPT_READ_CONCURRENCY: usize = 8;

/// The branches that are read next, each with the attempts that its head must have fenced.
pub(super) type UnreadBranches = BTreeMap<NamespaceName, Vec<BranchAttempt>>;

/// Adds the holder of `checkpoint` to `unread`.
pub(super) fn add_holder(unread: &mut UnreadBranches, checkpoint: &Checkpoint) {
    let attempts = unread.entry(checkpoint.get_branch_name().clone()).or_default();
    if let Holder::Branch(attempt) = &checkpoint.holder {
        attempts.push(attempt.clone());
    }
}

impl Retention {
    /// Like [`Self::read_branch_graph`], for the `checkpoints` of `source`. It also reads the holder list
    /// of each branch on which the release of one of them, or of one of `segments`, depends.
    pub(super) async fn read_confirmed_graph(
        &self,
        source: &NamespaceName,
        checkpoints: &BTreeSet<Checkpoint>,
        segments: &[SegmentName],
        limits: CollectionLimits,
    ) -> Result<Option<BranchGraph>> {
        let Some(graph) = self.read_branch_graph(checkpoints, limits).await? else {
            return Ok(None);
        };
        let unused_checkpoints = graph.select_unused_checkpoints(source, checkpoints);
        let is_unused = |segment: &SegmentName| graph.list_users(source, *segment).is_empty();
        let unused_segments = Vec::from_iter(segments.iter().copied().filter(is_unused));
        let decisive = checkpoints.iter().filter(|checkpoint| {
            unused_checkpoints.contains(checkpoint)
                || unused_segments.iter().any(|&segment| checkpoint.contains_segment(segment))
        });
        let reads = Vec::from_iter(
            (graph.find_descendants(decisive).into_iter())
                .map(|(name, state)| self.read_unrecorded_holders(name, &state.table.checkpoints)),
        );
        let lists = stream::iter(reads).buffered(HEAD_READ_CONCURRENCY);
        match lists.try_all(|holders| ready(holders.is_empty())).await? {
            true => Ok(Some(graph)),
            false => self.read_branch_graph(checkpoints, limits.include_holder_lists()).await,
        }
    }

    /// Reads the direct and indirect branches that `checkpoints` lead to, unless that takes more
    /// checkpoints than `limits` allow. Each head is read after the checkpoints that name it.
    pub(super) async fn read_branch_graph(
        &self,
        checkpoints: &BTreeSet<Checkpoint>,
        limits: CollectionLimits,
    ) -> Result<Option<BranchGraph>> {
        if checkpoints.len() > limits.checkpoint_count_max {
            return Ok(None);
        }
        let (mut graph, mut unread) = (BranchGraph::default(), UnreadBranches::new());
        checkpoints.iter().for_each(|checkpoint| add_holder(&mut unread, checkpoint));
        let concurrency =
            if limits.is_unbounded() { HEAD_READ_CONCURRENCY } else { PROMPT_READ_CONCURRENCY };
        let mut found = checkpoints.clone();
        while !unread.is_empty() {
            let read_state = |(name, attempts): (NamespaceName, Vec<_>)| async move {
                let state = self.read_branch_state(&name, &attempts, limits).await?;
                Ok::<_, EngineError>((name, state))
            };
            let level = stream::iter(std::mem::take(&mut unread));
            let mut reads = level.map(read_state).buffered(concurrency);
            while let Some((name, state)) = reads.try_next().await? {
                let Some(state) = state else { return Ok(None) };
                for checkpoint in &state.table.checkpoints {
                    if found.insert(checkpoint.clone()) {
                        add_holder(&mut unread, checkpoint);
                    }
                }
                if found.len() > limits.checkpoint_count_max {
                    return Ok(None);
                }
                graph.states.insert(name, state);
            }
        }
        Ok(Some(graph))
    }

    /// Reads the branch `name` after the end of `attempts`. Returns `None` if it has more checkpoints
    /// than `limits` allow.
    pub(super) async fn read_branch_state(
        &self,
        name: &NamespaceName,
        attempts: &[BranchAttempt],
        limits: CollectionLimits,
    ) -> Result<Option<BranchState>> {
        let stored = match self.read_fenced_head(name, attempts).await {
            Err(error) if is_damaged_head(&error) => {
                return Ok(Some(BranchState::create_damaged(error)));
            }
            result => result?,
        };
        let segments = Ok(self.list_shared_segments(name, &stored.head, limits).await);
        let mut table =
            self.read_checkpoints(name, &stored.head.log, limits.checkpoint_count_max).await?;
        if let Some(table) = table.as_mut().filter(|_| limits.includes_holder_lists) {
            table.checkpoints.extend(self.read_unrecorded_holders(name, &table.checkpoints).await?);
        }
        let needs_every_checkpoint = self.format.get_write_version() < FormatVersion::V5
            && stored.head.contents.as_ref().is_some_and(|contents| contents.has_branch_paths);
        Ok(table.map(|table| BranchState { segments, table, needs_every_checkpoint }))
    }

    /// Fences the `attempts` that have not committed, which makes them start again if they still run.
    async fn read_fenced_head(
        &self,
        name: &NamespaceName,
        attempts: &[BranchAttempt],
    ) -> Result<Arc<StoredHead>> {
        let context = create_sweep_context(&self.runtime);
        let mut stored = self.catalog.read_uncached_head(name, &context).await?;
        while !attempts.iter().all(|attempt| attempt.is_fenced(&stored.head)) {
            let fence = |head: &mut Head| attempts.iter().for_each(|a| a.fence_attempt(head));
            if self.catalog.swap_foreign_head(name, &stored, fence, &context).await {
                break;
            }
            let current = self.catalog.read_uncached_head(name, &context).await?;
            if std::mem::replace(&mut stored, current).etag == stored.etag {
                return Err(EngineError::UnknownOutcome("cannot fence a branch operation".into()));
            }
        }
        Ok(stored)
    }

    /// Returns the shared segments that `head` of namespace `name` uses, or did within the grace period.
    pub(super) async fn list_shared_segments(
        &self,
        name: &NamespaceName,
        head: &Head,
        limits: CollectionLimits,
    ) -> Vec<SharedSegment> {
        let objects = self.list_used_objects(name, head, limits.grace_period).await.into_iter();
        Vec::from_iter(objects.filter_map(|object| match object {
            ObjectName::Shared(origin, name) => Some(SharedSegment { origin, name }),
            _ => None,
        }))
    }
}
