# Recall was low through an ordered copy

Found by the independent test of vector search. A filter that selects similar rows had a recall@10 of 0.81 to 0.89.

**Cause.** Estimates from a copy share the error of their centroid's code. The bounds and the rerank treated it as independent, and allowed a copy 7% more misses.

**Fix.** Each unscored estimate is compared with the exact distances of the neighbors. That bounds the probability of each miss, however the errors correlate, and needs no read of the centroids. [verified-vector-search.md](../verified-vector-search.md) has the design and its cost.

**Tests.** The `category` filters of `vector_recall.rs` on `NearDuplicates`, and the fault test `recall_is_low_through_ordered_copy.py`. `SimilarCategory` has the same shape, but its category passes at 24,000 rows without the fix too.
