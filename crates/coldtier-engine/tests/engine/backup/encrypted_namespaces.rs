//! The backup and the sweep need no key, and a promoted backup outlasts the loss of its keys' region.

use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use coldtier_crypto::{DataKey, KeyError, KeyService, TenantKey};
use coldtier_index::model::{AttributeChange, WriteRequest};

use super::*;

#[derive(Debug, Default)]
struct MockKeyService {
    revoked_name: Mutex<&'static str>,
    hanging_name: Mutex<&'static str>,
    unwrap_count: AtomicU64,
    /// The number of the next calls that fail.
    failure_count: AtomicU64,
}

type KeyResult<T> = std::result::Result<T, KeyError>;

impl MockKeyService {
    async fn check_key(&self, key: &TenantKey) -> KeyResult<()> {
        if key.name == *self.hanging_name.lock() {
            std::future::pending::<()>().await;
        }
        let decrement = |count: u64| count.checked_sub(1);
        if self.failure_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, decrement).is_ok()
        {
            return Err(KeyError::Unavailable("it is throttled".into()));
        }
        match key.name == *self.revoked_name.lock() {
            true => Err(KeyError::Refused("it is disabled".into())),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl KeyService for MockKeyService {
    async fn wrap_key(&self, key: &TenantKey, data_key: &DataKey) -> KeyResult<Vec<u8>> {
        self.check_key(key).await.map(|()| data_key.0.into())
    }

    async fn unwrap_key(&self, key: &TenantKey, ciphertext: &[u8]) -> KeyResult<DataKey> {
        self.unwrap_count.fetch_add(1, Ordering::Relaxed);
        self.check_key(key).await.map(|()| DataKey(ciphertext.try_into().unwrap()))
    }

    fn get_local_replica(&self, key: &TenantKey) -> Option<TenantKey> {
        Some(TenantKey { name: format!("replica of {}", key.name), ..key.clone() })
    }
}

async fn start_with_keys() -> (Fixture, Arc<MockKeyService>) {
    let (mut fixture, key_service) = (Fixture::start().await, Arc::<MockKeyService>::default());
    fixture.config.key_service = Some(key_service.clone());
    fixture.fail_over().await;
    (fixture, key_service)
}

async fn write_encrypted_rows(node: &TestNode, key_name: &str, request: WriteRequest) {
    let key = TenantKey { name: key_name.into(), context: BTreeMap::new() };
    node.write_rows(WriteRequest { encryption: Some(key.into()), ..request }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn sweep_and_backup_of_an_idle_namespace_unwrap_no_key() {
    let (mut fixture, key_service) = start_with_keys().await;
    for request in [create_upsert(0..3000), create_upsert(3000..3002), create_delete(0..1)] {
        write_encrypted_rows(&fixture.node, "a", request).await;
    }
    sleep_seconds(2000).await;
    let live_bytes = fixture.node.get_metadata().await.live_bytes;
    // A new backup copies the namespace.
    fixture.backup = Arc::default();
    fixture.config.backup_store = Some(BackupStore(fixture.get_buckets()));
    fixture.fail_over().await;
    key_service.unwrap_count.store(0, Ordering::Relaxed);
    let node = &fixture.node;
    sweep_and_collect(&[node]).await;
    fixture.wait_for_backup().await;
    assert_eq!(node.engine.read_stored_size(&node.name).await.unwrap().live_bytes, live_bytes);
    assert_eq!(key_service.unwrap_count.load(Ordering::Relaxed), 0);
    fixture.assert_copy_ids(1..3002).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_erases_the_overdue_rows_of_an_idle_encrypted_namespace() {
    let (mut fixture, _) = start_with_keys().await;
    for request in [create_upsert(0..3000), create_delete(0..1)] {
        write_encrypted_rows(&fixture.node, "a", request).await;
    }
    sleep_seconds(4000).await;
    let earlier_keys = list_objects(&fixture.node.store);
    fixture.config.erasure_deadline = Duration::from_secs(4000);
    fixture.fail_over().await;
    sweep_and_collect(&[&fixture.node]).await;
    assert!(list_objects(&fixture.node.store).iter().all(|key| !earlier_keys.contains(key)));
    fixture.node.assert_ids(1..3000).await;
}

#[tokio::test(start_paused = true)]
async fn sweep_erases_the_dropped_attribute_of_an_idle_encrypted_namespace() {
    for version in [FormatVersion::V4, FormatVersion::V5] {
        let (mut fixture, key_service) = start_with_keys().await;
        fixture.node.set_write_version(version);
        write_encrypted_rows(&fixture.node, "a", create_upsert(0..3000)).await;
        sleep_seconds(2000).await;
        let earlier_keys = list_objects(&fixture.node.store);
        let change = AttributeChange { drop: true, ..AttributeChange::default() };
        let request =
            WriteRequest { schema: [("path".into(), change)].into(), ..Default::default() };
        fixture.node.write_rows(request).await.unwrap();
        fixture.fail_over().await;
        let node = &fixture.node;
        *key_service.hanging_name.lock() = "a";
        sweep_and_collect(&[node]).await;
        assert_eq!(list_objects(&node.store), earlier_keys);
        *key_service.hanging_name.lock() = "";
        sweep_and_collect(&[node]).await;
        sweep_and_collect(&[node]).await;
        assert!(list_objects(&node.store).iter().all(|key| !earlier_keys.contains(key)));
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_unwraps_the_key_of_an_idle_namespace_of_format_version_4_once() {
    let (mut fixture, key_service) = start_with_keys().await;
    fixture.node.set_write_version(FormatVersion::V4);
    write_encrypted_rows(&fixture.node, "a", create_upsert(0..3000)).await;
    sleep_seconds(2000).await;
    for is_first_sweep in [true, false] {
        fixture.fail_over().await;
        key_service.unwrap_count.store(0, Ordering::Relaxed);
        sweep_and_collect(&[&fixture.node]).await;
        assert_eq!(key_service.unwrap_count.load(Ordering::Relaxed) > 0, is_first_sweep);
    }
}

#[tokio::test(start_paused = true)]
async fn backup_continues_past_a_diverged_copy_whose_key_is_revoked() {
    let (mut fixture, key_service) = start_with_keys().await;
    let node = fixture.node.clone();
    write_encrypted_rows(&node, "a", create_upsert(7000..7001)).await;
    let lost_writes = async {
        node.delete_namespace().await.unwrap();
        write_encrypted_rows(&node, "b", create_upsert(0..3000)).await;
    };
    fixture.roll_back_head(&node, lost_writes).await;
    list_objects(&node.store).iter().for_each(|key| replace_object(&node.store, key, None));
    *key_service.revoked_name.lock() = "b";
    let node = &fixture.node;
    node.write_rows(create_upsert(7001..7002)).await.unwrap();
    fixture.wait_for_backup().await;
    sweep_and_collect(&[node]).await;
    let reader = TestNode::start(
        fixture.backup.clone(),
        node.runtime.clone(),
        EngineConfig { backup_store: None, ..fixture.config.clone() },
        None,
    );
    reader.assert_ids(7000..7002).await;
    let result = fixture.restore_from_backup(node, node).await;
    assert!(matches!(result, Err(EngineError::Key(KeyError::Refused(_)))), "{result:?}");

    *key_service.revoked_name.lock() = "";
    sleep_seconds(2).await;
    fixture.assert_copy_ids(0..3000).await;
    let points = node.engine.list_restore_points(&node.name).await.unwrap().restore_points;
    node.restore_version(points[0].snapshot_version).await.unwrap();
    node.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn repair_of_a_recreated_namespace_keeps_the_deletion_whose_key_is_revoked() {
    let (mut fixture, key_service) = start_with_keys().await;
    fixture.config.restore_point_retention = Duration::from_hours(24);
    fixture.fail_over().await;
    write_encrypted_rows(&fixture.node, "a", create_upsert(0..3000)).await;
    let version = fixture.node.delete_namespace().await.unwrap().snapshot_version - 1;
    write_encrypted_rows(&fixture.node, "b", create_upsert(7000..7001)).await;
    fixture.wait_for_backup().await;
    *key_service.revoked_name.lock() = "a";
    flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
    fixture.fail_over().await;
    let (node, selector) = (&fixture.node, SnapshotSelector::Version(version));
    fixture.restore_from_backup(node, node).await.unwrap();
    node.assert_ids(7000..7001).await;
    sweep_and_collect(&[node]).await;
    let result = node.query_earlier_ids(selector).await;
    assert!(matches!(result, Err(EngineError::Key(KeyError::Refused(_)))), "{result:?}");
    *key_service.revoked_name.lock() = "";
    sleep_seconds(2).await;
    assert_eq!(node.query_earlier_ids(selector).await.unwrap(), Vec::from_iter(0..3000));
    assert_eq!(fixture.verify_store(true, false).await, []);
}

#[tokio::test(start_paused = true)]
async fn temporary_errors_of_the_key_service_fail_no_request() {
    let (mut fixture, key_service) = start_with_keys().await;
    key_service.failure_count.store(2, Ordering::Relaxed);
    write_encrypted_rows(&fixture.node, "a", create_upsert(0..1)).await;
    fixture.fail_over().await;
    key_service.failure_count.store(2, Ordering::Relaxed);
    fixture.node.assert_ids(0..1).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_promoted_backup_uses_the_replica_of_a_key_and_only_during_an_outage() {
    let (mut fixture, key_service) = start_with_keys().await;
    write_encrypted_rows(&fixture.node, "a", create_upsert(0..3000)).await;
    fixture.wait_for_backup().await;
    *key_service.hanging_name.lock() = "a";
    fixture.fail_over().await;
    let result = fixture.node.query_ids(Consistency::default()).await;
    assert!(matches!(result, Err(EngineError::Key(KeyError::Unavailable(_)))), "{result:?}");

    let first = fixture.promote_backup().await;
    first.revoke_lease();
    let version_floor = read_version_floor(fixture.backup.clone(), &first.runtime).await.unwrap();
    let config = EngineConfig { version_floor, backup_store: None, ..fixture.config };
    let (promoted, lifetime) =
        (first.start_peer(config.clone()).activate().await, config.key_lifetime);
    promoted.assert_ids(0..3000).await;
    write_encrypted_rows(&promoted.select_namespace("new"), "a", create_upsert(0..1)).await;
    for (hanging_name, revoked_name) in [("", "a"), ("a", "replica of a")] {
        *key_service.hanging_name.lock() = hanging_name;
        *key_service.revoked_name.lock() = revoked_name;
        sleep(lifetime).await;
        let result = promoted.query_ids(Consistency::default()).await;
        assert!(matches!(result, Err(EngineError::Key(_))), "{result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn plaintext_leaves_the_memory_after_an_idle_hour_without_a_call() {
    let (fixture, key_service) = start_with_keys().await;
    let node = &fixture.node;
    write_encrypted_rows(node, "a", create_upsert(0..3000)).await;
    for _ in 0..3 {
        sleep_seconds(3000).await;
        node.store.take_requests();
        node.assert_ids(0..3000).await;
        assert!(node.store.take_requests().iter().all(|r| !r.key.contains("-5eed")), "it is cold");
    }
    key_service.unwrap_count.store(0, Ordering::Relaxed);
    let warm_bytes = node.engine.get_cached_bytes();
    sleep_seconds(4000).await;
    assert_eq!(node.engine.get_metrics().cached_head_count, 0);
    assert!(node.engine.get_cached_bytes() < warm_bytes / 20);
    assert_eq!(key_service.unwrap_count.load(Ordering::Relaxed), 0);
    node.assert_ids(0..3000).await;
}
