//! The audit log of namespace deletions and purges.

use std::sync::Arc;

use http::request::Parts;

use super::auth::Grant;
use super::{ErrorKind, REQUEST_ID_HEADER, Route};

/// Logs the outcome of a request when it is dropped, also if the client leaves before that is known.
pub(crate) struct AuditEntry<'a> {
    parts: &'a Parts,
    outcome: &'static str,
}

impl<'a> AuditEntry<'a> {
    pub(crate) fn new(parts: &'a Parts) -> Self {
        Self { parts, outcome: "unknown" }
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
            "{}",
            route.get_label(),
        );
    }
}
