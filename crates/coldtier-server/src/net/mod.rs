//! Sockets: the listener, TLS, and the connections to peers.

pub(crate) mod address;
mod channel;
mod connector;
pub(crate) mod listener;
pub(crate) mod socket;
pub(crate) mod tls;
pub(crate) mod transport;
