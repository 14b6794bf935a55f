//! Chooses, reads and scans the [short codes](crate::vector::short_codes) of a probe.
//!
//! A probe reads the full codes of its most promising clusters. Their estimates predict the distance of the
//! last neighbor, and the short codes of its other clusters only add the rows that may be within it.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::candidates::{Candidate, CandidateCollector};
use super::column::{Column, MatchingRows};
use crate::format::size_threshold::resolve_threshold;
use crate::model::{Result, SearchDepth};
use crate::simd::{BLOCK_ROW_COUNT, Simd, UpcomingBlocks, iterate_set_bits};
use crate::vector::cluster_selection::{Selection, select_at_price, select_short_clusters};
use crate::vector::codes::get_scale;
use crate::vector::prepared::PreparedQuery;
use crate::vector::short_codes::{BlockFactors, ShortQuery};

/// The axes fit a query if they omit at most this much more of it than of the rows. Its neighbors could
/// otherwise share only the omitted directions with it.
const OMITTED_SHARE_EXCESS_MAX: f32 = 0.15;

/// A cluster is worth its full codes at this share of the probe's price. The price rises until they have this
/// share of the mass, and so enough neighbors to predict the distance.
const FULL_PRICE_SHARE: f32 = 0.1;
const FULL_MASS_SHARE_MIN: f32 = 0.25;

/// Further clusters are worth their short codes at this share of the price. They replace the neighbors that
/// short codes miss.
const SHORT_PRICE_SHARE: f32 = 0.25;

/// Short codes must save the cost of their further rows, which is about this many requests. The units of a
/// shared search divide those rows among them.
const FURTHER_ROW_COUNT: usize = 64;
const SHARED_FURTHER_ROW_COUNT: usize = 12;

/// An estimate assumes that the omitted directions bring a row as near as the others do. Most are therefore
/// too near, and a bound only allows for this many standard errors of the centroid's code.
const CENTROID_ERROR_COUNT: f32 = 0.7;

/// The error of a neighbor's estimate, which includes those directions, relative to the quantization error.
const NEIGHBOR_ERROR_FACTOR: f32 = 2.0;

/// The clusters of a probe whose short codes replace their full ones.
pub(super) struct ShortSelection {
    query: ShortQuery,
    cluster_indexes: Vec<u32>,
}

/// Divides `selection`, which is worth `price` for each unit of `masses`, into the clusters that keep their
/// full codes and the others. The cost of the former then includes the latter.
pub(super) fn split_selection(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    masses: &[f32],
    selection: &mut Selection,
    price: f32,
    depth: SearchDepth,
) -> Option<ShortSelection> {
    let row_count = if column.is_shared { SHARED_FURTHER_ROW_COUNT } else { FURTHER_ROW_COUNT };
    let row_cost = resolve_threshold(row_count) as f32 * column.get_request_cost();
    let selected_cost = match selection {
        Selection::Clusters(_, cost) => *cost,
        Selection::All => column.index.get_clusters_length() as f32,
    };
    if selected_cost <= row_cost {
        return None;
    }
    let short_query = query.project_short_query()?;
    let ShortQuery { header, omitted_share, .. } = short_query;
    let is_spanned = omitted_share <= header.omitted_share + OMITTED_SHARE_EXCESS_MAX;
    if !is_spanned {
        return None;
    }
    let mut price_share = FULL_PRICE_SHARE * depth.0;
    let sum_finite = |x: f32, _| if x.is_finite() { x } else { 0.0 };
    let total_mass = Simd::detect().sum_terms(masses, masses, sum_finite);
    let (full_indexes, full_cost) = loop {
        match (price_share < 1.0).then(|| select_at_price(query, masses, price_share * price))? {
            (Selection::All, _) => return None,
            (Selection::Clusters(indexes, cost), unread_mass)
                if unread_mass <= (1.0 - FULL_MASS_SHARE_MIN) * total_mass =>
            {
                break (indexes, cost);
            }
            _ => price_share *= 1.6,
        }
    };
    let mut masses = masses.to_vec();
    let require_cluster = |mass: &mut f32| *mass = if *mass > 0.0 { f32::INFINITY } else { 0.0 };
    match selection {
        Selection::Clusters(indexes, _) => {
            indexes.iter().for_each(|&index| require_cluster(&mut masses[index as usize]));
        }
        Selection::All => masses.iter_mut().for_each(require_cluster),
    }
    full_indexes.iter().for_each(|&index| masses[index as usize] = 0.0);
    let (cluster_indexes, short_cost) =
        select_short_clusters(query, header, &masses, SHORT_PRICE_SHARE * price);
    let cost = full_cost + short_cost;
    (cost + row_cost <= selected_cost).then(|| {
        *selection = Selection::Clusters(full_indexes, cost);
        ShortSelection { query: short_query, cluster_indexes }
    })
}

/// The short codes that a probe has read.
pub(super) struct ShortProbe {
    query: ShortQuery,
    /// The ascending indexes of the clusters, and their positions and blocks.
    pub(super) cluster_indexes: Vec<u32>,
    clusters: Vec<(Range<u32>, Bytes)>,
}

impl ShortSelection {
    pub(super) async fn read_codes(
        self,
        column: &Column<'_>,
        query: &PreparedQuery<'_>,
    ) -> Result<ShortProbe> {
        let (index, directory) = (column.index, query.get_directory());
        let locate_cluster = |&cluster_index: &u32| {
            let (row_count, block_count) = (index.header.clustered_count, index.header.block_count);
            let positions = directory.get_positions(cluster_index, row_count, block_count)?;
            let Range { start, end } = self.query.header.locate_blocks(positions.clone());
            Ok((positions, index.data_offset + start..index.data_offset + end))
        };
        let (positions, ranges): (Vec<_>, Vec<_>) =
            self.cluster_indexes.iter().map(locate_cluster).collect::<Result<_>>()?;
        let contents = column.read_codes(&ranges).await?;
        let clusters = positions.into_iter().zip(contents).collect();
        Ok(ShortProbe { query: self.query, cluster_indexes: self.cluster_indexes, clusters })
    }
}

/// A block of short codes with a matching row of one cluster.
struct MatchingBlock<'a> {
    bytes: &'a [u8],
    cluster_index: u32,
    /// The position of its first row, which may be of another cluster.
    start: u32,
    row_bits: u16,
}

impl ShortProbe {
    fn list_matching_blocks(
        &self,
        excluded: &FixedBitSet,
        rows: &MatchingRows<'_>,
    ) -> Vec<MatchingBlock<'_>> {
        let (size, block_length) = (BLOCK_ROW_COUNT as u32, self.query.header.get_block_length());
        let byte_count: usize = self.clusters.iter().map(|(_, bytes)| bytes.len()).sum();
        let mut blocks = Vec::with_capacity(byte_count / block_length);
        let clusters = self.cluster_indexes.iter().zip(&self.clusters);
        for (&cluster_index, (positions, bytes)) in clusters.filter(|c| !excluded[*c.0 as usize]) {
            let starts = (positions.start / size * size..).step_by(BLOCK_ROW_COUNT);
            for (bytes, start) in bytes.chunks_exact(block_length).zip(starts) {
                let row_bits = u16::MAX << positions.start.saturating_sub(start)
                    & u16::MAX >> (size - (positions.end - start).min(size))
                    & rows.mask.as_ref().map_or(u16::MAX, |mask| mask.get_block_bits(start));
                if row_bits != 0 {
                    blocks.push(MatchingBlock { bytes, cluster_index, start, row_bits });
                }
            }
        }
        blocks
    }

    /// Offers the near matches to `collector`, except those of the clusters `excluded`.
    pub(super) fn scan_codes(
        &self,
        query: &PreparedQuery<'_>,
        excluded: &FixedBitSet,
        rows: &MatchingRows<'_>,
        column_index: u32,
        collector: &mut CandidateCollector<'_>,
    ) {
        let (simd, blocks) = (Simd::detect(), self.list_matching_blocks(excluded, rows));
        rows.column.reader.record_scanned_codes(blocks.len() * BLOCK_ROW_COUNT);
        let ShortQuery { header, tables, .. } = &self.query;
        let centroid_errors = query.get_directory().list_scales(query.compute_unit_score_error());
        let (error_count, rounding_variance) =
            (collector.get_error_count(), tables.compute_rounding_variance());
        let centroid_error_count = error_count + CENTROID_ERROR_COUNT;
        simd.vectorize(
            #[inline(always)]
            || {
                let (mut cluster_index, mut unit_error, mut centroid_error) = (u32::MAX, 0.0, 0.0);
                let mut coefficients = tables.get_coefficients(0.0, 0.0);
                let mut lower_bounds = [0.0; BLOCK_ROW_COUNT];
                for (index, current) in blocks.iter().enumerate() {
                    if std::mem::replace(&mut cluster_index, current.cluster_index) != cluster_index
                    {
                        let distance =
                            query.squared_norm + query.cluster_scores[cluster_index as usize];
                        let variance = header.unit_error * header.unit_error * distance.abs();
                        unit_error = (variance + rounding_variance).sqrt();
                        centroid_error = centroid_errors[cluster_index as usize];
                        coefficients = tables.get_coefficients(
                            distance - centroid_error_count * centroid_error,
                            error_count * unit_error,
                        );
                    }
                    let factors = BlockFactors::decode_block(current.bytes);
                    let block = factors.open_block(current.bytes);
                    let near_bits = simd.score_block(
                        block,
                        UpcomingBlocks::find(index, |i| Some(blocks.get(i)?.bytes)),
                        tables.get_groups(),
                        &coefficients,
                        collector.get_threshold(),
                        &mut lower_bounds,
                    );
                    for lane in iterate_set_bits((near_bits & current.row_bits).into()) {
                        let lower_bound = lower_bounds[lane as usize];
                        let row_error = unit_error * get_scale(block, lane as usize);
                        let margin =
                            error_count * row_error + centroid_error_count * centroid_error;
                        collector.add_further_estimate(Candidate {
                            lower_bound,
                            estimate: lower_bound + margin,
                            error: NEIGHBOR_ERROR_FACTOR * (row_error + centroid_error),
                            scale: 0.0,
                            denoised_bound: 0.0,
                            column_index,
                            position: current.start + lane,
                        });
                    }
                }
            },
        );
    }
}
