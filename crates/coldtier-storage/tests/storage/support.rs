//! Fixtures. Durations in these tests are virtual unless a real socket is involved.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{MemoryBudgets, Runtime, VirtualPlatform};
use coldtier_storage::backend::{Operation, Request};
use coldtier_storage::{
    Backend, BackendError, BlockCache, CacheConfig, CachedObject, DiskCacheConfig, LoadPolicy,
    ObjectCopier, RequestClass, RequestContext, S3Backend, S3Config, S3Credentials, Storage,
    StorageConfig, UploadSource,
};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::model_store::{Behavior, ModelStore};

pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const KEY: &str = "0000/namespace/object";
pub(crate) const TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) fn create_runtime() -> Runtime {
    Runtime::new(VirtualPlatform::new(1))
}

pub(crate) fn generate_bytes(seed: u64, length: u64) -> Bytes {
    let mut bytes = vec![0; length as usize];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub(crate) fn create_s3_backend(endpoint: &str, bucket: &str, secret: &str) -> Arc<dyn Backend> {
    Arc::new(S3Backend::new(&create_s3_config(endpoint, bucket, secret)).unwrap())
}

pub(crate) fn create_s3_config(endpoint: &str, bucket: &str, secret: &str) -> S3Config {
    S3Config {
        max_idle_connections: 256,
        spare_connection_count: 2,
        bucket: bucket.into(),
        prefix: format!("test/{:016x}", rand::random::<u64>()),
        endpoint: Some(endpoint.into()),
        region: "us-east-1".into(),
        allow_http: true,
        credentials: S3Credentials::Static {
            access_key_id: "coldtier".into(),
            secret_access_key: secret.into(),
            session_token: None,
        },
    }
}

pub(crate) struct Client {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
}

impl Client {
    pub(crate) fn new(backend: Arc<dyn Backend>) -> Self {
        Self::with_config(backend, StorageConfig::default())
    }

    pub(crate) fn with_config(backend: Arc<dyn Backend>, config: StorageConfig) -> Self {
        let runtime = create_runtime();
        Self { storage: Storage::new(backend, runtime.clone(), config), runtime }
    }

    pub(crate) fn create_context(&self, class: RequestClass) -> RequestContext {
        RequestContext::new(class, 0, self.runtime.now() + TIMEOUT)
    }

    /// Keeps the node busy with the reads of eight tenants, until the test ends.
    pub(crate) async fn start_foreground_traffic(&self) {
        for tenant in 1..=8 {
            let (storage, runtime) = (self.storage.clone(), self.runtime.clone());
            tokio::spawn(async move {
                loop {
                    let deadline = runtime.now() + TIMEOUT;
                    let context = RequestContext::new(RequestClass::Foreground, tenant, deadline);
                    storage.get_object("f000/namespace/head", None, &context).await.unwrap();
                }
            });
        }
        run_background_tasks().await;
    }

    /// Lets `store` throttle two reads of `key` until its partition counts as saturated.
    pub(crate) async fn saturate_partition(&self, store: &ModelStore, key: &str) {
        store.set_behaviors([(); 24].map(|()| Behavior::Fail(BackendError::Throttled)));
        let context = self.create_context(RequestClass::Foreground);
        let send_read = || self.storage.contains_object(key, &context);
        futures::try_join!(send_read(), send_read()).unwrap();
        store.take_requests();
    }

    pub(crate) fn create_copier(&self) -> ObjectCopier {
        ObjectCopier::new(self.storage.clone(), &MemoryBudgets::new(0))
    }

    pub(crate) fn create_cache(
        &self,
        memory_capacity: u64,
        disk: Option<(&Path, u64)>,
    ) -> BlockCache {
        let disk =
            disk.map(|(path, capacity)| DiskCacheConfig { directory: path.into(), capacity });
        BlockCache::new(self.storage.clone(), CacheConfig { memory_capacity, disk })
    }
}

/// A store that holds one uploaded object at [`KEY`].
pub(crate) struct Fixture {
    pub(crate) store: Arc<ModelStore>,
    pub(crate) client: Client,
    pub(crate) contents: Bytes,
}

impl Fixture {
    pub(crate) async fn new(length: u64) -> Self {
        let store = ModelStore::new();
        let (client, contents) = (Client::new(store.clone()), generate_bytes(length, length));
        let (source, context) = (
            UploadSource::Bytes(contents.clone()),
            client.create_context(RequestClass::Foreground),
        );
        client.create_cache(0, None).upload_object(KEY, source, &context).await.unwrap();
        store.take_requests();
        Self { store, client, contents }
    }

    pub(crate) fn open_object(&self, cache: &BlockCache) -> CachedObject {
        cache.open_object(KEY, self.contents.len() as u64)
    }

    /// Stores and opens copy number `index` of the object. The first 16 are in distinct partitions.
    pub(crate) fn open_copy(&self, cache: &BlockCache, index: u64) -> CachedObject {
        let key = format!("{:x}000/copy-{index}/object", index % 16);
        let operation = Operation::Copy { source_key: KEY.into() };
        let request =
            Request { key: key.clone(), operation, class: RequestClass::Bulk, sink: None };
        self.store.memory.apply_request(request).unwrap();
        cache.open_object(&key, self.contents.len() as u64)
    }

    /// Returns eight rows that are too far apart to share a GET, and that depend on `query_index`.
    pub(crate) fn list_rows(&self, query_index: u64) -> Vec<Range<u64>> {
        let stride = self.contents.len() as u64 / 8;
        let starts = (0..8).map(|index| index * stride + query_index * 611_953 % (stride - 2000));
        starts.map(|start| start..start + 2000).collect()
    }

    /// Uses `object` as its owner does for a query, and returns the query's duration.
    pub(crate) async fn time_query(&self, object: &CachedObject, query_index: u64) -> Duration {
        let start = self.client.runtime.now();
        object.record_use(&[0..self.contents.len() as u64], LoadPolicy::Speculative);
        self.check_fetch(object, &self.list_rows(query_index)).await;
        self.client.runtime.now() - start
    }

    /// Opens the object in a new cache that has no disk and evicts nothing.
    pub(crate) fn open_uncached(&self) -> CachedObject {
        self.open_object(&self.client.create_cache(1024 * MIB, None))
    }

    pub(crate) fn slice_contents(&self, range: &Range<u64>) -> Bytes {
        self.contents.slice(range.start as usize..range.end as usize)
    }

    /// Fetches `ranges` for a query, checks the bytes, and returns the context with its counters.
    pub(crate) async fn check_fetch(
        &self,
        object: &CachedObject,
        ranges: &[Range<u64>],
    ) -> RequestContext {
        let context = self.client.create_context(RequestClass::Foreground);
        let results = object.fetch_ranges(ranges, &context).await.unwrap();
        let expected: Vec<_> = ranges.iter().map(|range| self.slice_contents(range)).collect();
        assert!(results == expected, "wrong bytes for {ranges:?}");
        context
    }

    /// Like [`Self::check_fetch`], and returns the number of GETs.
    pub(crate) async fn count_requests(&self, object: &CachedObject, ranges: &[Range<u64>]) -> u64 {
        self.check_fetch(object, ranges).await.counters.get_request_count()
    }
}

pub(crate) async fn wait_for_prefetch(object: &CachedObject) {
    while object.is_prefetching() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Lets background tasks that need no time, such as disk writes, complete.
pub(crate) async fn run_background_tasks() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}
