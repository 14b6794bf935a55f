# loss-23: the undo of a branch's reset lost its segments

**Found by.** The independent tests of the life cycle of stored objects, and of the operator's tools.

**Symptom.** A branch was reset to its source, the source was swept, and the reset was undone. Once the source had replaced the shared segment, collection deleted it, and the branch answered 500.
It needed no fault and no option. A restore as a branch, and a deletion in the place of the reset, did the same.

**Cause.** A restore point's segment got the path of the live segment with its name, so the first checkpoint was removed. The restore brought back the path that named only that one, so the second went too.

**Fix.** [No path is stored or followed](../retention-rule.md).

**Cost.** One GET before the deletion of a segment that had a checkpoint.

**Tests.** `branch_keeps_its_rows_after_the_undo_of_its_reset`, `random_resets_restores_and_purges_lose_no_row_and_leave_no_garbage`.

**Existing stores** are repaired by an [audit](../checkpoint-audit.md). `upgrade_keeps_branches_without_checkpoints.py` opens a store and a backup of release 0.4.0 in which the loss is pending.
