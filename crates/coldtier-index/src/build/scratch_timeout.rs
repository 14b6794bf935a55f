//! Keeps a hanging scratch disk from blocking the threads that build segments.
//!
//! Each write runs on a thread of its own. Reads are too many for that, so a whole build does, and
//! is abandoned if one of its reads stalls, or if the disk is too slow for its deadline.

use std::io::{self, Write};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::scratch_throughput::ThroughputMonitor;
use super::spill::{MEMORY_LIMIT, ScratchDirectory};
use super::threads::run_on_private_pool;
use super::{BuiltSegment, SegmentBuilder};
use crate::model::Result;

const OPERATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A working disk completes each operation within this time, even if a [`WaitBudget`] has less left.
const OPERATION_TIMEOUT_MIN: Duration = Duration::from_secs(1);

/// A pause of the process uses up only one of these parts of a timeout.
const WAIT_COUNT: u32 = 10;

/// The operations that have timed out, and their directories.
static STALLED_OPERATIONS: Mutex<Vec<(PathBuf, JoinHandle<()>)>> = Mutex::new(Vec::new());

/// The time for which one build may still wait for the writes of its scratch files, if that is limited.
#[derive(Default)]
pub(super) struct WaitBudget(Mutex<Option<Duration>>);

impl WaitBudget {
    fn get_operation_timeout(&self) -> Duration {
        self.0.lock().unwrap_or(Duration::MAX).clamp(OPERATION_TIMEOUT_MIN, OPERATION_TIMEOUT)
    }

    /// Like [`run_with_timeout`], and also fails if `write` uses up the budget.
    pub(super) fn run_write<T: Send + 'static>(
        &self,
        directory: &Path,
        write: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        // The wait for a core, before the thread starts and after it ends, is no fault of the disk.
        let (output, duration) = run_with_timeout(directory, self.get_operation_timeout(), || {
            let started_at = Instant::now();
            Ok((write()?, started_at.elapsed()))
        })?;
        if let Some(remaining) = &mut *self.0.lock() {
            *remaining = remaining.checked_sub(duration).ok_or_else(|| {
                let message = format!("{} is too slow for the deadline", directory.display());
                io::Error::new(io::ErrorKind::TimedOut, message)
            })?;
        }
        Ok(output)
    }
}

/// Runs `operation`, which uses `directory`, on a thread of its own. Fails after `timeout`, and at
/// once while an earlier operation in `directory` is stalled.
fn run_with_timeout<T: Send + 'static>(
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
    Err(create_timeout_error(directory, timeout))
}

fn create_timeout_error(directory: &Path, timeout: Duration) -> io::Error {
    let message = format!("an access to {} has been blocked for {timeout:?}", directory.display());
    io::Error::new(io::ErrorKind::TimedOut, message)
}

/// The reads of the open scratch files, and their directories.
static MONITORED_READS: Mutex<Vec<(PathBuf, Weak<ReadCounters>)>> = Mutex::new(Vec::new());

/// The reads of one scratch file.
#[derive(Default)]
pub(super) struct ReadCounters {
    started_count: AtomicU64,
    finished_count: AtomicU64,
}

impl ReadCounters {
    pub(super) fn count_read<T>(&self, read: impl FnOnce() -> T) -> T {
        self.started_count.fetch_add(1, Ordering::SeqCst);
        let result = read();
        self.finished_count.fetch_add(1, Ordering::SeqCst);
        result
    }
}

/// Makes the builds in `directory` fail if one of `reads` stalls.
pub(super) fn monitor_reads(directory: &Path, reads: &Arc<ReadCounters>) {
    let mut monitored = MONITORED_READS.lock();
    monitored.retain(|(_, reads)| reads.strong_count() > 0);
    monitored.push((directory.into(), Arc::downgrade(reads)));
}

/// Returns each file in `directory` with a running read, and the number of its finished ones.
fn list_running_reads(directory: &Path) -> Vec<(*const ReadCounters, u64)> {
    let monitored = MONITORED_READS.lock();
    let files = monitored.iter().filter(|(path, _)| path == directory);
    Vec::from_iter(files.filter_map(|(_, reads)| {
        let reads = reads.upgrade()?;
        let finished_count = reads.finished_count.load(Ordering::SeqCst);
        (reads.started_count.load(Ordering::SeqCst) > finished_count)
            .then_some((Arc::as_ptr(&reads), finished_count))
    }))
}

/// Runs `build` on threads of its own. Fails if a read in `directory` stalls for `timeout`,
/// or if `monitor` fails.
fn run_with_read_timeout<T: Send + 'static>(
    directory: &Path,
    timeout: Duration,
    mut monitor: Option<ThroughputMonitor>,
    build: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let ((sender, receiver), thread_count) = (mpsc::channel(), rayon::current_num_threads());
    let thread = thread::Builder::new()
        .spawn(move || drop(sender.send(run_on_private_pool(thread_count, build))))?;
    let (mut stalled_reads, mut wait_count) = (Vec::new(), 0);
    while wait_count < WAIT_COUNT {
        match receiver.recv_timeout(timeout / WAIT_COUNT) {
            Ok(result) => return result,
            Err(RecvTimeoutError::Disconnected) => {
                resume_unwind(thread.join().expect_err("a build ends with a result or a panic"))
            }
            Err(RecvTimeoutError::Timeout) => {}
        }
        if let Some(monitor) = &mut monitor {
            monitor.check_throughput()?;
        }
        let running_reads = list_running_reads(directory);
        stalled_reads.retain(|read| running_reads.contains(read));
        wait_count += 1;
        if stalled_reads.is_empty() {
            (stalled_reads, wait_count) = (running_reads, 0);
        }
    }
    STALLED_OPERATIONS.lock().push((directory.into(), thread));
    Err(create_timeout_error(directory, timeout).into())
}

/// An output that its owner can take back from an abandoned build.
struct RevocableWriter<W>(Arc<Mutex<Option<W>>>);

impl<W: Write> Write for RevocableWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().as_mut().ok_or(io::ErrorKind::BrokenPipe)?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.lock().as_mut().ok_or(io::ErrorKind::BrokenPipe)?.flush()
    }
}

impl SegmentBuilder {
    /// Makes the build fail once it has waited `duration` for its scratch files, so that a write has
    /// time to repeat it in memory.
    pub fn limit_scratch_wait(&mut self, duration: Duration) {
        if let Some(directory) = &self.scratch_directory {
            *directory.wait_budget.0.lock() = Some(duration);
        }
    }

    /// Like [`Self::write_segment`], but fails if a read of a scratch file stalls. Also returns `output`.
    /// With `requires_fast_disk`, it also fails if the disk is too slow to transfer the staged bytes in 6 s.
    pub fn finish_with_timeout<W: Write + Send + 'static>(
        self,
        mut output: W,
        requires_fast_disk: bool,
    ) -> Result<(BuiltSegment, W)> {
        let has_spilled = self.get_staged_size() > MEMORY_LIMIT as u64;
        let Some(ScratchDirectory { path: directory, wait_budget, .. }) =
            self.scratch_directory.clone().filter(|_| has_spilled)
        else {
            return Ok((self.write_segment(&mut output)?, output));
        };
        let shared_output = Arc::new(Mutex::new(Some(output)));
        let mut writer = RevocableWriter(shared_output.clone());
        // The samples of the monitor are closer together with a shorter timeout.
        let timeout = wait_budget.get_operation_timeout();
        let bytes_min = self.get_staged_size() as f64 * timeout.div_duration_f64(OPERATION_TIMEOUT);
        let monitor =
            requires_fast_disk.then(|| ThroughputMonitor::new(&directory, bytes_min as u64));
        let result = run_with_read_timeout(&directory, timeout, monitor, move || {
            self.write_segment(&mut writer)
        });
        let output = shared_output.lock().take().expect("only this function takes the output");
        Ok((result?, output))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalled_read_fails_its_build_and_later_writes() {
        let (directory, (sender, receiver)) = (Path::new("unreadable"), mpsc::channel::<()>());
        let reads = Arc::default();
        monitor_reads(directory, &reads);
        let timeout = Duration::from_millis(10);
        let slow_build = move || {
            thread::sleep(timeout * 5);
            Ok(())
        };
        run_with_read_timeout(directory, timeout, None, slow_build).unwrap();
        let stalled_build = move || Ok(reads.count_read(|| receiver.recv()));
        let error = run_with_read_timeout(directory, timeout, None, stalled_build).unwrap_err();
        assert!(matches!(error, crate::model::IndexError::Io(_)), "{error}");
        assert!(run_with_timeout(directory, Duration::from_secs(600), || Ok(())).is_err());
        drop(sender);
    }

    #[test]
    fn writes_fail_once_they_have_used_up_the_budget() {
        let (directory, duration) = (Path::new("slow-writes"), Duration::from_millis(20));
        let write = move || {
            thread::sleep(duration);
            Ok(())
        };
        let (limited, unlimited) = (WaitBudget(Some(duration * 2).into()), WaitBudget::default());
        assert!((0..3).any(|_| limited.run_write(directory, write).is_err()));
        assert!((0..3).all(|_| unlimited.run_write(directory, write).is_ok()));
    }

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
