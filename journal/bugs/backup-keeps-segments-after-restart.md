# Purged and orphaned segments stayed in the backup after a restart

**Found by** the fixes of the backup's purges, which left two expected failures.

## The segment of a branch that never reached the backup

**Cause.** A purge finds a branch's origins in its head, in its copy, or in the records that the copy leaves. This branch had neither a copy nor garbage any more, and the queued deletion was only in memory.

**Fix.** Collection stores that record itself before it releases a shared segment, unless the backup has every commit of the branch. That costs one PUT for each origin.

**Test.** `purge_erases_the_segment_of_a_branch_that_lived_within_one_outage_of_the_backup`.

## Orphans while over 16 namespaces fail

**Cause.** The sweep spares the objects of outdated copies. It took their names from the backup's state, which has room for 16.

**Fix.** It also lists the slots whose watermarks lag, and takes each namespace whose head the index lacks. It does so once in a pass, and only if it has found an orphan.

**Test.** `sweep_erases_an_orphan_of_the_backup_while_many_namespaces_fail`.
