//! Chooses and reads the codes of one segment: from its clusters and residual lists, or from its
//! ordered copy.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::candidates::{Candidate, CandidateCollector, CollectorLimits};
use super::cluster_scan::{ProbedCluster, ScanHistory, scan_clusters};
use super::column::{Column, MatchingRows};
use super::copy_scan::{CopyExtent, scan_copy};
use super::match_counts::MatchCounts;
use super::selection::{
    Goal, ModeledColumn, NearCounts, ScanOutcome, select_first_clusters, select_further_clusters,
    select_residual_rows,
};
use crate::format::size_threshold::resolve_threshold;
use crate::model::{Result, SearchDepth};
use crate::plan::try_join_all;
use crate::simd::BLOCK_ROW_COUNT;
use crate::vector::cluster_model::{ClusterModel, Lanes};
use crate::vector::cluster_selection::Selection;
use crate::vector::directory::{ClusterRanking, pack_key};
use crate::vector::extents::compute_read_cost;
use crate::vector::prepared::PreparedQuery;

/// A search holds up to this many bytes of a segment's codes at once.
const BATCH_LENGTH_MAX: usize = 128_000_000;

/// The clusters that are scanned again without the mask, to notice that it removes the nearest rows.
const COUNTED_CLUSTER_COUNT_MAX: usize = 12;

pub(super) fn get_batch_length_max() -> u64 {
    resolve_threshold(BATCH_LENGTH_MAX) as u64
}

/// Returns the length of the nearest clusters with which a scan of all of `column` starts. Beyond one
/// batch, that is half of one: with the gaps between them, they cost as much to read.
pub(super) fn compute_leading_length(column: &Column<'_>) -> u64 {
    let (length, length_max) = (column.index.get_clusters_length(), get_batch_length_max());
    if length <= length_max { length } else { length_max.div_ceil(2) }
}

/// What a query has read from a segment.
pub(super) struct Probe<'a> {
    pub(super) query: PreparedQuery<'a>,
    /// The nearest is the first.
    clusters: Vec<ProbedCluster>,
    history: Mutex<ScanHistory>,
    /// The clusters that were selected so far.
    probed: FixedBitSet,
    /// Runs of blocks of the residual lists or of an ordered copy.
    extents: Vec<CopyExtent>,
    scope: Scope,
}

/// Which codes a search needs beyond those that it has read.
enum Scope {
    /// None: an ordered copy holds every match.
    Copy,
    /// All, in [batches](super::scan_depth).
    AllClusters,
    /// Those that the model predicts from the matches of each cluster, which are empty until
    /// they are known exactly.
    Modeled(ClusterModel, Vec<Lanes>),
}

/// Reads the codes of each of `inputs` that probably include the matches nearest to the normalized `query`.
pub(super) async fn read_probes<'a>(
    inputs: &[(&Column<'a>, MatchCounts<'_>)],
    query: &[f32],
    goal: Goal,
) -> Result<Vec<Probe<'a>>> {
    let prefers_copy =
        |column: &'_ Column<'a>| column.copy.as_ref().is_some_and(|copy| copy.is_preferred);
    let open_probe = async |&(column, _): &(&Column<'a>, MatchCounts<'_>)| {
        // A copy needs no directory, so it shares that round.
        let copy_ranges =
            column.copy.iter().filter(|copy| copy.is_preferred).flat_map(|c| &c.ranges);
        copy_ranges.for_each(|range| column.open_data().request_range(range.clone()));
        let directory = column.index.read_directory(column.open_data()).await?;
        let query = PreparedQuery::new(column.index, directory, query);
        let probed = FixedBitSet::with_capacity(query.cluster_scores.len());
        let is_modeled = !(prefers_copy(column) || column.are_clusters_free())
            && goal.depth < SearchDepth::WHOLE_SCAN;
        let scope = match query.get_routing().filter(|_| is_modeled) {
            Some(routing) => {
                let temperature = routing.header.calibration.temperature;
                Scope::Modeled(ClusterModel::new(&query, &routing, temperature), Vec::new())
            }
            None => Scope::Copy,
        };
        let (clusters, history, extents) = Default::default();
        Result::<_>::Ok(Probe { query, clusters, history, probed, extents, scope })
    };
    let mut probes = try_join_all(inputs.iter().map(open_probe)).await?;

    let modeled =
        || inputs.iter().zip(&probes).filter_map(|(input, p)| Some((input, p, p.get_model()?.0)));
    let counts = Vec::from_iter(
        modeled().map(|((_, counts), probe, _)| counts.count_clusters(&probe.query)),
    );
    let columns = Vec::from_iter(modeled().zip(&counts).map(
        |(((column, _), probe, model), (certain, possible))| {
            let possible_counts = possible.as_ref().unwrap_or(certain);
            ModeledColumn {
                column,
                query: &probe.query,
                model,
                probed: &probe.probed,
                certain_counts: certain,
                possible_counts,
            }
        },
    ));
    let selections =
        if columns.is_empty() { Vec::new() } else { select_first_clusters(&columns, goal) };
    // All columns read their codes in one round, with or without a model.
    let (mut modeled, mut reads) = (selections.into_iter().zip(counts), Vec::new());
    for (&(column, source), probe) in inputs.iter().zip(&mut probes) {
        let mut selection = Selection::All;
        if let Scope::Modeled(_, model_counts) = &mut probe.scope
            && let Some((clusters, counts)) = modeled.next()
        {
            selection = clusters;
            if let (exact_counts, None) = counts {
                *model_counts = exact_counts;
            }
        }
        reads.push(probe.read_first_selection(column, source, selection, goal));
    }
    try_join_all(reads).await?;
    Ok(probes)
}

/// Returns the selection of each modeled one of `probes`, unless none needs more clusters.
pub(super) fn select_modeled_clusters(
    probes: &mut [Option<Probe<'_>>],
    rows: &[MatchingRows<'_>],
    goal: Goal,
    distance: f32,
    is_strict: bool,
) -> Option<Vec<Selection>> {
    let mut near_counts = NearCounts::default();
    for (probe, rows) in probes.iter_mut().zip(rows) {
        let Some(probe) = probe else { continue };
        probe.count_matches(rows);
        probe.count_near_rows(rows, distance, &mut near_counts);
    }
    let outcome = ScanOutcome { distance, near_counts, is_strict };
    let columns = Vec::from_iter(probes.iter().zip(rows).filter_map(|(probe, rows)| {
        let probe @ Probe { query, probed, .. } = probe.as_ref()?;
        let (column, (model, counts)) = (rows.column, probe.get_model()?);
        Some(ModeledColumn {
            column,
            query,
            model,
            probed,
            certain_counts: counts,
            possible_counts: counts,
        })
    }));
    select_further_clusters(&columns, goal, outcome)
}

/// Returns the clusters of each of `probes` that are needed for the matches within the squared `distance`.
pub(super) fn select_unread_clusters(
    probes: &mut [Option<Probe<'_>>],
    rows: &[MatchingRows<'_>],
    goal: Goal,
    distance: f32,
    is_strict: bool,
) -> Result<Vec<Vec<u32>>> {
    let mut selections =
        select_modeled_clusters(probes, rows, goal, distance, is_strict).into_iter().flatten();
    let list_clusters = |(probe, rows): (&mut Option<Probe<'_>>, &MatchingRows<'_>)| {
        let Some(probe) = probe else { return Ok(Vec::new()) };
        let counts = MatchCounts::Exact(rows);
        match probe.get_model().and_then(|_| selections.next()) {
            Some(selection) => probe.list_selected_clusters(rows.column, counts, selection),
            // The leading clusters may lack neighbors, which no later step could bound.
            None if distance.is_infinite() && matches!(probe.scope, Scope::AllClusters) => {
                let length = 2 * probe.sum_cluster_lengths() + 1;
                probe.list_unread_clusters(rows.column, counts, length)
            }
            None => Ok(Vec::new()),
        }
    };
    probes.iter_mut().zip(rows).map(list_clusters).collect()
}

impl Probe<'_> {
    fn get_model(&self) -> Option<(&ClusterModel, &[Lanes])> {
        let Scope::Modeled(model, counts) = &self.scope else { return None };
        Some((model, counts))
    }

    /// Reports whether a model chooses the clusters, which may miss neighbors.
    pub(super) fn is_modeled(&self) -> bool {
        self.get_model().is_some()
    }

    /// Gives a model its exact counts.
    fn count_matches(&mut self, rows: &MatchingRows<'_>) {
        if let Scope::Modeled(_, counts) = &mut self.scope
            && counts.is_empty()
        {
            *counts = MatchCounts::Exact(rows).count_clusters(&self.query).0;
        }
    }

    /// Adds the rows within the squared `distance` to `sums`, if the probe has a model and a mask.
    fn count_near_rows(&self, rows: &MatchingRows<'_>, distance: f32, sums: &mut NearCounts) {
        let Some((_, counts)) = self.get_model().filter(|_| rows.mask.is_some()) else { return };
        let (limits, scored) = (CollectorLimits::create_unlimited(0.0), [RoaringBitmap::new()]);
        let mut collector = CandidateCollector::new(1, limits, distance, &scored);
        let clusters = &self.clusters[..self.clusters.len().min(COUNTED_CLUSTER_COUNT_MAX)];
        let history = &mut ScanHistory::default();
        scan_clusters(&self.query, clusters, history, &rows.remove_mask(), 0, &mut collector);
        let directory = self.query.get_directory();
        for Candidate { position, .. } in collector.into_candidates().0 {
            let index = directory.find_cluster(position);
            let row_count = directory.get_unchecked_positions(index as u32).len();
            sums.rows += 1.0;
            sums.predicted_matches += counts.as_flattened()[index] / row_count as f32;
            sums.matches += f32::from(rows.is_clustered_match(position));
        }
    }

    /// Reads `selection` with the residual lists, or an ordered copy if that costs less.
    async fn read_first_selection(
        &mut self,
        column: &Column<'_>,
        counts: MatchCounts<'_>,
        selection: Selection,
        goal: Goal,
    ) -> Result<()> {
        if let Some(copy) = column.copy.as_ref().filter(|copy| copy.is_preferred) {
            self.extents = read_copy(column, &copy.ranges).await?;
            return Ok(());
        }
        let selected_cost = match selection {
            Selection::Clusters(_, cost) => Some(cost + column.get_request_cost()),
            Selection::All => None,
        };
        let indexes = self.list_selected_clusters(column, counts, selection)?;
        let cost = || {
            selected_cost.unwrap_or_else(|| compute_clusters_cost(column, &self.query, &indexes))
        };
        if let Some(copy) =
            column.copy.as_ref().filter(|c| !column.is_speculative && c.cost <= cost())
        {
            (self.extents, self.scope) = (read_copy(column, &copy.ranges).await?, Scope::Copy);
            return Ok(());
        }
        let (mut lists, mut ranges) = (Vec::new(), Vec::new());
        if let Some(routing) = self.query.get_routing().filter(|_| self.get_model().is_some()) {
            lists = select_residual_rows(column, &self.query, &routing, goal.depth);
            let locate_rows = |rows| column.index.get_residual_range(routing.header, rows);
            ranges.extend(lists.iter().cloned().map(locate_rows));
        }
        let (mut extents, ()) =
            futures::try_join!(read_copy(column, &ranges), self.read_clusters(column, indexes))?;
        for (extent, rows) in extents.iter_mut().zip(lists) {
            let start = rows.start as usize % BLOCK_ROW_COUNT;
            extent.rows = start..start + rows.len();
        }
        self.extents = extents;
        Ok(())
    }

    /// Returns the clusters of `selection` that are read next, nearest first.
    fn list_selected_clusters(
        &mut self,
        column: &Column<'_>,
        counts: MatchCounts<'_>,
        selection: Selection,
    ) -> Result<Vec<u32>> {
        match selection {
            Selection::Clusters(mut indexes, cost)
                if self.sum_cluster_lengths() + cost as u64 <= get_batch_length_max() =>
            {
                let scores = &self.query.cluster_scores;
                let mut keys =
                    Vec::from_iter(indexes.drain(..).map(|i| pack_key(scores[i as usize], i)));
                keys.sort_unstable();
                indexes.extend(keys.into_iter().map(|key| key as u32));
                Ok(indexes)
            }
            _ => {
                self.scope = Scope::AllClusters;
                self.list_unread_clusters(column, counts, compute_leading_length(column))
            }
        }
    }

    /// Lists the unread ones among the nearest clusters with matches, up to a total of `length` bytes.
    fn list_unread_clusters(
        &self,
        column: &Column<'_>,
        counts: MatchCounts<'_>,
        length: u64,
    ) -> Result<Vec<u32>> {
        let mut indexes = list_nearest_clusters(column, &self.query, counts, length)?;
        indexes.retain(|&index| !self.probed.contains(index as usize));
        Ok(indexes)
    }

    fn sum_cluster_lengths(&self) -> u64 {
        self.clusters.iter().map(|cluster| cluster.bytes.len() as u64).sum()
    }

    /// Adds the unread clusters `cluster_indexes`.
    pub(super) async fn read_clusters(
        &mut self,
        column: &Column<'_>,
        cluster_indexes: Vec<u32>,
    ) -> Result<()> {
        if !cluster_indexes.is_empty() {
            self.probed.extend(cluster_indexes.iter().map(|&index| index as usize));
            self.clusters.extend(read_clusters(column, &self.query, cluster_indexes).await?);
        }
        Ok(())
    }

    /// Drops the clusters that were read. Returns their indexes if the search needs all others.
    pub(super) fn release_clusters(&mut self) -> Option<FixedBitSet> {
        self.clusters.clear();
        self.history = Mutex::default();
        self.has_remaining_clusters().then(|| self.probed.clone())
    }

    /// Reports whether the search needs all clusters, and has not read them yet.
    pub(super) fn has_remaining_clusters(&self) -> bool {
        matches!(self.scope, Scope::AllClusters) && !self.probed.is_full()
    }

    /// Reports whether each copy of the vector at `position` has the same estimate, and was scanned if
    /// that row was.
    pub(super) fn are_copies_adjacent(&self, position: u32) -> bool {
        self.query.get_routing().is_some_and(|routing| {
            !routing.has_external_copy(self.query.get_directory().find_cluster(position))
        })
    }

    /// Offers the near matches to `collector`.
    pub(super) fn scan_codes(
        &self,
        rows: &MatchingRows<'_>,
        column_index: u32,
        collector: &mut CandidateCollector<'_>,
    ) {
        let history = &mut self.history.lock();
        scan_clusters(&self.query, &self.clusters, history, rows, column_index, collector);
        scan_copy(&self.query, &self.extents, &self.probed, rows, column_index, collector);
    }
}

/// Returns the cost in bytes of reading the clusters `indexes`.
fn compute_clusters_cost(column: &Column<'_>, query: &PreparedQuery<'_>, indexes: &[u32]) -> f32 {
    let directory = query.get_directory();
    let mut ranges = Vec::from_iter(indexes.iter().map(|&i| directory.get_byte_range(i, 0)));
    ranges.sort_unstable_by_key(|range| range.start);
    compute_read_cost(&ranges, column.get_request_cost())
}

/// Reads `ranges` of copy blocks.
async fn read_copy(column: &Column<'_>, ranges: &[Range<u64>]) -> Result<Vec<CopyExtent>> {
    if ranges.is_empty() {
        return Ok(Vec::new());
    }
    let contents = column.read_codes(ranges).await?;
    Ok(contents.into_iter().map(|bytes| CopyExtent { bytes, rows: 0..usize::MAX }).collect())
}

/// Reads the clusters `cluster_indexes` in at most one round.
pub(super) async fn read_clusters(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    cluster_indexes: Vec<u32>,
) -> Result<Vec<ProbedCluster>> {
    let (index, directory) = (column.index, query.get_directory());
    let locate_cluster = |&cluster_index: &u32| {
        let positions = directory.get_positions(
            cluster_index,
            index.header.clustered_count,
            index.header.block_count,
        )?;
        Ok((positions, directory.get_byte_range(cluster_index, index.data_offset)))
    };
    let (positions, ranges): (Vec<_>, Vec<_>) =
        cluster_indexes.iter().map(locate_cluster).collect::<Result<_>>()?;
    let contents = column.read_codes(&ranges).await?;
    let clusters = cluster_indexes.into_iter().zip(positions).zip(contents);
    Ok(clusters
        .map(|((cluster_index, positions), bytes)| ProbedCluster {
            cluster_index,
            positions,
            bytes,
        })
        .collect())
}

/// Lists the nearest clusters with matches, up to a total of `length` bytes.
pub(super) fn list_nearest_clusters(
    column: &Column<'_>,
    query: &PreparedQuery<'_>,
    counts: MatchCounts<'_>,
    length: u64,
) -> Result<Vec<u32>> {
    let (header, directory) = (&column.index.header, query.get_directory());
    let (mut indexes, mut total_length) = (Vec::new(), 0);
    for (index, _) in ClusterRanking::new(&query.cluster_scores) {
        if total_length >= length {
            break;
        }
        let positions =
            directory.get_positions(index, header.clustered_count, header.block_count)?;
        if counts.count_cluster(index, positions)[1] > 0.0 {
            let bytes = directory.get_byte_range(index, 0);
            total_length += bytes.end - bytes.start;
            indexes.push(index);
        }
    }
    Ok(indexes)
}
