//! A copy succeeds only if its destination is readable.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{
    Backend, BackendError, ETag, MemoryBackend, ObjectCopier, RequestClass, StorageError,
    UploadSource, keys,
};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, Fixture, KEY, MIB, generate_bytes};

#[tokio::test(start_paused = true)]
async fn copy_of_a_damaged_source_is_an_error_that_names_it() {
    for (suffix, is_truncated) in [("", false), ("", true), (".s4096", false), (".s4096", true)] {
        let store = ModelStore::new();
        let client = Client::new(store.clone());
        let (cache, context) =
            (client.create_cache(64 * MIB, None), client.create_context(RequestClass::Bulk));
        let [source, destination] = ["source", "copy"].map(|name| format!("0000/{name}/a{suffix}"));
        cache
            .upload_object(&source, UploadSource::Bytes(generate_bytes(0, MIB)), &context)
            .await
            .unwrap();
        let damaged_key = keys::list_stored_keys(&source, MIB).pop().unwrap();
        let mut bytes = store.memory.get_object(&damaged_key).unwrap().to_vec();
        match is_truncated {
            true => bytes.truncate(4104),
            false => bytes[100_000] ^= 1,
        }
        store.memory.put_object(&damaged_key, bytes.into());
        let result = client.create_copier().copy_object(&source, &destination, MIB, &context).await;
        assert!(
            matches!(&result, Err(StorageError::Corrupt { key, .. }) if *key == damaged_key),
            "{result:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn copy_that_the_store_only_acknowledged_passes_through_the_node() {
    let fixture = Fixture::new(MIB).await;
    fixture.store.set_script(|request| {
        if let Operation::Copy { .. } = request.operation {
            request.operation = Operation::Delete;
        }
        Behavior::NORMAL
    });
    let cache = fixture.client.create_cache(0, None);
    let context = fixture.client.create_context(RequestClass::Bulk);
    fixture.client.create_copier().copy_object(KEY, "0000/copy/a", MIB, &context).await.unwrap();
    fixture.check_fetch(&cache.open_object("0000/copy/a", MIB), &[0..MIB]).await;
}

/// Changes the stored bytes of an object.
type Damage = fn(&mut Vec<u8>);
const DAMAGES: [Damage; 2] = [|bytes| bytes[100_000] ^= 1, |bytes| bytes.truncate(4104)];

/// A store that counts the bytes of its responses, and can damage the results of its copies.
#[derive(Default)]
struct CopyingStore {
    memory: MemoryBackend,
    /// Whether equal contents get different ETags, as with SSE-KMS.
    has_opaque_etags: bool,
    copy_damage: Mutex<Option<Damage>>,
    read_bytes: AtomicU64,
}

impl CopyingStore {
    fn damage_object(&self, key: &str, damage: Damage) {
        let mut bytes = self.memory.get_object(key).unwrap().to_vec();
        damage(&mut bytes);
        self.memory.put_object(key, bytes.into());
    }
}

#[async_trait]
impl Backend for CopyingStore {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        tokio::time::sleep(Duration::from_millis(80)).await;
        let key = request.key.clone();
        let is_copy = matches!(request.operation, Operation::Copy { .. });
        let mut response = self.memory.apply_request(request)?;
        if is_copy && let Some(damage) = *self.copy_damage.lock() {
            self.damage_object(&key, damage);
        }
        if let Response::Object { bytes, etag, .. } = &mut response {
            self.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
            if self.has_opaque_etags {
                *etag = ETag::new(format!("{key}{etag}"));
            }
        }
        Ok(response)
    }
}

/// One source of 1 MiB, and the copier of one node.
struct RepeatedCopies {
    store: Arc<CopyingStore>,
    client: Client,
    copier: ObjectCopier,
    source: String,
}

impl RepeatedCopies {
    /// Returns each combination of stripes and kind of ETag.
    async fn create_cases() -> Vec<Self> {
        let mut cases = Vec::new();
        for (suffix, has_opaque_etags) in
            [("", false), ("", true), (".s4096", false), (".s4096", true)]
        {
            let store = Arc::new(CopyingStore { has_opaque_etags, ..Default::default() });
            let (client, source) = (Client::new(store.clone()), format!("0000/source/a{suffix}"));
            let contents = UploadSource::Bytes(generate_bytes(0, MIB));
            let context = client.create_context(RequestClass::Bulk);
            client.create_cache(0, None).upload_object(&source, contents, &context).await.unwrap();
            cases.push(Self { store, copier: client.create_copier(), client, source });
        }
        cases
    }

    /// Makes concurrent copies, compares them with the source, and returns the MiB that they read.
    async fn copy_source(&self, name: &str, copy_count: usize) -> Result<u64, StorageError> {
        let context = self.client.create_context(RequestClass::Bulk);
        let keys =
            (0..copy_count).map(|index| self.source.replace("source", &format!("{name}{index}")));
        let keys = Vec::from_iter(keys);
        let copies =
            keys.iter().map(|key| self.copier.copy_object(&self.source, key, MIB, &context));
        try_join_all(copies).await?;
        let get_members = |key: &str| {
            Vec::from_iter(
                keys::list_stored_keys(key, MIB).iter().map(|k| self.store.memory.get_object(k)),
            )
        };
        assert!(keys.iter().all(|key| get_members(key) == get_members(&self.source)));
        Ok(self.store.read_bytes.swap(0, Ordering::Relaxed) / MIB)
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_first_copies_of_a_source_in_an_hour_are_read_back() {
    for case in RepeatedCopies::create_cases().await {
        let expected_mib = if case.store.has_opaque_etags { 2 } else { 1 };
        for _ in 0..2 {
            assert!(case.copier.requires_transfer(&case.source, MIB, 0));
            assert_eq!(case.copy_source("first", 20).await, Ok(expected_mib));
            assert!(!case.copier.requires_transfer(&case.source, MIB, 0));
            assert_eq!(case.copy_source("later", 20).await, Ok(0));
            tokio::time::sleep(Duration::from_hours(1)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn source_that_is_damaged_after_its_verification_fails_later_copies() {
    for damage in DAMAGES {
        for case in RepeatedCopies::create_cases().await {
            case.copy_source("first", 3).await.unwrap();
            let damaged_key = keys::list_stored_keys(&case.source, MIB).pop().unwrap();
            case.store.damage_object(&damaged_key, damage);
            for name in ["second", "third"] {
                let result = case.copy_source(name, 3).await;
                assert!(
                    matches!(&result, Err(StorageError::Corrupt { key, .. }) if *key == damaged_key),
                    "{result:?}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn later_copy_that_the_store_damages_is_repaired() {
    for (damage, changes_length) in DAMAGES.into_iter().zip([false, true]) {
        let cases = RepeatedCopies::create_cases().await.into_iter();
        // An opaque ETag says nothing about the bytes, which the store's own checksums protect.
        for case in cases.filter(|case| changes_length || !case.store.has_opaque_etags) {
            case.copy_source("first", 3).await.unwrap();
            *case.store.copy_damage.lock() = Some(damage);
            case.copy_source("later", 3).await.unwrap();
        }
    }
}
