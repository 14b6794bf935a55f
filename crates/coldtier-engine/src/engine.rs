#![allow(unused_variables, missing_docs)]
use crate::*;
use coldtier_index::model::{QueryRequest, WriteRequest};
use coldtier_runtime::Runtime;
use coldtier_storage::{BlockCache, Storage};
use std::sync::Arc;

/// The namespaces of one node.
#[derive(Clone)]
pub struct Engine;

impl Engine {
    /// Creates an engine and starts its sweep, which stops when the last clone is dropped.
    pub fn start(
        config: EngineConfig,
        runtime: Runtime,
        storage: Storage,
        block_cache: BlockCache,
        ownership: Arc<dyn Ownership>,
    ) -> Self {
        todo!()
    }
    /// Correct on any node; without storage requests only on the owner.
    pub async fn execute_query(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
        consistency: Consistency,
    ) -> Result<QueryOutcome> {
        todo!()
    }
    /// Describes the rounds and reads of the query on a cold node.
    pub async fn explain_query(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
    ) -> Result<String> {
        todo!()
    }
    pub async fn measure_recall(
        &self,
        name: &NamespaceName,
        request: RecallRequest,
    ) -> Result<Vec<RecallSample>> {
        todo!()
    }
    /// Also serves the schema and inspect routes.
    pub async fn get_metadata(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        todo!()
    }
    /// Reads the head and starts prefetching the segments.
    pub async fn warm_cache(&self, name: &NamespaceName) -> Result<()> {
        todo!()
    }
    pub async fn list_namespaces(
        &self,
        prefix: &str,
        cursor: Option<&str>,
        page_size: usize,
    ) -> Result<NamespacePage> {
        todo!()
    }
    /// Also serves schema updates (`create_namespace: Some(false)`).
    pub async fn write_rows(
        &self,
        name: &NamespaceName,
        request: WriteRequest,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        todo!()
    }
    /// Serves both copy and branch.
    pub async fn copy_namespace(
        &self,
        source: &NamespaceName,
        destination: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        todo!()
    }
    pub async fn delete_namespace(
        &self,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        todo!()
    }
    pub async fn set_read_only(
        &self,
        name: &NamespaceName,
        read_only: bool,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        todo!()
    }
    /// Drops every cached head and block.
    pub async fn drop_caches(&self) {
        todo!()
    }
    pub fn get_metrics(&self) -> EngineMetrics {
        todo!()
    }
}
