//! Opens stores for the commands that work without a node.

use std::sync::Arc;

use anyhow::{Context, Result};
use coldtier_runtime::{Runtime, SystemPlatform};
use coldtier_storage::{Backend, StoreArgs, StoreLocation};

#[derive(clap::Args)]
#[command(next_help_heading = "Stores")]
pub(super) struct BackupStoreArgs {
    /// The backup, as for `coldtier serve`.
    #[arg(long = "backup-store", value_name = "URL", value_delimiter = ',')]
    pub(super) backup_stores: Vec<String>,
    /// Use the role of the instance or container instead of `AWS_ACCESS_KEY_ID`.
    #[arg(long)]
    instance_credentials: bool,
}

pub(super) type Buckets = Vec<Arc<dyn Backend>>;

pub(super) fn start_runtime() -> Result<Runtime> {
    let thread_count = std::thread::available_parallelism()?.get();
    Ok(Runtime::new(SystemPlatform::start(thread_count)?))
}

impl BackupStoreArgs {
    /// Returns the buckets of the backup, if one is named.
    pub(super) async fn open_backup(&self, runtime: &Runtime) -> Result<Option<Buckets>> {
        let buckets = self.open_buckets(&self.backup_stores, true, runtime);
        buckets.await.context("cannot open --backup-store")
    }

    /// Returns the buckets of `stores`, unless that is empty.
    pub(super) async fn open_store(
        &self,
        stores: &[String],
        runtime: &Runtime,
    ) -> Result<Option<Buckets>> {
        if !stores.is_empty() && !self.backup_stores.is_empty() {
            let backup = self.create_args(&self.backup_stores);
            backup.check_separate_backup(&self.create_args(stores))?;
        }
        self.open_buckets(stores, false, runtime).await.context("cannot open --store")
    }

    pub(super) fn parse_location(&self, stores: &[String]) -> Result<StoreLocation> {
        Ok(self.create_args(stores).parse_location()?)
    }

    fn create_args(&self, stores: &[String]) -> StoreArgs {
        let (stores, instance_credentials) = (stores.to_vec(), self.instance_credentials);
        StoreArgs { stores, instance_credentials, spare_connections: 0 }
    }

    async fn open_buckets(
        &self,
        stores: &[String],
        is_backup: bool,
        runtime: &Runtime,
    ) -> Result<Option<Buckets>> {
        if stores.is_empty() {
            return Ok(None);
        }
        let args = self.create_args(stores);
        let buckets = if is_backup { args.open_backup_buckets()? } else { args.open_buckets()? };
        coldtier_storage::check_existing_store(&buckets, runtime).await?;
        Ok(Some(buckets))
    }
}
