# Usage froze after a restore into a new cluster (wrong-48)

**Found by** the independent test of caches and tenants.

**Symptom.** After the usage namespace was restored into a new cluster, sizes stayed the same, and quotas were not enforced.

**Cause.** The ledger ignored a size whose head sequence was not above that of its row. The new heads started at 1.

**Fix.** If a reported size is not newer than the row and differs from it, the ledger reads the stored head, which decides. That costs one GET for each report
that arrives out of order.

**Rejected.** Continuing the copy's sequence in a restore misses a name that is created anew. A cluster id in the row misses a rollback.

**Limit.** A restored row of a namespace that the new cluster never gets keeps its size.

**Test.** `usage_follows_a_namespace_whose_row_has_the_sequence_of_another_store`.
