//! How many rows of a segment a search must scan.

use serde::{Deserialize, Serialize};

/// The neighbor counts for which the depth is measured.
pub(super) const NEIGHBOR_COUNTS: [usize; 7] = [10, 20, 40, 80, 160, 320, 640];

/// The least depth. Scanning this many codes takes about 3 microseconds.
pub(super) const DEPTH_MIN: u32 = 2048;

/// For each of [`NEIGHBOR_COUNTS`], the number of rows, in order of cluster rank, among which a
/// query finds nearly all of that many nearest neighbors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ProbeDepths(pub(super) [u32; NEIGHBOR_COUNTS.len()]);

impl ProbeDepths {
    /// The depths of a segment that is always scanned whole.
    pub(super) const UNLIMITED: Self = Self([u32::MAX; NEIGHBOR_COUNTS.len()]);

    /// Returns the depth for any `neighbor_count`.
    pub(super) fn interpolate_depth(&self, neighbor_count: f32) -> f32 {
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
