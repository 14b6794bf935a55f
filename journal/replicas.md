# Read replicas and warm standbys

Later runs changed several of these decisions: when replicas start, what one does without an object, and what a cache loss does. See [failover](failover.md#keeping-queries-away-from-the-owner).

## Problem

One owner serves a namespace, so its throughput ends at one node: `baseline` answered 2,190 to 2,610
mixed queries a second on three nodes of two cores and left more than half of the cores idle.

## Freshness

Only the last option was built.

| Option | Verdict |
|---|---|
| The replica reads the head from storage | 80 ms a query. It is the fallback. |
| Replicas hold leases, and a write waits for them | Reads need no message, but one paused replica stalls every write for 2 s. |
| **The replica asks the owner** | One message per batch, and writes do not change. |

One check is in flight per replica. The queries that arrive meanwhile share the next, so a query waits
for 1.5 peer round trips on average. The reply is a head sequence, not a time, so no clock is compared.
A check without a reply after 30 ms is sent again, because one lost packet would stall all of the
replica's queries. That gain was not measured.

The simulation makes namespaces hot in three of five seeds. Letting a query share the check in flight
gives a stale read at seed 98, and answering a check without a lease is caught at seed 2.

## New objects

On 300 machines, four hot namespaces set the fleet's p99 to 121 ms. The report had the answer: 0.013
storage round trips per warm query, five times the count of misses, because a query that joins another's
GET counts as a hit. The first benchmark of replicas had hidden this with one write per 500 queries.
At one per 20 and 900 queries a second, a namespace flushes its tail about twice a second, takes a branch
switch every 2 s and uploads 20 MB/s.

| Option | Verdict |
|---|---|
| Send up to 8 MiB of new objects with the head | The first design. Larger merges came from the store while queries waited, and all queries waited for the transfer. It remains, up to 3 MiB, for a commit that flushes the tail itself. |
| A replica passes queries to the owner until it has the object | All replicas fall behind at once, so the owner gets the whole load. It is the fallback for one slow replica. |
| A replica keeps the merge's inputs | Not built. Later deletions name rows of the output and would have to be mapped back. |
| **The commit waits until the replicas have loaded the object** | Kept, like Lucene's pre-copy of merged segments. No rule of the protocol changes. |

Replicas read a staged object from the store, since the owner is the busiest node. They evict it 10 s
after its replacement; before, nothing removed it from a replica's cache. A check also used to carry the whole
head, up to 1 MB ten times a second. It now carries new segments and changed deletion bitmaps.

`bench run steady --nodes 4 --namespaces 1 --rate 900`, on pinned cores of an otherwise idle machine that
ran four clusters at once. The versions alternated, three runs each. The changes were measured together,
with [the new scheduler](fairness.md); only the round trips belong to staging alone.

| Rows, cores a node | Version | Storage round trips | p99 ms | Failed queries | File save p99 ms |
|---|---|---|---|---|---|
| 300,000, 2 | Before | 1,230, 1,302, 1,298 | failed, 266, 186 | 251, 0, 0 | 1,117, 772, 445 |
| | After | 0, 0, 0 | 36, 42, 36 | 0 | 349, 344, 344 |
| 50,000, 1 | Before | 1,644, 2,230, 1,428 | 456, 288, 279 | 0 | failed, 5,878, 8,662 |
| | After | 11, 0, 0 | 371, 119, 67 | 0 | 2,617, 2,243, 2,950 |

The second cluster is too small: 45 writes a second fill the owner's core, and a query on a dozen
segments with deletions costs three times as much as on a settled namespace. Its spikes recurred in the
same seconds of each run. The guess was that a replica loads a large merge on several threads at once, so staged
objects now load in steps of 8 MiB. That gain is unconfirmed: only contended machines were available afterwards, where this
cluster had no round trips but a p99 of 69 ms to 2 s, and failed requests in two of five runs.

## Which nodes, and how many

| Option | Verdict |
|---|---|
| List replicas in the map | Every hot namespace would edit the one object that all nodes read. |
| Multiply the owner's load by the current count | It compounds while new replicas are still loading. |
| The owner states a count, and every node ranks the members by the placement hash | The first design. All new replicas loaded at once, and got queries before they were loaded. |
| **The owner asks one node at a time, and lists the loaded ones in a response header** | Kept. A busy node declines. |

- The load is thread CPU time. Elapsed time on low-priority threads grew with contention, and asked for more replicas.
- A replica costs the namespace's whole upload rate in reads, so the target rose from a fifth to a third of the cores.
- The set grows after 0.5 s above the target, and shrinks after 30 s below 70% of it. It has no
  remembered size: replicas resign at a cache loss, and only the load that is measured afterwards brings them back, two at a time.
- At first the owner kept its share of the queries. On one core it then failed 281 file saves in 20 s. It now
  compares its other CPU time with the replicas' load, and forwards even its own clients' queries.
- A failed check used to end a replica, so the loss of the owner also lost the list of its warm copies.
  A replica now reads heads from storage for up to 15 s, and joins the next owner's set by its first check.

A namespace that is not hot has no entry. It pays a few lookups in tables that are usually empty.

## A backlog adds a replica

On real machines, two nodes refused queries of a hot namespace for 30 s while a third used 0.6 of its 4 cores. The number of replicas followed the CPU time
that reads had received. A node that spends its cores on the network, writes and compaction gives reads less than the target load, so the more overloaded it was, the
fewer replicas it asked for. Now a wait of over 50 ms for a core that lasts 500 ms, on the owner or a loaded replica, requires one more replica than are loaded.

By itself, in one run, this took failover from 31 to 5,279 failed queries to none, but the slowest query still took 1,630 ms. That run does not separate the
gain from the variation between runs. It was the first guess at the cause; the overload itself came from [the allocator](memory.md#jemalloc-instead-of-mimalloc).

## A busy node declines

On three saturated nodes of one core, replicas added no throughput (1,681 queries a second against 1,651) and cost 14% more CPU time a query. A candidate tested only its reads,
which are about 60% of its process. It now also declines if its process has less than a third of the cores to spare. The gain was not measured.

## A warm standby is not worth its disk

`experiments/warm-standby/run.sh` kills one of three nodes under 200 queries a second on 12 namespaces
of 50,000 rows. For the standby, the other two already hold its data in memory and on disk, which is
the best case. Debug build, 32 cores with a load average near 100, alternating runs of 15 s with about
2,890 queries:

| | p99 ms | Slowest ms | Queries that read storage | MB read | Failed |
|---|---|---|---|---|---|
| No standby | 168, 283, 341 | 617, 734, 922 | 108, 102, 96 | 533, 599, 505 | 0 |
| Standby | 139, 92, 90 | 925, 476, 634 | 99, 108, 94 | 320, 130, 208 | 0 |

A standby shortens the slow queries but not their number: until the next tenure activates, each strong
read needs the head from storage wherever the segments are. Both variants stay under the limit of
1.5 s. Doubling the disks for a few seconds per failure was rejected. Hot namespaces have replicas
anyway, and those are the likeliest next owners.
