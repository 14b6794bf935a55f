//! Objects that are spread over throttle partitions and buckets.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::sync::Arc;

use coldtier_storage::backend::Operation;
use coldtier_storage::keys::{self, MEMBER_COUNT};
use coldtier_storage::{
    Backend, BackendError, BucketRouter, LoadPolicy, RequestClass, StorageError, UploadSource,
    create_upload_pipe,
};

use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, MIB, generate_bytes, run_background_tasks, wait_for_prefetch};

struct StripedStore {
    buckets: Vec<Arc<ModelStore>>,
    router: Arc<BucketRouter>,
    client: Client,
}

fn create_key(namespace: &str, stripe_length: u64) -> String {
    keys::get_object_key(namespace, &format!("object.s{stripe_length}"))
}

impl StripedStore {
    fn new(bucket_count: usize) -> Self {
        let buckets = Vec::from_iter((0..bucket_count).map(|_| ModelStore::new()));
        let router = Arc::new(BucketRouter::new(buckets.iter().map(|b| b.clone() as _).collect()));
        Self { buckets, client: Client::new(router.clone()), router }
    }

    async fn upload_object(&self, key: &str, length: u64) -> Result<(), StorageError> {
        let source = UploadSource::Bytes(generate_bytes(0, length));
        let context = self.client.create_context(RequestClass::Foreground);
        self.client.create_cache(0, None).upload_object(key, source, &context).await
    }

    async fn check_contents(&self, key: &str, length: u64) {
        let contents = generate_bytes(0, length);
        for (class, start) in [(RequestClass::Bulk, 0), (RequestClass::Foreground, length / 3)] {
            let object = self.client.create_cache(0, None).open_object(key, length);
            let result =
                object.fetch_ranges(&[start..length], &self.client.create_context(class)).await;
            assert!(result.unwrap() == [contents.slice(start as usize..)], "{key}, {length} bytes");
        }
    }

    fn list_member_keys(&self) -> Vec<String> {
        let stored_keys = self.buckets.iter().flat_map(|bucket| bucket.memory.list_keys());
        stored_keys.filter(|key| keys::parse_member_key(key).is_some()).collect()
    }

    fn get_member_lengths(&self, key: &str) -> BTreeMap<String, u64> {
        let get_length = |member_key: String| {
            let object = self.buckets.iter().find_map(|b| b.memory.get_object(&member_key))?;
            Some((member_key, object.len() as u64))
        };
        (0..MEMBER_COUNT)
            .map(|index| keys::get_member_key(key, index))
            .filter_map(get_length)
            .collect()
    }

    fn count_operations(&self, is_counted: fn(&Operation) -> bool) -> usize {
        let requests = self.buckets.iter().flat_map(|bucket| bucket.take_requests());
        requests.filter(|request| is_counted(&request.operation)).count()
    }
}

#[tokio::test(start_paused = true)]
async fn striped_object_of_any_length_is_spread_read_and_deleted() {
    for (stripe_length, length, member_count) in
        [(4096, 1, 1), (4096, 4097, 2), (8192, 65_536, 8), (8192, 200_001, 8), (MIB, 41 * MIB, 8)]
    {
        let (store, key) = (StripedStore::new(6), create_key("source", stripe_length));
        store.upload_object(&key, length).await.unwrap();
        store.check_contents(&key, length).await;
        let members = store.list_member_keys();
        let partitions = BTreeSet::from_iter(members.iter().map(|key| &key[..1]));
        let buckets =
            BTreeSet::from_iter(members.iter().map(|key| store.router.select_bucket(key)));
        assert_eq!((partitions.len(), buckets.len()), (member_count, member_count.min(6)));

        let context = store.client.create_context(RequestClass::Bulk);
        store.client.storage.delete_object(&key, &context).await.unwrap();
        assert_eq!(store.list_member_keys(), [""; 0]);
    }
}

#[tokio::test]
async fn piped_upload_is_striped() {
    let (store, key, length) = (StripedStore::new(2), create_key("source", MIB), 9 * MIB + 1);
    let (mut writer, reader) = create_upload_pipe(length);
    tokio::task::spawn_blocking(move || {
        writer.write_all(&generate_bytes(0, length)).and_then(|()| writer.finish())
    });
    let context = store.client.create_context(RequestClass::Bulk);
    let cache = store.client.create_cache(0, None);
    cache.upload_object(&key, UploadSource::Pipe(reader), &context).await.unwrap();
    store.check_contents(&key, length).await;
}

#[tokio::test(start_paused = true)]
async fn copy_uploads_nothing_if_the_home_bucket_is_the_same() {
    let (store, source, length) = (StripedStore::new(3), create_key("source", 4096), 50_000);
    store.upload_object(&source, length).await.unwrap();
    let mut cases = BTreeSet::new();
    for index in 0..12 {
        let key = create_key(&format!("copy-{index}"), 4096);
        let context = store.client.create_context(RequestClass::Bulk);
        store.count_operations(|_| true);
        store.client.create_copier().copy_object(&source, &key, length, &context).await.unwrap();
        let is_same_bucket =
            store.router.select_bucket(&source) == store.router.select_bucket(&key);
        let requests =
            Vec::from_iter(store.buckets.iter().flat_map(|bucket| bucket.take_requests()));
        let has_upload = requests.iter().any(|request| match &request.operation {
            Operation::Put { body, .. } | Operation::UploadPart { body, .. } => !body.is_empty(),
            _ => false,
        });
        assert_eq!(!has_upload, is_same_bucket);
        // The node reads each stored byte once: of the copy to verify it, or else of the source.
        let read_key = if is_same_bucket { &key } else { &source };
        let mut read_lengths = BTreeMap::<String, u64>::new();
        for request in requests {
            match request.operation {
                Operation::Get { range, .. } => {
                    let range = range.unwrap();
                    *read_lengths.entry(request.key).or_default() += range.end - range.start;
                }
                Operation::Copy { .. } => {}
                Operation::Put { body, .. } if body.is_empty() => {}
                operation => assert!(!is_same_bucket, "{operation:?}"),
            }
        }
        assert_eq!(read_lengths, store.get_member_lengths(read_key));
        store.check_contents(&key, length).await;
        cases.insert(is_same_bucket);
    }
    assert_eq!(cases.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn failure_of_one_member_aborts_all() {
    let store = StripedStore::new(MEMBER_COUNT);
    store.buckets[3].set_script(|request| match request.operation {
        Operation::UploadPart { .. } => Behavior::Fail(BackendError::Unknown("".into())),
        _ => Behavior::NORMAL,
    });
    store.upload_object(&create_key("source", 4096), 50_000).await.unwrap_err();
    let abort_count = store.count_operations(|o| matches!(o, Operation::AbortUpload { .. }));
    assert_eq!((abort_count, store.list_member_keys().len()), (MEMBER_COUNT, 0));
}

#[tokio::test(start_paused = true)]
async fn member_with_the_contents_of_another_is_corrupt() {
    let (store, key) = (StripedStore::new(1), create_key("source", 4096));
    store.upload_object(&key, 65_536).await.unwrap();
    let [first, second] = [0, 1].map(|index| keys::get_member_key(&key, index));
    let objects = &store.buckets[0].memory;
    objects.put_object(&second, objects.get_object(&first).unwrap());
    let object = store.client.create_cache(0, None).open_object(&key, 65_536);
    let context = store.client.create_context(RequestClass::Bulk);
    let result = object.fetch_ranges(&[0..8192], &context).await;
    assert_eq!(result, Err(StorageError::Corrupt { key: second, offset: 4096 }));
}

#[tokio::test(start_paused = true)]
async fn popular_object_costs_about_one_get_for_each_member_under_throttling() {
    let (store, key, length) = (StripedStore::new(1), create_key("source", MIB), 45 * MIB + 5);
    store.upload_object(&key, length).await.unwrap();
    let (contents, directory) = (generate_bytes(0, length), tempfile::tempdir().unwrap());
    let context = store.client.create_context(RequestClass::Foreground);
    store.client.saturate_partition(&store.buckets[0], &keys::get_member_key(&key, 5)).await;

    let cache = store.client.create_cache(128 * MIB, Some((directory.path(), 128 * MIB)));
    let object = cache.open_object(&key, length);
    let check_query = async |query_index: u64| {
        let starts = (0..8).map(|index| (query_index * 8 + index) * 5_611_953 % (length - 9000));
        let ranges = Vec::from_iter(starts.map(|start| start..start + 9000));
        object.record_use(&[0..length], LoadPolicy::Speculative);
        let expected =
            ranges.iter().map(|range| contents.slice(range.start as usize..range.end as usize));
        assert!(expected.eq(object.fetch_ranges(&ranges, &context).await.unwrap()));
    };
    futures::future::join_all((0..40).map(check_query)).await;
    run_background_tasks().await;
    cache.evict_from_memory(&key);
    assert!(object.fetch_ranges(&[0..length], &context).await.unwrap() == [contents]);
    // The first query reads its own ranges.
    let get_count = store.count_operations(|o| matches!(o, Operation::Get { .. }));
    assert!(get_count <= 3 * MEMBER_COUNT, "{get_count} GETs for 46 stripes");
}

#[tokio::test(start_paused = true)]
async fn load_reads_four_stripes_with_each_get_and_each_byte_once() {
    let (store, key, length) = (StripedStore::new(3), create_key("source", MIB), 90 * MIB + 5);
    store.upload_object(&key, length).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let cache = store.client.create_cache(0, Some((directory.path(), 256 * MIB)));
    let (object, index_start) = (cache.open_object(&key, length), 63 * MIB + 8192);
    object.prefetch(&[index_start..length, 0..index_start]);
    wait_for_prefetch(&object).await;
    let context = store.client.create_context(RequestClass::Foreground);
    let contents = object.fetch_ranges(&[0..length], &context).await.unwrap();
    assert!(contents == [generate_bytes(0, length)]);
    assert_eq!(store.count_operations(|o| matches!(o, Operation::Get { .. })), 3 * MEMBER_COUNT);
    assert_eq!(cache.get_metrics().prefetch_bytes, length);
}
