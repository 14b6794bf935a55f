//! Keeps the inputs of a unit between the tasks of one subquery, each of which runs in its own plan.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::task::{QueryUnit, Task, TaskOutput};
use super::unit::{BoundRequest, LocalUnit, UnitMemory};
use crate::model::Result;
use crate::plan::Reader;
use crate::segment::Snapshot;

/// Gives the outputs of [`execute_task`](super::execute_task), without decoding an input twice.
pub struct UnitSession {
    reader: Reader,
    exchange: Arc<Mutex<Exchange>>,
    /// Owns the unit and everything that it borrows. It never completes.
    server: BoxFuture<'static, ()>,
}

#[derive(Default)]
struct Exchange {
    task: Option<Task>,
    output: Option<Result<TaskOutput>>,
}

impl UnitSession {
    /// Starts a session in the plan of `reader`. `request` is bound to the schema of `unit`.
    pub fn new(unit: Arc<Snapshot>, reader: Reader, request: Arc<BoundRequest>) -> Self {
        let exchange = Arc::<Mutex<Exchange>>::default();
        let (server_exchange, server_reader) = (exchange.clone(), reader.clone());
        let server = async move {
            let memory = UnitMemory::default();
            let unit = LocalUnit::new(&unit, &server_reader, &request, &memory, true);
            let take_task = || server_exchange.lock().task.take();
            loop {
                let task = poll_fn(|_| take_task().map_or(Poll::Pending, Poll::Ready)).await;
                let output = unit.run_task(task).await;
                server_exchange.lock().output = Some(output);
            }
        };
        Self { reader, exchange, server: server.boxed() }
    }

    /// Returns the reader with which [`Plan::resume`](crate::plan::Plan::resume) runs a further task.
    pub fn get_reader(&self) -> &Reader {
        &self.reader
    }

    /// Runs `task` in a plan of this session's reader, and returns the session for the next one.
    pub async fn run_task(mut self, task: Task) -> Result<(TaskOutput, Self)> {
        self.exchange.lock().task = Some(task);
        let output = poll_fn(|context| {
            let _ = self.server.poll_unpin(context);
            self.exchange.lock().output.take().map_or(Poll::Pending, Poll::Ready)
        });
        Ok((output.await?, self))
    }
}
