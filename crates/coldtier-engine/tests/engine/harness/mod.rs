mod earlier_stores;
mod ownership;
mod requests;
mod store;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::*;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{Query, QueryRequest, RowQuery, WriteRequest};
use coldtier_index::query::{QueryResult, ResultRow};
use coldtier_runtime::{Instant, MemoryBudgets, Runtime, VirtualPlatform};
use coldtier_storage::{BlockCache, CacheConfig, DiskCacheConfig, Storage, StorageConfig};

use self::ownership::{ForeignSlot, TestOwnership};
pub(crate) use self::requests::*;
pub(crate) use self::store::{SwapFault, TestStore};

pub(crate) const EVENTUAL: Consistency = Consistency {
    max_staleness: Some(STALENESS_MAX),
    min_snapshot_version: 0,
    confirmed_sequence: None,
    pinned_version: None,
};

/// An engine, and the namespace that its methods address.
#[derive(Clone)]
pub(crate) struct TestNode {
    pub(crate) engine: Arc<Engine>,
    pub(crate) store: Arc<TestStore>,
    pub(crate) name: NamespaceName,
    pub(crate) runtime: Runtime,
    ownership: TestOwnership,
}

/// A tail of about 100 test rows, so that small tests flush and compact. Without restore points, garbage
/// is deleted after its grace period.
pub(crate) fn create_config() -> EngineConfig {
    EngineConfig {
        tail_bytes: 16 * 1024,
        restore_point_retention: Duration::ZERO,
        ..EngineConfig::default()
    }
}

pub(crate) async fn sleep_seconds(seconds: u64) {
    tokio::time::sleep(Duration::from_secs(seconds)).await;
}

impl TestNode {
    /// Starts the owner of every slot on an empty store.
    pub(crate) async fn start_owner() -> Self {
        Self::start(Arc::default(), Runtime::new(VirtualPlatform::new(0)), create_config(), None)
            .activate()
            .await
    }

    /// Starts a node with empty caches and no lease on the same store.
    pub(crate) fn start_peer(&self, config: EngineConfig) -> Self {
        Self::start(self.store.clone(), self.runtime.clone(), config, None)
    }

    /// Like [`Self::start_peer`], with a disk cache in `directory`.
    pub(crate) fn start_peer_with_disk(&self, directory: &Path) -> Self {
        let disk = DiskCacheConfig { directory: directory.into(), capacity: 64 << 20 };
        Self::start(self.store.clone(), self.runtime.clone(), create_config(), Some(disk))
    }

    /// Moves every slot to a new node with empty caches.
    pub(crate) async fn fail_over(&self) -> Self {
        self.revoke_lease();
        self.start_peer(create_config()).activate().await
    }

    pub(crate) fn start(
        store: Arc<TestStore>,
        runtime: Runtime,
        config: EngineConfig,
        disk: Option<DiskCacheConfig>,
    ) -> Self {
        Self::start_engine(store, runtime, config, disk, false, None)
    }

    /// Like [`Self::start_peer`], and leaves the units of large namespaces to absent workers.
    pub(crate) fn start_coordinator(&self, config: EngineConfig) -> Self {
        Self::start_engine(self.store.clone(), self.runtime.clone(), config, None, true, None)
    }

    /// Like [`Self::start_peer`], and delegates merges through `client`.
    pub(crate) fn start_delegator(
        &self,
        config: EngineConfig,
        client: Arc<dyn BuildClient>,
    ) -> Self {
        Self::start_engine(
            self.store.clone(),
            self.runtime.clone(),
            config,
            None,
            false,
            Some(client),
        )
    }

    fn start_engine(
        store: Arc<TestStore>,
        runtime: Runtime,
        config: EngineConfig,
        disk: Option<DiskCacheConfig>,
        is_scattered: bool,
        build_client: Option<Arc<dyn BuildClient>>,
    ) -> Self {
        let storage = Storage::new(store.clone(), runtime.clone(), StorageConfig::default());
        let cache =
            BlockCache::new(storage.clone(), CacheConfig { memory_capacity: 64 << 20, disk });
        let ownership = TestOwnership::default();
        let unit_client = is_scattered.then(|| Arc::new(ownership.clone()) as _);
        let services = ClusterServices { unit_client, build_client, ..ownership.create_services() };
        let engine = Engine::start(
            config,
            runtime.clone(),
            MemoryBudgets::new(512 << 20),
            storage,
            cache,
            services,
        );
        Self {
            engine,
            store,
            name: NamespaceName::parse("repository").unwrap(),
            runtime,
            ownership,
        }
    }

    /// Starts a new ownership term.
    pub(crate) async fn activate(self) -> Self {
        tokio::time::sleep(Duration::from_millis(1)).await;
        *self.ownership.activated_at.lock() = Some(self.runtime.now());
        tokio::time::sleep(Duration::from_millis(1)).await;
        self
    }

    pub(crate) fn get_activation_time(&self) -> Instant {
        self.ownership.activated_at.lock().unwrap()
    }

    pub(crate) fn revoke_lease(&self) {
        *self.ownership.activated_at.lock() = None;
    }

    pub(crate) fn set_write_version(&self, version: FormatVersion) {
        *self.ownership.write_version.lock() = Some(version);
    }

    /// Sends the checkpoint requests for the namespace of `owner` there. Returns the lengths of its replies.
    pub(crate) fn route_to_owner(&self, owner: &Self) -> Arc<parking_lot::Mutex<Vec<usize>>> {
        let (slot, owner) = (owner.name.compute_slot(), owner.engine.clone());
        let create_slot = || ForeignSlot { slot, owner, reply_lengths: Arc::default() };
        self.ownership.foreign_slot.get_or_init(create_slot).reply_lengths.clone()
    }

    pub(crate) fn select_namespace(&self, name: &str) -> Self {
        Self { name: NamespaceName::parse(name).unwrap(), ..self.clone() }
    }

    pub(crate) fn create_options(&self) -> WriteOptions {
        WriteOptions {
            commit_id: self.runtime.generate_u128(),
            idempotency: None,
            attempt: None,
            position: None,
            deadline: self.runtime.now() + Duration::from_secs(10),
            guard: Arc::new(self.ownership.clone()),
        }
    }

    pub(crate) async fn write_rows(&self, request: WriteRequest) -> Result<WriteOutcome> {
        self.engine.write_rows(&self.name, request, self.create_options()).await
    }

    pub(crate) async fn delete_namespace(&self) -> Result<WriteOutcome> {
        self.engine.delete_namespace(&self.name, self.create_options()).await
    }

    pub(crate) async fn clone_namespace(
        &self,
        source: &Self,
        mode: CloneMode,
    ) -> Result<WriteOutcome> {
        self.engine.clone_namespace(&source.name, &self.name, mode, self.create_options()).await
    }

    pub(crate) async fn get_metadata(&self) -> NamespaceMetadata {
        self.engine.get_metadata(&self.name).await.unwrap()
    }

    pub(crate) async fn query_rows(
        &self,
        query: RowQuery,
        consistency: Consistency,
    ) -> Result<(Vec<ResultRow>, ReadStatistics)> {
        let request = QueryRequest { queries: vec![Query::Rows(query)], fusion: None };
        let mut outcome = self.engine.execute_query(&self.name, request, consistency).await?;
        let Some(QueryResult::Rows(rows)) = outcome.response.results.pop() else {
            panic!("no rows")
        };
        Ok((rows, outcome.statistics))
    }

    /// Reads every row, and returns the ids.
    pub(crate) async fn query_ids(&self, consistency: Consistency) -> Result<Vec<u64>> {
        let query = create_query(create_id_ranking(), None, &["text"]);
        let (rows, _) = self.query_rows(query, consistency).await?;
        Ok(rows.into_iter().map(|row| convert_row(row).id).collect())
    }

    pub(crate) async fn assert_ids(&self, expected: impl IntoIterator<Item = u64>) {
        let ids = self.query_ids(Consistency::default()).await.unwrap();
        assert_eq!(ids, expected.into_iter().collect::<Vec<_>>());
    }
}
