//! Distinguishes a build that waits for a slow scratch disk from one that lacks CPU time.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// The number of consecutive samples with a running operation after which a disk counts as busy.
const BUSY_SAMPLE_COUNT: u32 = 6;

static DIRECTORIES: Mutex<Vec<(PathBuf, Weak<DiskActivity>)>> = Mutex::new(Vec::new());

/// The reads and writes of the scratch files of one directory.
#[derive(Default)]
pub(super) struct DiskActivity {
    running_count: AtomicU64,
    byte_count: AtomicU64,
}

impl DiskActivity {
    pub(super) fn get_shared(directory: &Path) -> Arc<Self> {
        let mut directories = DIRECTORIES.lock();
        directories.retain(|(_, activity)| activity.strong_count() > 0);
        let entry = directories.iter().find(|(path, _)| path == directory);
        entry.and_then(|(_, activity)| activity.upgrade()).unwrap_or_else(|| {
            let activity = Arc::default();
            directories.push((directory.into(), Arc::downgrade(&activity)));
            activity
        })
    }

    pub(super) fn record_operation<T>(
        &self,
        byte_count: usize,
        operation: impl FnOnce() -> T,
    ) -> T {
        self.running_count.fetch_add(1, Ordering::Relaxed);
        let result = operation();
        self.byte_count.fetch_add(byte_count as u64, Ordering::Relaxed);
        self.running_count.fetch_sub(1, Ordering::Relaxed);
        result
    }
}

/// Requires `bytes_min` from a disk in each period in which it is busy.
pub(super) struct ThroughputMonitor {
    activity: Arc<DiskActivity>,
    bytes_min: u64,
    initial_byte_count: u64,
    busy_sample_count: u32,
}

impl ThroughputMonitor {
    pub(super) fn new(directory: &Path, bytes_min: u64) -> Self {
        let activity = DiskActivity::get_shared(directory);
        let initial_byte_count = activity.byte_count.load(Ordering::Relaxed);
        Self { activity, bytes_min, initial_byte_count, busy_sample_count: 0 }
    }

    /// Takes one sample.
    pub(super) fn check_throughput(&mut self) -> io::Result<()> {
        let byte_count = self.activity.byte_count.load(Ordering::Relaxed) - self.initial_byte_count;
        self.busy_sample_count += 1;
        if byte_count >= self.bytes_min || self.activity.running_count.load(Ordering::Relaxed) == 0
        {
            self.initial_byte_count += byte_count;
            self.busy_sample_count = 0;
        }
        if self.busy_sample_count < BUSY_SAMPLE_COUNT {
            return Ok(());
        }
        let message = format!(
            "the busy scratch disk transferred {byte_count} bytes, expected at least {}",
            self.bytes_min
        );
        Err(io::Error::new(io::ErrorKind::TimedOut, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_disk_with_a_low_throughput_fails() {
        let directory = Path::new("slow");
        let activity = DiskActivity::get_shared(directory);
        let find_failure = |bytes_per_sample, is_busy| {
            let mut monitor = ThroughputMonitor::new(directory, 100);
            (1..100).find(|_| {
                activity.record_operation(bytes_per_sample, || ());
                let mut has_failed = || monitor.check_throughput().is_err();
                if is_busy { activity.record_operation(0, has_failed) } else { has_failed() }
            })
        };
        assert_eq!(find_failure(16, true), Some(BUSY_SAMPLE_COUNT));
        assert_eq!(find_failure(17, true), None);
        assert_eq!(find_failure(0, false), None);
    }
}
