//! Finds the rows with a word that a `turkish_v1` index has dropped for its capitals.

use crate::model::{AttributeId, Result};
use crate::plan::Reader;
use crate::segment::{Row, Segment};
use crate::text::Revision;

/// The nanoseconds to decompress and search one stored byte.
const SCANNED_BYTE_COST: usize = 8;

/// Scans the text of a segment without word keys for all omitted words. The segment keeps the progress,
/// so queries share it, even if one is cancelled.
pub(super) async fn scan_omitted_words(
    reader: &Reader,
    segment: &Segment,
    attribute_id: AttributeId,
    revision: &Revision,
) -> Result<Vec<u32>> {
    let lock_scan = || segment.lock_omitted_word_scan(attribute_id);
    let section = segment.open_strings(attribute_id).unwrap_or(segment.open_rows());
    let remaining = Vec::from_iter(lock_scan().end..segment.get_row_count());
    for ordinals in section.split_scan(&remaining) {
        let end = ordinals[ordinals.len() - 1] + 1;
        if end <= lock_scan().end {
            continue;
        }
        let rows = section.read_rows(reader, ordinals).await?;
        let byte_count: usize = rows.iter().map(Row::get_stored_size).sum();
        reader.charge_work(byte_count * SCANNED_BYTE_COST).await;
        for (row, &ordinal) in rows.iter().zip(ordinals) {
            reader.check_cancellation()?;
            if row
                .get_value(attribute_id)?
                .is_some_and(|value| revision.has_omitted_word(value.iter_strings()))
            {
                lock_scan().rows.insert(ordinal);
            }
        }
        let mut scan = lock_scan();
        scan.end = scan.end.max(end);
    }
    Ok(lock_scan().rows.iter().collect())
}
