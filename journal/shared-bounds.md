# Bounds that the units of a query share

## Problem

Each unit of a scattered query searched for its own ten neighbors. This table is from before the changes: 5M synthetic rows in six units, on 4 nodes with links of 200 MB/s.
Cold figures are means of 8 queries, from the store's log. Warm ones are of 50 queries, from the disk cache. The machine had a load of 70 to 90 on 32 cores, so counts decide.

| Query | Cold ms: median, most | Roots: GETs, MB | Codes, postings and filter | Rows | Limit, ms | Warm CPU ms; tasks |
|---|---|---|---|---|--:|---|
| Vector, prose | 607, 852 | 17, 9.0 | 84, 105 | 218, 8.4 | 473 | 58; 10 |
| Vector, code | 511, 611 | 17, 9.0 | 67, 75 | 132, 5.2 | 432 | 40; 10 |
| Keyword, prose | 408, 436 | 17, 9.0 | 58, 9.3 | 35, 0.7 | 344 | 21; 17 |
| Keyword, code | 463, 588 | 17, 9.0 | 205, 29 | 29, 0.5 | 368 | 36; 16 |
| Filtered, prose | 453, 677 | 17, 9.0 | 45, 16 | 58, 2.0 | 353 | 38; 8 |
| Filtered, code | 520, 844 | 17, 9.0 | 50, 34 | 98, 3.6 | 379 | 20; 8 |
| Hybrid, prose | 605, 892 | 17, 9.0 | 139, 136 | 299, 10 | 514 | 76; 27 |
| Hybrid, code | 571, 714 | 17, 9.0 | 263, 99 | 202, 7.9 | 465 | 76; 26 |

The limit is four rounds of 80 ms, plus these bytes on four full links. For prose the rounds took 81 ms (head), 110 (roots), 310 (codes) and 110 (rows). So a cold query waits for
storage and for the link of the node with the most rows, a third of them. The slowest ones have more codes, a fifth round, or a filter that leaves all the codes on one link.
Warm, the vector kernels were about half of a vector query's profile, and the kernel 12%.

## Design

Each unit runs the whole search of one node, and stops where that needs a sum over all segments. `vector_search/sharing/` lists the steps.

| Question | Rejected | Chosen |
|---|---|---|
| A unit's share of the neighbors | Its share of the rows, which needs no message but fails when a topic is in one segment | Its candidates below the threshold of all units |
| Where the search is | Split between the coordinator and the units: a second algorithm to keep equal to the first | One future with exchange points. A task has all earlier answers, so any node can repeat it |
| Verification | An exchange of the distances, and a further task for every unit | A unit reports up to which distance its rows are complete. Only those that fall short continue |
| Pages | A merge of the units' own sequences, which a shared bound makes incomplete | Global stages. `limit.per` still searches each unit alone |

## Each change by itself

The same 5M rows. Recall is of 50 queries, so 0.002 is one neighbor.

| Change | Prose | Code |
|---|---|---|
| Before: recall; GETs | 0.968; 320 | 0.972; 217 |
| Shared estimates, with the tolerance of one unit | 0.958; 145 | 0.964; 102 |
| **A third of that tolerance** | 0.962; 150 | 0.970; 105 |
| And a threshold that is 0.5 errors greater | 0.964; 175 | 0.970; 109 |
| An eighth, and 0.8 errors | 0.968; 204 | 0.972; 115 |
| **The coordinator orders keyword ties**: row GETs | 35 to 10 | 29 to 10 |
| **No vector directory for a keyword query**: GETs, MB of the roots | 17, 9.0 to 6, 1.9 | the same |

`experiments/shared-probe.patch` adds an earlier step: each unit sends its mass as a curve of the distance, and all probe at one distance and price. It was measured in process, with calibrated segments: 278,000 synthetic rows, 200 queries of each kind. Cells are recall; needed MB; rows read.

| Layout | Separate | **Shared estimates** | And shared mass |
|---|---|---|---|
| Six units in the order of writes, prose | 0.983; 14.6; 177 | 0.975; 13.7; 26 | 0.972; 12.7; 26 |
| Code | 0.982; 9.3; 130 | 0.976; 8.6; 16 | 0.972; 7.4; 16 |
| Six regions of the vector space, prose | 0.985; 20.7; 197 | 0.980; 19.7; 26 | 0.983; 15.8; 26 |
| Code | 0.984; 15.5; 141 | 0.983; 14.8; 16 | 0.983; 9.2; 16 |
| One segment, prose; code | 0.983; 8.5; 23 and 0.983; 4.8; 14 | | |

The mass costs a third task in each unit. It gains little where every segment has every topic, and 20% to 38% where they differ. It is not in the product, because it has run on no large cluster,
and its first version gave a query a further round: a unit that reads without waiting for the plan delays the plan of all others. The patch also divides the scan of a pattern
without literals behind `ANN`, and lets a unit whose root excludes a filter skip it. At 10M rows it [gained nothing](ten-million-rows.md#what-was-rejected).

Three further changes have no figure of their own:

- **A worker defers its load for a second.** It began 10 ms after the unit's last read, while the query waited for other units. That is the probable cause of a round of 24 rows that took 228 ms instead of 85.
- **A task is hedged only if its worker answers no other.** Under load, 975 of 29,000 tasks were hedged, and a filter that leaves one unit all the work makes its task late every time.
- **Reports count missing bytes on the disk first.** Walking the memory cache's extents was about 5% of a warm profile.

## What stands in the way

- **Codes are nearly linear in the rows.** A segment in the order of writes has some of the neighbors of most queries, and needs almost the same share of its clusters for one of them as for ten.
  Regions made by k-means were worse, not better. One segment instead of six reads a third less, so the bound of 1.5M rows stays: twice that would save about 15% (calculated), and halve the links.
  The budget of 32 MB at 5M rows needs a segment's index to read a quarter of what it does.
- **Keyword search takes a GET for each term and segment.** Exact BM25 needs every term's live frequency in every segment before any row can be excluded, and the fourth round is that of the rows.
  So no bound can skip a segment's postings. [Skipping frequent terms](keyword-pruning.md) adds more row requests than it saves. Only an object with the postings of several segments would meet the budget.
- **A broad filter takes five rounds,** since a large segment has no counts in its root, and the round of the roots cannot read the filter.

## Under load

The 5M rows on 4 nodes with about 3 effective cores, before the rule on hedges. Each is one run, and says little about latency. `monorepo` at 16 queries a second and 3 saves took 116 ms of CPU for each query,
and 6% got a 429. An unrelated vector took 2 to 5 s. At 32 queries a second without hard ones, pausing a worker for 12 s gave 7% of the queries a 429, and none waited longer than before the pause, since each segment had a spare copy.

Loading 10M rows took over 8 minutes on 32 cores, before builds moved to other nodes. [A later entry](ten-million-rows.md) has the figures at that size.

One run of `monorepo --fault kill` on a quiet machine of 32 cores, with all changes: 2M rows in segments of at most 375,000, 8 nodes, 400 queries and 30 saves a second, and phases of 12 s.
No query through a live node failed, and 22 sampled answers agreed with the oracle. The branch switch of 50,000 rows took 18 s.

| Phase | Ordinary: p50, p99, most ms | Hard: p99 | Saves: p99 | CPU ms for each query, with the writes |
|---|---|--:|--:|--:|
| Warm | 17, 58, 97 | 142 | 198 | 31 |
| The busiest node is killed | 21, 248, 326 | 406 | 2,234 | 34 |
| The next 12 s | 18, 89, 120 | 208 | 220 | 29 |

Keyword queries had a warm p99 of 30 ms and vector queries of 58. That run has no profile.

## Scans

`scripts/time_cluster_scans.py`, with 1M chunks of Rust on 8 nodes that shared 6 busy cores, and links of 200 MB/s. It is one run, of 10 warm and 3 cold queries each.

| Query | Warm ms: median, most | CPU ms | Cold ms: least, most | GETs; MB |
|---|---|--:|---|---|
| Count of a literal; a phrase | 11, 13; 5, 6 | 46; 15 | 274, 342; 484, 493 | 829; 34 and 1,090; 76 |
| Count of `\w+\s*=\s*\w+\(` | 100, 115 | 479 | 669, 682 | 167; 330 |
| Its first 10 rows; those of a date | 17, 20; 87, 98 | 66; 330 | 727, 740; 785, 794 | 333; 351 |
| `ANN` behind that pattern | 416, 479 | 570 | 3,568, 3,637 | 144; 346 |
| A listing of 1,000 rows | 12, 15 | 18 | 466, 498 | 20; 17 |

A warm scan is bound by those cores: 479 ms on six is 80. A cold one needs 206 ms of all eight links besides its rounds. `ANN` scans on one node, which the patch changes.

## Wrong guesses

- That a shared distance would make the codes sublinear. It was the rows that were eight times too many.
- That the runs at 10M rows had hung. `cold` sends one query a round to a single namespace, and then waits 10 s for a prefetch of 22 GB that cannot end, unless it has `--cold-only`: 32 queries take over 320 s.
  `monorepo` waits up to twice 120 s for that load before its traffic, and the oracle then takes 8 CPU minutes. None of these prints anything without a terminal.
  This is from the code. It agrees with the idle cores of those runs, and 80 cold queries of an incomplete load of over 9M rows ran to their end.
