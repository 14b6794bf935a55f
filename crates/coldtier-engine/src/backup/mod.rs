//! Keeps a copy of every namespace in a second store. See `journal/backup.md`.
//!
//! The backup has the key layout of the primary store, so a promotion copies nothing. Each owner
//! copies its changed namespaces: first the objects, then the head, by a swap to a descendant.
//! So every head in the backup is a committed snapshot, and has all its objects.
//!
//! Commits queue their namespace in memory. A node that receives a slot lists it instead, for the heads
//! whose ETags the backup has not recorded. A slot's *watermark* is the time before which the backup has
//! every acknowledged write. The least one is the reported time. No copy and no deletion depends on it.
//!
//! The backup deletes only what collection has found unused in the primary store, and only once its
//! own head of that namespace is as new. An object that branches have shared, and the checkpoint of
//! such a branch, also wait for the copies of those branches.
//!
//! | Module | Job |
//! |---|---|
//! | `records` | The state and the nodes' progress, in the backup |
//! | `store` | Reads of heads and listings, in either store |
//! | `source`, `attachment` | Whether the backup belongs to this store |
//! | `activity` | The backups that the nodes of this store write |
//! | `rounds` | The clock, the lease and the watermarks |
//! | `transfer` | The task of one namespace |
//! | `divergence` | Copies whose commits the primary store has lost |
//! | `releases` | What waits for the copies of branches |
//! | `copy_index` | The ETags of the copied heads |
//! | `reconcile` | The listing of received and swept slots |
//! | `missing_heads` | The namespaces that such a listing lacks |
//! | `links` | The records of branches for release 0.4.0 |
//! | `purge` | Purges |
//! | `promotion`, `verification` | Work on stores, without a node |

mod activity;
mod attachment;
mod copy_index;
pub(crate) mod divergence;
mod links;
mod missing_heads;
pub(crate) mod promotion;
mod purge;
mod reconcile;
pub(crate) mod records;
mod releases;
mod rounds;
pub(crate) mod source;
pub(crate) mod store;
mod transfer;
pub(crate) mod verification;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use coldtier_storage::{Backend, ObjectCopier, Storage};
use futures::future::{FutureExt, RemoteHandle};
use parking_lot::Mutex;

pub(crate) use self::activity::check_absent_backup;
use self::copy_index::IndexUpdates;
use self::divergence::CopyImporter;
use self::records::BackupState;
use self::source::{ForeignCause, Source};
use crate::backup_queue::BackupQueue;
use crate::catalog::Catalog;
use crate::commit::Committer;
use crate::environment::Environment;
use crate::gc::Collector;
use crate::namespace::registry::Registry;
use crate::retention::Retention;
use crate::{ClusterFormat, EngineConfig, EngineError, Ownership};

/// What the latest rounds have found.
#[derive(Default)]
struct View {
    source: Option<Source>,
    /// Why the backup is only read, according to its latest answer.
    foreign_cause: Option<ForeignCause>,
    is_store_verified: bool,
    are_links_deleted: bool,
    state: Option<Arc<BackupState>>,
    /// The latest reading of the primary store's clock, and the start of its round.
    clock: Option<(i64, Instant)>,
    /// The time until which this node may write to the backup.
    lease_end: Instant,
    /// The primary store's time of this node's first round with `state`.
    attached_at_ms: i64,
    /// Why the latest round has failed.
    error: Option<EngineError>,
}

/// Copies the namespaces of this node to the backup.
pub(crate) struct Backup {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    queue: Arc<BackupQueue>,
    primary: Storage,
    catalog: Arc<Catalog>,
    committer: Arc<Committer>,
    retention: Arc<Retention>,
    collector: Arc<Collector>,
    importer: Arc<dyn CopyImporter>,
    buckets: Vec<Arc<dyn Backend>>,
    pub(crate) storage: Storage,
    /// The markers in the backup.
    backup_catalog: Catalog,
    /// Writes to the backup.
    copier: ObjectCopier,
    /// Names the progress record of this process.
    node_id: u64,
    started_at: Instant,
    view: Mutex<View>,
    index_updates: Mutex<IndexUpdates>,
    release_permits: Arc<tokio::sync::Semaphore>,
    copied_bytes: AtomicU64,
    copied_head_count: AtomicU64,
}

impl Backup {
    /// Starts the backup to `buckets`. It runs until the handles are dropped.
    pub(crate) fn start(
        environment: &Environment,
        buckets: Vec<Arc<dyn Backend>>,
        catalog: &Arc<Catalog>,
        committer: &Arc<Committer>,
        retention: &Arc<Retention>,
        collector: &Arc<Collector>,
        importer: Arc<dyn CopyImporter>,
    ) -> (Arc<Self>, Vec<RemoteHandle<()>>) {
        let runtime = &environment.runtime;
        let storage = store::open_storage(buckets.clone(), runtime);
        let backup = Arc::new(Self {
            config: environment.config.clone(),
            runtime: runtime.clone(),
            ownership: environment.ownership.clone(),
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            queue: environment.backup_queue.clone(),
            primary: environment.storage.clone(),
            catalog: catalog.clone(),
            committer: committer.clone(),
            retention: retention.clone(),
            collector: collector.clone(),
            importer,
            buckets,
            backup_catalog: catalog.with_storage(storage.clone()),
            copier: ObjectCopier::new(storage.clone(), &environment.memory),
            storage,
            node_id: runtime.generate_u64(),
            started_at: runtime.now(),
            view: Mutex::default(),
            index_updates: Mutex::default(),
            release_permits: Self::create_release_permits(),
            copied_bytes: AtomicU64::new(0),
            copied_head_count: AtomicU64::new(0),
        });
        let tasks = [
            backup.clone().run_rounds().boxed(),
            backup.clone().run_tasks().boxed(),
            backup.clone().run_listings().boxed(),
            backup.clone().run_releases().boxed(),
        ];
        let spawn_task =
            |task| runtime.spawn_scoped(TaskClass::Normal, runtime.exit_on_panic(task));
        (backup, tasks.into_iter().map(spawn_task).collect())
    }
}
