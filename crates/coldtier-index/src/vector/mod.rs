//! The vector index of one column: clustered RaBitQ codes, searched with an exact rerank.
//!
//! A vector's *position* is its index in the cluster order of its column. Rows are stored in the
//! order of the first vector column, where position and ordinal are therefore equal; every further
//! column stores the ordinal of each position. The exact vectors are in the rows, not in the index.

mod build;
pub(crate) mod calibration;
pub(crate) mod chance;
pub(crate) mod cluster_model;
pub(crate) mod cluster_selection;
pub(crate) mod codes;
pub(crate) mod digests;
pub(crate) mod directory;
pub(crate) mod distance;
pub(crate) mod extents;
pub(crate) mod index;
pub(crate) mod key_filter;
pub(crate) mod ordered_copy;
pub(crate) mod prepared;
pub(crate) mod rotation;
pub(crate) mod routing;
pub(crate) mod space;

pub(crate) use build::{
    BucketedAttribute, IndexOutput, OrderingAttributes, VectorLayout, VectorSource,
    invert_permutation, needs_routing,
};
pub(crate) use digests::compute_digest;
pub(crate) use distance::{ExactScorer, get_stored_length};
pub(crate) use index::VectorIndex;
pub(crate) use key_filter::{FilterSummary, KeyCondition, KeyFilter, find_bucket};
pub(crate) use space::{VectorClass, classify_vector};
