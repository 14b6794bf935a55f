//! The nice values and time slices of threads. See `journal/isolation.md`.
//!
//! From Linux 6.12 on, a thread preempts one with a longer slice on wake-up, unless it is ahead of
//! its share. How far it can seem to be ahead grows with the others' slices, so those are short too.

use std::io;
use std::time::Duration;

const REQUEST_TIME_SLICE: Duration = Duration::from_micros(300);
const LOW_PRIORITY_TIME_SLICE: Duration = Duration::from_millis(1);

/// Lets the calling thread, and those that it starts, preempt the threads of low priority. Call it
/// before starting the request threads.
pub fn shorten_time_slice() {
    // A failure costs only latency, and `lower_thread_priority` reports the same cause.
    set_thread_attributes(None, REQUEST_TIME_SLICE).ok();
}

/// Sets the nice value of the calling thread, which then preempts no other.
pub(crate) fn lower_thread_priority(nice_value: i32) {
    if let Err(error) = set_thread_attributes(Some(nice_value), LOW_PRIORITY_TIME_SLICE) {
        tracing::warn!(nice_value, %error, "cannot lower the priority of a background thread");
    }
}

/// Without a `batch_nice_value`, the thread keeps its policy and its nice value.
#[cfg(target_os = "linux")]
fn set_thread_attributes(batch_nice_value: Option<i32>, time_slice: Duration) -> io::Result<()> {
    let (nice_value, flags) = match batch_nice_value {
        Some(nice_value) => (nice_value, 0),
        None => (rustix::process::getpriority_process(None)?, libc::SCHED_FLAG_KEEP_POLICY),
    };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_BATCH as u32,
        sched_flags: flags as u64,
        sched_nice: nice_value,
        sched_priority: 0,
        sched_runtime: time_slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call reads `attributes.size` bytes of `attributes`, which outlives it.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Only Linux has these attributes for each thread.
#[cfg(not(target_os = "linux"))]
fn set_thread_attributes(_batch_nice_value: Option<i32>, _time_slice: Duration) -> io::Result<()> {
    Ok(())
}
