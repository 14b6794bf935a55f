//! Builds the segments of a source, and translates the benchmark's queries.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use coldtier_bench::corpus::Source;
use coldtier_bench::model as bench;
use coldtier_bench::random::Random;
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use rayon::prelude::*;

pub(crate) struct Namespace {
    pub(crate) snapshot: Snapshot,
    pub(crate) data: Vec<Bytes>,
    pub(crate) head_length: u64,
}

fn create_schema(dimension_count: u32) -> Schema {
    let metric = DistanceMetric::CosineDistance;
    let string = ValueType::Scalar(ScalarType::String);
    let types = [
        ("language", string),
        ("path", string),
        ("start_line", ValueType::Scalar(ScalarType::Int)),
        ("text", string),
        (
            "vector",
            ValueType::Vector(VectorType {
                dimension_count,
                element_type: ElementType::F16,
                metric,
            }),
        ),
    ];
    let create_attribute = |((name, value_type), id): ((&str, ValueType), u32)| {
        let full_text = (name == "text").then(|| FullTextOptions::new(TokenizerKind::CodeV3));
        (
            name.to_owned(),
            Attribute {
                id: AttributeId(id),
                value_type,
                filterable: id < 3,
                full_text,
                glob: false,
                regex: false,
                fuzzy: false,
            },
        )
    };
    let attributes = types.into_iter().zip(0..).map(create_attribute).collect();
    Schema {
        id_type: Some(ScalarType::Uint),
        attributes,
        next_attribute_id: 5,
        ..Schema::default()
    }
}

/// Builds the segment of `rows` under `path`, unless it is there. Returns its root, data and ordinals.
fn build_segment(
    source: &dyn Source,
    schema: &Arc<Schema>,
    rows: &[usize],
    path: &Path,
) -> Result<(Bytes, Bytes, Vec<u32>)> {
    let get_path = |extension| path.with_extension(extension);
    if !get_path("root").exists() {
        let mut builder = SegmentBuilder::new(
            schema.clone(),
            FormatVersion::LATEST,
            path.parent().map(Into::into),
        );
        for batch in rows.chunks(16384) {
            let generate = |&row: &usize| source.generate_document(row, 0);
            for row in batch.par_iter().map(generate).collect::<Vec<_>>() {
                let values = [
                    Value::String(row.language),
                    Value::String(row.path),
                    Value::Int(row.start_line.into()),
                    Value::String(row.text),
                    Value::Vector(Vector::F16(row.vector)),
                ];
                builder.add_document(&Document {
                    id: Id::Uint(row.id),
                    attributes: (0..).map(AttributeId).zip(values).collect(),
                })?;
            }
        }
        let built = builder.write_segment(&mut BufWriter::with_capacity(
            1 << 20,
            File::create(get_path("data"))?,
        ))?;
        fs::write(
            get_path("ordinals"),
            Vec::from_iter(built.ordinals.iter().flat_map(|x| x.to_le_bytes())),
        )?;
        fs::write(get_path("root"), built.root)?;
    }
    let data = Bytes::from(fs::read(get_path("data"))?);
    let ordinals = fs::read(get_path("ordinals"))?
        .as_chunks()
        .0
        .iter()
        .copied()
        .map(u32::from_le_bytes)
        .collect();
    Ok((fs::read(get_path("root"))?.into(), data, ordinals))
}

impl Namespace {
    /// Builds a base segment. The rows of `edit_count` files move to a small object and the tail.
    pub(crate) fn build(source: &dyn Source, edit_count: usize, prefix: &str) -> Result<Self> {
        let (row_count, schema) =
            (source.get_row_count(), Arc::new(create_schema(source.get_dimension_count() as u32)));
        let sample_file = |index| {
            source
                .get_file_rows(Random::new(row_count as u64, index as u64).sample_index(row_count))
        };
        let mut edited = Vec::from_iter((0..edit_count).flat_map(sample_file));
        edited.sort_unstable();
        edited.dedup();
        let (tail, small) = edited.split_at(edited.len() % 200);
        let mut namespace = Self {
            snapshot: Snapshot { schema: schema.clone(), segments: Vec::new() },
            data: Vec::new(),
            head_length: 3000,
        };
        for (index, rows) in [&Vec::from_iter(0..row_count)[..], small, tail]
            .into_iter()
            .enumerate()
            .filter(|(_, rows)| !rows.is_empty())
        {
            let (root, data, ordinals) = build_segment(
                source,
                &schema,
                rows,
                format!("{prefix}-{index}-{}", rows.len()).as_ref(),
            )?;
            namespace.head_length += (root.len() + if index == 2 { data.len() } else { 0 }) as u64;
            let name = SegmentName { generation: 0, nonce: namespace.data.len() as u128 };
            let location = if index == 2 {
                DataLocation::Inline(data.clone())
            } else {
                DataLocation::Object(name)
            };
            let deleted = edited.iter().filter(|_| index == 0).map(|&row| ordinals[row]).collect();
            namespace.snapshot.segments.push(LiveSegment::new(
                SegmentId(name.nonce),
                Arc::new(Segment::open(root, location)?),
                Arc::new(deleted),
            ));
            namespace.data.push(data);
        }
        Ok(namespace)
    }
}

fn convert_filter(filter: &bench::Filter) -> Filter {
    let glob = |pattern| {
        Filter::Attribute("path".into(), Predicate::Glob { pattern, case_insensitive: false })
    };
    let escape = |text: &str| {
        String::from_iter(
            text.chars().map(|c| if "?*[]{}\\".contains(c) { format!("[{c}]") } else { c.into() }),
        )
    };
    let compare = |name: &str, comparison, value| {
        Filter::Attribute(name.into(), Predicate::Compare(comparison, value))
    };
    match filter {
        bench::Filter::PathIn(paths) => Filter::Attribute(
            "path".into(),
            Predicate::In(paths.iter().cloned().map(Value::String).collect()),
        ),
        bench::Filter::InDirectory(directory) => glob(escape(directory) + "/**"),
        bench::Filter::PathEndsWith(suffix) => glob(format!("**/*{}", escape(suffix))),
        bench::Filter::StartLineAtLeast(line) => {
            compare("start_line", Comparison::Gte, Value::Int((*line).into()))
        }
        bench::Filter::LanguageEquals(language) => {
            compare("language", Comparison::Eq, Value::String(language.clone()))
        }
        bench::Filter::IdAtLeast(id) => compare("id", Comparison::Gte, Value::Uint(*id)),
        bench::Filter::Not(operand) => Filter::Not(Box::new(convert_filter(operand))),
        bench::Filter::And(operands) => Filter::And(operands.iter().map(convert_filter).collect()),
        bench::Filter::Or(operands) => Filter::Or(operands.iter().map(convert_filter).collect()),
    }
}

pub(crate) fn convert_query(query: &bench::Query, is_exact: bool, depth: f32) -> QueryRequest {
    let rank_vector = |vector: &Vec<f32>| {
        (if is_exact { Ranking::ExactNearest } else { Ranking::ApproximateNearest })(VectorQuery {
            attribute: "vector".into(),
            vector: vector.clone(),
            depth: SearchDepth(depth),
        })
    };
    let rank_text = |text: &String| {
        Ranking::Score(Score::Bm25(
            "text".into(),
            TextQuery { input: TextInput::Text(text.clone()), last_as_prefix: false },
        ))
    };
    let rankings = match &query.ranking {
        bench::Ranking::Vector(vector) => vec![rank_vector(vector)],
        bench::Ranking::Keyword(text) => vec![rank_text(text)],
        bench::Ranking::Hybrid { vector, text } => vec![rank_vector(vector), rank_text(text)],
        bench::Ranking::Id => unreachable!("no query class orders by id"),
    };
    let fusion = (rankings.len() > 1).then(|| RankFusion {
        rank_constant: 60.0,
        weights: vec![1.0; 2],
        limit: Some(query.top_k),
        offset: 0,
    });
    let create_query = |ranking| {
        Query::Rows(RowQuery {
            ranking,
            filter: query.filter.as_ref().map(convert_filter),
            limit: query.top_k,
            offset: 0,
            limit_per_key: None,
            projection: Projection::Include(vec!["path".into(), "text".into()]),
            computed_attributes: Vec::new(),
        })
    };
    QueryRequest { queries: rankings.into_iter().map(create_query).collect(), fusion }
}
