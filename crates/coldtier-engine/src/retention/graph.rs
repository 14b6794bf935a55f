//! Decides which segments and checkpoints of a namespace its direct and indirect branches use.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::plan::SegmentName;

use crate::head::{BranchPath, Checkpoint, Holder};
use crate::{NamespaceName, Result};

/// The checkpoints of one head.
#[derive(Default)]
pub(super) struct CheckpointSet {
    pub(super) checkpoints: BTreeSet<Checkpoint>,
    /// If true, an unknown branch may use any segment that the namespace has had.
    pub(super) is_incomplete: bool,
}

/// A segment that a namespace has received from a branch operation.
pub(super) struct SharedSegment {
    pub(super) origin: NamespaceName,
    pub(super) name: SegmentName,
    /// `None` if the segment may have passed through any checkpoint.
    pub(super) path: Option<BranchPath>,
}

/// What one head of a branch uses, and what it has passed on.
pub(super) struct BranchState {
    /// The error of a damaged head, which may use any segment.
    pub(super) segments: Result<Vec<SharedSegment>>,
    pub(super) table: CheckpointSet,
}

impl BranchState {
    /// Reports whether the branch, or an unknown branch of it, may use any segment.
    pub(super) fn is_unknown(&self) -> bool {
        self.segments.is_err() || self.table.is_incomplete
    }

    pub(super) fn iter_segments(&self) -> impl Iterator<Item = &SharedSegment> {
        self.segments.iter().flatten()
    }
}

/// All branches that are reachable from some checkpoints. A restore from a branch makes a cycle.
#[derive(Default)]
pub(super) struct BranchGraph {
    pub(super) states: BTreeMap<NamespaceName, BranchState>,
}

impl BranchGraph {
    /// Fails if the head of a branch is damaged or missing.
    pub(super) fn check_heads(&self) -> Result<()> {
        let error = self.states.values().find_map(|state| state.segments.as_ref().err());
        error.cloned().map_or(Ok(()), Err)
    }

    /// Returns the branches that may use the segment `name` of `origin`.
    pub(super) fn list_users(
        &self,
        origin: &NamespaceName,
        name: SegmentName,
    ) -> Vec<NamespaceName> {
        let is_segment = |used: &SharedSegment| used.name == name && used.origin == *origin;
        let is_user =
            |state: &BranchState| state.is_unknown() || state.iter_segments().any(is_segment);
        self.states
            .iter()
            .filter(|(_, state)| is_user(state))
            .map(|(name, _)| name.clone())
            .collect()
    }

    /// Returns those of the graph's first `checkpoints` through which no branch has received a
    /// segment that it uses.
    pub(super) fn select_unused_checkpoints(
        &self,
        checkpoints: &BTreeSet<Checkpoint>,
    ) -> BTreeSet<Checkpoint> {
        let segments = self.states.values().flat_map(BranchState::iter_segments);
        let path_entries = BTreeSet::from_iter(segments.flat_map(|s| s.path.iter().flatten()));
        let with_unknown_path = self.find_ancestors(|segment| segment.path.is_none());
        let with_segment = self.find_ancestors(|_| true);
        let is_used = |checkpoint: &Checkpoint| match &checkpoint.holder {
            Holder::Branch(attempt) => {
                path_entries.contains(&Checkpoint::get_path_entry(checkpoint.id))
                    || with_unknown_path.contains(&attempt.name)
            }
            Holder::RecoveredBranch(name) => with_segment.contains(name),
        };
        checkpoints.iter().filter(|checkpoint| !is_used(checkpoint)).cloned().collect()
    }

    /// Returns the branches that may use a segment which satisfies `is_match`, and those from which
    /// checkpoints lead to them.
    fn find_ancestors(
        &self,
        is_match: impl Fn(&SharedSegment) -> bool,
    ) -> BTreeSet<&NamespaceName> {
        let (mut sources, mut stack) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (name, state) in &self.states {
            for checkpoint in &state.table.checkpoints {
                sources.entry(checkpoint.get_branch_name()).or_default().push(name);
            }
            if state.is_unknown() || state.iter_segments().any(&is_match) {
                stack.push(name);
            }
        }
        let mut ancestors = BTreeSet::new();
        while let Some(name) = stack.pop() {
            ancestors.insert(name);
            stack.extend(sources.remove(name).into_iter().flatten());
        }
        ancestors
    }
}
