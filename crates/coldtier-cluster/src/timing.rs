//! The protocol's durations.
//!
//! Writes to the slots of a failed node resume after at most [`SUSPICION_TIMEOUT`] +
//! [`HEARTBEAT_INTERVAL`] + [`VETO_TIMEOUT`] + [`ACTIVATION_DELAY`] = 3.85 s, plus one swap and one
//! read of the map, and with several buckets of a mirror.

use std::time::Duration;

/// A map read sent at time t gives a lease on its ownership terms until t plus this duration.
pub const LEASE_DURATION: Duration = Duration::from_secs(2);

/// The delay from first seeing a term to activating it. At 1.25 lease durations, every earlier
/// lease has expired if clock rates differ by less than 10%.
pub(crate) const ACTIVATION_DELAY: Duration = Duration::from_millis(2500);

/// The interval between map reads. A lease survives two lost reads in a row.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A node polls the mirrors while its last successful read of the map is this old. The next poll
/// starts within 1.25 s of that read, and so renews the lease before it expires.
pub(crate) const MIRROR_POLL_DELAY: Duration = Duration::from_millis(750);

/// A new owner reads a mirror at the first interval until it shows its terms. After about the second
/// duration, it copies the map there instead of the editor.
pub(crate) const MIRROR_RETRY_DELAY: Duration = Duration::from_millis(100);
pub(crate) const MIRROR_COPY_DELAY: Duration = Duration::from_millis(600);

/// A term whose mirror is unreachable delays readiness, drains and rebalancing for this long.
pub(crate) const MIRROR_ACTIVATION_TIMEOUT: Duration = Duration::from_secs(4);

/// A download of the whole map may outlast the lease that it would give, since the next poll then
/// needs only the prefix.
pub(crate) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(8);

/// If the downloads of all members take longer, a late one is more likely queued than lost.
pub(crate) const HEDGED_DOWNLOAD_DURATION_MAX: Duration = Duration::from_millis(100);

/// The longest delay of an edit while the members read the previous one. A drain still completes
/// within [`DRAIN_TIMEOUT`].
pub(crate) const EDIT_DELAY_MAX: Duration = Duration::from_secs(2);

/// After a recent local delay, an edit that is not urgent follows the previous one by this much for each
/// member, and at most by [`EDIT_DELAY_MAX`].
pub(crate) const EDIT_DELAY_PER_MEMBER: Duration = Duration::from_millis(10);

/// The interval between heartbeats to each observed member.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// An observer reports a member that sent no healthy reply for this long. A report also expires
/// after this duration.
pub(crate) const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);

/// The timeout of a single check that a member is reachable.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// An unanswered probe is repeated on another connection at this interval, since the kernel repeats
/// a lost packet only after 200 ms, and a lost SYN after 1 s.
pub(crate) const PROBE_REPEAT_INTERVAL: Duration = Duration::from_millis(60);
pub(crate) const PROBE_ATTEMPT_COUNT: usize = 3;

/// Requests avoid a member that has answered no probe for this long. It is half of the time that a
/// cold query leaves of the 750 ms in which a read must survive a failure.
pub(crate) const AVAILABILITY_TIMEOUT: Duration = Duration::from_millis(250);

/// An owner that needs no confirmation answers the announcement of a write after this duration.
pub(crate) const ANNOUNCEMENT_HOLD_DURATION: Duration = Duration::from_millis(250);

/// The delay after the announcement of a write got no reply.
pub(crate) const ANNOUNCEMENT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The result of a probe is reused for this long.
pub(crate) const PROBE_REUSE_DURATION: Duration = Duration::from_millis(100);

/// The longest interval between the probes for one slow request.
pub(crate) const STALL_CHECK_INTERVAL_MAX: Duration = Duration::from_secs(1);

/// A reported member is not evicted if it answers the coordinator within this duration. A slow
/// majority extends that up to the second.
pub(crate) const VETO_TIMEOUT: Duration = Duration::from_millis(100);
pub(crate) const VETO_TIMEOUT_MAX: Duration = Duration::from_secs(2);

/// A node's *local delay* is what its own ticks or most of its heartbeats show. It extends the timeouts
/// by which the node judges a peer. Below the first duration it counts as zero, and the second makes
/// [`SUSPICION_TIMEOUT`] seven times as long. No duration of leases or pauses depends on it.
pub(crate) const LOCAL_DELAY_MIN: Duration = Duration::from_millis(20);
pub(crate) const LOCAL_DELAY_MAX: Duration = Duration::from_secs(2);
pub(crate) const EXTRA_TIMEOUT_MAX: Duration = LOCAL_DELAY_MAX.saturating_mul(3);

/// From this local delay on, and for the second duration after it, a node is *congested*. A late reply
/// is then no sign of a fault, so the node pays for each attempt that one would start.
pub(crate) const CONGESTION_DELAY: Duration = Duration::from_millis(100);
pub(crate) const CONGESTION_DURATION: Duration = Duration::from_secs(5);

/// A congested node removes several members, or takes over, only after this long without their reply.
pub(crate) const CONGESTED_SILENCE_TIMEOUT: Duration = Duration::from_secs(8);

/// A request that fails sooner was refused, since a connect times out after 1 s.
pub(crate) const REFUSAL_TIMEOUT: Duration = Duration::from_millis(900);

/// The longest interval between the heartbeats of a node whose ticks are late.
pub(crate) const HEARTBEAT_INTERVAL_MAX: Duration = Duration::from_millis(750);

/// In this period, at most a fiftieth of the members, or else one, give up their slots for slowness. The
/// other moves of slots from running owners have a like limit.
pub(crate) const DISPLACEMENT_PERIOD: Duration = Duration::from_secs(30);

/// After its own pause, or a stall that most of its peers report, a node works off a backlog. It does
/// not count as slow for this long.
pub(crate) const BACKLOG_DURATION: Duration = Duration::from_secs(10);

/// A process that is evicted again within the first duration waits before it rejoins: for the second,
/// which doubles with each such eviction, up to the third.
pub(crate) const REPEATED_EVICTION_PERIOD: Duration = Duration::from_secs(30);
pub(crate) const REJOIN_DELAY_MIN: Duration = Duration::from_secs(1);
pub(crate) const REJOIN_DELAY_MAX: Duration = Duration::from_secs(8);

/// A gap of this length between heartbeat ticks means that the process was paused.
pub(crate) const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// The same for the request threads, which can stall while the control thread runs. It is long, so
/// that ordinary overload does not refuse writes.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(5);

/// The mean interval between ticks on the request threads.
pub(crate) const REQUEST_TICK_INTERVAL: Duration = Duration::from_millis(100);

/// An edit that only changes which slots are busy follows the previous edit by at least this much.
pub(crate) const BUSY_SLOT_EDIT_INTERVAL: Duration = Duration::from_secs(5);

/// A move of slots that the map does not show after this long has been refused or lost.
pub(crate) const MOVE_TIMEOUT: Duration = Duration::from_secs(4);

/// After a pause or a stall, new writes are refused for this long: they may have waited in a
/// socket buffer while their clients retried elsewhere.
pub(crate) const PAUSE_QUARANTINE: Duration = Duration::from_millis(500);

/// A takeover proceeds when its request has stayed in the map for three lease durations.
pub(crate) const TAKEOVER_DELAY: Duration = Duration::from_secs(6);

/// The minimum interval between a cleared takeover request and the next one.
pub(crate) const TAKEOVER_BACKOFF: Duration = Duration::from_secs(10);

/// A cluster that stays small for this long after a takeover has shrunk permanently.
pub(crate) const TAKEOVER_RECORD_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// The member at index i checks a takeover request from i times this duration on.
pub(crate) const TAKEOVER_CHECK_STAGGER: Duration = Duration::from_millis(150);

/// The limit on each of the two phases of a shutdown.
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// For this long after an activation, the previous owner may be asked for heads. A draining node
/// keeps its port open for as long.
pub(crate) const SUCCESSION_DURATION: Duration = Duration::from_secs(1);

/// An editor that gives up slots adopts its own map after at most this long.
pub(crate) const ADOPTION_DELAY_MAX: Duration = Duration::from_millis(200);

/// While several members lack storage, one that answers is evicted only at this lease age. A sign
/// of such a fault also counts for this long.
pub(crate) const SHARED_FAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// The interval between the batches of a message to many members.
pub(crate) const FAN_OUT_INTERVAL: Duration = Duration::from_millis(20);

/// The interval at which a node logs why it is not ready.
pub(crate) const UNREADY_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// A node outside the map stores its proof again at this interval, since a sweep may delete it.
pub(crate) const PROOF_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

/// The interval between sweeps for the proofs of nodes that failed before they joined.
pub(crate) const PROOF_SWEEP_INTERVAL: Duration = Duration::from_secs(3600);

/// The time from the listing of a proof to its deletion by a sweep. It covers an ordinary join.
pub(crate) const PROOF_GRACE_PERIOD: Duration = Duration::from_secs(25);

/// The minimum interval between the checks of one link.
pub(crate) const LINK_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A route with a longer round trip counts as broken.
pub(crate) const LINK_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// A check tries relays if the direct link has not answered within this duration, or within the second
/// after a recent local delay.
pub(crate) const RELAY_DELAY: Duration = Duration::from_millis(250);
pub(crate) const RELAY_DELAY_MAX: Duration = Duration::from_secs(1);

/// A search for a route starts when the checks of a link have failed for this long. A dead peer has
/// been evicted by then.
pub(crate) const SEARCH_DELAY: Duration = Duration::from_secs(4);

/// The route of a link that has had no check for this long is forgotten.
pub(crate) const LINK_RETENTION: Duration = Duration::from_secs(10);

/// A node whose test writes have failed for this long is not ready. It exceeds the time that a node
/// takes to notice the end of a shared fault: one timeout of a test, and one interval.
pub(crate) const WRITE_FAULT_TIMEOUT: Duration = Duration::from_secs(3);

/// The minimum interval between the checks of whether a peer accepts connections.
pub(crate) const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The minimum interval between the new connections of such a check.
pub(crate) const CONNECTION_TEST_INTERVAL: Duration = Duration::from_secs(1);

/// The interval between the test writes to a failing bucket, unless its state is changing.
pub(crate) const BUCKET_CHECK_INTERVAL: Duration = Duration::from_secs(2);
