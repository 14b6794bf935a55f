//! `coldtier restore`.

use std::io::{self, Write};

use anyhow::Result;
use serde_json::json;

use super::api::{ApiClient, ConnectionArgs};
use super::table;

#[derive(clap::Args)]
pub(crate) struct RestoreArgs {
    /// Namespace to restore. It may be deleted.
    namespace: String,
    /// The restore point: its snapshot version, or a time for the newest one that is not later.
    /// Without it, the restore points are listed.
    #[arg(long, value_name = "VERSION|TIME")]
    as_of: Option<String>,
    /// Restore into this new namespace, and leave the original unchanged.
    #[arg(long, value_name = "NAMESPACE", requires = "as_of")]
    into: Option<String>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(super) async fn restore_namespace(args: RestoreArgs) -> Result<()> {
    let RestoreArgs { namespace, as_of, into, connection } = args;
    let client = ApiClient::new(connection)?;
    let Some(as_of) = as_of else {
        let list = client.get_document(&["v2", "namespaces", &namespace, "restore_points"]).await?;
        return Ok(io::stdout().write_all(table::format_document(&list).as_bytes())?);
    };
    let (response, count_field) = match &into {
        None => (
            client.post_write(&namespace, &["restore"], &json!({"as_of": as_of})).await?,
            "row_count",
        ),
        Some(into) => {
            let source = json!({"source_namespace": namespace, "as_of": as_of});
            (
                client.post_write(into, &[], &json!({"branch_from_namespace": source})).await?,
                "rows_affected",
            )
        }
    };
    let (name, version) = (into.unwrap_or(namespace), &response["snapshot_version"]);
    let row_count = &response[count_field];
    Ok(writeln!(
        io::stdout(),
        "Restored {row_count} rows in {name}, at snapshot version {version}"
    )?)
}
