# `ANN` ties omitted lower ids

Found by the independent test of vector search. With 100 copies of each vector, 9 of 1,000 results lacked a lower id with the vector of a returned row.

**Cause.** Size limits divide equal vectors among clusters, and writes divide them among segments. The search looked further only from 32 or 512 ties.

**Fix.** If 40% of the nearest distances or 32 of them repeat, the search widens its bounds by 2.2 standard errors, reads the nearest 8 MB of codes of each segment, and tolerates a thousandth of the usual misses beyond those.
Keeping equal vectors in one cluster would help neither stored segments nor several segments. A probe from the tied vector would not find a few copies in an unrelated cluster.

**Cost.** About 1% of the queries on Django read that much.

**Still open.** With fewer ties, a missed copy leaves no sign, and is as likely as any other miss. Excluding it would take every query a scan of all codes.

**Tests.** `equal_vectors_in_any_cluster_or_segment_are_ordered_by_id`. `isolated_pairs_of_equal_vectors_are_ordered_by_id` is the expected failure.
