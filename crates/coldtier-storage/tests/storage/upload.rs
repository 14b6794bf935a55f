use std::io::Write;
use std::time::Duration;

use coldtier_storage::backend::Operation;
use coldtier_storage::{
    BackendError, RequestClass, StorageError, UploadSource, create_upload_pipe,
};
use tokio::task::spawn_blocking;

use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, KEY, MIB, generate_bytes, run_background_tasks};

const LENGTH: u64 = 20 * MIB + 1;

#[tokio::test]
async fn piped_upload_fills_both_tiers_despite_a_lost_completion() {
    let (store, directory) = (ModelStore::new(), tempfile::tempdir().unwrap());
    store.set_script(|request| match request.operation {
        Operation::CompleteUpload { .. } => Behavior::LoseResponse,
        _ => Behavior::NORMAL,
    });
    let (client, contents) = (Client::new(store.clone()), generate_bytes(0, LENGTH));
    let ((mut writer, reader), source) = (create_upload_pipe(LENGTH), contents.clone());
    spawn_blocking(move || writer.write_all(&source).and_then(|()| writer.finish()));
    let cache = client.create_cache(64 * MIB, Some((directory.path(), 64 * MIB)));
    let context = client.create_context(RequestClass::Bulk);
    cache.upload_object(KEY, UploadSource::Pipe(reader), &context).await.unwrap();
    run_background_tasks().await;
    assert!(cache.open_object(KEY, LENGTH).get_range(0..LENGTH).unwrap() == contents);
    assert_eq!(cache.get_metrics().disk_bytes, store.memory.get_object(KEY).unwrap().len() as u64);
}

#[tokio::test(start_paused = true)]
async fn unanswered_completion_is_repeated_before_the_deadline() {
    let (store, mut fault) = (ModelStore::new(), Some(Behavior::HANG));
    store.set_script(move |request| {
        let is_completion = matches!(request.operation, Operation::CompleteUpload { .. });
        fault.take_if(|_| is_completion).unwrap_or(Behavior::NORMAL)
    });
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Bulk));
    cache
        .upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context)
        .await
        .unwrap();
    assert_eq!(store.memory.list_keys(), [KEY]);
}

#[tokio::test(start_paused = true)]
async fn upload_that_was_deleted_is_a_transient_failure() {
    for class in [RequestClass::Bulk, RequestClass::Foreground] {
        let store = ModelStore::new();
        store.set_script(|request| match request.operation {
            Operation::CompleteUpload { .. } => Behavior::Fail(BackendError::NotFound),
            _ => Behavior::NORMAL,
        });
        let client = Client::new(store);
        let (cache, context) = (client.create_cache(0, None), client.create_context(class));
        let result = cache
            .upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context)
            .await;
        assert!(matches!(result, Err(StorageError::Unavailable { .. })), "{class:?}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn failed_upload_is_aborted_and_uncached() {
    let store = ModelStore::new();
    store.set_script(|request| match request.operation {
        Operation::UploadPart { part_index: 1, .. } => {
            Behavior::Fail(BackendError::Unknown("".into()))
        }
        _ => Behavior::NORMAL,
    });
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(64 * MIB, None), client.create_context(RequestClass::Foreground));
    let result =
        cache.upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context).await;
    assert!(matches!(result, Err(StorageError::Unavailable { .. })));
    assert!(matches!(
        store.take_requests().pop().unwrap().operation,
        Operation::AbortUpload { .. }
    ));
    assert_eq!(cache.open_object(KEY, LENGTH).get_range(0..1), None);
    assert!(store.memory.list_keys().is_empty());
}

#[tokio::test(start_paused = true)]
async fn upload_is_aborted_after_its_deadline() {
    let store = ModelStore::new();
    store.set_script(|request| match request.operation {
        Operation::UploadPart { .. } => Behavior::HANG,
        _ => Behavior::NORMAL,
    });
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Foreground));
    cache
        .upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context)
        .await
        .unwrap_err();
    assert!(client.runtime.now() >= context.deadline);
    let last_operation = store.take_requests().pop().unwrap().operation;
    assert!(matches!(last_operation, Operation::AbortUpload { .. }));
}

#[tokio::test]
async fn upload_is_aborted_if_its_writer_does_not_finish() {
    let store = ModelStore::new();
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(64 * MIB, None), client.create_context(RequestClass::Bulk));
    let (mut writer, reader) = create_upload_pipe(LENGTH);
    spawn_blocking(move || writer.write_all(&generate_bytes(0, LENGTH)));
    let result = cache.upload_object(KEY, UploadSource::Pipe(reader), &context).await;
    assert_eq!(result, Err(StorageError::IncompleteSource { key: KEY.into() }));
    let last_operation = store.take_requests().pop().unwrap().operation;
    assert!(matches!(last_operation, Operation::AbortUpload { .. }));
    assert_eq!(cache.open_object(KEY, LENGTH).get_range(0..1), None);
    assert!(store.memory.list_keys().is_empty());
}

#[tokio::test(start_paused = true)]
async fn object_of_another_length_is_corrupt() {
    let client = Client::new(ModelStore::new());
    let context = client.create_context(RequestClass::Foreground);
    let source = UploadSource::Bytes(generate_bytes(0, LENGTH));
    client.create_cache(MIB, None).upload_object(KEY, source, &context).await.unwrap();
    let object = client.create_cache(MIB, None).open_object(KEY, LENGTH - 1);
    let result = object.fetch_ranges(&[0..1, 1..2], &context).await;
    assert_eq!(result, Err(StorageError::Corrupt { key: KEY.into(), offset: 0 }));
}

#[tokio::test(start_paused = true)]
async fn cancelled_upload_is_aborted() {
    let store = ModelStore::new();
    let (sender, mut part_requests) = tokio::sync::mpsc::unbounded_channel();
    store.set_script(move |request| match request.operation {
        Operation::UploadPart { .. } if sender.send(()).is_ok() => Behavior::HANG,
        _ => Behavior::NORMAL,
    });
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Bulk));
    tokio::select! {
        _ = cache.upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context) => panic!(),
        _ = part_requests.recv() => {}
    }
    run_background_tasks().await;
    let operation = store.take_requests().pop().unwrap().operation;
    assert!(matches!(operation, Operation::AbortUpload { .. }));
}

#[tokio::test(start_paused = true)]
async fn failed_upload_is_aborted_after_an_outage_of_a_day() {
    let (store, started_at) = (ModelStore::new(), tokio::time::Instant::now());
    let (sender, mut aborts) = tokio::sync::mpsc::unbounded_channel();
    store.set_script(move |request| match request.operation {
        Operation::CreateUpload => Behavior::NORMAL,
        Operation::AbortUpload { .. } if started_at.elapsed() > Duration::from_hours(24) => {
            sender.send(()).unwrap();
            Behavior::NORMAL
        }
        _ => Behavior::Fail(BackendError::NotSent("connection refused".into())),
    });
    let client = Client::new(store);
    let (cache, context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Bulk));
    cache
        .upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context)
        .await
        .unwrap_err();
    tokio::time::sleep(Duration::from_hours(25)).await;
    assert_eq!((aborts.try_recv(), aborts.len()), (Ok(()), 0));
}

#[tokio::test(start_paused = true)]
async fn stopping_aborts_a_running_upload_and_refuses_a_later_one() {
    let store = ModelStore::new();
    let (sender, mut part_requests) = tokio::sync::mpsc::unbounded_channel();
    store.set_script(move |request| match request.operation {
        Operation::UploadPart { .. } if sender.send(()).is_ok() => Behavior::HANG,
        _ => Behavior::NORMAL,
    });
    let client = Client::new(store.clone());
    let (cache, context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Bulk));
    let upload =
        || cache.upload_object(KEY, UploadSource::Bytes(generate_bytes(0, LENGTH)), &context);
    let mut running_upload = Box::pin(upload());
    tokio::select! {
        _ = &mut running_upload => panic!(),
        _ = part_requests.recv() => {}
    }
    client.storage.stop_uploads().await;
    let is_abort = |operation: &Operation| matches!(operation, Operation::AbortUpload { .. });
    assert!(store.take_requests().iter().any(|request| is_abort(&request.operation)));
    assert!(upload().await.is_err_and(|error| error.to_string().contains("stopping")));
}
