//! Chooses and reads the codes of one segment: from its clusters or from its ordered copy.

use std::ops::Range;

use bytes::Bytes;

use super::candidates::CandidateCollector;
use super::cluster_scan::{ProbedCluster, scan_clusters};
use super::column::{Column, MatchingRows};
use super::copy_scan::scan_copy;
use super::match_counts::MatchCounts;
use super::prepared::PreparedQuery;
use super::selection::{Opposition, select_clusters};
use crate::model::Result;

/// What a query has read from a segment.
pub(super) struct Probe<'a> {
    query: PreparedQuery<'a>,
    source: Source,
    pub(super) opposition: Opposition,
}

enum Source {
    /// Nearest first.
    Clusters(Vec<ProbedCluster>),
    /// Runs of copy blocks, which hold every match.
    Copy(Vec<Bytes>),
    /// Positions whose matches are scored without their codes, which saves a round.
    Rows(Vec<Range<u32>>),
}

impl<'a> Probe<'a> {
    /// Reads the codes of the `neighbor_count` matches nearest to the normalized `query`. With
    /// `may_drop_clusters`, it omits the clusters whose read cost exceeds their benefit.
    pub(super) async fn read(
        column: &Column<'a>,
        counts: MatchCounts<'_>,
        query: &[f32],
        neighbor_count: usize,
        may_drop_clusters: bool,
    ) -> Result<Self> {
        let data = column.open_data();
        if let Some(copy) = column.copy.as_ref().filter(|copy| copy.is_preferred) {
            let (query, extents) = futures::try_join!(
                PreparedQuery::read(column, query),
                data.read_preliminary_ranges(&copy.ranges)
            )?;
            return Ok(Self { query, source: Source::Copy(extents), opposition: Opposition::NONE });
        }
        let query = PreparedQuery::read(column, query).await?;
        let selection = select_clusters(column, &query, counts, neighbor_count, may_drop_clusters)?;
        let mut opposition = selection.opposition;
        let source = if selection.are_rows_cheaper {
            Source::Rows(selection.clusters.into_iter().map(|cluster| cluster.positions).collect())
        } else if let Some(copy) = &column.copy
            && !column.is_speculative
            && copy.cost <= selection.compute_cost(column)
        {
            opposition = Opposition::NONE;
            Source::Copy(data.read_preliminary_ranges(&copy.ranges).await?)
        } else {
            let (positions, ranges): (Vec<_>, Vec<_>) =
                selection.clusters.into_iter().map(|c| (c.positions, c.range.bytes)).unzip();
            let clusters = positions.into_iter().zip(data.read_preliminary_ranges(&ranges).await?);
            Source::Clusters(
                clusters.map(|(positions, bytes)| ProbedCluster { positions, bytes }).collect(),
            )
        };
        Ok(Self { query, source, opposition })
    }

    pub(super) fn has_all_matches(&self) -> bool {
        matches!(self.source, Source::Copy(_))
    }

    /// Reports whether most rows of the cluster nearest to the query are deleted.
    pub(super) fn is_among_deletions(&self, rows: &MatchingRows<'_>) -> bool {
        let header = &rows.column.index.header;
        if rows.column.are_rows_free || rows.column.get_live_share() == 1.0 {
            return false;
        }
        let nearest = (0..).zip(&self.query.cluster_scores).min_by(|a, b| a.1.total_cmp(b.1));
        let positions = nearest.and_then(|(index, _)| {
            let directory = self.query.get_directory();
            directory.get_positions(index, header.clustered_count, header.block_count).ok()
        });
        positions
            .is_some_and(|positions| 2 * rows.count_deleted(positions.clone()) > positions.len())
    }

    /// Offers the near matches to `collector`, and returns those that have no estimate.
    pub(super) fn scan_codes(
        &self,
        rows: &MatchingRows<'_>,
        column_index: u32,
        collector: &mut CandidateCollector,
    ) -> Vec<u32> {
        match &self.source {
            Source::Clusters(clusters) => {
                scan_clusters(&self.query, clusters, rows, column_index, collector)
            }
            Source::Copy(extents) => scan_copy(&self.query, extents, rows, column_index, collector),
            Source::Rows(all) => {
                return all.iter().flat_map(|p| rows.list_positions(p.clone())).collect();
            }
        }
        Vec::new()
    }
}
