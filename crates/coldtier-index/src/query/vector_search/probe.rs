//! Chooses and reads the codes of one segment: from its clusters or from its ordered copy.

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::candidates::CandidateCollector;
use super::cluster_scan::{ProbedCluster, scan_clusters};
use super::column::{Column, MatchingRows};
use super::copy_scan::scan_copy;
use super::match_counts::MatchCounts;
use super::miss_estimate::{ClusterStatistics, UnreadCluster};
use super::prepared::PreparedQuery;
use super::selection::select_clusters;
use crate::model::Result;
use crate::vector::directory::ClusterRanking;

/// What a query has read from a segment.
pub(super) struct Probe<'a> {
    pub(super) query: PreparedQuery<'a>,
    source: Source,
}

enum Source {
    /// The nearest is the first.
    Clusters(Vec<ProbedCluster>),
    /// Runs of copy blocks, which hold every match.
    Copy(Vec<Bytes>),
}

impl<'a> Probe<'a> {
    /// Reads the codes that probably include the `neighbor_count` matches nearest to the normalized `query`.
    pub(super) async fn read(
        column: &Column<'a>,
        counts: MatchCounts<'_>,
        query: &[f32],
        neighbor_count: usize,
    ) -> Result<Self> {
        let data = column.open_data();
        if let Some(copy) = column.copy.as_ref().filter(|copy| copy.is_preferred) {
            let (query, extents) = futures::try_join!(
                PreparedQuery::read(column, query),
                data.read_preliminary_ranges(&copy.ranges)
            )?;
            return Ok(Self { query, source: Source::Copy(extents) });
        }
        let query = PreparedQuery::read(column, query).await?;
        let selection = select_clusters(column, &query, counts, neighbor_count)?;
        if let Some(copy) = &column.copy
            && !column.is_speculative
            && copy.cost <= selection.compute_cost(column)
        {
            let extents = data.read_preliminary_ranges(&copy.ranges).await?;
            return Ok(Self { query, source: Source::Copy(extents) });
        }
        let mut probe = Self { query, source: Source::Clusters(Vec::new()) };
        let indexes = selection.clusters.iter().map(|cluster| cluster.cluster_index).collect();
        probe.read_clusters(column, indexes).await?;
        Ok(probe)
    }

    /// Adds the unread clusters `cluster_indexes`.
    pub(super) async fn read_clusters(
        &mut self,
        column: &Column<'_>,
        cluster_indexes: Vec<u32>,
    ) -> Result<()> {
        let Source::Clusters(clusters) = &mut self.source else { return Ok(()) };
        clusters.extend(read_clusters(column, &self.query, cluster_indexes).await?);
        Ok(())
    }

    /// Drops the clusters that were read, and returns their indexes. An ordered copy has none.
    pub(super) fn release_clusters(&mut self) -> Option<FixedBitSet> {
        let Source::Clusters(clusters) = &mut self.source else { return None };
        Some(clusters.drain(..).map(|cluster| cluster.cluster_index as usize).collect())
    }

    /// Returns the length of the clusters that were read.
    pub(super) fn get_clusters_length(&self) -> u64 {
        let Source::Clusters(clusters) = &self.source else { return 0 };
        clusters.iter().map(|cluster| cluster.bytes.len() as u64).sum()
    }

    /// Lists the unread ones among the nearest clusters with matches, up to a total of `length` bytes.
    pub(super) fn list_next_clusters(
        &self,
        rows: &MatchingRows<'_>,
        length: u64,
    ) -> Result<Vec<u32>> {
        let Source::Clusters(clusters) = &self.source else { return Ok(Vec::new()) };
        let probed = FixedBitSet::from_iter(clusters.iter().map(|c| c.cluster_index as usize));
        let mut indexes = list_nearest_clusters(&self.query, rows, length)?;
        indexes.retain(|&index| !probed.contains(index as usize));
        Ok(indexes)
    }

    /// Lists the unread clusters that may have a match within the squared `distance`.
    pub(super) fn list_unread_clusters(
        &self,
        rows: &MatchingRows<'_>,
        distance: f32,
    ) -> Result<Vec<UnreadCluster>> {
        match &self.source {
            Source::Clusters(clusters)
                if (1..rows.column.index.header.cluster_count as usize)
                    .contains(&clusters.len()) =>
            {
                ClusterStatistics::measure(&self.query, clusters, rows).list_unread_clusters(
                    &self.query,
                    clusters,
                    rows,
                    distance,
                )
            }
            _ => Ok(Vec::new()),
        }
    }

    /// Offers the near matches to `collector`.
    pub(super) fn scan_codes(
        &self,
        rows: &MatchingRows<'_>,
        column_index: u32,
        collector: &mut CandidateCollector<'_>,
    ) {
        match &self.source {
            Source::Clusters(clusters) => {
                scan_clusters(&self.query, clusters, rows, column_index, collector)
            }
            Source::Copy(extents) => scan_copy(&self.query, extents, rows, column_index, collector),
        }
    }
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
    let contents = column.open_data().read_preliminary_ranges(&ranges).await?;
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
    query: &PreparedQuery<'_>,
    rows: &MatchingRows<'_>,
    length: u64,
) -> Result<Vec<u32>> {
    let (header, directory) = (&rows.column.index.header, query.get_directory());
    let (mut indexes, mut total_length) = (Vec::new(), 0);
    for (index, _) in ClusterRanking::new(&query.cluster_scores) {
        if total_length >= length {
            break;
        }
        let positions =
            directory.get_positions(index, header.clustered_count, header.block_count)?;
        if rows.count_matches(positions) > 0 {
            let bytes = directory.get_byte_range(index, 0);
            total_length += bytes.end - bytes.start;
            indexes.push(index);
        }
    }
    Ok(indexes)
}
