//! The owner's record of the replicas of one namespace, and its decisions. Callers supply the time.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::SegmentObject;
use coldtier_index::plan::SegmentName;
use coldtier_runtime::Instant;
use coldtier_runtime::LoadConfig;

use super::directory::ServerList;
use super::load::get_hot_load;
use crate::rpc::ReplicaReport;

/// Bounds the copies of a namespace, and the updates that its owner sends for each commit.
pub(crate) const REPLICA_COUNT_MAX: usize = 32;

/// The nodes that may load a namespace at once without serving it, the owner included.
const LOADING_COUNT_MAX: usize = 2;

/// A cold server gets this share of the target load. The load omits the CPU time of its storage
/// requests, and it must also load the namespace.
const COLD_LOAD_RATIO: f64 = 1.0 / 3.0;

/// The set shrinks only if the remaining servers stay below this multiple of the target load.
const SHRINK_RATIO: f64 = 0.7;

/// A server forwards its clients' queries above this multiple of the servers' mean load.
const IMBALANCE_RATIO_MAX: f64 = 1.25;

/// The set changes only after the load has required it for this long. A replica is costly to load.
const GROWTH_DELAY: Duration = Duration::from_millis(500);
const SHRINK_DELAY: Duration = Duration::from_secs(30);

/// The owner takes queries for this long after a replica has reported a backlog.
const BACKLOG_LIFETIME: Duration = Duration::from_secs(2);

/// An owner counts as busy for this long after it was, and after it has inherited replicas: it then
/// has the writes and merges that waited for the failover.
const BUSY_LIFETIME: Duration = Duration::from_secs(5);

/// A replica that has not reported for this long is removed.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

/// The nodes that serve a pinned namespace, its owner included.
pub(crate) struct PinningStatus {
    pub(crate) server_count: usize,
    pub(crate) loaded_count: usize,
    /// The share of their cores that its reads keep busy.
    pub(crate) utilization: f64,
}

pub(super) struct ReplicaSet {
    config: LoadConfig,
    /// The cores that the namespace's reads keep busy on the owner.
    owner_load: f64,
    /// The owner's other busy cores, as for writes, compaction and other namespaces.
    other_load: f64,
    /// The owner has loaded the namespace. It caches the objects of its own commits.
    pub(super) is_owner_loaded: bool,
    /// No server has the namespace, and its queries cannot wait for the load.
    is_load_long: bool,
    /// The nodes that can load the namespace at once.
    pub(super) parallel_load_count: usize,
    /// The namespace's reads wait long for a core on the owner.
    pub(super) has_owner_backlog: bool,
    /// The replicas that the namespace has without any load.
    pub(super) pinned_count: usize,
    /// The latest report of each replica, and when it expires.
    reports: BTreeMap<Incarnation, (ReplicaReport, Instant)>,
    backlog_expires_at: Instant,
    /// When a loaded replica last reported that it has no backlog.
    spare_capacity_at: Instant,
    owner_busy_until: Instant,
    may_grow_at: Instant,
    may_shrink_at: Instant,
    /// The replicas that leave at their next report. They are counted once for each shrink, since
    /// the load of one that has left takes seconds to appear in the reports of the others.
    excess_count: usize,
    /// The objects whose commit waits for the replicas.
    pub(super) staged_objects: Vec<SegmentObject>,
}

impl ReplicaSet {
    pub(super) fn new(config: LoadConfig, now: Instant) -> Self {
        Self {
            config,
            other_load: 0.0,
            owner_load: 0.0,
            is_owner_loaded: false,
            is_load_long: false,
            parallel_load_count: 0,
            has_owner_backlog: false,
            pinned_count: 0,
            reports: BTreeMap::new(),
            spare_capacity_at: now,
            owner_busy_until: now,
            backlog_expires_at: now,
            may_grow_at: now + GROWTH_DELAY,
            may_shrink_at: now + SHRINK_DELAY,
            excess_count: 0,
            staged_objects: Vec::new(),
        }
    }

    /// Adds a `server` of the previous owner's list. It counts as loaded until it has had time to
    /// learn of the new `owner`, so it keeps its queries and commits wait for it.
    pub(super) fn inherit_server(&mut self, server: Incarnation, owner: Incarnation, now: Instant) {
        self.owner_busy_until = now + BUSY_LIFETIME;
        if server != owner {
            let report = ReplicaReport { is_loaded: true, ..ReplicaReport::default() };
            self.reports.insert(server, (report, now + 2 * REPORT_LIFETIME));
        }
    }

    /// Records whether the owner lacks much of the namespace. The replicas are taken to lack it too
    /// if `was_cache_lost`, and not after a failover.
    pub(super) fn update_owner_cache(&mut self, is_load_long: bool, was_cache_lost: bool) {
        self.is_load_long = is_load_long
            && (self.is_load_long || was_cache_lost || self.iter_loaded().next().is_none());
    }

    /// Returns whether the namespace needs more servers than the owner during a long load, and the
    /// store can supply them. Then all replicas start at once, and take queries before they are loaded.
    pub(super) fn is_cold(&self) -> bool {
        self.is_load_long
            && self.parallel_load_count > 2 * LOADING_COUNT_MAX
            && (self.has_owner_backlog
                || self.sum_loads() > self.config.get_heavy_load()
                || self.iter_loaded().next().is_some())
    }

    /// Records the owner's load and removes silent replicas. Returns whether the set is still needed.
    pub(super) fn update_load(&mut self, owner_load: f64, process_load: f64, now: Instant) -> bool {
        self.owner_load = owner_load;
        self.other_load = (process_load - owner_load).max(0.0);
        if self.has_owner_backlog || self.other_load > self.config.get_busy_load() {
            self.owner_busy_until = now + BUSY_LIFETIME;
        }
        // The owner's own backlog delays the reports, and removing the replicas would increase it.
        let extension = if self.has_owner_backlog { BACKLOG_LIFETIME } else { Duration::ZERO };
        self.reports.retain(|_, (_, expires_at)| now < *expires_at + extension);
        if self.count_required(1.0) <= self.reports.len() {
            self.may_grow_at = now + GROWTH_DELAY;
        }
        let excess_count = self.reports.len().saturating_sub(self.count_required(SHRINK_RATIO));
        if excess_count == 0 || now >= self.may_shrink_at {
            (self.excess_count, self.may_shrink_at) = (excess_count, now + SHRINK_DELAY);
        }
        !self.reports.is_empty()
            || self.pinned_count > 0
            || self.has_owner_backlog
            || owner_load > SHRINK_RATIO * get_hot_load(self.config)
    }

    /// Records the `report` of `replica`, and returns `false` if that node is no longer needed. An
    /// unknown replica joins the set, so the replicas outlast a change of the owner.
    pub(super) fn accept_report(
        &mut self,
        replica: Incarnation,
        report: ReplicaReport,
        now: Instant,
    ) -> bool {
        if report.is_loaded && !report.has_backlog {
            self.spare_capacity_at = now;
        }
        // A busy owner answers checks late, and each late reply releases a burst of queries.
        let is_sustained = now >= self.spare_capacity_at + GROWTH_DELAY;
        if report.has_backlog && (is_sustained || now >= self.owner_busy_until) {
            self.backlog_expires_at = now + BACKLOG_LIFETIME;
        }
        if self.excess_count > 0 {
            self.excess_count -= usize::from(self.reports.remove(&replica).is_some());
            return false;
        }
        self.reports.insert(replica, (report, now + REPORT_LIFETIME));
        true
    }

    pub(super) fn has_replica(&self, replica: Incarnation) -> bool {
        self.reports.contains_key(&replica)
    }

    /// Adds a `replica` that may not have reported yet.
    pub(super) fn add_replica(&mut self, replica: Incarnation, now: Instant) {
        self.reports.entry(replica).or_insert((ReplicaReport::default(), now + REPORT_LIFETIME));
    }

    /// Returns the number of nodes that are loading the namespace, the owner included.
    pub(super) fn count_loading(&self) -> usize {
        self.reports.len() - self.iter_loaded().count() + usize::from(!self.is_owner_loaded)
    }

    pub(super) fn should_grow(&self, now: Instant) -> bool {
        let may_start_load = now >= self.may_grow_at
            && self.count_loading() < LOADING_COUNT_MAX
            && (self.is_owner_loaded || self.has_backlog());
        self.count_required(1.0) > self.reports.len() && (self.is_cold() || may_start_load)
    }

    /// Returns whether every replica that takes queries has cached the staged object `name`.
    pub(super) fn is_object_loaded(&self, name: SegmentName) -> bool {
        self.iter_loaded().all(|(_, report)| report.loaded_names.contains(&name))
    }

    /// Lists the loaded replicas. It adds a loaded owner if they have a backlog. It adds one that is
    /// not busy also if the load is light, or if they are too few and would be busier than it.
    /// Otherwise the owner keeps its cores for writes, compaction and head checks.
    pub(super) fn list_servers(&self, owner: Incarnation, now: Instant) -> Option<ServerList> {
        if self.is_cold() && !self.reports.is_empty() {
            let servers = self.reports.keys().copied().chain([owner]).collect();
            return Some(ServerList { servers, load_max: 0.0 });
        }
        let mut servers: Vec<_> = self.iter_loaded().map(|(replica, _)| replica).collect();
        let has_too_few = servers.len() < self.count_for_load(1.0).min(REPLICA_COUNT_MAX)
            && self.other_load * servers.len() as f64 <= self.sum_loads();
        let is_light = self.sum_loads() <= self.config.get_heavy_load();
        let is_owner_needed = now < self.backlog_expires_at
            || now >= self.owner_busy_until && (has_too_few || is_light);
        if servers.is_empty() || self.is_owner_loaded && is_owner_needed {
            servers.push(owner);
        }
        let mean_load = self.sum_loads() / servers.len() as f64;
        let load_max = IMBALANCE_RATIO_MAX * mean_load.max(self.config.target_load);
        (!self.reports.is_empty()).then_some(ServerList { servers, load_max })
    }

    /// Counts the owner as a server, since it takes the queries that the replicas cannot.
    pub(super) fn get_pinning_status(&self) -> PinningStatus {
        let server_count = self.reports.len() + 1;
        let core_count = server_count * self.config.core_count;
        PinningStatus {
            server_count,
            loaded_count: server_count - self.count_loading(),
            utilization: (self.sum_loads() / core_count as f64).min(1.0),
        }
    }

    fn iter_loaded(&self) -> impl Iterator<Item = (Incarnation, &ReplicaReport)> {
        let reports = self.reports.iter().map(|(&replica, (report, _))| (replica, report));
        reports.filter(|(_, report)| report.is_loaded)
    }

    pub(super) fn sum_loads(&self) -> f64 {
        self.owner_load + self.reports.values().map(|(report, _)| report.load).sum::<f64>()
    }

    fn has_backlog(&self) -> bool {
        self.has_owner_backlog || self.iter_loaded().any(|(_, report)| report.has_backlog)
    }

    /// A backlog requires one more replica than are loaded, since the load counts only the reads
    /// that got a core. A heavy load requires a spare replica: a failure takes one, or makes it
    /// the owner, and a replacement takes seconds to load.
    fn count_required(&self, ratio: f64) -> usize {
        if self.is_cold() {
            let count =
                self.count_for_load(ratio * COLD_LOAD_RATIO).min(self.parallel_load_count - 1);
            return count.max(self.pinned_count).min(REPLICA_COUNT_MAX);
        }
        let count_for_backlog = if self.has_backlog() { self.iter_loaded().count() + 1 } else { 0 };
        let count_for_load = self.count_for_load(ratio);
        let is_heavy = self.sum_loads() / ratio > self.config.get_heavy_load();
        let spare_count = usize::from(count_for_load > 0 && is_heavy);
        (count_for_load + spare_count)
            .max(count_for_backlog)
            .max(self.pinned_count)
            .min(REPLICA_COUNT_MAX)
    }

    /// Returns the number of replicas at which none exceeds `ratio` times the target load. A hot
    /// namespace has one even if its owner has cores to spare.
    fn count_for_load(&self, ratio: f64) -> usize {
        let load = self.sum_loads() / ratio;
        if load <= get_hot_load(self.config) {
            return 0;
        }
        (load / self.config.target_load).ceil() as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_backlog_adds_one_replica_at_a_time_although_the_load_is_low() {
        let replica = serde_json::from_str::<Incarnation>("2").unwrap();
        let mut now = Instant::default();
        let mut set = ReplicaSet::new(LoadConfig::new(3), now);
        (set.is_owner_loaded, set.has_owner_backlog) = (true, true);
        assert!(set.update_load(0.1, 3.0, now));
        assert!(!set.should_grow(now));
        now = now + GROWTH_DELAY;
        assert!(set.should_grow(now));
        set.add_replica(replica, now);
        assert!(!set.should_grow(now));

        set.has_owner_backlog = false;
        for has_backlog in [false, true] {
            let report = ReplicaReport {
                load: 0.1,
                is_loaded: true,
                has_backlog,
                ..ReplicaReport::default()
            };
            set.accept_report(replica, report, now);
            set.update_load(0.1, 3.0, now);
            assert_eq!(set.should_grow(now + GROWTH_DELAY), has_backlog);
        }
    }

    #[test]
    fn loaded_successor_lists_the_inherited_replicas_until_they_expire() {
        let [owner, replica, silent_replica] =
            ["1", "2", "3"].map(|json| serde_json::from_str::<Incarnation>(json).unwrap());
        let mut now = Instant::default();
        let mut set = ReplicaSet::new(LoadConfig::new(3), now);
        set.is_owner_loaded = true;
        for server in [owner, replica, silent_replica] {
            set.inherit_server(server, owner, now);
        }
        for expected in [vec![replica, silent_replica], vec![replica]] {
            now = now + REPORT_LIFETIME;
            set.accept_report(
                replica,
                ReplicaReport { is_loaded: true, ..ReplicaReport::default() },
                now,
            );
            set.update_load(0.0, 1.0, now);
            assert_eq!(set.list_servers(owner, now).unwrap().servers, expected);
        }
    }

    /// Returns a set whose `replica_count` loaded replicas have 0.1 cores of reads each.
    fn create_loaded_set(replica_count: usize, now: Instant) -> (ReplicaSet, Vec<Incarnation>) {
        let parse = |index: usize| serde_json::from_str(&index.to_string()).unwrap();
        let replicas = Vec::from_iter((2..2 + replica_count).map(parse));
        let mut set = ReplicaSet::new(LoadConfig::new(3), now);
        send_reports(&mut set, &replicas, now);
        (set, replicas)
    }

    /// Returns the `replicas` that stay.
    fn send_reports(
        set: &mut ReplicaSet,
        replicas: &[Incarnation],
        now: Instant,
    ) -> Vec<Incarnation> {
        let create_report =
            || ReplicaReport { load: 0.1, is_loaded: true, ..ReplicaReport::default() };
        let is_needed = |&replica: &Incarnation| set.accept_report(replica, create_report(), now);
        replicas.iter().copied().filter(is_needed).collect()
    }

    #[test]
    fn shrinking_set_keeps_the_replicas_that_its_whole_load_requires() {
        let mut now = Instant::default();
        let (mut set, mut replicas) = create_loaded_set(15, now);
        set.is_owner_loaded = true;
        for _ in 0..140 {
            now = now + Duration::from_millis(250);
            set.update_load(0.0, 0.0, now);
            replicas = send_reports(&mut set, &replicas, now);
        }
        // Three take 1.5 cores at 70% of the target, and one is the spare.
        assert_eq!(replicas.len(), 4);
    }

    #[test]
    fn long_load_lists_unloaded_replicas_after_a_cache_loss_but_not_after_a_failover() {
        let [owner, new_replica] = ["1", "99"].map(|json| serde_json::from_str(json).unwrap());
        for was_cache_lost in [false, true] {
            let now = Instant::default();
            let (mut set, _) = create_loaded_set(3, now);
            set.parallel_load_count = 16;
            set.update_owner_cache(true, was_cache_lost);
            set.update_load(1.0, 1.0, now);
            assert_eq!(set.should_grow(now), was_cache_lost);
            set.add_replica(new_replica, now);
            let list = set.list_servers(owner, now).unwrap();
            assert_eq!([list.is_cold(), list.has_server(new_replica)], [was_cache_lost; 2]);
            set.update_owner_cache(false, false);
            assert!(!set.list_servers(owner, now).unwrap().is_cold());
        }
    }

    #[test]
    fn long_load_has_no_more_servers_than_the_store_can_supply() {
        for (parallel_load_count, expected_count) in [(2, None), (16, Some(15))] {
            let now = Instant::default();
            let mut set = ReplicaSet::new(LoadConfig::new(3), now);
            set.parallel_load_count = parallel_load_count;
            set.update_owner_cache(true, true);
            set.update_load(10.0, 10.0, now);
            assert_eq!(set.is_cold().then(|| set.count_required(1.0)), expected_count);
        }
    }

    #[test]
    fn hot_namespace_has_a_replica_and_a_heavy_one_a_spare() {
        for (load, expected_count) in [(0.15, 0), (0.25, 1), (0.6, 2), (1.1, 3), (99.0, 32)] {
            let mut set = ReplicaSet::new(LoadConfig::new(3), Instant::default());
            set.update_load(load, load, Instant::default());
            assert_eq!(set.count_required(1.0), expected_count, "load {load}");
        }
    }

    #[test]
    fn busy_owner_takes_queries_only_for_a_sustained_backlog() {
        let [owner, replica] =
            ["1", "2"].map(|json| serde_json::from_str::<Incarnation>(json).unwrap());
        let now = Instant::default();
        let mut set = ReplicaSet::new(LoadConfig::new(3), now);
        (set.is_owner_loaded, set.has_owner_backlog) = (true, true);
        set.update_load(2.0, 2.5, now);
        for (time, expected) in [(now, vec![replica]), (now + GROWTH_DELAY, vec![replica, owner])] {
            let report = ReplicaReport {
                load: 0.9,
                is_loaded: true,
                has_backlog: true,
                ..ReplicaReport::default()
            };
            set.accept_report(replica, report, time);
            assert_eq!(set.list_servers(owner, time).unwrap().servers, expected);
        }
        for has_owner_backlog in [true, false] {
            set.has_owner_backlog = has_owner_backlog;
            set.update_load(2.0, 2.5, now + GROWTH_DELAY + REPORT_LIFETIME);
            assert_eq!(set.has_replica(replica), has_owner_backlog);
        }
    }

    #[test]
    fn owner_takes_queries_only_while_it_is_loaded_and_a_replica_has_a_backlog() {
        let [owner, replica] =
            ["1", "2"].map(|json| serde_json::from_str::<Incarnation>(json).unwrap());
        let now = Instant::default();
        let mut set = ReplicaSet::new(LoadConfig::new(3), now);
        let report = ReplicaReport {
            load: 0.9,
            is_loaded: true,
            has_backlog: true,
            ..ReplicaReport::default()
        };
        set.accept_report(replica, report, now);
        assert_eq!(set.list_servers(owner, now).unwrap().servers, [replica]);
        set.is_owner_loaded = true;
        assert_eq!(set.list_servers(owner, now).unwrap().servers, [replica, owner]);
        assert_eq!(set.list_servers(owner, now + BACKLOG_LIFETIME).unwrap().servers, [replica]);
    }
}
