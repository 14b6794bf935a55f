//! Command-line options of the store.
#![allow(unused_variables)]
use crate::Backend;
use coldtier_runtime::Runtime;
use std::sync::Arc;

/// The object-store options of a node. Use with `#[command(flatten)]`.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// Object store as s3://BUCKET/PREFIX[?endpoint=URL]. Repeat to spread keys over buckets.
    #[arg(long = "store", env = "COLDTIER_STORE", value_delimiter = ',', required = true)]
    pub stores: Vec<String>,
}

/// The store cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {}

impl StoreArgs {
    /// Builds the backend and verifies the store.
    pub async fn connect(&self, runtime: &Runtime) -> Result<Arc<dyn Backend>, SetupError> {
        todo!()
    }
}
