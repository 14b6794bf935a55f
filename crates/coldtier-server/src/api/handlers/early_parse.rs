//! Parses a queued write ahead of its turn, to learn whether a later one must wait for it.

use std::convert::Infallible;

use bytes::Bytes;
use coldtier_engine::NamespaceName;
use http::request::Parts;

use crate::api::Api;
use crate::api::body::SMALL_BODY_BYTES;
use crate::api::body::gzip::{GZIP_MAGIC, decompress_gzip, get_declared_size};
use crate::api::wire::{ParsedWrite, estimate_decoded_size, parse_sized_write};

/// The largest decompressed body that is parsed outside the budgets of request bodies.
const EARLY_PARSE_BYTES_MAX: usize = 32 << 20;

/// Poll it concurrently with the write, whose `body` may be compressed.
pub(super) async fn parse_on_demand(
    api: &Api,
    name: &NamespaceName,
    parts: &Parts,
    body: Bytes,
) -> Infallible {
    let is_compressed = body.starts_with(&GZIP_MAGIC);
    let size = if is_compressed { get_declared_size(&body) } else { body.len() };
    let parse = move || {
        let json = if is_compressed { decompress_gzip(&body, size).ok()? } else { body };
        match parse_sized_write(&json, estimate_decoded_size(&json)) {
            Ok(ParsedWrite::Rows(request, _)) => Some(*request),
            _ => None,
        }
    };
    if (SMALL_BODY_BYTES + 1..=EARLY_PARSE_BYTES_MAX).contains(&size)
        && let Some(options) = parts.extensions.get()
    {
        // An error only leaves the write set unknown.
        let _ = api.engine.compute_write_set_on_demand(name, options, parse).await;
    }
    std::future::pending().await
}
