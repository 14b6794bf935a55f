//! Checks the freshness and the exactness of query responses.

use std::ops::Range;
use std::time::Duration;

use coldtier_engine::STALENESS_MAX;

use super::Checker;
use crate::environment::executor::Time;
use crate::model::{Query, Read, Reply, Write};
use crate::violation::{Check, ViolationKind};

/// One lease on the slowest clock.
const STRONG_OUTAGE_TOLERANCE: Duration = Duration::from_millis(2100);

impl Checker {
    /// Checks the `reply` to a `read` that was in flight during `period`.
    pub(crate) fn check_read(
        &mut self,
        namespace_index: usize,
        read: &Read,
        period: Range<Time>,
        reply: &Reply,
    ) -> Check {
        self.check_read_result(namespace_index, read, period.start, reply)?;
        if read.max_staleness.is_some() {
            return Ok(());
        }
        let history = &mut self.namespaces[namespace_index];
        let earlier = history.shown_versions.iter().rfind(|&&(time, _)| time < period.start);
        let shown = earlier.map_or(0, |&(_, version)| version);
        let version = match reply {
            Reply::Success(body) => Some(body.snapshot_version).filter(|&version| version >= shown),
            // A 404 states no version, so it counts as the oldest one that explains it.
            Reply::Error(error) if error.code == "not_found" => (shown..)
                .zip(&history.snapshots[shown as usize..])
                .find_map(|(version, snapshot)| snapshot.contents.is_none().then_some(version)),
            Reply::Error(_) => return Ok(()),
        };
        let Some(version) = version else {
            return ViolationKind::NonMonotonicRead.fail(format!(
                "{read:?} got {reply:?} after a strong query showed version {shown}"
            ));
        };
        if history.shown_versions.last().is_none_or(|&(_, highest)| highest < version) {
            history.shown_versions.push((period.end, version));
        }
        Ok(())
    }

    fn check_read_result(
        &self,
        namespace_index: usize,
        read: &Read,
        sent_at: Time,
        reply: &Reply,
    ) -> Check {
        let history = &self.namespaces[namespace_index];
        let staleness = read.max_staleness.unwrap_or_default().min(STALENESS_MAX);
        let acknowledged = history.get_acknowledged_version(sent_at.saturating_sub(staleness));
        let required = acknowledged.max(read.min_snapshot_version);
        let body = match reply {
            Reply::Success(body) => body,
            Reply::Error(error) if error.code == "index_not_ready" && self.may_lack_index(read) => {
                return Ok(());
            }
            Reply::Error(error) if error.code != "not_found" => {
                return self.check_transient_error(error);
            }
            Reply::Error(_) => {
                let snapshots = &history.snapshots[required as usize..];
                if snapshots.iter().all(|snapshot| snapshot.contents.is_some()) {
                    return ViolationKind::StaleRead.fail(format!(
                        "{read:?} got a 404, but the namespace exists since version {required}"
                    ));
                }
                return self.check_outage(read, sent_at, staleness);
            }
        };
        let version = body.snapshot_version;
        if version < required {
            return ViolationKind::StaleRead
                .fail(format!("{read:?} got version {version}, expected at least {required}"));
        }
        let rows = history.snapshots.get(version as usize).and_then(|s| s.contents.as_ref());
        if !rows.is_some_and(|rows| read.query.is_answered_by(rows, &body.rows)) {
            return ViolationKind::WrongResult
                .fail(format!("{read:?} got {body:?}, but that version has {rows:?}"));
        }
        self.check_outage(read, sent_at, staleness)
    }

    /// Only a keyword query needs an index that a write can change.
    fn may_lack_index(&self, read: &Read) -> bool {
        let mut writes = self.writes.iter().map(|record| &record.write);
        matches!(read.query, Query::Keyword { .. })
            && writes.any(|write| matches!(write, Write::Rows(write) if write.has_tokenizer()))
    }

    /// Fails if `read` was answered although no node can have confirmed a head recently enough. A
    /// lease confirms a head until it expires.
    fn check_outage(&self, read: &Read, sent_at: Time, staleness: Duration) -> Check {
        let outage_age = sent_at.saturating_sub(self.outage_start.unwrap_or(sent_at));
        if outage_age > STRONG_OUTAGE_TOLERANCE + staleness {
            return ViolationKind::AnswerDuringOutage
                .fail(format!("{read:?} was answered {outage_age:?} after the outage began"));
        }
        Ok(())
    }
}
