//! The history checker accepts each permitted history of conditional writes, schema changes,
//! clones and deletions, and rejects its falsified variant.

use coldtier_bench::consistency::check::{Promise, check_record};
use coldtier_bench::consistency::lifecycle::model::Operation::{self, *};
use coldtier_bench::consistency::lifecycle::model::Reply::{self, *};
use coldtier_bench::consistency::lifecycle::model::Row;
use coldtier_bench::consistency::lifecycle::{Call, Response, RoundEntry};
use coldtier_bench::consistency::record::{Entry, Exchange, Failure};

type Attempt = Exchange<Response>;

/// Attempts of equal `time` are concurrent.
fn create_attempt(time: u64, result: Result<Response, Failure>) -> Attempt {
    Exchange { node_index: 0, sent: 10 * time, finished: 10 * time + 5, result }
}

/// The version equals `time`.
fn create_answer(time: u64, reply: Reply) -> Attempt {
    let snapshot_version = matches!(reply, Written(_) | Rows(_)).then_some(time);
    create_attempt(time, Ok(Response { reply, snapshot_version }))
}

fn create_failure(time: u64, code: &str) -> Attempt {
    let is_refusal = code == "unavailable";
    create_attempt(time, Err(Failure { status: Some(503), is_refusal, message: code.into() }))
}

fn create_call(time: u64, namespace_index: usize, operation: Operation, reply: Reply) -> Call {
    Call { namespace_index, operation, has_key: false, attempts: vec![create_answer(time, reply)] }
}

/// Returns a call to namespace 0 whose first attempt, at time 2, has an unknown outcome.
fn create_unknown(operation: Operation, has_key: bool, retry: Option<Attempt>) -> Call {
    let attempts = [create_failure(2, "unknown_outcome")].into_iter().chain(retry).collect();
    Call { namespace_index: 0, operation, has_key, attempts }
}

/// Returns a read, at time 9, of rows with the given ids and values.
fn create_read(namespace_index: usize, rows: &[(u64, u64)]) -> Call {
    let rows = rows.iter().map(|&(id, value)| Row { id, value, attributes: [None; 2] });
    create_call(9, namespace_index, ReadRows, Rows(rows.collect()))
}

fn create_upsert(time: u64, namespace_index: usize, id: u64, value: u64) -> Call {
    let operation = Upsert { ids: id..id + 1, value, attribute_index: None };
    create_call(time, namespace_index, operation, Written(1))
}

/// Checks `calls` after a round that gives row 0 of namespace 0 the value 10, at time 1.
fn find_violations<const N: usize>(calls: [Call; N]) -> Vec<Promise> {
    let rounds = [vec![create_upsert(1, 0, 0, 10)], calls.into()];
    let entries = rounds.map(|calls| Entry::Round(RoundEntry { group_index: 0, calls }));
    check_record(&entries).violations.into_keys().collect()
}

#[track_caller]
fn assert_verdicts<const N: usize>(permitted: [Call; N], falsified: [Call; N]) {
    assert_eq!(find_violations(permitted), []);
    assert_eq!(find_violations(falsified), [Promise::Linearizability]);
}

const SET_11: Operation = CompareAndSet { expected: 10, value: 11 };

#[test]
fn rejects_a_stale_pin_and_a_wrong_listing() {
    let create_pinned_read = |value| {
        let read = create_read(0, &[(0, value)]);
        [create_upsert(2, 0, 0, 11), Call { operation: ReadPinnedRows, ..read }]
    };
    assert_verdicts(create_pinned_read(11), create_pinned_read(10));
    let create_listing = |index, is_listed| [create_call(9, index, ReadListing, Listed(is_listed))];
    assert_verdicts(create_listing(0, true), create_listing(0, false));
    assert_verdicts(create_listing(1, false), create_listing(1, true));
}

#[test]
fn rejects_two_winners_of_a_compare_and_set_and_an_applied_loser() {
    let create_race = |second_count, final_value| {
        let second = CompareAndSet { expected: 10, value: 12 };
        [
            create_call(2, 0, SET_11, Written(1)),
            create_call(2, 0, second, Written(second_count)),
            create_read(0, &[(0, final_value)]),
        ]
    };
    assert_verdicts(create_race(0, 11), create_race(1, 12));
    assert_verdicts(create_race(0, 11), create_race(0, 12));
}

#[test]
fn rejects_a_retry_that_denies_its_applied_first_attempt() {
    for has_key in [false, true] {
        let create_history =
            |retry| [create_unknown(SET_11, has_key, Some(retry)), create_read(0, &[(0, 11)])];
        for denial in [create_answer(3, Written(0)), create_failure(3, "unavailable")] {
            let error = create_failure(3, "unknown_outcome");
            assert_verdicts(create_history(error), create_history(denial));
        }
        assert_eq!(find_violations(create_history(create_answer(3, Written(1)))), []);
    }
}

#[test]
fn rejects_a_lost_schema_change_and_a_dropped_value_that_returns() {
    let create_change = |time, attribute_index, is_drop| {
        create_call(time, 0, ChangeSchema { attribute_index, is_drop }, Written(0))
    };
    let create_race = |schema| {
        let read = create_call(9, 0, ReadSchema, Schema(schema));
        [create_change(2, 0, false), create_change(2, 1, false), read]
    };
    assert_verdicts(create_race([true, true]), create_race([false, true]));

    let create_history = |final_value| {
        let upsert = Upsert { ids: 0..1, value: 11, attribute_index: Some(0) };
        let row = Row { id: 0, value: 11, attributes: [final_value, None] };
        [
            create_call(2, 0, upsert, Written(1)),
            create_change(3, 0, true),
            create_change(4, 0, false),
            create_call(9, 0, ReadRows, Rows(vec![row])),
        ]
    };
    assert_verdicts(create_history(None), create_history(Some(11)));
}

#[test]
fn rejects_a_clone_that_is_stale_or_follows_its_source() {
    for is_branch in [false, true] {
        let create_history = |write_time, cloned_value| {
            [
                create_upsert(write_time, 0, 0, 11),
                create_call(3, 1, Clone { source_index: 0, is_branch }, Written(1)),
                create_read(1, &[(0, cloned_value)]),
            ]
        };
        assert_verdicts(create_history(3, 10), create_history(2, 10));
        assert_verdicts(create_history(3, 11), create_history(4, 11));
    }
}

#[test]
fn rejects_a_clone_that_overwrites_rows_or_loses_them_with_its_source() {
    let create_branch =
        |reply| create_call(3, 1, Clone { source_index: 0, is_branch: true }, reply);
    let create_conflict =
        |reply, row| [create_upsert(2, 1, 5, 20), create_branch(reply), create_read(1, &[row])];
    assert_verdicts(create_conflict(NotEmpty, (5, 20)), create_conflict(Written(1), (0, 10)));

    let create_history = |rows| {
        [
            create_branch(Written(1)),
            create_call(4, 0, DeleteNamespace, Written(0)),
            create_call(5, 0, Purge, Written(0)),
            create_read(1, rows),
        ]
    };
    assert_verdicts(create_history(&[(0, 10)]), create_history(&[]));
}

#[test]
fn accepts_a_clone_that_commits_after_its_source_has_changed() {
    let mut clone = create_call(6, 1, Clone { source_index: 0, is_branch: false }, Written(1));
    clone.attempts[0].sent = 20;
    let calls = [
        clone,
        create_upsert(3, 0, 0, 11),
        create_call(4, 1, DeleteNamespace, NotFound),
        create_read(1, &[(0, 10)]),
    ];
    assert_eq!(find_violations(calls), []);
}

#[test]
fn rejects_rows_and_versions_that_return_after_a_deletion() {
    let create_history = |rows| {
        let deletion = create_call(2, 0, DeleteNamespace, Written(0));
        [deletion, create_upsert(3, 0, 1, 11), create_read(0, rows)]
    };
    assert_verdicts(create_history(&[(1, 11)]), create_history(&[(0, 10), (1, 11)]));

    for (call_index, version) in [(0, 1), (1, 2), (2, 2)] {
        let mut calls = create_history(&[(1, 11)]);
        calls[call_index].attempts[0].result.as_mut().unwrap().snapshot_version = Some(version);
        assert_eq!(find_violations(calls), [Promise::WriteOrder]);
    }
}

#[test]
fn rejects_an_abandoned_deletion_that_follows_a_newer_write() {
    let create_history = |write_time| {
        [
            create_unknown(DeleteNamespace, false, None),
            create_upsert(write_time, 0, 1, 11),
            create_call(9, 0, ReadRows, NotFound),
        ]
    };
    assert_verdicts(create_history(2), create_history(3));
}

#[test]
fn rejects_a_keyed_repeat_that_misses_its_receipt() {
    let create_history =
        |has_key| [create_unknown(DeleteNamespace, has_key, Some(create_answer(3, NotFound)))];
    assert_verdicts(create_history(false), create_history(true));

    let mut deletion = Call { has_key: true, ..create_call(2, 0, DeleteNamespace, Written(0)) };
    deletion.attempts.push(create_answer(3, NotFound));
    assert_eq!(find_violations([deletion]), [Promise::Idempotency]);
}
