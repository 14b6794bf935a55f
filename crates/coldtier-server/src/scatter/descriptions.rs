//! Sends the description of a unit to a worker once, however many tasks wait for it. A burst of cold
//! queries would otherwise send the root of each segment with each of its subqueries.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::{Unit, UnknownUnit};
use coldtier_runtime::{ExpiringMap, Instant, Runtime};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use super::Scatter;
use crate::rpc::PeerMessage;

const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
const DESCRIPTION_COUNT_MAX: u64 = 1024;

/// Ends with the time of the worker's reply, if there is one.
type Description = Shared<BoxFuture<'static, Option<Instant>>>;

/// The recent descriptions, by worker and by the digest of their unit.
pub(super) struct Descriptions(ExpiringMap<(Incarnation, u128, UnknownUnit), Option<Description>>);

impl Descriptions {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self(ExpiringMap::new(runtime, DESCRIPTION_TIMEOUT, DESCRIPTION_COUNT_MAX))
    }
}

impl Scatter {
    /// Returns whether `worker` has received what a task from `sent_at` found `unknown` of `unit`.
    pub(super) async fn describe_unit(
        &self,
        worker: &Member,
        unit: &Arc<Unit>,
        unknown: UnknownUnit,
        sent_at: Instant,
    ) -> bool {
        let create_description = || {
            self.metrics.description_count.fetch_add(1, Ordering::Relaxed);
            let (peers, worker, unit) = (self.peers.clone(), worker.clone(), unit.clone());
            let send = async move {
                let message = PeerMessage::DescribeUnit(unit.create_reference(Some(unknown)));
                let deadline = peers.runtime.now() + DESCRIPTION_TIMEOUT;
                peers.send_message::<()>(&worker, &message, deadline).await?;
                Some(peers.runtime.now())
            };
            send.boxed().shared()
        };
        // The task may have passed a description on its way.
        let is_outdated = |description: &mut Description| {
            description.peek().is_some_and(|end| end.is_none_or(|end| end <= sent_at))
        };
        let key = (worker.incarnation, unit.get_digest(), unknown);
        let description = self.descriptions.0.visit_or_insert(&key, 1, Option::default, |latest| {
            latest.take_if(is_outdated);
            latest.get_or_insert_with(create_description).clone()
        });
        description.await.is_some()
    }
}
