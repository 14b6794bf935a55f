//! The `hot-tenant` workload: the mix of many tenants, while one misbehaves.
//!
//! Sends the traffic of `steady` to all namespaces but the first `--tenant-namespaces` (1), while
//! their tenant goes through `--phases`. All share one API key.
//! The headline is the others' worst p99 over their p99 in `idle`. Use
//! `--cores-per-node`: otherwise the tenant finds spare cores that a real node lacks. The nodes get
//! the first cores of the affinity mask, and the store and the load generator the rest.
//!
//! | Phase | The tenant |
//! |---|---|
//! | `idle` | Sends nothing. |
//! | `half` | Sends as many queries and writes as all the others. |
//! | `saturate` | Keeps `--connections` (32) queries in flight per node, with one write per 500 queries. |
//! | `expensive` | Keeps as many queries in flight, each with 16 exhaustive searches for 10,000 rows, half of them with text. It retries 50 ms after a 429. |
//! | `bulk` | Loads as many new namespaces, as `ingest` does. |

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::value_parser;
use futures::future::join_all;
use serde::Serialize;
use serde_json::json;

use super::{CommonArgs, Headline, Measurement, Run};
use crate::arguments::parse_write_ratio;
use crate::client::RequestError;
use crate::corpus::{Corpus, CorpusArgs, QueryKind, Shape};
use crate::loader::{delete_corpus, write_corpus};
use crate::summary::{QuerySummary, WriteSummary, summarize_send_delays};
use crate::table;
use crate::traffic::{Traffic, TrafficArgs};

/// Only spaces the oracle's samples.
const EXPECTED_QUERY_RATE_PER_NODE: f64 = 2000.0;
const BULK_ROW_COUNT: u32 = 1_000_000;
/// The API's limits on subqueries and on `top_k`.
const SUBQUERY_COUNT_MAX: u64 = 16;
const TOP_K_MAX: usize = 10_000;
/// Text in all subqueries would exceed the limit of 64 MiB on a response.
const TEXT_SUBQUERY_COUNT: u64 = 8;
const EXPENSIVE_QUERY_TIMEOUT: Duration = Duration::from_secs(60);
/// A client's pause after a refusal.
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// What the hot tenant does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Phase {
    /// Nothing. This is the reference for the others' p99.
    Idle,
    /// Sends the mix at --rate, which is half of all traffic.
    Half,
    /// Keeps --connections queries of the mix in flight.
    Saturate,
    /// Loads rows into another namespace as fast as the cluster takes them.
    Bulk,
    /// Keeps --connections of the most expensive legal queries in flight.
    Expensive,
}

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct HotTenantArgs {
    /// What the tenant does; each lasts for --warmup plus --duration.
    #[arg(long, value_enum, value_delimiter = ',')]
    #[arg(default_value = "idle,half,saturate,expensive,bulk")]
    phases: Vec<Phase>,
    /// The namespaces over which the tenant spreads its requests.
    #[arg(long, default_value_t = 1)]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    tenant_namespaces: u16,
    /// The tenant's queries in flight, for each node.
    #[arg(long, default_value_t = 32)]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    connections: u16,
    /// The tenant's writes per query while it saturates the cluster.
    #[arg(long, default_value_t = 0.002)]
    #[arg(value_parser = parse_write_ratio)]
    saturation_write_ratio: f64,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

/// The outcomes of the expensive queries.
#[derive(Clone, Copy, Default, Serialize)]
struct ExpensiveCounts {
    answered_count: usize,
    refused_count: usize,
}

#[derive(Serialize)]
struct PhaseRecord {
    phase: Phase,
    #[serde(skip)]
    window: Range<Duration>,
    /// The mean number of cores that all nodes kept busy.
    busy_core_count: f64,
    expensive_queries: ExpensiveCounts,
}

pub(super) async fn measure_hot_tenant(
    run: &mut Run,
    arguments: &HotTenantArgs,
) -> Result<Measurement> {
    let tenant_count = usize::from(arguments.tenant_namespaces);
    ensure!(
        run.corpus.get_row_counts().len() > tenant_count,
        "hot-tenant needs at least {} namespaces",
        tenant_count + 1
    );
    ensure!(run.corpus.get_arguments().shard.count == 1, "hot-tenant does not support --shard");
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let is_active = (0..tenant_count).all(|index| traffic.is_active(index));
    ensure!(is_active, "hot-tenant needs a corpus whose first namespaces are active");
    let others = create_traffic(run, &arguments.traffic, |index| index >= tenant_count);
    let mut records = Vec::new();
    for &phase in &arguments.phases {
        let start = run.driver.get_time();
        let window = start..start + arguments.traffic.warmup + arguments.traffic.duration;
        let resources = run.target.measure_resources().await?;
        let ((), expensive_queries) = tokio::join!(
            others.run_open_loop(window.clone()),
            run_tenant(run, arguments, phase, window.clone())
        );
        let cpu_seconds = run.target.measure_resources_since(resources).await?.node_cpu_seconds;
        let busy_core_count = cpu_seconds / (run.driver.get_time() - start).as_secs_f64();
        let expensive_queries = expensive_queries?;
        records.push(PhaseRecord { phase, window, busy_core_count, expensive_queries });
    }
    run.check_answers().await;
    Ok(report_phases(run, &records, arguments))
}

fn create_traffic(
    run: &Run,
    arguments: &TrafficArgs,
    select: impl Fn(usize) -> bool,
) -> Arc<Traffic> {
    Traffic::for_namespaces(Arc::clone(&run.driver), arguments, select)
}

async fn run_tenant(
    run: &Run,
    arguments: &HotTenantArgs,
    phase: Phase,
    window: Range<Duration>,
) -> Result<ExpensiveCounts> {
    let node_count = run.target.client.get_node_count();
    let connection_count = usize::from(arguments.connections) * node_count;
    let namespace_count = usize::from(arguments.tenant_namespaces);
    let is_tenant = |index| index < namespace_count;
    match phase {
        Phase::Idle => {}
        Phase::Half => {
            create_traffic(run, &arguments.traffic, is_tenant).run_open_loop(window).await
        }
        Phase::Saturate => {
            let write_ratio = arguments.saturation_write_ratio;
            let traffic = TrafficArgs { write_ratio, ..arguments.traffic.clone() };
            let query_rate = EXPECTED_QUERY_RATE_PER_NODE * node_count as f64;
            let traffic = create_traffic(run, &traffic, is_tenant);
            traffic.run_closed_loop(connection_count, query_rate, window.end).await;
        }
        Phase::Bulk => load_until(run, &arguments.common, namespace_count, window.end).await?,
        Phase::Expensive => {
            return send_expensive_queries(run, connection_count, namespace_count, window.end)
                .await;
        }
    }
    Ok(ExpensiveCounts::default())
}

async fn load_until(
    run: &Run,
    arguments: &CommonArgs,
    namespace_count: usize,
    end: Duration,
) -> Result<()> {
    let corpus = Corpus::open(
        &CorpusArgs {
            corpus: Shape::Uniform,
            corpus_dir: None,
            namespaces: Some(namespace_count as u32),
            sources: None,
            single_owner: false,
            rows: Some(BULK_ROW_COUNT / namespace_count as u32),
            first_rows: None,
            max_rows: None,
            scale: None,
            seed: arguments.corpus.seed.wrapping_add(1),
            shard: arguments.corpus.shard,
        },
        1,
    )?;
    while run.driver.get_time() < end {
        tokio::select! {
            result = write_corpus(&run.target.client, &corpus, &arguments.loader) => result?,
            () = run.driver.sleep_until(end) => {}
        }
    }
    delete_corpus(&run.target.client, &corpus).await
}

/// Each query is the largest number of exhaustive searches, each for the largest number of rows.
async fn send_expensive_queries(
    run: &Run,
    connection_count: usize,
    namespace_count: usize,
    end: Duration,
) -> Result<ExpensiveCounts> {
    let source = run.corpus.get_source(0);
    let create_subquery = |seed| {
        json!({
            "rank_by": ["vector", "kNN", source.generate_query(QueryKind::Prose, seed).vector],
            "filters": ["path", "NotEq", ""],
            "top_k": TOP_K_MAX,
            "include_attributes": [if seed < TEXT_SUBQUERY_COUNT { "text" } else { "path" }],
        })
    };
    let subqueries = Vec::from_iter((0..SUBQUERY_COUNT_MAX).map(create_subquery));
    let body = Bytes::from(serde_json::to_vec(&json!({"queries": subqueries}))?);
    let client = &run.target.client;
    let run_connection = async |index| {
        let route =
            format!("/v2/namespaces/{}/query", run.corpus.get_name(index % namespace_count));
        let mut counts = ExpensiveCounts::default();
        while run.driver.get_time() < end {
            match client.send_and_discard(&route, body.clone(), EXPENSIVE_QUERY_TIMEOUT).await {
                Ok(()) => counts.answered_count += 1,
                Err(RequestError::Status { status: 429, .. }) => {
                    counts.refused_count += 1;
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(counts)
    };
    let mut total = ExpensiveCounts::default();
    for counts in join_all((0..connection_count).map(run_connection)).await {
        let ExpensiveCounts { answered_count, refused_count } = counts?;
        total.answered_count += answered_count;
        total.refused_count += refused_count;
    }
    Ok(total)
}

/// The others' latency includes each phase's warmup. The tenant's figures do not.
fn report_phases(run: &mut Run, records: &[PhaseRecord], arguments: &HotTenantArgs) -> Measurement {
    let (warmup, tenant_count) =
        (arguments.traffic.warmup, usize::from(arguments.tenant_namespaces));
    table::print_header();
    let (mut reports, mut idle_p99_ms, mut worst_p99_ms) = (Vec::new(), f64::NAN, f64::NAN);
    for record @ PhaseRecord { phase, window, busy_core_count, expensive_queries } in records {
        let steady_window = window.start + warmup..window.end;
        let (mut others, mut tenant) =
            (run.history.get_queries(window), run.history.get_queries(&steady_window));
        let mut writes = run.history.get_writes(window);
        others.retain(|query| query.namespace_index >= tenant_count);
        writes.retain(|write| write.namespace_index >= tenant_count);
        tenant.retain(|query| query.namespace_index < tenant_count);
        let send_delay = summarize_send_delays(&others);
        let (others, tenant) = (QuerySummary::new(&others), QuerySummary::new(&tenant));
        let writes = WriteSummary::new(&writes);
        table::print_queries(format_args!("{phase:?}: others"), &others);
        table::print_writes("  their ", &writes);
        table::print_queries("  the tenant", &tenant);

        let answer_count = tenant.latency.count - tenant.latency.failure_count;
        let query_rate =
            answer_count as f64 / (steady_window.end - steady_window.start).as_secs_f64();
        let p99_ms = others.latency.p99_ms;
        match phase {
            Phase::Idle => idle_p99_ms = p99_ms,
            _ => worst_p99_ms = worst_p99_ms.max(p99_ms),
        }
        let activity = match (phase, expensive_queries) {
            (Phase::Expensive, ExpensiveCounts { answered_count, refused_count }) => {
                format!("{answered_count} answered, {refused_count} refused")
            }
            _ => format!("{query_rate:.0} queries/s"),
        };
        run.headline_details.push(format!(
            "{phase:?}: others' p99 {p99_ms:.1} ms; tenant {activity}; {busy_core_count:.1} cores; \
             send delay p99 {:.1} ms",
            send_delay.p99_ms
        ));
        reports.push(json!({
            "record": record,
            "other_queries": others,
            "send_delay": send_delay,
            "other_writes": writes,
            "tenant_queries": tenant,
            "tenant_query_rate": query_rate,
        }));
    }
    let value = worst_p99_ms / idle_p99_ms;
    let headline = Headline { name: "others' worst p99", value, unit: "times their idle p99" };
    Measurement { results: json!({"phases": reports}), headline }
}
