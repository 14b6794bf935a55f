//! Bounds the uncached bytes that the branches of a plan hold across rounds.
//!
//! The limits on a round do not bound them, since each branch may keep what a different round has read.
//! So the branches share a budget. The one that exceeds it takes the *turn*, and the others start no
//! such read until it has ended. It waits for no other branch, so the plan cannot deadlock.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;

use super::reader::Reader;

/// What all [`Retention`]s of a plan hold.
#[derive(Default)]
pub(super) struct RetentionState {
    byte_count: u64,
    pub(super) is_turn_taken: bool,
}

/// The bytes that one branch holds until it drops this. The plan must poll that branch until then.
pub(crate) struct Retention<'a> {
    reader: &'a Reader,
    budget_bytes: u64,
    byte_count: AtomicU64,
    has_turn: AtomicBool,
}

impl<'a> Retention<'a> {
    /// The branches of the plan of `reader` may hold `budget_bytes` together without the turn.
    pub(crate) fn new(reader: &'a Reader, budget_bytes: u64) -> Self {
        Self { reader, budget_bytes, byte_count: AtomicU64::new(0), has_turn: false.into() }
    }

    /// Adds `byte_count` and returns true, unless another branch has the turn.
    pub(super) fn admit_read(&self, byte_count: u64) -> bool {
        if byte_count == 0 || self.has_turn.load(Ordering::Relaxed) {
            return true;
        }
        let state = &mut self.reader.state.lock().retention;
        if state.is_turn_taken {
            return false;
        }
        if state.byte_count + byte_count <= self.budget_bytes {
            state.byte_count += byte_count;
            self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        } else {
            state.is_turn_taken = true;
            self.has_turn.store(true, Ordering::Relaxed);
        }
        true
    }
}

impl Drop for Retention<'_> {
    fn drop(&mut self) {
        let (byte_count, has_turn) = (*self.byte_count.get_mut(), *self.has_turn.get_mut());
        if byte_count == 0 && !has_turn {
            return;
        }
        let mut state = self.reader.state.lock();
        state.retention.byte_count -= byte_count;
        if has_turn {
            state.retention.is_turn_taken = false;
            let waiting_branches = std::mem::take(&mut state.waiting_branches);
            drop(state);
            waiting_branches.into_iter().for_each(Waker::wake);
        }
    }
}
