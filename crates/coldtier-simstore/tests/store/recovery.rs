use coldtier_simstore::{Profile, SimulatedStore, StartError};
use object_store::ObjectStoreExt;

use crate::fixture::{Fixture, generate_bytes, wait_until};

#[tokio::test]
async fn restart_keeps_objects_and_removes_unreferenced_files() {
    let fixture = Fixture::start_store().await;
    let etag = fixture.put_bytes("file", generate_bytes(5000)).await;
    fixture.put_bytes("inline", "value").await;
    fixture.put_bytes("deleted", generate_bytes(6000)).await;
    fixture.client.delete(&"deleted".into()).await.unwrap();
    std::fs::write(fixture.directory.path().join("blobs/ff/100000000ff"), "uncommitted").unwrap();

    let fixture = fixture.restart_store().await;
    wait_until(async || fixture.count_blob_files() == 1).await;
    assert_eq!(fixture.get_bytes("file").await.unwrap(), generate_bytes(5000));
    assert_eq!(fixture.get_bytes("inline").await.unwrap(), "value");
    let counters = fixture.admin.get_counters().await.unwrap();
    assert_eq!((counters.object_count, counters.stored_bytes), (2, 5005));
    fixture.swap_bytes("file", "next", Some(&etag)).await.unwrap();
}

#[tokio::test]
async fn refuses_a_directory_that_another_store_uses() {
    let fixture = Fixture::start_store().await;
    let second = SimulatedStore::start_local(fixture.directory.path(), Profile::Instant).await;
    assert!(matches!(second, Err(StartError::Open { .. })));
}
