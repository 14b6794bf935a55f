//! Keeps the routes of the namespaces that this node coordinates.
//!
//! While queries arrive, a coordinator asks the candidates of each object for a report twice a second.
//! The same message tells those that are assigned to load it. An idle namespace sends nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member, RoutingMap};
use coldtier_engine::{
    NamespaceName, ReadMode, ScanPart, ScatteredHead, Unit, UnitObject, UnitSet, WorkerRole,
};
use coldtier_runtime::{ExpiringMap, Instant};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;

use super::assignment::{
    Candidate, ObjectLoad, ObjectRoute, assign_objects, count_choices, count_copies, is_hot,
};
use super::health::WorkerHealth;
use super::worker::Worker;
use crate::rpc::{ObjectDemand, ObjectReport, ObjectRequest, PeerClient, PeerMessage};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// The longest wait of a query for the first reports on an object: a LAN round trip with a new
/// connection. Without them, its tasks go where a cold cluster would have the object.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_millis(10);

/// A node that runs fewer subqueries a second on an object has stopped serving it.
const SERVING_QUERY_RATE_MIN: f32 = 0.5;

const PLACEMENT_LIFETIME: Duration = Duration::from_secs(10);
const PLACEMENT_COUNT_MAX: u64 = 256;

/// A commit waits this long for workers to load its objects, plus their transfer at this rate.
const STAGING_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const STAGING_BYTES_PER_SECOND_MIN: f64 = 25e6;
/// Covers the commit that follows the staging.
const STAGED_LIFETIME: Duration = Duration::from_secs(10);
const STAGING_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A unit, and the nodes that may search it in the order of attempts. This node is one of them.
#[derive(Clone)]
pub(super) struct UnitRoute {
    pub(super) unit: Arc<Unit>,
    pub(super) part: Option<ScanPart>,
    pub(super) candidates: Arc<[Candidate]>,
}

/// What this node knows about the objects of one namespace.
#[derive(Default)]
struct Placement {
    /// The units of the newest head that a query has used.
    units: Option<Arc<UnitSet>>,
    /// By key.
    objects: BTreeMap<String, TrackedObject>,
    /// Ends when the reports that the newest object lacks have arrived.
    first_reports: Option<Shared<BoxFuture<'static, ()>>>,
    refresh_due_at: Instant,
    map_epoch: u64,
}

struct TrackedObject {
    object: UnitObject,
    /// An object that the newest head lacks is staged or pinned. It is released at this time.
    expires_at: Instant,
    is_staged: bool,
    reports: BTreeMap<Incarnation, ObjectReport>,
    /// Empty until the first assignment.
    candidates: Arc<[Candidate]>,
}

type SharedPlacement = Arc<Mutex<Placement>>;

pub(super) struct Placements {
    peers: PeerClient,
    worker: Arc<Worker>,
    health: Arc<WorkerHealth>,
    target_load: f64,
    placements: ExpiringMap<NamespaceName, SharedPlacement>,
}

impl Placement {
    /// Returns whether `object` is new.
    fn track_object(&mut self, object: &UnitObject, expires_at: Instant) -> bool {
        if let Some(tracked) = self.objects.get_mut(&object.key) {
            tracked.expires_at = expires_at;
            return false;
        }
        let (reports, candidates) = Default::default();
        let tracked = TrackedObject {
            object: object.clone(),
            expires_at,
            is_staged: false,
            reports,
            candidates,
        };
        self.objects.insert(object.key.clone(), tracked);
        true
    }

    fn track_units(&mut self, head: &ScatteredHead) -> Arc<UnitSet> {
        let set = head.create_units(self.units.as_ref());
        if self.units.as_ref().is_none_or(|known| known.sequence <= set.sequence) {
            self.units = Some(set.clone());
        }
        set
    }

    /// Returns the units of `head`, and whether one of their objects is new.
    fn track_head(&mut self, head: &ScatteredHead, now: Instant) -> (Arc<UnitSet>, bool) {
        let set = self.track_units(head);
        let objects = set.units.iter().filter_map(|unit| unit.get_object());
        let new_count =
            objects.filter(|object| self.track_object(object, now + 2 * REFRESH_INTERVAL)).count();
        (set, new_count > 0)
    }
}

impl Placements {
    pub(super) fn new(
        peers: &PeerClient,
        worker: &Arc<Worker>,
        health: &Arc<WorkerHealth>,
        target_load: f64,
    ) -> Arc<Self> {
        Arc::new(Self {
            peers: peers.clone(),
            worker: worker.clone(),
            health: health.clone(),
            target_load,
            placements: ExpiringMap::new(&peers.runtime, PLACEMENT_LIFETIME, PLACEMENT_COUNT_MAX),
        })
    }

    fn open_placement(&self, head: &ScatteredHead) -> SharedPlacement {
        self.placements.visit_or_insert(head.get_name(), 1, Arc::default, |shared| shared.clone())
    }

    /// Returns the route of each unit of `head`.
    pub(super) async fn route_units(
        self: &Arc<Self>,
        head: &ScatteredHead,
        mode: ReadMode,
    ) -> Vec<UnitRoute> {
        if !head.has_workers() {
            return self.route_locally(head);
        }
        let (shared, now) = (self.open_placement(head), self.peers.runtime.now());
        let (set, first_reports) = {
            let mut placement = shared.lock();
            let (set, has_new_object) = placement.track_head(head, now);
            let is_due = now >= placement.refresh_due_at
                || placement.map_epoch != self.peers.cluster.get_map().get_epoch();
            if has_new_object || is_due {
                let demand = match mode {
                    ReadMode::Foreground if !has_new_object => ObjectDemand::Used,
                    _ => ObjectDemand::None,
                };
                let refresh = self.start_refresh(&shared, &mut placement, demand);
                if has_new_object {
                    placement.first_reports = Some(self.limit_first_wait(&shared, refresh));
                }
            }
            (set, placement.first_reports.clone())
        };
        if let Some(first_reports) = first_reports {
            first_reports.await;
        }
        let placement = shared.lock();
        let local_candidates: Arc<[Candidate]> =
            [self.create_local_candidate(ObjectReport::default())].into();
        let create_route = |unit: &Arc<Unit>| {
            let tracked = unit.get_object().and_then(|object| placement.objects.get(&object.key));
            let candidates = tracked.map_or(&local_candidates, |tracked| &tracked.candidates);
            UnitRoute { unit: unit.clone(), part: None, candidates: candidates.clone() }
        };
        set.units.iter().map(create_route).collect()
    }

    /// Returns a future that ends with `refresh`, or else assigns from the reports so far.
    fn limit_first_wait(
        self: &Arc<Self>,
        shared: &SharedPlacement,
        refresh: impl Future<Output = ()> + Send + 'static,
    ) -> Shared<BoxFuture<'static, ()>> {
        let (placements, shared) = (Arc::downgrade(self), Arc::downgrade(shared));
        let runtime = self.peers.runtime.clone();
        let deadline = runtime.now() + FIRST_REPORT_TIMEOUT;
        let wait = async move {
            if runtime.run_until(deadline, refresh).await.is_err()
                && let Some((placements, shared)) = placements.upgrade().zip(shared.upgrade())
            {
                placements.assign_workers(&mut shared.lock());
            }
        };
        wait.boxed().shared()
    }

    /// Implements [`coldtier_engine::UnitClient::prefetch_units`].
    pub(super) async fn prefetch_units(self: &Arc<Self>, head: &ScatteredHead) {
        let shared = self.open_placement(head);
        for demand in [ObjectDemand::None, ObjectDemand::Required] {
            let refresh = {
                let mut placement = shared.lock();
                placement.track_head(head, self.peers.runtime.now());
                self.start_refresh(&shared, &mut placement, demand)
            };
            refresh.await;
        }
    }

    /// Implements [`coldtier_engine::UnitClient::stage_units`].
    pub(super) async fn stage_units(
        self: &Arc<Self>,
        head: &ScatteredHead,
        objects: Vec<UnitObject>,
    ) {
        let runtime = &self.peers.runtime;
        let byte_count: u64 = objects.iter().map(|object| object.object.length).sum();
        let transfer_time = byte_count as f64 / STAGING_BYTES_PER_SECOND_MIN;
        let deadline = runtime.now() + STAGING_TIMEOUT_MIN + Duration::from_secs_f64(transfer_time);
        for round_index in 0.. {
            let shared = self.open_placement(head);
            let refresh = {
                let (mut placement, now) = (shared.lock(), runtime.now());
                placement.track_head(head, now);
                for object in &objects {
                    placement.track_object(object, now + STAGED_LIFETIME);
                    // The first reports show which node has built it.
                    placement.objects.entry(object.key.clone()).and_modify(|tracked| {
                        tracked.is_staged = round_index > 0;
                    });
                }
                self.start_refresh(&shared, &mut placement, ObjectDemand::None)
            };
            refresh.await;
            let is_loaded = |object: &UnitObject| {
                shared.lock().objects.get(&object.key).is_some_and(|tracked| {
                    // A worker whose cache is too small stops loading before it is warm.
                    let has_ended =
                        |c: &Candidate| c.is_warm() || round_index > 0 && !c.report.is_loading;
                    tracked.candidates.iter().all(|c| !c.is_assigned || has_ended(c))
                })
            };
            if objects.iter().all(is_loaded) || runtime.now() >= deadline {
                return;
            }
            if round_index > 0 {
                runtime.sleep(STAGING_POLL_INTERVAL).await;
            }
        }
    }

    /// Asks all candidates for reports in the background, and then assigns the objects again. The
    /// returned future ends with that. Those that are assigned now get `demand`.
    fn start_refresh(
        self: &Arc<Self>,
        shared: &SharedPlacement,
        placement: &mut Placement,
        demand: ObjectDemand,
    ) -> impl Future<Output = ()> + Send + use<> {
        let now = self.peers.runtime.now();
        placement.refresh_due_at = now + REFRESH_INTERVAL;
        let expired_objects = Vec::from_iter(
            placement.objects.extract_if(.., |_, tracked| now >= tracked.expires_at),
        );
        self.health.prune_workers(now);
        self.assign_workers(placement);
        let mut requests = BTreeMap::<Incarnation, (Member, Vec<ObjectRequest>)>::new();
        let mut add_request = |member: &Member, object: &UnitObject, demand| {
            let entry = requests.entry(member.incarnation);
            let (_, objects) = entry.or_insert_with(|| (member.clone(), Vec::new()));
            objects.push(ObjectRequest { object: object.clone(), demand });
        };
        for (_, TrackedObject { object, candidates, .. }) in &expired_objects {
            candidates.iter().for_each(|c| add_request(&c.member, object, ObjectDemand::Released));
        }
        for tracked in placement.objects.values_mut() {
            let is_staged = std::mem::take(&mut tracked.is_staged);
            // Two loads would share the store's capacity, so a spare copy follows the first.
            let has_warm_copy = tracked.candidates.iter().any(Candidate::is_warm);
            for candidate in &*tracked.candidates {
                let demand = match candidate.is_assigned {
                    true if is_staged => ObjectDemand::Required,
                    true if has_warm_copy || candidate.is_serving => demand,
                    _ => ObjectDemand::None,
                };
                add_request(&candidate.member, &tracked.object, demand);
            }
        }
        let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
        let (placements, shared) = (self.clone(), shared.clone());
        self.peers.runtime.spawn(async move {
            let collect = |(member, objects)| placements.collect_reports(&shared, member, objects);
            join_all(requests.into_values().map(collect)).await;
            placements.assign_workers(&mut shared.lock());
            drop(sender);
        });
        receiver.map(drop)
    }

    async fn collect_reports(
        &self,
        shared: &SharedPlacement,
        member: Member,
        objects: Vec<ObjectRequest>,
    ) {
        let PeerClient { runtime, cluster } = &self.peers;
        let keys = Vec::from_iter(objects.iter().map(|request| request.object.key.clone()));
        let reports = if member.incarnation == cluster.get_incarnation() {
            Some(self.worker.report_objects(&objects))
        } else {
            let (message, deadline) =
                (PeerMessage::ReportObjects { objects }, runtime.now() + REPORT_TIMEOUT);
            self.peers.send_message::<Vec<ObjectReport>>(&member, &message, deadline).await
        };
        let Some(reports) = reports else {
            // A busy node may be late, and moving its objects would add to the cluster's load.
            if !cluster.is_available(&member).await {
                self.health.record_failure(member.incarnation, runtime.now());
            }
            return;
        };
        self.health.record_report(member.incarnation);
        let mut placement = shared.lock();
        for (key, report) in keys.iter().zip(reports) {
            if let Some(tracked) = placement.objects.get_mut(key) {
                tracked.reports.insert(member.incarnation, report);
            }
        }
    }

    fn assign_workers(&self, placement: &mut Placement) {
        let map = self.peers.cluster.get_map();
        placement.map_epoch = map.get_epoch();
        let sum_reports = |tracked: &TrackedObject, get_value: fn(&ObjectReport) -> f32| {
            tracked.reports.values().map(get_value).sum::<f32>()
        };
        let mut tracked_objects = placement.objects.values();
        let is_hot = tracked_objects.any(|tracked| is_hot(sum_reports(tracked, |r| r.query_rate)));
        let node_count = map.list_eligible_members().len();
        let total_load: f32 = placement.objects.values().map(|t| sum_reports(t, |r| r.load)).sum();
        let create_route = |tracked: &TrackedObject| {
            let is_copy =
                |r: &&ObjectReport| r.is_loading || r.query_rate >= SERVING_QUERY_RATE_MIN;
            let load = sum_reports(tracked, |r| r.load);
            let usage = ObjectLoad {
                load,
                copy_count: tracked.reports.values().filter(is_copy).count(),
                node_share: load / total_load * node_count as f32,
            };
            let copy_count = count_copies(is_hot, usage, self.target_load);
            let candidates = self.list_candidates(&map, tracked, count_choices(copy_count));
            ObjectRoute { length: tracked.object.object.length, copy_count, candidates }
        };
        let mut routes = Vec::from_iter(placement.objects.values().map(create_route));
        assign_objects(&mut routes, node_count);
        for (tracked, ObjectRoute { candidates, .. }) in placement.objects.values_mut().zip(routes)
        {
            tracked
                .reports
                .retain(|&node, _| candidates.iter().any(|c| c.member.incarnation == node));
            tracked.candidates = candidates.into();
        }
    }

    /// Returns the first `choice_count` healthy nodes of the rendezvous order with the failed ones
    /// between them, the other members that are warm, and this node.
    fn list_candidates(
        &self,
        map: &RoutingMap,
        tracked: &TrackedObject,
        choice_count: usize,
    ) -> Vec<Candidate> {
        let now = self.peers.runtime.now();
        let create_candidate = |member: &Member, is_chosen: bool| {
            let has_failed = self.health.has_failed(member.incarnation, now);
            let mut report = tracked.reports.get(&member.incarnation).copied().unwrap_or_default();
            if has_failed {
                report.cached_share = 0.0;
            }
            Candidate { is_eligible: is_chosen && !has_failed, ..Candidate::new(member, report) }
        };
        let mut candidates = Vec::<Candidate>::new();
        for member in map.select_workers(&tracked.object.key, 2 * choice_count) {
            if candidates.iter().filter(|candidate| candidate.is_eligible).count() < choice_count {
                candidates.push(create_candidate(member, true));
            }
        }
        let local_member = self.peers.cluster.get_identity();
        let warm_members = tracked.reports.keys().filter_map(|&node| map.find_member(node));
        for member in warm_members.chain([&local_member]) {
            let mut candidate = create_candidate(member, false);
            if !candidate.is_warm() && candidates.iter().any(|other| other.is_eligible) {
                candidate.role = WorkerRole::Helper;
            }
            if (candidate.is_warm() || member.incarnation == local_member.incarnation)
                && candidates.iter().all(|other| other.member.incarnation != member.incarnation)
            {
                candidates.push(candidate);
            }
        }
        candidates
    }

    fn create_local_candidate(&self, report: ObjectReport) -> Candidate {
        Candidate { is_serving: true, ..Candidate::new(&self.peers.cluster.get_identity(), report) }
    }

    /// Routes a `head` without workers, whose objects this node caches.
    fn route_locally(&self, head: &ScatteredHead) -> Vec<UnitRoute> {
        let shared = self.open_placement(head);
        let set = shared.lock().track_units(head);
        let create_route = |unit: &Arc<Unit>| {
            let report =
                unit.get_object().map(|o| self.worker.report_object(o, ObjectDemand::None));
            let candidates = [self.create_local_candidate(report.unwrap_or_default())].into();
            UnitRoute { unit: unit.clone(), part: None, candidates }
        };
        set.units.iter().map(create_route).collect()
    }
}
