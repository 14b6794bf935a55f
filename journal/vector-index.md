# The vector index

## Problem

A top-10 search must reach recall 0.95 for every query class, read codes in one round and rows in the next with only
the root in hand, and cost tens of microseconds when cached. One format serves a 10-row tail and 10 million rows.

Unless stated, figures are for 49,875 chunks of the Django source (all-mpnet-base-v2, 768 dimensions, f16), with 200
prose and 200 code queries; recall is given as prose / code. The constants were tuned on these same queries.

```sh
cargo run --release -p coldtier-index --example vector_benchmark -- CORPUS_DIRECTORY
scripts/compare_faiss.py CORPUS_DIRECTORY
```

All times were taken on a 32-thread AMD EPYC (Zen 5) at a load average of 35 to 140, so the shared L3 cache was of
little use and runs differ by a factor of two or more. Recall and byte counts are deterministic.

## Design

- One-bit RaBitQ codes of the residual from the cluster's centroid, 104 bytes a row, in interleaved blocks of 16 rows
  that are scanned with byte shuffles. The product of the centroid and the code is stored, so one set of lookup tables
  serves all clusters. Entries have 7 bits, so that two add without widening; their rounding is part of the error bound.
- The root has one-bit centroids, for ranking only. Each cluster starts with an 8-bit centroid, which *defines* its
  residuals, so that rounding adds no error.
- The rotation is a randomized butterfly network with a perfect shuffle, which needs no power-of-two length.
- k-means runs on 8-bit points with integer dot products, 16 branches a level, followed by 5 Lloyd iterations among
  each cluster's 48 nearest. Columns above 64 MiB of points are first partitioned by streaming passes.
- A column of up to 64 KiB and 128 rows has no codes, and one of up to 512 rows is a single cluster.

## Cluster size and ranking

Recall from probing alone (generous rerank), against the megabytes of clusters scanned:

| Option | Less depth | More depth |
|---|---|---|
| 96 rows | 0.970 / 0.994 at 1.03 | 0.985 / 0.999 at 1.53 |
| 96 rows, no refinement | 0.969 / 0.994 at 1.37 | 0.987 / 0.996 at 2.05 |
| 96 rows, 12 iterations instead of 5 | 0.963 / 0.991 at 0.89 | 0.984 / 0.995 at 1.34 |
| 64 rows | 0.958 / 0.989 at 0.70 | 0.975 / 0.993 at 1.04 |
| 48 rows | 0.956 / 0.984 at 0.58 | 0.975 / 0.991 at 0.87 |

Refinement saves a quarter of the scan. Smaller clusters scan less, but the directory costs 112 bytes a cluster in a
head that every commit rewrites. The size is 64, rising to 128 so that the directory stays in the root up to about
350,000 rows. Adding part of a cluster's variance to its centroid's distance helps the ranking: for about 0.97 on
prose, weight -0.3 scans 1.43 MB and weight 0.6 scans 0.98 MB. The same term in k-means made little difference here.

[code-width.md](code-width.md) has the later changes to the codes, which the figures here precede. One bit needs only 18 candidates, and the scan, which is bound by memory bandwidth, is the
largest cost; a second bit would double it to save at most 8 row reads.

## Probe depth

The first version used 256 rows as sample queries and multiplied the depth that covers 98% of their neighbors. A factor
of 2 gave prose 0.96, and 3.5 gave 0.98. That factor was a wrong guess about other data: on 1M synthetic rows it read
53 MB for recall 0.995. Rows of real code have near duplicates, which makes them unusually easy queries.

Rows to scan for 98% of the 10 nearest neighbors, by kind of sample query:

| Corpus | Real prose | One row | Sum of 2 | Sum of 3 | Sum of 4 |
|---|--:|--:|--:|--:|--:|
| Django, 49,875 | 8,422 | 2,643 | 4,192 | 5,787 | 6,865 |
| Django, 12,000 | 3,903 | 1,603 | 1,922 | 2,210 | 2,687 |
| synthetic, 50,000 | 7,087 | 5,435 | 6,485 | 8,020 | 10,001 |
| synthetic, 1M | 160,303 | 127,403 | 221,107 | 192,222 | 217,757 |

The sum of four rows is never far too low, and is used with a factor of 1.4. Its depth grows too slowly with the
neighbor count: with the measured growth and a factor of 1.2, a random 10% filter got 0.967. The depth therefore grows
by at least 19% for each doubling, as that of prose does.

**Rejected: early termination.** Stopping when no candidate has appeared for a while gave 0.977 / 0.989 at 0.88 MB,
against 0.975 / 0.996 at 1.10 MB for a fixed depth. That is about a tenth of the query's time and none of its reads.

## Filters

Probing to the depth of `k / selectivity` neighbors handles independent filters, but gave prose 0.89 to 0.94 when the
files nearest to the query were excluded. Rows that the filter removes from the front of the ranking, beyond binomial
noise, now count as further neighbors. That raised those classes to 0.986 or more, and doubled the scan for a
top-level directory.

A filter on the distance itself (`far-rows`) is the worst case: thousands of matches lie within one standard error of
the nearest, so the smallest estimates are only the largest errors. Recall was 0.10 to 0.72. The exact distances reveal
this, since they exceed the threshold. Repeating the search for 16 and 256 times the neighbors reached 0.89 / 0.86 in
five rounds on the worst class; one second pass against the exact distance reaches 0.91 / 0.94 in three. Triggering
that pass whenever the last neighbor exceeded the threshold also cost 1% of unfiltered queries on 1M rows extra rounds,
so without an opposing filter half of the neighbors must exceed it.

## Results

Bounds are 1.3 standard errors on each side: 18 candidates. Bounds of 1.0 gave 15 and lost about 0.01 of prose recall.
Megabytes are those of the requested clusters, before the cache merges ranges.

| Class | Recall@10 | MB | Row blocks |
|---|---|--:|--:|
| unfiltered | 0.975 / 0.993 | 1.08 | 18 |
| unfiltered, 8 segments | 0.973 / 0.993 | 1.58 | 21 |
| unfiltered, top 1 | 0.960 / 0.990 | 1.08 | 18 |
| unfiltered, top 100 | 0.978 / 0.996 | 1.90 | 116 |
| random 0.01%, 0.1%, 1% | 0.997 or more | 0 to 2.77 | 5 to 24 |
| random 10%, 50%, 99% | 0.983, 0.980, 0.974 / 0.990 or more | 1.92 to 1.08 | 22 to 18 |
| a directory | 0.992 or more | 1.41 to 2.86 | 20 |
| farthest files, 1% to 99% | 0.986 or more | 0.75 to 6.07 | 25 to 47 |
| farthest 1% of the rows | 0.980 / 0.983 | 5.91 | 58 |
| farthest 50% of the rows | 0.912 / 0.937 | 46 | 1,139 |
| all but the nearest 500 rows | 0.945 / 0.951 | 7.61 | 228 |
| all but the nearest 50 rows | 0.951 / 0.986 | 1.55 | 58 |
| synthetic 50,000, unfiltered | 0.988 / 0.989 | 1.58 | 19 |
| synthetic 1M, unfiltered | 0.988 / 0.992 | 29.9 | 62 |

The vector code takes 23 microseconds of processor time a row to build on one thread.

A second corpus of 41,337 chunks, run once after all tuning, gave 0.984 / 0.995 unfiltered, at least 0.983 in every
random, directory and farthest-files class, and 0.937 to 0.988 in the classes that filter on the distance.

Cold through a cluster (`coldtier bench run cold`, 80 ms storage, 8 queries a class), every query took 3 round trips:

| Class | GETs, prose / code | MB |
|---|---|---|
| unfiltered | 14.1 / 8.5 | 7.9 / 5.3 |
| `filtered` | 15.2 / 13.5 | 9.6 / 8.5 |
| `filtered-1` | 14.0 / 14.8 | 8.9 / 9.2 |
| `opposing-10` | 23.0 / 16.9 | 11.4 / 9.7 |

Against faiss 1.16.1, in microseconds a query over five alternating runs, at a load average of about 40:

| Index | Recall@10 | Runs |
|---|---|---|
| coldtier | 0.975 / 0.993 | 86, 121, 104, 86, 74 |
| HNSW32,SQ8, efSearch=28 | 0.920 / 0.983 | 107, 102, 89, 95, 102 |
| IVF512,PQ192x4fs,RFlat, nprobe=40 | 0.925 / 0.979 | 113, 151, 101, 169, 108 |
| IVF512,PQ192x4fs,RFlat, nprobe=128 | 0.975 / 0.996 | 173, 239, 151, 293, 160 |
| HNSW32,SQ8, efSearch=96 | 0.978 / 0.993 | 271, 263, 212, 334, 259 |

The medians differ by a factor of 2.0 at equal recall, and by 1.2 against faiss at a mean recall of 0.95. Two earlier
comparisons, at a load average above 80, gave 1.5 and 2.5 at equal recall and about 1.0 and 1.4 at 0.95. This needs
repeating on an idle machine.

## Open

- **Speed.** The code scan is 40 to 50% of a query and ran at 15 to 27 GB/s, the speed of main memory. Prefetching the
  first KiB of the next cluster was the best of five prefetch patterns, within the noise. Reductions first kept their
  accumulators in memory, because the remainder loop indexed them. Fixing that changed 81, 83 and 173
  microseconds to 82, 74 and 143.
- **1M rows and more.** See [cold-queries.md](cold-queries.md).
- A further vector column reads all its ordinals, 4 bytes a row, and permutes the filter for each query.
- An exact search keeps the bytes of the rows that it read until the plan ends.
