//! A simulated store and nodes as child processes on loopback.

use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::num::NonZeroUsize;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use coldtier_simstore::admin::AdminClient;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::affinity::{CoreAssignment, NodeCores};
use crate::delay_proxy::DelayProxy;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const EXIT_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time from the readiness of one batch of a deploy to the SIGTERM of the next.
const DEPLOY_INTERVAL: Duration = Duration::from_secs(1);

/// Options of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct LocalClusterConfig {
    /// The `coldtier` binary.
    pub executable: PathBuf,
    /// The binary of each node's first process, if it differs. A restart then upgrades the node.
    pub initial_executable: Option<PathBuf>,
    /// The number of nodes.
    pub node_count: usize,
    /// With several, a node's `--zone` is named after its index modulo this count.
    pub zone_count: usize,
    /// Whether peers reach node 0 through a proxy, for [`LocalCluster::set_peer_delay`].
    pub has_peer_proxy: bool,
    /// Holds the store, caches and logs, and is kept. If absent, a temporary directory is used.
    pub data_directory: Option<PathBuf>,
    /// Further arguments of `coldtier simstore`, such as `--profile=instant`.
    pub store_arguments: Vec<String>,
    /// Further arguments of `coldtier serve`, such as `--threads=2`.
    pub node_arguments: Vec<String>,
    /// Confines the nodes to cores of this process's affinity mask, through `taskset`.
    pub node_cores: Option<NodeCores>,
    /// The `--store` list. A bucket without an endpoint of its own is in the simulated store.
    pub stores: Vec<String>,
    /// Environment variables of the nodes, such as the keys of another store.
    pub node_environment: Vec<(String, String)>,
}

impl LocalClusterConfig {
    /// Returns the options for `node_count` default nodes in a temporary directory.
    pub fn new(executable: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            executable: executable.into(),
            initial_executable: None,
            node_count,
            zone_count: 1,
            has_peer_proxy: false,
            data_directory: None,
            store_arguments: Vec::new(),
            node_arguments: Vec::new(),
            node_cores: None,
            stores: vec!["s3://coldtier".to_owned()],
            node_environment: Vec::new(),
        }
    }
}

/// The state of a node's disk cache after a restart.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Disk {
    /// As the previous process left it.
    Kept,
    /// Deleted.
    Empty,
}

/// A running cluster. Each node keeps its port across restarts. Dropping it kills all processes.
pub struct LocalCluster {
    // Fields drop in order: the processes exit before their directory is removed.
    nodes: Vec<Process>,
    store: Process,
    config: LocalClusterConfig,
    cores: Option<CoreAssignment>,
    data_directory: PathBuf,
    http: reqwest::Client,
    /// The proxy of node 0, and the lock on its port.
    peer_proxy: Option<(DelayProxy, UdpSocket)>,
    _temporary_directory: Option<TempDir>,
}

impl LocalCluster {
    /// Starts the store and the nodes, and waits until every node is ready.
    pub async fn start(config: LocalClusterConfig) -> Result<Self> {
        let (data_directory, temporary_directory) = match &config.data_directory {
            Some(directory) => (directory.clone(), None),
            None => {
                let directory = TempDir::with_prefix("coldtier-")?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        fs::create_dir_all(&data_directory)
            .with_context(|| format!("creating {}", data_directory.display()))?;
        let names = (0..config.node_count).map(|index| format!("node-{index}"));
        let assign_cores = |cores| CoreAssignment::reserve_cores(config.node_count, cores);
        let cores = config.node_cores.map(assign_cores).transpose()?;
        let mut cluster = Self {
            nodes: names.map(|name| Process::new(&data_directory, &name)).collect::<Result<_>>()?,
            store: Process::new(&data_directory, "store")?,
            cores,
            config,
            data_directory,
            http: reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(5)).build()?,
            peer_proxy: None,
            _temporary_directory: temporary_directory,
        };
        if cluster.config.has_peer_proxy {
            let port_lock = reserve_port()?;
            let proxy = DelayProxy::start(port_lock.local_addr()?.port(), cluster.nodes[0].port);
            cluster.peer_proxy = Some((proxy.await?, port_lock));
        }
        cluster.restart_store().await?;
        cluster.restart_all_nodes(Disk::Kept).await?;
        cluster.config.initial_executable = None;
        Ok(cluster)
    }

    /// Returns the base URL of each node.
    pub fn get_node_urls(&self) -> Vec<String> {
        self.nodes.iter().map(Process::get_url).collect()
    }

    /// Returns the store's endpoint.
    pub fn get_store_url(&self) -> String {
        self.store.get_url()
    }

    /// Creates a client of the store's admin API.
    pub fn create_store_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(&self.get_store_url())?)
    }

    /// Returns the directory that holds `store`, `store.log`, `node-0`, `node-0.log` and so on.
    pub fn get_data_directory(&self) -> &Path {
        &self.data_directory
    }

    /// Returns the process id of a node, if it runs.
    pub fn get_node_process_id(&self, node_index: usize) -> Option<u32> {
        self.nodes[node_index].child.as_ref().map(Child::id)
    }

    /// Sends SIGKILL to a node, if it runs, and waits for it to exit.
    pub fn kill_node(&mut self, node_index: usize) {
        self.nodes[node_index].kill_child();
    }

    /// Sends SIGSTOP to a node.
    pub fn pause_node(&self, node_index: usize) -> Result<()> {
        self.nodes[node_index].send_signal(Signal::STOP)
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, node_index: usize) -> Result<()> {
        self.nodes[node_index].send_signal(Signal::CONT)
    }

    /// Delays the connections from peers to node 0 in each direction, if it has a proxy.
    pub fn set_peer_delay(&self, delay: Duration) {
        self.peer_proxy.iter().for_each(|(proxy, _)| proxy.set_delay(delay));
    }

    /// Starts `count` processes that keep a node's cores busy until the result is dropped.
    pub(crate) fn start_competitors(
        &self,
        node_index: usize,
        count: usize,
    ) -> Result<Vec<Competitor>> {
        let cores = self.cores.as_ref().context("the nodes have no cores of their own")?;
        let start_competitor = |_| {
            let mut command = cores.create_node_command(node_index, Path::new("sh"));
            // The loop also ends with this process.
            Ok(Competitor(command.args(["-c", "while kill -0 $PPID; do :; done"]).spawn()?))
        };
        (0..count).map(start_competitor).collect()
    }

    /// Sends SIGTERM to a node and waits until it has drained and exited.
    pub async fn drain_node(&mut self, node_index: usize) -> Result<ExitStatus> {
        self.nodes[node_index].send_signal(Signal::TERM)?;
        self.nodes[node_index].wait_for_exit().await
    }

    /// Drains and restarts all nodes, `batch_size` at a time.
    pub async fn deploy_nodes(&mut self, batch_size: NonZeroUsize, disk: Disk) -> Result<()> {
        self.deploy_node_range(0..self.nodes.len(), batch_size, disk).await
    }

    /// Likewise for the nodes with `node_indexes`.
    pub async fn deploy_node_range(
        &mut self,
        node_indexes: Range<usize>,
        batch_size: NonZeroUsize,
        disk: Disk,
    ) -> Result<()> {
        for batch in Vec::from_iter(node_indexes).chunks(batch_size.get()) {
            batch.iter().try_for_each(|&index| self.nodes[index].send_signal(Signal::TERM))?;
            for &index in batch {
                let status = self.nodes[index].wait_for_exit().await?;
                ensure!(status.success(), "node {index} exited with {status}");
            }
            self.restart_nodes(batch, disk).await?;
            tokio::time::sleep(DEPLOY_INTERVAL).await;
        }
        Ok(())
    }

    /// Sends SIGKILL to the first `node_count` nodes that run.
    pub fn kill_nodes(&mut self, node_count: usize) {
        let running_nodes = self.nodes.iter_mut().filter(|node| node.child.is_some());
        std::thread::scope(|scope| {
            running_nodes.take(node_count).for_each(|node| drop(scope.spawn(|| node.kill_child())));
        });
    }

    /// Starts the nodes that do not run, and waits until they are ready.
    pub async fn restart_stopped_nodes(&mut self, disk: Disk) -> Result<()> {
        let is_stopped = |&index: &usize| self.nodes[index].child.is_none();
        self.restart_nodes(&Vec::from_iter((0..self.nodes.len()).filter(is_stopped)), disk).await
    }

    /// Kills a node if it runs, starts it again and waits until it is ready.
    pub async fn restart_node(&mut self, node_index: usize, disk: Disk) -> Result<()> {
        self.restart_nodes(&[node_index], disk).await
    }

    /// Kills all nodes, then starts them together and waits until they are ready.
    pub async fn restart_all_nodes(&mut self, disk: Disk) -> Result<()> {
        self.restart_nodes(&Vec::from_iter(0..self.nodes.len()), disk).await
    }

    /// Sends SIGKILL to the store, if it runs, and waits for it to exit.
    pub fn kill_store(&mut self) {
        self.store.kill_child();
    }

    /// Kills the store if it runs, starts it again on its data and waits until it answers.
    pub async fn restart_store(&mut self) -> Result<()> {
        self.store.kill_child();
        let mut command = Command::new(&self.config.executable);
        command.args(["simstore", "--data-dir"]).arg(&self.store.directory);
        self.store.spawn_child(command, &self.config.store_arguments)?;
        self.store.wait_until_ready(&self.http, "/_admin/settings").await
    }

    async fn restart_nodes(&mut self, node_indexes: &[usize], disk: Disk) -> Result<()> {
        node_indexes.iter().for_each(|&index| self.kill_node(index));
        for directory in node_indexes.iter().map(|&index| &self.nodes[index].directory) {
            if disk == Disk::Empty && directory.exists() {
                fs::remove_dir_all(directory)
                    .with_context(|| format!("removing {}", directory.display()))?;
            }
        }
        for &index in node_indexes {
            let command = self.build_node_command(index);
            self.nodes[index].spawn_child(command, &self.config.node_arguments)?;
        }
        for &index in node_indexes {
            self.nodes[index].wait_until_ready(&self.http, "/readyz").await?;
        }
        Ok(())
    }

    /// The node's name and access key id are `node-<index>`; a store fault can select the latter.
    fn build_node_command(&self, node_index: usize) -> Command {
        let executable = self.config.initial_executable.as_ref().unwrap_or(&self.config.executable);
        let mut command = match &self.cores {
            Some(cores) => cores.create_node_command(node_index, executable),
            None => Command::new(executable),
        };
        let name = format!("node-{node_index}");
        let stores = self.config.stores.join(",");
        command.args(["serve", "--store", &stores, "--node-name", &name, "--cache-dir"]);
        command.arg(&self.nodes[node_index].directory).envs([
            ("AWS_ENDPOINT_URL", self.get_store_url().as_str()),
            ("AWS_ACCESS_KEY_ID", &name),
            ("AWS_SECRET_ACCESS_KEY", "local"),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ALLOW_HTTP", "true"),
        ]);
        if self.config.zone_count > 1 {
            command.arg(format!("--zone=zone-{}", node_index % self.config.zone_count));
        }
        let port_lock = self.peer_proxy.as_ref().filter(|_| node_index == 0).map(|proxy| &proxy.1);
        if let Some(Ok(address)) = port_lock.map(UdpSocket::local_addr) {
            command.arg(format!("--advertise={address}"));
        }
        command.envs(self.config.node_environment.iter().cloned());
        command
    }
}

/// A child process that only uses CPU time. Dropping this kills it.
pub(crate) struct Competitor(Child);

impl Drop for Competitor {
    fn drop(&mut self) {
        // Both calls fail only if the process is already gone.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A child process that may be restarted on the same port and directory.
struct Process {
    port: u16,
    directory: PathBuf,
    child: Option<Child>,
    _port_lock: UdpSocket,
}

impl Process {
    fn new(data_directory: &Path, name: &str) -> Result<Self> {
        let port_lock = reserve_port()?;
        let port = port_lock.local_addr()?.port();
        Ok(Self { port, directory: data_directory.join(name), child: None, _port_lock: port_lock })
    }

    fn get_url(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    fn get_log_path(&self) -> PathBuf {
        self.directory.with_extension("log")
    }

    fn spawn_child(&mut self, mut command: Command, arguments: &[String]) -> Result<()> {
        // The parent's options must not become the child's.
        for (name, _) in std::env::vars_os() {
            if name.to_string_lossy().starts_with("COLDTIER_") {
                command.env_remove(name);
            }
        }
        let log = File::options().create(true).append(true).open(self.get_log_path())?;
        command.arg(format!("--listen=127.0.0.1:{}", self.port)).args(arguments);
        command.arg("--exit-on-stdin-close").stdin(Stdio::piped());
        command.stdout(log.try_clone()?).stderr(log);
        let child =
            command.spawn().with_context(|| format!("starting {:?}", command.get_program()));
        self.child = Some(child?);
        Ok(())
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        let child = self.child.as_ref();
        let child =
            child.with_context(|| format!("process at {} is not running", self.get_url()))?;
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    fn poll_exit(&mut self) -> Result<Option<ExitStatus>> {
        let status = self.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        if status.is_some() {
            self.child = None;
        }
        Ok(status)
    }

    async fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while Instant::now() < deadline {
            if let Some(status) = self.poll_exit()? {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bail!("process at {} did not exit within {EXIT_TIMEOUT:?}", self.get_url())
    }

    fn kill_child(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Both calls fail only if the process is already gone.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    async fn wait_until_ready(&mut self, http: &reqwest::Client, route: &str) -> Result<()> {
        let url = self.get_url() + route;
        let deadline = Instant::now() + START_TIMEOUT;
        let failure = loop {
            if let Some(status) = self.poll_exit()? {
                break format!("the process exited with {status}");
            }
            if http.get(&url).send().await.is_ok_and(|response| response.status().is_success()) {
                return Ok(());
            }
            if Instant::now() > deadline {
                break format!("timed out after {START_TIMEOUT:?}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        let log = fs::read_to_string(self.get_log_path())?;
        let last_lines = log.lines().skip(log.lines().count().saturating_sub(20));
        bail!(
            "waiting for {url}: {failure}; its log ends:\n{}",
            Vec::from_iter(last_lines).join("\n")
        )
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill_child();
    }
}

/// Reserves a free TCP port below the ephemeral range, so that no outgoing connection takes it
/// while its process is down. The returned UDP socket has the same port number and serves as a
/// lock: until it is dropped, no cluster in this or another process selects the port.
/// `COLDTIER_PORTS=FIRST-LAST` restricts the choice, as for the fault scripts.
fn reserve_port() -> Result<UdpSocket> {
    let setting = std::env::var("COLDTIER_PORTS").unwrap_or_else(|_| "10000-31999".into());
    let parse_ports = |(first, last): (&str, &str)| Some(first.parse().ok()?..=last.parse().ok()?);
    let ports = setting.split_once('-').and_then(parse_ports);
    let mut ports: RangeInclusive<u16> =
        ports.with_context(|| format!("expected FIRST-LAST in COLDTIER_PORTS, got `{setting}`"))?;
    let lock_port = |port| {
        let lock = UdpSocket::bind(("127.0.0.1", port)).ok()?;
        TcpListener::bind(("127.0.0.1", port)).is_ok().then_some(lock)
    };
    ports.find_map(lock_port).with_context(|| format!("no port in {setting} is free on 127.0.0.1"))
}
