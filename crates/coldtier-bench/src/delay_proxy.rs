//! A TCP proxy on loopback that adds an adjustable delay in each direction.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::Instant;

const CHUNK_BYTES: usize = 64 << 10;

/// The chunks in transit in one direction of a connection.
const CHUNK_COUNT_MAX: usize = 256;

/// Dropping it closes its port and its connections.
pub(crate) struct DelayProxy {
    delay: Arc<Mutex<Duration>>,
    _task: JoinSet<()>,
}

impl DelayProxy {
    /// Relays the connections to `port` to `target_port`, at first without a delay.
    pub(crate) async fn start(port: u16, target_port: u16) -> io::Result<Self> {
        let listener = TcpListener::bind(("127.0.0.1", port)).await?;
        let (delay, mut task) = (Arc::<Mutex<Duration>>::default(), JoinSet::new());
        let shared_delay = Arc::clone(&delay);
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((source, _)) = listener.accept().await {
                connections.spawn(relay_connection(source, target_port, Arc::clone(&shared_delay)));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { delay, _task: task })
    }

    pub(crate) fn set_delay(&self, delay: Duration) {
        *self.delay.lock() = delay;
    }
}

async fn relay_connection(
    source: TcpStream,
    target_port: u16,
    delay: Arc<Mutex<Duration>>,
) -> io::Result<((), ())> {
    let target = TcpStream::connect(("127.0.0.1", target_port)).await?;
    source.set_nodelay(true).and(target.set_nodelay(true))?;
    let (source, target) = (source.into_split(), target.into_split());
    tokio::try_join!(
        relay_bytes(source.0, target.1, &delay),
        relay_bytes(target.0, source.1, &delay)
    )
}

async fn relay_bytes(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    delay: &Mutex<Duration>,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(CHUNK_COUNT_MAX);
    let read = async move {
        let mut buffer = vec![0; CHUNK_BYTES];
        while let length @ 1.. = reader.read(&mut buffer).await? {
            let delay = *delay.lock();
            let due_at = (!delay.is_zero()).then(|| Instant::now() + delay);
            sender.send((due_at, buffer[..length].to_vec())).await.map_err(io::Error::other)?;
        }
        io::Result::Ok(())
    };
    let write = async move {
        while let Some((due_at, chunk)) = receiver.recv().await {
            if let Some(due_at) = due_at {
                tokio::time::sleep_until(due_at).await;
            }
            writer.write_all(&chunk).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}
