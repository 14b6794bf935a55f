//! The configuration that a seed selects. Limits are tiny, so that a few rows cause flushes,
//! compactions, evictions and collections.

use std::num::NonZeroU16;
use std::path::Path;
use std::time::Duration;

use coldtier_cluster::MemberProfile;
use coldtier_engine::{EngineConfig, NamespaceName};
use coldtier_server::{LoadConfig, NodeConfig};
use coldtier_storage::{DiskCacheConfig, StorageConfig};

use crate::environment::platform::Timing;
use crate::random::Random;

/// The slowest and the fastest clock differ by just under the assumed 10%.
const CLOCK_RATES: [f64; 3] = [0.953, 1.0, 1.048];

/// What a run adds to the scenario of its seed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Variant {
    /// Every namespace is encrypted.
    pub(crate) is_encrypted: bool,
    /// One namespace has pages of restore points.
    pub(crate) has_pages: bool,
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) variant: Variant,
    /// The share of the calls of the key service that fail or hang while faults are injected.
    pub(crate) key_fault_probability: f64,
    pub(crate) node_count: usize,
    pub(crate) namespaces: Vec<NamespaceName>,
    pub(crate) writer_count: usize,
    pub(crate) reader_count: usize,
    pub(crate) has_branch_client: bool,
    /// Row ids are below this number, so writers collide.
    pub(crate) id_count: u64,
    /// The longest pause between two operations of a client.
    pub(crate) think_time_ms_max: f64,
    /// The share of writes that delete a namespace, and the share that copy or branch one.
    pub(crate) lifecycle_probability: f64,
    /// The length of the phase in which faults start.
    pub(crate) fault_duration: Duration,
    pub(crate) fault_interval_ms_max: f64,
    pub(crate) sweep_interval_ms_max: f64,
    /// The share of peer packets that are delayed, and of peer connections that are reset.
    pub(crate) message_fault_probability: f64,
    /// The mean of half a storage round trip.
    pub(crate) storage_latency: Duration,
    pub(crate) has_disks: bool,
    pub(crate) has_backup: bool,
    pub(crate) bucket_count: usize,
    /// The nodes take turns in the zones.
    pub(crate) zone_count: usize,
    /// The capacities that a process may have. With the lowest, a few queries cause an exchange.
    capacities: [u32; 2],
    /// The share of the processes that permit only an earlier format version, until the cluster has left it.
    pub(crate) old_version_probability: f64,
    /// Whether all the first processes do so, unless that share is 0.
    pub(crate) starts_with_old_version: bool,
    /// The share of row writes that change the options of an index.
    pub(crate) schema_change_probability: f64,
    pub(crate) engine: EngineConfig,
    storage: StorageConfig,
    pub(crate) slot_count: NonZeroU16,
    memory_capacity: u64,
    disk_capacity: u64,
    blocking_ms_max: f64,
    handover_timeout: Duration,
    load: LoadConfig,
}

impl Scenario {
    pub(crate) fn generate(random: &Random, variant: Variant) -> Self {
        let create_name = |index| {
            let name = format!("namespace{index}-{}", random.sample_range(0..1000));
            NamespaceName::parse(&name).expect("letters, digits and hyphens are valid")
        };
        // One run in 25 outlasts the SDKs' timeout and the bound on eventual reads.
        let is_long = random.sample_bool(0.04);
        let time_scale = if is_long { 5.0 } else { 1.0 };
        let mut scenario = Self {
            variant,
            key_fault_probability: 0.0,
            node_count: random.choose_item(&[1, 2, 2, 3, 3, 3, 3, 3, 4, 5]),
            namespaces: (0..random.choose_item(&[1, 1, 2, 2, 3, 4])).map(create_name).collect(),
            writer_count: random.sample_range(1..=4),
            reader_count: random.sample_range(1..=3),
            has_branch_client: random.sample_bool(0.3),
            id_count: random.choose_item(&[3, 8, 24]),
            think_time_ms_max: time_scale * random.choose_item(&[1000.0, 2000.0, 6000.0]),
            lifecycle_probability: random.choose_item(&[0.0, 0.03, 0.15]),
            fault_duration: random.sample_duration(6000.0..=20_000.0).mul_f64(time_scale),
            fault_interval_ms_max: time_scale * random.choose_item(&[2000.0, 5000.0, 12_000.0]),
            sweep_interval_ms_max: time_scale * random.choose_item(&[1000.0, 5000.0, 30_000.0]),
            message_fault_probability: random.choose_item(&[0.0, 0.0, 0.005, 0.05]),
            storage_latency: Duration::from_millis(random.choose_item(&[2, 10, 40, 40, 100])),
            has_backup: false,
            has_disks: random.sample_bool(0.15),
            bucket_count: random.choose_item(&[1, 1, 2, 4]),
            zone_count: random.choose_item(&[1, 2, 3, 3]),
            capacities: random.choose_item(&[[1000, 1000], [1000, 1000], [1, 1], [1, 3]]),
            old_version_probability: random.choose_item(&[0.0, 0.0, 0.3, 0.6]),
            starts_with_old_version: random.choose_item(&[false, true]),
            schema_change_probability: random.choose_item(&[0.0, 0.0, 0.05, 0.3]),
            engine: EngineConfig {
                head_cache_bytes: random.choose_item(&[0, 10_000, 1 << 20, 1 << 20]),
                validate_reads: random.sample_bool(0.05),
                tail_bytes: random.choose_item(&[1, 600, 1500, 4000]),
                stripe_bytes: random.choose_item(&[None, None, Some(4096)]),
                striped_segment_bytes_min: random.choose_item(&[0, 4097]),
                segment_count_max: random.choose_item(&[2, 4, 12]),
                compaction_concurrency: random.sample_range(1..=2),
                idle_compaction_delay: random.sample_duration(20.0..=2000.0),
                garbage_grace_period: random.sample_duration(1.0..=3000.0),
                swap_id_count_max: random.choose_item(&[1, 3, 128]),
                receipt_count_max: random.choose_item(&[2, 8, 4096, 4096]),
                ..EngineConfig::default()
            },
            storage: StorageConfig {
                max_in_flight_requests: random.choose_item(&[8, 512, 512]),
                ..StorageConfig::default()
            },
            slot_count: NonZeroU16::new(random.choose_item(&[1, 4, 16])).expect("none is zero"),
            memory_capacity: random.choose_item(&[0, 8000, 1 << 20]),
            disk_capacity: random.choose_item(&[8000, 256 << 10]),
            blocking_ms_max: random.choose_item(&[0.1, 5.0, 100.0]),
            handover_timeout: random.sample_duration(10.0..=5000.0),
            // A read costs 5e-5, so one read makes a namespace hot under the lowest value.
            load: LoadConfig {
                core_count: random.sample_range(1..=4),
                target_load: random.choose_item(&[1e-5, 1e-5, 1e-4, 1.0, 1.0]),
            },
        };
        let retention_seconds = random.choose_item(&[0, 0, 3, 15, 86_400]);
        scenario.engine.restore_point_retention = Duration::from_secs(retention_seconds);
        scenario.engine.restore_point_interval = Some(random.sample_duration(500.0..=10_000.0));
        // With several buckets, the first copy lists each of the 16,384 slots.
        scenario.has_backup = scenario.bucket_count == 1 && random.sample_bool(0.4);
        scenario.engine.backup_interval = random.sample_duration(500.0..=3000.0);
        if scenario.has_backup {
            // The backup starts with format version 4, and its races need branches and some time.
            (scenario.starts_with_old_version, scenario.has_branch_client) = (false, true);
            scenario.fault_duration += Duration::from_secs(15);
        }
        scenario.engine.inline_checkpoint_count_max = random.choose_item(&[0, 2, 32]);
        scenario.engine.scattered_row_count_min = random.choose_item(&[2, 2, 8, u64::MAX]);
        scenario.engine.segment_row_count_max = random.choose_item(&[2, 6, 20, 1_500_000]);
        scenario.engine.delegated_merge_bytes_min = random.choose_item(&[0, 0, u64::MAX]);
        scenario.engine.inline_root_bytes_max = random.choose_item(&[0, 0, u64::MAX]);
        scenario.engine.inline_deletion_count_max = random.choose_item(&[0, 1, 32 << 10]);
        scenario.engine.delegated_body_bytes_min = random.choose_item(&[0, usize::MAX]);
        scenario.engine.delegating_write_count_min = random.choose_item(&[0, 0, 1]);
        if variant.is_encrypted {
            scenario.engine.key_lifetime = random.sample_duration(500.0..=10_000.0);
            scenario.key_fault_probability = random.choose_item(&[0.0, 0.2, 0.6]);
        }
        if variant.has_pages {
            // Pages exist since format version 5.
            scenario.old_version_probability = 0.0;
            scenario.engine.restore_point_retention = Duration::from_secs(86_400);
        }
        scenario
    }

    pub(crate) fn create_node_config(&self, address: &str, disk: Option<&Path>) -> NodeConfig {
        let mut config = NodeConfig::new(address);
        config.cluster.slot_count = self.slot_count;
        config.handover_timeout = self.handover_timeout;
        config.load = self.load;
        config.engine = self.engine.clone();
        config.storage = self.storage.clone();
        config.cache.memory_capacity = self.memory_capacity;
        config.cache.disk = disk
            .map(|path| DiskCacheConfig { directory: path.into(), capacity: self.disk_capacity });
        config
    }

    pub(crate) fn sample_profile(&self, node_index: usize, random: &Random) -> MemberProfile {
        let zone = format!("zone-{}", node_index % self.zone_count);
        MemberProfile { zone, millicores: random.choose_item(&self.capacities) }
    }

    pub(crate) fn sample_timing(&self, random: &Random) -> Timing {
        Timing {
            clock_rate: random.choose_item(&CLOCK_RATES),
            wall_clock_skew: random.sample_duration(1.0..=5000.0),
            blocking_ms_max: self.blocking_ms_max,
        }
    }
}
