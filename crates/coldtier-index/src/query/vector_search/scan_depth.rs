//! Scans the remaining codes of a very large segment that a search scans whole, in batches that bound
//! its memory.

use fixedbitset::FixedBitSet;

use super::candidates::CandidateCollector;
use super::cluster_scan::{ScanHistory, scan_clusters};
use super::column::MatchingRows;
use super::probe::{get_batch_length_max, read_clusters};
use crate::model::Result;
use crate::vector::prepared::PreparedQuery;

/// Divides the clusters with matches, except `excluded`, into batches that each fit one round.
/// A batch starts with its nearest cluster, from which a scan derives its errors.
pub(super) fn list_cluster_batches(
    query: &PreparedQuery<'_>,
    rows: &MatchingRows<'_>,
    excluded: &FixedBitSet,
) -> Result<Vec<Vec<u32>>> {
    let (header, directory) = (&rows.column.index.header, query.get_directory());
    let (mut batches, mut batch_end) = (Vec::<Vec<u32>>::new(), 0);
    for index in (0..header.cluster_count).filter(|&index| !excluded.contains(index as usize)) {
        let positions =
            directory.get_positions(index, header.clustered_count, header.block_count)?;
        if rows.count_matches(positions) == 0 {
            continue;
        }
        // The limit includes the gaps, since a storage request may cover them.
        let bytes = directory.get_byte_range(index, 0);
        match batches.last_mut() {
            Some(batch) if bytes.end <= batch_end => batch.push(index),
            _ => {
                batch_end = bytes.start + get_batch_length_max();
                batches.push(vec![index]);
            }
        }
    }
    let get_score = |&index: &u32| query.cluster_scores[index as usize];
    for batch in &mut batches {
        batch.sort_by(|a, b| get_score(a).total_cmp(&get_score(b)));
    }
    Ok(batches)
}

/// Offers the near matches in `batches` to each of `collectors`. It holds one batch at a time.
pub(super) async fn scan_batches(
    query: &PreparedQuery<'_>,
    batches: &[Vec<u32>],
    rows: &MatchingRows<'_>,
    column_index: u32,
    collectors: &mut [CandidateCollector<'_>],
) -> Result<()> {
    for batch in batches {
        let clusters = read_clusters(rows.column, query, batch.clone()).await?;
        let mut history = ScanHistory::default();
        for collector in &mut *collectors {
            scan_clusters(query, &clusters, &mut history, rows, column_index, collector);
        }
    }
    Ok(())
}
