//! An object store in memory.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use super::{Backend, BackendError, ETag, ObjectEntry, Operation, PutCondition, Request, Response};

/// An object store with S3's semantics and no latency, for tests and simulation. As on S3, an
/// ETag is a hash of the contents.
#[derive(Default)]
pub struct MemoryBackend {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, (Bytes, ETag)>,
    uploads: BTreeMap<String, BTreeMap<usize, Bytes>>,
    upload_count: u64,
}

impl MemoryBackend {
    /// Creates an empty store.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns all keys in ascending order.
    pub fn list_keys(&self) -> Vec<String> {
        self.state.lock().objects.keys().cloned().collect()
    }

    /// Returns the stored bytes of `key`.
    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.state.lock().objects.get(key).map(|(bytes, _)| bytes.clone())
    }

    /// Replaces the stored bytes of `key`.
    pub fn put_object(&self, key: &str, bytes: Bytes) {
        self.state.lock().insert_object(key.to_owned(), bytes);
    }

    /// Executes `request` synchronously.
    pub fn apply_request(&self, request: Request) -> Result<Response, BackendError> {
        let Request { key, operation, .. } = request;
        let mut state = self.state.lock();
        match operation {
            Operation::Get { range, if_none_match } => {
                return state.read_object(&key, range, if_none_match);
            }
            Operation::Put { body, condition } => {
                state.check_condition(&key, &condition)?;
                return Ok(Response::Stored(state.insert_object(key, body)));
            }
            Operation::List { start_after, page_token, limit } => {
                return Ok(state.list_objects(&key, page_token.or(start_after).as_deref(), limit));
            }
            Operation::CreateUpload => {
                state.upload_count += 1;
                let upload_id = state.upload_count.to_string();
                state.uploads.insert(upload_id.clone(), BTreeMap::new());
                return Ok(Response::UploadCreated(upload_id));
            }
            Operation::UploadPart { upload_id, part_index, body } => {
                let etag = compute_etag(&body);
                let parts = state.uploads.get_mut(&upload_id).ok_or(BackendError::NotFound)?;
                parts.insert(part_index, body);
                return Ok(Response::Stored(etag));
            }
            Operation::CompleteUpload { upload_id, parts } => {
                let uploaded = state.uploads.remove(&upload_id).ok_or(BackendError::NotFound)?;
                if !uploaded.values().map(compute_etag).eq(parts) {
                    return Err(BackendError::Refused(format!(
                        "upload {upload_id} has other parts"
                    )));
                }
                let bodies: Vec<Bytes> = uploaded.into_values().collect();
                let bytes = Bytes::from(bodies.concat());
                let etag =
                    ETag::new(format!("\"{:016x}-{}\"", XxHash3_64::oneshot(&bytes), bodies.len()));
                state.objects.insert(key, (bytes, etag));
            }
            Operation::AbortUpload { upload_id } => drop(state.uploads.remove(&upload_id)),
            Operation::Delete => drop(state.objects.remove(&key)),
            Operation::Copy { source_key } => {
                let object = state.objects.get(&source_key).ok_or(BackendError::NotFound)?.clone();
                state.objects.insert(key, object);
            }
        }
        Ok(Response::Empty)
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        self.apply_request(request)
    }
}

impl State {
    fn read_object(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        if_none_match: Option<ETag>,
    ) -> Result<Response, BackendError> {
        let (bytes, etag) = self.objects.get(key).ok_or(BackendError::NotFound)?;
        if if_none_match.as_ref() == Some(etag) {
            return Ok(Response::NotModified);
        }
        let length = bytes.len() as u64;
        let bytes = match range {
            None => bytes.clone(),
            Some(range) if range.start < range.end.min(length) => {
                bytes.slice(range.start as usize..range.end.min(length) as usize)
            }
            Some(_) => return Err(BackendError::RangeNotSatisfiable),
        };
        Ok(Response::Object { bytes, etag: etag.clone(), object_length: length })
    }

    fn check_condition(&self, key: &str, condition: &PutCondition) -> Result<(), BackendError> {
        match (condition, self.objects.get(key)) {
            (PutCondition::Always, _) | (PutCondition::IfAbsent, None) => Ok(()),
            (PutCondition::IfMatch(expected), Some((_, etag))) if expected == etag => Ok(()),
            (PutCondition::IfMatch(_), None) => Err(BackendError::NotFound),
            _ => Err(BackendError::PreconditionFailed),
        }
    }

    fn insert_object(&mut self, key: String, bytes: Bytes) -> ETag {
        let etag = compute_etag(&bytes);
        self.objects.insert(key, (bytes, etag.clone()));
        etag
    }

    fn list_objects(&self, prefix: &str, start_after: Option<&str>, limit: usize) -> Response {
        let start = match start_after {
            Some(key) if key >= prefix => Bound::Excluded(key),
            _ => Bound::Included(prefix),
        };
        let mut matches = self
            .objects
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, (bytes, etag))| ObjectEntry {
                key: key.clone(),
                length: bytes.len() as u64,
                modified_at_ms: None,
                etag: Some(etag.clone()),
            });
        let entries: Vec<_> = matches.by_ref().take(limit).collect();
        let next_page_token = matches.next().and(entries.last()).map(|entry| entry.key.clone());
        Response::Listing { entries, next_page_token }
    }
}

fn compute_etag(bytes: &Bytes) -> ETag {
    ETag::new(format!("\"{:016x}\"", XxHash3_64::oneshot(bytes)))
}
