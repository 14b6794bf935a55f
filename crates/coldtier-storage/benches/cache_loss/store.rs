//! A store with a request limit per partition, behind a network link per node, on Tokio's clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{Backend, BackendError, ETag};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

const LATENCY: Duration = Duration::from_millis(80);
const CONNECTION_BYTES_PER_SECOND: f64 = 90e6;
/// Connections take turns on a link in units of this length.
const TRANSFER_UNIT_LENGTH: usize = 256 << 10;
const HEAD_LENGTH: usize = 200_000;
pub(crate) const PARTITION_COUNT: usize = 16;

/// Every key has the same contents, so that thousands of objects need the memory of one.
pub(crate) struct Store {
    contents: Bytes,
    partition_reads_per_second: usize,
    has_latency_tail: bool,
    admission_times: Mutex<[VecDeque<Instant>; PARTITION_COUNT]>,
    random: Mutex<SmallRng>,
}

impl Store {
    pub(crate) fn new(
        contents: Bytes,
        partition_reads_per_second: usize,
        has_latency_tail: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            contents,
            partition_reads_per_second,
            has_latency_tail,
            admission_times: Mutex::default(),
            random: Mutex::new(SmallRng::seed_from_u64(1)),
        })
    }

    /// Applies a sliding window of one second to the partition that `key` starts with.
    fn admit_read(&self, key: &str) -> bool {
        let partition = usize::from_str_radix(&key[..1], 16).unwrap();
        let times = &mut self.admission_times.lock()[partition];
        while times.pop_front_if(|time| time.elapsed() >= Duration::from_secs(1)).is_some() {}
        let is_admitted = times.len() < self.partition_reads_per_second;
        times.extend(is_admitted.then(Instant::now));
        is_admitted
    }

    /// The tail is log-normal with a p99 of 200 ms.
    fn sample_latency(&self) -> Duration {
        let [first, second]: [f64; 2] = self.random.lock().random();
        let normal = (-2.0 * (1.0 - first).ln()).sqrt() * (std::f64::consts::TAU * second).cos();
        if self.has_latency_tail { LATENCY.mul_f64(2.5f64.powf(normal / 2.326)) } else { LATENCY }
    }
}

/// The connection of one node to the store.
pub(crate) struct Link {
    store: Arc<Store>,
    bytes_per_second: f64,
    busy_until: Mutex<Instant>,
}

impl Link {
    pub(crate) fn new(store: Arc<Store>, bytes_per_second: u64) -> Arc<Self> {
        let busy_until = Mutex::new(Instant::now());
        Arc::new(Self { store, bytes_per_second: bytes_per_second as f64, busy_until })
    }

    async fn transfer_body(&self, body: &[u8]) {
        let mut connection_time = Instant::now();
        for unit in body.chunks(TRANSFER_UNIT_LENGTH) {
            let compute_duration = |rate| Duration::from_secs_f64(unit.len() as f64 / rate);
            let link_time = {
                let mut busy_until = self.busy_until.lock();
                *busy_until =
                    connection_time.max(*busy_until) + compute_duration(self.bytes_per_second);
                *busy_until
            };
            connection_time =
                link_time.max(connection_time + compute_duration(CONNECTION_BYTES_PER_SECOND));
            sleep_until(connection_time).await;
        }
    }
}

#[async_trait]
impl Backend for Link {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let Operation::Get { range, .. } = request.operation else {
            return Err(BackendError::Refused("expected a GET".into()));
        };
        let is_admitted = self.store.admit_read(&request.key);
        sleep(self.store.sample_latency()).await;
        if !is_admitted {
            return Err(BackendError::Throttled);
        }
        let range = range.map_or(0..HEAD_LENGTH, |range| range.start as usize..range.end as usize);
        let bytes = self.store.contents.slice(range);
        self.transfer_body(&bytes).await;
        Ok(Response::Object { bytes, etag: ETag::new("1".to_owned()) })
    }
}
