//! Checks the version and the time of each response, which needs no order of the writes.

use super::{NamespaceRecord, Promise, Report};
use crate::consistency::record::{Consistency, Entry, FaultEntry, FaultKind, Micros, SECOND};

/// A lease of 2 s on a clock that may run 10% slow.
const LEASE_DURATION_MAX: Micros = 2 * SECOND + SECOND / 5;
const STALENESS_MAX: Micros = 60 * SECOND;

/// The highest acknowledged version as a function of time.
struct AcknowledgedVersions(Vec<(Micros, u64)>);

impl AcknowledgedVersions {
    fn new(record: &NamespaceRecord) -> Self {
        let writes = record.writes.iter();
        let mut steps: Vec<_> =
            writes.filter_map(|write| Some((write.get_end(), write.get_version()?))).collect();
        steps.sort_unstable();
        for index in 1..steps.len() {
            steps[index].1 = steps[index].1.max(steps[index - 1].1);
        }
        Self(steps)
    }

    fn get_version_before(&self, time: Micros) -> u64 {
        let earlier = &self.0[..self.0.partition_point(|&(end, _)| end < time)];
        earlier.last().map_or(0, |&(_, version)| version)
    }
}

fn get_staleness(consistency: Consistency) -> Micros {
    consistency.max_staleness_seconds.unwrap_or(0).saturating_mul(SECOND).min(STALENESS_MAX)
}

pub(super) fn check_freshness(record: &NamespaceRecord, report: &mut Report) {
    let acknowledged = AcknowledgedVersions::new(record);
    for write in &record.writes {
        let earlier_version = acknowledged.get_version_before(write.get_start());
        if let Some(version) = write.get_version().filter(|&version| version <= earlier_version) {
            let id = write.write_id;
            let message =
                format!("write {id} has version={version}, expected over {earlier_version}");
            report.add_violation(Promise::WriteOrder, message);
        }
    }
    for (query, answer) in &record.answers {
        let (consistency, sent) = (query.consistency, query.exchange.sent);
        let (promise, class) = match consistency.max_staleness_seconds {
            Some(_) => (Promise::EventualRead, "eventual answers"),
            None => (Promise::StrongRead, "strong answers"),
        };
        let (version, node_index) = (answer.snapshot_version, query.exchange.node_index);
        let (bound_time, requested) =
            (sent.saturating_sub(get_staleness(consistency)), consistency.min_snapshot_version);
        let is_stale = version < acknowledged.get_version_before(sent);
        report.add_count(class, 1);
        report.add_count("answers with min_snapshot_version", usize::from(requested > 0));
        report.add_count("answers that omit an acknowledged write", usize::from(is_stale));
        let bounds = [
            (promise, acknowledged.get_version_before(bound_time)),
            (Promise::MinSnapshotVersion, requested),
        ];
        for (promise, version_min) in bounds.into_iter().filter(|&(_, bound)| version < bound) {
            let message = format!(
                "the query sent={sent} to node {node_index} has version={version}, expected at \
                 least {version_min}"
            );
            report.add_violation(promise, message);
        }
    }
}

fn is_outage(fault: &FaultEntry) -> bool {
    matches!(fault.kind, FaultKind::StoreOutage | FaultKind::StoreKill)
}

/// In an outage without a node's fault, a strong query ends within one lease.
pub(super) fn check_outage_latency(entries: &[Entry], faults: &[&FaultEntry], report: &mut Report) {
    for entry in entries {
        let Entry::Query(query) = entry else { continue };
        let (sent, finished) = (query.exchange.sent, query.exchange.finished);
        let deadline = sent + LEASE_DURATION_MAX;
        if query.consistency.max_staleness_seconds.is_some() || finished <= deadline {
            continue;
        }
        let mut concurrent = faults
            .iter()
            .filter(|fault| fault.interval.start < deadline && sent < fault.interval.end);
        if let (Some(fault), None) = (concurrent.next(), concurrent.next())
            && is_outage(fault)
            && fault.interval.start <= sent
            && deadline < fault.interval.end
        {
            let message = format!("the strong query sent={sent} ended at {finished} in {fault:?}");
            report.add_violation(Promise::StorageOutage, message);
        }
    }
}

pub(super) fn check_outages(record: &NamespaceRecord, faults: &[&FaultEntry], report: &mut Report) {
    let attempts = record.writes.iter().flat_map(|write| &write.attempts);
    let writes = attempts.filter(|a| a.result.is_ok()).map(|a| ("write", a.sent, a.finished, 0));
    let queries = record.answers.iter().map(|(query, _)| {
        let allowance = (get_staleness(query.consistency) + LEASE_DURATION_MAX).min(STALENESS_MAX);
        ("query", query.exchange.sent, query.exchange.finished, allowance)
    });
    let outages: Vec<_> =
        faults.iter().filter(|fault| is_outage(fault)).map(|fault| &fault.interval).collect();
    for (operation, sent, finished, allowance) in writes.chain(queries) {
        for outage in &outages {
            if sent > outage.start + allowance && finished < outage.end {
                let message = format!("the {operation} sent={sent} succeeded in outage={outage:?}");
                report.add_violation(Promise::StorageOutage, message);
            }
        }
    }
}
