//! The `coldtier` command.

mod dev;
mod process;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Vector, keyword and filtered search on object storage.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    process: process::ProcessArgs,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster: a simulated store and several nodes.
    Dev(dev::DevArgs),
    /// Run one node. Nodes on the same store form a cluster.
    Serve(coldtier_server::ServeArgs),
    /// Run the simulated object store.
    Simstore(SimstoreCommand),
    /// Generate corpora, run workloads and check histories.
    Bench(coldtier_bench::BenchArgs),
}

#[derive(clap::Args)]
struct SimstoreCommand {
    #[command(flatten)]
    store: coldtier_simstore::SimstoreArgs,
    /// Network threads [default: one per core].
    #[arg(long, env = "COLDTIER_THREADS")]
    threads: Option<std::num::NonZeroUsize>,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    process::configure_process(&cli.process);
    match run_command(cli.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Dev(args) => process::run_async(None, dev::run_cluster(args)),
        Command::Serve(args) => process::run_async(args.threads, coldtier_server::serve(args)),
        Command::Simstore(args) => {
            process::run_async(args.threads, coldtier_simstore::run(args.store))
        }
        Command::Bench(args) => process::run_async(None, coldtier_bench::run(args)),
    }
}
