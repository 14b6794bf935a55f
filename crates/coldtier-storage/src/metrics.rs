//! Counters of storage requests.

use serde::Serialize;

use crate::backend::Operation;

/// The totals of one operation since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OperationMetrics {
    /// Attempts sent, including retries and hedges.
    pub request_count: u64,
    /// Body bytes sent and received by successful attempts.
    pub byte_count: u64,
    /// Attempts that the store throttled.
    pub throttle_count: u64,
    /// Attempts that timed out, were not sent, were refused or met a server error.
    pub failure_count: u64,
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
    /// Attempts that followed a failed attempt.
    pub retry_count: u64,
    /// Attempts that duplicated a slow read.
    pub hedge_count: u64,
    /// Requests that the scheduler refused because of overload.
    pub overload_count: u64,
    /// Requests in flight now.
    pub in_flight_request_count: u64,
    /// Requests that wait in the scheduler now.
    pub queued_request_count: u64,
}

impl StorageMetrics {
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
