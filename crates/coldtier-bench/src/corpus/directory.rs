//! A corpus directory: `chunks.jsonl`, `vectors.npy`, `queries.jsonl` and `queries.npy`.

use std::fs::{self, File};
use std::io::{BufWriter, Write as _};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use half::f16;
use half::slice::HalfFloatSliceExt;
use half::vec::HalfFloatVecExt;
use indicatif::ProgressBar;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::npy;
use super::source::{QueryInput, QueryKind, Source, get_revised_id};
use crate::model::Document;
use crate::random::Random;

const EXPORTED_QUERY_COUNT: usize = 2000;
const EXPORT_BATCH_ROWS: usize = 10_000;

#[derive(Serialize, Deserialize)]
struct QueryRecord {
    kind: QueryKind,
    text: String,
}

/// The chunks and queries of a corpus directory, held in memory.
pub struct DirectorySource {
    documents: Vec<Document>,
    /// Indexed by [`QueryKind`].
    queries: [Vec<QueryInput>; 2],
}

impl DirectorySource {
    /// Reads `directory`. Vectors are rounded to `f16`.
    pub fn open(directory: &Path) -> Result<Self> {
        let mut documents = Vec::new();
        for (document, vector) in
            read_records::<Document>(directory, "chunks.jsonl", "vectors.npy")?
        {
            ensure!(document.id >> 32 == 0, "chunk id={} is not below 2^32", document.id);
            documents.push(Document { vector: Vec::<f16>::from_f32_slice(&vector), ..document });
        }
        documents.sort_by(|a, b| a.path.cmp(&b.path));
        let mut queries = [Vec::new(), Vec::new()];
        for (record, vector) in
            read_records::<QueryRecord>(directory, "queries.jsonl", "queries.npy")?
        {
            queries[record.kind as usize].push(QueryInput { text: record.text, vector });
        }
        ensure!(
            !documents.is_empty() && queries.iter().all(|list| !list.is_empty()),
            "{} needs at least one chunk, one prose query and one code query",
            directory.display()
        );
        Ok(Self { documents, queries })
    }
}

impl Source for DirectorySource {
    fn get_row_count(&self) -> usize {
        self.documents.len()
    }

    fn get_dimension_count(&self) -> usize {
        self.documents[0].vector.len()
    }

    fn get_file_rows(&self, row_index: usize) -> Range<usize> {
        let path = &self.documents[row_index].path;
        let start = self.documents.partition_point(|document| document.path < *path);
        start..self.documents.partition_point(|document| document.path <= *path)
    }

    fn get_path(&self, row_index: usize) -> String {
        self.documents[row_index].path.clone()
    }

    /// A revision appends a comment and moves the vector a little toward that of another row.
    fn generate_document(&self, row_index: usize, revision: u32) -> Document {
        let mut document = self.documents[row_index].clone();
        if revision > 0 {
            document.id = get_revised_id(document.id, revision);
            document.text += &format!("# revision {revision}\n");
            let other = Random::new(row_index as u64, revision.into()).choose_item(&self.documents);
            for (value, other) in document.vector.iter_mut().zip(&other.vector) {
                *value = f16::from_f32(0.85 * value.to_f32() + 0.15 * other.to_f32());
            }
        }
        document
    }

    fn generate_query(&self, kind: QueryKind, seed: u64) -> QueryInput {
        Random::new(seed, 0).choose_item(&self.queries[kind as usize]).clone()
    }
}

/// Pairs each line of a JSON Lines file with the same row of a matrix.
fn read_records<T: DeserializeOwned>(
    directory: &Path,
    records_name: &str,
    vectors_name: &str,
) -> Result<Vec<(T, Vec<f32>)>> {
    let (records_path, vectors_path) = (directory.join(records_name), directory.join(vectors_name));
    let read_lines = || -> Result<Vec<T>> {
        let bytes = fs::read(&records_path)?;
        Ok(serde_json::Deserializer::from_slice(&bytes).into_iter().collect::<Result<_, _>>()?)
    };
    let records = read_lines().with_context(|| format!("reading {}", records_path.display()))?;
    let read_vectors = || npy::decode_matrix(&fs::read(&vectors_path)?);
    let vectors = read_vectors().with_context(|| format!("reading {}", vectors_path.display()))?;
    ensure!(
        records.len() == vectors.len(),
        "{records_name} has {} records but {vectors_name} has {} rows",
        records.len(),
        vectors.len()
    );
    Ok(records.into_iter().zip(vectors).collect())
}

/// Writes `source` to `directory`, with alternating prose and code queries.
pub fn export_source(source: &dyn Source, directory: &Path, progress: &ProgressBar) -> Result<()> {
    fs::create_dir_all(directory)?;
    let create_files = |records_name, vectors_name, row_count| -> Result<_> {
        let records = BufWriter::new(File::create(directory.join(records_name))?);
        let mut vectors = BufWriter::new(File::create(directory.join(vectors_name))?);
        npy::write_header(&mut vectors, row_count, source.get_dimension_count())?;
        Ok((records, vectors))
    };

    let row_count = source.get_row_count();
    let (mut records, mut vectors) = create_files("chunks.jsonl", "vectors.npy", row_count)?;
    for start in (0..row_count).step_by(EXPORT_BATCH_ROWS) {
        for document in source.generate_documents(start..row_count.min(start + EXPORT_BATCH_ROWS)) {
            writeln!(records, "{}", serde_json::to_string(&document)?)?;
            npy::write_row(&mut vectors, &document.vector.to_f32_vec())?;
            progress.inc(1);
        }
    }
    records.flush().and(vectors.flush())?;

    let (mut records, mut vectors) =
        create_files("queries.jsonl", "queries.npy", EXPORTED_QUERY_COUNT)?;
    for index in 0..EXPORTED_QUERY_COUNT {
        let kind = QueryKind::ALL[index % 2];
        let QueryInput { text, vector } = source.generate_query(kind, index as u64);
        writeln!(records, "{}", serde_json::to_string(&QueryRecord { kind, text })?)?;
        npy::write_row(&mut vectors, &vector)?;
    }
    Ok(records.flush().and(vectors.flush())?)
}
