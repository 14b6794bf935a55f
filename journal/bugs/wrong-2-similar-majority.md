# Recall was low beside many similar rows

Found by the independent test of vector search. Code beside 95% or more of generated chunks had a recall@10 of 0.55 to 0.88.

**Cause.** A segment has one fitted temperature, which had the scale of the tight majority. The probe of a diffuse minority then ended after a few clusters.

**Fix.** Each query measures the spread of its own probed clusters, and reads on until the others are expected to hold almost no neighbor. A better calibration would not help stored segments. [verified-vector-search.md](../verified-vector-search.md) has the design and its cost.

**Test.** `SimilarMajority` and `Topics` in `vector_recall.rs`: as low as 0.78 before, and at least 0.95 now.
