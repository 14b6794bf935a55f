//! The CPU time that each tenant has used recently.

use std::collections::BTreeMap;
use std::time::Duration;

use super::load_ranking::find_light_load_max;
use crate::instant::Instant;
use crate::moving_rate::MovingRate;
use crate::queue::Holder;

/// Idle loads are removed once in the time constant of their average.
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

/// A load below this fraction of the heavy one counts as idle.
const PRUNED_LOAD_DIVISOR: f64 = 10.0;

const RANKING_INTERVAL: Duration = Duration::from_millis(100);

/// Exclusive turns cost a saturated node a few percent, so they end this long after a light read.
const EXCLUSIVE_TURN_PERIOD: Duration = Duration::from_secs(1);

/// A tenant's group is its remainder by this number, and so the slot of its namespace.
const TENANT_GROUP_COUNT: usize = 16_384;

/// A tenant is *slow* after a function on a thread pool has taken this much CPU time. The period
/// exceeds the wait of such a tenant for its next turn, in which its load decays.
pub(super) const SLOW_FUNCTION_TIME_MIN: Duration = Duration::from_millis(100);
const SLOW_TENANT_PERIOD: Duration = Duration::from_secs(60);

/// How a node divides its cores between tenants. A *load* is a number of busy cores.
#[derive(Clone, Copy, Debug)]
pub struct LoadConfig {
    /// The number of cores that one tenant may occupy at once.
    pub core_count: usize,
    /// The load of one tenant's reads on one node, above which it gets more replicas.
    pub target_load: f64,
}

impl LoadConfig {
    /// Returns the settings for a node with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        Self { core_count, target_load: core_count as f64 / 3.0 }
    }

    /// Returns the load above which a tenant yields to the others. On a busy node, less suffices.
    pub fn get_heavy_load(&self) -> f64 {
        self.target_load / 2.0
    }

    /// Returns the total load above which a node has no cores to spare for another tenant.
    pub fn get_busy_load(&self) -> f64 {
        self.core_count as f64 / 2.0
    }
}

/// Reads and writes have separate queues and loads, so that neither starves the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestKind {
    /// A request that commits nothing.
    Read,
    /// A request that commits.
    Write,
}

pub(super) struct LoadTable {
    config: LoadConfig,
    loads: BTreeMap<(RequestKind, u64), MovingRate<1>>,
    /// The reads of each API key.
    key_loads: BTreeMap<u64, MovingRate<1>>,
    /// The load above which the reads of a tenant are heavy now.
    heavy_load: f64,
    /// The reads of an API key below this load do not yield to other light ones.
    light_key_load_max: f64,
    next_ranking_at: Instant,
    exclusive_turns_until: Instant,
    /// The time until which each slow tenant stays so.
    slow_tenants: BTreeMap<(RequestKind, u64), Instant>,
    /// The time until which each group of tenants counts as answered. Empty before the first answer.
    answered_groups: Vec<Instant>,
    /// The reads of all tenants that are not heavy, and all forwarding.
    pub(super) light_read_load: MovingRate<1>,
    pub(super) heavy_read_load: MovingRate<1>,
    next_pruning_at: Instant,
    /// The CPU seconds of each group of tenants since they were last taken. Empty while all are zero.
    pub(super) group_seconds: Vec<f32>,
}

impl LoadTable {
    pub(super) fn new(config: LoadConfig) -> Self {
        Self {
            config,
            loads: BTreeMap::new(),
            key_loads: BTreeMap::new(),
            heavy_load: config.get_heavy_load(),
            light_key_load_max: 0.0,
            next_ranking_at: Instant::default(),
            exclusive_turns_until: Instant::default(),
            slow_tenants: BTreeMap::new(),
            answered_groups: Vec::new(),
            light_read_load: MovingRate::default(),
            heavy_read_load: MovingRate::default(),
            next_pruning_at: Instant::default(),
            group_seconds: Vec::new(),
        }
    }

    pub(super) fn get_load(&self, kind: RequestKind, tenant: u64, now: Instant) -> f64 {
        self.loads.get(&(kind, tenant)).map_or(0.0, |load| load.get_rate(now))
    }

    pub(super) fn sum_read_loads(&self, now: Instant) -> f64 {
        self.loads.range(..(RequestKind::Write, 0)).map(|(_, load)| load.get_rate(now)).sum()
    }

    /// Returns whether the light tenants together could overload the node. The threshold follows the
    /// heavy ones' load, since other work or other processes may take most of the cores.
    pub(super) fn is_light_load_high(&self, now: Instant) -> bool {
        let target_load = self.config.target_load;
        self.light_read_load.get_rate(now)
            > self.heavy_read_load.get_rate(now).clamp(target_load / 8.0, target_load)
    }

    pub(super) fn is_heavy_tenant(&self, kind: RequestKind, tenant: u64, now: Instant) -> bool {
        self.get_load(kind, tenant, now)
            > match kind {
                RequestKind::Read => self.heavy_load,
                RequestKind::Write => self.config.get_heavy_load(),
            }
    }

    /// Returns whether a new read of `holder` lets the ready tasks run first.
    pub(super) fn should_yield(&self, holder: Holder, has_backlog: bool, now: Instant) -> bool {
        let key_load = self.key_loads.get(&holder.api_key).map_or(0.0, |load| load.get_rate(now));
        self.is_heavy_tenant(RequestKind::Read, holder.tenant, now)
            || key_load >= self.light_key_load_max && (has_backlog || self.is_light_load_high(now))
    }

    /// Records a read that does not yield, for whose sake the others take exclusive turns.
    pub(super) fn record_light_read(&mut self, now: Instant) {
        self.exclusive_turns_until = now + EXCLUSIVE_TURN_PERIOD;
    }

    pub(super) fn needs_exclusive_turns(&self, now: Instant) -> bool {
        now < self.exclusive_turns_until
    }

    fn rank_loads(&mut self, now: Instant) {
        // The handlers may get only half of a saturated node, so the budgets follow their total. One
        // tenant with a third of it is the only heavy one. Light keys never yield, so they get less.
        let (total_load, heavy_load) = (self.sum_read_loads(now), self.config.get_heavy_load());
        let is_busy = total_load > self.config.target_load;
        let tenant_loads = self.loads.range(..(RequestKind::Write, 0)).filter(|_| is_busy);
        let tenant_loads = tenant_loads.map(|(_, load)| load.get_rate(now));
        self.heavy_load = find_light_load_max(tenant_loads, total_load * 2.0 / 3.0)
            .map_or(heavy_load, |load| load.clamp(heavy_load / PRUNED_LOAD_DIVISOR, heavy_load));
        let key_loads = self.key_loads.values().filter(|_| is_busy).map(|load| load.get_rate(now));
        self.light_key_load_max = find_light_load_max(key_loads, total_load / 3.0)
            .map_or(0.0, |load| load.min(heavy_load));
    }

    pub(super) fn is_slow_tenant(&self, kind: RequestKind, tenant: u64, now: Instant) -> bool {
        self.slow_tenants.get(&(kind, tenant)).is_some_and(|&expiry| now < expiry)
    }

    /// Returns whether a read of `tenant` has recently run to its end, and so would have shown it to
    /// be slow.
    pub(super) fn has_recent_answer(&self, tenant: u64, now: Instant) -> bool {
        let expiry = self.answered_groups.get(tenant as usize % TENANT_GROUP_COUNT);
        expiry.is_some_and(|&expiry| now < expiry)
    }

    pub(super) fn record_answer(&mut self, tenant: u64, now: Instant) {
        self.answered_groups.resize(TENANT_GROUP_COUNT, Instant::default());
        self.answered_groups[tenant as usize % TENANT_GROUP_COUNT] = now + SLOW_TENANT_PERIOD;
    }

    /// Records the `cpu_time` of one function on a thread pool.
    pub(super) fn record_function(
        &mut self,
        kind: RequestKind,
        tenant: u64,
        cpu_time: Duration,
        now: Instant,
    ) {
        if cpu_time >= SLOW_FUNCTION_TIME_MIN {
            self.slow_tenants.insert((kind, tenant), now + SLOW_TENANT_PERIOD);
        }
    }

    pub(super) fn charge_time(
        &mut self,
        kind: RequestKind,
        Holder { tenant, api_key }: Holder,
        duration: Duration,
        now: Instant,
    ) {
        self.group_seconds.resize(TENANT_GROUP_COUNT, 0.0);
        self.group_seconds[tenant as usize % TENANT_GROUP_COUNT] += duration.as_secs_f32();
        if now >= self.next_pruning_at {
            self.next_pruning_at = now + PRUNING_INTERVAL;
            let idle_load = self.config.get_heavy_load() / PRUNED_LOAD_DIVISOR;
            self.loads.retain(|_, load| load.get_rate(now) > idle_load);
            self.key_loads.retain(|_, load| load.get_rate(now) > idle_load / PRUNED_LOAD_DIVISOR);
            self.slow_tenants.retain(|_, expiry| now < *expiry);
        }
        if now >= self.next_ranking_at {
            self.next_ranking_at = now + RANKING_INTERVAL;
            self.rank_loads(now);
        }
        let load = self.loads.entry((kind, tenant)).or_default();
        load.add_amount(duration.as_secs_f64(), now);
        if kind == RequestKind::Read {
            let total_load = match load.get_rate(now) > self.heavy_load {
                true => &mut self.heavy_read_load,
                false => &mut self.light_read_load,
            };
            total_load.add_amount(duration.as_secs_f64(), now);
            self.key_loads.entry(api_key).or_default().add_amount(duration.as_secs_f64(), now);
        }
    }
}
