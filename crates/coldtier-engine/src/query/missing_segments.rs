//! Finds the segments that a head references and the store lacks, as after a copy of a bucket that was
//! being written. Only requests for metadata pay for this: one byte of each object, in one round.

use std::time::Duration;

use coldtier_storage::{RequestContext, keys};
use futures::future::try_join_all;

use super::QueryService;
use crate::head::HeadSegment;
use crate::namespace::Namespace;
use crate::snapshot::visibility::VisibleHead;
use crate::{NamespaceName, Result};

/// A client that polls the metadata repeats a successful check of the same objects this rarely.
const CHECK_INTERVAL: Duration = Duration::from_secs(60);

impl QueryService {
    /// Returns the current head, and the indexes of its segments that lack an object.
    pub(super) async fn find_missing_segments(
        &self,
        name: &NamespaceName,
    ) -> Result<(VisibleHead, Vec<usize>)> {
        let namespace = self.registry.open_namespace(name);
        let context = self.head_cache.create_query_context(name);
        loop {
            let stored = self.head_cache.get_current_head(name).await?;
            let indexes =
                self.check_objects(&namespace, stored.head.get_segments(), &context).await?;
            // Collection deletes the segments that a newer head has replaced.
            if !indexes.is_empty() {
                let current = self.head_cache.read_head(&namespace, &context).await?;
                let is_live = |&index: &usize| {
                    let id = stored.head.get_segments()[index].id;
                    current.head.get_segments().iter().any(|segment| segment.id == id)
                };
                if !indexes.iter().all(is_live) {
                    continue;
                }
            }
            return Ok((stored, indexes));
        }
    }

    /// Returns the indexes of those of `segments` that lack an object.
    pub(super) async fn check_objects(
        &self,
        namespace: &Namespace,
        segments: &[HeadSegment],
        context: &RequestContext,
    ) -> Result<Vec<usize>> {
        let objects = segments.iter().filter(|segment| !segment.is_inline());
        let (digest, now) =
            (objects.fold(0, |digest, segment| digest ^ segment.id), self.runtime.now());
        let is_current = |(checked, time)| checked == digest && now < time + CHECK_INTERVAL;
        if namespace.complete_segments.lock().is_some_and(is_current) {
            return Ok(Vec::new());
        }
        let checks =
            segments.iter().map(|segment| self.has_objects(&namespace.name, segment, context));
        let results = try_join_all(checks).await?;
        let indexes = Vec::from_iter((0..segments.len()).filter(|&index| !results[index]));
        *namespace.complete_segments.lock() = indexes.is_empty().then_some((digest, now));
        Ok(indexes)
    }

    async fn has_objects(
        &self,
        name: &NamespaceName,
        segment: &HeadSegment,
        context: &RequestContext,
    ) -> Result<bool> {
        let Some(object) = segment.get_object() else { return Ok(true) };
        let keys =
            keys::list_stored_keys(&object.get_key(name), segment.live.segment.get_data_length());
        let checks = keys.iter().map(|key| self.storage.contains_object(key, context));
        Ok(!try_join_all(checks).await?.contains(&false))
    }
}
