//! Keeps collection from deleting a segment that a branch shares. See `journal/branches.md`.
//!
//! A branch operation stores a reference under its source, and then reads the source's head. A
//! collector reads a head, and then lists its references. So if the collector finds a segment
//! replaced, it also finds every branch that can have received it, at any depth.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldtier_index::plan::SegmentName;
use coldtier_storage::keys;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Retention;
use super::branch_index::BranchIndex;
use crate::context::create_sweep_context;
use crate::error::is_damaged_head;
use crate::head::{BranchPath, Head, IndexRecord, ObjectName};
use crate::{EngineError, NamespaceName, Result};

/// Starts the object name of a reference.
pub(crate) const REFERENCE_PREFIX: &str = "branch!";
const HEAD_READ_CONCURRENCY: usize = 8;

/// An empty object under `source`, which announces one attempt to create `branch` from it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BranchReference {
    pub(crate) source: NamespaceName,
    pub(crate) branch: NamespaceName,
    /// The attempt commits only while the branch's upload generation is at most that of `id`.
    pub(crate) id: SegmentName,
}

impl BranchReference {
    pub(crate) fn get_key(&self) -> String {
        let Self { source, branch, id } = self;
        keys::get_object_key(source.as_str(), &format!("{REFERENCE_PREFIX}{branch}!{id}"))
    }

    pub(crate) fn parse_key(key: &str) -> Option<Self> {
        let (source, object_name) = keys::parse_object_key(key)?;
        let (branch, id) = object_name.strip_prefix(REFERENCE_PREFIX)?.split_once('!')?;
        let [source, branch] = [source, branch].map(NamespaceName::parse);
        Some(Self { source: source.ok()?, branch: branch.ok()?, id: SegmentName::parse(id)? })
    }

    /// Returns the element that stands for this reference in a [`BranchPath`].
    pub(crate) fn get_path_entry(&self) -> u32 {
        self.id.nonce as u32
    }

    /// Reports whether the attempt cannot commit to the branch's `head` or to a successor.
    pub(crate) fn is_fenced(&self, head: &Head) -> bool {
        head.log.upload_generation > self.id.generation
    }

    /// Changes the branch's `head`, which must not have fenced the attempt yet, so that it does.
    pub(crate) fn fence_attempt(&self, head: &mut Head) {
        head.log.upload_generation = self.id.generation + 1;
    }
}

/// A segment of another namespace that a branch uses.
#[derive(Clone)]
pub(crate) struct SharedSegment {
    pub(crate) origin: NamespaceName,
    name: SegmentName,
    /// `None` if the segment may have passed through any reference.
    pub(crate) path: Option<BranchPath>,
}

/// The origins of segments, each with a path from there to one namespace. An empty path is unknown.
pub(crate) type OriginPaths = BTreeSet<(NamespaceName, BranchPath)>;

/// The state of a branch after its reference was fenced.
struct BranchState {
    /// The shared segments that are in use. With a damaged head, any may be.
    segments: Result<Vec<SharedSegment>>,
    /// Listed after `segments` was read.
    references: BTreeSet<BranchReference>,
    /// If not, an unknown branch of this one may use any segment.
    is_index_complete: bool,
}

/// All references that are reachable from one namespace. A restore from a branch makes a cycle.
pub(crate) struct BranchGraph {
    pub(crate) direct_references: BTreeSet<BranchReference>,
    pub(crate) index: Vec<BranchIndex>,
    states: BTreeMap<BranchReference, BranchState>,
}

impl BranchGraph {
    /// Fails if the head of a branch is damaged or missing.
    pub(crate) fn check_heads(&self) -> Result<()> {
        self.states.values().find_map(|state| state.segments.clone().err()).map_or(Ok(()), Err)
    }

    /// Returns the branches that use the segment `name` of `origin`.
    pub(crate) fn list_users(
        &self,
        origin: &NamespaceName,
        name: SegmentName,
    ) -> Vec<NamespaceName> {
        let is_segment = |used: &SharedSegment| used.origin == *origin && used.name == name;
        let users = (self.states.iter()).filter(|(_, state)| {
            !state.is_index_complete
                || state.segments.iter().all(|used| used.iter().any(is_segment))
        });
        users.map(|(reference, _)| reference.branch.clone()).collect()
    }

    /// Returns the direct references through which no branch has received a segment that it uses.
    pub(crate) fn list_unused_references(&self) -> impl Iterator<Item = &BranchReference> {
        self.direct_references.iter().filter(|reference| !self.is_used(reference))
    }

    /// Returns the known paths on which the namespace received the segments that its branches use.
    pub(crate) fn list_origin_paths(&self) -> OriginPaths {
        let entries =
            BTreeSet::from_iter(self.direct_references.iter().map(|r| r.get_path_entry()));
        let truncate_path = |SharedSegment { origin, path, .. }: &SharedSegment| {
            let path = path.as_ref()?;
            let length = path.iter().position(|entry| entries.contains(entry))?;
            (length > 0).then(|| (origin.clone(), path[..length].to_vec()))
        };
        let segments = self.states.values().flat_map(|state| &state.segments).flatten();
        segments.filter_map(truncate_path).collect()
    }

    fn is_used(&self, first: &BranchReference) -> bool {
        let (mut reachable, mut stack) = (BTreeSet::from([first]), vec![first]);
        while let Some(reference) = stack.pop() {
            stack.extend(self.states[reference].references.iter().filter(|&r| reachable.insert(r)));
        }
        let branches: BTreeSet<_> = reachable.iter().map(|reference| &reference.branch).collect();
        // Without a cycle, a segment of one of these branches has not passed through `first`.
        let has_cycle = branches.contains(&first.source);
        let may_have_passed = |SharedSegment { origin, path, .. }: &SharedSegment| match path {
            Some(path) => path.contains(&first.get_path_entry()),
            None => has_cycle || !branches.contains(origin),
        };
        reachable.iter().any(|&reference| match &self.states[reference].segments {
            Ok(used) if self.states[reference].is_index_complete => {
                used.iter().any(may_have_passed)
            }
            _ => true,
        })
    }
}

impl Retention {
    /// Reads all direct and indirect branches of namespace `name`, unless there are more than
    /// `branch_count_max`. They use their garbage for `grace_period`.
    pub(crate) async fn read_branch_graph(
        &self,
        name: &NamespaceName,
        grace_period: Duration,
        branch_count_max: usize,
    ) -> Result<Option<BranchGraph>> {
        let (direct_references, index) = self.find_references(name, branch_count_max).await?;
        if direct_references.len() > branch_count_max {
            return Ok(None);
        }
        let (mut found, mut unread) = (direct_references.clone(), direct_references.clone());
        let mut states = BTreeMap::new();
        while !unread.is_empty() {
            let read_state = |r| self.read_branch_state(r, grace_period, branch_count_max);
            let level = stream::iter(std::mem::take(&mut unread));
            let mut reads = level.map(read_state).buffered(HEAD_READ_CONCURRENCY);
            while let Some((reference, state)) = reads.try_next().await? {
                unread
                    .extend(state.references.iter().filter(|&r| found.insert(r.clone())).cloned());
                if found.len() > branch_count_max {
                    return Ok(None);
                }
                states.insert(reference, state);
            }
        }
        Ok(Some(BranchGraph { direct_references, index, states }))
    }

    async fn read_branch_state(
        &self,
        reference: BranchReference,
        grace_period: Duration,
        branch_count_max: usize,
    ) -> Result<(BranchReference, BranchState)> {
        let (segments, record) = match self.read_shared_segments(&reference, grace_period).await {
            Err(error) if !is_damaged_head(&error) => return Err(error),
            Err(error) => (Err(error), IndexRecord::default()),
            Ok((segments, record)) => (Ok(segments), record),
        };
        let (references, index) = self.find_references(&reference.branch, branch_count_max).await?;
        let is_index_complete = record.is_index_complete(&index);
        Ok((reference, BranchState { segments, references, is_index_complete }))
    }

    /// Fences an attempt that has not committed, which makes it start again if it still runs.
    pub(crate) async fn read_shared_segments(
        &self,
        reference: &BranchReference,
        grace_period: Duration,
    ) -> Result<(Vec<SharedSegment>, IndexRecord)> {
        let (name, context) = (&reference.branch, create_sweep_context(&self.runtime));
        let mut stored = self.catalog.read_uncached_head(name, &context).await?;
        while !reference.is_fenced(&stored.head) {
            let fence = |head: &mut Head| reference.fence_attempt(head);
            if self.catalog.swap_foreign_head(name, &stored, fence, &context).await {
                break;
            }
            let base = std::mem::replace(
                &mut stored,
                self.catalog.read_uncached_head(name, &context).await?,
            );
            if stored.etag == base.etag {
                return Err(EngineError::UnknownOutcome("cannot fence a branch operation".into()));
            }
        }
        let segments = self.list_shared_segments(name, &stored.head, grace_period).await;
        Ok((segments, stored.head.log.index_record.clone()))
    }

    /// Returns the shared segments that `head` of namespace `name` uses, or did within `grace_period`.
    pub(crate) async fn list_shared_segments(
        &self,
        name: &NamespaceName,
        head: &Head,
        grace_period: Duration,
    ) -> Vec<SharedSegment> {
        let objects = self.list_used_objects(name, head, grace_period).await.into_iter();
        let find_path = |name| {
            let contents = head.contents.as_ref()?;
            let segment = contents.segments.iter().find(|s| s.get_name() == Some(name))?;
            contents.branch_paths.get(&segment.id).cloned()
        };
        Vec::from_iter(objects.filter_map(|object| match object {
            ObjectName::Shared(origin, name) => {
                Some(SharedSegment { origin, name, path: find_path(name) })
            }
            _ => None,
        }))
    }
}
