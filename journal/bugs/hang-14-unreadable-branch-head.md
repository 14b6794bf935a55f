# An unreadable branch head stopped its source's maintenance

**Found by.** The independent test of writes, branches and collection, and that of storage and disks.

**Symptom.** The source did not settle, its purge was a 500, and one damaged read left its garbage until the sweep.

**Cause.** Maintenance ended at the first error, and only transient errors were retried.

**Fix.** Collection has its own task, and every failure is retried with a backoff. The steps of a sweep are independent. A purge or sweep
counts a branch with a damaged head as a user of every segment.

**Cost.** While a branch's head is damaged, its source keeps all replaced segments, and retries every 16 s.

**Tests.** `source_of_a_branch_with_a_damaged_head_settles_and_is_purged`, `collection_resumes_after_damaged_reads_of_a_branch_head`.
