//! The `deploy` workload: every node is replaced in turn under the mix.
//!
//! Runs the traffic of `steady` on a local cluster. After `--warmup`, each node in turn gets
//! SIGTERM and is started again when it has exited; the next follows 1 s after it is ready. This is
//! done once for each of `--disks` (`empty,kept`). Like a load balancer, the client checks
//! `/readyz` every 250 ms and avoids a node that fails it. The headline is the p99 of all queries
//! in the worse deploy.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;

use super::coordination::wait_for_start;
use super::{CommonArgs, Headline, Measurement, Run};
use crate::local_cluster::Disk;
use crate::summary::{QuerySummary, WriteSummary};
use crate::table;
use crate::traffic::TrafficArgs;

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Ends the traffic if a deploy hangs.
const TRAFFIC_DURATION_MAX: Duration = Duration::from_secs(3600);
/// The objective for the p99.
const SLOW_QUERY_MS: f64 = 50.0;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct DeployArgs {
    /// The disk cache of a replaced node; one deploy for each value.
    #[arg(long, value_enum, value_delimiter = ',')]
    #[arg(default_value = "empty,kept")]
    disks: Vec<Disk>,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

/// From the first SIGTERM until shortly after the last node is ready.
struct Deploy {
    disk: Disk,
    window: Range<Duration>,
}

pub(super) async fn measure_deploy(run: &mut Run, arguments: &DeployArgs) -> Result<Measurement> {
    ensure!(run.target.client.get_node_count() > 1, "deploy needs at least 2 nodes");
    run.prepare_corpus(&arguments.common).await?;
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let start = wait_for_start(run, &arguments.traffic).await?;
    let cluster = run.target.local_cluster.as_mut().context("deploy needs a local cluster")?;
    let before = start..start + arguments.traffic.warmup;
    let driver = &run.driver;
    let run_deploys = async {
        driver.sleep_until(before.end).await;
        let mut deploys = Vec::new();
        for &disk in &arguments.disks {
            let start = driver.get_time();
            cluster.deploy_nodes(NonZeroUsize::MIN, disk).await?;
            deploys.push(Deploy { disk, window: start..driver.get_time() });
        }
        anyhow::Ok(deploys)
    };
    let run_deploys_and_stop = async {
        let deploys = tokio::select! {
            deploys = run_deploys => deploys,
            never = driver.client.monitor_readiness(HEALTH_CHECK_INTERVAL) => match never {},
        };
        traffic.stop();
        deploys
    };
    let ((), deploys) = tokio::join!(
        traffic.run_open_loop(start..before.end + TRAFFIC_DURATION_MAX),
        run_deploys_and_stop
    );
    let deploys = deploys?;
    run.check_answers().await;
    Ok(report_deploys(run, &before, &deploys))
}

fn report_deploys(run: &Run, before: &Range<Duration>, deploys: &[Deploy]) -> Measurement {
    let queries_before = QuerySummary::new(&run.history.get_queries(before));
    table::print_header();
    table::print_queries("before", &queries_before);
    let (mut reports, mut worst_p99_ms) = (Vec::new(), 0.0_f64);
    for Deploy { disk, window } in deploys {
        let queries = run.history.get_queries(window);
        let slow_count = queries.iter().filter(|q| q.get_latency_ms() > SLOW_QUERY_MS).count();
        let (queries, writes) =
            (QuerySummary::new(&queries), WriteSummary::new(&run.history.get_writes(window)));
        let seconds = (window.end - window.start).as_secs_f64();
        table::print_queries(format_args!("{disk:?} disks, {seconds:.1} s"), &queries);
        table::print_writes("", &writes);
        worst_p99_ms = worst_p99_ms.max(queries.latency.p99_ms);
        reports.push(json!({
            "disk": disk,
            "seconds": seconds,
            "queries": queries,
            "slow_query_count": slow_count,
            "writes": writes,
        }));
    }
    Measurement {
        results: json!({"queries_before": queries_before, "deploys": reports}),
        headline: Headline {
            name: "query p99 in the worst deploy",
            value: worst_p99_ms,
            unit: "ms",
        },
    }
}
