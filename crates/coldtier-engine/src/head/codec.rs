//! The stored form of a head: magic, format version, a `postcard` record, and an XXH3 checksum of
//! everything before it. Fixed-width integers are little-endian.

use std::borrow::Cow;
use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::model::Schema;
use coldtier_index::model::limits::SCORE_PARAMETER_MAX;
use coldtier_index::plan::DataLocation;
use coldtier_index::segment::{LiveSegment, Segment};
use postcard::ser_flavors::Size;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Contents, Head, HeadSegment, Log};

const MAGIC: &[u8] = b"CTHD";
const FORMAT_VERSION: u32 = 1;

type DecodeResult<T> = Result<T, Box<dyn Error>>;

#[derive(Serialize, Deserialize)]
struct HeadRecord<'a> {
    log: Cow<'a, Log>,
    contents: Option<ContentsRecord>,
}

#[derive(Serialize, Deserialize)]
struct ContentsRecord {
    schema: Arc<Schema>,
    segments: Vec<SegmentRecord>,
    created_at_ms: i64,
    updated_at_ms: i64,
    read_only: bool,
}

#[derive(Serialize, Deserialize)]
struct SegmentRecord {
    id: u128,
    root: Bytes,
    location: DataLocation,
    /// A Roaring bitmap in its portable format.
    deleted: Bytes,
}

impl Head {
    pub(crate) fn encode(&self) -> Bytes {
        let contents = self.contents.as_ref().map(|contents| ContentsRecord {
            schema: contents.schema.clone(),
            segments: contents.segments.iter().map(encode_segment).collect(),
            created_at_ms: contents.created_at_ms,
            updated_at_ms: contents.updated_at_ms,
            read_only: contents.read_only,
        });
        let record = HeadRecord { log: Cow::Borrowed(&self.log), contents };
        let mut header = [MAGIC, &FORMAT_VERSION.to_le_bytes()].concat();
        let record_size = postcard::serialize_with_flavor(&record, Size::default()).unwrap_or(0);
        header.reserve_exact(record_size + size_of::<u64>());
        let mut bytes = postcard::to_extend(&record, header).expect("a Vec accepts any record");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes.into()
    }

    /// Decodes `bytes`, sharing the opened segments of an earlier head.
    pub(crate) fn decode(bytes: &[u8], known_segments: &[HeadSegment]) -> DecodeResult<Self> {
        let (checked, checksum) = bytes.split_last_chunk().ok_or("the object is truncated")?;
        if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
            return Err("the checksum does not match".into());
        }
        let (version, body) = checked
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or("the object is not a head")?;
        let version = u32::from_le_bytes(*version);
        if version != FORMAT_VERSION {
            return Err(format!("format version is {version}, expected {FORMAT_VERSION}").into());
        }
        let record: HeadRecord = postcard::from_bytes(body)?;
        let contents = record.contents.map(|record| decode_contents(record, known_segments));
        Ok(Self { log: record.log.into_owned(), contents: contents.transpose()? })
    }
}

impl HeadSegment {
    pub(crate) fn encode_deletions(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(self.live.deleted.serialized_size());
        self.live.deleted.serialize_into(&mut bytes).expect("a Vec accepts any bitmap");
        bytes.into()
    }
}

fn encode_segment(segment: &HeadSegment) -> SegmentRecord {
    SegmentRecord {
        id: segment.id,
        root: segment.live.segment.get_root().clone(),
        location: segment.live.segment.get_location().clone(),
        deleted: segment.encode_deletions(),
    }
}

fn decode_contents(record: ContentsRecord, known: &[HeadSegment]) -> DecodeResult<Contents> {
    check_schema(&record.schema)?;
    let segments = record.segments.into_iter().map(|segment| decode_segment(segment, known));
    Ok(Contents {
        schema: record.schema,
        segments: segments.collect::<DecodeResult<_>>()?,
        created_at_ms: record.created_at_ms,
        updated_at_ms: record.updated_at_ms,
        read_only: record.read_only,
    })
}

/// With a NaN, a schema differs from itself, so writes and compactions would repeat forever.
fn check_schema(schema: &Schema) -> DecodeResult<()> {
    for (name, attribute) in &schema.attributes {
        let mut parameters = attribute.full_text.iter().flat_map(|text| [text.k1, text.b, text.k3]);
        if let Some(value) = parameters.find(|value| !(0.0..=SCORE_PARAMETER_MAX).contains(value)) {
            return Err(format!("attribute {name:?} has the BM25 parameter {value}").into());
        }
    }
    Ok(())
}

fn decode_segment(record: SegmentRecord, known: &[HeadSegment]) -> DecodeResult<HeadSegment> {
    let deleted = RoaringBitmap::deserialize_from(&record.deleted[..])?;
    let segment = match known.iter().find(|segment| segment.id == record.id) {
        Some(segment) if *segment.live.deleted == deleted => return Ok(segment.clone()),
        Some(segment) => segment.live.segment.clone(),
        None => Arc::new(Segment::open(record.root, record.location)?),
    };
    if let Some(ordinal) = deleted.max().filter(|&ordinal| ordinal >= segment.get_row_count()) {
        return Err(format!("deleted ordinal {ordinal} exceeds its segment").into());
    }
    Ok(HeadSegment { id: record.id, live: LiveSegment::new(segment, Arc::new(deleted)) })
}
