//! Finds out whether the members of older releases use this node's store, or the original of which
//! it is a copy.
//!
//! They check no [proof](crate::store_proof), and serve anyone who presents the secret. So this node
//! withholds it from the members of its first map, until it has raised the epoch of its map and
//! one of them has followed. A joiner of an older release must follow in the same way.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::context::Context;
use crate::map::{Change, Incarnation, Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message, Status};
use crate::tasks::coordinator::queue_change;
use crate::timing::{CHALLENGE_POLL_INTERVAL, CHALLENGE_TIMEOUT};
use crate::wire::{create_peer_request, extract_reply};

/// Another cluster makes far fewer edits within [`CHALLENGE_TIMEOUT`].
const EPOCH_STEP: u64 = 16;

/// An extension of the requests of a challenge. They carry the secret regardless.
#[derive(Clone, Copy)]
pub(crate) struct ChallengeRequest;

#[derive(Default)]
pub(crate) struct UnverifiedMembers {
    incarnations: RwLock<BTreeSet<Incarnation>>,
    /// The member that is challenged now. It has rejected a request without the secret.
    challenged: Mutex<Option<Incarnation>>,
    challenge_requested: Notify,
    /// The joiners whose challenge is due.
    joiners: Mutex<Vec<Member>>,
    joiner_added: Notify,
}

impl UnverifiedMembers {
    pub(crate) fn record_first_map(&self, map: &RoutingMap, own_incarnation: Incarnation) {
        let members = map.members.iter().filter(|member| !map.requires_signature(member));
        let incarnations = members.map(|member| member.incarnation);
        *self.incarnations.write() =
            incarnations.filter(|&other| other != own_incarnation).collect();
    }

    pub(crate) fn contains_member(&self, member: Incarnation) -> bool {
        self.incarnations.read().contains(&member)
    }

    pub(crate) fn request_challenge(&self, member: Incarnation) {
        self.challenged.lock().get_or_insert(member);
        self.challenge_requested.notify_one();
    }

    pub(crate) fn request_admission(&self, joiner: Member) {
        self.joiners.lock().push(joiner);
        self.joiner_added.notify_one();
    }
}

/// Queues the join of each node of an older release that passes a challenge.
pub(crate) async fn challenge_joiners(context: Arc<Context>) {
    let (context, members) = (&context, &context.peers.client.unverified_members);
    let admit_joiner = |joiner: Member| async move {
        let incarnation = joiner.incarnation;
        match context.challenge_member(&joiner).await {
            true => queue_change(context, Change::Join(joiner)),
            false => tracing::warn!(
                joiner.name,
                joiner.address,
                "refused a join: the node has not read this store"
            ),
        }
        incarnation
    };
    let (mut challenges, mut challenged) = (FuturesUnordered::new(), BTreeSet::new());
    loop {
        tokio::select! {
            biased;
            Some(incarnation) = challenges.next() => drop(challenged.remove(&incarnation)),
            () = members.joiner_added.notified() => {}
        }
        let joiners = std::mem::take(&mut *members.joiners.lock()).into_iter();
        challenges.extend(
            joiners.filter(|joiner| challenged.insert(joiner.incarnation)).map(admit_joiner),
        );
    }
}

pub(crate) async fn run_challenges(context: Arc<Context>) {
    let members = &context.peers.client.unverified_members;
    loop {
        members.challenge_requested.notified().await;
        let Some(member) = *members.challenged.lock() else { continue };
        if let Some(member) = context.get_map().find_member(member)
            && members.contains_member(member.incarnation)
        {
            if context.challenge_member(member).await {
                members.incarnations.write().clear();
            } else {
                tracing::warn!(
                    member.name,
                    "a member has not read this store; it may be a copy of the bucket"
                );
                context.runtime.sleep(CHALLENGE_POLL_INTERVAL).await;
            }
        }
        context.update_state(|_, _| *members.challenged.lock() = None);
    }
}

impl Context {
    /// Contacts the unverified ones of `members`, and waits for the challenge that this may start.
    pub(crate) async fn verify_members(&self, map: &Arc<RoutingMap>, members: Vec<&Member>) {
        let unverified = &self.peers.client.unverified_members;
        let members =
            members.into_iter().filter(|member| unverified.contains_member(member.incarnation));
        join_all(members.map(|member| self.peers.probe(map, member))).await;
        let end = self.wait_until(|_, _| unverified.challenged.lock().is_none());
        let _ = self.runtime.run_until(self.runtime.now() + CHALLENGE_TIMEOUT, end).await;
    }

    /// Returns whether `member` follows this store's map to a later epoch.
    async fn challenge_member(&self, member: &Member) -> bool {
        let challenge = async {
            let epoch = self.wait_for_member_epoch(member, 1).await? + EPOCH_STEP;
            let editor = self.get_incarnation();
            self.edit_map(|map| (map.epoch < epoch).then(|| map.apply_empty_edits(editor, epoch)))
                .await;
            (self.get_map().epoch >= epoch).then_some(())?;
            self.wait_for_member_epoch(member, epoch).await
        };
        matches!(
            self.runtime.run_until(self.runtime.now() + CHALLENGE_TIMEOUT, challenge).await,
            Ok(Some(_))
        )
    }

    /// Waits until `member` reports at least `epoch`, and this node has seen the reported one.
    async fn wait_for_member_epoch(&self, member: &Member, epoch: u64) -> Option<u64> {
        loop {
            let mut request = create_peer_request(CONTROL_PATH, &Message::Refresh { epoch });
            request.extensions_mut().insert(ChallengeRequest);
            let response = self.peers.links.send_request(&self.get_map(), member, request).await;
            let status = Status::decode(&extract_reply(&member.address, response.ok()?)?)
                .filter(|status| status.incarnation == member.incarnation)?;
            if status.active_epoch >= epoch {
                let deadline = self.runtime.now() + CHALLENGE_TIMEOUT;
                let is_seen = self.refresh_map(status.active_epoch, deadline).await;
                return is_seen.then_some(status.active_epoch);
            }
            self.runtime.sleep(CHALLENGE_POLL_INTERVAL).await;
        }
    }
}
