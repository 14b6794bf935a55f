//! Process-wide set-up: logging, resource limits and the async runtime.

use std::backtrace::Backtrace;
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::EnvFilter;

use crate::log_queue::LogQueue;

/// A burst would start 512 blocking threads, each of which keeps about 5 MiB of allocator pages.
const BLOCKING_THREAD_COUNT_MAX: usize = 128;

/// Options of every command.
#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
pub(crate) struct ProcessArgs {
    /// Log filter, such as `debug` or `info,coldtier_engine=debug`.
    #[arg(long, global = true, default_value = "info")]
    log: String,
    /// Format of the log lines on standard error.
    #[arg(long, global = true, value_enum, default_value = "text")]
    log_format: LogFormat,
    /// Exit at the end of standard input. A parent that holds the pipe thereby stops its children
    /// even if it is killed.
    #[arg(long, global = true, hide = true)]
    exit_on_stdin_close: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub(crate) fn configure_process(args: &ProcessArgs) -> Arc<LogQueue> {
    // SAFETY: ignoring a signal runs no code. A write beyond RLIMIT_FSIZE then fails with EFBIG.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
    let log = LogQueue::start_writer();
    let logger = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(format!("{},panic=error", args.log)))
        .with_writer(log.clone());
    match args.log_format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    log_panics(log.clone());
    raise_descriptor_limit();
    if args.exit_on_stdin_close {
        std::thread::spawn(|| {
            io::copy(&mut io::stdin(), &mut io::sink()).ok();
            std::process::exit(0)
        });
    }
    log
}

/// The default hook writes to standard error directly, which may block.
fn log_panics(log: Arc<LogQueue>) {
    let main_thread = std::thread::current().id();
    std::panic::set_hook(Box::new(move |details| {
        // One document can have a million words on which the stemmer panics.
        if coldtier_server::is_stemming() {
            return;
        }
        tracing::error!(target: "panic", backtrace = %Backtrace::capture(), "{details}");
        if std::thread::current().id() == main_thread {
            log.drain_entries();
        }
    }));
}

/// Every storage request in flight holds a connection, and the usual soft limit is 1,024.
fn raise_descriptor_limit() {
    // macOS reports no hard limit but refuses an unlimited soft one.
    const FALLBACK_LIMIT: u64 = 10_240;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = maximum.or(current.map(|limit| limit.max(FALLBACK_LIMIT)));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: raised, maximum }) {
        tracing::warn!(?current, ?raised, %error, "cannot raise the file descriptor limit");
    }
}

/// Runs `command` on a runtime with `thread_count` workers, by default one per core.
pub(crate) fn run_async<E: Into<anyhow::Error>>(
    thread_count: Option<NonZeroUsize>,
    command: impl Future<Output = Result<(), E>>,
) -> Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.max_blocking_threads(BLOCKING_THREAD_COUNT_MAX);
    if let Some(count) = thread_count {
        builder.worker_threads(count.get());
    }
    let runtime = builder.enable_all().build().context("cannot start the async runtime")?;
    let result = runtime.block_on(command);
    // Background work holds nothing that was acknowledged, so the exit does not wait for it.
    runtime.shutdown_background();
    result.map_err(Into::into)
}
