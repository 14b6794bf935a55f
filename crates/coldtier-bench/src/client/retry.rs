//! The retry policy of the turbopuffer SDKs.

use std::time::Duration;

use reqwest::header::HeaderMap;

use super::RequestError;

pub(super) const RETRY_COUNT_HEADER: &str = "x-stainless-retry-count";
const RETRY_COUNT_MAX: u32 = 4;
const INITIAL_BACKOFF: Duration = Duration::from_millis(250);
/// Jitter shortens a backoff by up to this share.
const JITTER_SHARE: f64 = 0.25;

/// What the headers of an error response say about a retry.
#[derive(Clone, Copy, Debug, Default)]
pub struct RetryHeaders {
    should_retry: Option<bool>,
    delay: Option<Duration>,
}

impl RetryHeaders {
    pub(super) fn parse_headers(headers: &HeaderMap) -> Self {
        let get_value = |name| headers.get(name)?.to_str().ok();
        let parse_delay = |name, seconds_per_unit: f64| {
            Duration::try_from_secs_f64(get_value(name)?.parse::<f64>().ok()? * seconds_per_unit)
                .ok()
        };
        Self {
            should_retry: get_value("x-should-retry").and_then(|value| value.parse().ok()),
            delay: parse_delay("retry-after-ms", 1e-3).or_else(|| parse_delay("retry-after", 1.0)),
        }
    }
}

impl RequestError {
    /// Converts the last error of a confirmation. The SDKs do not send that write again.
    pub(super) fn into_confirmation_error(self) -> Self {
        match self {
            Self::Status { status, message, .. } => {
                let retry_headers = RetryHeaders { should_retry: Some(false), delay: None };
                Self::Status { status, message, retry_headers }
            }
            error => Self::Confirmation(Box::new(error)),
        }
    }

    /// Returns the wait before an SDK's next attempt, if it makes one. `jitter` is from 0 to 1.
    pub(crate) fn get_sdk_retry_delay(&self, retry_count: u32, jitter: f64) -> Option<Duration> {
        let headers = match self {
            Self::Status { retry_headers, .. } => *retry_headers,
            Self::Confirmation(_) => return None,
            _ => RetryHeaders::default(),
        };
        let is_retried =
            retry_count < RETRY_COUNT_MAX && headers.should_retry.unwrap_or(self.is_retryable());
        let backoff = INITIAL_BACKOFF.mul_f64(1.0 - JITTER_SHARE * jitter) * (1 << retry_count);
        is_retried.then(|| headers.delay.unwrap_or(backoff))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_override_the_status_rule_and_the_backoff() {
        let get_delay_ms = |status, headers: &[(&str, &str)], retry_count| {
            let headers = headers.iter().map(|(a, b)| (a.parse().unwrap(), b.parse().unwrap()));
            let retry_headers = RetryHeaders::parse_headers(&headers.collect());
            let error = RequestError::Status { status, message: String::new(), retry_headers };
            error.get_sdk_retry_delay(retry_count, 0.0).map(|delay| delay.as_millis())
        };
        assert_eq!(
            [0, 3, 4].map(|count| get_delay_ms(503, &[], count)),
            [Some(250), Some(2000), None]
        );
        assert_eq!(get_delay_ms(400, &[], 0), None);
        assert_eq!(get_delay_ms(503, &[("x-should-retry", "false")], 0), None);
        assert_eq!(get_delay_ms(429, &[("retry-after", "1")], 0), Some(1000));
        assert_eq!(
            get_delay_ms(429, &[("retry-after", "1"), ("retry-after-ms", "125")], 0),
            Some(125)
        );
    }
}
