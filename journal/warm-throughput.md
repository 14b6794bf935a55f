# The mix with writes on three nodes

## Problem

The target is 2,000 queries a second per core, or 500 microseconds of CPU time a query, with writes and through a random node of three. Commit `9f956fd` answered 770 to 940.
[warm-queries.md](warm-queries.md) has the earlier work, and [the manual](figures-until-0.3.0.md#warm-queries) the result. **The target is still missed.**

```sh
coldtier bench run steady --namespaces 4 --warmup 2s --node-arg=--memory-cache-size=3GiB \
  --saturate --connections 16 --cores-per-node 1 --duration 10s
```

## Method

The machine (Zen 5, virtual, without performance counters) had a load average of 20 to 80. One binary gave 703 and 1,059 queries per CPU second in consecutive runs. So each gain below is from a *pair*:

- **Clusters:** two clusters on the same three cores at the same time, with `--start-at`. Equal binaries differ by about 1%. Sharing a core exaggerates the fixed cost of a request. Each figure is one pair.
- **Plans:** processes on one core that run the mix in process, on three copies of a base of 49,000 rows and eight segments of 4,000 to 5 rows, with deletions. Equal binaries differ by up to 2%.

## Where the time goes

Call stacks of all threads, in microseconds a query. The profiles are single runs at different loads of the machine, so only their proportions compare.

| Part | `9f956fd` | `9e65dd4` |
|---|--:|--:|
| Vector search: scan 80, preparation and selection 70, rerank 35 | 227 | 215 |
| Keyword scoring | 148 | 122 |
| Term lookups and live counts in every segment | 112 | 96 |
| Filters, result rows and the rest of the plan | 79 | 76 |
| JSON; a forwarder parses none | 39 | 35 |
| Sockets in the kernel, and writes to the disk cache | 149 | 156 |
| hyper, Tokio, routing and admission | 225 | 208 |
| Builds and merges | 283 | 217 |
| Commits, uploads, and confirming forwarded writes | 95 | 97 |
| Loads and head updates of replicas | 68 | 74 |
| Page faults, mostly of those loads | in the above | 53 |
| Total | 1,429 | 1,355 |

The cores were 61% to 96% busy: 16 closed-loop connections do not fill three nodes, so queries per allotted core are about a fifth below those per CPU second.

A query brings 0.55 forwards, about 0.5 head checks and 1.4 written rows. The roofline of 140 microseconds has none of these, nor a second segment.
A plan streams about 1 MB, which is the size of the L2 cache. That is the likely reason why a small HTTP exchange costs over 100 microseconds here: its code is never cached.

## Changes, each by itself

| Change | Gain |
|---|---|
| Postings are unpacked with AVX-512, and varints decoded 16 at a time | Keyword plans: 14% to 15% with nine segments, 11% with one |
| Small segments cache the live counts of their common terms | Keyword plans: 2.5% |
| A thread keeps its partial scores, whose fixed length needs no bounds check | Keyword plans: 3% |
| The ordered copy and the offsets of row blocks are prefetched | Filtered plans: 15% on Django, 2% on synthetic data. Others: 2% to 4% |
| Small blocks are copied instead of reallocated, a head's objects are opened once, no axum router, and no copy of the headers on a replica | Clusters: 632 to 681. They were measured together; the profile had about 20, 7, 12 and 6 microseconds |
| An owner sends its head's sequence with a read that it forwards | Clusters: 648 to 660, and 8% more queries a second |

The last is safe for the same reason as a check: the owner reads its head under the lease after the query has arrived. A replica whose head is older sends the check as before.

## What gained nothing, or is not the default

| Option | Result |
|---|---|
| Fat LTO (`--profile dist`) | Clusters: 658 to 725. Half of the calls in a release build go through the GOT. It takes 24 CPU minutes, so only deployed binaries use it |
| Profile-guided optimization on top of that | 697 to 658. The instrumented build had another Cargo profile, so its symbols may not have matched; the question is open |
| Huge pages (`thp:always`) | Plans: 5% to 24%. Clusters: 507 to 493, since page faults rose from 128 to 161 microseconds. But see the idle machine below |
| `tcache_max:131072` | Clusters: 749 to 756 |
| No replicas | 845 instead of 728 per CPU second, at the same 1,650 to 1,680 queries a second; consecutive runs. A node above two thirds of its cores now declines to be one. Below that, [failover](failover.md) needs them |
| The owner always takes queries, and no server offloads | 741 instead of 728; consecutive runs |
| Term lookups by 8-byte prefixes, without branches (`experiments/branch-free-term-lookup.patch`) | None; they probably wait for memory |
| Portable vectorized varints (`experiments/portable-varint-postings.patch`) | Keyword plans gain 2% to 3% with AVX2, and lose 4% with AVX-512 |
| Independent lookups in a posting block, without a branch on the result; and then lookups from 0.75 of the threshold | None; 4% slower |
| A counting sort of the clusters (`experiments/counting-sort-of-clusters.patch`) | None |
| Exact distances instead of codes for tail segments of up to 12 rows | None |
| Smaller entries in the list of blocks; prefetching the first cluster, the directory or the field lengths | Within the noise |
| Prefetching into L2 only | Up to 17% slower |

**Wrong guess:** that mispredicted branches were the cost. Every change that only removed them gained nothing, and those that removed a dependency chain or a cache miss did.

## On an idle machine

Release builds alternated on a processor with only AVX2, where the new decoder does not apply. `2d1353e` also has cheaper builds and more eager replicas. No checked answer was wrong.

| Build | Queries per CPU second | Queries a second on the three cores | p99 ms |
|---|---|---|---|
| `9f956fd` | 806, 750, 792 | 1,965, 1,918, 2,062 | 72, 43, 42 |
| `2d1353e` | 898, 1,074, 910 | 2,261, 2,729, 2,279 | 39, 36, 42 |
| The same with `_RJEM_MALLOC_CONF=thp:always` | 911, 1,153, 1,141 | 2,234, 2,865, 2,894 | 44, 35, 36 |

Huge pages won each of these pairs, by 1% to 25%. They stay off until the bound on resident memory has been tested with them, and are the first thing to try next.

**More replicas can cancel the gain in CPU time.** In three pairs of release builds on the busy machine, `9f956fd` had 739, 742 and 730 queries per CPU second, and `5493cc9` only 732, 761 and 746,
although it answered 9% to 23% more. In the last pair, replicas served 21% of the queries of the older build and 84% of the newer one's, which is the likely cause.

From the disk cache, the p99 met its target in all six runs there. On the busy machine, whose device other jobs shared, it was 8, 17 and 65 ms, and 13, 28 and 35 with a memory cache of 64 MiB.

## Against faiss

`scripts/compare_faiss.py` on Django, with AVX-512, before the prefetching above. Cells are microseconds in three alternating runs on the busy machine.

| Index | Recall@10, prose / code | Microseconds |
|---|---|---|
| coldtier, row numbers only | 0.972 / 0.990 | 86, 86, 102 |
| coldtier, with path and text | | 95, 207, 190 |
| `IVF512,PQ192x4fs,Refine(SQfp16)` | 0.969 / 0.993 | 189, 292, 191 |
| `HNSW32,SQ8` | 0.972 / 0.991 | 267, 373, 270 |

That is **2.2, 3.4 and 1.9 times** faiss, against a target of 4. The script had compared the second row, although faiss returns only row numbers; it now takes the first.
Release 0.1.0 had 59 to 96 against 255 to 390 on another day, so both sides moved. Of the 86 microseconds, the scan takes 31, choosing clusters and rows by their read cost 17, and the rerank 14.
Four times would be 47. The choice is what saves a cold query its bytes, and a warm one must repeat it to return the same rows.

**Wrong guess:** that the ratio had halved since 0.1.0. Release builds of `05b7116` and `2fae0cf` then alternated on 8 cores, at a load average of 13 to 41.

| | `05b7116` | `2fae0cf` |
|---|---|---|
| Ratio to faiss: the median of each of three invocations | 3.5, 3.2, 3.5 | 3.2, 3.0, 2.9 |
| The range of all nine ratios | 2.8 to 3.6 | 2.5 to 3.9 |
| `vector_benchmark` alone, 15 runs: minimum, median, maximum microseconds | 52.3, 55.2, 89.2 | 48.6, 52.5, 87.3 |

The regression is 5% at the median and 8% at the minimum, probably from the choice by read cost; it was not profiled again.
The rest was noise: on this machine, either binary takes about 52 microseconds in one process and 70 to 90 in the next.

## What would close the gap

No part is large enough alone; all of these were not built.

- Merges that reuse postings and codes. Cheaper merges would also allow fewer segments, which add two thirds or more to the time of a plan.
- One cluster selection for all segments, so that a small one does not scan 2,048 rows for ten neighbors of its own. It would save about 35 microseconds, and risks the recall of newly written rows.
- Clients that send to the owner, or leases for replicas. Each removes about half of a query's one peer exchange.
