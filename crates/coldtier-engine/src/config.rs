use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::{Backend, StoreLocation};
use serde::{Deserialize, Serialize};

const KIB: u64 = 1024;
const MIB: u64 = 1024 * KIB;

/// The settings of an [`crate::Engine`].
#[derive(Clone, Debug)]
pub struct EngineConfig {
    /// The memory for cached heads.
    pub head_cache_bytes: u64,
    /// Where large segment builds spill. Without it they stay in memory. With it they upload while
    /// they run, which requires a platform whose blocking functions have threads of their own.
    pub scratch_directory: Option<PathBuf>,
    /// Holds the keys of encrypted namespaces.
    pub key_service: Option<Arc<dyn coldtier_crypto::KeyService>>,
    /// The time for which an answer of `key_service` is used, which bounds the delay of a revocation.
    pub key_lifetime: Duration,
    /// The largest segment that a merge builds if the scratch disk fails. It needs up to four
    /// times as much memory.
    pub memory_merge_bytes_max: u64,
    /// Makes every strong query read the head, which costs one storage round trip and removes the
    /// assumption that clock rates differ by under 10%. See `journal/lease.md`.
    pub validate_reads: bool,
    /// The time after which a query stops waiting for storage.
    pub query_timeout: Duration,
    /// The shortest time between two recall audits of a node.
    pub recall_audit_interval: Duration,
    /// A namespace whose audited recall is lower searches deeper.
    pub audited_recall_min: f64,
    /// The most rows of a segment. A row above 4 KiB counts as several.
    pub segment_row_count_max: u64,
    /// The stored rows from which the queries of a namespace run on several nodes.
    pub scattered_row_count_min: u64,
    /// The largest new root that the head of a scattered namespace holds. A larger one is in its segment.
    pub inline_root_bytes_max: u64,
    /// The text that one task of a divided scan reads, up to twice this much.
    pub scan_part_bytes: u64,
    /// The queries of a hot namespace cannot wait for a longer load, which takes over 3 s.
    pub awaited_load_bytes_max: u64,
    /// The size at which the tail is flushed to an object. A head holds at most twice as much.
    pub tail_bytes: u64,
    /// Spreads new large segments over throttle partitions and buckets, in stripes of this length: a
    /// power of two from 4 KiB to 1 GiB. See `journal/striping.md`.
    pub stripe_bytes: Option<u64>,
    /// The size from which a segment is striped.
    pub striped_segment_bytes_min: u64,
    /// The most segment objects in a namespace of up to 50,000 rows; further writes wait for
    /// compaction. The limit grows slowly with the row count.
    pub segment_count_max: usize,
    /// Scales the compactions that may run at once, within their memory budgets.
    pub compaction_concurrency: usize,
    /// The size from which another node may run a merge.
    pub delegated_merge_bytes_min: u64,
    /// The body size from which another node may build the upserts of a write.
    pub delegated_body_bytes_min: usize,
    /// The writes that a namespace must have in flight for that. A delegated write takes longer.
    pub delegating_write_count_min: u64,
    /// The time without writes after which a namespace is merged into few objects.
    pub idle_compaction_delay: Duration,
    /// The time for which a replaced segment stays readable: longer than the eventual bound plus
    /// `query_timeout`. A shorter time makes readers reload the head, never answer wrongly.
    pub garbage_grace_period: Duration,
    /// The time in which a node sweeps each of its slots once.
    pub sweep_interval: Duration,
    /// The swaps whose outcome a head can prove. A writer that learns of a later head only after
    /// more swaps than this reports an unknown outcome.
    pub swap_id_count_max: usize,
    /// The writes whose repeats a head recognizes. The default takes about 160 KiB of it.
    pub receipt_count_max: usize,
    /// The checkpoints that a head holds itself. Further ones move to objects that it names.
    pub inline_checkpoint_count_max: usize,
    /// The deletions that each swap of a large namespace stores. Older ones move to an object.
    pub inline_deletion_count_max: u64,
    /// The time within which deleted data leaves the store and the disk cache.
    pub erasure_deadline: Duration,
    /// The time for which a restore point is kept: at most half of `erasure_deadline`. With zero, none
    /// is created.
    pub restore_point_retention: Duration,
    /// The time between periodic restore points during writes. `None` gives 24 per retention.
    pub restore_point_interval: Option<Duration>,
    /// The store that receives a copy of every namespace.
    pub backup_store: Option<BackupStore>,
    /// The location of the primary store, by which a backup tells that from a copy of it.
    pub store_location: StoreLocation,
    /// The location of `backup_store`, by which a purge tells that from the backup of other nodes.
    pub backup_location: StoreLocation,
    /// The time for which a change waits for its copy, so that later changes share that.
    pub backup_interval: Duration,
    /// In a promoted backup, a version that its former primary store has not reached; otherwise 0.
    /// See [`crate::read_version_floor`].
    pub version_floor: u64,
    /// Whether release 0.4.0 may have written the store, whose checkpoints then need an audit. Those of
    /// a promoted backup always do.
    pub audits_checkpoints: bool,
}

/// The buckets of a backup.
#[derive(Clone)]
pub struct BackupStore(pub Vec<Arc<dyn Backend>>);

impl fmt::Debug for BackupStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} buckets", self.0.len())
    }
}

impl EngineConfig {
    /// Lowers `memory_merge_bytes_max` to what fits the memory bound of a node with `cache_bytes`.
    pub fn fit_memory_merges(&mut self, cache_bytes: u64) {
        self.memory_merge_bytes_max = self.memory_merge_bytes_max.min(64 * MIB + cache_bytes / 5);
    }

    /// Shortens the periods that delay erasure, so that their sum fits `erasure_deadline`.
    pub(crate) fn fit_erasure_deadline(mut self) -> Self {
        self.sweep_interval = self.sweep_interval.min(self.erasure_deadline / 16);
        self.garbage_grace_period = self.garbage_grace_period.min(self.erasure_deadline / 32);
        self.backup_interval = self.backup_interval.min(self.erasure_deadline / 16);
        self.restore_point_retention = self.restore_point_retention.min(self.erasure_deadline / 2);
        self
    }

    /// Returns the age of a deletion at which the sweep rewrites its segment. A restore point
    /// from before the rewrite then expires before [`Self::get_pin_age_max`].
    pub(crate) fn get_rewrite_delay(&self) -> Duration {
        let retained_time = self.restore_point_retention + self.sweep_interval;
        (self.erasure_deadline / 2).min(self.get_pin_age_max().saturating_sub(retained_time))
    }

    /// Returns the time between periodic restore points, which gives at most 96 per retention.
    pub(crate) fn get_restore_point_interval(&self) -> Duration {
        let retention = self.restore_point_retention;
        self.restore_point_interval.unwrap_or(retention / 24).max(retention / 96)
    }

    /// Returns the age of a deletion at which a pin that retains its row ends. The collection and
    /// the disk cache's expiry follow.
    pub(crate) fn get_pin_age_max(&self) -> Duration {
        self.erasure_deadline / 8 * 5
    }

    /// Returns the longest time for which a block stays in the disk cache.
    pub(crate) fn get_disk_retention(&self) -> Duration {
        self.erasure_deadline / 4
    }
}

impl Default for EngineConfig {
    fn default() -> Self {
        Self {
            head_cache_bytes: 128 * MIB,
            scratch_directory: None,
            key_service: None,
            key_lifetime: Duration::from_secs(300),
            memory_merge_bytes_max: 512 * MIB,
            validate_reads: false,
            query_timeout: Duration::from_secs(30),
            recall_audit_interval: Duration::from_millis(250),
            audited_recall_min: 0.93,
            segment_row_count_max: 1_500_000,
            scattered_row_count_min: 1_500_000,
            inline_root_bytes_max: 32 * KIB,
            scan_part_bytes: 16 * MIB,
            awaited_load_bytes_max: 384 * MIB,
            tail_bytes: 512 * KIB,
            stripe_bytes: None,
            striped_segment_bytes_min: 64 * MIB,
            segment_count_max: 12,
            compaction_concurrency: 2,
            delegated_merge_bytes_min: 16 * MIB,
            delegated_body_bytes_min: 4 << 20,
            delegating_write_count_min: 3,
            idle_compaction_delay: Duration::from_secs(5),
            garbage_grace_period: Duration::from_secs(120),
            swap_id_count_max: 128,
            receipt_count_max: 4096,
            inline_checkpoint_count_max: 32,
            inline_deletion_count_max: 32 << 10,
            // Not 24 h, or a cluster that stops every night would always miss the same slots.
            sweep_interval: Duration::from_hours(23),
            erasure_deadline: Duration::from_hours(30 * 24),
            restore_point_retention: Duration::from_hours(24),
            restore_point_interval: None,
            backup_store: None,
            store_location: StoreLocation::default(),
            backup_location: StoreLocation::default(),
            backup_interval: Duration::from_secs(5),
            version_floor: 0,
            audits_checkpoints: false,
        }
    }
}

/// The writes during which a merge runs, if they affect its output.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum BuildOccasion {
    #[default]
    Ordinary,
    /// A load with `disable_backpressure`, in which another merge follows. The output may be provisional.
    UnthrottledLoad,
    /// A series of saves, each of which uploads the tail.
    EditingSession,
}

impl BuildOccasion {
    /// Returns the size above which the tail is flushed, and an output is not inline. Half of the tail
    /// needs a PUT for every twelfth save. See `journal/cheap-saves.md`.
    pub(crate) fn get_tail_bytes(self, config: &EngineConfig) -> u64 {
        if self == Self::EditingSession { config.tail_bytes / 2 } else { config.tail_bytes }
    }
}

/// A write with a body up to this size never queues behind bulk writes.
pub(crate) const SMALL_BODY_BYTES: usize = 512 << 10;
