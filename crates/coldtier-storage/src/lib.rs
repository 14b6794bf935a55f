//! Object-store client, request scheduler and block cache.
//!
//! | Layer | Job |
//! |---|---|
//! | [`keys`] | The layout of keys in the store |
//! | [`Backend`] | One attempt of one request |
//! | [`Storage`] | Scheduling, retries, hedging and metrics |
//! | `object` | Immutable objects as checksummed pages and stripes: reads, uploads and [copies](ObjectCopier) |
//! | [`BlockCache`] | Their ranges, from memory, disk or the store |

pub mod backend;
mod cache;
mod context;
mod error;
pub mod keys;
mod kms;
mod metrics;
mod object;
mod scheduler;
mod setup;
mod storage;

pub use backend::{
    Backend, BackendError, BucketRouter, ETag, MemoryBackend, ObjectEntry, S3Backend, S3Config,
    S3Credentials,
};
pub use cache::{
    BlockCache, CacheConfig, CacheMetrics, CachedObject, DiskCacheConfig, LoadPolicy, UploadSource,
};
pub use context::{Activity, RequestClass, RequestContext, RequestCounters};
pub use error::StorageError;
pub use kms::KmsClient;
pub use metrics::{ClassMetrics, OperationMetrics, StorageMetrics};
pub use object::{ObjectCopier, PipeReader, PipeWriter, confirm_corruption, create_upload_pipe};
pub use scheduler::StorageConfig;
pub use setup::{
    SetupError, StoreArgs, StoreLocation, check_existing_store, connect_store, read_store_id,
    verify_store,
};
pub use storage::{GetOutcome, Storage, SwapOutcome};
