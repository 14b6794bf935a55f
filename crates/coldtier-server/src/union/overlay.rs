//! Opens a base and its overlay. See `journal/overlays.md`.
//!
//! The base's rows with one of the overlay's values count as deleted, and so do the overlay's
//! tombstones. A cold query needs a round for those values and one for the base's rows that have
//! them. The base's own query runs during those rounds, and reads most of what the phases then need.
//!
//! In a query of many overlays, the values pass through a window, and nothing keeps them afterwards.

use std::pin::pin;
use std::slice;
use std::time::Duration;

use coldtier_engine::{NamespaceName, ReadStatistics, SnapshotSummary};
use coldtier_index::model::limits::{SHADOWED_BYTES_MAX, SHADOWED_VALUE_COUNT_MAX};
use coldtier_index::model::{Comparison, Filter, Predicate, Value};
use coldtier_index::query::{LongKeyForm, QueryUnit, Task};
use futures::FutureExt;
use futures::future::{join, join_all, maybe_done, try_join};

use super::coordinator::Attempt;
use super::dispatch::{Failure, Participant};
use crate::api::Overlay;
use crate::rpc::{OpenedSession, PeerMessage, SessionMessage, SessionRequest, add_invisible_rows};

/// An overlay that takes longer to open probably waits for storage.
const WARM_OPEN_TIMEOUT: Duration = Duration::from_millis(20);

/// The values of this many overlays fit in the memory of a tenant's sessions.
const RETAINED_OVERLAY_COUNT_MAX: usize = 4;

/// The values of further overlays that are in transit at once, and the memory of one beyond its size.
pub(super) const SHADOW_VALUE_WINDOW_BYTES: u64 = 16 << 20;
const SHADOW_VALUE_OVERHEAD_BYTES: u64 = 160;

impl Attempt<'_> {
    /// Returns what it has read, and the participants of `base_name` and of `overlay`.
    pub(super) async fn open_overlay(
        &self,
        index: usize,
        base_name: &NamespaceName,
        overlay: &Overlay,
    ) -> Result<(ReadStatistics, Vec<Participant>), Failure> {
        let is_true = || Predicate::Compare(Comparison::Eq, Value::Bool(true));
        let tombstones =
            overlay.tombstone_attribute.clone().map(|name| Filter::Attribute(name, is_true()));
        let overlays = self.coordinator.query.targets.iter().filter(|t| t.overlay.is_some());
        let retains_values =
            overlays.count() <= RETAINED_OVERLAY_COUNT_MAX || !self.has_version_5();
        let request = SessionRequest {
            shadow_attribute: retains_values.then(|| overlay.shadow_by.clone()),
            hidden_rows: add_invisible_rows(tombstones, self.request.visible_rows.as_ref()),
            ..self.request.clone()
        };
        let runtime = &self.coordinator.sessions.peers.runtime;
        let warm_deadline = runtime.now() + WARM_OPEN_TIMEOUT;
        let mut opened = pin!(maybe_done(self.open_session(index, &overlay.name, &request)));
        let _ = futures::poll!(&mut opened);
        let base = self.open_session(index, base_name, self.request).await?;
        let is_warm = base.session.statistics.storage_round_trips == 0
            && runtime.run_until(warm_deadline, &mut opened).await.is_ok();

        let open_shadowed = async {
            opened.as_mut().await;
            let top = opened.take_output().expect("the future is complete")?;
            let open_visible = async {
                if !retains_values {
                    return Box::pin(self.remove_rows(&base, &top, &overlay.shadow_by)).await;
                }
                let visible = self.hide_rows(&base, &top, &overlay.shadow_by).await?;
                let statistics = match is_warm {
                    true => ReadStatistics::default(),
                    false => self.find_hidden_rows(slice::from_ref(&visible)).await,
                };
                Ok((statistics, visible))
            };
            let confirm = Box::pin(self.find_common_state([base.clone(), top.clone()], &request));
            let ((mut statistics, mut visible), (confirmation_statistics, [last_base, last_top])) =
                try_join(open_visible, confirm).await?;
            if [last_base.session.id, last_top.session.id] != [base.session.id, top.session.id] {
                let attribute = &overlay.shadow_by;
                if retains_values {
                    visible = self.hide_rows(&last_base, &last_top, attribute).await?;
                } else {
                    let further_statistics;
                    (further_statistics, visible) =
                        Box::pin(self.remove_rows(&last_base, &last_top, attribute)).await?;
                    statistics.add_statistics(further_statistics);
                }
            }
            statistics.add_concurrent_statistics(confirmation_statistics);
            statistics.add_statistics(top.session.statistics);
            Ok::<_, Failure>((
                statistics,
                vec![visible, Participant { is_overlay: true, ..last_top }],
            ))
        };
        let mut base_statistics = base.session.statistics;
        let (mut statistics, participants) = if is_warm {
            open_shadowed.await?
        } else {
            let base = slice::from_ref(&base);
            let (request, _) = self.bind_request(base).await?;
            // The phases meet any error of this pass again.
            let prefetch = self.run_phases(&request, base).boxed();
            let (shadowed, (_, statistics)) = join(open_shadowed, prefetch).await;
            base_statistics.add_statistics(statistics);
            shadowed?
        };
        statistics.add_concurrent_statistics(base_statistics);
        Ok((statistics, participants))
    }

    /// Returns `base` without the rows that `overlay` shadows by `attribute`.
    async fn hide_rows(
        &self,
        base: &Participant,
        overlay: &Participant,
        attribute: &str,
    ) -> Result<Participant, Failure> {
        let (sessions, OpenedSession { server, id, .. }) =
            (self.coordinator.sessions, &base.session);
        let filter = self.create_shadow_filter(overlay, attribute);
        let result = if server.incarnation == sessions.peers.cluster.get_incarnation() {
            sessions.hide_rows(*id, filter).await
        } else {
            let message = PeerMessage::Session(SessionMessage::HideRows { id: *id, filter });
            let deadline = self.coordinator.query.ticket.get_deadline();
            let reply = sessions.peers.send_message(server, &message, deadline).boxed().await;
            reply.ok_or_else(|| base.describe_missing_reply())?
        };
        let id = result.map_err(|failure| base.describe_failure(failure))?;
        Ok(self.add_visible_session(base, id))
    }

    /// Like [`Self::hide_rows`], for an `overlay` that was opened without its values. Also returns what it
    /// has read.
    async fn remove_rows(
        &self,
        base: &Participant,
        overlay: &Participant,
        attribute: &str,
    ) -> Result<(ReadStatistics, Participant), Failure> {
        let (sessions, OpenedSession { server, id, .. }) =
            (self.coordinator.sessions, &base.session);
        let SnapshotSummary { row_count, live_bytes, .. } = overlay.session.summary;
        let byte_count = row_count.min(SHADOWED_VALUE_COUNT_MAX as u64)
            * SHADOW_VALUE_OVERHEAD_BYTES
            + live_bytes.min(SHADOWED_BYTES_MAX as u64);
        let _permit = self.shadow_value_window.acquire_many(byte_count as u32).await;
        let mut overlay = overlay.clone();
        let mut statistics = self.add_shadow_values(&mut overlay, attribute.into()).await?;
        let filter = self.create_shadow_filter(&overlay, attribute);
        drop(overlay);
        let result = if server.incarnation == sessions.peers.cluster.get_incarnation() {
            sessions.remove_rows(*id, filter).await
        } else {
            let message = PeerMessage::Session(SessionMessage::RemoveRows { id: *id, filter });
            let deadline = self.coordinator.query.ticket.get_deadline();
            let reply = sessions.peers.send_message(server, &message, deadline).await;
            reply.ok_or_else(|| base.describe_missing_reply())?
        };
        let (id, base_statistics) = result.map_err(|failure| base.describe_failure(failure))?;
        statistics.add_statistics(base_statistics);
        Ok((statistics, self.add_visible_session(base, id)))
    }

    fn create_shadow_filter(&self, overlay: &Participant, attribute: &str) -> Filter {
        let values = overlay.session.shadow_values.to_vec();
        let filter = Filter::Attribute(attribute.into(), Predicate::In(values));
        add_invisible_rows(Some(filter), self.request.visible_rows.as_ref())
            .expect("it has a filter")
    }

    /// Returns `base` with the session `id` of its server.
    fn add_visible_session(&self, base: &Participant, id: u128) -> Participant {
        let session = OpenedSession { id, ..base.session.clone() };
        self.open_sessions.add_session(&session);
        Participant { name: base.name.clone(), session, ..*base }
    }

    /// Runs an empty task in each unit, before which that finds its hidden rows.
    async fn find_hidden_rows(&self, participants: &[Participant]) -> ReadStatistics {
        let dispatcher = self.create_dispatcher(participants);
        let task =
            Task::ReadKeys { attributes: Vec::new(), form: LongKeyForm::Digest, rows: Vec::new() };
        let units = dispatcher.list_units();
        join_all(Vec::from_iter(units.iter().map(|unit| unit.run_task(task.clone())))).await;
        dispatcher.get_statistics()
    }
}
