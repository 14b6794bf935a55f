//! HTTP API, forwarding, authentication and metrics.

pub mod api;
mod listener;
mod memory_governor;
mod node;
mod reload;
mod routing;
mod serve;
mod socket;
mod tls;
mod transport;

pub use node::{Node, NodeConfig};
pub use routing::{ClientConnection, FairnessConfig};
pub use serve::{ServeArgs, ServeError, serve};
pub use tls::{TlsArgs, TlsError};
