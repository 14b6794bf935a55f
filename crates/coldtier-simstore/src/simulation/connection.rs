//! The life of a connection under the `s3` profile: handshakes, slow start and closing.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

/// The network's round trip, which is part of the first-byte latency.
const ROUND_TRIP: Duration = Duration::from_millis(2);
/// One for TCP and two for TLS 1.2.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;
/// Ten segments (RFC 6928).
const INITIAL_WINDOW_BYTES: f64 = 14_600.0;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const REQUEST_COUNT_MAX: u32 = 100;

#[derive(Default)]
struct State {
    request_count: u32,
    /// The bytes that the congestion window has grown by, in each [`Direction`].
    window_growth: [f64; 2],
    /// Whether the last request had the `s3` profile, and has ended.
    has_idle_timeout: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Upload,
    Download,
}

/// One client connection, which carries one request at a time.
#[derive(Clone)]
pub(crate) struct Connection {
    accept_time: Instant,
    state: watch::Sender<State>,
}

impl Connection {
    /// Creates a connection that was accepted now.
    pub(crate) fn new() -> Self {
        Self { accept_time: Instant::now(), state: watch::Sender::default() }
    }

    /// Starts a request. The connection costs it nothing unless `is_modelled`.
    pub(crate) fn start_request(&self, is_modelled: bool, bytes_per_second: f64) -> ActiveRequest {
        self.state.send_modify(|state| {
            state.request_count = state.request_count.saturating_add(1);
            state.has_idle_timeout = false;
        });
        ActiveRequest { connection: self.clone(), is_modelled, bytes_per_second }
    }

    /// Returns when the store should close the connection.
    pub(crate) async fn wait_for_idle_timeout(&self) {
        let mut receiver = self.state.subscribe();
        while receiver.wait_for(|state| state.has_idle_timeout).await.is_ok()
            && tokio::time::timeout(IDLE_TIMEOUT, receiver.changed()).await.is_ok()
        {}
    }
}

/// A request's use of its connection, which is idle once this is dropped.
pub(crate) struct ActiveRequest {
    connection: Connection,
    is_modelled: bool,
    bytes_per_second: f64,
}

impl ActiveRequest {
    /// Returns the time at which the request arrives: now, or when the handshakes end.
    pub(crate) fn get_arrival_time(&self) -> Instant {
        let round_trip_count = if self.is_modelled { HANDSHAKE_ROUND_TRIP_COUNT } else { 0 };
        Instant::now().max(self.connection.accept_time + ROUND_TRIP * round_trip_count)
    }

    /// Reports whether the response closes the connection.
    pub(crate) fn is_last(&self) -> bool {
        self.is_modelled && self.connection.state.borrow().request_count >= REQUEST_COUNT_MAX
    }

    /// Returns the time that a server-side copy of `byte_count` bytes takes.
    pub(crate) fn get_copy_time(&self, byte_count: u64) -> Duration {
        if self.is_modelled { self.divide_by_bandwidth(byte_count as f64) } else { Duration::ZERO }
    }

    /// Returns the time that the next `byte_count` bytes take, and grows the congestion window.
    ///
    /// In slow start the window grows by each byte sent, and so doubles in each round trip, until it
    /// carries the request's bandwidth.
    pub(crate) fn transfer_bytes(&self, direction: Direction, byte_count: u64) -> Duration {
        let byte_count = byte_count as f64;
        if !self.is_modelled {
            return self.divide_by_bandwidth(byte_count);
        }
        let window =
            INITIAL_WINDOW_BYTES + self.connection.state.borrow().window_growth[direction as usize];
        let growth =
            (self.bytes_per_second * ROUND_TRIP.as_secs_f64() - window).clamp(0.0, byte_count);
        self.connection
            .state
            .send_modify(|state| state.window_growth[direction as usize] += growth);
        ROUND_TRIP.mul_f64((1.0 + growth / window).log2())
            + self.divide_by_bandwidth(byte_count - growth)
    }

    fn divide_by_bandwidth(&self, byte_count: f64) -> Duration {
        Duration::from_secs_f64(byte_count / self.bytes_per_second)
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        self.connection.state.send_modify(|state| state.has_idle_timeout = self.is_modelled);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::timeout;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_new_connection_pays_for_handshakes_and_slow_start() {
        let connection = Connection::new();
        let time_download = async || {
            let request = connection.start_request(true, 50e6);
            let duration = (request.get_arrival_time() - Instant::now())
                + request.transfer_bytes(Direction::Download, 1_000_000);
            tokio::time::sleep(duration).await;
            duration.as_millis()
        };
        assert_eq!([time_download().await, time_download().await], [29, 20]);
    }

    #[tokio::test(start_paused = true)]
    async fn idle_timeout_counts_from_the_end_of_a_modelled_request() {
        let connection = Connection::new();
        let is_closed =
            async || timeout(IDLE_TIMEOUT * 2, connection.wait_for_idle_timeout()).await.is_ok();
        drop(connection.start_request(false, 50e6));
        assert!(!is_closed().await);
        let request = connection.start_request(true, 50e6);
        assert!(!is_closed().await);
        drop(request);
        let start = Instant::now();
        assert!(is_closed().await);
        assert_eq!(start.elapsed(), IDLE_TIMEOUT);
    }
}
