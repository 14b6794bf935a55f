use bytes::Bytes;
use futures::StreamExt;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::fixture::{Fixture, generate_bytes, wait_until};

const PART_LENGTH: usize = 5 << 20;

async fn upload_parts(
    fixture: &Fixture,
    key: &Path,
    bytes: &Bytes,
    part_length: usize,
) -> (String, Vec<PartId>) {
    let upload_id = fixture.client.create_multipart(key).await.unwrap();
    let mut parts = Vec::new();
    for (index, chunk) in bytes.chunks(part_length).enumerate() {
        let payload = bytes.slice_ref(chunk).into();
        parts.push(fixture.client.put_part(key, &upload_id, index, payload).await.unwrap());
    }
    (upload_id, parts)
}

#[tokio::test]
async fn upload_survives_a_restart_and_appears_only_on_completion() {
    let fixture = Fixture::start_store().await;
    let (key, bytes) = (Path::from("large"), generate_bytes(2 * PART_LENGTH + 100));
    let (upload_id, parts) = upload_parts(&fixture, &key, &bytes, PART_LENGTH).await;
    let fixture = fixture.restart_store().await;
    assert_eq!(fixture.client.list(None).count().await, 0);

    fixture.client.complete_multipart(&key, &upload_id, parts).await.unwrap();
    assert_eq!(fixture.get_bytes("large").await.unwrap(), bytes);
    let (start, end) = (PART_LENGTH - 3, 2 * PART_LENGTH + 3);
    let range = fixture.client.get_range(&key, start as u64..end as u64).await.unwrap();
    assert_eq!(range, bytes[start..end]);
    let counters = fixture.admin.get_counters().await.unwrap();
    assert_eq!((counters.object_count, counters.stored_bytes), (1, bytes.len() as u64));
    wait_until(async || fixture.count_blob_files() == 3).await;
}

#[tokio::test]
async fn refuses_invalid_completions_and_frees_aborted_parts() {
    let fixture = Fixture::start_store().await;
    let key = Path::from("small");
    let (upload_id, parts) = upload_parts(&fixture, &key, &generate_bytes(20), 10).await;
    let get_completion_error = async |parts: &[PartId]| {
        let result = fixture.client.complete_multipart(&key, &upload_id, parts.to_vec()).await;
        result.unwrap_err().to_string()
    };
    assert!(get_completion_error(&parts).await.contains("EntityTooSmall"));
    assert!(get_completion_error(&parts[1..]).await.contains("InvalidPart"));
    fixture.client.abort_multipart(&key, &upload_id).await.unwrap();
    assert!(get_completion_error(&parts[..1]).await.contains("NoSuchUpload"));
    wait_until(async || fixture.count_blob_files() == 0).await;
}
