//! Parsing of path-style S3 requests.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use http::{HeaderMap, Method};
use percent_encoding::percent_decode_str;

use super::{S3Error, xml};
use crate::Operation;
use crate::store::{Precondition, StoredHeaders};

const KEY_LENGTH_MAX: usize = 1024;
const SUPPORTED_PARAMETERS: [&str; 13] = [
    "continuation-token",
    "delete",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "list-type",
    "max-keys",
    "partNumber",
    "prefix",
    "start-after",
    "uploadId",
    "uploads",
    "x-id",
];
const STORED_HEADERS: [&str; 5] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
];
pub(super) const COPY_SOURCE: &str = "x-amz-copy-source";

pub(crate) struct S3Request {
    pub(crate) operation: Operation,
    pub(crate) bucket: String,
    pub(super) key: String,
    pub(crate) body: Bytes,
    pub(super) method: Method,
    parameters: BTreeMap<String, String>,
    headers: HeaderMap,
}

impl S3Request {
    /// Classifies any request, so that invalid ones are also counted. The body is set later.
    pub(crate) fn from_head(head: http::request::Parts) -> Self {
        let path = decode_path(head.uri.path());
        let (bucket, key) = path.split_once('/').unwrap_or((&path, ""));
        let query = head.uri.query().unwrap_or_default();
        let parameters: BTreeMap<_, _> =
            form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        let has_upload_id = parameters.contains_key("uploadId");
        let operation = match head.method {
            Method::GET if key.is_empty() => Operation::List,
            Method::GET => Operation::Get,
            Method::HEAD => Operation::Head,
            Method::PUT if has_upload_id => Operation::UploadPart,
            Method::PUT if head.headers.contains_key(COPY_SOURCE) => Operation::Copy,
            Method::DELETE if has_upload_id => Operation::AbortMultipart,
            Method::DELETE => Operation::Delete,
            Method::POST if has_upload_id => Operation::CompleteMultipart,
            Method::POST if parameters.contains_key("uploads") => Operation::CreateMultipart,
            Method::POST if parameters.contains_key("delete") => Operation::DeleteBatch,
            _ => Operation::Put,
        };
        Self {
            operation,
            bucket: bucket.to_owned(),
            key: key.to_owned(),
            body: Bytes::new(),
            method: head.method,
            parameters,
            headers: head.headers,
        }
    }

    /// Returns the key by which the request is throttled, logged and matched against faults: the
    /// prefix of a list request, and the first key of a batch delete.
    pub(crate) fn get_accounting_key(&self) -> String {
        match self.operation {
            Operation::List => self.get_parameter("prefix").unwrap_or_default().to_owned(),
            Operation::DeleteBatch => xml::parse_document::<xml::Delete>(&self.body)
                .ok()
                .and_then(|document| document.object.into_iter().next())
                .map_or_else(String::new, |object| object.key),
            _ => self.key.clone(),
        }
    }

    /// Returns the access key id of the signature, which is not verified.
    pub(crate) fn get_access_key_id(&self) -> Option<&str> {
        let (_, credential) = self.get_header("authorization")?.split_once("Credential=")?;
        credential.split('/').next()
    }

    pub(super) fn validate_target(&self) -> Result<(), S3Error> {
        if self.bucket.is_empty() {
            return Err(S3Error::from_unsupported_feature(
                "a request without a bucket in its path",
            ));
        }
        if self.key.len() > KEY_LENGTH_MAX {
            let message = format!("key has {} bytes, limit {KEY_LENGTH_MAX}", self.key.len());
            return Err(S3Error::from_invalid_request(message));
        }
        let is_supported =
            |name: &str| SUPPORTED_PARAMETERS.contains(&name) || name.starts_with("X-Amz-");
        match self.parameters.keys().find(|name| !is_supported(name)) {
            Some(name) => Err(S3Error::from_unsupported_feature(&format!("parameter {name:?}"))),
            None => Ok(()),
        }
    }

    pub(super) fn get_path(&self) -> String {
        self.build_path(&self.key)
    }

    /// Returns the store path of `key` in the request's bucket.
    pub(super) fn build_path(&self, key: &str) -> String {
        format!("{}/{key}", self.bucket)
    }

    pub(super) fn get_parameter(&self, name: &str) -> Option<&str> {
        self.parameters.get(name).map(String::as_str)
    }

    pub(crate) fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub(super) fn get_copy_source(&self) -> Result<String, S3Error> {
        let source = decode_path(self.get_header(COPY_SOURCE).unwrap_or_default());
        match source.split_once('/') {
            Some((bucket, _)) if !bucket.is_empty() => Ok(source),
            _ => Err(S3Error::from_invalid_request(format!(
                "{COPY_SOURCE} is {source:?}, expected bucket/key"
            ))),
        }
    }

    pub(super) fn get_precondition(&self) -> Result<Precondition, S3Error> {
        match (self.get_header("if-match"), self.get_header("if-none-match")) {
            (None, None) => Ok(Precondition::None),
            (Some(etag), None) => Ok(Precondition::Matches(etag.to_owned())),
            (None, Some("*")) => Ok(Precondition::Absent),
            _ => Err(S3Error::from_unsupported_feature(
                "a write condition other than one If-Match or If-None-Match: *",
            )),
        }
    }

    pub(super) fn get_stored_headers(&self) -> StoredHeaders {
        self.headers
            .iter()
            .filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)))
            .filter(|(name, _)| STORED_HEADERS.contains(name) || name.starts_with("x-amz-meta-"))
            .filter(|&header| header != ("content-encoding", "aws-chunked"))
            .map(|(name, value)| (name.to_owned(), value.to_owned()))
            .collect()
    }

    /// Returns the uploaded content, without the `aws-chunked` framing that some SDKs add.
    pub(super) fn decode_content(&self) -> Result<Bytes, S3Error> {
        let payload_hash = self.get_header("x-amz-content-sha256").unwrap_or_default();
        if !payload_hash.starts_with("STREAMING-") {
            return Ok(self.body.clone());
        }
        decode_aws_chunks(&self.body)
            .ok_or_else(|| S3Error::from_invalid_request("malformed aws-chunked body"))
    }
}

fn decode_path(path: &str) -> String {
    percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8_lossy().into_owned()
}

/// Each chunk is `<hex length>[;<signature>]\r\n<bytes>\r\n`; trailers follow the empty one.
fn decode_aws_chunks(mut body: &[u8]) -> Option<Bytes> {
    let mut content = BytesMut::with_capacity(body.len());
    loop {
        let (line, rest) = body.split_at(body.iter().position(|&byte| byte == b'\n')? + 1);
        let digits = std::str::from_utf8(line).ok()?.split([';', '\r']).next()?;
        let (chunk, rest) = rest.split_at_checked(usize::from_str_radix(digits, 16).ok()?)?;
        if chunk.is_empty() {
            return Some(content.freeze());
        }
        content.extend_from_slice(chunk);
        body = rest.strip_prefix(b"\r\n")?;
    }
}
