//! Times keyword and filter queries on one thread, with the segment in memory.
//!
//! `cargo run --release -p coldtier-index --example keyword_timing -- CORPUS_DIRECTORY`
//!
//! The directory has `chunks.jsonl`, `queries.jsonl` and `vectors.npy` (768 dimensions of f32).
//! The vectors only determine the row order.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, EmptyCache, Plan};
use coldtier_index::query::execute_query;
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use rand::prelude::*;
use roaring::RoaringBitmap;
use serde::Deserialize;

const DIMENSION_COUNT: usize = 768;

/// A line of `chunks.jsonl` or `queries.jsonl`.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Record {
    kind: String,
    path: String,
    text: String,
}

fn main() -> Result<()> {
    let directory = std::env::args().nth(1).context("expected CORPUS_DIRECTORY")?;
    let schema = Arc::new(create_schema());
    let segment = Arc::new(build_segment(&schema, Path::new(&directory))?);
    let records = read_records(&Path::new(&directory).join("queries.jsonl"))?;
    let create_glob = |pattern: &str| {
        let predicate = Predicate::Glob { pattern: pattern.into(), case_insensitive: false };
        Filter::Attribute("path".into(), predicate)
    };
    println!("{:<62} {:>8} {:>8}", "top 10, microseconds", "mean", "p99");
    for (deleted_count, glob, follows_write) in [
        (0, None, false),
        (0, Some("django/db/**"), false),
        (0, Some("**/*.py"), false),
        (2500, None, false),
        (2500, None, true),
    ] {
        let mut random = StdRng::seed_from_u64(0);
        let deleted = (0..segment.get_row_count()).choose_multiple(&mut random, deleted_count);
        let deleted = Arc::new(RoaringBitmap::from_iter(deleted));
        for kind in ["prose", "code"] {
            let texts = records.iter().filter(|record| record.kind == kind);
            let requests: Vec<_> =
                texts.map(|record| create_request(&record.text, glob.map(create_glob))).collect();
            let mut durations = vec![f64::MAX; requests.len()];
            for _ in 0..5 {
                let live = LiveSegment::new(SegmentId(0), segment.clone(), deleted.clone());
                let mut snapshot = Snapshot { schema: schema.clone(), segments: vec![live] };
                for (request, duration) in requests.iter().zip(&mut durations) {
                    if follows_write {
                        let rows = (0..10).map(|_| random.random_range(0..segment.get_row_count()));
                        snapshot.segments[0] = snapshot.segments[0].without_rows(&rows.collect());
                    }
                    *duration = duration.min(time_request(&snapshot, request)?);
                }
            }
            let state = if follows_write { "10 more before each query" } else { "same snapshot" };
            let glob = glob.unwrap_or("no filter");
            print_durations(
                &format!("{kind}, {glob}, {deleted_count} deleted, {state}"),
                durations,
            );
        }
    }
    Ok(())
}

fn print_durations(label: &str, mut durations: Vec<f64>) {
    durations.sort_by(f64::total_cmp);
    let mean = durations.iter().sum::<f64>() / durations.len() as f64;
    println!("{label:<62} {mean:>8.0} {:>8.0}", durations[durations.len() * 99 / 100]);
}

fn time_request(snapshot: &Snapshot, request: &QueryRequest) -> Result<f64> {
    let start = Instant::now();
    let plan = Plan::new(Arc::new(EmptyCache), |reader| async move {
        execute_query(snapshot, &reader, request).await
    });
    plan.run_synchronously(|_, _| unreachable!("the segment is inline")).0?;
    Ok(start.elapsed().as_secs_f64() * 1e6)
}

fn read_records(path: &Path) -> Result<Vec<Record>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
}

fn create_schema() -> Schema {
    let string = ValueType::Scalar(ScalarType::String);
    let vector = ValueType::Vector(VectorType {
        dimension_count: DIMENSION_COUNT as u32,
        element_type: ElementType::F32,
        metric: DistanceMetric::CosineDistance,
    });
    let mut attributes = BTreeMap::new();
    for (id, name, value_type) in [(0, "path", string), (1, "text", string), (2, "vector", vector)]
    {
        let full_text = (name == "text").then(|| FullTextOptions::new(TokenizerKind::Code));
        let (id, filterable) = (AttributeId(id), name == "path");
        let attribute =
            Attribute { id, value_type, filterable, full_text, glob: false, regex: false };
        attributes.insert(name.into(), attribute);
    }
    Schema {
        id_type: Some(ScalarType::Uint),
        attributes,
        next_attribute_id: 3,
        ..Schema::default()
    }
}

fn build_segment(schema: &Arc<Schema>, directory: &Path) -> Result<Segment> {
    let records = read_records(&directory.join("chunks.jsonl"))?;
    let array = std::fs::read(directory.join("vectors.npy")).context("cannot read vectors.npy")?;
    // The elements follow the header.
    let vectors = array.rchunks_exact(4 * DIMENSION_COUNT).rev();
    let mut builder = SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, None);
    for ((record, bytes), id) in records.into_iter().zip(vectors).zip(0..) {
        let vector = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
        let values = [
            Value::String(record.path),
            Value::String(record.text),
            Value::Vector(Vector::F32(vector)),
        ];
        let attributes = (0..).map(AttributeId).zip(values).collect();
        builder.add_document(&Document { id: Id::Uint(id), attributes })?;
    }
    let mut data = Vec::new();
    let root = builder.write_segment(&mut data)?.root;
    Ok(Segment::open(root, DataLocation::Inline(data.into()))?)
}

fn create_request(text: &str, filter: Option<Filter>) -> QueryRequest {
    let query = TextQuery { input: TextInput::Text(text.into()), last_as_prefix: false };
    let query = RowQuery {
        ranking: Ranking::Score(Score::Bm25("text".into(), query)),
        filter,
        limit: 10,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(vec!["path".into(), "text".into()]),
        computed_attributes: Vec::new(),
    };
    QueryRequest { queries: vec![Query::Rows(query)], fusion: None }
}
