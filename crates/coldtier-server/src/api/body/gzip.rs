//! The gzip content encoding.

use std::io::{Read, Write};

use bytes::Bytes;
use flate2::Compression;
use flate2::bufread::GzDecoder;
use flate2::write::GzEncoder;
use http::{HeaderMap, header};

use crate::api::error::{ApiError, Result};

/// Smaller responses are not compressed.
pub(in crate::api) const COMPRESSED_BYTES_MIN: usize = 1 << 10;
pub(in crate::api) const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

pub(in crate::api) fn decompress_gzip(compressed: &[u8], declared_size: usize) -> Result<Bytes> {
    let mut decoder = GzDecoder::new(compressed).take(declared_size as u64 + 1);
    let mut output = Vec::with_capacity(declared_size);
    let reason = match decoder.read_to_end(&mut output) {
        Ok(size) if size == declared_size && decoder.get_ref().get_ref().is_empty() => {
            return Ok(output.into());
        }
        Ok(_) => format!("expected one gzip member of the declared {declared_size} bytes"),
        Err(error) => error.to_string(),
    };
    Err(ApiError::reject_value(format_args!("invalid gzip body: {reason}")))
}

/// The last four bytes of a gzip stream declare its decompressed size.
pub(in crate::api) fn get_declared_size(compressed: &[u8]) -> usize {
    compressed.last_chunk().map_or(0, |trailer| u32::from_le_bytes(*trailer) as usize)
}

pub(in crate::api) fn compress_gzip(bytes: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes)?;
    encoder.finish()
}

/// Reports whether `Accept-Encoding` lists gzip with a quality above zero.
pub(in crate::api) fn accepts_gzip(headers: &HeaderMap) -> bool {
    let lists = headers.get_all(header::ACCEPT_ENCODING).iter().filter_map(|v| v.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|item| {
        let (coding, parameter) = item.split_once(';').unwrap_or((item, ""));
        let quality = parameter.trim().strip_prefix("q=").and_then(|quality| quality.parse().ok());
        coding.trim().eq_ignore_ascii_case("gzip") && quality != Some(0.0)
    })
}
