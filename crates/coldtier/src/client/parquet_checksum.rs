//! The checksum of a Parquet export, in its footer's metadata: the XXH3-64 of the whole file with
//! [`PLACEHOLDER`] as that value, in hexadecimal.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, Read, Seek, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, ensure};
use memchr::memmem::rfind;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use twox_hash::XxHash3_64;

pub(super) const CHECKSUM_METADATA_KEY: &str = "coldtier.checksum";
/// The start of `created_by` in a file whose checksum is its own.
pub(super) const WRITER_NAME: &str = "coldtier";
pub(super) const PLACEHOLDER: &str = "0123456789abcdef";

pub(super) struct ChecksumWriter<W> {
    output: W,
    hasher: XxHash3_64,
    footer: Option<Vec<u8>>,
}

impl<W: Write> ChecksumWriter<W> {
    pub(super) fn new(output: W) -> Self {
        Self { output, hasher: XxHash3_64::new(), footer: None }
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
        format!("{:016x}", self.hasher.finish())
    }
}

impl<W: Write> Write for ChecksumWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = match &mut self.footer {
            Some(footer) => footer.write(bytes)?,
            None => self.output.write(bytes)?,
        };
        self.hasher.write(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

pub(super) fn verify_checksum(mut file: File, expected: &str) -> Result<()> {
    let (footer_offset, mut footer) = read_footer(&file)?;
    let mut writer = ChecksumWriter::new(io::sink());
    file.rewind()?;
    io::copy(&mut (&file).take(footer_offset), &mut writer)?;
    replace_value(&mut footer, expected, PLACEHOLDER)?;
    writer.write_all(&footer)?;
    let actual = writer.format_checksum();
    ensure!(actual == expected, "its checksum is {actual}, expected {expected}");
    Ok(())
}

/// Fails if `file`, whose parsed metadata has no checksum, has the bytes of an export with one.
pub(super) fn verify_checksum_is_absent(file: &File) -> Result<()> {
    let (_, footer) = read_footer(file)?;
    let has_text = |text: &str| rfind(&footer, text.as_bytes()).is_some();
    ensure!(
        !(has_text(CHECKSUM_METADATA_KEY) && has_text(&format!("{WRITER_NAME} version "))),
        "metadata {CHECKSUM_METADATA_KEY} is unreadable"
    );
    Ok(())
}

/// Returns the offset of the footer, and the bytes from there to the end of `file`.
fn read_footer(file: &File) -> Result<(u64, Vec<u8>)> {
    let (file_length, mut tail) = (file.metadata()?.len(), [0; FOOTER_SIZE]);
    file.read_exact_at(&mut tail, file_length - FOOTER_SIZE as u64)?;
    let mut footer = vec![0; FooterTail::try_new(&tail)?.metadata_length() + FOOTER_SIZE];
    let footer_offset = file_length - footer.len() as u64;
    file.read_exact_at(&mut footer, footer_offset)?;
    Ok((footer_offset, footer))
}

fn replace_value(footer: &mut [u8], value: &str, replacement: &str) -> Result<()> {
    let offset = rfind(footer, value.as_bytes()).filter(|_| value.len() == replacement.len());
    let offset = offset.with_context(|| format!("metadata {CHECKSUM_METADATA_KEY} is invalid"))?;
    footer[offset..][..value.len()].copy_from_slice(replacement.as_bytes());
    Ok(())
}
