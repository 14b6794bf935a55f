//! A closed-loop load generator that measures a running simulated store's own limits.
//!
//! Run it with `--operation put` first, which creates the objects that `get` reads and verifies.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Operation {
    Put,
    Get,
}

#[derive(Parser)]
struct Args {
    /// Address of the store.
    #[arg(long)]
    address: SocketAddr,
    #[arg(long, value_enum)]
    operation: Operation,
    /// Requests in flight.
    #[arg(long, default_value_t = 256)]
    connections: usize,
    /// Total requests.
    #[arg(long)]
    requests: u64,
    /// Distinct keys.
    #[arg(long)]
    objects: u64,
    /// Bytes per object.
    #[arg(long)]
    object_length: usize,
    /// Bytes per GET, at a random offset [default: the whole object].
    #[arg(long)]
    range_length: Option<usize>,
}

struct Load {
    args: Args,
    content: Bytes,
    started_count: AtomicU64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let content = (0..args.object_length).map(|offset| (offset % 251) as u8).collect();
    let load = Arc::new(Load { args, content, started_count: AtomicU64::new(0) });
    let start = Instant::now();
    let tasks = (0..load.args.connections).map(|_| tokio::spawn(load.clone().run_connection()));
    let results = futures::future::try_join_all(tasks).await?;
    let elapsed_seconds = start.elapsed().as_secs_f64();
    let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
    latencies.sort_unstable();
    let rate = latencies.len() as f64 / elapsed_seconds;
    let get_percentile = |percent| latencies[(latencies.len() - 1) * percent / 100];
    println!(
        "{rate:.0} requests/s, {:.2} GB/s, min {:.1?}, p50 {:.1?}, p99 {:.1?}",
        rate * load.get_transfer_length() as f64 / 1e9,
        get_percentile(0),
        get_percentile(50),
        get_percentile(99),
    );
    Ok(())
}

impl Load {
    fn get_transfer_length(&self) -> usize {
        self.args.range_length.unwrap_or(self.args.object_length)
    }

    async fn run_connection(self: Arc<Self>) -> Result<Vec<Duration>> {
        let stream = TcpStream::connect(self.args.address).await?;
        stream.set_nodelay(true)?;
        let (mut sender, connection) = handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let mut latencies = Vec::new();
        loop {
            let index = self.started_count.fetch_add(1, Ordering::Relaxed);
            if index >= self.args.requests {
                return Ok(latencies);
            }
            sender.ready().await?;
            let start = Instant::now();
            self.send_request(&mut sender, index).await?;
            latencies.push(start.elapsed());
        }
    }

    async fn send_request(&self, sender: &mut SendRequest<Full<Bytes>>, index: u64) -> Result<()> {
        let Args { operation, objects, object_length, .. } = self.args;
        let (request, mut expected) = match operation {
            Operation::Put => {
                let request = Request::put(self.build_path(index % objects));
                (request.body(Full::new(self.content.clone()))?, &[][..])
            }
            Operation::Get => {
                let start = rand::random_range(0..=object_length - self.get_transfer_length());
                let end = start + self.get_transfer_length();
                let request = Request::get(self.build_path(rand::random_range(0..objects)))
                    .header("range", format!("bytes={start}-{}", end - 1));
                (request.body(Full::default())?, &self.content[start..end])
            }
        };
        let mut response = sender.send_request(request).await?;
        ensure!(response.status().is_success(), "request {index} has status {}", response.status());
        while let Some(frame) = response.frame().await {
            let chunk = frame?.into_data().unwrap_or_default();
            ensure!(expected.starts_with(&chunk), "response {index} has wrong bytes");
            expected = &expected[chunk.len()..];
        }
        ensure!(expected.is_empty(), "response {index} lacks {} bytes", expected.len());
        Ok(())
    }

    /// Spreads the keys over 256 throttle partitions and over the whole index.
    fn build_path(&self, object_index: u64) -> String {
        let hash = twox_hash::XxHash3_64::oneshot(&object_index.to_le_bytes());
        format!("/ceiling-{}/{hash:016x}", self.args.object_length)
    }
}
