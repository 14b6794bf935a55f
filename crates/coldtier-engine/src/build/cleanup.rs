//! Deletes the objects of work that will not commit, and lets a purge wait for the end of that work.

use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{BlockCache, RequestClass, Storage};
use parking_lot::Mutex;

use super::SegmentWriter;
use crate::context::create_context;
use crate::head::{HeadSegment, ObjectName};
use crate::namespace::Namespace;
use crate::{NamespaceName, OwnershipError, Result};

const DELETION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The running cleanups. Each lasts until every clone of its token has been dropped.
#[derive(Default)]
pub(crate) struct Cleanups(Mutex<Vec<(NamespaceName, Weak<()>)>>);

impl Cleanups {
    pub(crate) fn register_token(&self, name: &NamespaceName, token: &Arc<()>) {
        let mut tokens = self.0.lock();
        tokens.retain(|(_, token)| token.strong_count() > 0);
        tokens.push((name.clone(), Arc::downgrade(token)));
    }

    /// Waits for those of namespace `name` that are running now.
    async fn wait_for_tokens(&self, name: &NamespaceName, runtime: &Runtime) {
        let tokens = self.0.lock().clone();
        for (_, token) in tokens.iter().filter(|(other, _)| other == name) {
            while token.strong_count() > 0 {
                runtime.sleep(POLL_INTERVAL).await;
            }
        }
    }
}

/// Deletes uploaded objects in the background.
pub(crate) struct ObjectCleaner {
    runtime: Runtime,
    storage: Storage,
    block_cache: BlockCache,
    cleanups: Cleanups,
    /// The cleanups that wait for another node. That node may be waiting for this one's `cleanups`.
    remote_cleanups: Cleanups,
}

impl ObjectCleaner {
    pub(super) fn new(runtime: &Runtime, storage: &Storage, block_cache: &BlockCache) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            storage: storage.clone(),
            block_cache: block_cache.clone(),
            cleanups: Cleanups::default(),
            remote_cleanups: Cleanups::default(),
        })
    }

    /// Returns a token that makes a purge of namespace `name` wait until it is dropped.
    pub(crate) fn register_upload(&self, name: &NamespaceName) -> Arc<()> {
        let token = Arc::new(());
        self.cleanups.register_token(name, &token);
        token
    }

    /// Deletes the objects `keys` of namespace `name` after `delay`. No head may ever reference
    /// them. What this misses is left to the sweep.
    pub(crate) fn start_cleanup(
        &self,
        name: &NamespaceName,
        keys: Vec<String>,
        delay: Duration,
        token: Arc<()>,
    ) {
        self.cleanups.register_token(name, &token);
        self.spawn_deletion(name, keys, std::future::ready(()), delay, token);
    }

    /// Waits for the uploads and cleanups of namespace `name` that depend on no other node.
    pub(crate) async fn wait_for_cleanups(&self, name: &NamespaceName) {
        self.cleanups.wait_for_tokens(name, &self.runtime).await;
    }

    /// Like [`Self::start_cleanup`], for the output of another node's job, which `cancellation` ends.
    pub(crate) fn start_remote_cleanup(
        &self,
        name: &NamespaceName,
        keys: Vec<String>,
        cancellation: impl Future<Output = ()> + Send + 'static,
    ) {
        let token = Arc::new(());
        self.remote_cleanups.register_token(name, &token);
        self.spawn_deletion(name, keys, cancellation, Duration::ZERO, token);
    }

    fn spawn_deletion(
        &self,
        name: &NamespaceName,
        keys: Vec<String>,
        upload_end: impl Future<Output = ()> + Send + 'static,
        delay: Duration,
        token: Arc<()>,
    ) {
        keys.iter().for_each(|key| self.block_cache.evict_object(key));
        let (storage, runtime, name) = (self.storage.clone(), self.runtime.clone(), name.clone());
        self.runtime.spawn(async move {
            let _token = token;
            upload_end.await;
            if !delay.is_zero() {
                runtime.sleep(delay).await;
            }
            let deadline = runtime.now() + DELETION_TIMEOUT;
            let context = create_context(&name, RequestClass::Bulk, deadline);
            let deletions = keys.iter().map(|key| storage.delete_object(key, &context));
            if let Err(error) = futures::future::try_join_all(deletions).await {
                tracing::debug!(namespace = %name, %error, "cannot discard an unused segment");
            }
        });
    }
}

impl SegmentWriter {
    /// Waits until the large patches of namespace `name` that are running have committed or failed.
    /// Their segments may have rows that were deleted during the build.
    pub(crate) async fn wait_for_prebuilds(
        &self,
        name: &NamespaceName,
        deadline: Instant,
    ) -> Result<()> {
        let wait = self.prebuilds.wait_for_tokens(name, &self.runtime);
        let message = "a large patch of the namespace has not ended; repeat the purge";
        let result = self.runtime.run_until(deadline, wait).await;
        result.map_err(|_| OwnershipError::Unavailable(message.into()).into())
    }

    /// Waits until the merges and patches of `namespace` that cannot commit have ended, and then for the
    /// running cleanups. Afterwards this node stores no more rows of a segment that was replaced earlier.
    pub(crate) async fn wait_for_cleanups(
        &self,
        namespace: &Namespace,
        deadline: Instant,
    ) -> Result<()> {
        let wait = async {
            let input_ids = namespace.compacting_ids.lock().clone();
            while (input_ids.iter()).any(|id| {
                let is_compacting = namespace.compacting_ids.lock().contains(id);
                is_compacting && !self.may_replace_segment(namespace, *id)
            }) {
                self.runtime.sleep(POLL_INTERVAL).await;
            }
            let (prebuilds, cleanups) = (&self.prebuilds, &self.cleaner.cleanups);
            if self.ownership.get_activation_time(namespace.slot).is_none() {
                prebuilds.wait_for_tokens(&namespace.name, &self.runtime).await;
            }
            let remote_cleanups = &self.cleaner.remote_cleanups;
            futures::join!(
                cleanups.wait_for_tokens(&namespace.name, &self.runtime),
                remote_cleanups.wait_for_tokens(&namespace.name, &self.runtime),
            );
        };
        let message = "a cancelled compaction of the namespace has not ended; repeat the purge";
        let result = self.runtime.run_until(deadline, wait).await;
        result.map_err(|_| OwnershipError::Unavailable(message.into()).into())
    }

    fn may_replace_segment(&self, namespace: &Namespace, id: u128) -> bool {
        let stored = namespace.get_cached_head().stored;
        self.ownership.get_activation_time(namespace.slot).is_some()
            && stored.head.get_segments().iter().any(|segment| segment.id == id)
    }

    /// Deletes the objects of `segments` in the background. Their commit must have definitely
    /// failed. What this misses is left to the sweep.
    pub(crate) fn discard_segments(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        let objects = segments.iter().filter_map(HeadSegment::get_name).map(ObjectName::Segment);
        let keys = Vec::from_iter(objects.map(|object| object.get_key(name)));
        if !keys.is_empty() {
            self.cleaner.start_cleanup(name, keys, Duration::ZERO, Arc::new(()));
        }
    }
}
