//! Keeps a hanging scratch disk from blocking the threads that build segments.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;

/// A pause of the process uses up only one of these parts of a timeout.
const WAIT_COUNT: u32 = 10;

/// The operations that have timed out, and their directories.
static STALLED_OPERATIONS: Mutex<Vec<(PathBuf, JoinHandle<()>)>> = Mutex::new(Vec::new());

/// Runs `operation`, which uses `directory`, on a thread of its own. Fails after `timeout`, and at
/// once while an earlier operation in `directory` is stalled.
pub(super) fn run_with_timeout<T: Send + 'static>(
    directory: &Path,
    timeout: Duration,
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let is_stalled = {
        let mut operations = STALLED_OPERATIONS.lock();
        operations.retain(|(_, thread)| !thread.is_finished());
        operations.iter().any(|(path, _)| path == directory)
    };
    if !is_stalled {
        let (sender, receiver) = mpsc::channel();
        let thread = thread::Builder::new().spawn(move || drop(sender.send(operation())))?;
        match (0..WAIT_COUNT).find_map(|_| receiver.recv_timeout(timeout / WAIT_COUNT).ok()) {
            Some(result) => return result,
            None => STALLED_OPERATIONS.lock().push((directory.into(), thread)),
        }
    }
    let message = format!("a write to {} has been blocked for {timeout:?}", directory.display());
    Err(io::Error::new(io::ErrorKind::TimedOut, message))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_directory_fails_until_its_operation_ends() {
        let (directory, (sender, receiver)) = (Path::new("stalled"), mpsc::channel::<()>());
        let result = run_with_timeout(directory, Duration::ZERO, move || Ok(receiver.recv()));
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        let is_usable = |path| run_with_timeout(path, Duration::from_secs(600), || Ok(())).is_ok();
        assert!(!is_usable(directory) && is_usable(Path::new("other")));
        drop(sender);
        while !is_usable(directory) {
            thread::yield_now();
        }
    }
}
