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
whole map, which costs one more round trip. That happened after an edit of over 1,000 slots, [and now of 8,000](#changes). This needs format version 2, so a cluster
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

## Collapse on real machines

1,000 processes ran on ten virtual machines of 8 cores, with two more for the simulated store and one for 1,000 queries a second with writes.
The network is tunnelled in software. The machine that held the map sent at most 230 MB/s.

| Event | Result before the changes below |
|---|---|
| Start of all processes over 40 s | All ready, with one refused join |
| One node killed | None of 14,973 queries failed, and one of 758 writes |
| Simultaneous start | From the 15th second on, 1,800 of the 2,000 map reads a second failed. No recovery in 90 s |
| Rolling deploy, 100 nodes at a time | The same within 3 s of the first drain. 67,693 of 109,211 queries and 94% of the writes failed |

The drain of 100 nodes moves 1,600 slots, which exceeded the log, so every node read the whole map. Four mechanisms, each meant for a single lost packet,
multiplied those 113 MB:

- Every poll of a node that still lacked the map started another download, twice a second.
- Each download was hedged twice, on new connections.
- Each was canceled after 2 s, when it could no longer give a lease. That discarded its bytes and its connection.
- Each new connection sent up to seven SYNs.

The store's machine went from 4,500 packets a second to over 50,000, and from 179 MB/s down to 30. In one second the nodes attempted 30,000 connects, and it accepted 216.

The first guess included a loop of evictions and further edits. That was wrong: the map did not change for 8 s at a time, since a coordinator needs a lease too.
The reads alone sustained the overload. Virtual time had missed it for lack of a bandwidth limit. With one, the old code does not converge in 30 s on any of 12 seeds
(`cluster_converges_although_its_map_downloads_outlast_a_lease`).

### Changes

Each row disables one change. These are 1,000 nodes in virtual time, one seed, started within 3 s, with 60 MB/s for the map. Cells are seconds until convergence, and MB of maps.

| Disabled | Start | Restart of all | 10% killed |
|---|---|---|---|
| Nothing | 11.3, 471 | 10.3, 385 | 4.35, 11 |
| A node has one download in flight, and does not poll meanwhile | over 30 | | |
| No hedge for a download in a large cluster, or for any read without a lease | 20.3, 1,061 | 28.1, 1,443 | 4.45, 17 |
| The log holds 32 KiB, newest first, and a node reads as much as it lacks | 17.0, 709 | 18.8, 908 | 4.35, 20 |
| A download may take 8 s | 11.3, 471 | 10.3, 385 | 4.35, 11 |
| After a large edit, joins and drains wait until the members can have read it at 50 MB/s, for at most 2 s | 10.6, 455 | 8.2, 312 | 4.45, 17 |

The last two gain nothing in this model. On an unlimited store the wait even lengthens a start of 1,000 nodes from 1.75 to 3.15 s, and a restart from 3.25 to 5.2 s.
Both were part of the build that first passed on machines, and were not measured alone there. The wait stays because a map of format version 1 has no log,
so every edit of a rolling upgrade is a download. At first an eviction did not carry the waiting joins with it, and the wait counted inherited slots, which the log does not store. With that and the short log, a restart took 22.9 s.

The longer log also cuts one edit that removes 100 nodes from 160 MB to 17.

With all of these, 4 of 12 seeds still collapsed at 100 nodes and 3 MB/s. Members whose last map had 16 members or fewer kept polling the whole map.
They now do so only while they have a lease, and all 12 seeds converge.

The first version made every joiner read the prefix before the map. In a small cluster it then saw its admission a round trip after the old owners, and
reads of the moved slots waited. A node that is told of an edit now skips the prefix there.

### Joiners

With one unhedged download and the wait, a simultaneous start converged in 20 s, and the deploy failed none of 109,855 queries. But the start took 89 edits and evicted 62 running nodes.
For 5 s the one machine that was examined had no idle CPU, and it gained 8,000 sockets in a second. Reading the code gave three causes, which were changed together:

| Cause | Change |
|---|---|
| At 100 members, a join takes slots from all of them. 900 joiners asked each for its namespaces, and again after every edit. | A joiner that finds no new namespace joins at once. |
| Every joiner predicted the moves of all members that were waiting for slots. | It predicts nothing while more than 64 wait. |
| Every member that received a join rebalanced the whole map. Few of its probes were answered in 100 ms, so most edits moved under 20 slots. | Only the first member does so while more than 64 wait, and many probes get 500 ms. |

## SYN floods

300 idle nodes on 300 machines sent one store machine 55,000 SYNs a second for minutes after a brief overload. Each node retried 20 spare connections every 2 s, with hedged
connects, and that kept the round trip above the timeout of a connect. A limit of three pending connects for each bucket ended it on those machines.

Spares also open one at a time now, unhedged and with a backoff, and the connects of map reads are not hedged. Neither was measured alone.
The limit has a price that was not measured: at 2 ms for a lookup and a handshake, a node opens 1,500 connections a second to one bucket.

The same run could not start at first, because a new store's 64 buckets were initialized in turn, which took 16 s of the permitted 15. It now takes seven round trips for any number.

## Result

One run of `05b7116` on new machines: ten of 8 cores for the nodes, and stores of 8 and 2 cores. The corpus has 950,004 rows in 10,000 namespaces.
[The report](../docs/results/1000-nodes.json) omits histograms and time series.

```sh
coldtier serve --threads 2 --memory-cache-size 192MiB --disk-cache-size 0 --spare-connections 2 --store ...
coldtier bench load --corpus scaled --scale 0.005
coldtier bench run scenario --corpus scaled --scale 0.005 --skip-load --rate 1000 --phases-file docs/results/1000-nodes-phases.json --warmup 5s --check-count 10
```

All 1,000 processes started within 2 s. They were ready within 6 s and balanced within 8 s, in 13 edits and without a warning.

| Phase | Queries | Failed | p50, p99, maximum in ms | Writes | Failed |
|---|--:|--:|---|--:|--:|
| Steady | 14,963 | 0 | 8, 106, 263 | 733 | 0 |
| One node killed | 14,696 | 0 | 7, 99, 322 | 726 | 0 |
| No route between two machines for 20 s, which breaks 10,000 links | 20,212 | 0 | 7, 415, **896** | 1,034 | **13** |
| Route restored | 9,990 | 0 | 8, 106, 352 | 508 | 0 |
| Deploy of all nodes, 100 at a time, in 61 s | 89,630 | 0 | 9, 134, 1,050 | 4,461 | 0 |

Only the killed node was evicted, and no read of the map failed. 162,050 versions, 99 answers and 7,670 read-back writes showed no violation.
The latencies include cold queries: about 1% are a namespace's first.

The failed writes are the [known limit](membership.md#known-limits) of a broken link: a write is forwarded once, and 2% of the pairs of nodes had no route. They got a 503 at their deadline.
Relaying through a third node would close that gap. The slowest read of that phase exceeds the 750 ms in which a read should survive a failure.
