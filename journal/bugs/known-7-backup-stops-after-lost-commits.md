# A namespace's backup stopped until an operator acted

**Found by** the author, as the known issues 7 and 36, and by the independent tests of the operator's tools.

**Symptom.** After a rollback, later writes had no backup, purges failed, and the copy outlasted the erasure deadline. A purge of a head that was rolled back
to a tombstone erased the only copy of its rows. The deletion and the purge of a namespace that the store had lost were a 404, and left its rows in the backup.

**Cause.** The copy had no other place than the namespace's head in the backup. A purge took any tombstone for the decision to discard it.

**Fix.** The owner [imports the copy as a restore point](../lost-commits.md).

**Test.** The tests of `backup/lost_commits.rs`.
