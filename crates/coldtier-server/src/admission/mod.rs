//! Keeps one namespace's requests from delaying the others'. See `journal/fairness.md`.

mod backlog;
pub(crate) mod memory_governor;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_runtime::{CpuAccount, Instant, Runtime};
use parking_lot::Mutex;

use crate::api::{ApiError, ErrorKind};
pub(crate) use backlog::Backlog;

/// A read is refused if its namespace's reads have been waiting this long for a core.
const QUEUE_DELAY_MAX: Duration = Duration::from_millis(500);

/// From this wait for a core on, another server of a hot namespace is worth the extra hop.
const BACKLOG_DELAY: Duration = Duration::from_millis(50);

/// A younger queue is a burst, as when the reads that waited for one storage request resume
/// together. It drains by itself, so nothing is refused.
const BURST_DURATION_MAX: Duration = Duration::from_secs(5);

/// The approximate cost of a request outside its handler, mostly for HTTP.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(50);

/// The interval at which idle accounts are removed.
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

/// An unused account is idle below this multiple of the target load.
const IDLE_LOAD_RATIO: f64 = 0.05;

/// How a node divides its cores between namespaces.
#[derive(Clone, Copy, Debug)]
pub struct FairnessConfig {
    /// The number of cores that one namespace's reads may occupy at once.
    pub core_count: usize,
    /// The load of one namespace's reads on one node, in cores, above which it gets more replicas.
    pub target_load: f64,
}

impl FairnessConfig {
    /// Returns the settings for a node with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        Self { core_count, target_load: core_count as f64 / 3.0 }
    }

    /// Returns the load above which an account yields to the others.
    pub(crate) fn get_heavy_load(&self) -> f64 {
        self.target_load / 2.0
    }

    /// Returns the total load above which a node has no cores to spare for a hot namespace.
    pub(crate) fn get_busy_load(&self) -> f64 {
        self.core_count as f64 / 2.0
    }
}

/// The CPU accounts of the namespaces that were used in about the last second. Writes have accounts
/// of their own, so that they do not queue behind their namespace's reads.
pub(crate) struct Fairness {
    runtime: Runtime,
    pub(crate) config: FairnessConfig,
    read_accounts: Mutex<AccountTable>,
    write_accounts: Mutex<AccountTable>,
}

#[derive(Default)]
struct AccountTable {
    accounts: BTreeMap<NamespaceName, Arc<CpuAccount>>,
    next_pruning_at: Instant,
}

impl Fairness {
    pub(crate) fn new(runtime: Runtime, config: FairnessConfig) -> Self {
        Self { runtime, config, read_accounts: Mutex::default(), write_accounts: Mutex::default() }
    }

    /// Returns the cores that the reads of namespace `name` keep busy on this node.
    pub(crate) fn get_read_load(&self, name: &NamespaceName) -> f64 {
        let table = self.read_accounts.lock();
        let account = table.accounts.get(name);
        account.map_or(0.0, |account| account.get_load(self.runtime.now()))
    }

    /// Returns whether a new read of namespace `name` would wait long for a core.
    pub(crate) fn has_read_backlog(&self, name: &NamespaceName) -> bool {
        let (table, now) = (self.read_accounts.lock(), self.runtime.now());
        table.accounts.get(name).is_some_and(|account| account.get_queue_delay(now) > BACKLOG_DELAY)
    }

    /// Returns whether the reads of namespace `name` use many cores, or would if they got them.
    pub(crate) fn is_namespace_hot(&self, name: &NamespaceName) -> bool {
        self.get_read_load(name) > self.config.get_heavy_load() || self.has_read_backlog(name)
    }

    /// Returns whether the reads of all namespaces leave too few cores for another replica.
    pub(crate) fn is_node_busy(&self) -> bool {
        self.sum_read_loads() > self.config.get_busy_load()
    }

    pub(crate) fn sum_read_loads(&self) -> f64 {
        let (table, now) = (self.read_accounts.lock(), self.runtime.now());
        table.accounts.values().map(|account| account.get_load(now)).sum()
    }

    /// Runs the `handler` of a read on behalf of namespace `name`.
    pub(crate) async fn run_read<F: Future>(
        &self,
        name: &NamespaceName,
        handler: F,
    ) -> Result<F::Output, ApiError> {
        let now = self.runtime.now();
        let account = self.charge_request(&self.read_accounts, name, now);
        if account.get_queue_delay(now) > QUEUE_DELAY_MAX
            && account.get_queue_age(now) > BURST_DURATION_MAX
        {
            return Err(ApiError::new(
                ErrorKind::Overloaded,
                format!("queries to namespace '{name}' have waited for over {QUEUE_DELAY_MAX:?}"),
            ));
        }
        Ok(self.runtime.run_accounted(&account, handler).await)
    }

    /// Runs the `handler` of a write on behalf of namespace `name`. Its deadline bounds the queue.
    pub(crate) async fn run_write<F: Future>(&self, name: &NamespaceName, handler: F) -> F::Output {
        let account = self.charge_request(&self.write_accounts, name, self.runtime.now());
        self.runtime.run_accounted(&account, handler).await
    }

    /// Charges the overhead of a request to the account of `name` in `table`, and returns it.
    fn charge_request(
        &self,
        table: &Mutex<AccountTable>,
        name: &NamespaceName,
        now: Instant,
    ) -> Arc<CpuAccount> {
        let FairnessConfig { core_count, target_load } = self.config;
        let mut table = table.lock();
        if now >= table.next_pruning_at {
            table.next_pruning_at = now + PRUNING_INTERVAL;
            table.accounts.retain(|_, account| {
                Arc::strong_count(account) > 1
                    || account.get_load(now) > IDLE_LOAD_RATIO * target_load
            });
        }
        let create_account = || CpuAccount::new(core_count, self.config.get_heavy_load()).into();
        let account = table.accounts.entry(name.clone()).or_insert_with(create_account);
        account.charge_time(REQUEST_OVERHEAD, now);
        account.clone()
    }
}
