//! Ends a build on a blocking thread once nobody waits for it.

use std::io::{self, Write};
use std::sync::{Arc, Weak};

use coldtier_index::model::IndexError;
use coldtier_runtime::{BlockingClass, Runtime};

use crate::Result;

/// Ends a build at its next output once `caller` has been dropped.
pub(super) struct CancellableWriter<W> {
    pub(super) inner: W,
    pub(super) caller: Weak<()>,
}

impl<W: Write> Write for CancellableWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        check_caller(&self.caller).map_err(io::Error::other)?;
        self.inner.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

/// Fails if nobody waits for the result of [`run_cancellable`].
fn check_caller(caller: &Weak<()>) -> Result<(), IndexError> {
    if caller.strong_count() == 0 { Err(IndexError::Cancelled) } else { Ok(()) }
}

/// Runs `build` on `pool`, with a reference that expires when this future is dropped.
pub(crate) async fn run_cancellable<T: Send + 'static>(
    runtime: &Runtime,
    pool: BlockingClass,
    build: impl FnOnce(Weak<()>) -> Result<T, IndexError> + Send + 'static,
) -> Result<T, IndexError> {
    let guard = Arc::new(());
    let caller = Arc::downgrade(&guard);
    runtime.run_blocking(pool, || check_caller(&caller).and_then(|()| build(caller))).await
}
