//! Restore points: their creation, cost, use and expiry.

mod pages;
mod undo;

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::*;
use coldtier_index::format::FormatVersion;
use coldtier_index::model::{AttributeChange, Query, QueryRequest, Value, WriteRequest};
use coldtier_index::query::QueryResult;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::BackendError;
use coldtier_storage::backend::Operation;
use tokio::time::{Instant, sleep};

use crate::harness::*;

const HOUR: Duration = Duration::from_hours(1);

/// Has the default retention, and no periodic sweep.
pub(crate) fn create_retaining_config() -> EngineConfig {
    let erasure_deadline = Duration::from_hours(1_000_000);
    let restore_point_retention = EngineConfig::default().restore_point_retention;
    let sweep_interval = erasure_deadline / 16;
    EngineConfig { restore_point_retention, erasure_deadline, sweep_interval, ..create_config() }
}

async fn start_node(config: EngineConfig) -> TestNode {
    let runtime = Runtime::new(VirtualPlatform::new(0));
    TestNode::start(Arc::default(), runtime, config, None).activate().await
}

/// Returns a namespace with 3,000 rows in an object and 10 in the tail.
async fn start_with_rows() -> TestNode {
    let node = start_node(create_retaining_config()).await;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.write_rows(create_upsert(3000..3010)).await.unwrap();
    node
}

impl TestNode {
    pub(crate) async fn list_points(&self) -> Vec<RestorePointMetadata> {
        self.engine.list_restore_points(&self.name).await.unwrap().restore_points
    }

    pub(crate) async fn restore_version(&self, version: u64) -> Result<WriteOutcome> {
        let selector = SnapshotSelector::Version(version);
        self.engine.restore_namespace(&self.name, selector, self.create_options()).await
    }

    pub(crate) async fn query_earlier_ids(&self, selector: SnapshotSelector) -> Result<Vec<u64>> {
        let query = Query::Rows(create_query(create_id_ranking(), None, &["text"]));
        let request = QueryRequest { queries: vec![query], fusion: None };
        let outcome = self.engine.query_restore_point(&self.name, request, selector).await?;
        let Some(QueryResult::Rows(rows)) = outcome.response.results.into_iter().next() else {
            panic!("no rows")
        };
        Ok(rows.into_iter().map(|row| convert_row(row).id).collect())
    }

    /// Runs every collection that is due within an hour, and then empties the caches.
    pub(crate) async fn collect_all_garbage(&self) {
        for _ in 0..2 {
            sleep(HOUR / 4).await;
            self.engine.sweep_slot(self.name.compute_slot()).await.unwrap();
        }
        sleep(HOUR / 4).await;
        self.engine.drop_caches().await;
    }
}

fn create_column_deletion(name: &str) -> WriteRequest {
    let change = AttributeChange { drop: true, ..AttributeChange::default() };
    WriteRequest { schema: [(name.into(), change)].into(), ..Default::default() }
}

#[tokio::test(start_paused = true)]
async fn each_destructive_write_is_undone_after_merges_collection_and_a_failover() {
    use RestorePointReason::*;
    let patches = (0..400).map(|id| create_row(id, "text", Value::String("patched".into())));
    for (request, reason) in [
        (Some(create_delete(0..301)), RowDeletion),
        (Some(WriteRequest { patches: patches.collect(), ..Default::default() }), RowPatch),
        (Some(create_column_deletion("text")), ColumnDeletion),
        (None, NamespaceDeletion),
    ] {
        let node = start_with_rows().await;
        let query = || create_query(create_id_ranking(), None, &["text"]);
        let (expected_rows, _) = node.query_rows(query(), Consistency::default()).await.unwrap();
        let outcome = match request {
            Some(request) => node.write_rows(request).await.unwrap(),
            None => node.delete_namespace().await.unwrap(),
        };
        assert_eq!(outcome.destruction, Some(reason));
        node.collect_all_garbage().await;
        node.revoke_lease();
        let node = node.start_peer(create_retaining_config()).activate().await;

        let [point] = node.list_points().await[..] else { panic!("expected one restore point") };
        assert_eq!((point.reason, point.row_count), (reason, 3010));
        assert_eq!(point.snapshot_version, outcome.snapshot_version - 1);
        let selector = SnapshotSelector::Version(point.snapshot_version);
        assert_eq!(node.query_earlier_ids(selector).await.unwrap(), Vec::from_iter(0..3010));

        node.engine.drop_caches().await;
        let (_, started_at) = (node.store.take_requests(), Instant::now());
        let restored = node.restore_version(point.snapshot_version).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_millis(450), "{:?}", started_at.elapsed());
        assert!(restored.snapshot_version > outcome.snapshot_version);
        node.collect_all_garbage().await;
        let (rows, _) = node.query_rows(query(), Consistency::default()).await.unwrap();
        assert_eq!(rows, expected_rows, "{reason:?}");
        let page = node.engine.list_namespaces("", None, 10).await.unwrap();
        assert_eq!(page.names, ["repository"]);
    }
}

#[tokio::test(start_paused = true)]
async fn restore_can_be_undone_and_reuses_no_attribute_id() {
    let node = start_with_rows().await;
    let version = node.write_rows(create_delete(0..2000)).await.unwrap().snapshot_version;
    let upserts = vec![create_row(1, "added", Value::Uint(1))];
    let mut request = WriteRequest { upserts, ..Default::default() };
    request.allow_missing_vectors = true;
    let next_id = node.write_rows(request).await.unwrap().schema.next_attribute_id;
    let restored = node.restore_version(version - 1).await.unwrap();
    assert_eq!((restored.row_counts.upserted, restored.schema.next_attribute_id), (3010, next_id));
    node.collect_all_garbage().await;
    node.restore_version(restored.snapshot_version - 1).await.unwrap();
    node.assert_ids([1].into_iter().chain(2000..3010)).await;
}

#[tokio::test(start_paused = true)]
async fn save_takes_one_round_trip_and_one_more_put_per_interval() {
    let node = start_with_rows().await;
    sleep(HOUR * 2).await;
    let mut record_count = 0;
    for index in 0..40 {
        node.store.take_requests();
        let started_at = Instant::now();
        node.write_rows(create_delete(index..index + 1)).await.unwrap();
        assert!(started_at.elapsed() < Duration::from_millis(100), "{:?}", started_at.elapsed());
        sleep(HOUR / 10).await;
        record_count += (node.store.take_requests().iter())
            .filter(|r| {
                r.key.contains("/checkpoints-") && matches!(r.operation, Operation::Put { .. })
            })
            .count();
    }
    let points = node.list_points().await;
    assert_eq!(Vec::from_iter(points.iter().map(|p| p.row_count)), [2980, 2990, 3000, 3010]);
    assert_eq!(record_count, 4);

    let selector = SnapshotSelector::Time(points[1].replaced_at_ms + 1000);
    assert_eq!(node.query_earlier_ids(selector).await.unwrap(), Vec::from_iter(20..3010));
    let result = node.query_earlier_ids(SnapshotSelector::Time(points[3].written_at_ms - 1)).await;
    assert!(matches!(result, Err(EngineError::NoRestorePoint(_))), "{result:?}");

    node.store.take_requests();
    sleep(HOUR * 12).await;
    assert_eq!(node.store.take_requests().len(), 0);
}

#[tokio::test(start_paused = true)]
async fn deletion_fails_without_its_record_and_a_save_does_not() {
    let node = start_with_rows().await;
    sleep(HOUR * 2).await;
    node.store.set_handler(|objects, request| match request.key.contains("/checkpoints-") {
        true if matches!(request.operation, Operation::Put { .. }) => {
            Err(BackendError::Refused("status 403".into()))
        }
        _ => objects.apply_request(request),
    });
    assert!(matches!(node.delete_namespace().await, Err(EngineError::Storage(_))));
    node.write_rows(create_delete(0..1)).await.unwrap();
    node.assert_ids(1..3010).await;
    assert_eq!(node.list_points().await, []);
}

#[tokio::test(start_paused = true)]
async fn no_series_of_writes_removes_a_restore_point() {
    let node = start_with_rows().await;
    let version = node.delete_namespace().await.unwrap().snapshot_version - 1;
    for _ in 0..200 {
        node.write_rows(create_upsert(0..1)).await.unwrap();
        node.delete_namespace().await.unwrap();
    }
    assert_eq!(node.list_points().await.len(), 201);
    node.collect_all_garbage().await;
    node.restore_version(version).await.unwrap();
    node.assert_ids(0..3010).await;
    assert!(node.get_metadata().await.head_bytes < 32 << 10);
}

#[tokio::test(start_paused = true)]
async fn expiry_and_purge_leave_no_object() {
    for is_purged in [false, true] {
        let node = start_with_rows().await;
        let version = node.delete_namespace().await.unwrap().snapshot_version - 1;
        sleep(HOUR * 23).await;
        node.collect_all_garbage().await;
        assert_eq!(node.store.list_segment_keys().len(), 2);
        if is_purged {
            node.engine.purge_namespace(&node.name).await.unwrap();
        } else {
            node.collect_all_garbage().await;
        }
        assert_eq!(node.store.list_segment_keys(), Vec::<String>::new());
        let result = node.restore_version(version).await;
        assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn restore_point_ends_before_the_erasure_deadline_of_its_deleted_rows() {
    let erasure_deadline = HOUR * 48;
    let node = start_node(EngineConfig { erasure_deadline, ..create_retaining_config() }).await;
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.write_rows(create_delete(0..1)).await.unwrap();
    let deleted_at_ms = node.runtime.get_unix_time_ms();
    // No sweep rewrites the segment of a node without a lease.
    node.revoke_lease();
    sleep(HOUR * 20).await;
    let node = node.activate().await;
    node.delete_namespace().await.unwrap();
    let expires_at_ms = node.list_points().await[0].expires_at_ms;
    assert!(expires_at_ms <= deleted_at_ms + (HOUR * 30).as_millis() as i64);
    sleep(HOUR * 10).await;
    node.collect_all_garbage().await;
    assert_eq!(node.store.list_segment_keys(), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn branch_of_a_restore_point_outlives_it() {
    let source = start_with_rows().await;
    let version = source.delete_namespace().await.unwrap().snapshot_version - 1;
    source.collect_all_garbage().await;
    let branch = source.select_namespace("branch");
    let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
    branch.clone_namespace(&source, mode).await.unwrap();
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(outcome.retaining_branches), std::slice::from_ref(&branch.name));
    source.collect_all_garbage().await;
    branch.assert_ids(0..3010).await;
    let result = source.select_namespace("late").clone_namespace(&source, mode).await;
    assert!(matches!(result, Err(EngineError::NamespaceNotFound(_))), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn restore_point_of_a_deleted_branch_retains_the_objects_of_its_source_until_its_purge() {
    let source = start_with_rows().await;
    let branch = source.select_namespace("branch");
    branch.clone_namespace(&source, CloneMode::Branch).await.unwrap();
    let version = branch.delete_namespace().await.unwrap().snapshot_version - 1;
    source.delete_namespace().await.unwrap();
    let outcome = source.engine.purge_namespace(&source.name).await.unwrap();
    assert_eq!(Vec::from_iter(outcome.retaining_branches), std::slice::from_ref(&branch.name));
    source.collect_all_garbage().await;
    branch.restore_version(version).await.unwrap();
    source.collect_all_garbage().await;
    branch.assert_ids(0..3010).await;

    branch.delete_namespace().await.unwrap();
    branch.engine.purge_namespace(&branch.name).await.unwrap();
    assert_eq!(source.store.list_segment_keys(), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn cluster_that_writes_format_version_3_has_no_restore_points() {
    let node = start_node(create_retaining_config()).await;
    node.set_write_version(FormatVersion::V3);
    node.write_rows(create_upsert(0..3000)).await.unwrap();
    node.write_rows(create_delete(0..1000)).await.unwrap();
    let list = node.engine.list_restore_points(&node.name).await.unwrap();
    assert_eq!((list.is_enabled, list.restore_points.len()), (false, 0));
    let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(list.snapshot_version));
    let result = node.select_namespace("branch").clone_namespace(&node, mode).await;
    assert!(matches!(result, Err(EngineError::InvalidRequest(_))), "{result:?}");

    node.set_write_version(FormatVersion::V4);
    let version = node.delete_namespace().await.unwrap().snapshot_version - 1;
    node.collect_all_garbage().await;
    node.restore_version(version).await.unwrap();
    node.assert_ids(1000..3000).await;
}
