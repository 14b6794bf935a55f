//! What a real object store would do to a request: delay it, throttle it, fail it and bill it.

mod accounting;
mod body;
mod connection;
mod link;
mod throttle;
mod timing;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::{Fault, FaultKind, Operation, Settings};
pub(crate) use accounting::{Accounting, RequestTrace};
pub(crate) use body::{ResponseBody, build_paced_body};
pub(crate) use connection::{ActiveRequest, Connection, Direction};
pub use link::SharedLink;
use throttle::Throttle;
pub(crate) use timing::wait_until;

/// The decisions about one request.
pub(crate) struct RequestPlan {
    pub(crate) latency: Duration,
    pub(crate) partition: String,
    pub(crate) is_throttled: bool,
    pub(crate) fault: Option<FaultKind>,
    /// The links that the response shares with others.
    pub(crate) links: Vec<Arc<SharedLink>>,
}

pub(crate) struct Simulation {
    pub(crate) settings: Settings,
    pub(crate) faults: Vec<Fault>,
    throttle: Throttle,
    /// The links of the buckets and of the access key ids, by name and bandwidth.
    links: [FxHashMap<(String, NonZeroU32), Arc<SharedLink>>; 2],
}

impl Simulation {
    pub(crate) fn new(settings: Settings) -> Self {
        Self {
            settings,
            faults: Vec::new(),
            throttle: Throttle::default(),
            links: Default::default(),
        }
    }

    pub(crate) fn admit_request(
        &mut self,
        operation: Operation,
        bucket: &str,
        key: &str,
        access_key_id: Option<&str>,
    ) -> RequestPlan {
        let profile = self.settings.profile;
        let partition = self.settings.get_partition(key);
        let fault = self
            .faults
            .iter_mut()
            .filter(|fault| fault.matches_request(operation, bucket, key, access_key_id))
            .find_map(Fault::try_trigger);
        let reaches_partition = !matches!(fault, Some(FaultKind::Outage | FaultKind::Error { .. }));
        let is_throttled = reaches_partition
            && !self.throttle.admit_request(&self.settings, &partition, operation, Instant::now());
        let mut latency = profile.sample_latency(&mut rand::rng());
        if let Some(FaultKind::Delay { delay_ms }) = fault {
            latency += Duration::from_millis(delay_ms);
        }
        let limits = [
            (bucket, self.settings.bucket_bandwidth),
            (access_key_id.unwrap_or_default(), self.settings.client_bandwidth),
        ];
        let links = limits.into_iter().zip(&mut self.links).filter_map(|((name, limit), links)| {
            let bandwidth = limit?;
            let entry = links.entry((name.to_owned(), bandwidth));
            Some(entry.or_insert_with(|| SharedLink::new(bandwidth.get())).clone())
        });
        let links = links.collect();
        RequestPlan { latency, partition: partition.into_owned(), is_throttled, fault, links }
    }
}
