# Bounding a node's memory

## Problem

Resident memory must stay within the memory cache plus 512 MiB: 1,024 MiB by default. One node with one
thread reached 1,372 MiB while it loaded 200,000 rows into one namespace. With 4,000 namespaces of 75 rows it reached
810 MiB, although only the 128 MiB for heads were in use. Figures here are `VmHWM` of single runs on a shared machine.

## What held the memory

| Holder | Before | Now |
|---|---|---|
| Large bodies | 256 MiB at each of three stages | 96 MiB at each, and 32 MiB more that one namespace cannot take from clients |
| A parsed and bound write | 1.25 times its body, until the commit | Freed during the build; at most 48 MiB of bodies are in that stage |
| Merges | Four of up to 64 MiB in memory, at over twice that each, and two that spill | Spill above 8 MiB; admitted by estimated memory in three size classes |
| A merge's spill buffers | 32 MiB each | 1 MiB each |
| HTTP read buffers | Up to 408 KiB a connection, kept while idle | 64 KiB |
| An inline segment | The builder's vector with its spare capacity, which the head cache did not count | An exact copy |
| A decoded head | 17.7 KB for two rows, counted as 10.2 KB | Counted by attribute, with smaller roots |
| An exact search or a phrase filter | Every row that it fetched, until the plan ended | 32 MiB of row blocks a segment and round; earlier rounds are dropped above 64 MiB |
| The recall route | The same, because its samples ran in sequence and shared the bytes | The samples are joined, and share rounds instead |
| A response | Up to 16 times 10,000 documents of 64 MiB | 64 MiB of attributes, or a 400 |

These were measured together: 1,372 to 966 MiB for the large namespace, and 810 to 404 MiB for the small ones. In the second
case no merge runs and no body is large, so the gain comes from the read buffers, the inline copy and the budget for small bodies.

## Freeing a write before its commit

A prepared write becomes stale if the schema or the upload generation changes, and must then be bound again. That is why
the engine kept the parsed request. Now `attempt_write` consumes it and reports staleness, and the server parses the body again,
which it holds anyway in case the owner changes. Without a condition, the commit needs only the ids of the upserts.

The last stage's budget counts body bytes but is released after the build, not after the commit. A write spends two thirds of its
time in the upload and the swap, so a budget that it held throughout would have to be three times as large for the same rate.

## What failed

- **Waiting 10 s for a budget.** A smaller budget means a longer queue: 32 writers of 10,000 rows are a minute of work for one core.
  A client's large body now waits for 45 s. It does so in the socket, where it takes no memory and its deadline has not begun.
- **Returning freed memory sooner.** `MIMALLOC_PURGE_DELAY=0` lowered the peak from 1,372 to 1,116 MiB and the rate from 3,748 to 2,745
  rows per CPU second, in page faults. A delay of 1 s instead of 4, without huge pages, gave 832 against 966 MiB and 2,814 against 3,435.
  So the allocator keeps its defaults until memory is short; see below.
- **16 MiB for small writes.** Creating a namespace takes three round trips, so that budget limited a node to about 11,000 rows/s in
  namespaces of 75 rows, against up to 16,000 before. It is now 40 MiB.
- **Estimating a head from its encoded length.** A `BTreeMap` node has room for 11 values, and a root's attribute layout has about 470 bytes, so
  each segment took 5 KB for five attributes. With a 512 MiB cache the allowance hid the error, but it grows with the cache. It showed as
  the slope between 10,000 and 40,000 namespaces under a cache that evicts nothing.

## Purging only near the bound

With all budgets in place, 32 writers of 10,000 rows still took a node with 4 threads past the bound, because the allocator keeps freed memory for
4 s. A thread therefore reads the resident size, and acts above the cache plus 320 MiB. Single runs of 250,000 rows:

| Above the threshold | Peak MiB | Rows per CPU second |
|---|--:|--:|
| Nothing | 1,127 | 2,350 |
| Always purge at once, whatever the size | 780 | 1,868 |
| Force a purge | 1,057 | 2,706 |
| Purge at once, above the cache plus 256 MiB | 903 | 2,163 |
| **Force a purge, in units of 64 KiB** | 899 | 2,284 |

The forced purge did little at first, because it returns only whole huge pages by default.

## With a full cache

All of the above ran with a mostly empty cache. On real machines, nodes reached 5.2 GiB with a 3 GiB cache and 2.7 GiB with 1 GiB.

One node on three cores reproduces it: 16 namespaces of 50,000 rows, a 1 GiB cache, 400 queries a second with writes, 60 MB/s from
the store, and a cache loss. The bound is 1,536 MiB. The node peaked at 2,144 MiB and then **stayed at about 1,450 MiB with 767 MiB cached**.
The allocator's sampling profiler (`MIMALLOC_PROFILE=FILE MIMALLOC_PROFILE_TIME_INTERVAL=3`) showed only about 820 MiB of live
allocations at that point, so most of the excess was in no data structure.

| Cause | Evidence | Change |
|---|---|---|
| A block of 256 KiB and its header take five slices of 64 KiB, and huge pages make the unused part resident | A C program that fills 256 MiB takes 1.27 times that in blocks of 256 KiB, and 1.03 in blocks of 252 KiB. A head of 130 KB takes 1.5. | Blocks of 252 KiB. Resident memory beyond a freshly filled cache: 334 to 162 MiB, although it now holds 1,015 instead of 767 |
| A hit across two blocks replaced both by their concatenation, which grew to 8 MiB in odd sizes | Half of the live bytes came from there | Only the pages of the range are copied. Cache that fits after the loss: about 680 to 790 MiB |
| Each blocking thread keeps allocator pages, and disk reads started a thread for each 16 ranges | 519 MiB resident with a 64 MiB cache. Even with 42 threads and no retention, 74 MiB of live allocations take 255 | 8 reading threads and one writing; 330 to 380 MiB |
| Any number of queries could hold the bytes of their earlier rounds | 64 exact searches: 4,446 MiB with the default cache | Reservations; with the governor, 883 MiB in the same 7 s |
| Any number of large results could be built at once | 16 results of 10,000 vectors: 1,436 MiB, and 965 with the governor | A budget for results above 1,000 rows; 644 MiB, in 3.3 s instead of 2.4 |
| Idle connections keep read buffers of up to 408 KiB, and the pools had no useful limit | 60 to 90 MiB with one bucket and no peer. The effect of 48 buckets and 300 peers was not measured | Limits for each bucket; a peer has 32 idle connections, with 64 KiB buffers |

**Wrong guesses:** that slices pinned large response buffers (the page decoder copies), and that decoded heads or deletion caches were
large (neither appeared in the profile).

## The governor

Budgets cannot make the bound hold. Their worst cases add up to about a GiB, one budget would need an order of acquisition across nodes,
and none sees the first three rows above. So the thread that purged now also resizes the caches. Above the cache plus 320 MiB it purges, and then evicts
down to the cache plus 256 MiB; below that the caches grow back. They keep an eighth of their size, and 64 MiB: a cache of 64 MiB that shrank to 8 read up to 55% more from disk and saved about 30 MiB. Since it knows what heads use, blocks get the rest
instead of a fixed three quarters.

| Single runs of the reproduction | Peak MiB | First queries p99, ms | All queries p50, p99, ms |
|---|--:|--:|--:|
| Before, with the profiler on | 2,144 | 3,822 | 16, 6,625 |
| Governor, reservations, 252 KiB blocks | 1,355 | 1,795 | 33, 5,775 |
| And copies of ranges instead of blocks | 1,346 | 1,634 | 17, 4,903 |

- Polling every 10 ms, with a `prctl` each time, was 2% of a busy core's profile. The interval now follows the distance to the bound: 10 to 100 ms.
- `khugepaged` may refill the purged parts of a huge page, which the allocator then never purges again. That follows from its settings and was not observed.
  It would shrink the caches to their minimum, so huge pages are off while the caches are below three quarters.
- `MIMALLOC_PURGE_DELAY=0` without huge pages lowers a node with a 64 MiB cache from about 380 to 255 MiB, and doubles the CPU time of queries from disk.
  `MIMALLOC_PAGE_FULL_RETAIN=0` with more frequent collection changed little.

## Reservations for queries

[One admission point](admission.md) has replaced these pools.

A query holds the bytes of one round while it waits for the next, so waiting for memory in each round could deadlock. Designs that were considered and not built:

| Design | Defect |
|---|---|
| A number of concurrent cold queries | A query needs from 100 KB to 128 MB |
| One semaphore of bytes | The queries of hot namespaces wait seconds for shared reads, and would block first queries |
| Admission only under memory pressure | Queries that were admitted within one poll interval allocate later |

A query waits only before its first round, in one pool if its namespace holds nothing and in another otherwise. Each pool has three eighths of the cache for
first rounds, a quarter for later rounds, and two permits to exceed a reservation. Most of these bytes are in the cache too; the governor makes room for the others.

**A defect of the first version:** later rounds took their memory from the same fair semaphores as first rounds, where a queue of new queries left none. A hot namespace's
first query could then wait for a permit that a further query held during a slow shared read. The reproduction did not show it, since rows rarely need over 1 MiB there.

## Bulk loads with a small cache

With a cache of 64 MiB the bound is 576 MiB, and a load of 700,000 rows exceeded it since [merges are pipelined](bulk-ingest.md#pipelined-merges). The peak comes when a large merge runs beside two
medium ones and the builds of writes, each on up to 12 threads. At 775 MiB resident, the profiler showed at most 346 MiB of live allocations.

Such a cache is at its minimum from the start. So it never fell below three quarters, and the governor never disabled huge pages.

| Single runs of 300,000 rows, 12 threads on 4 pinned cores of a shared machine | Peak MiB | Rows per CPU second |
|---|--:|--:|
| Before merges were pipelined | 622 | 4,445 |
| Pipelined, with the profiler on | 775 | 4,194 |
| No disk cache | 654 | 3,509 |
| No huge pages, as in all further rows | 625 | 3,847 |
| Purging at once | 482 | 2,555 |
| A disk write backlog of 24 instead of 192 MiB, as in all further rows | 632 | 3,364 |
| Purging at once after the first purge | 495 | 3,113 |
| A `compaction_concurrency` of 1 | 568 | 3,942 |
| **4 threads for each build** | 501 | 3,866 |

The backlog was a **wrong guess**, and is unchanged. Purging at once would slow queries too. So a small cache limits the threads of builds, and one at its minimum disables huge pages.
The load of 700,000 rows went from 761 to 536 MiB, at 11,100 rows/s both times; a build of the `dev` profile peaked at 550 MiB. With more than 4 cores, the limit will cost throughput, which was not measured.

## jemalloc instead of mimalloc

Failover at peak load [missed its targets in three of three runs](promise-check.md#finding-the-memory-governor-amplified-an-overload), with 429s even
without a fault. The governor had cut the owners' caches to 63 MB, so their queries read the disk or the store. One machine reproduces the shrinking:

```sh
coldtier bench run node-loss --nodes 5 --cores-per-node 2 --node-arg=--threads=4 --namespaces 2 \
  --rate 2200 --record-rate 3000 --warmup 15s --duration 1ms
```

After that load, a node with 6 MiB cached still had 803 MiB resident. Each row is one run, and no query through a live node failed.

| Build | Smallest cache of an owner under load | Slowest query: kill, pause |
|---|--:|--:|
| mimalloc | 90 MiB | 2,497 ms, 5,842 ms |
| mimalloc, with a purge every second while the caches are reduced | 61 MiB | 16,552 ms, 6,569 ms |
| jemalloc, with the same purges | 445 MiB | 1,245 ms, 891 ms |

The second row was a wrong guess: that the governor mistook unpurged memory for used memory. Purges did not release it, so it is probably in
partly used pages of other threads' heaps. The product has jemalloc with its background threads, and no periodic purge.

This is a trade-off. Three alternating runs each, on 18 quiet cores:

| | mimalloc | jemalloc |
|---|---|---|
| Mixed queries/s per core, 4 namespaces of 50,000 rows | 3,767, 2,698, 3,545 | **2,028, 2,298, 1,897** |
| The same through three nodes | 2,130, 1,752, 1,855 | **1,504, 1,551, 1,424** |
| The same on one node with writes | 1,344, 1,172, 935 | 1,106, 1,207, 942 |
| 200 namespaces of 100 rows | 8,046, 7,348, 9,216 | 6,702, 8,279, 7,950 |
| Warm p99 with writes, ms | 3.4, 5.3, 4.0 | 3.9, 3.5, 4.0 |
| Rows/s into one namespace | 24,331, 22,204, 21,842 | 23,729, 24,062, 22,176 |
| Its peak resident memory, MiB | 962, 975, 876 | 907, 906, 907 |

Read-only throughput on large namespaces falls by 20% to 40%. With writes, which real traffic has, there is no difference, and a node that collapses at
its peak load is worse than a slower one.

## What is still unbounded

Encoded responses that clients or forwarders have not read, and client connections, have no budget; the caches yield to them. With a cache of 64 MiB there is nothing
to yield: a node whose queries loaded 650 MB in shared reads reached 721 MiB. [The manual](figures-until-0.3.0.md#memory) lists the cases.

Under constant eviction of small disk reads, a default cache held only 200 to 260 MiB, with about 810 MiB resident. The likely cause is again the pages of many threads and size classes.
A slab allocator for blocks would return that memory to the cache, but ranges would no longer be contiguous.
