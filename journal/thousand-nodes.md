# Membership at 1,000 nodes

## Problem

Heartbeats cost each node the same at any size, but two things grew with the cluster:

- A coordinator probed every member for each eviction, for each join, and once a second while any link was broken. Each probe may need a
  new connection, on the thread that renews the lease.
- Each edit made every node download the whole map: 113 MB from one key within half a second, and 340 GB for a rolling deploy.

## Probes

| Option | Verdict |
|---|---|
| Move the probes to another thread | Not built. It protects the lease, but keeps 999 connections and their traffic. |
| Probe a new random sample each time | Not built. Both sides of an even partition would sooner or later draw a majority. |
| **A majority of the map's first 63 members** | Chosen. Members are in random order, and all nodes use the same sample, so at most one side wins. |

The price is a sampling error. By the binomial bound, the loss of a third of the nodes looks like the loss of half in 0.3% of cases, and that
of 40% in 5%. Writes then resume after a takeover, in 11 s instead of 4. The same odds let the smaller side of a partition keep the cluster.

A join now probes only the owners that it takes slots from. What must reach many members, such as the notice of a large edit or the last
probe of a takeover, goes out in batches of 64 every 20 ms.

## Map downloads

| Option | Bytes for each node and edit | Verdict |
|---|--:|---|
| The whole map | 113 KB | Before |
| Compress it | about 45 KB, estimated | Not built. The owners alone have 20 KB of entropy. |
| Get the edit from a peer | under 1 KB | Not built. The poll that discovers an edit has already downloaded it, so a push would have to win that race at every node. |
| A second object with the edits | under 1 KB | Not built. Two objects cannot be swapped together. |
| **The latest edits at the start of the object, and a ranged poll** | 4 KB | Chosen. The lease still rests on one read of one object. |

A node replays the edits with the code that made them, and accepts the result only if its hash is the stored one. Otherwise it reads the
whole map, which costs one more round trip. That happens after an edit of over 1,000 slots. This needs format version 2, so a cluster
that still has a node of release 0.1 downloads whole maps.

## Measurements

1,000 real nodes in virtual time, with 16,384 slots and one seed
(`cargo test --workspace --test server report_membership_costs -- --ignored --nocapture`). Each cell is before, then after.
The changes to the probes account for the last two columns, and the ranged poll for the megabytes.

| Event | Seconds | Edits | MB of maps | Most peers of one node | Messages, with 16,000 heartbeats a second |
|---|---|---|---|---|---|
| Simultaneous start | 1.15, 1.75 | 6, 8 | 344, 521 | 999, 999 | 24,857, 36,459 |
| One node killed | 3.8, 3.7 | 1, 1 | 113, 4.1 | 999, 80 | 60,971, 60,036 |
| One link broken for 5 s | 7, 7 | 0, 0 | 0, 0 | 998, 62 | 116,912, 112,232 |
| Three nodes of a rolling deploy | 6.3, 6.2 | 9, 9 | 1,015, 37 | 998, 81 | 103,106, 100,161 |
| One node isolated for 7 s | 7.5, 8.05 | 4, 4 | 453, 16 | 998, 100 | 123,882, 128,086 |
| 10% paused | 3.85, 4.0 | 1, 1 | 182, 160 | 998, 998 | 60,576, 59,805 |

Large edits gain nothing, and pay the extra round trip. A start varies with the seed by more than this difference: at 300 nodes, three seeds
took 0.75 to 1.75 s, against 0.55 to 1.65 s [before](membership.md#convergence). At 1,000 nodes, a full restart takes 3.25 s instead of 3.1,
and the loss of half 11.3 s.

Virtual time does not model CPU or bandwidth, so no lease expired before the change either. The gain in lease safety is inferred from the counts.

## Processes

300 processes of a debug build, on 32 cores that already had a load average of 87, starved the store and never became stable. That run
omitted `--shared-cores`, and measured nothing about the protocol.

70 processes on 8 of those cores (`bench run scenario --nodes 70 --shared-cores 8 --namespaces 200 --rows 2 --rate 200`) went through a kill,
a restart and a deploy of all nodes, 14 at a time. None of 9,928 queries and 460 writes failed, and no running node was evicted.
