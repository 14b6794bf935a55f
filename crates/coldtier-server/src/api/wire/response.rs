//! The responses to queries and writes, serialized straight from the model's types.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::time::Duration;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use coldtier_engine::{NamespaceName, QueryOutcome, QueryTimes, ReadStatistics, WriteOutcome};
use coldtier_index::model::{
    Fragment, Id, NamedValues, Value, Vector, format_datetime, format_uuid, measure_named_values,
};
use coldtier_index::query::{PackedArray, PackedValues, QueryResult, ResultRow};
use serde::ser::{SerializeMap, SerializeSeq};
use serde::{Deserialize, Serialize, Serializer};
use serde_json::value::RawValue;

use super::vector::encode_base64_vector;
use super::write::WriteSummary;

/// The lengths of the strings that are escaped with SIMD. That takes a buffer of six times the
/// length, which a short string does not repay and a long one cannot afford.
const SIMD_ESCAPE_LENGTHS: Range<usize> = 128..64 << 10;

/// The buffer of a response may grow up to this length.
const GROWING_LENGTH_MAX: usize = 32 << 20;

/// The form of vectors in a response. Base64 holds little-endian elements of the column's type.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(in crate::api) enum VectorEncoding {
    #[default]
    Float,
    Base64,
}

struct WireId<'a>(&'a Id);

impl Serialize for WireId<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Id::Uint(id) => id.serialize(serializer),
            Id::String(id) => id.serialize(serializer),
            Id::Uuid(id) => format_uuid(*id).serialize(serializer),
        }
    }
}

struct WireValue<'a>(&'a Value, VectorEncoding);

impl Serialize for WireValue<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Value::Null => serializer.serialize_unit(),
            Value::Bool(value) => value.serialize(serializer),
            Value::Int(value) => value.serialize(serializer),
            Value::Uint(value) => value.serialize(serializer),
            Value::Float(value) => value.serialize(serializer),
            Value::String(value) => serialize_string(value, serializer),
            Value::Uuid(value) => format_uuid(*value).serialize(serializer),
            Value::Datetime(value) => format_datetime(*value).serialize(serializer),
            Value::Bytes(value) => BASE64_STANDARD.encode(value).serialize(serializer),
            Value::Array(values) => serializer.collect_seq(values.iter().map(|v| Self(v, self.1))),
            Value::Vector(vector) => match (self.1, vector) {
                (VectorEncoding::Float, Vector::I8(elements)) => elements.serialize(serializer),
                (VectorEncoding::Float, _) => vector.to_f32().serialize(serializer),
                (VectorEncoding::Base64, _) => encode_stored_vector(vector).serialize(serializer),
            },
        }
    }
}

fn serialize_string<S: Serializer>(text: &str, serializer: S) -> Result<S::Ok, S::Error> {
    if !SIMD_ESCAPE_LENGTHS.contains(&text.len()) {
        return serializer.serialize_str(text);
    }
    // SAFETY: `escape` returns one JSON string, with its quotes.
    unsafe { RawValue::from_string_unchecked(json_escape_simd::escape(text)) }.serialize(serializer)
}

fn encode_stored_vector(vector: &Vector) -> String {
    let bytes: Vec<u8> = match vector {
        Vector::F32(elements) => return encode_base64_vector(elements),
        Vector::F16(elements) => elements.iter().flat_map(|value| value.to_le_bytes()).collect(),
        Vector::I8(elements) => elements.iter().map(|value| value.cast_unsigned()).collect(),
    };
    BASE64_STANDARD.encode(bytes)
}

struct WireArray<'a>(&'a PackedArray);

impl Serialize for WireArray<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(None)?;
        for element in self.0.iter_elements() {
            sequence.serialize_element(&WireValue(&element, VectorEncoding::Float))?;
        }
        sequence.end()
    }
}

struct WireObject<'a>(&'a NamedValues);

impl Serialize for WireObject<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let members = self.0.iter();
        serializer.collect_map(members.map(|(name, v)| (name, WireValue(v, VectorEncoding::Float))))
    }
}

/// A row as a JSON object.
pub(in crate::api) struct WireRow<'a>(pub &'a ResultRow, pub VectorEncoding);

impl Serialize for WireRow<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self(row, encoding) = *self;
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry("id", &WireId(&row.id))?;
        if let Some(score) = row.score {
            map.serialize_entry("$dist", &score)?;
        }
        let unpacked = row.packed_attributes.as_ref().map(PackedValues::unpack_values);
        for (name, value) in row.attributes.iter().chain(unpacked.iter().flatten()) {
            map.serialize_entry(name, &WireValue(value, encoding))?;
        }
        for array in &row.packed_arrays {
            map.serialize_entry(&array.name, &WireArray(array))?;
        }
        for (label, fragments) in &row.highlights {
            map.serialize_entry(label, fragments)?;
        }
        map.end()
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum WireResult<'a> {
    Rows(Vec<WireRow<'a>>),
    Aggregations(WireObject<'a>),
    AggregationGroups(Vec<WireObject<'a>>),
    /// The results of a multi-query.
    Results(Vec<WireResult<'a>>),
}

impl<'a> WireResult<'a> {
    fn new(result: &'a QueryResult, encoding: VectorEncoding) -> Self {
        match result {
            QueryResult::Rows(rows) => {
                Self::Rows(rows.iter().map(|row| WireRow(row, encoding)).collect())
            }
            QueryResult::Aggregates(values) => Self::Aggregations(WireObject(values)),
            QueryResult::Groups(groups) => {
                Self::AggregationGroups(groups.iter().map(WireObject).collect())
            }
        }
    }
}

#[derive(Serialize)]
struct QueryBody<'a> {
    #[serde(flatten)]
    result: WireResult<'a>,
    #[serde(flatten)]
    versions: &'a SnapshotVersions,
    billing: QueryBilling,
    performance: QueryPerformance,
}

/// The snapshots that a query has read.
#[derive(Serialize)]
pub(in crate::api) struct SnapshotVersions {
    /// That of the namespace in the path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(in crate::api) snapshot_version: Option<u64>,
    /// Empty in a query of one namespace.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(in crate::api) snapshot_versions: BTreeMap<NamespaceName, u64>,
}

#[derive(Serialize)]
struct QueryBilling {
    billable_logical_bytes_queried: u64,
    billable_logical_bytes_returned: usize,
}

#[derive(Serialize)]
struct QueryPerformance {
    approx_namespace_size: u64,
    cache_hit_ratio: f64,
    cache_temperature: &'static str,
    exhaustive_search_count: u64,
    query_execution_ms: u128,
    server_total_ms: u128,
    last_included_write_at: String,
    storage_round_trips: u64,
    storage_requests: u64,
    storage_bytes: u64,
    scanned_code_count: u64,
    times: QueryTimes,
}

/// Returns `cold` if a query read bytes from storage, `hot` if it used only memory, else `warm`.
pub(in crate::api) fn get_cache_temperature(statistics: &ReadStatistics) -> &'static str {
    match statistics {
        ReadStatistics { storage_bytes: 1.., .. } => "cold",
        ReadStatistics { storage_requests: 0, disk_bytes: 0, .. } => "hot",
        _ => "warm",
    }
}

/// Returns the logical size of the returned values, counting 8 bytes for an id.
pub(in crate::api) fn get_result_size(outcome: &QueryOutcome) -> usize {
    let get_row_size = |row: &ResultRow| {
        let fragments = row.highlights.iter().flat_map(|(_, fragments)| fragments);
        let packed_size = row.packed_attributes.as_ref().map_or(0, PackedValues::get_size);
        8 + measure_named_values(&row.attributes)
            + packed_size
            + row.packed_arrays.iter().map(PackedArray::get_size).sum::<usize>()
            + fragments.map(Fragment::get_logical_size).sum::<usize>()
    };
    let sizes = outcome.response.results.iter().map(|result| match result {
        QueryResult::Rows(rows) => rows.iter().map(get_row_size).sum(),
        QueryResult::Aggregates(values) => measure_named_values(values),
        QueryResult::Groups(groups) => groups.iter().map(measure_named_values).sum(),
    });
    sizes.sum()
}

/// Returns about the length of the JSON for a result of `result_size`.
pub(in crate::api) fn estimate_json_length(
    outcome: &QueryOutcome,
    result_size: usize,
    encoding: VectorEncoding,
) -> usize {
    let rows = outcome.response.results.iter().flat_map(|result| match result {
        QueryResult::Rows(rows) => &rows[..],
        _ => &[],
    });
    let vector_lengths =
        rows.flat_map(|row| &row.attributes).map(|(_, value)| match (encoding, value) {
            (VectorEncoding::Float, Value::Vector(Vector::F32(vector))) => 8 * vector.len(),
            (VectorEncoding::Float, Value::Vector(Vector::F16(vector))) => 10 * vector.len(),
            (VectorEncoding::Float, Value::Vector(Vector::I8(vector))) => 3 * vector.len(),
            _ => 0,
        });
    result_size + result_size / 3 + vector_lengths.sum::<usize>() + 2048
}

pub(in crate::api) fn encode_query_response(
    outcome: &QueryOutcome,
    versions: &SnapshotVersions,
    is_multi_query: bool,
    encoding: VectorEncoding,
    execution_time: Duration,
    total_time: Duration,
) -> serde_json::Result<Vec<u8>> {
    let result = match outcome.response.results.as_slice() {
        [result] if !is_multi_query => WireResult::new(result, encoding),
        results => {
            WireResult::Results(results.iter().map(|r| WireResult::new(r, encoding)).collect())
        }
    };
    let result_size = get_result_size(outcome);
    let statistics = &outcome.statistics;
    let ReadStatistics { storage_round_trips, storage_requests, storage_bytes, disk_bytes, times } =
        *statistics;
    let miss_ratio = storage_bytes as f64 / (storage_bytes + disk_bytes).max(1) as f64;
    let body = QueryBody {
        result,
        versions,
        billing: QueryBilling {
            billable_logical_bytes_queried: outcome.live_bytes,
            billable_logical_bytes_returned: result_size,
        },
        performance: QueryPerformance {
            approx_namespace_size: outcome.row_count,
            cache_hit_ratio: 1.0 - miss_ratio,
            cache_temperature: get_cache_temperature(statistics),
            // Every row is indexed when it is committed.
            exhaustive_search_count: 0,
            query_execution_ms: execution_time.as_millis(),
            server_total_ms: total_time.as_millis(),
            last_included_write_at: format_datetime(outcome.updated_at_ms),
            storage_round_trips,
            storage_requests,
            storage_bytes,
            scanned_code_count: outcome.response.scanned_code_count,
            times,
        },
    };
    serialize_without_growth(&body, estimate_json_length(outcome, result_size, encoding))
}

/// Keeps its input until that exceeds `length_max`, and then only counts it.
struct BoundedBuffer {
    bytes: Vec<u8>,
    length: usize,
    length_max: usize,
}

impl io::Write for BoundedBuffer {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.length += bytes.len();
        if self.length <= self.length_max {
            self.bytes.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Serializes a large `body` twice if it exceeds `estimated_length`, since a buffer that grows is
/// in memory twice.
fn serialize_without_growth(
    body: &impl Serialize,
    estimated_length: usize,
) -> serde_json::Result<Vec<u8>> {
    let mut capacity = estimated_length;
    loop {
        let (bytes, length_max) = (Vec::with_capacity(capacity), capacity.max(GROWING_LENGTH_MAX));
        let mut output = BoundedBuffer { bytes, length: 0, length_max };
        serde_json::to_writer(&mut output, body)?;
        if output.length <= length_max {
            return Ok(output.bytes);
        }
        capacity = output.length;
    }
}

#[derive(Serialize)]
struct WriteBody<'a> {
    status: &'static str,
    message: &'static str,
    snapshot_version: u64,
    rows_affected: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_upserted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_patched: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_deleted: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rows_remaining: Option<bool>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    upserted_ids: Vec<WireId<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    patched_ids: Vec<WireId<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    deleted_ids: Vec<WireId<'a>>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    affected_ids_omitted: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    row_counts_omitted: bool,
    billing: serde_json::Value,
    performance: serde_json::Value,
}

pub(in crate::api) fn encode_write_response(
    outcome: &WriteOutcome,
    summary: WriteSummary,
    total_time: Duration,
) -> serde_json::Result<Vec<u8>> {
    let (counts, ids) = (outcome.row_counts, &outcome.affected_ids);
    serde_json::to_vec(&WriteBody {
        status: "OK",
        message: "the write is committed",
        snapshot_version: outcome.snapshot_version,
        rows_affected: counts.upserted + counts.patched + counts.deleted,
        rows_upserted: summary.has_upserts.then_some(counts.upserted),
        rows_patched: summary.has_patches.then_some(counts.patched),
        rows_deleted: summary.has_deletes.then_some(counts.deleted),
        rows_remaining: summary.allows_partial.then_some(counts.has_remaining),
        upserted_ids: ids.upserted.iter().map(WireId).collect(),
        patched_ids: ids.patched.iter().map(WireId).collect(),
        deleted_ids: ids.deleted.iter().map(WireId).collect(),
        affected_ids_omitted: summary.omits_ids(outcome),
        row_counts_omitted: summary.omits_counts,
        billing: serde_json::json!({"billable_logical_bytes_written": summary.compute_written_bytes(counts)}),
        performance: serde_json::json!({"server_total_ms": total_time.as_millis() as u64}),
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn escapes_strings_like_serde_json(text in r#"[\x00-\x7f"\\é😀]{0,400}"#) {
            let value = Value::String(text.clone());
            let encoded = serde_json::to_string(&WireValue(&value, VectorEncoding::Float))?;
            prop_assert_eq!(encoded, serde_json::to_string(&text)?);
        }
    }
}
