//! Reads a namespace's rows from the store, in no virtual time and without faults.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{PeerTransport, TransportError};
use coldtier_engine::NamespaceName;
use coldtier_runtime::Runtime;
use coldtier_server::{Node, NodeConfig};
use coldtier_storage::{Backend, BackendError, MemoryBackend, RequestClass, backend};
use futures::future::pending;
use http::{Request, Response};

use crate::environment::executor::Executor;
use crate::environment::platform::{SimulatedPlatform, Timing};
use crate::model::{Contents, Read, Reply};
use crate::random::Random;
use crate::violation::{Check, ViolationKind};
use crate::world::key_service::SimulatedKeyService;
use crate::world::network::call_router;

/// A node on an executor of its own. It never sees the map, so it reads the head for every query.
pub(crate) struct StoreReader {
    executor: Executor,
    platform: SimulatedPlatform,
    node: Node,
}

impl StoreReader {
    pub(crate) fn start(store: Arc<MemoryBackend>) -> Self {
        let random = Random::new(0);
        let executor = Executor::new(random.clone());
        let timing =
            Timing { clock_rate: 1.0, wall_clock_skew: Duration::ZERO, blocking_ms_max: 0.01 };
        let platform = SimulatedPlatform::new("reader".into(), executor.clone(), random, timing);
        let (runtime, endpoint) = (Runtime::new(platform.clone()), Arc::new(Isolation(store)));
        let mut config = NodeConfig::new("reader");
        config.engine.key_service = Some(Arc::new(SimulatedKeyService(None)));
        let node = Node::start(config, runtime, endpoint.clone(), endpoint);
        Self { executor, platform, node }
    }

    pub(crate) fn read_contents(&self, name: &NamespaceName) -> Check<Contents> {
        self.read_snapshot(name, None)
    }

    /// Returns the rows of the restore point with `version`, or else the current ones.
    pub(crate) fn read_snapshot(
        &self,
        name: &NamespaceName,
        version: Option<u64>,
    ) -> Check<Contents> {
        let call = call_router(self.node.get_router(), Read::encode_scan(name, version));
        let response = self.executor.run_to_completion(&self.platform.process, call, || false);
        match Reply::decode(&response.expect("a query has a timeout"))? {
            Reply::Success(body) => {
                Ok(Some(body.rows.into_iter().map(|r| (r.id, r.row)).collect()))
            }
            Reply::Error(error) if error.code == "not_found" => Ok(None),
            Reply::Error(error) => ViolationKind::InvalidHead
                .fail(format!("cannot read {name} as of {version:?}: {error:?}")),
        }
    }
}

impl Drop for StoreReader {
    fn drop(&mut self) {
        self.platform.process.kill_tasks();
    }
}

/// Reaches the namespaces' objects, but neither the map nor any peer.
struct Isolation(Arc<MemoryBackend>);

#[async_trait]
impl Backend for Isolation {
    async fn execute(&self, request: backend::Request) -> Result<backend::Response, BackendError> {
        match request.class {
            RequestClass::Lease => pending().await,
            _ => self.0.apply_request(request),
        }
    }
}

#[async_trait]
impl PeerTransport for Isolation {
    async fn send(&self, _: &str, _: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        pending().await
    }
}
