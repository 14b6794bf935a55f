//! GetObject, HeadObject and ListObjectsV2.

use std::ops::Range;
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use http::StatusCode;
use httpdate::HttpDate;

use super::{S3Error, S3Request, S3Response, xml};
use crate::Operation;
use crate::store::{ListItem, ListRequest, Record, Store, StoreError};

const PAGE_LENGTH_MAX: usize = 1000;

/// One range of a `Range` header.
#[derive(Clone, Copy)]
pub(super) enum ByteRange {
    Inclusive { first: u64, last: u64 },
    Suffix { length: u64 },
}

impl ByteRange {
    /// Returns `None` for a malformed header or several ranges, which S3 ignores.
    pub(super) fn parse_header(header: &str) -> Option<Self> {
        match header.strip_prefix("bytes=")?.split_once('-')? {
            ("", length) => Some(Self::Suffix { length: length.parse().ok()? }),
            (first, "") => Some(Self::Inclusive { first: first.parse().ok()?, last: u64::MAX }),
            (first, last) => {
                let (first, last) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then_some(Self::Inclusive { first, last })
            }
        }
    }
}

/// Returns the offsets that `range` selects in an object of `length` bytes.
pub(super) fn resolve_range(
    range: Option<ByteRange>,
    length: u64,
) -> Result<Range<u64>, StoreError> {
    let offsets = match range {
        None => return Ok(0..length),
        Some(ByteRange::Inclusive { first, last }) => first..last.saturating_add(1).min(length),
        Some(ByteRange::Suffix { length: suffix }) => length.saturating_sub(suffix)..length,
    };
    if offsets.is_empty() { Err(StoreError::InvalidRange { length }) } else { Ok(offsets) }
}

/// The conditional headers of a read. An ETag condition overrides its date counterpart.
#[derive(Clone)]
pub(super) struct ReadConditions {
    if_match: Option<String>,
    if_none_match: Option<String>,
    if_modified_since: Option<HttpDate>,
    if_unmodified_since: Option<HttpDate>,
}

impl ReadConditions {
    /// Reads the headers whose names are `prefix` followed by the standard name.
    pub(super) fn from_request(request: &S3Request, prefix: &str) -> Self {
        let get_header = |name| request.get_header(&format!("{prefix}{name}"));
        let parse_date = |name| get_header(name)?.parse().ok();
        Self {
            if_match: get_header("if-match").map(str::to_owned),
            if_none_match: get_header("if-none-match").map(str::to_owned),
            if_modified_since: parse_date("if-modified-since"),
            if_unmodified_since: parse_date("if-unmodified-since"),
        }
    }

    /// A copy fails where a GET would answer 412 or 304.
    pub(super) fn check_copy_source(&self, record: &Record) -> Result<(), StoreError> {
        if self.is_violated(record) || self.is_not_modified(record) {
            return Err(StoreError::PreconditionFailed);
        }
        Ok(())
    }

    fn is_violated(&self, record: &Record) -> bool {
        match &self.if_match {
            Some(etags) => !contains_etag(etags, record),
            None => self.if_unmodified_since.is_some_and(|date| date < record.modified.into()),
        }
    }

    fn is_not_modified(&self, record: &Record) -> bool {
        match &self.if_none_match {
            Some(etags) => contains_etag(etags, record),
            None => self.if_modified_since.is_some_and(|date| date >= record.modified.into()),
        }
    }
}

fn contains_etag(etags: &str, record: &Record) -> bool {
    etags == "*" || etags.split(',').any(|etag| record.has_etag(etag.trim()))
}

pub(super) async fn get_object(
    store: &Arc<Store>,
    request: &S3Request,
) -> Result<S3Response, S3Error> {
    if request.get_parameter("uploadId").or(request.get_parameter("partNumber")).is_some() {
        return Err(S3Error::from_unsupported_feature("reading or listing parts"));
    }
    let conditions = ReadConditions::from_request(request, "");
    let range = request.get_header("range").and_then(ByteRange::parse_header);
    let is_head = request.operation == Operation::Head;
    let select_range = {
        let conditions = conditions.clone();
        move |record: &Record| match conditions.is_violated(record) {
            true => Err(StoreError::PreconditionFailed),
            false if is_head || conditions.is_not_modified(record) => Ok(0..0),
            false => resolve_range(range, record.length),
        }
    };
    let (record, content) = store.read_object(request.get_path(), select_range).await?;

    let mut response = S3Response { content, ..S3Response::default() };
    response.set_header("etag", &record.etag);
    response.set_header("last-modified", httpdate::fmt_http_date(record.modified));
    if conditions.is_not_modified(&record) {
        response.status = StatusCode::NOT_MODIFIED;
        return Ok(response);
    }
    let Range { start, end } = resolve_range(range, record.length)?;
    response.set_header("content-length", end - start);
    for (name, value) in &record.headers {
        response.set_header(name, value);
    }
    if range.is_some() {
        response.status = StatusCode::PARTIAL_CONTENT;
        response
            .set_header("content-range", format!("bytes {start}-{}/{}", end - 1, record.length));
        response.range = Some(start..end);
    }
    Ok(response)
}

pub(super) async fn list_objects(
    store: &Arc<Store>,
    request: &S3Request,
) -> Result<S3Response, S3Error> {
    let list_request = parse_list_request(request)?;
    let max_keys = list_request.item_count_max;
    let (items, has_more) = store.list_objects(list_request).await?;
    let next_start = items.last().filter(|_| has_more).map(ListItem::get_successor);
    let mut result = xml::ListBucketResult {
        name: request.bucket.clone(),
        prefix: request.get_accounting_key(),
        key_count: items.len(),
        max_keys,
        is_truncated: next_start.is_some(),
        next_continuation_token: next_start.map(|start| BASE64_URL_SAFE_NO_PAD.encode(start)),
        ..Default::default()
    };
    let strip_bucket = |mut path: String| path.split_off(request.bucket.len() + 1);
    for item in items {
        match item {
            ListItem::Object { path, record } => result.contents.push(xml::ListedObject {
                key: strip_bucket(path),
                last_modified: xml::format_time(record.modified),
                e_tag: record.etag,
                size: record.length,
            }),
            ListItem::CommonPrefix { path } => {
                result.common_prefixes.push(xml::CommonPrefix { prefix: strip_bucket(path) });
            }
        }
    }
    Ok(S3Response::from_xml(&result))
}

fn parse_list_request(request: &S3Request) -> Result<ListRequest, S3Error> {
    if request.get_parameter("list-type") != Some("2") {
        return Err(S3Error::from_unsupported_feature("a list request without list-type=2"));
    }
    let build_error =
        |name, value| S3Error::from_invalid_request(format!("invalid {name} {value:?}"));
    let start = match request.get_parameter("continuation-token") {
        Some(token) => BASE64_URL_SAFE_NO_PAD
            .decode(token)
            .map_err(|_| build_error("continuation-token", token))?,
        None => request
            .get_parameter("start-after")
            .map_or_else(Vec::new, |key| (request.build_path(key) + "\0").into_bytes()),
    };
    let max_keys = match request.get_parameter("max-keys") {
        Some(value) => value.parse().map_err(|_| build_error("max-keys", value))?,
        None => PAGE_LENGTH_MAX,
    };
    Ok(ListRequest {
        prefix: request.build_path(request.get_parameter("prefix").unwrap_or_default()),
        delimiter: request.get_parameter("delimiter").unwrap_or_default().to_owned(),
        start,
        item_count_max: max_keys.min(PAGE_LENGTH_MAX),
    })
}
