//! How many of a segment's nearest codes a search scans, whatever its models predict.
//!
//! A row that shares only its second subject with the query is in an unrelated cluster. Neither a score
//! nor a distance in another cluster reveals it, so no rule can safely skip a cluster. A search therefore
//! scans all codes of any but a [very large](crate::vector::depth::compute_scanned_length) segment.
//! See `journal/recall-is-low-for-query-with-rare-and-common-topic.md`.

use super::column::MatchingRows;
use super::prepared::PreparedQuery;
use super::probe::list_nearest_clusters;
use crate::model::Result;

/// Returns the least doubling of the scanned length whose nearer half has the neighbors at `positions`.
///
/// The farther half is a sample of the unread clusters: a neighbor in it shows that they may have more.
pub(super) fn compute_required_length(
    rows: &MatchingRows<'_>,
    query: &PreparedQuery<'_>,
    positions: impl Iterator<Item = u32>,
) -> Result<u64> {
    let (directory, scores) = (query.get_directory(), &query.cluster_scores);
    let score_max = positions.map(|p| scores[directory.find_cluster(p)]).fold(f32::MIN, f32::max);
    let mut length = rows.column.index.get_scanned_length();
    while length < rows.column.index.get_clusters_length() {
        let nearer_half = list_nearest_clusters(query, rows, length / 2)?;
        if nearer_half.last().is_none_or(|&last| score_max <= scores[last as usize]) {
            break;
        }
        length *= 2;
    }
    Ok(length)
}
