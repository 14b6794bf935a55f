//! The connections of membership messages.
//!
//! A late heartbeat is followed by further heartbeats, probes and reports. If each opened a
//! connection, a proxy that is slow to accept them would never catch up. So while a connection to a
//! peer awaits its first response, a repeatable message waits for a free connection, and opens another
//! only after a delay that doubles with each such connection of this node.

use std::collections::{BTreeMap, HashMap};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{ControlOptions, TransportError};
use http::{HeaderValue, Request, Response, Uri, header};
use http_body_util::Full;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt};

use super::{describe_error, read_response};
use crate::net::listener::CONNECTION_BUFFER_BYTES_MAX;
use crate::net::socket::ConnectionCounter;
use crate::net::tls::parse_host;

/// Shorter than the listener's idle timeout, so that a request never races with a close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// A membership message whose caller has left may still complete within this time, so that its
/// connection returns to the pool. On a slow link, a new connection would make the next one late too.
const ABANDONED_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);
const ABANDONED_MESSAGE_COUNT_MAX: usize = 128;

/// The delay of a further connection while one is unanswered. It equals the interval of a probe's
/// attempts.
const OPENING_DELAY_MIN: Duration = Duration::from_millis(60);
const OPENING_DELAY_MAX: Duration = Duration::from_secs(1);

/// A repeatable message waits this long after another one has taken a connection, which usually
/// returns sooner than a new one answers. It is below the interval of a probe's attempts.
const RETURN_TIMEOUT: Duration = Duration::from_millis(50);

/// Is called with an address to which the established connections seem to be lost.
pub(super) type LossHandler = Arc<dyn Fn(&str) + Send + Sync>;

type Sender = SendRequest<Full<Bytes>>;

/// The connections to one address, for either direct or relayed messages. A relayed message waits
/// for a third node, so it must not occupy the connection of the heartbeats.
#[derive(Default)]
struct Group {
    /// With the time of the last use, which ascends.
    idle: Mutex<Vec<(Sender, Instant)>>,
    /// When a request last took one of `idle`.
    taken_at: Mutex<Option<Instant>>,
    /// The requests that have taken one of `idle` since the last response: the time of the first,
    /// and their count.
    silence: Mutex<Option<(Instant, usize)>>,
    /// The connections that await their first response, by opening number.
    unanswered: Mutex<BTreeMap<u64, ConnectionCounter>>,
    changed: Notify,
}

impl Group {
    /// Returns an idle connection, unless they all seem to be lost.
    fn take_connection(&self, is_repeatable: bool) -> Option<Sender> {
        let (mut silence, now) = (self.silence.lock(), Instant::now());
        let (since, request_count) = silence.unwrap_or((now, 0));
        if is_repeatable && request_count >= 2 && now - since >= 2 * RETURN_TIMEOUT {
            return None;
        }
        let (sender, _) = self.idle.lock().pop()?;
        (*silence, *self.taken_at.lock()) = (Some((since, request_count + 1)), Some(now));
        Some(sender)
    }

    /// Records a response. Returns whether its connection, if new, has overtaken an established one.
    /// The others are then likely to be lost too, as when a firewall has lost its state.
    fn record_response(&self, opened_at: Option<Instant>) -> bool {
        let is_lost = (self.silence.lock().take().zip(opened_at))
            .is_some_and(|((since, _), opened_at)| opened_at >= since + RETURN_TIMEOUT);
        if is_lost {
            self.idle.lock().clear();
        }
        is_lost
    }
}

/// The opening of a connection for a repeatable message. It ends with the first response.
struct Opening {
    group: Arc<Group>,
    number: u64,
    counter: Arc<ConnectionCounter>,
}

impl Opening {
    fn add_to_count(&self) {
        self.group.unanswered.lock().insert(self.number, ConnectionCounter::clone(&self.counter));
    }

    /// Runs `connect`. The acceptor has no work until that completes, so a late one does not count.
    async fn wait_for_connection<F: Future>(&self, connect: F) -> F::Output {
        let mut connect = pin!(connect);
        if let Ok(result) = timeout(OPENING_DELAY_MIN, &mut connect).await {
            return result;
        }
        self.group.unanswered.lock().remove(&self.number);
        self.group.changed.notify_waiters();
        let result = connect.await;
        self.add_to_count();
        result
    }
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.group.unanswered.lock().remove(&self.number);
        self.group.changed.notify_waiters();
    }
}

enum Checkout {
    Idle(Sender),
    New(Option<Opening>),
}

struct State {
    /// By address, and by [`ControlOptions::is_relayed`].
    groups: HashMap<(String, bool), Arc<Group>>,
    opening_count: u64,
    opened_at: Instant,
    expired_at: Instant,
}

pub(super) struct ControlPool<S> {
    connector: BoxCloneSyncService<Uri, TokioIo<S>, BoxError>,
    handle_loss: LossHandler,
    state: Mutex<State>,
    /// Counts [`Group::unanswered`] over all groups.
    unanswered_counter: Arc<ConnectionCounter>,
    abandoned_message_permits: Arc<Semaphore>,
}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + 'static> ControlPool<S> {
    pub(super) fn new(
        connector: BoxCloneSyncService<Uri, TokioIo<S>, BoxError>,
        handle_loss: LossHandler,
    ) -> Self {
        let now = Instant::now();
        let state =
            State { groups: HashMap::new(), opening_count: 0, opened_at: now, expired_at: now };
        Self {
            connector,
            handle_loss,
            state: Mutex::new(state),
            unanswered_counter: Arc::default(),
            abandoned_message_permits: Arc::new(Semaphore::new(ABANDONED_MESSAGE_COUNT_MAX)),
        }
    }

    /// Sends `request` at most once. A new connection uses `tls`.
    pub(super) async fn send_request(
        &self,
        address: &str,
        tls: Option<&TlsConnector>,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let host = HeaderValue::try_from(address);
        let host = host.map_err(|error| TransportError::NotSent(error.to_string()))?;
        request.headers_mut().insert(header::HOST, host);
        let options: ControlOptions = request.extensions().get().copied().unwrap_or_default();
        loop {
            let group = self.get_group(address, options.is_relayed);
            let checkout = self.wait_for_checkout(address, &group, options).await;
            let is_new = matches!(checkout, Checkout::New(_));
            let (connector, address, tls) =
                (self.connector.clone(), address.to_owned(), tls.cloned());
            let request = request.clone().map(Full::new);
            let (opened_at, handle_loss) = (is_new.then(Instant::now), self.handle_loss.clone());
            let exchange = async move {
                let (mut sender, opening) = match checkout {
                    Checkout::Idle(sender) => (sender, None),
                    Checkout::New(opening) => {
                        let result = connect(connector, &address, tls, opening.as_ref()).await;
                        let describe = |error: BoxError| describe_error(&*error);
                        (result.map_err(describe).map_err(TransportError::NotSent)?, opening)
                    }
                };
                let response = sender.try_send_request(request).await.map_err(|error| {
                    // A close is no sign of a lost connection.
                    *group.silence.lock() = None;
                    let description = describe_error(error.error());
                    match error.message() {
                        Some(_) => TransportError::NotSent(description),
                        None => TransportError::OutcomeUnknown(description),
                    }
                })?;
                let response = read_response(response).await?;
                if group.record_response(opened_at) && !options.is_relayed {
                    handle_loss(&address);
                }
                if !options.requires_new_connection && sender.ready().await.is_ok() {
                    group.idle.lock().push((sender, Instant::now()));
                }
                // An earlier connection that is still unanswered is lost, and not queued.
                if let Some(opening) = opening {
                    group.unanswered.lock().retain(|&number, _| number > opening.number);
                }
                group.changed.notify_waiters();
                Ok(response)
            };
            match self.run_detached(exchange).await {
                // The peer had closed the idle connection.
                Err(TransportError::NotSent(_)) if !is_new => {}
                result => return result,
            }
        }
    }

    /// Closes the idle connections to `address`, and the others after their requests.
    pub(super) fn close_connections(&self, address: &str) {
        self.state.lock().groups.retain(|(other, _), _| other != address);
    }

    /// Also closes the connections of all groups that have been idle for [`IDLE_TIMEOUT`].
    fn get_group(&self, address: &str, is_relayed: bool) -> Arc<Group> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if now - state.expired_at >= EXPIRY_INTERVAL {
            state.expired_at = now;
            state.groups.retain(|_, group| {
                let mut idle = group.idle.lock();
                idle.retain(|&(_, used_at)| now - used_at < IDLE_TIMEOUT);
                !idle.is_empty() || Arc::strong_count(group) > 1
            });
        }
        state.groups.entry((address.to_owned(), is_relayed)).or_default().clone()
    }

    async fn wait_for_checkout(
        &self,
        address: &str,
        group: &Arc<Group>,
        options: ControlOptions,
    ) -> Checkout {
        let return_deadline = group.taken_at.lock().map(|taken_at| taken_at + RETURN_TIMEOUT);
        loop {
            let changed = group.changed.notified();
            if !options.requires_new_connection
                && let Some(sender) = group.take_connection(options.is_repeatable)
            {
                return Checkout::Idle(sender);
            }
            if !options.is_repeatable {
                return Checkout::New(None);
            }
            let result = match return_deadline.filter(|&deadline| Instant::now() < deadline) {
                Some(deadline) => Err(deadline),
                None => self.try_start_opening(address, group),
            };
            match result {
                Ok(opening) => return Checkout::New(Some(opening)),
                Err(retry_at) => drop(timeout_at(retry_at, changed).await),
            }
        }
    }

    /// Fails with the time of the next try.
    fn try_start_opening(&self, address: &str, group: &Arc<Group>) -> Result<Opening, Instant> {
        let direct_group = self.get_group(address, false);
        let (mut state, now) = (self.state.lock(), Instant::now());
        if [group, &direct_group].iter().any(|group| !group.unanswered.lock().is_empty()) {
            let exponent = self.unanswered_counter.count_connections().saturating_sub(1).min(8);
            let delay = (OPENING_DELAY_MIN * (1 << exponent)).min(OPENING_DELAY_MAX);
            if now < state.opened_at + delay {
                // The count also falls when another group gets a response.
                return Err((state.opened_at + delay).min(now + OPENING_DELAY_MIN));
            }
        }
        (state.opening_count, state.opened_at) = (state.opening_count + 1, now);
        let counter = self.unanswered_counter.clone();
        let opening = Opening { group: group.clone(), number: state.opening_count, counter };
        opening.add_to_count();
        Ok(opening)
    }

    /// Lets `exchange` continue for [`ABANDONED_MESSAGE_TIMEOUT`] after the caller has left.
    async fn run_detached(
        &self,
        exchange: impl Future<Output = Result<Response<Bytes>, TransportError>> + Send + 'static,
    ) -> Result<Response<Bytes>, TransportError> {
        let (mut sender, receiver) = oneshot::channel();
        let permits = self.abandoned_message_permits.clone();
        tokio::spawn(async move {
            let cancellation = async {
                sender.closed().await;
                if let Ok(_permit) = permits.try_acquire() {
                    sleep(ABANDONED_MESSAGE_TIMEOUT).await;
                }
            };
            tokio::select! {
                biased;
                result = exchange => drop(sender.send(result)),
                () = cancellation => {}
            }
        });
        receiver.await.map_err(|error| TransportError::OutcomeUnknown(error.to_string()))?
    }
}

async fn connect<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    connector: BoxCloneSyncService<Uri, TokioIo<S>, BoxError>,
    address: &str,
    tls: Option<TlsConnector>,
    opening: Option<&Opening>,
) -> Result<Sender, BoxError> {
    let stream = connector.oneshot(format!("http://{address}").parse()?);
    let stream = match opening {
        Some(opening) => opening.wait_for_connection(stream).await?.into_inner(),
        None => stream.await?.into_inner(),
    };
    let Some(tls) = tls else { return start_client(stream).await };
    let host = parse_host(address).ok_or_else(|| format!("{address} has no valid host name"))?;
    start_client(tls.connect(host, stream).await?).await
}

async fn start_client(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<Sender, BoxError> {
    let mut builder = Builder::new();
    builder.max_buf_size(CONNECTION_BUFFER_BYTES_MAX);
    let (sender, connection) = builder.handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}
