//! The `node-loss` workload: the mix and a recorded history while nodes and the store fail.
//!
//! Runs the traffic of `steady` and, beside it, records `--record-rate` (1,000) events a second on
//! 64 namespaces of its own: queries of every consistency level, and concurrent writes to the same
//! ids through different nodes, retried with and without `Idempotency-Key`. `--lifecycle-groups`
//! (8) groups of 6 more namespaces get conditional writes, schema changes, copies, branches,
//! purges, deletions, pins and listings. After `--warmup`, a local cluster gets these faults:
//!
//! 1. One node is killed for 10 s, and 10 s after its restart another is paused for 10 s.
//! 2. For `--duration`, random combinations of a kill, a pause and a store fault: an outage, a
//!    kill, the isolation of one node, or errors, lost responses, late writes and corrupt bodies.
//!    `--traffic-seed` selects them.
//!
//! With `--upgrade-from OLD_BINARY`, the nodes start as that release. Half are upgraded before step
//! 1 and the rest after it, within `--duration`. The option also makes the first deploy of `deploy`
//! an upgrade.
//!
//! With `--url`, the operator injects the faults during `--warmup` plus `--duration`, and the
//! workload detects kills and pauses by probes.
//!
//! `--single-owner` names the corpus's namespaces so that they share a slot. One node then owns all
//! of them, before and after any failover, which is the worst case for `--namespaces 2` at a high
//! `--rate`. The workload prints that node's index, and it is the one that a local run kills first.
//!
//! The traffic continues for `--recovery` (30 s). The run fails if, in the last third of that, the
//! share of acknowledged corpus writes is more than one percentage point below that of `--warmup`.
//!
//! Then every namespace must accept a write, all caches are dropped, and every row is read back.
//! The workload writes the record to `--record` (about 700 bytes an operation) and verifies all of
//! it; `coldtier bench check FILE` repeats that.
//!
//! The last lines describe the first kill and the first pause, as seen through the other nodes
//! until 9 s after the node's return: the failed queries, the slowest query (the headline), and the
//! time until the slowest namespace acknowledged a new write. `time_series` in the report has the
//! latency of each second.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use serde::Serialize;
use serde_json::json;

use super::coordination::wait_for_start;
use super::time_series::UsageSeries;
use super::{CommonArgs, Headline, Measurement, Run};
use crate::arguments::parse_positive;
use crate::consistency::check::check_record;
use crate::consistency::failover::measure_failovers;
use crate::consistency::faults::{Injector, SINGLE_FAULTS_DURATION};
use crate::consistency::lifecycle::rounds::Group;
use crate::consistency::monitor::monitor_processes;
use crate::consistency::record::write_record;
use crate::consistency::recorder::Recorder;
use crate::consistency::write_recovery::WriteRecovery;
use crate::random::Random;
use crate::traffic::TrafficArgs;

#[derive(Debug, Serialize, clap::Args)]
pub(crate) struct NodeLossArgs {
    /// File for the record, which `coldtier bench check` reads.
    #[arg(long, default_value = "bench-node-loss.jsonl")]
    record: PathBuf,
    /// Recorded events per second, besides --rate; 2% are groups of concurrent writes.
    #[arg(long, default_value_t = 1000.0)]
    #[arg(value_parser = parse_positive)]
    record_rate: f64,
    /// Groups of 6 namespaces that get recorded conditional writes, schema changes, copies,
    /// branches, purges and deletions, from two clients each.
    #[arg(long, default_value_t = 8)]
    lifecycle_groups: usize,
    /// Length of the traffic after the faults. In its last third, writes must succeed as in --warmup.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    recovery: Duration,
    #[command(flatten)]
    pub common: CommonArgs,
    #[command(flatten)]
    traffic: TrafficArgs,
}

pub(super) async fn measure_node_loss(
    run: &mut Run,
    arguments: &NodeLossArgs,
) -> Result<Measurement> {
    run.prepare_corpus(&arguments.common).await?;
    let recorder = Recorder::start(Arc::clone(&run.driver)).await?;
    let create_group = |index| Group::new(&recorder, index, arguments.traffic.queries.traffic_seed);
    let mut groups: Vec<_> = (0..arguments.lifecycle_groups).map(create_group).collect();
    let outcome = async {
        let window = run_traffic_with_faults(run, &recorder, &mut groups, arguments).await?;
        recorder.read_back().await?;
        try_join_all(groups.iter_mut().map(Group::read_back)).await.map(|_| window)
    }
    .await;
    // The record is also the evidence of a cluster that did not recover.
    let entries = recorder.take_entries();
    write_record(&arguments.record, &entries)?;
    let window = outcome?;

    run.check_answers().await;
    let failovers = measure_failovers(&entries, &run.history.queries);
    let report = crate::run_blocking(move || check_record(&entries)).await;
    println!("{report}");
    let violation_count = report.count_violations();
    ensure!(
        violation_count == 0,
        "{} has {violation_count} violations",
        arguments.record.display()
    );
    recorder.delete_namespaces().await?;
    try_join_all(groups.iter().map(Group::delete_namespaces)).await?;

    let node_count = run.driver.client.get_node_count();
    for failover in failovers.iter().filter(|failover| failover.exceeds_limits(node_count)) {
        run.check.add_violation(failover.to_string());
    }
    run.headline_details = failovers.iter().map(ToString::to_string).collect();
    let (before, after) = (
        window.start..window.start + arguments.traffic.warmup,
        window.end - arguments.recovery / 3..window.end,
    );
    let write_recovery = WriteRecovery::new(&run.history, &before, &after);
    if write_recovery.is_degraded() {
        run.check.add_violation(write_recovery.to_string());
    }
    run.headline_details.push(write_recovery.to_string());
    let value = failovers.iter().map(|failover| failover.queries.max_ms).fold(f64::NAN, f64::max);
    let headline = Headline { name: "slowest query through live nodes", value, unit: "ms" };
    let time_series =
        UsageSeries::create_empty(window).build_intervals(&run.history, &[], Duration::ZERO);
    let results = json!({
        "failovers": failovers,
        "write_recovery": write_recovery,
        "record": report,
        "time_series": time_series,
    });
    Ok(Measurement { results, headline })
}

/// A local cluster gets a single kill, a single pause and then random faults for `--duration`.
/// Returns the period of the traffic.
async fn run_traffic_with_faults(
    run: &mut Run,
    recorder: &Arc<Recorder>,
    groups: &mut [Group<'_>],
    arguments: &NodeLossArgs,
) -> Result<Range<Duration>> {
    let traffic = run.prepare_traffic(&arguments.traffic).await?;
    let killed_node = if arguments.common.corpus.single_owner { find_owner(run).await? } else { 0 };
    let start = wait_for_start(run, &arguments.traffic).await?;
    let (TrafficArgs { warmup, duration, .. }, target) = (&arguments.traffic, &mut run.target);
    let seed = arguments.traffic.queries.traffic_seed;
    let is_local = target.local_cluster.is_some();
    let end = start
        + *warmup
        + *duration
        + if is_local { SINGLE_FAULTS_DURATION } else { Duration::ZERO };
    let faults = async {
        let Some(cluster) = &mut target.local_cluster else {
            eprintln!("Inject faults now, and end them within {:?}.", end - start);
            let urls = &arguments.common.target;
            return monitor_processes(recorder, &urls.url, &urls.store_url, end).await;
        };
        tokio::time::sleep(*warmup).await;
        let mut injector =
            Injector { cluster, recorder, killed_node, random: Random::new(seed, 1) };
        match arguments.common.target.upgrade_from {
            Some(_) => injector.upgrade_with_single_faults().await?,
            None => injector.inject_single_faults().await?,
        }
        injector.inject_random_faults(end).await
    };
    let traffic_end = end + arguments.recovery;
    let ((), (), group_outcomes, outcome) = tokio::join!(
        traffic.run_open_loop(start..traffic_end),
        recorder.run_traffic(arguments.record_rate, seed, traffic_end),
        join_all(groups.iter_mut().map(|group| group.run_rounds(traffic_end))),
        faults,
    );
    outcome.and(group_outcomes.into_iter().collect()).map(|()| start..traffic_end)
}

async fn find_owner(run: &Run) -> Result<usize> {
    let owner = run.target.client.find_owner(&run.corpus.get_name(0)).await?;
    let node_index =
        owner.context("cannot find the owner, because every node forwards requests")?;
    eprintln!("node index {node_index} owns the corpus's namespaces");
    Ok(node_index)
}
