//! Fixtures shared by the segment tests.

mod corruption;
mod fields;
mod postings;
mod read_rounds;
mod round_trip;
mod stored_format;
mod vectors;
mod versions;

use std::sync::Arc;

use bytes::Bytes;
use half::f16;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Segment;
use crate::build::SegmentBuilder;
use crate::format::FormatVersion;
use crate::model::*;
use crate::plan::{DataLocation, EmptyCache, Plan, Reader, Round, SegmentName};

const DIMENSION_COUNT: u32 = 8;

/// A built segment whose data is not cached.
struct Fixture {
    schema: Arc<Schema>,
    segment: Arc<Segment>,
    data: Bytes,
    /// The documents by ordinal.
    documents: Vec<Document>,
}

impl Fixture {
    fn build(schema: Schema, documents: Vec<Document>) -> Self {
        Self::build_in_version(schema, documents, FormatVersion::LATEST)
    }

    fn build_in_version(schema: Schema, documents: Vec<Document>, version: FormatVersion) -> Self {
        let schema = Arc::new(schema);
        let mut builder = SegmentBuilder::new(schema.clone(), version, None);
        documents.iter().for_each(|document| builder.add_document(document).unwrap());
        let mut data = Vec::new();
        let built = builder.write_segment(&mut data).unwrap();
        assert_eq!(built.data_length, data.len() as u64);
        let mut by_ordinal: Vec<_> = built.ordinals.into_iter().zip(documents).collect();
        by_ordinal.sort_by_key(|(ordinal, _)| *ordinal);
        let location = DataLocation::Object(SegmentName { generation: 0, nonce: 0 });
        let segment = Arc::new(Segment::open(built.root.clone(), location).unwrap());
        assert!(segment.encode_root() == built.root);
        Self {
            schema,
            segment,
            data: data.into(),
            documents: by_ordinal.into_iter().map(|(_, document)| document).collect(),
        }
    }

    fn generate(seed: u64, row_count: u32) -> Self {
        Self::build(create_schema(), generate_documents(seed, row_count))
    }

    fn get_attribute(&self, name: &str) -> &Attribute {
        &self.schema.attributes[name]
    }

    fn list_ordinals(&self) -> Vec<u32> {
        (0..self.segment.get_row_count()).collect()
    }

    /// Runs a plan with an empty cache. Returns its output and its rounds.
    fn run_plan<T, F: Future<Output = Result<T>> + Send>(
        &self,
        create_future: impl FnOnce(Reader) -> F,
    ) -> (T, Vec<Round>) {
        let (output, rounds) =
            Plan::new(Arc::new(EmptyCache), create_future).run_synchronously(|_, range| {
                self.data.slice(range.start as usize..range.end as usize)
            });
        (output.unwrap(), rounds)
    }
}

/// Returns a schema whose attribute ids are the positions in `attributes`. The attribute `text` is
/// full-text and all others are filterable.
fn create_schema_with(attributes: &[(&str, ValueType)]) -> Schema {
    let create_attribute = |(id, &(name, value_type)): (u32, &(&str, ValueType))| {
        let attribute = Attribute {
            id: AttributeId(id),
            value_type,
            filterable: name != "text",
            full_text: (name == "text").then(|| FullTextOptions::new(TokenizerKind::Whitespace)),
            glob: false,
            regex: false,
            fuzzy: false,
        };
        (name.to_owned(), attribute)
    };
    Schema {
        encryption: None,
        id_type: None,
        attributes: (0..).zip(attributes).map(create_attribute).collect(),
        next_attribute_id: attributes.len() as u32,
        inference: Default::default(),
    }
}

/// Returns a schema with an attribute of every type.
fn create_schema() -> Schema {
    let create_vector_type = |element_type| {
        let metric = DistanceMetric::EuclideanSquared;
        ValueType::Vector(VectorType { dimension_count: DIMENSION_COUNT, element_type, metric })
    };
    create_schema_with(&[
        ("text", ValueType::Scalar(ScalarType::String)),
        ("path", ValueType::Scalar(ScalarType::String)),
        ("vector", create_vector_type(ElementType::F32)),
        ("int", ValueType::Scalar(ScalarType::Int)),
        ("uint", ValueType::Scalar(ScalarType::Uint)),
        ("float", ValueType::Scalar(ScalarType::Float)),
        ("bool", ValueType::Scalar(ScalarType::Bool)),
        ("uuid", ValueType::Scalar(ScalarType::Uuid)),
        ("datetime", ValueType::Scalar(ScalarType::Datetime)),
        ("tags", ValueType::Array(ScalarType::String)),
        ("bytes", ValueType::Bytes),
        ("vector_f16", create_vector_type(ElementType::F16)),
        ("vector_i8", create_vector_type(ElementType::I8)),
    ])
}

/// Generates documents for [`create_schema`]. `seed` also selects the id type.
fn generate_documents(seed: u64, row_count: u32) -> Vec<Document> {
    let mut rng = StdRng::seed_from_u64(seed);
    let schema = create_schema();
    let generate_document = |index: u32| {
        let unique = u64::from(index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let id = match seed % 3 {
            0 => Id::Uint(unique),
            1 => Id::String(format!("chunk/{unique:x}")),
            _ => Id::Uuid(u128::from(unique) << 40),
        };
        let mut document = Document { id, attributes: Vec::new() };
        for (name, attribute) in &schema.attributes {
            if matches!(attribute.value_type, ValueType::Vector(_)) || rng.random_bool(0.9) {
                document.set_value(attribute.id, generate_value(&mut rng, name));
            }
        }
        document
    };
    (0..row_count).map(generate_document).collect()
}

fn generate_value(rng: &mut StdRng, name: &str) -> Value {
    let elements = (0..DIMENSION_COUNT).map(|_| rng.random::<i8>()).collect::<Vec<_>>().into_iter();
    let signed = rng.random::<i64>() >> rng.random_range(0..64);
    match name {
        "text" => Value::String(generate_words(rng, 40).join(" ")),
        "path" => Value::String(generate_words(rng, 4).join("/")),
        "tags" => Value::Array(generate_words(rng, 4).into_iter().map(Value::String).collect()),
        "int" => Value::Int(signed),
        "uint" => Value::Uint(signed.cast_unsigned()),
        "float" => Value::Float(signed as f64 / 7.0),
        "bool" => Value::Bool(rng.random()),
        "uuid" => Value::Uuid(rng.random()),
        "datetime" => Value::Datetime(signed),
        "bytes" => Value::Bytes(elements.map(i8::cast_unsigned).collect()),
        "vector_i8" => Value::Vector(Vector::I8(elements.collect())),
        "vector_f16" => Value::Vector(Vector::F16(elements.map(f16::from).collect())),
        _ => Value::Vector(Vector::F32(elements.map(f32::from).collect())),
    }
}

/// Generates fewer than `max_count` words with a Zipf-like distribution.
fn generate_words(rng: &mut StdRng, max_count: usize) -> Vec<String> {
    let count = rng.random_range(0..max_count);
    (0..count).map(|_| format!("wörd{}", 5000f64.powf(rng.random()) as u32)).collect()
}
