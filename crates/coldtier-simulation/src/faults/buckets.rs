//! The faults of single buckets, and of the mirrors of the map in them.

use std::time::Duration;

use coldtier_storage::keys::get_head_key;
use futures::future::join_all;
use futures::join;

use super::incident::Incident;
use crate::clients::send_probes;
use crate::world::World;
use crate::world::store::{FaultRule, RequestScope, StorageFault};

/// Covers an eviction and an activation delay.
const STALE_DURATION: Duration = Duration::from_secs(5);
const PROBE_DURATION: Duration = Duration::from_secs(3);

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

    /// Cuts the node off from its peers and from the map's bucket, while the writes of all mirrors fail
    /// beyond the activation delay. Then the namespace's mirror changes, and the node may lose it.
    pub(super) async fn isolate_with_stale_mirror(self) {
        use StorageFault::{ApplyLate, DelayRequest, LoseRequest, LoseResponse, RefuseConnection};
        let World { random, scenario, executor, .. } = &**self.world;
        let head_key = get_head_key(scenario.namespaces[self.namespace_index].as_str());
        let bucket_index = self.world.select_bucket(&head_key);
        let faults = [
            RefuseConnection,
            RefuseConnection,
            LoseRequest,
            DelayRequest,
            LoseResponse,
            ApplyLate,
        ];
        let fault = random.choose_item(&faults);
        let create_rule =
            |node_index, class, fault| FaultRule { node_index, class, fault, probability: 1.0 };
        let whole = Self { duration: STALE_DURATION + PROBE_DURATION * 2, ..self };
        let fail_writes = |index| {
            let duration = if index == bucket_index { STALE_DURATION } else { whole.duration };
            Self { duration, ..self }.apply_rule(create_rule(
                None,
                RequestScope::MirrorWrites(index),
                fault,
            ))
        };
        let lose_mirror = async {
            executor.sleep_for(STALE_DURATION).await;
            if random.sample_bool(0.7) {
                let rule = create_rule(
                    Some(self.node_index),
                    RequestScope::MirrorReads(bucket_index),
                    LoseRequest,
                );
                Self { duration: PROBE_DURATION * 2, ..self }.apply_rule(rule).await;
            }
        };
        let probe = async {
            executor.sleep_for(STALE_DURATION - PROBE_DURATION / 2).await;
            for _ in 0..2 {
                let entry_index =
                    self.world.find_owner(self.namespace_index).unwrap_or(self.node_index);
                send_probes(self.world, self.namespace_index, entry_index, PROBE_DURATION).await;
            }
        };
        join!(
            whole.block_links(self.list_node_links()),
            whole.apply_rule(self.create_outage_rule(0, Some(self.node_index))),
            join_all((1..scenario.bucket_count).map(fail_writes)),
            lose_mirror,
            probe,
        );
    }
}
