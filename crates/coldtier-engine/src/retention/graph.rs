//! Decides which segments and checkpoints of a namespace its direct and indirect branches use.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::plan::SegmentName;

use crate::head::{Checkpoint, Holder};
use crate::{EngineError, NamespaceName, Result};

/// Release 0.3.0 deletes the reference of a refused operation. Its generation is at least the Unix time.
const WITHDRAWABLE_GENERATION_MIN: u64 = 1 << 30;

/// The checkpoints of one head.
#[derive(Clone, Default)]
pub(super) struct CheckpointSet {
    pub(super) checkpoints: BTreeSet<Checkpoint>,
    /// If true, an unknown branch may use any segment that the namespace has had.
    pub(super) is_incomplete: bool,
}

/// A segment that a namespace has received from a branch operation.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SharedSegment {
    pub(super) origin: NamespaceName,
    pub(super) name: SegmentName,
}

/// What one head of a branch uses, and what it has passed on.
pub(super) struct BranchState {
    /// The error of a damaged head, which may use any segment.
    pub(super) segments: Result<Vec<SharedSegment>>,
    pub(super) table: CheckpointSet,
    /// A node of an earlier release may remove each checkpoint but those that this head names.
    pub(super) needs_every_checkpoint: bool,
}

impl BranchState {
    pub(super) fn create_damaged(error: EngineError) -> Self {
        Self { segments: Err(error), table: CheckpointSet::default(), needs_every_checkpoint: true }
    }

    /// Reports whether the branch, or an unknown branch of it, may use the segment `name` of `origin`.
    pub(super) fn may_use_segment(&self, origin: &NamespaceName, name: SegmentName) -> bool {
        self.is_unknown()
            || self.iter_segments().any(|used| used.name == name && used.origin == *origin)
    }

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
        let users = self.states.iter().filter(|(_, state)| state.may_use_segment(origin, name));
        users.map(|(name, _)| name.clone()).collect()
    }

    /// Returns the holders of `checkpoints`, and their direct and indirect branches.
    pub(super) fn find_descendants<'a>(
        &'a self,
        checkpoints: impl Iterator<Item = &'a Checkpoint>,
    ) -> BTreeMap<&'a NamespaceName, &'a BranchState> {
        let (mut checkpoints, mut descendants) = (Vec::from_iter(checkpoints), BTreeMap::new());
        while let Some(name) = checkpoints.pop().map(Checkpoint::get_branch_name) {
            let state = &self.states[name];
            if descendants.insert(name, state).is_none() {
                checkpoints.extend(&state.table.checkpoints);
            }
        }
        descendants
    }

    /// Returns those `checkpoints` of `source` that the [rule](super) lets go. The graph has resulted
    /// from a search that started from them.
    pub(super) fn select_unused_checkpoints(
        &self,
        source: &NamespaceName,
        checkpoints: &BTreeSet<Checkpoint>,
    ) -> BTreeSet<Checkpoint> {
        let (mut edges, mut users, mut unknown) =
            (IncomingEdges::default(), BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (name, state) in &self.states {
            for checkpoint in state.table.checkpoints.iter().filter(|_| name != source) {
                edges.0.entry(checkpoint.get_branch_name()).or_default().push((name, checkpoint));
            }
            state.iter_segments().for_each(|segment| users.entry(segment).or_default().push(name));
            if state.is_unknown() || state.needs_every_checkpoint {
                unknown.push(name);
            }
        }
        let unknown = edges.find_ancestors(unknown, |_, _| true);
        let mut found_segments = BTreeMap::<_, Vec<_>>::new();
        for (segment, users) in users {
            let is_followed = |name: &NamespaceName, checkpoint: &Checkpoint| {
                *name != segment.origin && checkpoint.contains_segment(segment.name)
            };
            for name in edges.find_ancestors(users, is_followed) {
                found_segments.entry(name).or_default().push(segment.name);
            }
        }

        // A holder sorts by its attempt, and the end of an attempt implies that of each lower one.
        let mut newest_first = Vec::from_iter(checkpoints);
        newest_first.sort_by(|left, right| right.holder.cmp(&left.holder));
        let mut covered = BTreeSet::new();
        newest_first.retain(|checkpoint| {
            let (name, class) = (checkpoint.get_branch_name(), classify_checkpoint(checkpoint));
            let found = found_segments.get(name).into_iter().flatten();
            let named = found.filter(|&&segment| checkpoint.contains_segment(segment));
            let uncovered =
                named.filter(|&&segment| class.is_none() || covered.insert((name, class, segment)));
            uncovered.count() == 0 && !unknown.contains(name)
        });
        newest_first.into_iter().cloned().collect()
    }
}

/// A checkpoint stands in only for one of its own class.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum CheckpointClass {
    Committed,
    /// A collector with a head from before their import reads only these.
    Reference,
}

fn classify_checkpoint(checkpoint: &Checkpoint) -> Option<CheckpointClass> {
    match (&checkpoint.holder, &checkpoint.segments) {
        (Holder::Branch(_), Some(_)) => Some(CheckpointClass::Committed),
        (Holder::Branch(attempt), None) => (attempt.upload_generation_max
            < WITHDRAWABLE_GENERATION_MIN)
            .then_some(CheckpointClass::Reference),
        (Holder::RecoveredBranch(_), _) => None,
    }
}

/// For each holder, its checkpoints and the namespaces that have them.
#[derive(Default)]
struct IncomingEdges<'a>(BTreeMap<&'a NamespaceName, Vec<(&'a NamespaceName, &'a Checkpoint)>>);

impl<'a> IncomingEdges<'a> {
    /// Returns `names`, and the namespaces from which checkpoints that satisfy `is_followed` lead to them.
    fn find_ancestors(
        &self,
        mut names: Vec<&'a NamespaceName>,
        is_followed: impl Fn(&NamespaceName, &Checkpoint) -> bool,
    ) -> BTreeSet<&'a NamespaceName> {
        let mut ancestors = BTreeSet::new();
        while let Some(name) = names.pop() {
            if ancestors.insert(name) {
                let edges = self.0.get(name).into_iter().flatten();
                let followed = edges.filter(|(source, checkpoint)| is_followed(source, checkpoint));
                names.extend(followed.map(|&(source, _)| source));
            }
        }
        ancestors
    }
}
