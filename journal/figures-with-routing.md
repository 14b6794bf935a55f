# The main job with the routed vector index

Three alternating runs of f0170fa8 and 0.3.0 are in [the manual](../docs/performance.md#current-figures). Release 0.3.0 cannot load the fleet with its own benchmark.

| Fleet on reference nodes, p99 in ms | 0.2.0 | 0.3.0 | afb9588, with a whole scan | f0170fa8 |
|---|---|---|---|---|
| First queries | 330, 331, 342 | 2,427, 1,078, 3,861 | 1,257, 1,259, 1,369 | 407, 410, 396 |
| Later queries | 232, 225, 236 | 1,153, 716, 1,919 | 603, 599, 619 | 287, 287, 288 |

The first three columns are from other benchmarks, and only the last had its store and disk caches in memory. Release 0.2.0 had a recall of 0.08 on rare topics.

About 1% of the first queries take a fourth round. The slowest 1% read 7 to 9 MB, beside 58 to 71 MB of other queries on the same link.

Ingest for each core fell by 27%, and the store's writes for each million rows rose from 1,020 to 2,042. The causes were not isolated. The build gained the residual lists,
and segments from 64 MiB gained stripes.

## Before, at afb9588

| Measurement | Command | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|---|
| Fleet after a cache loss: first queries' p99, ms | 1 | **1,257, 1,259, 1,369** | | 350 |
| Later queries' p99, ms | 1 | **603, 599, 619** | | 350 |
| Later queries' p50, ms | 1 | **97, 93, 95** | | 15 |
| Node CPU time for each query, ms | 1 | **12.0, 8.9, 11.1** | | 5 |
| Storage requests; MB, for each query | 1 | **9.7, 9.5, 9.6**; **2.4** in each run | | 7; 2 |
| Cold p99, ms | 2 | **278, 275, 275** | **276, 275, 277** | 270 |
| GETs; MB, for each cold query | 2 | **20.1**; **4.0** in each run | The same | 16, or 24 if hybrid; 1.5 |
| Warm p99 with writes, ms | 3 | 6.4, 6.3, 6.0 | 6.1, 6.7, 6.6 | 10 |
| File save p50, ms | 3 | 95.2, 95.8, 94.6 | 93.8, 94.5, 94.2 | 100 |
| File save p99, ms | 3 | 185, 186, 182 | **249, 261, 251** | 200 |
| Warm vector queries a second and core | 4 | **1,199, 1,286, 1,279** | **1,249, 1,190, 1,302** | 5,000 |
| Ingest on three nodes, rows/s | 5 | **40,134, 41,641, 38,328** | **39,931, 39,657, 42,934** | 100,000 |
| Ingest, rows/s per core | 5 | **4,471, 4,652, 4,424** | **4,363, 4,530, 4,817** | 5,000 |

On 50,000 chunks of Django, SQLAlchemy and Twisted, embedded by `all-MiniLM-L6-v2`, release 0.3.0 had a recall@10 of at least 0.996 in each of 32 classes.
Its cold vector query at 1M rows read 113 MB in at most 395 ms, or 848 ms for four namespaces at once. Release 0.2.0 was 3.2 to 3.5 times as fast as faiss 1.16.1,
and had a p99 of 1.3 to 3.5 s after a cache loss on `throttled` at production density.

## The manual's figures at 31cb561b

Runs of 0.4.0 and 0.3.0 alternated, with the store and the disk caches in memory; the fleet ran on 0.4.0 only. Namespaces have 50,000 rows, which in the fleet is their mean. No listed query or save failed, and no checked answer was wrong.

| Measurement | Command | 0.4.0 | 0.3.0 | Target |
|---|---|---|---|---|
| Fleet after a cache loss: first queries' p99; p99.9, ms | 1 | **407, 410, 396**; 482, 509, 511 | | 350; 600 |
| Later queries' p99, ms | 1 | 287, 287, 288 | | 350 |
| Later queries' p50, ms | 1 | 4.9, 3.9, 3.9 | | 15 |
| Node CPU time for each query, ms | 1 | **8.8, 6.5, 6.6** | | 5 |
| Storage requests; MB, for each query | 1 | 6.99, 6.98, 6.93; 1.99, 2.00, **2.01** | | 7; 2 |
| Cold p99, ms | 2 | 269, **271, 273** | **276, 275, 274** | 270 |
| GETs; MB, for each cold query | 2 | **18.1**; **1.8** in each run | **20.1**; **4.0** | 16, or 24 if hybrid; 1.5 |
| Warm p99 with writes, ms | 3 | 4.7, 5.2, 4.9 | 6.6, 6.0, 6.1 | 10 |
| File save p50, ms | 3 | 97.0, 97.6, 97.2 | 94.3, 93.7, 94.1 | 100 |
| File save p99, ms | 3 | **254**, 188, 188 | **251, 255, 249** | 200 |
| Warm vector queries a second and core | 4 | **2,688, 2,668, 2,554** | **1,316, 1,315, 1,276** | 5,000 |
| Their recall@10 | 4 | 0.983, 0.984, 0.987 | 0.998, 0.999, 0.998 | 0.95 |
| Ingest on three nodes, rows/s | 5 | **29,074, 35,711, 35,428** | **42,417, 42,102, 42,751** | 100,000 |
| Ingest, rows/s per core | 5 | **3,331, 3,437, 3,284** | **4,588, 4,530, 4,704** | 5,000 |

```sh
# 1: three nodes, each with 4 threads and 200 MB/s to the store; needs about 26 GB of disk
coldtier bench run cache-loss --corpus fleet --store-arg=--client-bandwidth=200 --warmup 5s --check-count 100 \
  --node-arg=--threads=4 --node-arg=--memory-cache-size=2GiB --node-arg=--disk-cache-size=4GiB
# 2: 100 queries, in equal shares of these classes
coldtier bench run cold --namespaces 4 --samples 10 --rate 10 --cold-only --classes vector,keyword,filtered,hybrid,hybrid-filtered
# 3: 3,910 queries and 170 saves
coldtier bench run steady --namespaces 4 --duration 20s --warmup 5s
# 4
coldtier bench run steady --saturate --nodes 1 --cores-per-node 2 --namespaces 1 --write-ratio 0 --mix vector --duration 15s --warmup 5s
# 5
coldtier bench run ingest --namespaces 8
```

### Recall

On six corpora of real code, with four models and up to 1M rows, every kind of query has a recall@10 of at least 0.95. On Django, so do 25 filters of 0.01% to 99% of the rows.
The target is 0.95. [The journal](vector-routing.md#results) has each figure, from single runs in process.

```sh
cargo run --release -p coldtier-index --example vector_benchmark -- DIRECTORY
```

### Single runs

These are from development builds of 0.4.0 on a machine with other load, so their counts are more reliable than their times. The linked journal entries have the methods.

| Measurement | Result | Target |
|---|---|---|
| Cold mix at 1M rows: slowest of 40; GETs; MB | **619 ms; 43; 15.6** | 450; 36; 12 |
| At 5M rows on 4 nodes: slowest of 24; GETs; MB | **679 ms; 195; 70** | 500; 96; 32 |
| [Cache loss on `throttled`](request-limit.md), first queries' p99 | **2.7 s**, and **1.5 s** at a second loss | 600 ms |
| [The mix with writes](request-overhead.md), queries a second and core | **548** | 2,000 |
| Vector search in process, against faiss | **1.7 to 2.0** times as fast | 4 |
| [One slow node](slow-nodes.md) at a sixth of the capacity: p99 through the others | 10 to 19 ms; **34 to 46 ms** if it shares its cores | 25 ms |
| [A zone is killed or paused](standbys.md) at that load: slowest query; writes resume | 629 ms; 4.4 s | 750 ms; 5 s |
| [Saves](cheap-saves.md) in virtual time: PUTs; bytes PUT for each byte | 1.04 to 1.09; **11 to 19**, plus the roots | 1.1; 10 |
| [Backup](backup.md) of 100,000 namespaces under faults: greatest lag; promotion | 32 s; 23 s | 60 s; 120 s |

```sh
# The first two; the second also had --disable-backpressure and no disk cache
coldtier bench run cold --namespaces 1 --rows ROWS --nodes NODES --cold-only --samples 5 \
  --classes vector,keyword,filtered,hybrid --store-arg=--client-bandwidth=200
```
