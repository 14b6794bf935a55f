//! The backup: its copies, collection and purges, restores from it, its promotion and verification.

mod clock;
mod damaged_namespaces;
mod damaged_segments;
mod encrypted_namespaces;
mod first_copies;
mod known_issues;
mod loss_sequences;
mod lost_commits;
mod missing_heads;
mod promotion;
mod purges;
mod restore_point_pages;
mod restores;
mod rolled_back_deletions;
mod several_losses;
mod shared_segments;
mod slow_links;
mod source;
mod verification;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_engine::*;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::{Operation, PutCondition, Request, Response};
use coldtier_storage::{Backend, BackendError, RequestClass, StoreLocation, keys};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::harness::*;

/// Gives the listings of a store their times of modification.
#[derive(Default)]
struct StoreClock {
    times_ms: BTreeMap<String, i64>,
    /// Added to the time of a write of a head, and of any other object.
    head_offset_ms: i64,
    offset_ms: i64,
}

impl StoreClock {
    fn install(store: &TestStore, runtime: &Runtime) -> Arc<Mutex<Self>> {
        let result = Arc::<Mutex<Self>>::default();
        let (clock, runtime) = (result.clone(), runtime.clone());
        store.set_handler(move |objects, request| {
            let (key, mut response) = (request.key.clone(), objects.apply_request(request)?);
            let Self { times_ms, head_offset_ms, offset_ms } = &mut *clock.lock();
            let offset_ms = if key.ends_with("/head") { *head_offset_ms } else { *offset_ms };
            match &mut response {
                Response::Stored(_) => {
                    times_ms.insert(key, runtime.get_unix_time_ms() + offset_ms);
                }
                Response::Listing { entries, .. } => entries.iter_mut().for_each(|entry| {
                    entry.modified_at_ms = Some(times_ms.get(&entry.key).copied().unwrap_or(0))
                }),
                _ => {}
            }
            Ok(response)
        });
        result
    }
}

/// A node with a backup. Its listings have times of modification.
struct Fixture {
    node: TestNode,
    backup: Arc<TestStore>,
    config: EngineConfig,
    clock: Arc<Mutex<StoreClock>>,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_on_store(Arc::default(), Runtime::new(VirtualPlatform::new(0))).await
    }

    async fn start_on_store(store: Arc<TestStore>, runtime: Runtime) -> Self {
        let backup = Arc::<TestStore>::default();
        let backup_store = Some(BackupStore(vec![backup.clone()]));
        let config = EngineConfig { backup_store, ..create_config() };
        let clock = StoreClock::install(&store, &runtime);
        let node = TestNode::start(store, runtime, config.clone(), None).activate().await;
        let fixture = Self { node, backup, config, clock };
        fixture.wait_for_backup().await;
        fixture
    }

    async fn start_with_restore_points() -> Self {
        let mut fixture = Self::start().await;
        fixture.config.restore_point_retention = Duration::from_hours(24);
        fixture.fail_over().await;
        fixture
    }

    fn get_buckets(&self) -> Vec<Arc<dyn Backend>> {
        vec![self.backup.clone()]
    }

    fn get_status(&self) -> BackupStatus {
        self.node.engine.get_backup_status().unwrap()
    }

    async fn wait_for_backup(&self) {
        let now_ms = self.node.runtime.get_unix_time_ms();
        for _ in 0..300 {
            if self.get_status().complete_until_ms > Some(now_ms) {
                return;
            }
            sleep_seconds(1).await;
        }
        panic!("the backup is behind: {:?}", self.get_status());
    }

    /// Replaces the node, and loses its queue.
    async fn fail_over(&mut self) {
        self.node.revoke_lease();
        self.node = self.node.start_peer(self.config.clone()).activate().await;
    }

    /// Returns the owner of the promoted backup.
    async fn promote_backup(&self) -> TestNode {
        let runtime = self.node.runtime.clone();
        promote_backup(self.get_buckets(), false, &runtime).await.unwrap();
        let version_floor = read_version_floor(self.backup.clone(), &runtime).await.unwrap();
        let config = EngineConfig { version_floor, ..create_config() };
        TestNode::start(self.backup.clone(), runtime, config, None).activate().await
    }

    async fn restore_from_backup(
        &self,
        source: &TestNode,
        destination: &TestNode,
    ) -> Result<WriteOutcome> {
        let options = self.node.create_options();
        let request = create_restore_request(source);
        self.node.engine.restore_from_backup(&request, &destination.name, options).await
    }

    /// Checks the rows that the backup has for the node's namespace.
    async fn assert_copy_ids(&self, expected: std::ops::Range<u64>) {
        let restored = self.node.select_namespace("restored");
        self.restore_from_backup(&self.node, &restored).await.unwrap();
        restored.assert_ids(expected).await;
    }

    /// Runs `lost_writes`, waits for their copy, and then stores the earlier head of `node` again.
    async fn roll_back_head(&mut self, node: &TestNode, lost_writes: impl Future) {
        let key = keys::get_head_key(node.name.as_str());
        let earlier_head = node.store.objects.get_object(&key);
        lost_writes.await;
        self.wait_for_backup().await;
        replace_object(&node.store, &key, earlier_head);
        self.fail_over().await;
    }

    /// Returns the namespace, kind and repair of each damage in the primary store or in the backup.
    async fn verify_store(
        &self,
        is_backup: bool,
        repairs_objects: bool,
    ) -> Vec<(String, DamageKind, bool)> {
        let primary: Vec<Arc<dyn Backend>> = vec![self.node.store.clone()];
        let (checked, other) = match is_backup {
            true => (self.get_buckets(), primary),
            false => (primary, self.get_buckets()),
        };
        let options = VerificationOptions {
            repairs_objects,
            is_other_backup: !is_backup,
            store_location: self.config.store_location.clone(),
            ..Default::default()
        };
        let damages = Mutex::new(Vec::new());
        let report = |namespace: VerifiedNamespace| {
            let describe = |d: &Damage| (namespace.name.to_string(), d.kind, d.is_repaired);
            damages.lock().extend(namespace.damages.iter().map(describe))
        };
        let verifier = Verifier::new(checked, Some(other), options, self.node.runtime.clone());
        drop(verifier.verify_namespaces(&report).await.unwrap());
        let mut damages = damages.into_inner();
        damages.sort_by_key(|(name, ..)| name.clone());
        damages
    }

    /// Makes the backup refuse the head of `node`.
    fn refuse_head(&self, node: &TestNode) {
        let key = keys::get_head_key(node.name.as_str());
        self.backup.set_handler(move |objects, request| match request.operation {
            Operation::Put { .. } if request.key == key => {
                Err(BackendError::Refused("status 403".into()))
            }
            _ => objects.apply_request(request),
        });
    }
}

fn create_restore_request(source: &TestNode) -> BackupRestoreRequest {
    let (source, condition) = (source.name.clone(), RestoreCondition::Always);
    BackupRestoreRequest { source, selector: None, condition }
}

fn list_objects(store: &TestStore) -> Vec<String> {
    store.list_segment_keys().into_iter().filter(|key| !key.starts_with("store/")).collect()
}

fn replace_object(store: &TestStore, key: &str, body: Option<Bytes>) {
    let put = |body| Operation::Put { body, condition: PutCondition::Always };
    let operation = body.map_or(Operation::Delete, put);
    let request = Request { key: key.into(), operation, class: RequestClass::Bulk, sink: None };
    store.objects.apply_request(request).unwrap();
}

fn flip_bit(store: &TestStore, key: &str) {
    let mut bytes = store.objects.get_object(key).unwrap().to_vec();
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
    replace_object(store, key, Some(bytes.into()));
}

async fn sweep_and_collect(nodes: &[&TestNode]) {
    for _ in 0..2 {
        for node in nodes {
            node.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
        }
        sleep_seconds(200).await;
    }
    nodes[0].engine.drop_caches().await;
}

#[tokio::test(start_paused = true)]
async fn promoted_backup_has_the_namespaces_repeats_no_version_and_fences_its_primary() {
    let fixture = Fixture::start().await;
    let source = &fixture.node;
    let [branch, deleted, late] = ["branch", "deleted", "late"].map(|n| source.select_namespace(n));
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
    deleted.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    deleted.delete_namespace().await.unwrap();
    fixture.wait_for_backup().await;
    assert_eq!(list_objects(&fixture.backup).len(), 1, "the branch shares its source's object");
    assert!(read_version_floor(fixture.backup.clone(), &source.runtime).await.is_err());

    let promoted = fixture.promote_backup().await;
    let mut stored_keys = fixture.backup.objects.list_keys();
    // The promoted node stores it.
    stored_keys.push("store/checkpoint-audit".into());
    stored_keys.sort();
    let lost_version = source.write_rows(create_upsert(3000..6000)).await.unwrap().snapshot_version;
    let late_version = late.write_rows(create_upsert(0..1)).await.unwrap().snapshot_version;
    sleep_seconds(300).await;
    assert_eq!(fixture.backup.objects.list_keys(), stored_keys);
    assert!(fixture.get_status().error.unwrap().contains("promoted"));

    let page = promoted.engine.list_namespaces("", None, 10).await.unwrap();
    assert_eq!(page.names, ["branch", "repository"]);
    promoted.assert_ids(0..3000).await;
    assert!(promoted.get_metadata().await.snapshot_version > lost_version);
    let outcome = promoted.select_namespace("late").write_rows(create_upsert(0..1)).await.unwrap();
    assert!((late_version + 1..1 << 53).contains(&outcome.snapshot_version));
    promoted.delete_namespace().await.unwrap();
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn next_owner_copies_only_the_namespaces_that_have_changed() {
    let mut fixture = Fixture::start().await;
    for index in 0..50 {
        let idle = fixture.node.select_namespace(&format!("idle-{index}"));
        idle.write_rows(create_upsert(0..1)).await.unwrap();
    }
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    sleep_seconds(60).await;
    fixture.backup.take_requests();
    fixture.node.write_rows(create_delete(0..1)).await.unwrap();
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    let mut requests = fixture.backup.take_requests();
    requests.retain(|request| !request.key.starts_with("store/"));
    assert_eq!(
        Vec::from_iter(requests.into_iter().map(|r| r.key)),
        vec![keys::get_head_key("repository"); 2]
    );
    fixture.promote_backup().await.assert_ids(1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn outage_of_the_backup_delays_no_write_and_shows_in_its_lag() {
    let fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    assert!(fixture.get_status().lag < Duration::from_secs(20));
    *fixture.backup.is_unreachable.lock() = true;
    for id in 0..10 {
        let started_at = Instant::now();
        fixture.node.write_rows(create_delete(id..id + 1)).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_millis(100));
        sleep_seconds(30).await;
    }
    assert!(fixture.get_status().lag > Duration::from_secs(300));
    assert!(fixture.node.engine.purge_namespace(&fixture.node.name).await.is_err());

    *fixture.backup.is_unreachable.lock() = false;
    fixture.wait_for_backup().await;
    fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    assert_eq!(list_objects(&fixture.backup), list_objects(&fixture.node.store));
    fixture.promote_backup().await.assert_ids(10..3000).await;
}

#[tokio::test(start_paused = true)]
async fn purge_and_sweep_erase_what_a_failed_node_has_left_in_the_backup() {
    for is_purged in [false, true] {
        let mut fixture = Fixture::start().await;
        fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
        let branch = fixture.node.select_namespace("branch");
        branch.clone_namespace(&fixture.node, CloneMode::Branch).await.unwrap();
        fixture.wait_for_backup().await;
        *fixture.backup.is_unreachable.lock() = true;
        branch.delete_namespace().await.unwrap();
        // It would keep the failed node and its queue alive.
        drop(branch);
        fixture.node.delete_namespace().await.unwrap();
        sleep_seconds(400).await;
        assert_eq!(list_objects(&fixture.node.store), Vec::<String>::new());
        fixture.fail_over().await;
        *fixture.backup.is_unreachable.lock() = false;
        fixture.wait_for_backup().await;
        assert_eq!(list_objects(&fixture.backup).len(), 1);
        match is_purged {
            true => drop(fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap()),
            false => sweep_and_collect(&[&fixture.node]).await,
        }
        assert_eq!(list_objects(&fixture.backup), Vec::<String>::new());
    }
}

#[tokio::test(start_paused = true)]
async fn purge_fails_on_a_node_that_lacks_the_backup() {
    let fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    let node = fixture.node.fail_over().await;
    let error = node.engine.purge_namespace(&node.name).await.unwrap_err();
    assert!(error.to_string().contains("--backup-store"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn outdated_copy_of_a_branch_keeps_the_objects_that_the_primary_has_collected() {
    let fixture = Fixture::start().await;
    let (source, branch) = (&fixture.node, fixture.node.select_namespace("branch"));
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
    sleep_seconds(100).await;
    fixture.refuse_head(&branch);
    branch.delete_namespace().await.unwrap();
    source.delete_namespace().await.unwrap();
    sweep_and_collect(&[source, &branch]).await;
    assert_eq!(list_objects(&source.store), Vec::<String>::new());
    assert_eq!(fixture.get_status().failures[0].0, branch.name);

    let promoted = fixture.promote_backup().await;
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn branch_that_reaches_the_backup_before_its_checkpoint_keeps_its_objects() {
    let fixture = Fixture::start().await;
    let (source, branch) = (&fixture.node, fixture.node.select_namespace("branch"));
    fixture.refuse_head(source);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    branch.clone_namespace(source, CloneMode::Branch).await.unwrap();
    sleep_seconds(200).await;
    source.revoke_lease();
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    *source.store.is_unreachable.lock() = true;

    let promoted = fixture.promote_backup().await;
    assert!(promoted.query_ids(Consistency::default()).await.is_err());
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn interrupted_first_copy_leaves_an_absent_namespace_that_a_purge_erases() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    // The backup refuses each head with rows, after their objects and their marker.
    fixture.backup.set_handler(|objects, request| match &request.operation {
        Operation::Put { body, .. } if request.key.ends_with("/head") && body.len() > 500 => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    // Each branch operation raises the upload generation, and each deletion the incarnation.
    let source = node.select_namespace("source");
    source.write_rows(create_upsert(0..1)).await.unwrap();
    for _ in 0..3 {
        node.clone_namespace(&source, CloneMode::Branch).await.unwrap();
        node.delete_namespace().await.unwrap();
    }
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    sleep_seconds(100).await;
    *node.store.is_unreachable.lock() = true;
    assert_eq!(list_objects(&fixture.backup).len(), 1);

    let promoted = fixture.promote_backup().await;
    fixture.backup.set_handler(|objects, request| objects.apply_request(request));
    let result = promoted.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    promoted.engine.purge_namespace(&promoted.name).await.unwrap();
    assert_eq!(list_objects(&fixture.backup), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn branch_of_format_version_3_keeps_its_objects_in_the_promoted_backup() {
    let source = TestNode::start_owner().await;
    source.set_write_version(FormatVersion::V3);
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    source.select_namespace("branch").clone_namespace(&source, CloneMode::Branch).await.unwrap();
    source.revoke_lease();
    let fixture = Fixture::start_on_store(source.store.clone(), source.runtime.clone()).await;
    sleep_seconds(100).await;

    let promoted = fixture.promote_backup().await;
    promoted.delete_namespace().await.unwrap();
    sweep_and_collect(&[&promoted]).await;
    promoted.select_namespace("branch").assert_ids(0..3000).await;
}

/// <https://github.com/opensearch-project/cross-cluster-replication/issues/1336>: a follower kept the
/// history that a restore of its leader had discarded.
#[tokio::test(start_paused = true)]
async fn backup_follows_a_restored_primary_or_reports_its_rollback() {
    for is_rolled_back in [false, true] {
        let mut fixture = Fixture::start().await;
        let (key, earlier) =
            (keys::get_head_key("repository"), fixture.node.select_namespace("earlier"));
        fixture.node.write_rows(create_upsert(0..1000)).await.unwrap();
        earlier.clone_namespace(&fixture.node, CloneMode::Branch).await.unwrap();
        let earlier_head = fixture.node.store.objects.get_object(&key);
        fixture.node.write_rows(create_upsert(1000..2000)).await.unwrap();
        sleep_seconds(30).await;
        if is_rolled_back {
            replace_object(&fixture.node.store, &key, earlier_head);
            fixture.fail_over().await;
            fixture.node.engine.sweep_slot(fixture.node.name.compute_slot()).await.unwrap();
            sleep_seconds(200).await;
            assert!(fixture.get_status().failures[0].1.contains("has lost commits"));
            let expected = [("repository".into(), DamageKind::Outdated, false)];
            assert_eq!(fixture.verify_store(false, false).await, expected);
        } else {
            fixture.node.delete_namespace().await.unwrap();
            fixture.node.clone_namespace(&earlier, CloneMode::Branch).await.unwrap();
        }
        for id in 5000..5010 {
            fixture.node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        }
        if is_rolled_back {
            sleep_seconds(100).await;
            assert!(fixture.get_status().failures[0].1.contains("has lost commits"));
            fixture.assert_copy_ids(0..2000).await;
            let (node, options) = (&fixture.node, fixture.node.create_options());
            node.engine.overwrite_backup(&node.name, options).await.unwrap();
        }
        fixture.wait_for_backup().await;
        assert_eq!(fixture.get_status().failures, []);
        fixture.promote_backup().await.assert_ids((0..1000).chain(5000..5010)).await;
    }
}

/// Returns a fixture whose backup has the rows 0 to 2,999, and whose store only the first.
async fn start_after_rollback() -> Fixture {
    let mut fixture = Fixture::start().await;
    let node = fixture.node.select_namespace("repository");
    // No earlier deletion may exempt the namespace.
    node.write_rows(create_upsert(0..1)).await.unwrap();
    node.delete_namespace().await.unwrap();
    node.write_rows(create_upsert(0..1)).await.unwrap();
    let lost_writes = async {
        for _ in 0..5 {
            node.write_rows(create_upsert(0..1)).await.unwrap();
        }
        node.write_rows(create_upsert(1..3000)).await.unwrap();
    };
    fixture.roll_back_head(&node, lost_writes).await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn no_write_deletion_sweep_or_purge_drops_the_commits_that_a_rollback_has_lost() {
    for (write_count, is_reloaded) in [(1, false), (300, false), (1100, true)] {
        let mut fixture = start_after_rollback().await;
        for _ in 0..write_count {
            fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
            if is_reloaded {
                fixture.node.engine.drop_caches().await;
            }
        }
        sweep_and_collect(&[&fixture.node]).await;
        assert!(fixture.get_status().failures[0].1.contains("lost commits of repository"));
        let outcome = fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
        assert_eq!(outcome.retaining_branches, [fixture.node.name.clone()].into());
        fixture.node.delete_namespace().await.unwrap();
        // The former owner still has the deletions of the sweep.
        let _former_owner = fixture.node.select_namespace("repository");
        fixture.fail_over().await;
        sweep_and_collect(&[&fixture.node]).await;
        fixture.assert_copy_ids(0..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_after_a_rollback_repeats_no_version_and_resumes_the_backup() {
    let mut fixture = start_after_rollback().await;
    fixture.config.restore_point_retention = Duration::from_hours(24);
    fixture.fail_over().await;
    let node = &fixture.node;
    let version = node.write_rows(create_upsert(7000..7001)).await.unwrap().snapshot_version;
    let outcome = fixture.restore_from_backup(node, node).await.unwrap();
    assert!(outcome.snapshot_version > version + 5, "{outcome:?}");
    node.assert_ids(0..3000).await;
    let points = node.engine.list_restore_points(&node.name).await.unwrap().restore_points;
    assert_eq!((points[0].snapshot_version, points[0].row_count), (version, 2));
    node.write_rows(create_delete(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    assert_eq!(fixture.verify_store(false, false).await, []);
    fixture.promote_backup().await.assert_ids(1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn purge_of_a_deleted_namespace_erases_its_lost_commits() {
    let fixture = start_after_rollback().await;
    fixture.node.delete_namespace().await.unwrap();
    sleep_seconds(30).await;
    fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    for store in [&fixture.backup, &fixture.node.store] {
        assert_eq!(list_objects(store), Vec::<String>::new());
    }
    fixture.wait_for_backup().await;
}

#[tokio::test(start_paused = true)]
async fn repeat_of_an_applied_restore_succeeds_after_the_backup_has_dropped_its_source() {
    let fixture = Fixture::start().await;
    let (node, source) = (&fixture.node, fixture.node.select_namespace("source"));
    source.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    let commit_id = node.create_options().commit_id;
    let request = create_restore_request(&source);
    let restore = |commit_id| {
        let options = WriteOptions { commit_id, ..node.create_options() };
        node.engine.restore_from_backup(&request, &node.name, options)
    };
    let version = restore(commit_id).await.unwrap().snapshot_version;
    source.delete_namespace().await.unwrap();
    fixture.wait_for_backup().await;
    assert_eq!(restore(commit_id).await.unwrap().snapshot_version, version);
    assert!(matches!(restore(commit_id ^ 1).await, Err(EngineError::NamespaceNotFound(_))));
}

/// Returns a fixture whose head was repaired after a restore of `row_count` rows had stored its
/// objects and its marker. Their counters come from the clock, and the head's do not.
async fn start_after_interrupted_restore(row_count: u64, is_deleted: bool) -> Fixture {
    let mut fixture = Fixture::start().await;
    let source = fixture.node.select_namespace("source");
    source.write_rows(create_upsert(0..row_count)).await.unwrap();
    fixture.node.write_rows(create_upsert(0..1)).await.unwrap();
    if is_deleted {
        fixture.node.delete_namespace().await.unwrap();
    }
    fixture.wait_for_backup().await;
    let (store, key) = (source.store.clone(), keys::get_head_key("repository"));
    let intact_head = store.objects.get_object(&key);
    flip_bit(&store, &key);
    fixture.fail_over().await;
    let interrupt_restore = async {
        while !list_own_keys(&store)
            .iter()
            .any(|key| key.starts_with('x') && has_clock_counter(key))
        {
            sleep(Duration::from_millis(10)).await;
        }
        // After the marker's response, a cancelled restore no longer deletes its objects.
        sleep(Duration::from_millis(60)).await;
    };
    tokio::select! {
        result = fixture.restore_from_backup(&source, &fixture.node) => panic!("{result:?}"),
        () = interrupt_restore => {}
    }
    replace_object(&store, &key, intact_head);
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    let orphan_count = list_own_keys(&store).iter().filter(|key| has_clock_counter(key)).count();
    assert_eq!(orphan_count, if row_count > 1 { 2 } else { 1 });
    fixture
}

/// Returns the keys of the objects and markers of the namespace `repository`.
fn list_own_keys(store: &TestStore) -> Vec<String> {
    store.objects.list_keys().into_iter().filter(|key| key.contains("/repository")).collect()
}

/// Reports whether the generation or incarnation in `key` is a time in microseconds.
fn has_clock_counter(key: &str) -> bool {
    let counter = key.rsplit(['/', '!']).next().unwrap().split('-').next().unwrap();
    counter.parse::<u64>().is_ok_and(|counter| counter >= 1 << 36)
}

#[tokio::test(start_paused = true)]
async fn purge_erases_the_objects_of_an_interrupted_restore() {
    for is_deleted in [false, true] {
        let fixture = start_after_interrupted_restore(3000, is_deleted).await;
        let node = &fixture.node;
        let is_copy = |key: &&String| key.contains("/repository/") && has_clock_counter(key);
        node.engine.purge_namespace(&node.name).await.unwrap();
        assert_eq!(list_own_keys(&node.store).iter().find(is_copy), None);
    }
}

#[tokio::test(start_paused = true)]
async fn sweeps_collect_the_objects_and_the_marker_of_an_interrupted_restore() {
    // One row is inline, so its restore leaves only a marker.
    for (row_count, is_deleted) in [(3000, false), (3000, true), (1, false), (1, true)] {
        let fixture = start_after_interrupted_restore(row_count, is_deleted).await;
        let (node, slot) = (&fixture.node, fixture.node.name.compute_slot());
        node.engine.sweep_marker_shard(slot % keys::MARKER_SHARD_COUNT).await.unwrap();
        node.engine.sweep_slot(slot).await.unwrap();
        let own_keys = list_own_keys(&node.store);
        assert!(!own_keys.iter().any(|key| has_clock_counter(key)), "{own_keys:?}");
        let list_names = async || node.engine.list_namespaces("r", None, 9).await.unwrap().names;
        assert_eq!(list_names().await.len(), usize::from(!is_deleted));

        node.write_rows(create_upsert(0..2)).await.unwrap();
        node.delete_namespace().await.unwrap();
        assert!(list_names().await.is_empty());
        node.write_rows(create_upsert(5..3000)).await.unwrap();
        node.engine.sweep_slot(slot).await.unwrap();
        fixture.wait_for_backup().await;
        assert_eq!(list_names().await, ["repository"]);
        node.assert_ids(5..3000).await;
        fixture.assert_copy_ids(5..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restore_does_not_publish_objects_that_a_sweep_has_deleted_during_its_copy() {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    let (store, key) = (fixture.node.store.clone(), keys::get_head_key("repository"));
    let intact_head = store.objects.get_object(&key);
    flip_bit(&store, &key);
    fixture.fail_over().await;
    let node = &fixture.node;
    let sweeper = node.start_peer(create_config()).activate().await;
    let has_copy = || list_objects(&store).iter().any(|key| has_clock_counter(key));
    let mut restore = Box::pin(fixture.restore_from_backup(node, node));
    while !has_copy() {
        tokio::time::timeout(Duration::from_millis(10), &mut restore).await.unwrap_err();
    }
    // The restore is paused while the head is repaired, swept and damaged again.
    replace_object(&store, &key, intact_head);
    sweeper.engine.sweep_slot(node.name.compute_slot()).await.unwrap();
    assert!(!has_copy());
    flip_bit(&store, &key);
    if restore.await.is_err() {
        fixture.restore_from_backup(node, node).await.unwrap();
    }
    node.fail_over().await.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_rolled_back_branch_keeps_the_objects_of_its_source() {
    let mut fixture = Fixture::start().await;
    let [source, branch] = ["source", "repository"].map(|n| fixture.node.select_namespace(n));
    source.write_rows(create_upsert(0..3000)).await.unwrap();
    branch.write_rows(create_upsert(0..1)).await.unwrap();
    branch.delete_namespace().await.unwrap();
    let lost_writes = async {
        branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
        source.delete_namespace().await.unwrap();
    };
    fixture.roll_back_head(&branch, lost_writes).await;
    // The rollback has changed no time of modification, so only collection reads the branch.
    let source = fixture.node.select_namespace("source");
    sweep_and_collect(&[&source]).await;
    sweep_and_collect(&[&source]).await;
    assert_eq!(list_objects(&source.store), Vec::<String>::new());
    assert!(fixture.get_status().failures[0].1.contains("lost commits of repository"));
    let promoted = fixture.promote_backup().await;
    sweep_and_collect(&[&promoted.select_namespace("source")]).await;
    promoted.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_branch_outlasts_the_recovery_of_its_rolled_back_source() {
    let versions = [FormatVersion::V4, FormatVersion::V5];
    let recoveries = ["restore", "overwrite", "purge"].map(|name| versions.map(|v| (name, v)));
    for (recovery, version) in recoveries.into_iter().flatten() {
        let mut fixture = Fixture::start().await;
        fixture.node.set_write_version(version);
        let [source, branch] = ["source", "repository"].map(|n| fixture.node.select_namespace(n));
        source.write_rows(create_upsert(0..3000)).await.unwrap();
        let lost_writes =
            async { branch.clone_namespace(&source, CloneMode::Branch).await.unwrap() };
        fixture.roll_back_head(&source, lost_writes).await;
        replace_object(&source.store, &keys::get_holder_list_key("source"), None);
        fixture.node.set_write_version(version);
        // The source has lost both records of the branch, so the primary store deletes the shared segment,
        // unless the import of its copy has restored one.
        let source = fixture.node.select_namespace("source");
        source.delete_namespace().await.unwrap();
        sleep_seconds(160).await;
        match version {
            FormatVersion::V4 => assert_eq!(list_objects(&source.store), Vec::<String>::new()),
            _ => fixture.node.assert_ids(0..3000).await,
        }
        let (engine, options) = (&source.engine, source.create_options());
        match recovery {
            "restore" => drop(fixture.restore_from_backup(&source, &source).await.unwrap()),
            "overwrite" => drop(engine.overwrite_backup(&source.name, options).await.unwrap()),
            // It can fail while the scan for lost checkpoints runs.
            _ => drop(engine.purge_namespace(&source.name).await),
        }
        fixture.wait_for_backup().await;
        engine.sweep_slot(source.name.compute_slot()).await.unwrap();
        sleep_seconds(100).await;
        println!("restoring the branch after the {recovery}");
        fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
        fixture.node.assert_ids(0..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_resumes_after_an_outage_with_many_commits_on_reloaded_heads() {
    let fixture = Fixture::start().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    *fixture.backup.is_unreachable.lock() = true;
    for id in 1..500 {
        node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        node.engine.drop_caches().await;
    }
    *fixture.backup.is_unreachable.lock() = false;
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..500).await;
}

#[tokio::test(start_paused = true)]
async fn restore_point_with_a_lost_object_does_not_stop_the_backup() {
    let mut fixture = Fixture::start().await;
    fixture.config.restore_point_retention = Duration::from_hours(24);
    fixture.fail_over().await;
    let node = &fixture.node;
    node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    node.write_rows(create_upsert(10..3000)).await.unwrap();
    for key in list_objects(&node.store) {
        replace_object(&node.store, &key, None);
    }
    fixture.restore_from_backup(node, node).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.promote_backup().await.assert_ids(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn verification_lists_each_group_once_in_each_bucket() {
    let stores = [(); 2].map(|()| Arc::<TestStore>::default());
    let buckets = Vec::from_iter(stores.iter().map(|store| store.clone() as Arc<dyn Backend>));
    let router = coldtier_storage::BucketRouter::new(buckets.clone());
    for index in 0..500 {
        let key = keys::get_head_key(&format!("damaged-{index}"));
        replace_object(&stores[router.select_bucket(&key)], &key, Some("x".into()));
    }
    let runtime = Runtime::new(VirtualPlatform::new(0));
    let names = Mutex::new(Vec::new());
    let verifier = Verifier::new(buckets, None, Default::default(), runtime);
    drop(verifier.verify_namespaces(&|found| names.lock().push(found.name)).await.unwrap());
    assert_eq!(names.into_inner().len(), 500);
    for store in stores {
        let listing_count = store.take_requests().iter().filter(|r| r.key.len() == 2).count();
        assert_eq!(listing_count, usize::from(SLOT_GROUP_COUNT));
    }
}

#[tokio::test(start_paused = true)]
async fn store_of_another_cluster_is_refused_as_a_backup_without_a_retry() {
    let backup = Arc::<TestStore>::default();
    replace_object(&backup, keys::MAP_KEY, Some("map".into()));
    let backup_store = Some(BackupStore(vec![backup.clone()]));
    let (config, runtime) =
        (EngineConfig { backup_store, ..create_config() }, Runtime::new(VirtualPlatform::new(0)));
    let node = TestNode::start(Arc::default(), runtime, config, None).activate().await;
    sleep_seconds(10).await;
    let error = node.engine.request_backup().await.unwrap_err();
    assert!(matches!(&error, EngineError::InvalidRequest(text) if text.contains("of a cluster")));
    assert_eq!(backup.objects.list_keys(), [keys::MAP_KEY]);
}

#[tokio::test(start_paused = true)]
async fn namespace_that_is_lost_and_created_again_does_not_replace_its_copy() {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    for key in
        fixture.node.store.objects.list_keys().iter().filter(|key| key.contains("repository"))
    {
        replace_object(&fixture.node.store, key, None);
    }
    fixture.fail_over().await;
    for id in 0..20 {
        fixture.node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        sleep_seconds(5).await;
    }
    assert!(fixture.get_status().failures[0].1.contains("has lost commits"));
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.assert_ids(0..3000).await;
    fixture.wait_for_backup().await;
    assert_eq!(fixture.get_status().failures, []);
}

#[tokio::test(start_paused = true)]
async fn purge_does_not_wait_for_the_backup_in_format_version_3() {
    let fixture = Fixture::start().await;
    fixture.node.set_write_version(FormatVersion::V3);
    sleep_seconds(60).await;
    fixture.node.write_rows(create_upsert(0..300)).await.unwrap();
    fixture.node.write_rows(create_delete(0..1)).await.unwrap();
    let outcome = fixture.node.engine.purge_namespace(&fixture.node.name).await.unwrap();
    assert_eq!(outcome.retained_object_count, 0);
}

#[tokio::test(start_paused = true)]
async fn emptied_primary_store_does_not_overwrite_the_backup() {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    for key in fixture.node.store.objects.list_keys() {
        replace_object(&fixture.node.store, &key, None);
    }
    fixture.fail_over().await;
    for id in 0..20 {
        fixture.node.write_rows(create_upsert(id..id + 1)).await.unwrap();
        sleep_seconds(5).await;
    }
    assert!(fixture.get_status().error.unwrap().contains("another primary store"));
    let result = fixture.node.engine.request_backup().await;
    assert!(matches!(result, Err(EngineError::InvalidRequest(_))), "{result:?}");
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn verification_names_each_damaged_namespace_and_the_backup_repairs_it() {
    use DamageKind::*;
    let mut fixture = Fixture::start().await;
    let names = ["corrupt-head", "corrupt-segment", "intact", "missing-head", "missing-segment"];
    for name in names {
        fixture.node.select_namespace(name).write_rows(create_upsert(0..3000)).await.unwrap();
    }
    fixture.wait_for_backup().await;
    assert_eq!(fixture.verify_store(false, false).await, []);
    let store = fixture.node.store.clone();
    let find_segment =
        |name| list_objects(&store).into_iter().find(|key| key.contains(name)).unwrap();
    flip_bit(&store, &keys::get_head_key("corrupt-head"));
    flip_bit(&store, &find_segment("corrupt-segment"));
    replace_object(&store, &keys::get_head_key("missing-head"), None);
    replace_object(&store, &find_segment("missing-segment"), None);
    flip_bit(&fixture.backup, &find_segment("intact"));
    fixture.fail_over().await;

    let expected =
        [(0, Corrupt, false), (1, Corrupt, true), (3, Missing, false), (4, Missing, true)];
    let expected =
        expected.map(|(index, kind, is_repaired)| (names[index].into(), kind, is_repaired));
    assert_eq!(fixture.verify_store(false, true).await, expected);
    assert_eq!(fixture.verify_store(true, true).await, [("intact".into(), Corrupt, true)]);
    for name in ["corrupt-head", "missing-head"] {
        let node = fixture.node.select_namespace(name);
        let outcome = fixture.restore_from_backup(&node, &node).await.unwrap();
        assert!(outcome.snapshot_version > 1 && outcome.row_counts.upserted == 3000);
    }
    fixture.wait_for_backup().await;
    sleep(Duration::from_secs(200)).await;
    for is_backup in [false, true] {
        assert_eq!(fixture.verify_store(is_backup, false).await, []);
    }
    fixture.node.engine.drop_caches().await;
    for name in names {
        fixture.node.select_namespace(name).assert_ids(0..3000).await;
    }
    assert_eq!(fixture.node.engine.list_namespaces("", None, 10).await.unwrap().names, names);
}
