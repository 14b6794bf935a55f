//! One bucket of an S3-compatible store.

mod clock;
mod connector;
mod credentials;
mod get;
mod http_connection;
mod pool;
mod request_body;
mod response;
mod spares;
mod transport;

use std::task::{Context, Poll};

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{FutureExt, poll_fn};
use http::Uri;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;
use tower::BoxError;

use self::connector::create_connector;
pub use self::credentials::S3Credentials;
pub(crate) use self::credentials::create_provider;
use self::get::{GetRequest, ObjectReader};
use self::pool::ConnectionPool;
use self::request_body::REQUEST_SINK;
use self::spares::{SpareSlots, add_spares};
use self::transport::{Transport, convert_error};
use super::{
    BULK_BODY_LENGTH_MIN, Backend, BackendError, ETag, ObjectEntry, Operation, PutCondition,
    Request, Response,
};
use crate::RequestClass;

/// S3 returns at most this many keys for one request.
const LIST_LIMIT_MAX: usize = 1000;

/// The location of a bucket and the settings of its client.
#[derive(Clone)]
pub struct S3Config {
    /// The bucket's name.
    pub bucket: String,
    /// The path below which all keys lie. May be empty.
    pub prefix: String,
    /// The server's URL, or `None` for Amazon S3.
    pub endpoint: Option<String>,
    /// The signing region.
    pub region: String,
    /// Permits an endpoint without TLS.
    pub allow_http: bool,
    /// The source of the signing keys.
    pub credentials: S3Credentials,
    /// The most connections that stay open without a request.
    pub max_idle_connections: usize,
    /// The unused connections that are kept open, so that no query waits for a handshake.
    pub spare_connection_count: usize,
}

/// A [`Backend`] for one S3 bucket.
pub struct S3Backend {
    reader: ObjectReader,
    data_client: Client,
    /// The executor that opened a connection reports its events. Lease requests come from the control
    /// thread, so a pool of their own keeps them off the loaded executor.
    lease_client: Client,
    /// The same for bulk uploads, which come from an executor of low priority.
    bulk_client: Client,
    /// Empty, or ends with a slash.
    prefix: String,
}

/// A pool of connections, and the library's client that uses it.
struct Client {
    transport: Transport,
    store: AmazonS3,
}

impl S3Backend {
    /// Creates a backend, and starts its background tasks on the current Tokio runtime.
    pub fn new(config: &S3Config) -> Result<Self, BoxError> {
        let prefix = Path::parse(&config.prefix)?;
        let endpoint = (config.endpoint.clone())
            .unwrap_or_else(|| format!("https://s3.{}.amazonaws.com", config.region));
        let uri: Uri = endpoint.parse()?;
        let connector = create_connector(&uri, true)?;
        // If a server is slow, even idle nodes reconnect together, and would flood it with SYNs.
        let unhedged_connector = create_connector(&uri, false)?;
        let credentials = create_provider(config)?;
        let bucket_url = format!("{}/{}", endpoint.trim_end_matches('/'), config.bucket);
        let builder = AmazonS3Builder::new()
            .with_endpoint(endpoint)
            .with_allow_http(config.allow_http)
            .with_bucket_name(&config.bucket)
            .with_region(&config.region)
            .with_credentials(credentials.clone())
            .with_disable_bulk_delete(true)
            // The library would resend a conditional write that may have applied.
            .with_retry(RetryConfig { max_retries: 0, ..Default::default() });
        let create_client = |(connector, spares)| {
            let pool = ConnectionPool::start(connector, spares, config.max_idle_connections);
            let transport = Transport(pool, Default::default());
            let store = builder.clone().with_http_connector(transport.clone()).build();
            store.map(|store| Client { transport, store })
        };
        Ok(Self {
            reader: ObjectReader::new(bucket_url, &config.region, credentials),
            data_client: create_client(add_spares(
                connector.clone(),
                unhedged_connector.clone(),
                &uri,
                config.spare_connection_count,
            ))?,
            lease_client: create_client((unhedged_connector, SpareSlots::default()))?,
            bulk_client: create_client((connector, SpareSlots::default()))?,
            prefix: prefix.parts().map(|part| format!("{}/", part.as_ref())).collect(),
        })
    }

    fn resolve_path(&self, key: &str) -> Result<Path, BackendError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| BackendError::Refused(error.to_string()))
    }

    async fn list_objects(
        &self,
        prefix: &str,
        start_after: Option<String>,
        page_token: Option<String>,
        limit: usize,
    ) -> Result<Response, BackendError> {
        let options = PaginatedListOptions {
            offset: start_after.map(|key| format!("{}{key}", self.prefix)),
            max_keys: Some(limit.min(LIST_LIMIT_MAX)),
            page_token,
            ..Default::default()
        };
        let prefix = format!("{}{prefix}", self.prefix);
        let page = self.data_client.store.list_paginated(Some(&prefix), options).await;
        let (page, mut entries) = (page.map_err(convert_error)?, Vec::new());
        for object in &page.result.objects {
            // The library strips the final slash from a directory marker of another tool.
            if !format!("{}/", object.location).starts_with(&prefix) {
                return Err(BackendError::Unknown("a listed key lacks the prefix".into()));
            }
            let key = object.location.as_ref().strip_prefix(&self.prefix);
            let (length, modified_at_ms) =
                (object.size, Some(object.last_modified.timestamp_millis()));
            let etag = object.e_tag.as_deref().map(ETag::new);
            entries.extend(key.map(|key| ObjectEntry {
                key: key.into(),
                length,
                modified_at_ms,
                etag,
            }));
        }
        Ok(Response::Listing { entries, next_page_token: page.page_token })
    }
}

#[async_trait]
impl Backend for S3Backend {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        REQUEST_SINK.scope(request.sink.clone(), self.send_request(request)).await
    }

    fn get_time_bounds(&self) -> Option<(i64, i64)> {
        self.lease_client.transport.1.get_bounds()
    }
}

impl S3Backend {
    async fn send_request(&self, request: Request) -> Result<Response, BackendError> {
        let Request { key, operation, class, sink } = request;
        let Client { transport, store: client } = match &operation {
            _ if class == RequestClass::Lease => &self.lease_client,
            _ if operation.is_bulk_upload() => &self.bulk_client,
            _ => &self.data_client,
        };
        // The prefix of a listing need not be a valid path.
        let is_listing = matches!(operation, Operation::List { .. });
        let path = &self.resolve_path(if is_listing { "" } else { &key })?;
        let result = match operation {
            Operation::Get { range, if_none_match } => {
                let request = GetRequest { path, range, if_none_match, class };
                return self.reader.get_object(transport, request, sink.as_deref()).await;
            }
            Operation::Put { body, condition } => put_object(client, path, body, condition).await,
            Operation::List { start_after, page_token, limit } => {
                return self.list_objects(&key, start_after, page_token, limit).await;
            }
            Operation::Delete => client.delete(path).await.map(|()| Response::Empty),
            Operation::Copy { source_key } => {
                client.copy(&self.resolve_path(&source_key)?, path).await.map(|()| Response::Empty)
            }
            Operation::CreateUpload => {
                client.create_multipart(path).await.map(Response::UploadCreated)
            }
            Operation::UploadPart { upload_id, part_index, body } => {
                let length = body.len();
                let upload = client.put_part(path, &upload_id, part_index, body.into());
                let part = run_upload(length, upload).await;
                part.map(|part| Response::Stored(ETag::new(part.content_id)))
            }
            Operation::CompleteUpload { upload_id, parts } => {
                let parts =
                    parts.iter().map(|tag| PartId { content_id: tag.to_string() }).collect();
                client.complete_multipart(path, &upload_id, parts).await.map(|_| Response::Empty)
            }
            Operation::AbortUpload { upload_id } => {
                client.abort_multipart(path, &upload_id).await.map(|()| Response::Empty)
            }
        };
        result.map_err(convert_error)
    }
}

async fn put_object(
    client: &AmazonS3,
    path: &Path,
    body: Bytes,
    condition: PutCondition,
) -> object_store::Result<Response> {
    let mode = match condition {
        PutCondition::Always => PutMode::Overwrite,
        PutCondition::IfAbsent => PutMode::Create,
        PutCondition::IfMatch(etag) => {
            PutMode::Update(UpdateVersion { e_tag: Some(etag.to_string()), version: None })
        }
    };
    let result = run_upload(body.len(), client.put_opts(path, body.into(), mode.into())).await?;
    require_etag(result.e_tag).map(Response::Stored)
}

/// Runs `upload`, whose first poll hashes the body for its signature, at about 2 MB a millisecond.
/// For a large body, the other tasks of this thread move to another one meanwhile.
async fn run_upload<F: Future + Unpin>(body_length: usize, mut upload: F) -> F::Output {
    if body_length >= BULK_BODY_LENGTH_MIN
        && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread
    {
        let poll_once =
            |context: &mut Context| Poll::Ready(block_in_place(|| upload.poll_unpin(context)));
        if let Poll::Ready(output) = poll_fn(poll_once).await {
            return output;
        }
    }
    upload.await
}

fn require_etag(header: Option<String>) -> object_store::Result<ETag> {
    header.map(ETag::new).ok_or_else(|| object_store::Error::Generic {
        store: "S3",
        source: "the response has no ETag header".into(),
    })
}
