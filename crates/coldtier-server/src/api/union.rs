//! What the API needs to answer a query of several namespaces.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_engine::{Consistency, NamespaceName, QueryOutcome};
use coldtier_index::model::{Filter, QueryRequest};
use coldtier_runtime::Ticket;
use http::HeaderMap;

use super::error::Result;

/// The field of a row that names its namespace. It is the first attribute.
pub(crate) const NAMESPACE_FIELD: &str = "$namespace";

/// A namespace that shadows another one in a query.
pub(crate) struct Overlay {
    pub(crate) name: NamespaceName,
    /// A row hides the rows of the base that have its value of this attribute.
    pub(crate) shadow_by: String,
    /// A row in which this attribute is true only hides others.
    pub(crate) tombstone_attribute: Option<String>,
}

/// A namespace of a query, as its overlay shows it.
pub(crate) struct UnionTarget {
    pub(crate) name: NamespaceName,
    pub(crate) overlay: Option<Overlay>,
}

impl UnionTarget {
    pub(crate) fn list_names(&self) -> impl Iterator<Item = &NamespaceName> {
        std::iter::once(&self.name).chain(self.overlay.as_ref().map(|overlay| &overlay.name))
    }
}

/// An authorized query of several namespaces.
pub(crate) struct UnionQuery<'a> {
    /// At least one, in the order of their names.
    pub(crate) targets: Vec<UnionTarget>,
    pub(crate) request: Arc<QueryRequest>,
    /// The filter of the client's token.
    pub(crate) visible_rows: Option<&'a Filter>,
    /// The namespace for which the request was routed to this node.
    pub(crate) served_name: Option<&'a NamespaceName>,
    /// Only its staleness applies to the other namespaces.
    pub(crate) consistency: Consistency,
    pub(crate) headers: &'a HeaderMap,
    pub(crate) ticket: &'a Ticket,
}

impl UnionQuery<'_> {
    pub(crate) fn list_names(&self) -> impl Iterator<Item = &NamespaceName> {
        self.targets.iter().flat_map(UnionTarget::list_names)
    }
}

/// An answered [`UnionQuery`].
pub(crate) struct UnionOutcome {
    /// Its version and schema are those of the first target.
    pub(crate) outcome: QueryOutcome,
    pub(crate) snapshot_versions: BTreeMap<NamespaceName, u64>,
    pub(crate) live_bytes: Vec<(NamespaceName, u64)>,
}

/// Reaches the servers of other namespaces.
#[async_trait]
pub(crate) trait UnionService: Send + Sync {
    /// Coordinates `query`.
    async fn execute_union(self: Arc<Self>, query: &UnionQuery<'_>) -> Result<UnionOutcome>;

    /// Answers a coordinator's request for a session of namespace `name`.
    async fn open_session(
        &self,
        name: &NamespaceName,
        body: &[u8],
        consistency: Consistency,
        ticket: &Ticket,
    ) -> Result<Bytes>;
}
