//! The store's clock, from the `Date` of its responses. It costs no request.

use chrono::DateTime;
use http::{HeaderMap, header};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A `Date` has whole seconds, and a server may reuse it for another one.
const DATE_ERROR_MS: i64 = 2000;

/// The latest `Date` in Unix milliseconds, and the instants of its request and its response.
#[derive(Debug, Default)]
pub(super) struct StoreClock(Mutex<Option<(i64, Instant, Instant)>>);

impl StoreClock {
    pub(super) fn record_response(&self, sent_at: Instant, headers: &HeaderMap) {
        let text = headers.get(header::DATE).and_then(|value| value.to_str().ok());
        if let Some(Ok(date)) = text.map(DateTime::parse_from_rfc2822) {
            *self.0.lock() = Some((date.timestamp_millis(), sent_at, Instant::now()));
        }
    }

    /// A slow response, or a pause of this process, only widens the bounds.
    pub(super) fn get_bounds(&self) -> Option<(i64, i64)> {
        let (date_ms, sent_at, received_at) = (*self.0.lock())?;
        let advance_date = |since: Instant| date_ms + since.elapsed().as_millis() as i64;
        Some((advance_date(received_at), advance_date(sent_at) + DATE_ERROR_MS))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bounds_cover_the_round_trip_and_advance() {
        let (clock, sent_at) = (StoreClock::default(), Instant::now());
        let create_headers =
            |date: &str| HeaderMap::from_iter([(header::DATE, date.parse().unwrap())]);
        clock.record_response(sent_at, &create_headers("today"));
        assert_eq!(clock.get_bounds(), None);
        tokio::time::advance(Duration::from_secs(30)).await;
        clock.record_response(sent_at, &create_headers("Thu, 01 Jan 1970 00:01:40 GMT"));
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(clock.get_bounds(), Some((105_000, 137_000)));
    }
}
