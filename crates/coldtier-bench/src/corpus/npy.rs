//! Matrices of little-endian `f32` in version 1 of NumPy's file format.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};

const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";
const HEADER_PREFIX: &str = "{'descr': '<f4', 'fortran_order': False, 'shape': (";
/// Aligns the data to 128 bytes.
const HEADER_LENGTH: u16 = 118;

pub(super) fn write_header(
    output: &mut impl Write,
    row_count: usize,
    column_count: usize,
) -> io::Result<()> {
    let header = format!("{HEADER_PREFIX}{row_count}, {column_count}), }}");
    output.write_all(MAGIC)?;
    output.write_all(&HEADER_LENGTH.to_le_bytes())?;
    writeln!(output, "{header:width$}", width = usize::from(HEADER_LENGTH) - 1)
}

pub(super) fn write_row(output: &mut impl Write, row: &[f32]) -> io::Result<()> {
    output.write_all(&row.iter().flat_map(|value| value.to_le_bytes()).collect::<Vec<_>>())
}

pub(super) fn decode_matrix(bytes: &[u8]) -> Result<Vec<Vec<f32>>> {
    let (row_count, column_count, data) = split_header(bytes).context(
        "expected a version 1 .npy file with a two-dimensional float32 array in C order",
    )?;
    let (values, remainder) = data.as_chunks::<4>();
    ensure!(
        column_count > 0
            && remainder.is_empty()
            && row_count.checked_mul(column_count) == Some(values.len()),
        "shape ({row_count}, {column_count}) does not match {} bytes of data",
        data.len()
    );
    let decode_row = |row: &[[u8; 4]]| row.iter().copied().map(f32::from_le_bytes).collect();
    Ok(values.chunks(column_count).map(decode_row).collect())
}

fn split_header(bytes: &[u8]) -> Option<(usize, usize, &[u8])> {
    let (length, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (header, data) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
    let shape = str::from_utf8(header).ok()?.strip_prefix(HEADER_PREFIX)?.split_once(')')?.0;
    let (row_count, column_count) = shape.split_once(", ")?;
    Some((row_count.parse().ok()?, column_count.parse().ok()?, data))
}
