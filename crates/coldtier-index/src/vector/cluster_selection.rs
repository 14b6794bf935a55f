//! Selects the clusters of one column whose [mass](super::cluster_model) is worth their cost.

use super::extents::{Prices, WeightedRange, compute_read_cost, select_ranges};
use super::prepared::PreparedQuery;
use crate::simd::{Simd, compute_mask, iterate_set_bits};

/// A cluster that is worth less than this share of its bytes is not scanned, even if a request covers it.
const SCANNED_VALUE_RATIO_MIN: f32 = 0.1;

/// A probe that costs this share of all clusters reads them all.
const WHOLE_SCAN_COST_SHARE: f32 = 0.7;

/// The clusters that a column reads next.
pub(crate) enum Selection {
    /// Ascending indexes, and their cost in bytes.
    Clusters(Vec<u32>, f32),
    All,
}

/// Returns the selection at `price` bytes for each unit of mass, and the mass that it leaves unread.
pub(crate) fn select_at_price(
    query: &PreparedQuery<'_>,
    masses: &[f32],
    price: f32,
) -> (Selection, f32) {
    let (index, directory) = (query.index, query.get_directory());
    let length = index.get_clusters_length() as f32;
    let mass_min = SCANNED_VALUE_RATIO_MIN * length / index.header.cluster_count as f32 / price;
    let (simd, masses) = (Simd::detect(), &masses[..index.header.cluster_count as usize]);
    // Whether a cluster is listed or read is unpredictable, so no loop branches on that.
    let mut indexes = Vec::with_capacity(512);
    simd.vectorize(
        #[inline(always)]
        || {
            for (masses, start) in masses.chunks(64).zip((0..).step_by(64)) {
                let mask = compute_mask(masses, |mass| mass > mass_min);
                indexes.extend(iterate_set_bits(mask).map(|bit| start + bit));
            }
        },
    );
    let mut ranges = Vec::from_iter(indexes.iter().map(|&cluster_index| WeightedRange {
        bytes: directory.get_byte_range(cluster_index, 0),
        weight: masses[cluster_index as usize],
    }));
    let request_cost = index.get_request_cost();
    let selection = select_ranges(&ranges, Prices { request_cost, bytes_per_weight: price });
    let mut unread_mass =
        simd.sum_terms(masses, masses, |mass, _| if mass > mass_min { 0.0 } else { mass });
    let mut read_count = 0;
    for (offset, is_read) in selection.into_iter().enumerate() {
        let weight_bits = ranges[offset].weight.to_bits();
        unread_mass += f32::from_bits(weight_bits & u32::from(is_read).wrapping_sub(1));
        (indexes[read_count], ranges[read_count]) = (indexes[offset], ranges[offset].clone());
        read_count += usize::from(is_read);
    }
    indexes.truncate(read_count);
    ranges.truncate(read_count);
    let cost = compute_read_cost(ranges.iter().map(|range| &range.bytes), request_cost);
    match cost < WHOLE_SCAN_COST_SHARE * length {
        true => (Selection::Clusters(indexes, cost), unread_mass),
        false => (Selection::All, 0.0),
    }
}
