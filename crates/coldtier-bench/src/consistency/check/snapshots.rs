//! Compares every answer with the oracle at the answer's `snapshot_version`.
//!
//! A version is a prefix of the write order. The acknowledged writes fix that prefix, except for
//! the writes with an unknown outcome that directly follow it. One prefix must explain all answers
//! of a version, and must contain the prefix of every lower version. Choosing the shortest such
//! prefix leaves the most choices for the higher versions, so the search needs no backtracking.

use rayon::prelude::*;

use super::{Promise, Report};
use crate::consistency::operations::{generate_log_row, generate_query, generate_write};
use crate::consistency::record::{
    Answer, Micros, QueryEntry, QuerySource, WriteEntry, hash_attributes,
};
use crate::model::{Ranking, ResultRow};
use crate::oracle::{Mismatch, Oracle};

/// The recall of a vector query, `None` for another correct answer, or a description of the error.
type Verdict = Result<Option<f64>, String>;

/// A namespace after a prefix of the write order.
#[derive(Clone)]
struct Snapshot<'a> {
    namespace_index: usize,
    order: &'a [&'a WriteEntry],
    applied_count: usize,
    /// The latest start time of an applied write.
    latest_start: Micros,
    oracle: Oracle,
}

pub(super) fn check_snapshots(
    namespace_index: usize,
    order: &[&WriteEntry],
    answers: &mut [(&QueryEntry, &Answer)],
    report: &mut Report,
) {
    let oracle = Oracle::default();
    let mut snapshot =
        Snapshot { namespace_index, order, applied_count: 0, latest_start: 0, oracle };
    answers.sort_by_key(|(_, answer)| answer.snapshot_version);
    for group in answers.chunk_by(|a, b| a.1.snapshot_version == b.1.snapshot_version) {
        snapshot.apply_acknowledged_writes(group[0].1.snapshot_version);
        let mut verdicts = snapshot.verify_answers(group);
        if verdicts.iter().any(Result::is_err)
            && let Some(extension) = snapshot.apply_unknown_writes(group)
        {
            (snapshot, verdicts) = extension;
        }
        report.checked_count += group.len();
        for verdict in verdicts {
            match verdict {
                Ok(recall) => recall.into_iter().for_each(|recall| report.add_recall(recall)),
                Err(message) => report.add_violation(Promise::ExactSnapshot, message),
            }
        }
    }
}

impl Snapshot<'_> {
    fn apply_next_write(&mut self) {
        let entry = self.order[self.applied_count];
        let mut write = generate_write(self.namespace_index, entry.write_id, entry.seed);
        if let Some(previous) = self.order[..self.applied_count].last() {
            write.upserts.push(generate_log_row(previous.write_id, Some(entry.write_id)));
        }
        self.oracle.apply_write(write);
        self.latest_start = self.latest_start.max(entry.get_start());
        self.applied_count += 1;
    }

    /// Applies the writes up to the last acknowledged one of at most `version`.
    fn apply_acknowledged_writes(&mut self, version: u64) {
        let remaining = self.order[self.applied_count..].iter();
        let candidates = remaining.take_while(|write| write.get_version() <= Some(version));
        let acknowledged = candidates.zip(1..).filter(|(write, _)| write.get_version().is_some());
        let write_count = acknowledged.last().map_or(0, |(_, write_count)| write_count);
        (0..write_count).for_each(|_| self.apply_next_write());
    }

    /// Returns the shortest extension by unacknowledged writes that explains all of `answers`.
    fn apply_unknown_writes(
        &self,
        answers: &[(&QueryEntry, &Answer)],
    ) -> Option<(Self, Vec<Verdict>)> {
        let mut candidate = None;
        for _ in self.order[self.applied_count..].iter().take_while(|w| w.get_version().is_none()) {
            let snapshot = candidate.get_or_insert_with(|| self.clone());
            snapshot.apply_next_write();
            let verdicts = snapshot.verify_answers(answers);
            if verdicts.iter().all(Result::is_ok) {
                return candidate.zip(Some(verdicts));
            }
        }
        None
    }

    fn verify_answers(&self, answers: &[(&QueryEntry, &Answer)]) -> Vec<Verdict> {
        let verify = |&(entry, answer): &(&QueryEntry, &Answer)| {
            self.verify_answer(entry, answer).map_err(|problem| {
                let (sent, node_index) = (entry.exchange.sent, entry.exchange.node_index);
                let (version, query) =
                    (answer.snapshot_version, generate_query(self.namespace_index, &entry.source));
                format!("{query} sent={sent} to node {node_index}, version={version}: {problem}")
            })
        };
        answers.par_iter().map(verify).collect()
    }

    fn verify_answer(&self, entry: &QueryEntry, answer: &Answer) -> Verdict {
        if self.latest_start > entry.exchange.finished {
            return Err(format!("the version includes a write sent={}", self.latest_start));
        }
        let mut query = generate_query(self.namespace_index, &entry.source);
        // The record has only a hash of the attributes, so the oracle checks the rest.
        query.ids_only = true;
        let rows = answer.rows.iter().map(|&(id, score, hash)| {
            let document = self.oracle.get_document(id).ok_or(Mismatch::UnexpectedRow { id })?;
            if hash != hash_attributes(&document.path, &document.text) {
                return Err(Mismatch::Attributes { id });
            }
            Ok(ResultRow { id, score, path: None, text: None })
        });
        let rows = rows.collect::<Result<Vec<_>, _>>();
        let recall = rows.and_then(|rows| self.oracle.verify_response(&query, &rows));
        let is_search =
            matches!((&entry.source, query.ranking), (QuerySource::Seed(_), Ranking::Vector(_)));
        recall.map(|recall| is_search.then_some(recall)).map_err(|mismatch| mismatch.to_string())
    }
}
