# A collection never ended if its source had very many unused branch references

- **Found by** the independent test of the fixes to storage.
- **Symptom.** After 640 branches and their source were deleted, on a store with 2 s for each DELETE, every purge was a 503 after 60 s and the segments stayed. At 80 ms, that takes about 12,000 references.
- **Cause.** All DELETEs of a collection shared one deadline, and the branch index is updated after the last. Since [an entry counts as a reference](lost-branch-reference.md),
  each repeat deleted the same references again. Before that change, a repeat continued where the listing began.
- **Fix.** Each DELETE has its own deadline.
- **Test.** `purge_deletes_more_references_than_fit_in_one_request_timeout`.
