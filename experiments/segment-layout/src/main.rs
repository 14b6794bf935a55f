//! Usage: `cargo run --release -- CORPUS_DIRECTORY (compression | f16 ROW_COUNT | f32 ROW_COUNT)`.
//!
//! The directory holds `chunks.jsonl`, `vectors.npy` and `queries.jsonl`. The corpus repeats when
//! `ROW_COUNT` exceeds it. `RAYON_NUM_THREADS=1` measures one core.

mod compression;
mod corpus;
mod segment;

use std::path::Path;
use std::time::Instant;

use anyhow::{Result, bail};
use coldtier_index::model::ElementType;

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let load_corpus = |directory| corpus::Corpus::load(Path::new(directory));
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [directory, "compression"] => compression::compare_codecs(&load_corpus(directory)?),
        [directory, "f16", row_count] => {
            segment::measure_segment(&load_corpus(directory)?, ElementType::F16, row_count.parse()?)
        }
        [directory, "f32", row_count] => {
            segment::measure_segment(&load_corpus(directory)?, ElementType::F32, row_count.parse()?)
        }
        _ => bail!("expected CORPUS_DIRECTORY (compression | f16 ROW_COUNT | f32 ROW_COUNT)"),
    }
}

/// Returns the median over five runs of the nanoseconds that `run` takes per item.
fn measure_nanoseconds(item_count: usize, mut run: impl FnMut() -> Result<()>) -> Result<f64> {
    let mut durations = Vec::new();
    for _ in 0..5 {
        let start = Instant::now();
        run()?;
        durations.push(start.elapsed());
    }
    durations.sort();
    Ok(durations[2].as_nanos() as f64 / item_count as f64)
}
