//! The messages between nodes, their authentication and their transport. Nothing here selects a route.

mod authentication;
mod client;
mod message;
mod signature;
mod store_proof;
mod transport;

pub use authentication::{
    ControlToken, PeerRejection, PeerRequest, REJECTION_HEADER, compute_control_token, sign_request,
};
pub(crate) use client::SigningClient;
pub use message::CONTROL_PATH;
pub(crate) use message::{Message, Status, select_control_options};
pub use signature::SIGNATURE_HEADER;
pub(crate) use signature::compute_token_tag;
pub(crate) use store_proof::{
    StoreProofs, create_record_context, create_request_context, list_keys,
};
pub use transport::{ControlOptions, PeerTransport, SmallPackets, TransportError};
