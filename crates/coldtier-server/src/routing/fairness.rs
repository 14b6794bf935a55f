//! Keeps one namespace's reads from delaying the others'. See `journal/fairness.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::{CpuAccount, Instant, Runtime};
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::api::{ApiError, ErrorKind};

/// A read is refused if its namespace's reads have been waiting this long for a core.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(500);

/// A younger queue is a burst, as when the reads that waited for one storage request resume
/// together. It drains by itself, so nothing is refused.
const BURST_DURATION_MAX: Duration = Duration::from_secs(5);

/// The approximate cost of a request outside its handler, mostly for HTTP.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(50);

/// The interval at which idle accounts are removed.
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

/// An unused account is idle below this fraction of the heavy load.
const IDLE_LOAD_RATIO: f64 = 0.25;

/// Without a light request for this long, a heavy load delays nobody and saves the thread handoff.
const CONTENTION_DURATION: Duration = Duration::from_secs(5);

/// How a node divides its cores between namespaces.
#[derive(Clone, Copy, Debug)]
pub struct FairnessConfig {
    /// The number of cores that one namespace's reads may occupy at once.
    pub core_count: usize,
    /// The load, in cores, above which a namespace runs at low priority and gets read replicas.
    pub heavy_load: f64,
}

impl FairnessConfig {
    /// Returns the settings for a node with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        Self { core_count, heavy_load: core_count as f64 / 5.0 }
    }
}

/// The CPU accounts of the namespaces that were used in about the last second.
pub(crate) struct Fairness {
    runtime: Runtime,
    config: FairnessConfig,
    table: Mutex<AccountTable>,
}

#[derive(Default)]
struct AccountTable {
    accounts: BTreeMap<NamespaceName, Arc<CpuAccount>>,
    next_pruning_at: Instant,
    contention: Contention,
}

/// Tracks the light requests, which a heavy namespace would delay. Its own first requests are light
/// too, and must not count: the handoff nearly doubles the CPU time of a short query.
#[derive(Default)]
struct Contention {
    /// The namespace of the last light request, and when that request stops counting.
    latest: Option<(NamespaceName, Instant)>,
    /// The same time for the last light request of any other namespace.
    previous_end: Instant,
}

impl Contention {
    fn record_light_request(&mut self, name: &NamespaceName, now: Instant) {
        self.previous_end = self.get_end(name);
        self.latest = Some((name.clone(), now + CONTENTION_DURATION));
    }

    /// Returns until when other namespaces contend with namespace `name`.
    fn get_end(&self, name: &NamespaceName) -> Instant {
        match &self.latest {
            Some((latest_name, end)) if latest_name != name => *end,
            _ => self.previous_end,
        }
    }
}

impl Fairness {
    pub(crate) fn new(runtime: Runtime, config: FairnessConfig) -> Self {
        Self { runtime, config, table: Mutex::default() }
    }

    pub(super) fn get_heavy_load(&self) -> f64 {
        self.config.heavy_load
    }

    /// Returns the cores that the reads of namespace `name` keep busy on this node.
    pub(super) fn get_read_load(&self, name: &NamespaceName) -> f64 {
        let table = self.table.lock();
        let account = table.accounts.get(name);
        account.map_or(0.0, |account| account.get_load(self.runtime.now()))
    }

    /// Runs the `handler` of a read on behalf of namespace `name`.
    pub(super) async fn run_handler<T: Send + 'static>(
        &self,
        name: &NamespaceName,
        handler: BoxFuture<'static, T>,
    ) -> Result<T, ApiError> {
        let now = self.runtime.now();
        let (account, load_max) = self.open_account(name, now);
        if account.get_queue_delay(now) > QUEUE_DELAY_MAX
            && account.get_queue_age(now) > BURST_DURATION_MAX
        {
            return Err(ApiError::new(
                ErrorKind::Overloaded,
                format!("queries to namespace '{name}' have waited for over {QUEUE_DELAY_MAX:?}"),
            ));
        }
        account.charge_time(REQUEST_OVERHEAD, now);
        Ok(self.runtime.run_accounted(&account, load_max, handler).await)
    }

    /// Returns the account, and the load above which it is throttled.
    fn open_account(&self, name: &NamespaceName, now: Instant) -> (Arc<CpuAccount>, f64) {
        let FairnessConfig { core_count, heavy_load } = self.config;
        let mut table = self.table.lock();
        if now >= table.next_pruning_at {
            table.next_pruning_at = now + PRUNING_INTERVAL;
            table.accounts.retain(|_, account| {
                Arc::strong_count(account) > 1
                    || account.get_load(now) > heavy_load * IDLE_LOAD_RATIO
            });
        }
        let entry = table.accounts.entry(name.clone());
        let account = entry.or_insert_with(|| Arc::new(CpuAccount::new(core_count))).clone();
        if account.get_load(now) <= heavy_load {
            table.contention.record_light_request(name, now);
        }
        (account, if now < table.contention.get_end(name) { heavy_load } else { f64::INFINITY })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn namespace_contends_only_with_others() {
        let [first, second] = ["first", "second"].map(|name| NamespaceName::parse(name).unwrap());
        let (mut contention, start) = (Contention::default(), Instant::default());
        contention.record_light_request(&first, start);
        assert_eq!(contention.get_end(&first), start);
        for seconds in [1, 2] {
            contention.record_light_request(&second, start + Duration::from_secs(seconds));
        }
        let end = start + CONTENTION_DURATION;
        assert_eq!(contention.get_end(&first), end + Duration::from_secs(2));
        assert_eq!(contention.get_end(&second), end);
    }
}
