//! The seeded source of every decision in a run.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// A random number generator. Clones share its state.
#[derive(Clone)]
pub(crate) struct Random(Arc<Mutex<SmallRng>>);

impl Random {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub(crate) fn generate_u64(&self) -> u64 {
        self.0.lock().random()
    }

    pub(crate) fn sample_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    /// Returns true with `probability`.
    pub(crate) fn sample_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    pub(crate) fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items.choose(&mut *self.0.lock()).expect("`items` is not empty").clone()
    }

    /// Returns a log-uniform duration, so each order of magnitude is equally likely.
    pub(crate) fn sample_duration(&self, milliseconds: RangeInclusive<f64>) -> Duration {
        let (low, high) = milliseconds.into_inner();
        Duration::from_secs_f64(low * (high / low).powf(self.sample_range(0.0..1.0)) / 1000.0)
    }
}
