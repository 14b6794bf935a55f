//! Standard error behind a bounded queue, so that a full disk or pipe never stops a task that logs.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

/// Entries are dropped while this many bytes wait.
const QUEUED_BYTES_MAX: usize = 8 << 20;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

enum Message {
    Entry(Vec<u8>),
    /// Dropping it signals that the earlier entries are written.
    Drain(Sender<()>),
}

#[derive(Default)]
struct Counters {
    queued_bytes: AtomicUsize,
    dropped_count: AtomicUsize,
}

/// Each write is one entry, and succeeds at once. `tracing-appender` does not do, because it
/// reports its own failures with `println!`, which panics or blocks on the same file.
pub(crate) struct LogQueue {
    sender: Sender<Message>,
    counters: Arc<Counters>,
}

impl LogQueue {
    pub(crate) fn start_writer() -> Arc<Self> {
        let ((sender, receiver), counters) = (mpsc::channel(), Arc::<Counters>::default());
        let queue = Arc::new(Self { sender, counters: counters.clone() });
        std::thread::spawn(move || write_entries(receiver, &counters));
        queue
    }

    /// Waits until the queued entries are written, for at most [`DRAIN_TIMEOUT`].
    pub(crate) fn drain_entries(&self) {
        let (sender, receiver) = mpsc::channel();
        self.sender.send(Message::Drain(sender)).ok();
        receiver.recv_timeout(DRAIN_TIMEOUT).ok();
    }
}

impl Write for &LogQueue {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        let Counters { queued_bytes, dropped_count } = &*self.counters;
        if queued_bytes.load(Ordering::Relaxed) < QUEUED_BYTES_MAX {
            queued_bytes.fetch_add(entry.len(), Ordering::Relaxed);
            self.sender.send(Message::Entry(entry.to_vec())).ok();
        } else {
            dropped_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_entries(messages: Receiver<Message>, counters: &Counters) {
    for message in messages {
        let entry = match message {
            Message::Entry(entry) => entry,
            Message::Drain(_signal) => continue,
        };
        let is_written = io::stderr().write_all(&entry).is_ok();
        let queued_bytes = counters.queued_bytes.fetch_sub(entry.len(), Ordering::Relaxed);
        if !is_written {
            counters.dropped_count.fetch_add(1, Ordering::Relaxed);
        } else if queued_bytes < QUEUED_BYTES_MAX / 2
            && let entry_count @ 1.. = counters.dropped_count.swap(0, Ordering::Relaxed)
        {
            tracing::warn!(entry_count, "dropped log entries: standard error failed or blocked");
        }
    }
}
