//! Query evaluation, compared with a linear scan and checked for its storage rounds.

mod aggregates;
mod cancellation;
mod derived_structures;
mod earlier_indexes;
mod earlier_versions;
mod fixture;
mod generator;
mod large_rows;
mod optional_indexes;
mod ordered_copy;
mod paging;
mod patterns;
mod properties;
mod reference;
mod rounds;
mod semantics;
mod text_matching;
mod units;
mod vector_distributions;
mod vector_recall;
mod widened_types;
