//! Deletes the proofs, test objects and takeover records that failed nodes have left in the store.

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::{Storage, StorageError};
use futures::{StreamExt, TryStreamExt, stream};

use super::takeover::TakeoverProtocol;
use crate::health::find_test_prefix;
use crate::peer::{StoreProofs, create_record_context, list_keys};
use crate::timing::{PROOF_GRACE_PERIOD, PROOF_SWEEP_INTERVAL};
use crate::view::View;

/// The outage of a bucket can leave hundreds of test objects.
const DELETION_CONCURRENCY: usize = 8;

pub(crate) struct RecordSweeper {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) view: Arc<View>,
    pub(crate) proofs: Arc<StoreProofs>,
    pub(crate) takeover: Arc<TakeoverProtocol>,
}

impl RecordSweeper {
    pub(crate) async fn sweep_proofs(&self) -> Result<(), StorageError> {
        let mut keys = self.proofs.list_proof_keys().await?;
        keys.extend(self.takeover.list_obsolete_takeover_records().await?);
        for bucket_index in 0..self.storage.count_buckets() {
            // The outage of one bucket must not stop the sweep of the others.
            let prefix = find_test_prefix(&self.storage, bucket_index);
            keys.extend(list_keys(&self.runtime, &self.storage, &prefix).await.unwrap_or_default());
        }
        if !keys.is_empty() {
            self.runtime.sleep(PROOF_GRACE_PERIOD).await;
        }
        let delete_key = |key: String| async move {
            self.storage.delete_object(&key, &create_record_context(&self.runtime)).await
        };
        stream::iter(keys).map(Ok).try_for_each_concurrent(DELETION_CONCURRENCY, delete_key).await
    }

    pub(crate) async fn sweep_proofs_periodically(self: Arc<Self>) {
        loop {
            self.runtime.sleep(PROOF_SWEEP_INTERVAL).await;
            if self.view.get_map().find_member_index(self.view.get_incarnation()) == Some(0)
                && let Err(error) = self.sweep_proofs().await
            {
                tracing::warn!(%error, "cannot delete the proofs of failed nodes");
            }
        }
    }
}
