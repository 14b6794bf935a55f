# A reverted schema change took down a ready index

**Found by** the independent test of clients: BM25 got 409 some seconds after `stemming` was enabled and disabled again.

**Cause.** The merge for the first change committed its output over inputs that fitted the current schema.

**Fix.** A merge is stale if its output lacks an index that all inputs have. The comparison is for each index, since another may still be missing from the inputs.
Discarding every merge of an older schema could starve a long one.

**Cost.** Such a merge is discarded.

**Test.** `merge_of_a_reverted_schema_removes_no_ready_index`.
