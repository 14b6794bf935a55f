//! Verifies a record against each promise.

mod freshness;
mod linearization;
mod report;
mod rounds;
mod snapshots;
mod writes;

use std::collections::BTreeMap;

use rayon::prelude::*;

pub use self::report::{Promise, Report};
use super::lifecycle::model::Operation;
use super::record::{Answer, Entry, Failure, FaultEntry, QueryEntry, WriteEntry, WriteLogEntry};

const RECALL_MIN: f64 = 0.9;

/// The entries of one namespace.
#[derive(Default)]
struct NamespaceRecord<'a> {
    writes: Vec<&'a WriteEntry>,
    answers: Vec<(&'a QueryEntry, &'a Answer)>,
    write_log: Option<&'a WriteLogEntry>,
}

/// Checks every response of a record.
pub fn check_record(entries: &[Entry]) -> Report {
    let mut report = Report::default();
    let mut namespaces = BTreeMap::<usize, NamespaceRecord>::new();
    let mut groups = BTreeMap::<usize, Vec<_>>::new();
    let mut faults: Vec<&FaultEntry> = Vec::new();
    for entry in entries {
        match entry {
            Entry::Write(write) => {
                namespaces.entry(write.namespace_index).or_default().writes.push(write);
                for failure in write.attempts.iter().filter_map(|a| a.result.as_ref().err()) {
                    check_failure("write", write.namespace_index, failure, &mut report);
                }
            }
            Entry::Query(query) => match &query.exchange.result {
                Ok(answer) => {
                    let namespace = namespaces.entry(query.namespace_index).or_default();
                    namespace.answers.push((query, answer));
                }
                Err(failure) => check_failure("query", query.namespace_index, failure, &mut report),
            },
            Entry::WriteLog(log) => {
                namespaces.entry(log.namespace_index).or_default().write_log = Some(log);
            }
            Entry::Round(round) => {
                groups.entry(round.group_index).or_default().push(round);
                for call in &round.calls {
                    for failure in call.attempts.iter().filter_map(|a| a.result.as_ref().err()) {
                        // A pin ends when its namespace moves or is deleted.
                        if let (Operation::ReadPinnedRows, Some(410)) =
                            (&call.operation, failure.status)
                        {
                            report.add_failure("call", failure);
                        } else {
                            check_failure("call", call.namespace_index, failure, &mut report);
                        }
                    }
                }
            }
            Entry::Fault(fault) => faults.push(fault),
        }
    }
    report.add_count("faults", faults.len());

    freshness::check_outage_latency(entries, &faults, &mut report);

    let check_namespace = |(index, namespace)| check_namespace(index, namespace, &faults);
    let groups = groups.par_iter().map(|(&index, rounds)| rounds::check_rounds(index, rounds));
    let reports: Vec<_> = namespaces.into_par_iter().map(check_namespace).chain(groups).collect();
    reports.into_iter().for_each(|other| report.merge_report(other));
    if report.get_recall() < RECALL_MIN {
        let message =
            format!("mean recall={}, expected at least {RECALL_MIN}", report.get_recall());
        report.add_violation(Promise::Recall, message);
    }
    report
}

fn check_namespace(index: usize, mut record: NamespaceRecord, faults: &[&FaultEntry]) -> Report {
    let mut report = Report::default();
    freshness::check_freshness(&record, &mut report);
    freshness::check_outages(&record, faults, &mut report);
    if let Some(order) = writes::check_writes(&record, &mut report) {
        snapshots::check_snapshots(index, &order, &mut record.answers, &mut report);
    }
    report.prefix_examples(&format!("namespace {index}"));
    report
}

/// Every request is valid, names an existing namespace and asks only for committed versions.
fn check_failure(operation: &str, namespace_index: usize, failure: &Failure, report: &mut Report) {
    report.add_failure(operation, failure);
    if matches!(failure.status, Some(..=407 | 409..=428 | 430..=499)) {
        let message = format!("namespace {namespace_index}: a {operation} got {}", failure.message);
        report.add_violation(Promise::ValidRequest, message);
    }
}
