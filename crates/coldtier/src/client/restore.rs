//! `coldtier restore`.

use std::io::{self, Write};

use anyhow::{Context, Result, bail, ensure};
use coldtier_engine::BackupStatus;
use coldtier_index::model::format_datetime;
use futures::stream::{self, StreamExt, TryStreamExt};
use reqwest::StatusCode;
use serde_json::json;

use super::api::{ApiClient, ConnectionArgs, get_api_error};
use super::backup::{join_damaged_names, list_failures};
use super::stores::{BackupStoreArgs, start_runtime};
use super::{print_notice, table};

const REQUEST_CONCURRENCY: usize = 32;

#[derive(clap::Args)]
#[group(id = "target", required = true, multiple = false, args = ["namespace", "prefix", "promote"])]
pub(crate) struct RestoreArgs {
    /// Namespace to restore. It may be deleted. Without a further option, its restore points are listed.
    namespace: Option<String>,
    /// Restore every namespace whose name starts with this, including deleted ones.
    #[arg(long)]
    prefix: Option<String>,
    /// The restore point: its snapshot version, or a time for the newest one that is not later.
    #[arg(long, value_name = "VERSION|TIME", conflicts_with = "promote")]
    as_of: Option<String>,
    /// Take the snapshot from the cluster's backup. This also replaces a damaged namespace.
    #[arg(long, conflicts_with = "promote")]
    from_backup: bool,
    /// Restore under this name or prefix, which must have no rows, and leave the original unchanged.
    #[arg(long, value_name = "NAME", conflicts_with = "promote")]
    into: Option<String>,
    /// Make `--backup-store` the store of a new cluster. Its former cluster can no longer write to it.
    #[arg(long, requires = "backup_stores")]
    promote: bool,
    /// Promote a backup whose first copy has not ended, and which therefore lacks namespaces.
    #[arg(long, requires = "promote")]
    allow_incomplete: bool,
    #[command(flatten)]
    stores: BackupStoreArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// Selects the snapshot of a namespace.
pub(super) struct RestoreSource {
    pub(super) as_of: Option<String>,
    pub(super) from_backup: bool,
    /// For a repair, the objects whose damage the owner must confirm.
    pub(super) damaged_keys: Option<Vec<String>>,
}

pub(super) async fn run_restore(args: RestoreArgs) -> Result<()> {
    let RestoreArgs { namespace, prefix, as_of, from_backup, into, .. } = args;
    if args.promote {
        return promote_backup(&args.stores, args.allow_incomplete).await;
    }
    let (client, source) = (
        &ApiClient::new(args.connection)?,
        &RestoreSource { as_of, from_backup, damaged_keys: None },
    );
    if source.as_of.is_none() && !from_backup {
        let namespace = namespace.filter(|_| into.is_none());
        let namespace = namespace.context("a restore needs --as-of or --from-backup")?;
        let list = client.get_document(&["v2", "namespaces", &namespace, "restore_points"]).await?;
        return Ok(io::stdout().write_all(table::format_document(&list).as_bytes())?);
    }
    if from_backup && let Ok(status) = client.get_document(&["admin", "backup"]).await {
        print_completeness(status["complete_until"].as_str(), &list_failures(&status))?;
    }
    match (namespace, prefix) {
        (Some(name), _) => {
            source.restore_namespace(client, &name, into.as_ref().unwrap_or(&name)).await
        }
        (_, prefix) => {
            restore_prefix(client, source, &prefix.unwrap_or_default(), into.as_deref()).await
        }
    }
}

fn print_completeness(complete_until: Option<&str>, failures: &[(&str, &str)]) -> Result<()> {
    let mut text = match complete_until {
        Some(time) => format!(
            "has every write that was acknowledged before {time}; later ones may be missing"
        ),
        None => "is incomplete: any namespace may be missing or outdated".into(),
    };
    if let Some(names) = join_damaged_names(failures) {
        text += &format!(", and so may earlier ones of {names}, which the store has damaged");
    }
    // The store may also have lost commits of these that were not copied yet.
    let losses =
        failures.iter().filter(|(_, error)| error.ends_with(BackupStatus::CONTINUATION_SUFFIX));
    let names = Vec::from_iter(losses.map(|(name, _)| *name));
    if !names.is_empty() {
        text += &format!("; the store has lost commits of {}", names.join(", "));
    }
    Ok(writeln!(io::stdout(), "The backup {text}")?)
}

impl RestoreSource {
    /// Gives `destination` the selected snapshot of namespace `name`, and prints the result.
    pub(super) async fn restore_namespace(
        &self,
        client: &ApiClient,
        name: &str,
        destination: &str,
    ) -> Result<()> {
        let mut source = json!({"source_namespace": name, "as_of": self.as_of});
        if let Some(keys) = &self.damaged_keys {
            source["damaged_keys"] = json!(keys);
        }
        let (suffix, body): (&[&str], _) = match self.from_backup {
            true => (&["restore_from_backup"], source),
            false if name == destination => (&["restore"], json!({"as_of": self.as_of})),
            false => (&[], json!({"branch_from_namespace": source})),
        };
        let response = client.post_write(destination, suffix, &body).await?;
        let row_count = response.get("row_count").unwrap_or(&response["rows_affected"]);
        let version = &response["snapshot_version"];
        Ok(writeln!(
            io::stdout(),
            "Restored {row_count} rows in {destination}, at snapshot version {version}"
        )?)
    }
}

/// Each namespace is restored by itself. One without such a snapshot stays as it is.
async fn restore_prefix(
    client: &ApiClient,
    source: &RestoreSource,
    prefix: &str,
    new_prefix: Option<&str>,
) -> Result<()> {
    let is_version = source.as_of.as_ref().is_some_and(|as_of| as_of.parse::<u64>().is_ok());
    ensure!(
        !is_version,
        "--prefix needs a time for --as-of, since each namespace has its own versions"
    );
    let list_partition =
        |partition| client.list_stored_namespaces(prefix, partition, source.from_backup);
    let (mut names, partition_count) = list_partition(0).await?;
    let listings =
        stream::iter(1..partition_count).map(list_partition).buffered(REQUEST_CONCURRENCY);
    names.extend(listings.map_ok(|(names, _)| names).try_concat().await?);
    names.sort();
    let restore = |name: String| async move {
        let destination = format!("{}{}", new_prefix.unwrap_or(prefix), &name[prefix.len()..]);
        (source.restore_namespace(client, &name, &destination).await, name)
    };
    let mut results = stream::iter(names).map(restore).buffered(REQUEST_CONCURRENCY);
    let (mut restored_count, mut skipped_count, mut failure_count) = (0, 0, 0);
    while let Some((result, name)) = results.next().await {
        let Err(error) = result else {
            restored_count += 1;
            continue;
        };
        match get_api_error(&error).map(|error| error.status) {
            Some(StatusCode::NOT_FOUND) => skipped_count += 1,
            Some(StatusCode::GONE) => {
                print_notice(format_args!("Skipped {name}: it has no such restore point"));
                skipped_count += 1;
            }
            _ => {
                print_notice(format_args!("Cannot restore {name}: {error:#}"));
                failure_count += 1;
            }
        }
    }
    writeln!(
        io::stdout(),
        "Restored {restored_count} namespaces, and skipped {skipped_count} without such a snapshot"
    )?;
    if failure_count > 0 {
        bail!("{failure_count} namespaces were not restored");
    }
    Ok(())
}

async fn promote_backup(stores: &BackupStoreArgs, allows_incomplete: bool) -> Result<()> {
    let runtime = start_runtime()?;
    let buckets = stores.open_backup(&runtime).await?.context("--promote needs --backup-store")?;
    print_notice(format_args!("Waiting up to 20 s for the end of the former cluster's leases"));
    let status = coldtier_engine::promote_backup(buckets, allows_incomplete, &runtime).await?;
    let failures = status.failures.iter().map(|(name, error)| (name.as_str(), error.as_str()));
    let complete_until = status.complete_until_ms.map(format_datetime);
    print_completeness(complete_until.as_deref(), &Vec::from_iter(failures))?;
    let store = stores.backup_stores.join(",");
    Ok(writeln!(io::stdout(), "It is promoted. Start the nodes with --store '{store}'")?)
}
