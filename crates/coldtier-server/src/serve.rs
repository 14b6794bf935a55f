//! The `serve` command: one node with real sockets, threads and disks.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use coldtier_cluster::{MemberProfile, PROTOCOL_VERSION};
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{MemoryLimits, Runtime, SystemPlatform, get_descriptor_limit};
use coldtier_storage::{CacheConfig, DiskCacheConfig, SetupError, StoreArgs};
use futures::FutureExt;
use http::uri::Authority;
use tokio::signal::unix::{SignalKind, signal};

use crate::api::{ApiKeyArgs, ApiKeyError};
use crate::memory_governor::{limit_build_threads, start_governor};
use crate::net::address::{bind_socket, format_peer_address, parse_advertised_address};
use crate::net::listener::Listener;
use crate::net::socket::ConnectionLimits;
use crate::net::transport::HttpTransport;
use crate::recovery_args::{RecoveryArgs, RecoveryError};
use crate::routing::build_control_router;
use crate::{LoadConfig, Node, NodeConfig, TlsArgs, TlsError};

const LISTEN_BACKLOG: u32 = 4096;
const ZONE_BYTES_MAX: usize = 63;
/// The default stripe size and threshold with several buckets. A striped segment is unreadable while
/// any of them is, so only namespaces that exceed one bucket's bandwidth have one.
const BUCKET_STRIPES: (u64, u64) = (1 << 20, 768 << 20);
/// With one bucket, stripes only spread requests over its partitions, and long ones split few reads.
/// See `journal/request-limit.md`.
const PARTITION_STRIPES: (u64, u64) = (16 << 20, 64 << 20);

/// The options of `coldtier serve`.
#[derive(Clone, Debug, clap::Args)]
pub struct ServeArgs {
    /// Address for clients and for the other nodes.
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: String,
    /// Address at which the other nodes reach this one [default: the listen address, with the host
    /// name in place of a wildcard].
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_advertised_address)]
    pub advertise: Option<Authority>,
    /// Unique name that keeps this node's namespaces on it across restarts [default: the
    /// advertised address].
    #[arg(long, value_name = "NAME")]
    pub node_name: Option<String>,
    /// Availability zone of this node. Standbys, replicas and failure detection span zones.
    #[arg(long, value_name = "NAME", value_parser = parse_zone)]
    pub zone: Option<String>,
    /// Cores that this node can keep busy. It gets namespaces and load in proportion to this
    /// [default: the number of threads].
    #[arg(long, value_name = "CORES", value_parser = parse_capacity)]
    pub capacity: Option<f64>,
    /// The object store.
    #[command(flatten)]
    pub store: StoreArgs,
    /// Directory for the disk cache and scratch files. It holds nothing durable.
    #[arg(long, value_name = "DIR")]
    pub cache_dir: PathBuf,
    /// Memory for cached heads (up to a quarter) and segment blocks. The cache shrinks as needed to
    /// keep the process within this size plus 512 MiB.
    #[arg(long, value_name = "SIZE", default_value = "512MiB")]
    pub memory_cache_size: ByteSize,
    /// Disk space for cached segment blocks; 0 turns the disk cache off.
    #[arg(long, value_name = "SIZE", default_value = "4GiB")]
    pub disk_cache_size: ByteSize,
    /// Threads for requests, and for each pool of computation [default: one per core].
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Longest wait for the next owners' caches to fill, before this node joins or drains.
    #[arg(long, value_name = "DURATION", default_value = "20s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub handover_timeout: Duration,
    /// Time for which a draining node keeps its port open while its readiness is checked. Set it
    /// above three intervals of the load balancer's checks.
    #[arg(long, value_name = "DURATION", default_value = "8s")]
    #[arg(value_parser = humantime::parse_duration)]
    pub drain_delay: Duration,
    /// Check storage on every strong query. This adds a storage round trip, and removes the
    /// assumption that the nodes' clock rates differ by under 10%.
    #[arg(long)]
    pub validate_reads: bool,
    /// Time for which replaced objects stay in the store [default: 2m]. Less than 90s can cost
    /// queries a round trip, but never changes an answer.
    #[arg(long, value_name = "DURATION")]
    pub garbage_grace_period: Option<humantime::Duration>,
    /// Time in which the cluster visits every namespace to delete what failed nodes left behind
    /// [default: 23h]. A pass costs 16,384 LIST requests, or up to 9 times as many with stripes,
    /// and two GETs for each namespace.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_above::<1>)]
    pub sweep_interval: Option<Duration>,
    /// Newest stored format that the cluster may write while this node is a member. 3 keeps a
    /// rollback to release 0.3 possible.
    #[arg(long, value_name = "N", default_value_t = FormatVersion::LATEST.get_number())]
    #[arg(value_parser = clap::value_parser!(u8).range(FormatVersion::V3 as i64..=FormatVersion::LATEST as i64))]
    pub max_format_version: u8,
    /// Time within which deleted data leaves the store and the disk cache [default: 30d]. A
    /// shorter time costs more rewrites, sweeps and cold queries.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_above::<60>)]
    pub erasure_deadline: Option<Duration>,
    /// Spread new large segments over 8 throttle partitions and buckets, in stripes of this size: a
    /// power of two from 4KiB to 1GiB, or 0 for none [default: 1MiB with several buckets, else 16MiB].
    #[arg(long, value_name = "SIZE", value_parser = parse_stripe_size)]
    pub stripe_size: Option<u64>,
    /// Size from which `--stripe-size` applies to a segment [default: 768MiB with several buckets, else
    /// 64MiB].
    #[arg(long, value_name = "SIZE")]
    pub stripe_threshold: Option<ByteSize>,
    /// The most rows of a segment, and those from which a namespace is scattered. It lets tests use
    /// small namespaces, and must be equal on all nodes.
    #[arg(long, value_name = "N", hide = true)]
    pub max_segment_rows: Option<u64>,
    /// The restore points and the backup.
    #[command(flatten)]
    pub recovery: RecoveryArgs,
    /// The keys of encrypted namespaces.
    #[command(flatten)]
    pub encryption: crate::EncryptionArgs,
    /// The API keys.
    #[command(flatten)]
    pub api_keys: ApiKeyArgs,
    /// The usage accounting.
    #[command(flatten)]
    pub usage: crate::UsageArgs,
    /// The certificates.
    #[command(flatten)]
    pub tls: TlsArgs,
}

/// The reason why a node cannot start or go on.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The listen address is invalid or in use.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The value of `--listen`.
        address: String,
        /// The operating system's error.
        cause: io::Error,
    },
    /// Threads or signal handlers cannot be set up.
    #[error("cannot set up the process: {0}")]
    Process(io::Error),
    /// The API keys are missing or invalid.
    #[error(transparent)]
    ApiKeys(#[from] ApiKeyError),
    /// A certificate or its key is unusable.
    #[error(transparent)]
    Tls(#[from] TlsError),
    /// The options of restore points or of the backup are unusable.
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
    /// The source of encryption keys is unusable.
    #[error("{0}")]
    Encryption(String),
    /// The store is unusable.
    #[error(transparent)]
    Store(#[from] SetupError),
}

/// Runs a node on the current Tokio runtime until SIGTERM or SIGINT, and then drains it.
/// `purge_freed_memory` makes the global allocator return freed memory to the system.
pub async fn serve(args: ServeArgs, purge_freed_memory: fn()) -> Result<(), ServeError> {
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        protocol_version = PROTOCOL_VERSION,
        max_format_version = args.max_format_version,
        "starting"
    );
    let thread_count = args.get_thread_count();
    let build_thread_count = limit_build_threads(thread_count, args.memory_cache_size.as_u64());
    let platform = SystemPlatform::start_with_build_threads(thread_count, build_thread_count);
    let runtime = Runtime::new(platform.map_err(ServeError::Process)?);
    let convert_error = |cause| ServeError::Listen { address: args.listen.clone(), cause };
    let socket = bind_socket(&args.listen, args.advertise.as_ref()).await.map_err(convert_error)?;
    let address = socket.local_addr().map_err(convert_error)?;
    let mut config = args.create_node_config(address, &runtime)?;
    let tls = args.tls.load_config(&config.cluster.address, &runtime)?;
    let backend = args.store.connect(&runtime).await?;
    let version_floor = coldtier_engine::read_version_floor(backend.clone(), &runtime).await;
    config.engine.version_floor =
        version_floor.map_err(|error| RecoveryError(error.to_string()))?;
    config.engine.audits_checkpoints = true;
    if config.engine.version_floor == 0 {
        let version_max = config.cluster.format_version_max;
        // After a failure, the store is audited.
        let _ =
            coldtier_engine::skip_audit_of_new_store(backend.clone(), version_max, &runtime).await;
    }
    let stop_signal = listen_for_stop_signal().map_err(ServeError::Process)?;

    let memory_limits = MemoryLimits::new(args.memory_cache_size.as_u64());
    let limits =
        ConnectionLimits::new(get_descriptor_limit(), memory_limits.get_reservable_bytes());
    // Until here, connections are refused, which tells peers at once that the node is down.
    let transport = Arc::new(HttpTransport::new(
        &runtime,
        tls.as_ref().map(|tls| &tls.client),
        limits.outbound_count,
    ));
    let node = Node::start(config, runtime.clone(), backend, transport);
    runtime.spawn(node.get_storage().clone().share_request_limits());
    let engine = Arc::downgrade(node.get_engine());
    start_governor(
        engine,
        node.get_memory_budgets(),
        args.memory_cache_size.as_u64(),
        purge_freed_memory,
    )
    .map_err(ServeError::Process)?;
    let socket = socket.listen(LISTEN_BACKLOG).and_then(|socket| socket.into_std());
    let control_router = build_control_router(node.get_cluster().clone());
    let mut listener = Listener::start(
        socket.map_err(convert_error)?,
        &runtime,
        node.get_router(),
        control_router,
        tls.as_ref().map(|tls| tls.server.clone()),
        limits.inbound_count,
    );
    let scheme = if tls.is_some() { "https" } else { "http" };
    // Standard output may be on a full disk, or a pipe that nobody reads.
    std::thread::spawn(move || writeln!(io::stdout(), "listening on {scheme}://{address}"));
    listener.serve_until(stop_signal).await.map_err(convert_error)?;

    tracing::info!("draining");
    listener.serve_until(node.preload_successors()).await.map_err(convert_error)?;
    // Once all members have drained, the usage namespace has no owner.
    listener.serve_until(node.report_usage()).await.map_err(convert_error)?;
    listener.disable_keep_alive();
    let drain = futures::future::join(node.drain(), node.wait_for_load_balancers(args.drain_delay));
    listener.serve_until(drain.map(drop)).await.map_err(convert_error)?;
    listener.serve_until(node.close_operations()).await.map_err(convert_error)?;
    listener.shut_down().await;
    node.leave().await;
    Ok(())
}

impl ServeArgs {
    fn get_thread_count(&self) -> usize {
        self.threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
    }

    fn create_node_config(
        &self,
        listen_address: SocketAddr,
        runtime: &Runtime,
    ) -> Result<NodeConfig, ServeError> {
        let mut config =
            NodeConfig::new(&format_peer_address(self.advertise.as_ref(), listen_address));
        config.usage = self.usage.clone();
        config.api_keys = self.api_keys.load_keys(listen_address.ip(), runtime)?;
        if let Some(name) = &self.node_name {
            config.cluster.name = name.clone();
        }
        let scratch_directory = self.cache_dir.join("coldtier-scratch");
        // A killed process leaves its scratch files behind. `--cache-dir` may hold other directories.
        std::fs::remove_dir_all(&scratch_directory).ok();
        if let Err(error) = std::fs::create_dir_all(&scratch_directory) {
            tracing::warn!(path = %scratch_directory.display(), %error, "cannot create the scratch directory");
        }
        config.engine.scratch_directory = Some(scratch_directory);
        if let Some(period) = self.garbage_grace_period {
            config.engine.garbage_grace_period = period.into();
        }
        config.engine.sweep_interval = self.sweep_interval.unwrap_or(config.engine.sweep_interval);
        config.engine.erasure_deadline =
            self.erasure_deadline.unwrap_or(config.engine.erasure_deadline);
        let (stripe_size, stripe_threshold) =
            if self.store.stores.len() > 1 { BUCKET_STRIPES } else { PARTITION_STRIPES };
        config.engine.stripe_bytes =
            Some(self.stripe_size.unwrap_or(stripe_size)).filter(|&size| size > 0);
        config.engine.striped_segment_bytes_min =
            self.stripe_threshold.map_or(stripe_threshold, |size| size.as_u64());
        if let Some(row_count) = self.max_segment_rows {
            config.engine.segment_row_count_max = row_count;
            config.engine.scattered_row_count_min = row_count;
        }
        config.cluster.format_version_max = self.max_format_version;
        let capacity = self.capacity.unwrap_or(self.get_thread_count() as f64);
        config.cluster.profile = MemberProfile {
            zone: self.zone.clone().unwrap_or_default(),
            millicores: (capacity * 1000.0).round() as u32,
        };
        config.load = LoadConfig::new(self.get_thread_count());
        config.load.target_load *= (capacity / config.load.core_count as f64).min(1.0);
        config.handover_timeout = self.handover_timeout;
        config.engine.validate_reads = self.validate_reads;
        config.engine.head_cache_bytes = self.memory_cache_size.as_u64() / 4;
        config.engine.fit_memory_merges(self.memory_cache_size.as_u64());
        config.cache = CacheConfig {
            memory_capacity: self.memory_cache_size.as_u64(),
            disk: Some(DiskCacheConfig {
                directory: self.cache_dir.join("blocks"),
                capacity: self.disk_cache_size.as_u64(),
            }),
        };
        (self.encryption.configure_engine(&self.store, runtime, &mut config.engine))
            .map_err(ServeError::Encryption)?;
        self.recovery.configure_engine(
            &self.store,
            self.garbage_grace_period.is_some(),
            &mut config.engine,
        )?;
        Ok(config)
    }
}

fn parse_zone(text: &str) -> Result<String, String> {
    match text.len() {
        ..=ZONE_BYTES_MAX => Ok(text.to_owned()),
        length => Err(format!("expected at most {ZONE_BYTES_MAX} bytes, but it has {length}")),
    }
}

fn parse_capacity(text: &str) -> Result<f64, String> {
    let capacity = text.parse().ok().filter(|capacity| (0.001..=10_000.0).contains(capacity));
    capacity.ok_or_else(|| "expected a number from 0.001 to 10000".into())
}

fn parse_stripe_size(text: &str) -> Result<u64, String> {
    let size = text.parse::<ByteSize>()?.as_u64();
    match size == 0 || SegmentName::is_stripe_length(size) {
        true => Ok(size),
        false => Err(format!("{size} bytes is neither 0 nor a power of two from 4KiB to 1GiB")),
    }
}

fn parse_duration_above<const SECONDS_MIN: u64>(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text) {
        Ok(duration) if duration.as_secs() < SECONDS_MIN => {
            Err(format!("expected at least {SECONDS_MIN}s"))
        }
        result => result.map_err(|error| error.to_string()),
    }
}

fn listen_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            biased;
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
