//! Detects a standing queue between the store and this node, which no 503 announces.
//!
//! Connections share a bottleneck equally, so the rate of any body shows the load of all nodes. The
//! time to the first byte does not count, because less load does not speed up a store that is merely
//! slow. Bodies below 2.5 MB/s are *slow*. If those of most buckets are, the bottleneck is the node's
//! link, and otherwise it is a bucket's. Each has a [`Window`].

use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate};
use parking_lot::Mutex;

use super::window::{SHARE_DIVISOR, Window};
use crate::RequestClass;

/// The windows are adjusted at this interval, which is about one read under a limit.
pub(super) const INTERVAL: Duration = Duration::from_millis(200);
/// A tenth of what S3 gives one request, so that only a queue explains a lower rate.
pub(super) const BYTES_PER_SECOND_MIN: f64 = 2.5e6;
/// A part of a body may also wait this long for the parts of other bodies.
const TOLERATED_SECONDS: f64 = 0.04;
/// The limit allows no more time for a longer body.
const TYPICAL_BODY_BYTES: u64 = 512 << 10;
/// One of several buckets may be this much slower than the others, so that a full link limits only
/// the node's window.
const BUCKET_TOLERANCE_FACTOR: f64 = 2.0;

/// A part of a body that has arrived.
pub(super) struct Part {
    pub(super) byte_count: u64,
    pub(super) end_offset: u64,
    /// The time from the request to the start of the body, from then on, and from the previous part on.
    pub(super) latency: Duration,
    pub(super) age: Duration,
    pub(super) interval: Duration,
}

/// The bodies of one interval.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) byte_count: f64,
    /// The mean age of a body at the arrival of a byte, relative to the age that is tolerated.
    pub(super) slowness: f64,
    /// The mean duration of a read whose body has just the tolerated age.
    pub(super) target_seconds: f64,
    /// The seconds that a body takes for each byte after its first part. Unlike the slowness, it does
    /// not depend on the lengths of the bodies.
    pub(super) pace: Option<f64>,
    /// The mean duration of a body, at most the tolerated one.
    pub(super) body_seconds: f64,
    /// The median seconds to the first byte. Only the node's window follows it.
    pub(super) latency: Option<f64>,
}

/// The sums behind a [`Sample`], weighted by bytes.
#[derive(Clone, Default)]
struct Sums {
    byte_count: f64,
    slowness: f64,
    target_seconds: f64,
    paced_bytes: f64,
    paced_seconds: f64,
    body_seconds: f64,
    latencies: Vec<f64>,
}

pub(super) struct CongestionController {
    node: Window,
    /// Empty if there is one bucket, whose window is the node's.
    buckets: Vec<Window>,
    /// The start of the interval, and each bucket's sums in it.
    interval: Mutex<(Instant, Vec<Sums>)>,
    /// The bytes that all reads have received, and those of bulk reads.
    read_rates: Mutex<[MovingRate<1>; 2]>,
}

impl CongestionController {
    pub(super) fn new(bucket_count: usize, now: Instant) -> Self {
        let window_count = if bucket_count > 1 { bucket_count } else { 0 };
        Self {
            node: Window::new(),
            buckets: (0..window_count).map(|_| Window::new()).collect(),
            interval: Mutex::new((now, vec![Sums::default(); bucket_count])),
            read_rates: Mutex::default(),
        }
    }

    /// Returns the windows that a read passes. The bucket's is first, so that a congested bucket
    /// holds no more than that of the node's.
    pub(super) fn iter_windows(&self, bucket_index: usize) -> impl Iterator<Item = &Window> {
        self.buckets.get(bucket_index).into_iter().chain([&self.node])
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.buckets.iter().chain([&self.node]).map(Window::count_queued).sum()
    }

    pub(super) fn record_part(&self, bucket_index: usize, part: Part, now: Instant) {
        let Part { byte_count, end_offset: offset, latency, age, interval } = part;
        self.update_windows(now);
        let compute_age_max = |offset| TOLERATED_SECONDS + offset as f64 / BYTES_PER_SECOND_MIN;
        // The mean byte arrives after half of its body's duration.
        let body_seconds = 2.0 * compute_age_max(offset.min(TYPICAL_BODY_BYTES));
        let (sums, weight) = (&mut self.interval.lock().1[bucket_index], byte_count as f64);
        sums.byte_count += weight;
        sums.slowness += weight * age.as_secs_f64() / compute_age_max(offset);
        sums.target_seconds += weight * (latency.as_secs_f64() + body_seconds);
        sums.body_seconds += weight * body_seconds.min(2.0 * age.as_secs_f64());
        if offset > byte_count {
            sums.paced_bytes += weight;
            sums.paced_seconds += interval.as_secs_f64();
        }
    }

    pub(super) fn record_read_bytes(&self, class: RequestClass, byte_count: u64, now: Instant) {
        let rate_count = 1 + usize::from(class == RequestClass::Bulk);
        for rate in &mut self.read_rates.lock()[..rate_count] {
            rate.add_amount(byte_count as f64, now);
        }
    }

    /// Returns whether bulk reads have had their share of the recent bytes. Otherwise it is the
    /// foreground reads that make reads late, whether they fill a link, the store or the executor.
    pub(super) fn has_bulk_share(&self, now: Instant) -> bool {
        let [total_rate, bulk_rate] =
            self.read_rates.lock().each_ref().map(|rate| rate.get_rate(now));
        SHARE_DIVISOR as f64 * bulk_rate >= total_rate
    }

    /// Records the time to the first byte of a GET that has ended.
    pub(super) fn record_latency(&self, bucket_index: usize, latency: Duration, now: Instant) {
        self.update_windows(now);
        self.interval.lock().1[bucket_index].latencies.push(latency.as_secs_f64());
    }

    /// Adjusts the windows if the interval has ended.
    pub(super) fn update_windows(&self, now: Instant) {
        let (started_at, sums) = &mut *self.interval.lock();
        let duration = now - *started_at;
        if duration < INTERVAL {
            return;
        }
        *started_at = now;
        let samples =
            Vec::from_iter(sums.iter_mut().map(|sums| std::mem::take(sums).compute_means()));
        let node_sample = combine_samples(samples.clone());
        for (window, sample) in self.buckets.iter().zip(samples) {
            let slowness =
                sample.slowness / (BUCKET_TOLERANCE_FACTOR * node_sample.slowness.max(1.0));
            window.update_limit(Sample { slowness, latency: None, ..sample }, duration, now);
        }
        self.node.update_limit(node_sample, duration, now);
    }
}

impl Sums {
    fn compute_means(self) -> Sample {
        let weight = self.byte_count.max(1.0);
        Sample {
            byte_count: self.byte_count,
            slowness: self.slowness / weight,
            target_seconds: self.target_seconds / weight,
            pace: (self.paced_seconds > 0.0).then(|| self.paced_seconds / self.paced_bytes),
            body_seconds: self.body_seconds / weight,
            latency: find_lower_median(self.latencies),
        }
    }
}

/// Returns the node's sample. It has the lower medians of the buckets that have delivered bytes, and
/// is not slow if only one of several has.
fn combine_samples(mut samples: Vec<Sample>) -> Sample {
    let required_count = samples.len().min(2);
    let latency = find_lower_median(samples.iter().filter_map(|sample| sample.latency).collect());
    samples.retain(|sample| sample.byte_count > 0.0);
    let byte_count = samples.iter().map(|sample| sample.byte_count).sum();
    if samples.len() < required_count {
        return Sample { byte_count, latency, ..Sample::default() };
    }
    let find_median = |get_value: fn(&Sample) -> Option<f64>| {
        find_lower_median(samples.iter().filter_map(get_value).collect())
    };
    Sample {
        byte_count,
        slowness: find_median(|sample| Some(sample.slowness)).unwrap_or_default(),
        target_seconds: find_median(|sample| Some(sample.target_seconds)).unwrap_or_default(),
        pace: find_median(|sample| sample.pace),
        body_seconds: find_median(|sample| Some(sample.body_seconds)).unwrap_or_default(),
        latency,
    }
}

fn find_lower_median(mut values: Vec<f64>) -> Option<f64> {
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied()
}
