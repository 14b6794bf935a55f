//! The S3 protocol, without timing or faults.

mod error;
mod read;
mod request;
mod write;
mod xml;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode};

use crate::Operation;
use crate::store::{ContentReader, Store};
pub(crate) use error::S3Error;
pub(crate) use request::S3Request;

#[derive(Default)]
pub(crate) struct S3Response {
    pub(crate) status: StatusCode,
    pub(crate) headers: HeaderMap,
    pub(crate) content: ContentReader,
    /// The part of the object that a 206 response holds.
    pub(crate) range: Option<Range<u64>>,
    /// The bytes that the request copied inside the store.
    pub(crate) copied_bytes: u64,
}

impl S3Response {
    fn from_status(status: StatusCode) -> Self {
        Self { status, ..Self::default() }
    }

    fn from_xml(document: &impl serde::Serialize) -> Self {
        let mut text = r#"<?xml version="1.0" encoding="UTF-8"?>"#.to_owned();
        if let Err(error) = quick_xml::se::to_writer(&mut text, document) {
            tracing::error!(%error, "cannot serialize an XML response");
            return Self::from_status(StatusCode::INTERNAL_SERVER_ERROR);
        }
        let mut response = Self { content: Bytes::from(text).into(), ..Self::default() };
        response.set_header("content-type", "application/xml");
        response
    }

    /// Names and values are constants, numbers or former request headers, so they are valid.
    fn set_header(&mut self, name: &str, value: impl TryInto<HeaderValue>) {
        if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), value.try_into()) {
            self.headers.insert(name, value);
        }
    }
}

/// Applies a request to the store.
pub(crate) async fn execute_request(store: &Arc<Store>, request: &S3Request) -> S3Response {
    dispatch_request(store, request).await.unwrap_or_else(S3Response::from)
}

async fn dispatch_request(store: &Arc<Store>, request: &S3Request) -> Result<S3Response, S3Error> {
    request.validate_target()?;
    match request.operation {
        Operation::Put if request.method != Method::PUT => {
            Err(S3Error::from_unsupported_feature(&format!("this {} request", request.method)))
        }
        Operation::List => read::list_objects(store, request).await,
        Operation::DeleteBatch => write::delete_objects(store, request).await,
        // HeadBucket and CreateBucket: every bucket exists.
        Operation::Head | Operation::Put if request.key.is_empty() => Ok(S3Response::default()),
        _ if request.key.is_empty() => {
            Err(S3Error::from_unsupported_feature(&format!("{} on a bucket", request.method)))
        }
        Operation::Get | Operation::Head => read::get_object(store, request).await,
        Operation::Put => write::put_object(store, request).await,
        Operation::Copy => write::copy_object(store, request).await,
        Operation::Delete => write::delete_object(store, request).await,
        Operation::CreateMultipart => write::create_upload(store, request).await,
        Operation::UploadPart => write::upload_part(store, request).await,
        Operation::CompleteMultipart => write::complete_upload(store, request).await,
        Operation::AbortMultipart => write::abort_upload(store, request).await,
    }
}
