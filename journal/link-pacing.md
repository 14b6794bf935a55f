# Sending reads at the rate of the link

This follows [fleet-loads.md](fleet-loads.md) and [where-the-time-goes.md](where-the-time-goes.md).

## Problem

On reference nodes, first queries after a cache loss had a p99 of 380 to 410 ms, against 350. The slowest 1% took 150 ms longer than their own rounds and bytes need.

## What they wait for

A [trace](../experiments/link-pacing/trace.patch) of one run has each query's rounds and GETs. A model replayed them on the simulated store's link: 80 ms, 90 MB/s for each connection, and turns of 256 KiB at 200 MB/s.
The traced machine was overloaded, so each namespace's groups of queries were shifted by up to 2 s, with three seeds. The model has no CPU time, and gave the real p99 within about 10 ms.

| Replay | First queries' p99, ms | Later queries' |
|---|--:|--:|
| As traced, with loads at 45 MB/s | 378 | 296 |
| With loads at 80 MB/s | 382 to 400 | 300 to 308 |
| Without loads | 358 | 286 |
| Each query alone on the link | 302 | 268 |
| GETs of at most 512 KB, before the shift | No change, for 9% more GETs | 9 less |

So loads cost 20 to 40 ms, and **other queries 56 ms**. Neither the rate of one connection nor the heads matter: a head has 270 KB, and the largest 940 KB.
The link is a third full on average, but a burst of parallel queries or one large query fills it for 100 to 200 ms. It then serves 30 or more connections in turns, so all their rounds end late together.

## Design

The store answers each GET after the same time, so the order in which GETs are sent is the order in which they arrive. A node that sends them at the link's rate holds the queue itself, and can order it.

| Replay at 200 MB/s | First queries' p99 | Later queries' | Loads, MB/s |
|---|--:|--:|--:|
| In order of arrival, before the shift | 37 more than without pacing | | 43 |
| The smallest round first | 365 | 290 | 45 |
| The earliest deadline first, counting the remaining rounds | 359 | 300 | 45 |
| **The oldest query first** | 358 | 297 | 45 |
| The same without loads | 329 | 285 | 0 |
| The same, and loads start only on an idle link, one body at a time: chunks of 8; 4; 3; **2 MiB** | 363; 346; 339; 334 | 308; 298; 293; 290 | 78; 74; 67; 58 |
| At 2 MiB, an estimate of 160; 180; 200; 220 MB/s | 342; 326; 330; 341 | 309; 295; 291; 291 | 52 to 59 |
| Also no load for 100 ms after a round of 4 MB | No change | | |
| With 82 MB/s of loads and five seeds: the longest GET of a round first; also a tenant yields by bytes instead of GETs | 3 less; 3 less | | |

**Wrong guess** of the earlier entry: that pacing does not help. It paced the GETs of one object, and left the order between queries to the link.

A body that arrives below 20 MB/s, while the node receives six times its bytes, gives a sample of the link's rate. On a quiet machine the samples are near 210 MB/s.
On a loaded one their median was 150, which would delay reads for nothing, so the estimate is the upper quartile. It expires after 10 s, and no read waits over 250 ms for other tenants.
Without a limited link no sample qualified, and the p99 was 283 ms with and without the change.

A head's length is unknown when it is sent. A fixed charge of 384 KB let 100 reads of missing heads a second take a fifth of the link, so the charge is the mean of recent ones.

## Each part on real nodes

Command 1 of `docs/performance.md` on a quiet machine, four clusters at once on 8 cores each, with one traffic seed. [The switches](../experiments/link-pacing/switches.patch) are for `a305253f`. Loads had half of the link.

| Variant | First queries' p99, ms | Later queries' | Requests; MB a query |
|---|---|---|---|
| Before | 395, 384, 384 | 311, 305, 306 | 6.9 to 7.0; 1.88 to 1.98 |
| Only loads are paced | 406, 408 | 318, 314 | 7.15; 2.04 |
| Only queries are paced | 365, 362 | 305, 304 | 6.82; 2.00 |
| Both, with chunks of 4 MiB | 370, 358 | 307, 300 | 6.94; 2.00 |
| 3 MiB | 361, 354 | 301, 297 | 7.04; 1.99 |
| 2 MiB | 360, 348, 348 | 301, 295, 291 | 7.24; 1.98 |
| 1 MiB | 347 | 289 | 7.79; 1.93 |
| 2 MiB, and loads have 40% of the link | 347 | 288 | 7.32; 1.88 |
| 2 MiB, 10% below the estimate, and half the lead | 351, 355 | 291, 297 | 7.25; 1.97 |
| 2 MiB, and a request is worth 300 KB instead of 200 | 353, 355 | 298, 300 | 6.87; 2.06 |
| 3 MiB and 300 KB | 375 | 301 | 6.65; 2.08 |

In the second row, loads no longer yielded to a backlog, since only paced queries show one. The pacer replaces that rule.
Short chunks exceed the target of 7 requests, and a dearer request that of 2 MB, which slower loads return.

The combinations below have chunks of 2 MiB, the longest GET first, and a later vector index. They ran as in [the final figures](where-the-time-goes.md#with-paced-reads); the last two alternated with each other.

| Price of a request; share of the estimate; lead; share of loads | First queries' p99, ms | Requests; MB a query |
|---|---|---|
| 300 KB; 90%; 6 ms; 45% | 356, 361, 358 | 6.80; 2.05 |
| **200 KB; 90%; 6 ms; 45%** | 352, 341, 344 | 7.16; 1.96 |
| 200 KB; 95%; 8 ms; 40% | 345, 344, 342 | 7.19; 1.93 |

**Wrong guess:** that 300 KB would meet all three targets. It adds 0.24 MB to a first query, and 14 ms to their p99. The last row is within the noise of the second, and was not adopted.

## What stands in the way

- **7 requests:** short chunks add 0.35 to each query, and both ways to save them cost more than the main number's margin.
- **A node must fill its link four times** before it paces. A cache loss by restart was not measured.
- **One traffic seed** was used for all runs, also to choose the constants.
