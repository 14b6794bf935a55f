//! The writes and queries of a record, as functions of their seeds.
//!
//! Each write inserts a log row whose path is `LAST_LOG_PATH`, and in the same request patches
//! the previous row of that path to `log/<write id>`. The log rows therefore form a linked list in
//! the order in which the writes were applied.

use std::collections::BTreeSet;
use std::fmt::Write as _;

use bytes::Bytes;
use half::f16;
use serde_json::{Value, json};

use super::record::{Consistency, QuerySource};
use crate::client::{self, RequestError};
use crate::model::{Document, Filter, Query, Ranking, ResultRow, Write};
use crate::random::Random;

/// The id of a write's log row is this plus the write's id.
const FIRST_LOG_ID: u64 = 1 << 32;
const LAST_LOG_PATH: &str = "log/last";

/// By namespace index. The first fits in the head; the others need flushes and compactions.
const ROW_COUNTS: [usize; 4] = [100, 1500, 1500, 3000];
/// At about 500 bytes a row, a write of this size exceeds the tail and is uploaded as a segment.
const BULK_WRITE_ROWS: usize = 1500;
const BULK_WRITE_PROBABILITY: f64 = 0.01;
/// Every write changes some of these ids, so concurrent writes conflict.
const CONTENDED_ID_COUNT: usize = 4;
const ROWS_PER_FILE: u64 = 8;
const DIRECTORY_COUNT: u64 = 5;
const DIMENSIONS: usize = 64;
const TOPIC_COUNT: usize = 24;
const VOCABULARY_SIZE: usize = 2000;
const LANGUAGES: [&str; 3] = ["go", "py", "rs"];

/// Returns a write without its patch of the previous log row. Write 0 inserts every row.
pub fn generate_write(namespace_index: usize, write_id: u64, seed: u64) -> Write {
    let (row_count, mut random) = (get_row_count(namespace_index), Random::new(seed, 0));
    let mut write = Write::default();
    let mut ids = BTreeSet::from([0, random.sample_index(CONTENDED_ID_COUNT) as u64]);
    if write_id == 0 {
        ids.extend(0..row_count as u64);
    } else if random.sample_bool(BULK_WRITE_PROBABILITY) {
        let span = BULK_WRITE_ROWS.min(row_count);
        let first_id = random.sample_index(row_count - span + 1) as u64;
        ids.extend(first_id..first_id + span as u64);
    } else {
        let file_id = random.sample_index(row_count) as u64 / ROWS_PER_FILE * ROWS_PER_FILE;
        write.delete_filter = Some(Filter::PathIn(vec![get_path(file_id)]));
        ids.extend((file_id..file_id + ROWS_PER_FILE).filter(|_| random.sample_bool(0.9)));
        let deleted_id = random.sample_zipf(row_count, 1.0) as u64;
        ids.remove(&deleted_id);
        write.deleted_ids.push(deleted_id);
    }
    write.upserts = ids.into_iter().map(|id| generate_document(id, &mut random)).collect();
    write.upserts.push(generate_log_row(write_id, None));
    write
}

/// Returns the log row of `write_id`, before or after its successor has patched it.
pub fn generate_log_row(write_id: u64, successor_id: Option<u64>) -> Document {
    Document {
        id: FIRST_LOG_ID + write_id,
        path: get_log_path(successor_id),
        language: "log".into(),
        start_line: 0,
        text: "log".into(),
        vector: generate_stored_vector(&mut Random::new(write_id, 1)),
    }
}

/// Returns the ids of the write and of its successor, if `row` is a log row.
pub fn parse_log_row(row: &ResultRow) -> Option<(u64, Option<u64>)> {
    let write_id = row.id.checked_sub(FIRST_LOG_ID)?;
    Some((write_id, row.path.as_ref()?.strip_prefix("log/")?.parse().ok()))
}

/// Returns the query that `source` describes.
pub fn generate_query(namespace_index: usize, source: &QuerySource) -> Query {
    let random = &mut match source {
        QuerySource::Seed(seed) => Random::new(*seed, 0),
        QuerySource::ReadBack(query) => return Query::clone(query),
    };
    let ranking = match random.sample_index(10) {
        0..3 => Ranking::Id,
        3..6 => Ranking::Vector(generate_vector(random)),
        6..9 => Ranking::Keyword(generate_words(3, random)),
        _ => Ranking::Hybrid { vector: generate_vector(random), text: generate_words(3, random) },
    };
    let id = random.sample_index(get_row_count(namespace_index)) as u64;
    let filter = match random.sample_index(6) {
        0 => Some(Filter::PathIn(vec![get_path(0), get_path(id), LAST_LOG_PATH.into()])),
        1 => Some(Filter::InDirectory(format!("d{}", id % DIRECTORY_COUNT))),
        2 => Some(Filter::LanguageEquals((*random.choose_item(&LANGUAGES)).into())),
        3 => Some(Filter::IdAtLeast(id)),
        _ => None,
    };
    Query { ranking, filter, top_k: 10, ids_only: false }
}

/// Returns the request body of a write.
pub fn encode_write(
    namespace_index: usize,
    write_id: u64,
    seed: u64,
) -> Result<Bytes, RequestError> {
    let body = client::encode_write(&generate_write(namespace_index, write_id, seed))?;
    if write_id == 0 {
        return Ok(body);
    }
    let patch = json!({"path": get_log_path(Some(write_id))});
    let value = json!({"filters": ["path", "Eq", LAST_LOG_PATH], "patch": patch});
    insert_field(&body, "patch_by_filter", &value)
}

/// Returns the request body of a query.
pub fn encode_query(query: &Query, consistency: Consistency) -> Result<Bytes, RequestError> {
    let mut value = match consistency.max_staleness_seconds {
        Some(seconds) => json!({"level": "eventual", "max_staleness_seconds": seconds}),
        None => json!({"level": "strong"}),
    };
    if consistency.min_snapshot_version > 0 {
        value["min_snapshot_version"] = consistency.min_snapshot_version.into();
    }
    insert_field(&client::encode_query(query)?, "consistency", &value)
}

/// Adds a field to the encoding of a non-empty JSON object.
fn insert_field(object: &[u8], name: &str, value: &Value) -> Result<Bytes, RequestError> {
    let field = format!("{{\"{name}\":{},", serde_json::to_string(value)?);
    Ok([field.as_bytes(), &object[1..]].concat().into())
}

fn get_row_count(namespace_index: usize) -> usize {
    ROW_COUNTS[namespace_index % ROW_COUNTS.len()]
}

fn get_path(id: u64) -> String {
    let file_index = id / ROWS_PER_FILE;
    format!("d{}/f{file_index}", file_index % DIRECTORY_COUNT)
}

fn get_log_path(successor_id: Option<u64>) -> String {
    successor_id.map_or_else(|| LAST_LOG_PATH.into(), |id| format!("log/{id}"))
}

fn generate_document(id: u64, random: &mut Random) -> Document {
    let mut text = generate_words(4 + random.sample_index(12), random);
    // A token above `max_token_length` adds stored bytes but no work for the oracle.
    for _ in 0..24 {
        let _ = write!(text, "{:016}", random.sample_u64() >> 11);
    }
    let language = (*random.choose_item(&LANGUAGES)).into();
    let vector = generate_stored_vector(random);
    Document { id, path: get_path(id), language, start_line: 0, text, vector }
}

fn generate_words(word_count: usize, random: &mut Random) -> String {
    (0..word_count).map(|_| format!("w{} ", random.sample_zipf(VOCABULARY_SIZE, 2.0))).collect()
}

/// Returns a topic's center plus noise of the same magnitude.
pub(super) fn generate_vector(random: &mut Random) -> Vec<f32> {
    let mut topic = Random::new(random.sample_index(TOPIC_COUNT) as u64, 2);
    (0..DIMENSIONS).map(|_| (topic.sample_fraction() - random.sample_fraction()) as f32).collect()
}

fn generate_stored_vector(random: &mut Random) -> Vec<f16> {
    generate_vector(random).into_iter().map(f16::from_f32).collect()
}
