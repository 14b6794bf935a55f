//! Conditional writes, schema changes, copies, branches, purges and namespace deletions.
//!
//! These remove or replace a namespace's write log, so their order cannot be read back. They run
//! in short *rounds* on small groups of namespaces instead, and the checker searches for an order
//! of each round. A round ends with no write open, and with reads of all that it may have changed.

pub mod model;
pub mod rounds;
mod wire;

use serde::{Deserialize, Serialize};

use self::model::{Operation, Reply};
use super::record::Exchange;

/// The calls of one round. The rounds of a group are sequential, and are recorded in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundEntry {
    /// The group of namespaces.
    pub group_index: usize,
    /// In any order.
    pub calls: Vec<Call>,
}

/// One operation, with the retries that an SDK makes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// The namespace, within its group.
    pub namespace_index: usize,
    /// The request.
    pub operation: Operation,
    /// Whether the attempts share an `Idempotency-Key`.
    pub has_key: bool,
    /// Sequential requests.
    pub attempts: Vec<Exchange<Response>>,
}

/// A response that depends on the state of a namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The part that the model predicts.
    pub reply: Reply,
    /// Present in an acknowledgement and in the answer to a query.
    pub snapshot_version: Option<u64>,
}

impl Call {
    /// Returns the index of the first attempt that has a response, and that response.
    pub fn find_response(&self) -> Option<(usize, &Response)> {
        let mut attempts = self.attempts.iter().enumerate();
        attempts.find_map(|(index, attempt)| Some((index, attempt.result.as_ref().ok()?)))
    }

    fn get_version(&self) -> Option<u64> {
        self.find_response()?.1.snapshot_version
    }
}
