//! Counters of storage requests.

use std::time::Duration;

use serde::{Serialize, Serializer};

use crate::RequestClass;
use crate::backend::Operation;

/// The totals of one operation since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OperationMetrics {
    /// Attempts sent, including retries and hedges.
    pub request_count: u64,
    /// Body bytes sent and received.
    pub byte_count: u64,
    /// Attempts that the store throttled.
    pub throttle_count: u64,
    /// Attempts that timed out, were not sent, were refused or met a server error.
    pub failure_count: u64,
}

/// The totals of one [`RequestClass`] since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClassMetrics {
    /// Attempts sent, including retries and hedges.
    pub request_count: u64,
    /// Body bytes sent and received.
    pub byte_count: u64,
    /// Attempts that followed a failed attempt.
    pub retry_count: u64,
    /// Attempts that duplicated a stalled read.
    pub hedge_count: u64,
    /// GETs that ended, each together with its hedges.
    pub read_count: u64,
    /// Those of them that were slower than their bucket's baseline allows.
    pub late_read_count: u64,
    /// Their total duration, without the time in queues.
    #[serde(rename = "read_seconds", serialize_with = "serialize_seconds")]
    pub read_duration: Duration,
}

/// A snapshot of the counters of a [`Storage`](crate::Storage).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StorageMetrics {
    /// Reads.
    pub get: OperationMetrics,
    /// Writes, including swaps and the requests of multipart uploads.
    pub put: OperationMetrics,
    /// Deletions.
    pub delete: OperationMetrics,
    /// Server-side copies.
    pub copy: OperationMetrics,
    /// Listings.
    pub list: OperationMetrics,
    /// Indexed by [`RequestClass`].
    #[serde(serialize_with = "serialize_classes")]
    pub classes: [ClassMetrics; RequestClass::ALL.len()],
    /// The node's limit on the bytes of bulk reads in flight now.
    pub bulk_window_bytes: u64,
    /// Requests that the scheduler refused because of overload.
    pub overload_count: u64,
    /// Requests in flight now.
    pub in_flight_request_count: u64,
    /// Requests that wait in the scheduler now.
    pub queued_request_count: u64,
}

fn name_classes([lease, foreground, bulk]: [ClassMetrics; 3]) -> [(&'static str, ClassMetrics); 3] {
    [("lease", lease), ("foreground", foreground), ("bulk", bulk)]
}

fn serialize_classes<S: Serializer>(
    classes: &[ClassMetrics; 3],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(name_classes(*classes))
}

fn serialize_seconds<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64(duration.as_secs_f64())
}

impl StorageMetrics {
    /// Returns each class's name and totals.
    pub fn list_classes(&self) -> [(&'static str, ClassMetrics); 3] {
        name_classes(self.classes)
    }

    /// Returns the retries of all classes.
    pub fn count_retries(&self) -> u64 {
        self.classes.iter().map(|totals| totals.retry_count).sum()
    }

    /// Returns the hedges of all classes.
    pub fn count_hedges(&self) -> u64 {
        self.classes.iter().map(|totals| totals.hedge_count).sum()
    }

    /// Returns each operation's name and totals.
    pub fn list_operations(&self) -> [(&'static str, OperationMetrics); 5] {
        let Self { get, put, delete, copy, list, .. } = *self;
        [("get", get), ("put", put), ("delete", delete), ("copy", copy), ("list", list)]
    }

    pub(crate) fn select_operation(&mut self, operation: &Operation) -> &mut OperationMetrics {
        match operation {
            Operation::Get { .. } => &mut self.get,
            Operation::Delete | Operation::AbortUpload { .. } => &mut self.delete,
            Operation::Copy { .. } => &mut self.copy,
            Operation::List { .. } => &mut self.list,
            Operation::Put { .. }
            | Operation::CreateUpload
            | Operation::UploadPart { .. }
            | Operation::CompleteUpload { .. } => &mut self.put,
        }
    }
}
