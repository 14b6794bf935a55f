//! Suspends a build on a blocking thread for reads, and ends it once nobody waits for it.

use std::io::{self, Write};
use std::sync::{Arc, Weak};

use coldtier_index::model::IndexError;
use coldtier_runtime::{BlockingClass, Runtime};

use crate::Result;

/// The future that waits for a build.
pub(crate) struct Caller {
    runtime: Runtime,
    pool: BlockingClass,
}

/// Calls [`check_caller`] before each output of a build.
pub(super) struct CancellableWriter<W> {
    pub(super) inner: W,
    pub(super) caller: Weak<Caller>,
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

/// Fails if nobody waits for the result of [`run_cancellable`], and otherwise yields to reads.
pub(crate) fn check_caller(caller: &Weak<Caller>) -> Result<(), IndexError> {
    let Caller { runtime, pool } = &*caller.upgrade().ok_or(IndexError::Cancelled)?;
    runtime.yield_to_read_backlog(*pool);
    Ok(())
}

/// Runs `build` on `pool`, with a reference that expires when this future is dropped.
pub(crate) async fn run_cancellable<T: Send + 'static>(
    runtime: &Runtime,
    pool: BlockingClass,
    build: impl FnOnce(Weak<Caller>) -> Result<T, IndexError> + Send + 'static,
) -> Result<T, IndexError> {
    let guard = Arc::new(Caller { runtime: runtime.clone(), pool });
    let caller = Arc::downgrade(&guard);
    runtime.run_blocking(pool, || check_caller(&caller).and_then(|()| build(caller))).await
}
