//! Deterministic simulation of a cluster under faults.
//!
//! Real nodes run on one thread in virtual time. One seed selects their configuration, the traffic,
//! the faults and the order of tasks, so a failure replays exactly.
//!
//! # A run
//!
//! One to five nodes serve one to four namespaces of up to 24 rows. The tail, the caches and the
//! grace period are tiny and sweeps and purges are frequent, so maintenance races with every
//! request. In most runs, a head also holds only a few swap ids or receipts. In half of them, some
//! processes permit only format version 3 or 4, so the cluster upgrades under faults. A third
//! write striped segments.
//!
//! Clients send upserts, patches, deletes, conditional and by-filter writes, changes of an index,
//! namespace deletions, copies, branches and replacements through random nodes. They time out, with or without
//! closing the connection, and retry with or without an `Idempotency-Key`. Queries are scans,
//! filters, BM25 and vector searches: strong, eventual and with `min_snapshot_version`.
//!
//! | Target | Faults |
//! |---|---|
//! | Process | Crash or pause at any await point; stalled request threads; drain; restart of all nodes; permanent loss; dropped caches |
//! | Clock | Rates 10% apart; wall clocks up to 5 s apart, with steps of up to 30 s; blocking work of random length |
//! | Disk | Intact, empty, old or corrupt at a restart |
//! | Network | One-way and two-way partitions, which hold packets until they end; delays; resets |
//! | Storage | Outage; refused, lost, failed, throttled, conflicting and slow requests; a lost response to a write that applied; a write that applies up to 30 s late; corrupt bodies |
//! | Placement | Slow threads, peer links or store link; the loss of a zone; unequal capacities; exchanges of slots |
//! | Buckets | Half of the runs have two or four. One fails for a node or for all; an owner keeps only a mirror of the map, whose writes fail |
//! | Handover | An owner that loses the map just as it is replaced; two failovers in a row; a write stuck in a paused node |
//! | Routing map | Its epoch jumps to the expiry of a join; its ETag changes without an edit |
//!
//! # Checks
//!
//! | When | Check | Violation |
//! |---|---|---|
//! | A head is stored | Its rows equal a naive model's after the writes in its receipts; its counters do not fall | `InvalidHead` |
//! | A head is stored, an object is deleted | Every object that the head references exists | `MissingObject` |
//! | A write commits | It has not committed before, unless it has a key, and as many writes as the log holds have since displaced its receipt | `DuplicateWrite` |
//! | | No response said that it was not applied | `RefusedWriteApplied` |
//! | | It does not follow a newer write | `ReplayedWrite` |
//! | A write is acknowledged | It is in the store at that `snapshot_version` | `LostWrite` |
//! | A query is answered | Its version includes the writes that its consistency level requires; a 404 too | `StaleRead` |
//! | | If it is strong, its version is at least that of every strong query that was answered before it began | `NonMonotonicRead` |
//! | | Its rows and scores are exact for that version | `WrongResult` |
//! | | The store has not been down for longer than a lease plus the requested staleness | `AnswerDuringOutage` |
//! | A restore point is queried, branched or restored, also from the backup | It has the rows of its version, and is refused only if the store lacks it | `WrongResult`, `InvalidHead`, `StaleRead` |
//! | The backup stores a head or deletes an object | Each of its heads is a committed snapshot with all its objects | `InvalidHead`, `MissingObject` |
//! | A node reports the backup's watermark | The backup has every write that was acknowledged before it, except to a namespace that the same status names as damaged after a corrupt read | `LostWrite` |
//! | A duplicate of the backup is promoted | Purges of all its namespaces change no row | `WrongResult` |
//! | An encrypted run stores an object | It names no attribute | `StoredPlaintext` |
//! | A request fails | An injected fault explains the error code | `UnexpectedError` |
//! | A map or a head is stored | Every member permits its format version, which never falls | `IncompatibleFormat` |
//! | A converged cluster has had one isolated node, or a fault of the map's bucket | No other node was evicted | `UnjustifiedEviction` |
//! | One node of a converged cluster has been slow for 5 s, or all have | Exactly that one has given up its slots, or none | `UnjustifiedEviction` |
//! | One bucket of a converged cluster is unreachable | Every node stays ready, and writes to the other buckets succeed | `NoRecovery` |
//! | Faults have stopped | Within 40 s membership converges and writes succeed; within 90 s sweeps leave no unused object; every node answers its first read; within 30 s more, every index is rebuilt | `NoRecovery` |
//!
//! # Abandoned writes
//!
//! Half of the writers confirm by polls, through a proxy that picks any node, hides closes, and
//! delays or repeats a tenth of the requests. Such a write never commits after an overlapping one
//! that was sent after its call ended. A repeated poll gets the first result for 120 s, or for 10 s in a
//! busy namespace, unless the log of receipts is full. Only later may it commit again, if that
//! changes no row. The following rules apply to the other writers, since TCP
//! probes are not simulated.
//!
//! A write that was answered with `unknown_outcome` never commits after a write that was sent later
//! than that answer. The same holds for a write whose client timed out, from the first of these
//! moments:
//!
//! - every node that holds the request can see that its connection is closed;
//! - 2.1 s after the node that received it was evicted;
//! - 30 s after it was sent, which is half of the SDKs' timeout.
//!
//! If the two writes overlap, it also holds with an open connection, from 420 ms after a node read
//! the request, plus a tenth of its age for the clock rates. Before that, the abandoned request and
//! a later one are concurrent writes.
//!
//! # Other workloads
//!
//! [`run_encrypted_seed`] encrypts every namespace. Keys last 0.5 to 10 s, and calls of their service fail or hang.
//!
//! [`run_paged_seed`] starts with so many restore points that they move to pages. `paging.rs` describes it.
//!
//! [`run_lifecycle_seed`] runs another workload, in which the store loses data. `lifecycle/mod.rs` describes it.
//!
//! # Limits
//!
//! - Sockets and the S3 client do not run. The multi-process tests cover them.
//! - Tasks interleave only at await points, so races between threads inside one poll are not
//!   explored.
//! - Namespaces are too small to measure recall or latency. Attributes do not change their types.
//!
//! `tests/mutations` disables one protocol rule at a time, to show that the checks notice.

mod checker;
mod clients;
mod environment;
mod faults;
mod lifecycle;
mod model;
mod paging;
mod polling;
mod promotion;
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

pub use lifecycle::run_lifecycle_seed;
pub use violation::{Violation, ViolationKind};

use crate::environment::disk::DiskState;
use crate::environment::executor::{Executor, Process};
use crate::scenario::Variant;
use crate::world::World;
use crate::world::key_service::KEY_RECOVERY_DELAY;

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

impl Report {
    fn new(
        seed: u64,
        executor: &Executor,
        violation: Option<Violation>,
        mut event_counts: BTreeMap<&'static str, u64>,
    ) -> Self {
        let (poll_count, digest) = executor.get_progress();
        event_counts.insert("task polls", poll_count);
        Self { seed, violation, duration: executor.get_time(), digest, event_counts }
    }
}

/// Runs the simulation of `seed` on the calling thread.
pub fn run_seed(seed: u64) -> Report {
    run_variant(seed, Variant::default())
}

/// Like [`run_seed`], with encrypted namespaces and faults of their key service.
pub fn run_encrypted_seed(seed: u64) -> Report {
    run_variant(seed, Variant { is_encrypted: true, has_pages: false })
}

/// Like [`run_seed`], with pages of restore points. Odd seeds are also encrypted.
pub fn run_paged_seed(seed: u64) -> Report {
    run_variant(seed, Variant { is_encrypted: seed % 2 == 1, has_pages: true })
}

fn run_variant(seed: u64, variant: Variant) -> Report {
    let world = World::new(seed, variant);
    let (executor, environment) = (&world.executor, &world.environment);
    run_until_violation(executor, environment, &world.violation, run_phases(world.clone()));
    world.shut_down();
    let event_counts = std::mem::take(&mut *world.event_counts.lock());
    Report::new(seed, executor, world.violation.lock().take(), event_counts)
}

/// Runs `phases` in `environment`, until they end or there is a `violation`.
fn run_until_violation(
    executor: &Executor,
    environment: &Arc<Process>,
    violation: &Mutex<Option<Violation>>,
    phases: impl Future<Output = violation::Check> + Send + 'static,
) {
    let should_stop = || violation.lock().is_some() || executor.get_progress().0 > POLL_COUNT_MAX;
    let run = || executor.run_to_completion(environment, phases, should_stop);
    let check = match catch_unwind(AssertUnwindSafe(run)) {
        Ok(Some(check)) => check,
        Ok(None) if violation.lock().is_some() => Ok(()),
        Ok(None) => ViolationKind::NoRecovery.fail(format!("over {POLL_COUNT_MAX} polls")),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied());
            ViolationKind::Panic.fail(message.unwrap_or_default().to_owned())
        }
    };
    if let Err(found) = check {
        tracing::error!(violation = %found);
        violation.lock().get_or_insert(found);
    }
}

async fn run_phases(world: Arc<World>) -> violation::Check {
    tracing::info!(scenario = ?world.scenario);
    world.hosts.iter().for_each(|host| host.start_node(&world, DiskState::Empty));
    if world.scenario.variant.has_pages {
        recovery::wait_for_convergence(&world, recovery::CONVERGENCE_TIMEOUT).await?;
        paging::create_restore_points(&world).await?;
    }
    clients::start_clients(&world);
    world.spawn_task(faults::run_sweeps(world.clone()));
    world.spawn_task(promotion::run_backup_checks(world.clone()));
    stability::check_bucket_independence(&world).await?;
    stability::check_demotion(&world).await?;
    stability::check_stability(&world).await?;
    faults::inject_faults(&world).await;
    // The traffic goes on for a moment, because a repair releases what was held up.
    let is_encrypted = world.scenario.variant.is_encrypted;
    let delay = if is_encrypted { KEY_RECOVERY_DELAY } else { Duration::from_secs(1) };
    world.executor.sleep_for(delay).await;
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
    run_workload(run_seed, seeds, thread_count, handle_report);
}

/// Like [`run_seeds`], with `workload` in the place of [`run_seed`].
pub fn run_workload(
    workload: fn(u64) -> Report,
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
                while let Some(report) = take_seed().map(workload) {
                    is_stopped.fetch_or(!handle_report.lock()(report), Ordering::Relaxed);
                }
            });
        }
    });
}
