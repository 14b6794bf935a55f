# A purge succeeded, and its rows stayed in the backup

**Found by** the independent test of the operator's tools.

**Symptom.** The repeated purge of a branch left its shared segment in the backup after a restart. A node that named another cluster's backup
acknowledged purges that missed its own cluster's. A purge of lost commits succeeded during the search for their branches.

**Cause.** Only the first attempt knew the branch's origins, and it queued their deletions in memory. A node with any `--backup-store` did not look
for another. The purge ignored which of the backup's objects collection had retained.

**Fix.** The origins are stored before a purge, or a copy, drops them, and stay until a purge has completed. That costs a PUT for each
branch that stops sharing, and its record stays until it is purged. Each purge [checks the other backups](../backup-source.md#purges), and waits for
the search. One case is left to the sweep: a branch that is created, deleted and collected within one outage of the backup, followed by a restart.

**Test.** The tests of `backup/purges.rs`, and `purge_fails_on_a_node_with_another_backup_until_the_first_is_abandoned`.
