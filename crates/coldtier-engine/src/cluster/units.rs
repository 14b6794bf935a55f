//! The workers that search the units of large namespaces.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::query::{BoundRequest, QueryResponse};
use coldtier_runtime::Instant;

use crate::{
    ClusterFormat, ColdSearch, EngineConfig, ReadMode, ReadStatistics, Result, ScatteredHead,
    UnitObject,
};

/// The result of [`UnitClient::delegate_query`].
pub enum Delegation {
    /// Another node has answered.
    Answered(QueryResponse),
    /// The caller runs the query, and holds this guard meanwhile.
    Local(Box<dyn Send + Sync>),
}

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

    /// Runs `request`, which makes `search`, on all segments of `head` on another node, if the link of
    /// this one already carries such searches. It adds what that node has read to `statistics`.
    async fn delegate_query(
        &self,
        head: ScatteredHead,
        request: BoundRequest,
        search: ColdSearch,
        deadline: Instant,
        statistics: &mut ReadStatistics,
    ) -> Delegation;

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
