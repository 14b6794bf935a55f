//! The path of one request: receive, admit, apply, wait, respond.

mod admin_routes;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::s3::{S3Error, S3Request, S3Response, execute_request};
use crate::simulation::{
    Accounting, Connection, Direction, RequestPlan, ResponseBody, Simulation, build_paced_body,
    wait_until,
};
use crate::store::{ContentReader, Store};
use crate::{FaultKind, Operation, Profile};

/// S3's limit for one PUT or part.
const BODY_LENGTH_MAX: usize = 5 << 30;

pub(crate) struct Service {
    pub(crate) store: Arc<Store>,
    pub(crate) simulation: Mutex<Simulation>,
    pub(crate) accounting: Arc<Accounting>,
    /// The append-only lists of the admin API, by name.
    pub(crate) lists: Mutex<FxHashMap<String, Vec<u64>>>,
}

impl Service {
    /// An error closes the connection without a response.
    pub(crate) async fn handle_request(
        self: Arc<Self>,
        request: Request<Incoming>,
        connection: &Connection,
    ) -> io::Result<Response<ResponseBody>> {
        let (head, body) = request.into_parts();
        if head.uri.path().starts_with("/_admin/") {
            return self.handle_admin_request(head, read_body(body).await?).await;
        }
        self.handle_s3_request(S3Request::from_head(head), body, connection).await
    }

    async fn handle_s3_request(
        &self,
        mut request: S3Request,
        body: Incoming,
        connection: &Connection,
    ) -> io::Result<Response<ResponseBody>> {
        let profile = self.simulation.lock().settings.profile;
        let bytes_per_second = profile.sample_bytes_per_second(&mut rand::rng());
        let active_request = connection.start_request(profile == Profile::S3, bytes_per_second);
        let arrival_time = active_request.get_arrival_time();
        let operation = request.operation;
        let (bucket, key) = (request.bucket.clone(), request.get_accounting_key());
        let mut trace = self.accounting.start_request(operation, bucket, key);
        trace.entry.priority = request.get_header("x-coldtier-priority").map(str::to_owned);
        request.body = read_body(body).await?;
        if operation == Operation::DeleteBatch {
            trace.entry.key = request.get_accounting_key();
        }
        let access_key_id = request.get_access_key_id();
        let admission = self.simulation.lock().admit_request(
            operation,
            &request.bucket,
            &trace.entry.key,
            access_key_id,
        );
        let RequestPlan { latency, fault, .. } = admission;
        trace.entry.access_key_id = access_key_id.map(str::to_owned);
        trace.entry.request_bytes = request.body.len() as u64;
        trace.entry.fault = fault;
        trace.partition.clone_from(&admission.partition);
        trace.is_throttled = admission.is_throttled;

        // The store's own disk time overlaps the simulated transfer and latency.
        let upload_time =
            active_request.transfer_bytes(Direction::Upload, trace.entry.request_bytes);
        let first_byte_time = Instant::now().max(arrival_time + upload_time) + latency;
        let response = self.apply_request(request, &admission).await;
        let copied_bytes = response.as_ref().map_or(0, |response| response.copied_bytes);
        let first_byte_time = first_byte_time + active_request.get_copy_time(copied_bytes);
        wait_until(first_byte_time).await;

        let S3Response { status, mut headers, mut content, range, .. } = response?;
        trace.entry.status = Some(status.as_u16());
        trace.entry.range = range;
        if operation == Operation::Head {
            content = ContentReader::default();
        } else if content.length > 0 {
            headers.insert(header::CONTENT_LENGTH, HeaderValue::from(content.length));
        }
        if active_request.is_last() {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        let body_fault = fault.filter(|_| status.is_success());
        let body = build_paced_body(
            content,
            active_request,
            admission.links,
            first_byte_time,
            body_fault,
            trace,
        );
        let mut response = Response::new(body);
        *response.status_mut() = status;
        *response.headers_mut() = headers;
        Ok(response)
    }

    async fn apply_request(
        &self,
        request: S3Request,
        admission: &RequestPlan,
    ) -> io::Result<S3Response> {
        if admission.is_throttled {
            let message = format!("partition {:?} is over its request limit", admission.partition);
            return Ok(S3Error::from_status(StatusCode::SERVICE_UNAVAILABLE, message).into());
        }
        match admission.fault {
            Some(FaultKind::Outage) => {}
            Some(FaultKind::Error { status }) => {
                let status = StatusCode::from_u16(status).map_err(io::Error::other)?;
                return Ok(S3Error::from_status(status, "injected fault").into());
            }
            Some(FaultKind::DropResponse) => drop(self.execute_to_completion(request).await?),
            Some(FaultKind::LateWrite { delay_ms }) => {
                self.schedule_write(request, Duration::from_millis(delay_ms));
            }
            _ => return self.execute_to_completion(request).await,
        }
        Err(io::Error::other("injected connection loss"))
    }

    /// A write runs as its own task, so that a client's disconnection cannot cancel it midway.
    async fn execute_to_completion(&self, request: S3Request) -> io::Result<S3Response> {
        if request.operation.is_read() {
            return Ok(execute_request(&self.store, &request).await);
        }
        let store = self.store.clone();
        Ok(tokio::spawn(async move { execute_request(&store, &request).await }).await?)
    }

    fn schedule_write(&self, request: S3Request, delay: Duration) {
        let store = Arc::downgrade(&self.store);
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            if let Some(store) = store.upgrade() {
                execute_request(&store, &request).await;
            }
        });
    }
}

async fn read_body(body: Incoming) -> io::Result<Bytes> {
    Ok(Limited::new(body, BODY_LENGTH_MAX).collect().await.map_err(io::Error::other)?.to_bytes())
}
