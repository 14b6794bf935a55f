//! Runs a range of simulation seeds.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use coldtier_simulation::{
    run_encrypted_seed, run_lifecycle_seed, run_paged_seed, run_seed, run_workload,
};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Simulates a cluster under faults. Each seed is one run, and replays exactly.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of seeds that run at once.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Runs the life cycle workload: branches, restores, rollbacks, repairs and promotions.
    #[arg(long, group = "workload")]
    lifecycle: bool,
    /// Encrypts every namespace, and injects faults into the key service.
    #[arg(long, group = "workload")]
    encrypted: bool,
    /// Creates pages of restore points before the faults. Odd seeds are also encrypted.
    #[arg(long, group = "workload")]
    paged: bool,
    /// Runs the remaining seeds after a failure.
    #[arg(long)]
    keep_going: bool,
    /// Logs events at this level: `info` for faults, `debug` for requests, `trace` for storage.
    #[arg(long)]
    log: Option<String>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = args.log.as_ref().map(EnvFilter::new) {
        let subscriber = tracing_subscriber::fmt().with_env_filter(filter);
        subscriber.without_time().with_target(false).with_ansi(false).init();
    }
    let started_at = Instant::now();
    let (mut seed_count, mut failure_count, mut virtual_time) = (0, 0, Duration::ZERO);
    let mut event_counts = BTreeMap::<_, u64>::new();
    let workload = match args {
        Args { lifecycle: true, .. } => run_lifecycle_seed,
        Args { encrypted: true, .. } => run_encrypted_seed,
        Args { paged: true, .. } => run_paged_seed,
        _ => run_seed,
    };
    run_workload(
        workload,
        args.seed..args.seed.saturating_add(args.count),
        args.threads,
        |report| {
            seed_count += 1;
            virtual_time += report.duration;
            for (name, count) in report.event_counts {
                *event_counts.entry(name).or_default() += count;
            }
            if let Some(violation) = report.violation {
                failure_count += 1;
                println!("seed {} failed at {:.6?}: {violation}", report.seed, report.duration);
            }
            failure_count == 0 || args.keep_going
        },
    );
    event_counts.iter().for_each(|(name, count)| println!("{count:>12} {name}"));
    println!(
        "{seed_count} seeds, {failure_count} failures, {virtual_time:.0?} of virtual time in {:.1?}",
        started_at.elapsed()
    );
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
