//! Selects candidates from the codes of all segments together, reranks them, and verifies the result.
//!
//! The first probe and the first candidates are predictions. A search ends only when the distance of
//! its last neighbor confirms both: the unscored estimates and the [unread clusters](super::selection)
//! are expected to hold few rows within it. Until then, each round reads more clusters and rows. That
//! distance then selects the candidates of any [remaining clusters](super::scan_depth).

mod shared_steps;
pub(super) mod unordered_groups;

use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};

use self::unordered_groups::compute_nearest_error;
use super::candidates::{
    Candidate, CandidateCollector, CollectorLimits, FURTHER_CANDIDATE_COUNT_MAX,
};
use super::column::{Column, MatchingRows};
use super::compat::{CopySearch, read_neighbor_vectors};
use super::match_counts::MatchCounts;
use super::outlier_queries::{bound_omitted_error, is_query_outlier};
use super::probe::{Probe, read_probes, select_unread_clusters};
use super::row_selection::{compute_chance, drop_costly_candidates};
use super::scan_depth::{list_cluster_batches, scan_batches};
use super::selection::Goal;
use super::sharing::{Peers, Thresholds, UnitEstimates};
use super::ties::SURPLUS_TIE_COUNT_MAX;
use super::{Neighbor, VectorSearch, retain_nearest, score_positions};
use crate::model::{DistanceMetric, Result, SearchDepth};
use crate::plan::try_join_all;
use crate::vector::chance::compute_logarithm;
use crate::vector::space::convert_to_squared_distance;

/// A search for fewer neighbors is planned as one for this many, since each miss then costs more.
const PLANNED_NEIGHBOR_COUNT_MIN: usize = 10;

/// A further round follows if the unscored estimates are expected to hold this share of the neighbors.
const UNSCORED_SHARE_MAX: f32 = 0.2;

/// With more unscored candidates for each neighbor, their number need not grow exponentially.
const SHIFTED_CANDIDATE_RATIO_MAX: f32 = 16.0;

/// Probabilities do not hold where more than this share of all matches are candidates, as the estimates may
/// then be mere noise. No candidate is dropped, and a further round follows for an unscored estimate
/// within this many standard errors of the median neighbor's distance, or of the last neighbor's. Rows at
/// just those distances are scored with probabilities of 97% and 84%.
pub(super) const INFORMATIVE_CANDIDATE_SHARE_MAX: f32 = 0.125;
const MEDIAN_ERROR_COUNT: f32 = 1.9;
const LAST_ERROR_COUNT: f32 = 1.0;

/// From this many candidates per neighbor, the least estimates are partly the largest errors. The
/// predicted distance then rises by this many standard errors, and again with each doubling.
const DENSE_CANDIDATE_RATIO: usize = 6;
const DENSE_EXTRA_ERROR_COUNT: f32 = 0.3;

/// The errors of ten neighbors seldom exceed this multiple of their standard errors by chance.
pub(super) const CHANCE_ERROR_FACTOR_MAX: f32 = 1.8;

/// The most standard errors that one neighbor contributes to the error factor.
const ERROR_FACTOR_MAX: f32 = 100.0;

/// The copies of a vector are missed together. So a result in which this share or this number of the
/// distances repeat gets wider bounds.
const TIED_SHARE_MIN: f32 = 0.4;
const TIED_COUNT_MIN: f32 = 32.0;
const TIED_EXTRA_ERROR_COUNT: f32 = 0.8;

/// The same for an [outlier](super::outlier_queries).
const OUTLIER_EXTRA_ERROR_COUNT: f32 = 2.2;

/// The candidates of the remaining clusters that are scored first, to exclude most of any others.
const LEADING_CANDIDATE_COUNT: usize = 512;

/// The rows multiply with each standard error. So from this many candidates for each neighbor, only those
/// within this many errors of the last neighbor are scored. See `journal/ten-million-rows.md`.
const EXCESSIVE_CANDIDATE_RATIO: usize = 400;
const EXCESSIVE_ERROR_COUNT: f32 = 1.7;

/// A storage request for one row costs about as much as this many consecutive rows.
const ROWS_PER_REQUEST: u32 = 64;

/// The rounding error of an estimated distance, relative to it.
const ROUNDING_ERROR_RATIO: f32 = 2e-5;

/// The rounding error of an exact cosine distance, as a squared distance.
const COSINE_ROUNDING_ERROR: f32 = 5e-7;

/// Estimates of smaller squared distances lose their precision to underflow.
const ESTIMATED_DISTANCE_MIN: f32 = 1e-30;

impl Goal {
    pub(super) fn new(top_k: usize, depth: SearchDepth) -> Self {
        Self { neighbor_count: top_k.max(PLANNED_NEIGHBOR_COUNT_MIN), depth }
    }
}

fn create_goal(search: &VectorSearch<'_>) -> Goal {
    Goal::new(search.top_k, search.depth)
}

/// Returns the standard errors by which the predicted distance rises for the number of first candidates.
pub(super) fn compute_dense_error_count(candidate_count: usize, neighbor_count: usize) -> f32 {
    let density = candidate_count / (DENSE_CANDIDATE_RATIO * neighbor_count);
    DENSE_EXTRA_ERROR_COUNT * (2 * density).checked_ilog2().unwrap_or(0) as f32
}

/// Returns the standard errors by which the distance of a row is expected to exceed its estimate, since
/// more rows are beyond an estimate than within it.
///
/// If the rows within a distance grow by `exp(shift)` with each standard error, that is `shift`, and the
/// candidates within `z` errors of the last neighbor are `exp(z * shift + shift^2 / 2)` for each neighbor.
fn compute_error_shift(unscored_count: usize, neighbor_count: usize) -> f32 {
    let (ratio, z) =
        (unscored_count as f32 / neighbor_count as f32, CollectorLimits::FURTHER.lower_error_count);
    match ratio < SHIFTED_CANDIDATE_RATIO_MAX {
        true => (z * z + 2.0 * compute_logarithm(1.0 + ratio)).sqrt() - z,
        false => 0.0,
    }
}

/// Reports whether many of the `neighbor_count` least `distances` are equal.
pub(super) fn has_many_ties(mut distances: Vec<f32>, neighbor_count: usize) -> bool {
    distances.sort_unstable_by(f32::total_cmp);
    let last = distances.get(neighbor_count - 1).copied().unwrap_or(f32::INFINITY);
    let ties = distances.windows(2).filter(|pair| pair[0] == pair[1] && pair[0] <= last);
    ties.count() as f32 >= TIED_COUNT_MIN.min(TIED_SHARE_MIN * neighbor_count as f32)
}

/// Compares unscored candidates with the squared distances of the neighbors so far.
pub(super) struct UnscoredTest {
    pub(super) goal: Goal,
    pub(super) last_distance: f32,
    pub(super) median_distance: Option<f32>,
    pub(super) error_factor: f32,
    pub(super) extra_error_count: f32,
    pub(super) trusts_estimates: bool,
    /// Otherwise the errors may differ too widely for one [shift](compute_error_shift).
    pub(super) has_equal_norms: bool,
}

impl UnscoredTest {
    /// Reports whether the `unscored` candidates are too unlikely to be neighbors for a further round.
    pub(super) fn are_negligible(&self, unscored: &[Candidate]) -> bool {
        let Self { goal, last_distance, error_factor, .. } = *self;
        let has_small_share = || {
            let shift = match self.has_equal_norms {
                true => compute_error_shift(unscored.len(), goal.neighbor_count),
                false => 0.0,
            };
            let chances = unscored
                .iter()
                .map(|c| compute_chance(c, last_distance - shift * c.error, error_factor));
            chances.sum::<f32>() * goal.depth.0 <= UNSCORED_SHARE_MAX * goal.neighbor_count as f32
        };
        self.are_excluded(unscored)
            || self.trusts_estimates && last_distance.is_finite() && has_small_share()
    }

    /// Reports whether each of them is so by itself.
    pub(super) fn are_excluded(&self, unscored: &[Candidate]) -> bool {
        let widen_bound = |count: f32| self.error_factor * (count + self.extra_error_count);
        unscored.iter().all(|&Candidate { estimate, error, .. }| {
            estimate - widen_bound(LAST_ERROR_COUNT) * error > self.last_distance
                && Some(estimate - widen_bound(MEDIAN_ERROR_COUNT) * error) > self.median_distance
        })
    }
}

/// Reads the codes of a filtered search in the filter's own round, in the `columns` whose root can
/// choose them.
pub(super) async fn probe_by_bounds<'a>(
    columns: &[Column<'a>],
    search: &VectorSearch<'_>,
    query: &[f32],
) -> Result<Probes<'a>> {
    let planned = Vec::from_iter(columns.iter().filter_map(|column| {
        let copy = column.copy.as_ref().filter(|copy| copy.is_sufficient)?;
        Some((column, copy, (!copy.is_preferred).then(|| column.get_live_mask()).flatten()))
    }));
    let inputs = Vec::from_iter(planned.iter().map(|(column, copy, live_mask)| {
        (*column, MatchCounts::Bounded(&copy.bounds, live_mask.as_ref()))
    }));
    let mut probes = read_probes(&inputs, query, create_goal(search)).await?.into_iter();
    Ok(columns.iter().map(|column| column.is_planned_from_root().then(|| probes.next())?).collect())
}

/// A search whose matches are known.
pub(super) struct ApproximateSearch<'a> {
    pub(super) rows: &'a [MatchingRows<'a>],
    pub(super) search: &'a VectorSearch<'a>,
    /// The normalized query.
    pub(super) query: &'a [f32],
    /// The searches of the other units, if there are any.
    pub(super) peers: Option<&'a Peers>,
}

/// The probe of each column that has one.
type Probes<'a> = Vec<Option<Probe<'a>>>;

/// What the rounds so far have found.
struct Progress {
    neighbor_count: usize,
    /// The nearest scored rows and their ties, which may be of other units.
    neighbors: Vec<Neighbor>,
    /// The estimate and the standard error of those that were candidates.
    estimates: Vec<(Neighbor, Candidate)>,
    /// The positions of each column that were scored, or are surplus copies of a neighbor.
    scored: Vec<RoaringBitmap>,
    /// The squared distances of the scored rows, with the nearest ones of other units.
    scored_distances: Vec<f32>,
    /// The scored rows of a unit, until it has reported them.
    unreported_rows: Option<Vec<Neighbor>>,
    has_many_ties: bool,
    /// The result of [`is_query_outlier`] for the first candidates.
    is_query_outlier: Option<bool>,
    /// The true error of an estimate, relative to its standard error.
    error_factor: f32,
    /// The mean standard error of the nearest first candidates.
    nearest_error: f32,
    are_omitted_rows_checked: bool,
    are_estimates_uninformative: bool,
    /// The unscored candidates of other units, until this one has compared its own with the neighbors.
    foreign_candidates: Vec<Candidate>,
}

impl<'a> ApproximateSearch<'a> {
    /// Returns at least the nearest rows and their ties, zero vectors excepted. `probes` are the
    /// results of [`probe_by_bounds`], if there is a filter.
    pub(super) async fn find_neighbors(&self, probes: Probes<'a>) -> Result<Vec<Neighbor>> {
        let Self { rows, search, .. } = *self;
        let goal @ Goal { neighbor_count, .. } = create_goal(search);
        let match_count: usize = rows.iter().map(MatchingRows::count_clustered_matches).sum();
        if match_count / 2 <= neighbor_count {
            // The other units read their rows after this step, so these share that round.
            if let Some(peers) = self.peers.filter(|_| match_count > 0) {
                peers.exchange_estimates(UnitEstimates::default).await;
            }
            let positions = rows.iter().map(|rows| rows.list_scored_positions(0));
            return score_positions(rows, positions.collect(), search).await;
        }
        let mut probes = self.complete_probes(probes, goal).await?;
        let mut unscanned = Vec::from_iter(rows.iter().zip(&probes).map(|(rows, probe)| {
            let scanned_count = probe.as_ref().map(|_| rows.column.index.header.clustered_count);
            rows.list_scored_positions(scanned_count.unwrap_or(0))
        }));
        let mut progress = Progress {
            neighbor_count,
            neighbors: Vec::new(),
            estimates: Vec::new(),
            scored: vec![RoaringBitmap::new(); rows.len()],
            scored_distances: Vec::new(),
            unreported_rows: self.peers.map(|_| Vec::new()),
            has_many_ties: false,
            is_query_outlier: None,
            error_factor: 1.0,
            nearest_error: 0.0,
            are_omitted_rows_checked: false,
            are_estimates_uninformative: search.depth == SearchDepth::WHOLE_SCAN,
            foreign_candidates: Vec::new(),
        };
        // Until the units have exchanged their distances.
        let mut waiting_peers = self.peers;
        loop {
            let (mut candidates, own_threshold) = self.select_candidates(&probes, &progress);
            if progress.is_query_outlier.is_none() {
                let estimates = candidates.iter().map(|c| [c.estimate, c.error]).collect();
                progress.nearest_error = compute_nearest_error(estimates, neighbor_count);
            }
            let (mut threshold, mut dropped) = (own_threshold, Vec::new());
            let mut shared = None::<(&Peers, Thresholds)>;
            if let Some(peers) = waiting_peers {
                let thresholds = self.share_estimates(peers, &candidates, match_count).await;
                threshold = threshold.min(thresholds.candidate_distance);
                dropped.extend(candidates.extract_if(.., |c| c.lower_bound > threshold));
                shared = Some((peers, thresholds));
            }
            let mut distances = Vec::from_iter(self.iterate_squared_distances(&progress));
            distances.extend(candidates.iter().map(|candidate| candidate.estimate));
            if progress.detect_ties(distances) {
                continue;
            }
            if progress.is_query_outlier.is_none() {
                let is_outlier = is_query_outlier(rows, &probes, &candidates, neighbor_count);
                progress.is_query_outlier = Some(is_outlier);
                if is_outlier {
                    continue;
                }
            }
            // The unscanned rows of any unit may complete the neighbors.
            let is_threshold_pending = threshold.is_infinite()
                && (shared.is_some() || unscanned.iter().any(|positions| !positions.is_empty()));
            let clusters = match is_threshold_pending {
                true => vec![Vec::new(); rows.len()],
                false => select_unread_clusters(
                    &mut probes,
                    rows,
                    goal,
                    threshold,
                    progress.is_strict(),
                )?,
            };
            let is_extended = clusters.iter().any(|clusters| !clusters.is_empty());
            let is_extension_free = (rows.iter().zip(&clusters))
                .all(|(rows, clusters)| clusters.is_empty() || rows.column.are_clusters_free());
            progress.are_estimates_uninformative |= match shared {
                Some((_, thresholds)) => thresholds.are_estimates_uninformative,
                None => {
                    candidates.len() as f32 > INFORMATIVE_CANDIDATE_SHARE_MAX * match_count as f32
                }
            };
            self.drop_excessive_candidates(&mut candidates, &progress);
            if progress.neighbors.is_empty() && progress.trusts_estimates() {
                dropped.extend(match shared.map(|(_, thresholds)| thresholds.row_price) {
                    Some(Some(price)) => price.drop_candidates(&mut candidates, rows),
                    Some(None) => Vec::new(),
                    None => drop_costly_candidates(&mut candidates, rows, &probes, goal),
                });
            }
            self.request_digests(&probes, &candidates, &progress);
            if progress.neighbors.is_empty() {
                for (rows, probe) in self.iterate_probes_without_digests(&probes) {
                    rows.request_compared_codes(&probe.query)?;
                }
            }
            let extensions = (probes.iter_mut().zip(rows).zip(clusters)).filter_map(
                |((probe, rows), clusters)| {
                    Some(probe.as_mut()?.read_clusters(rows.column, clusters))
                },
            );
            let extension = try_join_all(Vec::from_iter(extensions));
            if is_extended && is_extension_free {
                extension.await?;
                continue;
            }
            let may_have_many_copies =
                progress.has_many_ties && candidates.len() > SURPLUS_TIE_COUNT_MAX;
            let is_unchanged = candidates.is_empty() && unscanned.iter().all(Vec::is_empty);
            let positions = unscanned.iter_mut().map(std::mem::take).collect();
            futures::try_join!(
                extension,
                self.score_candidates(&mut progress, candidates, positions)
            )?;
            if may_have_many_copies {
                self.add_equal_vectors(&probes, &mut progress, None).await?;
            }
            progress.foreign_candidates.clear();
            if let Some(shared) = shared {
                let is_complete = !(is_extended || is_threshold_pending);
                let thresholds = is_complete.then_some([threshold, own_threshold]);
                self.share_distances(shared, &mut probes, &mut progress, &dropped, thresholds)
                    .await?;
                waiting_peers = None;
                continue;
            }

            let is_verified = !(is_extended || is_threshold_pending)
                && (is_unchanged
                    || self.compute_distance_bound(&progress) < threshold
                        && self.are_negligible(&dropped, &progress));
            if is_verified && !std::mem::replace(&mut progress.are_omitted_rows_checked, true) {
                for select in [Self::select_misprojected_candidates, Self::select_group_candidates]
                {
                    let candidates = select(self, &probes, &progress);
                    if !candidates.is_empty() {
                        let positions = vec![Vec::new(); rows.len()];
                        self.score_candidates(&mut progress, candidates, positions).await?;
                    }
                }
            }
            let distances = self.iterate_squared_distances(&progress).collect();
            if is_verified
                && !progress.detect_ties(distances)
                && !self.detect_large_errors(&mut progress)
            {
                self.search_remaining_clusters(&mut probes, &mut progress).await?;
                let lacks_digests = self.iterate_probes_without_digests(&probes).next().is_some();
                let vectors = match lacks_digests {
                    true => read_neighbor_vectors(rows, &progress.neighbors, search).await?,
                    false => None,
                };
                let copy_search = CopySearch {
                    vectors: vectors.as_deref(),
                    distance_max: self.compute_distance_bound(&progress),
                    error_factor: progress.error_factor,
                };
                self.add_equal_vectors(&probes, &mut progress, Some(copy_search)).await?;
                return Ok(progress.neighbors);
            }
        }
    }

    /// Lets the digests that `candidates` may need share the round of their rows.
    fn request_digests(&self, probes: &Probes<'a>, candidates: &[Candidate], progress: &Progress) {
        for ((rows, probe), column_index) in self.rows.iter().zip(probes).zip(0..) {
            let Some(probe) = probe else { continue };
            let has_other_segments = candidates.iter().any(|c| c.column_index != column_index);
            let may_have_copies =
                |c: &Candidate| progress.has_many_ties || !probe.are_copies_adjacent(c.position);
            if has_other_segments || candidates.iter().any(may_have_copies) {
                rows.request_digests(has_other_segments);
            }
        }
    }

    fn iterate_probes_without_digests<'b>(
        &self,
        probes: &'b Probes<'a>,
    ) -> impl Iterator<Item = (&'a MatchingRows<'a>, &'b Probe<'a>)> {
        let columns = self.rows.iter().zip(probes).filter(|(rows, _)| !rows.column.has_digests());
        columns.filter_map(|(rows, probe)| Some((rows, probe.as_ref()?)))
    }

    /// Scores the unscored copies of the neighbors. A column without a probe has none, and one without
    /// digests needs `copy_search`.
    async fn add_equal_vectors(
        &self,
        probes: &Probes<'a>,
        progress: &mut Progress,
        copy_search: Option<CopySearch<'_>>,
    ) -> Result<()> {
        let (neighbors, neighbor_count) = (&progress.neighbors, progress.neighbor_count);
        let (mut lookups, has_many_ties) = (Vec::new(), progress.has_many_ties);
        let estimates = &progress.estimates;
        for ((rows, probe), scored) in self.rows.iter().zip(probes).zip(&mut progress.scored) {
            lookups.push(async move {
                match (probe, copy_search) {
                    (Some(probe), _) if rows.column.has_digests() => {
                        // The copies of these were candidates too.
                        let is_complete = |(neighbor, candidate): &&(Neighbor, Candidate)| {
                            !has_many_ties
                                && neighbor.segment_index == rows.column.segment_index
                                && probe.are_copies_adjacent(candidate.position)
                        };
                        let complete = estimates.iter().filter(is_complete);
                        let complete = FxHashSet::from_iter(complete.map(|pair| pair.0.digest));
                        let mut neighbors = neighbors.clone();
                        neighbors.retain(|neighbor| !complete.contains(&neighbor.digest));
                        rows.select_equal_vectors(&neighbors, neighbor_count, scored).await
                    }
                    (Some(probe), Some(search)) => {
                        rows.find_equal_codes(&probe.query, scored, search).await
                    }
                    _ => Ok(Vec::new()),
                }
            });
        }
        let positions = try_join_all(lookups).await?;
        self.score_candidates(progress, Vec::new(), positions).await
    }

    /// Probes the columns that have more than a few matches, but no element of `probes`.
    async fn complete_probes(&self, mut probes: Probes<'a>, goal: Goal) -> Result<Probes<'a>> {
        probes.resize_with(self.rows.len(), || None);
        let missing = self.rows.iter().zip(&mut probes).filter(|(rows, probe)| {
            probe.is_none() && rows.count_clustered_matches() > 0 && !rows.may_score_directly()
        });
        let (inputs, slots): (Vec<_>, Vec<_>) =
            missing.map(|(rows, slot)| ((rows.column, MatchCounts::Exact(rows)), slot)).unzip();
        for (slot, probe) in slots.into_iter().zip(read_probes(&inputs, self.query, goal).await?) {
            *slot = Some(probe);
        }
        Ok(probes)
    }

    fn iterate_squared_distances(&self, progress: &Progress) -> impl Iterator<Item = f32> {
        let metric = self.search.metric;
        progress.neighbors.iter().map(move |n| convert_to_squared_distance(metric, n.distance))
    }

    /// Returns the squared distance of the last neighbor plus its rounding error, or infinity while
    /// neighbors are missing.
    fn compute_distance_bound(&self, progress: &Progress) -> f32 {
        let last = self.iterate_squared_distances(progress).nth(progress.neighbor_count - 1);
        last.map_or(f32::INFINITY, |distance| distance + self.compute_rounding_error(distance))
    }

    /// Returns how far an estimate without quantization error may be from the exact squared `distance`.
    fn compute_rounding_error(&self, distance: f32) -> f32 {
        let error_min = match self.search.metric {
            DistanceMetric::CosineDistance => COSINE_ROUNDING_ERROR,
            DistanceMetric::EuclideanSquared => ESTIMATED_DISTANCE_MIN,
        };
        ROUNDING_ERROR_RATIO * distance + error_min
    }

    /// Returns the unscored rows to score next, and the squared distance up to which they suffice.
    fn select_candidates(&self, probes: &Probes<'a>, progress: &Progress) -> (Vec<Candidate>, f32) {
        let is_first = progress.scored.iter().all(RoaringBitmap::is_empty)
            && !progress.neighbors.iter().any(Neighbor::is_foreign);
        let mut limits = if is_first { CollectorLimits::FIRST } else { CollectorLimits::FURTHER };
        limits.lower_error_count = progress.widen_bound(limits.lower_error_count);
        let bound = self.compute_distance_bound(progress);
        let scan_probes = |limits| {
            let mut collector =
                CandidateCollector::new(progress.neighbor_count, limits, bound, &progress.scored);
            for ((rows, probe), column_index) in self.rows.iter().zip(probes).zip(0..) {
                probe.iter().for_each(|probe| probe.scan_codes(rows, column_index, &mut collector));
            }
            collector.into_candidates()
        };
        let (mut candidates, mut threshold) = scan_probes(limits);
        let extra_count = compute_dense_error_count(candidates.len(), progress.neighbor_count);
        if is_first && extra_count > 0.0 && !progress.is_strict() {
            limits.upper_error_count += extra_count;
            (candidates, threshold) = scan_probes(limits);
        }
        if threshold == bound && self.are_negligible(&candidates, progress) {
            candidates.clear();
        }
        (candidates, threshold)
    }

    /// Narrows the bounds of `candidates` if they are very many, as for a query unlike any row.
    fn drop_excessive_candidates(&self, candidates: &mut Vec<Candidate>, progress: &Progress) {
        let count_max =
            (EXCESSIVE_CANDIDATE_RATIO * progress.neighbor_count) as f32 * self.search.depth.0;
        if progress.trusts_estimates() && candidates.len() as f32 > count_max {
            let bound = self.compute_distance_bound(progress);
            let error_count = progress.widen_bound(EXCESSIVE_ERROR_COUNT);
            candidates.retain(|c| c.estimate - error_count * c.error <= bound);
        }
    }

    /// Reports whether the `unscored` candidates are too unlikely to be neighbors for a further round.
    fn are_negligible(&self, unscored: &[Candidate], progress: &Progress) -> bool {
        let test = UnscoredTest {
            goal: create_goal(self.search),
            last_distance: self.compute_distance_bound(progress),
            median_distance: self
                .iterate_squared_distances(progress)
                .nth(progress.neighbor_count / 2 - 1),
            error_factor: progress.error_factor,
            extra_error_count: progress.get_extra_error_count(),
            trusts_estimates: progress.trusts_estimates(),
            has_equal_norms: self.search.metric == DistanceMetric::CosineDistance,
        };
        test.are_excluded(unscored)
            || test.are_negligible(&[unscored, &progress.foreign_candidates].concat())
    }

    /// Returns the unscored rows that the directions which a projection omits can bring nearest.
    fn select_misprojected_candidates(
        &self,
        probes: &Probes<'a>,
        progress: &Progress,
    ) -> Vec<Candidate> {
        let (bound, mut candidates) = (self.compute_distance_bound(progress), Vec::new());
        for ((rows, probe), column_index) in self.rows.iter().zip(probes).zip(0..) {
            let Some(probe) = probe else { continue };
            let Some(lower_error_count) = bound_omitted_error(&probe.query) else { continue };
            let limits = CollectorLimits::create_one_sided(lower_error_count);
            let mut collector =
                CandidateCollector::new(progress.neighbor_count, limits, bound, &progress.scored);
            probe.scan_codes(rows, column_index, &mut collector);
            candidates.extend(collector.into_candidates().0);
        }
        candidates
    }

    /// Adds the neighbors in the clusters that `probes` have not read, and releases their codes.
    async fn search_remaining_clusters(
        &self,
        probes: &mut Probes<'a>,
        progress: &mut Progress,
    ) -> Result<()> {
        let probed =
            Vec::from_iter(probes.iter_mut().map(|probe| probe.as_mut()?.release_clusters()));
        for (column_index, (rows, probe)) in self.rows.iter().zip(&*probes).enumerate() {
            let (Some(Probe { query, .. }), Some(probed)) = (probe, &probed[column_index]) else {
                continue;
            };
            let batches = list_cluster_batches(query, rows, probed)?;
            if batches.is_empty() {
                continue;
            }
            let mut limits = CollectorLimits::FURTHER;
            limits.lower_error_count = progress.widen_bound(limits.lower_error_count);
            let mut projection_limits =
                bound_omitted_error(query).map(CollectorLimits::create_one_sided);
            loop {
                // A row and its replica count separately if their batches differ.
                let (count, bound) =
                    (2 * progress.neighbor_count, self.compute_distance_bound(progress));
                let mut collectors =
                    Vec::from_iter(std::iter::once(limits).chain(projection_limits.take()).map(
                        |limits| CandidateCollector::new(count, limits, bound, &progress.scored),
                    ));
                scan_batches(query, &batches, rows, column_index as u32, &mut collectors).await?;
                let (candidate_lists, thresholds): (Vec<_>, Vec<_>) =
                    collectors.into_iter().map(CandidateCollector::into_candidates).unzip();
                let scored_count = progress.scored[column_index].len();
                for candidates in candidate_lists {
                    self.score_leading_candidates_first(progress, candidates).await?;
                }
                if self.compute_distance_bound(progress) <= thresholds[0]
                    || progress.scored[column_index].len() == scored_count
                {
                    break;
                }
                self.add_equal_vectors(probes, progress, None).await?;
            }
        }
        Ok(())
    }

    /// Scores the `candidates` with the least lower bounds, then those that can still be neighbors.
    async fn score_leading_candidates_first(
        &self,
        progress: &mut Progress,
        mut candidates: Vec<Candidate>,
    ) -> Result<()> {
        candidates.sort_by(|a, b| a.lower_bound.total_cmp(&b.lower_bound));
        let trailing = candidates.split_off(candidates.len().min(LEADING_CANDIDATE_COUNT));
        for mut part in [candidates, trailing] {
            let bound = self.compute_distance_bound(progress);
            part.retain(|c| {
                c.lower_bound <= bound
                    && !progress.scored[c.column_index as usize].contains(c.position)
            });
            self.drop_excessive_candidates(&mut part, progress);
            part.sort_unstable_by_key(|candidate| candidate.position);
            self.score_candidates(progress, part, vec![Vec::new(); self.rows.len()]).await?;
        }
        Ok(())
    }

    /// Returns the columns in which a full pass has not sufficed, and whose sorted `candidates` are so
    /// many and so scattered that each further pass would cost as much as scoring all rows.
    fn select_scanned_columns(&self, progress: &Progress, candidates: &[Candidate]) -> Vec<u32> {
        let is_scan_cheaper = |candidates: &&[Candidate]| {
            let column_index = candidates[0].column_index as usize;
            let row_count = self.rows[column_index].column.index.header.clustered_count;
            let requests = candidates
                .chunk_by(|a, b| a.position / ROWS_PER_REQUEST == b.position / ROWS_PER_REQUEST);
            // A row and its replica share the capacity of a pass.
            2 * candidates.len().min(progress.scored[column_index].len() as usize)
                >= FURTHER_CANDIDATE_COUNT_MAX
                && 2 * requests.count() >= (row_count / ROWS_PER_REQUEST) as usize
        };
        let columns = candidates.chunk_by(|a, b| a.column_index == b.column_index);
        columns.filter(is_scan_cheaper).map(|candidates| candidates[0].column_index).collect()
    }

    /// Scores all unscored matches in the clusters of a column, in their stored order.
    async fn score_remaining_rows(
        &self,
        progress: &mut Progress,
        column_index: usize,
    ) -> Result<()> {
        let (rows, scored) = (&self.rows[column_index], &mut progress.scored[column_index]);
        let search = &VectorSearch { top_k: progress.neighbor_count, ..*self.search };
        let row_count = rows.column.index.header.clustered_count;
        // The positions of a further vector column are not in the order of the rows.
        let step = if rows.column.index.header.has_ordinals {
            row_count
        } else {
            FURTHER_CANDIDATE_COUNT_MAX as u32
        };
        for start in (0..row_count).step_by(step as usize) {
            let range = start..row_count.min(start.saturating_add(step));
            let mut positions = rows.list_positions(range.clone());
            positions.retain(|&position| !scored.contains(position));
            scored.insert_range(range);
            progress.neighbors.extend(rows.score_rows(positions, search).await?);
            retain_nearest(&mut progress.neighbors, progress.neighbor_count);
        }
        Ok(())
    }

    /// Scores `candidates` and the further `positions` of each column.
    async fn score_candidates(
        &self,
        progress: &mut Progress,
        mut candidates: Vec<Candidate>,
        mut positions: Vec<Vec<u32>>,
    ) -> Result<()> {
        for column_index in self.select_scanned_columns(progress, &candidates) {
            candidates.retain(|candidate| candidate.column_index != column_index);
            Box::pin(self.score_remaining_rows(progress, column_index as usize)).await?;
        }
        for candidate in &candidates {
            positions[candidate.column_index as usize].push(candidate.position);
            progress.scored[candidate.column_index as usize].insert(candidate.position);
        }
        let reads = self.rows.iter().zip(positions).map(|(rows, some)| rows.read_ordinals(some));
        let mut ordinals = try_join_all(reads).await?;
        let search = &VectorSearch { top_k: progress.neighbor_count, ..*self.search };
        let is_unreported = progress.unreported_rows.is_some();
        let reads = self.rows.iter().zip(&ordinals).map(|(rows, some)| async move {
            let (mut distances, mut unreported) = (Vec::with_capacity(some.len()), Vec::new());
            let visit = |row: Neighbor| {
                distances.push(convert_to_squared_distance(search.metric, row.distance));
                unreported.extend(is_unreported.then_some(row));
            };
            let neighbors = rows.visit_scored_ordinals(some.clone(), search, visit).await?;
            Result::<_>::Ok((neighbors, distances, unreported))
        });
        for (neighbors, distances, unreported) in try_join_all(reads).await? {
            progress.neighbors.extend(neighbors);
            progress.scored_distances.extend(distances);
            if let Some(rows) = &mut progress.unreported_rows {
                rows.extend(unreported);
            }
        }
        retain_nearest(&mut progress.neighbors, progress.neighbor_count);

        let nearest = progress.neighbors.iter().take(progress.neighbor_count);
        let nearest = FxHashMap::from_iter(nearest.map(|n| ((n.segment_index, n.ordinal), *n)));
        progress.estimates.retain(|(n, _)| nearest.contains_key(&(n.segment_index, n.ordinal)));
        progress.estimates.extend(candidates.into_iter().rev().filter_map(|candidate| {
            let column_index = candidate.column_index as usize;
            let row = (self.rows[column_index].column.segment_index, ordinals[column_index].pop()?);
            Some((*nearest.get(&row)?, candidate))
        }));
        Ok(())
    }

    /// Returns the square of the error of a neighbor's estimate, in standard errors.
    fn square_error(&self, (neighbor, candidate): &(Neighbor, Candidate)) -> f32 {
        let distance = convert_to_squared_distance(self.search.metric, neighbor.distance);
        let error = candidate.error + self.compute_rounding_error(distance);
        ((candidate.estimate - distance) / error).abs().min(ERROR_FACTOR_MAX).powi(2)
    }

    /// Compares the estimates of the neighbors with their exact distances, and reports whether that
    /// has raised the error factor.
    fn detect_large_errors(&self, progress: &mut Progress) -> bool {
        // The copies of a vector have one error.
        let mut digests = FxHashSet::default();
        let distinct = progress.estimates.iter().filter(|pair| digests.insert(pair.0.digest));
        let sum: f32 = distinct.map(|pair| self.square_error(pair)).sum();
        let factor = (sum / progress.neighbor_count as f32).sqrt();
        let is_raised = factor > CHANCE_ERROR_FACTOR_MAX * progress.error_factor;
        if is_raised {
            progress.error_factor = factor;
        }
        is_raised
    }
}

impl Progress {
    /// Reports whether the search must exclude almost any miss.
    fn is_strict(&self) -> bool {
        self.has_many_ties || self.is_query_outlier == Some(true)
    }

    /// Reports whether the probabilities that the estimates imply may select rows.
    fn trusts_estimates(&self) -> bool {
        !self.is_strict() && !self.are_estimates_uninformative
    }

    /// Adapts a bound of `error_count` standard errors to the observed errors and ties.
    fn widen_bound(&self, error_count: f32) -> f32 {
        self.error_factor * (error_count + self.get_extra_error_count())
    }

    fn get_extra_error_count(&self) -> f32 {
        match (self.is_query_outlier, self.has_many_ties) {
            (Some(true), _) => OUTLIER_EXTRA_ERROR_COUNT,
            (_, true) => TIED_EXTRA_ERROR_COUNT,
            _ => 0.0,
        }
    }

    /// Reports whether the nearest of the exact or estimated `distances` are the first to show many ties.
    fn detect_ties(&mut self, distances: Vec<f32>) -> bool {
        if self.has_many_ties {
            return false;
        }
        self.has_many_ties = has_many_ties(distances, self.neighbor_count);
        self.has_many_ties
    }
}
