//! Selects the rows to rerank from bounds on their distances.

use std::collections::BinaryHeap;

use crate::vector::directory::pack_key;

/// The most candidates beyond four per neighbor. It bounds the row reads where estimates cannot
/// tell rows apart, as among equal vectors.
const EXTRA_CANDIDATE_COUNT_MAX: usize = 4096;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) lower_bound: f32,
    /// The estimated squared distance, and its standard error.
    pub(super) estimate: f32,
    pub(super) error: f32,
    pub(super) column_index: u32,
    pub(super) position: u32,
}

/// Keeps the rows whose lower bound is at most the k-th smallest upper bound.
pub(super) struct CandidateCollector {
    neighbor_count: usize,
    candidate_count_max: usize,
    /// The distance between an estimate and its bounds, in standard errors.
    error_count: f32,
    /// The smallest upper bounds, as bits: they are not negative, so they order alike.
    upper_bounds: BinaryHeap<u32>,
    threshold: f32,
    candidates: Vec<Candidate>,
}

impl CandidateCollector {
    pub(super) fn new(neighbor_count: usize, error_count: f32, threshold: f32) -> Self {
        Self {
            neighbor_count,
            candidate_count_max: neighbor_count.min(1 << 28) * 4 + EXTRA_CANDIDATE_COUNT_MAX,
            error_count,
            upper_bounds: BinaryHeap::with_capacity(neighbor_count.min(1024)),
            threshold,
            candidates: Vec::with_capacity(256),
        }
    }

    pub(super) fn get_error_count(&self) -> f32 {
        self.error_count
    }

    /// Returns the greatest lower bound that a candidate can have.
    pub(super) fn get_threshold(&self) -> f32 {
        self.threshold
    }

    pub(super) fn add_candidate(&mut self, candidate: Candidate) {
        let upper_bound = candidate.estimate + self.error_count * candidate.error;
        self.candidates.push(candidate);
        if upper_bound < self.threshold {
            let bits = upper_bound.max(f32::MIN_POSITIVE).to_bits();
            if self.upper_bounds.len() < self.neighbor_count {
                self.upper_bounds.push(bits);
            } else if let Some(mut largest) = self.upper_bounds.peek_mut() {
                *largest = bits;
            }
            if self.upper_bounds.len() == self.neighbor_count
                && let Some(&bits) = self.upper_bounds.peek()
            {
                self.threshold = self.threshold.min(f32::from_bits(bits));
            }
        }
        if self.candidates.len() == 2 * self.candidate_count_max {
            self.trim_candidates();
        }
    }

    /// Returns the candidates and their threshold.
    pub(super) fn finish(mut self) -> (Vec<Candidate>, f32) {
        self.trim_candidates();
        (self.candidates, self.threshold)
    }

    /// Drops the rows that later ones displaced.
    fn trim_candidates(&mut self) {
        self.candidates.retain(|candidate| candidate.lower_bound <= self.threshold);
        if self.candidates.len() > self.candidate_count_max {
            let get_key =
                |candidate: &Candidate| pack_key(candidate.lower_bound, candidate.position);
            let (_, first_dropped, _) =
                self.candidates.select_nth_unstable_by_key(self.candidate_count_max, get_key);
            self.threshold = first_dropped.lower_bound;
            self.candidates.truncate(self.candidate_count_max);
        }
    }
}
