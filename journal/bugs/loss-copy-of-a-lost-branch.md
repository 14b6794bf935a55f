# The restore of a source destroyed the backup of its lost branch

**Found by.** The independent test of the operator's tools.

**Symptom.** A bucket was put back to a time before a branch. After the source was restored from the backup, its sweep deleted the backup's segment that the branch's copy shared.

**Cause.** The restored head replaced the only table that named the branch. The scan for lost checkpoints reads the primary store, where the branch no longer existed.

**Fix.** Before a restore, an overwrite or a purge supersedes a copy, the holders of that copy go to the [holder list](../holder-list.md). The backup deletes nothing that depends on a holder with lost commits.

**Test.** `copy_of_a_lost_branch_outlasts_the_recovery_of_its_source`.
