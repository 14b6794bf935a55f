# The read planner

## Problem

A round of a cold query names many small ranges: the codes of 15% of the clusters, or 30 rows. One
GET for each costs 58 GETs a query, against a budget of 16 GETs and 10 MB at 50,000 rows. Merging
everything into one GET makes the round wait for one connection at 90 MB/s.

## Decision

A round lasts as long as its longest GET, so the planner bounds that length at 1.35 MB (15 ms).
Within the bound, a dynamic program minimizes `bytes + request_cost * requests`. A property test
compares it with a search of every subset of gaps. Ranges above the bound are first split evenly.

`request_cost` cannot come from the price list, because bytes inside a region are free. It is the
exchange rate between two budgets, so it was measured.

## Measurements

`experiments/read-planner/model.py` on 49,875 Django chunks and their 400 queries. The model orders
rows by recursive 2-means and takes the exact nearest rows as candidates; it is not the product's
index. Cells are mean GETs / mean MB / p99 transfer time of the round in ms.

| Request cost | Longest GET | Codes | 30 rows of 2 KB | 30 rows of 3.5 KB | 150 rows of 2 KB | 30 uniform rows |
|---|---|---|---|---|---|---|
| 0 | 1.35 MB | 33.4 / 0.9 / 4 | 23.7 / 0.2 / 0 | 24.3 / 0.2 / 1 | 103.7 / 0.7 / 1 | 30.0 / 0.2 / 0 |
| 64 KiB | 1.35 MB | 11.6 / 1.3 / 12 | 14.4 / 0.3 / 3 | 16.1 / 0.4 / 4 | 44.4 / 1.6 / 8 | 29.5 / 0.2 / 1 |
| 256 KiB | 1.35 MB | 4.9 / 2.2 / 15 | 10.6 / 0.8 / 12 | 12.0 / 0.9 / 12 | 26.9 / 3.9 / 14 | 27.8 / 0.5 / 5 |
| 512 KiB | 1.35 MB | 3.7 / 2.6 / 15 | 9.2 / 1.4 / 15 | 10.4 / 1.5 / 14 | 21.3 / 6.0 / 15 | 25.8 / 1.3 / 11 |
| **1 MiB** | **1.35 MB** | 3.4 / 2.8 / 15 | 8.1 / 2.1 / 15 | 9.4 / 2.3 / 15 | 18.4 / 8.1 / 15 | 22.6 / 3.7 / 15 |
| 1 MiB | none | 1.4 / 3.8 / 56 | 7.5 / 2.6 / 44 | 8.8 / 2.7 / 39 | 14.4 / 10.7 / 105 | 22.1 / 4.1 / 36 |
| 3 MiB (pressure) | 4.05 MB | 1.7 / 3.6 / 45 | 5.7 / 5.8 / 45 | 6.9 / 6.1 / 45 | 10.6 / 17.4 / 45 | 14.7 / 17.6 / 45 |

- The first guess was 512 KiB, near the ratio of the two budgets. With the head it takes 13.9 GETs
  and 4.0 MB of segment bytes: 87% of one budget and 40% of the other. 1 MiB takes 12.5 GETs and 4.9 MB.
- Without the length bound, the usual merge by gap saves 2.6 GETs and adds 41 ms and 29 ms to the p99
  of the two rounds. A three-round query has only 60 ms to spare.
- The GET budget depends on row order. Thirty rows at uniform positions in 100 MB take 23 GETs, and
  no parameter fixes that within 10 MB. Keyword results, which cluster order does not group, can
  approach this case; ten of them take at most 10 GETs.
- Over real sockets, a 5 MiB round takes 99 ms; the limit for four GETs is 94.6 ms
  (`cargo bench -p coldtier-storage --bench cache`).

## A price for each round

With the product's index, the fixed 1 MiB missed the budget in both directions. A filtered hybrid query must read 7.3 MB
in its second round and was short of bytes, while a filtered vector query was short of requests. Replaying recorded
rounds through the planner showed that no constant serves both (Django; GETs / MB of the second and third round):

| Request cost | Filtered hybrid, code | 10% filter, prose |
|---|---|---|
| 0.1 MB | 32.1 / 9.1 | 25.8 / 7.7 |
| 0.3 MB | 19.8 / 11.1 | 21.5 / 8.6 |
| 0.6 MB | 17.0 / 12.3 | 18.9 / 9.6 |
| 2 MB | 14.4 / 15.0 | 15.4 / 13.4 |

The engine now gives each query a budget (`read_budget.rs`), and prices a round's requests at 3.5 times the spare bytes
per remaining request. The constants were fitted to recorded rounds on Django and on synthetic data, so the budget
describes these workloads; it does not limit any query. Choosing the plan with the smallest dominant share needs no
budget, but it was not built: without knowing the next round it spends all requests in the second.

Ranges are now joined first and split afterwards, so a filter's postings share a GET with the codes that follow them.
The bound on a GET is a third of the round's bytes, from 1.35 to 1.75 MB. A bound of 1.0 MB for rows saved 4 ms and cost
about one GET.

## Medium and large rounds

A filter leaves many short gaps between the clusters of a probe. They are read anyway, so gaps up to 256 KiB now count toward a round's bytes.
From 12 MB the bound grows to 2 MB. A bound of 2.5 MB took about 3 fewer GETs at 1M rows, but the slowest queries then
transferred for 49 to 52 ms, and the p99 on a busy machine was 399 ms at best. The goal for latency took precedence.

## Other rules

These follow from arithmetic and were not varied.

| Case | Rule | Reason |
|---|---|---|
| Object up to 1.35 MB | A miss reads all of it | It is one GET in any case |
| All segments together up to 8 MiB | The query reads them whole | It saves a round. Beside a large segment it would save none |
| A round needs over 40 MB | The bound grows to a twentieth of the round, up to 6 MiB | 128 MB in GETs of 1.35 MB would use the whole budget of 96 GETs at 10M rows. A sixth [missed the latency goal](cold-queries.md#where-the-time-goes) at 1M |
| The partition throttles, or queries fill half of the request limit | Cost and bound triple | 12.5 GETs become 8.4, for up to 30 ms more a round; a 503 costs 80 ms |
| Prefetch and compaction | 8 MiB GETs | See `cache.md` |

## Open

Each object is planned by itself, so the bound does not grow with a round's total over many segments.
The 90 MB/s behind the bound is a constant, not a measurement of the store in use.
