//! Reads heads and lists slots as they are stored, in a primary store or in a backup.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Runtime;
use coldtier_storage::{
    Backend, BucketRouter, GetOutcome, RequestClass, RequestContext, Storage, StorageConfig, keys,
};

pub use crate::catalog::slot_lister::SLOT_GROUP_COUNT;
pub(crate) use crate::catalog::slot_lister::{
    NamespaceListing, SlotLister, SlotListing, list_group_slots,
};
use crate::head::{Head, HeadSegment, LOST_DELETIONS_REASON, ObjectName, StoredHead};
use crate::{EngineError, NamespaceName, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn open_storage(buckets: Vec<Arc<dyn Backend>>, runtime: &Runtime) -> Storage {
    Storage::new(Arc::new(BucketRouter::new(buckets)), runtime.clone(), StorageConfig::default())
}

/// Creates the context of small requests to a store whose client serves no query.
pub(crate) fn create_store_context(runtime: &Runtime) -> RequestContext {
    RequestContext::new(RequestClass::Foreground, 0, runtime.now() + REQUEST_TIMEOUT)
}

/// Returns the head of namespace `name`; the default one if it is absent.
pub(crate) async fn read_head(
    storage: &Storage,
    name: &NamespaceName,
    known_segments: &[HeadSegment],
    context: &RequestContext,
) -> Result<Arc<StoredHead>> {
    let (key, mut reason) = (keys::get_head_key(name.as_str()), String::new());
    // The first response may have been damaged in transit.
    for _ in 0..2 {
        let GetOutcome::Found { bytes, etag } = storage.get_object(&key, None, context).await?
        else {
            return Ok(Arc::default());
        };
        match Head::decode(name, &bytes, known_segments).map_err(|error| error.to_string()) {
            Ok(mut head) => {
                if head.load_deletions(storage, name, &Head::default(), context).await? {
                    return Ok(StoredHead::new(head, etag, bytes.len() as u64));
                }
                reason = LOST_DELETIONS_REASON.into();
            }
            Err(error) => reason = error,
        }
    }
    Err(EngineError::CorruptHead { key, reason })
}

impl Head {
    /// Returns every object that this head needs, except its marker. Those in the page format have
    /// their length, and the others end with their checksum.
    pub(super) fn list_required_objects(&self) -> BTreeMap<ObjectName, Option<u64>> {
        let table = &self.log.extension.checkpoints;
        let live = self.contents.iter().flat_map(|contents| contents.list_objects());
        let paged = live.chain(table.restore_points.list_data_objects());
        let all = table.list_objects().map(|object| (object, None));
        all.chain(paged.map(|(object, length)| (object, Some(length)))).collect()
    }
}
