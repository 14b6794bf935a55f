//! Proves that one head descends from another. See `journal/backup-ancestry.md`.
//!
//! A sequence does not: after a rollback of the store, other commits get the same numbers. A *run* is
//! a series of commits, each on the head that the previous one left in one process's memory. So a run
//! never forks, and a head that was read from the store starts a new one.
//!
//! A client's deletion adds a *deletion marker* for the diverged copy that the backup then has: a run
//! whose id is the hash of that copy's last commit. Release 0.4.0 keeps it like any run.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::{Head, Log};
use crate::HeadId;

/// The runs that a head keeps while the backup has all its earlier commits, or there is no backup.
pub(crate) const RUN_COUNT_MIN: usize = 16;
/// The runs that it keeps while the backup is behind. Each takes about 12 bytes.
const RUN_COUNT_MAX: usize = 1024;

/// Stands for all swaps before format version 4, which ended before any backup.
const UNRECORDED_RUN_ID: u64 = 0;

/// Names a commit.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitId {
    run_id: u64,
    sequence: u64,
}

impl CommitId {
    fn create_deletion_marker(self) -> Self {
        Self {
            run_id: XxHash3_64::oneshot_with_seed(self.sequence, &self.run_id.to_le_bytes()),
            sequence: 0,
        }
    }
}

/// The commits that have led to a head.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The last commit of each run, the oldest first.
    runs: Vec<CommitId>,
    /// The highest sequence in a run that was dropped.
    dropped_sequence: u64,
    /// The sequence of the last commit that was attempted in the last run. All clones share it.
    #[serde(skip)]
    attempted_sequence: Option<Arc<AtomicU64>>,
}

/// Why a head is not known to descend from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Divergence {
    /// It lacks the other's last commit.
    Proven,
    /// It has dropped the runs that would tell.
    Possible,
}

impl Ancestry {
    /// Returns the ancestry of a head with `sequence` in a format version before 4.
    pub(super) fn create_unrecorded(sequence: u64) -> Self {
        Self { runs: vec![CommitId { run_id: UNRECORDED_RUN_ID, sequence }], ..Self::default() }
    }

    pub(crate) fn get_last_commit(&self) -> Option<CommitId> {
        self.runs.last().copied()
    }

    /// Records that the next commit carries a client's deletion, which follows the copy with `commit`.
    pub(crate) fn record_deletion(&mut self, commit: CommitId) {
        let marker = commit.create_deletion_marker();
        if self.lacks_commit(commit) && !self.runs.contains(&marker) {
            self.runs.insert(self.runs.len().saturating_sub(1), marker);
        }
    }

    /// Reports whether this ancestry has a client's deletion that has named the diverged `copy`. The
    /// two ancestries alone do not tell whether a deletion is older than the commits of `copy`.
    pub(crate) fn has_deletion_after(&self, copy: &Self) -> bool {
        copy.get_last_commit()
            .is_some_and(|last| self.runs.contains(&last.create_deletion_marker()))
    }

    pub(crate) fn lacks_commit(&self, commit: CommitId) -> bool {
        self.find_missing_commit(commit).is_some()
    }

    /// Adds the commit with `sequence` and the unique `swap_id`.
    pub(crate) fn record_commit(&mut self, sequence: u64, swap_id: u64) {
        if let Some((last, attempted)) = self.runs.last_mut().zip(self.attempted_sequence.as_ref())
            && (attempted)
                .compare_exchange(last.sequence, sequence, Ordering::Relaxed, Ordering::Relaxed)
                .is_ok()
        {
            last.sequence = sequence;
            return;
        }
        self.drop_runs(RUN_COUNT_MAX - 1);
        self.runs.push(CommitId { run_id: swap_id.max(UNRECORDED_RUN_ID + 1), sequence });
        self.attempted_sequence = Some(Arc::new(AtomicU64::new(sequence)));
    }

    /// Makes `other` an ancestor, although its commits are lost. The next commit starts a run.
    pub(crate) fn merge_ancestry(&mut self, other: &Self) {
        // Without its earlier runs, an ancestor of `other` would have commits beyond this head.
        let earlier_runs = other.runs.split_last().map_or(&[][..], |(_, runs)| runs);
        let missing_runs =
            Vec::from_iter(earlier_runs.iter().copied().filter(|&run| self.lacks_commit(run)));
        self.runs.splice(..0, missing_runs);
        self.dropped_sequence = self.dropped_sequence.max(other.dropped_sequence);
        self.runs.extend(other.get_last_commit());
        self.attempted_sequence = None;
    }

    pub(crate) fn count_runs(&self) -> usize {
        self.runs.len()
    }

    /// Keeps the newest `run_count_max` runs.
    pub(crate) fn drop_runs(&mut self, run_count_max: usize) {
        let dropped = self.runs.drain(..self.runs.len().saturating_sub(run_count_max));
        self.dropped_sequence =
            dropped.map(|run| run.sequence).fold(self.dropped_sequence, u64::max);
    }

    /// Returns `None` if every commit of `other` is one of these.
    pub(crate) fn find_divergence(&self, other: &Self) -> Option<Divergence> {
        self.find_missing_commit(other.get_last_commit()?)
    }

    /// Returns `None` if `commit` is one of these.
    fn find_missing_commit(&self, commit: CommitId) -> Option<Divergence> {
        let runs = self.runs.iter().filter(|run| run.run_id == commit.run_id);
        match runs.map(|run| run.sequence).max() {
            Some(sequence) if sequence >= commit.sequence => None,
            None if commit.sequence <= self.dropped_sequence => Some(Divergence::Possible),
            _ => Some(Divergence::Proven),
        }
    }
}

impl Log {
    pub(crate) fn get_head_id(&self) -> HeadId {
        HeadId { sequence: self.sequence, swap_id: self.get_swap_id(self.sequence) }
    }

    /// Reports whether this log is that of head `id`, or is known to be that of a successor.
    pub(crate) fn includes_head(&self, id: HeadId) -> bool {
        self.sequence >= id.sequence && self.get_swap_id(id.sequence) == id.swap_id
    }

    /// Returns `None` if this log has every commit of `other`.
    pub(crate) fn find_divergence(&self, other: &Self) -> Option<Divergence> {
        self.extension.ancestry.find_divergence(&other.extension.ancestry)
    }
}

/// What [`Head::supersede_copy`] adds to the counters. It exceeds the lost swaps that the copy lacks too,
/// and the sweeps and branch operations while the backup's queued deletions wait.
pub(crate) const SUPERSESSION_STEP: u64 = 1 << 32;

impl Head {
    /// Makes this head a descendant of `copy`, unless it is one.
    pub(crate) fn supersede_copy(&mut self, copy: &Log, recovery_id: u128) {
        let log = &mut self.log;
        if log.find_divergence(copy).is_none() {
            return;
        }
        log.extension.ancestry.merge_ancestry(&copy.extension.ancestry);
        // No version repeats, every cached head is older, and collection finds the objects and the
        // branches of the lost commits.
        for (counter, copied) in [
            (&mut log.sequence, copy.sequence),
            (&mut log.snapshot_version, copy.snapshot_version),
            (&mut log.upload_generation, copy.upload_generation),
        ] {
            *counter = copied.max(*counter) + SUPERSESSION_STEP;
        }
        if copy.may_have_branches() {
            log.extension.checkpoints.record_loss(recovery_id);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn reload_ancestry(ancestry: &Ancestry) -> Ancestry {
        postcard::from_bytes(&postcard::to_stdvec(ancestry).unwrap()).unwrap()
    }

    #[test]
    fn divergence_equals_that_of_the_tree_of_commits() {
        let mut random = StdRng::seed_from_u64(0);
        // Each head has its ancestry, and the indexes of its ancestors.
        let mut heads = vec![(Ancestry::default(), vec![0])];
        let mut deletions = Vec::new();
        for index in 1..300 {
            let base_index =
                if random.random_bool(0.8) { index - 1 } else { random.random_range(0..index) };
            let (mut ancestry, mut ancestors) = heads[base_index].clone();
            if random.random_bool(0.2) {
                ancestry = reload_ancestry(&ancestry);
            }
            if random.random_bool(0.1) {
                let copy_index = random.random_range(1..index.max(2)).min(index - 1);
                if let Some(commit) = heads[copy_index].0.get_last_commit() {
                    ancestry.record_deletion(commit);
                    deletions
                        .extend((!ancestors.contains(&copy_index)).then_some((index, copy_index)));
                }
            }
            ancestry.record_commit(ancestors.len() as u64, random.random());
            ancestors.push(index);
            heads.push((ancestry, ancestors));
        }
        for (ancestry, ancestors) in &heads {
            let mut shortened = ancestry.clone();
            shortened.drop_runs(2);
            for (index, (other, _)) in heads.iter().enumerate() {
                let is_named = (deletions.iter())
                    .any(|(deletion, copy)| *copy == index && ancestors.contains(deletion));
                assert_eq!(ancestry.has_deletion_after(other), is_named);
                assert!(is_named || !shortened.has_deletion_after(other));
                let expected = (!ancestors.contains(&index)).then_some(Divergence::Proven);
                assert_eq!(ancestry.find_divergence(other), expected);
                let actual = shortened.find_divergence(other);
                assert!(actual == expected || actual == Some(Divergence::Possible));
            }
        }
    }

    #[test]
    fn commits_on_a_cached_head_add_no_run_and_others_are_bounded() {
        let (mut cached, mut reloaded) = (Ancestry::default(), Ancestry::default());
        for sequence in 1..2000 {
            cached = cached.clone();
            cached.record_commit(sequence, sequence);
            reloaded = reload_ancestry(&reloaded);
            reloaded.record_commit(sequence, sequence);
        }
        assert_eq!((cached.count_runs(), reloaded.count_runs()), (1, RUN_COUNT_MAX));
    }
}
