# A token's holder read hidden rows

**Found by** the independent test of queries.

**Symptom.** A visible row scored 0.9000000000000001 or 0.8999999999999999, by whether a hidden row matched a filter of the holder's choice. That gave a password in 16 requests.
The error for too much working memory stated the number of stored rows.

**Cause.** The token's filter was added to the query's, and its rows were removed only for BM25. A sum adds its clauses in the order of their match counts, which included hidden rows.
The memory limit grew with the stored rows. A third path showed in the code: one hidden integer above 2^53 switched every score of that attribute to extended precision.

**Fix.** [Every query of a token](../hidden-rows.md) runs on a snapshot in which the other rows are deleted, and no plan sees the filter. Only live rows select the precision.
With hidden rows, the memory of operands and that of row sets have separate limits, and the error states neither.

**Cost.** A token's first query of a segment finds the hidden rows before its plan starts, which can add a round to a cold query.

**Test.** `cluster/hidden_rows.rs`: 600 random queries against a cluster with only the visible rows, and the memory error at three sizes.
