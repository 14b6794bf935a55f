# Where the time of large namespaces goes

This follows [ten-million-rows.md](ten-million-rows.md), which calculated that they take two to three times what their rounds and bytes need.

## Cold

The store's log gives each round of each node. 5.07M synthetic rows are in segments of 1.5M, 1.5M, 1.5M and 0.57M, on 4 nodes with links of 200 MB/s. That is the load of a link at 10M rows on 8 nodes,
or at 20M on 16. Times are ms from the request, on the fullest link, for single queries before the changes below. The limit is 80 ms for each round, plus that link's bytes.

| Query | Head | Root and directory | Filter | Codes or postings; MB | Rows | Latency | Limit |
|---|--:|--:|--:|---|--:|--:|--:|
| Vector, median | 88 | 184 | | 404; 27 | 508 | 513 | 466 |
| Vector, slowest | 83 | 177 | | 531; 52 | 636 | 641 | 592 |
| Keyword, code | 83 | 170 | | 293; 7.7 | 396 | 406 | 360 |
| Hybrid, slowest | 83 | 178 | | 559; 59 | 659 | 665 | 626 |
| A language | 88 | 183 | 272 | 503; 29 | 596 | 603 | 558 |
| A large directory | 83 | 178 | 279 | 573; 42 | 679 | 684 | 638 |

**Wrong guess:** that time is lost. Every query is within 13% of its limit, and the planner reads no gaps: a query that scanned 852,000 codes of 108 bytes read 93 MB of them.
So only fewer rounds, fewer bytes or more links help.

10M rows were not loaded, since their merges exceeded the free disk. All data here precedes [short codes](short-codes.md). *Before* is `bda1437c`, and *after* is that commit with these changes, built without LTO.
The nodes and the store shared 8 cores of a machine with a load average of 80 to 230. Cells list three alternating runs, each with other queries.

## Bursts and hard queries

At 1M rows a burst of 8 cold queries put 80 MB on the owner's link, and a hard query 115 MB of codes before its rows. All other links were idle.

| Option | Verdict |
|---|---|
| Peers fetch ranges and relay them | The bytes still cross the owner's network interface. Only a simulated link would gain |
| Always search a segment in parts | Every warm query would repeat its planning in each part |
| Parts only when cold | The result would depend on the cache, and so pages would have no common sequence |
| Peers scan stripes of the codes, and return candidates | The only option that speeds up a single query. Each pass of a search would become a remote step. Not built |
| **Concurrent searches go to further nodes** | Any node gives the same result, and a hard query gets a link of its own |

The coordinator estimates each link's bytes from its running searches, of which those on one node share their reads. A search moves if the helper's link would then carry at most three quarters as much.
So nothing moves if every node already has a segment. A namespace without workers sends its whole query with all its segment records, since separate units would change an approximate result.
A node on which six namespaces wait for the store seeks no help, so a cache loss of the whole cluster reads what it did.

| 1M rows, bursts of the mix; 48 queries a run | Median ms | Slowest ms | MB for each query |
|---|---|---|---|
| 8 nodes, before | 675, 695, 685 | 876, 789, 822 | 10.0 to 10.2 |
| After | 477, 466, 462 | 631, 624, 632 | 15.1 to 16.2 |
| 3 nodes, before | 688, 689, 680 | 829, 796, 785 | 10.0 to 10.2 |
| After | 511, 527, 524 | 673, 659, 682 | 13.6 to 14.2 |

The 144 answers on 8 nodes had the same ids before and after.

| 8 nodes, bursts of 7 with three hard queries on average; slowest ms | 16 of the mix | 8 words and rare topics | 4 unrelated vectors |
|---|---|---|---|
| Before | 1,299, 1,055, 1,655 | 1,349, 1,030, 1,051 | 3,894, 4,421, 4,300 |
| After | 609, 521, 532 | 673, 649, 712 | 3,212, 3,355, 9,044 |

Other processes exhausted the machine's memory during these runs, which is the probable cause of the 9,044.

## The round of a filter

Only the root locates a filter's term blocks, so they took a round between the directory and the codes. A stub has each field's column, and fields are adjacent, so the round of the root now reads a field of up to 4 MB whole.

| 5M rows, 5 queries in a language | Rounds | Median ms | Slowest ms |
|---|---|---|---|
| Before | 5, once 6 | 671, 605, 711 | 806, 748, 743 |
| After | 4, once 5 | 575, 518, 612 | 592, 694, 658 |

An earlier set, during that lack of memory, had medians of 651, 628, 711 and 544, 552, 670, and no gain in the slowest.

**Rejected: 12 MB,** which includes the paths. In one run of 12 filtered queries, a large directory fell from 691 to 641 ms. But the median rose from 376 to 425 ms, and the bytes from 38 to 65 MB, since a small directory needs no such round.

## A scan behind `ANN`

A regular expression without a literal is now divided like any other scan. `scripts/time_cluster_scans.py --rows 400000` on 8 nodes, with `\w+\s*=\s*\w+\(`:

| | Warm median ms | Slowest of 3 cold, ms | Recall of 50 queries, with this pattern; a date |
|---|---|---|---|
| Before | 134, 137, 135 | 1,479, 1,495, 1,495 | 0.994; 0.984 |
| After | 43, 43, 42 | 559, 539, 529 | 1.000; 0.992 |

## Warm

From memory, 5M rows take 20 ms of CPU time for a vector query, 16 for keywords, 12 with a filter and 34 for a hybrid one. An unrelated vector took about 1 s, so a sixtieth of the queries of `monorepo` had 40% of the time.
At 1M rows, its scan was 8% of the profile. Most of the rest was page faults, copies and the governor's purges, for 20 KB blocks of which it needs one row each.

| An unrelated vector at 1M rows, from the disk cache | CPU ms | Median ms |
|---|---|---|
| Before | 253, 301, 363 | 230, 229, 298 |
| Rejected, in one pair: such blocks are not cached (`experiments/uncached-row-samples.patch`) | 360, against 343 | 208, against 202 |
| **The disk's thread keeps only the selected rows** | 134, 148, 165 | 104, 127, 135 |

**Wrong guess:** that the evictions cost the time. It was the fresh memory of each batch. Reading a block's offsets and then its row would halve the bytes for twice the system calls, and was not built.

The statistics of a large unit now run on the pool, since they took milliseconds of a request thread. That has no figure of its own.
`monorepo` at 48 queries and 10 saves a second, with the 5M rows on one node of 8 threads, for 15 s:

| | Ordinary: median ms | p99 ms | Hard: slowest ms | CPU ms for each query |
|---|---|---|---|---|
| Before | 77, 73, 65 | 416, 12 refused, 352 | 1,319, 1,530, 1,877 | 53, 61, 61 |
| After | 94, 59, 83 | 295, 248, 340 | 813, 542, 833 | 55, 56, 62 |

Only the hard queries gained beyond the noise. The later build did not inline the kernel of the scan, whose helper functions were 9% of its profile. At 100 queries a second, both versions refused about a third.

## What stands in the way

| Miss | Figure; limit | Measurement |
|---|---|---|
| 1M rows, cold | 632 ms; 450 | Four rounds and the directory take 360 ms, which leaves 18 MB. The fullest link of a burst has 33 to 35 MB on average |
| 5M rows on 4 nodes, cold | 684 ms; 600 | That leaves 47 MB for a link. The slowest queries have 52 to 59 MB, or 42 and a fifth round. No link is idle |
| An unrelated vector, cold | 3 s; 600 ms | Its codes alone are 575 ms of a link, and its rows 160 to 630 MB |
| Warm | p99 248 to 340 ms; 50 | A burst of 8 is 200 ms of CPU time at 5M rows, and 800 at 20M (calculated). Half of a vector query is the scan, at 10 GB/s |

The directory of 1M rows has 1.4 MB, and takes a round of 95 ms. In the root it would save a cold vector query about 75 ms, but add 15 ms to each save and cold keyword query (calculated).
A head that has it only while the namespace is idle would avoid the cost for saves, and needs a further commit for each series of them. Neither was built.
Keyword queries meet the cold limit at 5M rows, in 387 to 407 ms, so their GET for each term and segment was left.
