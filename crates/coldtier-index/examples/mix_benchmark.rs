//! Times the plans of the standard mix in process, on segments like those that steady writes leave.
//!
//! The digest of the results shows whether a change has altered any of them. See
//! `journal/query-cpu.md`.

#[expect(dead_code)]
#[path = "keyword_timing/classes.rs"]
mod classes;
#[expect(dead_code)]
#[path = "keyword_timing/corpus.rs"]
mod corpus;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use coldtier_index::build::SegmentBuilder;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::*;
use coldtier_index::plan::{DataLocation, Plan, SegmentCache, SegmentName};
use coldtier_index::query::execute_query;
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use half::f16;
use parking_lot::RwLock;
use rand::prelude::*;
use roaring::RoaringBitmap;
use rustix::time::{ClockId, clock_gettime};
use twox_hash::XxHash3_64;

use crate::classes::{create_hybrid_search, create_search, create_vector_search};
use crate::corpus::{Record, create_schema, get_language, read_query_vectors, read_records};

const SEARCHES: [&str; 5] = ["vector", "vector", "keyword", "filtered", "hybrid"];
const QUERIES_PER_WRITE: usize = 20;
const ROWS_PER_FILE: usize = 10;
const INLINE_ROW_COUNT_MAX: usize = 200;

#[derive(Parser)]
struct Arguments {
    /// A directory with chunks.jsonl, queries.jsonl and their vectors.
    corpus_directory: PathBuf,
    /// The row counts of the segments that replace rows of the first one.
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    #[arg(default_value = "4500,2000,900,350,80,40,20,10")]
    small_segments: Vec<usize>,
    /// The copies of the namespace among which the queries rotate.
    #[arg(long, default_value_t = 2)]
    copy_count: usize,
    /// Runs only these of vector, keyword, filtered and hybrid.
    #[arg(long, value_delimiter = ',')]
    searches: Vec<String>,
    /// The queries of each pass.
    #[arg(long, default_value_t = 2000)]
    query_count: usize,
    /// The timed passes, which follow one that computes the digest.
    #[arg(long, default_value_t = 3)]
    pass_count: usize,
}

/// Segment data and derived blocks, by the nonce of the segment's name.
struct SegmentData(Vec<Bytes>, RwLock<BTreeMap<(u128, u64), Bytes>>);

impl SegmentCache for SegmentData {
    fn get_ranges(&self, name: SegmentName, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        let data = &self.0[name.nonce as usize];
        ranges.iter().map(|r| Some(data.slice(r.start as usize..r.end as usize))).collect()
    }

    fn get_derived_blocks(&self, name: SegmentName, keys: &[u64]) -> Vec<Option<Bytes>> {
        let blocks = self.1.read();
        keys.iter().map(|&key| blocks.get(&(name.nonce, key)).cloned()).collect()
    }

    fn insert_derived_block(&self, name: SegmentName, key: u64, bytes: Bytes) {
        self.1.write().insert((name.nonce, key), bytes);
    }
}

/// The root, the data and the deleted ordinals of a segment.
type StoredSegment = (Bytes, Vec<u8>, RoaringBitmap);

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = &arguments.corpus_directory;
    let chunks = read_records(&directory.join("chunks.jsonl"))?;
    let queries = read_records(&directory.join("queries.jsonl"))?;
    let vectors = read_query_vectors(directory, &queries)?;
    let schema = Arc::new(create_schema(vectors[0].len(), false));
    let stored = build_segments(&arguments, &schema, &chunks)?;
    let copies = (0..arguments.copy_count).map(|_| open_namespace(&schema, &stored));
    let mut namespaces = copies.collect::<Result<Vec<_>>>()?;
    drop(stored);

    let mut random = StdRng::seed_from_u64(0);
    let mut searches = SEARCHES.to_vec();
    searches.retain(|&s| arguments.searches.is_empty() || arguments.searches.contains(&s.into()));
    let requests = Vec::from_iter((0..arguments.query_count).map(|index| {
        let (query, vector) = (&queries[index % queries.len()], &vectors[index % queries.len()]);
        let search = searches[random.random_range(0..searches.len())];
        let request = create_request(search, query, vector, &chunks, &mut random);
        (format!("{search}/{}", query.kind), request)
    }));

    let (mut digest, mut totals) = (0, BTreeMap::<_, (u32, Duration, u64)>::new());
    for pass_index in 0..=arguments.pass_count {
        for (index, (class, request)) in requests.iter().enumerate() {
            let (snapshot, data) = &mut namespaces[index % arguments.copy_count];
            if snapshot.segments.len() > 1 && random.random_range(0..QUERIES_PER_WRITE) == 0 {
                let ordinals = (0..ROWS_PER_FILE).map(|_| random.random_range(0..chunks.len()));
                let ordinals = ordinals.map(|ordinal| ordinal as u32).collect();
                snapshot.segments[0] = snapshot.segments[0].without_rows(&ordinals);
            }
            let (snapshot, started_at) = (&*snapshot, read_cpu_time()?);
            let execute = |reader| async move { execute_query(snapshot, &reader, request).await };
            let plan = Plan::new(data.clone(), execute);
            let response = plan.run_synchronously(|_, _| unreachable!("all data is cached")).0?;
            if pass_index == 0 {
                let text = format!("{:?}", response.results);
                digest = XxHash3_64::oneshot_with_seed(digest, text.as_bytes());
                continue;
            }
            let duration = read_cpu_time()? - started_at;
            for class in [class.as_str(), "all"] {
                let total = totals.entry(class).or_default();
                *total = (total.0 + 1, total.1 + duration, total.2 + response.scanned_code_count);
            }
        }
    }
    let blocks = namespaces[0].1.1.read();
    println!(
        "digest {digest:016x}, {} derived bytes",
        blocks.values().map(Bytes::len).sum::<usize>()
    );
    for (class, (count, duration, code_count)) in totals {
        let microseconds = (duration / count).as_micros();
        println!("{class:<20}{microseconds:6} us{:8} codes", code_count / u64::from(count));
    }
    Ok(())
}

fn read_cpu_time() -> Result<Duration> {
    Ok(clock_gettime(ClockId::ThreadCPUTime).try_into()?)
}

/// Builds a segment of all `chunks`, and small ones that each replace some files of it.
fn build_segments(
    arguments: &Arguments,
    schema: &Arc<Schema>,
    chunks: &[Record],
) -> Result<Vec<StoredSegment>> {
    let vectors = corpus::read_vectors(&arguments.corpus_directory.join("vectors.npy"), chunks)?;
    let build_segment = |rows: &[usize]| {
        let mut builder = SegmentBuilder::new(schema.clone(), FormatVersion::LATEST, None);
        for &row in rows {
            let Record { path, text, .. } = &chunks[row];
            let strings = [path, get_language(path), text].map(|s| Value::String(s.into()));
            let vector: Vec<f16> = vectors[row].clone();
            let values = strings.into_iter().chain([Value::Vector(Vector::F16(vector))]);
            let attributes = (0..).map(AttributeId).zip(values).collect();
            builder.add_document(&Document { id: Id::Uint(row as u64), attributes })?;
        }
        let mut data = Vec::new();
        anyhow::Ok((builder.write_segment(&mut data)?, data))
    };
    let rows = Vec::from_iter(0..chunks.len());
    let mut files = Vec::from_iter(rows.chunks(ROWS_PER_FILE));
    files.shuffle(&mut StdRng::seed_from_u64(0));
    let mut replaced_rows = files.into_iter().flatten().copied();
    let (base, data) = build_segment(&rows)?;
    let mut segments = vec![(base.root, data, RoaringBitmap::new())];
    for &row_count in &arguments.small_segments {
        let rows = Vec::from_iter(replaced_rows.by_ref().take(row_count));
        segments[0].2.extend(rows.iter().map(|&row| base.ordinals[row]));
        let (built, data) = build_segment(&rows)?;
        segments.push((built.root, data, RoaringBitmap::new()));
    }
    Ok(segments)
}

/// Opens a copy of `stored` that shares no memory with it.
fn open_namespace(
    schema: &Arc<Schema>,
    stored: &[StoredSegment],
) -> Result<(Snapshot, Arc<SegmentData>)> {
    let data = Vec::from_iter(stored.iter().map(|segment| Bytes::copy_from_slice(&segment.1)));
    let mut segments = Vec::new();
    for ((root, _, deleted), nonce) in stored.iter().zip(0..) {
        let open_segment = |location| Segment::open(Bytes::copy_from_slice(root), location);
        let mut segment = open_segment(DataLocation::Object(SegmentName { generation: 0, nonce }))?;
        if segment.get_row_count() as usize <= INLINE_ROW_COUNT_MAX {
            segment = open_segment(DataLocation::Inline(data[nonce as usize].clone()))?;
        }
        segments.push(LiveSegment::new(SegmentId(nonce), segment.into(), deleted.clone().into()));
    }
    Ok((
        Snapshot { schema: schema.clone(), segments },
        Arc::new(SegmentData(data, RwLock::default())),
    ))
}

/// A filter selects a directory of a random row (60%), its language (20%) or both.
fn create_request(
    search: &str,
    query: &Record,
    vector: &[f32],
    chunks: &[Record],
    random: &mut StdRng,
) -> QueryRequest {
    let mut request = match search {
        "keyword" => create_search(&query.text, None, 10),
        "hybrid" => create_hybrid_search(&query.text, vector),
        _ => create_vector_search(vector),
    };
    if let ("filtered", [Query::Rows(query)]) = (search, &mut request.queries[..]) {
        let path = &chunks[random.random_range(0..chunks.len())].path;
        let (directory, language) =
            (classes::create_directory_filter(path, random), classes::create_language_filter(path));
        query.filter = Some(match random.random_range(0..5) {
            0 => language,
            1 => Filter::And(vec![directory, language]),
            _ => directory,
        });
    }
    request
}
