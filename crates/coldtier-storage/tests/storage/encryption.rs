//! Encrypted objects in the store and in the disk cache.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_crypto::DataKey;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::*;

const KEY: &str = "0000/a/0-5eed5eed5eed10000000100000000001";

#[tokio::test(start_paused = true)]
async fn disk_cache_survives_a_restart_and_only_the_data_key_reads_it() {
    let (directory, runtime) =
        (tempfile::tempdir().unwrap(), Runtime::new(VirtualPlatform::new(0)));
    let open_cache = |backend: Arc<MemoryBackend>| {
        let disk = Some(DiskCacheConfig { directory: directory.path().into(), capacity: 4 << 20 });
        let storage = Storage::new(backend, runtime.clone(), StorageConfig::default());
        BlockCache::new(storage, CacheConfig { memory_capacity: 4 << 20, disk })
    };
    let deadline = runtime.now() + std::time::Duration::from_secs(60);
    let context = &RequestContext::new(RequestClass::Foreground, 0, deadline);
    let (contents, data_key) = (Bytes::from("plaintext".repeat(70_000)), Some(DataKey::generate()));
    let (backend, length) = (Arc::new(MemoryBackend::new()), contents.len() as u64);
    let cache = open_cache(backend.clone());
    let upload = || cache.upload_object(KEY, UploadSource::Bytes(contents.clone()), context);
    let missing_key = StorageError::MissingDataKey { key: KEY.into() };
    assert_eq!(upload().await, Err(missing_key.clone()));
    let object = cache.open_object(KEY, 0).with_data_key(data_key);
    upload().await.unwrap();
    while !object.is_on_disk(0..length) {
        tokio::task::yield_now().await;
    }
    cache.close_disk().await;
    let cached = std::fs::read(directory.path().join("blocks.data")).unwrap();
    for stored in [cached.into(), backend.get_object(KEY).unwrap()] {
        assert!(
            stored.len() > contents.len() && !stored.windows(9).any(|bytes| bytes == b"plaintext")
        );
    }

    // The store is empty, so only the disk can answer.
    let object = open_cache(Arc::default()).open_object(KEY, length);
    let ranges = [5000..5001, 250_000..length];
    assert_eq!(object.fetch_ranges(&ranges, context).await, Err(missing_key));
    let expected = vec![contents.slice(5000..5001), contents.slice(250_000..)];
    assert_eq!(object.with_data_key(data_key).fetch_ranges(&ranges, context).await, Ok(expected));
}
