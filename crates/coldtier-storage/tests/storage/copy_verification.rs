//! A copy succeeds only if its destination is readable.

use coldtier_storage::backend::Operation;
use coldtier_storage::{RequestClass, StorageError, UploadSource, keys};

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
        cache.upload(&source, UploadSource::Bytes(generate_bytes(0, MIB)), &context).await.unwrap();
        let damaged_key = keys::list_stored_keys(&source, MIB).pop().unwrap();
        let mut bytes = store.memory.get_object(&damaged_key).unwrap().to_vec();
        match is_truncated {
            true => bytes.truncate(4104),
            false => bytes[100_000] ^= 1,
        }
        store.memory.put_object(&damaged_key, bytes.into());
        let result = cache.copy(&source, &destination, MIB, &context).await;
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
    cache.copy(KEY, "0000/copy/a", MIB, &context).await.unwrap();
    fixture.check_fetch(&cache.open("0000/copy/a", MIB), &[0..MIB]).await;
}
