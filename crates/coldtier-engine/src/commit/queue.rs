//! The mutations of a namespace that wait for a swap. See `journal/group-commit.md`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use coldtier_runtime::{Instant, Ticket};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::head_memory::HeadMemory;
use super::{Committed, Mutation};
use crate::context::MAINTENANCE_TIMEOUT;
use crate::error::CommitResult;
use crate::namespace::Namespace;
use crate::ordering::{OrderKey, WritePosition, WriteStage};
use crate::{EngineError, NamespaceName, WriteOptions};

/// Bounds the segments that one swap merges into the tail.
const GROUP_SIZE_MAX: usize = 512;

/// A write that an earlier group had no room for is refused after this time in the queue.
const QUEUE_DELAY_MAX: Duration = Duration::from_secs(1);

/// This many of the newest writes may instead wait for half of their timeout, so that a few clients
/// with slow writes are not refused.
const SHORT_QUEUE_LENGTH: usize = 64;

/// The side that first takes a queued mutation.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Claimant {
    /// A swap may commit the mutation.
    Group,
    /// The mutation is withdrawn, and no group applies it.
    Caller,
}

impl Claimant {
    /// Reports whether this side has, or now gets, `claim`.
    pub(super) fn acquire_claim(self, claim: &OnceLock<Self>) -> bool {
        *claim.get_or_init(|| self) == self
    }
}

/// A mutation that waits for its swap.
pub(crate) struct PendingCommit {
    pub(super) mutation: Arc<dyn Mutation>,
    /// `None` for maintenance, which changes no row and no `snapshot_version`.
    pub(super) options: Option<WriteOptions>,
    pub(super) queued_at: Instant,
    pub(super) deadline: Instant,
    /// Whether it starts no swap, and waits to share that of another mutation.
    pub(super) is_postponed: bool,
    /// Why an earlier application of it has needed a group of its own.
    pub(super) destruction: Option<crate::RestorePointReason>,
    pub(super) record_upload: Option<super::restore_points::RecordUpload>,
    /// The request that is charged for the application.
    pub(super) ticket: Option<Arc<Ticket>>,
    pub(super) claim: Arc<OnceLock<Claimant>>,
    pub(super) reply: oneshot::Sender<CommitResult<Committed>>,
}

impl PendingCommit {
    pub(super) fn get_position(&self) -> Option<&WritePosition> {
        self.options.as_ref()?.position.as_ref()
    }

    fn end_postponement(&mut self, now: Instant) {
        if std::mem::take(&mut self.is_postponed) {
            self.deadline = now + MAINTENANCE_TIMEOUT;
        }
    }

    pub(super) fn set_stage(&self, stage: WriteStage) {
        if let Some(position) = self.get_position() {
            position.set_stage(stage);
        }
    }
}

#[derive(Default)]
pub(crate) struct CommitQueue {
    /// In order of arrival.
    pending: VecDeque<PendingCommit>,
    /// Whether a task takes groups until the queue is empty.
    has_consumer: bool,
    /// When the latest group was taken.
    taken_at: Instant,
    /// Held by the namespace's unfinished writes.
    pub(super) head_memory: Weak<HeadMemory>,
}

impl CommitQueue {
    /// Returns whether the caller must start the task that takes groups.
    pub(super) fn push_commit(&mut self, pending: PendingCommit) -> bool {
        pending.set_stage(WriteStage::Queued);
        let is_postponed = pending.is_postponed;
        self.pending.push_back(pending);
        !is_postponed && !std::mem::replace(&mut self.has_consumer, true)
    }

    /// Ends the wait of the postponed mutations. Returns whether the caller must start the task.
    pub(super) fn resume_postponed(&mut self, now: Instant) -> bool {
        self.pending.iter_mut().for_each(|pending| pending.end_postponement(now));
        !self.pending.is_empty() && !std::mem::replace(&mut self.has_consumer, true)
    }

    /// Takes back the `deferred` end of the previous group, refuses the writes that have waited too
    /// long, and returns the next group. `None` ends the consumer.
    pub(super) fn take_group(
        &mut self,
        deferred: Vec<PendingCommit>,
        name: &NamespaceName,
        now: Instant,
    ) -> Option<Vec<PendingCommit>> {
        let queue_length = deferred.len() + self.pending.len();
        let queued = deferred.into_iter().chain(std::mem::take(&mut self.pending));
        for (index, pending) in queued.enumerate() {
            let delay_max = if queue_length - index > SHORT_QUEUE_LENGTH {
                QUEUE_DELAY_MAX
            } else {
                (pending.deadline - pending.queued_at) / 2
            };
            // One slow swap is no overload: the next group may have room for all that waited for it.
            let was_deferred = pending.queued_at <= self.taken_at;
            if pending.options.is_some() && was_deferred && now - pending.queued_at > delay_max {
                pending.send_reply(Err(EngineError::CommitQueueFull(name.clone()).into()));
            } else {
                self.pending.push_back(pending);
            }
        }
        self.pending.make_contiguous().sort_by_key(|pending| {
            let key = OrderKey { time: pending.queued_at, number: 0 };
            pending.get_position().map_or(key, WritePosition::get_key)
        });
        self.taken_at = now;
        self.has_consumer = self.pending.iter().any(|pending| !pending.is_postponed);
        let group_size = self.pending.len().min(GROUP_SIZE_MAX);
        if self.has_consumer {
            self.pending.iter_mut().for_each(|pending| pending.end_postponement(now));
        }
        self.has_consumer.then(|| self.pending.drain(..group_size).collect())
    }
}

pub(super) fn lock_commit_queue(namespace: &Namespace) -> MutexGuard<'_, CommitQueue> {
    namespace.commit_queue.get_or_default::<Mutex<CommitQueue>>().lock()
}
