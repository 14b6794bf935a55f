//! Finds every match with the vector of a neighbor, since only their ids order equal vectors.
//!
//! A copy may be in any cluster of any segment, and leaves no sign in the distances that a search reads.

use roaring::RoaringBitmap;

use super::Neighbor;
use super::column::MatchingRows;
use super::ties::SURPLUS_TIE_COUNT_MAX;
use crate::model::Result;
use crate::plan::try_join_all;
use crate::segment::request_uncached_range;
use crate::vector::digests::DigestTable;

/// A table up to this length transfers in less time than a round trip takes.
const SPECULATIVE_TABLE_LENGTH_MAX: u64 = 4 << 20;

impl MatchingRows<'_> {
    /// Adds to the next round what [`Self::find_equal_vectors`] reads for neighbors of this segment,
    /// and if `has_other_segments`, of others.
    pub(super) fn request_digests(&self, has_other_segments: bool) {
        let (index, tables) = (self.column.index, self.column.index.header.digest_tables);
        for table in
            [tables.repeated].into_iter().chain(has_other_segments.then_some(tables.unique))
        {
            let range = table.get_range(index.data_offset);
            if range.end - range.start <= SPECULATIVE_TABLE_LENGTH_MAX {
                request_uncached_range(self.column.open_data(), range);
            }
        }
    }

    /// Returns the copies of `neighbors` that `scored` lacks, and adds them to it. Of very many copies of
    /// one vector, it returns only those that can be among `neighbor_count` results.
    pub(super) async fn select_equal_vectors(
        &self,
        neighbors: &[Neighbor],
        neighbor_count: usize,
        scored: &mut RoaringBitmap,
    ) -> Result<Vec<u32>> {
        let (mut selected, mut selections) = (Vec::new(), Vec::new());
        for mut positions in self.find_equal_vectors(neighbors).await? {
            positions.retain(|&p| self.is_clustered_match(p) && scored.insert(p));
            if positions.len() <= SURPLUS_TIE_COUNT_MAX {
                selected.extend(positions);
                continue;
            }
            selections.push(async move {
                let ordinals = self.read_ordinals(positions.clone()).await?;
                let mut rows = Vec::from_iter(positions.into_iter().zip(ordinals));
                // The factor allows for other vectors with the same digest.
                self.retain_lowest_ids(&mut rows, 2 * neighbor_count, |row| row.1).await?;
                Result::<_>::Ok(Vec::from_iter(rows.into_iter().map(|row| row.0)))
            });
        }
        selected.extend(try_join_all(selections).await?.into_iter().flatten());
        Ok(selected)
    }

    /// Returns the positions with each digest of `neighbors`, except one that is only a neighbor's own.
    async fn find_equal_vectors(&self, neighbors: &[Neighbor]) -> Result<Vec<Vec<u32>>> {
        let (index, data) = (self.column.index, self.column.open_data());
        let tables = index.header.digest_tables;
        let list_digests = |(table, skipped_segment): (DigestTable, _)| {
            let neighbors = if table.is_empty() { &[] } else { neighbors };
            let selected = neighbors.iter().filter(|n| Some(n.segment_index) != skipped_segment);
            let mut digests = Vec::from_iter(selected.filter_map(|neighbor| neighbor.digest));
            digests.sort_unstable();
            digests.dedup();
            digests
        };
        let [digests, other_digests] =
            [(tables.repeated, None), (tables.unique, Some(self.column.segment_index))]
                .map(list_digests);
        let (repeated, unique) = futures::try_join!(
            tables.repeated.find_positions(data, index.data_offset, &digests),
            tables.unique.find_positions(data, index.data_offset, &other_digests),
        )?;
        Ok(repeated.into_iter().chain(unique).collect())
    }
}
