# Cold queries in large and edited namespaces

## Problem

The first end-to-end run at 1M synthetic rows took 4 rounds, as planned, but 94 GETs and 110 MB against a budget of 36
and 32. Better calibration ([vector-index.md](vector-index.md)) and codes ([code-width.md](code-width.md)) left the
following. Cells are prose / code; counts come from one node and do not depend on timing.

## Clusters that are not worth a request

The probe covers about a fifth of the 7,800 clusters. Those at its end rarely hold a neighbor, and many lie far from the
others. The first version of `extents.rs` weighed each cluster by the neighbors that its rank predicts, and a two-state dynamic program picked the
cheapest extents that drop at most a given weight. The weight was relative to what the probe misses anyway.

| Dropped weight | Recall@10 | GETs | MB | With a 1% filter, MB |
|---|---|---|---|---|
| **0.75** | 0.980 / 0.980 | 53 / 39 | 53 / 47 | 91 / 85 |
| 2 | 0.962 / 0.982 | 44 / 35 | 37 / 34 | 70 / 64 |
| 4 | 0.932 / 0.962 | 42 / 33 | 30 / 26 | 55 / 48 |

These runs had a second segment of about 90,000 rows, and 15 to 40 queries a cell. On one segment and 80 queries a cell,
dropping nothing gave recall 0.984 / 0.985 for 57 / 43 GETs and 68 / 63 MB, and 0.75 gave 0.975 / 0.967 for 45 / 30 GETs
and 37 / 32 MB. A weight of 2 is nearer to the
budget, but 1.5 already gave 0.94 on 12-dimensional test data, whose neighbors thin out faster than the model assumes,
and no real corpus of this size was available. The selection ignores the cache, so that a result does not change when
the namespace becomes warm.

## A model of where the neighbors are

That version gave filters recall 1.000 for up to 80 MB at 1M rows, and would have read 490 to 690 MB at 10M. **Wrong guess:**
that their matches are spread over most clusters, so that only a second copy of the codes in path order could help. The
matches are spread, but the *nearest* ones are not. Recording the cluster rank of each true neighbor showed:

| Share of the rows that ranks ahead of | 50% of the neighbors | 90% | 97% | 99% |
|---|--:|--:|--:|--:|
| 1M rows, prose, unfiltered | 0.004 | 0.05 | 0.10 | 0.16 |
| 10% filter | 0.006 | 0.05 | 0.11 | 0.19 |
| 1% filter | 0.011 | 0.07 | 0.14 | 0.20 |
| 0.1% filter | 0.028 | 0.15 | 0.28 | 0.35 |
| 10M rows, prose, unfiltered | 0.002 | 0.03 | 0.07 | 0.12 |

The share beyond depth `r` is close to `exp(-4.5 * sqrt(r / D))`, where `D` is the calibrated depth. The first `NeighborModel` used
odds in place of depths, so that it flattened on data with little structure. A cluster's weight is its matches times
the weight of a row at its *unfiltered* depth. A replay of about 1,100 recorded queries at 1M rows compared the models.
Cells are the recall of the probe, GETs and MB of the round that reads codes.

| Weights | Unfiltered, prose | 0.1% filter | 1% filter | 10% filter |
|---|---|---|---|---|
| First version | 0.972, 23, 36 | 0.996, 39, 63 | 0.999, 42, 77 | 0.995, 29, 50 |
| Logistic in the centroid's distance | 0.971, 21, 29 | 0.988, 35, 40 | 0.987, 27, 39 | 0.988, 22, 32 |
| By depth, the first 30 matches required | 0.974, 22, 32 | 0.948, 25, 22 | 0.980, 23, 32 | 0.989, 21, 31 |
| **By depth, the first 100 required** | 0.974, 22, 32 | 0.975, 31, 31 | 0.984, 25, 35 | 0.989, 22, 32 |

Distances predict hardly better than ranks. The table allows a miss of 3.5%. Two checks lowered that:

- **Real embeddings.** With this path forced on Django, the farthest 10% of the files gave code queries 0.949. A filter
  that removes most near rows now gets 0.4 times the share, which gave 0.955, and the share itself became 3%.
- **10M rows.** Prose behind a 0.1% filter had 0.93 over 30 queries. Filters under 0.5% get the same factor: 40 new
  queries had 0.985, for 220 GETs and 198 MB instead of 179 and 148.

At 10M rows a miss of 7% would bring the codes to 120 MB and the probe's recall to 0.95, before the rerank loses more.

## What did not lower the bytes

At 1M rows the selected clusters are 19 MB and their extents 32 MB.

| Attempt | Result |
|---|---|
| Ordering the clusters by recursive bisection, or by a self-organizing map | Extents of 36 and 31 MB |
| Training k-means on 16 times the points, for 15 iterations | Clusters of 17.6 MB instead of 18.7, for 1.5 times the build time |
| One partition, so that refinement crosses every boundary | 18.9 MB; with 192 neighbors and 8 iterations, 17.0 MB |
| Rerank bounds of 0.95 standard errors instead of 1.2 | 5 fewer GETs, but recall 0.948 in one class |

Widening the bounds from 10 candidates a neighbor gained no recall without an opposing filter, and cost prose 2.5 GETs. It
now starts at 40 there.

## Where the time goes

`bench run cold` follows the chain of reads in the store's log. Milliseconds on an idle machine, median of three runs:

| Queries | Total | To first bytes | Transfer | Between rounds | Outside rounds |
|---|--:|--:|--:|--:|--:|
| 50,000 rows, mean | 277 | 244 | 26 | 4 | 3 |
| The slowest 2% | 285 | 244 | 32 | 6 | 3 |
| 1M rows, the slowest 2%, before | 442 | 324 | 65 | 50 | 3 |
| After | 387 | 325 | 42 | 18 | 2 |

The store's timer adds 1.2 ms to a round. The earlier p99 of 303 to 328 ms at 50,000 rows came mostly from the measurement:
five clusters shared all cores with each other's oracles and compactions. With cores of its own, the unchanged code gave 287
and 289 ms, and 381 ms in the first run after loading. That excess was between rounds, while the virtual machine waited for its host.

At 1M rows these changes were timed one by one only on a busy machine:

| Change | Its own effect |
|---|---|
| GETs lengthen from 35 MB a round instead of 10 MB | The transfer of the codes takes 18 ms instead of 34, for about 4 more GETs |
| BM25 of a hybrid query runs while the codes are read (`Reader::defer_computation`) | With pasted code, 4 to 7 ms between the rounds instead of 14 to 20 |
| Queued writes to the disk cache run one at a time | Removes the 4% of the node's CPU time that spun on the file's lock |
| Page checksums use AVX2 | 10% of its CPU time becomes 6% |
| Wide ranges scan the column sooner, and long posting gaps decode without branches | A 50% filter takes 7 to 9 ms instead of 15 |
| Up to 4 tied rows a result are ordered by their ids, without reading ranks | Saves such a query a round above 400,000 rows |

## 10M rows

The first load stopped at 9.4M rows after 36 minutes: a merge of 8.2M rows held the limit of 12 objects for over 300 s, and the
loader gave up. The node peaked at 1,196 MiB. With the later merge policy and memory bound, the load continued, and the merge
of all 10M rows took 6 minutes on 8 shared cores, 882 MiB of memory and 44 GB of scratch files.

The codes of a prose query often exceeded the 168 MiB that queries could have in flight. The remainder took a second wave of
about 100 ms, so the node's limit rose from 192 to 256 MiB. A quarter of the node's CPU time during these queries is the kernel zeroing new pages.

## The compaction policy

A settled namespace may keep a second object of a tenth of the base. Its codes were requested whole beside a filter,
which saves a round only if every segment's are: 11.5 MB at 1M rows, for nothing. Likewise every object under 5 MiB was
read whole. Both decisions are now made for the snapshot, so the policy itself did not need to change.

After 200 edits and SIGKILL, two classes at 50,000 rows sometimes took a fourth round. The rows of the tail, which are
scored exactly, counted as rerank candidates and so triggered the second pass. They no longer count. The edits now cost
about 5 GETs and 0.5 MB.

## The directory in the head

`experiments/root-in-head/large-root.patch` keeps the cluster directory of 1M rows in the head.

| Directory | Head | Rounds: vector, hybrid | Rounds: filtered | Transfer of the head, at 90 MB/s |
|---|--:|--:|--:|--:|
| **In the segment** | 63 KB | 4 | 4 | 1 ms |
| In the head | 1,002 KB | 3 | 4 | 11 ms |

In the head, it saves unfiltered queries 80 ms. A filtered query still needs its postings before it can choose clusters,
so the p99 does not improve. Every commit would write 16 times the bytes and take 10 ms longer, which is half of what a
commit may spend beyond its round trip, and every keyword query would wait as long. The directory stays in the segment.

A second object, read in parallel with the head, would avoid the cost to commits. It needs a name that is known before
the head arrives, so a mutable key, and every cold query of a small namespace would send a second GET for a 404. It was
not built.

## Whole columns

BM25 reads the whole length column: about 1 MB at 1M rows, and ten times that at 10M. Reading only the candidates'
lengths takes another round, in which 16 connections could transfer 115 MB. So columns are read whole, and the unused
partial reads were removed.

## A better order of the clusters: no gain

The sections above left 59 GETs and 36 MB at 1M rows. A throwaway NumPy model took the product's 8,394 clusters and 1,000
queries, reordered the clusters, and chose the best GETs of up to 2 MB for a probe recall of 0.98.

| Order | GETs | MB |
|---|--:|--:|
| **The product's depth-first order** | 18.0 | 31.0 |
| 64 or 128 groups by k-means on the centroids: plain, spherical or weighted by the covariance | 17.6 to 18.4 | 30.7 to 32.2 |
| 72 groups, with a 2-opt path within each | 17.9 | 31.8 |
| 72 groups, reassigned by the probes of 8,000 sample queries | 18.0 to 18.4 | 31.6 to 32.7 |

**Wrong guess:** that a poor order scatters the ranges. The corpus has about 80 effective dimensions, and no line keeps that many
kinds of neighbors adjacent. Variance weights of 0.25 to 0.75 in the ranking were within 4% of each other. A second copy of the codes
and a refinement round were only calculated: the first would exceed the goal for stored bytes after churn, and the second
reads about as many places as the rows that it saves.

## A model fitted to the scores

The Weibull model of ranks was replaced: a row's odds of being a neighbor are `exp(-score / T)`, for the score of its
cluster. The build fits `T` so that the predicted last 5% of the neighbors are the true last 5%.

| `T` for these queries | One row | Sum of 4 rows | Prose | Code |
|---|--:|--:|--:|--:|
| Django | 0.053 | 0.046 | 0.058 | 0.053 |
| Synthetic, 1M rows | 0.039 | 0.035 | 0.040 | 0.040 |

Fits at 2% and 10% differ from these by at most 6%. Rows, which need only a third of the *depth* of prose, predict its
temperature within 8%. Without a filter this model reads no less than the old one. It also holds for 100 matches, where the old
one had to keep every cluster: without that rule, ranks gave recall 0.88 there and 0.63 for Django's farthest files, and scores 0.94 and 0.92.

An extent is now read if its expected neighbors are worth its bytes at a fixed rate, which rises only if 4% would be missed.
That usually takes one pass of the dynamic program instead of eight.

| Change | Its own effect |
|---|---|
| [Codes of 512 bits](code-width.md#shorter-codes-for-large-segments) | At 1M rows, 28 MB instead of 34 at equal recall, for 1 more GET |
| Few matches are pruned by the model, and use their codes if over 50 clusters remain | 100 matches take 41 GETs instead of 70, at recall 0.98 instead of 1.00 |
| The ranking ends at a bound of 10% of the weight instead of 3% | Scans 17 MB instead of 22, for 0.002 of recall |
| [Longer GETs](read-planner.md#medium-and-large-rounds) | A 0.1% filter reads its codes in 21 GETs instead of 30, at 2.5 MB |
| The worth grows with the square root of the codes beyond 100 MB | At 10M rows, about 137 MB instead of 175 without a filter |
| The temperature behind a filter is 0.9 times the derived one | At 10M rows, a 1% filter reads 174 MB instead of 207, at recall 0.978 instead of 0.988 |
| An opposing filter almost doubles the temperature, and gets 0.15 times the missed share | Django's farthest 1% of the files: 0.979 instead of 0.938 |

Two attempts were dropped. Rerank bounds of 1.05 standard errors saved 3 GETs, but left prose a recall of 0.967. Scaling `T` by the
query's distance from the center made prose read 15% more, so it now applies only beyond 1.15 times the typical distance.

With the large-segment path and the short codes forced, Django has recall 0.965 or more in every class of `vector_benchmark`, and so
has the second corpus, which was run once after all tuning. Uniformly random queries on Django have 0.967 on that path.
They had only 0.89 on the path of small segments; a deeper probe for such queries raised that to 0.925.

On an idle machine, 1M rows alternated between 392, 387 and 384 ms before (56 GETs, 33 MB) and 390, 393 and 390 ms after (45 GETs, 27 MB).
At 10M rows the means fell from 149 GETs and 165 MB to 100 and 130, but **the p99 rose** from 530 to 600 ms to 643 and 726, on two fewer busy cores.
The slowest queries have a fifth wave of GETs. The likely cause is that the model lets a hard query read more than the node allows in flight.

## The fifth wave at 10M rows

The nodes reported 4 rounds for every query, and the store's log 5 or 6 for some. In 60 filtered queries, the selected clusters were at most 154 MiB,
but 4 exceeded the 256 MiB in flight once gaps of up to 400 KB were included. The planner now lowers the request cost of such a round until it fits.
The limit, and so the bound on memory, is unchanged. Each row is one run of the same 104 queries, on 10 pinned cores of a busy machine.

| A round's limits | Classes with a fifth wave | p50 ms | p99 ms | Mean ms between rounds | GETs | MB |
|---|--:|--:|--:|--:|--:|--:|
| None | 4 | 464 | 808 | 59 | 100 | 134 |
| 224 MiB in 256 GETs | 3 | 433 | 604 | 38 | 102 | 135 |
| **240 MiB in 448 GETs** | 2 | 454 | 612 | 54 | 109 | 133 |

The times do not isolate this change: a compiler shared the cores during part of the first run, and only the last had jemalloc.
The gaps are short, so one query needed about 300 more GETs to fit, and then took 536 ms instead of 594. One that needs more than 448 is planned as before.
A higher limit on bytes was not tried, since concurrent queries would use it too.

## What would close the gap

- **GETs from 1M rows.** At 1M rows, 14 to 21 GETs fetch codes and 13 to 32 fetch rerank candidates, and a keyword subquery adds 15 to 30.
  The code width only moves GETs between the first two. The others cost latency or recall: GETs of 3 MB would save about 5 for 11 ms.
  Real corpora of this size may need less depth: none was available.
- **Bytes behind a selective filter at 10M rows.** A 0.1% filter reads a fifth of all codes for a few thousand matches. Only a second
  copy of the codes, in the order of the filtered attribute, would avoid that.
- **CPU time at 10M rows.** Ranking, scanning and scoring are a tenth of a node's CPU time in these queries. The rest receives, copies, verifies and
  caches bytes. Verifying pages as they arrive would save one copy and hide the checksums behind the transfer; it was not built.
- **Top 50 and 100** return rows from 25 or more separate places. Text stored apart from the vectors would make the
  keyword rows a fifth as far apart, but vector queries would then read two ranges for each row.
- **Filtered hybrid search with pasted code** reads all codes (5.8 MB) and 44 posting lists spread over 4 MB.
