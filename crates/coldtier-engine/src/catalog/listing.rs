//! Lists namespaces from their markers.
//!
//! A marker is written before the swap that creates its incarnation, and deleted after the
//! tombstone. So every namespace has one. A [pending](crate::catalog::markers) marker may also stem from a
//! failed write or a late request, so the head decides whether its name is listed.

use std::collections::BTreeMap;

use coldtier_storage::{RequestClass, RequestContext, StorageError, keys};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use twox_hash::XxHash3_64;

use super::Catalog;
use super::lost_head::HeadEvidence;
use super::markers::MarkerState;
use crate::error::is_damaged_head;
use crate::{EngineError, NamespaceName, NamespacePage, Result};

/// Sorts after every marker of a namespace, and before the markers of the next name.
const SUFFIX_AFTER_MARKERS: &str = "z";

/// A shard is first asked for 1.5 times its mean share of a page, plus this many keys. That is seven
/// standard deviations above the mean, so a second round trip is rare.
const SPARE_KEY_COUNT: usize = 24;

const HEAD_CHECK_CONCURRENCY: usize = 32;

impl Catalog {
    /// Implements [`crate::Engine::list_namespaces`].
    pub(crate) async fn list_namespaces(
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
        let context = RequestContext::new(
            RequestClass::Foreground,
            XxHash3_64::oneshot(prefix.as_bytes()),
            deadline,
        );
        let start_shard = |shard_prefix| Shard {
            last_key: cursor.map(|name| format!("{shard_prefix}{name}!{SUFFIX_AFTER_MARKERS}")),
            key_prefix: format!("{shard_prefix}{prefix}"),
            is_exhausted: false,
        };
        let prefixes = keys::get_marker_prefixes(self.storage.count_buckets());
        let mut shards = Vec::from_iter(prefixes.into_iter().map(start_shard));
        let mut key_count =
            page_size * 3 / 2 / usize::from(keys::MARKER_SHARD_COUNT) + SPARE_KEY_COUNT;
        // Whether each name has a pending marker, and its head is unread.
        let mut names = BTreeMap::<String, bool>::new();
        loop {
            // A shard waits once it has passed the first name of the next page.
            let next_name = names.keys().nth(page_size);
            let is_behind = |s: &&mut Shard| !next_name.map_or(s.is_exhausted, |n| s.has_passed(n));
            let behind = Vec::from_iter(shards.iter_mut().filter(is_behind));
            if !behind.is_empty() {
                let listings =
                    behind.into_iter().map(|s| self.advance_shard(s, key_count, &context));
                for (name, state) in try_join_all(listings).await?.into_iter().flatten() {
                    *names.entry(name).or_default() |= state != MarkerState::Confirmed;
                }
                key_count = (key_count * 2).min(page_size + SPARE_KEY_COUNT * 2);
                continue;
            }
            let pending = names.iter().take(page_size + 1).filter(|&(_, &is_pending)| is_pending);
            let mut pending = Vec::from_iter(pending.map(|(name, _)| name.clone()));
            if pending.is_empty() {
                break;
            }
            // A small page must not read a long run of absent names one by one.
            let later = names.iter().skip(page_size + 1).take(HEAD_CHECK_CONCURRENCY);
            let later = later.take_while(|&(name, _)| shards.iter().all(|s| s.has_passed(name)));
            pending
                .extend(later.filter(|&(_, &is_pending)| is_pending).map(|(name, _)| name.clone()));
            let checks = stream::iter(pending).map(|name| self.check_existence(name, &context));
            let results: Vec<_> = checks.buffered(HEAD_CHECK_CONCURRENCY).try_collect().await?;
            for (name, exists) in results {
                if exists {
                    names.insert(name, false);
                } else {
                    names.remove(&name);
                }
            }
        }
        let has_next_page = names.len() > page_size;
        let names: Vec<_> = names.into_keys().take(page_size).collect();
        Ok(NamespacePage { next_cursor: names.last().filter(|_| has_next_page).cloned(), names })
    }

    /// Returns `name`, and whether that namespace exists. One with a damaged head does.
    async fn check_existence(
        &self,
        name: String,
        context: &RequestContext,
    ) -> Result<(String, bool)> {
        let Ok(parsed_name) = NamespaceName::parse(&name) else { return Ok((name, false)) };
        match self.read_uncached_head(&parsed_name, context).await {
            Ok(stored) => Ok((name, stored.head.contents.is_some())),
            Err(EngineError::Storage(StorageError::NotFound { .. })) => {
                let evidence = self.read_head_evidence(&parsed_name, context).await?;
                Ok((name, evidence == HeadEvidence::Lost))
            }
            Err(error) if is_damaged_head(&error) => Ok((name, true)),
            Err(error) => Err(error),
        }
    }

    /// Returns the names and states of the next `key_count` markers of `shard`.
    async fn advance_shard(
        &self,
        shard: &mut Shard,
        key_count: usize,
        context: &RequestContext,
    ) -> Result<Vec<(String, MarkerState)>> {
        let start_after = shard.last_key.as_deref();
        let entries =
            self.storage.list_objects(&shard.key_prefix, start_after, key_count, context).await?;
        shard.is_exhausted = entries.len() < key_count;
        shard.last_key = entries.last().map(|entry| entry.key.clone());
        Ok(Vec::from_iter(entries.iter().filter_map(|entry| {
            let (name, _) = keys::parse_marker_key(&entry.key)?;
            Some((name.to_owned(), MarkerState::from_length(entry.length)))
        })))
    }
}

/// The position of a listing in one marker shard.
struct Shard {
    key_prefix: String,
    last_key: Option<String>,
    is_exhausted: bool,
}

impl Shard {
    /// Reports whether every marker of `name` in this shard has been listed.
    fn has_passed(&self, name: &str) -> bool {
        let last_marker = self.last_key.as_deref().and_then(keys::parse_marker_key);
        self.is_exhausted || last_marker.is_some_and(|(last_name, _)| last_name > name)
    }
}
