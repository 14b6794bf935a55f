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
