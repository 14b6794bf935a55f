# Reading clusters and rows by their worth

## Problem

A cold vector query on 50,000 rows read 2 to 4 MB in 16 to 23 GETs, and on a shared network the bytes set the p99. Only segments above
12 MiB of codes used the neighbor model of [cold-queries.md](cold-queries.md). Smaller ones probed a fixed depth and reranked every candidate.

Figures here and in [replicated-codes.md](replicated-codes.md) and [filtered-vector-search.md](filtered-vector-search.md) come from
`examples/vector_benchmark`, which models the storage planner and omits the head. Pairs are prose / code. Django (49,875 rows, 200 queries of each kind) and
synthetic data were tuned on. So was a *large corpus*, the first 250,000 chunks of several Python libraries, embedded in 384 dimensions. A *second corpus* of
50,000 rows was only measured. Row offsets and the planner changed meanwhile, so only figures in one row or table are comparable.

## Clusters

Every segment with cluster structure now has a model. A request costs 100 KB, as in the planner, and ten neighbors are worth a multiple of the codes' length.

| Django, format version 1 | Recall@10 | GETs | MB |
|---|---|---|---|
| Fixed depth | 0.968 / 0.991 | 18.5 / 14.8 | 2.83 / 2.08 |
| By worth, 3 times the codes | 0.960 / 0.979 | 12.1 / 8.4 | 1.71 / 1.08 |

On 50,000 synthetic rows the same change gave 1.71 / 1.02 MB instead of 3.83 / 3.57. With replicas, worths of 3, **4** and 5 give Django's prose 0.962, 0.969 and 0.978 for
1.12, 1.22 and 1.34 MB. At 3, a filter that excludes the nearest directory had only 0.953.

| Correction | Reason |
|---|---|
| Below 6 MB of codes, the worth falls only with their square root | 12,000 synthetic rows had 0.959 / 0.956, and now 0.975 / 0.970 for 0.16 MB more |
| Codes are priced at no less than 100 bytes a row | The large corpus had 0.949: its codes are half as long, but its requests cost the same |
| The worth grows with the square root of `top_k` | Recall@40 was 0.946 |

Scaling the temperature by 0.8 to 1.25, removing the saturation of the odds, ending the ranking elsewhere, and a request cost of 60 KB all moved along about the same
curve of recall against bytes. The benchmark with 12,000 rows and the large corpus were the two checks that found lost recall.

**Segments of release 0.1.0** below 54,600 rows have no model, and idle ones are never rewritten. Their temperature is derived for each query from how much the score grows up to the calibrated depth.
At equal recall, Django then takes 12.7 / 9.2 GETs instead of 18.5 / 14.8, but hardly fewer bytes; synthetic data saves 0.7 / 1.0 MB. Dividing by 3 instead of 2.5 gave Django only 0.943.

## Rows

A candidate's chance follows from its estimate, its standard error, and the distance at which the chances sum to `top_k`. The same dynamic program then chooses extents of rows.

| Django | Row GETs, unfiltered | Recall | Row GETs, a directory | Recall |
|---|---|---|---|---|
| All candidates | 8.9 / 5.3 | 0.975 / 0.988 | 11.9 / 10.1 | 0.994 / 0.993 |
| A neighbor is worth 25 requests | 8.0 / 5.1 | 0.975 / 0.988 | 10.3 / 9.0 | 0.991 / 0.991 |
| 15 requests | 7.4 / 4.8 | 0.974 / 0.987 | 9.2 / 8.4 | 0.987 / 0.988 |

The product uses 18, and raises that until at most 2.5% of the neighbors are expected among the dropped rows, or 7% after a scan of all matches. At 6%, 96-dimensional test data had 0.944.

**Wrong guess:** that an error distribution which ends at 3 standard errors is close enough. On uniform data of 768 dimensions the neighbors are spread over thousands of unlikely
candidates, and recall was 0.75. A logistic distribution with a wider search for the distance restored it.

## The second pass

It cost 1 of 200 unfiltered Django queries a further round or two. It now runs only behind a filter that the root cannot bound, since only such a filter can cut at a distance.
Data without structure had relied on it; instead, the first pass now widens its bounds from 10 candidates a neighbor, not 40.

## The largest rounds

On real machines, a round above about 3 MB lost packets, and namespaces of 140,000 to 280,000 rows set the p99. A constant price minimizes the mean, but lets a hard query read three times as much.
Percentiles are over both kinds of query, on 250,000 synthetic rows:

| Request cost; cap as a share of the codes | Prose recall | GETs | Mean MB | p90 | p99 | Prose recall, large corpus |
|---|--:|--:|--:|--:|--:|--:|
| About 180 KB; none | 0.966 | 25.0 | 4.75 | 7.5 | 11.4 | 0.959 |
| The same; 0.3 | 0.948 | 22.7 | 3.70 | 4.9 | 6.4 | 0.934 |
| 100 KB; none | 0.969 | 29.3 | 4.47 | 7.2 | 10.6 | |
| 100 KB; 0.3 | 0.961 | 28.2 | 3.72 | 5.1 | 6.2 | 0.944 |
| **100 KB; 0.3, while at most 8% of the neighbors are dropped** | 0.965 | 28.6 | 4.02 | 5.5 | 9.0 | 0.957 |

Real queries vary more than synthetic ones, so a hard cap loses more of their recall. Allowing 10% left all 320,000 rows of the large corpus 0.952, and 8% gives it 0.954. This choice exceeds the budget of 24 GETs for prose in favor of bytes.

## All steps together

`coldtier bench run cold --namespaces 1 --nodes 1 --cold-only --profile instant`, with the head, 100 queries a cell (60 at 250,000 rows), and the cap at 10%:

| Corpus | Mix: GETs, MB | Vector: MB | Recall | Filtered: MB | 50% of the rows: MB | Excluding: MB |
|---|---|---|---|---|---|---|
| Django | 15.8, 1.38 | 1.42 / 1.07 | 0.956 / 0.985 | 1.42 / 1.08 | 1.81 / 1.65 | 1.70 / 1.25 |
| Second corpus | 15.1, 1.44 | 1.79 / 1.04 | 0.985 / 0.993 | 1.11 / 1.05 | 2.32 / 2.01 | 2.96 / 2.27 |
| Synthetic, 50,000 rows | 16.1, 1.37 | 1.67 / 1.05 | 0.981 / 0.981 | 0.94 / 0.84 | 2.29 / 1.58 | 1.67 / 1.18 |
| 250,000 rows | 29.3, 3.73 | 4.99 / 3.76 | 0.948 / 0.985 | 2.29 / 2.02 | 6.01 / 4.59 | 5.05 / 3.95 |
| After 200 edits and 3 directory deletes | 31.7, 4.96 | 5.58 / 4.93 | 0.957 / 0.985 | 3.54 / 3.56 | 7.42 / 5.85 | 6.30 / 4.73 |

Only `suffix-glob` and `line-range` took more than three rounds. One more cell of 60 queries had a recall below 0.95: 0.940 for prose with a 99% filter after the edits. Over 500 queries in process, prose at 250,000 rows has 0.965.

Times are from three runs of the development profile on a busy machine, so they show only large changes:

| Microseconds | Before | After |
|---|--:|--:|
| Warm search, Django | 92 to 140 | 122 to 132 |
| Warm search, 250,000 rows | 635 to 865 | 352 to 499 |
| Warm query with 10% by another attribute, Django | 187 to 243 | 324 to 519 |
| Building a row, Django | 63 to 82 | 93 to 117 |
| Building a row, 250,000 rows | 57 to 82 | 103 to 113 |

The third is probably slower because replica blocks are scanned whatever the filter; it was not profiled.

## Tests

`many_segments_share_their_candidates` allowed 100 reads of 32 KiB blocks. Version 2 has blocks of a few rows, in which the same candidates are 118 reads before this tuning and about 105 after it.
The bound is now 120, and half of what separate searches read.
