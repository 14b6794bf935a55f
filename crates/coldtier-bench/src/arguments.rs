//! Parsers of the values of command-line options.

use std::time::SystemTime;

use anyhow::{Result, ensure};

pub(crate) fn parse_positive(text: &str) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value: &f64| value.is_finite() && *value > 0.0);
    value.ok_or_else(|| format!("expected a positive number, got `{text}`"))
}

pub(crate) fn parse_write_ratio(text: &str) -> Result<f64, String> {
    parse_bounded(text, 0.25)
}

pub(crate) fn parse_bounded(text: &str, maximum: f64) -> Result<f64, String> {
    let value = text.parse().ok().filter(|value| (0.0..=maximum).contains(value));
    value.ok_or_else(|| format!("expected a number from 0 to {maximum}, got `{text}`"))
}

pub(crate) fn parse_future_time(text: &str) -> Result<SystemTime> {
    let (time, now) = (humantime::parse_rfc3339_weak(text)?, SystemTime::now());
    ensure!(time > now, "expected a time after {}", humantime::format_rfc3339_seconds(now));
    Ok(time)
}
