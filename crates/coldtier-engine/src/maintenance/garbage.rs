//! Deletes objects that a committed head has replaced, or that no head can ever reference.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::{RequestClass, RequestContext};
use futures::stream::{self, StreamExt, TryStreamExt};

use crate::commit::{CommitResult, CommitScope, Mutation};
use crate::engine::create_context;
use crate::head::{Garbage, Head, HeadSegment, Log, ObjectName};
use crate::namespace::Namespace;
use crate::{Engine, NamespaceName, Result, WriteOutcome};

const DELETE_CONCURRENCY: usize = 16;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);

impl Engine {
    /// Returns the time until the next collection, if there is garbage. It waits a quarter longer
    /// than the grace period, so that a busy namespace collects in batches.
    pub(crate) fn get_collection_delay(&self, log: &Log) -> Option<Duration> {
        let oldest_ms = log.garbage.iter().map(|garbage| garbage.replaced_at_ms).min()?;
        Some(self.get_remaining_time(oldest_ms, self.config.garbage_grace_period * 5 / 4))
    }

    /// If a collection is due, deletes the garbage that has outlived its grace period, and then
    /// removes it from the head. An object of a pinned snapshot starts another grace period.
    pub(crate) async fn collect_garbage(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        log: &Log,
        context: &RequestContext,
    ) -> CommitResult<()> {
        if self.get_collection_delay(log) != Some(Duration::ZERO) {
            return Ok(());
        }
        let is_expired = |garbage: &Garbage| {
            self.get_remaining_time(garbage.replaced_at_ms, self.config.garbage_grace_period)
                .is_zero()
        };
        let pinned =
            self.snapshot_pins.list_objects(&namespace.name, log.incarnation, self.runtime.now());
        let expired = log.garbage.iter().filter(|g| is_expired(g)).map(|g| g.object);
        let objects: Vec<_> = expired.filter(|object| !pinned.contains(object)).collect();
        self.delete_objects(&namespace.name, objects.clone(), context).await?;
        self.commit(namespace, Arc::new(GarbageRemoval { objects, pinned }), None).await.map(drop)
    }

    /// Deletes the objects of `segments` in the background. Their commit must have definitely
    /// failed. What this misses is left to the sweep.
    pub(crate) fn discard_segments(
        self: &Arc<Self>,
        name: &NamespaceName,
        segments: &[HeadSegment],
    ) {
        let objects = segments.iter().filter_map(HeadSegment::get_name).map(ObjectName::Segment);
        let (engine, name, objects) = (self.clone(), name.clone(), objects.collect());
        self.runtime.spawn(async move {
            let deadline = engine.runtime.now() + DISCARD_TIMEOUT;
            let context = create_context(&name, RequestClass::Bulk, deadline);
            if let Err(error) = engine.delete_objects(&name, objects, &context).await {
                tracing::debug!(namespace = %name, %error, "cannot discard an unused segment");
            }
        });
    }

    pub(crate) async fn delete_objects(
        &self,
        name: &NamespaceName,
        objects: Vec<ObjectName>,
        context: &RequestContext,
    ) -> Result<()> {
        let delete_object = |object: ObjectName| async move {
            let key = object.get_key(name);
            self.block_cache.remove(&key);
            self.storage.delete(&key, context).await
        };
        let deletes = stream::iter(objects).map(delete_object).buffered(DELETE_CONCURRENCY);
        Ok(deletes.try_collect().await?)
    }
}

/// Removes deleted objects from the head's garbage, and restarts the grace period of pinned ones.
struct GarbageRemoval {
    objects: Vec<ObjectName>,
    pinned: Vec<ObjectName>,
}

#[async_trait]
impl Mutation for GarbageRemoval {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.log.garbage.retain(|garbage| !self.objects.contains(&garbage.object));
        for garbage in head.log.garbage.iter_mut().filter(|g| self.pinned.contains(&g.object)) {
            garbage.replaced_at_ms = scope.now_ms;
        }
        Ok(WriteOutcome::default())
    }
}
