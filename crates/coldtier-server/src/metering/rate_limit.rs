//! The rate limit of a key on all nodes together.
//!
//! The owner of the slot of the key's name has its only bucket. Other nodes take permits from that in
//! batches which follow their own rates, so any division of the requests between nodes gets the whole limit.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::keys::compute_slot;
use parking_lot::Mutex;

use crate::rpc::{MeteringMessage, PeerClient, PeerMessage};

/// A key may send its requests of this period at once. A node's unused permits last as long.
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A node doubles a batch that it has used within this time, up to the key's permits for this time.
/// After a refusal, it asks again after this time at most.
const BATCH_DURATION: Duration = Duration::from_millis(50);

/// Without a reply in this time, a node admits its equal share of the limit for [`BURST_DURATION`].
const PERMIT_TIMEOUT: Duration = Duration::from_millis(100);

/// A bucket of the generic cell rate algorithm: the time at which its requests would end, if they were
/// spaced evenly.
#[derive(Default)]
struct Bucket(Instant);

impl Bucket {
    /// Returns the available part of `count` permits, each of which takes `interval`.
    fn take_permits(&mut self, interval: Duration, count: u32, now: Instant) -> u32 {
        let start = self.0.max(now);
        let available_time = (now + BURST_DURATION.max(interval)).max(start) - start;
        let count =
            (available_time.as_nanos() / interval.as_nanos().max(1)).min(count.into()) as u32;
        self.0 = start + interval * count;
        count
    }
}

/// This node's state of one key.
#[derive(Default)]
struct Allowance {
    permit_count: u32,
    batch_size: u32,
    requested_at: Instant,
    refused_until: Instant,
    detached_until: Instant,
    local_bucket: Bucket,
}

pub(super) struct RateLimiter {
    peers: PeerClient,
    buckets: Mutex<BTreeMap<String, Bucket>>,
    allowances: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Allowance>>>>,
}

fn compute_interval(rate: NonZeroU32) -> Duration {
    Duration::from_secs(1) / rate.get()
}

impl RateLimiter {
    pub(super) fn new(peers: &PeerClient) -> Self {
        Self { peers: peers.clone(), buckets: Mutex::default(), allowances: Mutex::default() }
    }

    /// Implements [`MeteringMessage::TakePermits`].
    pub(super) fn take_permits(&self, key_name: &str, rate: NonZeroU32, count: u32) -> u32 {
        let (mut buckets, now) = (self.buckets.lock(), self.peers.runtime.now());
        buckets.entry(key_name.to_owned()).or_default().take_permits(
            compute_interval(rate),
            count,
            now,
        )
    }

    pub(super) async fn admit_request(&self, key_name: &str, rate: NonZeroU32) -> bool {
        let PeerClient { runtime, cluster } = &self.peers;
        let map = cluster.get_map();
        let owner = map.find_owner(compute_slot(key_name));
        let allowance = self.allowances.lock().entry(key_name.to_owned()).or_default().clone();
        let allowance = &mut *allowance.lock().await;
        let (now, interval) = (runtime.now(), compute_interval(rate));
        if now >= allowance.requested_at + BURST_DURATION {
            allowance.permit_count = 0;
        }
        if allowance.permit_count == 0
            && now >= allowance.refused_until.max(allowance.detached_until)
        {
            let size_max = (BATCH_DURATION.div_duration_f64(interval) as u32).max(1);
            let is_fast = now < allowance.requested_at + BATCH_DURATION;
            let size = if is_fast { allowance.batch_size * 2 } else { allowance.batch_size / 2 };
            (allowance.batch_size, allowance.requested_at) = (size.clamp(1, size_max), now);
            let count = allowance.batch_size;
            let reply = match owner {
                Some(owner) if owner.incarnation != cluster.get_incarnation() => {
                    let message =
                        MeteringMessage::TakePermits { key_name: key_name.into(), rate, count };
                    self.peers
                        .send_message(owner, &PeerMessage::Metering(message), now + PERMIT_TIMEOUT)
                        .await
                }
                _ => Some(self.take_permits(key_name, rate, count)),
            };
            match reply {
                Some(granted_count) if granted_count == count => allowance.permit_count = count,
                Some(granted_count) => {
                    allowance.permit_count = granted_count;
                    allowance.refused_until = now + (interval * count).min(BATCH_DURATION);
                }
                None => allowance.detached_until = runtime.now() + BURST_DURATION,
            }
        }
        if runtime.now() < allowance.detached_until {
            let interval = interval * map.get_members().len().max(1) as u32;
            return allowance.local_bucket.take_permits(interval, 1, runtime.now()) == 1;
        }
        allowance.permit_count.checked_sub(1).map(|count| allowance.permit_count = count).is_some()
    }
}
