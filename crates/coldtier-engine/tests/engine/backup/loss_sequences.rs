//! Runs generated sequences of faults of a head and of actions. See `journal/decisions-on-losses.md`.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use self::Step::*;
use super::*;

/// The ids of a snapshot, or `None` for a deletion. Each write adds a new id.
type Rows = Option<Vec<u64>>;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Write,
    Delete,
    /// These two reach the backup only with the next step that is no fault.
    UncopiedWrite,
    UncopiedDelete,
    CorruptHead,
    RemoveHead,
    /// Stores the head again that has this many successors in the store's history.
    RollBack(usize),
    Restart,
    Purge,
    Repair,
    Restore,
    Overwrite,
}

const STEPS: [Step; 14] = [
    Write,
    Delete,
    UncopiedWrite,
    UncopiedDelete,
    CorruptHead,
    RemoveHead,
    RollBack(1),
    RollBack(2),
    RollBack(4),
    Restart,
    Purge,
    Repair,
    Restore,
    Overwrite,
];

/// A head of the store, with the indexes of those that it descends from.
#[derive(Clone)]
struct HeadState {
    bytes: Option<Bytes>,
    rows: Rows,
    ancestors: BTreeSet<usize>,
}

struct Model {
    fixture: Fixture,
    history: Vec<HeadState>,
    /// Indexes of `history`. A damaged head has none.
    head_index: Option<usize>,
    copy_index: usize,
    /// The copied snapshots that the store has lost, and that no decision or deletion has named.
    undecided: BTreeSet<Vec<u64>>,
    /// Likewise, while only the copy has it. The store can still put its head back.
    pending: Rows,
    /// The time of the first commit that the backup lacks, unless a rollback has left no trace of it.
    uncopied_at_ms: Option<i64>,
    next_id: u64,
    description: String,
}

async fn read_rows(node: &TestNode) -> Rows {
    match node.query_ids(Consistency::default()).await {
        Err(EngineError::NamespaceNotFound(_)) => None,
        result => Some(result.unwrap()),
    }
}

impl Model {
    async fn start(has_restore_points: bool) -> Self {
        let fixture = match has_restore_points {
            true => Fixture::start_with_restore_points().await,
            false => Fixture::start().await,
        };
        let mut model = Self {
            fixture,
            history: Vec::new(),
            head_index: None,
            copy_index: 0,
            undecided: BTreeSet::new(),
            pending: None,
            uncopied_at_ms: None,
            next_id: 1,
            description: format!("has_restore_points={has_restore_points}:"),
        };
        model.fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
        model.record_copied_head().await;
        model
    }

    fn get_head_key(&self) -> String {
        keys::get_head_key(self.fixture.node.name.as_str())
    }

    fn is_copy_lost(&self) -> bool {
        self.head_index.is_none_or(|i| !self.history[i].ancestors.contains(&self.copy_index))
    }

    fn get_copied_rows(&self) -> Rows {
        self.history[self.copy_index].rows.clone()
    }

    fn set_copy_reachability(&self, is_reachable: bool) {
        let key = self.get_head_key();
        self.fixture.backup.set_handler(move |objects, request| {
            match is_reachable || request.key != key {
                true => objects.apply_request(request),
                false => Err(BackendError::Refused("status 403".into())),
            }
        });
    }

    /// Adds the stored head to the history, as a successor of the current one.
    async fn record_head(&mut self) {
        let node = &self.fixture.node;
        let parent = self.head_index.map(|index| self.history[index].ancestors.clone());
        let mut ancestors = parent.unwrap_or_default();
        ancestors.insert(self.history.len());
        let bytes = node.store.objects.get_object(&self.get_head_key());
        self.head_index = Some(self.history.len());
        self.history.push(HeadState { bytes, rows: read_rows(node).await, ancestors });
    }

    async fn record_copied_head(&mut self) {
        // The reported time does not apply to a namespace that the status still names as damaged.
        let is_damage = |(_, error): &(_, String)| error.ends_with(BackupStatus::DAMAGE_SUFFIX);
        for attempt_index in 0.. {
            assert!(attempt_index < 20, "{}: the damage is still named", self.description);
            self.fixture.wait_for_backup().await;
            if !self.fixture.get_status().failures.iter().any(is_damage) {
                break;
            }
        }
        let copied = self.history.get(self.copy_index).map(|copy| copy.ancestors.clone());
        self.record_head().await;
        self.copy_index = self.history.len() - 1;
        self.history[self.copy_index].ancestors.extend(copied.unwrap_or_default());
        self.undecided.extend(self.pending.take());
        self.uncopied_at_ms = None;
    }

    /// Lets the backup copy what it can.
    async fn resume_backup(&mut self) {
        self.set_copy_reachability(true);
        let Some(index) = self.head_index else {
            self.fixture.wait_for_backup().await;
            let status = self.fixture.get_status();
            let is_named = status.failures.iter().any(|(name, _)| *name == self.fixture.node.name);
            assert!(self.uncopied_at_ms.is_none() || is_named, "{} {status:?}", self.description);
            return;
        };
        if !self.history[self.copy_index].ancestors.contains(&index) {
            self.record_copied_head().await;
        }
    }

    async fn replace_head(&mut self, bytes: Option<Bytes>, index: Option<usize>) {
        self.fixture.node.revoke_lease();
        replace_object(&self.fixture.node.store, &self.get_head_key(), bytes.clone());
        self.fixture.fail_over().await;
        self.head_index = index.filter(|_| bytes.is_some());
        // After a deletion has removed the marker, a missing head is an absent namespace.
        let query = self.fixture.node.query_ids(Consistency::default());
        if bytes.is_none() && matches!(query.await, Err(EngineError::NamespaceNotFound(_))) {
            let index = self.history.len();
            self.history[self.copy_index].ancestors.insert(index);
            self.history.push(HeadState { bytes, rows: None, ancestors: [index].into() });
            self.head_index = Some(index);
        }
        self.pending = self.get_copied_rows().filter(|_| self.is_copy_lost());
    }

    /// Returns the rows that the next decision applies to, as a restore into another name gives them.
    async fn read_named_rows(&mut self) -> Rows {
        self.next_id += 1;
        let probe = self.fixture.node.select_namespace(&format!("probe-{}", self.next_id));
        let rows = match self.fixture.restore_from_backup(&self.fixture.node, &probe).await {
            Err(EngineError::NamespaceNotFound(_)) => None,
            result => result.and(Ok(read_rows(&probe).await)).expect(&self.description),
        };
        if self.is_copy_lost() {
            assert_eq!(rows, self.get_copied_rows(), "{}", self.description);
        }
        rows
    }

    async fn repair_namespace(&self) -> Result<WriteOutcome> {
        let (node, condition) = (&self.fixture.node, RestoreCondition::Damaged(Vec::new()));
        let request = BackupRestoreRequest { condition, ..create_restore_request(node) };
        node.engine.restore_from_backup(&request, &node.name, node.create_options()).await
    }

    async fn run_step(&mut self, step: Step) {
        self.description += &format!(" {step:?}");
        match step {
            CorruptHead => return self.replace_head(Some("x".repeat(500).into()), None).await,
            RemoveHead => return self.replace_head(None, None).await,
            RollBack(count) => {
                let index = self.history.len().saturating_sub(count + 1);
                self.uncopied_at_ms = None;
                return self.replace_head(self.history[index].bytes.clone(), Some(index)).await;
            }
            UncopiedWrite | UncopiedDelete => self.set_copy_reachability(false),
            _ => self.resume_backup().await,
        }
        let (node, is_damaged) = (self.fixture.node.clone(), self.head_index.is_none());
        let is_committed = match step {
            Write | UncopiedWrite => {
                self.next_id += 1;
                let write = node.write_rows(create_upsert(self.next_id..self.next_id + 1));
                !is_damaged && write.await.is_ok()
            }
            Delete | UncopiedDelete => {
                let is_deleted = node.delete_namespace().await.is_ok();
                if is_deleted {
                    (self.undecided, self.pending) = Default::default();
                }
                is_deleted
            }
            Restart => {
                self.fixture.fail_over().await;
                self.resume_backup().await;
                false
            }
            Purge => {
                drop(node.engine.purge_namespace(&node.name).await);
                !is_damaged
            }
            _ => self.run_decision(step).await,
        };
        if is_committed && matches!(step, UncopiedWrite | UncopiedDelete) {
            self.uncopied_at_ms.get_or_insert(node.runtime.get_unix_time_ms());
            self.record_head().await;
        } else if is_committed {
            self.record_copied_head().await;
        }
    }

    /// Returns whether `step` has succeeded.
    async fn run_decision(&mut self, step: Step) -> bool {
        let named_rows = self.read_named_rows().await;
        let (node, description) = (&self.fixture.node, &self.description);
        let result = match step {
            Repair => self.repair_namespace().await,
            Restore => self.fixture.restore_from_backup(node, node).await,
            _ => node.engine.overwrite_backup(&node.name, node.create_options()).await,
        };
        if let Err(error) = result {
            let is_expected = match step {
                Overwrite => self.head_index.is_none(),
                _ => !self.is_copy_lost() && (step == Repair || named_rows.is_none()),
            };
            assert!(is_expected, "{description} {error}");
            return false;
        }
        if step != Overwrite {
            assert_eq!(read_rows(node).await, named_rows, "{description}");
            let repeat = self.repair_namespace().await;
            assert!(repeat.is_err(), "{description}: a repair has replaced the restored rows");
        }
        self.pending = None;
        self.undecided.retain(|rows| Some(rows) != named_rows.as_ref());
        true
    }

    /// Checks that a purge leaves every undecided loss to the promoted backup.
    async fn check_promotion(mut self) {
        self.run_step(Purge).await;
        let promoted = self.fixture.promote_backup().await;
        let rows = read_rows(&promoted).await;
        assert_eq!(rows, self.get_copied_rows(), "{}", self.description);
        let mut snapshots = BTreeSet::from_iter(rows);
        let list = promoted.engine.list_restore_points(&promoted.name).await;
        let points = list.map(|list| list.restore_points).unwrap_or_default();
        for point in points.iter().filter(|p| p.reason == RestorePointReason::LostCommits) {
            let selector = SnapshotSelector::Version(point.snapshot_version);
            // A rollback can bring back the entry of a loss that was decided and purged.
            snapshots.extend(promoted.query_earlier_ids(selector).await.ok());
        }
        let erased = Vec::from_iter(self.undecided.difference(&snapshots));
        assert!(erased.is_empty(), "{}: {erased:?} are erased", self.description);
    }

    /// Checks that a purge after a deletion retains nothing.
    async fn check_erasure(mut self) {
        self.run_step(Delete).await;
        let node = &self.fixture.node;
        sleep_seconds(100).await;
        let outcome = node.engine.purge_namespace(&node.name).await.expect(&self.description);
        assert_eq!(outcome.retained_object_count, 0, "{}", self.description);
    }
}

/// Each sequence has a runtime of its own, which ends the tasks of its nodes.
fn check_sequence(steps: &[Step], has_restore_points: bool, ends_with_deletion: bool) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(async {
        let mut model = Model::start(has_restore_points).await;
        for &step in steps {
            model.run_step(step).await;
        }
        match ends_with_deletion {
            true => model.check_erasure().await,
            false => model.check_promotion().await,
        }
    });
}

/// Runs each fault, and then each action, after `prefix`.
fn check_pairs(prefix: &[Step]) {
    let faults = [CorruptHead, RemoveHead, RollBack(1), RollBack(2), RollBack(4)];
    let actions = [Write, Delete, Restart, Repair, Restore, Overwrite];
    let pairs = faults.into_iter().flat_map(|fault| actions.map(|action| [fault, action]));
    for (index, pair) in pairs.enumerate() {
        check_sequence(&[prefix, &pair].concat(), (index / actions.len()).is_multiple_of(2), false);
    }
}

#[test]
fn fault_and_action_keep_the_copied_commits() {
    check_pairs(&[Write, Write, UncopiedWrite]);
}

#[test]
fn fault_and_action_keep_an_earlier_loss() {
    check_pairs(&[Write, RollBack(1), Write, Write]);
}

#[test]
fn fault_and_action_keep_two_earlier_losses() {
    check_pairs(&[Write, RollBack(1), Write, Write, RollBack(1), Write, Write]);
}

#[test]
fn fault_and_action_keep_an_earlier_loss_of_a_recreated_namespace() {
    check_pairs(&[Delete, Write, RollBack(1), Write, RollBack(1), Write, Delete, Write]);
}

#[test]
fn fault_and_action_keep_the_commits_after_an_uncopied_deletion() {
    check_pairs(&[UncopiedDelete, CorruptHead, Repair, Write]);
    check_pairs(&[UncopiedDelete, RollBack(1), Write]);
}

#[test]
fn purge_erases_a_deleted_loss_after_its_tombstone_has_gone_missing() {
    check_sequence(&[Write, RollBack(1), Write, Delete, RemoveHead], false, true);
}

#[test]
fn random_sequences_keep_undecided_losses_until_a_deletion() {
    let seeds = std::env::var("COLDTIER_LOSS_SEEDS").unwrap_or("0..40".into());
    let (start, end) = seeds.split_once("..").expect("COLDTIER_LOSS_SEEDS is START..END");
    for seed in start.parse::<u64>().unwrap()..end.parse().unwrap() {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut steps = Vec::new();
        for _ in 0..8 {
            steps.extend(random.random_bool(0.4).then_some(Write));
            steps.push(*STEPS.choose(random).unwrap());
        }
        check_sequence(&steps, seed.is_multiple_of(2), seed % 4 == 3);
    }
}
