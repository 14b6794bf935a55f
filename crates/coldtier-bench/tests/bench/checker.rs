use std::time::Duration;

use coldtier_bench::checker::{CheckReport, check_history};
use coldtier_bench::client::Performance;
use coldtier_bench::consistency::write_recovery::WriteRecovery;
use coldtier_bench::corpus::{Corpus, QueryKind};
use coldtier_bench::history::{
    Answer, History, QueryRecord, Timing, WriteOutcome, WriteRecord, select_first_queries,
};
use coldtier_bench::model::{Query, Ranking};
use coldtier_bench::oracle::Oracle;
use coldtier_bench::queries::{QueryClass, Search};
use coldtier_bench::summary::Latency;

use crate::open_corpus;

const WRITE_VERSION: u64 = 5;

fn open_small_corpus() -> Corpus {
    open_corpus("--namespaces 1 --rows 100")
}

fn build_timing(sent_seconds: u64, finished_seconds: u64) -> Timing {
    let sent = Duration::from_secs(sent_seconds);
    Timing { scheduled: sent, sent, finished: Duration::from_secs(finished_seconds) }
}

/// An edit of the first file, in flight from second 10 to second 20.
fn build_write(outcome: WriteOutcome) -> WriteRecord {
    let (rows, timing) = (open_small_corpus().get_source(0).get_file_rows(0), build_timing(10, 20));
    WriteRecord { namespace_index: 0, node_index: 0, rows, revision: 1, timing, outcome }
}

/// A query that states `snapshot_version`, and whose rows reflect the edit if `is_edited`.
fn build_query(sent_seconds: u64, snapshot_version: u64, is_edited: bool) -> QueryRecord {
    let source = open_small_corpus().get_source(0);
    let mut oracle = Oracle::new(source.generate_documents(0..100));
    if is_edited {
        oracle.apply_write(source.generate_edit(source.get_file_rows(0), 1));
    }
    let query = Query { ranking: Ranking::Id, filter: None, top_k: 10, ids_only: false };
    let body = serde_json::json!({"rows": oracle.execute_query(&query)}).to_string();
    let sample = Some(Box::new((query, body.into())));
    let performance = Performance::default();
    QueryRecord {
        namespace_index: 0,
        node_index: 0,
        class: QueryClass { search: Search::Vector, kind: QueryKind::Code },
        timing: build_timing(sent_seconds, sent_seconds + 1),
        outcome: Ok(Answer { snapshot_version, performance, sample, recall: None }),
    }
}

fn check_queries(queries: Vec<QueryRecord>, outcome: WriteOutcome) -> CheckReport {
    check_history(
        &open_small_corpus(),
        &mut History { queries, writes: vec![build_write(outcome)], ..History::default() },
    )
}

#[test]
fn query_concurrent_with_a_write_may_read_either_version() {
    let queries =
        vec![build_query(15, 4, false), build_query(15, 5, true), build_query(25, 5, true)];
    let report = check_queries(queries, WriteOutcome::Acknowledged(WRITE_VERSION));
    assert_eq!((report.violation_count, report.oracle_count), (0, 3));
}

#[test]
fn stale_version_and_rows_of_another_version_are_violations() {
    for query in [build_query(25, 4, false), build_query(25, 5, false), build_query(15, 4, true)] {
        let report = check_queries(vec![query], WriteOutcome::Acknowledged(WRITE_VERSION));
        assert_eq!(report.violation_count, 1);
    }
}

#[test]
fn refused_write_must_not_be_visible_and_unknown_one_may_be() {
    let queries = vec![build_query(1, 4, false), build_query(25, 5, true)];
    assert_eq!(
        check_queries(queries.clone(), WriteOutcome::Refused(String::new())).violation_count,
        1
    );
    let report = check_queries(queries, WriteOutcome::Unknown(String::new()));
    assert_eq!((report.violation_count, report.oracle_count, report.undecidable_count), (0, 1, 1));
}

#[test]
fn query_after_a_write_is_not_a_first_query() {
    let write = build_write(WriteOutcome::Acknowledged(WRITE_VERSION));
    let queries = [build_query(25, 5, true), build_query(1, 4, false)];
    let first_queries = select_first_queries(&queries, &[&write]);
    assert_eq!(Vec::from_iter(first_queries.iter().map(|query| query.timing.sent.as_secs())), [1]);
    assert!(select_first_queries(&queries[..1], &[&write]).is_empty());
}

#[test]
fn failures_count_as_infinitely_slow() {
    let summarize = |failure_count| {
        Latency::new(
            (1..=100).map(|ms| if ms <= failure_count { f64::INFINITY } else { ms.into() }),
        )
    };
    assert_eq!((summarize(0).p50_ms, summarize(0).p99_ms), (50.0, 99.0));
    assert_eq!((summarize(1).p99_ms, summarize(1).failure_count), (100.0, 1));
    assert_eq!(summarize(2).p99_ms, f64::INFINITY);
}

#[test]
fn writes_must_return_to_their_earlier_success_rate() {
    let is_degraded = |failure_counts: [usize; 2]| {
        let mut history = History::default();
        for (second, failure_count) in [5, 25].into_iter().zip(failure_counts) {
            let mut outcomes = vec![WriteOutcome::Unknown(String::new()); failure_count];
            outcomes.resize(20, WriteOutcome::Acknowledged(WRITE_VERSION));
            let timing = build_timing(second, second + 1);
            history.writes.extend(
                outcomes.into_iter().map(|outcome| WriteRecord { timing, ..build_write(outcome) }),
            );
        }
        let [before, after] =
            [0, 20].map(|start| Duration::from_secs(start)..Duration::from_secs(start + 10));
        WriteRecovery::new(&history, &before, &after).is_degraded()
    };
    assert_eq!([[0, 0], [2, 2], [0, 1], [2, 20]].map(is_degraded), [false, false, true, true]);
}
