# `ANN` ties omitted lower ids

Found by the independent test of vector search. With 100 copies of each vector, 9 of 1,000 results lacked a lower id with the vector of a returned row.

**Cause.** Size limits divide equal vectors among clusters, and writes divide them among segments. The search looked further only from 32 or 512 ties.

**Fix.** If 40% of the nearest distances or 32 of them repeat, the search widens its bounds by 2.2 standard errors, reads the nearest 8 MB of codes of each segment, and tolerates a thousandth of the usual misses beyond those.
Keeping equal vectors in one cluster would help neither stored segments nor several segments. A probe from the tied vector would not find a few copies in an unrelated cluster.

**Cost.** About 1% of the queries on Django read that much.

**Isolated pairs.** With fewer ties, a missed copy leaves no sign. So a segment of version 3 has tables from a vector's digest to its positions, and a search ends by looking up its neighbors.
Digests that repeat within the segment have their own table, which is all that a namespace of one segment reads.

**Cost of the tables.** 8 bytes for each row. With several segments, a cold query reads them in the round of the rows: one GET for each, and 400 KB at 50,000 rows.
Above 500,000 rows, a neighbor in another segment takes a further round instead.

**Still open** in a segment of version 1 or 2, until its upgrade. There it would take every query a scan of all codes.

**Tests.** `equal_vectors_in_any_cluster_or_segment_are_ordered_by_id`, `isolated_pairs_of_equal_vectors_are_ordered_by_id`. The latter's variant for version 2 is the expected failure.
