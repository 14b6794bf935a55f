# The cost of building a segment

## Problem

Format version 2 added replicas, passes across partitions, projected codes from 120,000 rows, ordered copies and token pairs. One namespace of 1M rows then loaded at 15,500 to 16,000 rows/s
instead of 21,000, and many namespaces at 4,800 rows per CPU second instead of 6,500. The targets are 20,000 and 5,000. Recall and cold bytes had to stay as they were.

## Result

`scripts/measure_writes.py saves many one` on an idle machine with AVX2, alternately:

| | Rows/s, 1M rows on 12 cores | Rows per CPU second there | Rows per CPU second, 4 × 50,000 |
|---|---|---|---|
| 0.1.0 | 20,957, 22,336, 21,850 | 2,755, 3,077, 3,051 | 7,066, 7,482, 7,063 |
| 15208d2: new shaping, replicas, reads and text. One run under `perf`, on another such machine | 17,122 | 2,142 | 6,987 |
| **5ee17bf: all changes** | 22,228, 22,462, 22,000 | 3,100, 3,139, 3,161 | 8,009, 8,076, 7,774 |

Both targets are met. Many namespaces load 13% faster than in 0.1.0. One namespace is within the range of 0.1.0, so it is not shown to be faster.

## Method

The shared machine's speed varies by a factor of 1.7 within minutes, even in CPU time. So two builds ran at once on the same core, where they meet the same interference.
Changes that should leave the output alone were checked by its hash. Other gains below are shares of a profile, which are good to about a tenth.

**Wrong guess: that the profile is flat.** It is, on a processor with AVX-512 and VNNI. The idle machine of the first measurement turned out to have only AVX2, and there byte matrix products were 36% of all ingest time instead of 14%.

## Roofline

| Limit | Value |
|---|---|
| A product of 768 bytes with VNNI, measured in registers at 3 GHz | 2.0 ns; the kernel took about 2.4 |
| The same with AVX2, at two multiplications a cycle | 24 cycles with 8-bit elements; 15 with elements of at most 45 |
| Products for a row of a 25,000-row merge, counted | 3,400 before; 2,450 now |
| Of a 160,000-row merge | 4,400 before; 3,000 now |
| A merge of 25,000 rows: building on 12 cores, the last part, completion and the swap | 0.1 + 0.17 + 0.08 + 0.09 s |
| One such merge at a time, as the object limit mostly allows | 57,000 rows/s until the last acknowledgement |
| The last merge of 1M rows: 2.2 GB at 14 parts in flight | 3.3 s |

With VNNI the kernel was already at its limit, so only fewer products could help.

## Noise shaping

Shaping was 28% of a merge: two matrix products, and 115 sign inversions that each read a row of the matrix. A NumPy model measured the standard error of the estimates
for the true neighbors of Django's queries, in thousandths, as prose / code. A threshold is the least gain of an inversion in a pass.

| Thresholds of the passes | Magnitude during the descent | Inversions | Error |
|---|---|--:|---|
| No shaping | | 0 | 17.2 / 11.6 |
| 0, 0, 0 (before) | Updated each pass | 115 | 11.3 / 7.1 |
| 0, 0 | | 103 | 11.6 / 7.3 |
| 0.3, 0 | | 71 | 11.0 / 7.3 |
| 0.5, 0.2, 0 | | 66 | 10.9 / 7.1 |
| 0.5, 0.2, 0 | **That of the plain signs** | 64 | 11.0 / 7.0 |
| | 1.1 or 0.9 times that | 70, 60 | 11.4 / 7.4, 11.2 / 7.4 |

Large gains first need half the inversions. The product uses 0.4, 0.1 and 0, which is as good. With a fixed magnitude, one product of the matrix and the error replaces two.
The final magnitude still needs `r' W r`, but only for a correction of 5%, so 64 of the 768 coordinates estimate it.

**Failed:** a constant in place of that estimate. The one derived from the matrix was 0.41 where residuals have 0.62, which biased the estimates and cost synthetic data 2% more GETs.

## Changes

| Change | Its own effect |
|---|---|
| The descent tests 64 signs in integers, apart from the products | 16% of a merge to 9% |
| One product and half the inversions | A merge of 24,000 rows: 65 to 59 µs a row |
| Elements of at most 45, so that AVX2 sums eight products in 16 bits | 5 multiplications for 128 products instead of 8. Not timed alone |
| A projection multiplies by the 448 components and rotates, instead of by 1,024 axes | 800 fewer products a row. Not timed alone |
| Replicas use the points and centroids of the clustering, and a vectorized minimum | 7.4% of a merge to 2.2% |
| Nearby staged rows share a read, and buckets are found in parallel | With the previous change, reads: 11% to 6.8% |
| Centroids are updated from the moved points | A pass across partitions loads each vector once, and moved ones twice more, instead of all twice. Not timed alone |
| Calibration ranks once, and keeps 10 neighbors of a single row instead of 640 | Same output. Not timed alone |
| The library compresses four strings at a time, without branches | 5.9% to 2.6% |
| The inverter lowercases a text once, and has no branch on key lengths, repetitions or pairs | With the previous change, builds of 10 to 1,000 rows: 7% to 13% less |
| The code tokenizer finds runs in bit masks | Builds of 20 to 5,000 rows: 4% to 6% less |
| Runs are merged by ranges of keys, on several threads | The serial merge was 1.7 s of 7.4 at 600,000 rows. 24,000 rows on 8 cores: 321 to 286 ms |
| The allocator has 4 arenas instead of 4 a core | Loading 350,000 rows on 8 cores: 2.5M page faults to 0.8M, and 23 s of system time to 13. One arena gave 0.6M. Warm queries/s per core: 2,558, 2,870, 2,768 to 2,983, 3,120, 2,548 |
| Writes that wait for a merge commit in its swap | One swap of 90 ms less at the object limit. Not timed alone |
| A cluster is encoded 128 rows at a time | No time. By calculation, 4 MB a thread instead of 30 at 10M rows |

All together, in CPU µs a row on Django with full text, on one busy core with VNNI. The later build also orders clusters [by a dendrogram](cold-tail.md).

| Rows | 20 | 300 | 5,000 | 24,000 | 49,875 |
|---|--:|--:|--:|--:|--:|
| Before | 11.0 | 21.1 | 30.4 | 65.7 | 59.6 |
| After | 8.7 | 18.4 | 22.3 | 45.3 | 45.6 |

## Recall and bytes

One build decides nothing: removing 7 rows of Django moves the fitted temperature, and with it a prose query, between 1.20 and 1.50 MB.
These are means of `vector_benchmark` over 6 to 12 such builds, for unfiltered queries.

| Corpus | Build | Recall | GETs | MB |
|---|---|---|---|---|
| The first 50,000 of 250,000 synthetic rows | Before | 0.967 / 0.977 | 20.9 / 15.6 | 2.17 / 1.65 |
| | New shaping, elements of at most 45 | 0.968 / 0.978 | 20.8 / 15.5 | 2.16 / 1.64 |
| Django | Before | 0.973 / 0.989 | 13.7 / 9.1 | 1.34 / 0.84 |
| | After, with the dendrogram | 0.976 / 0.989 | 12.9 / 8.7 | 1.31 / 0.84 |
| The second corpus, not tuned on | Before | 0.974 / 0.991 | 12.9 / 7.3 | 1.37 / 0.68 |
| | After, with the dendrogram | 0.976 / 0.993 | 12.6 / 7.0 | 1.32 / 0.70 |

A changed rounding made a test of 334 equal vectors find only 331. A point whose nearest cluster was full had stayed where it was, however far that was. It now moves to the nearest one with room.

## What failed or was left out

- **Cheaper intermediate merges.** Without replicas in its four segments of 25,000 rows, a namespace of 250,000 in nine segments took 43.0 GETs and 10.5 MB instead of 45.6 and 10.2, at equal recall.
  That would save an estimated 4% of a load, for a second kind of segment. It was not built.
- **One pass for replicas and the last moves across partitions** (`experiments/bulk-ingest/fused-passes.patch`) built 160,000 rows in 6% less time. But over nine builds of 318,000 real rows,
  prose read 4.77 MB for a recall of 0.954, instead of 4.55 for 0.953. Single builds without it ranged from 0.945 to 0.958.
- **Resolving a row's tokens before adding their postings,** so that cache misses overlap, gained nothing measurable.
- **Descending one chunk of all residuals at a time,** to keep the matrix rows in the first-level cache, did not lower the descent's share either. It remains because it costs nothing.
- Training the string compressor takes 1.2 ms, a fifth of a build of 300 rows and of the ingest of 75-row namespaces. Reusing a namespace's symbols would help only the first.

## What would go further

The 45 s of 1M rows divide as follows.

| Phase | Time | Limit |
|---|--:|---|
| Only merges of 25,000 rows run, 0.6 s each | 18 s, at 36,000 rows/s | Probably the 96 MiB of request bodies, each held for about 0.55 s until its commit |
| A merge of 160,000 rows runs too | 16 s, at 21,000 rows/s | The cores, and the room that its inputs leave under the object limit |
| The settle delay | 1 s | |
| The last merge | 9 s | The cores |

So the next gains are trade-offs: more memory for bodies, more objects, or long intermediate merges without replicas and passes across partitions, which together are a third of their time.
