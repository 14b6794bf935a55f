//! Multiplexes the small requests to a peer on one connection, a *channel*. See
//! `journal/peer-channels.md`.
//!
//! A channel starts as an HTTP upgrade, and then carries [frames](frame). Those that are queued
//! together take one system call. Requests and responses keep their signatures, so a channel only
//! replaces the connection of a request, and the sender uses an HTTP connection whenever it has no
//! suitable channel:
//!
//! | Case | Reason |
//! |---|---|
//! | A membership message | Request load must not delay it |
//! | A forwarded write | Its receiver observes the connection |
//! | A request above 64 KiB | It would delay the others |
//! | A response above 128 KiB | The same. It is [deferred](deferred), and the sender fetches it |
//! | Nothing has arrived for 20 ms since a request | A packet or the connection may be lost |
//! | The peer gets few requests, drains, or has refused the upgrade | |

mod client;
mod connection;
mod deferred;
mod frame;
mod server;

pub(super) use client::{ChannelPool, ChannelReply};
pub(super) use deferred::DeferredResponses;
pub(super) use server::{ListenerPhase, serve_channel};

/// The first ALPN name that a channel offers. It is never selected.
pub(super) const CHANNEL_PROTOCOL: &[u8] = b"coldtier-channel";

/// The first bytes of a channel. If a proxy rewrites them, the request gets a 404.
pub(super) const UPGRADE_REQUEST: &[u8] = b"GET /internal/channel HTTP/1.1\r\nhost: coldtier\r\n\
    connection: upgrade\r\nupgrade: coldtier-channel/1\r\n\r\n";
const UPGRADE_RESPONSE: &[u8] = b"HTTP/1.1 101 Switching Protocols\r\n\
    connection: upgrade\r\nupgrade: coldtier-channel/1\r\n\r\n";
