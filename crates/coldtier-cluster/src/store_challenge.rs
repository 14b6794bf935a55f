//! Finds out whether the members of older releases use this node's store, or the original of which
//! it is a copy.
//!
//! They check no [proof](crate::store_proof), and serve anyone who presents the secret. So this node
//! withholds it from the members of its first map, until one of them has made a requested edit in
//! this node's store. A joiner edits no map, and release 0.1 lacks that edit. For them, this node
//! raises the epoch of its map, and they must report the new one.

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
use crate::tasks::run_periodically;
use crate::timing::{CHALLENGE_POLL_INTERVAL, CHALLENGE_TIMEOUT};
use crate::wire::{create_peer_request, extract_reply};

/// Another cluster makes far fewer edits within [`CHALLENGE_TIMEOUT`].
const EPOCH_STEP: u64 = 16;

/// The format version that the members of release 0.2 report.
const OLDER_FORMAT_VERSION: u8 = 2;

/// Replaces a member's [`OLDER_FORMAT_VERSION`] in the map during a challenge. No node reports it.
const CHALLENGE_FORMAT_VERSION: u8 = 0;

/// An extension of the requests of a challenge. They carry the secret regardless.
#[derive(Clone, Copy)]
pub(crate) struct ChallengeRequest;

#[derive(Default)]
pub(crate) struct UnverifiedMembers {
    incarnations: RwLock<BTreeSet<Incarnation>>,
    /// The members that are challenged now. They have rejected a request without the secret.
    challenged: Mutex<BTreeSet<Incarnation>>,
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
        self.challenged.lock().insert(member);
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

fn has_older_format_version(member: &Member) -> bool {
    matches!(member.format_version, Some(OLDER_FORMAT_VERSION | CHALLENGE_FORMAT_VERSION))
}

pub(crate) async fn run_challenges(context: Arc<Context>) {
    let (members, runtime) = (&context.peers.client.unverified_members, &context.runtime);
    loop {
        members.challenge_requested.notified().await;
        if let Some(member) = context.select_challenged_member(|_| true) {
            let is_verified = if has_older_format_version(&member) {
                let edit = context.request_map_edit();
                runtime.run_until(runtime.now() + CHALLENGE_TIMEOUT, edit).await == Ok(Some(()))
            } else {
                context.challenge_member(&member).await
            };
            if is_verified {
                members.incarnations.write().clear();
            } else {
                tracing::warn!(
                    member.name,
                    "a member has not read this store; it may be a copy of the bucket"
                );
                runtime.sleep(CHALLENGE_POLL_INTERVAL).await;
            }
        }
        context.update_state(|_, _| members.challenged.lock().clear());
    }
}

impl Context {
    /// Contacts the unverified ones of `members`, and waits for the challenge that this may start.
    pub(crate) async fn verify_members(&self, map: &Arc<RoutingMap>, members: Vec<&Member>) {
        let unverified = &self.peers.client.unverified_members;
        let members =
            members.into_iter().filter(|member| unverified.contains_member(member.incarnation));
        join_all(members.map(|member| self.peers.probe(map, member))).await;
        let end = self.wait_until(|_, _| unverified.challenged.lock().is_empty());
        let _ = self.runtime.run_until(self.runtime.now() + CHALLENGE_TIMEOUT, end).await;
    }

    /// Returns a random one of the challenged members that `predicate` accepts.
    fn select_challenged_member(&self, predicate: impl Fn(&Member) -> bool) -> Option<Member> {
        let (map, unverified) = (self.get_map(), &self.peers.client.unverified_members);
        let members: Vec<_> = (unverified.challenged.lock().iter())
            .filter_map(|&member| map.find_member(member))
            .filter(|member| unverified.contains_member(member.incarnation) && predicate(member))
            .collect();
        let index = self.runtime.generate_u64().checked_rem(members.len() as u64)?;
        Some(members[index as usize].clone())
    }

    /// Falsifies a format version in this store's map, and asks the challenged members to restore it.
    /// That edit changes nothing in another store, and no edit there can imitate it.
    async fn request_map_edit(&self) -> Option<()> {
        // Concurrent challenges share one entry, and repair the one that a failed challenge has left.
        let map = self.get_map();
        let members = map.members.iter().filter(|member| has_older_format_version(member));
        let subject = members.min_by_key(|member| member.format_version)?.incarnation;
        let get_version = |map: &RoutingMap| map.find_member(subject)?.format_version;
        let (editor, change) =
            (self.get_incarnation(), [Change::SetFormatVersion(subject, CHALLENGE_FORMAT_VERSION)]);
        let is_edited = self.edit_map(|map| {
            (get_version(map) == Some(OLDER_FORMAT_VERSION))
                .then(|| map.apply_changes(editor, &change, |_, _| false))?
        });
        (is_edited.await || get_version(&self.get_map()) == Some(CHALLENGE_FORMAT_VERSION))
            .then_some(())?;
        let ask_member = || async {
            let Some(member) = self.select_challenged_member(has_older_format_version) else {
                return;
            };
            let refresh = Message::Refresh { epoch: self.get_map().epoch };
            let change = Change::SetFormatVersion(subject, OLDER_FORMAT_VERSION);
            self.send_challenge_message(&member, &refresh).await;
            self.send_challenge_message(&member, &Message::Submit(change)).await;
            self.request_epoch(self.get_map().epoch + 1);
        };
        let decision = self.wait_for(|state, _| match state.map.find_member(subject) {
            Some(member) => {
                (member.format_version != Some(CHALLENGE_FORMAT_VERSION)).then_some(true)
            }
            None => Some(false),
        });
        tokio::select! {
            biased;
            is_restored = decision => is_restored.then_some(()),
            () = run_periodically(&self.runtime, CHALLENGE_POLL_INTERVAL, ask_member) => None,
        }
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

    async fn send_challenge_message(&self, member: &Member, message: &Message) -> Option<Status> {
        let mut request = create_peer_request(CONTROL_PATH, message);
        request.extensions_mut().insert(ChallengeRequest);
        let response = self.peers.links.send_request(&self.get_map(), member, request).await;
        Status::decode(&extract_reply(&member.address, response.ok()?)?)
            .filter(|status| status.incarnation == member.incarnation)
    }

    /// Waits until `member` reports at least `epoch`, and this node has seen the reported one.
    async fn wait_for_member_epoch(&self, member: &Member, epoch: u64) -> Option<u64> {
        loop {
            let status = self.send_challenge_message(member, &Message::Refresh { epoch }).await?;
            if status.active_epoch >= epoch {
                let deadline = self.runtime.now() + CHALLENGE_TIMEOUT;
                let is_seen = self.refresh_map(status.active_epoch, deadline).await;
                return is_seen.then_some(status.active_epoch);
            }
            self.runtime.sleep(CHALLENGE_POLL_INTERVAL).await;
        }
    }
}
