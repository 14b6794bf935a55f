//! Tracks each write from its first attempt to its commit and its responses.

use std::fmt;
use std::time::Duration;

use coldtier_cluster::{Incarnation, RoutingMap};
use twox_hash::XxHash3_128;

use super::Checker;
use crate::environment::executor::Time;
use crate::model::{ErrorBody, Reply, SuccessBody, Write};
use crate::violation::{Check, ViolationKind};

/// Half of the SDKs' timeout. No write may overtake one that was sent this much later.
const WRITE_LIFETIME: Duration = Duration::from_secs(30);

/// An owner that holds a lease has seen every eviction older than this.
const EVICTION_VISIBILITY_DELAY: Duration = Duration::from_millis(2100);

/// The 400 ms within which an owner lets overlapping writes pass each other, on the slowest clock.
const REORDERING_TOLERANCE: Duration = Duration::from_millis(420);

/// The time for which the repeat of a poll gets the first result, and that time in a *busy* namespace,
/// which has had this many writes within the former.
const POLL_WINDOW: Duration = Duration::from_secs(120);
const BUSY_POLL_WINDOW: Duration = Duration::from_secs(10);
const BUSY_WRITE_COUNT: usize = 256;

/// Identifies one HTTP request of a write.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AttemptId {
    write_index: usize,
    attempt_index: usize,
}

impl AttemptId {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (write_index, attempt_index) = text.strip_prefix("write-")?.split_once('-')?;
        Some(Self {
            write_index: write_index.parse().ok()?,
            attempt_index: attempt_index.parse().ok()?,
        })
    }
}

impl fmt::Display for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "write-{}-{}", self.write_index, self.attempt_index)
    }
}

/// What may apply once: one request, or all requests with one `Idempotency-Key`.
#[derive(Debug)]
pub(super) struct WriteRecord {
    pub(super) namespace_index: usize,
    pub(super) write: Write,
    pub(super) has_key: bool,
    attempts: Vec<Attempt>,
    commits: Vec<Commit>,
    /// The receipt of its latest commit has been displaced.
    pub(super) is_repeatable: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Commit {
    pub(super) snapshot_version: u64,
    pub(super) rows_affected: u64,
}

/// The node that received a request from the client.
#[derive(Clone, Copy, Debug)]
struct EntryNode {
    incarnation: Incarnation,
    read_at: Time,
}

#[derive(Debug, Default)]
struct Attempt {
    sent_at: Time,
    entry: Option<EntryNode>,
    /// The connections that carry the request and that their receivers see as open.
    open_connection_count: usize,
    last_closed_at: Time,
    state: AttemptState,
    confirmation: Confirmation,
}

/// How the nodes learn that the client of a request still waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Confirmation {
    /// By its connection, which a proxy may keep open.
    #[default]
    Connection,
    Poll,
    /// After the receipt has gone, a refusal for the state of the namespace describes only the last repeat.
    RepeatedPoll,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum AttemptState {
    #[default]
    Pending,
    /// The client knows that the request was not applied.
    Refused,
    /// A node answered, with success or with an unknown outcome.
    Answered(Time),
    /// The client timed out or lost its connection.
    Abandoned(Time),
}

impl Attempt {
    /// Returns the time from which an abandoned attempt must not commit after an overlapping write
    /// that is sent later, even if its connection stays open. Clocks that run 10% apart misjudge its age.
    fn get_overlap_fence_time(&self, now: Time) -> Option<Time> {
        let abandoned_at = match (self.state, self.confirmation) {
            (AttemptState::Abandoned(time), Confirmation::Connection) => time,
            (AttemptState::Abandoned(time) | AttemptState::Answered(time), _) => return Some(time),
            _ => return None,
        };
        let read_at = self.entry?.read_at;
        Some(abandoned_at.max(read_at + REORDERING_TOLERANCE + (now - read_at) / 10))
    }
}

impl WriteRecord {
    pub(super) fn get_first_send_time(&self) -> Time {
        self.attempts[0].sent_at
    }

    /// Reports whether a further commit would repeat a write without a key.
    pub(super) fn is_unkeyed_repeat(&self) -> bool {
        !self.has_key && !self.commits.is_empty()
    }
}

impl Checker {
    /// Records a request for `write`. With `idempotency_key`, it may repeat an earlier one.
    pub(crate) fn record_attempt(
        &mut self,
        namespace_index: usize,
        write: &Write,
        idempotency_key: Option<&str>,
        sent_at: Time,
    ) -> AttemptId {
        let mut write_index = self.writes.len();
        if let Some(key) = idempotency_key {
            let key_hash = XxHash3_128::oneshot(key.as_bytes()) as u64;
            write_index = *self.write_indexes.entry(key_hash).or_insert(write_index);
        }
        if write_index == self.writes.len() {
            self.writes.push(WriteRecord {
                namespace_index,
                write: write.clone(),
                has_key: idempotency_key.is_some(),
                attempts: Vec::new(),
                commits: Vec::new(),
                is_repeatable: false,
            });
        }
        let attempts = &mut self.writes[write_index].attempts;
        attempts.push(Attempt { sent_at, ..Attempt::default() });
        AttemptId { write_index, attempt_index: attempts.len() - 1 }
    }

    fn get_attempt(&mut self, id: AttemptId) -> &mut Attempt {
        &mut self.writes[id.write_index].attempts[id.attempt_index]
    }

    pub(crate) fn record_polling(&mut self, id: AttemptId) {
        self.get_attempt(id).confirmation = Confirmation::Poll;
    }

    pub(crate) fn record_repeated_poll(&mut self, id: AttemptId) {
        self.get_attempt(id).confirmation = Confirmation::RepeatedPoll;
    }

    pub(crate) fn record_connection_open(&mut self, id: AttemptId) {
        self.get_attempt(id).open_connection_count += 1;
    }

    pub(crate) fn record_connection_close(&mut self, id: AttemptId, now: Time) {
        let attempt = self.get_attempt(id);
        attempt.open_connection_count -= 1;
        attempt.last_closed_at = now;
    }

    /// Records that the node `incarnation` has read the request.
    pub(crate) fn record_arrival(&mut self, id: AttemptId, incarnation: Incarnation, now: Time) {
        self.get_attempt(id).entry = Some(EntryNode { incarnation, read_at: now });
    }

    /// Records a random `number` that the entry node generated while it handled the attempt.
    pub(crate) fn record_commit_id_candidate(&mut self, id: AttemptId, number: u64) {
        self.write_indexes.insert(number, id.write_index);
    }

    pub(crate) fn record_map(&mut self, map: &RoutingMap, now: Time) {
        for &member in self.members.iter().filter(|&&member| !map.has_member(member)) {
            self.eviction_times.entry(member).or_insert(now);
        }
        self.members = map.get_members().iter().map(|member| member.incarnation).collect();
    }

    pub(crate) fn record_abandonment(&mut self, id: AttemptId, now: Time) {
        self.get_attempt(id).state = AttemptState::Abandoned(now);
    }

    pub(crate) fn check_refusal(&mut self, id: AttemptId) -> Check {
        self.get_attempt(id).state = AttemptState::Refused;
        self.check_not_refused(id.write_index)
    }

    pub(crate) fn check_write_reply(&mut self, id: AttemptId, reply: &Reply, now: Time) -> Check {
        self.get_attempt(id).state = AttemptState::Answered(now);
        match reply {
            Reply::Success(body) => self.check_acknowledgement(id, body, now),
            Reply::Error(error) if error.code == "unknown_outcome" => Ok(()),
            Reply::Error(error) => {
                self.check_write_error(id, error)?;
                let denies_application = matches!(&*error.code, "unavailable" | "overloaded");
                // A repeat that cannot read the head cannot find its receipt. A 500 promises nothing.
                let may_be_retry = error.code == "internal"
                    || (!denies_application && self.may_lack_receipt(id.write_index, 0, now));
                match self.get_attempt(id).confirmation {
                    Confirmation::RepeatedPoll if may_be_retry => Ok(()),
                    _ => self.check_refusal(id),
                }
            }
        }
    }

    fn check_acknowledgement(&mut self, id: AttemptId, body: &SuccessBody, now: Time) -> Check {
        let record = &self.writes[id.write_index];
        let is_committed = record.commits.iter().any(|commit| {
            commit.snapshot_version == body.snapshot_version
                && body.rows_affected.is_none_or(|count| count == commit.rows_affected)
        });
        if !is_committed {
            return ViolationKind::LostWrite.fail(format!("{id} got {body:?}: {record:?}"));
        }
        self.namespaces[record.namespace_index].acknowledgements.push((now, body.snapshot_version));
        Ok(())
    }

    /// Fails if `error` was judged against a stale snapshot.
    fn check_write_error(&self, id: AttemptId, error: &ErrorBody) -> Check {
        let record = &self.writes[id.write_index];
        let sent_at = record.attempts[id.attempt_index].sent_at;
        let was_absent = |index: usize| self.was_absent_since(index, sent_at);
        let is_justified = match (error.code.as_str(), &record.write) {
            ("invalid_request", Write::Invalid(_)) => true,
            ("invalid_request", Write::CopyNamespace { source_index, replaces_rows, .. }) => {
                !replaces_rows || *source_index == record.namespace_index
            }
            ("not_found", Write::CopyNamespace { source_index, .. }) => was_absent(*source_index),
            ("invalid_request", Write::Restore { source_index, .. }) => {
                *source_index != record.namespace_index
            }
            ("not_found" | "snapshot_expired", &Write::Restore { source_index, version }) => {
                self.may_miss_restore_point(source_index, version, sent_at)
                    && (error.code == "snapshot_expired" || was_absent(source_index))
            }
            (
                "not_found" | "snapshot_expired",
                &Write::RestoreFromBackup { source_index, version },
            ) => !self.namespaces[source_index].copied_versions.contains(&version),
            ("not_found", Write::Rows(write)) if write.creates_namespace() => false,
            ("not_found", _) => was_absent(record.namespace_index),
            _ => return self.check_transient_error(error),
        };
        if !is_justified {
            return ViolationKind::StaleRead.fail(format!("{id} got {error:?}: {record:?}"));
        }
        Ok(())
    }

    /// Permits another commit of a polled write that changes nothing, if its receipt may be gone. Its
    /// group has `other_write_count` further writes.
    pub(super) fn allow_neutral_repeat(
        &mut self,
        write_index: usize,
        other_write_count: usize,
        now: Time,
    ) {
        let may_lack_receipt = self.may_lack_receipt(write_index, other_write_count, now);
        let record = &mut self.writes[write_index];
        let is_polled = record.attempts.iter().any(|a| a.confirmation != Confirmation::Connection);
        record.is_repeatable |= is_polled && may_lack_receipt;
    }

    /// Reports whether the write has committed, and the promised window of its receipt has ended. That
    /// follows from the times and the number of writes, whichever receipts the heads have.
    fn may_lack_receipt(&self, write_index: usize, pending_write_count: usize, now: Time) -> bool {
        let record = &self.writes[write_index];
        let Some(latest) = record.commits.last() else { return false };
        let earlier_writes = self.writes.iter().filter(|other| {
            other.namespace_index == record.namespace_index
                && other
                    .commits
                    .first()
                    .is_some_and(|c| c.snapshot_version <= latest.snapshot_version)
        });
        // A full log displaces the receipts without a key first.
        let preferred_count =
            earlier_writes.clone().filter(|w| w.has_key && !record.has_key).count();
        let write_count = self.count_writes_since_commit(write_index) + pending_write_count;
        // The window counts from the application, which can precede a delayed swap by seconds.
        let sent_at = record.get_first_send_time();
        let is_recent =
            |w: &&WriteRecord| w.has_key || w.get_first_send_time() + POLL_WINDOW >= sent_at;
        let is_busy = earlier_writes.filter(is_recent).count() > BUSY_WRITE_COUNT;
        let window = if is_busy { BUSY_POLL_WINDOW } else { POLL_WINDOW };
        write_count + preferred_count >= self.receipt_count_max
            || (!record.has_key && now - sent_at >= window)
    }

    /// Checks that the write at `write_index` may commit now.
    pub(super) fn check_commit(&mut self, write_index: usize, commit: Commit, now: Time) -> Check {
        let record = &mut self.writes[write_index];
        record.commits.push(commit);
        if record.commits.len() > 1 && !std::mem::take(&mut record.is_repeatable) {
            return ViolationKind::DuplicateWrite.fail(format!("write-{write_index}: {record:?}"));
        }
        self.check_not_refused(write_index)?;
        let record = &self.writes[write_index];
        let newest_sent_at = self.namespaces[record.namespace_index].newest_write_sent_at;
        let overlapping_sent_at = self.find_newest_overlapping_write(write_index, commit);
        let is_overtaken = |attempt: &Attempt| {
            self.get_fence_time(attempt).is_some_and(|time| time < newest_sent_at)
                || attempt
                    .get_overlap_fence_time(now)
                    .is_some_and(|time| time < overlapping_sent_at)
        };
        if record.attempts.iter().all(is_overtaken) {
            return ViolationKind::ReplayedWrite.fail(format!(
                "write-{write_index} follows a write that was sent at {newest_sent_at:?}, and an \
                 overlapping one of {overlapping_sent_at:?}: {record:?}"
            ));
        }
        self.namespaces[record.namespace_index].newest_write_sent_at =
            newest_sent_at.max(record.get_first_send_time());
        Ok(())
    }

    /// Returns the latest first send time of the overlapping writes that are known to precede `commit`.
    /// A head does not show how the keyed writes of one group interleave with the others.
    fn find_newest_overlapping_write(&self, write_index: usize, commit: Commit) -> Time {
        let record = &self.writes[write_index];
        let precedes_commit = |other: &WriteRecord| {
            other.commits.first().is_some_and(|first| {
                first.snapshot_version < commit.snapshot_version || other.has_key == record.has_key
            })
        };
        (self.writes.iter())
            .filter(|other| other.namespace_index == record.namespace_index)
            .filter(|other| precedes_commit(other) && other.write.overlaps_write(&record.write))
            .map(WriteRecord::get_first_send_time)
            .max()
            .unwrap_or_default()
    }

    /// Counts the namespace's other commits, from the version of the write's latest commit on.
    pub(super) fn count_writes_since_commit(&self, write_index: usize) -> usize {
        let record = &self.writes[write_index];
        let Some(latest) = record.commits.last() else { return 0 };
        let writes = self.writes.iter().filter(|w| w.namespace_index == record.namespace_index);
        let commits = writes.flat_map(|write| &write.commits);
        commits.filter(|commit| commit.snapshot_version >= latest.snapshot_version).count() - 1
    }

    fn check_not_refused(&self, write_index: usize) -> Check {
        let record = &self.writes[write_index];
        let is_refused = record.attempts.iter().all(|a| a.state == AttemptState::Refused);
        if is_refused && !record.commits.is_empty() {
            return ViolationKind::RefusedWriteApplied
                .fail(format!("write-{write_index}: {record:?}"));
        }
        Ok(())
    }

    /// Returns the time from which `attempt` must not commit after any write that is sent later.
    ///
    /// For an abandoned request that is as soon as the cluster can know: when the close of its
    /// connections arrives, when its entry node is evicted, or when it is too old.
    fn get_fence_time(&self, attempt: &Attempt) -> Option<Time> {
        match attempt.state {
            AttemptState::Pending => None,
            AttemptState::Refused => Some(Time::ZERO),
            // Its polls may reach the node that holds it at any later time.
            _ if attempt.confirmation != Confirmation::Connection => None,
            AttemptState::Answered(answered_at) => Some(answered_at),
            AttemptState::Abandoned(abandoned_at) => {
                let closed_at =
                    (attempt.open_connection_count == 0).then_some(attempt.last_closed_at);
                let evicted_at =
                    attempt.entry.and_then(|entry| self.eviction_times.get(&entry.incarnation));
                let known_at = (closed_at.into_iter())
                    .chain(evicted_at.map(|&time| time + EVICTION_VISIBILITY_DELAY))
                    .fold(attempt.sent_at + WRITE_LIFETIME, Time::min);
                Some(abandoned_at.max(known_at))
            }
        }
    }
}
