//! Immutable objects in the store: their format, and how they are read, uploaded and copied.

mod copy;
mod copy_window;
pub(crate) mod pages;
mod pipe;
pub(crate) mod ranges;
pub(crate) mod read;
pub(crate) mod stripes;
pub(crate) mod upload;
mod verified_sources;

pub use self::copy::{ObjectCopier, confirm_corruption};
pub use self::pipe::{PipeReader, PipeWriter, create_upload_pipe};
