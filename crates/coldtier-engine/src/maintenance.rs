//! Schedules the compaction and garbage collection that a namespace needs after writes. Once both
//! are done, the namespace has no task, timer or storage request.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime, catch_panic};
use coldtier_storage::RequestClass;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::build::policy;
use crate::compaction::Compactor;
use crate::context::{MAINTENANCE_TIMEOUT, compute_remaining_time, create_context};
use crate::environment::Environment;
use crate::error::{CommitError, CommitResult};
use crate::gc::Collector;
use crate::head::{HeadSegment, StoredHead};
use crate::namespace::observer::{MaintenanceEvent, MaintenanceObserver};
use crate::namespace::registry::Registry;
use crate::namespace::{Namespace, SwapState};
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::{EngineConfig, EngineError, NamespaceName, Ownership, OwnershipError};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(600);
/// A collection also renews pinned objects, so its backoff stays far below the grace period.
const COLLECTION_RETRY_DELAY_MAX: Duration = Duration::from_secs(16);
/// After a cache loss, every recently written namespace reads its head again. Without this bound,
/// their retries keep an overloaded store overloaded. See `journal/store-congestion.md`.
const HEAD_READ_COUNT_MAX: usize = 8;

/// Returns the mean delay before the retry that follows `retry_count` others.
fn compute_retry_delay(retry_count: u32) -> Duration {
    RETRY_DELAY.saturating_mul(2u32.saturating_pow(retry_count)).min(RETRY_DELAY_MAX)
}

/// Starts compaction and garbage collection when they are due.
pub(crate) struct MaintenanceScheduler {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    head_cache: Arc<HeadCache>,
    retention: Arc<Retention>,
    compactor: Arc<Compactor>,
    collector: Arc<Collector>,
    /// The next time at which each namespace is maintained. A timer does not pin its namespace.
    due_times: Mutex<BTreeMap<NamespaceName, Instant>>,
    /// The namespaces whose garbage collection is running, or waits for its retry.
    collecting_names: Mutex<BTreeSet<NamespaceName>>,
    /// For the heads that are not cached, so of namespaces that no request is using.
    head_read_permits: Semaphore,
}

impl MaintenanceScheduler {
    pub(crate) fn new(
        environment: &Environment,
        head_cache: &Arc<HeadCache>,
        retention: &Arc<Retention>,
        compactor: &Arc<Compactor>,
        collector: &Arc<Collector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            head_cache: head_cache.clone(),
            retention: retention.clone(),
            compactor: compactor.clone(),
            collector: collector.clone(),
            due_times: Mutex::default(),
            collecting_names: Mutex::default(),
            head_read_permits: Semaphore::new(HEAD_READ_COUNT_MAX),
        })
    }

    /// Starts the compactions that the cached head needs now, and sets a timer for later work.
    /// The caller holds the namespace's commit lock.
    fn start_maintenance(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        let stored = namespace.get_cached_head().stored;
        self.retention.limit_outdated_pins(&namespace.name, &stored.head);
        self.retention.start_recovery(&namespace.name, &stored.head.log);
        if !self.collecting_names.lock().contains(&namespace.name)
            && let Some(delay) =
                self.collector.get_collection_delay(&namespace.name, &stored.head.log)
        {
            self.schedule_maintenance(&namespace.name, delay);
        }
        // A running compaction calls this again when it ends.
        if namespace.compacting_ids.lock().is_empty()
            && let Some(delay) = self.compactor.get_trim_delay(&namespace.name, &stored.head)
        {
            self.schedule_maintenance(&namespace.name, delay);
        }
        let Some(contents) = &stored.head.contents else { return };
        self.compactor.upgrade_after_request(namespace, &contents.segments);
        if policy::is_compaction_deferred(contents, &self.config) {
            return;
        }

        // No idle merge takes a full segment, so it need not wait for the build of one.
        let full_merge_ids = namespace.full_merge_ids.lock().clone();
        let idle_inputs =
            policy::select_idle_inputs_except(contents, &full_merge_ids, &self.config);
        if !idle_inputs.is_empty() {
            let idle_compaction_delay = self.config.idle_compaction_delay;
            let merged_bytes = policy::count_live_bytes(&idle_inputs);
            let (short_delay, is_idle) = {
                let activity = namespace.write_activity.lock();
                (activity.shorten_delay(idle_compaction_delay, merged_bytes), activity.is_idle())
            };
            let get_remaining_delay =
                |delay| compute_remaining_time(&self.runtime, contents.updated_at_ms, delay);
            // A write that waits for a merge does not end the load.
            let short_time =
                short_delay.map(get_remaining_delay).filter(|time| is_idle || !time.is_zero());
            // Queries wait for a missing index, so its build does not wait for the end of a session.
            let is_built = |input: &&HeadSegment| input.live.segment.is_built_for(&contents.schema);
            let edit_delay = match idle_inputs.iter().all(is_built) {
                true => namespace.write_activity.lock().predict_edit_delay(self.runtime.now()),
                false => Duration::ZERO,
            };
            if *namespace.compacting_ids.lock() == full_merge_ids {
                let delay =
                    short_time.unwrap_or_else(|| get_remaining_delay(idle_compaction_delay));
                match delay.max(edit_delay) {
                    Duration::ZERO => {
                        self.compactor.start_compaction(namespace, &contents.schema, idle_inputs)
                    }
                    delay => self.schedule_maintenance(&namespace.name, delay),
                }
            }
            if short_delay.is_some() && is_idle {
                // Any other merge would only delay the last one. The next write starts those.
                return;
            }
        }
        let load = namespace.write_activity.lock().describe_load(self.runtime.now());
        let occasion = policy::select_occasion(contents, load, &self.config);
        loop {
            let inputs = policy::select_active_inputs(
                contents,
                &namespace.compacting_ids.lock(),
                &namespace.delegated_ids.lock(),
                load,
                &self.config,
            );
            if inputs.is_empty() {
                break;
            }
            self.compactor.start_active_compaction(namespace, &contents.schema, inputs, occasion);
        }
    }

    /// Picks up the work that an earlier owner of `name` left unfinished.
    fn resume_maintenance(self: &Arc<Self>, name: &NamespaceName) {
        self.schedule_maintenance(name, Duration::ZERO);
    }

    /// Continues after a `task`, with a backoff if it failed.
    fn finish_maintenance(
        self: &Arc<Self>,
        name: &NamespaceName,
        task: &str,
        result: CommitResult<()>,
    ) {
        let failure_count = &self.registry.open_namespace(name).maintenance_failure_count;
        match result {
            Ok(()) | Err(CommitError::Stale | CommitError::Backpressure) => {
                failure_count.store(0, Ordering::Relaxed);
                self.resume_maintenance(name)
            }
            Err(CommitError::Failed(EngineError::Ownership(OwnershipError::NotOwner))) => {}
            Err(CommitError::Failed(error)) if error.is_transient() => {
                tracing::warn!(namespace = %name, task, %error, "maintenance failed and is retried");
                self.schedule_maintenance(name, self.runtime.add_jitter(RETRY_DELAY));
            }
            Err(error) => {
                tracing::error!(namespace = %name, task, %error, "maintenance failed");
                let delay = compute_retry_delay(failure_count.fetch_add(1, Ordering::Relaxed));
                self.schedule_maintenance(name, self.runtime.add_jitter(delay));
            }
        }
    }

    /// Collects the due garbage of `name` in a task of its own, until that succeeds. It depends on
    /// other namespaces and buckets, whose faults must not delay compaction.
    fn start_collection(self: &Arc<Self>, name: &NamespaceName) {
        if !self.collecting_names.lock().insert(name.clone()) {
            return;
        }
        let (scheduler, runtime, name) = (Arc::downgrade(self), self.runtime.clone(), name.clone());
        self.runtime.spawn(async move {
            for retry_count in 0.. {
                let Some(scheduler) = scheduler.upgrade() else { return };
                let collection = catch_panic(async {
                    let (namespace, stored) = scheduler.load_owned_head(&name).await?;
                    scheduler.collector.collect_due_garbage(&namespace, &stored.head).await
                });
                match collection.await.unwrap_or_else(|error| Err(error.into())) {
                    Ok(()) | Err(CommitError::Failed(EngineError::Ownership(OwnershipError::NotOwner))) => {
                        scheduler.collecting_names.lock().remove(&name);
                        return scheduler.resume_maintenance(&name);
                    }
                    Err(error) => {
                        let task = "garbage collection";
                        tracing::warn!(namespace = %name, task, %error, "maintenance failed and is retried");
                    }
                }
                drop(scheduler);
                let delay = compute_retry_delay(retry_count).min(COLLECTION_RETRY_DELAY_MAX);
                runtime.sleep(runtime.add_jitter(delay)).await;
            }
        });
    }

    /// Maintains `name` after `delay`, unless an earlier timer is set.
    fn schedule_maintenance(self: &Arc<Self>, name: &NamespaceName, delay: Duration) {
        let due_at = self.runtime.now() + delay;
        {
            let mut timers = self.due_times.lock();
            if timers
                .get(name)
                .is_some_and(|&earlier| earlier <= due_at + Duration::from_millis(10))
            {
                return;
            }
            timers.insert(name.clone(), due_at);
        }
        let (scheduler, runtime, name) = (Arc::downgrade(self), self.runtime.clone(), name.clone());
        self.runtime.spawn(async move {
            runtime.sleep_until(due_at).await;
            let Some(scheduler) = scheduler.upgrade().filter(|e| e.take_timer(&name, due_at))
            else {
                return;
            };
            // Boxed, so that a sleeping timer stays small.
            if let Err(error) = Box::pin(scheduler.maintain_namespace(&name)).await {
                scheduler.finish_maintenance(&name, "trim", Err(error));
            }
        });
    }

    /// Removes the timer of `name`, unless the one that is due at `due_at` has been replaced.
    fn take_timer(&self, name: &NamespaceName, due_at: Instant) -> bool {
        let mut timers = self.due_times.lock();
        timers.get(name) == Some(&due_at) && timers.remove(name).is_some()
    }

    async fn load_owned_head(
        &self,
        name: &NamespaceName,
    ) -> CommitResult<(Arc<Namespace>, Arc<StoredHead>)> {
        let is_cached = self.registry.open_namespace(name).get_cached_head().confirmed_at.is_some();
        let permit = if is_cached { None } else { self.head_read_permits.acquire().await.ok() };
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
        self.ownership.acquire_commit_permit(name.compute_slot(), deadline).await?;
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, deadline);
        let result = self.head_cache.load_current_head(&namespace, &context).await;
        if permit.is_some() && result.as_ref().is_err_and(EngineError::is_transient) {
            // A store that fails at once would otherwise get as many reads as without the bound.
            self.runtime.sleep(RETRY_DELAY).await;
        }
        Ok((namespace, result?))
    }

    async fn maintain_namespace(self: &Arc<Self>, name: &NamespaceName) -> CommitResult<()> {
        let (namespace, stored) = self.load_owned_head(name).await?;
        if self.collector.get_collection_delay(name, &stored.head.log) == Some(Duration::ZERO) {
            self.start_collection(name);
        }
        self.compactor.trim_namespace(&namespace).await?;
        let _commit_guard = namespace.commit_lock.lock().await;
        self.start_maintenance(&namespace);
        Ok(())
    }
}

impl MaintenanceObserver for MaintenanceScheduler {
    fn handle_event(self: Arc<Self>, event: MaintenanceEvent<'_>) {
        match event {
            MaintenanceEvent::HeadCommitted(namespace) => self.start_maintenance(namespace),
            MaintenanceEvent::HeadLoaded(namespace, head) => {
                if policy::needs_idle_compaction(head, &self.config)
                    && self.ownership.get_confirmed_period(namespace.slot).is_some()
                    && *namespace.swap_state.lock() == SwapState::NotSent
                {
                    self.resume_maintenance(&namespace.name);
                }
            }
            MaintenanceEvent::WorkPending(name) => self.resume_maintenance(name),
            MaintenanceEvent::CompactionEnded(name, result) => {
                self.finish_maintenance(name, "compaction", result)
            }
        }
    }
}
