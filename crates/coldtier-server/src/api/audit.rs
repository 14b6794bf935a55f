//! The audit log of namespace deletions, destructive writes, restores and purges.

use std::sync::Arc;

use coldtier_engine::WriteOutcome;
use http::request::Parts;

use super::auth::Grant;
use super::{ApiError, ErrorKind, REQUEST_ID_HEADER, Route};

/// Logs the outcome of a request when it is dropped, also if the client leaves before that is known.
pub(crate) struct AuditEntry<'a> {
    parts: &'a Parts,
    outcome: &'static str,
    /// The result of a destructive write.
    write: Option<&'a WriteOutcome>,
}

impl<'a> AuditEntry<'a> {
    pub(crate) fn new(parts: &'a Parts) -> Self {
        Self { parts, outcome: "unknown", write: None }
    }

    /// Logs a write that was destructive, or whose outcome is unknown.
    pub(crate) fn log_write(mut self, result: Result<Option<&'a WriteOutcome>, &ApiError>) {
        match result {
            Ok(Some(write)) if write.destruction.is_some() => {
                (self.outcome, self.write) = ("succeeded", Some(write))
            }
            Err(error) if error.get_kind() == ErrorKind::UnknownOutcome => {}
            _ => std::mem::forget(self),
        }
    }

    /// Logs that the request has succeeded, or has failed with `error_kind`.
    pub(crate) fn log_outcome(mut self, error_kind: Option<ErrorKind>) {
        match error_kind {
            None => self.outcome = "succeeded",
            Some(ErrorKind::UnknownOutcome) => {}
            Some(_) => self.outcome = "failed",
        }
    }
}

impl Drop for AuditEntry<'_> {
    fn drop(&mut self) {
        let Parts { headers, extensions, .. } = self.parts;
        let Some(route @ Route::Namespace(name, _)) = extensions.get() else { return };
        tracing::info!(
            target: "audit",
            request_id = headers.get(REQUEST_ID_HEADER).and_then(|id| id.to_str().ok()),
            namespace = %name,
            key_name = extensions.get::<Arc<Grant>>().map(|grant| grant.key_name.as_str()),
            outcome = self.outcome,
            destruction = self.write.and_then(|write| write.destruction).map(|r| r.get_label()),
            rows_deleted = self.write.map(|write| write.row_counts.deleted),
            rows_patched = self.write.map(|write| write.row_counts.patched),
            snapshot_version = self.write.map(|write| write.snapshot_version),
            "{}",
            route.get_label(),
        );
    }
}
