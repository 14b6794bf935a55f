//! How often each namespace is used.

use crate::corpus::{Corpus, Shape};
use crate::random::Random;

/// The share of the scaled corpus's namespaces that have traffic.
const ACTIVE_SHARE: f64 = 0.02;
/// In the scaled corpus, namespaces with more rows are all active and get [`LARGE_TRAFFIC_SHARE`].
const LARGE_ROWS: u32 = 10_000;
const LARGE_TRAFFIC_SHARE: f64 = 0.3;
/// The share of the scaled corpus's events that go to a namespace never used before.
const UNTOUCHED_TRAFFIC_SHARE: f64 = 0.01;

/// One shard's part of a Zipf distribution over the active namespaces. Only the scaled
/// corpus has inactive ones.
pub struct Popularity {
    /// In ascending order.
    active_namespaces: Vec<usize>,
    cumulative_shares: Vec<f64>,
    untouched_namespaces: Vec<usize>,
    untouched_share: f64,
}

impl Popularity {
    /// Ranks the namespaces of `corpus`. The ranks depend only on the corpus, not on the shard.
    pub fn new(corpus: &Corpus, zipf_exponent: f64) -> Self {
        let (row_counts, arguments) = (corpus.get_row_counts(), corpus.get_arguments());
        let mut random = Random::new(arguments.seed, u64::MAX - 1);
        let mut namespaces: Vec<_> = (0..row_counts.len()).collect();
        namespaces.sort_by_cached_key(|_| random.sample_u64());

        let (mut shares, mut untouched_namespaces) = (Vec::new(), Vec::new());
        let mut untouched_share = 0.0;
        if arguments.corpus == Shape::Scaled {
            let (large, mut small): (Vec<_>, Vec<_>) =
                namespaces.iter().partition(|&&index| row_counts[index] > LARGE_ROWS);
            let active_count = (row_counts.len() as f64 * ACTIVE_SHARE).ceil() as usize;
            untouched_namespaces = small.split_off(active_count.saturating_sub(large.len()));
            let large_share = if large.is_empty() { 0.0 } else { LARGE_TRAFFIC_SHARE };
            shares.extend(assign_zipf_shares(large, large_share, zipf_exponent));
            shares.extend(assign_zipf_shares(
                small,
                1.0 - large_share - UNTOUCHED_TRAFFIC_SHARE,
                zipf_exponent,
            ));
            untouched_share = UNTOUCHED_TRAFFIC_SHARE / arguments.shard.count as f64;
        } else {
            shares.extend(assign_zipf_shares(namespaces, 1.0, zipf_exponent));
        }

        untouched_namespaces.retain(|&index| arguments.shard.contains_namespace(index));
        shares.retain(|&(index, _)| arguments.shard.contains_namespace(index));
        Self { untouched_namespaces, untouched_share, ..Self::from_shares(shares) }
    }

    /// Returns the distribution over the active namespaces that `select` accepts, scaled to 1.
    pub fn select_namespaces(&self, select: impl Fn(usize) -> bool) -> Self {
        let starts = [0.0].iter().chain(&self.cumulative_shares);
        let shares = self.cumulative_shares.iter().zip(starts).map(|(end, start)| end - start);
        let mut shares: Vec<_> = self.active_namespaces.iter().copied().zip(shares).collect();
        shares.retain(|&(index, _)| select(index));
        let total_share: f64 = shares.iter().map(|&(_, share)| share).sum();
        shares.iter_mut().for_each(|(_, share)| *share /= total_share);
        Self::from_shares(shares)
    }

    fn from_shares(mut shares: Vec<(usize, f64)>) -> Self {
        shares.sort_by_key(|&(index, _)| index);
        let mut total_share = 0.0;
        let accumulate = |(index, share)| {
            total_share += share;
            (index, total_share)
        };
        let (active_namespaces, cumulative_shares) = shares.into_iter().map(accumulate).unzip();
        Self {
            active_namespaces,
            cumulative_shares,
            untouched_namespaces: Vec::new(),
            untouched_share: 0.0,
        }
    }

    /// Returns the shard's active namespaces, in ascending order.
    pub fn get_active_namespaces(&self) -> &[usize] {
        &self.active_namespaces
    }

    /// Returns the shard's share of all traffic.
    pub fn get_shard_share(&self) -> f64 {
        self.cumulative_shares.last().unwrap_or(&0.0) + self.untouched_share
    }

    /// Returns the namespace of the next event. An untouched namespace is returned only once, and
    /// when none is left its events are dropped.
    pub fn sample_namespace(&mut self, random: &mut Random) -> Option<usize> {
        let point = random.sample_fraction() * self.get_shard_share();
        let position = self.cumulative_shares.partition_point(|&share| share <= point);
        self.active_namespaces.get(position).copied().or_else(|| self.untouched_namespaces.pop())
    }
}

fn assign_zipf_shares(
    namespaces: Vec<usize>,
    share: f64,
    exponent: f64,
) -> impl Iterator<Item = (usize, f64)> {
    let weights = (1..=namespaces.len()).map(move |rank| (rank as f64).powf(-exponent));
    let factor = share / weights.clone().sum::<f64>();
    namespaces.into_iter().zip(weights.map(move |weight| weight * factor))
}
