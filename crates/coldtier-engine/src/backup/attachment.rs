//! Attaches a node to its backup, creates the records that this lacks, and lets a moved store adopt it.

use coldtier_storage::{RequestContext, keys, verify_store};
use futures::future::try_join3;

use super::Backup;
use super::records::{
    BackupState, LOCATION_KEY, PROMOTION_KEY, Progress, SOURCE_KEY, STATE_KEY, create_record,
    encode_record, read_intact_record, read_record, update_state,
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
    /// A primary store whose id has changed may be an empty replacement, so it is described anew.
    async fn read_source(&self, context: &RequestContext) -> Result<Source> {
        let id = read_intact_record::<u128>(&self.primary, SOURCE_KEY, context).await?;
        if let Some(source) = self.view.lock().source.clone().filter(|source| Some(source.id) == id)
        {
            return Ok(source);
        }
        if id.is_none() {
            let id = self.runtime.generate_u128();
            create_record(&self.primary, SOURCE_KEY, &id, context).await?;
        }
        let (location, floor) = (&self.config.store_location, self.config.version_floor);
        let source = Source::read_store(&self.primary, location, floor, context).await?;
        let source =
            source.ok_or_else(|| create_error(format!("the store has lost {SOURCE_KEY}")))?;
        Ok(self.view.lock().source.insert(source).clone())
    }

    pub(super) async fn attach_backup(&self, context: &RequestContext) -> Result<Attachment> {
        loop {
            let (source, state, recorded) = try_join3(
                self.read_source(context),
                read_intact_record::<BackupState>(&self.storage, STATE_KEY, context),
                read_intact_record::<Source>(&self.storage, LOCATION_KEY, context),
            )
            .await?;
            let activity_key = self.get_activity_key();
            let cause = source.find_foreign_cause(
                &self.primary,
                state.as_ref(),
                recorded.as_ref(),
                Some(&activity_key),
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
                (None, None) if self.storage.contains_object(STATE_KEY, context).await? => {
                    read_record::<BackupState>(&self.storage, STATE_KEY, context).await.map_err(
                        |error| {
                            create_error(format!(
                                "{error}; if it is this store's, run `coldtier backup --adopt`"
                            ))
                        },
                    )?;
                }
                (None, _) => {
                    let (id, clock_ms) =
                        (self.runtime.generate_u128(), self.read_clock(context).await?);
                    let state = BackupState::new(id, source.id, source.version_floor, clock_ms);
                    create_record(&self.storage, STATE_KEY, &state, context).await?;
                }
                (Some(_), None) => {
                    create_record(&self.storage, LOCATION_KEY, &source, context).await?;
                }
                (Some(state), Some(_)) => return Ok(Attachment::Own(state)),
            }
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
        let activity_key = self.get_activity_key();
        let cause = source.find_foreign_cause(
            &self.primary,
            state.as_ref(),
            recorded.as_ref(),
            Some(&activity_key),
            context,
        );
        let is_moved = match cause.await? {
            Some(ForeignCause::OtherLocation(_)) => true,
            Some(cause) => return Err(cause.into()),
            None => false,
        };
        if let Some(known) = state.filter(|_| is_moved) {
            // The watermarks do not cover the writes of this store.
            let id = self.runtime.generate_u128();
            let reset_progress = |state: &mut BackupState| {
                state.check_active(known.source_id)?;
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
