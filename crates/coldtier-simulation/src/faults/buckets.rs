//! The faults of single buckets, and of the mirrors of the map in them.

use std::time::Duration;

use futures::join;

use super::incident::Incident;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

/// Covers an eviction, and the activation and the first commits of the next owner.
const FAILOVER_DURATION: Duration = Duration::from_secs(8);

impl Incident<'_> {
    /// Returns a rule under which a bucket refuses or loses every request of a node, or of all.
    pub(crate) fn create_outage_rule(
        self,
        bucket_index: usize,
        node_index: Option<usize>,
    ) -> FaultRule {
        let faults = [StorageFault::RefuseConnection, StorageFault::LoseRequest];
        let (class, fault) =
            (RequestScope::Bucket(bucket_index), self.world.random.choose_item(&faults));
        FaultRule { node_index, class, fault, probability: 1.0 }
    }

    pub(super) async fn fail_bucket(self) {
        let random = &self.world.random;
        let any_index = random.sample_range(0..self.world.scenario.bucket_count);
        let bucket_index = random.choose_item(&[0, any_index]);
        let node_index = random.choose_item(&[None, None, Some(self.node_index)]);
        self.apply_rule(self.create_outage_rule(bucket_index, node_index)).await;
    }

    /// Cuts the node off from its peers and from the map's bucket, while writes of the mirrors fail for
    /// a part of the failover or beyond it.
    pub(super) async fn isolate_with_stale_mirror(self) {
        use StorageFault::{ApplyLate, DelayRequest, LoseRequest, LoseResponse};
        let random = &self.world.random;
        let fault =
            random.choose_item(&[LoseRequest, LoseRequest, DelayRequest, LoseResponse, ApplyLate]);
        let rule = FaultRule {
            node_index: None,
            class: RequestScope::MirrorWrites,
            fault,
            probability: 1.0,
        };
        let failover = Self { duration: FAILOVER_DURATION, ..self };
        let duration = FAILOVER_DURATION.mul_f64(random.choose_item(&[0.4, 0.6, 1.0]));
        let probe = async {
            self.wait_for_new_owner().await;
            self.probe_handover().await;
        };
        join!(
            failover.block_links(self.list_node_links()),
            failover.apply_rule(self.create_outage_rule(0, Some(self.node_index))),
            Self { duration, ..self }.apply_rule(rule),
            probe,
        );
    }
}
