//! A temporary file that detects corruption by its disk.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use rayon::prelude::*;
use twox_hash::XxHash3_64;

/// A chunk is still in the processor's cache when it is hashed.
const CHUNK_BYTES_MAX: usize = 256 << 10;

/// The fewest chunks of one parallel task.
const TASK_CHUNK_COUNT_MIN: usize = 32;

/// An append-only file with checksums of all its bytes.
///
/// What a build reads from it becomes durable data under valid checksums, so the build must call
/// [`Self::verify_checksum`] after its last read and before its result is committed.
pub(super) struct ScratchFile {
    file: File,
    /// The range and checksum of each write.
    chunks: Vec<(Range<u64>, u64)>,
}

impl ScratchFile {
    /// Wraps the empty `file`, which is open for reading and writing.
    pub(super) fn new(file: File) -> Self {
        Self { file, chunks: Vec::new() }
    }

    pub(super) fn get_length(&self) -> u64 {
        self.chunks.last().map_or(0, |(range, _)| range.end)
    }

    pub(super) fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(output, offset)
    }

    /// Reads the whole file, and fails if it differs from what was written.
    pub(super) fn verify_checksum(&self) -> io::Result<()> {
        let verify_chunk = |buffer: &mut Vec<u8>, (range, checksum): &(Range<u64>, u64)| {
            let chunk = &mut buffer[..(range.end - range.start) as usize];
            self.read_at(range.start, chunk)?;
            if XxHash3_64::oneshot(chunk) != *checksum {
                let message = format!("bytes {range:?} of a scratch file have a wrong checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            Ok(())
        };
        let chunks = self.chunks.par_iter().with_min_len(TASK_CHUNK_COUNT_MIN);
        chunks.try_for_each_init(|| vec![0; CHUNK_BYTES_MAX], verify_chunk)
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Aligned writes let the page cache use large folios.
        let start = self.get_length();
        let length_max = CHUNK_BYTES_MAX - (start % CHUNK_BYTES_MAX as u64) as usize;
        let length = self.file.write(&bytes[..bytes.len().min(length_max)])?;
        self.chunks.push((start..start + length as u64, XxHash3_64::oneshot(&bytes[..length])));
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_a_changed_byte_and_a_truncation() {
        let file = tempfile::tempfile().unwrap();
        let mut scratch = ScratchFile::new(file.try_clone().unwrap());
        scratch.write_all(&vec![7; 600_000]).unwrap();
        for offset in [0, CHUNK_BYTES_MAX as u64, 599_999] {
            file.write_all_at(&[8], offset).unwrap();
            assert!(scratch.verify_checksum().is_err());
            file.write_all_at(&[7], offset).unwrap();
            scratch.verify_checksum().unwrap();
        }
        file.set_len(599_999).unwrap();
        assert!(scratch.verify_checksum().is_err());
    }
}
