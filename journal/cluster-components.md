# Components and health states of the cluster crate

## Problem

About 20 top-level files imported each other, and most extended `impl Context` or `impl Cluster`, so any function
reached any state. A peer's health was in four tables (routes, requested connection checks, probes, the detector's last
replies) and three fields of the node's state, with separate locks and expiry. A bucket's health was in two tasks, a
shared struct and three local variables. Detecting slow nodes would have added a fifth table.

## Layout

| Option | Result |
|---|---|
| Move files, and keep one shared context | Not built. The context names every component and every component names it |
| One struct for each component, with its dependencies as fields | Chosen. `cluster/components.rs` connects them in 200 lines |
| `placement` after `map`, with free functions of a map | Not built. Each edit of the map needs placement, so the edit would leave `map` |
| `placement` before `map`, on names and indexes | Chosen. Zones and weights become further inputs of `Placement::new` |

The table in `lib.rs` gives the order. The lease rules precede the view, which contains them, and their renewal
(`map_sync`) follows `health`, since an editor notifies peers.

## Health

| Option | Result |
|---|---|
| One enum for a peer (healthy, relayed, refusing, unreachable), driven by one check | Not built. The conditions overlap: a peer can refuse connections while it is relayed, and each has its own expiry. One check would also change when heartbeats and new connections are sent, on which the eviction rules depend |
| One `PeerHealth` for each peer in one table, with the link as an enum | Chosen. The checks keep their I/O and hold no state of a peer |
| One rule for all buckets | Not built. A node with a failing map bucket cannot store its own removal, so the coordinator must compare. For another bucket the node compares, and leaves by itself |
| One `BucketHealth` with two entry transitions, and one loop for each bucket | Chosen |

Slow peers need a further field of `PeerHealth` and a further condition in `PeerTable::find_suspects`. A slow store
needs a further state of `BucketHealth`.

## Size

The design review expected a saving of 250 lines. That was wrong: the tables overlapped in bookkeeping, and each rule
covers a different fault. Explicit transitions and dependencies are longer than field accesses.

| Source lines without tests | Before | After |
|---|--:|--:|
| Peer health, messages and the detector | 1,001 | 1,235 |
| Bucket health | 254 | 360 |
| The crate | 5,533 | 6,497 |

Both state machines now have unit tests without a cluster.

## Verification

The first commit keeps every task, so the deterministic simulation must not change at all. On seeds 0 to 599 all 31 event
counts are equal before and after it, including 19,754,575 task polls. On seeds 0 to 39 the debug logs have the same
SHA-256. The second commit merges the two bucket tasks, which changes the simulation's schedule.
