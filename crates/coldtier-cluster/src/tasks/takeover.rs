//! Recovers a cluster in which no majority of the members answers.
//!
//! A node cannot tell whether the others are gone or whether it is cut off from them. It asks
//! through the store: a member that has a majority clears the request.

use std::sync::Arc;

use crate::context::Context;
use crate::map::{Change, RoutingMap};
use crate::timing::{LEASE_DURATION, PROBE_TIMEOUT, TAKEOVER_DELAY};

/// Takes the next step of a takeover, if one is due. Called repeatedly while no majority answers.
pub(super) async fn advance_takeover(context: &Context) {
    let (map, incarnation) = (context.get_map(), context.get_incarnation());
    let now = context.runtime.now();
    let (request_age, allowed_at) = {
        let state = context.state.read();
        (now - state.takeover_seen_at, state.takeover_allowed_at)
    };
    let is_request_due = match map.takeover {
        Some(takeover) if takeover.requester == incarnation => {
            if request_age >= TAKEOVER_DELAY {
                complete_takeover(context, &map).await;
            }
            false
        }
        // The requester has failed too.
        Some(_) => request_age >= TAKEOVER_DELAY + LEASE_DURATION * 2,
        None => now >= allowed_at,
    };
    if is_request_due {
        tracing::warn!("no majority of the members answers; requesting a takeover");
        context.edit_unchanged_map(&map, incarnation, Change::RequestTakeover(incarnation)).await;
    }
}

/// Removes the members of `map` that do not answer, and adds this node.
async fn complete_takeover(context: &Context, map: &Arc<RoutingMap>) {
    let identity = context.state.read().identity.clone();
    let incarnation = identity.incarnation;
    let others: Vec<_> =
        map.members.iter().filter(|member| member.incarnation != incarnation).collect();
    let statuses =
        context.peers.collect_statuses(map, others.clone(), usize::MAX, PROBE_TIMEOUT).await;
    let mut changes = vec![Change::ClearTakeover, Change::Join(identity.clone())];
    let silent = others.iter().filter(|member| !statuses.contains_key(&member.incarnation));
    changes.extend(silent.map(|member| Change::Remove(member.incarnation)));
    let edit = |current: &RoutingMap| {
        let is_valid = current.takeover == map.takeover && !current.is_retired(&identity);
        is_valid.then(|| current.apply_changes(incarnation, &changes, |_, _| false)).flatten()
    };
    if context.edit_map(edit).await {
        tracing::warn!(removed_count = others.len() - statuses.len(), "completed a takeover");
    }
}
