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
use tokio::time::{Instant, sleep_until};
use tower::{ServiceExt, service_fn};

use super::connector::{Connection, Connector};

/// The least time between a slot's connections while the store refuses or closes them.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

type Slot = Mutex<Option<Spare>>;

struct Spare {
    connection: Connection,
    /// The task of [`refill_slot`].
    waker: Waker,
}

/// Wraps `connector` in one that holds `spare_count` open connections, and replaces each in the
/// background when a request takes it or the store closes it.
pub(super) fn add_spares(connector: Connector, endpoint: &Uri, spare_count: usize) -> Connector {
    let slots: Arc<[Arc<Slot>]> = (0..spare_count).map(|_| Arc::default()).collect();
    for slot in slots.iter() {
        tokio::spawn(refill_slot(Arc::downgrade(slot), connector.clone(), endpoint.clone()));
    }
    Connector::new(service_fn(move |endpoint| {
        let (slots, connector) = (slots.clone(), connector.clone());
        async move {
            let Some(spare) = slots.iter().find_map(|slot| slot.lock().take()) else {
                return connector.oneshot(endpoint).await;
            };
            spare.waker.wake();
            Ok(spare.connection)
        }
    }))
}

async fn refill_slot(slot: Weak<Slot>, connector: Connector, endpoint: Uri) {
    while slot.strong_count() > 0 {
        let start_time = Instant::now();
        let mut connection = connector.clone().oneshot(endpoint.clone()).await.ok();
        let was_taken = connection.is_some()
            && poll_fn(|context| poll_slot(&slot, connection.take(), context)).await;
        if !was_taken {
            sleep_until(start_time + RECONNECT_INTERVAL).await;
        }
    }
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
    let Some(mut connection) = new_connection.or(slot.take().map(|spare| spare.connection)) else {
        return Poll::Ready(true);
    };
    // Before the first request, a connection becomes readable only when it ends.
    let mut reader = TokioIo::new(&mut connection);
    if Pin::new(&mut reader).poll_read(context, &mut ReadBuf::new(&mut [0])).is_ready() {
        return Poll::Ready(false);
    }
    *slot = Some(Spare { connection, waker: context.waker().clone() });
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
            create_connector(&endpoint, true).unwrap().map_response(move |connection| {
                let Connection::Http(stream) = &connection else { unreachable!() };
                sender.send(stream.inner().local_addr().unwrap().port()).unwrap();
                connection
            });
        let connector = add_spares(Connector::new(connector), &endpoint, 1);

        drop(accept_connection().await);
        let mut second = accept_connection().await;
        let mut connection = TokioIo::new(connector.clone().oneshot(endpoint).await.unwrap());
        connection.write_u8(7).await.unwrap();
        assert_eq!(second.read_u8().await.unwrap(), 7);
        accept_connection().await;
    }
}
