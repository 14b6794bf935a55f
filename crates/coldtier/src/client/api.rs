//! HTTP requests to one node, with retries.

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use reqwest::header::{CONTENT_TYPE, LOCATION, RETRY_AFTER};
use reqwest::{Certificate, Method, RequestBuilder, StatusCode, Url};
use serde::Deserialize;
use serde_json::Value;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// A restore from the backup copies the namespace. Its node enforces a deadline that depends on the size.
const RESTORE_TIMEOUT: Duration = Duration::from_hours(24);
/// The delays add up to 32 s, several times the duration of a failover.
const RETRY_COUNT_MAX: u32 = 7;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(250);
/// With it, a node recognizes a retry whatever its wall clock.
const RETRY_COUNT_HEADER: &str = "x-stainless-retry-count";

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub(super) struct ConnectionArgs {
    /// Base URL of any node.
    #[arg(long, default_value = "http://127.0.0.1:8080", value_parser = parse_base_url)]
    url: Url,
    /// API key, if the cluster requires one.
    #[arg(long, hide_env_values = true)]
    api_key: Option<String>,
    /// PEM certificates to trust for an https URL [default: those of the system].
    #[arg(long, value_name = "FILE")]
    tls_ca_file: Option<PathBuf>,
}

fn parse_base_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    url.ok_or("expected a URL such as http://127.0.0.1:8080")
}

/// An error response of the API.
#[derive(Debug, thiserror::Error)]
#[error("{message} (status {})", status.as_u16())]
pub(super) struct ApiError {
    pub(super) status: StatusCode,
    pub(super) message: String,
}

pub(super) fn get_api_error(error: &anyhow::Error) -> Option<&ApiError> {
    error.downcast_ref()
}

pub(super) struct ApiClient {
    http: reqwest::Client,
    connection: ConnectionArgs,
    has_connected: Cell<bool>,
}

impl ApiClient {
    pub(super) fn new(connection: ConnectionArgs) -> Result<Self> {
        let mut builder = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = &connection.tls_ca_file {
            let certificates = read_certificates(path)
                .with_context(|| format!("cannot load --tls-ca-file {}", path.display()))?;
            builder = builder.tls_certs_only(certificates);
        }
        let http = builder.timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self { http, connection, has_connected: Cell::new(false) })
    }

    pub(super) async fn get_document(&self, path: &[&str]) -> Result<Value> {
        parse_response(&self.send_request(self.build_request(Method::GET, path)?).await?)
    }

    pub(super) async fn post_document(&self, path: &[&str]) -> Result<Value> {
        parse_response(&self.send_request(self.build_request(Method::POST, path)?).await?)
    }

    pub(super) async fn adopt_backup(&self) -> Result<Value> {
        let request = self.build_request(Method::POST, &["admin", "backup"])?;
        parse_response(&self.send_request(request.query(&[("adopt", true)])).await?)
    }

    /// Returns the names in `partition`, including deleted ones, and the number of partitions.
    pub(super) async fn list_stored_namespaces(
        &self,
        prefix: &str,
        partition: u16,
        from_backup: bool,
    ) -> Result<(Vec<String>, u16)> {
        #[derive(Deserialize)]
        struct Listing {
            namespaces: Vec<String>,
            partition_count: u16,
        }
        let request = self.build_request(Method::GET, &["admin", "stored-namespaces"])?;
        let request = request.query(&[("prefix", prefix)]).query(&[("partition", partition)]);
        let body = self.send_request(request.query(&[("from_backup", from_backup)])).await?;
        let Listing { namespaces, partition_count } = parse_response(&body)?;
        Ok((namespaces, partition_count))
    }

    pub(super) async fn get_metadata(&self, namespace: &str) -> Result<Value> {
        self.get_document(&["v2", "namespaces", namespace, "metadata"]).await
    }

    pub(super) async fn send_query(&self, namespace: &str, query: &Value) -> Result<Bytes> {
        let request =
            self.build_request(Method::POST, &["v2", "namespaces", namespace, "query"])?;
        self.send_request(request.json(query)).await
    }

    /// Returns the metadata of the pinned snapshot.
    pub(super) async fn pin_snapshot(&self, namespace: &str) -> Result<Value> {
        let path = ["v2", "namespaces", namespace, "pin_snapshot"];
        parse_response(&self.send_request(self.build_request(Method::POST, &path)?).await?)
    }

    pub(super) async fn query_snapshot(
        &self,
        namespace: &str,
        snapshot_version: &Value,
        query: &Value,
    ) -> Result<Bytes> {
        let path = ["v2", "namespaces", namespace, "query_snapshot"];
        let request = self.build_request(Method::POST, &path)?.json(query);
        self.send_request(request.query(&[("snapshot_version", snapshot_version)])).await
    }

    pub(super) async fn send_write(&self, namespace: &str, body: Bytes) -> Result<Bytes> {
        let request = self.build_write(Method::POST, namespace, &[])?;
        self.send_request(request.header(CONTENT_TYPE, "application/json").body(body)).await
    }

    /// Sends `body` to the route that commits, whose path has `suffix` after the namespace.
    pub(super) async fn post_write(
        &self,
        namespace: &str,
        suffix: &[&str],
        body: &Value,
    ) -> Result<Value> {
        let request = self.build_write(Method::POST, namespace, suffix)?;
        parse_response(&self.send_request(request.timeout(RESTORE_TIMEOUT).json(body)).await?)
    }

    pub(super) async fn delete_namespace(&self, namespace: &str) -> Result<Bytes> {
        self.send_request(self.build_write(Method::DELETE, namespace, &[])?).await
    }

    /// The key makes a retry safe after an unknown outcome. With the preference, an attempt applies
    /// only once this client confirms it, so no proxy can deliver it after a later write.
    fn build_write(
        &self,
        method: Method,
        namespace: &str,
        suffix: &[&str],
    ) -> Result<RequestBuilder> {
        let request =
            self.build_request(method, &[&["v2", "namespaces", namespace], suffix].concat())?;
        Ok(request
            .header("idempotency-key", format!("{:032x}", rand::random::<u128>()))
            .header("prefer", "respond-async, return=representation"))
    }

    fn build_request(&self, method: Method, path: &[&str]) -> Result<RequestBuilder> {
        // The URL would lose such a segment, and so name another route.
        if let Some(name) = path.iter().find(|segment| matches!(**segment, "." | "..")) {
            anyhow::bail!("the namespace {name:?} cannot be part of a URL");
        }
        let mut url = self.connection.url.clone();
        url.path_segments_mut()
            .map_err(|()| anyhow!("--url has no host"))?
            .pop_if_empty()
            .extend(path);
        Ok(self.build_authorized_request(method, url))
    }

    fn build_authorized_request(&self, method: Method, url: Url) -> RequestBuilder {
        let request = self.http.request(method, url);
        match &self.connection.api_key {
            Some(key) => request.bearer_auth(key),
            None => request,
        }
    }

    /// Returns the body of a successful response.
    async fn send_request(&self, request: RequestBuilder) -> Result<Bytes> {
        let mut retry_count = 0;
        let result = loop {
            let attempt = request.try_clone().context("the request cannot be repeated")?;
            let result =
                self.receive_response(attempt.header(RETRY_COUNT_HEADER, retry_count)).await;
            let Some(delay) = get_retry_delay(&result, retry_count) else { break result };
            // Before any response, a refused connection is most likely a wrong URL.
            if result.as_ref().is_err_and(reqwest::Error::is_connect) && !self.has_connected.get() {
                break result;
            }
            self.has_connected.set(true);
            tokio::time::sleep(delay).await;
            retry_count += 1;
        };
        let Response { status, body, .. } =
            result.with_context(|| format!("no response from {}", self.connection.url))?;
        self.has_connected.set(true);
        if status.is_success() && status != StatusCode::ACCEPTED {
            return Ok(body);
        }
        let document: Value = serde_json::from_slice(&body).unwrap_or_default();
        let message = document["error"].as_str().map(str::to_owned);
        let message = message.unwrap_or_else(|| String::from_utf8_lossy(&body).into_owned());
        Err(ApiError { status, message }.into())
    }

    /// Sends one attempt, and confirms it after each 202.
    async fn receive_response(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        let mut response = request.send().await?;
        while let Some(url) = find_confirmation_url(&response) {
            // Reading the body frees the connection.
            response.bytes().await?;
            response = self.build_authorized_request(Method::GET, url).send().await?;
        }
        let retry_after = response.headers().get(RETRY_AFTER);
        Ok(Response {
            status: response.status(),
            retry_after_seconds: retry_after.and_then(|value| value.to_str().ok()?.parse().ok()),
            body: response.bytes().await?,
        })
    }
}

struct Response {
    status: StatusCode,
    retry_after_seconds: Option<u64>,
    body: Bytes,
}

/// Returns the URL that confirms a write. The API key must not go to another origin.
fn find_confirmation_url(response: &reqwest::Response) -> Option<Url> {
    let url = response.url().join(response.headers().get(LOCATION)?.to_str().ok()?).ok()?;
    (response.status() == StatusCode::ACCEPTED && url.origin() == response.url().origin())
        .then_some(url)
}

pub(super) fn parse_response<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    serde_json::from_slice(body).context("the response is not the expected JSON")
}

fn read_certificates(path: &Path) -> Result<Vec<Certificate>> {
    let certificates = Certificate::from_pem_bundle(&std::fs::read(path)?)?;
    anyhow::ensure!(!certificates.is_empty(), "expected PEM certificates");
    Ok(certificates)
}

fn get_retry_delay(result: &reqwest::Result<Response>, retry_count: u32) -> Option<Duration> {
    let requested_seconds = match result {
        Err(_) => None,
        Ok(response) if matches!(response.status.as_u16(), 408 | 409 | 429 | 502..=504) => {
            response.retry_after_seconds
        }
        Ok(_) => return None,
    };
    let requested_delay = Duration::from_secs(requested_seconds.unwrap_or(0));
    (retry_count < RETRY_COUNT_MAX)
        .then(|| requested_delay.max(FIRST_RETRY_DELAY * (1 << retry_count)))
}
