//! A backup belongs to one store at one location.

use super::*;

fn create_location(bucket: &str, endpoint: &str) -> StoreLocation {
    StoreLocation { buckets: vec![bucket.into()], endpoints: vec![endpoint.into()] }
}

impl Fixture {
    /// Starts a cluster with this backup on a copy of the store.
    pub(super) async fn start_on_copy(
        &self,
        store_location: StoreLocation,
        keeps_times: bool,
    ) -> Self {
        let (store, runtime) = (Arc::<TestStore>::default(), self.node.runtime.clone());
        let clock = StoreClock::install(&store, &runtime);
        for key in self.node.store.objects.list_keys() {
            replace_object(&store, &key, self.node.store.objects.get_object(&key));
            let time_ms = self.clock.lock().times_ms.get(&key).copied().filter(|_| keeps_times);
            clock.lock().times_ms.insert(key, time_ms.unwrap_or(runtime.get_unix_time_ms()));
        }
        sleep_seconds(20).await;
        let config = EngineConfig { store_location, ..self.config.clone() };
        let node = TestNode::start(store, runtime, config.clone(), None).activate().await;
        sleep_seconds(10).await;
        Self { node, backup: self.backup.clone(), config, clock }
    }
}

async fn start_with_rows() -> Fixture {
    let fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn cluster_on_a_copy_of_the_store_only_reads_the_backup() {
    for (bucket, keeps_times, has_location) in [
        ("staging/", false, true),
        ("staging/", true, true),
        ("data/", false, true),
        ("data/", true, true),
        ("staging/", false, false),
    ] {
        let mut original = Fixture::start().await;
        original.config.store_location = create_location("data/", "");
        replace_object(&original.backup, "store/backup-location", None);
        original.fail_over().await;
        original.node.write_rows(create_upsert(0..3000)).await.unwrap();
        original.wait_for_backup().await;
        if !has_location {
            *original.node.store.is_unreachable.lock() = true;
            replace_object(&original.backup, "store/backup-location", None);
        }
        let copy = original.start_on_copy(create_location(bucket, "other"), keeps_times).await;
        assert!(copy.get_status().error.unwrap().contains("--adopt"), "{bucket} {keeps_times}");
        copy.node.delete_namespace().await.unwrap();
        copy.node.engine.purge_namespace(&copy.node.name).await.unwrap();
        sleep_seconds(60).await;
        assert_eq!(copy.verify_store(false, false).await, []);
        copy.assert_copy_ids(0..3000).await;

        *original.node.store.is_unreachable.lock() = false;
        original.node.write_rows(create_delete(0..1)).await.unwrap();
        original.wait_for_backup().await;
        original.assert_copy_ids(1..3000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_continues_through_another_endpoint_of_its_store() {
    let mut fixture = Fixture::start().await;
    fixture.config.store_location.endpoints = vec!["proxy".into()];
    fixture.fail_over().await;
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..10).await;
}

#[tokio::test(start_paused = true)]
async fn moved_store_adopts_the_backup_and_keeps_it_without_a_recorded_location() {
    let original = start_with_rows().await;
    let mut moved = original.start_on_copy(create_location("moved/", ""), false).await;
    moved.node.write_rows(create_delete(0..1)).await.unwrap();
    moved.node.engine.adopt_backup().await.unwrap();
    moved.wait_for_backup().await;
    assert!(original.get_status().error.unwrap().contains("s3://moved/"));
    moved.assert_copy_ids(1..3000).await;

    // That is the state of a store which has moved under release 0.4.0.
    *original.node.store.is_unreachable.lock() = true;
    replace_object(&moved.backup, "store/backup-location", None);
    moved.fail_over().await;
    moved.node.write_rows(create_delete(1..2)).await.unwrap();
    moved.wait_for_backup().await;
    moved.assert_copy_ids(2..3000).await;
}

#[tokio::test(start_paused = true)]
async fn verification_compares_no_head_with_a_foreign_backup() {
    let mut fixture = start_with_rows().await;
    fixture.node.select_namespace("absent").write_rows(create_upsert(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    let (runtime, config) = (fixture.node.runtime.clone(), fixture.config.clone());
    fixture.node = TestNode::start(Arc::default(), runtime, config, None).activate().await;
    sleep_seconds(10).await;
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    assert_eq!(fixture.verify_store(false, true).await, []);
    assert!(fixture.node.engine.adopt_backup().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn purge_fails_on_a_node_with_another_backup_until_the_first_is_abandoned() {
    for is_foreign in [false, true] {
        let mut fixture = start_with_rows().await;
        let other = if is_foreign { Fixture::start().await.backup } else { Arc::default() };
        fixture.config.backup_store = Some(BackupStore(vec![other]));
        fixture.config.backup_location = create_location("other/", "");
        let first_node = fixture.node.clone();
        fixture.fail_over().await;
        sleep_seconds(700).await;
        let node = &fixture.node;
        let error = node.engine.purge_namespace(&node.name).await.unwrap_err();
        assert!(error.to_string().contains("another --backup-store"), "{error}");
        drop(first_node);
        sleep_seconds(if is_foreign { 610 } else { 30 }).await;
        node.engine.purge_namespace(&node.name).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_state_stops_neither_the_backup_nor_its_verification() {
    let fixture = start_with_rows().await;
    flip_bit(&fixture.backup, "store/backup-state");
    read_backup_status(fixture.get_buckets(), &fixture.node.runtime).await.unwrap();
    fixture.node.write_rows(create_delete(0..1)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn store_that_has_lost_the_bucket_with_its_source_id_keeps_its_backup() {
    let store = Arc::<TestStore>::default();
    replace_object(&store, "store/identity", Some("coldtier-1 abc 1 3".into()));
    let mut fixture = Fixture::start_on_store(store, Runtime::new(VirtualPlatform::new(0))).await;
    fixture.node.write_rows(create_upsert(0..10)).await.unwrap();
    fixture.wait_for_backup().await;
    for key in fixture.node.store.objects.list_keys().iter().filter(|key| *key != "store/identity")
    {
        replace_object(&fixture.node.store, key, None);
    }
    let expected = [("repository".into(), DamageKind::Missing, false)];
    assert_eq!(fixture.verify_store(false, false).await, expected);
    fixture.fail_over().await;
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.write_rows(create_upsert(10..20)).await.unwrap();
    fixture.wait_for_backup().await;
    fixture.assert_copy_ids(0..20).await;
}

#[tokio::test(start_paused = true)]
async fn copy_with_its_own_backup_does_not_take_one_without_a_recorded_location() {
    let original = start_with_rows().await;
    let mut copy = original.start_on_copy(create_location("staging/", ""), false).await;
    *original.node.store.is_unreachable.lock() = true;
    sleep_seconds(20).await;
    replace_object(&original.backup, "store/backup-location", None);
    let config = EngineConfig {
        backup_store: Some(BackupStore(vec![Arc::<TestStore>::default()])),
        backup_location: create_location("staging-backup/", ""),
        ..copy.config.clone()
    };
    copy.node = copy.node.start_peer(config).activate().await;
    sleep_seconds(20).await;
    copy.fail_over().await;
    sleep_seconds(20).await;
    assert!(copy.get_status().error.unwrap().contains("--adopt"));
}
