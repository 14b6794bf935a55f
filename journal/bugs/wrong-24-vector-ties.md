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

**Segments of versions 1 and 2** have no digests. But a code determines its row's exact distance from its centroid. A search reads up to 32 MB of the nearest codes in the round of the rows,
and scores each row within six standard errors that is as far from its centroid as a neighbor. Until the segment's upgrade, each query pays for that read and scan.

A search now [scans all codes](recall-is-low-for-query-with-rare-and-common-topic.md) anyway, which replaces the lengths of 8 and 32 MB.
Above 128 MB, the comparison reads each batch of codes a second time, until the segment's upgrade. `copies_are_found_beyond_the_scanned_codes_in_version_2` tests that.

**Tests.** `equal_vectors_in_any_cluster_or_segment_are_ordered_by_id`, and `isolated_pairs_of_equal_vectors_are_ordered_by_id` with its variants for versions 1 and 2.
