//! Detects the faults that an operator injects into a remote cluster, and records them.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;

use super::record::{Entry, FaultEntry, FaultKind, Micros};
use super::recorder::Recorder;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeOutcome {
    Answered,
    Refused,
    Unanswered,
}

struct Probe {
    sent: Micros,
    finished: Micros,
    outcome: ProbeOutcome,
}

/// Probes the nodes, and the store if it has one shard, until `end`.
pub async fn monitor_processes(
    recorder: &Recorder,
    node_urls: &[String],
    store_urls: &[String],
    end: Duration,
) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().timeout(PROBE_TIMEOUT).build()?;
    let collect_probes = async |base_url: &str, route: &str| {
        let url = format!("{}{route}", base_url.trim_end_matches('/'));
        let mut probes = Vec::new();
        while Duration::from_micros(recorder.get_time()) < end {
            let sent = recorder.get_time();
            let outcome = match http.get(&url).send().await {
                Ok(_) => ProbeOutcome::Answered,
                Err(error) if error.is_connect() => ProbeOutcome::Refused,
                Err(_) => ProbeOutcome::Unanswered,
            };
            probes.push(Probe { sent, finished: recorder.get_time(), outcome });
            tokio::time::sleep(PROBE_INTERVAL).await;
        }
        probes
    };
    let monitor_node = async |(node_index, url): (usize, &String)| {
        find_node_faults(node_index, &collect_probes(url, "/healthz").await)
    };
    let monitor_store = async {
        let [url] = store_urls else { return Vec::new() };
        find_store_faults(&collect_probes(url, "/_admin/settings").await)
    };
    let (node_faults, store_faults) =
        tokio::join!(join_all(node_urls.iter().enumerate().map(monitor_node)), monitor_store);
    for fault in node_faults.into_iter().flatten().chain(store_faults) {
        recorder.add_entry(Entry::Fault(fault));
    }
    Ok(())
}

/// A fault starts with the last answered probe. It is a kill if a connection was refused.
fn find_node_faults(node_index: usize, probes: &[Probe]) -> Vec<FaultEntry> {
    let runs = probes.chunk_by(|_, next| next.outcome != ProbeOutcome::Answered);
    let convert_run = |run: &[Probe]| {
        let [first, .., last] = run else { return None };
        let is_kill = run.iter().any(|probe| probe.outcome == ProbeOutcome::Refused);
        let kind = if is_kill { FaultKind::Kill(node_index) } else { FaultKind::Pause(node_index) };
        Some(FaultEntry { kind, interval: first.sent..last.finished })
    };
    runs.filter_map(convert_run).collect()
}

/// Only refused connections show that no node reaches the store either.
fn find_store_faults(probes: &[Probe]) -> Vec<FaultEntry> {
    let convert_run = |run: &[Probe]| {
        let [first, .., last] = run else { return None };
        let fault = FaultEntry { kind: FaultKind::StoreKill, interval: first.finished..last.sent };
        (first.outcome == ProbeOutcome::Refused).then_some(fault)
    };
    probes.chunk_by(|probe, next| probe.outcome == next.outcome).filter_map(convert_run).collect()
}
