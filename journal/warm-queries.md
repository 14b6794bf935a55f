# Warm queries

## Problem

A node should answer 3,000 vector or 2,000 mixed queries a second per core over HTTP, at 50,000 rows and recall 0.95,
returning text. That is 330 and 500 microseconds of CPU time from socket to socket. The p99 should be 10 ms from memory
and 25 ms from disk. Current figures are in [performance.md](figures-until-0.3.0.md#warm-queries).

The machine was a 32-thread virtual AMD EPYC (Zen 5) without performance counters, at a load average of 30 to 160. The
same binary varied by a factor of two between runs. So comparisons are between processes that ran at the same time,
between variants interleaved in one process (best of 8 passes), or between shares of one `perf` profile.

## Where the time went

Django corpus, one request thread, before any change:

| Queries | Microseconds | Largest shares |
|---|--:|---|
| vector | 220 to 260 | code scan 38%, kernel 12%, parsing the vector 8%, allocator 5%, escaping the response 2.5% |
| keyword | 430 | scoring passes 27%, decoding and seeking postings 22%, term lookup 8%, candidate scan 8% |
| mixed, with writes to the one namespace | 1,200 | builds 24%, page faults 7%, then a flat profile of per-segment work |

**Wrong guess:** that the HTTP stack mattered. hyper, the axum layers and the engine's bookkeeping each stayed under 1%, so
they are unchanged. A forwarding node spent 100 microseconds a query at a load average of 100, half of it in the kernel.

## Changes, each by itself

**Prefetching the codes.** The scan prefetched the first KiB of the next cluster, and ran at about 15 GB/s. It now prefetches
one block for each block that it scans, across cluster boundaries. Share of the node's profile, three nodes at once:

| Prefetch | Vector | Filtered |
|---|--:|--:|
| first KiB of the next cluster | 42% | 41% |
| 3 blocks ahead | 31% | 30% |
| 8 blocks ahead | 28% | 30% |

That is about 40% less scan time; the distance is 6. Queries per second alone could not show it: one round gave 4,016, 3,854
and 4,001, and the next 2,956, 3,890 and 3,912.

**Parsing the vector.** The sign and the digit count of an element are unpredictable. Taking 8 digits at a time, without
branching on either, cut 768 elements from 25.5 to 11.1 microseconds (30.7 to 14.3 for 17-digit text). The sum is formed in
`f64`; within 16 units of the midpoint of two `f32` the general parser takes over, so rounding is still correct.

**BM25.** Microseconds in `examples/keyword_timing`, with one change turned off at a time:

| Turned off | Prose | Code |
|---|--:|--:|
| nothing | 117 | 276 |
| AVX2 gather of the packed lengths | 131 | 319 |
| wide vectors for the division, the threshold test and the candidate scan | 139 | 323 |
| AVX-512 (AVX2 only) | 120 | 279 |
| unpacking frequencies on first use | 115 | 278 |
| term lookup without assembling keys | 117 | 280 |
| branch-free varint postings | 117 | 283 |

The last three are within the noise on one large segment. They were made for the small segments that writes leave, where
term lookup and varints were 8% of the profile, but their gain there was not isolated. Over HTTP, all together gave
1,666 and 1,882 against 2,992 and 2,914 queries a second. Scores have the same bits as before.

Considered and not built: pruning on `f32` or on bounds without lengths, since exact rescoring then costs a block decode for
each term and candidate, about as much as the scan; and unpacked lengths cached per segment, which would double a head's memory.

**Deletions.** Every query turned the deletion bitmap into a bit set, and every write dropped the cached document frequencies.
A segment now keeps the bit set, and the counts survive a write with a log of the rows deleted since. With 2,500 deleted rows
and 10 more before each query, keeping the counts gives 283 against 336 microseconds for prose, and 476 against 624 for code.

**Filters.** A range or a glob compared one packed rank at a time. With AVX2 unpacking, BM25 under `**/*.py` takes 190 instead
of 271 microseconds. The matches also went from a bit set to a Roaring bitmap, to its serialized form, and back to a bit set
for the vector search; that conversion is gone. Filtered vector queries rose from 1,350 to 1,970 a second with both changes
and the faster parser.

**Disk reads.** A job read its 16 ranges one after another. It now announces them all with `POSIX_FADV_WILLNEED`. With a 32 MiB
memory cache for 420 MB of data, and the cache file dropped from the page cache every 20 ms, two alternating runs gave:

| | p50, ms | p99, ms | Read from the device |
|---|---|---|---|
| serial | 11.2, 9.6 | 46.5, 41.4 | 1.6 GB |
| announced | 6.4, 5.6 | 30.8, 23.4 | 1.2 GB |

The jobs also share one read buffer (zeroing was 3% of that profile), and a hit across cache blocks coalesces them from 16 KiB
instead of 64 KiB on (copying was 2% of the mix). Neither was timed by itself. Checksums are 9% of a query from disk, since
the hash library selects its instruction set at compile time.

## Operators

`scripts/time_operators.py` found orderings, attribute scores and aggregates to take 13 to 630 ms at a million rows.

| Operator | Cause | Change |
|---|---|---|
| ordering | two column reads and a comparison for each row | 64 rows at once are compared with the current last row |
| `group_by` | an ordered-map lookup for each row, and an insert and removal beyond the limit | a counting sort by one part of the key at a time |
| `Sum`, `Attribute` | the dictionary became 32-byte values, even for 10 computed attributes | numbers only, and single lookups until they have cost as much as decoding all |
| `Saturate`, `Decay` | `powf` for the exponent 1 | skipped |
| BM25 in an exhaustive score | a seek for each row and term | a scan when the rows are dense |
| `ContainsTokenSequence` | tokenizes every row that has all the tokens | no allocation per token, which gained little; it needs positions in the index |

## The thread that runs a query

The old rule ran every row query inline up to 250,000 rows, unless it had a regular expression, a token sequence or a large limit.
Scaled from a million rows, that put up to 60 ms (`BM25` plus `Decay`) on an async thread, and 16 subqueries or 1,000 operands counted as one.
It also sent a `Count` of 2,001 rows, which takes microseconds, to the pool. `query_cost.rs` now sums a cost for each operator, fixed and
per row, and runs a query inline up to 2 ms. The constants assume many distinct values, since it does not know their number.

## Throttling

The first comparison on an otherwise idle machine showed a **loss**: 1,540 to 1,950 vector queries a second per core, against the
baseline's 2,390 to 3,020. A namespace above a fifth of the node's cores runs on low-priority threads while others are active,
and its own first requests had counted as such activity for 5 s. That is fixed. With real contention the handoff remains: two
thread wake-ups a query, a quarter of the profile, and colder caches. It cancels this page's gains when one saturated
thread serves a few namespaces. A throttled thread that took an account's next query without sleeping would avoid most of it.

## From the device

The first test with a dropped page cache and merges (8 namespaces, 64 MiB of memory) read 2 MB and took 10 ms of CPU time a query, mostly in the kernel. Single runs at a load average of 75 and more:

| Build | p50, p99 ms | GB from the device |
|---|---|--:|
| With the governor of `memory.md` | 36, 235 | 8.5 |
| Speculative ranges are not read from disk, and `POSIX_FADV_RANDOM` | 19, 106 | 7.0 |
| The three changes below, which were measured together | 6.5, 38 | 2.8 |

- A speculative read of all codes saves an 80 ms round at the store. From disk it cost 5 MB to save a fraction of a millisecond.
- Disk hits skipped probation, so rows, which are read once, displaced codes and postings.
- A query's second read of a row, for its attributes, counted as reuse. A plan now looks at its own bytes first.
- Jobs of 64 reads on 8 threads replace jobs of 16 on any number.

Not built: reading one row instead of its block of 32 KiB, which needs a further disk round, and `RWF_NOWAIT` on the request thread for pages in the page cache.

## Cache misses in a query

| Change | Gain |
|---|---|
| One prefetch in each iteration of the scan kernel, instead of 26 before each block, with the kernel inlined | The scan falls from 49% to 41% of the profile, and a query from about 124 to 114 microseconds. With a burst in the same build, 118 |
| Prefetch distances of 3, 6 and 12 blocks | 119, 115 and 113 microseconds; it stays 6. AVX2 takes 128 |
| The accumulators of `sum_terms` were still on the stack | None measurable in a query: 114 and 115 |
| The binary searches of a query's terms advance in lockstep | Term lookup falls from 10% to 6 or 7% of the keyword profile |
| The first 2 KiB of each posting list are prefetched | Postings fall from 25% to 20 or 23% |

The microseconds are from processes that took turns on one core, less the time for which each was stopped. Over HTTP, only the gains for keyword queries and for 1M rows exceed the noise;
that for several namespaces is mostly the removal of the throttled handoff (`fairness.md`).
Queries of 100 rows were 16% slower in three runs and 3% in a fourth; the profile showed no single cause. The profile is otherwise flat, so parsing and responses are unchanged.

## Token sequences and the next operators

CPU milliseconds at 1M rows: one run before, and the median of three after. The machine was busy; a fourth run gave 530, 10, 20, 15 and 6 for the rows other than the second.

| Operator | Before | After | Change |
|---|--:|--:|---|
| `ContainsTokenSequence`, common | 1,409 | 497 | In ASCII text without stemming, a vector scan finds the first token, and only the words from there on are tokenized; rows are prefetched |
| The same under BM25 | as above | 8 | Rank the unverified candidates, and verify the best 64 for each result |
| `group_by ForEachUnique` | 112 | 18 | The first part of a key takes its groups from the postings, without transposing them |
| `BM25` plus `Decay` | 56 | 36 | Keys of 8 bytes are decoded in a register (36 in one run), then inlined conversions and vectorized functions |
| `Sum` of unique values | 34 | 27 | The same (26 in one run with only the first change) |
| A filter as the only score | 28 | 8 | Ties are selected, not sorted three times |

Positions in the index would make an exhaustive count of a sequence perhaps ten times faster again. They would also lengthen every posting list or add a section, for an operator that is rarely used without a ranking.

## Several namespaces, and writes

Alternating runs of one binary differed by up to 50%. **Two nodes that share one core at the same time** (`--cores-per-node 1` and a common `--start-at`)
see the same contention, so the gains below are such pairs, of one or two runs each. Microseconds are profile shares of a mixed query on four namespaces.

| Change | Gain |
|---|---|
| `sum_terms` accumulates with intrinsics, since its sums were still on an unaligned stack; centroids are prefetched within the scan instead of in a pass of their own | Centroid distances: 42 to 5 microseconds, but some of their cache misses move into the scan |
| The ranking prefetches cluster boundaries | Selection: 12 to 5 |
| A cache lookup of many ranges remembers their blocks | Tree searches: 13 to 5 |
| Posting cursors on the stack, single frequencies extracted, a cheaper order check, and the largest segment first | Not isolated. With the three above, 1,620 to 1,820 queries a second |
| Strings are escaped by `json-escape-simd` | 9 to 5 |
| Query vectors bypass the JSON parser instead of passing it as base64 | About 6 |
| Live rows and text totals are updated after a write, not recomputed; faster bit counting and insertion; one allocation for an encoded head | Not isolated |
| Fat LTO with one code generation unit (`--profile dist`) | 9% at 100 rows, 3% at 50,000. The build took 12 minutes instead of 4, so `release` is unchanged |

**The scan is at the limit of memory.** A standalone loop over 1.3 MB of scattered clusters took 44 microseconds within 2 MB, 63 within 24 MB and 93 within 200 MB.
Other prefetch hints, distances of 12 and 24 blocks, and four interleaved clusters gained at most 3%. The roofline had assumed 40 GB/s; one core gets 14.
**Wrong guess:** that non-temporal prefetches would keep the rest of the query in the cache. No other share of the profile fell.

**The allocator.** mimalloc reuses a freed block only after the other free blocks of its page, so most of its time is cache misses: 12% of a query at 100 rows.

| Against mimalloc | 200 namespaces of 100 rows | 4 of 50,000 | With writes |
|---|--:|--:|--:|
| A LIFO cache per request thread (`experiments/allocator-thread-cache.patch`) | +25% | +6% | not measured |
| jemalloc with `thp:always` | +14% | -3% | -1% |

The cache is 200 lines of hand-written `unsafe` allocator code, so it is not in the product. jemalloc gains nothing at 50,000 rows, and the governor of `memory.md` was not ported to it.
It deserves a trial for memory: with 32 request threads and 43 MB of data, the peak resident size was 395 MB against 718.

**With a write per 20 queries**, one profile of 1,220 microseconds a query had:

| Part | Microseconds |
|---|--:|
| Builds, merges and id resolution | 275 |
| Commits: encoding, signing and sending the head, and parsing writes | about 70 |
| Scan of 1.5 to 2.7 MB of codes in up to five objects and the tail | 165 |
| Term lookups and live document frequencies in every segment | 105 |
| BM25 scoring | 145 |

One write in 100 replaces 2,000 rows, which alone is a row per query. **Wrong guess:** that rotating the query for each segment mattered; it takes 5 microseconds in all.

## Three nodes with writes

Two clusters shared three cores of a busy machine (`steady --saturate --connections 16 --nodes 3 --cores-per-node 1 --namespaces 4`, Django). Release 0.1 and
commit `570153f` both answered 700 queries per CPU second; such a machine about halves that figure. Of 1,430 microseconds a query:

| Part | Microseconds |
|---|--:|
| Builds, merges and uploads, off the request threads | 250 |
| Vector kernels | 170 |
| Term lookups, postings and scoring | 180 |
| Kernel, on the request threads | 140 |
| Allocator and collections | 110 |
| Tokio, hyper, axum and `http` | 90 |
| The control thread, which confirms each forwarded write | 30 |
| Admission | 9 |

No function other than the code scan reaches 3%. Huge pages (`thp:always`) gave 741 against 722: the scan fell from 163 to 135 microseconds and the kernel rose from 136
to 161. They stay off, since they also inflate resident memory. [warm-throughput.md](warm-throughput.md) continues this.

## Open

- Reaching 2,000 with writes needs merges that reuse postings and codes, and fewer scanned bytes. One probe depth for all segments, or an early end for easy queries, would scan less at some loss of recall; neither was built.
- A plain numeric column would make `Sum` and `Attribute` memory-bound.

## Against the baseline on an idle machine

Commit `1ffcbcd` on synthetic data, as medians of three runs in queries per second of CPU time:

| | Vector | Keyword | Filtered | Hybrid | Mixed | Top 100 | Three nodes, vector | Three nodes, mixed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `baseline` | 3,130 | 2,080 | 2,330 | 1,320 | 2,070 | 910 | 2,340 | 1,610 |
| `1ffcbcd` | 3,300 | 2,420 | 2,710 | 1,590 | 2,460 | 1,220 | 2,500 | 1,760 |

## Earlier throughput runs

These ran on an oversubscribed machine; [the manual](../docs/performance.md) has the current figures.

Strong top-10 queries that return id, path and text, on 49,875 chunks of the Django source (768 dimensions, `f16`) unless stated.
The goals are 3,000 vector or 2,000 mixed queries a second per core at recall 0.95, and a p99 of 10 ms from memory and 25 ms from disk.

The machine (32 virtual cores, AMD EPYC, Zen 5) was **oversubscribed**, at a load average of 45 to 160, so runs differ by up to a factor of two and tail latencies include its run queue.
The baseline (commit `561191c`, whose server is that of the `baseline` tag) and commit `234e2df` ran at the same time. No checked answer was wrong. Recall, from up to 45 sampled answers a run, was 0.96 to 1.00, and 0.90 in one run of 4 answers.


Queries per second of the nodes' CPU time: the median and range of three runs, or six for vector, keyword and mixed.

```sh
coldtier bench run steady --saturate --connections 16 --nodes 1 --node-arg=--threads=1 \
  --corpus-dir DIRECTORY --namespaces 1 --write-ratio 0 --warmup 1s --duration 4s
```

| Queries | Changed options | Baseline | Current |
|---|---|--:|--:|
| Vector | `--mix vector` | 3,250 (2,560 to 4,480) | **4,030** (3,370 to 4,410) |
| Keyword | `--mix keyword` | 1,800 (1,770 to 2,440) | **2,590** (2,180 to 3,390) |
| Filtered vector | `--mix filtered` | 1,440 (1,400 to 1,550) | **2,230** (2,230 to 2,710) |
| Hybrid | `--mix hybrid` | 1,000 (100 to 1,440) | **1,440** (1,230 to 1,480) |
| Mixed |  | 1,790 (1,640 to 2,250) | **2,310** (2,050 to 2,940) |
| Mixed, top 100 | `--top-k 100` | 1,000 (570 to 1,030) | **1,040** (910 to 1,410) |
| Mixed, 100 synthetic rows | `--rows 100` | 6,050 (5,980 to 6,340) | **6,660** (6,580 to 8,180) |
| Mixed, 5,000 synthetic rows | `--rows 5000` | 3,920 (3,700 to 4,780) | **5,450** (5,170 to 6,330) |
| Mixed, 1M synthetic rows | `--rows 1000000`, 4 GiB of memory and 8 GiB of disk cache | not measured | **200** (200 to 210) |
| Vector, through a random node of three | `--nodes 3 --mix vector` | 2,010 (1,910 to 2,300) | **2,320** (2,280 to 2,680) |
| Mixed, through a random node of three | `--nodes 3` | 1,170 (1,110 to 1,750) | **1,390** (890 to 1,500) |
| Mixed, four namespaces | `--namespaces 4`, 2 GiB of memory cache | 1,330 (1,260 to 1,400) | **1,220** (1,220 to 1,250) |
| The same with a write per 20 queries | and `--write-ratio 0.05` | 790 (710 to 900) | **850** (580 to 1,070) |

One namespace on one node meets both goals. **The last four rows miss them.** A namespace that uses over a fifth of a node's cores moves to low-priority threads while
others are active, which costs a short query about 1.6 times its CPU time; in one run with writes, 39 of its queries got a 429. With three nodes the figure includes
the forwarding hop and the loading of read replicas, and with writes it includes commits and compaction.

The baseline's slowest hybrid run still read from storage. Limited to AVX2, a slightly earlier build answered 3,060 to 3,750 vector queries a second, against 3,320 to 5,030 with AVX-512. BM25 differs by under 3%.

## Earlier latency runs

These ran on an oversubscribed machine; [the manual](../docs/performance.md) has the current figures.

The mix on four namespaces (420 MB), open loop, with `--node-arg=--threads=4`. Each run has only 600 to 2,400 queries. No query made a storage request.

| Case | Options of `bench run steady` | Baseline p99, ms | Current p50 | Current p99 |
|---|---|---|---|---|
| Memory, one node, with writes | `--nodes 1 --rate 200`, 2 GiB of memory cache | 15.5, 20.3 | 1.8 | 8.4, 15.6, 16.0 |
| Memory, three nodes, with writes | | 11.8, 24.3, 24.5 | 2.1 | 11.5, 31.3, 42.6 |
| Disk cache, inside the page cache | `--nodes 1 --write-ratio 0 --node-arg=--memory-cache-size=32MiB` | 11.2, 13.1, 15.0 | 3.4 | 11.1, 12.5, 14.5 |
| Disk cache, read from the device | the same | 43.2, 78.6, 146.7 | 6.6 | 19.8, 30.3, 40.8 |

**On this machine the p99 misses its goal in most runs from memory and from the device.** The data was never larger than the page cache. For the last row, the node's
`blocks.data` was instead dropped from it every 20 ms with `POSIX_FADV_DONTNEED`; the device is a virtual disk, which its host may cache.

## A discarded measurement

One series loaded four namespaces through four nodes and then started one node on that store with `--skip-load`. Both versions made 0.2 to 0.9 storage reads
a query, and writes took up to 5 s, probably because the node had not yet taken over the absent members' slots. The series was repeated with data loaded by one node.
