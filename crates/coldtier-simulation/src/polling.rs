//! A client that confirms its writes by polls as the SDKs do, behind a proxy that chooses any node,
//! hides closes, and delivers requests late or twice.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_cluster::TransportError;
use futures::channel::oneshot;
use http::{HeaderValue, Request, Response, StatusCode, header};

use crate::checker::AttemptId;
use crate::world::World;
use crate::world::network::{ATTEMPT_HEADER, send_request};

/// The first format version whose members answer with a 202.
const POLLING_FORMAT_VERSION: u8 = 4;

const POLL_RETRY_COUNT_MAX: usize = 4;
const DELAY_PROBABILITY: f64 = 0.1;
const REPEAT_PROBABILITY: f64 = 0.1;

type ExchangeResult = Result<Response<Bytes>, TransportError>;

/// Reports whether no node would commit a write with `Prefer: respond-async` without its poll.
pub(crate) fn is_polling_active(world: &World) -> bool {
    let maps =
        world.hosts.iter().filter_map(|host| Some(host.get_node()?.node.get_cluster().get_map()));
    world.read_format_version() >= POLLING_FORMAT_VERSION
        && maps
            .filter(|map| map.get_epoch() > 0)
            .all(|map| map.get_format_version() >= POLLING_FORMAT_VERSION)
}

/// Sends the write `request` to node `node_index`, and returns the response to its last poll.
pub(crate) async fn send_polled_write(
    world: &Arc<World>,
    id: AttemptId,
    node_index: usize,
    mut request: Request<Bytes>,
) -> ExchangeResult {
    let preferences = HeaderValue::from_static("respond-async, return=representation");
    request.headers_mut().insert("prefer", preferences);
    let attempt_name = request.headers()[ATTEMPT_HEADER].clone();
    // `Location` is relative, and only its last segment changes.
    let path = request.uri().path().trim_end_matches("/restore_from_backup");
    let path = format!("{}/operations", path.trim_end_matches("/restore"));
    let mut response = send_through_proxy(world, None, node_index, request).await?;
    let mut challenge_count = 0;
    while response.status() == StatusCode::ACCEPTED {
        world.count_event(if challenge_count == 0 { "challenges" } else { "repeated challenges" });
        // A known issue: below format version 5, this poll can get the refusal of a repeat.
        if challenge_count > 0 && world.read_format_version() < 5 {
            world.checker.lock().record_repeated_poll(id);
        }
        challenge_count += 1;
        let location = response.headers()[header::LOCATION].to_str().expect("it is ASCII");
        let token = location.rsplit('/').next().expect("a string has a segment");
        let poll = Request::get(format!("{path}/{token}")).header(ATTEMPT_HEADER, &attempt_name);
        response =
            send_poll(world, id, poll.body(Bytes::new()).expect("the path is valid")).await?;
    }
    Ok(response)
}

async fn send_poll(world: &Arc<World>, id: AttemptId, poll: Request<Bytes>) -> ExchangeResult {
    let mut retry_count = 0;
    loop {
        let result = send_through_proxy(world, Some(id), world.sample_node_index(), poll.clone());
        let result = result.await;
        let is_final = result.as_ref().is_ok_and(|response| {
            let status = response.status();
            !(status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS)
                || response.headers().contains_key("x-should-retry")
        });
        // Each 202 renews the retries, so they could otherwise prolong the load without limit.
        if is_final || retry_count == POLL_RETRY_COUNT_MAX || !world.is_fault_phase() {
            return result;
        }
        world.count_event("repeated polls");
        world.checker.lock().record_repeated_poll(id);
        world.executor.sleep_for(world.random.sample_duration(1.0..=2000.0)).await;
        retry_count += 1;
    }
}

/// `poll_of` is the attempt that `request` polls for. Dropping the future may close nothing.
async fn send_through_proxy(
    world: &Arc<World>,
    poll_of: Option<AttemptId>,
    node_index: usize,
    request: Request<Bytes>,
) -> ExchangeResult {
    let deliver_late = |node_index, request| {
        let (world, delay) = (world.clone(), world.random.sample_duration(1.0..=8000.0));
        world.count_event("late deliveries");
        async move {
            world.executor.sleep_for(delay).await;
            send_request(&world, None, node_index, request).await
        }
    };
    if world.is_fault_phase() && world.random.sample_bool(REPEAT_PROBABILITY) {
        poll_of.inspect(|&id| world.checker.lock().record_repeated_poll(id));
        let repeat = deliver_late(world.sample_node_index(), request.clone());
        world.spawn_task(async move { drop(repeat.await) });
    }
    if !world.is_fault_phase() || !world.random.sample_bool(DELAY_PROBABILITY) {
        return send_request(world, None, node_index, request).await;
    }
    let ((sender, receiver), delivery) = (oneshot::channel(), deliver_late(node_index, request));
    world.spawn_task(async move { drop(sender.send(delivery.await)) });
    receiver.await.unwrap_or_else(|_| Err(TransportError::OutcomeUnknown("the run ended".into())))
}
