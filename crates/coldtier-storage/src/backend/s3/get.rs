//! GET requests, which are nearly all requests of a cold query. `object_store` takes twice the CPU time
//! of the exchange itself to build, sign and decode one. See `journal/cold-read-cpu.md`.

use std::ops::Range;
use std::sync::Arc;

use aws_lc_rs::{digest, hmac};
use bytes::Bytes;
use chrono::DateTime;
use http::header::{
    AUTHORIZATION, CONTENT_LENGTH, CONTENT_RANGE, ETAG, HOST, IF_NONE_MATCH, RANGE,
};
use http::{HeaderMap, HeaderName, StatusCode, Uri};
use http_body_util::BodyExt;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpRequest, HttpRequestBody, HttpService};
use object_store::path::Path;
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::transport::{Transport, convert_error};
use crate::RequestClass;
use crate::backend::{BackendError, BodySink, ETag, Response};

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const EMPTY_BODY_HASH: &str = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855";

const BODY_HASH: HeaderName = HeaderName::from_static("x-amz-content-sha256");
const DATE: HeaderName = HeaderName::from_static("x-amz-date");
const SECURITY_TOKEN: HeaderName = HeaderName::from_static("x-amz-security-token");

/// The characters that Signature Version 4 encodes in a path.
const ENCODED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');

/// The parameters of one GET.
pub(super) struct GetRequest<'a> {
    pub(super) path: &'a Path,
    pub(super) range: Option<Range<u64>>,
    pub(super) if_none_match: Option<ETag>,
    pub(super) class: RequestClass,
}

/// Sends the GET requests of one bucket.
pub(super) struct ObjectReader {
    bucket_url: String,
    region: String,
    credentials: AwsCredentialProvider,
    signer: Mutex<Option<Arc<Signer>>>,
}

/// Signs the requests of one second.
struct Signer {
    credential: Arc<AwsCredential>,
    unix_seconds: i64,
    timestamp: String,
    scope: String,
    key: hmac::Key,
}

impl ObjectReader {
    pub(super) fn new(
        bucket_url: String,
        region: &str,
        credentials: AwsCredentialProvider,
    ) -> Self {
        Self { bucket_url, region: region.into(), credentials, signer: Mutex::default() }
    }

    /// Returns the body, or an empty one after streaming it into `sink`.
    pub(super) async fn get_object(
        &self,
        transport: &Transport,
        request: GetRequest<'_>,
        sink: Option<&dyn BodySink>,
    ) -> Result<Response, BackendError> {
        let credential = self.credentials.get_credential().await.map_err(convert_error)?;
        let unix_seconds = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let signer = self.get_signer(credential, unix_seconds.cast_signed());
        let http_request = signer.create_request(&self.bucket_url, &request);
        let response = transport.call(http_request.map_err(convert_error)?).await;
        let (parts, mut body) = response.map_err(convert_error)?.into_parts();
        if parts.status == StatusCode::NOT_MODIFIED {
            return Ok(Response::NotModified);
        }
        let (body_length, object_length) =
            read_lengths(parts.status, &parts.headers, request.range)?;
        let etag = ETag::new(read_header(&parts.headers, ETAG)?.to_owned());
        let Some(sink) = sink else {
            let bytes = body.bytes().await.map_err(convert_error)?;
            return Ok(Response::Object { bytes, etag, object_length });
        };
        sink.start_body(body_length, object_length);
        while let Some(frame) = body.frame().await {
            if let Some(part) = frame.map_err(convert_error)?.data_ref() {
                sink.write_part(part);
            }
        }
        Ok(Response::Object { bytes: Bytes::new(), etag, object_length })
    }

    fn get_signer(&self, credential: Arc<AwsCredential>, unix_seconds: i64) -> Arc<Signer> {
        let mut signer = self.signer.lock();
        signer.take_if(|s| {
            s.unix_seconds != unix_seconds || !Arc::ptr_eq(&s.credential, &credential)
        });
        signer
            .get_or_insert_with(|| Signer::new(credential, &self.region, unix_seconds).into())
            .clone()
    }
}

impl Signer {
    fn new(credential: Arc<AwsCredential>, region: &str, unix_seconds: i64) -> Self {
        let time = DateTime::from_timestamp(unix_seconds, 0).unwrap_or_default();
        let timestamp = time.format("%Y%m%dT%H%M%SZ").to_string();
        let scope = [&timestamp[..8], region, "s3", "aws4_request"];
        let create_key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let secret = create_key(format!("AWS4{}", credential.secret_key).as_bytes());
        let derive_key = |key, part: &&str| create_key(hmac::sign(&key, part.as_bytes()).as_ref());
        let (key, scope) = (scope.iter().fold(secret, derive_key), scope.join("/"));
        Self { credential, unix_seconds, timestamp, scope, key }
    }

    fn create_request(&self, bucket_url: &str, get: &GetRequest<'_>) -> http::Result<HttpRequest> {
        let path = utf8_percent_encode(get.path.as_ref(), ENCODED_CHARACTERS);
        let uri = Uri::try_from(format!("{bucket_url}/{path}"))?;
        let range =
            get.range.as_ref().map(|r| format!("bytes={}-{}", r.start, r.end.wrapping_sub(1)));
        let if_none_match = get.if_none_match.as_ref().map(ETag::to_string);
        // The signature needs them in this order.
        let headers = [
            (HOST, uri.authority().map(|authority| authority.as_str())),
            (IF_NONE_MATCH, if_none_match.as_deref()),
            (RANGE, range.as_deref()),
            (BODY_HASH, Some(EMPTY_BODY_HASH)),
            (DATE, Some(&self.timestamp)),
            (SECURITY_TOKEN, self.credential.token.as_deref()),
        ];
        let mut builder = http::Request::get(uri.clone()).extension(get.class);
        let (mut canonical, mut names) = (String::with_capacity(512), String::with_capacity(96));
        canonical.extend(["GET\n", uri.path(), "\n\n"]);
        for (name, value) in headers.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            canonical.extend([name.as_str(), ":", value, "\n"]);
            names.extend([if names.is_empty() { "" } else { ";" }, name.as_str()]);
            builder = builder.header(name, value);
        }
        canonical.extend(["\n", &names, "\n", EMPTY_BODY_HASH]);
        let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
        let text = [ALGORITHM, &self.timestamp, &self.scope, &hash].join("\n");
        let signature = hex::encode(hmac::sign(&self.key, text.as_bytes()));
        let (key_id, scope) = (&self.credential.key_id, &self.scope);
        let authorization = format!(
            "{ALGORITHM} Credential={key_id}/{scope}, SignedHeaders={names}, Signature={signature}"
        );
        builder.header(AUTHORIZATION, authorization).body(HttpRequestBody::empty())
    }
}

fn read_header(headers: &HeaderMap, name: HeaderName) -> Result<&str, BackendError> {
    let value = headers.get(&name).and_then(|value| value.to_str().ok());
    value.ok_or_else(|| BackendError::Unknown(format!("the response has no {name} header")))
}

/// Returns the lengths of the body and of the object, if the body is all that the object has of `range`.
fn read_lengths(
    status: StatusCode,
    headers: &HeaderMap,
    range: Option<Range<u64>>,
) -> Result<(u64, u64), BackendError> {
    let body_length = read_header(headers, CONTENT_LENGTH)?.parse::<u64>().ok();
    let object_length = match &range {
        None => body_length.filter(|_| status == StatusCode::OK),
        Some(range) if status == StatusCode::PARTIAL_CONTENT => {
            let content_range = parse_content_range(read_header(headers, CONTENT_RANGE)?);
            let is_expected = |(actual, length): &(Range<u64>, u64)| {
                *actual == (range.start..range.end.min(*length))
                    && actual.end.checked_sub(actual.start) == body_length
            };
            content_range.filter(is_expected).map(|(_, length)| length)
        }
        Some(_) => None,
    };
    body_length.zip(object_length).ok_or_else(|| {
        let actual = headers.get(CONTENT_RANGE);
        BackendError::Unknown(format!(
            "status {status} with {body_length:?} bytes of range {actual:?}, expected range {range:?}"
        ))
    })
}

/// Parses `bytes FIRST-LAST/LENGTH`.
fn parse_content_range(text: &str) -> Option<(Range<u64>, u64)> {
    let (range, length) = text.trim().strip_prefix("bytes ")?.split_once('/')?;
    let (first, last) = range.split_once('-')?;
    Some((first.parse().ok()?..last.parse::<u64>().ok()?.checked_add(1)?, length.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use chrono::NaiveDateTime;
    use object_store::aws::AwsAuthorizer;

    use super::*;

    #[test]
    fn signatures_equal_those_of_the_library() {
        for (token, key, range, etag) in [
            (None, "ab/head", None, None),
            (Some("to/k+en="), "p r+e%f/\u{e4}=~_.-/x", Some(0..4104), Some("\"1f\"")),
        ] {
            let (key_id, secret_key) = ("id".into(), "sec/ret".into());
            let credential =
                Arc::new(AwsCredential { key_id, secret_key, token: token.map(Into::into) });
            let (path, class) = (&Path::parse(key).unwrap(), RequestClass::Foreground);
            let get = GetRequest { path, range, if_none_match: etag.map(ETag::new), class };
            let create_request = |unix_seconds| {
                let signer = Signer::new(credential.clone(), "eu-west-1", unix_seconds);
                signer.create_request("http://store:9000/base/bucket", &get).unwrap()
            };
            let mut expected = create_request(0);
            expected.headers_mut().remove(AUTHORIZATION);
            let authorizer = AwsAuthorizer::new(&credential, "s3", "eu-west-1");
            authorizer.try_authorize(&mut expected, None).unwrap();
            let timestamp = read_header(expected.headers(), DATE).unwrap();
            let time = NaiveDateTime::parse_from_str(timestamp, "%Y%m%dT%H%M%SZ").unwrap();
            let actual = create_request(time.and_utc().timestamp());
            assert_eq!(actual.headers()[AUTHORIZATION], expected.headers()[AUTHORIZATION]);
        }
    }

    #[test]
    fn only_the_requested_bytes_are_accepted() {
        for (status, content_range, length, range, expected) in [
            (200, "", "9", None, Some((9, 9))),
            (206, "bytes 2-4/9", "3", Some(2..5), Some((3, 9))),
            (206, "bytes 2-8/9", "7", Some(2..50), Some((7, 9))),
            (200, "bytes 2-4/9", "3", Some(2..5), None),
            (206, "bytes 2-4/9", "3", None, None),
            (206, "bytes 1-3/9", "3", Some(2..5), None),
            (206, "bytes 2-3/9", "2", Some(2..5), None),
            (206, "bytes 2-4/9", "4", Some(2..5), None),
            (206, "bytes 2-4/*", "3", Some(2..5), None),
            (200, "", "x", None, None),
        ] {
            let headers = [(CONTENT_RANGE, content_range), (CONTENT_LENGTH, length)];
            let headers = headers.map(|(name, value)| (name, value.parse().unwrap()));
            let status = StatusCode::from_u16(status).unwrap();
            let actual = read_lengths(status, &HeaderMap::from_iter(headers), range);
            assert_eq!(actual.ok(), expected, "{status} {content_range}");
        }
    }
}
