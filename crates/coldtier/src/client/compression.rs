//! The compression of JSON Lines files, which their extension selects.

use std::io::{self, Read, Write};
use std::mem::ManuallyDrop;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Compression {
    None,
    Gzip,
    Zstd,
}

impl Compression {
    pub(super) fn infer_from_path(path: &Path) -> Self {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("gz" | "gzip") => Self::Gzip,
            Some("zst" | "zstd") => Self::Zstd,
            _ => Self::None,
        }
    }

    pub(super) fn create_decoder(
        self,
        input: impl Read + Send + 'static,
    ) -> io::Result<Box<dyn Read + Send>> {
        Ok(match self {
            Self::None => Box::new(input),
            Self::Gzip => Box::new(MultiGzDecoder::new(input)),
            Self::Zstd => Box::new(zstd::Decoder::new(input)?),
        })
    }

    pub(super) fn create_encoder<W: Write>(self, output: W) -> io::Result<Encoder<W>> {
        Ok(match self {
            Self::None => Encoder::None(output),
            Self::Gzip => Encoder::Gzip(ManuallyDrop::new(GzEncoder::new(
                output,
                flate2::Compression::default(),
            ))),
            Self::Zstd => {
                let mut encoder = zstd::Encoder::new(output, zstd::DEFAULT_COMPRESSION_LEVEL)?;
                encoder.include_checksum(true)?;
                Encoder::Zstd(encoder)
            }
        })
    }
}

pub(super) enum Encoder<W: Write> {
    None(W),
    /// Dropping this encoder would write the trailer that makes a failed export look complete.
    Gzip(ManuallyDrop<GzEncoder<W>>),
    Zstd(zstd::Encoder<'static, W>),
}

impl<W: Write> Encoder<W> {
    pub(super) fn get_writer(&mut self) -> &mut dyn Write {
        match self {
            Self::None(writer) => writer,
            Self::Gzip(writer) => &mut **writer,
            Self::Zstd(writer) => writer,
        }
    }

    pub(super) fn finish_file(self) -> io::Result<()> {
        match self {
            Self::None(mut writer) => writer.flush(),
            Self::Gzip(writer) => ManuallyDrop::into_inner(writer).finish()?.flush(),
            Self::Zstd(writer) => writer.finish()?.flush(),
        }
    }
}
