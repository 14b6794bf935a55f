//! How many rows of a segment a search must scan.

use serde::{Deserialize, Serialize};

use crate::format::size_threshold::resolve_threshold;

/// A search reads up to this many bytes of a segment's codes at once. In a larger segment, it starts
/// with the nearest half as many. With the gaps between their clusters, those cost as much to read.
const WHOLE_SCAN_LENGTH_MAX: usize = 128_000_000;

/// The neighbor counts for which the depth is measured.
pub(crate) const NEIGHBOR_COUNTS: [usize; 7] = [10, 20, 40, 80, 160, 320, 640];

/// The least depth. Scanning this many codes takes under 10 microseconds.
pub(crate) const DEPTH_MIN: u32 = 2048;

/// Non-matching rows that rank behind this many matches per neighbor do not deepen a probe.
const LEADING_MATCHES_PER_NEIGHBOR: f32 = 64.0;

/// Queries that resemble the rows have an error factor of 0.5 to 0.8, and random ones of 1.1 to 1.2.
const TYPICAL_ERROR_FACTOR_MAX: f32 = 0.85;
/// A random query gets 8 to 15 times the depth.
const ATYPICAL_DEPTH_EXPONENT: i32 = 8;

/// Where the depth is a greater share of the rows, the clusters predict little about the neighbors.
const STRUCTURED_DEPTH_SHARE_MAX: f32 = 0.7;

pub(crate) fn get_whole_scan_length_max() -> u64 {
    resolve_threshold(WHOLE_SCAN_LENGTH_MAX) as u64
}

/// Returns the length of the nearest clusters that every search scans first, out of `clusters_length`.
pub(crate) fn compute_scanned_length(clusters_length: u64) -> u64 {
    let length_max = get_whole_scan_length_max();
    if clusters_length <= length_max { clusters_length } else { length_max.div_ceil(2) }
}

/// For each of [`NEIGHBOR_COUNTS`], the number of rows, in order of cluster rank, among which a
/// query finds nearly all of that many nearest neighbors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeDepths(pub(crate) [u32; NEIGHBOR_COUNTS.len()]);

impl ProbeDepths {
    /// The depths of a segment that is always scanned whole.
    pub(crate) const UNLIMITED: Self = Self([u32::MAX; NEIGHBOR_COUNTS.len()]);

    /// Deepens the probe of a query outside the main directions of the rows, by which they were
    /// clustered. The `error_factor` of noise-shaped codes reveals such a query.
    pub(crate) fn adjust_to_query(self, error_factor: Option<f32>) -> Self {
        let excess = error_factor.map_or(1.0, |factor| factor / TYPICAL_ERROR_FACTOR_MAX).max(1.0);
        Self(self.0.map(|depth| (depth as f32 * excess.powi(ATYPICAL_DEPTH_EXPONENT)) as u32))
    }

    /// Reports whether a segment of `row_count` clustered rows has cluster structure.
    pub(crate) fn has_structure(self, row_count: u32) -> bool {
        self.0[0] as f32 <= STRUCTURED_DEPTH_SHARE_MAX * row_count as f32
    }

    /// Returns the depth for any `neighbor_count`.
    fn interpolate_depth(&self, neighbor_count: f32) -> f32 {
        let mut previous = (0.0, self.0[0] as f32);
        for (count, depth) in NEIGHBOR_COUNTS.into_iter().zip(self.0) {
            let (count, depth) = (count as f32, depth as f32);
            if neighbor_count <= count {
                let fraction = (neighbor_count - previous.0) / (count - previous.0);
                return previous.1 + fraction * (depth - previous.1);
            }
            previous = (count, depth);
        }
        // Measured depths grow more slowly than the square root of the neighbor count.
        (previous.1 * (neighbor_count / previous.0).sqrt()).max(8.0 * neighbor_count)
    }
}

/// Decides when a walk over the ranked clusters has covered the k nearest matches.
///
/// Where a fraction `s` of the rows match, those are among the `k / s` nearest rows. A filter that
/// opposes the query also excludes rows ahead of them; the depth is that of both counts together.
pub(crate) struct ProbeProgress {
    depths: ProbeDepths,
    neighbor_count: f32,
    /// The fraction of the segment's rows that match.
    selectivity: f32,
    visited_count: f32,
    /// The rows of the visited clusters that have a match.
    probed_count: f32,
    match_count: f32,
    /// The most rows by which a prefix of the ranking was longer than its matches explain.
    excluded_count: f32,
}

impl ProbeProgress {
    pub(crate) fn new(depths: ProbeDepths, neighbor_count: usize, selectivity: f32) -> Self {
        Self {
            depths,
            neighbor_count: neighbor_count as f32,
            selectivity,
            visited_count: 0.0,
            probed_count: 0.0,
            match_count: 0.0,
            excluded_count: 0.0,
        }
    }

    /// Records the next cluster of the ranking.
    pub(crate) fn add_cluster(&mut self, row_count: usize, match_count: f32) {
        self.visited_count += row_count as f32;
        self.probed_count += if match_count > 0.0 { row_count as f32 } else { 0.0 };
        self.match_count += match_count;
        if self.match_count <= LEADING_MATCHES_PER_NEIGHBOR * self.neighbor_count {
            // A filter that is independent of the vectors yields a binomial number of matches.
            let expected_count = self.visited_count * self.selectivity;
            let deviation = (expected_count * (1.0 - self.selectivity)).sqrt();
            let missing_count = expected_count - 2.0 * deviation - self.match_count;
            self.excluded_count = self.excluded_count.max(missing_count / self.selectivity);
        }
    }

    /// Returns the number of leading rows whose lack of matches chance does not explain.
    pub(crate) fn get_excluded_count(&self) -> f32 {
        self.excluded_count
    }

    /// Returns the share of matches in the recorded clusters, relative to that in the segment.
    pub(crate) fn compute_relative_density(&self) -> f32 {
        self.match_count / (self.visited_count * self.selectivity)
    }

    /// Reports whether the recorded clusters, of which some has a match, suffice.
    pub(crate) fn is_deep_enough(&self) -> bool {
        let unfiltered_count = self.neighbor_count * self.probed_count / self.match_count;
        self.probed_count >= self.depths.interpolate_depth(unfiltered_count + self.excluded_count)
    }
}
