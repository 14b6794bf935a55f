//! Definitions of the stored format that every other module shares.

mod version;

pub use version::FormatVersion;
