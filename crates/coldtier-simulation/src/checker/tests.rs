//! The rule for repeated polls, on heads that no node has written.

use coldtier_engine::{HeadSummary, RowCounts};
use twox_hash::XxHash3_128;

use super::Checker;
use crate::environment::executor::Time;
use crate::model::{Contents, RowWrite, Write};
use crate::random::Random;
use crate::violation::ViolationKind;

/// The key of a write's receipt, and the write.
type SentWrite = (u128, RowWrite);

struct Fixture {
    checker: Checker,
    contents: Contents,
    receipt_keys: Vec<u128>,
}

impl Fixture {
    /// Returns a namespace in which a polled write has committed at time 0, and that write.
    fn start(receipt_count_max: usize) -> (Self, SentWrite) {
        let checker = Checker::new(1, receipt_count_max);
        let mut fixture = Self { checker, contents: None, receipt_keys: Vec::new() };
        let write = fixture.send_upsert(0, 1, false);
        assert_eq!(fixture.commit_group(&[&write], 0), Ok(()));
        (fixture, write)
    }

    /// Records a polled upsert of row `id`, whose unique `value` also identifies its receipt.
    fn send_upsert(&mut self, id: u64, value: u64, has_key: bool) -> SentWrite {
        let write = RowWrite::generate_upsert(&Random::new(value), id, value);
        let key = has_key.then(|| value.to_string());
        let attempt =
            self.checker.record_attempt(0, &Write::Rows(write.clone()), key.as_deref(), Time::ZERO);
        self.checker.record_polling(attempt);
        self.checker.record_commit_id_candidate(attempt, value);
        (key.map_or(value.into(), |key| XxHash3_128::oneshot(key.as_bytes())), write)
    }

    /// Checks a head that applies `writes` in order, and has lost the receipts of all earlier ones.
    fn commit_group(&mut self, writes: &[&SentWrite], seconds: u64) -> Result<(), ViolationKind> {
        for (_, write) in writes {
            self.contents = write.apply_to(&self.contents).map(|(rows, _)| rows);
        }
        self.receipt_keys = writes.iter().map(|(key, _)| *key).collect();
        let counts = RowCounts { upserted: 1, ..RowCounts::default() };
        let version = self.checker.get_head(0).snapshot_version + 1;
        let head = HeadSummary {
            sequence: version,
            snapshot_version: version,
            latest_writes: self.receipt_keys.iter().map(|&key| (key, counts)).collect(),
            receipt_keys: self.receipt_keys.clone(),
            ..HeadSummary::default()
        };
        let check =
            self.checker.check_head(0, head, self.contents.clone(), Time::from_secs(seconds));
        check.map_err(|violation| violation.kind)
    }
}

#[test]
fn repeat_may_commit_only_after_its_window_even_if_the_head_lacks_its_receipt() {
    let duplicate = Err(ViolationKind::DuplicateWrite);
    for (receipt_count_max, seconds, expected) in [
        (4096, 13, duplicate),
        (4096, 119, duplicate),
        (4096, 120, Ok(())),
        (2, 1, duplicate),
        (1, 1, Ok(())),
    ] {
        let (mut fixture, write) = Fixture::start(receipt_count_max);
        let other = fixture.send_upsert(1, 2, false);
        assert_eq!(fixture.commit_group(&[&other], 1), Ok(()));
        let result = fixture.commit_group(&[&write], seconds);
        assert_eq!(result, expected, "{receipt_count_max} receipts, {seconds} s");
    }
}

#[test]
fn late_repeat_must_change_no_row() {
    let (mut fixture, write) = Fixture::start(4096);
    let newer = fixture.send_upsert(0, 2, false);
    assert_eq!(fixture.commit_group(&[&newer], 1), Ok(()));
    assert_eq!(fixture.commit_group(&[&write], 120), Err(ViolationKind::DuplicateWrite));
}

/// The head does not show whether the keyed upsert has followed the repeat.
#[test]
fn late_repeat_may_precede_two_upserts_of_its_row_in_one_group() {
    let (mut fixture, write) = Fixture::start(4096);
    let (keyed, unkeyed) = (fixture.send_upsert(0, 2, true), fixture.send_upsert(0, 3, false));
    assert_eq!(fixture.commit_group(&[&write, &keyed, &unkeyed], 120), Ok(()));
}
