//! An embedded corpus and the true distances of its queries.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use half::f16;
use rayon::prelude::*;
use regex::Regex;
use twox_hash::XxHash3_64;

/// Unit vectors under the cosine distance.
pub(crate) struct Corpus {
    pub(crate) vectors: Vec<Vec<f32>>,
    pub(crate) paths: Vec<String>,
    pub(crate) sorted_paths: Vec<String>,
    pub(crate) texts: Vec<String>,
    pub(crate) queries: Vec<Vec<f32>>,
    /// The kind of each query, such as prose or code.
    pub(crate) kinds: Vec<String>,
    /// By query, then by row.
    pub(crate) distances: Vec<Vec<f32>>,
}

impl Corpus {
    /// Loads the first `row_count` rows of `directory`, and `query_count` queries of each kind that
    /// matches `kind_pattern`. The queries are in `<query_name>.npy` and `<query_name>.jsonl`.
    pub(crate) fn load(
        directory: &Path,
        row_count: usize,
        query_name: &str,
        kind_pattern: &Regex,
        query_count: usize,
    ) -> Result<Self> {
        let mut vectors = load_matrix(&directory.join("vectors.npy"))?;
        vectors.truncate(row_count);
        vectors.par_iter_mut().for_each(|vector| round_to_stored(vector));
        let (mut queries, mut kinds) = (Vec::new(), Vec::<String>::new());
        let path = directory.join(query_name);
        let lines = fs::read_to_string(path.with_extension("jsonl"))?;
        for (line, query) in lines.lines().zip(load_matrix(&path.with_extension("npy"))?) {
            let description: serde_json::Value = serde_json::from_str(line)?;
            let kind = description["kind"].as_str().context("query has no kind")?;
            if kind_pattern.is_match(kind)
                && kinds.iter().filter(|k| *k == kind).count() < query_count
            {
                kinds.push(kind.to_owned());
                queries.push(query);
            }
        }
        let (mut paths, mut texts) = (Vec::new(), Vec::new());
        for line in fs::read_to_string(directory.join("chunks.jsonl"))?.lines().take(row_count) {
            let chunk: serde_json::Value = serde_json::from_str(line)?;
            paths.push(chunk["path"].as_str().context("chunk has no path")?.to_owned());
            texts.push(chunk["text"].as_str().context("chunk has no text")?.to_owned());
        }
        let norms: Vec<_> =
            vectors.iter().map(|row| compute_dot_product(row, row).sqrt()).collect();
        // The queries of a batch share one pass over the rows.
        let compute_distances = |batch: &[Vec<f32>]| {
            let mut distances = vec![Vec::with_capacity(vectors.len()); batch.len()];
            for (row, norm) in vectors.iter().zip(&norms) {
                for (distances, query) in distances.iter_mut().zip(batch) {
                    distances.push(1.0 - compute_dot_product(query, row) / norm);
                }
            }
            distances
        };
        let distances = queries.par_chunks(32).flat_map_iter(compute_distances).collect();
        let mut sorted_paths = paths.clone();
        sorted_paths.sort_unstable();
        Ok(Self { vectors, paths, sorted_paths, texts, queries, kinds, distances })
    }
}

pub(crate) fn get_language(path: &str) -> &str {
    path.rsplit('.').next().unwrap_or_default()
}

/// Returns a value in `0..1` that depends only on `row`.
pub(crate) fn get_random_value(row: usize) -> f64 {
    XxHash3_64::oneshot(&row.to_le_bytes()) as f64 / u64::MAX as f64
}

/// Rounds `vector` to `f16`, as it is stored. Where thousands of rows are almost
/// equidistant, the rounding changes which of them are the nearest.
fn round_to_stored(vector: &mut [f32]) {
    vector.iter_mut().for_each(|value| *value = f16::from_f32(*value).to_f32());
}

fn compute_dot_product(left: &[f32], right: &[f32]) -> f32 {
    let (left_chunks, left_rest) = left.as_chunks::<32>();
    let (right_chunks, right_rest) = right.as_chunks::<32>();
    let mut sums = [0.0; 32];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        (0..32).for_each(|lane| sums[lane] += left[lane] * right[lane]);
    }
    let rest = left_rest.iter().zip(right_rest).map(|(x, y)| x * y);
    sums.into_iter().chain(rest).sum::<f32>()
}

/// Loads a two-dimensional little-endian `f32` array in version 1 of the NumPy format.
fn load_matrix(path: &Path) -> Result<Vec<Vec<f32>>> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let (header, data) = bytes.split_at(10 + usize::from(u16::from_le_bytes([bytes[8], bytes[9]])));
    let header = String::from_utf8_lossy(header);
    let shape = header.split(['(', ')']).nth(1).and_then(|shape| shape.split_once(", "));
    let column_count: usize = shape.context("the array is not two-dimensional")?.1.parse()?;
    let decode_row = |row: &[[u8; 4]]| row.iter().copied().map(f32::from_le_bytes).collect();
    Ok(data.as_chunks().0.chunks(column_count).map(decode_row).collect())
}
