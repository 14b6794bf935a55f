//! A corpus directory as the segments of a namespace.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::Deserialize;
use twox_hash::XxHash3_64;

/// The dimensions of the vectors that stand in for a missing `vectors.npy`.
const HASHED_DIMENSION_COUNT: usize = 64;

/// A line of `chunks.jsonl` or `queries.jsonl`.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Record {
    pub(crate) kind: String,
    pub(crate) path: String,
    pub(crate) text: String,
}

pub(crate) fn read_records(path: &Path) -> Result<Vec<Record>> {
    let file = File::open(path).with_context(|| format!("cannot read {path:?}"))?;
    BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

pub(crate) fn get_language(path: &str) -> &str {
    path.rsplit('.').next().unwrap_or_default()
}

pub(crate) fn create_schema(dimension_count: usize, has_regex: bool) -> Schema {
    let string = ValueType::Scalar(ScalarType::String);
    let vector = ValueType::Vector(VectorType {
        dimension_count: dimension_count as u32,
        element_type: ElementType::F16,
        metric: DistanceMetric::CosineDistance,
    });
    let types = [("path", string), ("language", string), ("text", string), ("vector", vector)];
    let create_attribute = |((name, value_type), id): ((&str, _), _)| {
        let attribute = Attribute {
            id: AttributeId(id),
            value_type,
            filterable: id < 2,
            full_text: (name == "text").then(|| FullTextOptions::new(TokenizerKind::CodeV3)),
            glob: false,
            regex: has_regex && name == "text",
            fuzzy: false,
        };
        (name.to_owned(), attribute)
    };
    Schema {
        id_type: Some(ScalarType::Uint),
        attributes: types.into_iter().zip(0..).map(create_attribute).collect(),
        next_attribute_id: 4,
        ..Schema::default()
    }
}

/// Returns the root and the data of `segment_count` segments of consecutive `records`.
pub(crate) fn build_segments(
    directory: &Path,
    records: &[Record],
    segment_count: usize,
    has_regex: bool,
) -> Result<Vec<(Bytes, Bytes)>> {
    let mut vectors = VectorSource::open(&directory.join("vectors.npy"), records.len())?;
    let schema = Arc::new(create_schema(vectors.get_dimension_count(), has_regex));
    let mut ids = 0..;
    let build_segment = |records: &[Record]| {
        let scratch_directory = Some(std::env::temp_dir());
        let mut builder =
            SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, scratch_directory);
        for (record, id) in records.iter().zip(&mut ids) {
            let values = [
                Value::String(record.path.clone()),
                Value::String(get_language(&record.path).into()),
                Value::String(record.text.clone()),
                Value::Vector(Vector::F16(vectors.read_vector(&record.text)?)),
            ];
            let attributes = (0..).map(AttributeId).zip(values).collect();
            builder.add_document(&Document { id: Id::Uint(id), attributes })?;
        }
        let mut data = Vec::new();
        Ok((builder.write_segment(&mut data)?.root, data.into()))
    };
    records.chunks(records.len().div_ceil(segment_count)).map(build_segment).collect()
}

/// Returns the vector of each of `queries`.
pub(crate) fn read_query_vectors(directory: &Path, queries: &[Record]) -> Result<Vec<Vec<f32>>> {
    let vectors = read_vectors(&directory.join("queries.npy"), queries)?;
    Ok(vectors.iter().map(|vector| vector.to_f32_vec()).collect())
}

/// Returns the vector of each of `records`.
pub(crate) fn read_vectors(path: &Path, records: &[Record]) -> Result<Vec<Vec<f16>>> {
    let mut vectors = VectorSource::open(path, records.len())?;
    records.iter().map(|record| vectors.read_vector(&record.text)).collect()
}

enum VectorSource {
    File { reader: BufReader<File>, dimension_count: usize },
    HashedWords,
}

impl VectorSource {
    fn open(path: &Path, row_count: usize) -> Result<Self> {
        if !path.exists() {
            return Ok(Self::HashedWords);
        }
        let (mut reader, mut prefix) = (BufReader::new(File::open(path)?), [0; 10]);
        reader.read_exact(&mut prefix)?;
        reader.seek_relative(u16::from_le_bytes([prefix[8], prefix[9]]).into())?;
        let dimension_count = fs::metadata(path)?.len() as usize / row_count / size_of::<f32>();
        Ok(Self::File { reader, dimension_count })
    }

    fn get_dimension_count(&self) -> usize {
        match self {
            Self::File { dimension_count, .. } => *dimension_count,
            Self::HashedWords => HASHED_DIMENSION_COUNT,
        }
    }

    fn read_vector(&mut self, text: &str) -> Result<Vec<f16>> {
        if let Self::File { reader, dimension_count } = self {
            let mut elements = vec![[0; 4]; *dimension_count];
            reader.read_exact(elements.as_flattened_mut())?;
            return Ok(elements.into_iter().map(f32::from_le_bytes).map(f16::from_f32).collect());
        }
        let mut sums = [0.5; HASHED_DIMENSION_COUNT];
        for word in text.split(|c: char| !c.is_alphabetic()).filter(|word| word.len() > 2) {
            let signs = XxHash3_64::oneshot(word.to_lowercase().as_bytes());
            for (index, sum) in sums.iter_mut().enumerate() {
                *sum += (signs >> index & 1) as f32 * 2.0 - 1.0;
            }
        }
        Ok(sums.map(f16::from_f32).into())
    }
}
