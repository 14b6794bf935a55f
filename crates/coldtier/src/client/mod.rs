//! The commands that are clients of a running cluster, or of its stores.

mod api;
mod backup;
mod compression;
mod export;
mod format;
mod import;
mod output_file;
mod parquet_checksum;
mod parquet_writer;
mod query;
mod report;
mod restore;
mod stores;
mod table;
mod verify;

use std::io::Write;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub(crate) enum ClientCommand {
    /// Upsert the rows of a JSON Lines or Parquet file.
    Import(import::ImportArgs),
    /// Write all rows of a namespace as JSON Lines or Parquet.
    Export(export::ExportArgs),
    /// Run a keyword, vector, filtered or hybrid query.
    Query(query::QueryArgs),
    /// Wait until the cluster's backup has every acknowledged write, or show its state.
    Backup(backup::BackupArgs),
    /// Restore namespaces from a restore point or from the backup, or promote the whole backup.
    Restore(restore::RestoreArgs),
    /// Check every namespace of a store or of a backup, and repair damaged ones.
    Verify(verify::VerifyArgs),
    /// Show a namespace's schema, head and segments.
    Inspect(report::InspectArgs),
    /// Show the members, slots, leases and caches.
    Status(report::StatusArgs),
}

pub(crate) async fn run_command(command: ClientCommand) -> Result<()> {
    let result = match command {
        ClientCommand::Import(args) => return import::import_rows(args).await,
        ClientCommand::Export(args) => return export::export_rows(args).await,
        ClientCommand::Query(args) => query::run_query(args).await,
        ClientCommand::Backup(args) => backup::run_backup(args).await,
        ClientCommand::Restore(args) => return restore::run_restore(args).await,
        ClientCommand::Verify(args) => return verify::verify_store(args).await,
        ClientCommand::Inspect(args) => report::inspect_namespace(args).await,
        ClientCommand::Status(args) => report::print_status(args).await,
    };
    // A reader such as `head` may close standard output early.
    match result.as_ref().map_err(anyhow::Error::downcast_ref::<std::io::Error>) {
        Err(Some(error)) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        _ => result,
    }
}

fn parse_json(text: &str) -> serde_json::Result<serde_json::Value> {
    serde_json::from_str(text)
}

/// Unlike `eprintln!`, this does not panic if standard error is on a full disk or a closed pipe.
fn print_notice(message: std::fmt::Arguments) {
    writeln!(std::io::stderr(), "{message}").ok();
}

/// Returns a progress bar on standard error, which is hidden unless that is a terminal.
fn create_progress_bar(length: Option<u64>) -> Result<indicatif::ProgressBar> {
    let template = match length {
        Some(_) => "{wide_bar} {percent}% {msg}, {eta} left",
        None => "{spinner} {msg}",
    };
    let bar =
        indicatif::ProgressBar::with_draw_target(length, indicatif::ProgressDrawTarget::stderr());
    let style = indicatif::ProgressStyle::with_template(template)?;
    Ok(bar.with_style(style).with_finish(indicatif::ProgressFinish::AndClear))
}
