//! Chunks of source code with their embeddings.

use std::fs;
use std::path::Path;

use anyhow::Result;
use coldtier_index::model::*;
use serde::Deserialize;
use serde::de::DeserializeOwned;

const DIMENSION_COUNT: usize = 768;

#[derive(Deserialize)]
pub struct Chunk {
    path: String,
    language: String,
    start_line: i64,
    pub text: String,
}

#[derive(Deserialize)]
pub struct QueryText {
    pub text: String,
}

pub struct Corpus {
    pub chunks: Vec<Chunk>,
    pub queries: Vec<QueryText>,
    vectors: Vec<f32>,
}

fn read_json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    fs::read_to_string(path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect()
}

impl Corpus {
    pub fn load(directory: &Path) -> Result<Self> {
        let chunks: Vec<Chunk> = read_json_lines(&directory.join("chunks.jsonl"))?;
        let file = fs::read(directory.join("vectors.npy"))?;
        let elements = &file[file.len() - chunks.len() * DIMENSION_COUNT * size_of::<f32>()..];
        let vectors = elements.as_chunks().0.iter().map(|x| f32::from_le_bytes(*x)).collect();
        Ok(Self { chunks, queries: read_json_lines(&directory.join("queries.jsonl"))?, vectors })
    }

    /// Returns the indexes of `row_count` chunks: evenly spaced, or repeating if there are too few.
    pub fn select_chunks(&self, row_count: usize) -> impl Iterator<Item = usize> {
        let stride = (self.chunks.len() / row_count).max(1);
        (0..row_count).map(move |id| id * stride % self.chunks.len())
    }

    pub fn create_document(&self, id: usize, index: usize, element_type: ElementType) -> Document {
        let chunk = &self.chunks[index];
        let vector = &self.vectors[index * DIMENSION_COUNT..][..DIMENSION_COUNT];
        let vector = match element_type {
            ElementType::F16 => Vector::F16(half::vec::HalfFloatVecExt::from_f32_slice(vector)),
            _ => Vector::F32(vector.to_vec()),
        };
        let values = [
            Value::Vector(vector),
            Value::String(chunk.path.clone()),
            Value::String(chunk.language.clone()),
            Value::Int(chunk.start_line),
            Value::String(chunk.text.clone()),
        ];
        Document {
            id: Id::Uint(id as u64),
            attributes: (0..).map(AttributeId).zip(values).collect(),
        }
    }
}

pub fn create_schema(element_type: ElementType) -> Schema {
    let (dimension_count, metric) = (DIMENSION_COUNT as u32, DistanceMetric::CosineDistance);
    let string = ValueType::Scalar(ScalarType::String);
    let types = [
        ("vector", ValueType::Vector(VectorType { dimension_count, element_type, metric })),
        ("path", string),
        ("language", string),
        ("start_line", ValueType::Scalar(ScalarType::Int)),
        ("text", string),
    ];
    let attributes = (0..).zip(types).map(|(id, (name, value_type))| {
        let full_text = (name == "text").then(|| FullTextOptions::new(TokenizerKind::Code));
        let (id, filterable) = (AttributeId(id), full_text.is_none());
        let attribute =
            Attribute { id, value_type, filterable, full_text, glob: false, regex: false };
        (name.to_owned(), attribute)
    });
    Schema { attributes: attributes.collect(), next_attribute_id: 5, ..Schema::default() }
}
