//! HTTP between clients and nodes, with one connection per request.
//!
//! A blocked link holds its packets until it is repaired, as TCP does by retransmitting. The close
//! of a connection is a packet too, so a receiver can learn of it late or never.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use coldtier_cluster::{PeerTransport, TransportError};
use coldtier_runtime::{Platform, TaskClass};
use coldtier_server::{ClientConnection, NodeService};
use futures::future::{FutureExt, OptionFuture, pending};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tower::ServiceExt;

use crate::checker::AttemptId;
use crate::world::World;
use crate::world::host::{RunningNode, parse_address};

/// Carries the [`AttemptId`] of a write. Nodes pass it on with a forwarded request.
pub(crate) const ATTEMPT_HEADER: &str = "x-request-id";

/// The indexes of a source and a target node.
pub(crate) type Link = (usize, usize);

/// The faults of the links between nodes. Clients reach every node.
#[derive(Default)]
pub(crate) struct Network {
    /// A link has one entry for each fault that blocks it.
    blocked_links: Mutex<Vec<Link>>,
    links_repaired: Notify,
}

impl Network {
    pub(crate) fn block_links(&self, links: &[Link]) {
        self.blocked_links.lock().extend(links);
    }

    pub(crate) fn repair_links(&self, links: &[Link]) {
        let mut blocked_links = self.blocked_links.lock();
        for link in links {
            let index = blocked_links.iter().position(|blocked| blocked == link);
            blocked_links.swap_remove(index.expect("`links` were passed to `block_links`"));
        }
        self.links_repaired.notify_waiters();
    }
}

/// A connection from a node, or from a client if `source` is `None`.
struct Connection {
    world: Arc<World>,
    source: Option<usize>,
    target: usize,
    attempt_id: Option<AttemptId>,
    /// Whether the target has received the close.
    is_closed: AtomicBool,
    closed: Notify,
}

/// Closes its connection if it is dropped before the response arrives.
struct Socket(Option<Arc<Connection>>);

impl Drop for Socket {
    fn drop(&mut self) {
        let Some(connection) = self.0.take() else { return };
        connection.world.clone().spawn_task(async move {
            connection.transmit_packet(false).await;
            connection.mark_closed();
        });
    }
}

/// Sends `request` to node `target`. Dropping the future closes the connection.
pub(crate) async fn send_request(
    world: &Arc<World>,
    source: Option<usize>,
    target: usize,
    request: Request<Bytes>,
) -> Result<Response<Bytes>, TransportError> {
    let header = request.headers().get(ATTEMPT_HEADER);
    let attempt_id = header.and_then(|value| AttemptId::parse(value.to_str().ok()?));
    attempt_id.inspect(|&id| world.checker.lock().record_connection_open(id));
    let (is_closed, closed) = (AtomicBool::new(false), Notify::new());
    let connection = Arc::new(Connection {
        world: world.clone(),
        source,
        target,
        attempt_id,
        is_closed,
        closed,
    });
    let mut socket = Socket(Some(connection.clone()));
    let (sender, receiver) = oneshot::channel();
    world.spawn_task(async move {
        connection.transmit_packet(false).await;
        let result = connection.deliver_request(request).await;
        connection.mark_closed();
        connection.transmit_packet(true).await;
        drop(sender.send(result));
    });
    let result = receiver.await.unwrap_or_else(|_| Err(create_reset_error()));
    socket.0 = None;
    result
}

impl Connection {
    /// Completes when a packet has crossed the link, from the target if `is_reply`.
    async fn transmit_packet(&self, is_reply: bool) {
        let World { network, executor, random, .. } = &*self.world;
        if let Some(source) = self.source {
            let link = if is_reply { (self.target, source) } else { (source, self.target) };
            if self.world.sample_message_fault() {
                executor.sleep_for(random.sample_duration(5.0..=3000.0)).await;
            }
            for index in [source, self.target] {
                let delay = *self.world.hosts[index].link_delay.lock();
                OptionFuture::from(delay.map(|delay| executor.sleep_for(delay))).await;
            }
            while network.blocked_links.lock().contains(&link) {
                network.links_repaired.notified().await;
            }
        }
        executor.sleep_for(Duration::from_micros(random.sample_range(50..1000))).await;
    }

    fn mark_closed(&self) {
        if !self.is_closed.swap(true, Ordering::Relaxed) {
            self.closed.notify_one();
            let now = self.world.executor.get_time();
            self.attempt_id
                .inspect(|&id| self.world.checker.lock().record_connection_close(id, now));
        }
    }

    /// Hands `request` to the target's process. A paused process leaves it in the socket buffer.
    async fn deliver_request(
        self: &Arc<Self>,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let (sender, receiver) = oneshot::channel();
        {
            let node = self.world.hosts[self.target].get_node().filter(|node| node.is_listening());
            let node = node.ok_or_else(|| TransportError::NotSent("connection refused".into()))?;
            let is_control = request.uri().path() == coldtier_cluster::CONTROL_PATH;
            let class = if is_control { TaskClass::Control } else { TaskClass::Normal };
            let handler = self.clone().handle_request(node.clone(), request);
            node.platform.spawn(class, handler.map(|response| drop(sender.send(response))).boxed());
        }
        let reset = async {
            if self.source.is_none() || !self.world.sample_message_fault() {
                return pending().await;
            }
            self.world.executor.sleep_for(self.world.random.sample_duration(0.01..=200.0)).await;
        };
        tokio::select! {
            biased;
            response = receiver => response.ok().flatten().ok_or_else(create_reset_error),
            () = reset => Err(create_reset_error()),
        }
    }

    /// Runs in the target's process. Returns `None` if the server cancels the request.
    async fn handle_request(
        self: Arc<Self>,
        node: Arc<RunningNode>,
        mut request: Request<Bytes>,
    ) -> Option<Response<Bytes>> {
        let _in_flight = node.requests.clone();
        let connection = self.clone();
        let is_open = move || !connection.is_closed.load(Ordering::Relaxed);
        request.extensions_mut().insert(ClientConnection::new(is_open));
        let call = call_router(node.node.get_router(), request);
        let response = async {
            let Some(id) = self.attempt_id else { return call.await };
            let (checker, now) = (&self.world.checker, self.world.executor.get_time());
            if self.source.is_none() {
                checker.lock().record_arrival(id, node.node.get_cluster().get_incarnation(), now);
            }
            let record = |number| checker.lock().record_commit_id_candidate(id, number);
            node.platform.trace_random_numbers(call, record).await
        };
        // The server's read of the end of the stream races with the handler.
        let cancellation = async {
            self.closed.notified().await;
            self.world.executor.sleep_for(self.world.random.sample_duration(0.01..=1000.0)).await;
        };
        tokio::select! {
            biased;
            response = response => Some(response),
            () = cancellation => None,
        }
    }
}

pub(crate) async fn call_router(router: NodeService, request: Request<Bytes>) -> Response<Bytes> {
    let Ok(response) = router.oneshot(request.map(Body::from)).await;
    let (parts, body) = response.into_parts();
    Response::from_parts(parts, to_bytes(body, usize::MAX).await.expect("the body is in memory"))
}

fn create_reset_error() -> TransportError {
    TransportError::OutcomeUnknown("connection reset".into())
}

/// The [`PeerTransport`] of one node.
pub(crate) struct PeerClient {
    pub(crate) world: Arc<World>,
    pub(crate) node_index: usize,
}

#[async_trait]
impl PeerTransport for PeerClient {
    async fn send(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        if request.headers().contains_key(ATTEMPT_HEADER) {
            // The process can be paused between its last check and the send.
            self.world.executor.sleep_for(Duration::from_nanos(1)).await;
        }
        send_request(&self.world, Some(self.node_index), parse_address(address), request).await
    }
}
