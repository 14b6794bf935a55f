//! Selects candidates from the codes of all segments together, and reranks them.

use super::candidates::{Candidate, CandidateCollector};
use super::column::{Column, MatchingRows};
use super::match_counts::MatchCounts;
use super::probe::Probe;
use super::rerank::select_rerank_rows;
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
/// hold neighbors, so the bounds are widened.
const DENSE_CANDIDATE_RATIO: usize = 10;
const DENSE_ERROR_COUNT: f32 = 1.6;

/// With fewer candidates per neighbor, a refuted threshold is a marginal miss, and adds no round.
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
const SCATTERED_TIE_COUNT_MIN: usize = 32;

/// Half as many equal estimates reveal equal vectors before their rows are read. The first pass then
/// widens their bounds, which completes a tie of up to this many rows without a further round.
const EQUAL_VECTOR_ERROR_COUNT: f32 = 3.0;
const PROBED_TIE_COUNT_MAX: usize = 512;

/// A search for further ties probes for this multiple of the rows found so far.
const TIE_GROWTH_FACTOR: usize = 8;
const TIE_ERROR_COUNT: f32 = 4.5;

/// The rounding error of an estimated distance, relative to it and to the query's norm.
const ROUNDING_ERROR_RATIO: f32 = 1e-5;

/// Reads the codes of a filtered search in the filter's own round, if the root can choose them.
pub(super) async fn probe_by_bounds<'a>(
    column: &Column<'a>,
    search: &VectorSearch<'_>,
    query: &[f32],
) -> Result<Option<Probe<'a>>> {
    let Some(copy) = column.copy.as_ref().filter(|copy| copy.is_sufficient) else {
        return Ok(None);
    };
    let live_mask = (!copy.is_preferred).then(|| column.get_live_mask()).flatten();
    let counts = MatchCounts::Bounded(&copy.bounds, live_mask.as_ref());
    let neighbor_count = search.top_k.max(PLANNED_NEIGHBOR_COUNT_MIN);
    Probe::read(column, counts, query, neighbor_count, true).await.map(Some)
}

/// A search whose matches are known.
pub(super) struct ApproximateSearch<'a> {
    pub(super) rows: &'a [MatchingRows<'a>],
    pub(super) search: &'a VectorSearch<'a>,
    /// The normalized query.
    pub(super) query: &'a [f32],
    pub(super) is_filtered: bool,
}

/// The probe of each column that has one.
type Probes<'a> = Vec<Option<Probe<'a>>>;

impl<'a> ApproximateSearch<'a> {
    /// Returns the nearest rows and their ties, zero vectors excepted. `probes` are the results of
    /// [`probe_by_bounds`], if there is a filter.
    pub(super) async fn find_neighbors(&self, probes: Probes<'a>) -> Result<Vec<Neighbor>> {
        let Self { rows, search, query, .. } = *self;
        let match_count: usize = rows.iter().map(MatchingRows::count_clustered_matches).sum();
        if match_count / 2 <= search.top_k.max(PLANNED_NEIGHBOR_COUNT_MIN) {
            let positions = rows.iter().map(|rows| rows.list_scored_positions(0));
            return score_positions(rows, positions.collect(), search).await;
        }
        let (mut neighbors, has_equal_vectors) = self.find_nearest(probes).await?;
        let tie_count_min =
            if has_equal_vectors { PROBED_TIE_COUNT_MAX } else { SCATTERED_TIE_COUNT_MIN };
        let mut probed_count = 0;
        while let Some(first_tie) = neighbors.iter().nth_back(tie_count_min - 1)
            && neighbors.last().is_some_and(|last| last.distance == first_tie.distance)
            && 2 * neighbors.len() > probed_count
        {
            probed_count = TIE_GROWTH_FACTOR * neighbors.len();
            let distance = convert_to_squared_distance(search.metric, first_tie.distance).sqrt();
            let query_norm = Simd::detect().compute_dot_product(query, query).sqrt();
            let threshold = (distance + ROUNDING_ERROR_RATIO * (distance + query_norm)).powi(2);
            let collector = CandidateCollector::new(usize::MAX, TIE_ERROR_COUNT, threshold);
            neighbors = self.extend_neighbors(neighbors, probed_count, collector).await?;
        }
        Ok(neighbors)
    }

    /// Returns the nearest rows, in one pass or two, and whether many candidates had equal vectors.
    ///
    /// The first pass assumes that few rows are about as far as the last neighbor. Where thousands
    /// are, as behind a filter that excludes all nearer rows, the smallest estimates are merely the
    /// largest errors. The exact distances then refute its threshold, and give a second pass a true
    /// one. Ranges of keys cannot express such a filter, but deletions can.
    async fn find_nearest(&self, probes: Probes<'a>) -> Result<(Vec<Neighbor>, bool)> {
        let Self { rows, search, .. } = *self;
        let neighbor_count = search.top_k.max(PLANNED_NEIGHBOR_COUNT_MIN);
        let are_counts_exact = probes.iter().all(Option::is_none);
        let probes = self.complete_probes(probes, neighbor_count, true).await?;
        let oppositions = probes.iter().flatten().map(|probe| probe.opposition);
        let is_among_deletions = !are_counts_exact
            && (probes.iter().zip(rows))
                .any(|(probe, rows)| probe.as_ref().is_some_and(|p| p.is_among_deletions(rows)));
        let is_opposed =
            is_among_deletions || oppositions.clone().any(|opposition| opposition.is_opposed);
        let temperature =
            oppositions.filter_map(|opposition| opposition.temperature).reduce(f32::max);
        // Deleting the results of a search leaves a cutoff too.
        let may_have_cutoff =
            is_among_deletions || (are_counts_exact && (self.is_filtered || temperature.is_some()));

        let scan_codes = |error_count| {
            self.scan_probes(
                &probes,
                CandidateCollector::new(neighbor_count, error_count, f32::INFINITY),
            )
        };
        let mut scan = scan_codes(FIRST_PASS_ERROR_COUNT);
        let candidate_ratio = scan.candidates.len() / neighbor_count;
        let mut repeated = list_repeated_estimates(&scan.candidates, SCATTERED_TIE_COUNT_MIN / 2);
        let has_equal_vectors = !repeated.is_empty();
        if has_equal_vectors {
            let collector =
                CandidateCollector::new(neighbor_count, EQUAL_VECTOR_ERROR_COUNT, scan.threshold);
            repeated = list_repeated_estimates(&self.scan_probes(&probes, collector).candidates, 2);
        }
        if candidate_ratio >= DENSE_CANDIDATE_RATIO {
            scan = scan_codes(DENSE_ERROR_COUNT);
        }
        let largest =
            rows.iter().zip(&probes).max_by_key(|(rows, _)| rows.column.index.get_vector_count());
        let is_complete =
            largest.and_then(|(_, probe)| probe.as_ref()).is_some_and(Probe::has_all_matches);
        scan.candidates = select_rerank_rows(rows, scan.candidates, neighbor_count, is_complete);
        scan.candidates.extend(repeated);
        drop(probes);
        if !may_have_cutoff || has_equal_vectors {
            return Ok((
                score_positions(rows, scan.into_positions(), search).await?,
                has_equal_vectors,
            ));
        }

        let has_many_candidates = candidate_ratio >= SECOND_PASS_CANDIDATE_RATIO_MIN;
        let threshold = scan.threshold;
        let extended_search =
            VectorSearch { top_k: neighbor_count + EXTRA_DISTANCE_COUNT, ..*search };
        let mut neighbors = score_positions(rows, scan.into_positions(), &extended_search).await?;
        let squared_distances: Vec<_> = neighbors
            .iter()
            .map(|n| convert_to_squared_distance(search.metric, n.distance))
            .collect();
        retain_nearest(&mut neighbors, search.top_k);
        let get_squared_distance =
            |rank: usize| squared_distances.get(rank).copied().unwrap_or(0.0);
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
            return Ok((neighbors, false));
        }

        let probed_count = if is_refuted {
            SECOND_PASS_NEIGHBOR_COUNT
        } else {
            SECOND_PASS_NEIGHBOR_COUNT.min(neighbor_count * TRUNCATED_NEIGHBOR_FACTOR)
        };
        let (probed_count, threshold) =
            (probed_count.max(neighbor_count), get_squared_distance(last_rank));
        let collector = CandidateCollector::new(probed_count, SECOND_PASS_ERROR_COUNT, threshold);
        Ok((self.extend_neighbors(neighbors, probed_count, collector).await?, false))
    }

    /// Returns the nearest of `neighbors` and of what `collector` finds in a probe for `probed_count`.
    async fn extend_neighbors(
        &self,
        mut neighbors: Vec<Neighbor>,
        probed_count: usize,
        collector: CandidateCollector,
    ) -> Result<Vec<Neighbor>> {
        let probes = self.complete_probes(Vec::new(), probed_count, false).await?;
        let positions = self.scan_probes(&probes, collector).into_positions();
        drop(probes);
        // The collector may reject an earlier row, whose distance is the threshold itself.
        neighbors.extend(score_positions(self.rows, positions, self.search).await?);
        retain_nearest(&mut neighbors, usize::MAX);
        neighbors.dedup();
        retain_nearest(&mut neighbors, self.search.top_k);
        Ok(neighbors)
    }

    /// Probes the columns that have matches, but no element of `probes`.
    async fn complete_probes(
        &self,
        mut probes: Probes<'a>,
        neighbor_count: usize,
        may_drop_clusters: bool,
    ) -> Result<Probes<'a>> {
        probes.resize_with(self.rows.len(), || None);
        let mut reads = Vec::with_capacity(probes.len());
        for (rows, probe) in self.rows.iter().zip(probes) {
            reads.push(async move {
                if probe.is_some() || rows.count_clustered_matches() == 0 {
                    return Ok(probe);
                }
                let counts = MatchCounts::Exact(rows);
                Probe::read(rows.column, counts, self.query, neighbor_count, may_drop_clusters)
                    .await
                    .map(Some)
            });
        }
        try_join_all(reads).await
    }

    /// Scans all segments against the threshold of one `collector`.
    fn scan_probes(&self, probes: &Probes<'a>, mut collector: CandidateCollector) -> Scan {
        let mut unscanned = Vec::with_capacity(probes.len());
        for ((rows, probe), column_index) in self.rows.iter().zip(probes).zip(0..) {
            let mut positions =
                rows.list_scored_positions(rows.column.index.header.clustered_count);
            if let Some(probe) = probe {
                positions.extend(probe.scan_codes(rows, column_index, &mut collector));
            }
            unscanned.push(positions);
        }
        let (candidates, threshold) = collector.finish();
        Scan { unscanned, candidates, threshold }
    }
}

/// The rows to score exactly.
struct Scan {
    /// The positions of each column that are scored whatever their distance.
    unscanned: Vec<Vec<u32>>,
    candidates: Vec<Candidate>,
    /// The estimated upper bound of the squared distance of the last neighbor.
    threshold: f32,
}

impl Scan {
    fn into_positions(mut self) -> Vec<Vec<u32>> {
        for candidate in self.candidates {
            self.unscanned[candidate.column_index as usize].push(candidate.position);
        }
        for positions in &mut self.unscanned {
            positions.sort_unstable();
            positions.dedup();
        }
        self.unscanned
    }
}

/// Returns the `candidates` whose estimate occurs at least `count_min` times.
fn list_repeated_estimates(candidates: &[Candidate], count_min: usize) -> Vec<Candidate> {
    if candidates.len() < count_min {
        return Vec::new();
    }
    let mut sorted = candidates.to_vec();
    sorted.sort_unstable_by_key(|candidate| candidate.estimate.to_bits());
    let runs = sorted.chunk_by(|a, b| a.estimate == b.estimate);
    runs.filter(|run| run.len() >= count_min).flatten().copied().collect()
}
