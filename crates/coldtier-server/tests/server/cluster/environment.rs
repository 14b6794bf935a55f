//! The simulated processes, network and store of the nodes.

pub(crate) mod machine;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use axum::Router;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, ControlOptions, PeerTransport, SmallPackets, TransportError};
use coldtier_runtime::{BlockingClass, Instant, Platform, Runtime, TaskClass, VirtualPlatform};
use coldtier_server::ClientConnection;
use coldtier_storage::keys::{MAP_KEY, compute_slot, parse_marker_bucket};
use coldtier_storage::{Backend, BackendError, MemoryBackend, RequestClass, backend};
use futures::future::{BoxFuture, FutureExt, pending};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use tower::ServiceExt;

use self::machine::{ANSWER_DURATION, Machine, PART_BYTES, SEND_DURATION, Threads, run_on_thread};

pub(crate) const NETWORK_DELAY: Duration = Duration::from_millis(1);
/// The mean of half a storage round trip.
const STORAGE_DELAY: Duration = Duration::from_millis(40);
pub(crate) const PACKET_BYTES: usize = 9000;
const HEADER_BYTES: usize = 300;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ProcessState {
    #[default]
    Running,
    /// No task runs, the clock advances, and requests queue as in a socket buffer.
    Paused,
    Killed,
}

/// A fault between one process and the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StorageFault {
    /// Connections are refused.
    Refuse,
    /// PUTs get a 403.
    RefuseWrites,
    /// PUTs above [`PACKET_BYTES`] get no response.
    LoseLargeWrites,
    /// This percentage of the PUTs gets no response.
    LoseWrites { percent: u64 },
    /// PUTs get a 403 in the bucket of the map.
    RefuseMapBucket,
    /// PUTs get a 403 in the bucket without the map.
    RefuseOtherBucket,
    /// Requests to that bucket get no response.
    HangOtherBucket,
    /// Likewise for the bucket of the map.
    HangMapBucket,
    /// The other bucket's responses take this much longer.
    DelayOtherBucket(Duration),
    /// This percentage of the PUTs gets 503 SlowDown.
    ThrottleWrites { percent: u64 },
    /// Requests get no response.
    Hang,
    /// This percentage of the requests gets 503 SlowDown.
    Throttle { percent: u64 },
    /// A copy inside the store takes this long.
    DelayCopy(Duration),
    /// The parts of multipart uploads get no response.
    HangUploadParts,
    /// No upload of a segment completes before this time.
    DelayUploadsUntil(tokio::time::Instant),
    /// A request for a head applies at once, and its response takes this long.
    DelayHeadResponse(Duration),
    /// Every response takes this much longer.
    Delay(Duration),
    /// Responses other than those for the routing map take this much longer.
    DelayData(Duration),
    /// Likewise, and meanwhile they report a transfer rate far below the nominal one.
    Congest(Duration),
}

#[derive(Default)]
pub(crate) struct Process {
    state: Mutex<ProcessState>,
    state_changed: Notify,
    pub(crate) storage_fault: Mutex<Option<StorageFault>>,
    pub(crate) wall_clock_offset: Mutex<Duration>,
    pub(crate) has_small_packets: Mutex<bool>,
    pub(crate) disk_delay: Mutex<Duration>,
    pub(crate) query_delay: Mutex<Duration>,
    /// The functions of queries that have been passed to the pool.
    pub(crate) query_function_count: Mutex<u64>,
    /// The cores that the process seems to have kept busy since the origin of time.
    pub(crate) busy_core_count: Mutex<f64>,
    /// Its threads on a machine whose link and cores it shares, if any.
    pub(crate) threads: std::sync::OnceLock<Threads>,
}

impl Process {
    pub(crate) fn get_state(&self) -> ProcessState {
        *self.state.lock()
    }

    pub(crate) fn set_state(&self, state: ProcessState) {
        *self.state.lock() = state;
        self.state_changed.notify_waiters();
    }

    fn add_work(&self, class: TaskClass, cpu_time: Duration) {
        self.threads.get().map(|threads| threads.add_work(class, cpu_time));
    }

    fn get_machine(&self) -> Option<Arc<Machine>> {
        Some(self.threads.get()?.machine.clone())
    }

    /// Polls `task` only while the process runs. Returns `None` if the process is killed.
    async fn run_task<T>(
        self: Arc<Self>,
        class: TaskClass,
        task: impl Future<Output = T>,
    ) -> Option<T> {
        let task = run_on_thread(|| self.threads.get(), class, task);
        tokio::pin!(task);
        loop {
            let state_changed = self.state_changed.notified();
            match self.get_state() {
                ProcessState::Killed => return None,
                ProcessState::Paused => state_changed.await,
                ProcessState::Running => tokio::select! {
                    biased;
                    () = state_changed => {}
                    output = &mut task => return Some(output),
                },
            }
        }
    }
}

pub(crate) struct ProcessPlatform(pub(crate) VirtualPlatform, pub(crate) Arc<Process>);

impl Platform for ProcessPlatform {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn get_unix_time(&self) -> Duration {
        self.0.get_unix_time() + *self.1.wall_clock_offset.lock()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.sleep(duration)
    }

    fn generate_random(&self) -> u64 {
        self.0.generate_random()
    }

    fn spawn(&self, class: TaskClass, task: BoxFuture<'static, ()>) {
        self.0.spawn(class, self.1.clone().run_task(class, task).map(drop).boxed());
    }

    fn spawn_blocking(&self, class: BlockingClass, function: Box<dyn FnOnce() + Send>) {
        let delay = match class {
            BlockingClass::Disk => *self.1.disk_delay.lock(),
            BlockingClass::Foreground | BlockingClass::ThrottledRead => {
                *self.1.query_function_count.lock() += 1;
                *self.1.query_delay.lock()
            }
            _ => Duration::ZERO,
        };
        match delay.is_zero() {
            true => self.0.spawn_blocking(class, function),
            false => self.spawn(TaskClass::Normal, sleep(delay).map(|()| function()).boxed()),
        }
    }

    fn get_process_cpu_time(&self) -> Duration {
        (self.now() - Instant::default()).mul_f64(*self.1.busy_core_count.lock())
            + self.1.threads.get().map_or(Duration::ZERO, |threads| *threads.cpu_time.lock())
    }
}

/// The cost of membership and leases.
#[derive(Default)]
pub(crate) struct ControlTraffic {
    /// The number of membership messages, by source and target address.
    pub(crate) message_counts: BTreeMap<String, BTreeMap<String, u64>>,
    /// The downloaded bytes of the routing map.
    pub(crate) map_bytes: usize,
    /// The requests for mirrors of the map, test objects and probes of buckets.
    pub(crate) bucket_check_count: usize,
}

/// What all nodes share.
#[derive(Default)]
pub(crate) struct Environment {
    pub(crate) store: MemoryBackend,
    /// Whether nodes that start see two buckets, both of which `store` holds.
    pub(crate) has_other_bucket: Mutex<bool>,
    /// The number of their buckets, if it is higher.
    pub(crate) bucket_count: Mutex<usize>,
    /// The instant at which the store's clock was 0, if it tells its time.
    pub(crate) store_clock_origin: std::sync::OnceLock<tokio::time::Instant>,
    pub(crate) store_clock_offset_ms: Mutex<i64>,
    /// The age that listings report for every object, if any.
    pub(crate) listed_object_age: Mutex<Option<Duration>>,
    /// The keys of the storage requests other than those for the routing map.
    pub(crate) requested_keys: Mutex<Vec<String>>,
    pub(crate) proof_request_count: Mutex<usize>,
    pub(crate) control_traffic: Mutex<ControlTraffic>,
    /// The bytes per second at which the store sends the routing map to all nodes, if limited.
    pub(crate) map_bandwidth: Mutex<Option<f64>>,
    map_link_idle_at: Mutex<Option<tokio::time::Instant>>,
    pub(crate) listeners: Mutex<BTreeMap<String, (Router, Arc<Process>)>>,
    /// The pairs of source and target addresses between which requests are lost.
    pub(crate) broken_links: Mutex<BTreeSet<(String, String)>>,
    /// Likewise for those on which new connections fail. The value tells whether membership messages
    /// still have an established connection.
    pub(crate) refusing_links: Mutex<BTreeMap<(String, String), bool>>,
    /// New connections on `refusing_links` get no response, instead of a refusal.
    pub(crate) is_refusal_silent: Mutex<bool>,
    /// The pairs of addresses that lose the requests above [`PACKET_BYTES`].
    pub(crate) narrow_links: Mutex<BTreeSet<(String, String)>>,
    /// `narrow_links` also lose small requests, as on a new connection with TLS.
    pub(crate) has_large_handshakes: Mutex<bool>,
    /// A process can change to small packets, which pass `narrow_links`.
    pub(crate) supports_small_packets: Mutex<bool>,
    /// The extra time that a forwarded request takes, as when its packets are retransmitted.
    pub(crate) forwarding_delay: Mutex<Duration>,
    /// The extra time that each request takes, by source and target address.
    pub(crate) link_delays: Mutex<BTreeMap<(String, String), Duration>>,
    /// For a source and a target address, the number of membership messages that will be lost.
    pub(crate) lost_message_counts: Mutex<BTreeMap<(String, String), usize>>,
}

impl Environment {
    fn lose_message(&self, link: &(String, String)) -> bool {
        let mut counts = self.lost_message_counts.lock();
        counts.get_mut(link).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    /// Responses form one queue, in which a canceled one stays, as it does in a socket buffer.
    async fn transmit_map_response(&self, body_bytes: usize) {
        let Some(bandwidth) = *self.map_bandwidth.lock() else { return };
        let duration = Duration::from_secs_f64((HEADER_BYTES + body_bytes) as f64 / bandwidth);
        let now = tokio::time::Instant::now();
        let received_at = self.map_link_idle_at.lock().unwrap_or(now).max(now) + duration;
        *self.map_link_idle_at.lock() = Some(received_at);
        tokio::time::sleep_until(received_at).await;
    }

    /// Delivers `request`. If the caller gives up, the receiver sees a closed connection but is not
    /// canceled, which is the worst order of events in a real server.
    pub(crate) async fn send_request(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        sleep(NETWORK_DELAY).await;
        let listener = self.listeners.lock().get(address).cloned();
        let (router, process) = listener.ok_or(TransportError::NotSent("refused".into()))?;
        let (class, machine) = (select_task_class(&request), process.get_machine());
        if let Some(machine) = machine {
            machine.receive_bytes(HEADER_BYTES + request.body().len()).await;
        }
        let is_client_request =
            !request.headers().keys().any(|name| name.as_str().starts_with("x-coldtier"));
        let connection = Arc::new(());
        let weak_connection = Arc::downgrade(&connection);
        let mut request = request.map(Body::from);
        let is_open = move || weak_connection.strong_count() > 0;
        request.extensions_mut().insert(ClientConnection::new(is_open));
        let response =
            tokio::spawn(process.clone().run_task(class, router.oneshot(request))).await.unwrap();
        let Ok(response) = response.ok_or(TransportError::OutcomeUnknown("reset".into()))?;
        let (parts, body) = response.into_parts();
        if is_client_request && parts.status.is_success() {
            process.add_work(class, ANSWER_DURATION);
        }
        sleep(NETWORK_DELAY).await;
        Ok(Response::from_parts(parts, to_bytes(body, usize::MAX).await.unwrap()))
    }
}

fn select_task_class(request: &Request<Bytes>) -> TaskClass {
    if request.uri().path() == CONTROL_PATH { TaskClass::Control } else { TaskClass::Normal }
}

/// Passes the body of `response` through the link of `machine`, and into `sink` if there is one.
async fn receive_response(
    machine: &Machine,
    response: &mut backend::Response,
    sink: Option<Arc<dyn backend::BodySink>>,
) {
    machine.receive_bytes(HEADER_BYTES).await;
    let backend::Response::Object { bytes, object_length, .. } = response else { return };
    let Some(sink) = sink else { return machine.receive_bytes(bytes.len()).await };
    sink.start_body(bytes.len() as u64, *object_length);
    for part in std::mem::take(bytes).chunks(PART_BYTES) {
        machine.receive_bytes(part.len()).await;
        sink.write_part(part);
    }
}

/// One node's connection to its peers and to the store.
pub(crate) struct Endpoint {
    pub(crate) environment: Arc<Environment>,
    pub(crate) process: Arc<Process>,
    pub(crate) address: String,
    pub(crate) runtime: Runtime,
}

#[async_trait]
impl PeerTransport for Endpoint {
    async fn send(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let link = (self.address.clone(), address.to_owned());
        if request.uri().path() == CONTROL_PATH {
            let ((source, target), mut traffic) =
                (link.clone(), self.environment.control_traffic.lock());
            *traffic.message_counts.entry(source).or_default().entry(target).or_default() += 1;
        }
        let has_large_packets = !*self.process.has_small_packets.lock()
            && request.extensions().get::<SmallPackets>().is_none()
            && (request.body().len() > PACKET_BYTES
                || *self.environment.has_large_handshakes.lock());
        if self.environment.broken_links.lock().contains(&link)
            || has_large_packets && self.environment.narrow_links.lock().contains(&link)
        {
            return pending().await;
        }
        let options = request.extensions().get::<ControlOptions>();
        let may_reuse =
            options.is_some_and(|options| !options.requires_new_connection && !options.is_relayed);
        let is_established = self.environment.refusing_links.lock().get(&link).copied();
        if is_established.is_some_and(|is_established| !(is_established && may_reuse)) {
            if *self.environment.is_refusal_silent.lock() {
                return pending().await;
            }
            return Err(TransportError::NotSent("refused".into()));
        }
        if request.uri().path() == CONTROL_PATH && self.environment.lose_message(&link) {
            return pending().await;
        }
        let link_delay = self.environment.link_delays.lock().get(&link).copied();
        if let Some(delay) = link_delay {
            sleep(delay).await;
        }
        let delay = *self.environment.forwarding_delay.lock();
        if !delay.is_zero() && request.uri().path() != CONTROL_PATH {
            sleep(delay).await;
        }
        self.process.add_work(select_task_class(&request), SEND_DURATION);
        let response = self.environment.send_request(address, request).await?;
        if let Some(machine) = self.process.get_machine() {
            machine.receive_bytes(HEADER_BYTES + response.body().len()).await;
        }
        Ok(response)
    }

    fn close_control_connections(&self, address: &str) {
        let link = (self.address.clone(), address.to_owned());
        self.environment.refusing_links.lock().entry(link).and_modify(|is_open| *is_open = false);
    }

    fn can_reduce_packet_size(&self) -> bool {
        *self.environment.supports_small_packets.lock() && !*self.process.has_small_packets.lock()
    }

    fn reduce_packet_size(&self, _addresses: &[&str]) {
        *self.process.has_small_packets.lock() = true;
    }
}

#[async_trait]
impl Backend for Endpoint {
    fn get_time_bounds(&self) -> Option<(i64, i64)> {
        let time_ms = self.environment.store_clock_origin.get()?.elapsed().as_millis() as i64
            + *self.environment.store_clock_offset_ms.lock();
        Some((time_ms - 500, time_ms + 1500))
    }

    fn count_buckets(&self) -> usize {
        (1 + usize::from(*self.environment.has_other_bucket.lock()))
            .max(*self.environment.bucket_count.lock())
    }

    /// The other bucket has the odd slots, and the other keys whose first component has an odd hash,
    /// except for the map's.
    fn select_bucket(&self, key: &str) -> usize {
        match key.split('/').next().unwrap() {
            "map" => 0,
            _ if let Some(bucket_index) = parse_marker_bucket(key) => bucket_index,
            component => {
                let slot = u16::from_str_radix(component, 16).map(u16::swap_bytes);
                // Each of the map's 256 slots has one bucket.
                usize::from(slot.unwrap_or(compute_slot(component)) as u8) % self.count_buckets()
            }
        }
    }

    async fn execute(&self, request: backend::Request) -> Result<backend::Response, BackendError> {
        let is_lease = request.class == RequestClass::Lease;
        self.process
            .add_work(if is_lease { TaskClass::Control } else { TaskClass::Normal }, SEND_DURATION);
        if ["map-mirror-", "write-test-", "/probe"].iter().any(|part| request.key.contains(part)) {
            self.environment.control_traffic.lock().bucket_check_count += 1;
        }
        sleep(self.runtime.add_jitter(STORAGE_DELAY)).await;
        if request.class != RequestClass::Lease {
            self.environment.requested_keys.lock().push(request.key.clone());
        } else if request.key.starts_with("map/proof-") {
            *self.environment.proof_request_count.lock() += 1;
        }
        let fault = *self.process.storage_fault.lock();
        match fault {
            Some(StorageFault::Refuse) => return Err(BackendError::NotSent("refused".into())),
            Some(StorageFault::RefuseWrites)
                if matches!(request.operation, backend::Operation::Put { .. }) =>
            {
                return Err(BackendError::Refused("access denied".into()));
            }
            Some(StorageFault::LoseLargeWrites) if matches!(&request.operation, backend::Operation::Put { body, .. } if body.len() > PACKET_BYTES) => {
                pending().await
            }
            Some(StorageFault::LoseWrites { percent })
                if matches!(request.operation, backend::Operation::Put { .. })
                    && self.runtime.generate_u64() % 100 < percent =>
            {
                pending().await
            }
            Some(StorageFault::DelayOtherBucket(delay))
                if self.select_bucket(&request.key) == 1 =>
            {
                sleep(delay).await
            }
            Some(fault @ (StorageFault::RefuseMapBucket | StorageFault::RefuseOtherBucket))
                if matches!(request.operation, backend::Operation::Put { .. })
                    && (self.select_bucket(&request.key) == 1)
                        == (fault == StorageFault::RefuseOtherBucket) =>
            {
                return Err(BackendError::Refused("access denied".into()));
            }
            Some(StorageFault::HangOtherBucket) if self.select_bucket(&request.key) == 1 => {
                pending().await
            }
            Some(StorageFault::HangMapBucket) if self.select_bucket(&request.key) == 0 => {
                pending().await
            }
            Some(StorageFault::ThrottleWrites { percent })
                if matches!(request.operation, backend::Operation::Put { .. })
                    && self.runtime.generate_u64() % 100 < percent =>
            {
                return Err(BackendError::Throttled);
            }
            Some(StorageFault::Hang) => pending().await,
            Some(StorageFault::HangUploadParts)
                if matches!(request.operation, backend::Operation::UploadPart { .. }) =>
            {
                pending().await
            }
            Some(StorageFault::Throttle { percent })
                if self.runtime.generate_u64() % 100 < percent =>
            {
                return Err(BackendError::Throttled);
            }
            Some(StorageFault::DelayCopy(delay))
                if matches!(request.operation, backend::Operation::Copy { .. }) =>
            {
                sleep(delay).await
            }
            Some(StorageFault::DelayUploadsUntil(time))
                if matches!(request.operation, backend::Operation::Put { .. })
                    && !request.key.starts_with("map")
                    && !request.key.ends_with("/head") =>
            {
                tokio::time::sleep_until(time).await
            }
            Some(StorageFault::Delay(delay)) => sleep(delay).await,
            Some(StorageFault::DelayData(delay)) if request.key != MAP_KEY => sleep(delay).await,
            Some(StorageFault::Congest(duration)) if request.key != MAP_KEY => {
                let end = self.runtime.now() + duration;
                while self.runtime.now() < end {
                    sleep(STORAGE_DELAY).await;
                    request.sink.as_ref().inspect(|sink| sink.write_part(&[]));
                }
            }
            _ => {}
        }
        let is_map = request.key == MAP_KEY;
        let (is_head, sink) = (request.key.ends_with("/head"), request.sink.clone());
        let mut response = self.environment.store.apply_request(request);
        if let Some(StorageFault::DelayHeadResponse(delay)) = fault.filter(|_| is_head) {
            sleep(delay).await;
        }
        if let Some(age) = *self.environment.listed_object_age.lock()
            && let Ok(backend::Response::Listing { entries, .. }) = &mut response
        {
            let modified_at_ms = Some(self.runtime.get_unix_time_ms() - age.as_millis() as i64);
            entries.iter_mut().for_each(|entry| entry.modified_at_ms = modified_at_ms);
        }
        if is_map {
            let body_bytes = match &response {
                Ok(backend::Response::Object { bytes, .. }) => bytes.len(),
                _ => 0,
            };
            self.environment.control_traffic.lock().map_bytes += body_bytes;
            self.environment.transmit_map_response(body_bytes).await;
        }
        sleep(self.runtime.add_jitter(STORAGE_DELAY)).await;
        if let (Some(machine), Ok(response)) = (self.process.get_machine(), &mut response) {
            receive_response(&machine, response, sink).await;
        }
        response
    }
}
