//! Keeps this node's entry in the map in line with its phase: joins, rejoins, drains and leaves.

use std::mem::replace;
use std::sync::Arc;

use coldtier_runtime::Instant;

use super::coordinator::send_to_coordinator;
use super::takeover::{advance_takeover, replace_smaller_cluster};
use crate::context::Context;
use crate::map::{Change, Member, RoutingMap};
use crate::peer::Message;
use crate::state::{Phase, State};
use crate::timing::{POLL_INTERVAL, PROBE_TIMEOUT, TAKEOVER_DELAY};

/// The number of members that one join attempt tries. The limit keeps a full restart from costing
/// a quadratic number of probes.
const JOIN_CANDIDATE_COUNT: usize = 3;

pub(super) async fn maintain_membership(context: Arc<Context>) {
    let mut isolated_since = context.runtime.now();
    loop {
        let change = context
            .wait_for(|state, now| {
                select_change(state, now).filter(|_| !context.is_proof_missing(state))
            })
            .await;
        let map = context.get_map();
        if let Change::Join(identity) = change {
            let is_isolated = !attempt_join(&context, &map, identity).await;
            let was_isolated = replace(&mut context.state.write().is_isolated, is_isolated);
            if !(is_isolated && was_isolated) {
                isolated_since = context.runtime.now();
            } else if advance_takeover(&context).await
                && context.runtime.now() - isolated_since >= TAKEOVER_DELAY
            {
                replace_smaller_cluster(&context).await;
            }
        } else {
            send_to_coordinator(&context, &[], Message::Submit(change)).await;
        }
        let retry_at = context.runtime.now() + context.runtime.add_jitter(POLL_INTERVAL);
        let map_changed = context.wait_until(|state, _| state.map.epoch != map.epoch);
        let _ = context.runtime.run_until(retry_at, map_changed).await;
    }
}

/// Returns the required change if it can be submitted now. Only active tenures can be released,
/// so a drain waits for their activation. A node with a faulty bucket stays outside the map. It
/// requests its own removal.
fn select_change(state: &State, now: Instant) -> Option<Change> {
    let is_early = state.phase == Phase::Draining && !state.leases.is_fully_active(now);
    let is_unfit = state.phase == Phase::Serving && !state.write_check.bucket_faults.is_empty();
    let change = match is_unfit {
        true => (state.is_member() && state.map.members.len() > 1)
            .then_some(Change::Remove(state.identity.incarnation)),
        false => state.get_required_change(),
    };
    change.filter(|_| state.leases.is_valid(now) && !is_early)
}

/// Returns false for an evicted node whose lease expires between two polls, since a healthy member
/// would evict it again.
async fn wait_for_stable_lease(context: &Context) -> bool {
    let is_stable = context
        .wait_until(|state, now| !state.was_evicted || state.leases.is_valid(now + POLL_INTERVAL));
    context.runtime.run_until(context.runtime.now() + POLL_INTERVAL, is_stable).await.is_ok()
}

/// Returns false if this node found no way to join.
async fn attempt_join(context: &Context, map: &Arc<RoutingMap>, identity: Member) -> bool {
    if map.check_member_versions().is_err() {
        return false;
    }
    let has_predecessor = map.find_member_by_name(&identity.name).is_some();
    let is_superseded = context.state.read().is_superseded();
    let is_superseded = is_superseded && !has_older_process(context, map, &identity.name).await;
    let candidates = select_candidates(context, map, &identity.name);
    let editor = identity.incarnation;
    let change = Change::Join(identity);
    if let Some(member) = context.peers.find_healthy(map, &candidates).await {
        if !is_superseded && wait_for_stable_lease(context).await {
            context.peers.send(map, member, &Message::Submit(change), PROBE_TIMEOUT * 2).await;
        }
        return true;
    }
    if is_superseded || !(has_predecessor || map.members.is_empty()) {
        return false;
    }
    // The losers of this race join in a batch through the winner.
    context.edit_unchanged_map(map, editor, change).await;
    true
}

/// Returns whether the member with `name` answers, and has started before this process.
async fn has_older_process(context: &Context, map: &Arc<RoutingMap>, name: &str) -> bool {
    let Some(member) = map.find_member_by_name(name) else { return false };
    let start = context.peers.probe(map, member).await.and_then(|status| status.process_start);
    start.is_some() && start < context.state.read().process_start
}

/// Returns the map's last editor, its first member and random ones. All joiners thus choose the
/// same member, even when it is the only one alive.
fn select_candidates<'a>(context: &Context, map: &'a RoutingMap, name: &str) -> Vec<&'a Member> {
    let mut others: Vec<_> = map.members.iter().filter(|member| member.name != name).collect();
    if let [_, rest @ ..] = others.as_mut_slice()
        && !rest.is_empty()
    {
        rest.rotate_left((context.runtime.generate_u64() % rest.len() as u64) as usize);
    }
    others.sort_by_key(|member| Some(member.incarnation) != map.editor);
    others.truncate(JOIN_CANDIDATE_COUNT);
    others
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::tests::create_map;
    use crate::tasks::bucket_check::BucketFault;

    #[test]
    fn member_with_a_faulty_bucket_leaves_unless_it_is_the_last() {
        for member_count in [1, 2] {
            let (map, now) = (create_map(8, member_count), Instant::default());
            let mut state = State::new(map.members[0].clone(), map, now);
            state.confirm_map(now);
            let fault = BucketFault { since: now, error: String::new() };
            (state.phase, state.write_check.bucket_faults) = (Phase::Serving, [(1, fault)].into());
            let is_leaving = matches!(select_change(&state, now), Some(Change::Remove(_)));
            assert_eq!(is_leaving, member_count > 1);
        }
    }
}
