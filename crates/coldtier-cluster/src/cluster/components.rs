//! Connects a node's components, and runs their background tasks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use coldtier_runtime::{Runtime, TaskClass};
use coldtier_storage::Storage;
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;

use crate::forwarded_writes::ForwardedWrites;
use crate::health::{
    BucketMonitor, ConnectionChecker, DelayMonitor, Links, NodeHealth, PeerClient, PeerTable,
};
use crate::map::SuccessorCache;
use crate::map_sync::MapSync;
use crate::membership::{
    Coordinator, EvictionPolicy, FailureDetector, Inbox, MembershipDriver, RecordSweeper,
    TakeoverProtocol,
};
use crate::peer::{PeerTransport, SigningClient, StoreProofs};
use crate::view::View;

/// The components that the facade calls. Dropping this stops every task.
pub(super) struct Components {
    pub(super) runtime: Runtime,
    pub(super) view: Arc<View>,
    pub(super) proofs: Arc<StoreProofs>,
    pub(super) links: Arc<Links>,
    pub(super) peers: Arc<PeerClient>,
    pub(super) connections: Arc<ConnectionChecker>,
    pub(super) buckets: Arc<BucketMonitor>,
    pub(super) health: Arc<NodeHealth>,
    pub(super) inbox: Arc<Inbox>,
    pub(super) sweeper: Arc<RecordSweeper>,
    pub(super) forwarded_writes: Arc<ForwardedWrites>,
    pub(super) successors: Mutex<SuccessorCache>,
    pub(super) cross_zone_bytes: AtomicU64,
    _tasks: Vec<RemoteHandle<()>>,
}

impl Components {
    pub(super) fn start(
        runtime: Runtime,
        storage: Storage,
        transport: Arc<dyn PeerTransport>,
        view: Arc<View>,
        format_version_max: u8,
    ) -> Self {
        let client = Arc::new(SigningClient::new(runtime.clone(), transport));
        let proofs = Arc::new(StoreProofs {
            runtime: runtime.clone(),
            storage: storage.clone(),
            view: view.clone(),
            client: client.clone(),
        });

        let peer_table = Arc::new(PeerTable::default());
        let links = Arc::new(Links::new(runtime.clone(), client.clone(), peer_table.clone()));
        let peers = Arc::new(PeerClient::new(runtime.clone(), peer_table.clone(), links.clone()));
        let connections = Arc::new(ConnectionChecker {
            runtime: runtime.clone(),
            view: view.clone(),
            peer_table: peer_table.clone(),
            links: links.clone(),
            connection_tested_at: Mutex::new(runtime.now()),
        });
        let buckets = Arc::new(BucketMonitor::new(
            runtime.clone(),
            storage.clone(),
            view.clone(),
            proofs.clone(),
            links.clone(),
        ));
        let health = Arc::new(NodeHealth {
            runtime: runtime.clone(),
            view: view.clone(),
            peer_table: peer_table.clone(),
            peers: peers.clone(),
            buckets: buckets.clone(),
            format_version_max,
        });

        let delay_monitor = Arc::new(DelayMonitor {
            runtime: runtime.clone(),
            storage: storage.clone(),
            view: view.clone(),
            peer_table: peer_table.clone(),
        });

        let map_sync = Arc::new(MapSync {
            runtime: runtime.clone(),
            storage: storage.clone(),
            view: view.clone(),
            client,
            links: links.clone(),
            peers: peers.clone(),
            format_version_max,
            download_lock: Default::default(),
        });
        let forwarded_writes = Arc::new(ForwardedWrites::new(
            runtime.clone(),
            view.clone(),
            links.clone(),
            peers.clone(),
        ));

        let inbox =
            Arc::new(Inbox::new(runtime.clone(), view.clone(), peers.clone(), health.clone()));
        let takeover = Arc::new(TakeoverProtocol {
            runtime: runtime.clone(),
            storage: storage.clone(),
            view: view.clone(),
            proofs: proofs.clone(),
            links: links.clone(),
            peers: peers.clone(),
            map_sync: map_sync.clone(),
            isolation_period: Mutex::default(),
        });
        let sweeper = Arc::new(RecordSweeper {
            runtime: runtime.clone(),
            storage,
            view: view.clone(),
            proofs: proofs.clone(),
            takeover: takeover.clone(),
        });
        let detector = FailureDetector {
            runtime: runtime.clone(),
            view: view.clone(),
            peer_table: peer_table.clone(),
            links: links.clone(),
            peers: peers.clone(),
            buckets: buckets.clone(),
            inbox: inbox.clone(),
        };
        let driver = MembershipDriver {
            runtime: runtime.clone(),
            view: view.clone(),
            proofs: proofs.clone(),
            peers: peers.clone(),
            buckets: buckets.clone(),
            map_sync: map_sync.clone(),
            inbox: inbox.clone(),
            takeover: takeover.clone(),
        };
        let eviction_policy = EvictionPolicy {
            runtime: runtime.clone(),
            view: view.clone(),
            peer_table,
            links: links.clone(),
            buckets: buckets.clone(),
            health: health.clone(),
            takeover,
            history: Default::default(),
            limit: Default::default(),
        };
        let coordinator = Coordinator {
            runtime: runtime.clone(),
            view: view.clone(),
            health: health.clone(),
            map_sync: map_sync.clone(),
            inbox: inbox.clone(),
            eviction_policy,
            balanced_epoch: 0,
        };

        let control_tasks = [
            map_sync.clone().poll_map_periodically().boxed(),
            map_sync.clone().read_requested_epochs().boxed(),
            map_sync.clone().maintain_mirrors().boxed(),
            map_sync.release_terms().boxed(),
            detector.detect_failures().boxed(),
            driver.maintain_membership().boxed(),
            coordinator.coordinate_edits().boxed(),
            connections.clone().check_connections().boxed(),
            buckets.clone().check_buckets().boxed(),
            proofs.clone().maintain_proof().boxed(),
            sweeper.clone().sweep_proofs_periodically().boxed(),
            delay_monitor.clone().compare_delays().boxed(),
            health.clone().log_unreadiness().boxed(),
        ];
        let tasks = (control_tasks.into_iter().map(|task| (TaskClass::Control, task)))
            .chain([(TaskClass::Normal, delay_monitor.run_request_timer().boxed())])
            .map(|(class, task)| runtime.spawn_scoped(class, runtime.exit_on_panic(task)))
            .collect();
        Self {
            runtime,
            view,
            proofs,
            links,
            peers,
            connections,
            buckets,
            health,
            inbox,
            sweeper,
            forwarded_writes,
            successors: Mutex::default(),
            cross_zone_bytes: AtomicU64::new(0),
            _tasks: tasks,
        }
    }
}
