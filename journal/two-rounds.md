# Two rounds instead of three at 50,000 rows

## Problem

The third round reads the candidates' rows and costs 80 ms. Rows are stored in cluster order, so the second round could
read the rows of the nearest clusters beside their codes, and the third would often be unnecessary.

## Measurements

`experiments/two-rounds/speculative-rows.patch` adds this to the product, with two environment variables on the node:
`SPECULATIVE_CLUSTERS` is the number of clusters whose rows are read, and `PROBED_CLUSTERS` limits the probe. Django, 60
unfiltered queries of each kind through a node; cells are prose / code.

| Rows read in round 2 | Queries with 2 rounds | Recall@10 | GETs | MB |
|---|---|---|---|---|
| **None** | 0 | 0.968 / 0.998 | 11.8 / 8.7 | 6.3 / 5.1 |
| Nearest 16 clusters, third round if needed | 20% / 50% | 0.968 / 0.998 | 16.9 / 12.8 | 8.2 / 7.3 |
| Nearest 48 clusters, third round if needed | 53% / 80% | 0.968 / 0.998 | 27.4 / 26.9 | 11.9 / 10.7 |
| Only the nearest 48 clusters | all | 0.915 / 0.978 | 23.0 / 22.3 | 10.9 / 10.1 |
| Only the nearest 96 clusters | all | 0.945 / 0.988 | 51.6 / 43.8 | 14.9 / 15.9 |
| The whole probe | all | 0.960 / 0.998 | 62.5 / 51.4 | 21.5 / 21.6 |

The GETs of the last two lines are high because the planner, over its byte budget, stops merging. The bytes are close
to the least possible.

## Decision

Three rounds. Speculation lowers the median of unfiltered vector queries, but not the p99, and it cannot help keyword or
filtered queries, whose rows are unknown until their postings arrive. A certain second-round answer takes 3.4 times the
bytes, and bytes are what a node lacks when all caches are lost. It costs nothing in writes.
