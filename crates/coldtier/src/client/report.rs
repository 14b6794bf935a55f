//! `coldtier inspect` and `coldtier status`.

use std::io::{self, Write};

use anyhow::Result;

use super::api::{ApiClient, ConnectionArgs};
use super::table;

#[derive(clap::Args)]
pub(crate) struct InspectArgs {
    /// Namespace to describe.
    namespace: String,
    #[command(flatten)]
    report: StatusArgs,
}

#[derive(clap::Args)]
pub(crate) struct StatusArgs {
    /// Print the response as JSON instead of text.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(super) async fn inspect_namespace(args: InspectArgs) -> Result<()> {
    print_report(args.report, &["admin", "namespaces", &args.namespace, "inspect"]).await
}

pub(super) async fn print_status(args: StatusArgs) -> Result<()> {
    print_report(args, &["admin", "status"]).await
}

async fn print_report(args: StatusArgs, path: &[&str]) -> Result<()> {
    let document = ApiClient::new(args.connection)?.get_document(path).await?;
    let text =
        if args.json { format!("{document:#}\n") } else { table::format_document(&document) };
    Ok(io::stdout().write_all(text.as_bytes())?)
}
