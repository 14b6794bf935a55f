//! The health of each peer, of each bucket and of this node.
//!
//! Each peer has one [`PeerHealth`](peer_state::PeerHealth) and each bucket one
//! [`BucketHealth`](bucket_state::BucketHealth). Both are state machines without I/O. The checks
//! perform the I/O and record their results there:
//!
//! | Check | Trigger | Result |
//! |---|---|---|
//! | `links` | A late reply | The route to the peer, or that it is unreachable |
//! | `connection_check` | A failed request that may need a new connection | Whether the peer refuses connections |
//! | `packet_size` | A failed join | Whether this node needs small packets |
//! | `peer_client` | A caller that needs the peer's status | A probe that callers share |
//! | `delay_monitor` | Every heartbeat interval | Whether this node is much slower than its peers |
//! | `bucket_check` | A failed storage request | Whether this node alone cannot write to the bucket |
//!
//! Only a node whose other exchanges are fast takes a late reply for a fault: its `local_delay` extends
//! the timeouts of these checks, and so defers them. A congested node also pays for each check from its
//! [attempt budget](coldtier_runtime::AttemptBudget).
//!
//! [`NodeHealth`] derives this node's status and readiness from them. Membership acts on the statuses.

mod bucket_check;
mod bucket_state;
mod connection_check;
mod delay_monitor;
mod links;
mod local_delay;
mod node;
mod packet_size;
mod peer_client;
mod peer_state;
mod peer_table;
mod readiness;

pub(crate) use bucket_check::{BucketMonitor, find_test_prefix};
pub(crate) use connection_check::ConnectionChecker;
pub(crate) use delay_monitor::DelayMonitor;
pub(crate) use links::Links;
pub(crate) use node::NodeHealth;
pub(crate) use peer_client::{FAN_OUT_BATCH_SIZE, PeerClient};
pub(crate) use peer_table::PeerTable;
pub use readiness::ReadinessError;
