//! Definitions of the stored format that every other module shares.

mod key_range;
pub(crate) mod size_threshold;
mod version;

pub(crate) use key_range::KeyRange;
pub use version::FormatVersion;
