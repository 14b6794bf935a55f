//! Multipart uploads. An upload and its parts are ordinary objects in the bucket with the empty
//! name, which no request can address, so they are as durable as any other object.

use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;

use super::record::{Content, compute_digest};
use super::{ListItem, ListRequest, Precondition, Record, Store, StoreError, StoredHeaders};

const PART_LENGTH_MIN: u64 = 5 * 1024 * 1024;

impl Store {
    /// Returns the id of a new upload to `path`.
    pub(crate) async fn create_upload(
        self: &Arc<Self>,
        path: &str,
        headers: StoredHeaders,
    ) -> Result<String, StoreError> {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let upload_path = get_upload_path(path, &upload_id);
        self.put_object(upload_path, Bytes::new(), headers, Precondition::None).await?;
        Ok(upload_id)
    }

    pub(crate) async fn put_part(
        self: &Arc<Self>,
        path: &str,
        upload_id: &str,
        part_number: u16,
        content: Bytes,
    ) -> Result<Record, StoreError> {
        let upload_path = get_upload_path(path, upload_id);
        let part_path = format!("{upload_path}{part_number}");
        let record = self.write_blob_record(content, Vec::new()).await?;
        let record = self.commit_record(part_path.clone(), record, Precondition::None).await?;
        // Checked last, so that a part that races with an abort is removed by one of the two.
        if self.run_blocking(move |store| store.index.get_record(&upload_path)).await?.is_none() {
            self.delete_objects([part_path]).await?;
            return Err(StoreError::NoSuchUpload);
        }
        Ok(record)
    }

    /// Publishes the concatenation of `parts`, given by number and ETag, without copying bytes.
    pub(crate) async fn complete_upload(
        self: &Arc<Self>,
        path: String,
        upload_id: &str,
        parts: Vec<(u16, String)>,
        precondition: Precondition,
    ) -> Result<Record, StoreError> {
        let upload_path = get_upload_path(&path, upload_id);
        let record = self.run_syncing(move |store| store.link_parts(&upload_path, &parts)).await?;
        let record = self.commit_record(path.clone(), record, precondition).await?;
        self.remove_upload(&path, upload_id).await?;
        Ok(record)
    }

    /// Removes an upload and its parts; a missing upload is not an error.
    pub(crate) async fn remove_upload(
        self: &Arc<Self>,
        path: &str,
        upload_id: &str,
    ) -> Result<(), StoreError> {
        let prefix = get_upload_path(path, upload_id);
        self.delete_objects([prefix.clone()]).await?;
        let request = ListRequest {
            prefix,
            delimiter: String::new(),
            start: Vec::new(),
            item_count_max: usize::MAX,
        };
        let (parts, _) = self.list_objects(request).await?;
        self.delete_objects(
            parts
                .into_iter()
                .map(|(ListItem::Object { path, .. } | ListItem::CommonPrefix { path })| path),
        )
        .await
    }

    fn link_parts(&self, upload_path: &str, parts: &[(u16, String)]) -> Result<Record, StoreError> {
        let upload = self.index.get_record(upload_path)?.ok_or(StoreError::NoSuchUpload)?;
        let mut blobs = Vec::new();
        let mut etags = String::new();
        let mut length = 0;
        for (index, &(part_number, ref etag)) in parts.iter().enumerate() {
            let part = self
                .index
                .get_record(&format!("{upload_path}{part_number}"))?
                .filter(|part| part.has_etag(etag))
                .ok_or(StoreError::InvalidPart { part_number })?;
            if part.length < PART_LENGTH_MIN && index + 1 < parts.len() {
                return Err(StoreError::PartTooSmall { part_number, length: part.length });
            }
            blobs.extend_from_slice(part.get_blobs());
            etags.push_str(&part.etag);
            length += part.length;
        }
        Ok(Record {
            etag: format!("\"{}-{}\"", compute_digest(etags.as_bytes()), parts.len()),
            length,
            modified: SystemTime::now(),
            headers: upload.headers,
            content: Content::Blobs(self.blobs.link_blobs(&blobs)?),
        })
    }
}

/// Has a fixed length, so that no upload id can address a part or another upload.
fn get_upload_path(path: &str, upload_id: &str) -> String {
    format!("/{}{}/", compute_digest(path.as_bytes()), compute_digest(upload_id.as_bytes()))
}
