# Filtered vector search from the root

## Problem

A filter's matches arrive in the second round, which must also read the codes. So a segment of up to 100,000 rows requested all codes, 6.5 MB at 50,000 rows, and a larger one took a fourth round.
At 1M rows a 0.1% filter read 32 MB, because its matches are spread over most clusters. [selection-by-value.md](selection-by-value.md) describes the method of the figures.

## Design

[docs/format.md](../docs/format.md) has the structures. A filter is evaluated on the root's cells in three-valued logic, so `And`, `Or`, `Not`, lists, ranges, prefixes and operands on other attributes need no cases of their own.
The exact filter is read in the same round, and alone decides what matches. The root only chooses among:

| Plan | When |
|---|---|
| The possible cells of a copy | They cost at most 15% of the codes, or less than the clusters. Without usable counts, up to 60% and 12 MB |
| Clusters, by the counts | At least an eighth of the possible matches is in groups that match entirely |
| The rows, without codes | The filter lists values with an expected 32 rows or fewer |
| All clusters | They have at most 7 MB |
| Clusters by the exact matches, a round later | Otherwise |

With counts, only certain matches end the ranking and normalize the weights. Otherwise a near cluster whose rows are all excluded would take the weight.

| Django, prose / code | Before: GETs | MB | After: GETs | MB | Recall |
|---|---|---|---|---|---|
| An ancestor directory (mostly the copy) | 16.0 / 14.8 | 6.55 / 6.47 | 12.4 / 11.6 | 0.97 / 0.83 | 0.988 / 0.990 |
| 1% of the paths (the copy) | 17.9 / 16.1 | 6.66 / 6.53 | 13.1 / 11.8 | 0.44 / 0.39 | 0.988 / 0.995 |
| 50% of the paths (counts) | 15.9 / 12.3 | 6.69 / 6.52 | 15.8 / 11.8 | 1.55 / 1.18 | 0.979 / 0.987 |
| A language (counts, or the second copy) | 15.4 / 12.6 | 6.58 / 6.40 | 13.9 / 11.1 | 1.37 / 1.07 | 0.973 / 0.986 |

About 0.3 MB of each gain is from smaller row blocks. At 1M synthetic rows, 0.1% of the paths read 3.7 MB in 24 GETs and 10% read 12 MB, both in one round fewer than before.
The copy by path adds 5.6% to the data, and the copy by language 2.1% on synthetic data. The counts and buckets add 37 KB to the head at 50,000 rows.

## Options

| Question | Options | Choice |
|---|---|---|
| Which codes does a copy hold? | New ones, relative to the centroids in the head, double the time of encoding. The clusters' own need the distance to a centroid that is not read | The clusters' own, with that distance estimated from the directory. The added error costs about 2 row GETs, which selecting rows by worth wins back |
| One copy or two? | One, by language and then path, took 17.5 / 15.6 GETs for a synthetic directory, one for each language | A copy by path takes 14.7 / 12.9. A second copy holds only languages with up to 30% of the rows, since clusters serve the others better |
| All codes, or a fourth round? | With replicas, all codes at 50,000 rows are 9 MB. After a round, a 10% filter on another attribute reads 2.3 / 1.4 MB, and a 1% filter 4.3 / 3.2 | The round, above 7 MB: about 40,000 rows in version 2, and 58,000 in version 1. An idle node answers those filters a round later than before |

**Wrong guess:** that the copy may always be compared with the clusters. After all clusters had been requested, a list of 500 files chose the copy as well, and read 12.7 MB in a further round.

## Limits

- A suffix glob, a long list of scattered files, or a third attribute gets no help. At 1M rows, 0.1% by another attribute reads 28 MB.
- A filter that excludes the query's own top-level directory reads 2.0 MB on Django and 3.3 MB on the second corpus: the neighbors are then far, and in many clusters.
- Each segment chooses its attributes from a sample of values, not from the queries. Declaring `glob` on an attribute makes it the key.
- [cold-tail.md](cold-tail.md) has 10M rows.
