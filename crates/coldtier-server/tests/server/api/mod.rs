//! Tests of the HTTP API against one in-process node.

mod authentication;
mod client;
mod code_search;
mod filter_operands;
mod fuzz;
mod highlights;
mod inference;
mod invalid_input;
mod limits;
mod matching_lines;
mod missing_segments;
mod missing_vectors;
mod namespaces;
mod numbers;
mod openapi;
mod panics;
mod percentiles;
mod queries;
mod restore_points;
mod stalled_uploads;
mod stored_format;
mod text_normalization;
mod tokens;
mod transport;
mod unions;
mod vacuous_filters;
mod write_filters;
mod writes;

pub(crate) use self::fuzz::monitor::measure_peak_memory;
