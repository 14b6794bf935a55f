//! What follows a panic: work on a tenant's input fails, and an essential task ends the process.

use std::panic::AssertUnwindSafe;

use futures::future::{BoxFuture, FutureExt, TryFutureExt};

use crate::Runtime;

/// A future has panicked. The log has the message, which may quote a tenant's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the operation panicked; the node's log has the cause")]
pub struct Panicked;

/// Turns a panic of `future` into an error.
pub fn catch_panic<F: Future>(future: F) -> impl Future<Output = Result<F::Output, Panicked>> {
    AssertUnwindSafe(future).catch_unwind().map_err(|_| Panicked)
}

impl Runtime {
    /// Wraps a `task` without which the node cannot work, so that its panic ends the process. Such
    /// a task reads a namespace only inside [`catch_panic`], or stored data could end every restart.
    pub fn exit_on_panic<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let platform = self.0.clone();
        catch_panic(task).unwrap_or_else(move |Panicked| platform.exit_after_panic()).boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use crate::{Runtime, SystemPlatform, TaskClass};

    const CHILD_VARIABLE: &str = "COLDTIER_TEST_PANICKING_CHILD";

    /// Runs itself as a child process. Without the exit, that fails with the status 101.
    #[tokio::test]
    async fn panic_of_an_essential_task_ends_the_process() {
        if std::env::var_os(CHILD_VARIABLE).is_some() {
            let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
            let task = runtime.exit_on_panic(async { panic!("injected panic") });
            return runtime.spawn_scoped(TaskClass::Control, task).await;
        }
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.arg("panic_of_an_essential_task_ends_the_process").env(CHILD_VARIABLE, "1");
        assert_eq!(child.output().unwrap().status.code(), Some(1));
    }
}
