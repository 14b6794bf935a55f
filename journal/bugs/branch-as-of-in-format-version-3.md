# In format version 3, a branch with `as_of` was a retryable 503

**Found by** the second independent test of the core.

**Cause.** It needs a checkpoint, whose refusal the branch retried until its deadline.

**Fix.** It is a 400 at once, like the other features of version 4.

**Test.** `cluster_that_writes_format_version_3_has_no_restore_points`.
