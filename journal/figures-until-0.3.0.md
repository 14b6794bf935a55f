# Figures until 0.3.0

The measurements of releases 0.1.0 to 0.3.0, with their commands. "Now" is 0.3.0. [Performance](../docs/performance.md) has the current ones.

Storage is the simulated store on `brief`: 80 ms to the first byte and 90 MB/s a connection. Queries are strongly consistent and ask for
the top 10 with path and text. Benchmarks describes the workloads and how their answers are checked.

Unless stated, data is synthetic, and times are from one otherwise idle machine (32 virtual cores, AMD EPYC) that ran several clusters at once, each on cores of its own.
Release builds of the named commit and of 0.1.0 alternated, three runs each, with `--traffic-seed` 1 to 3. A *busy* machine is the same model at a load average of 30 to 100.
**Bold figures miss their target.**

## Against 0.2.0

Commit `aad9d53` and 0.2.0 alternated, with the default traffic seed, on namespaces of 50,000 rows. Sections that name an earlier commit were not measured again.

| Measurement | `coldtier bench run` | 0.2.0 | Now |
|---|---|---|---|
| Cold p99 ms, of 100 queries | `cold --namespaces 4 --samples 10 --rate 10 --cold-only --classes vector,keyword,filtered,hybrid,hybrid-filtered` | 269, 271, 269 | 279, 285, 279 |
| Cold p50 ms; GETs; MB; recall@10 | The same | 257; 18.2; 1.38; 0.990 | 266; 20.1; 3.99; 1.000 |
| Warm p99 ms | `steady --namespaces 4 --duration 20s --warmup 5s` | 5.4, 4.4, 4.6 | 7.7, 7.5, 7.6 |
| File save p99 ms, of 170 saves | The same | 185, 183, 182 | 255, 184, 253 |
| Vector queries a second and core | `steady --saturate --nodes 1 --cores-per-node 2 --namespaces 1 --write-ratio 0 --mix vector --duration 15s --warmup 5s` | 4,244, 4,769, 4,931 | 1,231, 1,121, 1,115 |
| Ingest, rows a second | `ingest --namespaces 8` | 20,622, 26,158, 27,655 | 24,441, 22,314, 23,747 |

The [verification](verified-vector-search.md) of a vector search adds a fourth round to some cold queries.

## Cold queries

No node holds a byte of the namespace. Commit `05b7116`, three nodes on 8 cores without AVX-512. The last row (`834137b`, busy machine) and the GETs and MB of 0.1.0 are from earlier series.

```sh
scripts/time_cold_queries.sh DIRECTORY
```

A run has 78 to 208 queries of 26 classes, so its p99 is one of its three slowest. GETs and MB are means of the standard mix, without prefetch.
*Edited* is after 100 or 200 edits and SIGKILL.

| Rows | Rounds | p99 ms | GETs | MB | Target: p99, GETs, MB | 0.1.0: p99, GETs, MB |
|---|--:|---|--:|--:|---|---|
| 100 | 1 | 89, 90, 90 | 1 | 0.2 | 95, 1, 0.3 | 89, 1, 0.2 |
| 1,000 | 2 | 184, **201, 187** | 3 | 2.1 | 185, 4, 2.1 | 182 to 185, 3, 2.1 |
| 1,000, edited | 2 | **186, 193, 196** | 3 | 2.4 | 185, 8, 4.2 | 187 to 189, 3, 2.4 |
| 50,000 | 3 | 269, 268, 267 | 14.6 | 1.2 | 270, 16, 1.5 | 292 to 294, 13, 7.0 |
| 50,000, edited | 3 | **277, 273, 273** | 19 | 2.6 | 270, 32, 3 | 289 to 297, 17, 7.7 |
| 250,000 | 3 | 281, 283, 273 | **30** | 3.5 | 300, 24, 4 | 385 to 387, 24, 12 |
| 1M | 3; 4 in one run | 308, 319, 338 | **42** | 10.0, **12.5, 12.2** | 370, 36, 12 | 392 to 427, 44, 26 |
| 10M | 3 or 4 | **622, 513, 621** | 75 | **74** | 500, 96, 64 | 612, 109, 133; one run, busy |

At 50,000 rows, the slowest 2% of the median run spend 245 ms waiting for first bytes, 12 in transfer and 10 between and outside the rounds. Edits add a tail to the head, and so transfer time.
Up to 1,000 rows, the slowest query of most runs took 20 to 45 ms longer than in 0.1.0, [for an unknown reason](cold-tail.md#outliers-in-small-namespaces). Another machine had a p99 of 181 to 182 ms at 1,000 rows.
At 10M rows, on one node and a segment [built offline](cold-tail.md#10m-rows), the slowest queries spend 150 to 240 ms between the rounds.
From 250,000 rows the planner [prefers more requests to more bytes](selection-by-value.md#the-largest-rounds), because large rounds lose packets on a real network.

Against the first baseline, `4478a58`, with `--classes vector,keyword,filtered,hybrid --samples 8` at 50,000 rows, on 8 cores at a load average of 6 to 24, the p99 is 269, 269 and 266 ms
instead of 289, 324 and 343, and a query reads 1.4 MB instead of 8.3.

An idle node has all of a 50,000-row namespace 447, 440 and 448 ms after its first query (medians, at a load average of 9 to 39; the target is 500, and 0.1.0 takes 513 to 521).

### By class

50,000 chunks of Django, SQLAlchemy and Twisted, embedded in 384 dimensions by `all-MiniLM-L6-v2`. Cells are prose (the first sentence of a docstring) / pasted code, 100 queries each.
The targets are a recall of 0.95, 16 GETs and 2 MB; for hybrid search, 24 GETs and 3 MB.

```sh
coldtier bench run cold --corpus-dir DIRECTORY --nodes 1 --namespaces 1 --samples 100 --cold-only --profile instant
```

| Class | Recall@10 | GETs | MB |
|---|---|---|---|
| `vector` | 1.000 / 0.997 | 16.0 / 14.7 | **3.8** / **3.7** |
| `keyword` | 1.000 / 1.000 | 15.6 / **17.8** | 0.6 / 1.6 |
| `filtered` | 0.997 / 0.998 | **26.8** / **25.2** | **2.5** / **2.4** |
| `hybrid` | 1.000 / 1.000 | **26.7** / **24.2** | **4.3** / **5.2** |
| `hybrid-filtered` | 0.999 / 1.000 | **39.3** / **35.8** | **3.2** / **3.6** |
| `filtered-0.01` | 1.000 / 1.000 | 6.0 / 6.2 | 0.2 / 0.2 |
| `filtered-0.1` | 0.999 / 0.998 | 15.4 / 13.9 | 0.5 / 0.5 |
| `filtered-1` | 0.997 / 0.999 | **27.8** / **22.9** | 1.2 / 0.9 |
| `filtered-10` | 0.998 / 1.000 | **32.4** / **25.7** | **2.3** / 1.5 |
| `filtered-50` | 0.998 / 1.000 | **31.2** / **29.6** | **3.5** / **3.2** |
| `filtered-99` | 0.996 / 0.999 | **18.8** / 14.7 | **3.9** / **3.8** |
| `opposing-1` | 0.996 / 0.998 | **31.3** / **27.0** | 1.4 / 1.0 |
| `opposing-10` | 0.996 / 0.999 | **45.4** / **40.6** | **3.0** / **2.3** |
| `suffix-glob` | 0.997 / 0.996 | **22.8** / **20.0** | **4.1** / **4.0** |
| `line-range` | 0.997 / 1.000 | **17.8** / 13.6 | **3.9** / **3.7** |
| `excluding` | 0.998 / 1.000 | **26.0** / **19.8** | **4.3** / **3.9** |

The mix takes 19.8 GETs and 3.2 MB. Most queries take three rounds, and the [verification](verified-vector-search.md) of a vector search added at most one.

The next table compares the `vector` class with 0.2.0, in a separate run. For its last two rows, each of 40 rare topics, such as `honey bee hives`, is in a comment of 12 random chunks.

| Queries | Recall@10 in 0.2.0 | Now | GETs; MB in 0.2.0 | Now |
|---|--:|--:|---|---|
| Prose | 0.976 | 0.997 | 12.0; 1.3 | **16.7; 3.8** |
| Code | 0.981 | 0.999 | 10.3; 1.1 | 14.2; **3.7** |
| A common and a rare topic | **0.816** | 0.999 | **20.5; 2.7** | **32.6; 5.0** |
| A rare topic and a docstring | **0.908** | 0.999 | **19.9; 2.4** | **28.9; 4.3** |

At 1M synthetic rows on `brief`, 32 vector and hybrid queries took three rounds, a mean of **56** GETs and **113** MB, and at most **395** ms (commit `560d453`, busy machine). Their recall@10 was 1.000.
On 0.2.0, recall@10 was 0.955 at 10M rows, and 0.962 to 0.969 for prose on 320,000 real embeddings. Neither was measured again.
A [filter that excludes exactly the nearest rows](filters.md#filters-on-the-vector-distance) takes further rounds.

### Large namespaces

A vector query scans 110 MB of codes at 1M rows, and reserves that much query memory while it reads them from the store or the disk.
With the default cache, a node therefore reads two such namespaces at a time. On 4 cores of a busy machine, a warm search took 9 to 21 ms, and six parallel cold ones at most 564 ms.
Cold queries of four namespaces at once took up to **848** ms. [The journal](bugs/whole-scan-delays-queries.md) compares these with 0.2.0, and has the slower segments of that release.

At 2.2M rows of 768 dimensions, in a debug build on a busy machine, a cold query took **772** ms and read 269 MB, and the warm median was **54** ms.
With a cache of 192 MiB, **42 of 48** queries from 16 clients got a 429. With the default cache and a release build, none of 144 did, but **41** on a segment of 0.2.0.
Larger namespaces were not measured, and their cost grows with the row count.

### Against LanceDB

`scripts/compare_peers.py DIRECTORY` on Django (49,875 rows), commit `734a3b5`: one store and the same 20 queries of each kind, alternately, on a busy machine.
LanceDB 0.42.1 has an IVF_SQ index of 224 partitions, and its time covers opening the table. The filter selects about 5% of the rows. Cells are coldtier / LanceDB.

| Query | p50 ms | Max ms | Rounds | Requests | MB | Recall@10 |
|---|---|---|---|---|---|---|
| Vector | 265 / 1,206 | 318 / 1,343 | 3 / 13 | 10 / 86 | 0.8 / 10.3 | 0.985 / 0.955 |
| Keyword | 258 / 1,069 | 297 / 1,306 | 3 / 11 | 15 / 14 | 1.1 / 11.8 | |
| Filtered | 261 / 1,287 | 271 / 1,305 | 3 / 14 | 11 / 329 | 0.8 / 31.6 | 0.995 / 0.975 |
| Hybrid | 262 / 1,219 | 268 / 1,256 | 3 / 14 | 21 / 171 | 1.6 / 34.0 | |

## Cache loss

The time after every cache is emptied, on three nodes of commit `05b7116` with 67 queries a second each and writes, without AVX-512. No query failed.
A † marks a run in which the host withheld 200 s of CPU time; the others lost at most 23 s.
The fleet ran on 16 cores and production density on 8. The answers of 0.1.0 were not compared with the oracle here, since its tokenizer differs.

```sh
coldtier bench run cache-loss --corpus fleet --warmup 5s --check-count 100 \
  --node-arg=--threads=4 --node-arg=--memory-cache-size=2GiB --node-arg=--disk-cache-size=4GiB
coldtier bench run cache-loss --corpus production --scale 0.1 --profile throttled --warmup 14s --duration 20s --node-arg=--threads=4
```

| What | Measured | Target | 0.1.0 |
|---|---|--:|---|
| Fleet: first queries, p99 ms | 271, 277, 277 | 300 | 372, 508†, 368 |
| Later queries, p99 ms | 183, 190, 185 | 300 | 593, 592†, 541 |
| Later queries, p50 ms | 3.0 to 3.6 | 15 | 87 to 92† |
| Node CPU ms per query, everything counted | **5.6 to 6.7** | 5 | 15 to 17† |
| Storage requests per query | **7.1 to 7.2** | 7 | 5.9 to 6.0 |
| MB per query | 1.7 to 1.8 | 2 | 4.0 to 4.1 |
| Production density on `throttled`: all queries, p99 ms | **1,366, 1,574, 1,394** | 600 | 962, 1,460†, 1,132 |
| First queries, p99 ms (the slowest of about 20) | **1,711, 2,136, 1,824** | 600 | 1,220 to 1,519, in an earlier series |
| Later queries, p99 ms | **1,297, 1,566, 1,348** | 600 | 1,172 to 1,248, in that series |

**On `throttled`, this release is slower than 0.1.0.** A partition allows three nodes 55 reads a second, and the fullest hold four namespaces, so some queries wait for the next second.
The run takes 1,450 to 1,740 reads instead of about 760. [The journal](throttling.md) has the cause, and single runs with a hot namespace, a slow or lossy bucket and a single partition.

## Many machines

These are virtual machines whose network is tunnelled in software. It carries about 60 MB/s for each core and varies between runs: a plain HTTP client that reads 1.5 MB in three rounds
had a p99 of 298 to 610 ms on earlier sets of them. [results/](../docs/results/) has the reports. No checked answer was wrong.

### 300 nodes

200M rows in 2M namespaces at 20,000 queries a second with writes, on 300 machines of 3 cores, 64 stores of 4, and 24 load generators.
It is one run of commit `a705274` plus the limit on pending connects, without LTO.

```sh
coldtier serve --store 's3://shard0?endpoint=http://STORE0:9000' --store ... --memory-cache-size 6GiB --disk-cache-size 12GiB ...
coldtier bench load --corpus scaled --skip-delete --disable-backpressure --concurrency 3 --shard INDEX/144
coldtier bench run scenario --corpus scaled --skip-load --rate 20000 --phases-file docs/results/full-scale-phases.json \
  --check-count 3 --shard INDEX/24 --start-at TIME
```

| The 60 s after a cache loss: 1.2M queries | `brief`, three losses | `throttled` | Target | [Before 0.1.0](past-figures.md#full-scale) |
|---|---|--:|--:|--:|
| 46,000 first queries, p50 ms | 97, 96, 97 | 97 | | 99 |
| Their p99 | **315, 319, 316** | **320** | 300 | 7,868 |
| Failed | **2**, 0, 0 | 0 | 0 | 1% |
| Later queries, p99 ms | **734, 346, 408** | **772** | 300 | |
| Failed | **5,216, 683, 3,644** | **3,286** | 0 | |
| Failed writes, of 57,000 | **293, 476, 229** | **59** | 0 | |

Nearly all failures are 429s for the busiest namespaces, most of them for those of 1M rows. One machine's link carries about 15 cold queries a second of that size, and needs 15 s to load one.

| Phase | Failed queries | p99 ms | Slowest query, ms | Target |
|---|--:|--:|--:|---|
| 2 minutes of steady state: warm queries | 0 | **67** | 432 | p99 25 |
| Those to uncached namespaces | 0 | 206 | 451 | p99 300 |
| One node killed; one paused; 30 killed, through live nodes | 0 | 93; 95; 122 | 341; **878**; **1,004** | None over 750 |
| 30 nodes cut off from the others for 14 s | 0 | 561 | 2,357 | |
| Storage outage of 6 s; the 14 s after it | 67%; 281, all in the first second | | | |
| Rolling deploy, 30 nodes every 9 s | **349** of 2.0M | **119** | | No failure; p99 25 |
| 40,000 queries a second | 0.1% | 146 | | |
| 80,000; 120,000; 200,000 | 6%; 17%; **31%** | | | 200,000 |

From the third row on, the p99 includes the 1% of queries to uncached namespaces. Writes through live nodes took at most 3.9 s after one kill or pause.
The warm p99 is set by two generator machines with slow links: 18 of the other 20 generators saw 16 to 24 ms.
From 80,000 queries a second, nearly all failures are requests that the generators could not send, so the cluster's limit is unknown. Failures ended 6 s after the load fell.
23 generators finished their checks: 14.9M versions, 2,006 answers and 654,048 writes read back. [The journal](full-scale-version-2.md) has the analysis.

### The fleet

Each node has 2,667 namespaces of a mean 50,000 rows, which are **copies** of 24 sources, and 67 queries a second with writes. There is one store for each node.

```sh
coldtier serve --store ... --memory-cache-size 8GiB --disk-cache-size 16GiB ...
coldtier bench load --corpus fleet --concurrency 24
coldtier bench run scenario --corpus fleet --skip-load --phases-file docs/results/fleet-phases.json --warmup 3s --check-count 10
```

| After a cache loss | Commit | Seconds | First queries: p50 ms | p99 ms | Later queries, p99 ms | Target | Failed |
|---|---|--:|---|---|---|--:|--:|
| 6 nodes of 8 cores | `05b7116` | 60 | 292, 292, 300 | **481, 497, 610** | 315, 339, **385** | 350 | 0 |
| The same on other machines | 0.1.0 | 60 | 342 to 388 | 1,233 to 2,064 | 924 to 1,282 | | 0 |
| 24 nodes of 6 cores | `38cc622` | 30, 60 | 288, 287 | **470, 450** | 323, 310 | 350 | 0 |
| 6 nodes, Zipf exponent 0 | `ab141a9` | 60 | 290 | **464** | **404** | 350 | 0 |
| 6 nodes, `s3` | `ab141a9` | 60 | 387 | **617** | 438 | 600 | 0 |
| 6 nodes, `throttled`, above its limit | `10d67cf` | 30 | 1,886, 1,618 | | | | 16%, 14% |
| 6 nodes, `--corpus production` | `05b7116` | 15 | 277, 277, 282 | **425, 403, 427** | 281, 297, 308 | 350 | 0 |
| The same on `throttled` | `05b7116` | 15 | 1,236 | **3,533** | **3,319** | 600 | 0 |

The first row ran directly after loading, so during its second and third loss the nodes also wrote 11 and 18 GB, probably merges of the copies.
On the throttled fleet, the store served **72% to 74%** of its limit (target 80%), and first queries had a p99 of **416 to 1,069 ms** from 5 to 15 s afterwards.

The tail is queueing on the links to the stores. [Almost without loads](fleet-machines.md#where-the-tail-comes-from) the p99 is 360 ms, but then most later queries stay cold.

In steps of 8 s, 6 nodes answered 2,400 queries a second, the highest rate offered, with a p99 of 367 ms. 24 nodes answered 3,200 with 378 ms and 6,400 with 756 ms, and failed 0.9% at 9,600.
The fleet has not run on more nodes.

### 1,000 nodes

1,000 processes of `05b7116` on ten machines of 8 cores were ready 6 s after a simultaneous start. In [one run](thousand-nodes.md#result) at 1,000 queries a second on 10,000 namespaces,
no query failed through a kill (p99 99 ms), 20 s without a route between two machines (415 ms), and a deploy of 100 nodes at a time (134 ms). The steady p99, with cold queries, was 106 ms.
13 of 1,034 writes failed while the route was missing.

## Warm queries

The standard mix on four namespaces of 50,000 rows. For throughput, on a processor with only AVX2, one node ran commit `05b7116` and three ran `2d1353e`; for latency, `05b7116` and 0.1.0 ran at once, on 16 cores each.
Throughput is per second of the nodes' CPU time.
A † marks a run in which the host withheld CPU time.

```sh
coldtier bench run steady --namespaces 4 --warmup 2s --node-arg=--memory-cache-size=3GiB
```

| What | Changed options | Measured | Target | 0.1.0 |
|---|---|---|--:|---|
| Queries/s per core: one node, no writes | `--saturate --connections 16 --nodes 1 --node-arg=--threads=1 --write-ratio 0 --duration 5s` | 3,179, 2,902, 3,069 | | 2,410, 1,892†, 1,938 |
| Three nodes, with writes | `--saturate --connections 16 --cores-per-node 1 --duration 10s` | **898, 1,074, 910** | 2,000 | 577, 597, 632, in an earlier series |
| p99 ms from memory, with writes | `--cores-per-node 2 --duration 18s --check-count 200` | 4.5, 5.3, 4.3 | 10 | 5.9, 6.0, 5.6 |
| Storage reads per query | The same | 0.03 | 0.05 | 0.03 |

On the three saturated nodes, the p99 of file saves is 0.36 to 0.40 s, against 0.38 to 2.9 s in 0.1.0 (commit `38cc622`, busy machine, 15 s).
The [roofline](past-figures.md#roofline) of a mixed query is about 140 microseconds. With writes, the figure includes commits and compaction, since branch switches
write more than one row per query; [the rest is spread thinly](warm-throughput.md).
`cargo build --profile dist` gives 3% to 10% more queries than the `release` profile, and builds several times as long. The Arm kernels have [not been timed](arm.md).

From the disk cache, read from the device (`scripts/time_disk_queries.sh`, commit `2d1353e`), the p99 is 7.5, 10.0 and 8.5 ms, and 9.0, 10.6 and 18.5 with a memory cache of 64 MiB. The target is 25 ms.

In process, vector search on Django is **3.5, 3.2 and 3.5** times as fast as the [best faiss 1.16.1 index](warm-throughput.md#against-faiss) at equal recall (`scripts/compare_faiss.py`, commit `05b7116`, load average 13 to 41).
The target is 4, and 0.1.0 had 3.2, 3.0 and 2.9, which is within the noise. Compared directly, the search is 5% slower than in 0.1.0: a median of 55.2 microseconds against 52.5.

### Code search

`scripts/time_code_search.py URL --corpus DIRECTORY` on 50,000 Rust chunks, commit `734a3b5`, three runs on a busy machine. The targets are 50 ms warm and 600 ms cold;
with a selective literal, 5 ms and the budget of a cold query.

| Query | Warm CPU ms | 0.1.0 | Cold ms | MB | 0.1.0: MB |
|---|---|---|---|--:|--:|
| Top 10, regex `spawn_blocking` | 0.7 to 1.0 | 9 to 11 | 253 to 256 | 0.7 | 32 |
| Top 10, glob `*spawn_blocking*` | 0.7 to 1.0 | 36 to 46 | 250 to 254 | 0.7 | 32 |
| Count, `spawn_blocking` | 0.7 to 1.0 | 8 to 12 | 269 to **289** | **8.2** | 32 |
| Top 10, `\w+\s*=\s*\w+\(` | 1.8 to 2.5 | 316 to 334 | 281 to 297 | 21 | 32 |
| Top 1,000 of the same | 29 to 47 | 318 to 544 | 447 to 596 | 53 | 128 |
| Count, `\d{4}-\d{2}-\d{2}` | 21 to 24 | 14 to 19 | 215 to 243 | 21 | 32 |
| The path and hash of each file | 7 to 10 | 9 to 13 | 268 to 274 | 1.5 | 105 |

Random identifiers take **19** GETs on average, and 14% take over three rounds because [all their trigrams are common](pattern-search.md#what-misses-its-target).
At 1M rows, a count without a literal scans all text, in **346 ms** warm and **1.9 s** cold. Each [other operator](operators.md#results) took at most
39 ms and 552 ms there, in one run of `scripts/time_operators.py` with 32 dimensions.

## Writes

`scripts/measure_writes.py saves many one`: one node of commit `5ee17bf` on a processor without AVX-512, with the store's files in memory. Ingest counts until compaction has settled. No write was refused or failed.

| What | Measured | Target | 0.1.0 |
|---|---|--:|---|
| File save: warm p50; p99, ms | 91; 183 to 195 | 100; 200 | 90; 177 to 183 |
| Cold, slowest of 50, ms | 285, 270, 269 | 300 | 271, 276, 272 |
| CPU ms of a save, compaction included | 4.5 to 4.7 | | 3.8 |
| Rows/s into one namespace of 1M rows, 12 cores | 22,230, 22,460, 22,000 | 20,000 | 20,960, 22,340, 21,850 |
| Rows per CPU second, 4 namespaces of 50,000 | 8,010, 8,080, 7,770 | 5,000 | 7,070, 7,480, 7,060 |

[The journal](build-cost.md) shows where the time goes.

Send 5,000 rows a write from 4 to 8 writers, and retry a 429: writes of 100 rows have 2 to 4 times the write amplification. Set `disable_backpressure` if the namespace takes few queries during the load.
A large namespace settles with one merge of all its rows. After churn and collection, 50,000 rows take 1.10 to 1.16 times their vectors and text; the target is 1.25.

### Data lifecycle

Seconds through the Python SDK on `coldtier dev`, in three runs of `scripts/time_lifecycle.py --url URL --corpus DIRECTORY --rows N`
with a development build of about `f3fc965` on a busy machine:

| Operation | 100 rows | 50,000 rows | 319,000 rows of 384 dimensions |
|---|--:|--:|--:|
| Branch; the target is 0.3 | 0.26 | 0.26 | 0.26 to 0.27 |
| Copy, on a store whose own copy takes no time | 0.25 to 0.26 | 0.26 | 0.26 to 0.27 |
| A cold patch that widens an integer attribute | 0.10 | 0.34 to 0.36 | 0.34 to 0.35 |
| Purge of a deleted row | 0.43 | 2.7 to 3.7 | 5.3 to 14 |
| Purge of a deleted namespace | 0.42 to 0.43 | 0.61 to 0.62 | 0.62 to 0.65 |
| Filling a new vector column and dropping the old one | 0.25 to 0.29 | 25 to 30 | 110 to 117 |

## Faults and overload

`coldtier bench run node-loss --namespaces 2 --single-owner --rate 2200 --record-rate 3000` ran [three times](failover.md#keeping-queries-away-from-the-owner) on five machines of 4 cores,
with commit `9e20786` without LTO. The owner of all traffic was killed and restarted, and then the next owner paused for 10 s. No query through a live node failed, nor any at the sudden start of the load.

| What | Measured | Target |
|---|---|--:|
| Slowest query after the kill, ms | 642, 593, 548 | 750 |
| After the pause | 624, 512, 498 | 750 |
| Writes resume after, s | 3.8 to 4.1 | 5 |

There, one namespace with 1,100 queries a second [lost all caches](failover.md#a-hot-namespace-loses-its-caches) six times. No query failed, but the slowest took **3.4 s**, and about 80 writes got a 429 for each loss.

`coldtier bench run deploy --cores-per-node 2 --namespaces 12 --rows 20000 --warmup 2s` replaces three nodes of `f24c6e4` under 200 queries a second. No query failed.
The p99 was 17, 8 and 13 ms with empty disks and 6, 7 and 4 ms with kept ones. The target is under 25 ms, and 0.1.0 had 5 to 41 in other runs.

```sh
coldtier bench run hot-tenant --nodes 4 --cores-per-node 2 --namespaces 300 --rows 300 --first-rows 50000 \
  --rate 350 --phases idle,half --warmup 2s --duration 16s
```

At that commit, a tenant that adds 350 queries and 17 edits a second raises the others' p99 1.5 times, to about 4 ms; with one core a node, 1.5 to 1.7 times. The target is 2.

```sh
coldtier bench run overload --nodes 1 --namespaces 2 --cores-per-node 1 --warmup 6s --duration 10s --recovery 11s --factors 2,8
```

The warm mix with the SDKs' retries, commit `082a49d`, three runs with one seed. Three nodes have four namespaces of 20,000 rows.

| Nodes | Times the capacity | Goodput | p99 of refusals | Recovery | Peak memory |
|--:|--:|---|---|---|--:|
| 1 | 2 | **73%, 61%**, 82% | 0.1 to 0.8 s | 1 to 3 s | 596 MiB |
| 1 | 4 | **79%, 61%, 79%** | 0.1 to 0.2 s | **6**, 1, 1 s | 605 MiB |
| 1 | 8 | **28%, 25%, 35%** | 0.2 to 0.3 s | 3 s | 720 MiB |
| 3 | 2 | 96%, 91%, **78%** | 0.8 to 0.9 s | 2 s | 655 MiB |
| 3 | 8 | **55%, 64%, 58%** | 0.5 to 0.7 s | 1 s | 656 MiB |
| | Target | 80% | 1 s | 5 s | 1,024 MiB |

Goodput counts queries; writes fall to between an eighth and a half of their rate at capacity. The slowest refusal took **1.6 s**, and on three nodes at factor 8, up to 4% of the attempts failed without a 429.
A refusal costs a sixteenth of a query, and the capacity is measured before edits add segments. [The journal](load-shedding.md) has both effects, and other mixes:
cold queries kept **46%** to 127%, and overloads of regex counts or of writes took **6 to over 10 s** to end.

## Memory

The bound on resident memory is `--memory-cache-size` plus 512 MiB, which is 1,024 MiB by default. On Linux, a node measures its resident size and shrinks its caches when
everything else needs more than about 300 MiB, down to an eighth of their size or 64 MiB. Queries that miss the cache, results above 1,000 rows or 1 MiB, request bodies, commits, patches, copies and merges
each wait for a budget. Compare `coldtier_process_resident_bytes` with `coldtier_memory_cache_bytes` to see what the caches get.
A cache below 240 MiB cannot shrink enough for the largest builds, so each gets one thread for every 20 MiB of cache, and at least 4. With 64 MiB or less, the node also uses no huge pages.

In the one-machine runs of cache loss, ingest and overload above, a node peaked at 402 MiB over its cache size. [The journal](memory.md) has the profile.
These known issues can need more than the caches can yield:

- A write of very small values, which parse to many times their size, or a body above 96 MiB that is prepared again after a schema change.
- Many thousands of open connections. One with a request takes about 40 KiB, and a stalled upload up to 70 KiB. Below 2,048 connections, their read buffers also grow to 64 KiB.
- A patch of a row with many millions of array elements, each of which takes 32 bytes.
- The keyword index of one row with millions of distinct tokens.
- A failed scratch disk, which makes merges, patches and upserts of up to 512 MiB run in memory. Upserts also do if staging them takes over 6 s, and all writes if the disk is busy for 6 s with fewer bytes than they have staged.

## Clients

These were measured only on 0.1.0, on a busy machine; [the journal](past-figures.md) has the commands.
Seconds for 50,000 rows of 768 `f32` dimensions, with the client, one node and the store on two cores:

| Client | Writing | Reading all rows |
|---|--:|--:|
| `coldtier import` and `coldtier export`, JSON Lines | 6.9 to 7.4 | 3.9 to 4.6 |
| The same with Parquet | 6.4 to 7.7 | 1.9 to 3.2 |
| Python SDK | 8.9 | 12.8; 2.1 with base64 vectors left undecoded |
| TypeScript SDK | 10.3 | 9.7 |

## Stored sizes

For 49,875 chunks of the Django source with 768-dimension f16 vectors, the `code` tokenizer and three filterable
attributes:

| Part | Bytes per row in version 2 |
|---|---|
| rows (vector 1,536; text 512 before compression) | 1,887 |
| text field, with token pairs | 94 |
| id field | 10.5 |
| value fields | 8.6 |
| vector index, with replicas and ordered copies | 308 |

The root has 212 KB, and root and data together are 1.13 times the vectors and raw text. Version 1 has 144 KB and 1.03 times. To reproduce, run
`cargo run --release -- CORPUS_DIRECTORY f16 49875` in `experiments/segment-layout`.

A pattern index is about as large as the raw text. A column has
an element for every row, however few rows have the attribute.

## Capacity

A derivation for 40 million namespaces, 2 trillion rows of 768 `f16` dimensions with text, 2% of the
namespaces used each day, and 20,000 queries a second with one write per 20. The results are extrapolations.
The inputs of 0.2.0 were measured on six nodes or fewer. The other two come from
[12 nodes](past-figures.md#full-scale) with a build that led to 0.1.0, and have not been measured again at that namespace size.

| Input | Measured | Release |
|---|---|---|
| Stored bytes | 2.3 KB a row, without a pattern index | 0.2.0 |
| A first query to 50,000 rows | 16 GETs and 1.4 MB | 0.2.0 |
| Loading those 115 MB | About 15 GETs, or 30 with stripes of 1 MiB | 0.2.0 |
| A query in [the minute after a cache loss](../docs/results/fleet-6-nodes.json), with loads, writes and merges | 7.4 to 9 requests, 2.2 to 3.1 MB, 28 to 36 ms of node CPU, and $3.20 to $4.80 a million | 0.2.0 |
| Node CPU with warm caches, forwarding, writes and compaction | 256 queries per CPU second at a mean of 50,000 rows | 0.1.0 |
| Storage requests with warm caches | $0.0206 in 90 s at 809 queries a second, nearly all for writes | 0.1.0 |

Stripes take more PUTs, so the last one is probably optimistic.

### Resources and monthly cost

Storage prices are S3 Standard's list prices. A node is assumed to cost $250 a month. Rewrites for erasure are not counted.

| Resource | Derivation | Amount | Cost |
|---|---|--:|--:|
| Object storage | 2T rows × 2.3 KB × $0.023 per GB | 4.6 PB | $106,000 |
| Requests with warm caches | The measured cost, scaled to 20,000 queries a second | | $15,000 |
| Cold loads | 800,000 namespaces a day × 46 GETs, if each is striped and loaded after one query | 37M GETs a day | $400 |
| Sweep | A head and a marker for each namespace, daily | 80M GETs a day | $1,000 |
| Cores with warm caches | 20,000 / 256, doubled for peaks | 160 | |
| Cores after a cache loss | 20,000 × 28 to 36 ms | 560 to 720 | |
| Disk cache | A day's 2% of the rows, in seven eighths of the cache | 105 TB | |
| Nodes | Set by the disk cache and by a cache loss: 350 GB of SSD, 4 cores and 16 GiB each | 300 | $75,000 |
| Total | | | $197,000 |

Keeping every row in memory takes 4.6 PB, or $14 million a month at an assumed $3 per GB. Keeping
only the postings and one code for each row, about 200 bytes, takes 400 TB, or $1.2 million.

### What breaks first

1. **The store after a fleet-wide cache loss.** The first minute scales to 150,000 to 180,000 requests and 44 to 62 GB a second, and costs about $5.
   With less bandwidth, loads back off and queries stay cold for longer. If the store throttles,
   first queries take seconds and many are refused.
2. **Busy namespaces of millions of rows.** Each is in one bucket and one throttle partition, or up to eight, and a
   cold query on 1M rows reads about 12 MB. While nothing is cached, 10 queries a second need 120 MB/s there and at its node. That caused most failures on 300 nodes.
3. **The map.** 1,000 nodes read one key 2,000 times a second, of a partition's 5,500, so the limit is near 2,700 nodes.
   An edit makes each of them read 4 KiB, about 20 KB if it changes a tenth of the members, and [113 KB](thousand-nodes.md#map-downloads) if it moves
   over 8,000 slots. After a large edit, joins and drains wait for up to 2 s, which keeps these reads near 50 MB/s.
4. **Slots.** 1,000 nodes own 16 or 17 of the 16,384 slots each, and placement counts slots, not
   bytes or queries.
5. **Creating and deleting namespaces in bulk.** All listing markers of one bucket are under 16 prefixes. A creation lists there once and writes twice.
   A deletion lists there once, even if the namespace is absent, and deletes each marker. That allows about 3,500 writes a second while the store keeps those prefixes
   in one partition, and at most 56,000. With several buckets, the markers are in those of their heads, but each operation still asks one of the 16 prefixes. Further nodes do not raise this, so limit the concurrency of such a job.

## Limits of the simulated store

Measured on 4 virtual AMD EPYC cores with ext4, on loopback, with the objects in the page cache.
Other processes used the same cores, so rates vary with their load; CPU time varies less. Near these
limits the store adds queueing delay, so check its CPU use during a benchmark.

| Load | Rate | Store CPU per request |
|---|---|---|
| GET of 4 KiB, `instant`, 256 in flight | 15,000 to 37,000 a second | 88 to 125 µs |
| GET of 4 KiB, `brief`, 4,000 in flight | 14,000 to 25,000 a second | 101 to 128 µs |
| GET of a 1 MiB range, `instant`, 64 in flight | 1.7 to 5.1 GB/s | 0.8 to 1.0 ms |
| PUT of 4 KiB, `instant`, 256 in flight | 3,300 to 6,100 a second | 0.4 to 0.5 ms |
| PUT of 500 KB, `instant`, 64 in flight | 0.5 to 0.9 GB/s | 1.0 to 1.7 ms |
| Start after SIGKILL, 2 million objects | 18 ms | |

```sh
cargo run --release -p coldtier-simstore --example measure_ceiling -- --address 127.0.0.1:9000 \
  --operation put --requests 10000 --objects 10000 --object-length 4096    # then --operation get
```

The index cache takes up to 1 GiB of memory, and a request body is held in memory until it is stored.

## History checks

Two runs of the history check on five local nodes of commit `aad9d53` found one violation, a [known issue](bugs/branch-shows-write-before-its-source.md).
It is in the first, which has 1,025,216 calls and 145 faults. The second has 194,512 calls and 23 faults, with replicas and an outage of 70 s.

```sh
python run_history.py BINARY OUT --duration 0 --call-count 1000000 --fault-count 100 --worker-count 4 --namespace-count 10 --pause 0.02 \
  --large-kinds --quiet-seconds 0.5 --combined-share 0.8 --fault-seconds 0.5,2,4,7 --node-option=--sweep-interval=5m
python run_history.py BINARY OUT2 --duration 180 --quiet-seconds 2 --long-outage
```

The only run on several machines is of commit `05b7116`, a predecessor of 0.2.0: five nodes of 3 cores with default options, the simulated store and the client.

```sh
coldtier bench run node-loss --namespaces 4 --rows 20000 --rate 335 --record-rate 3000 --check-count 200 --duration 420s
```

Its [106 faults](promise-check.md) were partitions, pauses, kills, empty disks, power losses and a replaced machine.
Ten of its 1,406,058 operations violated `NoReplay`, all after a timeout on a cut client link. `late_write_across_a_cut_link_is_not_applied` tests the fix.
