//! A namespace keeps any number of restore points, the older ones in pages.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::prelude::*;

use super::*;
use crate::branches::{lose_objects, read_head_summary};

/// The rows and a time of each snapshot, by its version.
type Snapshots = BTreeMap<u64, (Range<u64>, SnapshotSelector)>;

impl TestNode {
    /// Replaces all rows by 200 others, which are one object, for each of `indexes`.
    pub(crate) async fn replace_rows(&self, indexes: Range<u64>) -> Snapshots {
        let mut snapshots = Snapshots::new();
        for index in indexes {
            let ids = 200 * index..200 * (index + 1);
            let deletes = create_delete(ids.start.saturating_sub(200)..ids.start).deletes;
            let outcome = self.write_rows(WriteRequest { deletes, ..create_upsert(ids.clone()) });
            let version = outcome.await.unwrap().snapshot_version;
            snapshots
                .insert(version, (ids, SnapshotSelector::Time(self.runtime.get_unix_time_ms())));
        }
        snapshots
    }

    /// Queries every `step`th of `snapshots` by its version and by its time.
    pub(crate) async fn assert_snapshots(&self, snapshots: &Snapshots, step: usize) {
        for (&version, (ids, time)) in snapshots.iter().step_by(step) {
            for selector in [SnapshotSelector::Version(version), *time] {
                let actual = self.query_earlier_ids(selector).await.unwrap();
                assert_eq!(actual, Vec::from_iter(ids.clone()), "{selector:?}");
            }
        }
    }

    fn list_page_keys(&self) -> Vec<String> {
        let is_page =
            |key: &String| self.store.objects.get_object(key).unwrap().starts_with(b"CTRP");
        self.store.list_segment_keys().into_iter().filter(is_page).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn every_snapshot_outlasts_collection_and_none_its_expiry_or_a_purge() {
    for is_purged in [false, true] {
        let node = start_node(create_retaining_config()).await;
        let snapshots = node.replace_rows(0..600).await;
        node.collect_all_garbage().await;
        assert_eq!((node.list_points().await.len(), node.list_page_keys().len()), (599, 4));
        assert!(node.get_metadata().await.head_bytes < 32 << 10);
        sleep(HOUR * 22).await;
        node.collect_all_garbage().await;
        node.assert_snapshots(&snapshots, 1).await;
        if is_purged {
            node.engine.purge_namespace(&node.name).await.unwrap();
        } else {
            sleep(HOUR).await;
            node.collect_all_garbage().await;
        }
        assert_eq!((node.list_points().await.len(), node.store.list_segment_keys().len()), (0, 1));
    }
}

#[tokio::test(start_paused = true)]
async fn recent_restore_point_needs_no_page() {
    let node = start_node(create_retaining_config()).await;
    let snapshots = node.replace_rows(0..150).await.split_off(&140);
    let page_key = node.list_page_keys().remove(0);
    lose_objects(&node, |key| key == page_key);
    node.assert_snapshots(&snapshots, 1).await;
    assert!(node.restore_version(1).await.unwrap_err().to_string().contains(&page_key));
    // A repair may bring the page back.
    let keys = node.store.list_segment_keys();
    node.collect_all_garbage().await;
    assert_eq!(node.store.list_segment_keys(), keys);
    node.engine.purge_namespace(&node.name).await.unwrap();
    assert_eq!(node.store.list_segment_keys().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn segment_of_a_page_outlasts_its_restores_and_branches() {
    let node = start_node(create_retaining_config()).await;
    let snapshots = node.replace_rows(0..300).await;
    let branch = node.select_namespace("branch");
    for version in [10, 200] {
        let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
        branch.clone_namespace(&node, mode).await.unwrap();
        branch.assert_ids(snapshots[&version].0.clone()).await;
        branch.delete_namespace().await.unwrap();
    }
    branch.engine.purge_namespace(&branch.name).await.unwrap();
    for version in [20, 210] {
        node.restore_version(version).await.unwrap();
        let ids = snapshots[&version].0.clone();
        node.assert_ids(ids.clone()).await;
        // A merge replaces the segment, so no newer restore point has it.
        for id in ids.take(40) {
            node.write_rows(create_delete(id..id + 1)).await.unwrap();
        }
        node.collect_all_garbage().await;
    }
    node.assert_snapshots(&snapshots, 1).await;
}

#[tokio::test(start_paused = true)]
async fn source_keeps_the_segments_in_the_pages_of_its_branch() {
    let source = start_node(create_retaining_config()).await;
    source.replace_rows(0..1).await;
    let branch = source.select_namespace("branch");
    let version =
        branch.clone_namespace(&source, CloneMode::Branch).await.unwrap().snapshot_version;
    branch.replace_rows(1..200).await;
    source.delete_namespace().await.unwrap();
    source.engine.purge_namespace(&source.name).await.unwrap();
    source.collect_all_garbage().await;
    assert!(read_head_summary(&branch).restore_points.iter().all(|point| point.0 != version));
    branch.restore_version(version).await.unwrap();
    branch.assert_ids(0..200).await;
    branch.delete_namespace().await.unwrap();
    branch.engine.purge_namespace(&branch.name).await.unwrap();
    assert_eq!(source.store.list_segment_keys(), Vec::<String>::new());
}

#[tokio::test(start_paused = true)]
async fn purge_removes_the_restore_points_that_a_concurrent_write_moves_to_a_page() {
    for delay_ms in (0..600).step_by(60) {
        let node = start_node(create_retaining_config()).await;
        for _ in 0..144 {
            node.write_rows(create_upsert(0..20)).await.unwrap();
        }
        let purge = async {
            sleep(Duration::from_millis(delay_ms)).await;
            node.engine.purge_namespace(&node.name).await.unwrap();
        };
        tokio::join!(node.write_rows(create_upsert(0..20)), purge).0.unwrap();
        assert!(node.list_points().await.len() <= 1, "{delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn each_restore_point_lasts_a_day_and_at_most_an_hour_more() {
    let node = start_node(create_retaining_config()).await;
    let mut snapshots = Snapshots::new();
    for index in 0..400 {
        snapshots.extend(node.replace_rows(index..index + 1).await);
        sleep(HOUR / 10).await;
    }
    node.collect_all_garbage().await;
    let first_version = node.list_points().await.last().unwrap().snapshot_version;
    assert!((155..=168).contains(&first_version), "{first_version}");
    node.assert_snapshots(&snapshots.split_off(&168), 1).await;
}

#[tokio::test(start_paused = true)]
async fn listed_restore_points_keep_their_rows_through_random_operations() {
    for seed in 0..2 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut node = start_node(create_retaining_config()).await;
        let mut ids_by_version = BTreeMap::new();
        for step in 0..1500 {
            let points = node.engine.list_restore_points(&node.name).await.ok();
            let point = points.as_ref().and_then(|list| list.restore_points.choose(random));
            let version = point.map_or(0, |point| point.snapshot_version);
            let branch = node.select_namespace("branch");
            let replace = async |source: &TestNode, destination: &TestNode, mode| {
                let (source, options) = (&source.name, node.create_options());
                node.engine.replace_namespace(source, &destination.name, mode, options).await
            };
            // An operation on an absent namespace or an expired restore point is refused.
            let result = match random.random_range(0..100) {
                0..10 => node.restore_version(version).await,
                10..14 => {
                    let mode = CloneMode::BranchAsOf(SnapshotSelector::Version(version));
                    drop(replace(&node, &branch, mode).await);
                    continue;
                }
                14..16 => replace(&branch, &node, CloneMode::Branch).await,
                16 => {
                    drop(branch.delete_namespace().await);
                    drop(branch.engine.purge_namespace(&branch.name).await);
                    continue;
                }
                17 => {
                    sleep(HOUR * random.random_range(0..6)).await;
                    node.revoke_lease();
                    node = node.start_peer(create_retaining_config()).activate().await;
                    node.collect_all_garbage().await;
                    continue;
                }
                18..24 => {
                    drop(node.delete_namespace().await);
                    continue;
                }
                24..60 => {
                    let ids = node.query_ids(Consistency::default()).await.unwrap_or_default();
                    let first_id = ids.first().copied().unwrap_or(0);
                    node.write_rows(create_delete(first_id..first_id + 110)).await
                }
                _ => node.write_rows(create_upsert(step..step + 200)).await,
            };
            match result {
                Ok(WriteOutcome { snapshot_version, .. }) => {
                    let ids = node.query_ids(Consistency::default()).await.unwrap();
                    ids_by_version.insert(snapshot_version, ids);
                }
                Err(EngineError::NoRestorePoint(_) | EngineError::NamespaceNotFound(_)) => {}
                Err(error) => panic!("seed {seed}, step {step}: {error}"),
            }
        }
        node.collect_all_garbage().await;
        assert!(!node.list_page_keys().is_empty(), "seed {seed}");
        for RestorePointMetadata { snapshot_version, .. } in node.list_points().await {
            let ids = node.query_earlier_ids(SnapshotSelector::Version(snapshot_version)).await;
            // A merge raises the version too.
            let expected = ids_by_version.range(..=snapshot_version).next_back().unwrap().1;
            assert_eq!(&ids.unwrap(), expected, "seed {seed}");
        }
    }
}
