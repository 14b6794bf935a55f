//! The JSON formats of requests and responses.
//!
//! Parsing checks what needs no schema. Malformed JSON, an invalid value and an unsupported field
//! are a 400; JSON of the wrong shape is a 422.

mod aggregate;
mod as_of;
mod decoded_size;
mod deferred_rows;
mod encryption;
mod filter;
mod highlight;
mod json;
mod number;
mod query;
mod ranking;
mod response;
mod rows;
mod schema;
mod surrogates;
mod union;
mod vector;
mod write;

pub(super) use as_of::AsOf;
pub(super) use decoded_size::estimate_decoded_size;
pub(super) use filter::parse_token_filter;
pub(super) use json::{deserialize_present, parse_json};
pub(super) use query::{ParsedQuery, parse_query, parse_recall};
pub(super) use response::{
    SnapshotVersions, VectorEncoding, WireRow, encode_query_response, encode_write_response,
    estimate_json_length, get_cache_temperature, get_result_size,
};
pub(super) use schema::{describe_metadata, describe_restore_schema, describe_schema};
pub use surrogates::replace_lone_surrogates;
pub(super) use union::check_targets;
pub(super) use write::{
    DECODED_BYTES_MAX, ParsedWrite, WriteSummary, parse_metadata_update, parse_schema_update,
    parse_sized_write, parse_write,
};
