# Namespaces of 10M and 20M rows

## Problem

No query had been timed above 5M rows. [The earlier attempts](shared-bounds.md#wrong-guesses) ended at their timeouts, because the benchmark waited without printing.
It now prints its progress, `cold` does not wait for a prefetch that cannot end, and the oracle shares each term lookup between its queries. For 40 queries at 10M rows it takes about 15 s on 32 cores, in memory that does not grow with the rows.

```sh
corpus="--nodes 8 --namespaces 1 --rows 10000000 --data-dir DIRECTORY --node-arg=--threads=4"
caches="--skip-load --store-arg=--client-bandwidth=200 --node-arg=--memory-cache-size=2GiB --node-arg=--disk-cache-size=11GiB"
coldtier bench load $corpus --disable-backpressure --concurrency 32
coldtier bench run cold $corpus $caches --samples 5 --classes vector,keyword,filtered,hybrid
coldtier bench run monorepo $corpus $caches --monorepo-rate 200 --warmup 20s --duration 20s --branch-switch-rows 0
```

## The first figures

These precede the changes below. 10M rows are 7 segments on 8 nodes that share a quiet machine of 32 EPYC cores, in three runs. 20M rows are one run on 16 machines of 4 cores, with links of 200 MB/s and six stores on further machines.
Its nodes ran `a305253f`, and its bytes are those that the responses state: the stores' clocks differed, and their log also has hedges.

| Cold query | 10M: median ms | GETs; MB | 20M: median ms | GETs; MB |
|---|---|---|--:|---|
| Vector, prose | 807, 812, 811 | 253; 272 | 1,353 | 1,288; 549 |
| Vector, code | 679, 670, 679 | 189; 198 | 1,037 | 544; 268 |
| Keyword, prose | 382, 380, 378 | 89; 22 | 685 | 235; 48 |
| Keyword, code | 425, 429, 426 | 270; 52 | 857 | 618; 107 |
| Filtered, prose; code | 459, 446, 450; 628, 631, 636 | 119; 80 and 97; 56 | 1,335; 945 | 302; 95 and 249; 85 |
| Hybrid, prose; code | 863, 868, 863; 724, 717, 717 | 344; 379 and 457; 260 | 1,502; 1,797 | 1,974; 787 and 1,282; 391 |
| Slowest of 40; of 24 | 1,183, 1,177, 1,189 | Mix: 226; 179 | 1,834 | Mix: 832; 315 |

The targets are 500 ms, 96 GETs and 48 MB at 10M rows, and 600 ms, 192 and 80 at 20M. With several buckets, stripes of 1 MiB divide a range into further GETs.

| `monorepo` | Queries a second | 429s of the ordinary ones | Their median | CPU ms for each query, with the saves |
|---|--:|---|---|---|
| 10M | 200 | 50%, 38%, 36% | 1,369, 729, 744 ms | 123, 129, 132 |
| 20M | 100 | 1.4% | 240 ms | 170 |

No checked answer was wrong. The loads took 382 s beside a compiler, and 1,055 s.

## Where the time went

Warm, with all 10M rows on one node of a busy Xeon, where one binary varies by a factor of 1.5. The limits are calculated.

| Query | Share of the traffic | CPU ms | Limit | How the limit is counted |
|---|--:|--:|--:|---|
| Vector | 57%, with hybrid | 47 to 95 | 25 | 2.1M codes are 220 MB, at 9 GB/s for a core. The scan is 36% of the profile, and the rest is flat |
| Keyword | 38%, with hybrid | 76 to 91 | 15 | Ten times [the figure at 1M rows](keyword-pruning.md). The profile is flat, and includes the first conversions of frequent terms |
| Filtered | 19% | 67 to 91 | 6 | 0.5M codes |
| Rare topic; word | 3.3% | 114; 120 | 40 | 3.4M and 1.9M codes |
| **Unrelated vector** | 1.7% | **1,800 to 5,400** | 200 | All 10M codes once, and 20,000 rows of 4 KB |

So a sixtieth of the queries took 30% to 50% of the CPU time. Each scanned 24M codes, read rows from the disk in blocks of about 20 KB, and held a thread of its namespace in every unit for a second or more.
The ordinary queries waited behind them, and were refused.

A cold query's mean of 625 ms was 560 until first bytes, which includes the wait for the link, 35 of transfer and 25 between rounds. Four rounds and 165 MB on seven full links are 440 ms.

## Changes, each by itself

| Change | Its own effect |
|---|---|
| From 400 candidates for each neighbor, a search scores those within 1.7 standard errors instead of 2.4 | With the next two, an unrelated vector: 4,257 to 1,794 CPU ms in one pair of 12 queries, and recall 1.000 to 0.996 on 25. The three were not timed separately |
| Sessions get a sixteenth of the memory cache. A unit that had read over 16 MiB lost its session, and repeated its search at each step | 23.6M to 17.5M codes for that query, with the first change |
| A disk read has at most 8 jobs in the queue, where a scan had thousands before every other query | No figure of its own |
| The whole scan is a tenant of its own, on half of a node's cores | The last two rows of the next table: a lower p99 in three alternating pairs, by 6% to 45%, which is near this machine's noise |
| Uncached objects move along augmenting paths, and choose among four nodes instead of three | Three layouts, 16 cold vector queries each: medians of 531, 668 and 536 ms became 530, 526 and 525. In the second, one link had carried 32% of the bytes, and then 17% |
| A copy stays until half of its load would not need it, and a segment gets no more than its share of the nodes | **Not measured.** At 20M rows the workers read 36 GB in 30 s of steady traffic. A segment used 1.2 cores, and a third copy starts at 1.33, so that is the probable cause |

Six vector queries a second beside 0.75 unrelated ones, on one node with 8 threads and 10M rows, at a load average of 50 to 110:

| Version | Ordinary queries: 429s of 150 | Median ms | p99 ms | Unrelated: median ms |
|---|---|---|---|---|
| Before | 28, 38, 24 | 570, 711, 307 | Failed | 4,067, 5,073, 2,938 |
| The first three changes | 0, 0, 0 | 118, 69, 38 | 407, 300, 190 | 1,154, 886, 595 |
| All | 0, 0, 0 | 90, 42, 47 | 310, 165, 177 | 1,085, 706, 767 |

`monorepo` on that node, at 24 queries a second, refused 182 of 556 ordinary queries before, 109 with the first three changes, and 6 with all. Its medians were 860, 333 and 166 ms. Those are single runs.
The cold mix on 8 nodes then had a median of 528 ms and a maximum of 1,121, with 240 GETs, 179 MB and a recall of 0.995, in one run on that busy machine. The quiet runs were not repeated.

## The skewed fleet

`bench run cache-loss --corpus skewed-fleet --warmup 5s`, with all changes, on 8 nodes instead of the target's 16: 21,336 namespaces, and 536 queries a second. Each node had 4 threads, 2 GiB of memory cache, 1.5 GiB of disk cache and 200 MB/s.
They shared 24 cores of a machine with a load average of 45 to 125. No checked answer was wrong.

| Measurement | Three runs | Target |
|---|---|---|
| First queries: p99 ms | **472, 553, 546** | 450 |
| Later queries: p99 ms | **485, 527, 528** | 450 |
| For each query: CPU ms; requests; MB | 5.0, 5.2, 5.4; 4.3; 1.3 to 1.5 | |

In the first run, 35 of the slowest 43 first queries went to namespaces above 100,000 rows, and read 32 MB on average. The slowest later ones were bursts on namespaces of 3M and 10M rows, at up to 1,344 ms. So the bytes above are the cause here too.

The load failed at first, since 32 copies of 3M and 10M rows exceeded the client's timeout of 60 s. In these runs they are branches instead. The timeout of a copy is now 30 minutes, with which the load has not been repeated.
The second run began while the first still restored one namespace, and two of its queries got a 404 for that reason. No other query failed.

## What was rejected

- **The shared probe** (`experiments/shared-probe.patch`). In three alternating pairs at 10M rows, the cold mix read 179.8 MB in 219 GETs with it, and 179.0 in 226 without. On 150 warm queries it scanned 2.29M codes
  for a recall of 0.968, against 2.11M for 0.966. Every segment has most topics, so one distance for all saves nothing. The patch applies to `a305253f`.
- **A shallower probe.** Depths of 1, 0.6 and 0.4 scan 2.11M, 1.38M and 0.92M codes, for a recall of 0.966, 0.939 and 0.892. The budget of 48 MB is about 0.45M codes.
- **Refusing a whole scan after a timeout.** The units of one cold query wait for each other's memory, so its last ones would be refused on an idle node. A count bounds the backlog instead.
- **Fewer than 1.7 standard errors.** The measured recall would allow it, but where all neighbors are at nearly one distance, 1.7 misses 4.5% of them (calculated).

## What stands in the way

- **A fifth of all codes is what a recall of 0.95 costs on these rows.** The depths above show it. The bytes and the scan are linear in the rows, so no plan across segments closes the gap: only shorter codes or better clusters do.
  At 1,000 queries a second, 20M rows need 100 to 170 cores by these figures, and not 15. Real embeddings have not been measured above 1M rows.
- **Keyword search takes a GET for each term and segment,** as [before](shared-bounds.md#what-stands-in-the-way).
- **A row costs its block.** An unrelated vector still reads 750 MB from the disk, and those blocks pass through the memory cache. Reading a block's offsets and then one row would save about two thirds (calculated).
- **A load does not grow with the cluster.** 20M rows arrived at 19,000 a second, in bursts, on nodes that were 75% idle. By the policy's constants, a merge waits for 45% of the object limit, so two run at a time,
  each on one node. Merges of 16 objects, and a limit that omits the inputs of full merges on other nodes, would allow about 75,000 rows a second (calculated). That was not built: one machine is bound by its CPU, and cannot show it.
  100M rows would load for 90 minutes, and were not tried.

**Wrong guess:** that the segments' separate probes caused the bytes. **Another:** that cold hybrid queries at 20M rows read four times their parts, which was an artifact of the stores' log.

## 20M rows with format version 5

Commit `837a4abc`, with [short codes](short-codes.md) and [cold bursts](cold-bursts.md). 16 machines of 4 cores were capped at 200 MB/s, and each of 16 stores had a machine of 3 cores. Each figure is one run.
The load took 1,272 s, and gave 14 segments. The 40 cold answers were checked, with a recall of 0.997.

| Cold query | Median ms | GETs; MB | Earlier, with six stores |
|---|--:|---|---|
| Vector, prose; code | 1,048; 878 | 822; 288 and 476; 232 | 1,353; 1,037 |
| Keyword, prose; code | 772; 797 | 188; 37 and 627; 113 | 685; 857 |
| Filtered, prose; code | 881; 1,019 | 611; 221 and 273; 90 | 1,335; 945 |
| Hybrid, prose; code | 1,136; 962 | 1,356; 462 and 1,256; 315 | 1,502; 1,797 |
| Slowest of 40 | **1,416** | Mix: 691; 228 | 1,834 |

The limit is 600 ms. Four rounds and the mix's bytes on 14 links are 400 ms, so the median of 951 is 2.4 times that. **A keyword query of 37 MB takes 772 ms, so bytes are not the main cost,** nor were the six stores, as had been guessed.
On one machine, such queries are within 13% of their rounds and bytes. What these machines add was not isolated; each round waits for the slowest of hundreds of GETs through their tunnels.

| `monorepo`, 100 queries and 30 saves a second | 429s | Median; p99 ms | CPU ms for each query |
|---|--:|---|--:|
| 25 s after empty caches, with hard queries | 45% | 2,753; failed | 163 |
| The same without hard queries | 15% | 889; failed | 161 |
| After 120 s, without hard queries | 0 | **238; 834** | 121 |

The nodes loaded 130 GB for this namespace of 46, which took 130 s. 66 loads ran at once, so the further copies of a segment competed with its first. The warm p99 of 50 ms holds at no measured rate.
