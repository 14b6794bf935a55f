//! Temporary storage that moves from memory to a file as it grows.

use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use coldtier_crypto::{DataKey, StreamCipher};

use super::ScratchFile;
use super::scratch_throughput::DiskActivity;
use super::scratch_timeout::{WaitBudget, monitor_reads};
use crate::simd::prefetch_bytes;

pub(super) const MEMORY_LIMIT: usize = 1 << 20;
const WRITE_LENGTH_MAX: usize = 8 << 20;

/// Ranges share a read across a gap that takes less time to copy than a system call.
const READ_GAP_MAX: u64 = 6 << 10;
const READ_LENGTH_MAX: u64 = 64 << 10;

/// Where and how the scratch files of one build are written.
#[derive(Clone)]
pub(super) struct ScratchDirectory {
    pub(super) path: PathBuf,
    pub(super) is_encrypted: bool,
    pub(super) wait_budget: Arc<WaitBudget>,
}

/// Also creates `directory`, which may have been deleted, or absent since the disk was full.
fn create_file(
    ScratchDirectory { path: directory, is_encrypted, .. }: &ScratchDirectory,
) -> io::Result<ScratchFile> {
    std::fs::create_dir_all(directory)?;
    let mut file = ScratchFile::new(tempfile::tempfile_in(directory)?);
    file.cipher = is_encrypted.then(|| Box::new(StreamCipher::new(&DataKey::generate())));
    file.activity = DiskActivity::get_shared(directory);
    monitor_reads(directory, &file.reads);
    Ok(file)
}

/// An append-only sequence of records. The file has no name, so a crash leaves nothing behind.
pub(super) struct SpillBuffer {
    /// Without a directory, everything stays in memory.
    directory: Option<ScratchDirectory>,
    file: Option<ScratchFile>,
    /// The records after those in the file.
    memory: Vec<u8>,
}

impl SpillBuffer {
    pub(super) fn new(directory: Option<ScratchDirectory>) -> Self {
        Self { directory, file: None, memory: Vec::new() }
    }

    /// Appends `record` and returns its range.
    pub(super) fn append_record(&mut self, record: &[u8]) -> io::Result<Range<u64>> {
        let start = self.get_length();
        if let Some(directory) = &self.directory
            && self.memory.len() + record.len() > MEMORY_LIMIT
        {
            // The writing thread needs its own copy.
            for chunk in record.chunks(WRITE_LENGTH_MAX) {
                let (file, scratch) = (self.file.take(), directory.clone());
                let (memory, chunk) = (std::mem::take(&mut self.memory), chunk.to_vec());
                (self.file, self.memory) =
                    directory.wait_budget.run_write(&directory.path, move || {
                        let mut file = file.map_or_else(|| create_file(&scratch), Ok)?;
                        file.write_all(&memory)?;
                        file.write_all(&chunk)?;
                        Ok((Some(file), memory))
                    })?;
                self.memory.clear();
            }
        } else {
            self.memory.extend_from_slice(record);
        }
        Ok(start..self.get_length())
    }

    pub(super) fn reserve_bytes(&mut self, byte_count: usize) {
        self.memory.reserve(byte_count);
    }

    /// Writes all records to `output`.
    pub(super) fn copy_to(&self, output: &mut impl Write) -> io::Result<()> {
        let spilled = RecordReader { spill: self, remaining: 0..self.get_file_length() };
        if self.file.is_some() {
            io::copy(&mut BufReader::with_capacity(MEMORY_LIMIT, spilled), output)?;
        }
        output.write_all(&self.memory)
    }

    /// Fills `output` from `offset`. The bytes must lie within one record.
    pub(super) fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        match &self.file {
            Some(file) if offset < self.get_file_length() => file.read_at(offset, output),
            _ => (&self.memory[(offset - self.get_file_length()) as usize..]).read_exact(output),
        }
    }

    /// Calls `visit` with the bytes of each of `ranges`, which lie within one record each.
    pub(super) fn visit_ranges<E: From<io::Error>>(
        &self,
        mut ranges: &[Range<u64>],
        buffer: &mut Vec<u8>,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let file_length = self.get_file_length();
        let get_offsets =
            |range: &Range<u64>, base| (range.start - base) as usize..(range.end - base) as usize;
        while let [first, others @ ..] = ranges {
            if first.start >= file_length {
                if let Some(next) = others.first().filter(|next| next.start >= file_length) {
                    prefetch_bytes(&self.memory[get_offsets(next, file_length)]);
                }
                visit(&self.memory[get_offsets(first, file_length)])?;
                ranges = others;
                continue;
            }
            let end_max = file_length.min(first.start + READ_LENGTH_MAX);
            let is_near = |[previous, next]: &&[Range<u64>; 2]| {
                (previous.end..=previous.end + READ_GAP_MAX).contains(&next.start)
                    && next.end <= end_max
            };
            let last_index = ranges.array_windows().take_while(is_near).count();
            let length = (ranges[last_index].end - first.start) as usize;
            buffer.resize(buffer.len().max(length), 0);
            self.read_at(first.start, &mut buffer[..length])?;
            for range in &ranges[..=last_index] {
                visit(&buffer[get_offsets(range, first.start)])?;
            }
            ranges = &ranges[last_index + 1..];
        }
        Ok(())
    }

    pub(super) fn get_length(&self) -> u64 {
        self.get_file_length() + self.memory.len() as u64
    }

    fn get_file_length(&self) -> u64 {
        self.file.as_ref().map_or(0, ScratchFile::get_length)
    }
}

impl Write for SpillBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_record(bytes).map(|_| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A sequential reader of one record.
pub(super) struct RecordReader<'a> {
    pub(super) spill: &'a SpillBuffer,
    pub(super) remaining: Range<u64>,
}

impl Read for RecordReader<'_> {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length = (output.len() as u64).min(self.remaining.end - self.remaining.start);
        self.spill.read_at(self.remaining.start, &mut output[..length as usize])?;
        self.remaining.start += length;
        Ok(length as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A scratch file has no name, so only its descriptor leads to it.
    #[cfg(target_os = "linux")]
    #[test]
    fn build_of_an_encrypted_namespace_spills_no_plaintext() {
        use crate::build::SegmentBuilder;
        use crate::format::FormatVersion;
        use crate::model::PatternPermit;
        use crate::model::bind::bind_write;
        use crate::model::{UntypedRow, Value, WriteRequest};

        let build_segment = |encryption: Option<_>| {
            let (directory, version) = (tempfile::tempdir().unwrap(), FormatVersion::LATEST);
            let create_row = |id| UntypedRow {
                id: Value::Uint(id),
                attributes: vec![(
                    "text".into(),
                    Value::String(format!("{id} secret ").repeat(99)),
                )],
            };
            let upserts = (0..4000).map(create_row).collect();
            let request = WriteRequest { upserts, encryption, ..WriteRequest::default() };
            let (schema, write) =
                bind_write(None, &request, version, &PatternPermit::assume_pool_thread()).unwrap();
            let mut builder =
                SegmentBuilder::new(schema.into(), version, Some(directory.path().into()));
            write.upserts.iter().for_each(|document| builder.add_document(document).unwrap());
            let descriptors =
                std::fs::read_dir("/proc/self/fd").unwrap().flatten().map(|entry| entry.path());
            let is_scratch =
                |path: &PathBuf| path.read_link().is_ok_and(|path| path.starts_with(&directory));
            let spilled = Vec::from_iter(
                descriptors.filter(is_scratch).flat_map(|path| std::fs::read(path).unwrap()),
            );
            assert!(spilled.len() > MEMORY_LIMIT);
            let mut data = Vec::new();
            builder.write_segment(&mut data).unwrap();
            (memchr::memmem::find(&spilled, b" secret ").is_some(), data)
        };
        let key = coldtier_crypto::TenantKey { name: "a".into(), context: Default::default() };
        let [plaintext, encrypted] = [None, Some(key.into())].map(build_segment);
        assert_eq!((plaintext.0, encrypted.0), (true, false));
        assert!(plaintext.1 == encrypted.1);
    }

    #[test]
    fn creates_a_missing_directory() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("cache/scratch");
        let directory = ScratchDirectory { path, is_encrypted: false, wait_budget: Arc::default() };
        let mut spill = SpillBuffer::new(Some(directory));
        spill.append_record(&vec![7; MEMORY_LIMIT + 1]).unwrap();
        assert_eq!(spill.get_file_length(), MEMORY_LIMIT as u64 + 1);
    }
}
