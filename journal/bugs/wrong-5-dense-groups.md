# Recall was low in dense groups

Found by the independent test of vector search. Groups whose spread is a thousandth of their distance had a recall@10 of 0.3 to 0.7, and so had elements of 1e-30.

**Cause.** The codes cannot order such a group, and the search silently kept 4,136 of its candidates.

**Fix.** The cap now limits only a round. Further rounds score every row that the exact tenth distance does not exclude. Tables for each cluster were not tried: the rounding of a stored centroid already exceeds that spread. See [verified-vector-search.md](../verified-vector-search.md).

**Cost.** Such a query reads its whole group. With 125,000 rows of 768 dimensions in five groups, cold queries took 47 MB and 4 rounds on average after the head, and 140 MB and 8 rounds in the worst class.

**Test.** `DenseGroups` and `TinyElements` in `vector_recall.rs`: as low as 0.03 before, and at least 0.95 now.
