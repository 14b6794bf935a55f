//! The workers that search the units of large namespaces.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::query::{BoundRequest, QueryResponse};
use coldtier_runtime::Instant;

use crate::{
    ClusterFormat, EngineConfig, ReadMode, ReadStatistics, Result, ScatteredHead, UnitObject,
};

/// Chooses the workers of units, and sends them tasks.
#[async_trait]
pub trait UnitClient: Send + Sync {
    /// Answers `request` from all units of `head`. It adds what the workers have read to
    /// `statistics`, also if it fails.
    async fn scatter_query(
        &self,
        head: ScatteredHead,
        request: Arc<BoundRequest>,
        mode: ReadMode,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Result<QueryResponse>;

    /// Makes the workers of `head` start loading its units.
    async fn prefetch_units(&self, head: ScatteredHead);

    /// Gives the future workers of `objects` a bounded time to load them, before a commit adds them
    /// to `head`.
    async fn stage_units(&self, head: ScatteredHead, objects: Vec<UnitObject>);
}

/// What decides whether a namespace uses `client`. Its messages need format version 4.
pub(crate) struct Workers {
    pub(crate) config: Arc<EngineConfig>,
    pub(crate) format: Arc<dyn ClusterFormat>,
    pub(crate) client: Arc<dyn UnitClient>,
}
