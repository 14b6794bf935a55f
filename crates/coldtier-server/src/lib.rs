//! HTTP API, forwarding, authentication and metrics.
//!
//! From the bottom up: [`api`] serves a request on this node, `net` has the sockets, `rpc` the
//! messages between nodes, and `routing` selects the node, helped by `replication` and `handover`.
//! `scatter` runs one query of a large namespace on many nodes, and `union` one of several namespaces.

pub mod api;
mod builders;
mod connection_memory;
mod handover;
mod health_checks;
mod key_service;
mod memory_governor;
mod metering;
mod net;
mod node;
mod recovery_args;
mod reload;
mod replication;
mod routing;
mod rpc;
mod scatter;
mod serve;
mod union;

pub use coldtier_engine::SPLIT_UPSERTS_HINT;
pub use coldtier_index::model::limits::VECTOR_ELEMENT_MAGNITUDE_MAX;
pub use coldtier_index::text::is_stemming;
pub use coldtier_runtime::LoadConfig;
pub use key_service::EncryptionArgs;
pub use metering::UsageArgs;
pub use net::socket::ClientConnection;
pub use net::tls::{TlsArgs, TlsError};
pub use node::{Node, NodeConfig};
pub use routing::NodeService;
pub use scatter::ScatterMetrics;
pub use serve::{ServeArgs, ServeError, serve};
