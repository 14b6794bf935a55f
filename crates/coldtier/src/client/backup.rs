//! `coldtier backup`.

use std::io::{self, IsTerminal, Write};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use coldtier_engine::BackupStatus;
use serde_json::{Value, json};

use super::api::{ApiClient, ConnectionArgs};
use super::{create_progress_bar, print_notice, table};

const BACKUP_PATH: [&str; 2] = ["admin", "backup"];
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The interval of progress lines, where no progress bar is shown.
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// The command fails if one namespace has failed for this long, or the backup has.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub(crate) struct BackupArgs {
    /// Show the backup's state, instead of waiting until it has every acknowledged write.
    #[arg(long)]
    status: bool,
    /// First let this namespace replace its copy, which has commits that the store has lost. Repeatable.
    #[arg(long, value_name = "NAMESPACE", conflicts_with = "status")]
    overwrite: Vec<String>,
    /// First take over the backup from the store that this cluster's store is a copy of, and has replaced.
    #[arg(long, conflicts_with = "status")]
    adopt: bool,
    /// Print the state as JSON instead of text.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(super) async fn run_backup(args: BackupArgs) -> Result<()> {
    let client = ApiClient::new(args.connection)?;
    let adoption = if args.adopt { Some(client.adopt_backup().await?) } else { None };
    for name in &args.overwrite {
        client.post_write(name, &["overwrite_backup"], &json!({})).await?;
    }
    let status = match args.status {
        true => client.get_document(&BACKUP_PATH).await?,
        false => {
            // Other nodes learn of an adoption in their next round.
            let request = match adoption.filter(|_| args.overwrite.is_empty()) {
                Some(request) => request,
                None => client.post_document(&BACKUP_PATH).await?,
            };
            wait_for_backup(&client, request).await?
        }
    };
    let text = match (args.json, args.status) {
        (true, _) => format!("{status:#}\n"),
        (_, true) => table::format_document(&status),
        _ => format!(
            "The backup has every write that was acknowledged before {}\n",
            get_text(&status["complete_until"])
        ),
    };
    Ok(io::stdout().write_all(text.as_bytes())?)
}

fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}

/// Returns the namespace and the error of each failure in the document of a backup's `status`.
pub(super) fn list_failures(status: &Value) -> Vec<(&str, &str)> {
    let failures = status["failures"].as_array().into_iter().flatten();
    failures.map(|failure| (get_text(&failure["namespace"]), get_text(&failure["error"]))).collect()
}

/// Returns the namespaces among `failures` to which the backup's time does not apply, if there is one.
pub(super) fn join_damaged_names(failures: &[(&str, &str)]) -> Option<String> {
    let damaged = failures.iter().filter(|(_, error)| error.ends_with(BackupStatus::DAMAGE_SUFFIX));
    let names = Vec::from_iter(damaged.map(|(name, _)| *name));
    (!names.is_empty()).then(|| names.join(", "))
}

/// Interrupting it does not stop the backup.
async fn wait_for_backup(client: &ApiClient, mut request: Value) -> Result<Value> {
    let (mut complete_until, mut has_repeated_request) = (String::new(), false);
    let bar = create_progress_bar(None)?;
    let (mut reported_at, mut progress) = (Instant::now(), (Instant::now(), Value::Null));
    loop {
        let status = client.get_document(&BACKUP_PATH).await?;
        let previous =
            std::mem::replace(&mut complete_until, get_text(&status["complete_until"]).into());
        // The store's clock may have been set back, far before the requested time.
        if complete_until < previous && !has_repeated_request {
            request = client.post_document(&BACKUP_PATH).await?;
            has_repeated_request = true;
            continue;
        }
        // Both times have one format, in UTC.
        if get_text(&status["complete_until"]) >= get_text(&request["requested_until"]) {
            let failures = list_failures(&status);
            failures.iter().for_each(|(_, error)| print_notice(format_args!("Warning: {error}")));
            if let Some(names) = join_damaged_names(&failures) {
                bail!(
                    "the store has damaged {names}, whose latest writes the backup may lack; it has \
                     every other write that was acknowledged before {complete_until}"
                );
            }
            return Ok(status);
        }
        let message = format!(
            "{} of {} slots copied, {} namespaces pending, {} sent",
            status["copied_slot_count"],
            status["slot_count"],
            status["pending_namespace_count"],
            ByteSize(status["copied_bytes"].as_u64().unwrap_or(0))
        );
        let failures = status["failures"].as_array().into_iter().flatten();
        let suffixes = [BackupStatus::CONTINUATION_SUFFIX, BackupStatus::DAMAGE_SUFFIX];
        let mut blocking = failures.filter(|failure| {
            // The status cannot name all of too many damaged namespaces.
            let is_complete = status["failing_namespace_count"] == list_failures(&status).len();
            let exempt = if is_complete { &suffixes[..] } else { &suffixes[..1] };
            !exempt.iter().any(|suffix| get_text(&failure["error"]).ends_with(suffix))
        });
        let failure = blocking.next().unwrap_or(&Value::Null);
        let error = match failure["error"].as_str() {
            Some(error) => Some(format!("namespace {}: {error}", failure["namespace"])),
            None => status["error"].as_str().map(str::to_owned),
        };
        // Other namespaces and nodes make progress beside one that fails.
        let state = failure.get("namespace").unwrap_or(&status["copied_slot_count"]);
        match error {
            Some(error) if progress.1 == *state && progress.0.elapsed() >= STALL_TIMEOUT => {
                bail!("the backup is stalled: {error}")
            }
            Some(_) if progress.1 == *state => {}
            _ => progress = (Instant::now(), state.clone()),
        }
        if !io::stderr().is_terminal() && reported_at.elapsed() >= REPORT_INTERVAL {
            print_notice(format_args!("{message}"));
            reported_at = Instant::now();
        }
        bar.set_message(message);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
