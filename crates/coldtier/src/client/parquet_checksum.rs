//! The checksum of a Parquet export, in its footer's metadata: the XXH3-64 of the whole file with
//! [`PLACEHOLDER`] as that value, in hexadecimal.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use memchr::memmem::rfind;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use xxhash_rust::xxh3::Xxh3;

pub(super) const CHECKSUM_METADATA_KEY: &str = "coldtier.checksum";
/// The start of `created_by` in a file whose checksum is its own.
pub(super) const WRITER_NAME: &str = "coldtier";
pub(super) const PLACEHOLDER: &str = "0123456789abcdef";

pub(super) struct ChecksumWriter<W> {
    output: W,
    hasher: Xxh3,
    footer: Option<Vec<u8>>,
}

impl<W: Write> ChecksumWriter<W> {
    pub(super) fn new(output: W) -> Self {
        Self { output, hasher: Xxh3::new(), footer: None }
    }

    /// Holds back all later bytes, which must contain the placeholder.
    pub(super) fn start_footer(&mut self) {
        self.footer = Some(Vec::new());
    }

    pub(super) fn finish_file(mut self) -> Result<()> {
        let mut footer = self.footer.take().unwrap_or_default();
        replace_value(&mut footer, PLACEHOLDER, &self.format_checksum())?;
        self.output.write_all(&footer)?;
        Ok(self.output.flush()?)
    }

    fn format_checksum(&self) -> String {
        format!("{:016x}", self.hasher.digest())
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = match &mut self.footer {
            Some(footer) => footer.write(bytes)?,
            None => self.output.write(bytes)?,
        };
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

pub(super) fn verify_checksum(mut file: File, expected: &str) -> Result<()> {
    let (tail_offset, mut tail) = (file.metadata()?.len() - FOOTER_SIZE as u64, [0; FOOTER_SIZE]);
    file.read_exact_at(&mut tail, tail_offset)?;
    let footer_offset = tail_offset - FooterTail::try_new(&tail)?.metadata_length() as u64;
    let (mut writer, mut footer) = (ChecksumWriter::new(io::sink()), Vec::new());
    file.rewind()?;
    io::copy(&mut (&file).take(footer_offset), &mut writer)?;
    file.read_to_end(&mut footer)?;
    replace_value(&mut footer, expected, PLACEHOLDER)?;
    writer.write_all(&footer)?;
    let actual = writer.format_checksum();
    ensure!(actual == expected, "its checksum is {actual}, expected {expected}");
    Ok(())
}

fn replace_value(footer: &mut [u8], value: &str, replacement: &str) -> Result<()> {
    let offset = rfind(footer, value.as_bytes()).filter(|_| value.len() == replacement.len());
    let offset = offset.with_context(|| format!("metadata {CHECKSUM_METADATA_KEY} is invalid"))?;
    footer[offset..][..value.len()].copy_from_slice(replacement.as_bytes());
    Ok(())
}
