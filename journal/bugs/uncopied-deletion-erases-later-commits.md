# After a rollback to an uncopied deletion, a purge erased the later commits

**Found by** the independent test of the last fixes, as [an earlier entry](old-tombstone-after-repair-counts-as-deletion.md) had predicted.

**Cause.** A deletion counted as later than a diverged copy if the copy's ancestry lacked it. That also holds for an earlier one that was never copied.

**Fix.** A deletion reads the copy, and [names its last commit](../decisions-on-losses.md#which-commits-a-deletion-follows). A purge erases only a copy that is named.

**Cost.** With a backup, a deletion waits for a GET there: up to 2 s in the first 15 s of an outage. If it has no answer, lost commits need a second deletion before a purge erases them.

**Tests.** `fault_and_action_keep_the_commits_after_an_uncopied_deletion`, `purge_after_rollback_to_uncopied_deletion_erases_lost_commits.py`.
