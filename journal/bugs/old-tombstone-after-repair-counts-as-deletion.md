# After the repair of a corrupt head, an old tombstone counted as a new deletion

**Found by** the independent test of restores.

**Symptom.** A head was restored from the backup, and later rolled back to a tombstone from before that. A purge erased the lost commits.

**Cause.** The repaired head took only the last commit of its copy as an ancestor, so the old deletion was provably absent from its ancestry.

**Fix.** It takes all runs of the copy, and its highest dropped sequence.

**Cost.** About 12 bytes for each run, within the existing limits.

**Open.** If the deletion never reached the backup before the corruption, no ancestry has it, and a rollback to its tombstone still counts as a new deletion. This is from reading the code.

**Test.** `tombstone_from_before_the_repair_of_a_corrupt_head_is_no_new_deletion`.
