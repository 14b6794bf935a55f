//! HTTP API, forwarding, authentication and metrics.

mod address;
pub mod api;
mod handover;
mod listener;
mod memory_governor;
mod node;
mod reload;
mod replication;
mod routing;
mod serve;
mod socket;
mod tls;
mod transport;

pub use coldtier_engine::SPLIT_UPSERTS_HINT;
pub use coldtier_index::model::limits::DOCUMENT_BYTES_MAX;
pub use coldtier_index::text::is_stemming;
pub use coldtier_runtime::LoadConfig;
pub use node::{Node, NodeConfig};
pub use routing::{ClientConnection, NodeService};
pub use serve::{ServeArgs, ServeError, serve};
pub use tls::{TlsArgs, TlsError};
