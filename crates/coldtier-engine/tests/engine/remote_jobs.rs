//! The cancellation of a merge on another node.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_engine::*;
use coldtier_index::plan::SegmentName;

use crate::harness::*;

/// Fails each merge, and answers no cancellation.
#[derive(Clone, Default)]
struct HangingBuilder {
    has_cancellation: Arc<AtomicBool>,
}

#[async_trait]
impl BuildClient for HangingBuilder {
    fn is_busy(&self) -> bool {
        true
    }

    async fn find_builder(&self, _: &str, _: u64) -> Option<Arc<dyn Builder>> {
        Some(Arc::new(self.clone()))
    }

    async fn offer_upserts(&self, _: &str, _: UpsertJob) -> Option<Arc<dyn Builder>> {
        None
    }
}

#[async_trait]
impl Builder for HangingBuilder {
    async fn run_merge(&self, _: MergeJob) -> Result<MergeOutput, String> {
        Err("injected failure".into())
    }

    async fn run_upserts(&self, _: SegmentName, _: Bytes) -> Result<UpsertOutput, String> {
        Err("injected failure".into())
    }

    async fn cancel_job(&self, _: &NamespaceName, _: SegmentName) {
        self.has_cancellation.store(true, Ordering::Relaxed);
        std::future::pending().await
    }
}

/// After an exchange of slots, two nodes can each cancel a job of one namespace on the other.
#[tokio::test(start_paused = true)]
async fn node_answers_a_cancellation_while_its_own_is_pending() {
    let (builder, peer) = (HangingBuilder::default(), TestNode::start_owner().await);
    let config = EngineConfig { delegated_merge_bytes_min: 0, ..create_config() };
    let node = peer.start_delegator(config, Arc::new(builder.clone())).activate().await;
    for ids in [0..300, 300..600] {
        node.write_rows(create_upsert(ids)).await.unwrap();
    }
    sleep_seconds(30).await;
    assert!(builder.has_cancellation.load(Ordering::Relaxed));

    let cancellation = node.engine.cancel_job(&node.name, SegmentName { generation: 0, nonce: 1 });
    tokio::time::timeout(Duration::from_secs(1), cancellation).await.unwrap();
    // The other node may still store its output.
    let error = node.engine.purge_namespace(&node.name).await.unwrap_err();
    assert!(error.to_string().contains("repeat the purge"), "{error}");
}
