# A failed or blocked log write ended the task that logged

**Found by** the independent tests of the operator's tools, of storage and disks, and of recorded histories.

**Symptom.** With standard error on a full disk or a closed pipe, the next warning ended lease renewal, evictions, a merge or
the reload of API keys, while `/healthz` stayed 200. A pipe that nobody read blocked every request thread.

**Cause.** `tracing-subscriber` wrote on the calling thread, and reported a failed write with `eprintln!`, which panics.
Nothing observed the panic of a background task, and a panic in a request closed its connection without a response.

**Fix.**

- Entries pass a queue of 8 MiB to one writer thread. It counts what it drops, and logs the count when writes succeed again.
  Panic messages and the final error use the same queue. The line on standard output has a thread of its own.
- `Runtime::exit_on_panic` wraps the tasks that a node depends on: membership, leases, reloads, the sweep, the cache's expiry
  and the loader. Their panic ends the process with status 1.
- Work on one namespace runs inside `catch_panic`: a request gets a 500, a merge counts as failed, and a sweep, preload or
  replica continues with its cleanup. So stored data cannot cause a restart loop.

**Rejected.** `log_internal_errors(false)` alone leaves the blocked pipe. `tracing-appender` prints its own failures with
`println!`, which blocks or panics on the same file. Restarting a task in place would trust lease state that a panic left half
changed.

**Cost.** Log entries, audit entries included, are lost while the log is unwritable, and those in the queue at a SIGKILL.

**Tests.** `log_failures.rs` of the process tests, `panic_of_an_essential_task_ends_the_process` and
`panic_in_a_request_is_an_internal_error`.
