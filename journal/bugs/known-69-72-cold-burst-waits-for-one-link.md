# A cold burst on a large namespace waited for one link

**Found by** the independent test of latency at 1M rows, and the benchmarks at 10M and 20M.

**Symptom.** The slowest queries of bursts of 8 took 789 to 876 ms in a cluster of any size, and up to 1,655 ms beside hard queries. A filter by language took five rounds.

**Cause.** Every search read its codes on the one node that should cache them. A filter's term blocks were known only after the root.

**Fix.** Concurrent searches of uncached codes go to nodes with idle links, and the round of the root reads a small filter field ([design and figures](../cold-bursts.md)).

**Cost.** Such a burst reads half as much again, and leaves codes in the caches of up to eight further nodes. A whole query moves only with format version 5.

**Tests.** `cluster/scatter/cold_searches.rs`, `stub_locates_all_that_the_filter_of_an_approximate_search_reads`.

**Remains.** The slowest take 624 to 632 ms on 8 nodes. One node, or a cluster whose nodes all have a segment, gains nothing. A large directory still takes five rounds.
