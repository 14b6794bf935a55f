# Purges erased the backup's segment of a lost branch of a branch

**Found by** the independent test of losses, in a random walk with rollbacks of a bucket.

**Symptom.** The store lost a source, its branch and a branch of that. The first two were deleted and purged, and the restore of the third was a 500.

**Cause.** The deletion of the source's segment waited for the copies of the branches that collection had read. The diverged copy of the first branch retained everything, since it had branches.
Once that branch had superseded its copy, the deletion went on. Only its holder list then named the second branch.

**Fix.** For a branch that has ever superseded a copy, each check reads that list, and adds its holders to those that the deletion waits for.

**Cost.** One GET for such a branch in each check.

**Tests.** `copy_of_a_lost_nested_branch_outlasts_the_purges_of_its_sources`, `purge_erases_backup_of_lost_nested_branch.py`.
