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

**On five machines the target was missed.** They had 4 cores and 512 MiB of cache each, one store machine, and 2,200 queries and 3,000 recorded events a second.

| Commit | Failed of 81,000 queries: kill | Pause | Writes resumed after |
|---|---|---|---|
| `e72c06d` | 0, the slowest 1,866 ms | 2,528 | 4.0 s |
| `66157e4` | 10,679; 6,836; 1,674 | 2,803; 635; 1,090 | 3.8 to 4.5 s, once 10.6 s |

The first run's 429s came from [too few runnable polls](admission.md#steps-and-wrong-guesses). The second commit fixes that, but also has other changes to the cache and the format, and the
effects were not separated. In its first run most 429s were for query memory, some before any fault. The owner read 0.9 GB from its disk, each namespace got only one or two replicas at a time, and a
returning owner preloaded for 1 s and then read storage, where queries of 16 to 200 KB took 1 to 4 s. The guess is that merges and the replicas' loads saturate the one store's link. No answer was wrong.

## A returning owner

The same five machines, now with `/metrics` sampled each second and the threads' CPU time every 2 s.

**The guess about the store's link was wrong.** The returned owner read under 50 MB/s, and was out of CPU: it did not answer `/metrics` within 1 s, while the others used 1 to 2 cores.
The machines' network emulation takes over one of the four cores at this rate, and the owner's merges, writes and forwarding take nearly all the rest.

| Cause | Evidence | Change |
|---|---|---|
| A restarted owner found its segments on disk, and so counted as loaded. | A preload of 356 ms, 30 MB in memory, and queries of up to 9.5 s | A preload copies them to free memory: 937 ms and 340 MB. |
| An owner's slow queries raise the namespace's load, which keeps the owner in the list. | It executed over 1,000 queries a second beside replicas with spare cores. | A busy or new owner takes queries only after 0.5 s of backlog on the replicas. Its own backlog delays their expiry by 2 s. |
| Replaced segments stay in the protected part of the memory cache for 10 s. | The code, and full caches | They leave memory after 1 s. |
| A standing queue is kept shorter than the 50 ms that counted as a backlog. | The smaller namespace's first replica started after 7 to 9 s. | Refusals count as a backlog. Candidates get 250 ms instead of 100 to report their load. |
| A resumed node rejoins during its backlog of reads. | The 429s began at the join. | It waits until that backlog is empty. |

Queries through live nodes, about 81,000 for each fault (58,000 for the first row's pause):

| Version | Kill: failed; slowest ms | Pause: failed; slowest ms | Writes resumed after | Writes that succeeded before; after the faults |
|---|---|---|---|---|
| Before, on fresh machines | 137 | 314 | 4.1 and 9.3 s | 97.5%; 82.7% |
| The first three changes and the 250 ms, without LTO | 0; 1,686 | 2,224 | 3.8 and 4.8 s | 100%; 100% |
| All | 0; 771 | 0; 570 | 3.9 s | 100%; 100% |
| | 0; 467 | 0; 1,400 | 3.9 s | 95.7%; 100% |
| | 0; 503 | 0; 4,085 | 4.2 s | 92.7%; 100% |

The gains were not separated further, and the versions did not alternate. The last three runs had no violation and no 429 for query memory.
The second row's build took about a third more CPU time. Its previous run, which got no fault and still had 429s, was aborted before it restored the corpus. That is the presumed cause of the
second row's 76 violations against the oracle, which began with its first queries; its recorded history had none.

**What still failed.** Three of the six faults exceeded 750 ms, and one exceeded 1.5 s. Why a pause took 4.1 s was unknown. The step from no load to 2,200 queries a second fails 1,500 to 3,200 queries
in its first 8 s, before any fault, until the replicas have loaded. One run also failed 11 queries 12 s after the resume, outside the counted period.

## Keeping queries away from the owner

Five new machines of 4 cores, with the same load. Each round has a new store and new processes: the load starts at second 0, the owner is killed at 18 and restarted at 28, and the
owner of that time is paused from 43 to 53. Temporary log lines recorded each decision about replicas, slow check and slow forwarded read, and a sampler each thread's CPU time and
wait for a core. All builds lack LTO. Clients' queries through the failed node are not counted.

**The cause of the slow queries.** A replica that lacked any object of the current head relayed its queries to the owner, on the assumption that this is faster. It was not.
The replicas lacked an object for 0.1 to 0.4 s, often at the same time, while the relayed queries took up to 2.3 s: the owner's cores were full of merges, and its memory cache no longer
had the namespace, since it had answered no queries. Their backlog then delayed the checks, and so every other query. Each of the three returns of an owner with a query over 1 s began this way,
because the new owner had no record of the replicas yet and staged nothing for them. It also happened without any fault. The run with 4,085 ms left no logs, so that it had this cause is an inference.

| # | Evidence | Change |
|--:|---|---|
| 1 | As above | A replica keeps its queries while it lacks at most 32 MiB. A larger object's commit waits longer if others share the link. |
| 2 | A new owner listed only the first replica that reported. | It takes the previous list as its set of loaded replicas, which replaces a special case. |
| 3 | A busy owner answered checks in 100 to 750 ms. A query waits for up to two, and each was sent twice. | After 150 ms a query also reads the head from storage. The hedge follows the last check's duration. |
| 4 | The smaller namespace became hot only at second 4.8, since a saturated owner gave it 0.4 cores. | The threshold fell from a sixth to a fifteenth of the cores. |
| 5 | Both namespaces chose one node within 10 ms, which then loaded for 9 s while two nodes idled. | An owner places one replica at a time. |
| 6 | A slot that moved back discarded merges of 47 and 64 MB, and repeating them delayed checks by up to 750 ms. | A node's status names its busiest replicated slot, which no rebalancing moves. Pinning all hot slots would keep new members from relieving a node. |
| 7 | The successor was one of two replicas, so the other had 1.8 cores of queries for several seconds. | A spare replica |
| 8 | A new replica took 4 s instead of 1, because it loads 50 MB/s and the writes add 20. | It takes queries once it has the objects of its first head. |
| 9 | The remaining 429s lasted under 2 s, while a replica was loading. | Queries then wait up to 3 s, as cache misses do. |
| 10 | A namespace without a replica starts cold on the successor. At 550 queries a second, a cold start took 0.7 to 2 s. | A hot namespace has a replica even if its owner is idle. |

| Changes | Failed before the faults | Kill: failed; slowest ms | Pause: failed; slowest ms | Queries over 300 ms, of about 350,000 |
|---|--:|---|---|--:|
| None (`9f956fd`) | 1,494 | 724 | 0; 602 | 24,438 |
| | 0 | 54 | 0; 1,396 | 10,695 |
| 1 to 5, and a larger pool of peer connections | 0 | 0; 378 | 0; 491 | 438 |
| And 6 | 99 | 0; 593 | 0; 1,031 | 3,006 |
| | 0 | 0; 361 | 0; 504 | 848 |
| And 7 to 9, with the first form of 8 | 0 | 0; 438 | 0; 516 | 581 |
| | 0 | 0; 506 | 0; 581 | 749 |
| **All** (`9e20786`) | 0 | 0; 642 | 0; 624 | 2,215 |
| | 0 | 0; 593 | 0; 512 | 1,004 |
| | 0 | 0; 548 | 0; 498 | 490 |

Writes resumed after 3.8 to 4.1 s. The versions did not alternate, and the host withheld up to a third of one node's CPU time in the third-last run. So the table shows the gain of 1 to 5 together,
and **no gain of 6 by itself**: it stays because it avoids a second handover and the repeated merges. Change 10 does not affect this workload.
A round ended 17 s after its traffic, often before its checks. The recorded history was checked in the last two runs and five earlier ones, with no violation.

**What failed.**

- The first form of 8 listed a replica that lacked a fifth of the bytes. For a namespace of 150,000 rows without any backlog, that raised the p99 to 98 ms.
- During a merge, the owner's request threads use 0.7 cores and wait for a core for 1.7 to 2.1 s each second. The network tunnel runs at a higher priority, and the kernel finds no idle core for them.
  With `SCHED_IDLE` for merges they waited 1.1 s, and with merges confined to two cores 1.5 s (one run each, after change 6). The slowest queries were the same, 550 ms, and the second run failed 457 before the faults.
  Neither was kept: `SCHED_IDLE` would starve merges under overload.
- Not built: sending the excess to a replica that is still loading. Cold queries there would take the link from its load.

### A hot namespace loses its caches

The same machines, one namespace of 50,000 rows, 1,100 queries and 55 writes a second, and three losses of all caches 20 s apart.

Replicas used to resign, so that 32 of them would not load from one bucket. The owner then had every cold query beside its writes, and afterwards every warm one until new replicas had loaded.
Now the first two keep their queries and load again, and change 9 covers them too.

| Version | Failed queries | Slowest ms | Writes with a 429, of 3,900 |
|---|--:|--:|--:|
| `9f956fd` | 5,896 | 3,633 | 563 |
| `9e20786`, two runs | 0, 0 | 3,008, 3,433 | 179, 311 |

The first second's median is still 0.8 to 1.5 s. A thousand queries touch most of the namespace, so each replica needs about 150 MB, and got 50 to 140 MB/s.
The writes wait for the owner's own cold lookups. Since these runs, small commits no longer wait for a reloading replica; that was not measured.

The first run also found a bug. Heads were dropped before the disk cache, so a replica could count a staged object as loaded just before it vanished, and was cold again at its commit.

## Connections

An accepted connection used two descriptors, one of them only to see whether the client had left. It now uses one, and [all kinds are bounded](../docs/operations.md).
A fixed share for each peer would be 8 connections at 300 nodes. Instead a peer may hold as many as are still free, as in a switch's dynamic buffer thresholds. The benchmark's client uses the same budget.

With a limit of 2,048 descriptors and 1,400 queries a second, no node ran out, and the run ended with a verdict and no violation. It failed 1,196 queries through live nodes, and the
simulated store, which has no bound, did run out. That run also showed that an exhausted budget caused fallbacks; it now gives a 429.

## Still open

A namespace below a fifteenth of its owner's cores has no replica and starts cold on its successor. On a node with many cores that can be thousands of queries a second.
At 60 MB/s, a start at a few hundred took 1.7 to 2.1 s.

## Another server at a dead member's address

After a restart in a benchmark, a node answered a client with the store's 404. The store had probably taken the port of a dead member, and a forwarder
relayed whatever came back. A forwarder now requires the response to echo the request id, and otherwise treats the outcome as unknown. A new response
header would be stricter, since some proxies also echo that id, but nodes of 0.1.0 would not send it during an upgrade.
