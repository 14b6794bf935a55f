//! A job that builds the upserts of a write. Its offer reserves the builder's memory, and its body
//! follows in a request of its own, whose reply is the result.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{Incarnation, Member, create_peer_request, extract_reply};
use coldtier_engine::{Engine, UpsertJob, UpsertOutput};
use coldtier_index::plan::SegmentName;
use http::Uri;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{BUSY_CORE_SHARE, Builders};
use crate::api::{AcceptedBody, ApiState};
use crate::rpc::PeerClient;

/// The route of the bodies. The query is the nonce of the job's output name.
pub(crate) const UPSERTS_PATH: &str = "/internal/upserts";

/// The time for which an accepted job waits for its whole body.
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

type JobResult = Result<UpsertOutput, String>;

/// The jobs whose bodies have not begun to arrive, by the nonce of their output name.
#[derive(Default)]
pub(crate) struct AcceptedJobs(Mutex<BTreeMap<u128, (AcceptedBody, WaitingJob)>>);

/// The channels to the task of a job. Dropping them cancels it.
pub(crate) struct WaitingJob {
    body: oneshot::Sender<Bytes>,
    result: oneshot::Receiver<JobResult>,
}

impl WaitingJob {
    pub(crate) async fn finish_job(self, body: Bytes) -> JobResult {
        drop(self.body.send(body));
        self.result.await.unwrap_or_else(|_| Err("the task of the job has stopped".into()))
    }
}

impl Builders {
    /// Starts `job` and returns true, unless this node has no memory for it, or is busy and has no more
    /// idle cores than `owner`, which uses `owner_core_share` of its own.
    pub(crate) fn accept_upserts(
        self: &Arc<Self>,
        engine: &Engine,
        api_state: &ApiState,
        owner: Incarnation,
        owner_core_share: f64,
        UpsertJob { target, body_size }: UpsertJob,
    ) -> bool {
        if self.get_core_share() > BUSY_CORE_SHARE.max(owner_core_share) {
            return false;
        }
        let Some((accepted, parser)) = api_state.accept_body(&target.name, body_size) else {
            return false;
        };
        self.upsert_job_count.fetch_add(1, Ordering::Relaxed);
        let ((body, body_receiver), (mut result_sender, result)) =
            (oneshot::channel(), oneshot::channel());
        let (nonce, slot) = (target.output_name.nonce, target.name.compute_slot());
        self.accepted_jobs.0.lock().insert(nonce, (accepted, WaitingJob { body, result }));

        let (runtime, ticket) = (self.peers.runtime.clone(), parser.ticket.clone());
        let logical_bytes = Arc::new(OnceLock::new());
        let parsed_bytes = logical_bytes.clone();
        let build = engine.start_upsert_job(&target, async move {
            let body = runtime.run_until(runtime.now() + BODY_TIMEOUT, body_receiver).await;
            let body = body.ok().and_then(Result::ok).ok_or("the body has not arrived")?;
            let (parsed, byte_count) = parser.parse_body(body).await?;
            parsed_bytes.get_or_init(|| byte_count);
            Ok(parsed)
        });
        let builders = self.clone();
        self.peers.runtime.spawn(async move {
            scopeguard::defer!(drop(builders.accepted_jobs.0.lock().remove(&nonce)));
            let mut result = tokio::select! {
                biased;
                () = result_sender.closed() => return,
                result = builders.run_job(owner, slot, ticket.run_delegated_work(build)) => result,
            };
            if let (Ok(output), Some(&byte_count)) = (&mut result, logical_bytes.get()) {
                output.logical_bytes = byte_count;
            }
            drop(result_sender.send(result));
        });
        true
    }

    /// Returns the job whose body is sent to `uri`.
    pub(crate) fn take_accepted_job(&self, uri: &Uri) -> Option<(AcceptedBody, WaitingJob)> {
        self.accepted_jobs.0.lock().remove(&uri.query()?.parse().ok()?)
    }
}

/// Sends the `body` of the job that builds `output_name`. Returns `None` unless `builder` answers.
pub(super) async fn send_body(
    peers: &PeerClient,
    builder: &Member,
    output_name: SegmentName,
    body: Bytes,
) -> Option<JobResult> {
    let mut request = create_peer_request(UPSERTS_PATH, &()).map(|_| body);
    *request.uri_mut() = format!("{UPSERTS_PATH}?{}", output_name.nonce).parse().ok()?;
    let response = tokio::select! {
        biased;
        response = peers.cluster.send_request(builder, request) => response.ok()?,
        () = peers.wait_until_unavailable(builder) => return None,
    };
    postcard::from_bytes(&extract_reply(&builder.address, response)?).ok()
}
