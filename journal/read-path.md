# The read path: two classes, one loader, one client a bucket

This replaces the mechanisms of `cache-loss.md`, `congestion-control.md` and `scheduler.md`, and the query budgets of `read-planner.md`.

## Problem

With 2,667 namespaces a node on six real machines, `2fae0cf` had a p99 of 1,233 ms for first queries and 924 ms for later ones. Every miss started a load of 100 MB,
later queries waited for those loads, and a query read up to 1.4 MB of gaps to save a request. A node meets 100 GB in that minute, so nearly all of the loading was wasted.

The scheduler, planner and miss path had 128 constants in 3,423 lines. They had 75 in 2,995 after the rewrite, which misses the aim of half.

## Results

`coldtier bench run cache-loss --corpus fleet --sources 8`: three nodes of four threads on one shared machine, caches of 2 GiB and 1.4 GiB, development builds, 30 s, one run each.
Format version 2 has its share in these figures.

| Profile | Load average | First queries, p99 ms | Later: p50, p99 ms | Requests, MB a query |
|---|--:|--:|---|---|
| `brief` | 23 | 278 | 3.5, 184 | 8.0, 1.54 |
| `brief`, 60 s | 55 | 297 | 6.3, 201 | 7.7, 1.13 |
| `tail` | 85 | 574 | 13, 424 | 8.5, 1.50 |
| `s3` | 85 | **697** | 29, 494 | 8.7, 1.47 |

On idle nodes (`bench run cold --namespaces 4`, one run each), 50,000 rows are warm 452 ms after the first query began, against 531 ms.

## Real machines

Six nodes and six stores, early version 2 (1.9 MB a first query), no stripes. Each row is one run of 25 s after a restart, so differences under about 60 ms mean nothing.

| Variant | First, p99 ms | Later: p50, p99 ms |
|---|--:|---|
| **Chosen** | 667 | 99, 487 |
| No loads on a busy node | 620 | 183, 495 |
| No hedges | 750 | 99, 587 |
| A request costs 30 KB at any round size: 21 GETs and 1.5 MB instead of 15 and 1.9 | 604 | 97, 476 |
| Hedges after a gap of 25 ms in a body | 648 | 99, 498 |
| Hedges after 15 ms below 4 MB/s | 681 | 113, 510 |
| Requests paced at 130 MB/s a bucket, short ones first | 880 | 101, 592 |
| A cost of 60 KB, paced in order at 100 MB/s with GETs of 512 KiB; at 200 MB/s | 759; 681 | 107, 511; 105, 525 |
| A cost of 60 KB, one load stream, hedges after 150 ms | 729 | 177, 527 |
| CUBIC instead of BBR on the stores | 728 | 110, 531 |

Loads used to cost a factor of 2 to 4, and now cost under 10%. The stores answered on time, yet 6 to 9% of the reads arrived late, and the p99 followed a query's bytes:
480, 520, 580 and 830 ms at 0.6, 1, 2 and 5.4 MB. So the rest belongs to the layout. **Wrong guesses:** that pacing would prevent the packet loss, and that BBR's
periodic probe slowed pooled connections. `experiments/read-path/pacing.patch` has the pacing and the early hedges.

The first version froze its latency baseline while loads ran, even one that was learned under congestion. It gave 1,217 ms on restarted nodes and 664 ms on others.
The baseline can now always fall. The threshold for units changed in the same step, so neither gain is known alone.

## Each mechanism in the model

`cargo bench -p coldtier-storage --bench cache_loss -- SCENARIO --restart`, 8 s, one seed; p99 ms of first queries, and of all queries to segments.
`experiments/read-path/switches.patch` has the variants, for commit `8d927f7`. The model loses no packets, so it understates the harm of bursts.

| Variant | `fleet` | `sharded-12-dense` | `sharded-300-scaled` | `cluster-300-throttled` |
|---|---|---|---|---|
| All mechanisms, units from 96 pending GETs | 263, 265 | 1,672, 2,436 | 645, 925 | 251, 249 |
| No units | 263, 265 | 770, 544 | 694, 1,123 | 719, 1,256 |
| Queries of a segment that is loading always read units and wait for its chunks | 269, 269 | 2,410, 6,176 | 718, 3,947 | 251, 249 |
| Late reads do not halve the window | 263, 265 | 1,698, 2,881 | 1,011, 1,061 | 251, 249 |
| A busy node starts with the full window | 279, 276 | 1,684, 2,464 | 645, 925 | 251, 249 |
| A busy node loads at the first use: 38% more bytes on `fleet` | 268, 268 | 1,656, 2,282 | 645, 925 | 251, 249 |

**Waiting for a load against reading ranges** is a real trade-off. Ranges win wherever bandwidth is the limit, and shared units where one segment has hundreds of queries a second.
A burst of six queries reached 96 pending GETs and read a whole segment in the foreground, so the threshold is 256. The cost: 1,400 queries in a second take
382 GETs instead of at most 171, and 5,600 take 522, where unshared ranges would take 11,200 and 44,800. One round can then wait 155 ms for a chunk.

First queries lost their privilege, and on a store that is short of bandwidth it shows. `sharded-300-scaled` gave them 430 ms before, with other query ranges.

## The loader

`experiments/read-path/model_loader.py`, 60 s of the fleet workload with a disk of 4 GiB:

| Policy | Later queries that are warm | Loaded MB a query |
|---|--:|--:|
| **24 MB a reuse, 130 MB/s** | 65% | 1.05 |
| 8 MB a reuse; any reuse | 55%; 67% | 0.51; 1.10 |
| 30; 60; 1,000 MB/s | 50%; 59%; 67% | 0.45; 0.89; 1.06 |
| Parallel queries count separately | 65% | 1.15 |
| Any higher priority displaces | 65% | 1.38 |

So a slow loader loses almost nothing, and the window can be cautious. Ranking indexes apart from rows was rejected on paper: the indexes of 300 namespaces
would fill the disk, and no query would be warm.

The disk's ring used to copy a record that a query read shortly before it was overwritten, which missed every record served from memory. It now passes over the records of
resident segments without copying. An idle node starts 16 reads at once, which congested a bucket of 100 MB/s for 5 s in a test. So lateness is detected
during a read, and chunks beyond twice the window are cancelled.

A hedge budget starts full, at 40. The old one started at 16, and held 64 for all classes and buckets together.

## Throttling

`production-throttled --restart` in the model, three seeds of 8 s:

| Variant | First queries: p50, p99 ms | Refused |
|---|---|--:|
| First version | 1,400, failed | 40 |
| Without planning a round again after a 503 | 1,527, failed | 122 |
| A 503 also halves the bulk window | 1,372, failed | 100 |
| Chunks of 16 MiB under throttling | 1,393, 4,442 | 5 |
| The bucket's window stays open for 2 s | 352, 3,994 | 16 |
| **The last two together** | 380, 3,162 | 0 |
| Also whole chunks for every query, which would read 100 MB for each cold query of a fleet | 803, 2,137 | 0 |

**Wrong guess:** that 503s should slow loads. A load is what ends the demand for requests.

Two costs remain. This scenario had a p99 of 2,367 ms before and has 2,781 ms now. `scaled-3-throttled` rose from 268 to 745 ms: three queries exhaust a partition of 55 reads a second
before the first 503. The old code loaded a segment at its second query, which is the burst that the fleet cannot afford. At 300 nodes a partition has 5,500 reads, and the p99 is 251 ms.

In the test of a single partition, demand is up to 36 times the limit:

| Step | Effect |
|---|---|
| Tenants take turns, and only a long queue refuses | All queries advanced until they timed out: 5% of the limit served answered ones |
| A backlog of a second's work refuses, and the oldest query goes first | 85 to 99% |
| Data reads pause while the lease is throttled | Removed. Other nodes take the freed requests, and a lease reached 6 s |
| A throttled lease read has up to eight attempts in flight | Leases still exceeded 2 s in 2 of 13 runs |
| A node whose lease was throttled keeps a narrower window until throttling ends | None did in 65 runs, with increments of a half and a quarter |

Those last failures all came after 30 s, when a node whose own lease reads kept succeeding had forgotten the throttling. Using the narrow window everywhere served 77% of the limit of 16 partitions instead of 90%.

Real processes, the fleet workload without writes on `throttled`, 30 s: with one partition the store served 94% of its limit, and no node logged a lease failure or an eviction.
With 16 it served 75% while 4% of the queries were refused, which **misses the goal of 80%**. With 200 namespaces, before the last change, it served about 45% and refused 6 to 16%.
The likely cause is that popular namespaces exhaust their partitions while others have room.

A refusal within 1 s and a burst without refusals conflict. The first 5 s of throttling queue more, so refusals there took up to 4.4 s. Later, up to 1.4% took over a second, and single ones up to 19 s.
An answered query takes seconds.

### On real machines

On six nodes and six buckets with stripes, `ab141a9` gave first queries a p50 of 7.9 s over 60 s, and 17% of all queries failed, some at their deadline. The p50 was still 8.7 s
in the 15 s after the throttling. **Cause:** at a segment's second use, its queries read whole units, so nearly all of it, in the foreground class. No window limits those bytes.
They saturated the network, and admitted queries queued behind them.

Now the cost of a load's bytes is proportional to the node's pending foreground bytes, and equals the unthrottled cost at 128 MiB. So a backlog admits only more popular segments.

Each row is one run of the fleet: 30 s on `throttled` after a cache loss, then `brief`. The limit is 1,760 reads a second. `experiments/read-path/throttling.patch` has the variants, for `52197c4`.
"64 GETs" is the least number of pending GETs at which a segment that is not resident is read in units.

| Variant | First, later p50 ms | Failed | MB a query | Share of the limit served | 5 to 15 s afterwards: first p50, p99 ms |
|---|---|--:|--:|--:|---|
| `52197c4` | 4,874, 64 | 7% | 5.3 | 64% | 1,968, 15,174 |
| **Usual cost at 128 MiB** | 1,886, 32 | 16% | 3.3 | 72% | 298, 1,069 |
| **The same**, a second run | 1,618, 27 | 14% | 3.5 | 74% | 287, 416 |
| Usual cost at 128 MiB, 64 GETs | 2,060, 117 | 20% | 3.0 | 72% | 303, 483 |
| Usual cost at 512 MiB, 64 GETs | 2,059, 253 | 24% | 3.7 | 73% | 285, 436 |
| 128 MiB, 64 GETs, residency without the bulk window, no refusal of a resident's reads | 1,814, 19 | 17% | 3.2 | 72% | 290, 475 |
| Usual cost on a busy node, 64 GETs, no units above 256 MiB pending | 2,004, 420 | 23% | 2.7 | 73% | 291, 514 |
| The same, above 64 MiB | 3,001, 2,223 | 42% | 2.2 | 73% | 296, 2,048 |

**Wrong guess:** that a fixed bound on the pending bytes would do. It also denies units to the most popular segments, whose loads end most of the demand for requests.
The threshold of 64 GETs refuses more, and fails 172 queries of `production-throttled` in the model, against none. The chosen variant has a p99 of 2,543 ms there, and 745 ms on `scaled-3-throttled`.
Residency without the bulk window and the exemption from refusal are promising, but were measured neither alone nor with a single partition.

What still **misses**:

- The store serves 72 to 74% of its limit, against 80%, and that includes reads of queries that were then refused. Probably some of the 96 partitions, of 18 reads a second each, are idle while others refuse.
- The p99 is not back at 350 ms after 5 s. One likely cause is that a burst of parallel queries still reads whole units at any backlog.
- Within 30 s, twice as many queries are refused as before, when they were queued instead.
- `cluster-300-throttled` in the model now has a p99 of 551 ms over 8 s, not 251. It has the same at a cost of zero, so an earlier change caused that, which is not identified.

## CPU

A cold query of 1.5 MB in 14 GETs must copy its bytes from the kernel, hash them and copy them into blocks: about 0.5 ms at 10 GB/s each. At an estimated 50 us a request
and 0.4 ms of search, its roofline is 1.6 ms. A release build on the busy machine took 7.4 to 7.8 ms a query, everything counted, instead of 18. The goal is 5.

| Part of the profile | Share |
|---|--:|
| Context switches and wake-ups | 15% |
| Page faults, while the caches fill | 10% |
| Search and index builds | 9% |
| HTTP and signing | 8% |
| Disk cache writes; socket reads; socket writes | 7%; 6%; 5% |
| Copies; allocator | 5%; 5% |
| Scheduler and cache | 3.5% |
| Checksums | 1.7% |

A response is now verified as it arrives and copied once, into its block. That gain was not measured alone. The disk tier still hashes each page again with its own seed,
since reusing the store's checksum would save under 1%. Transparent huge pages gave 8.6 and 10.1 ms against 7.4. The rest is spread over each request's HTTP work and wake-ups.

A second profile, of 7.4 ms a query, was as flat: 44% in the kernel, of which 14 points clear the new pages of both caches and 12 switch and wake threads, and under 4% in this crate.
Nothing was changed for it. Direct I/O would save the page cache's 8%, but needs aligned records.
