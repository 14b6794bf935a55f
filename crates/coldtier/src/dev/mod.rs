//! `coldtier dev`: a simulated store and a cluster of nodes as child processes.

mod child;

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use coldtier_simstore::Profile;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::signal::unix::{SignalKind, signal};

use child::{ChildProcess, build_command};

const READY_TIMEOUT: Duration = Duration::from_secs(60);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const FIRST_REQUESTS: &str = include_str!("first_requests.sh");
const DEFAULT_ADDRESS: &str = "127.0.0.1:8080";

#[derive(clap::Args)]
pub(crate) struct DevArgs {
    /// Number of nodes.
    #[arg(long, default_value = "3")]
    nodes: NonZeroU16,
    /// HOST:PORT of the first node. The others use the next ports, or any free ones.
    #[arg(long, default_value = DEFAULT_ADDRESS)]
    listen: String,
    /// Directory for the stored objects, the caches and the logs.
    #[arg(long, default_value = ".coldtier")]
    data_dir: PathBuf,
    /// Latency, bandwidth and request limits of the simulated store.
    #[arg(long, value_enum, default_value_t)]
    profile: Profile,
    /// Further options of `coldtier serve`, after `--`.
    #[arg(last = true)]
    serve_options: Vec<String>,
}

#[derive(Default)]
struct DevCluster {
    store: Option<ChildProcess>,
    nodes: Vec<ChildProcess>,
}

/// Runs the cluster until a signal arrives, the store exits or every node has exited.
pub(crate) async fn run_cluster(args: DevArgs) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut cluster = DevCluster::default();
    let result = tokio::select! {
        result = cluster.run_processes(&args) => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    };
    for child in cluster.nodes.iter_mut().chain(&mut cluster.store) {
        child.kill_process().await;
    }
    result
}

impl DevCluster {
    async fn run_processes(&mut self, args: &DevArgs) -> Result<()> {
        let addresses = choose_addresses(&args.listen, args.nodes)?;
        std::fs::create_dir_all(&args.data_dir)
            .with_context(|| format!("cannot create {}", args.data_dir.display()))?;
        let store = self.store.insert(spawn_store(args)?);
        let store_url = store.read_url().await?;
        for (index, &address) in addresses.iter().enumerate() {
            self.nodes.push(spawn_node(args, &format!("node-{index}"), address, &store_url)?);
        }
        let mut node_urls = Vec::new();
        for node in &mut self.nodes {
            let url = node.read_url().await?;
            tokio::select! {
                result = wait_until_ready(&url) => result?,
                error = node.wait_for_exit() => return Err(error),
            }
            node_urls.push(url);
        }

        println!("store   {store_url}  pid {}", store.process_id);
        for (node, url) in self.nodes.iter().zip(&node_urls) {
            println!("{}  {url}  pid {}", node.name, node.process_id);
        }
        println!("\nData and logs are in {}. Try:\n", args.data_dir.display());
        println!("{}", FIRST_REQUESTS.replace(&format!("http://{DEFAULT_ADDRESS}"), &node_urls[0]));
        println!("The cluster is ready. Press Ctrl-C to stop it.");

        let node_exits: FuturesUnordered<_> =
            self.nodes.iter_mut().map(ChildProcess::wait_for_exit).collect();
        tokio::select! {
            error = store.wait_for_exit() => Err(error),
            () = node_exits.for_each(async |exit| eprintln!("{exit}")) => bail!("every node has exited"),
        }
    }
}

fn spawn_store(args: &DevArgs) -> Result<ChildProcess> {
    let profile = args.profile.to_possible_value().context("the profile has no name")?;
    let mut command = build_command("simstore")?;
    command.args(["--listen", "127.0.0.1:0", "--profile", profile.get_name()]);
    command.args(["--partition-root", "", "--node-count", &args.nodes.to_string()]);
    command.arg("--data-dir").arg(args.data_dir.join("store"));
    ChildProcess::spawn_command("store", &mut command, args.data_dir.join("store.log"))
}

fn spawn_node(
    args: &DevArgs,
    name: &str,
    address: SocketAddr,
    store_url: &str,
) -> Result<ChildProcess> {
    let mut command = build_command("serve")?;
    command.args(["--listen", &address.to_string(), "--store", "s3://coldtier"]);
    command.args(["--node-name", name, "--cache-dir"]).arg(args.data_dir.join(name));
    command.args(&args.serve_options);
    command.envs([
        ("AWS_ENDPOINT_URL", store_url),
        ("AWS_ACCESS_KEY_ID", name),
        ("AWS_SECRET_ACCESS_KEY", "local"),
        ("AWS_REGION", "us-east-1"),
        ("AWS_ALLOW_HTTP", "true"),
    ]);
    ChildProcess::spawn_command(name, &mut command, args.data_dir.join(format!("{name}.log")))
}

/// Returns consecutive ports where those are free, and otherwise port 0. The node then binds a free
/// port itself, because any outgoing connection could take an ephemeral port that was chosen here.
fn choose_addresses(listen: &str, node_count: NonZeroU16) -> Result<Vec<SocketAddr>> {
    let resolve_address = || {
        let address = listen.to_socket_addrs()?.next().context("the host has no address")?;
        TcpListener::bind(address)?;
        anyhow::Ok(address)
    };
    let first = resolve_address().with_context(|| {
        format!("cannot listen on {listen}; choose another address with --listen")
    })?;
    let is_free = |port: &u16| first.port() != 0 && TcpListener::bind((first.ip(), *port)).is_ok();
    let choose_port = |offset| first.port().checked_add(offset).filter(is_free).unwrap_or(0);
    Ok((0..node_count.get())
        .map(|offset| SocketAddr::new(first.ip(), choose_port(offset)))
        .collect())
}

async fn wait_until_ready(node_url: &str) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let url = format!("{node_url}/readyz");
    let poll_readiness = async {
        while !http.get(&url).send().await.is_ok_and(|response| response.status().is_success()) {
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(READY_TIMEOUT, poll_readiness)
        .await
        .with_context(|| format!("{url} did not answer 200 within {READY_TIMEOUT:?}"))
}
