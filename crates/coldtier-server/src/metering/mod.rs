//! Usage by prefix, storage quotas and rate limits of the whole cluster. See `journal/tenant-control.md`.
//!
//! | Module | Job |
//! |---|---|
//! | this one | collects a node's usage and sends it to the ledger; caches the totals of quotas |
//! | [`ledger`] | keeps a row for each namespace in the namespace `--usage-namespace`, on its owner |
//! | [`rate_limit`] | takes the permits of a key from the one node that has its bucket |

mod ledger;
mod rate_limit;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::encode_message;
use coldtier_engine::{Engine, NamespaceName};
use coldtier_runtime::Instant;
use parking_lot::Mutex;

use self::ledger::Ledger;
use self::rate_limit::RateLimiter;
use crate::rpc::{MeteringMessage, PeerClient, PeerMessage, Usage, UsageBatch, UsageChange};

/// The changes in one message, and those that a node keeps while the ledger is unavailable.
const BATCH_LENGTH_MAX: usize = 10_000;
const PENDING_COUNT_MAX: usize = 100_000;

const LEDGER_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// The time between two batches of rows from before a promotion, and between two passes over them.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(1);
const CONFIRMATION_PASS_INTERVAL: Duration = Duration::from_secs(600);

/// A write waits this long for the total of its quota, and then uses the previous one.
const QUOTA_TIMEOUT: Duration = Duration::from_millis(500);
const QUOTA_LIFETIME: Duration = Duration::from_secs(1);

/// The command-line arguments for usage accounting.
#[derive(Clone, Debug, clap::Args)]
pub struct UsageArgs {
    /// Namespace that stores the usage of all others, for GET /v1/usage and storage quotas.
    // Off by default: it must lie outside the tenants' prefixes, and costs each busy node a PUT for
    // each interval. Set it to bill or limit tenants. See `journal/tenant-control.md`.
    #[arg(long, value_name = "NAME", value_parser = NamespaceName::parse)]
    pub usage_namespace: Option<NamespaceName>,
    /// How often a node reports its usage. A crash loses the requests of one interval.
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub usage_interval: Duration,
}

impl Default for UsageArgs {
    fn default() -> Self {
        Self { usage_namespace: None, usage_interval: Duration::from_secs(5) }
    }
}

/// The accounting and the limits of one node.
pub(crate) struct Metering {
    peers: PeerClient,
    engine: Arc<Engine>,
    interval: Duration,
    ledger: Option<Ledger>,
    pending: Mutex<BTreeMap<NamespaceName, UsageChange>>,
    /// The batch that the ledger has not acknowledged.
    unsent_batch: tokio::sync::Mutex<Option<UsageBatch>>,
    /// The stored bytes under the prefixes of a key, and when they were requested.
    quota_totals: Mutex<BTreeMap<Vec<String>, (u64, Instant)>>,
    rate_limiter: RateLimiter,
}

impl Metering {
    pub(crate) fn new(args: UsageArgs, peers: &PeerClient, engine: &Arc<Engine>) -> Arc<Self> {
        if args.usage_namespace.is_some() {
            engine.take_observed_sizes();
        }
        Arc::new(Self {
            peers: peers.clone(),
            engine: engine.clone(),
            interval: args.usage_interval.max(RETRY_INTERVAL),
            ledger: args.usage_namespace.map(|name| Ledger::new(name, &peers.runtime, engine)),
            pending: Mutex::default(),
            unsent_batch: tokio::sync::Mutex::default(),
            quota_totals: Mutex::default(),
            rate_limiter: RateLimiter::new(peers),
        })
    }

    pub(crate) fn has_ledger(&self) -> bool {
        self.ledger.is_some()
    }

    /// Reports whether a request of the key `key_name` is within `rate` requests a second.
    pub(crate) async fn admit_request(&self, key_name: &str, rate: NonZeroU32) -> bool {
        self.rate_limiter.admit_request(key_name, rate).await
    }

    /// Adds the counters of an answered request to the usage of namespace `name`.
    pub(crate) fn record_request(&self, name: &NamespaceName, usage: Usage) {
        self.update_pending(name, |change| change.counters.add_usage(&usage, 1.0));
    }

    fn update_pending(&self, name: &NamespaceName, update: impl FnOnce(&mut UsageChange)) {
        if self.ledger.as_ref().is_none_or(|ledger| ledger.name == *name) {
            return;
        }
        let mut pending = self.pending.lock();
        if let Some(change) = pending.get_mut(name) {
            update(change);
        } else if pending.len() < PENDING_COUNT_MAX {
            update(pending.entry(name.clone()).or_default());
        }
    }

    /// Reports this node's usage in each interval.
    pub(crate) async fn run_reports(self: Arc<Self>) {
        let report = async {
            while self.has_ledger() {
                self.peers.runtime.sleep(self.peers.runtime.add_jitter(self.interval)).await;
                self.report_usage().await;
            }
        };
        futures::join!(report, self.confirm_inherited_rows());
    }

    /// On a promoted store, lets the owner of the ledger confirm its rows until none is from before that.
    async fn confirm_inherited_rows(&self) {
        let Some(ledger) = self.ledger.as_ref().filter(|_| self.engine.get_version_floor() > 0)
        else {
            return;
        };
        let (PeerClient { runtime, cluster }, mut previous_id) = (&self.peers, None);
        loop {
            runtime.sleep(CONFIRMATION_INTERVAL).await;
            let owner =
                cluster.get_map().find_owner(ledger.name.compute_slot()).map(|o| o.incarnation);
            if owner != Some(cluster.get_incarnation()) {
                continue;
            }
            match ledger.confirm_inherited_rows(previous_id).await {
                Ok(None) if previous_id.take().is_none() => return,
                Ok(None) => runtime.sleep(CONFIRMATION_PASS_INTERVAL).await,
                Ok(last_id) => previous_id = last_id,
                Err(error) => {
                    tracing::warn!(%error, "cannot confirm the usage from before the promotion");
                    runtime.sleep(LEDGER_TIMEOUT).await;
                }
            }
        }
    }

    /// Sends all usage so far. A batch that fails is repeated by the next call, under the same id.
    pub(crate) async fn report_usage(&self) {
        let Some(ledger) = &self.ledger else { return };
        let mut unsent_batch = self.unsent_batch.lock().await;
        for (name, size) in self.engine.take_observed_sizes() {
            self.update_pending(&name, |change| change.size = change.size.max(Some(size)));
        }
        let mut remaining_count = self.pending.lock().len();
        while unsent_batch.is_some() || remaining_count > 0 {
            let batch = unsent_batch.get_or_insert_with(|| {
                let mut pending = self.pending.lock();
                let changes = std::iter::from_fn(|| pending.pop_first()).take(BATCH_LENGTH_MAX);
                remaining_count = remaining_count.saturating_sub(BATCH_LENGTH_MAX);
                UsageBatch { id: self.peers.runtime.generate_u128(), changes: changes.collect() }
            });
            let deadline = self.peers.runtime.now() + LEDGER_TIMEOUT;
            let message = MeteringMessage::AddUsage(batch.clone());
            if let Err(error) = self.ask_ledger::<()>(ledger, message, deadline).await {
                return tracing::warn!(error, "cannot report the usage");
            }
            *unsent_batch = None;
        }
    }

    /// Returns the total of the namespaces under the disjoint `prefixes`, or the cause of a failure.
    pub(crate) async fn read_usage(&self, prefixes: &[String]) -> Result<Usage, String> {
        self.read_usage_until(prefixes, self.peers.runtime.now() + LEDGER_TIMEOUT).await
    }

    async fn read_usage_until(
        &self,
        prefixes: &[String],
        deadline: Instant,
    ) -> Result<Usage, String> {
        let ledger = self.ledger.as_ref().ok_or("the node has no --usage-namespace")?;
        self.ask_ledger(ledger, MeteringMessage::ReadUsage(prefixes.to_vec()), deadline).await
    }

    /// Returns the last known stored bytes under `prefixes`. An outage of the ledger fails no write.
    pub(crate) async fn read_stored_bytes(&self, prefixes: &[String]) -> u64 {
        let now = self.peers.runtime.now();
        let known = self.quota_totals.lock().get(prefixes).copied();
        let mut byte_count = known.map_or(0, |(byte_count, _)| byte_count);
        if known.is_none_or(|(_, time)| time + QUOTA_LIFETIME <= now) {
            if known.is_some() {
                self.quota_totals.lock().insert(prefixes.to_vec(), (byte_count, now));
            }
            if let Ok(usage) = self.read_usage_until(prefixes, now + QUOTA_TIMEOUT).await {
                byte_count = usage.stored_bytes as u64;
            }
            self.quota_totals
                .lock()
                .insert(prefixes.to_vec(), (byte_count, self.peers.runtime.now()));
        }
        byte_count
    }

    /// Repeats `message` until the owner of the ledger has answered it with success.
    async fn ask_ledger<T: serde::de::DeserializeOwned>(
        &self,
        ledger: &Ledger,
        message: MeteringMessage,
        deadline: Instant,
    ) -> Result<T, String> {
        let PeerClient { runtime, cluster } = &self.peers;
        let mut cause = "the owner of the usage namespace does not answer".to_owned();
        let attempts = async {
            loop {
                let reply = match cluster.get_map().find_owner(ledger.name.compute_slot()) {
                    Some(owner) if owner.incarnation == cluster.get_incarnation() => {
                        postcard::from_bytes(&self.answer_message(message.clone()).await).ok()
                    }
                    Some(owner) => {
                        let message = PeerMessage::Metering(message.clone());
                        self.peers.send_message(owner, &message, deadline).await
                    }
                    None => None,
                };
                match reply {
                    Some(Ok(reply)) => return reply,
                    Some(Err(error)) => cause = error,
                    None => {}
                }
                runtime.sleep(RETRY_INTERVAL).await;
            }
        };
        runtime.run_until(deadline, attempts).await.map_err(|_| cause)
    }

    /// Returns the encoded reply to `message`.
    pub(crate) async fn answer_message(&self, message: MeteringMessage) -> Bytes {
        match (message, &self.ledger) {
            (MeteringMessage::TakePermits { key_name, rate, count }, _) => {
                encode_message(&self.rate_limiter.take_permits(&key_name, rate, count))
            }
            (MeteringMessage::AddUsage(batch), Some(ledger)) => {
                encode_message(&ledger.add_batch(batch).await.map_err(|error| error.to_string()))
            }
            (MeteringMessage::ReadUsage(prefixes), Some(ledger)) => {
                encode_message(&ledger.read_total(&prefixes).await.map_err(|e| e.to_string()))
            }
            (_, None) => encode_message(&Err::<(), _>("a node has no --usage-namespace")),
        }
    }
}
