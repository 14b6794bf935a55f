# Leases: strong reads without a storage request

## Problem

A strong query must reflect every acknowledged write. Asking storage whether the cached head is
current costs 80 ms, and the budget of a warm query is 50 ms. Some node must therefore know, without
asking, that nobody else has acknowledged a write.

## Options

Only the last option was built. The figures for the others are arithmetic.

| Option | Cost | Verdict |
|---|---|---|
| Conditional GET of the head on every query | 80 ms and one GET a query | Misses the budget. It is the fallback on any node without a lease, and `--validate-reads` forces it. |
| A lease object per namespace | One PUT every 2 s for each active namespace: 400,000 a second at 800,000 active namespaces | Too expensive, and a cold query would first have to acquire the lease. |
| A lease object per node, renewed by PUT | 600 PUTs a second at 300 nodes, $260 a day | 12.5 times the price of reads, and it still needs a map. |
| A consensus service | Another system to operate | Object storage is the only dependency. |
| **Leases by reading one map** | 2 conditional GETs a second per node, $21 a day at 300 nodes | Chosen. |

The map never records who holds a lease. A reader derives one from the time at which it *sent* its
read, and a new owner waits out every such lease from the time at which it *received* the new map.

## Rules and where they are

| Rule | Code |
|---|---|
| A read sent at t leases its tenures until t + 2 s. | `Context::try_read_map`, `LeaseTable::renew` |
| A tenure activates 2.5 s after it is first seen; at once if it is the slot's first, or on a release of exactly the previous tenure. | `LeaseTable::apply_map`, `apply_release` |
| Only an active tenure is released, and only after its commits have finished. | `CommitPermit`, `LeaseTable::take_releasable` |
| A commit needs the lease before the swap and after it. | `Cluster::acquire_permit`, `CommitPermit::confirm_lease` |
| A forwarded request names its tenure; a write is resent only after a definite refusal. | `routing/write.rs` |
| A write that has outlived its deadline, its connection, its node's membership or its forwarder's membership is refused. | `routing/guard.rs` |

Three details were decided while writing the code:

- **Map reads overlap.** A read starts every 500 ms even if the last one hangs, so one slow request
  does not cost the lease. Replies can then be reordered, so one renews the lease only if it shows
  the newest epoch that the node has seen.
- **An outgoing tenure keeps its last lease.** When a slot moves, commits in flight may still be
  acknowledged until the lease from the last read that showed the tenure ends, 1.5 to 2 s later.
  Otherwise every handover would turn them into unknown outcomes.
- **A release is a peer message, not a map edit.** It saves a swap and a read, and its loss only
  costs the 2.5 s wait.

## Writes that are stuck in a paused node

The SDKs retry a timed-out write without an idempotency key. If the first attempt waits in a paused
node and runs later, it overwrites newer writes. Conditional PUTs do not help: the old write is
applied to the current head. The difficult case is a request in the socket buffer, because the node
sees it arrive only after the pause, with a fresh deadline.

| Option | Verdict |
|---|---|
| Let the HTTP server cancel the request at the end of the stream | Not enough: the commit races with that read. |
| **Peek at the socket before each swap** | Kept. One system call a swap, and a second descriptor a connection. It misses a client that gives up without closing, or whose proxy does not pass the close on. |
| The kernel's receive time (`TCP_INFO`) | Not built. Linux only, and a body larger than the socket buffer finishes arriving after the pause. |
| Refuse writes on connections older than the node's last eviction | Not built. Every pooled connection would get one false 503, at any later time. |
| **Refuse new writes for 0.5 s after a pause of 1 s or more** | Kept. The heartbeat timer detects the pause. It covers the clients that the peek misses, unless the request threads take longer than 0.5 s to read their headers. |

The guards overlap, so each was disabled in turn to see whether a test notices:

| Disabled | Failing tests |
|---|---|
| Activation delay | 16 |
| Release | 7 |
| Check of the connection | 1 |
| Check of the node's own incarnation | 1 |
| Check of the forwarder's membership | 2 |
| Refusal after a pause | 0 at first, then 1 |

The guess that the three tests with a long pause exercised the last guard was wrong: after 2 s the
expired lease refuses those writes anyway. It needed a test with a pause between 1 and 2 s and no
eviction.

## Forwarding to an owner that may have failed

A timeout alone cannot tell a paused owner from a cold query: 600 ms is legitimate, and a second
execution would double the storage load just when all caches are empty. So after 250 ms the
forwarder probes the owner's control thread, and answers the read itself only if the probe fails
within 500 ms. A write probes first (the result is shared for 100 ms), so that it waits for the next
owner instead of getting an unknown outcome from the failed one.

Measured with three processes of a debug build and the simulated store at 80 ms, on a 32-core
machine with a load average near 75. Twelve one-row namespaces each had one writer and one reader in
a closed loop, through a live node. Three runs each:

| Event | Longest gap between acknowledgements | Slowest read | Failed or stale reads | Failed writes |
|---|---|---|---|---|
| SIGKILL | 3.82, 3.92, 3.91 s | 100, 97, 91 ms | 0 | 6, 5, 4: in flight, outcome unknown |
| SIGSTOP | 3.93, 3.94, 3.87 s | 596, 842, 840 ms | 0 | 2, 8, 1: in flight, outcome unknown |
| SIGTERM and restart of two nodes in turn | 237, 279, 302 ms | 95, 195, 175 ms | 0 | 0 |

In the same runs, 18 writes waited on open connections during a 5.5 s pause, and 36 on closed
connections during a 0.1 s pause. None was applied.

A read that falls back is a cold query on the forwarder, so a larger namespace adds its round trips:
750 ms plus 300 ms at 50,000 rows, by arithmetic. That size was not measured here.
