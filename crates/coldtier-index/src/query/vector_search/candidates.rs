//! Selects the rows to rerank from bounds on their distances.

use std::collections::BinaryHeap;

use roaring::RoaringBitmap;

use crate::vector::directory::pack_key;

/// The capacity of [`CollectorLimits::FURTHER`].
pub(super) const FURTHER_CANDIDATE_COUNT_MAX: usize = 1 << 17;

/// The bounds and the capacity of a [`CandidateCollector`].
#[derive(Clone, Copy)]
pub(super) struct CollectorLimits {
    /// The distances between an estimate and its bounds, in standard errors.
    pub(super) lower_error_count: f32,
    pub(super) upper_error_count: f32,
    /// The most candidates beyond four per neighbor. Dropping others lowers the threshold.
    extra_count_max: usize,
}

impl CollectorLimits {
    /// The first round predicts the last neighbor's distance from the estimates alone.
    pub(super) const FIRST: Self =
        Self { lower_error_count: 2.1, upper_error_count: 0.4, extra_count_max: 4096 };
    /// A further round starts from an exact distance, which only certainly nearer rows lower.
    pub(super) const FURTHER: Self = Self {
        lower_error_count: 2.4,
        upper_error_count: 4.0,
        extra_count_max: FURTHER_CANDIDATE_COUNT_MAX,
    };

    /// Like [`Self::create_unlimited`], with the capacity of a first round.
    pub(super) fn create_one_sided(lower_error_count: f32) -> Self {
        Self { lower_error_count, upper_error_count: f32::INFINITY, ..Self::FIRST }
    }

    /// Returns the limits that keep every row within `lower_error_count` of the initial threshold.
    pub(super) fn create_unlimited(lower_error_count: f32) -> Self {
        Self {
            lower_error_count,
            upper_error_count: f32::INFINITY,
            extra_count_max: u32::MAX as usize,
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub(super) lower_bound: f32,
    /// The estimated squared distance, and its standard error.
    pub(super) estimate: f32,
    pub(super) error: f32,
    /// The scale of the code, which is proportional to the row's distance from its centroid.
    pub(super) scale: f32,
    pub(super) column_index: u32,
    pub(super) position: u32,
}

/// Keeps the rows whose lower bound is at most the k-th smallest upper bound.
pub(super) struct CandidateCollector<'a> {
    neighbor_count: usize,
    candidate_count_max: usize,
    limits: CollectorLimits,
    /// The positions of each column that are no candidates.
    scored: &'a [RoaringBitmap],
    /// The smallest upper bounds, as bits: they are not negative, so they order alike.
    upper_bounds: BinaryHeap<u32>,
    threshold: f32,
    candidates: Vec<Candidate>,
}

impl<'a> CandidateCollector<'a> {
    pub(super) fn new(
        neighbor_count: usize,
        limits: CollectorLimits,
        threshold: f32,
        scored: &'a [RoaringBitmap],
    ) -> Self {
        Self {
            neighbor_count,
            candidate_count_max: neighbor_count * 4 + limits.extra_count_max,
            limits,
            scored,
            upper_bounds: BinaryHeap::with_capacity(neighbor_count.min(1024)),
            threshold,
            candidates: Vec::with_capacity(256),
        }
    }

    pub(super) fn get_error_count(&self) -> f32 {
        self.limits.lower_error_count
    }

    /// Returns the greatest lower bound that a candidate can have.
    pub(super) fn get_threshold(&self) -> f32 {
        self.threshold
    }

    pub(super) fn add_candidate(&mut self, candidate: Candidate) {
        let upper_bound = candidate.estimate + self.limits.upper_error_count * candidate.error;
        if upper_bound < self.threshold && !self.is_scored(&candidate) {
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
        self.add_further_estimate(candidate);
    }

    /// Like [`Self::add_candidate`], for a row whose upper bound already counts.
    pub(super) fn add_further_estimate(&mut self, candidate: Candidate) {
        if !self.is_scored(&candidate) {
            self.candidates.push(candidate);
        }
        if self.candidates.len() == 2 * self.candidate_count_max {
            self.trim_candidates();
        }
    }

    fn is_scored(&self, candidate: &Candidate) -> bool {
        self.scored[candidate.column_index as usize].contains(candidate.position)
    }

    /// Returns the candidates, each with its least lower bound, and their threshold.
    pub(super) fn into_candidates(mut self) -> (Vec<Candidate>, f32) {
        self.trim_candidates();
        self.candidates
            .sort_unstable_by_key(|c| (c.column_index, c.position, pack_key(c.lower_bound, 0)));
        self.candidates.dedup_by_key(|candidate| (candidate.column_index, candidate.position));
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
