# Ingest with the routed vector index

## Problem

With [routing](vector-routing.md), `bench run ingest --namespaces 8` fell from 4,530 to 4,704 rows/s per core to 3,284 to 3,437. The target is 5,000 at any size.

## Where the time went

CPU µs for each row on all three nodes, from `perf` on a shared Intel machine with VNNI. The limit counts one write and one merge of each row.

| Work | Before | Limit | How the limit is counted |
|---|--:|--:|---|
| Merges: 1.7 of each row, 106 µs each | 180 | 35 | 4,900 byte products at 2.4 ns; 12 µs of text; 5 of descent; 3 rotations at 2 |
| The write: parsing, binding and its segment | 56 | 20 | 4.7 KB at 2 GB/s; 12 µs of text; 700 products; a rotation |
| Sockets, checksums, caches | 42 | 12 | 45 KB of copies at 5 GB/s; SHA-256 of 4.2 KB at 1.5 GB/s |
| All | 278 | 67 | |

Byte products were 55 of the 278 µs, rotations 18, and reads of scratch files about 20. The nodes computed; they did not wait.

Of the three suspects:

- **Residual lists** add 3,300 of a merge's 4,900 products, and three passes that read and rotate every vector.
- **Segments that are soon merged again** doubled that. The first 30,000 to 35,000 rows of each namespace were routed, and merged again two seconds later.
- **Stripes** cost no CPU time that shows. They doubled the store's *requests*, since each member is a multipart upload. The bytes did not double: 6,015 for each row, or 2.9 times.

## Changes

| Change | Its own effect |
|---|---|
| With at most two writes in flight, a short merge waits for 80% of the object limit instead of 45% | Bytes written for each row 6,015 to 4,607; store writes for a million rows 2,042 to 1,350. That is 0.7 merges, or about 80 µs by the profile |
| The longest residuals are selected while they are measured, with a running threshold | One pass of three: about 4 µs a merge by the profile. Not timed alone |
| Byte products use the tile unit (AMX) where there is one. They are exact, so segments do not depend on it | Products of a merge of 50,000 rows: 30 to 17 µs a row. Nothing on the AMD machine below |
| With `disable_backpressure`, a merge that is not full is *provisional*: no routing, shaping or passes across partitions | A merge of 160,000 rows: 2.2 s on 6 cores instead of 3.7 s on 12 |
| Objects that exceed one segment merge at once. With that flag they had waited for the end of the load, and then ran one at a time | Not timed alone |
| The remainder of a load settles while full segments are still being merged | In the run of 3.5M rows below, it ended 11 s before the last full segment instead of after it |

A provisional segment is marked in its root. Any other kind of write, or none, makes it outdated.

## Result

These precede the calibration of probes. They are single runs on an idle machine with 32 AMD EPYC cores (AVX2), which also ran the store and the client. They did not alternate with the earlier version, whose figures are from such a machine too.

| Load | Nodes × cores | Rows/s until acknowledged | Until settled | Per core | Bytes written for each row |
|---|---|--:|--:|--:|--:|
| 8 × 50,000, twice | 3, unpinned | 54,800; 64,500 | 34,682; 39,720 | **4,446**; 5,044 | 4,607 |
| 1M | 1 × 12 | 22,800 | **16,199** | **2,196** | 9,581 |
| 1M, 16 writers | 4 × 6 | 18,100 | **12,500** | **2,587** | 8,977 |
| 1M, 16 writers, `disable_backpressure` | 1 × 6 | 37,300 | **18,482** | **4,463** | 6,933 |
| 3.5M, the same | 4 × 6 | About 50,000, from the merges' log | About **33,000**: the last merge ended after 105 s, and a timeout stopped the check of answers | | |

After 0, 2 and 40 edits of 3% of the rows, a namespace of 50,000 stores 1.141, 1.207 and 1.175 times its vectors and text, and one of 20,000 at most 1.144. The limit is 1.25.
That is one run of [`report_stored_ratios`](garbage-collection.md).

## What stands in the way

- **The last merge.** 1M rows take 25 s on 6 cores, or 148 µs a row, and 1.5M take 45 to 50 s. One node builds it, and it is half of each run above. About 9,300 products of a row remain, 5,000 of them to find
  its residual list. Selecting 64 candidate lists by half of the dimensions would save an estimated tenth of the merge. It was not tried, since it changes recall.
- **Short merges limit a load without the flag.** One of 25,000 rows takes 0.9 s on 12 cores and 1 s on 6, and the object limit allows about one at a time. So further nodes gain nothing there.
  `experiments/bulk-ingest/overlapped-residual-lists.patch` builds the residual lists beside the codes, since each has a serial matrix inversion. It has not been timed.

## What was rejected

- **Provisional segments in every load.** It would save about a quarter of the CPU time at 1M rows, by the merge times above. But after a kill during a load, a cold query would scan up to 750,000 rows, or 80 MB,
  where 24 are allowed. `disable_backpressure` already accepts slower cold queries.
- **Wrong guess: that the tile unit would be eight times as fast as VNNI.** Alone, its kernel takes 0.8 ns a product on a matrix of 860 KB, 1.9 ns after a pause, and 3 ns at 3.8 MB, where the third-level cache limits it.
  Prefetching and ordinary loads changed nothing beyond the noise.
