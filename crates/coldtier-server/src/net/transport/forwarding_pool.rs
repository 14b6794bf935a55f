//! The HTTP connections of forwarded requests and of messages, where no channel carries them.

use std::collections::HashMap;
use std::sync::Weak;

use bytes::Bytes;
use coldtier_cluster::TransportError;
use http::{Extensions, Request, Response};
use http_body_util::Full;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{CaptureConnection, capture_connection};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use parking_lot::{Mutex, RwLock};
use tokio::net::TcpStream;

use super::{describe_error, read_response};
use crate::net::connector::{
    ADDRESS_COUNT_MAX, Connector, LOSS_CHECK_INTERVAL, POOL_IDLE_TIMEOUT, is_connection_lost,
};
use crate::net::listener::CONNECTION_BUFFER_BYTES_MAX;

/// Uses TLS only for `https` URIs, and retries only requests of which it has written no byte.
type PeerClient = Client<HttpsConnector<Connector>, Full<Bytes>>;

pub(super) struct ForwardingPool {
    connector: HttpsConnector<Connector>,
    /// By address. Dropping a client is the only way to close its idle connections.
    clients: RwLock<HashMap<String, PeerClient>>,
}

impl ForwardingPool {
    pub(super) fn new(connector: HttpsConnector<Connector>) -> Self {
        Self { connector, clients: RwLock::default() }
    }

    /// Sends `request`, whose URI has the authority `address`, at most once.
    pub(super) async fn send_request(
        &self,
        address: &str,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let connection = capture_connection(&mut request);
        let result = tokio::select! {
            biased;
            result = self.get_client(address).request(request.map(Full::new)) => result,
            () = wait_until_lost(connection) => {
                self.close_idle_connections(address);
                return Err(TransportError::OutcomeUnknown("the connection is lost".into()));
            }
        };
        match result {
            Ok(response) => read_response(response).await,
            Err(error) if error.is_connect() => {
                Err(TransportError::NotSent(describe_error(&error)))
            }
            Err(error) => Err(TransportError::OutcomeUnknown(describe_error(&error))),
        }
    }

    /// Makes the later requests to `address` use new connections.
    pub(super) fn close_idle_connections(&self, address: &str) {
        self.clients.write().remove(address);
    }

    fn get_client(&self, address: &str) -> PeerClient {
        if let Some(client) = self.clients.read().get(address) {
            return client.clone();
        }
        let mut clients = self.clients.write();
        if clients.len() >= ADDRESS_COUNT_MAX {
            clients.clear();
        }
        let create_client = || {
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .pool_idle_timeout(POOL_IDLE_TIMEOUT)
                .http1_max_buf_size(CONNECTION_BUFFER_BYTES_MAX)
                .build(self.connector.clone())
        };
        clients.entry(address.to_owned()).or_insert_with(create_client).clone()
    }
}

async fn wait_until_lost(connection: CaptureConnection) {
    loop {
        tokio::time::sleep(LOSS_CHECK_INTERVAL).await;
        let mut extras = Extensions::new();
        connection.connection_metadata().as_ref().inspect(|state| state.get_extras(&mut extras));
        if extras.get::<Weak<Mutex<TcpStream>>>().is_some_and(is_connection_lost) {
            return;
        }
    }
}
