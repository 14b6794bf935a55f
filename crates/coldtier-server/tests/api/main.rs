//! Tests of the HTTP API against one in-process node.

mod authentication;
mod client;
mod invalid_input;
mod namespaces;
mod queries;
mod stored_format;
mod transport;
mod writes;
