//! Finds the branches that a lost index object has named, by reading every head in the store.
//!
//! The scan reads a head, and then follows the references of its namespace. So if it finds that a
//! namespace has released a segment, it also finds every branch that has received it from there.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::keys;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::Retention;
use super::branch_references::{BranchReference, SharedSegment};
use crate::catalog::objects::{LIST_PAGE_SIZE, parse_namespace_name};
use crate::context::create_sweep_context;
use crate::{NamespaceName, Result};

/// Equals a node's limit of bulk requests.
const SCAN_CONCURRENCY: usize = 32;
/// The references of one source that are followed at once.
const REFERENCE_CONCURRENCY: usize = 16;
const STEP_ATTEMPTS_MAX: u32 = 8;
/// Doubles with each attempt, so that a scan keeps its progress through minutes of throttling.
const STEP_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The start time and the result of this node's latest scan. A running scan holds the lock.
#[derive(Default)]
pub(crate) struct LatestBranchScan(tokio::sync::Mutex<Option<(Instant, Result<()>)>>);

type VisitedReferences = Mutex<BTreeSet<BranchReference>>;

impl Retention {
    /// Succeeds once a scan that began after this call has restored the references of all branches.
    /// A damaged head fails it, since that may name any segment.
    pub(crate) async fn scan_branches(&self) -> Result<()> {
        let called_at = self.runtime.now();
        let mut latest = self.latest_branch_scan.0.lock().await;
        if let Some((_, result)) = latest.as_ref().filter(|(time, _)| *time > called_at) {
            return result.clone();
        }
        let (started_at, visited) = (self.runtime.now(), &VisitedReferences::default());
        let scan_slot = |slot| self.scan_slot(slot, visited);
        let slots = stream::iter(0..keys::SLOT_COUNT as u16).map(Ok);
        let mut result = slots.try_for_each_concurrent(SCAN_CONCURRENCY, scan_slot).await;
        if result.is_ok() {
            result = self.scan_marked_namespaces().await;
        }
        *latest = Some((started_at, result.clone()));
        result
    }

    async fn retry_scan_step<T, F: Future<Output = Result<T>>>(
        &self,
        run_step: impl Fn() -> F,
    ) -> Result<T> {
        for retry_count in 0..STEP_ATTEMPTS_MAX - 1 {
            match run_step().await {
                Err(error) if error.is_transient() => {}
                result => return result,
            }
            self.runtime
                .sleep(self.runtime.add_jitter(STEP_RETRY_DELAY * (1 << retry_count)))
                .await;
        }
        run_step().await
    }

    async fn scan_slot(&self, slot: u16, visited: &VisitedReferences) -> Result<()> {
        let list_keys = || self.retry_scan_step(move || self.list_slot_keys(slot));
        let parse_head_key = |key: &String| {
            parse_namespace_name(key).filter(|name| *key == keys::get_head_key(name.as_str()))
        };
        let names = Vec::from_iter(list_keys().await?.iter().filter_map(parse_head_key));
        if names.is_empty() {
            return Ok(());
        }
        for name in &names {
            self.scan_head(name.clone()).await?;
        }
        // Only a listing that follows the heads has the references of all earlier branch operations.
        let listed_keys = list_keys().await?;
        let references = listed_keys.iter().filter_map(|key| BranchReference::parse_key(key));
        let sources = BTreeSet::from_iter(references.map(|reference| reference.source));
        for name in &names {
            if sources.contains(name)
                || listed_keys.contains(&keys::get_branch_index_key(name.as_str()))
            {
                self.scan_descendants(name, visited).await?;
            }
        }
        Ok(())
    }

    async fn list_slot_keys(&self, slot: u16) -> Result<BTreeSet<String>> {
        let (prefix, context) = (keys::get_slot_prefix(slot), create_sweep_context(&self.runtime));
        let entries = self.storage.list(&prefix, None, usize::MAX, &context).await?;
        Ok(entries.into_iter().map(|entry| entry.key).collect())
    }

    /// The markers also name a head that the store has lost, or omitted from the listing of its slot.
    async fn scan_marked_namespaces(&self) -> Result<()> {
        let mut cursor = None::<String>;
        loop {
            let list_page = || self.catalog.list_namespaces("", cursor.as_deref(), LIST_PAGE_SIZE);
            let page = self.retry_scan_step(list_page).await?;
            let names =
                Vec::from_iter(page.names.iter().flat_map(|name| NamespaceName::parse(name)));
            let names = stream::iter(names).map(Ok);
            names.try_for_each_concurrent(SCAN_CONCURRENCY, |name| self.scan_head(name)).await?;
            cursor = page.next_cursor;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }

    async fn scan_head(&self, name: NamespaceName) -> Result<()> {
        let (name, grace_period) = (&name, self.config.garbage_grace_period);
        let run_step = || async move {
            let stored =
                self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await?;
            let segments = self.list_shared_segments(name, &stored.head, grace_period).await;
            self.restore_segment_references(name, segments).await
        };
        self.retry_scan_step(run_step).await
    }

    async fn scan_descendants(
        &self,
        name: &NamespaceName,
        visited: &VisitedReferences,
    ) -> Result<()> {
        let (mut unread, _) =
            self.retry_scan_step(|| self.find_references(name, usize::MAX)).await?;
        let follow_reference = |reference: BranchReference| async move {
            if !visited.lock().insert(reference.clone()) {
                return Ok(BTreeSet::new());
            }
            let run_step = || async {
                let grace_period = self.config.garbage_grace_period;
                let (segments, _) = self.read_shared_segments(&reference, grace_period).await?;
                self.restore_segment_references(&reference.branch, segments).await?;
                self.find_references(&reference.branch, usize::MAX).await
            };
            self.retry_scan_step(run_step).await.map(|(references, _)| references)
        };
        while !unread.is_empty() {
            let reads = stream::iter(unread).map(follow_reference);
            unread = reads.buffered(REFERENCE_CONCURRENCY).try_concat().await?;
        }
        Ok(())
    }

    async fn restore_segment_references(
        &self,
        name: &NamespaceName,
        segments: Vec<SharedSegment>,
    ) -> Result<()> {
        let paths = segments.into_iter().map(|s| (s.origin, s.path.unwrap_or_default())).collect();
        self.restore_path_references(name, paths).await
    }
}
