//! Checks the [rounds](crate::consistency::lifecycle) of one group of namespaces.

use std::collections::BTreeMap;

use super::linearization::{State, Step, find_linearization, list_steps};
use super::{Promise, Report};
use crate::consistency::lifecycle::model::{Operation, Reply};
use crate::consistency::lifecycle::{Call, RoundEntry};

/// Stops at the first round without an order, because the state after it is undefined.
pub(super) fn check_rounds(group_index: usize, rounds: &[&RoundEntry]) -> Report {
    let (mut report, mut state) = (Report::default(), Some(State::new()));
    let mut versions = BTreeMap::new();
    for (round_index, RoundEntry { calls, .. }) in rounds.iter().enumerate() {
        let Some(initial_state) = state.take() else { break };
        let mut round_report = Report::default();
        let steps: Vec<_> = calls.iter().flat_map(list_steps).collect();
        calls.iter().for_each(|call| check_call(call, &mut round_report));
        check_versions(&steps, &mut versions, &mut round_report);
        match find_linearization(initial_state, &steps) {
            Ok(order) => {
                round_report
                    .add_count("rounds: unknown outcomes that took effect", order.unknown_count);
                state = Some(order.state);
            }
            Err(problem) => {
                let descriptions: Vec<_> = calls.iter().map(describe_call).collect();
                let message = format!("{problem}: {}", descriptions.join("; "));
                round_report.add_violation(Promise::Linearizability, message);
            }
        }
        round_report.prefix_examples(&format!("group {group_index}, round {round_index}"));
        report.merge_report(round_report);
    }
    report
}

fn check_call(call: &Call, report: &mut Report) {
    report.checked_count += 1;
    let response = call.find_response().map(|(_, response)| response);
    report.add_count(classify_call(&call.operation, response.map(|r| &r.reply)), 1);
    let is_conditional = matches!(call.operation, Operation::CompareAndSet { .. });
    let is_retried = is_conditional && !call.has_key && call.attempts.len() > 1;
    report.add_count("rounds: conditional writes retried without a key", is_retried.into());
    let mut responses = call.attempts.iter().filter_map(|attempt| attempt.result.as_ref().ok());
    if responses.any(|other| Some(other) != response) {
        report.add_violation(
            Promise::Idempotency,
            format!("a repeat has another response: {call:?}"),
        );
    }
}

fn classify_call(operation: &Operation, reply: Option<&Reply>) -> &'static str {
    match (operation, reply) {
        (_, None) => "rounds: calls that failed",
        (Operation::ReadRows | Operation::ReadSchema, _) => "rounds: reads",
        (Operation::ReadPinnedRows, _) => "rounds: pinned reads",
        (Operation::ReadListing, _) => "rounds: listings",
        (_, Some(Reply::NotFound | Reply::NotEmpty)) => "rounds: writes refused with 400 or 404",
        (Operation::CompareAndSet { .. }, Some(Reply::Written(0))) => {
            "rounds: conditional writes lost"
        }
        (Operation::CompareAndSet { .. }, _) => "rounds: conditional writes won",
        (Operation::Upsert { .. } | Operation::DeleteRows, _) => "rounds: unconditional writes",
        (Operation::ChangeSchema { .. }, _) => "rounds: schema changes",
        (Operation::Clone { is_branch: true, .. }, _) => "rounds: branches",
        (Operation::Clone { .. }, _) => "rounds: copies",
        (Operation::DeleteNamespace, _) => "rounds: namespace deletions",
        (Operation::Purge, _) => "rounds: purges",
    }
}

/// A write's version exceeds all earlier ones, also across a deletion, and a query's is at least
/// as high. `versions` has the highest one of each namespace in the earlier rounds.
fn check_versions(steps: &[Step], versions: &mut BTreeMap<usize, u64>, report: &mut Report) {
    let initial_versions = versions.clone();
    for step in steps {
        let (index, Some(version)) = (step.call.namespace_index, step.get_version()) else {
            continue;
        };
        let is_earlier = |other: &&Step| {
            other.call.namespace_index == index && other.interval.end < step.interval.start
        };
        let earlier = steps.iter().filter(is_earlier).filter_map(Step::get_version);
        let earlier_max = earlier.chain(initial_versions.get(&index).copied()).max().unwrap_or(0);
        let version_min = earlier_max + u64::from(step.call.operation.is_write());
        if version < version_min {
            let call = describe_call(step.call);
            let message = format!("{call} has version={version}, expected at least {version_min}");
            report.add_violation(Promise::WriteOrder, message);
        }
        let highest = versions.entry(index).or_default();
        *highest = version.max(*highest);
    }
}

/// The record has the rest: each attempt, and the rows of a read.
fn describe_call(call: &Call) -> String {
    let reply = match call.find_response().map(|(_, response)| &response.reply) {
        Some(Reply::Rows(rows)) => format!("{} rows", rows.len()),
        reply => format!("{reply:?}"),
    };
    let sent: Vec<_> = call.attempts.iter().map(|attempt| attempt.sent).collect();
    format!("{:?} on namespace {} sent={sent:?} got {reply}", call.operation, call.namespace_index)
}
