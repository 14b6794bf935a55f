//! The accumulators of term-at-a-time scoring.

use std::cell::RefCell;
use std::ops::Range;

/// Rows per window. It bounds the partial scores at 512 KiB, whatever the segment's size.
pub(super) const WINDOW_ROW_COUNT: u32 = 1 << 16;

/// A score for each row of a window, at its ordinal modulo [`WINDOW_ROW_COUNT`].
pub(super) struct PartialScores<'a>(&'a mut [f64; WINDOW_ROW_COUNT as usize]);

impl PartialScores<'_> {
    /// Calls `visit` with zeros for `ordinals`, which are in one window. The calling thread keeps
    /// the buffer, since a new one would often take page faults.
    pub(super) fn with_zeros<T>(
        ordinals: Range<u32>,
        visit: impl FnOnce(PartialScores<'_>) -> T,
    ) -> T {
        thread_local! {
            static BUFFER: RefCell<Vec<f64>> = vec![0.0; WINDOW_ROW_COUNT as usize].into();
        }
        BUFFER.with_borrow_mut(|buffer| {
            buffer[(ordinals.start % WINDOW_ROW_COUNT) as usize..][..ordinals.len()].fill(0.0);
            visit(PartialScores(&mut buffer.as_chunks_mut().0[0]))
        })
    }

    #[inline]
    pub(super) fn get_score(&self, ordinal: u32) -> f64 {
        self.0[(ordinal % WINDOW_ROW_COUNT) as usize]
    }

    /// Returns the scores from the first row of the window on.
    pub(super) fn as_slice(&self) -> &[f64] {
        self.0
    }

    /// Adds `scores` to those of `ordinals`, and calls `visit_leader` with each ordinal whose score
    /// thereby exceeds `threshold`.
    #[inline(never)]
    pub(super) fn add_scores(
        &mut self,
        (ordinals, scores): (&[u32], &[f64]),
        threshold: f64,
        mut visit_leader: impl FnMut(u32),
    ) {
        let (totals, mut postings) = (&mut *self.0, ordinals.iter().zip(scores));
        let mut add_score = |(&ordinal, score): (&u32, &f64)| {
            let total = &mut totals[(ordinal % WINDOW_ROW_COUNT) as usize];
            let previous = std::mem::replace(total, *total + score);
            (*total > threshold).then_some((ordinal, previous))
        };
        while let Some((ordinal, previous)) = postings.find_map(&mut add_score) {
            if previous <= threshold {
                visit_leader(ordinal);
            }
        }
    }
}
