//! The vector index of one column: clustered RaBitQ codes, searched with an exact rerank.
//!
//! A vector's *position* is its index in the cluster order of its column. Rows are stored in the
//! order of the first vector column, where position and ordinal are therefore equal; every further
//! column stores the ordinal of each position. The exact vectors are in the rows, not in the index.

mod build;
mod codes;
mod depth;
mod digests;
mod directory;
mod distance;
mod index;
mod key_filter;
mod neighbor_model;
mod ordered_copy;
mod presence;
mod projection;
mod rotation;
mod search;
mod simd;
mod space;
#[cfg(test)]
mod tests;

pub(crate) use build::{
    BucketedAttribute, IndexOutput, OrderingAttributes, VectorLayout, VectorSource,
};
pub(crate) use digests::compute_digest;
pub(crate) use distance::{ExactScorer, get_stored_length};
pub(crate) use index::VectorIndex;
pub(crate) use key_filter::{FilterSummary, KeyCondition, KeyFilter, find_bucket};
pub use presence::find_rows_with_vectors;
pub(crate) use search::search_filtered_vectors;
pub use search::{Neighbor, VectorSearch, search_vectors};
pub(crate) use simd::{Simd, compute_mask, iterate_set_bits, prefetch_bytes};
pub(crate) use space::{VectorClass, classify_vector};
