//! The messages about usage and rate limits.

use std::num::NonZeroU32;

use coldtier_engine::{NamespaceName, NamespaceSize};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MeteringMessage {
    /// Asks for up to `count` permits of a key with `rate`. The reply is their number, a `u32`.
    TakePermits { key_name: String, rate: NonZeroU32, count: u32 },
    /// The reply is a `Result<(), String>`. A repeat has no effect.
    AddUsage(UsageBatch),
    /// Asks for the total under disjoint prefixes. The reply is a `Result<Usage, String>`.
    ReadUsage(Vec<String>),
}

/// The changes that one node has seen, each of another namespace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UsageBatch {
    pub(crate) id: u128,
    pub(crate) changes: Vec<(NamespaceName, UsageChange)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct UsageChange {
    /// The increments. Its sizes are 0.
    pub(crate) counters: Usage,
    pub(crate) size: Option<NamespaceSize>,
}

/// Three sizes and five counters. `queried_bytes` can exceed 64 bits within days, so all are floats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) namespace_count: f64,
    pub(crate) row_count: f64,
    pub(crate) stored_bytes: f64,
    pub(crate) query_count: f64,
    pub(crate) queried_bytes: f64,
    pub(crate) returned_bytes: f64,
    pub(crate) write_count: f64,
    pub(crate) written_bytes: f64,
}

impl Usage {
    pub(crate) const FIELD_NAMES: [&str; 8] = [
        "namespace_count",
        "row_count",
        "stored_bytes",
        "query_count",
        "queried_bytes",
        "returned_bytes",
        "write_count",
        "written_bytes",
    ];

    pub(crate) fn list_fields(&mut self) -> impl Iterator<Item = (&'static str, &mut f64)> {
        Self::FIELD_NAMES.into_iter().zip([
            &mut self.namespace_count,
            &mut self.row_count,
            &mut self.stored_bytes,
            &mut self.query_count,
            &mut self.queried_bytes,
            &mut self.returned_bytes,
            &mut self.write_count,
            &mut self.written_bytes,
        ])
    }

    pub(crate) fn add_usage(&mut self, other: &Self, factor: f64) {
        let mut other = *other;
        self.list_fields().zip(other.list_fields()).for_each(|((_, a), (_, b))| *a += factor * *b);
    }
}
