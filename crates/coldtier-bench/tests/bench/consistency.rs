//! The history checker accepts a correct record, and rejects each way of falsifying it.

use coldtier_bench::consistency::check::{Promise, check_record};
use coldtier_bench::consistency::failover::{Failover, measure_failovers};
use coldtier_bench::consistency::operations::{generate_log_row, generate_query, generate_write};
use coldtier_bench::consistency::record::*;
use coldtier_bench::model::{Filter, Query, Ranking};
use coldtier_bench::oracle::Oracle;
use coldtier_bench::summary::Latency;

const ALL_ROWS: usize = 1000;

/// The record of one namespace. Write `i` is `writes[i]`.
struct Record {
    writes: Vec<WriteEntry>,
    queries: Vec<QueryEntry>,
    order: Vec<u64>,
    faults: Vec<FaultEntry>,
}

fn create_exchange<T>(second: u64, result: Result<T, Failure>) -> Exchange<T> {
    Exchange { node_index: 0, sent: second * SECOND, finished: second * SECOND + 1000, result }
}

fn create_failure<T>(status: u16, is_refusal: bool) -> Result<T, Failure> {
    Err(Failure { status: Some(status), is_refusal, message: format!("status {status}") })
}

fn create_query(ranking: Ranking, top_k: usize) -> QuerySource {
    let filter = Some(Filter::IdAtLeast(0));
    QuerySource::ReadBack(Box::new(Query { ranking, filter, top_k, ids_only: false }))
}

/// Returns a strong query that is sent at `second` and sees the writes of `order`.
fn create_entry(second: u64, version: u64, order: &[u64], source: QuerySource) -> QueryEntry {
    let mut oracle = Oracle::default();
    for (index, &id) in order.iter().enumerate() {
        let mut write = generate_write(0, id, id);
        write.upserts.extend(order[..index].last().map(|&last| generate_log_row(last, Some(id))));
        oracle.apply_write(write);
    }
    let answer = Answer::new(version, &oracle.execute_query(&generate_query(0, &source)));
    let exchange = create_exchange(second, Ok(answer));
    QueryEntry { namespace_index: 0, source, consistency: Consistency::default(), exchange }
}

fn create_scan(second: u64, version: u64, order: &[u64]) -> QueryEntry {
    create_entry(second, version, order, create_query(Ranking::Id, ALL_ROWS))
}

impl Record {
    /// Writes 2 and 1 share a group. Of the unknown writes 3 and 4, only 3 applies. Write 5 is
    /// refused, and write 6 is repeated with its key.
    fn create_correct() -> Self {
        let attempts = [
            vec![create_exchange(0, Ok(1))],
            vec![create_exchange(10, Ok(2))],
            vec![create_exchange(10, Ok(2))],
            vec![create_exchange(20, create_failure(503, false))],
            vec![create_exchange(20, create_failure(503, false))],
            vec![create_exchange(20, create_failure(429, true))],
            vec![create_exchange(100, Ok(4)), create_exchange(101, Ok(4))],
        ];
        let create_write = |(attempts, write_id)| WriteEntry {
            namespace_index: 0,
            write_id,
            seed: write_id,
            attempts,
        };
        let order = vec![0, 2, 1, 3, 6];
        let mut queries = Vec::new();
        for (second, version, write_count) in [(5, 1, 1), (15, 2, 3), (25, 3, 4), (105, 4, 5)] {
            queries.push(create_scan(second, version, &order[..write_count]));
            let create = |seed| create_entry(second, version, &order[..write_count], seed);
            queries.extend((0..20).map(QuerySource::Seed).map(create));
        }
        let writes = attempts.into_iter().zip(0..).map(create_write).collect();
        Self { writes, queries, order, faults: Vec::new() }
    }

    fn get_rows(&mut self, query_index: usize) -> &mut Vec<(u64, f64, u64)> {
        &mut self.queries[query_index].exchange.result.as_mut().unwrap().rows
    }

    fn add_stale_query(&mut self, second: u64, consistency: Consistency) {
        self.queries.push(QueryEntry { consistency, ..create_scan(second, 1, &[0]) });
    }

    fn add_outage(&mut self, start_second: u64, end_second: u64) {
        let interval = start_second * SECOND..end_second * SECOND;
        self.faults.push(FaultEntry { kind: FaultKind::StoreOutage, interval });
    }

    fn into_entries(self) -> Vec<Entry> {
        let successors = self.order.iter().skip(1).copied().map(Some).chain([None]);
        let links = self.order.iter().copied().zip(successors).collect();
        (self.writes.into_iter().map(Entry::Write))
            .chain(self.queries.into_iter().map(Entry::Query))
            .chain(self.faults.into_iter().map(Entry::Fault))
            .chain([Entry::WriteLog(WriteLogEntry { namespace_index: 0, links })])
            .collect()
    }
}

fn find_violations(edit_record: impl FnOnce(&mut Record)) -> Vec<Promise> {
    let mut record = Record::create_correct();
    edit_record(&mut record);
    check_record(&record.into_entries()).violations.into_keys().collect()
}

#[track_caller]
fn assert_violation(expected: Promise, edit_record: impl FnOnce(&mut Record)) {
    let violations = find_violations(edit_record);
    assert!(violations.contains(&expected), "expected {expected:?}, got {violations:?}");
}

fn create_eventual(seconds: u64, min_snapshot_version: u64) -> Consistency {
    Consistency { max_staleness_seconds: Some(seconds), min_snapshot_version }
}

#[test]
fn accepts_a_correct_record_after_a_round_trip_through_a_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    write_record(file.path(), &Record::create_correct().into_entries()).unwrap();
    let report = check_record(&read_record(file.path()).unwrap());
    assert_eq!((report.checked_count, report.count_violations()), (91, 0), "{report}");
    assert_eq!(report.get_recall(), 1.0);
    assert_eq!(report.counts["writes with an unknown outcome, applied"], 1);
    assert_eq!(report.counts["writes that share a version"], 1);
}

#[test]
fn rejects_a_lost_write_and_a_missing_read_back() {
    assert_violation(Promise::Durability, |record| record.order.retain(|&id| id != 2));
    let mut entries = Record::create_correct().into_entries();
    entries.pop();
    assert!(check_record(&entries).violations.contains_key(&Promise::Durability));
}

#[test]
fn rejects_reordered_writes() {
    assert_violation(Promise::WriteOrder, |record| record.order = vec![0, 2, 3, 6, 1]);
    // A write shares the version of one that was acknowledged before it was sent.
    assert_violation(Promise::WriteOrder, |r| r.writes[1].attempts[0] = create_exchange(11, Ok(2)));
    // An unknown write precedes one that was acknowledged before it was sent.
    assert_violation(Promise::WriteOrder, |record| record.order = vec![0, 3, 2, 1, 6]);
    // The answers show the other order of the group.
    assert_violation(Promise::ExactSnapshot, |record| record.order.swap(1, 2));
}

#[test]
fn rejects_a_write_that_is_applied_twice_or_never_sent() {
    assert_violation(Promise::Idempotency, |record| record.writes[6].attempts[1].result = Ok(5));
    assert_violation(Promise::WriteOrder, |record| record.order.push(3));
    assert_violation(Promise::WriteOrder, |record| record.order.push(99));
}

#[test]
fn rejects_an_applied_refusal_and_a_replay() {
    assert_violation(Promise::Refusal, |record| record.order.insert(4, 5));
    assert_eq!(find_violations(|record| record.order.push(4)), [Promise::NoReplay]);
}

#[test]
fn rejects_stale_answers_exactly_beyond_their_bound() {
    let check = |second, consistency| find_violations(|r| r.add_stale_query(second, consistency));
    assert_eq!(check(10, Consistency::default()), []);
    assert_eq!(check(11, Consistency::default()), [Promise::StrongRead]);
    assert_eq!(check(15, create_eventual(5, 0)), []);
    assert_eq!(check(16, create_eventual(5, 0)), [Promise::EventualRead]);
    assert_eq!(check(71, create_eventual(600, 0)), [Promise::EventualRead]);
    assert_eq!(check(15, create_eventual(60, 2)), [Promise::MinSnapshotVersion]);
}

#[test]
fn rejects_answers_that_no_single_prefix_explains() {
    let scans = [
        // Half of a group.
        create_scan(15, 2, &[0, 2]),
        // Two states under one version.
        create_scan(25, 3, &[0, 2, 1]),
        create_scan(25, 2, &[0, 2, 1, 3]),
        // An unknown write that is later absent.
        create_scan(25, 3, &[0, 2, 1, 4]),
        // A write that has not been sent yet.
        create_scan(16, 3, &[0, 2, 1, 3]),
    ];
    for scan in scans {
        assert_eq!(find_violations(|record| record.queries.push(scan)), [Promise::ExactSnapshot]);
    }
}

#[test]
fn rejects_wrong_rows() {
    assert_violation(Promise::ExactSnapshot, |record| record.get_rows(0)[7].2 ^= 1);
    assert_violation(Promise::ExactSnapshot, |record| _ = record.get_rows(0).remove(7));
    for ranking in [Ranking::Keyword("w0 w1".into()), Ranking::Vector(vec![1.0; 64])] {
        assert_violation(Promise::ExactSnapshot, |record| {
            record.queries[0] = create_entry(5, 1, &[0], create_query(ranking, 1));
            record.get_rows(0)[0].1 += 1e-3;
        });
    }
}

#[test]
fn rejects_low_recall() {
    let violations = find_violations(|record| {
        for entry in record.queries.iter_mut().filter(|e| e.exchange.sent == 5 * SECOND) {
            let query = generate_query(0, &entry.source);
            if matches!(query.ranking, Ranking::Vector(_)) {
                let source = QuerySource::ReadBack(Box::new(Query { top_k: ALL_ROWS, ..query }));
                let mut answer = create_entry(5, 1, &[0], source).exchange.result.unwrap();
                answer.rows.drain(..answer.rows.len().saturating_sub(10));
                entry.exchange.result = Ok(answer);
            }
        }
    });
    assert_eq!(violations, [Promise::Recall]);
}

#[test]
fn rejects_success_during_an_outage_and_a_missing_namespace() {
    assert_eq!(find_violations(|record| record.add_outage(13, 16)), []);
    assert_eq!(find_violations(|record| record.add_outage(12, 16)), [Promise::StorageOutage]);
    assert_eq!(find_violations(|record| record.add_outage(9, 11)), [Promise::StorageOutage]);
    assert_violation(Promise::ValidRequest, |record| {
        record.queries[0].exchange.result = create_failure(404, true);
    });
}

#[test]
fn measures_a_failover_through_the_live_nodes() {
    let mut record = Record::create_correct();
    record.faults.push(FaultEntry { kind: FaultKind::Kill(1), interval: 19 * SECOND..22 * SECOND });
    for node_index in [0, 1] {
        let exchange = Exchange { node_index, ..create_exchange(21, create_failure(503, false)) };
        record.queries.push(QueryEntry { exchange, ..create_scan(21, 2, &[]) });
    }
    let [failover] = &measure_failovers(&record.into_entries(), &[])[..] else { panic!() };
    assert_eq!((failover.queries.count, failover.queries.failure_count), (22, 1));
    assert_eq!(failover.write_resume_seconds, 81.001);
    assert!(failover.exceeds_limits(3));
}

#[test]
fn each_failover_limit_fails_a_run_of_three_nodes() {
    let exceeds_limits = |query_ms, write_resume_seconds, node_count| {
        let queries = Latency::new([query_ms]);
        Failover { kind: FaultKind::Kill(0), queries, write_resume_seconds }
            .exceeds_limits(node_count)
    };
    assert!(!exceeds_limits(750.0, 5.0, 3));
    for (query_ms, seconds) in [(751.0, 5.0), (f64::INFINITY, 5.0), (750.0, 5.1)] {
        assert!(exceeds_limits(query_ms, seconds, 3) && !exceeds_limits(query_ms, seconds, 2));
    }
}

#[test]
fn rejects_a_strong_query_that_fails_late_in_an_outage() {
    let check_failure_after = |seconds: u64| {
        find_violations(|record| {
            record.add_outage(40, 50);
            let mut exchange = create_exchange(41, create_failure(503, false));
            exchange.finished = exchange.sent + seconds * SECOND;
            record.queries.push(QueryEntry { exchange, ..create_scan(41, 2, &[]) });
        })
    };
    assert_eq!(check_failure_after(2), []);
    assert_eq!(check_failure_after(3), [Promise::StorageOutage]);
}
