//! Checks a history, after its timed phase, for stale and wrong answers.
//!
//! After the timed phase:
//!
//! - Every query must have the `snapshot_version` of all writes acknowledged before it was sent, or
//!   a later one. Every write must have a later one.
//! - A sample of responses (all in `cold`; otherwise `--check-count`) is compared with the oracle
//!   at the response's version. Filters, attributes, row counts, keyword rankings, scores,
//!   distances (within 2e-5) and tie order must be exact. Recall is the share of returned rows that
//!   are as good as the exact k-th row. A hybrid row's score must follow from its exact keyword
//!   rank.
//! - Every edited file is read back, and must have the ids and texts of its last acknowledged
//!   write.
//!
//! After a write with an unknown outcome, that namespace's later samples are counted as
//! `undecidable_count` and are not compared. Namespaces with the same source share one oracle. It
//! holds a namespace of up to 250,000 rows in memory, at about 3 KB a row. It streams a larger one
//! twice, and keeps only the rows that were edited, returned or ranked near the top. 10M rows take
//! about 8 CPU minutes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use indicatif::ProgressBar;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::Serialize;

use crate::client::decode_rows;
use crate::corpus::{Corpus, Source};
use crate::driver::merge_ranges;
use crate::history::{Answer, History, QueryRecord, Timing, WriteOutcome, WriteRecord};
use crate::oracle::Oracle;
use crate::progress::create_progress_bar;

/// Namespaces are checked in parallel while their oracles have at most this many rows (3 GB).
const RESIDENT_ROWS_MAX: u64 = 1_000_000;
/// The oracle of a larger namespace streams its rows.
const UNSTREAMED_ROWS_MAX: usize = 250_000;
const VIOLATION_EXAMPLE_COUNT: usize = 20;

/// The result of checking a history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CheckReport {
    /// Responses whose version was compared with the writes acknowledged before the request.
    pub freshness_count: usize,
    /// Responses whose rows were compared with the oracle.
    pub oracle_count: usize,
    /// Samples that were not compared, because an earlier write has an unknown outcome.
    pub undecidable_count: usize,
    /// Acknowledged writes whose files were read back after the run.
    pub read_back_count: usize,
    /// Stale or wrong responses.
    pub violation_count: usize,
    /// Descriptions of the first few violations.
    pub violation_examples: Vec<String>,
}

impl CheckReport {
    pub(crate) fn add_violation(&mut self, description: String) {
        self.violation_count += 1;
        if self.violation_examples.len() < VIOLATION_EXAMPLE_COUNT {
            self.violation_examples.push(description);
        }
    }

    pub(crate) fn merge_report(mut self, other: Self) -> Self {
        self.freshness_count += other.freshness_count;
        self.oracle_count += other.oracle_count;
        self.undecidable_count += other.undecidable_count;
        self.read_back_count += other.read_back_count;
        self.violation_count += other.violation_count;
        self.violation_examples.extend(other.violation_examples);
        self.violation_examples.truncate(VIOLATION_EXAMPLE_COUNT);
        self
    }
}

#[derive(Default)]
struct NamespaceHistory<'a> {
    name: String,
    answers: Vec<(Timing, &'a mut Answer)>,
    writes: Vec<&'a WriteRecord>,
}

/// Checks the freshness of every response and the rows of every sample, and sets their recall.
///
/// The history must hold all writes to its namespaces since they were loaded, and concurrent
/// writes must not share a file.
pub fn check_history(corpus: &Corpus, history: &mut History) -> CheckReport {
    let mut namespaces = BTreeMap::<usize, NamespaceHistory>::new();
    let mut sample_count = 0;
    for QueryRecord { namespace_index, timing, outcome, .. } in &mut history.queries {
        if let Ok(answer) = outcome {
            sample_count += u64::from(answer.sample.is_some());
            namespaces.entry(*namespace_index).or_default().answers.push((*timing, answer));
        }
    }
    for write in &history.writes {
        namespaces.entry(write.namespace_index).or_default().writes.push(write);
    }

    let progress = create_progress_bar("checking answers", sample_count);
    let mut sources = BTreeMap::<usize, Vec<_>>::new();
    for (index, namespace) in namespaces {
        let namespace = NamespaceHistory { name: corpus.get_name(index), ..namespace };
        sources.entry(corpus.get_source_index(index)).or_default().push(namespace);
    }
    let mut sources: Vec<_> = sources.into_iter().collect();
    let mut resident_rows = 0;
    let batches = sources.chunk_by_mut(|_, (next_index, _)| {
        resident_rows += u64::from(corpus.get_row_counts()[*next_index]);
        let fits = resident_rows < RESIDENT_ROWS_MAX;
        resident_rows *= u64::from(fits);
        fits
    });
    let check_source = |(index, namespaces): &mut (usize, Vec<NamespaceHistory>)| {
        check_namespaces(namespaces, &*corpus.get_source(*index), &progress)
    };
    let reports =
        batches.flat_map(|batch| batch.par_iter_mut().map(check_source).collect::<Vec<_>>());
    reports.fold(CheckReport::default(), CheckReport::merge_report)
}

/// A query must read, and a write must exceed, the version of every write acknowledged before it.
fn check_freshness(namespace: &NamespaceHistory) -> CheckReport {
    let acknowledged =
        namespace.writes.iter().filter_map(|write| Some((write.timing, write.get_version()?)));
    let mut floors: Vec<(Duration, u64)> =
        acknowledged.clone().map(|(timing, version)| (timing.finished, version)).collect();
    floors.sort_unstable();
    for index in 1..floors.len() {
        floors[index].1 = floors[index].1.max(floors[index - 1].1);
    }

    let queries = namespace.answers.iter();
    let queries = queries.map(|(timing, answer)| ("query", *timing, answer.snapshot_version, 0));
    let writes = acknowledged.map(|(timing, version)| ("write", timing, version, 1));
    let mut report = CheckReport::default();
    for (operation, timing, version, increment) in queries.chain(writes) {
        report.freshness_count += 1;
        let earlier = &floors[..floors.partition_point(|(finished, _)| *finished < timing.sent)];
        let version_min = earlier.last().map_or(0, |(_, floor)| floor + increment);
        if version < version_min {
            report.add_violation(format!(
                "{}: {operation} sent at {:?} has snapshot_version={version}, expected at least \
                 {version_min}",
                namespace.name, timing.sent
            ));
        }
    }
    report
}

/// Checks namespaces that were loaded from the same `source`, with one oracle.
fn check_namespaces(
    namespaces: &mut Vec<NamespaceHistory>,
    source: &dyn Source,
    progress: &ProgressBar,
) -> CheckReport {
    let mut report = CheckReport::default();
    for namespace in namespaces.iter_mut() {
        report = report.merge_report(check_freshness(namespace));
        report = report.merge_report(retain_decidable_samples(namespace));
    }
    namespaces.retain(|namespace| !namespace.answers.is_empty());
    if namespaces.is_empty() {
        return report;
    }
    let mut oracle = create_oracle(source, namespaces);
    let check_namespace = |namespace| check_samples(namespace, source, &mut oracle, progress);
    namespaces.iter_mut().map(check_namespace).fold(report, CheckReport::merge_report)
}

/// Leaves the samples that precede every unknown outcome, and the acknowledged writes that they can
/// reflect, both in version order.
fn retain_decidable_samples(namespace: &mut NamespaceHistory) -> CheckReport {
    let NamespaceHistory { answers, writes, .. } = namespace;
    let unknown_writes = writes.iter().filter(|w| matches!(w.outcome, WriteOutcome::Unknown(_)));
    let undecidable_from = unknown_writes.map(|write| write.timing.sent).min();
    answers.retain(|(_, answer)| answer.sample.is_some());
    let sample_count = answers.len();
    answers.retain(|(timing, _)| undecidable_from.is_none_or(|time| timing.finished < time));
    answers.sort_by_key(|(_, answer)| answer.snapshot_version);
    let version_max = answers.last().map_or(0, |(_, answer)| answer.snapshot_version);
    writes.retain(|write| write.get_version().is_some_and(|version| version <= version_max));
    writes.sort_by_key(|write| write.get_version());
    CheckReport {
        oracle_count: answers.len(),
        undecidable_count: sample_count - answers.len(),
        ..CheckReport::default()
    }
}

/// Replays the writes, compares each sample with the oracle at its version, and undoes the writes.
fn check_samples(
    namespace: &mut NamespaceHistory,
    source: &dyn Source,
    oracle: &mut Oracle,
    progress: &ProgressBar,
) -> CheckReport {
    let NamespaceHistory { name, answers, writes } = namespace;
    let mut report = CheckReport::default();
    let mut pending_writes = writes.iter().peekable();
    for group in answers.chunk_by_mut(|a, b| a.1.snapshot_version == b.1.snapshot_version) {
        let version = group[0].1.snapshot_version;
        while let Some(write) = pending_writes.next_if(|w| w.get_version() <= Some(version)) {
            oracle.apply_write(source.generate_edit(write.rows.clone(), write.revision));
        }
        let check_answer = |(timing, answer): &mut (Timing, &mut Answer)| {
            progress.inc(1);
            let error = check_sample(oracle, answer).err()?;
            let sent = timing.sent;
            Some(format!("{name}: query sent at {sent:?}, snapshot_version={version}: {error:#}"))
        };
        for violation in group.par_iter_mut().filter_map(check_answer).collect::<Vec<_>>() {
            report.add_violation(violation);
        }
    }
    for rows in merge_ranges(writes.iter().map(|write| write.rows.clone()).collect()) {
        oracle.apply_write(source.generate_edit(rows, 0));
    }
    report
}

fn create_oracle(source: &dyn Source, namespaces: &[NamespaceHistory]) -> Oracle {
    if source.get_row_count() <= UNSTREAMED_ROWS_MAX {
        return Oracle::new(source.generate_documents(0..source.get_row_count()));
    }
    let answers = namespaces.iter().flat_map(|namespace| &namespace.answers);
    let writes = namespaces.iter().flat_map(|namespace| &namespace.writes);
    let samples = answers.filter_map(|(_, answer)| answer.sample.as_deref());
    let queries: Vec<_> = samples.clone().map(|(query, _)| query).collect();
    // `check_sample` reports a body that cannot be decoded.
    let returned_rows = samples.flat_map(|(_, body)| decode_rows(body).unwrap_or_default());
    let returned_ids: FxHashSet<_> = returned_rows.map(|row| row.id).collect();
    let edited_rows: FxHashSet<_> = writes.flat_map(|write| write.rows.clone()).collect();
    Oracle::from_stream(source, &queries, |row_index, document| {
        edited_rows.contains(&row_index) || returned_ids.contains(&document.id)
    })
}

fn check_sample(oracle: &Oracle, answer: &mut Answer) -> anyhow::Result<()> {
    if let Some((query, body)) = answer.sample.as_deref() {
        let recall = oracle.verify_response(query, &decode_rows(body)?);
        answer.recall = Some(recall.with_context(|| query.to_string())?);
    }
    Ok(())
}
