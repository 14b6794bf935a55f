//! Lists namespaces from their markers.
//!
//! A marker is written before the swap that creates its incarnation, and deleted after the
//! tombstone. So every namespace is listed, and so is a name whose only write failed in between,
//! until the sweep or a deletion removes its marker.

use std::collections::BTreeSet;

use coldtier_storage::{Priority, RequestContext, keys};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Engine, NamespacePage, Result};

/// Sorts after every marker of a namespace, and before the markers of the next name.
const SUFFIX_AFTER_MARKERS: &str = "z";

impl Engine {
    /// Returns up to `page_size` names that start with `prefix` and sort after `cursor`.
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        let deadline = self.runtime.now() + self.config.query_timeout;
        let context = RequestContext::new(Priority::Query, xxh3_64(prefix.as_bytes()), deadline);
        let shards = keys::get_marker_prefixes();
        // One more name than the page holds shows whether there is a next page.
        let listings =
            shards.iter().map(|s| self.list_shard(s, prefix, cursor, page_size + 1, &context));
        let all_names: BTreeSet<_> = try_join_all(listings).await?.into_iter().flatten().collect();
        let has_next_page = all_names.len() > page_size;
        let names: Vec<_> = all_names.into_iter().take(page_size).collect();
        Ok(NamespacePage { next_cursor: names.last().filter(|_| has_next_page).cloned(), names })
    }

    /// Returns at least the first `name_count` matching names of one shard.
    async fn list_shard(
        &self,
        shard: &str,
        prefix: &str,
        cursor: Option<&str>,
        name_count: usize,
        context: &RequestContext,
    ) -> Result<BTreeSet<String>> {
        let key_prefix = format!("{shard}{prefix}");
        let mut start_after = cursor.map(|name| format!("{shard}{name}!{SUFFIX_AFTER_MARKERS}"));
        let mut names = BTreeSet::new();
        loop {
            let mut entries =
                self.storage.list(&key_prefix, start_after.as_deref(), name_count, context).await?;
            let markers = entries.iter().filter_map(|entry| keys::parse_marker_key(&entry.key));
            names.extend(markers.map(|(name, _)| name.to_owned()));
            if entries.len() < name_count || names.len() >= name_count {
                return Ok(names);
            }
            start_after = entries.pop().map(|entry| entry.key);
        }
    }
}
