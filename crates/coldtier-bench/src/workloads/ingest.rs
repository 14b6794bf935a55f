//! The `ingest` workload: bulk loading until compaction has settled.
//!
//! Loads the corpus in writes of `--batch-rows` and waits until compaction has settled. The
//! headline is rows per second over that whole time, which includes the idle delay before a
//! namespace's last compaction. The report adds the time until the last acknowledgement, rows per
//! CPU second and the store's writes.

use std::time::Instant;

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;

use super::{CommonArgs, Headline, Measurement, Run};
use crate::driver::PlannedQuery;
use crate::loader::{delete_corpus, for_each_namespace, wait_until_settled, write_corpus};
use crate::queries::{PathCatalog, QueryArgs, QueryClass, Search};
use crate::random::Random;
use crate::summary::QuerySummary;
use crate::table;
use crate::target::Resources;

/// The namespaces that are queried afterwards. A BM25 score depends on every row's text, so a
/// keyword query also detects a missing batch.
const CHECKED_NAMESPACE_COUNT: usize = 64;
const CHECKED_SEARCHES: [Search; 4] =
    [Search::Vector, Search::Keyword, Search::Filtered, Search::Hybrid];

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct IngestArgs {
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    queries: QueryArgs,
}

pub(super) async fn measure_ingest(run: &mut Run, arguments: &IngestArgs) -> Result<Measurement> {
    ensure!(!arguments.common.skip_load, "--skip-load does not apply to the ingest workload");
    ensure!(!run.corpus.is_fleet(), "--corpus fleet does not apply to the ingest workload");
    let Run { target, corpus, .. } = &*run;
    delete_corpus(&target.client, corpus).await?;
    target.apply_profile().await?;
    let start_resources = target.measure_resources().await?;
    let start = Instant::now();
    write_corpus(&target.client, corpus, &arguments.common.loader).await?;
    let write_seconds = start.elapsed().as_secs_f64();
    wait_until_settled(&target.client, corpus).await?;
    let total_seconds = start.elapsed().as_secs_f64();
    let Resources { node_cpu_seconds: cpu_seconds, store_usage: usage } =
        target.measure_resources_since(start_resources).await?;

    send_check_queries(run, &arguments.queries).await?;
    run.check_answers().await;
    let queries = QuerySummary::new(&Vec::from_iter(&run.history.queries));
    table::print_header();
    table::print_queries("queries afterwards", &queries);

    let row_count = run.corpus.count_shard_rows() as f64;
    let row_rate_per_core = row_count / cpu_seconds;
    let written_bytes_per_row = usage.map(|usage| usage.written_bytes as f64 / row_count);
    let writes_per_million_rows = usage.map(|usage| usage.write_count as f64 / row_count * 1e6);
    println!(
        "{row_count} rows acknowledged in {write_seconds:.1} s, settled in {total_seconds:.1} s"
    );
    println!(
        "{:.0} rows/s per core; {:.0} bytes written per row; {:.0} store writes per million rows",
        row_rate_per_core,
        written_bytes_per_row.unwrap_or(f64::NAN),
        writes_per_million_rows.unwrap_or(f64::NAN)
    );
    let results = json!({
        "row_count": row_count,
        "write_seconds": write_seconds,
        "total_seconds": total_seconds,
        "node_cpu_seconds": cpu_seconds,
        "row_rate_per_core": row_rate_per_core,
        "store_usage": usage,
        "written_bytes_per_row": written_bytes_per_row,
        "writes_per_million_rows": writes_per_million_rows,
        "queries": queries,
    });
    let value = row_count / total_seconds;
    Ok(Measurement {
        results,
        headline: Headline { name: "ingest until settled", value, unit: "rows/s" },
    })
}

async fn send_check_queries(run: &Run, arguments: &QueryArgs) -> Result<()> {
    let query_namespace = async |namespace_index| {
        let catalog = PathCatalog::new(run.corpus.get_source(namespace_index));
        let mut random = Random::new(arguments.traffic_seed, namespace_index as u64);
        for class in QueryClass::list_classes(&CHECKED_SEARCHES) {
            let query = arguments.generate_query(class, &catalog, &mut random);
            let planned = PlannedQuery { namespace_index, class, query };
            run.driver.execute_query(planned, run.driver.get_time(), |_| true).await;
        }
        Ok(())
    };
    let step = run.corpus.get_shard_namespaces().count().div_ceil(CHECKED_NAMESPACE_COUNT);
    let namespaces = run.corpus.get_shard_namespaces().step_by(step).collect();
    for_each_namespace("querying namespaces", namespaces, query_namespace).await
}
