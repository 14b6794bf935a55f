//! Compares codecs that decompress one chunk at a time.

use std::hint::black_box;
use std::time::Instant;

use anyhow::Result;

use crate::corpus::Corpus;
use crate::measure_nanoseconds;

const DICTIONARY_SIZE: usize = 32 << 10;

pub fn compare_codecs(corpus: &Corpus) -> Result<()> {
    let texts: Vec<_> = corpus.chunks.iter().map(|chunk| chunk.text.as_bytes()).collect();
    let sample: Vec<_> = texts.iter().copied().step_by(50).collect();

    let start = Instant::now();
    let fsst = fsst::Compressor::train(&sample);
    println!("FSST training: {:?}", start.elapsed());
    let start = Instant::now();
    let dictionary = zstd::dict::from_samples(&sample, DICTIONARY_SIZE)?;
    println!("dictionary training: {:?}", start.elapsed());

    measure_codec(
        "FSST",
        &texts,
        |text| Ok(fsst.compress(text)),
        |codes, _| Ok(fsst.decompressor().decompress(codes)),
    )?;
    for (name, dictionary) in [("no dictionary", &[][..]), ("32 KiB dictionary", &dictionary)] {
        measure_codec(
            &format!("LZ4, {name}"),
            &texts,
            |text| Ok(lz4_flex::block::compress_with_dict(text, dictionary)),
            |codes, length| Ok(lz4_flex::block::decompress_with_dict(codes, length, dictionary)?),
        )?;
        let mut compressor = zstd::bulk::Compressor::with_dictionary(3, dictionary)?;
        let mut decompressor = zstd::bulk::Decompressor::with_dictionary(dictionary)?;
        measure_codec(
            &format!("zstd 3, {name}"),
            &texts,
            |text| Ok(compressor.compress(text)?),
            |codes, length| Ok(decompressor.decompress(codes, length)?),
        )?;
    }
    Ok(())
}

fn measure_codec(
    name: &str,
    texts: &[&[u8]],
    mut compress: impl FnMut(&[u8]) -> Result<Vec<u8>>,
    mut decompress: impl FnMut(&[u8], usize) -> Result<Vec<u8>>,
) -> Result<()> {
    let mut compressed = Vec::new();
    let compression_time = measure_nanoseconds(texts.len(), || {
        compressed = texts.iter().map(|text| compress(text)).collect::<Result<_>>()?;
        Ok(())
    })?;
    let decompression_time = measure_nanoseconds(texts.len(), || {
        for (codes, text) in compressed.iter().zip(texts) {
            black_box(decompress(codes, text.len())?);
        }
        Ok(())
    })?;
    let size = compressed.iter().map(Vec::len).sum::<usize>() / texts.len();
    println!(
        "{name}: {size} B, compress {compression_time:.0} ns, decompress {decompression_time:.0} ns"
    );
    Ok(())
}
