//! Finds the positions of equal vectors by a digest of their bytes, since version 3.
//!
//! From version 3, two tables list each vector with a code as `(digest u32, position u32)`, in
//! ascending order. The digest is the low half of the XXH3-64 of its stored elements. The first
//! table has the digests that repeat in the segment, and the second the others. An entry's index is
//! within the table's deviation of `digest x entries / 2^32`.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::IndexOutput;
use crate::model::Result;
use crate::plan::SegmentReader;
use crate::simd::prefetch_bytes;

const ENTRY_LENGTH: u64 = 8;

/// Returns the digest of a vector that is `stored` as little-endian elements.
pub(crate) fn compute_digest(stored: &[u8]) -> u32 {
    XxHash3_64::oneshot(stored) as u32
}

/// The tables of the vectors that have a code.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DigestTables {
    /// The digests that several vectors of the segment have.
    pub(crate) repeated: DigestTable,
    /// The others. Only a vector of another segment can equal one of these.
    pub(crate) unique: DigestTable,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DigestTable {
    /// Relative to the data of the index.
    start: u64,
    entry_count: u32,
    /// The greatest difference between the index of an entry and its prediction.
    deviation_max: u32,
}

impl DigestTables {
    /// Writes the tables for the digest of each position. The index starts at `data_offset` of `output`.
    pub(crate) fn write(
        digests: impl Iterator<Item = u32>,
        data_offset: u64,
        output: &mut dyn IndexOutput,
    ) -> Result<Self> {
        let mut entries: Vec<(u32, u32)> = digests.zip(0..).collect();
        entries.sort_unstable();
        let mut write_table = |is_repeated| {
            let groups = entries.chunk_by(|a, b| a.0 == b.0);
            let entries = groups.filter(move |group| (group.len() > 1) == is_repeated).flatten();
            let mut table = DigestTable {
                start: output.get_offset() - data_offset,
                entry_count: entries.clone().count() as u32,
                deviation_max: 0,
            };
            let mut bytes = Vec::new();
            for (&(digest, position), index) in entries.zip(0..) {
                let deviation = table.predict_index(digest).abs_diff(index);
                table.deviation_max = table.deviation_max.max(deviation);
                bytes.extend([digest, position].map(u32::to_le_bytes).as_flattened());
            }
            output.write_all(&bytes).map(|()| table)
        };
        Ok(Self { repeated: write_table(true)?, unique: write_table(false)? })
    }
}

impl DigestTable {
    pub(crate) fn is_empty(self) -> bool {
        self.entry_count == 0
    }

    fn predict_index(self, digest: u32) -> u32 {
        ((u64::from(digest) * u64::from(self.entry_count)) >> 32) as u32
    }

    /// Returns the bytes of the table, in an index that starts at `data_offset`.
    pub(crate) fn get_range(self, data_offset: u64) -> Range<u64> {
        self.locate_entries(0..self.entry_count, data_offset)
    }

    fn locate_entries(self, indexes: Range<u32>, data_offset: u64) -> Range<u64> {
        let start = data_offset.saturating_add(self.start);
        let get_offset = |index| start.saturating_add(ENTRY_LENGTH * u64::from(index));
        get_offset(indexes.start)..get_offset(indexes.end)
    }

    /// Returns the positions that have each of the ascending `digests`, in at most one round.
    pub(crate) async fn find_positions(
        self,
        data: SegmentReader<'_>,
        data_offset: u64,
        digests: &[u32],
    ) -> Result<Vec<Vec<u32>>> {
        if digests.is_empty() {
            return Ok(Vec::new());
        }
        let get_start = |digest| self.predict_index(digest).saturating_sub(self.deviation_max);
        let get_end = |digest| {
            (self.predict_index(digest) + 1)
                .saturating_add(self.deviation_max)
                .min(self.entry_count)
        };
        let groups = digests.chunk_by(|&previous, &next| get_start(next) <= get_end(previous));
        let ranges = Vec::from_iter(groups.clone().map(|group| {
            self.locate_entries(get_start(group[0])..get_end(group[group.len() - 1]), data_offset)
        }));
        let (mut positions, contents) =
            (Vec::with_capacity(digests.len()), data.read_ranges(&ranges).await?);
        // The search of a range starts in its middle.
        contents
            .iter()
            .for_each(|b| prefetch_bytes(b.get(b.len() / 2..=b.len() / 2).unwrap_or(&[])));
        for (group, bytes) in groups.zip(contents) {
            let entries = bytes.as_chunks().0.as_chunks::<2>().0;
            for &digest in group {
                let start = entries.partition_point(|entry| u32::from_le_bytes(entry[0]) < digest);
                let matches = entries[start..].iter().take_while(|e| e[0] == digest.to_le_bytes());
                positions.push(matches.map(|entry| u32::from_le_bytes(entry[1])).collect());
            }
        }
        Ok(positions)
    }
}
