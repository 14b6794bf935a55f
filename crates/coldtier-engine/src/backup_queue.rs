//! The changes of this node that its backup lacks. Commits and collection add them, and
//! [`crate::backup`] takes them.
//!
//! Times in milliseconds are on the primary store's clock, which each round of the backup reads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::keys::SLOT_COUNT;
use parking_lot::Mutex;
use tokio::sync::Notify;
use twox_hash::XxHash3_128;

use crate::head::{Checkpoint, Log, SUPERSESSION_STEP};
use crate::{BackupStatus, NamespaceName};

/// Bounds the memory during an outage of the backup. The slot of a further namespace is listed again.
const NAMESPACE_COUNT_MAX: usize = 100_000;
/// Further deletions are left to the sweep.
const DELETION_COUNT_MAX: usize = 200_000;
const DEFERRED_COUNT_MAX: usize = 50_000;

/// The watermark of a slot that has never been copied completely.
pub(crate) const NO_WATERMARK_MS: i64 = i64::MIN;
/// Covers the store's timestamps of whole seconds, and the skew between its servers.
pub(crate) const CLOCK_MARGIN_MS: i64 = 3000;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(16);
/// The longest time between two checks of a release.
const RELEASE_DELAY_MAX: Duration = Duration::from_secs(60);

/// Returns the prefix of the records of the namespaces whose segments `name` has released, which its
/// purge must find in the backup. The name of such an origin follows it, and may be `..`.
pub(crate) fn format_origins_prefix(name: &NamespaceName) -> String {
    format!("store/backup-origins/{:032x}/o-", XxHash3_128::oneshot(name.as_str().as_bytes()))
}

/// Reports whether `error` describes damage in the primary store, which no retry repairs.
pub(crate) fn is_damage(error: &str) -> bool {
    error.ends_with(BackupStatus::DAMAGE_SUFFIX)
}

/// What the backup of one namespace needs.
#[derive(Clone, Default)]
pub(crate) struct Task {
    /// The backup may lack the writes that were acknowledged from this time on.
    pub(crate) since_ms: Option<i64>,
    /// A cached head with this sequence has the changes.
    pub(crate) sequence: u64,
    /// Whether a cached head may lack the changes.
    pub(crate) needs_read: bool,
    pub(crate) head_bytes: u64,
    /// Whether the backup may have lost an object or the marker.
    pub(crate) needs_check: bool,
    /// Whether a diverged copy must become a restore point now.
    pub(crate) needs_import: bool,
    /// Listed records of branches from format version 3, or `Some` empty set if an index is listed.
    pub(crate) references: Option<BTreeSet<Checkpoint>>,
    /// Keys that only the backup has.
    pub(crate) extra_keys: Vec<String>,
    /// Keys to delete, each with the head from which none references it.
    pub(crate) deletions: Vec<(ReleasingHead, String)>,
    /// Each is dropped once the task has succeeded.
    pub(crate) tokens: Vec<Arc<()>>,
}

impl Task {
    fn merge_task(&mut self, other: Self) {
        self.since_ms = self.since_ms.into_iter().chain(other.since_ms).min();
        self.sequence = self.sequence.max(other.sequence);
        self.needs_read |= other.needs_read;
        self.head_bytes = self.head_bytes.max(other.head_bytes);
        self.needs_import |= other.needs_import;
        self.needs_check |= other.needs_check;
        self.references = other.references.or(self.references.take());
        if !other.extra_keys.is_empty() {
            self.extra_keys = other.extra_keys;
        }
        self.deletions.extend(other.deletions);
        self.tokens.extend(other.tokens);
        self.tokens.retain(|token| Arc::strong_count(token) > 1);
    }
}

/// The counters of the head by which collection has found an object unused.
#[derive(Clone, Copy)]
pub(crate) struct ReleasingHead {
    pub(crate) sequence: u64,
    upload_generation: u64,
}

impl ReleasingHead {
    /// Reports whether the backup may delete the object once its copy has `log`. A head from before
    /// a recovery of lost commits may have lacked their branches, so the sweep decides again.
    pub(crate) fn is_confirmed_by(self, log: &Log) -> bool {
        self.sequence <= log.sequence
            && log.upload_generation < self.upload_generation + SUPERSESSION_STEP
    }
}

/// What the primary store no longer needs, but the backup's head of a branch may.
#[derive(Clone)]
pub(crate) enum Release {
    Deletions(Vec<(ReleasingHead, String)>),
    Checkpoints(BTreeSet<Checkpoint>),
}

impl Release {
    /// Reports whether it can lead to the deletion of one of `keys`.
    pub(crate) fn may_affect_keys(&self, keys: &BTreeSet<String>) -> bool {
        match self {
            Self::Deletions(deletions) => deletions.iter().any(|(_, key)| keys.contains(key)),
            Self::Checkpoints(_) => !keys.is_empty(),
        }
    }
}

/// A release that awaits the copies of branches.
#[derive(Clone)]
pub(crate) struct DeferredRelease {
    pub(crate) name: NamespaceName,
    pub(crate) release: Release,
    /// The branches whose heads have shown that it is unused, each with the version that its copy must
    /// reach, once that is known.
    pub(crate) branches: BTreeMap<NamespaceName, Option<u64>>,
    /// Those whose copy has lost commits that need it.
    pub(crate) retaining_branches: BTreeSet<NamespaceName>,
    /// The branches that were added since, each once.
    pub(crate) added_branches: BTreeSet<NamespaceName>,
    added_at: Instant,
    /// The time of the next check; `None` during one.
    due_at: Option<Instant>,
    is_checked: bool,
}

impl DeferredRelease {
    /// Reports whether it awaits a copy that needs no decision.
    pub(crate) fn is_pending(&self) -> bool {
        self.branches.len() > self.retaining_branches.len()
    }
}

#[derive(Default)]
struct Entry {
    /// The task that has not started, and its due time.
    waiting: Option<(Instant, Task)>,
    /// The `since_ms` of the running task, and its number of deletions.
    running: Option<(Option<i64>, usize)>,
    failure_count: u32,
    error: Option<String>,
}

/// How far a slot is reconciled in the ownership term with the given activation.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SlotState {
    Listing(Instant),
    /// The queue has every change that the backup lacks.
    Tracked(Instant),
}

/// Indexed by slot, since each round reads all of them. It stays empty without a backup.
#[derive(Default)]
struct SlotStates(Vec<Option<SlotState>>);

impl SlotStates {
    fn get_state(&self, slot: u16) -> Option<SlotState> {
        self.0.get(usize::from(slot)).copied().flatten()
    }

    fn set_state(&mut self, slot: u16, state: Option<SlotState>) {
        self.0.resize(SLOT_COUNT, None);
        self.0[usize::from(slot)] = state;
    }
}

#[derive(Default)]
struct State {
    /// The latest reading of the primary store's clock.
    clock_ms: Option<i64>,
    entries: BTreeMap<NamespaceName, Entry>,
    /// The waiting tasks of the namespaces without a running one.
    schedule: BTreeSet<(Instant, NamespaceName)>,
    /// The slot and the start of each swap in flight, by its id.
    swaps: BTreeMap<u64, (u16, i64)>,
    slots: SlotStates,
    swept_slots: BTreeSet<u16>,
    /// The descriptions of lost commits.
    notices: BTreeMap<NamespaceName, String>,
    deferred: BTreeMap<u64, DeferredRelease>,
    /// The latest id of a swap or a release.
    last_id: u64,
    deletion_count: usize,
    overflow_count: u64,
}

/// Does nothing on a node without a backup.
pub(crate) struct BackupQueue {
    runtime: Runtime,
    /// The time for which a change waits, so that later ones share its task. `None` without a backup.
    delay: Option<Duration>,
    state: Mutex<State>,
    /// Signalled when the first due time may have changed.
    pub(crate) schedule_changed: Notify,
}

/// Keeps the watermark of its slot before a swap in flight, and adds its task when it is dropped.
pub(crate) struct SwapGuard<'a> {
    queue: &'a BackupQueue,
    name: &'a NamespaceName,
    id: u64,
    pub(crate) task: Task,
}

impl Drop for SwapGuard<'_> {
    fn drop(&mut self) {
        let (mut task, mut state) = (std::mem::take(&mut self.task), self.queue.state.lock());
        task.since_ms = state.swaps.remove(&self.id).map(|(_, since_ms)| since_ms);
        self.queue.insert_task(&mut state, self.name, task, self.queue.delay.unwrap_or_default());
    }
}

impl BackupQueue {
    pub(crate) fn new(runtime: &Runtime, delay: Option<Duration>) -> Arc<Self> {
        let (state, schedule_changed) = Default::default();
        Arc::new(Self { runtime: runtime.clone(), delay, state, schedule_changed })
    }

    pub(crate) fn is_enabled(&self) -> bool {
        self.delay.is_some()
    }

    /// Call it before a swap of the head of namespace `name` is sent.
    pub(crate) fn register_swap<'a>(&'a self, name: &'a NamespaceName) -> Option<SwapGuard<'a>> {
        let mut state = self.delay.map(|_| self.state.lock())?;
        let since_ms = state.clock_ms.unwrap_or(NO_WATERMARK_MS);
        state.last_id += 1;
        let id = state.last_id;
        state.swaps.insert(id, (name.compute_slot(), since_ms));
        Some(SwapGuard {
            queue: self,
            name,
            id,
            task: Task { needs_read: true, ..Task::default() },
        })
    }

    /// Reports whether the backup, if there is one, has every commit of namespace `name`, whose slot
    /// was activated at `activated_at`.
    pub(crate) fn is_copied(&self, name: &NamespaceName, activated_at: Option<Instant>) -> bool {
        let state = self.state.lock();
        let slot_state = state.slots.get_state(name.compute_slot());
        let is_tracked = activated_at.is_some_and(|at| slot_state == Some(SlotState::Tracked(at)));
        !self.is_enabled() || (is_tracked && !state.entries.contains_key(name))
    }

    /// Records that no head of namespace `name` from `log` on references `keys`, and no branch.
    /// If the namespace has `branches`, the deletion waits until the backup has that state of every
    /// branch. They need to name only those that have used `keys`.
    pub(crate) fn release_keys(
        &self,
        name: &NamespaceName,
        log: &Log,
        keys: &[String],
        branches: Option<&BTreeSet<NamespaceName>>,
    ) {
        let Some(delay) = self.delay.filter(|_| !keys.is_empty()) else { return };
        let head =
            ReleasingHead { sequence: log.sequence, upload_generation: log.upload_generation };
        let deletions = keys.iter().map(|key| (head, key.clone())).collect();
        let mut state = self.state.lock();
        if let Some(branches) = branches {
            self.defer_release(&mut state, name, Release::Deletions(deletions), branches);
        } else if state.deletion_count >= DELETION_COUNT_MAX {
            state.overflow_count += 1;
        } else {
            self.insert_task(&mut state, name, Task { deletions, ..Task::default() }, delay);
        }
    }

    /// Removes the `unused` checkpoints of namespace `name` once the backup has the state of `branches`.
    pub(crate) fn release_checkpoints(
        &self,
        name: &NamespaceName,
        unused: BTreeSet<Checkpoint>,
        branches: &BTreeSet<NamespaceName>,
    ) {
        let mut state = self.state.lock();
        if !unused.is_empty() {
            self.defer_release(&mut state, name, Release::Checkpoints(unused), branches);
        }
    }

    fn defer_release(
        &self,
        state: &mut State,
        name: &NamespaceName,
        release: Release,
        branches: &BTreeSet<NamespaceName>,
    ) {
        if state.deferred.len() >= DEFERRED_COUNT_MAX {
            state.overflow_count += 1;
            return;
        }
        let added_at = self.runtime.now();
        let deferred = DeferredRelease {
            name: name.clone(),
            release,
            branches: branches.iter().map(|branch| (branch.clone(), None)).collect(),
            retaining_branches: BTreeSet::new(),
            added_branches: BTreeSet::new(),
            added_at,
            due_at: Some(added_at + self.delay.unwrap_or_default()),
            is_checked: false,
        };
        state.last_id += 1;
        state.deferred.insert(state.last_id, deferred);
    }

    /// Makes the backup compare all keys of `slot`.
    pub(crate) fn request_sweep(&self, slot: u16) {
        if self.is_enabled() {
            self.state.lock().swept_slots.insert(slot);
        }
    }

    pub(crate) fn take_swept_slots(&self) -> BTreeSet<u16> {
        std::mem::take(&mut self.state.lock().swept_slots)
    }

    /// Adds `task`, which is due at once.
    pub(crate) fn add_task(&self, name: &NamespaceName, task: Task) {
        self.insert_task(&mut self.state.lock(), name, task, Duration::ZERO);
    }

    fn insert_task(&self, state: &mut State, name: &NamespaceName, task: Task, delay: Duration) {
        if state.entries.len() >= NAMESPACE_COUNT_MAX && !state.entries.contains_key(name) {
            state.slots.set_state(name.compute_slot(), None);
            state.overflow_count += 1;
            return;
        }
        state.deletion_count += task.deletions.len();
        let entry = state.entries.entry(name.clone()).or_default();
        let mut due_at = self.runtime.now() + delay;
        let (previous_due_at, mut merged) =
            entry.waiting.take().unwrap_or((due_at, Task::default()));
        merged.merge_task(task);
        due_at = due_at.min(previous_due_at);
        entry.waiting = Some((due_at, merged));
        if entry.running.is_none() {
            state.schedule.remove(&(previous_due_at, name.clone()));
            state.schedule.insert((due_at, name.clone()));
            if state.schedule.first().is_some_and(|(_, first)| first == name) {
                self.schedule_changed.notify_one();
            }
        }
    }

    /// Starts the task that is due first, or else returns its due time, if there is one.
    pub(crate) fn start_task(&self) -> Result<(NamespaceName, Task), Option<Instant>> {
        let mut state = self.state.lock();
        let due_at = state.schedule.first().ok_or(None)?.0;
        if due_at > self.runtime.now() {
            return Err(Some(due_at));
        }
        let (_, name) = state.schedule.pop_first().expect("the schedule has a task");
        let entry = state.entries.get_mut(&name).expect("a scheduled name has an entry");
        let (_, task) = entry.waiting.take().expect("a scheduled entry has a task");
        entry.running = Some((task.since_ms, task.deletions.len()));
        Ok((name, task))
    }

    /// Ends the running task of namespace `name`. After a `failure`, it runs again with a backoff.
    pub(crate) fn finish_task(&self, name: &NamespaceName, failure: Option<(Task, String)>) {
        let state = &mut *self.state.lock();
        let Some(entry) = state.entries.get_mut(name) else { return };
        let (since_ms, deletion_count) = entry.running.take().unwrap_or_default();
        state.deletion_count -= deletion_count;
        if let Some((task, error)) = failure {
            let task = Task { since_ms, ..task };
            let delay = RETRY_DELAY.saturating_mul(2u32.saturating_pow(entry.failure_count));
            (entry.failure_count, entry.error) = (entry.failure_count + 1, Some(error));
            self.insert_task(
                state,
                name,
                task,
                self.runtime.add_jitter(delay.min(RETRY_DELAY_MAX)),
            );
        } else if let Some((due_at, _)) = entry.waiting {
            (entry.failure_count, entry.error) = (0, None);
            state.schedule.insert((due_at, name.clone()));
            self.schedule_changed.notify_one();
        } else {
            state.entries.remove(name);
        }
    }

    /// Makes the tasks with changes from before `time_ms` due.
    pub(crate) fn flush_tasks(&self, time_ms: i64) {
        let mut state = self.state.lock();
        let is_old = |entry: &Entry| {
            let since_ms = entry.waiting.as_ref().and_then(|(_, task)| task.since_ms);
            entry.error.is_none() && since_ms.is_some_and(|since_ms| since_ms < time_ms)
        };
        let old = state.entries.iter().filter(|(_, entry)| is_old(entry));
        for name in Vec::from_iter(old.map(|(name, _)| name.clone())) {
            self.insert_task(&mut state, &name, Task::default(), Duration::ZERO);
        }
    }

    /// Records a reading of the store's clock.
    pub(crate) fn record_clock(&self, clock_ms: i64) {
        let previous_ms = self.state.lock().clock_ms.replace(clock_ms);
        if previous_ms > Some(clock_ms) {
            self.lower_times(clock_ms);
        }
    }

    /// Dates every change that the backup lacks at `time_ms` at the latest.
    pub(crate) fn lower_times(&self, time_ms: i64) {
        let State { clock_ms, entries, swaps, .. } = &mut *self.state.lock();
        let task_times = entries.values_mut().flat_map(|Entry { waiting, running, .. }| {
            let waiting_ms = waiting.as_mut().and_then(|(_, task)| task.since_ms.as_mut());
            waiting_ms.into_iter().chain(running.as_mut().and_then(|(ms, _)| ms.as_mut()))
        });
        for since_ms in task_times.chain(swaps.values_mut().map(|(_, ms)| ms)).chain(clock_ms) {
            *since_ms = time_ms.min(*since_ms);
        }
    }

    /// Starts the checks of the due releases, so that at most `count_max` run. Returns them with their ids.
    pub(crate) fn start_releases(&self, count_max: usize) -> Vec<(u64, DeferredRelease)> {
        let (deferred, now) = (&mut self.state.lock().deferred, self.runtime.now());
        let running_count = deferred.values().filter(|d| d.due_at.is_none()).count();
        let mut due = Vec::from_iter(
            deferred.iter_mut().filter(|(_, d)| d.due_at.is_some_and(|due_at| due_at <= now)),
        );
        due.sort_by_key(|(_, deferred)| deferred.due_at);
        due.truncate(count_max.saturating_sub(running_count));
        let start_check = |(&id, deferred): (&u64, &mut DeferredRelease)| {
            deferred.due_at = None;
            (id, deferred.clone())
        };
        due.into_iter().map(start_check).collect()
    }

    /// Ends the check of the release `id`, which has left `remaining`. Schedules the `released`
    /// deletions, or returns such checkpoints.
    pub(crate) fn finish_release(
        &self,
        id: u64,
        remaining: DeferredRelease,
        released: Option<Release>,
    ) -> Option<BTreeSet<Checkpoint>> {
        let (mut state, now, name) =
            (self.state.lock(), self.runtime.now(), remaining.name.clone());
        state.deferred.remove(&id);
        if !remaining.branches.is_empty() {
            let delay = ((now - remaining.added_at) / 4).clamp(RETRY_DELAY, RELEASE_DELAY_MAX);
            let (due_at, is_checked) = (Some(now + delay), true);
            state.deferred.insert(id, DeferredRelease { due_at, is_checked, ..remaining });
        }
        match released? {
            Release::Deletions(deletions) if deletions.is_empty() => {}
            Release::Deletions(deletions) => {
                let task = Task { deletions, ..Task::default() };
                self.insert_task(&mut state, &name, task, Duration::ZERO);
            }
            Release::Checkpoints(unused) => return Some(unused),
        }
        None
    }

    /// Makes the deletions of objects of `names` that await a copy due. Returns whether there is one.
    pub(crate) fn expedite_deletions(&self, names: &BTreeSet<NamespaceName>) -> bool {
        let (mut state, now, mut is_any_pending) = (self.state.lock(), self.runtime.now(), false);
        for deferred in state.deferred.values_mut().filter(|d| names.contains(&d.name)) {
            if matches!(deferred.release, Release::Deletions(_))
                && (deferred.is_pending() || !deferred.is_checked)
            {
                deferred.due_at = deferred.due_at.map(|due_at| due_at.min(now));
                is_any_pending = true;
            }
        }
        is_any_pending
    }

    /// Returns the number of objects of `names` that copies with lost commits retain, and their names.
    pub(crate) fn describe_retained_keys(
        &self,
        names: &BTreeSet<NamespaceName>,
    ) -> (usize, BTreeSet<NamespaceName>) {
        let (state, mut keys, mut branches) = (self.state.lock(), BTreeSet::new(), BTreeSet::new());
        for deferred in state.deferred.values().filter(|d| names.contains(&d.name)) {
            if let Release::Deletions(deletions) = &deferred.release {
                keys.extend(deletions.iter().map(|(_, key)| key));
                branches.extend(deferred.retaining_branches.iter().cloned());
            }
        }
        (keys.len(), branches)
    }

    /// Returns the cause of the latest failure of namespace `name`, unless its tasks have succeeded.
    pub(crate) fn get_error(&self, name: &NamespaceName) -> Option<String> {
        self.state.lock().entries.get(name)?.error.clone()
    }

    /// Reports whether `name` has a deletion that waits or runs.
    pub(crate) fn has_deletions(&self, name: &NamespaceName) -> bool {
        self.state.lock().entries.get(name).is_some_and(|entry| {
            entry.running.is_some_and(|(_, count)| count > 0)
                || entry.waiting.as_ref().is_some_and(|(_, task)| !task.deletions.is_empty())
        })
    }

    /// Starts the listing of those `slots`, with their activations, that are not tracked. Returns them.
    pub(crate) fn start_listings(&self, slots: impl Iterator<Item = (u16, Instant)>) -> Vec<u16> {
        let mut state = self.state.lock();
        let mut listed = Vec::new();
        for (slot, activated_at) in slots {
            if state.slots.get_state(slot) != Some(SlotState::Tracked(activated_at)) {
                state.slots.set_state(slot, Some(SlotState::Listing(activated_at)));
                listed.push(slot);
            }
        }
        listed
    }

    /// Records that the queue has a task for each change that the listing of `slot` has found.
    pub(crate) fn finish_listing(&self, slot: u16) {
        let slots = &mut self.state.lock().slots;
        if let Some(SlotState::Listing(activated_at)) = slots.get_state(slot) {
            slots.set_state(slot, Some(SlotState::Tracked(activated_at)));
        }
    }

    /// Makes the backup list `slot` again, or else all slots.
    pub(crate) fn invalidate_slots(&self, slot: Option<u16>) {
        let slots = &mut self.state.lock().slots;
        match slot {
            Some(slot) => slots.set_state(slot, None),
            None => slots.0.clear(),
        }
    }

    /// Returns for each slot the time before which the backup has every acknowledged write, as far as
    /// this node knows. `leased_slots` has the activations from after the latest reading of the clock.
    /// The result excludes the namespaces with `excluded_names`, which must accompany it.
    pub(crate) fn compute_watermarks(
        &self,
        leased_slots: &[(u16, Instant)],
        excluded_names: &[&NamespaceName],
    ) -> Vec<i64> {
        let (state, mut watermarks) = (self.state.lock(), vec![NO_WATERMARK_MS; SLOT_COUNT]);
        for &(slot, activated_at) in leased_slots {
            if state.slots.get_state(slot) == Some(SlotState::Tracked(activated_at)) {
                watermarks[usize::from(slot)] = state.clock_ms.unwrap_or(NO_WATERMARK_MS);
            }
        }
        let entries = state.entries.iter().filter(|(name, _)| !excluded_names.contains(name));
        let tasks = entries.filter_map(|(name, entry)| {
            let waiting_ms = entry.waiting.as_ref().and_then(|(_, task)| task.since_ms);
            let running_ms = entry.running.and_then(|(since_ms, _)| since_ms);
            Some((name.compute_slot(), waiting_ms.into_iter().chain(running_ms).min()?))
        });
        for (slot, since_ms) in tasks.chain(state.swaps.values().copied()) {
            let watermark = &mut watermarks[usize::from(slot)];
            *watermark = since_ms.min(*watermark);
        }
        watermarks
    }

    /// Returns the number of namespaces with a task, and the errors of those whose task has failed.
    pub(crate) fn describe_tasks(&self) -> (usize, Vec<(NamespaceName, String)>) {
        let entries = &self.state.lock().entries;
        let failures = entries.iter().filter(|(_, entry)| entry.failure_count > 1);
        let failures = failures.filter_map(|(name, e)| Some((name.clone(), e.error.clone()?)));
        (entries.len(), failures.collect())
    }

    /// Sets or removes the description of the commits of namespace `name` that the store has lost.
    pub(crate) fn set_notice(&self, name: &NamespaceName, notice: Option<String>) {
        let notices = &mut self.state.lock().notices;
        match notice {
            Some(notice) if notices.len() < NAMESPACE_COUNT_MAX => {
                notices.insert(name.clone(), notice)
            }
            _ => notices.remove(name),
        };
    }

    /// Returns the notices of the namespaces that `is_owned` selects, and forgets the others.
    pub(crate) fn list_notices(
        &self,
        is_owned: impl Fn(&NamespaceName) -> bool,
    ) -> Vec<(NamespaceName, String)> {
        let State { notices, slots, .. } = &mut *self.state.lock();
        for (name, _) in notices.extract_if(.., |name, _| !is_owned(name)) {
            // A lapsed lease may return in the same term.
            slots.set_state(name.compute_slot(), None);
        }
        Vec::from_iter(notices.clone())
    }

    /// Returns the number of tasks and releases that have found no room.
    pub(crate) fn count_overflows(&self) -> u64 {
        self.state.lock().overflow_count
    }

    /// Returns the number of due tasks that have not started, up to `count_max`.
    pub(crate) fn count_due_tasks(&self, count_max: usize) -> usize {
        let (state, now) = (self.state.lock(), self.runtime.now());
        state.schedule.iter().take(count_max).take_while(|&&(due_at, _)| due_at <= now).count()
    }
}
