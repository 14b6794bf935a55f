//! `coldtier query`.

use std::io::{self, Write};

use anyhow::Result;
use serde_json::{Value, json};

use super::api::{ApiClient, ConnectionArgs, parse_response};
use super::{parse_json, table};

#[derive(clap::Args)]
pub(crate) struct QueryArgs {
    /// Namespace to search.
    namespace: String,
    /// Rank by BM25 for this text. Together with --vector, the two rankings are fused.
    #[arg(long)]
    text: Option<String>,
    /// Full-text attribute that --text searches.
    #[arg(long, default_value = "text")]
    text_attribute: String,
    /// Rank by distance to this vector, such as '[0.9, 0.1]'.
    #[arg(long, value_parser = parse_json)]
    vector: Option<Value>,
    /// Vector attribute that --vector searches.
    #[arg(long, default_value = "vector")]
    vector_attribute: String,
    /// Filter as JSON, such as '["path", "Glob", "*.py"]'. Alone, it lists matches by id.
    #[arg(long, value_parser = parse_json)]
    filter: Option<Value>,
    /// Number of rows.
    #[arg(long, default_value_t = 10)]
    top_k: u32,
    /// Attributes to return, separated by commas [default: all but the vector].
    #[arg(long, value_delimiter = ',')]
    attributes: Vec<String>,
    /// A complete query body as JSON, instead of the options above.
    #[arg(long, value_parser = parse_json, conflicts_with_all = ["text", "vector", "filter", "top_k", "attributes"])]
    body: Option<Value>,
    /// Print the response as JSON instead of a table.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(super) async fn run_query(args: QueryArgs) -> Result<()> {
    let body = args.body.clone().unwrap_or_else(|| args.build_body());
    let client = ApiClient::new(args.connection)?;
    let response: Value = parse_response(&client.send_query(&args.namespace, &body).await?)?;
    let text = if args.json { format!("{response:#}\n") } else { format_response(&response) };
    Ok(io::stdout().write_all(text.as_bytes())?)
}

impl QueryArgs {
    fn build_body(&self) -> Value {
        let keyword = self.text.as_ref().map(|text| json!([self.text_attribute, "BM25", text]));
        let vector =
            self.vector.as_ref().map(|vector| json!([self.vector_attribute, "ANN", vector]));
        match (keyword, vector) {
            (Some(keyword), Some(vector)) => json!({
                "queries": [self.build_subquery(keyword), self.build_subquery(vector)],
                "rerank_by": ["RRF"],
                "limit": self.top_k,
            }),
            (keyword, vector) => {
                self.build_subquery(keyword.or(vector).unwrap_or(json!(["id", "asc"])))
            }
        }
    }

    fn build_subquery(&self, rank_by: Value) -> Value {
        let mut query = json!({"rank_by": rank_by, "top_k": self.top_k});
        if self.attributes.is_empty() {
            query["exclude_attributes"] = json!([self.vector_attribute]);
        } else {
            query["include_attributes"] = json!(self.attributes);
        }
        if let Some(filter) = &self.filter {
            query["filters"] = filter.clone();
        }
        query
    }
}

fn format_response(response: &Value) -> String {
    let results =
        response["results"].as_array().map_or(std::slice::from_ref(response), Vec::as_slice);
    let tables: Vec<_> = results
        .iter()
        .map(|result| match result["rows"].as_array().or(result["aggregation_groups"].as_array()) {
            Some(rows) => table::format_table(rows),
            None => table::format_table(std::slice::from_ref(&result["aggregations"])),
        })
        .collect();
    let performance = &response["performance"];
    format!(
        "{}\nsnapshot_version {}, {} ms, {} cache, storage: {} round trips, {} requests\n",
        tables.join("\n"),
        response["snapshot_version"],
        performance["server_total_ms"],
        performance["cache_temperature"].as_str().unwrap_or("unknown"),
        performance["storage_round_trips"],
        performance["storage_requests"],
    )
}
