//! The result of a check.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::consistency::record::Failure;

const EXAMPLE_COUNT_MAX: usize = 5;
const PRINTED_FAILURE_COUNT: usize = 15;

/// A statement that a record can contradict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Every acknowledged write is in the final state.
    Durability,
    /// The applied writes have one order, which agrees with their versions and with real time.
    WriteOrder,
    /// A write applies at most once, and a repeat with its key returns its version.
    Idempotency,
    /// A refused write is never applied.
    Refusal,
    /// An abandoned write is not applied after a newer acknowledged one.
    NoReplay,
    /// One order of the conditional writes, schema changes, clones and namespace deletions agrees
    /// with real time, and explains their responses and the reads that follow them.
    Linearizability,
    /// A strong query includes every write that was acknowledged before it began.
    StrongRead,
    /// An eventual query includes every write that was acknowledged its staleness earlier.
    EventualRead,
    /// A query reads its `min_snapshot_version` or a later one.
    MinSnapshotVersion,
    /// A response has the exact rows of its `snapshot_version`.
    ExactSnapshot,
    /// The mean recall of vector queries is at least 0.9.
    Recall,
    /// Without storage, no write is acknowledged, no answer outlasts its lease or staleness, and a
    /// strong query ends within a lease.
    StorageOutage,
    /// A valid request gets a well-formed response, and no 4xx other than 408 or 429.
    ValidRequest,
}

/// The violations of one promise.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Violations {
    /// Their number.
    pub count: usize,
    /// Descriptions of the first few. Times are those of the record.
    pub examples: Vec<String>,
}

/// What was checked and what was found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Writes whose outcome, and answers whose version and rows, were verified.
    pub checked_count: usize,
    /// The number of operations of each class, including those that exercise a rare path.
    pub counts: BTreeMap<&'static str, usize>,
    /// The number of failed requests, by message. A failure is not a violation.
    pub failures: BTreeMap<String, usize>,
    /// The promises that the record contradicts.
    pub violations: BTreeMap<Promise, Violations>,
    recall_sum: f64,
    recall_count: usize,
}

impl Report {
    /// Returns the number of violations of all promises.
    pub fn count_violations(&self) -> usize {
        self.violations.values().map(|violations| violations.count).sum()
    }

    /// Returns the mean recall of the vector queries, or NaN if there are none.
    pub fn get_recall(&self) -> f64 {
        self.recall_sum / self.recall_count as f64
    }

    pub(super) fn add_count(&mut self, class: &'static str, count: usize) {
        *self.counts.entry(class).or_default() += count;
    }

    pub(super) fn add_recall(&mut self, recall: f64) {
        self.recall_sum += recall;
        self.recall_count += 1;
    }

    /// Masks the words with digits, which are keys, addresses and durations, to group messages.
    pub(super) fn add_failure(&mut self, operation: &str, failure: &Failure) {
        let mask_word = |(index, word): (usize, _)| {
            let is_status = index == 1;
            if !is_status && str::contains(word, char::is_numeric) { "#" } else { word }
        };
        let words: Vec<_> = failure.message.split(' ').enumerate().map(mask_word).collect();
        *self.failures.entry(format!("{operation}: {}", words.join(" "))).or_default() += 1;
    }

    pub(super) fn add_violation(&mut self, promise: Promise, description: String) {
        let violations = self.violations.entry(promise).or_default();
        violations.count += 1;
        if violations.examples.len() < EXAMPLE_COUNT_MAX {
            violations.examples.push(description);
        }
    }

    pub(super) fn prefix_examples(&mut self, prefix: &str) {
        for example in self.violations.values_mut().flat_map(|item| &mut item.examples) {
            *example = format!("{prefix}: {example}");
        }
    }

    /// Adds the report of one namespace or group, which has no failures.
    pub(super) fn merge_report(&mut self, other: Self) {
        self.checked_count += other.checked_count;
        self.recall_sum += other.recall_sum;
        self.recall_count += other.recall_count;
        other.counts.into_iter().for_each(|(class, count)| self.add_count(class, count));
        for (promise, Violations { count, examples }) in other.violations {
            let violations = self.violations.entry(promise).or_default();
            violations.count += count;
            violations.examples.extend(examples);
            violations.examples.truncate(EXAMPLE_COUNT_MAX);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut failures: Vec<_> = self.failures.iter().collect();
        failures.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        for (message, count) in failures.into_iter().take(PRINTED_FAILURE_COUNT) {
            writeln!(formatter, "{count:>9} failed {message}")?;
        }
        for (class, count) in &self.counts {
            writeln!(formatter, "{count:>9} {class}")?;
        }
        for (promise, Violations { count, examples }) in &self.violations {
            writeln!(formatter, "{count:>9} violations of {promise:?}")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "{:9} {example}", ""))?;
        }
        let (checked_count, violation_count) = (self.checked_count, self.count_violations());
        let recall = self.get_recall();
        write!(
            formatter,
            "record: {checked_count} operations checked, recall {recall:.3}, {violation_count} \
             violations"
        )
    }
}
