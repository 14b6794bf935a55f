# Losing a node at peak load

## Problem

On real machines, [pausing a busy replica](promise-check.md#finding-pausing-a-busy-replica-misses-15-s) gave a slowest query of 3.2 s, and 12,277
queries got a 429 at an unknown time. The guesses were cold queries on the returned node, and the ramp before replicas start.

All runs below are `bench run node-loss --cores-per-node 1 --namespaces 2 --record-rate 500 --store-arg=--client-bandwidth=60`, on pinned cores of
a busy machine, with every query's latency written to a file. The rows are single runs, so they show causes and not the size of a gain.

## A paused replica

Five nodes and 700 queries a second. The paused node was a replica of both namespaces in the first two rows, at 80% of its core.

| Version | Slowest query ms | 429s | Cause |
|---|--:|--:|---|
| Before | 2,518 | 392 | The return |
| Paced backlog; the replica with the fewest pending reads | 3,742 and 3,688 | 259 and 61 | The loss. After the return, the slowest took 521 and 770 ms. |
| And placement by load; the owner relieves a backlog | 925 | 0 | The probe's timeout |

At 1,400 queries a second, with the busiest node at about 80%, the final version gave 967 and 944 ms, and no query through a live node failed. The paused node
was a replica of both namespaces. Kills cost 263 and 610 ms, and writes resumed within 4.0 s.

**Both guesses were wrong here.** The slow queries waited for a core. Clients had sent 1,400 queries to the paused node and still waited. It forwarded them all at once,
and they queued on the healthy nodes, ahead of everybody's queries. The 429s came exactly 5 s later, when those queues were old enough for a refusal. The benchmark
stopped counting 5 s after the return, which is why nobody saw them in a window. It now counts 9 s and reports every second.

| Option for the backlog | Verdict |
|---|---|
| Refuse it | Those clients have waited and can still be served. |
| A window of 128 reads for each namespace and peer | Built and dropped unmeasured. It does not bound a backlog over many namespaces, and it moves an overload's queue to the entry node, where nothing sheds it. |
| **64 reads at a time, only after a pause** | Kept. The backlog drains in 1 to 3 s. |

A resumed node also waits for the map before it routes, skips reads whose connection is closed, and no longer mistakes its own pause for a failed owner.
A preload repeats while its passes halve, since a long pass misses what was written meanwhile. These were not measured separately.

The second row exposed the loss itself. Rendezvous hashing had put both namespaces' replicas on one node while two nodes idled. Its load fell on one replica, whose owner used a third of
its core for requests, and a replacement took 7 s to load. Part of that was a new mistake: an owner counted as unloaded after each new object. Now an owner
asks four candidates for their load, and lists itself for 2 s whenever a replica reports a wait of 50 ms.

## A paused owner

Four nodes and 1,000 queries a second. The busiest survivor was at 50 to 85% before the pause.

| Version | Slowest query ms | Cause |
|---|--:|---|
| As above | 3,667 | The cold successor executed queries beside a warm replica. A loading replica had resigned and forgotten the list. |
| The successor inherits the list and relays to it | 4,491 | The 200 queries that had waited for the owner each read the changed head of 1.2 MB. |
| Head reads without a lease start 25 ms apart, and are shared | 958 and 958 | The probe's timeout |

A strong query may share only a read that is sent after its arrival. So a query that finds one in flight schedules the next, and later ones join that.

## Fallbacks

An entry node used to execute a read itself after 10 s or a 503, which [collapsed a store shard](congestion-control.md#congestion-collapse-through-read-fallbacks). A 429 after 9 s patched one case.

| Question | Option | Verdict |
|---|---|---|
| Is the owner slow or failed? | Progress messages for each query | Not needed. Probes cover the process, and TCP keepalive covers the connection. |
| Who answers instead? | The entry node | Up to 300 cold copies. It remains for a node that reaches no candidate. |
| | The next member by rendezvous hash | It converges, but quotas often give the slot to another. It is the second choice. |
| | **The result of the placement without the owner** | Kept, and cached for each map version. |

In a test of 12 nodes, one node executes the failed owner's queries, and it becomes the owner. None of this has run on 300 nodes. A node that is cut off
from all peers still reads every namespace cold, after 1.25 s of probes; it reports that it is not ready once it is evicted.

## Leaving a paused owner in 350 ms

A cold query takes 280 ms of the 750 that a failure may cost. A read used to probe after 250 ms and wait 500 for one reply, so it
was both too slow and too eager: one lost SYN moved it to a cold node.

| Change | Reason |
|---|---|
| Probe after 100 ms, and wait 250 | 350 ms, and 100 for the reads that follow |
| A probe is three requests, 60 ms apart | The kernel repeats a packet after 200 ms, and a SYN after 1 s |
| Connects to peers are hedged | A lost SYN cost a forwarded read 1 s |
| The stalled owner's answer still counts | A wrong suspicion costs a cold query, but no latency |

Hedging every read after a fixed delay was not built: cold queries would start on two nodes whenever storage is slow.

Four nodes of two cores on a quiet machine, both namespaces on one owner, 1,000 queries a second, three runs (`node-loss --single-owner --record-rate 300`).
No query through a live node failed. The slowest took 683, 644 and 762 ms after a kill, and 525, 524 and 534 ms after a pause; writes resumed within 4.0 s.
Release 0.1 had 689 and 924 ms in the one run that passed the history check.

**On five machines the target is missed.** They had 4 cores and 512 MiB of cache each, one store machine, and 2,200 queries and 3,000 recorded events a second.

| Commit | Failed of 81,000 queries: kill | Pause | Writes resumed after |
|---|---|---|---|
| `e72c06d` | 0, the slowest 1,866 ms | 2,528 | 4.0 s |
| `66157e4` | 10,679; 6,836; 1,674 | 2,803; 635; 1,090 | 3.8 to 4.5 s, once 10.6 s |

The first run's 429s came from [too few runnable polls](admission.md#steps-and-wrong-guesses). The second commit fixes that, but also has other changes to the cache and the format, and the
effects were not separated. In its first run most 429s were for query memory, some before any fault. The owner read 0.9 GB from its disk, each namespace got only one or two replicas at a time, and a
returning owner preloaded for 1 s and then read storage, where queries of 16 to 200 KB took 1 to 4 s. The guess is that merges and the replicas' loads saturate the one store's link. No answer was wrong.

## Connections

An accepted connection used two descriptors, one of them only to see whether the client had left. It now uses one, and [all kinds are bounded](../docs/cluster.md#connections).
A fixed share for each peer would be 8 connections at 300 nodes. Instead a peer may hold as many as are still free, as in a switch's dynamic buffer thresholds. The benchmark's client uses the same budget.

With a limit of 2,048 descriptors and 1,400 queries a second, no node ran out, and the run ended with a verdict and no violation. It failed 1,196 queries through live nodes, and the
simulated store, which has no bound, did run out. That run also showed that an exhausted budget caused fallbacks; it now gives a 429.

## Still open

A namespace with a few hundred queries a second and no loaded replica starts cold on its successor. At 60 MB/s, such a start took 1.7 to 2.1 s at the beginning of these runs.
