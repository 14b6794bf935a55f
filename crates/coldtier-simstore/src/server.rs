//! Start-up, the listener and shutdown.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::service::Service;
use crate::simulation::{Accounting, Connection, Simulation};
use crate::store::Store;
use crate::{AdminClient, AdminError, Profile, Settings};

/// A cache loss opens thousands of connections at once, and a dropped SYN costs a second. The
/// kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Options of a simulated store.
#[derive(Clone, Debug, clap::Args)]
pub struct SimstoreArgs {
    /// HOST:PORT to listen on. The store does not authenticate requests.
    #[arg(long, default_value = "127.0.0.1:9000")]
    pub listen: String,
    /// Directory that holds the objects.
    #[arg(long)]
    pub data_dir: PathBuf,
    /// Initial settings.
    #[command(flatten)]
    pub settings: Settings,
}

/// A failure to start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The data directory is unreadable, or in use by another store.
    #[error("cannot open data directory {}", path.display())]
    Open {
        /// The data directory.
        path: PathBuf,
        /// The cause.
        source: Box<dyn std::error::Error + Send + Sync>,
    },
    /// The address is invalid or in use.
    #[error("cannot listen on {address}")]
    Listen {
        /// The requested address.
        address: String,
        /// The cause.
        source: io::Error,
    },
    /// A signal handler could not be installed.
    #[error("cannot install a signal handler")]
    Signal(#[source] io::Error),
}

/// A store that runs on the current Tokio runtime until it is stopped or dropped.
pub struct SimulatedStore {
    address: SocketAddr,
    /// Holds the accept loop, which is aborted on drop.
    tasks: JoinSet<()>,
    closed: oneshot::Receiver<()>,
}

impl SimulatedStore {
    /// Starts a store on a free loopback port. Any credentials and bucket name are accepted.
    pub async fn start_local(data_directory: &Path, profile: Profile) -> Result<Self, StartError> {
        Self::start(SimstoreArgs {
            listen: "127.0.0.1:0".to_owned(),
            data_dir: data_directory.to_owned(),
            settings: Settings { profile, ..Settings::default() },
        })
        .await
    }

    /// Starts a store with the given options.
    pub async fn start(args: SimstoreArgs) -> Result<Self, StartError> {
        let (close_signal, closed) = oneshot::channel();
        let store = Store::open(&args.data_dir, close_signal)
            .map_err(|error| StartError::Open { path: args.data_dir, source: error.into() })?;
        let (listener, address) = bind_listener(&args.listen)
            .await
            .map_err(|source| StartError::Listen { address: args.listen, source })?;
        let simulation = Mutex::new(Simulation::new(args.settings));
        let service = Arc::new(Service {
            store,
            simulation,
            accounting: Accounting::new(),
            lists: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(accept_connections(listener, service));
        Ok(Self { address, tasks, closed })
    }

    /// Returns the S3 endpoint, such as `http://127.0.0.1:9000`.
    pub fn get_endpoint(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Creates a client of this store's admin API.
    pub fn create_admin_client(&self) -> Result<AdminClient, AdminError> {
        AdminClient::new(&self.get_endpoint())
    }

    /// Closes all connections and waits until the data directory is released.
    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
        self.closed.await.ok();
    }
}

/// Prints `listening on <endpoint>` and runs a store until SIGINT or SIGTERM.
pub async fn run(args: SimstoreArgs) -> Result<(), StartError> {
    let mut interrupt = signal(SignalKind::interrupt()).map_err(StartError::Signal)?;
    let mut terminate = signal(SignalKind::terminate()).map_err(StartError::Signal)?;
    let store = SimulatedStore::start(args).await?;
    println!("listening on {}", store.get_endpoint());
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    // Everything acknowledged is synced, so there is nothing to wait for.
    Ok(())
}

async fn bind_listener(address: &str) -> io::Result<(TcpListener, SocketAddr)> {
    let address =
        tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    let bound_address = socket.local_addr()?;
    Ok((socket.listen(LISTEN_BACKLOG)?, bound_address))
}

async fn accept_connections(listener: TcpListener, service: Arc<Service>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(connections.spawn(serve_connection(stream, service.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve_connection(stream: TcpStream, service: Arc<Service>) {
    stream.set_nodelay(true).ok();
    let connection = Connection::new();
    let handler = service_fn(|request| service.clone().handle_request(request, &connection));
    let mut serving = pin!(http1::Builder::new().serve_connection(TokioIo::new(stream), handler));
    let result = tokio::select! {
        result = &mut serving => result,
        () = connection.wait_for_idle_timeout() => {
            serving.as_mut().graceful_shutdown();
            serving.await
        }
    };
    if let Err(error) = result {
        tracing::debug!(%error, "connection ended");
    }
}
