# The scan of all vector codes delayed queries of large namespaces

- **Found by** the independent test of the [whole scan](recall-is-low-for-query-with-rare-and-common-topic.md).
- **Symptom.** Six parallel cold queries of 1M rows took up to 1,138 ms, and 377 ms in 0.2.0.
- **Cause.** Each reserved 110 MB of its namespace's 128 MiB of query memory, and kept that through the round of its rows. So they ran in turn, although the first had cached the codes.
- **Fix.** A query that has waited for memory takes the cached ranges of its round as a cache hit does, and releases their reservation. So does a plan that starts again.
- **Test.** `cold_queries_do_not_reserve_what_others_have_read`.
- **Rejected.** Releasing the memory after any round that read nothing. Such a round makes private copies of the ranges that span blocks, while a cache hit shares them.

## Measurements

Milliseconds, from one run each on a busy machine. One node has 4 cores and the default caches. Each query is a row plus noise of half its norm, which lies outside the directions of projected codes.
The fixed column is a development build, and the others are release builds.

| 1M rows of 768 dimensions | 0.2.0 | Whole scan | Fixed | Whole scan of a segment of 0.2.0 |
|---|--:|--:|--:|--:|
| One cold query, slowest | 291 | 462 | 379 | 903 |
| Six at once, slowest | 377 | 1,138 | 564 | 2,261 |
| A cache loss at 30 queries a second, p99 | 265 | 1,177 | 489 | 4,961, and 77% got a 429 |
| Four cold namespaces at once, slowest | 327 | 848 | | 1,963 |
| Eight subqueries, cold, slowest | 438 | 764 | | 2,372 |
| Warm at 30 queries a second, median | 5 | 21 | | 338, and 41% got a 429 |
| Four subqueries, warm, median | 14 | 128 | | 262 |

The fix does not help the last column. With the benchmark's own queries, the slowest of 16 cold ones on that segment took 666 ms.

A cache loss of 600 namespaces with a mean of 50,000 rows, at 67 queries a second, failed no query and had a p99 of 296 ms.

## Still open

Each remedy that was considered would lower the recall, or needs more than a fix.

| Issue | Why it stays | Expected failure |
|---|---|---|
| Cold queries of several large namespaces wait for memory. Smaller reads queue behind them: a namespace on the disk cache waited 387 ms | If small reservations passed, an overload could start any number of queries. With a 6 GiB cache, four still took 769 ms on those cores | `whole_scan_exceeds_latency_limits.py` |
| Each subquery scans all codes again | One pass for all subqueries is a new search | The same with `--subqueries` |
| A projected segment takes three scans and up to 4,096 further rows | Noise in the omitted directions looks like a rare topic. The first query starts the segment's rewrite, which ends this up to 128 MB | `query_outside_the_directions_of_projected_codes_takes_no_further_round` |
| The verification can add a round | It is what finds the missed rows | `verification_adds_no_round` |
