//! Request and response bodies: size limits, memory budgets and gzip.

mod budgets;
pub(super) mod gzip;
mod pending_responses;
mod reader;
mod unpolled;
mod upload_progress;
mod waiting_uploads;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use coldtier_runtime::{BlockingClass, Runtime};

use self::gzip::{GZIP_MAGIC, decompress_gzip, get_declared_size};
pub(crate) use self::pending_responses::{get_current_request_kind, reserve_peer_response};
pub(super) use self::reader::{BodyReader, BufferedBody};
pub(crate) use self::unpolled::{CONTENDED_TIMEOUT, UnpolledBody, wait_for_contention};
use super::Route;
use super::wire::{ParsedWrite, estimate_decoded_size, parse_write};

/// The largest body of a write, before and after decompression.
pub const BODY_BYTES_MAX: usize = 256 << 20;
/// The largest body of any other request.
pub(super) const QUERY_BODY_BYTES_MAX: usize = 16 << 20;
/// Bodies up to this size have budgets of their own, so that queries and file saves never queue
/// behind bulk writes. It holds 16 subqueries with vectors of 768 dimensions.
pub(crate) const SMALL_BODY_BYTES: usize = 512 << 10;
/// Larger inputs are processed off the async threads. Parsing this much takes about 0.2 ms.
const INLINE_WORK_BYTES: usize = 128 << 10;

/// Reports whether the declared size of an unread `body` exceeds that of a query or a file save.
pub(super) fn is_large_body(body: &Body) -> bool {
    body.size_hint().lower() > SMALL_BODY_BYTES as u64
}

/// Runs `function`, whose cost is proportional to `input_bytes`, on a suitable thread.
pub(super) async fn run_sized_work<T: Send + 'static>(
    runtime: &Runtime,
    input_bytes: usize,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    if input_bytes <= INLINE_WORK_BYTES {
        return function();
    }
    runtime.run_blocking(BlockingClass::Foreground, function).await
}

/// Like [`run_sized_work`], but the body of a bulk write yields to queries.
pub(super) async fn run_body_work<T: Send + 'static>(
    runtime: &Runtime,
    route: &Route,
    body_bytes: usize,
    function: impl FnOnce() -> T + Send + 'static,
) -> T {
    if route.is_write() && body_bytes > SMALL_BODY_BYTES {
        return runtime.run_blocking(BlockingClass::Bulk, function).await;
    }
    run_sized_work(runtime, body_bytes, function).await
}

/// Returns [`estimate_decoded_size`] of the write `body`, without waiting behind builds.
pub(super) async fn measure_write(runtime: &Runtime, body: &Bytes) -> usize {
    if body.len() <= SMALL_BODY_BYTES {
        return estimate_decoded_size(body);
    }
    let body = body.clone();
    runtime.run_blocking(BlockingClass::BulkDisk, move || estimate_decoded_size(&body)).await
}

/// Returns the size of a write's `body`, or its declared size if it is compressed and that is larger.
pub(crate) fn get_decompressed_size(body: &[u8]) -> usize {
    body.len().max(if body.starts_with(&GZIP_MAGIC) { get_declared_size(body) } else { 0 })
}

/// Reports whether the `body` of a write, which may be compressed, asks for a copy or a branch.
pub(crate) fn is_clone_request(body: &[u8]) -> bool {
    const BYTES_MAX: usize = 4096;
    let decompressed = decompress_gzip(body, get_declared_size(body).min(BYTES_MAX));
    let json = decompressed.as_deref().unwrap_or(body);
    json.len() <= BYTES_MAX && matches!(parse_write(json), Ok(ParsedWrite::CloneFrom { .. }))
}
