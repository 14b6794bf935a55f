//! Lists and deletes the objects of a namespace.

use coldtier_index::plan::SegmentName;
use coldtier_storage::{BackendError, RequestContext, StorageError, keys};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Catalog;
use crate::context::create_sweep_context;
use crate::head::CheckpointPage;
use crate::{EngineError, NamespaceName, Result};

pub(crate) const LIST_PAGE_SIZE: usize = 1000;

const DELETE_CONCURRENCY: usize = 16;

impl Catalog {
    /// Implements [`crate::Engine::list_stored_keys`].
    pub(crate) async fn list_stored_keys(&self, name: &NamespaceName) -> Result<Vec<String>> {
        let (prefix, context) =
            (keys::get_object_key(name.as_str(), ""), create_sweep_context(&self.runtime));
        let (listed_keys, striped_keys) = futures::try_join!(
            self.list_keys_with_head(name, None, usize::MAX, &context),
            async { Ok(self.storage.list_striped_keys(&prefix, &context).await?) },
        )?;
        Ok(listed_keys.into_iter().chain(striped_keys).collect())
    }

    /// Lists up to `limit` keys of namespace `name` after `start_after`, which precedes the head.
    /// Fails if a shorter listing omits a head that exists.
    pub(crate) async fn list_keys_with_head(
        &self,
        name: &NamespaceName,
        start_after: Option<&str>,
        limit: usize,
        context: &RequestContext,
    ) -> Result<Vec<String>> {
        let (prefix, head_key) =
            (keys::get_object_key(name.as_str(), ""), keys::get_head_key(name.as_str()));
        // The head may have been created after the first listing.
        for _ in 0..2 {
            let entries = self.storage.list_objects(&prefix, start_after, limit, context).await?;
            let keys = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
            if keys.len() >= limit
                || keys.contains(&head_key)
                || !self.storage.contains_object(&head_key, context).await?
            {
                return Ok(keys);
            }
        }
        Err(create_listing_error(prefix, "the listing omits the head"))
    }

    pub(crate) async fn delete_objects(
        &self,
        keys: Vec<String>,
        create_context: impl Fn() -> RequestContext,
    ) -> Result<()> {
        let create_context = &create_context;
        let delete_object = |key: String| async move {
            self.block_cache.evict_object(&key);
            self.storage.delete_object(&key, &create_context()).await
        };
        let deletes = stream::iter(keys).map(delete_object).buffered(DELETE_CONCURRENCY);
        Ok(deletes.try_collect().await?)
    }
}

pub(crate) fn parse_namespace_name(key: &str) -> Option<NamespaceName> {
    NamespaceName::parse(keys::parse_object_key(key)?.0).ok()
}

pub(crate) fn parse_segment_names(listed_keys: &[String]) -> Vec<SegmentName> {
    listed_keys
        .iter()
        .filter_map(|key| SegmentName::parse(keys::parse_object_key(key)?.1))
        .collect()
}

pub(crate) fn parse_page_names(listed_keys: &[String]) -> Vec<SegmentName> {
    let parse_key = |key: &String| {
        SegmentName::parse(
            keys::parse_object_key(key)?.1.strip_prefix(CheckpointPage::NAME_PREFIX)?,
        )
    };
    listed_keys.iter().filter_map(parse_key).collect()
}

pub(crate) fn create_listing_error(key: String, cause: &str) -> EngineError {
    StorageError::Unavailable { key, source: BackendError::Unknown(cause.into()) }.into()
}
