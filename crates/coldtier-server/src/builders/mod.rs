//! Sends merges and bulk upserts to other nodes, and runs theirs.

mod upserts;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{Cluster, Incarnation, Member, RoutingMap};
use coldtier_engine::{
    BuildClient, Builder, Engine, MergeJob, MergeOutput, NamespaceName, UpsertJob, UpsertOutput,
};
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use parking_lot::Mutex;

use self::upserts::AcceptedJobs;
pub(crate) use self::upserts::UPSERTS_PATH;
use crate::replication::Replicas;
use crate::rpc::{PeerClient, PeerMessage};

/// A node offers its merges above this share of its cores, and takes those of others below it.
const BUSY_CORE_SHARE: f64 = 0.7;

const OFFER_TIMEOUT: Duration = Duration::from_millis(250);
/// A merge is lost if this many consecutive checks do not find it running.
const FAILED_CHECK_COUNT_MAX: usize = 5;
const MERGE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const CANCELLATION_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// After this, the output of an unreachable member is left to the sweep. No purge succeeds meanwhile.
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(600);

/// Both sides of remote builds.
pub(crate) struct Builders {
    pub(crate) peers: PeerClient,
    pub(crate) replicas: Arc<Replicas>,
    pub(crate) core_count: usize,
    /// The jobs that this node has started for others.
    pub(crate) merge_count: AtomicU64,
    pub(crate) upsert_job_count: AtomicU64,
    pub(crate) accepted_jobs: AcceptedJobs,
    /// The nonces of their outputs.
    pub(crate) running_merges: Mutex<BTreeSet<u128>>,
}

impl Builders {
    /// Reports whether this node takes a merge of `live_bytes`.
    pub(crate) fn answer_offer(&self, engine: &Engine, live_bytes: u64) -> bool {
        !self.is_busy() && engine.has_merge_capacity(live_bytes)
    }

    pub(crate) async fn run_merge_job(
        &self,
        engine: &Engine,
        owner: Incarnation,
        job: MergeJob,
    ) -> Result<MergeOutput, String> {
        self.merge_count.fetch_add(1, Ordering::Relaxed);
        let nonce = job.target.output_name.nonce;
        self.running_merges.lock().insert(nonce);
        scopeguard::defer!({
            self.running_merges.lock().remove(&nonce);
        });
        self.run_job(owner, job.target.name.compute_slot(), engine.run_merge_job(job)).await
    }

    /// Runs `job` while `owner` owns `slot` and this node stays in the cluster. So a job delays no
    /// drain, and none of a former owner outlives a purge.
    async fn run_job<T>(
        &self,
        owner: Incarnation,
        slot: u16,
        job: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        let cluster = &self.peers.cluster;
        let is_obsolete = |map: &RoutingMap| {
            map.get_slot(slot).owner != Some(owner)
                || map.find_member(cluster.get_incarnation()).is_none_or(|own| own.is_draining)
        };
        tokio::select! {
            biased;
            () = wait_for_map(cluster, is_obsolete) => Err("the owner or the builder has changed".into()),
            output = job => output,
        }
    }

    /// Returns the share of its cores that this node uses.
    fn get_core_share(&self) -> f64 {
        self.replicas.get_process_load() / self.core_count as f64
    }

    /// Returns the first worker of the object `key`, if that is another node and accepts `offer`.
    async fn send_offer(&self, key: &str, offer: PeerMessage) -> Option<Arc<dyn Builder>> {
        let PeerClient { runtime, cluster } = &self.peers;
        let member = cluster.get_map().select_workers(key, 1).into_iter().next()?.clone();
        if member.incarnation == cluster.get_incarnation() {
            return None;
        }
        let deadline = runtime.now() + OFFER_TIMEOUT;
        let is_accepted: bool = self.peers.send_message(&member, &offer, deadline).await?;
        is_accepted.then(|| Arc::new(RemoteBuilder { peers: self.peers.clone(), member }) as _)
    }
}

#[async_trait]
impl BuildClient for Builders {
    fn is_busy(&self) -> bool {
        self.get_core_share() > BUSY_CORE_SHARE
    }

    async fn find_builder(&self, key: &str, live_bytes: u64) -> Option<Arc<dyn Builder>> {
        self.send_offer(key, PeerMessage::OfferMerge { live_bytes }).await
    }

    async fn offer_upserts(&self, key: &str, job: UpsertJob) -> Option<Arc<dyn Builder>> {
        let (owner, core_share) = (self.peers.cluster.get_incarnation(), self.get_core_share());
        self.send_offer(key, PeerMessage::OfferUpserts { owner, core_share, job: Box::new(job) })
            .await
    }
}

struct RemoteBuilder {
    peers: PeerClient,
    member: Member,
}

impl RemoteBuilder {
    async fn wait_for_departure(&self) {
        wait_for_map(&self.peers.cluster, |map| !map.has_member(self.member.incarnation)).await;
    }

    /// Completes when the request or the reply of the merge with `nonce` is lost, as on a broken link.
    /// The builder then stays a member, and answers through relays.
    async fn wait_for_lost_merge(&self, nonce: u128) {
        let PeerClient { runtime, cluster } = &self.peers;
        let (message, mut failure_count) = (PeerMessage::CheckMerge { nonce }, 0);
        while failure_count < FAILED_CHECK_COUNT_MAX {
            runtime.sleep(MERGE_CHECK_INTERVAL).await;
            if cluster.get_map().get_format_version() >= FormatVersion::V5.get_number() {
                let deadline = runtime.now() + MERGE_CHECK_INTERVAL;
                match self.peers.send_message(&self.member, &message, deadline).await {
                    Some(true) => failure_count = 0,
                    None if cluster.is_congested() => {}
                    _ => failure_count += 1,
                }
            }
        }
    }
}

#[async_trait]
impl Builder for RemoteBuilder {
    async fn run_merge(&self, job: MergeJob) -> Result<MergeOutput, String> {
        let nonce = job.target.output_name.nonce;
        let message = PeerMessage::RunMerge {
            owner: self.peers.cluster.get_incarnation(),
            job: Box::new(job),
        };
        let reply = tokio::select! {
            biased;
            reply = self.peers.fetch_reply(&self.member, &message) => reply,
            () = self.wait_for_departure() => None,
            () = self.wait_for_lost_merge(nonce) => None,
        };
        reply.unwrap_or_else(|| Err(format!("{} does not answer", self.member.address)))
    }

    async fn run_upserts(
        &self,
        output_name: SegmentName,
        body: Bytes,
    ) -> Result<UpsertOutput, String> {
        let reply = upserts::send_body(&self.peers, &self.member, output_name, body).await;
        reply.unwrap_or_else(|| Err(format!("{} does not answer", self.member.address)))
    }

    async fn cancel_job(&self, name: &NamespaceName, output_name: SegmentName) {
        let (message, runtime) =
            (PeerMessage::CancelJob { name: name.clone(), output_name }, &self.peers.runtime);
        let deadline = runtime.now() + CANCELLATION_TIMEOUT;
        let cancel = async {
            while self.peers.send_message::<()>(&self.member, &message, deadline).await.is_none()
                && runtime.now() < deadline
            {
                runtime.sleep(CANCELLATION_RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = cancel => {}
            () = self.wait_for_departure() => {}
        }
    }
}

async fn wait_for_map(cluster: &Cluster, condition: impl Fn(&RoutingMap) -> bool) {
    let mut map = cluster.get_map();
    while !condition(&map) {
        cluster.wait_for_newer_map(map.get_epoch()).await;
        map = cluster.get_map();
    }
}
