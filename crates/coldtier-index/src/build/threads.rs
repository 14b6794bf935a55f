//! The threads of a large build. They inherit the priority of the calling thread.

use std::panic::resume_unwind;
use std::sync::mpsc::sync_channel;
use std::thread;

use rayon::ThreadPoolBuilder;

use crate::model::{IndexError, Result};

/// A pipeline of fewer items stays on the calling thread.
const PARALLEL_ITEM_COUNT_MIN: usize = 3;

/// Runs `function` on a new rayon pool of `thread_count` threads.
///
/// A thread of a shared pool takes other jobs while it waits for a parallel step. If that job is a
/// whole other build, the first one stalls until it ends.
pub(super) fn run_on_private_pool<T: Send>(
    thread_count: usize,
    function: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    let pool = ThreadPoolBuilder::new().num_threads(thread_count).build();
    let pool = pool.map_err(|error| IndexError::Io(error.to_string()))?;
    // In `install`, the calling thread would take jobs of its own pool too.
    thread::scope(|scope| {
        let waiter = thread::Builder::new().spawn_scoped(scope, || pool.install(function))?;
        waiter.join().unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// Applies `produce` to each of `items` on up to `thread_count_max` threads, and passes the results
/// in order to `consume` meanwhile. Each thread holds at most one result.
pub(super) fn run_pipeline<T: Sync, U: Send>(
    items: &[T],
    thread_count_max: usize,
    produce: impl Fn(&T) -> Result<U> + Sync,
    mut consume: impl FnMut(U) -> Result<()>,
) -> Result<()> {
    let thread_count = match items.len() {
        ..PARALLEL_ITEM_COUNT_MIN => 1,
        item_count => item_count.min(thread_count_max).min(rayon::current_num_threads()),
    };
    if thread_count <= 1 {
        return items.iter().try_for_each(|item| consume(produce(item)?));
    }
    thread::scope(|scope| {
        let mut receivers = Vec::new();
        for first_index in 0..thread_count {
            let (sender, receiver) = sync_channel(0);
            let own_items = items.iter().skip(first_index).step_by(thread_count);
            let mut results = own_items.map(&produce);
            let send_results = move || results.all(|result| sender.send(result).is_ok());
            thread::Builder::new().spawn_scoped(scope, send_results)?;
            receivers.push(receiver);
        }
        // A channel closes early only after a panic, which the scope propagates.
        let mut results = receivers.iter().cycle().map_while(|receiver| receiver.recv().ok());
        results.try_for_each(|result| consume(result?))
    })
}
