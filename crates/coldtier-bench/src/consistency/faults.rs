//! Injects faults into a local cluster, and records them.

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use coldtier_simstore::admin::{self, Fault};

use super::record::{Entry, FaultEntry, FaultKind};
use super::recorder::Recorder;
use crate::random::Random;
use crate::{Disk, LocalCluster};

/// The length of the single kill, of the single pause and of the recovery after each.
const FAILOVER_STEP: Duration = Duration::from_secs(10);

/// The time that [`Injector::inject_single_faults`] takes, apart from the restart.
pub const SINGLE_FAULTS_DURATION: Duration = FAILOVER_STEP.saturating_mul(4);

/// Random faults end before and after a suspicion (1 s), a lease (2 s) and a failover (4 s).
const FAULT_SECONDS_MAX: f64 = 7.0;
const GAP_SECONDS_MAX: f64 = 3.0;

/// The source of a local cluster's faults.
pub struct Injector<'a> {
    /// The processes.
    pub cluster: &'a mut LocalCluster,
    /// Receives an entry for each fault.
    pub recorder: &'a Recorder,
    /// The node of the single kill.
    pub killed_node: usize,
    /// Selects the faults.
    pub random: Random,
}

impl Injector<'_> {
    /// Kills one node, lets the cluster recover, and then does the same with a pause.
    pub async fn inject_single_faults(&mut self) -> Result<()> {
        let node_count = self.cluster.get_node_urls().len();
        let paused_node = (self.killed_node + node_count - 1) % node_count;
        for kind in [FaultKind::Kill(self.killed_node), FaultKind::Pause(paused_node)] {
            self.inject_faults(&[kind], FAILOVER_STEP).await?;
            tokio::time::sleep(FAILOVER_STEP).await;
        }
        Ok(())
    }

    /// Deploys half of the nodes, kills a new one and pauses an old one, and deploys the rest.
    pub async fn upgrade_with_single_faults(&mut self) -> Result<()> {
        let node_count = self.cluster.get_node_urls().len();
        ensure!(node_count >= 3, "--upgrade-from needs at least 3 nodes, got {node_count}");
        let (middle, batch_size) = (node_count / 2, NonZeroUsize::MIN);
        self.cluster.deploy_node_range(0..middle, batch_size, Disk::Kept).await?;
        self.inject_single_faults().await?;
        self.cluster.deploy_node_range(middle..node_count, batch_size, Disk::Kept).await
    }

    /// Injects random combinations of a store fault, a pause and a kill until `end`.
    pub async fn inject_random_faults(&mut self, end: Duration) -> Result<()> {
        use FaultKind::{Kill, Pause, StoreErrors, StoreIsolation, StoreKill, StoreOutage};
        let node_count = self.cluster.get_node_urls().len();
        while Duration::from_micros(self.recorder.get_time()) < end {
            let [isolated, paused, killed] = [(); 3].map(|()| self.random.sample_index(node_count));
            let store_faults = [StoreIsolation(isolated), StoreOutage, StoreKill, StoreErrors];
            // A restart waits for the store and for the peers, so it ends last.
            let mut kinds =
                vec![*self.random.choose_item(&store_faults), Pause(paused), Kill(killed)];
            kinds.retain(|_| self.random.sample_bool(0.5));
            let [duration, gap] = [FAULT_SECONDS_MAX, GAP_SECONDS_MAX]
                .map(|limit| Duration::from_secs_f64(limit * self.random.sample_fraction()));
            if !kinds.is_empty() {
                self.inject_faults(&kinds, duration).await?;
                tokio::time::sleep(gap).await;
            }
        }
        Ok(())
    }

    /// Starts the faults in order, and ends them in the same order after `duration`.
    async fn inject_faults(&mut self, kinds: &[FaultKind], duration: Duration) -> Result<()> {
        let mut starts = Vec::new();
        for &kind in kinds {
            let before = self.recorder.get_time();
            self.start_fault(kind).await?;
            let is_node_fault = matches!(kind, FaultKind::Kill(_) | FaultKind::Pause(_));
            starts.push(if is_node_fault { before } else { self.recorder.get_time() });
        }
        tokio::time::sleep(duration).await;
        for (&kind, start) in kinds.iter().zip(starts) {
            let interval = start..self.recorder.get_time();
            self.recorder.add_entry(Entry::Fault(FaultEntry { kind, interval }));
            match kind {
                // A node that was also killed has no process to resume.
                FaultKind::Pause(index) if kinds.contains(&FaultKind::Kill(index)) => {}
                _ => self.end_fault(kind).await?,
            }
        }
        Ok(())
    }

    async fn start_fault(&mut self, kind: FaultKind) -> Result<()> {
        let outage = Fault::new(admin::FaultKind::Outage);
        match kind {
            FaultKind::Kill(index) => self.cluster.kill_node(index),
            FaultKind::Pause(index) => self.cluster.pause_node(index)?,
            FaultKind::StoreKill => self.cluster.kill_store(),
            FaultKind::StoreOutage => self.set_store_faults(&[outage]).await?,
            FaultKind::StoreErrors => self.set_store_faults(&list_store_errors()).await?,
            FaultKind::StoreIsolation(index) => {
                let access_key_id = Some(format!("node-{index}"));
                self.set_store_faults(&[Fault { access_key_id, ..outage }]).await?;
            }
        }
        Ok(())
    }

    async fn end_fault(&mut self, kind: FaultKind) -> Result<()> {
        let disk = *self.random.choose_item(&[Disk::Kept, Disk::Empty]);
        match kind {
            FaultKind::Kill(index) => self.cluster.restart_node(index, disk).await,
            FaultKind::Pause(index) => self.cluster.resume_node(index),
            FaultKind::StoreKill => self.cluster.restart_store().await,
            _ => self.set_store_faults(&[]).await,
        }
    }

    async fn set_store_faults(&self, faults: &[Fault]) -> Result<()> {
        Ok(self.cluster.create_store_client()?.set_faults(faults).await?)
    }
}

fn list_store_errors() -> [Fault; 6] {
    use admin::FaultKind::{CorruptBody, Delay, DropResponse, Error, LateWrite, TruncateBody};
    let (late_write, delay) = (LateWrite { delay_ms: 1500 }, Delay { delay_ms: 2500 });
    [late_write, DropResponse, delay, Error { status: 500 }, TruncateBody, CorruptBody]
        .map(|kind| Fault { probability: Some(0.07), ..Fault::new(kind) })
}
