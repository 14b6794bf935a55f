# The CPU time of a warm query

## Problem

The mix with writes, through a random node of three, should take 500 microseconds of CPU time a query, and a vector query 200.
[request-overhead.md](request-overhead.md) and [warm-throughput.md](warm-throughput.md) have the earlier work, on a faster processor.

## Method

The machine was a virtual Xeon (Emerald Rapids, 2.1 GHz) without performance counters, at a load average of 50 to 120. So each gain is from a *pair*: two builds on the same cores at the same time, compared by CPU time.
Profiles are `perf record -g` of builds with frame pointers and without link-time optimization across crates.

`examples/mix_benchmark` runs the plans of the mix on what steady writes leave: 50,000 rows, of which eight segments of 4,500 to 10 rows have replaced a sixth. It prints a digest of all results.
**The digest was the same before and after each change below,** so recall is too.

```sh
coldtier bench generate --namespaces 1 --output corpus
cargo run --release -p coldtier-index --example mix_benchmark -- corpus/*
```

## Where the time goes

Microseconds a query, over all threads of three saturated nodes of one core, with four namespaces. A namespace then has 3 to 8 objects and up to 4 segments in its head.
The first column is one cluster by itself. The other two are a pair, before the last change below; their background work differs by chance.

| Cause | `31cb561b` alone | In the pair | After | Limit | How the limit was counted |
|---|--:|--:|--:|--:|---|
| Scan of the codes | 251 | 199 | 155 | 100 | 12,700 codes and their centroids are 1.5 MB. A standalone loop takes 50, 73 and 115 for each MB in L2, L3 and memory |
| Preparing the query, choosing clusters and rows, finding copies | 299 | 283 | 240 | 40 | 0.35 MB of directories, and 2 for each further segment |
| Exact distances | 44 | 45 | 39 | 12 | 90 rows of 1.5 KB |
| Filters | 28 | 25 | 24 | 3 | One packed column |
| Term lookups and live counts | 120 | 115 | 107 | 15 | 94 lookups of three overlapping cache misses |
| Keyword scoring | 187 | 167 | 114 | 25 | 4,000 postings at 2 ns, and 0.15 MB of dense ones |
| Result rows, and the rest of the plan | 82 | 90 | 81 | 5 | 10 rows |
| JSON of queries and responses | 52 | 61 | 55 | 12 | 15 KB at 1.2 GB/s |
| Sockets in the kernel | 98 | 96 | 95 | 35 | About 7 system calls of 5 |
| HTTP, routing, admission, signatures and task switches | 306 | 367 | 356 | 20 | An estimate: 1.5 exchanges of 30,000 instructions |
| Builds and merges | 264 | 173 | 190 | 60 | 1.5 rows, each built once |
| Parsing and routing writes | 94 | 84 | 93 | 10 | 7 KB, and 0.05 requests |
| Commits | 77 | 96 | 98 | 10 | Hashing and sending 4 KB, instead of a share of the whole head |
| Replicas and the disk cache | 92 | 129 | 100 | 10 | Two copies of those bytes |
| Leases, heartbeats and confirmations | 38 | 86 | 67 | 10 | Mostly a fixed cost of each second |
| The audit of recall | 1 | 1 | 1 | | |
| Total | 2,032 | 2,017 | 1,816 | 370 | |

Only the scan's limit is measured; the others are estimates. The nodes computed all the time, and a query's latency was its wait for the core.

## Changes, each by itself

| Change | Gain |
|---|---|
| A busy segment derives a **hash table** of a dictionary of up to 32,000 terms | Term lookups of a keyword plan: 153 to 67 microseconds, in two profiles. Half of the rest is the large segment's dictionary |
| It derives **4 bits for each row** of a term that is in a 32nd of the rows, and a list of up to 10 postings is decoded without a cursor | Lookups of candidates: 205 to 69, in the same profiles. With the table, keyword plans: 754 and 777 to 530 and 545, on separate cores |
| The scan of that form uses intrinsics | Keyword plans: 14% in a pair. The compiler had split its loop into single lanes, which took 135 microseconds instead of 40 |
| A **further pass over the clusters** skips the blocks that the first one found to be far | A quarter fewer codes: 24,000 to 18,300 for a vector plan, and 13,000 to 10,100 with one segment |
| The errors of copy blocks are computed in a function of their own | Two thirds of the time of a filtered plan's copy scan were in a loop with scalar square roots. Not timed alone |
| The matches of each cluster come from prefix sums of the mask | 20 to 6 microseconds of the mix |
| Codes are prefetched into L2 eight blocks ahead, and into L1 two ahead | In the standalone loop, 15% from memory. From L3, between 7% faster and 7% slower |
| Only the nearest rows get a digest, and empty digest tables are not searched | Not timed alone |
| The last five together | Vector plans: 15% in a pair, or 9% with one segment. Filtered plans: 12% |
| One pass computes the product and the norm of a half-precision row | 1% of a vector plan, which is within the noise |

The derived structures take about 100 bytes a row. They are blocks of the memory cache, so they are counted and evicted like the data, and only a segment's fifth query can start one.
A query converts at most one term of a segment, once it and its predecessors have used 12 times as many unconverted postings. That bounds the waste if the cache keeps none.
Storing them would help cold and rare namespaces too, but the bytes of a cold query are the tighter budget.

## What gained nothing

| Option | Result |
|---|---|
| Non-temporal prefetches of the codes, so that the request's own code stays in L2 | Two pairs without writes: the scan took 282 and 307 microseconds instead of 147 and 139, and the rest did not fall |
| Huge pages for the program's text | 495 against 509 queries per CPU second, in one pair |
| Scoring half of each code first | Not built. In the standalone loop, 14 of a block's 26 lines cost two thirds of all. With the second halves of a quarter of the blocks, about 20% of the scan remains as the gain, for an estimated 0.002 of recall |
| Merging the small segments sooner | Not built. They about double a plan, but by calculation the merges cost more than they save: a row takes 60 microseconds, and a segment 30 for each query |

**Wrong guess:** that the scan read each code once. A quarter of its work was a second pass, for dense estimates or for the verification.

**Wrong guess:** that a closure inside `Simd::vectorize` is vectorized. Two hot loops were not, and only their disassembly showed it.

## Results

**All five targets are missed.** On the Xeon, `31cb561b` was compared with these changes and little else:

| Measurement | Method | Before | After |
|---|---|---|---|
| Plans of the mix on real data (Python, all-mpnet-base-v2), microseconds | Alternating, by the wall clock before and by CPU time after | 1,489, 1,282, 1,346 | 862, 880, 869 |
| The mix with writes, queries per CPU second | One pair | 496 | 551 |
| Vector queries per CPU second | Three pairs | 1,329, 1,280, 1,312 | 1,509, 1,438, 1,482 |
| One node's fleet after a cache loss, CPU ms a query | Alternating | 7.4, 7.3, 7.7 | 6.5, 6.7, 7.0 |

Release builds then alternated on an idle AMD EPYC with 32 cores. `8c6fe595` also has tokens, billing and cheaper saves, and not yet the calibrated probes.
The five workloads ran at the same time on separate cores, for 12 to 30 s, so they shared the memory bus. No checked answer was wrong; those at 1M rows were not compared with the oracle.

| Measurement | `31cb561b` | `8c6fe595` | Target |
|---|---|---|---|
| The mix with writes, queries a second and core | 592, 549, 543 | 611, 549, 508 | 2,000 |
| Vector queries a second and core | 2,244, 2,268, 2,254 | 2,478, 2,174, 2,187 | 5,000 |
| The mix at 1M rows and 200 queries a second, without writes: CPU ms a query | 4.0, 4.5, 4.7 | 3.4, 3.6, 3.9 | 2 |
| Its p99, ms | 15.1, 16.2, 18.7 | 11.7, 12.8, 14.0 | |
| Its p99 with saves and one branch switch, ms | 20.6, 24.1, 27.2 | 18.3, 22.3, 22.4 | 12 |
| One node's fleet of six sources after a cache loss, CPU ms a query | 10.2, 6.0, 6.4 | 5.6, 6.2, 6.4 | 5 |

**Only the gain at 1M rows appeared there, and the reason is not known.** That machine was not profiled. Two suspects are untested: the prefetch into L2, which lost up to 17% on an earlier EPYC,
and the work that the other changes add to each request. Alternating `mix_benchmark` with one and two levels of prefetch on an EPYC would decide the first.

On the saturated cores, branch switches took up to 19 s in both builds. One of 48 failed before, with a 429, and two of 44 after, with a 503.

### Against faiss

`scripts/compare_faiss.py` with faiss 1.16.1 on the same real data, on the busy Xeon. Two of its five indexes were left out.

| Index | Recall@10, prose / code | Microseconds |
|---|---|---|
| coldtier, row numbers only | 0.961 / 0.966 | 291, 287, 304 |
| `IVF512,PQ192x4fs,Refine(SQfp16)` | 0.956 / 0.990 | 402, 389, 382 |
| `HNSW32,SQ8` | 0.947 / 0.992 | 424, 397, 410 |
| `HNSW32,SQ8`, tuned to a mean of 0.95 | 0.915 / 0.987 | 292, 282, 301 |

That is **1.3 to 1.4 times** the best index with at least coldtier's mean recall, against a target of 4. The earlier 1.7 to 2.0 was on Django and another processor.

## What stands in the way

- **The scan alone is most of a vector query's budget.** With one segment it takes 148 of the plan's 370 microseconds for 10,100 codes, and the standalone loop 85 from L3. The probe is chosen for cold requests, and a warm query must repeat it.
  Only fewer codes help, or a warm search that may return other rows than a cold one.
- **Writes cost more than the whole target.** They take 480 microseconds for each query, and their small segments about double a plan. Merges that reuse postings and codes, and a commit that does not send the whole head, would remove most of that.
- **The rest is flat.** Outside the plans, no function but SHA-256 has over 1.2%, and trivial steps are slow: binding a query takes 9 microseconds. Cache misses in the code are the likely cause, which this machine cannot count.
  Profile-guided optimization is the one remedy that has not had a valid trial.

## A later profile

`a305253f`, on three saturated nodes of the Xeon with other load, at 456 queries a second and core. Three runs on a quiet EPYC gave 734 to 772.

| Part | Share |
|---|--:|
| Plans, of which vector search has 24% | 46% |
| The rest of a query in the process: JSON, HTTP, routing, admission and signatures | 14% |
| Reading and writing sockets in the kernel | 5% |
| Threads of builds, merges and uploads | 16% |
| Writes and commits on the request thread, with the SHA-256 of heads | 7% |
| Replicas and the disk cache | 4% |
| Other | 8% |

The plans alone take about 900 microseconds, so no change outside them reaches the target, and none was made. Functions that only pass a call on have up to 0.35%, and the allocator's empty marker function 0.08%.
That supports the guess of instruction misses.

`experiments/build_with_profile.sh` is a complete pipeline for profile-guided optimization, with the same Cargo profile in both builds. In its one full run, rustc 1.95 ended with SIGSEGV in a build with thin LTO, probably the
optimized one. A build without LTO, or with a larger `RUST_MIN_STACK`, is the next thing to try. Profiles need LLVM 22's `llvm-profdata`, and a node that exits by itself: the continuous mode wrote truncated files.

## A profile of vector queries

`bda1437c` with the paced reads, on one saturated EPYC core of a loaded machine, without link-time optimization: 2,383 queries a second, or 420 microseconds.

| Part | Microseconds |
|---|--:|
| Scanning the codes | 85 |
| Preparing the query, and choosing clusters and residual lists | 50 |
| Exact distances; result rows | 17; 21 |
| The rest of the plan | 70 |
| Writing the response to the socket | 43 |
| Parsing and encoding JSON | 35 |
| HTTP, routing, admission and reading the socket | 99 |

What is outside the plan takes 177 of the target's 200 microseconds, and no function but the scan has over 6%. Nothing was changed.
