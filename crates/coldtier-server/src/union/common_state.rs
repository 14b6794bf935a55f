//! Finds snapshots of a base and its overlay that were current at one time.
//!
//! A snapshot is current from its installation to its confirmation, which each server reports as ages.
//! If the two periods are not known to overlap, the namespace whose period ends first is opened again.
//! That either extends the period, or gives a later snapshot. A query that meets no recent write sends
//! no further message. Only the final snapshot of the overlay has its values read, since a slow reply
//! makes its ages imprecise. If both namespaces keep committing within a round, the overlay's owner
//! pauses its commits for the next rounds.

use std::time::Duration;

use coldtier_engine::{NamespaceName, ReadStatistics};
use futures::FutureExt;
use futures::future::try_join;

use super::coordinator::Attempt;
use super::dispatch::{Failure, Participant};
use crate::api::{ApiError, ErrorKind};
use crate::rpc::{PeerMessage, SessionMessage, SessionRequest};

/// A round fails only if both namespaces commit within about a round trip between their servers.
const ROUND_COUNT_MAX: usize = 32;

/// The overlay pauses after each this many rounds. Three suffice unless both namespaces keep committing.
const ROUNDS_PER_PAUSE: usize = 4;

/// A pause covers its reply, the round that opens both namespaces, and the one that confirms the overlay.
const PAUSED_ROUND_COUNT: u32 = 3;

impl Attempt<'_> {
    /// Returns what it has read, and participants in place of `base` and `overlay`, whose session has
    /// `overlay_request`.
    pub(super) async fn find_common_state(
        &self,
        [mut base, mut overlay]: [Participant; 2],
        overlay_request: &SessionRequest,
    ) -> Result<(ReadStatistics, [Participant; 2]), Failure> {
        let mut statistics = ReadStatistics::default();
        // The caller still uses these sessions.
        let first_ids = [base.session.id, overlay.session.id];
        let mut overlay_request = overlay_request.clone();
        let runtime = &self.coordinator.sessions.peers.runtime;
        let has_version_5 = self.has_version_5();
        let deferred_attribute = overlay_request.shadow_attribute.take_if(|_| has_version_5);
        let mut longest_round = Duration::ZERO;
        for round_index in 0..ROUND_COUNT_MAX {
            let is_base_earlier = base.confirmed_at < overlay.installed_at;
            let is_overlay_earlier = overlay.confirmed_at < base.installed_at;
            if !is_base_earlier && !is_overlay_earlier {
                if let Some(attribute) =
                    deferred_attribute.filter(|_| overlay.session.id != first_ids[1])
                {
                    statistics
                        .add_statistics(self.add_shadow_values(&mut overlay, attribute).await?);
                }
                return Ok((statistics, [base, overlay]));
            }
            let mut paused_version = None;
            if has_version_5 && round_index > 0 && round_index.is_multiple_of(ROUNDS_PER_PAUSE) {
                let duration = PAUSED_ROUND_COUNT * std::mem::take(&mut longest_round);
                paused_version = Box::pin(self.pause_commits(&overlay.name, duration)).await;
            }
            let (started_at, is_paused) = (runtime.now(), paused_version.is_some());
            let (mut round_statistics, overlay_statistics) = try_join(
                self.refresh_if(
                    is_base_earlier || is_paused,
                    (&mut base, first_ids[0]),
                    self.request,
                ),
                self.refresh_if(
                    is_overlay_earlier || is_paused,
                    (&mut overlay, first_ids[1]),
                    &overlay_request,
                ),
            )
            .await?;
            longest_round = longest_round.max(runtime.now() - started_at);
            if paused_version == Some(overlay.session.summary.snapshot_version) {
                overlay.installed_at = overlay.installed_at.min(started_at);
            }
            round_statistics.add_concurrent_statistics(overlay_statistics);
            statistics.add_statistics(round_statistics);
        }
        let message = format!(
            "namespace '{}' and its overlay '{}' have both changed during each of {ROUND_COUNT_MAX} \
             attempts to read them together",
            base.name, overlay.name
        );
        Err(ApiError::new(ErrorKind::Unavailable, message).into())
    }

    /// Implements [`SessionMessage::PauseCommits`]. Returns `None` if the owner does not answer.
    async fn pause_commits(&self, name: &NamespaceName, duration: Duration) -> Option<u64> {
        let sessions = self.coordinator.sessions;
        let owner = sessions.peers.cluster.get_map().find_owner(name.compute_slot())?.clone();
        if owner.incarnation == sessions.peers.cluster.get_incarnation() {
            return Some(sessions.engine.pause_commits(name, duration).await);
        }
        let message =
            PeerMessage::Session(SessionMessage::PauseCommits { name: name.clone(), duration });
        let deadline = self.coordinator.query.ticket.get_deadline();
        sessions.peers.send_message(&owner, &message, deadline).await
    }

    /// Completes an `overlay` whose session was opened without its shadow `attribute`.
    pub(super) async fn add_shadow_values(
        &self,
        overlay: &mut Participant,
        attribute: String,
    ) -> Result<ReadStatistics, Failure> {
        let (sessions, server, id) =
            (self.coordinator.sessions, &overlay.session.server, overlay.session.id);
        let result = if server.incarnation == sessions.peers.cluster.get_incarnation() {
            sessions.read_shadow_values(id, &attribute).boxed().await
        } else {
            let message = PeerMessage::Session(SessionMessage::ReadShadowValues { id, attribute });
            let deadline = self.coordinator.query.ticket.get_deadline();
            let reply = Box::pin(sessions.peers.send_message(server, &message, deadline)).await;
            reply.ok_or_else(|| overlay.describe_missing_reply())?
        };
        let (values, statistics) = result.map_err(|failure| overlay.describe_failure(failure))?;
        (overlay.session.shadow_values, overlay.is_overlay) = (values, true);
        Ok(statistics)
    }

    /// Confirms the snapshot of `participant` as of this call, or replaces it. The session that is
    /// left over is closed, unless it has `first_id`.
    async fn refresh_if(
        &self,
        is_needed: bool,
        (participant, first_id): (&mut Participant, u128),
        request: &SessionRequest,
    ) -> Result<ReadStatistics, Failure> {
        if !is_needed {
            return Ok(ReadStatistics::default());
        }
        let max_staleness = request.max_staleness.map(|_| Duration::ZERO);
        let request = SessionRequest { max_staleness, ..request.clone() };
        let target = (participant.namespace_index, &participant.name);
        let mut other = Box::pin(self.request_session(target, &request, false)).await?;
        let statistics = other.session.statistics;
        if other.session.summary.snapshot_version == participant.session.summary.snapshot_version {
            participant.confirmed_at = other.confirmed_at;
        } else {
            std::mem::swap(participant, &mut other);
        }
        if other.session.id != first_id {
            self.open_sessions.close_session(&other.session);
        }
        Ok(statistics)
    }
}
