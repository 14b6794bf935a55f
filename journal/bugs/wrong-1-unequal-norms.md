# Recall collapsed for vectors of unequal norms

Found by the independent test of vector search. With `euclidean_squared` above 4 MB, recall@10 was 0.01 to 0.55.

**Cause.** To save requests, the rerank dropped candidates that were unlikely to be within a predicted tenth distance. Five bisection steps from the largest error could put that distance below every estimate, so all chances were 0.

**Fix.** That selection is gone, and the exact tenth distance decides whether more rows are read. A better bisection was not tried, since it would still trust a prediction. [verified-vector-search.md](../verified-vector-search.md) has the design and its cost.

**Test.** `LogNormalNorms`, `UnnormalizedMinority` and `CauchyElements` in `vector_recall.rs`: as low as 0.00 before, and at least 0.95 now.
