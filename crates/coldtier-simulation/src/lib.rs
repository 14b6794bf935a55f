//! Deterministic simulation of a cluster under faults.
//!
//! Real nodes run on one thread in virtual time. One seed selects their configuration, the traffic,
//! the faults and the order of tasks, so a failure replays exactly. `docs/simulation.md` lists the
//! faults and the checks.

mod checker;
mod clients;
mod environment;
mod faults;
mod model;
mod polling;
mod random;
mod recovery;
mod scenario;
mod stability;
mod violation;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

pub use violation::{Violation, ViolationKind};

use crate::environment::disk::DiskState;
use crate::world::World;

/// A run that needs more polls has a task that spins. The longest correct runs need a tenth.
const POLL_COUNT_MAX: u64 = 5_000_000;

/// The result of one seed. Two runs of one seed on one build give equal reports.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// The first broken guarantee, which ended the run.
    pub violation: Option<Violation>,
    /// The virtual time at the end.
    pub duration: Duration,
    /// A hash of the order and times of all polls.
    pub digest: u64,
    /// The number of operations and faults of each kind.
    pub event_counts: BTreeMap<&'static str, u64>,
}

/// Runs the simulation of `seed` on the calling thread.
pub fn run_seed(seed: u64) -> Report {
    let world = World::new(seed);
    let executor = &world.executor;
    let should_stop =
        || world.violation.lock().is_some() || executor.get_progress().0 > POLL_COUNT_MAX;
    let run =
        || executor.run_to_completion(&world.environment, run_phases(world.clone()), should_stop);
    world.enforce_check(match catch_unwind(AssertUnwindSafe(run)) {
        Ok(Some(check)) => check,
        Ok(None) if world.violation.lock().is_some() => Ok(()),
        Ok(None) => ViolationKind::NoRecovery.fail(format!("over {POLL_COUNT_MAX} polls")),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied());
            ViolationKind::Panic.fail(message.unwrap_or_default().to_owned())
        }
    });
    world.shut_down();
    let (poll_count, digest) = executor.get_progress();
    let mut event_counts = std::mem::take(&mut *world.event_counts.lock());
    event_counts.insert("task polls", poll_count);
    let violation = world.violation.lock().take();
    Report { seed, violation, duration: executor.get_time(), digest, event_counts }
}

async fn run_phases(world: Arc<World>) -> violation::Check {
    tracing::info!(scenario = ?world.scenario);
    world.hosts.iter().for_each(|host| host.start_node(&world, DiskState::Empty));
    clients::start_clients(&world);
    world.spawn_task(faults::run_sweeps(world.clone()));
    stability::check_stability(&world).await?;
    faults::inject_faults(&world).await;
    // The traffic goes on for a moment, because a repair releases what was held up.
    world.executor.sleep_for(Duration::from_secs(1)).await;
    world.is_fault_phase.store(false, Ordering::Relaxed);
    tracing::info!("all faults are repaired");
    recovery::check_recovery(&world).await
}

/// Runs `seeds` on `thread_count` threads and passes each report to `handle_report`. Seeds start in
/// ascending order, and none starts after `handle_report` has returned false.
pub fn run_seeds(
    seeds: Range<u64>,
    thread_count: usize,
    handle_report: impl FnMut(Report) -> bool + Send,
) {
    let (seeds, handle_report) = (Mutex::new(seeds), Mutex::new(handle_report));
    let is_stopped = AtomicBool::new(false);
    let take_seed = || seeds.lock().next().filter(|_| !is_stopped.load(Ordering::Relaxed));
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Some(report) = take_seed().map(run_seed) {
                    is_stopped.fetch_or(!handle_report.lock()(report), Ordering::Relaxed);
                }
            });
        }
    });
}
