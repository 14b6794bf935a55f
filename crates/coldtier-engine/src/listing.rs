//! Lists namespaces from their markers.
//!
//! A marker is written before the swap that creates its incarnation, and deleted after the
//! tombstone. So every namespace is listed, and so is a name whose only write failed in between,
//! until the sweep or a deletion removes its marker.

use std::collections::BTreeSet;

use coldtier_storage::{RequestClass, RequestContext, keys};
use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Engine, NamespaceName, NamespacePage, Result};

/// Sorts after every marker of a namespace, and before the markers of the next name.
const SUFFIX_AFTER_MARKERS: &str = "z";

/// A shard is first asked for 1.5 times its mean share of a page, plus this many keys. That is seven
/// standard deviations above the mean, so a second round trip is rare.
const SPARE_KEY_COUNT: usize = 24;

impl Engine {
    /// Returns up to `page_size` names that start with `prefix` and sort after `cursor`.
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        // Any other character could match the separator of a marker, or make an invalid key.
        if !prefix.is_empty() && NamespaceName::parse(prefix).is_err() {
            return Ok(NamespacePage { names: Vec::new(), next_cursor: None });
        }
        let deadline = self.runtime.now() + self.config.query_timeout;
        let context =
            RequestContext::new(RequestClass::Foreground, xxh3_64(prefix.as_bytes()), deadline);
        let start_shard = |shard_prefix| Shard {
            last_key: cursor.map(|name| format!("{shard_prefix}{name}!{SUFFIX_AFTER_MARKERS}")),
            key_prefix: format!("{shard_prefix}{prefix}"),
            is_exhausted: false,
        };
        let mut shards = Vec::from_iter(keys::get_marker_prefixes().into_iter().map(start_shard));
        let mut key_count = page_size * 3 / 2 / shards.len() + SPARE_KEY_COUNT;
        let mut names = BTreeSet::new();
        while !shards.is_empty() {
            let listings = shards.iter_mut().map(|s| self.advance_shard(s, key_count, &context));
            names.extend(try_join_all(listings).await?.into_iter().flatten());
            // A shard is finished once it has passed the first name of the next page.
            let next_name = names.iter().nth(page_size);
            shards.retain(|s| !s.is_exhausted && next_name.is_none_or(|name| s.is_before(name)));
            key_count *= 2;
        }
        let has_next_page = names.len() > page_size;
        let names: Vec<_> = names.into_iter().take(page_size).collect();
        Ok(NamespacePage { next_cursor: names.last().filter(|_| has_next_page).cloned(), names })
    }

    /// Returns the names in the next `key_count` markers of `shard`.
    async fn advance_shard(
        &self,
        shard: &mut Shard,
        key_count: usize,
        context: &RequestContext,
    ) -> Result<Vec<String>> {
        let start_after = shard.last_key.as_deref();
        let entries = self.storage.list(&shard.key_prefix, start_after, key_count, context).await?;
        shard.is_exhausted = entries.len() < key_count;
        shard.last_key = entries.last().map(|entry| entry.key.clone());
        let markers = entries.iter().filter_map(|entry| keys::parse_marker_key(&entry.key));
        Ok(markers.map(|(name, _)| name.to_owned()).collect())
    }
}

/// The position of a listing in one marker shard.
struct Shard {
    key_prefix: String,
    last_key: Option<String>,
    is_exhausted: bool,
}

impl Shard {
    fn is_before(&self, name: &str) -> bool {
        let last_marker = self.last_key.as_deref().and_then(keys::parse_marker_key);
        last_marker.is_none_or(|(last_name, _)| last_name < name)
    }
}
