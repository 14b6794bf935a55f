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

/// The nodes that may load a namespace at once, the owner included. They all read one bucket.
const LOADING_COUNT_MAX: usize = 2;

/// An owner that is still loading adds a replica only above this multiple of the target load.
const OVERLOAD_RATIO: f64 = 2.0;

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
            has_owner_backlog: false,
            pinned_count: 0,
            reports: BTreeMap::new(),
            spare_capacity_at: now,
            owner_busy_until: now,
            backlog_expires_at: now,
            may_grow_at: now + GROWTH_DELAY,
            may_shrink_at: now + SHRINK_DELAY,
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
        if self.count_required(SHRINK_RATIO) >= self.reports.len() {
            self.may_shrink_at = now + SHRINK_DELAY;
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
        self.reports.insert(replica, (report, now + REPORT_LIFETIME));
        let is_needed =
            now < self.may_shrink_at || self.count_required(SHRINK_RATIO) >= self.reports.len();
        if !is_needed {
            self.reports.remove(&replica);
        }
        is_needed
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
        now >= self.may_grow_at
            && self.count_required(1.0) > self.reports.len()
            && self.count_loading() < LOADING_COUNT_MAX
            && (self.is_owner_loaded || self.owner_load > OVERLOAD_RATIO * self.config.target_load)
    }

    /// Returns whether every replica that takes queries has cached the staged object `name`.
    pub(super) fn is_object_loaded(&self, name: SegmentName) -> bool {
        self.iter_loaded().all(|(_, report)| report.loaded_names.contains(&name))
    }

    /// Lists the loaded replicas. It adds a loaded owner if they have a backlog. It adds one that is
    /// not busy also if the load is light, or if they are too few and would be busier than it.
    /// Otherwise the owner keeps its cores for writes, compaction and head checks.
    pub(super) fn list_servers(&self, owner: Incarnation, now: Instant) -> Option<ServerList> {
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

    /// A backlog requires one more replica than are loaded, since the load counts only the reads
    /// that got a core. A heavy load requires a spare replica: a failure takes one, or makes it
    /// the owner, and a replacement takes seconds to load.
    fn count_required(&self, ratio: f64) -> usize {
        let has_backlog =
            self.has_owner_backlog || self.iter_loaded().any(|(_, report)| report.has_backlog);
        let count_for_backlog = if has_backlog { self.iter_loaded().count() + 1 } else { 0 };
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
