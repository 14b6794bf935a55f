//! A temporary file that detects corruption by its disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::Xxh3Default;

const VERIFY_BUFFER_BYTES: u64 = 256 << 10;

/// An append-only file with one checksum of all its bytes.
///
/// What a build reads from it becomes durable data under valid checksums, so the build must call
/// [`Self::verify_checksum`] after its last read and before its result is committed.
pub struct ScratchFile {
    file: File,
    length: u64,
    hasher: Box<Xxh3Default>,
}

impl ScratchFile {
    /// Wraps the empty `file`, which is open for reading and writing.
    pub fn new(file: File) -> Self {
        Self { file, length: 0, hasher: Box::default() }
    }

    pub(super) fn get_length(&self) -> u64 {
        self.length
    }

    pub(super) fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(output, offset)
    }

    /// Reads the whole file, and fails if it differs from what was written.
    pub fn verify_checksum(&self) -> io::Result<()> {
        let (mut hasher, mut buffer) = (Xxh3Default::new(), vec![0; VERIFY_BUFFER_BYTES as usize]);
        for offset in (0..self.length).step_by(buffer.len()) {
            let chunk = &mut buffer[..VERIFY_BUFFER_BYTES.min(self.length - offset) as usize];
            self.read_at(offset, chunk)?;
            hasher.update(chunk);
        }
        if hasher.digest() != self.hasher.digest() {
            let message = format!("a scratch file of {} bytes has a wrong checksum", self.length);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(())
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.file.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        self.length += length as u64;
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
        for offset in [0, VERIFY_BUFFER_BYTES, 599_999] {
            file.write_all_at(&[8], offset).unwrap();
            assert!(scratch.verify_checksum().is_err());
            file.write_all_at(&[7], offset).unwrap();
            scratch.verify_checksum().unwrap();
        }
        file.set_len(599_999).unwrap();
        assert!(scratch.verify_checksum().is_err());
    }
}
