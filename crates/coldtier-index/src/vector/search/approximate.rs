//! Selects candidates from the codes of all segments together, and reranks them.

use super::candidates::CandidateCollector;
use super::column::MatchingRows;
use super::probe::probe_clusters;
use super::truncation::{EXTRA_DISTANCE_COUNT, are_distances_truncated};
use super::{Neighbor, VectorSearch, retain_nearest, score_positions};
use crate::model::Result;
use crate::plan::try_join_all;
use crate::vector::depth::NEIGHBOR_COUNTS;
use crate::vector::simd::Simd;
use crate::vector::space::convert_to_squared_distance;

/// A search for fewer neighbors is planned as one for this many, since each miss then costs more.
const PLANNED_NEIGHBOR_COUNT_MIN: usize = NEIGHBOR_COUNTS[0];

/// The distance between an estimate and its bounds, in standard errors. It yields 1.5 to 2
/// candidates per neighbor, which miss about 1% of the scanned neighbors.
const FIRST_PASS_ERROR_COUNT: f32 = 1.2;

/// With this many candidates per neighbor, the rows just beyond the bounds are numerous enough to
/// hold neighbors, so the bounds are widened. Behind an opposing filter, their number rises faster.
const DENSE_CANDIDATE_RATIO: usize = 40;
const OPPOSED_DENSE_CANDIDATE_RATIO: usize = 10;
const DENSE_ERROR_COUNT: f32 = 1.6;

/// With fewer candidates per neighbor, a refuted threshold is a marginal miss, not worth a round.
const SECOND_PASS_CANDIDATE_RATIO_MIN: usize = 4;

/// The second pass keeps 99% of the rows at its threshold, up to about 20,000 candidates.
const SECOND_PASS_ERROR_COUNT: f32 = 2.3;
const SECOND_PASS_NEIGHBOR_COUNT: usize = 4096;

/// The temperature without a neighbor model, relative to the squared distance of the last neighbor.
const DEFAULT_TEMPERATURE_RATIO: f32 = 0.025;

/// Behind a cutoff on the distance, the neighbors lie in any cluster that reaches it, so a second
/// pass probes for this multiple of their count. See `journal/filters.md`.
const TRUNCATED_NEIGHBOR_FACTOR: usize = 32;

/// From this many rows that tie with the last neighbor, further ones may lie in other clusters or
/// beyond the bounds. Fewer equal vectors share a cluster and an estimate.
const SCATTERED_TIE_COUNT_MIN: usize = 20;

/// A search for further ties probes for this multiple of the rows found so far.
const TIE_GROWTH_FACTOR: usize = 8;
const TIE_ERROR_COUNT: f32 = 5.0;

/// The rounding error of an estimated distance, relative to it and to the query's norm.
const ROUNDING_ERROR_RATIO: f32 = 1e-5;

/// The parameters of one selection of candidates.
struct Pass {
    /// The number of neighbors for which clusters and candidates are chosen.
    neighbor_count: usize,
    /// The distance between an estimate and its bounds, in standard errors.
    error_count: f32,
    /// A known upper bound of the squared distance of the last neighbor.
    threshold: f32,
    /// Whether the probe may omit isolated clusters.
    may_drop_clusters: bool,
    /// Whether every row that may be within `threshold` is a candidate.
    is_unlimited: bool,
}

/// The outcome of one selection of candidates.
struct Candidates {
    /// The positions to score exactly in each segment.
    positions: Vec<Vec<u32>>,
    /// The number of those that codes selected. The others are scored whatever their distance.
    candidate_count: usize,
    /// The estimated upper bound of the squared distance of the last neighbor.
    threshold: f32,
    /// Whether the filter excludes rows near the query in particular.
    is_opposed: bool,
    /// The highest temperature that a probe reports.
    temperature: Option<f32>,
}

/// Returns the nearest rows to the normalized `query` and their ties, zero vectors excepted.
pub(super) async fn search_approximately(
    rows: &[MatchingRows<'_>],
    search: &VectorSearch<'_>,
    query: &[f32],
) -> Result<Vec<Neighbor>> {
    let match_count: usize = rows.iter().map(MatchingRows::count_clustered_matches).sum();
    if match_count / 2 <= search.top_k.max(PLANNED_NEIGHBOR_COUNT_MIN) {
        let positions = rows.iter().map(|rows| rows.list_scored_positions(0));
        return score_positions(rows, positions.collect(), search).await;
    }
    let mut neighbors = find_nearest(rows, search, query).await?;
    let mut probed_count = 0;
    while let Some(first_tie) = neighbors.iter().nth_back(SCATTERED_TIE_COUNT_MIN - 1)
        && neighbors.last().is_some_and(|last| last.distance == first_tie.distance)
        && 2 * neighbors.len() > probed_count
    {
        probed_count = TIE_GROWTH_FACTOR * neighbors.len();
        let distance = convert_to_squared_distance(search.metric, first_tie.distance).sqrt();
        let query_norm = Simd::detect().compute_dot_product(query, query).sqrt();
        let pass = Pass {
            neighbor_count: probed_count,
            error_count: TIE_ERROR_COUNT,
            threshold: (distance + ROUNDING_ERROR_RATIO * (distance + query_norm)).powi(2),
            may_drop_clusters: false,
            is_unlimited: true,
        };
        neighbors = extend_neighbors(rows, search, query, &pass, neighbors).await?;
    }
    Ok(neighbors)
}

/// Returns the nearest rows, in one pass or two.
///
/// The first pass assumes that few rows are about as far as the last neighbor. Where thousands
/// are, as behind a filter that excludes all nearer rows, the smallest estimates are merely the
/// largest errors. The exact distances then refute its threshold, and give a second pass a true one.
async fn find_nearest(
    rows: &[MatchingRows<'_>],
    search: &VectorSearch<'_>,
    query: &[f32],
) -> Result<Vec<Neighbor>> {
    let neighbor_count = search.top_k.max(PLANNED_NEIGHBOR_COUNT_MIN);
    let pass = Pass {
        neighbor_count,
        error_count: FIRST_PASS_ERROR_COUNT,
        threshold: f32::INFINITY,
        may_drop_clusters: true,
        is_unlimited: false,
    };
    let mut candidates = select_candidates(rows, query, &pass).await?;
    let dense_ratio =
        if candidates.is_opposed { OPPOSED_DENSE_CANDIDATE_RATIO } else { DENSE_CANDIDATE_RATIO };
    if candidates.candidate_count / dense_ratio >= neighbor_count {
        let pass = Pass { error_count: DENSE_ERROR_COUNT, ..pass };
        candidates = select_candidates(rows, query, &pass).await?;
    }
    let Candidates { positions, candidate_count, threshold, is_opposed, temperature } = candidates;
    let extended_search = VectorSearch { top_k: neighbor_count + EXTRA_DISTANCE_COUNT, ..*search };
    let mut neighbors = score_positions(rows, positions, &extended_search).await?;
    let squared_distances: Vec<_> =
        neighbors.iter().map(|n| convert_to_squared_distance(search.metric, n.distance)).collect();
    retain_nearest(&mut neighbors, search.top_k);
    let get_squared_distance = |rank: usize| squared_distances.get(rank).copied().unwrap_or(0.0);
    let has_many_candidates = candidate_count / SECOND_PASS_CANDIDATE_RATIO_MIN >= neighbor_count;
    // Without an opposing filter, a last neighbor beyond the threshold is chance; half are not.
    let last_rank = neighbors.len().saturating_sub(1);
    let tested_rank = if is_opposed { last_rank } else { last_rank / 2 };
    let is_refuted = has_many_candidates && get_squared_distance(tested_rank) > threshold;
    let default_temperature = DEFAULT_TEMPERATURE_RATIO * get_squared_distance(last_rank);
    let temperature = temperature.or(has_many_candidates.then_some(default_temperature));
    let is_truncated = is_opposed
        && temperature.is_some_and(|temperature| {
            are_distances_truncated(&squared_distances, search.top_k, temperature)
        });
    if !(is_refuted || is_truncated) {
        return Ok(neighbors);
    }

    let second_pass_count = if is_refuted {
        SECOND_PASS_NEIGHBOR_COUNT
    } else {
        SECOND_PASS_NEIGHBOR_COUNT.min(neighbor_count * TRUNCATED_NEIGHBOR_FACTOR)
    };
    let pass = Pass {
        neighbor_count: neighbor_count.max(second_pass_count),
        error_count: SECOND_PASS_ERROR_COUNT,
        threshold: get_squared_distance(last_rank),
        may_drop_clusters: false,
        is_unlimited: false,
    };
    extend_neighbors(rows, search, query, &pass, neighbors).await
}

/// Returns the nearest of `neighbors` and of the candidates of a further `pass`.
async fn extend_neighbors(
    rows: &[MatchingRows<'_>],
    search: &VectorSearch<'_>,
    query: &[f32],
    pass: &Pass,
    mut neighbors: Vec<Neighbor>,
) -> Result<Vec<Neighbor>> {
    let positions = select_candidates(rows, query, pass).await?.positions;
    // The pass may reject an earlier row, whose distance is the threshold itself.
    neighbors.extend(score_positions(rows, positions, search).await?);
    retain_nearest(&mut neighbors, usize::MAX);
    neighbors.dedup();
    retain_nearest(&mut neighbors, search.top_k);
    Ok(neighbors)
}

/// Scans all segments against one threshold.
async fn select_candidates(
    rows: &[MatchingRows<'_>],
    query: &[f32],
    pass: &Pass,
) -> Result<Candidates> {
    let probes = try_join_all(rows.iter().map(|rows| async move {
        if rows.count_clustered_matches() == 0 {
            return Ok(None);
        }
        probe_clusters(rows, query, pass.neighbor_count, pass.may_drop_clusters).await.map(Some)
    }))
    .await?;

    let is_opposed = probes.iter().flatten().any(|probe| probe.is_opposed);
    let temperature =
        probes.iter().flatten().filter_map(|probe| probe.temperature).reduce(f32::max);
    let collected_count = if pass.is_unlimited { usize::MAX } else { pass.neighbor_count };
    let mut collector = CandidateCollector::new(collected_count, pass.threshold);
    let mut positions = Vec::with_capacity(rows.len());
    for (column_index, (rows, probe)) in rows.iter().zip(probes).enumerate() {
        let mut unscanned = rows.list_scored_positions(rows.column.index.header.clustered_count);
        if let Some(probe) = probe {
            probe.scan_clusters(rows, column_index as u32, pass.error_count, &mut collector);
            unscanned.extend(probe.direct_positions);
        }
        positions.push(unscanned);
    }
    let candidates = collector.trim_candidates();
    let candidate_count = candidates.len();
    for candidate in candidates {
        positions[candidate.column_index as usize].push(candidate.position);
    }
    let threshold = collector.get_threshold();
    Ok(Candidates { positions, candidate_count, threshold, is_opposed, temperature })
}
