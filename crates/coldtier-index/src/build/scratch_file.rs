//! A temporary file that detects corruption by its disk.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use coldtier_crypto::StreamCipher;
use twox_hash::XxHash3_64;

use super::scratch_throughput::DiskActivity;
use super::scratch_timeout::ReadCounters;

/// A chunk is still in the processor's cache when it is hashed.
const CHUNK_BYTES_MAX: usize = 256 << 10;

/// The unit of verification.
const PAGE_BYTES: usize = 4096;

/// An append-only file. Each read verifies the bytes that it returns, because they become durable
/// data under valid checksums.
pub(super) struct ScratchFile {
    /// `None` only during the drop.
    file: Option<File>,
    pub(super) reads: Arc<ReadCounters>,
    pub(super) activity: Arc<DiskActivity>,
    /// Its key is only in memory.
    pub(super) cipher: Option<Box<StreamCipher>>,
    /// The checksum of each complete page.
    checksums: Vec<u64>,
    /// A copy of the bytes after the complete pages.
    partial_page: Vec<u8>,
}

impl ScratchFile {
    /// Wraps the empty `file`, which is open for reading and writing.
    pub(super) fn new(file: File) -> Self {
        Self {
            file: Some(file),
            reads: Arc::default(),
            activity: Arc::default(),
            cipher: None,
            checksums: Vec::new(),
            partial_page: Vec::new(),
        }
    }

    pub(super) fn get_length(&self) -> u64 {
        (self.checksums.len() * PAGE_BYTES + self.partial_page.len()) as u64
    }

    /// Fills `output` from `offset`, and fails if the bytes differ from those that were written.
    pub(super) fn read_at(&self, offset: u64, mut output: &mut [u8]) -> io::Result<()> {
        let (start, file_length) = (offset as usize, self.get_length() as usize);
        let end = (start + output.len()).next_multiple_of(PAGE_BYTES).min(file_length);
        let mut chunk = Vec::new();
        for chunk_start in (start - start % PAGE_BYTES..end).step_by(CHUNK_BYTES_MAX) {
            chunk.resize(CHUNK_BYTES_MAX.min(end - chunk_start), 0);
            self.activity.record_operation(chunk.len(), || {
                self.reads
                    .count_read(|| self.get_file().read_exact_at(&mut chunk, chunk_start as u64))
            })?;
            self.cipher
                .iter()
                .for_each(|cipher| cipher.apply_keystream(chunk_start as u64, &mut chunk));
            let mut pages = (chunk_start / PAGE_BYTES..).zip(chunk.chunks(PAGE_BYTES));
            if let Some((index, _)) = pages.find(|&(index, page)| !self.is_valid_page(index, page))
            {
                let message = format!("page {index} of a scratch file has a wrong checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            let bytes = chunk.get(start.saturating_sub(chunk_start)..).unwrap_or_default();
            output.write_all(&bytes[..bytes.len().min(output.len())])?;
        }
        if output.is_empty() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    fn get_file(&self) -> &File {
        self.file.as_ref().expect("only the drop takes the file")
    }

    fn is_valid_page(&self, index: usize, page: &[u8]) -> bool {
        match self.checksums.get(index) {
            Some(&checksum) => XxHash3_64::oneshot(page) == checksum,
            None => page == self.partial_page,
        }
    }
}

/// Closing an unlinked file frees its blocks, which a hanging disk blocks without limit.
impl Drop for ScratchFile {
    fn drop(&mut self) {
        let file = self.file.take();
        std::thread::Builder::new().spawn(move || drop(file)).ok();
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Aligned writes let the page cache use large folios.
        let start = self.get_length();
        let length_max = CHUNK_BYTES_MAX - (start % CHUNK_BYTES_MAX as u64) as usize;
        let chunk = &bytes[..bytes.len().min(length_max)];
        let ciphertext = self.cipher.as_ref().map(|cipher| {
            let mut ciphertext = chunk.to_vec();
            cipher.apply_keystream(start, &mut ciphertext);
            ciphertext
        });
        let chunk = ciphertext.as_deref().unwrap_or(chunk);
        let length =
            self.activity.record_operation(chunk.len(), || self.get_file().write(chunk))?;
        let (prefix, rest) =
            bytes[..length].split_at(length.min(PAGE_BYTES - self.partial_page.len()));
        self.partial_page.extend_from_slice(prefix);
        if self.partial_page.len() == PAGE_BYTES {
            let (pages, remainder) = rest.as_chunks::<PAGE_BYTES>();
            self.checksums.push(XxHash3_64::oneshot(&self.partial_page));
            self.checksums.extend(pages.iter().map(|page| XxHash3_64::oneshot(page)));
            remainder.clone_into(&mut self.partial_page);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.get_file().flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn returns_any_range_of_unaligned_writes() {
        let bytes = Vec::from_iter((0..700_000u32).map(|index| (index % 251) as u8));
        for write_length in [1000, PAGE_BYTES, 300_001] {
            let mut scratch = ScratchFile::new(tempfile::tempfile().unwrap());
            bytes.chunks(write_length).for_each(|chunk| scratch.write_all(chunk).unwrap());
            for range in [0..700_000, 5..5, 4095..4097, 8192..12_288, 100..600_000] {
                let mut output = vec![0; range.len()];
                scratch.read_at(range.start as u64, &mut output).unwrap();
                assert!(output == bytes[range]);
            }
            assert!(scratch.read_at(699_999, &mut [0; 2]).is_err());
        }
    }

    #[test]
    fn detects_a_changed_byte_and_a_truncation() {
        let file = tempfile::tempfile().unwrap();
        let mut scratch = ScratchFile::new(file.try_clone().unwrap());
        scratch.write_all(&vec![7; 600_000]).unwrap();
        let read_bytes = |offset| {
            let mut output = [0; 2];
            scratch.read_at(offset, &mut output).map(|()| output)
        };
        let read_file = || scratch.read_at(0, &mut vec![0; 600_000]);
        for offset in [0, 1, 4096, CHUNK_BYTES_MAX as u64, 599_999] {
            file.write_all_at(&[8], offset).unwrap();
            assert!(read_bytes(offset.saturating_sub(1)).is_err());
            assert!(read_file().is_err());
            file.write_all_at(&[7], offset).unwrap();
            assert_eq!(read_bytes(offset.saturating_sub(1)).unwrap(), [7, 7]);
            read_file().unwrap();
        }
        file.set_len(599_999).unwrap();
        assert!(read_file().is_err());
        assert!(read_bytes(599_998).is_err());
    }
}
