//! Bounds the work and the memory for rows at one distance, of which only the lowest ids can be results.

use super::Neighbor;
use super::column::MatchingRows;
use crate::model::Result;

/// Up to this many surplus ties of a segment are kept, which saves the read of its id column.
pub(super) const SURPLUS_TIE_COUNT_MAX: usize = 1024;

impl MatchingRows<'_> {
    /// Keeps the `count` of the `tied` rows that have the lowest ids, unless the others are few.
    pub(super) async fn retain_lowest_ids<T>(
        &self,
        tied: &mut Vec<T>,
        count: usize,
        get_ordinal: fn(&T) -> u32,
    ) -> Result<()> {
        if tied.len() > count.saturating_add(SURPLUS_TIE_COUNT_MAX) {
            let field = self.column.get_segment().open_id_field(self.column.open_data().reader);
            let ranks = field.get_column().read_all().await?;
            tied.select_nth_unstable_by_key(count, |row| ranks.get(get_ordinal(row)));
            tied.truncate(count);
            tied.shrink_to_fit();
        }
        Ok(())
    }

    /// Like [`super::retain_nearest`] for `neighbors` of this segment, but bounds the ties of the last.
    pub(super) async fn retain_nearest(
        &self,
        neighbors: &mut Vec<Neighbor>,
        top_k: usize,
    ) -> Result<()> {
        super::retain_nearest(neighbors, top_k);
        let Some(&last) = neighbors.last() else { return Ok(()) };
        let mut tied =
            neighbors.split_off(neighbors.partition_point(|n| n.distance < last.distance));
        self.retain_lowest_ids(&mut tied, top_k, |neighbor| neighbor.ordinal).await?;
        neighbors.extend(tied);
        Ok(())
    }
}
