//! Spreads keys over buckets.

use std::sync::Arc;

use async_trait::async_trait;
use twox_hash::XxHash3_64;

use super::{Backend, BackendError, Operation, Request, Response};
use crate::keys::{parse_marker_bucket, parse_member_key};

/// Selects a bucket by a key's first path component, so that a listing never spans buckets. The
/// members of a striped object follow its bucket, so that they are copied within buckets if it is.
pub struct BucketRouter {
    buckets: Vec<Arc<dyn Backend>>,
}

impl BucketRouter {
    /// Creates a router. The count and order of `buckets` are part of the stored format; see
    /// [`verify_store`](crate::verify_store).
    ///
    /// # Panics
    /// If `buckets` is empty.
    pub fn new(buckets: Vec<Arc<dyn Backend>>) -> Self {
        assert!(!buckets.is_empty(), "a store needs at least one bucket");
        Self { buckets }
    }
}

impl Operation {
    /// Returns the key that selects the bucket of this operation on `key`. The prefix of a listing
    /// selects none if it lacks a whole first component, so that goes to the bucket of its start.
    pub fn get_routing_key<'a>(&'a self, key: &'a str) -> &'a str {
        match self {
            Self::List { start_after: Some(start_key), .. } if !key.contains('/') => start_key,
            _ => key,
        }
    }
}

#[async_trait]
impl Backend for BucketRouter {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        let bucket_index = self.select_bucket(request.operation.get_routing_key(&request.key));
        if let Operation::Copy { source_key } = &request.operation
            && self.select_bucket(source_key) != bucket_index
        {
            return Err(BackendError::Refused(format!("source {source_key} is in another bucket")));
        }
        self.buckets[bucket_index].execute(request).await
    }

    fn count_buckets(&self) -> usize {
        self.buckets.len()
    }

    fn is_bucket_verified(&self, bucket_index: usize) -> bool {
        self.buckets[bucket_index].is_bucket_verified(0)
    }

    fn get_time_bounds(&self) -> Option<(i64, i64)> {
        self.buckets[0].get_time_bounds()
    }

    fn select_bucket(&self, key: &str) -> usize {
        if let Some(bucket_index) = parse_marker_bucket(key) {
            return bucket_index % self.buckets.len();
        }
        let (key, member_index) = parse_member_key(key).unwrap_or((key, 0));
        let component = key.split_once('/').map_or(key, |(component, _)| component);
        let home_index =
            (XxHash3_64::oneshot(component.as_bytes()) % self.buckets.len() as u64) as usize;
        (home_index + member_index) % self.buckets.len()
    }
}
