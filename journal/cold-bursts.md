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
