//! The stored form of a head: magic, format version, `postcard` records, and an XXH3 checksum of
//! everything before it. Fixed-width integers are little-endian.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::limits::SCORE_PARAMETER_MAX;
use coldtier_index::model::{InferenceState, Schema};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::descriptor::{DecodeResult, SegmentRecord, decode_segment, encode_segment};
use super::encryption::SealedRecord;
use super::{
    Ancestry, Contents, ContentsExtension, Head, HeadSegment, IndexRecord, Log, LogExtension,
    LogExtensionV5, RequestHistory,
};
use crate::NamespaceName;

pub(super) const MAGIC: &[u8] = b"CTHD";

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

/// Follows the [`HeadRecord`] since version 2. The keys are segment ids.
#[derive(Default, Serialize, Deserialize)]
struct ExtensionRecord {
    origins: BTreeMap<u128, NamespaceName>,
    deletion_times_ms: BTreeMap<u128, i64>,
    inference: InferenceState,
}

/// Follows the [`ExtensionRecord`] since version 3. An [`IndexRecord`] follows it, which
/// version 3 omits if it is empty. Version 4 then has the [`LogExtension`] and the search depth level,
/// and the [`ContentsExtension`] unless that has its defaults and no [`SealedRecord`] follows.
/// Version 5 has a [`LogExtensionV5`] and the pages of restore points before the [`HeadRecord`].
#[derive(Default, Serialize, Deserialize)]
struct LogExtensionRecord {
    request_history: Option<RequestHistory>,
    /// Identifies the namespace, so that a head at the key of another one is detected.
    name_hash: [u8; 8],
    /// Only releases 0.3 and 0.4 store any.
    branch_paths: BTreeMap<u128, Vec<u32>>,
    has_only_inherited_rows: bool,
}

/// The cause of the error for an intact head of another namespace.
#[derive(Debug, thiserror::Error)]
#[error("it is the head of another namespace")]
pub(crate) struct MisplacedHead;

/// Reports whether `bytes` end with their checksum, as a head and a checkpoint page do.
pub(crate) fn has_valid_checksum(bytes: &[u8]) -> bool {
    let parts = bytes.split_last_chunk();
    parts.is_some_and(|(checked, checksum)| XxHash3_64::oneshot(checked).to_le_bytes() == *checksum)
}

fn hash_name(name: &NamespaceName) -> [u8; 8] {
    XxHash3_64::oneshot(name.as_str().as_bytes()).to_le_bytes()
}

impl Head {
    /// Encodes the head in `write_version`, or in a later version if its contents require that.
    /// It records that version in the log.
    pub(crate) fn encode(&mut self, name: &NamespaceName, write_version: FormatVersion) -> Bytes {
        if let Some(sealed) = self.contents.as_ref().and_then(Contents::seal) {
            let contents = self.contents.replace(sealed);
            self.log.extension_v5.has_final_segments =
                contents.as_ref().is_some_and(Contents::has_final_segments);
            let bytes = self.encode(name, write_version);
            self.contents = contents;
            return bytes;
        }
        // A node with an outdated map must not drop the records of a later version.
        let schema_version = self.contents.as_ref().map_or(FormatVersion::V3, get_schema_version);
        let version = write_version.max(self.log.format_version).max(schema_version);
        self.log.format_version = version;
        if version < FormatVersion::V4 {
            self.log.extension.ancestry = Ancestry::create_unrecorded(self.log.sequence);
        }
        let contents = self.contents.as_ref().map(|contents| ContentsRecord {
            schema: contents.schema.clone(),
            segments: (contents.segments.iter())
                .map(|segment| encode_segment(segment, self.log.get_omitted_deletions(segment)))
                .collect(),
            created_at_ms: contents.created_at_ms,
            updated_at_ms: contents.updated_at_ms,
            read_only: contents.read_only,
        });
        let record = HeadRecord { log: Cow::Borrowed(&self.log), contents };
        let mut header = [MAGIC, &u32::from(version.get_number()).to_le_bytes()].concat();
        if version >= FormatVersion::V5 {
            header = postcard::to_extend(
                &(&self.log.extension_v5, &self.log.get_restore_points().pages),
                header,
            )
            .expect("a Vec accepts any record");
        }
        let record_size = postcard::serialize_with_flavor(&record, Size::default()).unwrap_or(0);
        let extension =
            [self.encode_extension(), self.encode_log_extension(name, version)].concat();
        header.reserve_exact(record_size + extension.len() + size_of::<u64>());
        let mut bytes = postcard::to_extend(&record, header).expect("a Vec accepts any record");
        bytes.extend(extension);
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        bytes.into()
    }

    fn encode_extension(&self) -> Vec<u8> {
        let get_origin = |segment: &HeadSegment| Some((segment.id, segment.origin.clone()?));
        let record = self.contents.as_ref().map(|contents| ExtensionRecord {
            origins: contents.segments.iter().filter_map(get_origin).collect(),
            deletion_times_ms: contents.deletion_times_ms.clone(),
            inference: contents.schema.inference.clone(),
        });
        postcard::to_stdvec(&record.unwrap_or_default()).expect("a Vec accepts any record")
    }

    fn encode_log_extension(&self, name: &NamespaceName, version: FormatVersion) -> Vec<u8> {
        let history = self.log.request_history.as_ref();
        let request_history = history.map(RequestHistory::select_stored_requests);
        let contents = self.contents.as_ref();
        let record = LogExtensionRecord {
            request_history,
            name_hash: hash_name(name),
            branch_paths: BTreeMap::new(),
            has_only_inherited_rows: contents.is_some_and(|c| c.has_only_inherited_rows),
        };
        let bytes = match &self.log.index_record {
            index_record if version >= FormatVersion::V4 => {
                let depth_level = contents.map_or(0, |contents| contents.search_depth_level);
                let records = (record, index_record, &self.log.extension, depth_level);
                match contents.map(|c| (&c.extension, c.get_sealed_record())) {
                    Some((extension, Some(sealed))) => {
                        postcard::to_stdvec(&(records, extension, sealed))
                    }
                    Some((extension, None)) if *extension != ContentsExtension::default() => {
                        postcard::to_stdvec(&(records, extension))
                    }
                    _ => postcard::to_stdvec(&records),
                }
            }
            index_record if *index_record == IndexRecord::default() => postcard::to_stdvec(&record),
            index_record => postcard::to_stdvec(&(record, index_record)),
        };
        bytes.expect("a Vec accepts any record")
    }

    /// Decodes the head of namespace `name`, sharing the opened segments of an earlier head. Its rows
    /// are valid only after [`Self::load_deletions`] and [`Self::unseal`].
    pub(crate) fn decode(
        name: &NamespaceName,
        bytes: &[u8],
        known_segments: &[HeadSegment],
    ) -> DecodeResult<Self> {
        let (checked, checksum) = bytes.split_last_chunk().ok_or("the object is truncated")?;
        if XxHash3_64::oneshot(checked) != u64::from_le_bytes(*checksum) {
            return Err("the checksum does not match".into());
        }
        let (version, body) = checked
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk)
            .ok_or("the object is not a head")?;
        let number = u32::from_le_bytes(*version);
        let Some(version) = u8::try_from(number).ok().and_then(FormatVersion::from_number) else {
            let latest = FormatVersion::LATEST;
            return Err(format!("format version is {number}, expected 1 to {latest}").into());
        };
        let ((extension_v5, restore_point_pages), body) = match version >= FormatVersion::V5 {
            true => postcard::take_from_bytes(body)?,
            false => ((LogExtensionV5::default(), Vec::new()), body),
        };
        let (mut index_record, mut contents_extension) = Default::default();
        let mut sealed_record = None::<SealedRecord>;
        let (mut latest_extension, mut search_depth_level) = (LogExtension::default(), 0);
        let ((record, extension), log_extension): ((HeadRecord, _), LogExtensionRecord) =
            match version {
                FormatVersion::V1 => {
                    ((postcard::from_bytes(body)?, ExtensionRecord::default()), Default::default())
                }
                FormatVersion::V2 => (postcard::from_bytes(body)?, Default::default()),
                FormatVersion::V3 => {
                    let (records, remainder) = postcard::take_from_bytes(body)?;
                    if !remainder.is_empty() {
                        index_record = postcard::from_bytes(remainder)?;
                    }
                    records
                }
                FormatVersion::V4 | FormatVersion::V5 => {
                    let (records, mut remainder);
                    ((records, index_record, latest_extension, search_depth_level), remainder) =
                        postcard::take_from_bytes(body)?;
                    if !remainder.is_empty() {
                        (contents_extension, remainder) = postcard::take_from_bytes(remainder)?;
                    }
                    if !remainder.is_empty() {
                        sealed_record = Some(postcard::from_bytes(remainder)?);
                    }
                    records
                }
            };
        let LogExtensionRecord {
            request_history,
            name_hash,
            branch_paths,
            has_only_inherited_rows,
        } = log_extension;
        if number >= 3 && name_hash != hash_name(name) {
            return Err(MisplacedHead.into());
        }
        let known_segments = if sealed_record.is_some() { &[] } else { known_segments };
        let contents =
            record.contents.map(|record| decode_contents(record, extension, known_segments));
        let mut contents = contents.transpose()?;
        if let Some(contents) = contents.as_mut().filter(|_| number == 1) {
            // Version 1 has no times, so its deletions count from the last write.
            contents.record_deletion_times(contents.updated_at_ms);
        }
        if let Some(contents) = &mut contents {
            contents.has_only_inherited_rows = has_only_inherited_rows;
            contents.has_branch_paths = !branch_paths.is_empty();
            contents.search_depth_level = search_depth_level;
            contents.extension = contents_extension;
            sealed_record.into_iter().for_each(|record| contents.set_sealed_record(record));
        }
        if version < FormatVersion::V4 {
            latest_extension.ancestry = Ancestry::create_unrecorded(record.log.sequence);
        }
        latest_extension.checkpoints.restore_points.pages = restore_point_pages;
        let log = Log {
            request_history,
            index_record,
            extension: latest_extension,
            extension_v5,
            format_version: version,
            ..record.log.into_owned()
        };
        Ok(Self { log, contents })
    }
}

impl Contents {
    /// Returns the lowest format version whose nodes can read these open contents.
    pub(crate) fn get_required_version(&self) -> FormatVersion {
        let versions = self.segments.iter().map(|s| s.live.segment.get_format_version());
        versions.fold(get_schema_version(self), Ord::max)
    }
}

/// Returns the lowest format version of a head with the schema and the encryption of `contents`.
fn get_schema_version(contents: &Contents) -> FormatVersion {
    let attributes = contents.schema.attributes.values();
    let needs_version_4 = contents.encryption.is_some() || attributes.clone().any(|a| a.fuzzy);
    let text_versions = attributes.flat_map(|a| &a.full_text).map(|o| o.get_required_version());
    text_versions
        .chain(needs_version_4.then_some(FormatVersion::V4))
        .fold(FormatVersion::V3, Ord::max)
}

fn decode_contents(
    mut record: ContentsRecord,
    ExtensionRecord { mut origins, deletion_times_ms, inference }: ExtensionRecord,
    known: &[HeadSegment],
) -> DecodeResult<Contents> {
    check_schema(&record.schema)?;
    Arc::make_mut(&mut record.schema).inference = inference;
    let segments = record.segments.into_iter().map(|segment| {
        let (id, origin) = (segment.id, origins.remove(&segment.id));
        Ok(HeadSegment { id, live: decode_segment(segment, known)?, origin })
    });
    Ok(Contents {
        schema: record.schema,
        segments: segments.collect::<DecodeResult<_>>()?,
        created_at_ms: record.created_at_ms,
        updated_at_ms: record.updated_at_ms,
        read_only: record.read_only,
        deletion_times_ms,
        has_branch_paths: false,
        has_only_inherited_rows: false,
        search_depth_level: 0,
        extension: ContentsExtension::default(),
        encryption: None,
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
