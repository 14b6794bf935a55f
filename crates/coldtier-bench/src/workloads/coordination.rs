//! Agreement between the load generators of one run, through lists in the simulated store.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use super::Run;
use crate::traffic::TrafficArgs;

/// The time after which a ready load generator starts without the others.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(120);
/// The time in which all load generators learn the start time.
const START_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An election is held this long before its task is due.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Waits for the start of the warmup, and returns its time on the driver's clock.
pub(super) async fn wait_for_start(run: &Run, arguments: &TrafficArgs) -> Result<Duration> {
    let start_time = match (&arguments.run_id, arguments.start_at) {
        (Some(run_id), _) => agree_on_start(run, run_id).await?,
        (None, Some(start_time)) => start_time,
        (None, None) => return Ok(run.driver.get_time()),
    };
    let formatted_time = humantime::format_rfc3339_millis(start_time);
    let delay = start_time.duration_since(SystemTime::now());
    let start = run.driver.get_time()
        + delay
            .with_context(|| format!("the start time {formatted_time} passed during the set-up"))?;
    eprintln!("the warmup starts at {formatted_time}");
    run.driver.sleep_until(start).await;
    Ok(start)
}

/// A load generator proposes a time once all have arrived. The first proposal holds.
async fn agree_on_start(run: &Run, run_id: &str) -> Result<SystemTime> {
    let store = run.target.stores.shards.first().context("--run-id needs --store-url")?;
    let shard = run.corpus.get_arguments().shard;
    let (arrivals, proposals) = (format!("{run_id}/arrivals"), format!("{run_id}/start"));
    let arrived = store.append_to_list(&arrivals, &[shard.index as u64]).await?;
    ensure!(
        arrived.iter().filter(|&&index| index == shard.index as u64).count() == 1,
        "shard {} has used --run-id {run_id} before",
        shard.index
    );
    let deadline = Instant::now() + ARRIVAL_TIMEOUT;
    loop {
        let arrived_count = store.append_to_list(&arrivals, &[]).await?.len();
        let start_ms = (SystemTime::UNIX_EPOCH.elapsed()? + START_DELAY).as_millis() as u64;
        let proposal =
            (arrived_count >= shard.count || Instant::now() > deadline).then_some(start_ms);
        if let Some(&start_ms) =
            store.append_to_list(&proposals, proposal.as_slice()).await?.first()
        {
            return Ok(SystemTime::UNIX_EPOCH + Duration::from_millis(start_ms));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Sleeps until `time`, and reports whether this load generator must then do `task` for all.
///
/// With `--run-id`, that is the first to ask the store, so a lost one is never chosen. Without it,
/// or if the store does not answer, it is shard 0.
pub(super) async fn wait_for_election(
    run: &Run,
    arguments: &TrafficArgs,
    task: &str,
    time: Duration,
) -> bool {
    let shard_index = run.corpus.get_arguments().shard.index as u64;
    let elect_shard = async {
        let (run_id, store) = (arguments.run_id.as_ref()?, run.target.stores.shards.first()?);
        let candidates = store.append_to_list(&format!("{run_id}/{task}"), &[shard_index]).await;
        candidates.ok()?.first().copied()
    };
    run.driver.sleep_until(time.saturating_sub(ELECTION_TIMEOUT)).await;
    let elected_index = tokio::time::timeout(ELECTION_TIMEOUT, elect_shard).await.ok().flatten();
    run.driver.sleep_until(time).await;
    elected_index.unwrap_or(0) == shard_index
}
