//! Keeps a head small, by moving its older checkpoints to immutable objects.
//!
//! Each page has over twice as many checkpoints as the next, so a head names few pages, and each
//! checkpoint is rewritten a logarithmic number of times. Pages are fenced and collected like segments.

use std::collections::BTreeSet;
use std::sync::Arc;

use coldtier_index::plan::SegmentName;
use coldtier_storage::{BackendError, GetOutcome, RequestClass, RequestContext, StorageError};
use futures::future::try_join_all;

use super::Retention;
use crate::context::{MAINTENANCE_TIMEOUT, create_context};
use crate::error::{CommitError, CommitResult};
use crate::head::{Checkpoint, CheckpointPage, Log, ObjectName};
use crate::namespace::Namespace;
use crate::{NamespaceName, Result};

impl Retention {
    /// Every commit rewrites the inline checkpoints, so a spill must not queue behind bulk requests.
    pub(super) fn create_page_context(&self, name: &NamespaceName) -> RequestContext {
        create_context(name, RequestClass::Foreground, self.runtime.now() + MAINTENANCE_TIMEOUT)
    }

    /// Returns the checkpoints in the `pages` of namespace `name`, and the pages that the store has
    /// lost or damaged.
    pub(super) async fn read_pages(
        &self,
        name: &NamespaceName,
        pages: &[CheckpointPage],
    ) -> Result<(BTreeSet<Checkpoint>, Vec<CheckpointPage>)> {
        let contents = try_join_all(pages.iter().map(|&page| self.read_page(name, page))).await?;
        let lost_pages = pages.iter().zip(&contents).filter(|(_, contents)| contents.is_none());
        let lost_pages = lost_pages.map(|(&page, _)| page).collect();
        Ok((contents.into_iter().flatten().flatten().collect(), lost_pages))
    }

    async fn read_page(
        &self,
        name: &NamespaceName,
        page: CheckpointPage,
    ) -> Result<Option<BTreeSet<Checkpoint>>> {
        let key = ObjectName::CheckpointPage(page.name).get_key(name);
        let context = self.create_page_context(name);
        let GetOutcome::Found { bytes, etag } =
            self.storage.get_object(&key, None, &context).await?
        else {
            return Ok(None);
        };
        match CheckpointPage::decode(&bytes) {
            Some((page_name, checkpoints)) => Ok((page_name == page.name).then_some(checkpoints)),
            None if self.catalog.is_stored_corrupt(&key, &bytes, &etag, &context).await? => {
                Ok(None)
            }
            None => {
                let source = BackendError::Unknown("the response is no checkpoint page".into());
                Err(StorageError::Unavailable { key, source }.into())
            }
        }
    }

    pub(super) fn needs_spill(&self, log: &Log) -> bool {
        log.extension.checkpoints.inline.len() > self.config.inline_checkpoint_count_max
    }

    /// Moves the inline checkpoints of the owned `namespace` to a page in the background, if its
    /// `log` has too many. After a failure, the next checkpoint or sweep does.
    pub(super) fn start_spill(self: &Arc<Self>, namespace: &Arc<Namespace>, log: &Log) {
        if self.needs_spill(log)
            && let Ok(guard) = namespace.checkpoint_page_lock.clone().try_lock_owned()
        {
            let (retention, namespace) = (self.clone(), namespace.clone());
            self.runtime.spawn(async move {
                let _guard = guard;
                if let Err(error) = retention.rewrite_table(&namespace, BTreeSet::new()).await {
                    tracing::warn!(namespace = %namespace.name, %error, "cannot store a checkpoint page");
                }
            });
        }
    }

    /// Removes the `unused` checkpoints of the owned `namespace`, and leaves few of the others inline.
    /// The caller holds its `checkpoint_page_lock`.
    pub(super) async fn rewrite_table(
        &self,
        namespace: &Arc<Namespace>,
        mut unused: BTreeSet<Checkpoint>,
    ) -> CommitResult<()> {
        loop {
            let context = self.create_page_context(&namespace.name);
            let stored = self.head_cache.load_current_head(namespace, &context).await?;
            if unused.is_empty() && !self.needs_spill(&stored.head.log) {
                return Ok(());
            }
            match self.attempt_rewrite(&namespace.name, &stored.head.log, &unused).await {
                Ok(()) => unused.clear(),
                Err(CommitError::Stale) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn attempt_rewrite(
        &self,
        name: &NamespaceName,
        log: &Log,
        unused: &BTreeSet<Checkpoint>,
    ) -> CommitResult<()> {
        let (table, count_max) =
            (&log.extension.checkpoints, self.config.inline_checkpoint_count_max);
        let mut kept_pages = table.pages.clone();
        let mut merged_count = table.inline.difference(unused).count();
        if !unused.is_subset(&table.inline) {
            kept_pages.clear();
        } else if merged_count > count_max {
            while let Some(page) =
                kept_pages.pop_if(|page| page.checkpoint_count <= 2 * merged_count)
            {
                merged_count += page.checkpoint_count;
            }
        }
        let (mut merged, lost_pages) =
            self.read_pages(name, &table.pages[kept_pages.len()..]).await?;
        merged.extend(table.inline.iter().cloned());
        merged.retain(|checkpoint| !unused.contains(checkpoint));
        let kept_count = kept_pages.len();
        let mut new_page = None;
        if merged.len() > count_max {
            let page_name = SegmentName {
                generation: log.upload_generation,
                nonce: self.runtime.generate_u128(),
            };
            let key = ObjectName::CheckpointPage(page_name).get_key(name);
            let body = CheckpointPage::encode(page_name, &merged);
            self.storage.put_object(&key, body, &self.create_page_context(name)).await?;
            new_page = Some(CheckpointPage { name: page_name, checkpoint_count: merged.len() });
            merged.clear();
        }
        let (base, recovery_id) = (table.clone(), self.runtime.generate_u128());
        let replace = move |log: &mut Log, now_ms| {
            let table = &mut log.extension.checkpoints;
            let is_fenced =
                new_page.is_some_and(|page| page.name.generation < log.upload_generation);
            if is_fenced || table.pages != base.pages {
                return Err(CommitError::Stale);
            }
            table.inline = &(&table.inline - &base.inline) | &merged;
            if !lost_pages.is_empty() {
                table.record_loss(recovery_id);
            }
            for page in Vec::from_iter(table.pages.splice(kept_count.., new_page)) {
                log.add_garbage(ObjectName::CheckpointPage(page.name), now_ms);
            }
            Ok(())
        };
        self.commit_table_change(name, replace).await.map(drop)
    }

    /// Replaces the lost pages of the owned namespace `name`, whose head had `log`, by a recovery.
    pub(super) async fn record_lost_pages(
        &self,
        name: &NamespaceName,
        log: &Log,
    ) -> CommitResult<()> {
        let (_, lost_pages) = self.read_pages(name, &log.extension.checkpoints.pages).await?;
        if lost_pages.is_empty() {
            return Ok(());
        }
        let recovery_id = self.runtime.generate_u128();
        let record_loss = move |log: &mut Log, now_ms| {
            let pages = &mut log.extension.checkpoints.pages;
            // Any other one was replaced and collected after `log`.
            for page in Vec::from_iter(pages.extract_if(.., |page| lost_pages.contains(page))) {
                log.extension.checkpoints.record_loss(recovery_id);
                log.add_garbage(ObjectName::CheckpointPage(page.name), now_ms);
            }
            Ok(())
        };
        self.commit_table_change(name, record_loss).await.map(drop)
    }
}
