# Past figures

## Release 0.1.0

This entry keeps the measurements of release 0.1.0 and of the builds before it. "Current" means that release, and the goals are those of its time, several of which
have since become stricter. [The manual](../docs/performance.md) has today's figures.

Unless stated, figures come from one otherwise idle machine (32 virtual cores, AMD EPYC) and the `brief` profile. Each section names its commits
and says which runs alternated. Several small clusters ran at once. [benchmarks.md](../docs/benchmarks.md) describes the workloads.
[Full scale](#full-scale) has the results on many machines, where the p99 goals are missed.

| What | Goal | Measured on one machine | Met |
|---|---|---|---|
| [Cold p99](#cold-queries), 100 rows | 100 ms | 90 to 93 ms | Yes |
| 1,000 rows | 200 ms | 185 to 191 ms | Yes |
| 50,000 rows | 300 ms | 293 to 296 ms | Yes |
| 1M rows | 400 ms | 390 to 393 ms | Yes; not the GETs |
| 10M rows | 600 ms | 612 ms, one run on 10 cores of a busy machine | No; nor the GETs and bytes |
| [First queries after a cache loss](#cache-loss), scaled corpus, p99 | 300 ms | 272 to 276 ms; `throttled`, 272 to 277 ms, and 276 to 282 ms after a restart | Yes; not at full scale |
| At production density | 600 ms | 311 to 635 ms; `throttled`, 1.0 to 1.6 s | In 5 of 6 runs; not `throttled` or at full scale |
| [Recall@10](#by-class-on-real-embeddings) of each class | 0.95 | 0.972 or more | Yes |
| [Warm p99](#latency) from memory | 10 ms | 3.5 to 4.0 ms | Yes; not at full scale |
| From the disk cache, read from the device | 25 ms | 12 to 14 ms with the default cache; 22 to 42 ms with 64 MiB; on a busy machine | Yes; with 64 MiB in 2 of 3 runs |
| First query to warm, 50,000 rows | 1 s | 442 ms, on a busy machine | Yes |
| [Vector queries/s per core](#throughput) | 3,000 | 3,570 to 4,270 | On one node |
| Mixed queries/s per core | 2,000 | 1,900 to 2,600; through three nodes, 1,420 to 1,550; with writes, 940 to 1,210 | In 7 of 9 runs on one node without writes |
| [Vector search in process](#against-faiss) | 2x faiss | 3.7x to 4.4x at equal recall; 2.9x with AVX2; on a busy machine | Yes |
| [File save](#writes), warm p50 and p99; cold p99 | 100, 200; 350 ms | 91, 174; 275 ms | Yes; not at full scale |
| Bulk ingest into one namespace | 20,000 rows/s | 22,200 to 24,100 until settled at 1M rows; 18,300 to 21,000 on a second machine | In 5 of 6 runs |
| Bulk ingest per core | 5,000 rows/s | 11,100 at 75 rows a namespace; 6,200 to 8,200 at 50,000; on a busy machine | Yes |
| [A killed or paused node](promise-check.md#runs), slowest query; writes resume | 1.5 s; 5 s | 0.94 to 0.97 s; 4.0 s, for [a busy replica or owner](failover.md) | On several machines, in 2 of 3 runs; in the other, queries failed and writes stalled |
| [Rolling deploy](#deploys), p99 | 50 ms, no failure | 6 to 47 ms, no failure; 14 to 411 ms on contended machines | On an idle machine |
| [Others' p99](#uneven-tenants) while one tenant sends half | 2x | 0.9x to 1.7x; 1.1x to 2.0x if it saturates the cluster, and 1.2x to 2.1x for the most expensive queries | Yes; the last two are at the limit |
| Storage reads per query in steady state | 0.1 | 0.01 to 0.03, with all namespaces warm | Yes |
| Stored bytes after churn | 1.15x | [Up to 1.10x](garbage-collection.md) from 100 rows up; 1.29x at 10 rows | Except the smallest |
| [Node memory](#memory), default cache | 1,024 MiB | At most 907 MiB, with a full cache | Yes |

## Cold queries

No node holds a byte of the namespace. Storage takes 80 ms to the first byte and 90 MB/s a connection. Queries ask for the top 10 with path and text.

### By size

`scripts/time_cold_queries.sh DIRECTORY`, on synthetic data. One otherwise idle machine (32 cores, AMD EPYC) ran four clusters of three nodes, each on 8 cores of its own.
The `baseline` tag and commit `f39d7aa` alternated, three runs each. A run covers all 26 query classes.
With 52 to 208 queries a run, a p99 is one of its three slowest. The roofline is 80 ms a round plus the longest GET that the planner allows in each.

| Rows | Version | Rounds | p50 ms | p99 ms | GETs | MB | Roofline ms | Goal: rounds, p99, GETs (hybrid), MB |
|---|---|--:|--:|---|--:|--:|--:|---|
| 100 | baseline | 1 | 87 | 88, 88, 89 | 1 | 0.2 | | |
| | current | 1 | 87 | **88, 88, 89** | 1 | 0.2 | 82 | 1, 100, 1, 0.5 |
| 1,000 | baseline | 2 | 178 | 181, 182, 187 | 3.0 | 2.1 | | |
| | current | 2 | 178 | **180, 181, 185** | 3.0 | 2.1 | 175 | 2, 200, 4, 4 |
| 1,000, edits and SIGKILL | baseline | 2 | 182 | 186, 187, 202 | 3.0 | 2.4 | | |
| | current | 2 | 182 | **186, 186, 187** | 3.0 | 2.4 | 178 | 2, 200, 8, 4 |
| 50,000 | baseline | 3 | 279 | 292, 305, 310 | 17.5 | 9.9 | | |
| | current | 3 | 279 | **285, 286, 287** | 14.4 | 8.2 | 276 | 3, 300, 16 (24), 10 |
| 50,000, edits and SIGKILL | baseline | 3 | 283 | 302, 320, 326 | 22 to 25 | 16 to 20 | | |
| | current | 3 | 277 | **282, 283, 283** | 19 to 21 | 8.5 | 280 | 3, 300, 32 (48), 10 |
| 1M | baseline | 4 | 404 | 458, 458, 475 | 86 | 87 | | |
| | current, timed separately | 4 | 376 | **390, 390, 393** | 45 | 27 | 377 | 4, 400, 36 (48), 32 |

Commit `4eabab1`, which has [the current allocator](memory.md#jemalloc-instead-of-mimalloc), was slower on 8 cores beside three other benchmarks, without alternation.
Its p99 was **90, 93, 92 ms** at 100 rows, **188, 191, 185 ms** at 1,000 and **295, 293, 296 ms** at 50,000, where the p50 was 283 ms with 14.2 GETs and 7.9 MB.

The remaining figures of this section are from 6 to 10 pinned cores of a **busy** machine (load average 30 to 70), with no baseline.
Their runs have 52 to 208 queries. The `tail` profile and the edits at 10M rows were measured with commit `d0af43e`, which read more.

```sh
coldtier bench run cold --rows 10000000 --namespaces 1 --samples 4 --cold-only --data-dir DIRECTORY
```

| Rows | Rounds | p50 ms | p99 ms | GETs | MB | Roofline ms | Goal: rounds, p99, GETs (hybrid), MB |
|---|--:|--:|---|--:|--:|--:|---|
| 1M, edits and SIGKILL | 4 to 6 | 385 | **609, 419, 418** | 51 | 28 | 380 | 4, 400, 72 (96), 32 |
| 10M | 4 or 5 | 454 | **612** | 109 | 133 | 430 | 5, 600, 96 (128), 128 |
| 10M, edits and SIGKILL | 4 | 448 | **525** | 136 | 155 | 435 | 5, 600, 192 (256), 128 |

The 609 ms at 1M rows were [an unneeded second pass](filters.md#near-matches-ahead-of-the-cutoff). The runs precede its correction; after it, none of 104 queries took over 4 rounds.

At 10M rows, about 2% of the queries wait for a fifth round, because their codes exceed the bytes and requests that a node allows in flight. They set the p99.

| Slowest 2%, ms | Total | To first bytes | Transfer | Between rounds | Outside rounds |
|---|--:|--:|--:|--:|--:|
| 50,000 rows, idle machine | 285 | 244 | 32 | 6 | 3 |
| 1M rows, idle machine | 389 | 325 | 49 | 12 | 2 |
| 10M rows | 601 | 380 | 134 | 81 | 6 |

| `--profile tail`, one run | 100 rows | 1,000 | 50,000 | 1M | 10M |
|---|--:|--:|--:|--:|--:|
| p50 ms | 86 | 198 | 375 | 583 | 725 |
| p99 ms; the goal is 600 up to 50,000 rows | 179 | 389 | 543 | 751 | 984 |

**From 1M rows, most classes exceed the goal for GETs, and at 10M rows that for bytes.** A recall of 0.97 needs a tenth of the codes of this corpus, in ranges that are far apart, and 13 to 32 scattered rows at 1M.
[The journal](cold-queries.md) has what was tried. Cells are prose / code. They cover 50 queries at 1M rows (`vector`, 400), and only 8 at 10M (the first three percentages, 60).

| Class | 1M rows, recall@10 | GETs | MB | 10M rows, recall@10 | GETs | MB |
|---|---|---|---|---|---|---|
| `vector` | 0.971 / 0.976 | 45 / 28 | 29 / 22 | 0.975 / 0.975 | 107 / 63 | 124 / 107 |
| `keyword` | 1.000 / 1.000 | 20 / 32 | 3 / 14 | 1.000 / 1.000 | 28 / 60 | 25 / 62 |
| `filtered` | 0.976 / 0.976 | 48 / 40 | 28 / 21 | 0.975 / 0.988 | 96 / 81 | 79 / 111 |
| `hybrid` | 0.994 / 0.998 | 62 / 61 | 30 / 36 | 0.988 / 1.000 | 122 / 118 | 150 / 156 |
| `filtered-0.01` | 0.976 / 0.964 | 40 / 41 | 8 / 9 | 0.982 / 0.973 | 130 / 120 | 85 / 74 |
| `filtered-0.1` | 0.982 / 0.982 | 48 / 43 | 32 / 28 | 0.968 / 0.980 | 97 / 91 | 179 / 173 |
| `filtered-1` | 0.974 / 0.982 | 53 / 43 | 34 / 28 | 0.983 / 0.973 | 113 / 90 | 185 / 146 |
| `filtered-10` | 0.992 / 0.990 | 53 / 41 | 30 / 26 | 0.963 / 0.975 | 111 / 86 | 139 / 114 |
| `filtered-50` | 0.974 / 0.964 | 56 / 35 | 34 / 25 | 1.000 / 0.950 | 100 / 90 | 118 / 158 |
| `opposing-10` | 0.974 / 0.986 | 56 / 43 | 32 / 25 | 0.950 / 0.988 | 111 / 103 | 134 / 107 |

With the codes and the cluster selection of large segments forced on real embeddings, recall@10 is 0.965 or more in every class.
That includes a [filter that excludes exactly the nearest rows](filters.md#filters-on-the-vector-distance), which takes one to five more rounds.
On 12-dimensional test data, such a filter has a recall of 0.91 to 0.94 if it keeps a few near matches and removes only 40 to 70.

| Other requests at 50,000 rows, 40 samples | p50 / p99 ms | GETs | MB |
|---|---|--:|--:|
| `--top-k 100`; exceeds the goals for top 10 | 285 / 315 | 36 | 24 |
| `--write-first`: the file save | 267 / 280 | | |
| `--write-first`: the query after it | 99 / 187 | 5.3 | 5.0 |
| `--burst 6`: the parallel queries after the first | 173 / 272 | 0.7 | 0.5 |

### By class, on real embeddings

`coldtier bench run cold --corpus-dir DIRECTORY --namespaces 1 --samples 100 --cold-only --profile instant`. One of the 5,200 queries took 4 rounds, and no other more than 3. Cells are prose / code.
The index was tuned on Django (49,875 rows), and never on the second corpus (SQLAlchemy and Twisted, 41,337 rows).

| Class | Django recall@10 | GETs | MB | Second corpus recall@10 | GETs | MB |
|---|---|---|---|---|---|---|
| `vector` | 0.972 / 0.992 | 11.3 / 8.7 | 6.2 / 5.0 | 0.982 / 0.996 | 11.2 / 7.8 | 5.8 / 4.3 |
| `keyword` | 1.000 / 1.000 | 9.7 / 8.5 | 3.6 / 4.3 | 1.000 / 1.000 | 8.7 / 7.7 | 3.3 / 4.3 |
| `filtered` | 0.997 / 0.998 | 12.6 / 10.7 | 8.2 / 7.8 | 0.994 / 1.000 | 11.5 / 10.9 | 7.3 / 7.0 |
| `hybrid` | 0.995 / 0.996 | 17.7 / 15.1 | 8.4 / 8.4 | 0.998 / 1.000 | 16.1 / 13.1 | 7.8 / 7.7 |
| `hybrid-filtered` | 0.998 / 1.000 | 20.4 / 19.4 | 8.9 / 10.0 | 0.999 / 1.000 | 19.4 / 18.5 | 9.1 / 9.3 |
| `filtered-0.01` | 1.000 / 1.000 | 7.6 / 7.9 | 6.9 / 6.8 | 1.000 / 1.000 | 8.1 / 8.2 | 5.6 / 5.5 |
| `filtered-0.1` | 0.999 / 0.999 | 10.8 / 10.2 | 7.7 / 7.6 | 0.998 / 0.997 | 10.9 / 10.5 | 6.5 / 6.5 |
| `filtered-1` | 0.999 / 0.999 | 12.3 / 11.2 | 8.4 / 8.0 | 1.000 / 0.998 | 12.4 / 11.2 | 7.4 / 7.0 |
| `filtered-10` | 0.994 / 0.998 | 13.1 / 12.1 | 8.3 / 8.1 | 0.997 / 1.000 | 12.8 / 11.9 | 7.7 / 7.2 |
| `filtered-50` | 0.993 / 0.998 | 13.5 / 9.8 | 8.4 / 7.8 | 0.996 / 0.997 | 12.6 / 10.7 | 7.8 / 6.9 |
| `filtered-99` | 0.982 / 0.993 | 12.2 / 8.3 | 8.1 / 7.3 | 0.991 / 0.995 | 10.8 / 8.5 | 6.8 / 6.2 |
| `opposing-1` | 0.997 / 0.998 | 12.8 / 10.2 | 8.3 / 8.1 | 0.998 / 0.996 | 14.1 / 13.5 | 8.3 / 7.8 |
| `opposing-10` | 0.996 / 0.998 | 14.2 / 12.1 | 8.5 / 8.0 | 0.997 / 0.998 | 15.6 / 14.2 | 8.7 / 7.6 |

After edits, filtered hybrid search with code reads 10.2 MB on Django. Synthetic data is harder: three filtered prose classes take 16.1 to 17.6 GETs,
and filtered hybrid search with code takes 24.4 GETs and 10.5 MB. With `--ids-only`, keyword search takes 2 rounds and 5 GETs.
On 50,000 uniformly random vectors, recall is 0.97 or more, but a query reads most of the namespace (93 MB) in up to 5 rounds.

### Against LanceDB

`scripts/compare_peers.py DIRECTORY` on Django: one store, the same 20 queries of each kind, alternately, on a busy 32-core machine.
LanceDB 0.42.1 has an IVF_SQ index of 224 partitions, and its time covers opening the table. The filter selects about 5% of the rows.

| Query | Engine | p50 ms | Max ms | Round trips | Requests | MB | Recall@10 |
|---|---|--:|--:|--:|--:|--:|--:|
| vector | coldtier | 278 | 295 | 3 | 9.4 | 5.5 | 0.990 |
| vector | LanceDB | 1155 | 1177 | 13 | 85.6 | 10.3 | 0.965 |
| keyword | coldtier | 274 | 281 | 3 | 8.2 | 4.2 |  |
| keyword | LanceDB | 1049 | 1114 | 11 | 13.6 | 11.8 |  |
| filtered | coldtier | 276 | 285 | 3 | 12.1 | 7.6 | 1.000 |
| filtered | LanceDB | 1271 | 1363 | 14 | 326.6 | 31.8 | 0.975 |
| hybrid | coldtier | 272 | 280 | 3 | 15.2 | 8.6 |  |
| hybrid | LanceDB | 1220 | 1248 | 14 | 170.6 | 33.9 |  |

## Cache loss

Every cache is emptied under 67 queries a second per node, with writes. A *first query* is a namespace's first request after the loss.
The goal is a p99 of 300 ms on the scaled corpus and 600 ms at production density, with no errors.

### Three nodes

The scaled corpus has 2 million rows in 20,000 namespaces, which is each node's share of the full corpus on 300. Seven of its 350 first queries go to namespaces of 50,000 rows
and set the p99. Production density has one million rows in 20 namespaces, and its p99 is the slowest of 18 first queries.

```sh
scripts/time_cache_loss.sh target/release/coldtier DIRECTORY 6 7 8    # three traffic seeds
```

One otherwise idle machine (32 cores, AMD EPYC) ran each cluster on 8 cores of its own. Commit `e5e4908` alternated with its parent, which has [another allocator](memory.md#jemalloc-instead-of-mimalloc) and whose figures are in parentheses.
The slow store sends 225 MB/s, and at most 180 MB/s to a node. No query failed, and no checked answer was wrong.

| Corpus | Case | First queries, p99 ms | All queries, p99 ms | Storage reads | 503s |
|---|---|---|---|---|---|
| Scaled | `throttled` | **272, 277, 274** (273, 274, 270) | 89 to 169 | 664 to 690 | 0 to 23 |
| | `throttled`, restart | **276, 282, 276** (277, 281, 275) | 128 to 171 | 649 to 705 | 0 to 8 |
| Production | `brief` | **635, 362, 383** (357, 332, 307) | 631 to 688 | 605 to 634 | 0 |
| | `brief`, restart | **330, 336, 311** (306, 340, 289) | 529 to 771 | 481 to 655 | 0 |
| | `throttled` | **1,554, 1,245, 1,029** (928, 1,238, 1,242) | 1,346 to 1,611 | 529 to 635 | 73 to 149 |
| | Slow store | **682, 594, 510** (815, 626, 468) | 2,898 to 3,274 | 10,200 to 11,593 | 0 |

The floor is three round trips, 240 ms, plus about 30 ms of transfer. On the scaled corpus the reads cost $0.0003, or about $0.03 on 300 nodes.

- Two hot namespaces in one partition can exceed its limit. The slowest first query on the scaled corpus took 939 ms.
- One run at production density misses its goal on `brief`. Its cause was not isolated.
- At commit `cd6e69a`, the scaled corpus took 272 to 276 ms on `brief` and 373 to 408 ms on `tail`, and production density 536 to 608 ms on `tail`.

**Production density misses its goal on `throttled`.** A partition allows three nodes 55 reads in any second. A namespace takes about 13 for its first query and 7 to load,
and the fullest partitions hold four namespaces. The first 503 comes when that second's reads are spent, so some query waits for the next second.
Much longer reads meet the goal [in a model](cache-loss.md#fewer-requests-or-more-partitions), but only if they are used before any 503, which costs every cold query 150 ms.

The plot compares congestion control with a fixed bandwidth limit per node (commits `cd6e69a` and `a544f0d`) on the slow store, with `--scale 0.2 --duration 30s` on a busy machine
(`scripts/plot_cache_loss.py --output FILE LABEL=REPORT...`).

![Latency, storage reads and 503s over time, on a slow store](results/slow-store.png)

### More nodes and slow networks

These come from a model: the real scheduler and cache in virtual time, without CPU, disk or writes (`cargo bench -p coldtier-storage --bench cache_loss -- SCENARIO`).
`--floor` sends only first queries and prefetches nothing. At 300 nodes it covers only the busiest bucket or partition. No query fails in any row.
In the `sharded` and `lossy` scenarios a node receives 180 MB/s and a bucket sends 300 MB/s, with 3 buckets for 12 nodes and 48 for 300.

| Scenario | First queries, p99 ms | `--floor` | With the fixed limit | All queries to segments, p99 ms |
|---|--:|--:|--:|--:|
| `cluster-300-throttled`: scaled corpus, fast network | 269 | | 270 | 5 |
| `production-throttled`: 3 nodes, 50 namespaces | 2,367 | 1,183 | 2,457 | 3,557 |
| `sharded-12-dense`: production density | 646; `--restart`, 870 | 407 | 10,958 | 6,876 |
| `lossy-12-dense`: connections also stall | 830 | 685 | | 7,784 |
| `sharded-300-scaled` | 318; `--restart`, 430 | 261 | 541 | 2,482 |
| `sharded-300-throttled`: 115 reads a second for each partition of a bucket | 952 | 273 | | 3,876 |
| `sharded-300-large`: the hottest namespace has 1M rows | 460 | 264 | 1,989, with errors | 25,116 |
| `sharded-300-dense` | 1,300 | 448 | 18,667, with errors | 16,707 |

## Warm queries

Strong top-10 queries that return id, path and text, on synthetic namespaces of 50,000 rows. The machine was **busy** (load average 30 to 55 on 32 cores); one node, its store and
the load generator were pinned to four cores. Commit `76d1de2` ("before") alternated with `e54e91a`. No checked answer was wrong.

### Throughput

Queries per second of the node's CPU time: the median and range of three runs. Each run starts on a copy of a store whose namespaces have settled.

```sh
coldtier bench run steady --saturate --connections 16 --nodes 1 --node-arg=--threads=1 --data-dir DIRECTORY --skip-load \
  --node-arg=--memory-cache-size=3GiB --namespaces 1 --write-ratio 0 --warmup 1s --duration 2s
```

| Queries | Changed options | Before | `e54e91a` |
|---|---|--:|--:|
| Vector | `--mix vector` | 3,440 (3,190 to 4,050) | **3,440** (3,360 to 4,110) |
| Keyword | `--mix keyword` | 3,060 (2,510 to 3,170) | **3,230** (2,310 to 3,500) |
| Filtered vector | `--mix filtered` | 2,610 (2,430 to 3,420) | **2,750** (2,390 to 2,940) |
| Hybrid | `--mix hybrid` | 1,470 (1,360 to 1,750) | **1,910** (1,580 to 1,980) |
| Mixed | | 2,260 (2,040 to 2,520) | **2,260** (2,020 to 3,120) |
| Mixed, 200 namespaces of 100 rows | `--namespaces 200 --rows 100` | 5,630 (5,080 to 6,010) | **7,120** (6,410 to 8,200) |
| Mixed, 16 namespaces | `--namespaces 16` | 2,080 (1,990 to 2,260) | **2,050** (1,840 to 2,330) |
| Mixed, 4 namespaces | `--namespaces 4` | 2,160 (2,150 to 2,310) | **2,430** (2,240 to 3,040) |
| The same with a write per 20 queries | and `--write-ratio 0.05 --duration 8s` | 1,070 (1,030 to 1,100) | **1,190** (1,090 to 1,200) |

Most differences are within the noise. With both builds on one core at once, the current one answered 13% more on four namespaces, in two of two runs.
**With writes, the goal is missed.** That figure includes commits and compaction: with its branch switches,
the mix writes more than one row per query. Writes take about 30% of the CPU time, and leave several segments with deletions for each query to search.

Both of those builds used mimalloc. [The current allocator](memory.md#jemalloc-instead-of-mimalloc) keeps a node stable at peak load, and costs 20% to 40% of
read-only throughput on large namespaces. These are its runs of 3 s (10 s with writes) on quiet cores:

| Queries | Queries/s per core | Goal |
|---|---|--:|
| Vector | **3,750, 3,570, 4,270** | 3,000 |
| Mixed | **2,170, 1,995, 2,500** | 2,000 |
| Mixed, 4 namespaces | **2,030, 2,300, 1,900, 2,600, 2,110, 2,310** | 2,000 |
| The same through a random node of three | **1,500, 1,550, 1,420** | 2,000 |
| The same on one node with writes | **1,110, 1,210, 940** | 2,000 |
| Mixed, 200 namespaces of 100 rows | **6,700, 8,280, 7,950** | |

Earlier builds answered 1,020 mixed queries a second for the top 100, 4,530 at 5,000 rows and 262 at 1M rows (`51c4f7b`).
The forwarding hop takes about 60 microseconds a query; a short run also pays for loading read replicas.

`cargo build --profile dist` gives 3% more queries at 50,000 rows and 9% more at 100 rows than the `release` profile of these figures, and builds several times as long.

### Roofline

The limits are for one core: 14 GB/s from memory, as measured on the busy machine, and estimates of 3 GHz, 1 GB/s of JSON, and 10 microseconds for a read and a write on a socket.
The measured column is the mean per mixed query on four namespaces, from profiles.

| Part | Work | Limit, microseconds | Measured |
|---|---|--:|--:|
| Scan of the codes | up to 1.4 MB, in 80% of the queries | 80 | 70 to 95 |
| BM25 scoring | 30,000 postings, as on Django, at 4 cycles, in 40% | 16 | about 85 |
| Kernel | one read, one write | 10 | about 50 |
| JSON | 9 KB in, 6 KB out | 15 | about 25 |
| Cluster ranking, term lookup, filters, rerank, cache lookups, allocation, HTTP | 780 centroids, about 230 ranges | 20 | about 170 |
| Total | | 140 | 410 |

### Against faiss

`scripts/compare_faiss.py DIRECTORY` on Django: in process, one thread, one query a call, ids only. Each faiss 1.16.1 index is tuned on the same queries, to coldtier's mean recall and to 0.95;
coldtier runs with its defaults. Cells are microseconds in three alternating runs on the busy machine, and faiss's include its Python call.

| Index | Recall@10, prose / code | AVX-512 | Both limited to AVX2 |
|---|---|---|---|
| **coldtier** | 0.970 / 0.991 | **62, 96, 59** | **126, 124, 123** |
| `IVF512,PQ192x4fs,RFlat` | 0.969 / 0.993 | 270, 359, 549 | 378, 356, 367 |
| `IVF512,PQ192x4fs,Refine(SQfp16)` | 0.969 / 0.993 | 274, 390, 255 | 370, 369, 362 |
| `IVF512,RaBitQfs,Refine(SQfp16)` | 0.971 / 0.993 | 474, 445, 482 | 589, 540, 784 |
| `HNSW32,SQ8` | 0.972 / 0.991 | 352, 488, 568 | 460, 513, 496 |
| The fastest at a mean recall of 0.95 | 0.92 to 0.93 / 0.98 | 156, 237, 156 | 218, 209, 229 |

The two columns ran at different times, so they do not compare the instruction sets. Side by side, AVX2 takes about 12% longer.

### Latency

`coldtier bench run steady --nodes 1 --rate 200 --warmup 10s --duration 12s`: the mix with writes and their merges, on a node of three cores, with about 2,400 queries a run.
For the disk rows, the cache was on a virtual disk and `blocks.data` was dropped from the page cache every 20 ms, so the reads reached the device. Its host may cache it.

| Data | Memory cache | p99 before, ms | Current p50 | Current p99 |
|---|---|---|---|---|
| 4 namespaces in memory | 4 GiB | 3.4, 5.3, 4.0 | | **3.9, 3.5, 4.0** |
| 16 namespaces on disk (1.7 GB) | 512 MiB | 11.1, 12.4, 20.4 | 3.5 | **12.4, 12.8, 14.4** |
| 8 namespaces on disk (0.9 GB) | 64 MiB | 45.8, 50.6, 67.2 | 7.1 | **22.2, 22.7, 41.9** |

The first row compares `e5e4908` with its parent over 15 s. Its node had three threads and shared 18 quiet cores with the store and the load generator.
The disk rows compare `3079429` with builds up to `51c4f7b`. One run with 64 MiB misses its goal. The last row's current runs followed the others instead of alternating with them.

### Operators

The node's CPU milliseconds per query, HTTP included, as the median of three runs on a busy machine. A filter is timed with `Count`. Vectors have 32 dimensions.

```sh
coldtier serve --threads 4 --memory-cache-size 2GiB ...
scripts/time_operators.py http://127.0.0.1:8080
```

| Query | 100 rows | 1M rows | 1M rows, baseline | Cold round trips, 1M rows | Cold ms, 1M rows |
|---|--:|--:|--:|--:|--:|
| filter Eq | 0.15 | 0.5 | 1.0 | 2 | 167 |
| filter NotEq | 0.17 | 0.5 | 0.9 | 2 | 168 |
| filter Eq null | 0.19 | 0.5 | 2.5 | 2 | 172 |
| filter Lt, Lte | 0.12 | 0.5 | 3.7 | 2 | 180 |
| filter Gt, Gte on unique values | 0.21 | 0.6 | 4.7 | 2 | 182 |
| filter Gt on id | 0.18 | 0.6 | 5.5 | 2 | 183 |
| filter In, 100 values | 0.17 | 1.1 | 1.1 | 2 | 183 |
| filter NotIn, 100 values | 0.21 | 1.2 | 1.1 | 2 | 188 |
| filter Contains | 0.10 | 0.6 | 0.6 | 2 | 166 |
| filter NotContains | 0.12 | 0.8 | 0.7 | 2 | 171 |
| filter ContainsAny, 10 values | 0.14 | 1.4 | 1.6 | 2 | 177 |
| filter NotContainsAny, 10 values | 0.20 | 1.5 | 1.4 | 2 | 172 |
| filter AnyLt, AnyLte | 0.22 | 4.2 | 5.0 | 2 | 178 |
| filter AnyGt, AnyGte | 0.16 | 1.4 | 1.6 | 2 | 181 |
| filter Glob, prefix | 0.11 | 3.0 | 4.9 | 2 | 179 |
| filter Glob, suffix | 0.10 | 4.9 | 12.6 | 2 | 192 |
| filter NotGlob, three wildcards | 0.55 | 16.5 | 26.8 | 2 | 206 |
| filter IGlob, NotIGlob | 0.39 | 9.8 | 15.8 | 2 | 194 |
| filter Regex | 0.41 | 9.3 | 18.3 | 2 | 194 |
| filter ContainsAllTokens | 0.09 | 3.2 | 4.0 | 2 | 176 |
| filter ContainsAnyToken | 0.13 | 3.4 | 4.2 | 2 | 186 |
| filter ContainsAnyToken, prefix | 0.16 | 4.3 | 4.7 | 2 | 181 |
| filter ContainsTokenSequence | 0.15 | 3.9 | 9.6 | 3 | 507 |
| filter ContainsTokenSequence, common | 0.32 | 496.5 | 1,865.7 | 11 | 1,840 |
| filter And, Or, Not | 0.25 | 1.9 | 4.0 | 2 | 181 |
| rank ANN | 0.22 | 7.1 | 4.2 | 3 | 408 |
| rank id asc | 0.25 | 1.6 | 13.6 | 3 | 273 |
| rank attribute desc | 0.23 | 1.7 | 12.4 | 3 | 266 |
| rank two attributes | 0.31 | 3.0 | 13.2 | 3 | 273 |
| rank BM25 | 0.23 | 1.9 | 1.8 | 3 | 271 |
| rank BM25, prefix | 0.21 | 5.9 | 6.6 | 3 | 287 |
| rank Sum, Product | 0.22 | 2.2 | 2.5 | 3 | 284 |
| rank Max | 0.20 | 2.6 | 4.3 | 3 | 269 |
| rank filter as a score | 0.23 | 8.3 | 36.5 | 4 | 366 |
| rank BM25 plus a filter | 0.25 | 2.2 | 3.2 | 3 | 268 |
| rank Attribute | 0.25 | 27.5 | 108.1 | 3 | 299 |
| rank Saturate | 0.23 | 7.0 | 30.9 | 4 | 368 |
| rank Dist, Decay | 0.25 | 22.7 | 182.0 | 3 | 304 |
| rank BM25 plus Decay | 0.24 | 36.0 | 242.9 | 3 | 313 |
| rank kNN, 1% of the rows | 0.21 | 6.9 | 7.7 | 5 | 1,859 |
| rank BM25, common token sequence | 0.29 | 7.6 | | | |
| rank BM25, top 100 | 0.40 | 3.1 | 4.1 | 3 | 303 |
| rank BM25, limit.per | 0.30 | 3.0 | 3.9 | 6 | 561 |
| rank ANN, compute_attributes | 0.23 | 7.0 | 84.0 | 3 | 337 |
| Count | 0.14 | 0.2 | 0.6 | 1 | 84 |
| Sum | 0.12 | 5.3 | 21.7 | 2 | 186 |
| Sum of unique values | 0.18 | 26.6 | 191.2 | 2 | 208 |
| group_by 8 values | 0.14 | 7.9 | 70.1 | 2 | 192 |
| group_by path | 0.19 | 5.2 | 230.9 | 2 | 196 |
| group_by two attributes | 0.29 | 8.4 | 352.3 | 2 | 194 |
| group_by ForEachUnique | 0.25 | 18.4 | 407.2 | 2 | 192 |

The index has no positions, so `ContainsTokenSequence` searches the text of every row that has all its tokens, or under a score ranking first that of the best rows. [The journal](warm-queries.md) has each change's own gain.

The cold columns are the server's time for one query after the caches were dropped, with the node and the store on two pinned cores.
At 100 rows every query takes one round trip and under 90 ms. At 1M rows, `kNN` and `ContainsTokenSequence` exceed 600 ms because they read
32 MiB of rows a round trip, and `limit.per` takes more round trips to read its keys. Many ties add one.

## Clients

Seconds for rows of 768 `f32` dimensions and 500 characters of full-text-indexed source code. The client, one node and the store
(`coldtier dev --nodes 1`) shared two pinned cores of a busy machine. A range covers three runs; other figures are from one.

| Operation | 100 rows | 50,000 rows |
|---|--:|--:|
| `coldtier import`, JSON Lines (880 MB) | 0.29 | 6.9 to 7.4 |
| `coldtier import`, Parquet (160 MB) | 0.29 | 6.4 to 7.7 |
| `coldtier export`, JSON Lines | 0.03 | 3.9 to 4.6 |
| `coldtier export`, Parquet | 0.03 | 1.9 to 3.2 |
| `coldtier query`, with the process's start | 0.02 | 0.02 to 0.03 |
| Python SDK; TypeScript SDK: writes of 5,000 rows, one at a time | 0.31; 0.30 | 8.9; 10.3 |
| The same: warm vector query, p50 | 0.002; 0.004 | 0.005; 0.003 |
| The same: paging through all rows | 0.01; 0.07 | 12.8; 9.7 |
| Python SDK: paging with base64 vectors, left undecoded | | 2.1 |
| `copy_from_namespace`. A copy in Amazon S3 takes longer than a simulated one | 0.26 | 0.26 |

With 2M namespaces, `GET /v1/namespaces` takes one round trip of 16 LIST requests: 84 to 94 ms for a page of 100 or 1,000
names, with or without a prefix or cursor.

## Writes

One node on pinned cores of a shared machine. "Before" is commit `76d1de2`. No write was refused or failed in any run of this section.

```sh
python3 scripts/measure_writes.py many hot-saves saves    # --node selects the binary
```

| File save of 10 rows with a delete by path, 50,000 rows, 1 core; one run | Measured | Goal |
|---|---|---|
| Warm p50; p99, of 200 | **93; 172 ms** | 100; 200 ms |
| Empty caches, slowest of 50 | **280 ms** | p99 350 ms |
| CPU time with compaction, one save at a time; at 40 a second | 4.6; 3.4 ms | |
| Bytes of compaction for each save at that rate | 78 KB | |

Bulk loads send 5,000 rows a write, and a stored row has about 2,050 bytes.

| Scenario: namespaces × rows, cores | Rows/s acknowledged | Rows/s settled | Rows per CPU second | Write amplification | Goal |
|---|---|---|---|--:|---|
| `small`: 4,000 × 75, 1; one run | 11,750 | 10,950 | **11,140** | 1.1 | 5,000 per core |
| `many`: 4 × 50,000, 1 | 12,310 to 15,760 | 6,340 to 7,800 | **7,050, 7,440, 7,690, 8,170** | 2.3 | 5,000 per core |
| The same, before | 11,760 to 14,010 | 5,380 to 6,100 | 5,810, 6,190, 6,380 | 2.6 | |
| The same now, beside two other scenarios on the separate machine | 15,140; 19,830 | 6,160; 7,210 | **6,250; 7,320** | 2.3 | |
| `one`: 1 × 1M, 12 | 29,060 to 30,720 | **23,730, 24,060, 22,180** | 3,270 to 3,860 | 4.0 | 20,000 |
| The same on a separate machine, with mimalloc | 24,300 to 27,930 | **18,320, 20,880, 20,990** | 2,400 to 2,800 | 4.0 | **Missed in one run** |
| The same, before; not alternated | 21,880; 20,050 | 13,350; 14,410 | 2,610; 2,450 | 4.0 | |

A large namespace settles with a pause of 1 s and one merge of all its rows, which takes 9 to 10 s at 1M rows. The load takes 1,230 PUTs per million rows, and at most 907 MiB of resident memory.

Send 5,000 rows a write from 4 to 8 writers, and retry a 429: writes of 100 rows have 2 to 4 times the write amplification. Set `disable_backpressure` if the namespace takes few queries during the load.

| Queries during a load | Measured | Goal |
|---|---|---|
| Warm p99 on 3 cores that also ingest (`queries-3`) | **8.5, 8.6 ms** on the separate machine; 10.4, 13.0 ms on the shared one | 10 ms: **missed on the shared machine** |
| The same on 1 core (`queries`) | **7.9, 7.9 ms** on the separate machine; 12.1 ms on the shared one, and 19.3 ms before | The same |
| Cold, if the node dies at the last acknowledgement of 50,000 rows: mean GETs of prose queries (hybrid); slowest query | 27 (27); 283 ms | 32 (48); 300 ms |
| The same at 200,000 rows | 36 (44); 326 ms | 47 (63); 400 ms |
| The same at 800,000 rows | 43 (74); **436 ms** | 68 (84); 400 ms |

The cold queries, 4 of each class, took 3 rounds and read 10, 31 and 86 MB on average. The last two exceed the byte budget.

[The journal](bulk-ingest.md) has the roofline, each change's gain, and what would close the gaps.

## Memory

Peak resident memory of one node (`VmHWM`), in single runs on a busy machine. Only the load of 1M rows was repeated with the current allocator.

| Load | Memory cache | Commit `3079429` | Current |
|---|--:|--:|--:|
| 16 namespaces of 50,000 rows, 400 queries a second with writes, a cache loss, 60 MB/s from the store | 1 GiB | 2,144 MiB | **1,346 MiB** |
| The same without the bandwidth limit | 512 MiB | | **866 MiB** |
| 64 concurrent exact searches of those namespaces | 512 MiB | 4,446 MiB | **887 MiB** |
| 16 concurrent results of 10,000 rows with vectors | 512 MiB | 1,436 MiB | **644 MiB** |
| 20 writers of 10,000 rows on 8 threads, while queries keep the cache full | 512 MiB | | **861 MiB** |
| Loading 1M rows into one namespace | 512 MiB | | **907 MiB** |
| Loading 700,000 rows into one namespace, with 12 threads on 4 cores | 64 MiB | | **550 MiB** |
| Queries from disk with writes, three runs | 64 MiB | 656 to 1,109 MiB | **411 to 460 MiB** |

An earlier build that deleted, wrote and read 500,000 namespaces of 2 rows stayed level at 471 MiB, with at most 1,633 descriptors for 512 clients.
[The journal](memory.md) has the profile and the budgets.
With a cache of 64 MiB, a node that loaded whole namespaces reached 721 MiB.

## Deploys

`coldtier bench run deploy --cores-per-node 2 --namespaces 12 --rows 20000 --warmup 2s`: three nodes are replaced in turn under 200 queries
a second with writes. It ran three times, beside three other benchmarks on other cores. The goal is no failure and a p99 under 50 ms.

| Commit | Empty disks, p99 ms | Kept disks, p99 ms | Failed queries | Storage round trips |
|---|---|---|--:|--:|
| `4eabab1` | **5.9, 8.0, 8.8** | **11, 12, 47** | 0 | 0 |

A deploy takes 12 to 16 s. On contended machines, five of ten deploys of earlier commits missed the goal, with up to 411 ms.
On a heavily loaded machine, 8 to 11% of the queries of `baseline` read storage, for a p99 of 308 and 361 ms.
[The journal](handover.md) has the steps.

## Uneven tenants

`coldtier bench run hot-tenant --cores-per-node 2 --namespaces 4 --warmup 2s --duration 5s --connections 8`: three nodes,
50,000 rows a namespace, and 200 queries a second from the other tenants. The goal is that their p99 at most doubles.
The cores were pinned, but the machine was shared. Each value is one run.

| The tenant | Commit | Others' p99 ms | Ratio to idle |
|---|---|---|---|
| Sends half of all traffic | `01d8739` | 11.1, 10.1, 7.4 | 1.7, 1.6, 0.9 |
| Bulk-loads | `01d8739` | 12.6, 12.0, 12.9 | 1.9, 1.9, 1.5 |
| Saturates the cluster | `4e64923` | 15.3, 9.9 | 2.0, 1.1 |
| Sends the most expensive queries | `4e64923` | 16.2, 11.1 | **2.1**, 1.2 |

**The last row misses the goal in one run.** Contention raised the idle p99 of the last two rows to 7.7 and 9.2 ms, so an idle machine may give higher ratios.
On busy machines, a bulk load gave 3.8 and 5.3 with earlier commits.

One namespace's strong mixed queries a second, with writes, from `--nodes N --cores-per-node 1 --namespaces 2 --rate 67 --phases saturate --warmup 5s`.
Each is one run of `4e64923` on the shared machine, whose speed varies between runs.

| Nodes | 1 | 2 | 4 |
|---|--:|--:|--:|
| Queries a second | 1,495 | 2,595 | 6,388 |
| Busy cores, including the warmup | 1.0 | 1.7 | 2.8 |

A hot namespace also compacts constantly. With `bench run steady --nodes 4 --cores-per-node 2 --namespaces 1 --rows 300000 --rate 900`, commit `01d8739` had a p99 of 36, 42 and 36 ms,
and no query failed or waited for storage. The journal covers [replicas](replicas.md) and [fairness](fairness.md).

## Full scale

**On many machines the medians meet their goals and no checked answer was wrong, but the cache-loss goal is missed in every run.**

| Run | Rows, namespaces | Queries/s | Node machines | Store shards | Generators | Commit |
|---|---|--:|---|---|---|---|
| Full corpus, 300 nodes | 200M, 2M | 20,000 | 300 × 3 cores | 48 × 4 | 24 × 4 | `48f1ca9` or slightly later; without congestion control, staged objects and the memory governor |
| Quarter corpus, 300 nodes | 50M, 500,000 | 20,000 | 34 × 8 | 14 × 5 | 6 × 8 | `68d8d21` |
| 48 nodes | 10M, 100,000 | 3,200 | 6 × 8 | 3 × 6 | 2 × 6 | `0ce1b41` |
| Production density, 12 nodes | 10M, 200 | 800 | 6 × 8 | 3 × 6 | 2 × 6 | `b7c2484`, without hedges for stalled reads |

The machines are AMD EPYC virtual machines with a 2 to 3 ms round trip and up to 27% of stolen CPU time. Their speeds differ, and their network is
[tunnelled in software](#the-test-network). Each figure is one run on `brief`. [results/](results/) has the reports, and [the journal](full-scale.md) the analysis.

```sh
coldtier simstore --listen 0.0.0.0:9000 --data-dir DIRECTORY
coldtier serve --listen 0.0.0.0:8080 --store 's3://shard0?endpoint=http://STORE0:9000' --store ... --cache-dir DIRECTORY \
  --threads 3 --memory-cache-size 2560MiB --disk-cache-size 6GiB --api-keys-file keys.json
# On the generators, with COLDTIER_URL, COLDTIER_STORE_URL and COLDTIER_API_KEY set:
coldtier bench load --corpus scaled --scale 0.25 --shard INDEX/60 --concurrency 4 --disable-backpressure
coldtier bench run scenario --corpus scaled --scale 0.25 --skip-load --shard INDEX/12 --rate 20000 \
  --phases-file PHASES --warmup 25s --check-count 15 --start-at TIME
scripts/merge_reports.py REPORT...
```

Of the quarter corpus's 12 generator processes, two wrote a report and ten printed their table. Its figures are those of the two, unless they are ranges over the ten.

### Steady state

| | Full corpus, 5 minutes | Quarter corpus, 5 minutes | Goal |
|---|--:|--:|--:|
| Warm p50, p99 | 7.2, **121 ms** | 7.1 ms; 23 ms up to 1,000 rows and 25.2 ms at 50,000 | p99 25 ms; the promise is 50 |
| Failed queries | **256** of 6.0M | **18,531** of the ten's 4.3M | 0 |
| Never-touched namespaces, p50 and p90 | Not measured | 97, 190 ms; **3% failed** | p99 600 ms |
| Recall@10 | 0.998 | 0.996 to 1.000 | 0.95 |
| Storage reads per query | 0.041 | **0.108**, cold queries included | 0.1 |
| File save p50, p99 | 114, **512 ms** | 115 ms; **4% of the ten's failed** | 100, 200 ms |
| Versions checked; answers compared; writes read back | 6.7M; 7,103; 303,852 | 1.6M; 606; 66,961, in all phases | No violation, and none was found |
| CPU of the median node, store and generator machine | 15%, 8%, 22% | 31%, 12%, 34% | |
| Peak resident memory above the cache size | **1.7 GiB** | 319 MiB | 512 MiB |

The quarter corpus's steady state followed its cache loss, from which **one of the 14 shards never recovered**. That shard is the likely cause of all its failures.
Its [cause is fixed](failover.md#fallbacks), but the fix has not run on several machines.

### First queries after a cache loss

| Run | Count | p50 ms | p90 ms | p99 ms | Failed | GETs each | Goal |
|---|--:|--:|--:|--:|--:|--:|--:|
| Full corpus, 20 of 24 generators | 38,294 | 99 | 206 | **7,868** | **373** | 1.5 | 300 |
| Quarter corpus, ten generators | 16,408 | 114 | | **1,695 to 5,332** | **36** | 1.6 | 300 |
| 48 nodes | 3,591 | 105 | 190 | **554** | 0 | 1.4 | 300 |
| Production density, two losses | 187; 194 | 565; 649 | 1,614; 1,248 | **11,926; 2,088** | 0 | 38 | 600 |

![Latency and storage requests after a cache loss](results/cache-loss.png)

### Faults and higher load

These are the ten generators of the quarter corpus. The overloaded shard failed 0.4% of the queries before any fault, so they do not show that a fault fails none.

| Phase | Queries | Failed | p50 ms | Median generator's p99, ms |
|---|--:|--:|--:|--:|
| No fault; 1% of the queries are cold | 4,323,628 | 0.4% | 7.2 | 91 |
| One node killed, through live nodes | 144,167 | 0.5% | 6.5 | 91 |
| 30 more killed, through live nodes | 213,600 | 0.6% | 7.3 | 191 |
| 32 nodes cut off from the other nodes | 288,709 | **2.5%** | 7.9 | failed |
| The 20 s after that | 288,385 | **2.0%** | 7.2 | failed |
| Storage outage of 6 s | 85,035 | 74%, as promised once leases expire | | |
| The 14 s after that | 203,144 | 1.6% | 7.4 | failed |
| 30,000 queries/s for 10 s | 214,382 | 1.4% | 7.8 | 990 |
| 40,000 queries/s for 10 s | 287,724 | 1.4% | 9.8 | 122 |

At 40,000 queries a second the median node machine used 45% of its CPU and the busiest 72%. At production density, killing one node failed no query through
the others, but the slowest took **5.7 s**; the changes against stalled reads have not been tested at that density on several machines.

Not measured on many machines: the `throttled` profile, a rolling deploy, the highest load, and throughput against node count.

### 300 nodes on one machine

This is a twentieth of the corpus (10.5M rows in 100,000 namespaces) at a quarter of the load. The 300 processes of commit `4eabab1` shared 26 cores, and the store and the
load generator the other 6. It is one run, which needs about 75 GB of memory beside the store; [one-machine.json](results/one-machine.json) is its report, without histograms.

```sh
coldtier bench load --nodes 8 --corpus scaled --scale 0.05 --concurrency 256 --data-dir DIRECTORY
coldtier bench run scenario --nodes 300 --shared-cores 26 --node-arg=--threads=2 --corpus scaled --scale 0.05 --skip-load \
  --data-dir DIRECTORY --rate 5000 --warmup 10s --check-count 15 --phases-file journal/results/one-machine-phases.json
```

| Phase | Queries | Failed | p50 ms | Active namespaces, p99 ms | First queries, p99 ms |
|---|--:|--:|--:|--:|--:|
| Steady, 60 s | 300,271 | 0 | 2.0 | 6.8 | 178 |
| Cache loss | 299,998 | 0 | 2.3 | 2,241 | **1,343** |
| Cache loss, `throttled` | 299,757 | 0 | 2.1 | 1,095 | **1,227** |
| One node killed, through live nodes | 49,729 | 0 | 1.8 | 91 | 175 |
| 30 more killed, through live nodes | 74,364 | 0 | 2.2 | 123 | 179 |
| They return with empty disks | 100,865 | 1 | 2.1 | 11 | 180 |
| Storage outage of 6 s | 29,076 | 20,773 | | | |
| The 14 s after that | 70,936 | 1 | 2.4 | 83 | 181 |
| Rolling deploy with empty disks, 30 at a time | 598,869 | 0 | 2.3 | 18 | 179 |
| 7,500 queries/s | 74,910 | 0 | 1.9 | 7.9 | 179 |
| 10,000 queries/s | 99,809 | 0 | 2.6 | 14 | 179 |
| 12,500 queries/s | 124,544 | 0 | 7.0 | 236 | 264 |

The check found no violation in 2,358,949 versions, 328 compared answers and 106,945 writes read back. The two single failures were within a second of the outage.
After the kills, the slowest query through a live node took 919 ms. No write failed in the deploy; with the 1% of never-touched namespaces, its p99 over all queries was 83 ms.

**First queries miss their goal of 300 ms** in the first 5 s after a loss, with 1.7 GETs each on average. The nodes then use 24 of their 26 cores, which also limit the highest load.
At a quarter of the load, the limits of `throttled` for 300 nodes caused no 503, so that phase does not test throttling.

### The test network

Six machines read from three shards with a plain HTTP client, without any coldtier node. A query needs up to three such reads in sequence.

| Reads of 4 MiB in flight per machine | 0 | 3 | 6 | 12 | 24 | 96 |
|---|--:|--:|--:|--:|--:|--:|
| Total MB/s | 100 | 610 | 960 | 1,260 | 1,600 | 1,340 |
| A concurrent read of 512 KiB, worst machine's median, ms | 95 | 100 | 105 | 134 | 191 | 3,968 |
| Its maximum, ms | 219 | 140 | 433 | 771 | 1,610 | 5,308 |

The network drops packets under load, and single connections then stall for seconds. At production density, the first queries alone need about 0.7 GB, mostly in the first seconds.

## Notes on measuring 0.2.0

- Nine prose vector queries gave a recall of 0.911 at 1M rows and 0.944 at 250,000. With 100 and 50 queries it was 0.953 and 0.972, so the manual takes recall by class from the larger, untimed runs.
- The timed cold runs use the 26 classes that 0.1.0 also has. `suffix-glob`, `line-range` and `excluding` together had a p50 of 337 to 341 ms and a maximum of 355 to 403 ms at 50,000 rows.
- One-node runs on a store that three nodes had loaded failed while warming, with both releases: the node relayed a store's 404, presumably from a dead member's reused port. They were repeated on fresh stores.
- With a memory cache of 64 MiB, the warm p99 was 5.3 to 5.6 ms, against 6.2 to 7.1 for 0.1.0. The disk cache was on tmpfs, so this says nothing about a device.
- The ingest runs of 0.2.0 had the `overload` workload on other cores, which 0.1.0 lacks.
