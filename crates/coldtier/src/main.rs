//! The `coldtier` command.

mod allocator;
mod client;
mod dev;
mod log_queue;
mod process;

use std::io::Write;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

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
    Serve(Box<coldtier_server::ServeArgs>),
    /// Run the simulated object store.
    Simstore(SimstoreCommand),
    /// Generate corpora, run workloads and check histories.
    Bench(coldtier_bench::BenchArgs),
    #[command(flatten)]
    Client(Box<client::ClientCommand>),
}

#[derive(clap::Args)]
struct SimstoreCommand {
    #[command(flatten)]
    store: coldtier_simstore::SimstoreArgs,
    /// Network threads [default: one per core].
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
}

fn main() -> ExitCode {
    let matches = add_environment_variables(Cli::command()).get_matches();
    let cli = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let log = process::configure_process(&cli.process);
    let exit_code = match run_command(cli.command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            (&*log).write_all(format!("error: {error:#}\n").as_bytes()).ok();
            ExitCode::FAILURE
        }
    };
    log.drain_entries();
    exit_code
}

fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Dev(args) => process::run_async(None, dev::run_cluster(args)),
        Command::Serve(args) => {
            coldtier_runtime::shorten_time_slice();
            let thread_count = args.threads;
            let node = coldtier_server::serve(*args, allocator::purge_freed_memory);
            process::run_async(thread_count, node)
        }
        Command::Simstore(args) => {
            process::run_async(args.threads, coldtier_simstore::run(args.store))
        }
        Command::Bench(args) => process::run_async(None, coldtier_bench::run(args)),
        Command::Client(command) => process::run_async(None, client::run_command(*command)),
    }
}

/// Gives every flag of every subcommand a variable: `--data-dir` gets `COLDTIER_DATA_DIR`.
fn add_environment_variables(command: clap::Command) -> clap::Command {
    let add_variable = |argument: clap::Arg| match argument.get_long() {
        Some(flag) => {
            let name = format!("COLDTIER_{}", flag.to_uppercase().replace('-', "_"));
            argument.env(name)
        }
        None => argument,
    };
    command.mut_args(add_variable).mut_subcommands(add_environment_variables)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn command_definition_is_consistent() {
        add_environment_variables(Cli::command()).debug_assert();
    }
}
