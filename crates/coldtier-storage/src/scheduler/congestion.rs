//! Detects a standing queue between the store and this node, which no 503 announces.
//!
//! Connections share a bottleneck equally, so the rate of any body shows the load of all nodes. The
//! time to the first byte does not count, because less load does not speed up a store that is merely
//! slow. Bodies below 2.5 MB/s are *slow*. If those of most buckets are, the bottleneck is the node's
//! link, and otherwise it is a bucket's. Each has a [`Window`].

use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::Mutex;

use super::window::Window;

/// The windows are adjusted at this interval, which is about one read under a limit.
pub(super) const INTERVAL: Duration = Duration::from_millis(200);
/// A tenth of what S3 gives one request, so that only a queue explains a lower rate.
const BYTES_PER_SECOND_MIN: f64 = 2.5e6;
/// A part of a body may also wait this long for the parts of other bodies.
const TOLERATED_SECONDS: f64 = 0.04;
/// The limit allows no more time for a longer body.
const TYPICAL_BODY_BYTES: u64 = 512 << 10;
/// One of several buckets may be this much slower than the others, so that a full link limits only
/// the node's window.
const BUCKET_TOLERANCE_FACTOR: f64 = 2.0;

/// The bodies of one interval.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub(super) byte_count: f64,
    /// The mean age of a body at the arrival of a byte, relative to the age that is tolerated.
    pub(super) slowness: f64,
    /// The mean duration of a read whose body has just the tolerated age.
    pub(super) target_seconds: f64,
}

pub(super) struct CongestionController {
    node: Window,
    /// Empty if there is one bucket, whose window is the node's.
    buckets: Vec<Window>,
    /// The start of the interval, and each bucket's sums in it, weighted by bytes.
    interval: Mutex<(Instant, Vec<Sample>)>,
}

impl CongestionController {
    pub(super) fn new(bucket_count: usize, now: Instant) -> Self {
        let window_count = if bucket_count > 1 { bucket_count } else { 0 };
        Self {
            node: Window::new(),
            buckets: (0..window_count).map(|_| Window::new()).collect(),
            interval: Mutex::new((now, vec![Sample::default(); bucket_count])),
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

    /// Records a part of `byte_count` bytes that ends `offset` bytes into a body. The body began
    /// `latency` after its request, and has the given `age`.
    pub(super) fn record_part(
        &self,
        bucket_index: usize,
        (byte_count, offset): (u64, u64),
        (latency, age): (Duration, Duration),
        now: Instant,
    ) {
        self.update_windows(now);
        let compute_age_max = |offset| TOLERATED_SECONDS + offset as f64 / BYTES_PER_SECOND_MIN;
        // The mean byte arrives after half of its body's duration.
        let body_seconds = 2.0 * compute_age_max(offset.min(TYPICAL_BODY_BYTES));
        let (sums, weight) = (&mut self.interval.lock().1[bucket_index], byte_count as f64);
        sums.byte_count += weight;
        sums.slowness += weight * age.as_secs_f64() / compute_age_max(offset);
        sums.target_seconds += weight * (latency.as_secs_f64() + body_seconds);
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
            window.update_limit(Sample { slowness, ..sample }, duration, now);
        }
        self.node.update_limit(node_sample, duration, now);
    }
}

impl Sample {
    fn compute_means(self) -> Self {
        let weight = self.byte_count.max(1.0);
        Self {
            slowness: self.slowness / weight,
            target_seconds: self.target_seconds / weight,
            ..self
        }
    }
}

/// Returns the node's sample. It has the lower medians of the buckets that have delivered bytes, and
/// is not slow if only one of several has.
fn combine_samples(mut samples: Vec<Sample>) -> Sample {
    let required_count = samples.len().min(2);
    samples.retain(|sample| sample.byte_count > 0.0);
    let byte_count = samples.iter().map(|sample| sample.byte_count).sum();
    if samples.len() < required_count {
        return Sample { byte_count, ..Sample::default() };
    }
    let mut find_median = |get_value: fn(&Sample) -> f64| {
        samples.sort_by(|left, right| get_value(left).total_cmp(&get_value(right)));
        get_value(&samples[(samples.len() - 1) / 2])
    };
    Sample {
        byte_count,
        slowness: find_median(|sample| sample.slowness),
        target_seconds: find_median(|sample| sample.target_seconds),
    }
}
