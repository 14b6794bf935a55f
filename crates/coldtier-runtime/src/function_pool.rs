//! A thread pool for the short functions of requests, each of which runs on one thread.
//!
//! A thread of a rayon pool calls `sched_yield` 32 times before it sleeps, and a parallel step wakes
//! further ones. That costs more than a file save gains from them. See `journal/request-overhead.md`.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rayon::ThreadPoolBuilder;

type Function = Box<dyn FnOnce() + Send>;

/// Runs functions in the order of their arrival. Dropping it ends its threads.
pub(crate) struct FunctionPool(Arc<Queue>);

struct Queue {
    /// `None` after the pool was dropped.
    functions: Mutex<Option<VecDeque<Function>>>,
    changed: Condvar,
}

impl FunctionPool {
    /// Starts `thread_count` threads, each of which first calls `initialize_thread`.
    pub(crate) fn start(
        thread_name: &str,
        thread_count: usize,
        initialize_thread: fn(),
    ) -> io::Result<Self> {
        let functions = Mutex::new(Some(VecDeque::new()));
        let pool = Self(Arc::new(Queue { functions, changed: Condvar::new() }));
        for _ in 0..thread_count {
            let queue = pool.0.clone();
            std::thread::Builder::new().name(thread_name.into()).spawn(move || {
                initialize_thread();
                // Parallel steps then run on this thread, and not on rayon's global pool.
                let builder = ThreadPoolBuilder::new().num_threads(1).use_current_thread();
                let _pool = builder.build().expect("a new thread belongs to no rayon pool");
                while let Some(function) = queue.wait_for_function() {
                    function();
                }
            })?;
        }
        Ok(pool)
    }

    /// Queues `function`, which must not panic.
    pub(crate) fn spawn(&self, function: Function) {
        if let Some(functions) = &mut *self.0.functions.lock() {
            functions.push_back(function);
        }
        self.0.changed.notify_one();
    }
}

impl Drop for FunctionPool {
    fn drop(&mut self) {
        let _functions = self.0.functions.lock().take();
        self.0.changed.notify_all();
    }
}

impl Queue {
    fn wait_for_function(&self) -> Option<Function> {
        let mut functions = self.functions.lock();
        loop {
            if let Some(function) = functions.as_mut()?.pop_front() {
                return Some(function);
            }
            self.changed.wait(&mut functions);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn functions_run_at_once_and_keep_their_parallel_steps_on_their_threads() {
        let (pool, barrier) = (FunctionPool::start("test", 3, || {}).unwrap(), Barrier::new(3));
        let (barrier, (sender, receiver)) = (Arc::new(barrier), mpsc::channel());
        for _ in 0..3 {
            let (barrier, sender) = (barrier.clone(), sender.clone());
            pool.spawn(Box::new(move || {
                barrier.wait();
                let get_id = || std::thread::current().id();
                sender.send(rayon::join(get_id, get_id) == (get_id(), get_id())).unwrap();
            }));
        }
        assert_eq!(Vec::from_iter(receiver.iter().take(3)), [true; 3]);
    }
}
