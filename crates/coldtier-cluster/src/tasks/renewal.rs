//! Renews the lease and releases the tenures that have ended.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::run_periodically;
use crate::context::Context;
use crate::lease::Tenure;
use crate::map::RoutingMap;
use crate::peer::{Message, Status};
use crate::timing::{LEASE_DURATION, POLL_INTERVAL};

pub(super) async fn poll_map(context: Arc<Context>) {
    run_periodically(&context.runtime, POLL_INTERVAL, || context.poll_map()).await;
}

/// Reads the map ahead of the next poll when a peer has reported a newer epoch. Reports that
/// arrive during a read share the next one.
pub(super) async fn refresh_map(context: Arc<Context>) {
    loop {
        context.wait_until(|state, _| state.requested_epoch > state.map.epoch).await;
        context.state.write().requested_epoch = 0;
        context.read_map().await;
    }
}

/// Tells the successors of finished tenures that they can activate. A lost message only makes a
/// successor wait for the activation delay.
pub(super) async fn release_tenures(context: Arc<Context>) {
    let mut requests = FuturesUnordered::new();
    loop {
        let changed = context.state_changed.notified();
        let tenures = context.state.write().leases.take_releasable();
        if !tenures.is_empty() {
            requests.extend(create_release_requests(&context, &context.get_map(), tenures));
        }
        tokio::select! {
            biased;
            Some(_) = requests.next() => {}
            () = changed => {}
        }
    }
}

fn create_release_requests(
    context: &Context,
    map: &Arc<RoutingMap>,
    tenures: Vec<Tenure>,
) -> Vec<impl Future<Output = Option<Status>> + use<>> {
    let mut tenures_by_successor = BTreeMap::<_, Vec<_>>::new();
    for tenure in tenures {
        let successor = map.slots[tenure.slot_index].owner;
        tenures_by_successor.entry(successor).or_default().push(tenure);
    }
    (tenures_by_successor.into_iter())
        .filter_map(|(successor, tenures)| {
            let message = Message::Release { epoch: map.epoch, tenures };
            Some(context.peers.send(map, map.find_member(successor?)?, &message, LEASE_DURATION))
        })
        .collect()
}
