//! Attaches a node to its backup, creates the records that this lacks, and lets a moved store adopt it.

use coldtier_storage::{ETag, GetOutcome, RequestContext, SwapOutcome, keys, verify_store};
use futures::future::try_join3;

use super::Backup;
use super::records::{
    BackupState, LOCATION_KEY, PROMOTION_KEY, Progress, SOURCE_KEY, STATE_KEY, encode_record,
    read_intact_record, read_record, update_state,
};
use super::rounds::{LEASE_DURATION, create_error};
use super::source::{ForeignCause, Source};
use super::store::create_store_context;
use crate::{EngineError, Result};

/// What a round has read from the backup.
pub(super) enum Attachment {
    Own(BackupState),
    Foreign(Option<BackupState>, ForeignCause),
}

impl Backup {
    /// A primary store that has lost or changed its id may be an empty replacement, whose new
    /// namespaces must not overwrite the backup.
    async fn read_source(&self, context: &RequestContext) -> Result<Source> {
        let create_loss_error = || create_error(format!("the primary store has lost {SOURCE_KEY}"));
        let record = read_record::<u128>(&self.primary, SOURCE_KEY, context).await?;
        if let Some(source) = self.view.lock().source.clone() {
            let is_unchanged = record.is_some_and(|(id, _)| id == source.id);
            return is_unchanged.then_some(source).ok_or_else(create_loss_error);
        }
        if record.is_none() {
            let body = encode_record(&self.runtime.generate_u128());
            self.primary.put_if_absent(SOURCE_KEY, || body.clone(), context).await?;
        }
        let (location, floor) = (&self.config.store_location, self.config.version_floor);
        let source = Source::read_store(&self.primary, location, floor, context).await?;
        Ok(self.view.lock().source.insert(source.ok_or_else(create_loss_error)?).clone())
    }

    pub(super) async fn attach_backup(&self, context: &RequestContext) -> Result<Attachment> {
        loop {
            let (source, state, recorded) = try_join3(
                self.read_source(context),
                read_intact_record::<BackupState>(&self.storage, STATE_KEY, context),
                read_intact_record::<Source>(&self.storage, LOCATION_KEY, context),
            )
            .await?;
            let cause = source.find_foreign_cause(
                &self.primary,
                state.as_ref(),
                recorded.as_ref(),
                context,
            );
            if let Some(cause) = cause.await? {
                return Ok(Attachment::Foreign(state, cause));
            }
            if state.is_none() && self.storage.contains_object(keys::MAP_KEY, context).await? {
                let message = "--backup-store names the store of a cluster, expected an empty store or a backup";
                return Err(EngineError::InvalidRequest(message.into()));
            }
            if state.is_none() || !self.view.lock().is_store_verified {
                let result = verify_store(&self.buckets, &self.runtime).await;
                result.map_err(|error| create_error(format!("--backup-store: {error}")))?;
                self.view.lock().is_store_verified = true;
            }
            match (state, recorded) {
                (None, _) if self.storage.contains_object(PROMOTION_KEY, context).await? => {
                    return Ok(Attachment::Foreign(None, ForeignCause::Promoted));
                }
                (None, recorded) => self.create_state(&source, recorded.is_some(), context).await?,
                (Some(_), None) => self.create_location(&source, context).await?,
                (Some(state), Some(_)) => return Ok(Attachment::Own(state)),
            }
        }
    }

    /// Returns `None` if `key` is an intact record, and otherwise the ETag of the damaged one, if any.
    async fn find_replaceable_record<T: serde::de::DeserializeOwned>(
        &self,
        key: &str,
        context: &RequestContext,
    ) -> Result<Option<Option<ETag>>> {
        let GetOutcome::Found { etag, .. } = self.storage.get_object(key, None, context).await?
        else {
            return Ok(Some(None));
        };
        let record = read_intact_record::<T>(&self.storage, key, context).await?;
        Ok(record.is_none().then_some(Some(etag)))
    }

    async fn swap_record(
        &self,
        key: &str,
        value: &impl serde::Serialize,
        etag: Option<ETag>,
        context: &RequestContext,
    ) -> Result<()> {
        match self.storage.swap_object(key, encode_record(value), etag.as_ref(), context).await {
            SwapOutcome::Committed(_) | SwapOutcome::Rejected => Ok(()),
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => Err(error.into()),
        }
    }

    /// A damaged state is replaced only if the backup `has_location`, which has identified its source.
    async fn create_state(
        &self,
        source: &Source,
        has_location: bool,
        context: &RequestContext,
    ) -> Result<()> {
        let Some(etag) = self.find_replaceable_record::<BackupState>(STATE_KEY, context).await?
        else {
            return Ok(());
        };
        if etag.is_some() && !has_location {
            return Err(create_error(format!(
                "{STATE_KEY} of the backup is damaged; if that belongs to this store, run `coldtier \
                 backup --adopt`"
            )));
        }
        let (id, clock_ms) = (self.runtime.generate_u128(), self.read_clock(context).await?);
        let state = BackupState::new(id, source.id, source.version_floor, clock_ms);
        self.swap_record(STATE_KEY, &state, etag, context).await
    }

    async fn create_location(&self, source: &Source, context: &RequestContext) -> Result<()> {
        match self.find_replaceable_record::<Source>(LOCATION_KEY, context).await? {
            Some(etag) => self.swap_record(LOCATION_KEY, source, etag, context).await,
            None => Ok(()),
        }
    }

    /// Implements [`crate::Engine::adopt_backup`].
    pub(crate) async fn adopt_backup(&self) -> Result<()> {
        let context = &create_store_context(&self.runtime);
        let (source, state, recorded) = try_join3(
            self.read_source(context),
            read_intact_record::<BackupState>(&self.storage, STATE_KEY, context),
            read_intact_record::<Source>(&self.storage, LOCATION_KEY, context),
        )
        .await?;
        let cause =
            source.find_foreign_cause(&self.primary, state.as_ref(), recorded.as_ref(), context);
        let is_moved = match cause.await? {
            Some(ForeignCause::OtherLocation(_)) => true,
            Some(cause) => return Err(cause.into()),
            None => false,
        };
        if is_moved && state.is_some() {
            // The watermarks do not cover the writes of this store.
            let id = self.runtime.generate_u128();
            let reset_progress = |state: &mut BackupState| {
                state.check_active(source.id)?;
                (state.id, state.progress) = (id, Progress::default());
                Ok(())
            };
            update_state(&self.storage, context, reset_progress).await?;
        }
        if is_moved || self.storage.contains_object(STATE_KEY, context).await? {
            self.storage.put_object(LOCATION_KEY, encode_record(&source), context).await?;
        }
        let deadline = self.runtime.now() + LEASE_DURATION;
        while self.create_write_context().is_err() && self.runtime.now() < deadline {
            self.runtime.sleep(self.get_round_interval() / 4).await;
        }
        self.create_write_context().map(drop)
    }
}
