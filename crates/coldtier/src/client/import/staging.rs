//! A row that exceeds one write takes an upsert and several patches. No reader may see it between
//! them, so its file is imported into a staging namespace, which one branch then publishes.

use anyhow::{Context, Result, anyhow};
use reqwest::StatusCode;
use serde_json::json;

use crate::client::api::{ApiClient, get_api_error};
use crate::client::print_notice;

/// Leaves space for the suffix in a namespace name.
const NAME_PREFIX_LENGTH_MAX: usize = 112;

/// The name starts like that of `destination`, so that a key for a name prefix covers both.
pub(super) fn create_staging_name(destination: &str) -> String {
    format!("{destination:.NAME_PREFIX_LENGTH_MAX$}.import-{:08x}", rand::random::<u32>())
}

/// Runs `write_rows`, which fills `staging`, and then gives its rows to the empty `destination`.
pub(super) async fn publish_through_staging(
    client: &ApiClient,
    staging: &str,
    (destination, has_schema): (&str, bool),
    write_rows: impl Future<Output = Result<()>>,
) -> Result<()> {
    let create_branch = async |source, branch| {
        client.send_write(branch, json!({"branch_from_namespace": source}).to_string().into()).await
    };
    print_notice(format_args!(
        "A row exceeds one write, so the rows are staged in namespace {staging}. Delete it if this \
         process is killed."
    ));
    let publish_rows = async {
        if has_schema {
            create_branch(destination, staging).await?;
        }
        write_rows.await?;
        create_branch(staging, destination).await.context("cannot publish the staged rows")
    };
    let result = tokio::select! {
        result = publish_rows => result.map(drop),
        _ = tokio::signal::ctrl_c() => Err(anyhow!("it was interrupted")),
    };
    if let Err(error) = client.delete_namespace(staging).await
        && get_api_error(&error).is_none_or(|error| error.status != StatusCode::NOT_FOUND)
    {
        print_notice(format_args!("warning: cannot delete namespace {staging}: {error:#}"));
    }
    result
}
