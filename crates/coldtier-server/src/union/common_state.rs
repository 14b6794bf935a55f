//! Finds snapshots of a base and its overlay that were current at one time.
//!
//! A snapshot is current from its installation to its confirmation, which each server reports as ages.
//! If the two periods are not known to overlap, the namespace whose period ends first is opened again.
//! That either extends the period, or gives a later snapshot. A query that meets no recent write sends
//! no further message.

use std::time::Duration;

use coldtier_engine::ReadStatistics;
use futures::future::try_join;

use super::coordinator::Attempt;
use super::dispatch::{Failure, Participant};
use crate::rpc::SessionRequest;

/// Two namespaces that each commit in every round trip between the nodes never have known periods that
/// overlap. After this many rounds the base is the later one, which is right for a merge into it.
const OVERLAY_ROUND_COUNT_MAX: usize = 4;

impl Attempt<'_> {
    /// Returns what it has read, and participants in place of `base` and `overlay`, whose session has
    /// `overlay_request`.
    pub(super) async fn find_common_state(
        &self,
        [mut base, mut overlay]: [Participant; 2],
        overlay_request: &SessionRequest,
    ) -> Result<(ReadStatistics, [Participant; 2]), Failure> {
        let mut statistics = ReadStatistics::default();
        for round_index in 0.. {
            let is_base_earlier = base.confirmed_at < overlay.installed_at;
            let is_overlay_earlier =
                overlay.confirmed_at < base.installed_at && round_index < OVERLAY_ROUND_COUNT_MAX;
            if !is_base_earlier && !is_overlay_earlier {
                break;
            }
            let (mut round_statistics, overlay_statistics) = try_join(
                self.refresh_if(is_base_earlier, &mut base, self.request),
                self.refresh_if(is_overlay_earlier, &mut overlay, overlay_request),
            )
            .await?;
            round_statistics.add_concurrent_statistics(overlay_statistics);
            statistics.add_statistics(round_statistics);
        }
        Ok((statistics, [base, overlay]))
    }

    /// Confirms the snapshot of `participant` as of this call, or replaces it.
    async fn refresh_if(
        &self,
        is_needed: bool,
        participant: &mut Participant,
        request: &SessionRequest,
    ) -> Result<ReadStatistics, Failure> {
        if !is_needed {
            return Ok(ReadStatistics::default());
        }
        let max_staleness = request.max_staleness.map(|_| Duration::ZERO);
        let request = SessionRequest { max_staleness, ..request.clone() };
        let target = (participant.namespace_index, &participant.name);
        let later = Box::pin(self.request_session(target, &request, false)).await?;
        let statistics = later.session.statistics;
        if later.session.summary.snapshot_version == participant.session.summary.snapshot_version {
            participant.confirmed_at = later.confirmed_at;
        } else {
            *participant = later;
        }
        Ok(statistics)
    }
}
