//! The value that selects a restore point.

use std::fmt;

use coldtier_engine::SnapshotSelector;
use coldtier_index::model::parse_datetime;
use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};

/// A snapshot version, as an integer or its digits, or an ISO 8601 time.
#[derive(Clone, Copy)]
pub(in crate::api) struct AsOf(pub(in crate::api) SnapshotSelector);

struct AsOfVisitor;

impl Visitor<'_> for AsOfVisitor {
    type Value = SnapshotSelector;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("as_of to be a snapshot_version, or a time like 2027-01-31T09:30:00Z")
    }

    fn visit_u64<E: Error>(self, version: u64) -> Result<Self::Value, E> {
        Ok(SnapshotSelector::Version(version))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        let version = text.parse().ok().map(SnapshotSelector::Version);
        let selector = version.or_else(|| parse_datetime(text).map(SnapshotSelector::Time));
        selector.ok_or_else(|| E::invalid_value(Unexpected::Str(text), &self))
    }
}

impl<'de> Deserialize<'de> for AsOf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(AsOfVisitor).map(Self)
    }
}
