//! A store with a request limit per partition, a link per bucket and a link per node, on Tokio's clock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_simstore::SharedLink;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::keys::{MEMBER_COUNT, parse_member_key, parse_stripe_length};
use coldtier_storage::{Backend, BackendError, ETag};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};

const LATENCY: Duration = Duration::from_millis(80);
/// Half of the stalls last this long, a quarter twice as long, and so on.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const CONNECTION_BYTES_PER_SECOND: f64 = 90e6;
/// Connections take turns on a link in units of this length.
const TRANSFER_UNIT_LENGTH: usize = 64 << 10;
/// The work of one response, as the bytes that its links could carry instead.
const RESPONSE_OVERHEAD_BYTES: u64 = 16 << 10;
pub(crate) const PARTITION_COUNT: usize = 16;

/// The stored members of the longest segment. Those of every other one are their prefixes, so that
/// thousands of objects need the memory of one.
pub(crate) type Contents = Vec<Bytes>;

/// Returns the stored bytes of `key`, whose object name starts with the object's length in pages.
fn slice_contents(contents: &Contents, key: &str) -> Bytes {
    let (key, member_index) = parse_member_key(key).unwrap_or((key, 0));
    let name = key.rsplit('/').next().unwrap();
    let page_count: usize = name.split('.').next().unwrap().parse().unwrap();
    let stripe_page_count = parse_stripe_length(key).map_or(page_count, |n| n as usize / 4096);
    let starts = (0..page_count).step_by(stripe_page_count).skip(member_index);
    let lengths = starts.step_by(MEMBER_COUNT).map(|n| stripe_page_count.min(page_count - n));
    contents[member_index].slice(..lengths.sum::<usize>() * 4104)
}

pub(crate) struct Store {
    contents: Contents,
    partition_count: usize,
    partition_reads_per_second: usize,
    has_latency_tail: bool,
    admission_times: Mutex<[VecDeque<Instant>; PARTITION_COUNT]>,
    random: Mutex<SmallRng>,
}

impl Store {
    pub(crate) fn new(
        contents: Contents,
        partition_count: usize,
        partition_reads_per_second: usize,
        has_latency_tail: bool,
    ) -> Arc<Self> {
        Arc::new(Self {
            contents,
            partition_count,
            partition_reads_per_second,
            has_latency_tail,
            admission_times: Mutex::default(),
            random: Mutex::new(SmallRng::seed_from_u64(1)),
        })
    }

    /// Applies a sliding window of one second to the partition that `key` starts with.
    fn admit_read(&self, key: &str) -> bool {
        let partition = usize::from_str_radix(&key[..2], 16).unwrap() * self.partition_count / 256;
        let times = &mut self.admission_times.lock()[partition];
        while times.pop_front_if(|time| time.elapsed() >= Duration::from_secs(1)).is_some() {}
        let is_admitted = times.len() < self.partition_reads_per_second;
        times.extend(is_admitted.then(Instant::now));
        is_admitted
    }

    /// With a latency tail, requests also differ in their bytes per second, as on the `s3` profile.
    fn sample_rate(&self) -> f64 {
        match self.has_latency_tail {
            true => self.random.lock().random_range(25e6..95e6),
            false => CONNECTION_BYTES_PER_SECOND,
        }
    }

    /// The tail is log-normal with a p99 of 200 ms.
    fn sample_latency(&self) -> Duration {
        let [first, second]: [f64; 2] = self.random.lock().random();
        let normal = (-2.0 * (1.0 - first).ln()).sqrt() * (std::f64::consts::TAU * second).cos();
        if self.has_latency_tail { LATENCY.mul_f64(2.5f64.powf(normal / 2.326)) } else { LATENCY }
    }
}

/// The path from one bucket to one node.
pub(crate) struct Path {
    pub(crate) store: Arc<Store>,
    pub(crate) links: [Arc<SharedLink>; 2],
    /// The probability that a unit waits for a retransmission.
    pub(crate) stall_probability: f64,
}

impl Path {
    /// Sends `byte_count` bytes from `ready_time` on, and returns their arrival time.
    async fn transfer_bytes(&self, byte_count: u64, rate: f64, mut ready_time: Instant) -> Instant {
        let (is_stalled, exponent) = {
            let mut random = self.store.random.lock();
            (random.random_bool(self.stall_probability), random.random::<u32>().trailing_zeros())
        };
        if is_stalled {
            ready_time += RETRANSMISSION_TIMEOUT * (1 << exponent.min(6));
            sleep_until(ready_time).await;
        }
        let duration = Duration::from_secs_f64(byte_count as f64 / rate);
        let link_times =
            self.links.iter().map(|link| link.reserve_transfer(byte_count, ready_time));
        let arrival_time = link_times.fold(ready_time + duration, Instant::max);
        sleep_until(arrival_time).await;
        arrival_time
    }
}

#[async_trait]
impl Backend for Path {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let Operation::Get { range, .. } = request.operation else {
            return Err(BackendError::Refused("expected a GET".into()));
        };
        let is_admitted = self.store.admit_read(&request.key);
        sleep(self.store.sample_latency()).await;
        if !is_admitted {
            return Err(BackendError::Throttled);
        }
        // The probe for an outage has no sink.
        let sink = request.sink.ok_or(BackendError::NotFound)?;
        let contents = slice_contents(&self.store.contents, &request.key);
        let object_length = contents.len() as u64;
        let range = range.unwrap_or(0..object_length);
        let bytes = contents.slice(range.start as usize..range.end as usize);
        let rate = self.store.sample_rate();
        let mut time = self.transfer_bytes(RESPONSE_OVERHEAD_BYTES, rate, Instant::now()).await;
        sink.start_body(bytes.len() as u64, object_length);
        for unit in bytes.chunks(TRANSFER_UNIT_LENGTH) {
            time = self.transfer_bytes(unit.len() as u64, rate, time).await;
            sink.write_part(unit);
        }
        Ok(Response::Object { bytes: Bytes::new(), etag: ETag::new("1".to_owned()), object_length })
    }
}
