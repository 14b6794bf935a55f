# A branch's head kept a row that its source had purged

**Found by** the independent test of the data lifecycle.

**Symptom.** A row of the tail was deleted, the namespace was branched, and its purge named no branch, although the branch's head had the row's bytes.

**Cause.** A branch copied the inline segments with their deleted rows, and a purge sees only shared objects.

**Fix.** The commit that creates a namespace rewrites the inline segments that have deleted rows. Naming such branches instead would need a reference for every branch without a shared object, and would name a busy branch for ever.

**Cost.** A branch or a copy merges up to 1 MiB of its tail.

**Test.** `new_branch_does_not_receive_the_deleted_rows_of_the_tail`.
