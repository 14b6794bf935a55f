//! Turns a panic in the work on a tenant's input into an error.

use std::panic::AssertUnwindSafe;

use futures::future::{FutureExt, TryFutureExt};

/// A future has panicked. The log has the message, which may quote a tenant's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the operation panicked; the node's log has the cause")]
pub struct Panicked;

/// Turns a panic of `future` into an error.
pub fn catch_panic<F: Future>(future: F) -> impl Future<Output = Result<F::Output, Panicked>> {
    AssertUnwindSafe(future).catch_unwind().map_err(|_| Panicked)
}
