//! Connections that are opened before a request needs them.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use http::Uri;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Instant, sleep, sleep_until};
use tower::{ServiceExt, service_fn};

use super::connector::{Connection, Connector};

/// The least time between a slot's connections while the store closes them, and the first backoff.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_secs(16);

/// Opens one connection at a time, and stays locked during a backoff. The SYNs of idle nodes would
/// otherwise keep a slow server overloaded. See `journal/thousand-nodes.md`.
type SerialConnector = tokio::sync::Mutex<Connector>;

type Slot = Mutex<Option<Spare>>;

struct Spare {
    connection: Connection,
    opened_at: Instant,
    /// The task of [`refill_slot`].
    waker: Waker,
}

/// The open connections that a connector holds.
#[derive(Default)]
pub(super) struct SpareSlots(Arc<[Arc<Slot>]>);

impl SpareSlots {
    /// Closes the connections that were opened before `time`, which are then replaced.
    pub(super) fn discard_connections(&self, time: Instant) {
        let take_spare = |slot: &Arc<Slot>| slot.lock().take_if(|spare| spare.opened_at <= time);
        self.0.iter().filter_map(take_spare).for_each(|spare| spare.waker.wake());
    }
}

/// Wraps `connector` in one that holds `spare_count` open connections, and replaces each in the
/// background when a request takes it or the store closes it. `spare_connector` opens those.
pub(super) fn add_spares(
    connector: Connector,
    spare_connector: Connector,
    endpoint: &Uri,
    spare_count: usize,
) -> (Connector, SpareSlots) {
    let slots: Arc<[Arc<Slot>]> = (0..spare_count).map(|_| Arc::default()).collect();
    let spare_connector = Arc::new(SerialConnector::new(spare_connector));
    for slot in slots.iter() {
        tokio::spawn(refill_slot(Arc::downgrade(slot), spare_connector.clone(), endpoint.clone()));
    }
    let spares = SpareSlots(slots.clone());
    let connector = Connector::new(service_fn(move |endpoint| {
        let (slots, connector) = (slots.clone(), connector.clone());
        async move {
            let Some(spare) = slots.iter().find_map(|slot| slot.lock().take()) else {
                return connector.oneshot(endpoint).await;
            };
            spare.waker.wake();
            Ok(spare.connection)
        }
    }));
    (connector, spares)
}

async fn refill_slot(slot: Weak<Slot>, connector: Arc<SerialConnector>, endpoint: Uri) {
    while let mut connection @ Some(_) = open_connection(&slot, &connector, &endpoint).await {
        let start_time = Instant::now();
        if !poll_fn(|context| poll_slot(&slot, connection.take(), context)).await {
            sleep_until(start_time + RECONNECT_INTERVAL).await;
        }
    }
}

/// Retries until it succeeds or `slot` is dropped.
async fn open_connection(
    slot: &Weak<Slot>,
    connector: &SerialConnector,
    endpoint: &Uri,
) -> Option<Connection> {
    let (connector, mut backoff) = (connector.lock().await, RECONNECT_INTERVAL);
    while slot.strong_count() > 0 {
        if let Ok(connection) = connector.clone().oneshot(endpoint.clone()).await {
            return Some(connection);
        }
        sleep(backoff.mul_f64(rand::random_range(0.5..1.5))).await;
        backoff = BACKOFF_MAX.min(backoff * 2);
    }
    None
}

/// Stores `new_connection` in `slot`. Completes with `true` once a request has taken the slot's
/// connection, or with `false` once it is closed.
fn poll_slot(
    slot: &Weak<Slot>,
    new_connection: Option<Connection>,
    context: &mut Context,
) -> Poll<bool> {
    let Some(slot) = slot.upgrade() else { return Poll::Ready(false) };
    let mut slot = slot.lock();
    let earlier = slot.take().map(|spare| (spare.connection, spare.opened_at));
    let new = new_connection.map(|connection| (connection, Instant::now()));
    let Some((mut connection, opened_at)) = new.or(earlier) else {
        return Poll::Ready(true);
    };
    // Before the first request, a connection becomes readable only when it ends.
    let mut reader = TokioIo::new(&mut connection);
    if Pin::new(&mut reader).poll_read(context, &mut ReadBuf::new(&mut [0])).is_ready() {
        return Poll::Ready(false);
    }
    *slot = Some(Spare { connection, opened_at, waker: context.waker().clone() });
    Poll::Pending
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::sync::mpsc;

    use super::super::connector::create_connector;
    use super::*;

    #[tokio::test]
    async fn spare_is_replaced_when_it_is_closed_or_taken() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint: Uri = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        // Yields the server's end of each connection that the connector has completed.
        let (sender, mut completed_ports) = mpsc::unbounded_channel();
        let mut accept_connection = async || {
            let port = completed_ports.recv().await.unwrap();
            loop {
                let (stream, address) = listener.accept().await.unwrap();
                if address.port() == port {
                    return stream;
                }
            }
        };
        let connector =
            create_connector(&endpoint, false).unwrap().map_response(move |connection| {
                let Connection::Http(stream) = &connection else { unreachable!() };
                sender.send(stream.inner().local_addr().unwrap().port()).unwrap();
                connection
            });
        let connector = Connector::new(connector);
        let connector = add_spares(connector.clone(), connector, &endpoint, 1).0;

        drop(accept_connection().await);
        let mut second = accept_connection().await;
        let mut connection = TokioIo::new(connector.clone().oneshot(endpoint).await.unwrap());
        connection.write_u8(7).await.unwrap();
        assert_eq!(second.read_u8().await.unwrap(), 7);
        accept_connection().await;
    }

    #[tokio::test(start_paused = true)]
    async fn spares_of_an_unresponsive_store_share_one_attempt_that_backs_off() {
        let attempt_count = Arc::new(Mutex::new(0));
        let counter = attempt_count.clone();
        let connector = Connector::new(service_fn(move |_| {
            *counter.lock() += 1;
            async {
                sleep(Duration::from_secs(2)).await;
                Err("timed out".into())
            }
        }));
        let _connector = add_spares(connector.clone(), connector, &Uri::default(), 20);
        sleep(Duration::from_secs(60)).await;
        assert!((5..=10).contains(&*attempt_count.lock()), "{attempt_count:?}");
    }
}
