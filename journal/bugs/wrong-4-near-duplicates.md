# Recall was low among near duplicates

Found by the independent test of vector search. With 30 to 50 noisy copies of each chunk, recall@10 was 0.62 to 0.88.

**Cause.** The neighbors of a calibration query were the duplicates of its own terms, so the temperature was far too low. Duplicates also share the errors of their codes.

**Fix.** The verification does not use the calibration. It derives the variance of an unread cluster from the directory, so a cluster of one repeated vector, which ranks behind diffuse ones, is read when its score is near the tenth distance. [verified-vector-search.md](../verified-vector-search.md) has the design and its cost.

**Test.** `NearDuplicates` in `vector_recall.rs`: as low as 0.32 before, and at least 0.95 now.
