//! `coldtier verify`.

use std::io::{self, Write};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use coldtier_engine::{ForeignCause, VerificationOptions, VerifiedNamespace, Verifier};
use coldtier_index::model::format_datetime;
use coldtier_storage::keys::get_head_key;
use reqwest::StatusCode;
use serde_json::json;

use super::api::{ApiClient, ConnectionArgs, get_api_error};
use super::restore::RestoreSource;
use super::stores::{BackupStoreArgs, start_runtime};
use super::{create_progress_bar, print_notice};

const ATTACHMENT_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub(crate) struct VerifyArgs {
    /// Store to check, as for `coldtier serve`. Without it, `--backup-store` is checked.
    #[arg(long = "store", value_name = "URL", value_delimiter = ',')]
    #[arg(required_unless_present = "backup_stores")]
    stores: Vec<String>,
    /// Check the backup, and use `--store` only for repairs.
    #[arg(long, requires = "backup_stores")]
    check_backup: bool,
    /// Check only the namespaces whose names start with this.
    #[arg(long, default_value = "")]
    prefix: String,
    /// Check the length of each segment, instead of reading it.
    #[arg(long)]
    quick: bool,
    /// Copy damaged objects from the other store. If that leaves a namespace of `--store` unreadable,
    /// the cluster at `--url` restores it from the backup, without the writes that this lacks. The
    /// cluster also replaces a damaged head of the backup.
    #[arg(long, requires_all = ["stores", "backup_stores"])]
    repair: bool,
    #[command(flatten)]
    backup: BackupStoreArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Default)]
struct Totals {
    namespace_count: u64,
    object_count: u64,
    byte_count: u64,
    damaged: Vec<VerifiedNamespace>,
}

/// Fails unless the cluster of `client` runs on the checked store, and has its `backup`.
async fn check_cluster(
    client: &ApiClient,
    backup: &Result<Option<u64>, ForeignCause>,
) -> Result<()> {
    let id = backup.as_ref().map_err(|cause| anyhow!("{cause}"))?;
    let id = id.context("the state of the backup is damaged")?;
    let deadline = Instant::now() + ATTACHMENT_TIMEOUT;
    loop {
        let status = client.get_document(&["admin", "backup"]).await?;
        // A node that has just started has no result of a round.
        if status["backup_id"].is_null() && status["error"].is_null() && Instant::now() < deadline {
            tokio::time::sleep(ATTACHMENT_TIMEOUT / 100).await;
            continue;
        }
        ensure!(
            status["backup_id"] == format!("{id:016x}"),
            "the cluster at --url does not write --backup-store, or runs an earlier release"
        );
        return Ok(());
    }
}

pub(super) async fn verify_store(args: VerifyArgs) -> Result<()> {
    let runtime = start_runtime()?;
    let primary = args.backup.open_store(&args.stores, &runtime).await?;
    let backup = args.backup.open_backup(&runtime).await?;
    let is_other_backup = primary.is_some() && !args.check_backup;
    let (checked, other) = if is_other_backup { (primary, backup) } else { (backup, primary) };
    let checked = checked.context("expected --store or --backup-store")?;
    let status = coldtier_engine::read_backup_status(checked.clone(), &runtime).await?;
    let (prefix, is_quick, repairs_objects) = (args.prefix, args.quick, args.repair);
    let (store_location, has_other) = (args.backup.parse_location(&args.stores)?, other.is_some());
    let options =
        VerificationOptions { prefix, is_quick, repairs_objects, is_other_backup, store_location };

    let (bar, totals) = (create_progress_bar(None)?, Mutex::new(Totals::default()));
    let report = |namespace: VerifiedNamespace| {
        let mut totals = totals.lock().unwrap_or_else(|error| error.into_inner());
        totals.namespace_count += u64::from(namespace.exists);
        totals.object_count += namespace.object_count;
        totals.byte_count += namespace.byte_count;
        bar.set_message(format!(
            "{} namespaces, {}",
            totals.namespace_count,
            ByteSize(totals.byte_count)
        ));
        for damage in &namespace.damages {
            let repair = if damage.is_repaired { "; repaired" } else { "" };
            let user = if damage.is_current {
                ""
            } else {
                ", which only a restore point or a branch record uses,"
            };
            let line =
                format!("{}: {}{user} is {}{repair}", namespace.name, damage.key, damage.kind);
            bar.suspend(|| writeln!(io::stdout(), "{line}").ok());
        }
        if !namespace.damages.is_empty() {
            totals.damaged.push(namespace);
        }
    };
    let backup = Verifier::new(checked, other, options, runtime).verify_namespaces(&report).await?;
    drop(bar);
    if let Some(cause) = backup.as_ref().err().filter(|_| has_other) {
        print_notice(format_args!("No head was compared with the other store: {cause}"));
    }
    let Totals { namespace_count, object_count, byte_count, damaged } = totals.into_inner()?;

    let (client, mut unrepaired_count) = (ApiClient::new(args.connection)?, 0);
    for VerifiedNamespace { name, damages, .. } in &damaged {
        let mut unrepaired = damages.iter().filter(|damage| !damage.is_repaired);
        if args.repair && is_other_backup && unrepaired.clone().any(|damage| damage.is_current) {
            let damaged_keys = Some(unrepaired.clone().map(|damage| damage.key.clone()).collect());
            let source = RestoreSource { as_of: None, from_backup: true, damaged_keys };
            let restore = async {
                check_cluster(&client, &backup).await?;
                source.restore_namespace(&client, name.as_str(), name.as_str()).await
            };
            match restore.await {
                Ok(()) => continue,
                Err(error)
                    if get_api_error(&error)
                        .is_some_and(|e| e.status == StatusCode::PRECONDITION_FAILED) =>
                {
                    writeln!(io::stdout(), "{name} is intact by now")?;
                    continue;
                }
                Err(error) => print_notice(format_args!("Cannot restore {name}: {error:#}")),
            }
        }
        // Only the owner writes a head of the backup.
        let head_key = get_head_key(name.as_str());
        let mut repaired_key = None;
        if args.repair && !is_other_backup && unrepaired.clone().any(|d| d.key == head_key) {
            let repair = async {
                check_cluster(&client, &backup).await?;
                let body = json!({"keep_lost_commits": true});
                client.post_write(name.as_str(), &["overwrite_backup"], &body).await
            };
            match repair.await {
                Ok(_) => repaired_key = Some(&head_key),
                Err(error) => print_notice(format_args!("Cannot repair {name}: {error:#}")),
            }
        }
        unrepaired_count += usize::from(unrepaired.any(|damage| Some(&damage.key) != repaired_key));
    }
    let (size, damaged_count) = (ByteSize(byte_count), damaged.len());
    writeln!(
        io::stdout(),
        "Checked {namespace_count} namespaces with {object_count} objects and {size} of segments: \
         {damaged_count} damaged, {} repaired",
        damaged_count - unrepaired_count
    )?;
    if let Some(status) = status {
        let time_ms =
            status.complete_until_ms.context("the first copy of the backup has not ended")?;
        writeln!(io::stdout(), "The backup is complete until {}", format_datetime(time_ms))?;
    }
    ensure!(unrepaired_count == 0, "{unrepaired_count} namespaces are damaged");
    Ok(())
}
