//! A seeded generator whose output is part of the corpus definition.
//!
//! It is defined here, not taken from a library, so that no dependency update changes a corpus.

use std::f64::consts::TAU;

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// The SplitMix64 generator.
#[derive(Clone, Debug)]
pub struct Random(u64);

/// Returns the seed of the child stream `label` of `seed`.
pub fn derive_seed(seed: u64, label: u64) -> u64 {
    mix_bits(mix_bits(seed).wrapping_add(label.wrapping_add(1).wrapping_mul(GOLDEN_RATIO)))
}

fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Random {
    /// Creates the generator of the child stream `label` of `seed`.
    pub fn new(seed: u64, label: u64) -> Self {
        Self(derive_seed(seed, label))
    }

    /// Returns 64 uniform bits.
    pub fn sample_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        mix_bits(self.0)
    }

    /// Returns a uniform integer in `0..count`, or 0 if `count` is 0.
    pub fn sample_index(&mut self, count: usize) -> usize {
        ((u128::from(self.sample_u64()) * count as u128) >> 64) as usize
    }

    /// Returns a uniformly chosen element of the non-empty slice `items`.
    pub fn choose_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.sample_index(items.len())]
    }

    /// Returns a uniform number in `[0, 1)`.
    pub fn sample_fraction(&mut self) -> f64 {
        (self.sample_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns `true` with the given probability.
    pub fn sample_bool(&mut self, probability: f64) -> bool {
        self.sample_fraction() < probability
    }

    /// Returns an exponentially distributed number with mean 1.
    pub fn sample_exponential(&mut self) -> f64 {
        -(1.0 - self.sample_fraction()).ln()
    }

    /// Returns a standard normal number.
    pub fn sample_normal(&mut self) -> f64 {
        (2.0 * self.sample_exponential()).sqrt() * (TAU * self.sample_fraction()).cos()
    }

    /// Returns a rank in `0..count` with probability about proportional to `1 / (rank + offset)`.
    pub fn sample_zipf(&mut self, count: usize, offset: f64) -> usize {
        let rank = offset * (1.0 + count as f64 / offset).powf(self.sample_fraction()) - offset;
        (rank as usize).min(count.saturating_sub(1))
    }
}
