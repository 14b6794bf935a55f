//! One bucket of an S3-compatible store.

use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{FutureExt, join_all, poll_fn};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredential, AwsCredentialProvider};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    ClientOptions, GetOptions, GetResult, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    StaticCredentialProvider, UpdateVersion,
};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::block_in_place;

use super::s3_transport::{ClassifyingConnector, convert_error};
use super::{
    BULK_BODY_LENGTH_MIN, Backend, BackendError, ETag, ObjectEntry, Operation, ProgressObserver,
    PutCondition, Request, Response,
};
use crate::{Priority, SetupError};

/// Shorter than a swap's attempt timeout, so that an unreachable store is a definite failure.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Below the 350 s after which an AWS NAT gateway forgets a connection.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(300);
/// A few rows or posting lists. Under congestion, one query sends dozens of such reads at once.
const SHORT_READ_LENGTH_MAX: u64 = 64 << 10;
const SHORT_READ_POOL_FACTOR: usize = 6;
/// No object has this key.
const WARM_UP_KEY: &str = "warm-up";
/// S3 returns at most this many keys for one request.
const LIST_LIMIT_MAX: usize = 1000;

/// The source of the keys that sign requests.
#[derive(Clone)]
pub enum S3Credentials {
    /// Fixed keys.
    Static {
        /// The access key id.
        access_key_id: String,
        /// The secret access key.
        secret_access_key: String,
        /// The token of temporary keys.
        session_token: Option<String>,
    },
    /// The role of the web identity, container or instance. Contacts the metadata service.
    Instance,
}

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
}

/// A [`Backend`] for one S3 bucket.
pub struct S3Backend {
    data_client: AmazonS3,
    /// A connection keeps a read buffer as large as its responses, so this pool can be larger.
    short_read_client: AmazonS3,
    /// A connection's I/O runs on the executor that opened it. Lease requests come from the control
    /// thread, so a pool of their own keeps them off the loaded executor.
    lease_client: AmazonS3,
    /// The same for bulk uploads, which come from an executor of low priority.
    bulk_client: AmazonS3,
    /// Empty, or ends with a slash.
    prefix: String,
}

impl S3Backend {
    /// Creates a backend without sending a request.
    pub fn new(config: &S3Config) -> Result<Self, SetupError> {
        let convert = |error: object_store::Error| SetupError::InvalidStore {
            store: format!("s3://{}/{}", config.bucket, config.prefix),
            reason: error.to_string(),
        };
        let prefix = Path::parse(&config.prefix).map_err(|error| convert(error.into()))?;
        let credentials = build_credentials(config).map_err(convert)?;
        let create_client = |factor| {
            build_client(config, credentials.clone(), factor * config.max_idle_connections)
                .map_err(convert)
        };
        Ok(Self {
            data_client: create_client(1)?,
            short_read_client: create_client(SHORT_READ_POOL_FACTOR)?,
            lease_client: create_client(1)?,
            bulk_client: create_client(1)?,
            prefix: prefix.parts().map(|part| format!("{}/", part.as_ref())).collect(),
        })
    }

    /// Opens about `connection_count` connections, so that the first queries need no handshake.
    pub async fn open_connections(&self, connection_count: usize) {
        let Ok(path) = self.resolve_path(WARM_UP_KEY) else { return };
        let clients = [&self.data_client, &self.data_client, &self.short_read_client];
        let requests = clients.iter().cycle().map(|client| client.get(&path));
        join_all(requests.take(connection_count)).await;
    }

    fn resolve_path(&self, key: &str) -> Result<Path, BackendError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| BackendError::Refused(error.to_string()))
    }

    async fn list_objects(
        &self,
        prefix: &str,
        start_after: Option<String>,
        limit: usize,
    ) -> object_store::Result<Response> {
        let options = PaginatedListOptions {
            offset: start_after.map(|key| format!("{}{key}", self.prefix)),
            max_keys: Some(limit.min(LIST_LIMIT_MAX)),
            ..Default::default()
        };
        let prefix = format!("{}{prefix}", self.prefix);
        let page = self.data_client.list_paginated(Some(&prefix), options).await?;
        let entries = page.result.objects.iter().filter_map(|object| {
            let key = object.location.as_ref().strip_prefix(&self.prefix)?;
            Some(ObjectEntry { key: key.to_owned(), length: object.size })
        });
        Ok(Response::Listing {
            entries: entries.collect(),
            is_truncated: page.page_token.is_some(),
        })
    }
}

#[async_trait]
impl Backend for S3Backend {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let Request { key, operation, priority, observer } = request;
        let client = match &operation {
            _ if priority == Priority::Lease => &self.lease_client,
            _ if operation.is_bulk_upload() => &self.bulk_client,
            Operation::Get { range: Some(range), .. }
                if range.end - range.start <= SHORT_READ_LENGTH_MAX =>
            {
                &self.short_read_client
            }
            _ => &self.data_client,
        };
        let path = &self.resolve_path(&key)?;
        let result = match operation {
            Operation::Get { range, if_none_match } => {
                get_object(client, path, range, if_none_match, priority, observer.as_deref()).await
            }
            Operation::Put { body, condition } => put_object(client, path, body, condition).await,
            Operation::List { start_after, limit } => {
                self.list_objects(&key, start_after, limit).await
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

fn build_credentials(config: &S3Config) -> object_store::Result<AwsCredentialProvider> {
    match config.credentials.clone() {
        S3Credentials::Static { access_key_id, secret_access_key, session_token } => {
            Ok(Arc::new(StaticCredentialProvider::new(AwsCredential {
                key_id: access_key_id,
                secret_key: secret_access_key,
                token: session_token,
            })))
        }
        // A separate client, so that the metadata service's statuses are not taken for the store's.
        S3Credentials::Instance => {
            let builder = AmazonS3Builder::from_env().with_region(&config.region);
            Ok(builder.with_bucket_name(&config.bucket).build()?.credentials().clone())
        }
    }
}

fn build_client(
    config: &S3Config,
    credentials: AwsCredentialProvider,
    max_idle_connections: usize,
) -> object_store::Result<AmazonS3> {
    let is_plain_http = config.endpoint.as_ref().is_some_and(|url| url.starts_with("http://"));
    let options = ClientOptions::new()
        .with_allow_http(config.allow_http)
        .with_no_system_certificates(is_plain_http)
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_pool_max_idle_per_host(max_idle_connections)
        .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
        .with_timeout_disabled();
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(&config.bucket)
        .with_region(&config.region)
        .with_credentials(credentials)
        .with_client_options(options)
        .with_http_connector(ClassifyingConnector)
        .with_disable_bulk_delete(true)
        // The library would resend a conditional write that may have applied.
        .with_retry(RetryConfig { max_retries: 0, ..Default::default() });
    if let Some(endpoint) = &config.endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    builder.build()
}

async fn get_object(
    client: &AmazonS3,
    path: &Path,
    range: Option<Range<u64>>,
    if_none_match: Option<ETag>,
    priority: Priority,
    observer: Option<&dyn ProgressObserver>,
) -> object_store::Result<Response> {
    let mut options = GetOptions {
        range: range.map(Into::into),
        if_none_match: if_none_match.map(|etag| etag.to_string()),
        ..Default::default()
    };
    options.extensions.insert(priority);
    match client.get_opts(path, options).await {
        Ok(mut result) => {
            let etag = require_etag(result.meta.e_tag.take())?;
            let object_length = result.meta.size;
            Ok(Response::Object { bytes: read_body(result, observer).await?, etag, object_length })
        }
        Err(object_store::Error::NotModified { .. }) => Ok(Response::NotModified),
        Err(error) => Err(error),
    }
}

async fn read_body(
    result: GetResult,
    observer: Option<&dyn ProgressObserver>,
) -> object_store::Result<Bytes> {
    observer.inspect(|observer| observer.record_progress(0));
    let mut body = Vec::with_capacity((result.range.end - result.range.start) as usize);
    let mut parts = result.into_stream();
    while let Some(part) = parts.try_next().await? {
        observer.inspect(|observer| observer.record_progress(part.len() as u64));
        body.extend_from_slice(&part);
    }
    Ok(body.into())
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
