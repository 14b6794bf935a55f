//! Converts rows on all cores, while one thread reads the next ones.

use anyhow::Result;
use rayon::prelude::*;

use super::row::{Rows, SourceRow};

const CHUNK_BYTES_MAX: usize = 4 << 20;
const CHUNK_ROW_COUNT_MAX: usize = 4096;

/// Returns the results of `convert_row` in the order of `rows`. It reads no row after an error.
pub(super) fn convert_rows<T: Send>(
    rows: Rows,
    convert_row: impl Fn(SourceRow) -> Result<T> + Send + Sync,
) -> impl Iterator<Item = Result<T>> + Send {
    let mut rows = Some(rows);
    let mut chunk = read_chunk(&mut rows);
    let convert_next_chunk = move || {
        let input = Some(std::mem::take(&mut chunk)).filter(|input| !input.is_empty())?;
        let convert = || Vec::from_par_iter(input.into_par_iter().map(|row| convert_row(row?)));
        let (next_chunk, output) = rayon::join(|| read_chunk(&mut rows), convert);
        chunk = next_chunk;
        Some(output)
    };
    std::iter::from_fn(convert_next_chunk).flatten()
}

/// Sets `rows` to `None` at their end or first error.
fn read_chunk(rows: &mut Option<Rows>) -> Vec<Result<SourceRow>> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while byte_count < CHUNK_BYTES_MAX
        && chunk.len() < CHUNK_ROW_COUNT_MAX
        && let Some(reader) = rows
    {
        let row = reader.next();
        match &row {
            Some(Ok(row)) => byte_count += row.estimate_json_bytes(),
            _ => *rows = None,
        }
        chunk.extend(row);
    }
    chunk
}
