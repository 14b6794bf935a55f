//! The options of `coldtier serve` for restore points and the backup.

use std::time::Duration;

use coldtier_engine::{BackupStore, EngineConfig};
use coldtier_storage::{SetupError, StoreArgs};
use humantime::format_duration;

const BACKUP_INTERVAL_MIN: Duration = Duration::from_millis(100);

/// The command-line arguments for restore points and the backup.
#[derive(Clone, Debug, clap::Args)]
pub struct RecoveryArgs {
    /// Time for which restore points are kept: at most half of `--erasure-deadline`, or 0s for
    /// none [default: 24h, but at most a sixteenth of that, and at most `--garbage-grace-period` if it is set].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub restore_point_retention: Option<Duration>,
    /// Time between periodic restore points of a namespace that is being written: at least a 96th
    /// of the retention [default: a 24th].
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub restore_point_interval: Option<Duration>,
    /// Store that receives a copy of every namespace, in the form of `--store`. `BACKUP_AWS_*` variables
    /// override the `AWS_*` ones for it.
    #[arg(long = "backup-store", value_name = "URL", value_delimiter = ',')]
    pub backup_stores: Vec<String>,
    /// Time for which a change waits before it is copied to the backup. `coldtier backup` ends the wait.
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = humantime::parse_duration)]
    pub backup_interval: Duration,
}

/// The reason why the options of restore points or of the backup are unusable.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RecoveryError(pub(crate) String);

impl RecoveryArgs {
    /// Completes `config`, which already has its erasure deadline. The backup need not be reachable.
    pub(crate) fn configure_engine(
        &self,
        store: &StoreArgs,
        has_grace_period: bool,
        config: &mut EngineConfig,
    ) -> Result<(), RecoveryError> {
        if self.backup_interval < BACKUP_INTERVAL_MIN {
            let [interval, minimum] =
                [self.backup_interval, BACKUP_INTERVAL_MIN].map(format_duration);
            return Err(RecoveryError(format!(
                "--backup-interval is {interval}, expected at least {minimum}"
            )));
        }
        config.backup_interval = self.backup_interval;
        if !self.backup_stores.is_empty() {
            let args = StoreArgs {
                stores: self.backup_stores.clone(),
                spare_connections: 0,
                ..store.clone()
            };
            let mut configure_backup = || {
                args.check_separate_backup(store)?;
                config.backup_store = Some(BackupStore(args.open_backup_buckets()?));
                config.store_location = store.parse_location()?;
                config.backup_location = args.parse_backup_location()?;
                Ok::<_, SetupError>(())
            };
            configure_backup()
                .map_err(|error| RecoveryError(format!("--backup-store: {error}")))?;
        }
        let deadline = config.erasure_deadline;
        let mut default_retention = config.restore_point_retention.min(deadline / 16);
        // An operator who has limited the life of replaced objects expects that limit to hold.
        if has_grace_period
            && self.restore_point_retention.is_none()
            && config.garbage_grace_period < default_retention
        {
            default_retention = config.garbage_grace_period;
            tracing::warn!(
                "restore points last only --garbage-grace-period; set --restore-point-retention"
            );
        }
        let retention = self.restore_point_retention.unwrap_or(default_retention);
        if retention > deadline / 2 {
            return Err(RecoveryError(format!(
                "--restore-point-retention is {}, expected at most half of --erasure-deadline {}",
                format_duration(retention),
                format_duration(deadline)
            )));
        }
        if let Some(interval) = self.restore_point_interval.filter(|&time| time < retention / 96) {
            return Err(RecoveryError(format!(
                "--restore-point-interval is {}, expected at least a 96th of the retention {}",
                format_duration(interval),
                format_duration(retention)
            )));
        }
        config.restore_point_retention = retention;
        config.restore_point_interval = self.restore_point_interval;
        Ok(())
    }
}
