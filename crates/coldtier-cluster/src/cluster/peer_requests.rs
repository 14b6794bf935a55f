//! Sends, verifies, relays and handles the requests between nodes.

use std::sync::atomic::Ordering;

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderMap, Request, Response};

use super::Cluster;
use super::components::Components;
use crate::forwarded_writes::WriteRegistration;
use crate::map::{Change, Incarnation, Member};
use crate::peer::{
    CONTROL_PATH, ControlToken, Message, PeerRejection, PeerRequest, TransportError,
    compute_control_token, select_control_options,
};
use crate::timing::{LEASE_DURATION, LINK_CHECK_TIMEOUT};
use crate::wire::{PADDED_BYTES, UnknownMessage, decode_message, pad_message};

impl Cluster {
    /// Returns the tag by which every node recognizes the `claims` of a client's token, or `None`
    /// until this node has read the cluster's secret.
    pub fn sign_client_token(&self, claims: &[u8]) -> Option<[u8; 32]> {
        let map = self.get_map();
        (map.epoch > 0).then(|| crate::peer::compute_token_tag(map.secret, claims))
    }

    /// Waits until a starting node can send requests to its peers.
    pub async fn wait_for_proof(&self) {
        self.components.proofs.wait_for_proof().await;
    }

    /// Sends `request` at most once, and returns the response of the incarnation of `member`.
    pub async fn send_request(
        &self,
        member: &Member,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let Components { view, links, cross_zone_bytes, .. } = &*self.components;
        let is_remote = view.read_state().identity.profile.zone != member.profile.zone
            && member.profile.millicores > 0;
        let count_bytes = |headers: &HeaderMap, body: &Bytes| {
            if is_remote {
                let lengths = headers.iter().map(|(name, value)| name.as_str().len() + value.len());
                cross_zone_bytes
                    .fetch_add((lengths.sum::<usize>() + body.len()) as u64, Ordering::Relaxed);
            }
        };
        count_bytes(request.headers(), request.body());
        let result = links.send_request(&self.get_map(), member, request).await;
        result.inspect(|response| count_bytes(response.headers(), response.body()))
    }

    /// Returns the bytes of [`Self::send_request`] and its responses with members of other zones.
    pub fn count_cross_zone_bytes(&self) -> u64 {
        self.components.cross_zone_bytes.load(Ordering::Relaxed)
    }

    /// Sends a verified request on to its target. Returns `None` if it is for this node.
    pub async fn relay_request(
        &self,
        peer: &PeerRequest,
        parts: &Parts,
        body: &Bytes,
    ) -> Option<Result<Response<Bytes>, TransportError>> {
        let (target, map) = (peer.get_relay_target()?, self.get_map());
        // The target verifies only this node.
        if let Err(rejection) = self.verify_sender(peer).await {
            return Some(Err(TransportError::NotSent(rejection.to_string())));
        }
        let request = peer.copy_signed_request(parts, body);
        let exchange =
            Box::pin(self.components.links.relay_request(&map, peer.get_sender(), target, request));
        if !(parts.uri == CONTROL_PATH && select_control_options(body, false).is_repeatable) {
            return Some(exchange.await);
        }
        // Without a response, the sender would replace its connection to this node.
        let runtime = &self.components.runtime;
        let result = runtime.run_until(runtime.now() + LINK_CHECK_TIMEOUT, exchange).await;
        Some(result.unwrap_or_else(|_| {
            Err(TransportError::OutcomeUnknown(format!("{} has not answered", target.address)))
        }))
    }

    /// Verifies the method, the path, the headers and the recipient of `request`. The caller then
    /// uses [`Self::verify_sender`] and [`PeerRequest::verify_body`].
    pub fn authenticate_request(&self, request: &Parts) -> Result<PeerRequest, PeerRejection> {
        PeerRequest::authenticate_request(self.get_map().secret, self.get_incarnation(), request)
    }

    /// Fails unless the sender of `request` uses this node's store, as opposed to a copy of it.
    pub async fn verify_sender(&self, request: &PeerRequest) -> Result<(), PeerRejection> {
        let sender = request.get_sender();
        if !self.components.proofs.verify_store_access(sender, request.get_map_epoch()).await {
            return Err(PeerRejection::UnprovenSender(sender));
        }
        self.components.connections.record_peer_request(sender);
        Ok(())
    }

    /// Returns whether a TLS connection that presents `token` may be a peer's.
    pub fn accepts_control_token(&self, ControlToken(token): ControlToken) -> bool {
        token == compute_control_token(&self.get_map()).0
    }

    /// Processes a `request` for [`CONTROL_PATH`](crate::CONTROL_PATH) that passed
    /// [`Self::verify_sender`]. Returns the response's body, or `None` if it asks for the
    /// confirmation of an abandoned write, or of a bucket that this node cannot write to.
    pub async fn handle_message(
        &self,
        request: Request<Bytes>,
    ) -> Result<Option<Bytes>, UnknownMessage> {
        let Components {
            runtime, view, connections, buckets, health, inbox, forwarded_writes, ..
        } = &*self.components;
        match decode_message(&request)? {
            Message::ConfirmWrite { commit_id } if !forwarded_writes.is_awaited(commit_id) => {
                return Ok(None);
            }
            Message::TestBucket { bucket_index } if !buckets.confirm_bucket(bucket_index).await => {
                return Ok(None);
            }
            Message::Heartbeat | Message::ConfirmWrite { .. } | Message::TestBucket { .. } => {}
            Message::TestConnection => connections.record_connection_test(),
            Message::RequestConnection { member } => connections.start_connection_test(member),
            Message::AnnounceWrite { commit_id, number } => {
                forwarded_writes.deliver_announcement(commit_id, number).await
            }
            Message::Refresh { epoch } => view.request_epoch(epoch),
            Message::Release { epoch, terms } => {
                view.refresh_map(epoch, runtime.now() + LEASE_DURATION).await;
                view.update_state(|state, now| state.leases.apply_release(&state.map, &terms, now));
            }
            Message::ReleaseWithAge { epoch, terms, age } => {
                // The sender's clock may run a tenth faster.
                let ended_at = runtime.now() - age.mul_f64(0.9);
                view.refresh_map(epoch, runtime.now() + LEASE_DURATION).await;
                view.update_state(|state, now| {
                    state.leases.record_ends(&state.map, &terms, ended_at);
                    state.leases.apply_release(&state.map, &terms, now);
                });
            }
            Message::Submit(change) => inbox.receive_change(change).await,
            Message::Join(member, profile) => {
                inbox.receive_change(Change::Join(Member { profile, ..member })).await
            }
            Message::Observe { observer, round_trip } => {
                view.write_state().delays.record_observation(observer, round_trip, runtime.now())
            }
            Message::Report { observer, suspects } => inbox.receive_report(observer, &suspects),
        }
        let reply = health.get_status().encode(&view.get_map());
        Ok(Some(if request.body().len() == PADDED_BYTES { pad_message(&reply) } else { reply }))
    }

    /// Answers [`Self::confirm_write`] for `commit_id` with the result of `is_awaited`.
    pub fn register_write(
        &self,
        commit_id: u128,
        is_awaited: impl Fn() -> bool + Send + Sync + 'static,
    ) -> WriteRegistration {
        self.components.forwarded_writes.register_write(commit_id, is_awaited)
    }

    /// Returns whether `forwarder` shows in time that the write was still awaited
    /// after this call began.
    pub async fn confirm_write(&self, forwarder: Incarnation, commit_id: u128) -> bool {
        self.components.forwarded_writes.confirm_write(forwarder, commit_id).await
    }
}
