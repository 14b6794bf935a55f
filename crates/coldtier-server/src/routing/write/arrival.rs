//! Determines when a write arrived, and converts that time to the owner's clock.

use std::time::Duration;

use coldtier_engine::WriteArrival;
use coldtier_runtime::Instant;

use super::compute_staging_time;
use crate::api::{ApiError, ErrorKind};
use crate::routing::forward::{ForwardedWrite, WriteAge};
use crate::routing::guard::{ArrivalState, get_arrival_state};
use crate::routing::{NamespaceRequest, PeerMessage, Routing};
use crate::socket::ClientProbe;

/// A larger difference between the wall-clock times of sending and receiving may be a clock offset.
const UNVERIFIED_TRANSIT_MS_MAX: i64 = 200;

const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl Routing {
    /// Returns the arrival of a client's write, or fails if that client may have left before it.
    pub(super) async fn confirm_arrival(
        &self,
        request: &NamespaceRequest,
        deadline: Instant,
    ) -> Result<WriteArrival, ApiError> {
        let mut buffered_time = Duration::ZERO;
        if let Some(probe) = request.parts.extensions.get::<ClientProbe>() {
            let Ok(Ok(time)) = self.runtime.run_until(deadline, probe.confirm_client()).await
            else {
                let message = "the write was refused: the client's connection is closed or cut";
                return Err(ApiError::new(ErrorKind::Unavailable, message));
            };
            buffered_time = time;
        }
        let now = self.runtime.now();
        Ok(WriteArrival { arrived_at: now - buffered_time, routed_at: now })
    }

    pub(super) fn measure_write_age(&self, arrival: WriteArrival) -> WriteAge {
        let now = self.runtime.now();
        WriteAge {
            since_arrival: now - arrival.arrived_at,
            since_routing: now - arrival.routed_at,
            sent_at_ms: self.runtime.get_unix_time_ms(),
        }
    }

    /// The usual time to receive a large body does not count, or small writes would always overtake it.
    pub(super) async fn estimate_arrival(
        &self,
        request: &NamespaceRequest,
        write: ForwardedWrite,
        body_received_at: Instant,
    ) -> WriteArrival {
        let Some(age) = write.age else {
            return WriteArrival { arrived_at: body_received_at, routed_at: body_received_at };
        };
        let ArrivalState(_, headers_received_at) = get_arrival_state(&request.parts);
        let sent_at = self.estimate_send_time(write, age.sent_at_ms).await.min(headers_received_at);
        let receive_time = body_received_at - headers_received_at;
        let sent_at = sent_at + receive_time.min(compute_staging_time(&request.body));
        WriteArrival {
            arrived_at: sent_at - age.since_arrival,
            routed_at: sent_at - age.since_routing,
        }
    }

    /// Trusts the wall clocks, unless they show a delay that the forwarder's own clock contradicts.
    async fn estimate_send_time(&self, write: ForwardedWrite, sent_at_ms: i64) -> Instant {
        let measure_time = |now_ms: i64| Duration::from_millis((now_ms - sent_at_ms).max(0) as u64);
        let (asked_at, now_ms) = (self.runtime.now(), self.runtime.get_unix_time_ms());
        let estimate = asked_at - measure_time(now_ms);
        let (map, deadline) = (self.cluster.get_map(), asked_at + CLOCK_QUERY_TIMEOUT);
        if (now_ms - sent_at_ms).abs() > UNVERIFIED_TRANSIT_MS_MAX
            && let Some(forwarder) = map.find_member(write.forwarder)
            && let Some(reply_ms) =
                self.send_message(forwarder, &PeerMessage::GetUnixTime, deadline).await
        {
            let elapsed = measure_time(reply_ms);
            return estimate.clamp(asked_at - elapsed, self.runtime.now() - elapsed);
        }
        estimate
    }
}
